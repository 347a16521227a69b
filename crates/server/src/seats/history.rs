//! Which servers last had a group's seats, and when enough of them have been heard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shelf_net::{
    roster::{House, Member, Roster},
    seats::{Group, Seats, lot},
};

/// So many servers must name the same last seats, or one liar could invent them.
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
}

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

    /// The seats that most servers name. A server that was away names older ones, and is outvoted.
    pub fn most_named<'a>(named: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let mut counts = BTreeMap::<&Self, usize>::new();
        named.filter(|it| it.len() > 0).for_each(|it| *counts.entry(it).or_default() += 1);
        let (seats, count) = counts.into_iter().max_by_key(|(_, count)| *count)?;
        (count >= NAMED_BY_MIN).then(|| seats.clone())
    }

    /// Whether `sources` know all that these seats decided, or else all that can still be known.
    pub fn are_known_to(&self, sources: &[Source], holders: &Holders) -> bool {
        let whole = sources.iter().filter(|it| it.is_whole && self.has(&it.member)).count();
        let is_source = |member: &Member| sources.iter().any(|it| it.member.id() == member.id());
        2 * whole > self.len() || holders.among(self).all(is_source)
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
