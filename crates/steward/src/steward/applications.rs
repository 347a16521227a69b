//! Volunteers' requests to be admitted, or to have a server's details changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Purpose,
    identity::{Contact, ServerId},
    records::{Saved, State},
    roster::{Fact, House, Listing, Network, Reason, SERVERS_MAX, Shelf, Subject, are_rates_sound},
    rpc::Call,
};
use tokio::time::timeout;

use super::{OrderError, Request, Shared};

/// The longest operator label, in bytes.
pub const OPERATOR_BYTES_MAX: usize = 64;
/// The longest note, in bytes.
pub const NOTE_BYTES_MAX: usize = 200;
const QUEUE_MAX: usize = SERVERS_MAX / 2;
/// Applications from one IPv4 address or IPv6 /48, so that one stranger cannot fill the queue.
const PER_SOURCE_MAX: usize = 8;
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The queue's file is written afresh once it has this many records more than twice what it needs.
const SLACK_RECORDS: usize = 64;
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// What a volunteer asks for. The server is the caller, whose key the connection proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub request: Request,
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
    /// The roster, or this steward's vote, already says all that it asks for.
    Approved,
}

/// Why a steward did not take an application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ApplyError {
    #[error(
        "an address is not public, or the bandwidth, port speed, label or note is out of range"
    )]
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
    #[error("it has voted to revoke this server")]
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
#[derive(Default)]
pub struct Queue {
    last_number: u64,
    waiting: Vec<Queued>,
    /// The latest request of each admitted server that has made one.
    requests: BTreeMap<ServerId, Request>,
    /// How many records its file has.
    records: usize,
}

/// One change to the queue.
#[derive(Serialize, Deserialize)]
pub enum QueueRecord {
    /// It takes the place of the same server's earlier one.
    Queued(Queued),
    /// These numbers, in rising order, wait no more and are not given out again.
    Dropped(Vec<u64>),
    Request(ServerId, Request),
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
    fn is_valid(&self, network: &Network) -> bool {
        let Request { address, other_address, web_address, .. } = &self.request;
        let can_dial =
            |it: SocketAddr| network.may_dial(it) && !it.ip().is_unspecified() && it.port() != 0;
        can_dial(*address)
            && other_address.is_none_or(|it| can_dial(it) && it.is_ipv4() != address.is_ipv4())
            && web_address.as_ref().is_none_or(|it| network.may_list(it))
            && are_rates_sound(self.request.bandwidth, self.request.port)
            && self.operator.len() <= OPERATOR_BYTES_MAX
            && self.note.len() <= NOTE_BYTES_MAX
    }

    /// Admitting a new server grants its application, whatever label and zone the stewards give it.
    fn is_granted(&self, network: &Network, listing: &Listing) -> bool {
        let corrected = listing.member.zone.filter(|_| !self.operator.is_empty());
        Request { zone: corrected.or(self.request.zone), ..self.request.clone() }
            .is_granted(network, listing)
    }

    fn source(&self) -> IpAddr {
        match self.request.address.ip().to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 80 << 80).into()),
            address => address,
        }
    }
}

impl State for Queue {
    type Record = QueueRecord;

    fn apply(&mut self, record: QueueRecord) {
        self.records += 1;
        match record {
            QueueRecord::Queued(new) => {
                self.last_number = self.last_number.max(new.number);
                self.waiting.retain(|old| old.id != new.id);
                self.waiting.push(new);
            }
            QueueRecord::Dropped(numbers) => {
                self.last_number = self.last_number.max(numbers.last().copied().unwrap_or(0));
                self.waiting.retain(|it| numbers.binary_search(&it.number).is_err());
            }
            QueueRecord::Request(id, request) => _ = self.requests.insert(id, request),
        }
    }

    fn records(&self) -> Vec<QueueRecord> {
        let requests = self.requests.iter().map(|(id, it)| QueueRecord::Request(*id, it.clone()));
        let waiting = self.waiting.iter().cloned().map(QueueRecord::Queued);
        [QueueRecord::Dropped(vec![self.last_number])]
            .into_iter()
            .chain(requests)
            .chain(waiting)
            .collect()
    }
}

impl Queue {
    /// The applications, oldest first.
    pub fn waiting(&self) -> &[Queued] {
        &self.waiting
    }

    pub(super) fn request_of(&self, id: &ServerId) -> Option<Request> {
        self.requests.get(id).cloned()
    }

    /// The record that adds `new`, unless it waits already. A server that is `listed` has at most one
    /// application, so no limit applies to it.
    fn add(
        &self,
        mut new: Queued,
        listed: bool,
        private: bool,
    ) -> Result<Option<QueueRecord>, ApplyError> {
        if let Some(Queued { application: old, .. }) =
            self.waiting.iter().find(|old| old.id == new.id)
        {
            if new.application.note.is_empty() {
                new.application.note.clone_from(&old.note);
            }
            new.application.request.serial = old.request.serial;
            if new.application == *old {
                return Ok(None);
            }
        }
        let (source, others) =
            (new.application.source(), self.waiting.iter().filter(|old| old.id != new.id));
        let is_crowded = !private
            && others.clone().filter(|old| old.application.source() == source).count()
                >= PER_SOURCE_MAX;
        if !listed && (is_crowded || others.count() >= QUEUE_MAX) {
            return Err(ApplyError::Full);
        }
        Ok(Some(QueueRecord::Queued(Queued { number: self.last_number + 1, ..new })))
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
        let (network, request, table) =
            (self.directory.network(), application.request.clone(), self.desk.table());
        if !application.is_valid(&network) || network.steward(&id).is_some() {
            return Err(ApplyError::Invalid);
        }
        let signer = self.desk.signer();
        let vote = self.desk.book(Shelf::Roster, |book| {
            book.votes_on(Subject::Server(id))
                .find(|it| Some(it.steward) == signer && it.reason != Reason::Withdrawn)
                .cloned()
        });
        let (listed, voted) =
            (table.listing(&id), vote.as_ref().and_then(|it| it.row.fact.listing()));
        match voted.or(listed) {
            _ if vote.is_some() && voted.is_none() => return Err(ApplyError::Revoked),
            Some(it) if it.member.house != House::Guard && request.capacity.is_none() => {
                return Err(ApplyError::NoDisk);
            }
            // It may be asking ahead for an address that it will move to.
            Some(_) => application.operator.clear(),
            None if application.operator.trim().is_empty() => return Err(ApplyError::NoOperator),
            None => {
                let contact = Contact { id, address: request.address };
                let dialled = timeout(DIAL_TIMEOUT, self.host.dial(&contact, Purpose::Calls)).await;
                dialled.ok().and_then(Result::ok).ok_or(ApplyError::Unreachable)?;
            }
        }
        let is_in_force = listed.is_some_and(|it| request.is_granted(&network, it));
        let mut is_granted =
            is_in_force || voted.is_some_and(|it| request.is_granted(&network, it));
        // Asking for what is listed already withdraws a waiting change only if that is meant.
        let is_meant = is_correction || !is_in_force;
        let is_withdrawn = listed
            .zip(voted)
            .is_some_and(|(listed, voted)| !request.is_behind(&network, listed, voted));
        if let Some(vote) =
            vote.clone().filter(|it| is_meant && is_withdrawn && it.reason == Reason::Requested)
        {
            let mut pen = self.desk.pen.lock().await;
            self.desk
                .cast(&mut pen, vec![(vote.row, Reason::Withdrawn)])
                .await
                .map_err(|_| ApplyError::Disk)?;
            is_granted = is_in_force;
        }
        let mut queue = self.queue.lock().await;
        let number = |queue: &Queue| {
            let number = queue.waiting.iter().find(|it| it.id == id).map(|it| it.number);
            number.filter(|it| !self.granted.lock().contains(it))
        };
        if is_meant {
            let new =
                Queued { number: 0, id, received: self.host.unix_time().as_secs(), application };
            let record = match is_granted {
                true => number(queue.state()).map(|it| QueueRecord::Dropped(vec![it])),
                false => queue.state().add(new, voted.or(listed).is_some(), network.private)?,
            };
            let records =
                record.into_iter().chain(listed.map(|_| QueueRecord::Request(id, request)));
            self.save_queue(&mut queue, records.collect()).await.map_err(|_| ApplyError::Disk)?;
        }
        Ok(number(queue.state()).map_or(Progress::Approved, Progress::Queued))
    }

    pub(super) async fn reject(&self, mut numbers: Vec<u64>) -> Result<(), OrderError> {
        let mut queue = self.queue.lock().await;
        numbers.sort_unstable();
        numbers.retain(|it| *it <= queue.state().last_number);
        self.save_queue(&mut queue, vec![QueueRecord::Dropped(numbers)])
            .await
            .map_err(|_| OrderError::Disk)
    }

    /// Notes which applications are granted. They stay, so that approving them works, unless
    /// `is_dismissed`. Drops what is too old, what was granted and has been decided otherwise since,
    /// and the changes of revoked servers.
    pub(super) async fn prune_queue(&self, is_dismissed: impl Fn(&ServerId) -> bool) {
        let mut queue = self.queue.lock().await;
        if queue.state().waiting.is_empty() {
            return;
        }
        let (network, table, now) =
            (self.directory.network(), self.desk.table(), self.host.unix_time());
        let own = BTreeMap::from_iter(
            self.desk
                .own_votes(Shelf::Roster)
                .into_iter()
                .map(|it| (it.row.fact.subject(), it.row)),
        );
        let (was_granted, mut granted) = (self.granted.lock().clone(), BTreeSet::new());
        let mut stays = |Queued { number, id, received, application }: &Queued| {
            let subject = Subject::Server(*id);
            let vote = own.get(&subject).map(|it| &it.fact);
            let listings = || vote.and_then(Fact::listing).into_iter().chain(table.listing(id));
            match listings().next() {
                _ if now.as_secs() >= received + LIFETIME.as_secs()
                    || vote == Some(&Fact::Revoked(*id)) =>
                {
                    false
                }
                // Only a change has no label.
                None => !application.operator.is_empty() && !was_granted.contains(number),
                _ if listings().any(|it| application.is_granted(&network, it)) => {
                    granted.insert(*number) && !is_dismissed(id)
                }
                _ => !was_granted.contains(number),
            }
        };
        let dropped = Vec::from_iter(
            queue.state().waiting.iter().filter(|it| !stays(it)).map(|it| it.number),
        );
        if dropped.is_empty()
            || self.save_queue(&mut queue, vec![QueueRecord::Dropped(dropped)]).await.is_ok()
        {
            *self.granted.lock() = granted;
        }
    }

    async fn save_queue(
        &self,
        queue: &mut Saved<Queue>,
        records: Vec<QueueRecord>,
    ) -> io::Result<()> {
        if !records.is_empty() {
            queue
                .add(&self.host, records)
                .await
                .inspect_err(|error| log::error!("cannot save the queue: {error}"))?;
        }
        let live = queue.state().waiting.len() + queue.state().requests.len();
        if queue.state().records > 2 * live + SLACK_RECORDS {
            // If it fails, the old file stays.
            let _ = queue.rewrite(&self.host, |queue| queue.records = live).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;

    fn queued(server: u8, address: &str) -> Queued {
        let (operator, note) = ("heron".into(), String::new());
        let address = address.parse().unwrap();
        let request = Request {
            serial: 0,
            address,
            capacity: None,
            bandwidth: 9,
            zone: None,
            other_address: None,
            web_address: None,
            port: None,
        };
        let application = Application { request, operator, note };
        Queued { number: 0, id: ServerId(PublicKey([server; 32])), received: 0, application }
    }

    fn add(queue: &mut Queue, new: Queued) -> Result<(), ApplyError> {
        queue.add(new, false, false).map(|record| record.map_or((), |it| queue.apply(it)))
    }

    #[test]
    fn a_request_without_a_port_has_the_bytes_of_version_0_7_and_one_with_a_port_keeps_it() {
        use shelf_net::wire::{decode, encode};
        for web_address in [None, Some("wss://a.example/".to_owned())] {
            let plain = queued(1, "[2a00::1]:7").application.request;
            let plain = Request { web_address: web_address.clone(), ..plain };
            let none = None::<u8>;
            let old = encode(&(0_u64, plain.address, none, 9_u64, none, none, web_address));
            assert_eq!(encode(&plain), old);
            assert_eq!(decode(&old), Ok(plain.clone()));
            let faster = Request { port: Some(90), ..plain };
            assert_eq!(decode(&encode(&faster)), Ok(faster));
        }
    }

    #[test]
    fn an_application_that_is_sent_again_without_its_note_keeps_it() {
        let (mut queue, mut first) = (Queue::default(), queued(1, "[2a00::1]:7"));
        first.application.note = "Ann knows me".into();
        add(&mut queue, first).unwrap();
        add(&mut queue, queued(1, "[2a00::1]:8")).unwrap();
        assert_eq!(queue.waiting[0].application.note, "Ann knows me");
    }

    #[test]
    fn one_source_gets_few_places_and_a_changed_application_a_new_number() {
        let mut queue = Queue::default();
        for server in 1..=9 {
            let added = add(&mut queue, queued(server, &format!("[2a00:1:1:{server}::1]:7")));
            assert_eq!(added.is_ok(), usize::from(server) <= PER_SOURCE_MAX);
        }
        add(&mut queue, queued(1, "[2a00:1:1:1::1]:7")).unwrap();
        add(&mut queue, queued(2, "[2a00:1:2::1]:7")).unwrap();
        let numbers: Vec<_> = queue.waiting.iter().map(|it| it.number).collect();
        assert_eq!(numbers, [1, 3, 4, 5, 6, 7, 8, 9]);
    }
}
