//! Which servers last had a group's seats, and when enough of them have been heard.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use shelf_net::{
    roster::{House, Member, Roster},
    seats::{Group, Seats, lot},
};

/// So many servers must name last seats, or one liar could invent them.
const NAMED_BY_MIN: usize = 2;

/// What a server keeps on its disk about one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    group: Group,
    revision: u64,
    seats: LastSeats,
}

/// Servers, each by the low 32 bits of its lot. Empty before a group's first seats are ready.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LastSeats(Vec<[u8; 4]>);

/// A server that has stopped voting in a group's older seats, and whose table we have copied.
pub(super) struct Source {
    pub member: Member,
    /// Whether it still has all that it ever voted for.
    pub is_whole: bool,
    /// The last seats that it names.
    pub rests_on: Option<LastSeats>,
}

/// The last seats that servers name, the most named first, with how many name them.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Named(Vec<(LastSeats, usize)>);

/// The admitted servers, by the names that [`LastSeats`] has for them. A guard may have had a seat.
pub(super) struct Holders(BTreeMap<[u8; 4], Member>);

impl History {
    pub(super) fn after(old: Option<&Self>, group: Group, seats: LastSeats) -> Self {
        Self { group, revision: old.map_or(0, |old| old.revision + 1), seats }
    }

    pub fn group(&self) -> Group {
        self.group
    }

    /// A group's history replaces those with a lower number.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn seats(&self) -> &LastSeats {
        &self.seats
    }
}

impl LastSeats {
    pub fn of(seats: &Seats) -> Self {
        Self(seats.members().iter().map(name).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, member: &Member) -> bool {
        self.0.contains(&name(member))
    }

    /// Whether most of these seats are among `sources`, whole, and rest on `known` seats.
    fn are_mostly_heard(&self, sources: &[Source], known: &[&Self]) -> bool {
        let counts = |it: &&Source| it.is_whole && self.has(&it.member) && it.is_within(known);
        2 * sources.iter().filter(counts).count() > self.len()
    }

    /// Whether `sources` know all that can still be known of these seats.
    fn are_all_heard(&self, sources: &[Source], known: &[&Self], holders: &Holders) -> bool {
        let is_source = |member: &Member| {
            sources.iter().any(|it| it.member.id() == member.id() && it.is_within(known))
        };
        holders.among(self).all(is_source)
    }
}

impl Source {
    fn is_within(&self, known: &[&LastSeats]) -> bool {
        self.rests_on.as_ref().is_none_or(|seats| known.contains(&seats))
    }
}

impl Named {
    /// `None` unless enough servers name any.
    pub fn of<'a>(named: impl Iterator<Item = &'a LastSeats>) -> Option<Self> {
        let mut counts = BTreeMap::<LastSeats, usize>::new();
        named.for_each(|it| *counts.entry(it.clone()).or_default() += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        (counts.iter().map(|(_, count)| count).sum::<usize>() >= NAMED_BY_MIN)
            .then_some(Self(counts))
    }

    pub fn all(&self) -> impl Iterator<Item = &LastSeats> {
        self.0.iter().map(|(seats, _)| seats)
    }

    /// Seats of which `sources` know every decision, and every decision of their heirs.
    ///
    /// Servers that were away name older seats, and can be most of those. But most of any seats
    /// that handed over name later ones. So a server counts only if the seats that it names are
    /// known too.
    pub fn known_to(&self, sources: &[Source], holders: &Holders) -> Option<&LastSeats> {
        let mut known = Vec::from_iter(self.all());
        while let Some(unknown) = known.iter().position(|it| {
            !it.are_mostly_heard(sources, &known) && !it.are_all_heard(sources, &known, holders)
        }) {
            known.remove(unknown);
        }
        if known.len() == self.0.len() {
            return known.first().copied();
        }
        // Old seats whose other servers are all revoked say nothing about their heirs.
        let stands = |(rank, (seats, count)): &(usize, &(LastSeats, usize))| {
            *count >= NAMED_BY_MIN
                && known.contains(&seats)
                && (*rank == 0 || seats.are_mostly_heard(sources, &known))
        };
        self.0.iter().enumerate().find(stands).map(|(_, (seats, _))| seats)
    }
}

impl Holders {
    pub fn of(roster: &Roster) -> Self {
        let admitted = House::ALL.iter().flat_map(|house| roster.admitted_in(*house));
        Self(admitted.map(|member| (name(member), *member)).collect())
    }

    /// Those of `seats` that have not been revoked.
    pub fn among(&self, seats: &LastSeats) -> impl Iterator<Item = &Member> {
        seats.0.iter().filter_map(|name| self.0.get(name))
    }
}

fn name(member: &Member) -> [u8; 4] {
    (lot(member) as u32).to_le_bytes()
}
