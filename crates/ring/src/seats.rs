//! Which holders decide for a token or a feed.
//!
//! A hash puts each token and feed in one of 1,024 groups. A group's *seats* go to its best-ranked
//! present holders, so a server that goes silent gives up its seat to the next. No zone gets over a
//! third of them, or over its share of the holders if that is more, so a quorum outlasts its loss.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{Member, Roster},
};

/// Few enough that a server shares groups with few others, and that a thief who tries many keys
/// has few sets of seats to choose from.
pub const GROUPS: u16 = 1024;

/// One of the groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Group(u16);

/// The servers that decide for one group, best first, each of another operator unless it is a deputy.
#[derive(Clone, Debug, PartialEq)]
pub struct Seats {
    members: Vec<Member>,
    id: SeatsId,
    quorum: usize,
}

/// Names one set of seats. A seat signs it with each vote, so that the votes of two sets never
/// add up to a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatsId(pub [u8; 8]);

impl Group {
    /// The group that the first ten bits of a hash name.
    pub fn of(hash: &[u8; 16]) -> Self {
        Self(u16::from_be_bytes([hash[0], hash[1]]) >> 6)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..GROUPS).map(Self)
    }

    /// The hashes that are in this group.
    pub fn hashes(self) -> std::ops::RangeInclusive<[u8; 16]> {
        let first = u128::from(self.0) << 118;
        first.to_be_bytes()..=(first | u128::MAX >> 10).to_be_bytes()
    }

    /// The place of each of `holders`: those who have the group's `seats`, then those who would
    /// have them next, then the others, each best first.
    pub fn ranking(self, holders: &[Member], seats: usize) -> Vec<usize> {
        let mut ranked = Vec::from_iter(holders.iter().map(|it| rank(it, self)).zip(0..));
        ranked.sort_unstable();
        let seated = best(holders.iter(), self, seats);
        let (mut first, mut next, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for (_, place) in ranked {
            let is_rival = |it: &usize| holders[*it].operator == holders[place].operator;
            if seated.get(first.len()).is_some_and(|it| it.id() == holders[place].id()) {
                first.push(place);
            } else if next.len() < seats && !next.iter().any(is_rival) {
                next.push(place);
            } else {
                others.push(place);
            }
        }
        [first, next, others].concat()
    }

    /// True only if `member` is not among the first `count` of the [ranking](Self::ranking). In a
    /// large fleet that is nearly always so, and shows after a few of the holders.
    pub fn surely_leaves_out(
        self,
        member: &Member,
        holders: &[Member],
        seats: usize,
        count: usize,
    ) -> bool {
        let (own, mut operators, mut fellows) = (rank(member, self), Vec::new(), 0);
        holders.iter().filter(|it| rank(it, self) < own).zip(1..).any(|(better, seen)| {
            fellows += usize::from(better.operator == member.operator);
            if operators.len() < 2 * seats && !operators.contains(&better.operator) {
                operators.push(better.operator);
            }
            seen >= count && (operators.len() == 2 * seats || fellows >= 2)
        })
    }
}

impl From<Group> for u16 {
    fn from(group: Group) -> Self {
        group.0
    }
}

impl TryFrom<u16> for Group {
    type Error = &'static str;

    fn try_from(number: u16) -> Result<Self, Self::Error> {
        (number < GROUPS).then_some(Self(number)).ok_or("there is no such group")
    }
}

impl Seats {
    /// The best `count` present holders, or fewer if the holders have fewer operators.
    pub fn of(roster: &Roster, group: Group, count: usize) -> Self {
        Self::among(HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)), group, count)
    }

    /// Of three seats, all must agree. This adds each operator's next holder, so that any one server
    /// can be missing. Two quorums of these, or one of each kind, still share two operators.
    /// `None` unless the holders have three operators, of whom two have a further holder.
    pub fn with_deputies(&self, roster: &Roster, group: Group) -> Option<Self> {
        if self.members.len() != 3 {
            return None;
        }
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let deputies = Self::among(holders.filter(|it| !self.include(&it.id())), group, 3).members;
        let members = [&self.members[..], &deputies].concat();
        let (id, quorum) = (SeatsId::of("lanternshelf 5 deputies", &members), members.len() - 1);
        (deputies.len() >= 2).then_some(Self { members, id, quorum })
    }

    fn among<'a>(
        holders: impl Iterator<Item = &'a Member> + Clone,
        group: Group,
        count: usize,
    ) -> Self {
        let members = Vec::from_iter(best(holders, group, count).into_iter().copied());
        let quorum = ((members.len() + 3) / 2).min(members.len().max(1));
        Self { id: SeatsId::of("lanternshelf 4 seats", &members), members, quorum }
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn id(&self) -> SeatsId {
        self.id
    }

    /// Whether `server` has one of them.
    pub fn include(&self, server: &ServerId) -> bool {
        self.members.iter().any(|member| member.id() == *server)
    }

    /// How many must agree: the fewest of which any two sets share two operators, so that one liar
    /// cannot make two decisions stand.
    pub fn quorum(&self) -> usize {
        self.quorum
    }
}

impl SeatsId {
    fn of(context: &str, members: &[Member]) -> Self {
        let ids: Vec<u8> = members.iter().flat_map(|it| *it.contact.id.as_bytes()).collect();
        Self(*blake3::derive_key(context, &ids).first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Up to `count` holders of different operators, best first. Those of a zone that has its share
/// give way, but only to the next `count`, and a large zone has a large share. Otherwise a few
/// servers could take most seats by naming rare zones.
pub fn best<'a>(
    holders: impl Iterator<Item = &'a Member> + Clone,
    group: Group,
    count: usize,
) -> Vec<&'a Member> {
    let mut best = best_of_operators(holders.clone(), group, 2 * count);
    let share = |zone| {
        let (all, own) = (holders.clone().count(), holders.clone().filter(|it| it.zone == zone));
        (own.count() * count + all / 2) / all
    };
    let (mut taken, mut seated, mut passed) = (BTreeMap::new(), Vec::new(), Vec::new());
    for member in best {
        let place = *taken.entry(member.zone).and_modify(|it| *it += 1).or_insert(1);
        if seated.len() == count {
            break;
        } else if member.zone.is_none() || place <= count / 3 || place <= share(member.zone) {
            seated.push(member);
        } else {
            passed.push(member);
        }
    }
    best = seated.into_iter().chain(passed).take(count).collect();
    best.sort_by_key(|it| rank(it, group));
    best
}

/// The best holder of each of the `count` best operators.
fn best_of_operators<'a>(
    holders: impl Iterator<Item = &'a Member>,
    group: Group,
    count: usize,
) -> Vec<&'a Member> {
    let mut best: Vec<(u64, &Member)> = Vec::with_capacity(count + 1);
    for member in holders {
        let rank = rank(member, group);
        if best.len() == count && best.last().is_some_and(|(worst, _)| *worst <= rank) {
            continue;
        }
        match best.iter().position(|(_, other)| other.operator == member.operator) {
            Some(index) if best[index].0 <= rank => continue,
            Some(index) => drop(best.remove(index)),
            None => {}
        }
        best.insert(best.partition_point(|(other, _)| *other <= rank), (rank, member));
        best.truncate(count);
    }
    best.into_iter().map(|(_, member)| member).collect()
}

/// A number that a server cannot choose, because a steward draws its salt after it has chosen
/// its key.
pub fn lot(member: &Member) -> u64 {
    let key = member.contact.id.as_bytes().first_chunk().expect("an id has 32 bytes");
    u64::from_le_bytes(member.salt) ^ u64::from_le_bytes(*key)
}

/// Rendezvous hashing with SplitMix64's mixer. It need not resist search, since the lot is drawn.
fn rank(member: &Member, group: Group) -> u64 {
    let step = 0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(group.0.into());
    let mut mixed = lot(member).wrapping_add(step);
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        identity::{Contact, Identity},
        roster::{House, Operator},
    };

    #[test]
    fn a_zone_gets_a_third_of_the_seats_or_its_share_and_rare_zones_gain_little() {
        let seats_of_zone = |size: u8| {
            let holder = |n: u8| {
                let id = ServerId::of(&Identity::from_seed([n; 32]));
                let contact = Contact { id, address: ([10, 0, 0, n], 1).into() };
                let zone = "large".parse().ok().filter(|_| n < size);
                Member { zone, ..Member::new(contact, House::Middle, [n; 8]) }
            };
            let holders = Vec::from_iter((0..120).map(holder));
            let seats = Group::all().map(|group| best(holders.iter(), group, 12));
            Vec::from_iter(seats.map(|all| all.iter().filter(|it| it.zone.is_some()).count()))
        };
        assert_eq!(seats_of_zone(40).into_iter().max(), Some(4));
        let of_nine_tenths: usize = seats_of_zone(108).into_iter().sum();
        assert!(of_nine_tenths > 10 * usize::from(GROUPS), "{of_nine_tenths}");
    }

    #[test]
    fn a_ranking_starts_with_the_seats_and_its_shortcut_leaves_out_no_replica() {
        for operators in [3, 13, 30, 200] {
            let holder = |n: u8| {
                let id = ServerId::of(&Identity::from_seed([n; 32]));
                let contact = Contact { id, address: ([10, 0, 0, n], 1).into() };
                let operator = Operator([n % operators; 4]);
                let zone = (n % 4).to_string().parse().ok().filter(|_| n > 50);
                Member { operator, zone, ..Member::new(contact, House::Middle, [n; 8]) }
            };
            let (holders, mut cut_short) = (Vec::from_iter((0..200).map(holder)), 0);
            for group in Group::all().take(40) {
                let ranking =
                    Vec::from_iter(group.ranking(&holders, 12).iter().map(|it| holders[*it]));
                assert!(ranking.starts_with(Seats::among(holders.iter(), group, 12).members()));
                let is_out = |it: &&Member| group.surely_leaves_out(it, &holders, 12, 24);
                assert_eq!(ranking[..24].iter().filter(is_out).count(), 0);
                cut_short += ranking[24..].iter().filter(is_out).count();
            }
            assert!(cut_short > 40 * 160, "{operators}: {cut_short}");
        }
    }
}
