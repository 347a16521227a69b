//! Counts the stewards' lists into a roster.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use shelf_format::pass::PassKey;

use super::{
    Draft, House, Member, Network, PassState, SignedList, Standing, absence, front_page,
    list::{Entry, List},
};
use crate::{
    identity::{Contact, ServerId},
    ring::{Admitted, Ring},
};

/// How many servers of the next house one server relays to.
pub const NEIGHBOURS: usize = 16;
/// A relay also accepts this many runners-up, since its client may have an older roster.
const NEIGHBOURS_SLACK: usize = 16;

/// What a majority of the stewards say at one moment.
///
/// "Present" servers are the ones in use. "Admitted" also counts those that are silent for now.
#[derive(PartialEq)]
pub struct Roster {
    /// By house, sorted by id.
    present: [Vec<Member>; 3],
    passes: BTreeMap<PassKey, PassState>,
    front_page: Option<Bytes>,
    issuers: Vec<(Contact, Bytes)>,
    pub(super) absent: Vec<ServerId>,
    pub(super) switched_over: bool,
    ring: Ring,
}

impl Roster {
    /// `signed` are checked, and from different stewards.
    pub(super) fn tally(network: &Network, signed: &[SignedList], last: Option<&Self>) -> Self {
        let majority = network.majority();
        let inherited = awaited(network, signed).filter_map(|_| network.chain.inherited.as_deref());
        let lists: Vec<_> = signed.iter().map(|it| &*it.list).chain(inherited).collect();
        let issuers = network.stewards.iter().map(|steward| {
            let list = signed.iter().find(|it| Some(it.steward()) == network.steward(&steward.id));
            (*steward, list.map(|list| list.issuer().clone()).unwrap_or_default())
        });
        Self {
            issuers: issuers.collect(),
            absent: absence::tally(network, signed),
            ..Self::count(network, &lists, majority, last)
        }
    }

    /// How many of its servers, passes and other decisions would change under the stewards whose
    /// `lists` these are. A new steward has `None`, and starts by voting for all of it.
    pub(super) fn changes_under(&self, network: &Network, lists: &[Option<&List>]) -> usize {
        let copy = Draft::copying(self, Duration::ZERO).list;
        let lists: Vec<_> = lists.iter().map(|list| list.unwrap_or(&copy)).collect();
        let next = Self::count(network, &lists, lists.len() / 2 + 1, Some(self));
        let both = || [self, &next].into_iter();
        let servers = both().flat_map(|it| House::ALL.map(|house| it.admitted_in(house))).flatten();
        let servers: BTreeSet<_> = servers.map(Member::id).collect();
        let passes: BTreeSet<_> = both().flat_map(|it| it.passes.keys()).collect();
        servers.iter().filter(|id| self.admitted(id) != next.admitted(id)).count()
            + passes.iter().filter(|key| self.pass(key) != next.pass(key)).count()
            + usize::from(self.front_page != next.front_page)
            + usize::from(self.switched_over != next.switched_over)
    }

    fn count(network: &Network, lists: &[&List], majority: usize, last: Option<&Self>) -> Self {
        let mut votes: Vec<_> = lists.iter().flat_map(|list| &list.entries).collect();
        votes.sort_by_key(|entry| entry.member.id());
        let mut admitted = [const { Vec::new() }; 3];
        let mut present = [const { Vec::new() }; 3];
        for votes in votes.chunk_by(|a, b| a.member.id() == b.member.id()) {
            let agreed = agreed_member(votes, majority);
            let Some(member) = agreed.filter(|it| network.may_dial(it.contact.address)) else {
                continue;
            };
            admitted[member.house.index()].push(member);
            // A steward no longer watches a server that it revoked, so that is its silent vote.
            if votes.iter().filter(|vote| vote.standing != Standing::Present).count() < majority {
                present[member.house.index()].push(member);
            }
        }
        let houses = House::ALL.map(|house| {
            let members = std::mem::take(&mut admitted[house.index()]);
            match last.map(|last| last.ring.admitted(house)) {
                Some(last) if last.members() == members => last.clone(),
                _ => Arc::new(Admitted::new(network.id, members)),
            }
        });
        let ring = Ring::new(houses, |member| {
            find(&present[member.house.index()], &member.id()).is_some()
        });
        Self {
            present,
            passes: tally_passes(lists, majority),
            front_page: front_page::tally(lists, majority),
            issuers: Vec::new(),
            absent: Vec::new(),
            switched_over: lists.iter().filter(|it| it.notes.is_switched_over()).count()
                >= majority,
            ring,
        }
    }

    /// A present server.
    pub fn member(&self, id: &ServerId) -> Option<&Member> {
        self.present.iter().find_map(|house| find(house, id))
    }

    /// A house's present servers, sorted by id.
    pub fn house(&self, house: House) -> &[Member] {
        &self.present[house.index()]
    }

    /// All present servers.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.present.iter().flatten()
    }

    /// How many servers are present.
    pub fn len(&self) -> usize {
        self.present.iter().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A server that is present or silent.
    pub fn admitted(&self, id: &ServerId) -> Option<&Member> {
        House::ALL.into_iter().find_map(|house| find(self.admitted_in(house), id))
    }

    /// A house's present and silent servers, sorted by id. A client draws its guards from these,
    /// so neither an outage nor an old snapshot changes its list.
    pub fn admitted_in(&self, house: House) -> &[Member] {
        self.ring.admitted(house).members()
    }

    pub fn standing(&self, id: &ServerId) -> Standing {
        match (self.member(id), self.admitted(id)) {
            (Some(_), _) => Standing::Present,
            (None, Some(_)) => Standing::Silent,
            (None, None) => Standing::Stranger,
        }
    }

    pub fn pass(&self, key: &PassKey) -> PassState {
        self.passes.get(key).copied().unwrap_or(PassState::Unknown)
    }

    /// Every current and retired pass.
    pub fn passes(&self) -> impl Iterator<Item = (&PassKey, &PassState)> {
        self.passes.iter()
    }

    /// The address of the feed that clients follow unless told not to.
    pub fn front_page(&self) -> Option<&[u8]> {
        self.front_page.as_deref()
    }

    /// Every present steward, with the keys that it says it signs tokens with; empty if none.
    pub fn issuers(&self) -> &[(Contact, Bytes)] {
        &self.issuers
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    /// The present servers of the next house that `id` relays to, best first.
    pub fn neighbours(&self, id: &ServerId) -> Vec<Member> {
        let Some(from) = self.admitted(id) else { return Vec::new() };
        let next = from.house.next().map_or(&[][..], |house| self.house(house));
        let mut ranked: Vec<_> = next.iter().map(|to| (distance(from, to), to)).collect();
        ranked.sort_unstable_by_key(|(distance, _)| *distance);
        ranked.into_iter().take(NEIGHBOURS).map(|(_, to)| *to).collect()
    }

    /// Whether `to` is among `from`'s neighbours in this roster or one much like it.
    pub fn may_relay(&self, from: &ServerId, to: &ServerId) -> bool {
        let (Some(from), Some(to)) = (self.admitted(from), self.admitted(to)) else { return false };
        let limit = distance(from, to);
        let closer = self.house(to.house).iter().filter(|other| distance(from, other) < limit);
        from.house.next() == Some(to.house) && closer.count() < NEIGHBOURS + NEIGHBOURS_SLACK
    }
}

/// The stewards who joined after the founding, and whose lists are not among `lists`.
pub(super) fn awaited(network: &Network, lists: &[SignedList]) -> impl Iterator<Item = usize> {
    let joined = network.founders().len()..network.slots();
    let is_missing = |slot: &usize| lists.iter().all(|list| list.steward() != *slot);
    joined.filter(|slot| network.steward_in(*slot).is_some()).filter(is_missing)
}

/// What a majority admit, given each list's entry for one server.
pub(super) fn agreed_member(votes: &[&Entry], majority: usize) -> Option<Member> {
    let votes = votes.iter().filter(|vote| vote.standing != Standing::Stranger);
    // Nearly always a majority agree on every field, and that settles them all.
    if let Some(member) = most_common(votes.clone().map(|vote| &vote.member), majority) {
        return Some(*member);
    }
    let backers_of =
        |member: Member| votes.clone().filter(move |vote| vote.member.is_same_admission(&member));
    let member =
        votes.clone().map(|it| it.member).find(|it| backers_of(*it).count() >= majority)?;
    let backers = backers_of(member);
    let either = backers.clone().flat_map(|vote| vote.addresses());
    let is_backed = |address: &_| {
        backers.clone().filter(|vote| vote.addresses().any(|it| it == *address)).count() >= majority
    };
    let address = most_common(backers.clone().map(|vote| vote.member.contact.address), majority)
        .or_else(|| either.filter(is_backed).min())?;
    Some(Member {
        contact: Contact { id: member.id(), address },
        points: most_granted(backers.clone().map(|vote| vote.member.points), majority)?,
        bandwidth: most_granted(backers.map(|vote| vote.member.bandwidth), majority)?,
        ..member
    })
}

/// The value that comes at least `majority` times.
pub(super) fn most_common<T: PartialEq>(
    votes: impl Iterator<Item = T> + Clone,
    majority: usize,
) -> Option<T> {
    votes.clone().find(|vote| votes.clone().filter(|other| other == vote).count() >= majority)
}

/// The largest amount that a majority grant at least.
fn most_granted<T: Ord>(votes: impl Iterator<Item = T> + Clone, majority: usize) -> Option<T> {
    votes.clone().filter(|vote| votes.clone().filter(|it| it >= vote).count() >= majority).max()
}

fn find<'a>(sorted: &'a [Member], id: &ServerId) -> Option<&'a Member> {
    sorted.binary_search_by(|member| member.contact.id.cmp(id)).ok().map(|index| &sorted[index])
}

/// The rendezvous hash. It covers the salts, so a server cannot pick a key that suits its friend's.
fn distance(from: &Member, to: &Member) -> [u8; 32] {
    let (from_id, to_id) = (from.id(), to.id());
    let mut input = [0; 48];
    input[..8].copy_from_slice(&from.salt);
    input[8..16].copy_from_slice(&to.salt);
    input[16..].copy_from_slice(to_id.as_bytes());
    blake3::keyed_hash(from_id.as_bytes(), &input).into()
}

fn tally_passes(lists: &[&List], majority: usize) -> BTreeMap<PassKey, PassState> {
    let mut votes = BTreeMap::<PassKey, (usize, usize)>::new();
    for (key, state) in lists.iter().flat_map(|list| &list.notes.passes) {
        let (known, current) = votes.entry(*key).or_default();
        *known += usize::from(*state != PassState::Unknown);
        *current += usize::from(*state == PassState::Current);
    }
    let state = |current| if current >= majority { PassState::Current } else { PassState::Retired };
    let known = votes.into_iter().filter(|(_, (known, _))| *known >= majority);
    known.map(|(key, (_, current))| (key, state(current))).collect()
}
