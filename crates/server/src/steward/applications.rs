//! Volunteers' requests to be admitted, or to have a server's details changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Purpose,
    identity::{Contact, ServerId},
    roster::{BANDWIDTH_MAX, Ballots, Directory, House, Member, Network, SERVERS_MAX, SignedList},
    rpc::Call,
};
use tokio::time::timeout;

use super::{OrderError, Records, Shared};

/// The longest operator label, in bytes.
pub const OPERATOR_BYTES_MAX: usize = 64;
/// The longest note, in bytes.
pub const NOTE_BYTES_MAX: usize = 200;
const QUEUE_MAX: usize = SERVERS_MAX / 2;
/// Applications from one IPv4 address or IPv6 /48, so that one stranger cannot fill the queue.
const PER_SOURCE_MAX: usize = 8;
pub(super) const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// What a volunteer asks for. The server is the caller, whose key the connection proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub address: SocketAddr,
    /// Bytes of disk, or `None` for a server that offers none and so can only be a guard.
    pub capacity: Option<u64>,
    /// Bytes a second.
    pub bandwidth: u64,
    /// A label for whoever runs it. A server that is admitted keeps the one that it has.
    pub operator: String,
    /// For the stewards alone, such as who can vouch for the volunteer.
    pub note: String,
}

impl Call for Application {
    const KIND: u8 = 34;
    type Reply = Result<Progress, ApplyError>;
}

/// An application that replaces a waiting change even if it asks only for what is listed.
#[derive(Serialize, Deserialize)]
pub struct Correction(pub Application);

impl Call for Correction {
    const KIND: u8 = 94;
    type Reply = Result<Progress, ApplyError>;
}

/// Where an application stands with one steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It waits in the queue under this number.
    Queued(u64),
    /// The steward's list already says all that it asks for.
    Approved,
}

/// Why a steward did not take an application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ApplyError {
    #[error("the address is not public, or the bandwidth, label or note is out of range")]
    Invalid,
    #[error("a new server needs --operator, a label for whoever runs it")]
    NoOperator,
    #[error("this server is not a guard, so it must offer a disk")]
    NoDisk,
    #[error("it cannot reach the server at that address. Check the address and the firewall")]
    Unreachable,
    #[error("too many applications wait, in all or from this address. Try again later")]
    Full,
    #[error("it cannot save its queue. Try again later")]
    Disk,
    #[error("it has revoked this server")]
    Revoked,
}

/// An application that waits for this steward's decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    /// A changed application gets a new number, so a steward approves exactly what it reviewed.
    pub number: u64,
    pub id: ServerId,
    /// Seconds since 1970.
    pub received: u64,
    pub application: Application,
}

/// One steward's waiting applications, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queue {
    last_number: u64,
    waiting: Vec<Queued>,
    /// The numbers of those that a majority has granted. They stay, so that approving them works.
    #[serde(default)]
    granted: BTreeSet<u64>,
}

/// Asks one's own steward for its queue.
#[derive(Serialize, Deserialize)]
pub struct ListQueue;

impl Call for ListQueue {
    const KIND: u8 = 35;
    type Reply = Result<Vec<Queued>, OrderError>;
}

/// Has one's own steward drop the applications with these numbers.
#[derive(Serialize, Deserialize)]
pub struct Reject(pub Vec<u64>);

impl Call for Reject {
    const KIND: u8 = 37;
    type Reply = Result<(), OrderError>;
}

impl Application {
    /// The ring points that it earns.
    pub fn points(&self, network: &Network) -> u16 {
        Member::points_for(self.capacity.unwrap_or(0), network.usual_capacity)
    }

    /// Whether a list with `member`, and with `alternate` as its second address, grants it all.
    fn is_granted(
        &self,
        network: &Network,
        member: &Member,
        alternate: Option<SocketAddr>,
    ) -> bool {
        (member.contact.address == self.address || alternate == Some(self.address))
            && member.bandwidth == self.bandwidth
            && (member.house == House::Guard || member.points == self.points(network))
    }

    fn is_valid(&self, network: &Network) -> bool {
        network.may_dial(self.address)
            && !self.address.ip().is_unspecified()
            && self.address.port() != 0
            && (1..=BANDWIDTH_MAX).contains(&self.bandwidth)
            && self.operator.len() <= OPERATOR_BYTES_MAX
            && self.note.len() <= NOTE_BYTES_MAX
    }

    fn source(&self) -> IpAddr {
        match self.address.ip().to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 80 << 80).into()),
            address => address,
        }
    }
}

impl Queue {
    /// The applications, oldest first.
    pub fn waiting(&self) -> &[Queued] {
        &self.waiting
    }

    /// Those that this steward's list does not grant yet.
    pub(super) fn undecided(&self) -> impl Iterator<Item = &Queued> {
        self.waiting.iter().filter(|it| !self.granted.contains(&it.number))
    }

    /// Drops the granted applications of the servers that `is_chosen` picks.
    pub(super) fn dismiss_granted(&mut self, is_chosen: impl Fn(&ServerId) -> bool) {
        self.waiting.retain(|it| !(is_chosen(&it.id) && self.granted.remove(&it.number)));
    }

    /// Notes what `own` grants. Drops what is too old, what was granted and has been decided
    /// otherwise since, and the changes of revoked servers.
    pub(super) fn prune(&mut self, directory: &Directory, own: Option<&SignedList>, now: Duration) {
        self.waiting.retain(|it| now.as_secs() < it.received + LIFETIME.as_secs());
        let Some(own) = own.filter(|_| !self.waiting.is_empty()) else { return };
        let (network, roster) = (directory.network(), directory.current());
        let listed: BTreeMap<_, _> =
            own.members().map(|(member, _)| (member.id(), member)).collect();
        let alternates: BTreeMap<_, _> = own.alternates().collect();
        let revoked: BTreeSet<_> = own.revoked().collect();
        let was_granted = std::mem::take(&mut self.granted);
        self.waiting.retain(|Queued { number, id, application, .. }| match listed.get(id) {
            // A proposal to revoke keeps the entry, and an approval would take it back.
            Some(_) if revoked.contains(id) => false,
            Some(it) if application.is_granted(&network, it, alternates.get(id).copied()) => {
                self.granted.insert(*number);
                true
            }
            _ if was_granted.contains(number) => false,
            Some(_) => true,
            None if roster.admitted(id).is_some() => !revoked.contains(id),
            // Only a change has no label.
            None => !application.operator.is_empty(),
        });
    }

    /// A server that is `listed` has at most one application, so no limit applies to it.
    fn add(&mut self, mut new: Queued, listed: bool, private: bool) -> Result<(), ApplyError> {
        let earlier = self.waiting.iter().find(|old| old.id == new.id);
        if let Some(old) = earlier.filter(|_| new.application.note.is_empty()) {
            new.application.note.clone_from(&old.application.note);
        }
        if self.waiting.iter().any(|old| old.id == new.id && old.application == new.application) {
            return Ok(());
        }
        self.waiting.retain(|old| old.id != new.id);
        let source = new.application.source();
        let alike = self.waiting.iter().filter(|old| old.application.source() == source).count();
        if !listed && (self.waiting.len() >= QUEUE_MAX || (alike >= PER_SOURCE_MAX && !private)) {
            return Err(ApplyError::Full);
        }
        self.last_number += 1;
        self.waiting.push(Queued { number: self.last_number, ..new });
        Ok(())
    }
}

impl Shared {
    /// Queues an application, durably.
    pub(super) async fn take_application(
        &self,
        id: ServerId,
        mut application: Application,
        is_correction: bool,
    ) -> Result<Progress, ApplyError> {
        let network = self.directory.network();
        if !application.is_valid(&network) || network.steward(&id).is_some() {
            return Err(ApplyError::Invalid);
        }
        let (list, admitted) = (self.own_list(), self.directory.current().admitted(&id).copied());
        let own = list.as_ref().and_then(|list| list.member(&id).copied());
        if admitted.is_some() && list.iter().flat_map(SignedList::revoked).any(|it| it == id) {
            return Err(ApplyError::Revoked);
        }
        let listed = own.or(admitted);
        match listed {
            Some(member) if member.house != House::Guard && application.capacity.is_none() => {
                return Err(ApplyError::NoDisk);
            }
            // It may be asking ahead for an address that it will move to.
            Some(_) => application.operator.clear(),
            None if application.operator.trim().is_empty() => return Err(ApplyError::NoOperator),
            None => {
                let contact = Contact { id, address: application.address };
                let dialled = timeout(DIAL_TIMEOUT, self.host.dial(&contact, Purpose::Calls)).await;
                dialled.ok().and_then(Result::ok).ok_or(ApplyError::Unreachable)?;
            }
        }
        let alternate = list.iter().flat_map(SignedList::alternates).find(|it| it.0 == id);
        let alternate = alternate.map(|it| it.1);
        let is_granted = own.is_some_and(|own| application.is_granted(&network, &own, alternate));
        let is_in_force = admitted.is_some_and(|it| application.is_granted(&network, &it, None));
        let new = Queued { number: 0, id, received: self.host.unix_time().as_secs(), application };
        // Asking for what is listed already withdraws a waiting change only if that is meant.
        if is_correction || !(is_granted || (is_in_force && own.is_some())) {
            let file = |Records { queue, changes, .. }: &mut Records| {
                let mut takes_back = false;
                if let Some(member) = &admitted {
                    let waiting = queue.waiting.iter().filter(|it| it.id == id);
                    waiting.for_each(|it| changes.note(member, it, &network));
                    changes.withdraw(member, &new, &network);
                    let ballots = Ballots::of(&self.directory);
                    takes_back =
                        own.is_some_and(|it| changes.is_withdrawn(&it, alternate, &ballots));
                }
                let is_listed = if takes_back { is_in_force } else { is_granted };
                if is_listed {
                    let is_kept = |it: &Queued| !takes_back && queue.granted.contains(&it.number);
                    queue.waiting.retain(|it| it.id != id || is_kept(it));
                    return Ok(takes_back);
                }
                admitted.iter().for_each(|member| changes.note(member, &new, &network));
                queue.add(new, listed.is_some(), network.private).map(|()| takes_back)
            };
            if self.edit_records(file).await.map_err(|_| ApplyError::Disk)?? {
                // Every later list takes the vote back too.
                let _ = self.amend(|_| ()).await;
            }
        }
        let records = self.records.lock();
        let queued = records.queue.undecided().find(|it| it.id == id);
        Ok(queued.map_or(Progress::Approved, |it| Progress::Queued(it.number)))
    }

    pub(super) async fn reject(&self, mut numbers: Vec<u64>) -> Result<(), OrderError> {
        numbers.sort_unstable();
        let is_kept = |it: &Queued| numbers.binary_search(&it.number).is_err();
        let edited = self.edit_records(|records| records.queue.waiting.retain(is_kept)).await;
        edited.map_err(|_| OrderError::Disk)
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;

    fn queued(server: u8, address: &str) -> Queued {
        let (operator, note) = ("heron".into(), String::new());
        let address = address.parse().unwrap();
        let application = Application { address, capacity: None, bandwidth: 9, operator, note };
        Queued { number: 0, id: ServerId(PublicKey([server; 32])), received: 0, application }
    }

    #[test]
    fn an_application_that_is_sent_again_without_its_note_keeps_it() {
        let (mut queue, mut first) = (Queue::default(), queued(1, "[2a00::1]:7"));
        first.application.note = "Ann knows me".into();
        queue.add(first, false, false).unwrap();
        queue.add(queued(1, "[2a00::1]:8"), false, false).unwrap();
        assert_eq!(queue.waiting[0].application.note, "Ann knows me");
    }

    #[test]
    fn one_source_gets_few_places_and_a_changed_application_a_new_number() {
        let mut queue = Queue::default();
        for server in 1..=9 {
            let added =
                queue.add(queued(server, &format!("[2a00:1:1:{server}::1]:7")), false, false);
            assert_eq!(added.is_ok(), usize::from(server) <= PER_SOURCE_MAX);
        }
        queue.add(queued(1, "[2a00:1:1:1::1]:7"), false, false).unwrap();
        queue.add(queued(2, "[2a00:1:2::1]:7"), false, false).unwrap();
        let numbers: Vec<_> = queue.waiting.iter().map(|it| it.number).collect();
        assert_eq!(numbers, [1, 3, 4, 5, 6, 7, 8, 9]);
    }
}
