//! Works out which operators a very large loss may have left with most of some stripes.
//!
//! Their real last copies look like invented ones, and are more than the [budget](super::budget) lets
//! into the repair reserve. Recent losses show them exactly. After a restart or an hour, only the
//! roster does, and more roughly.

use std::collections::{BTreeMap, BTreeSet};

use shelf_net::{
    placement::{self, COPIES, HOLDER_HOUSES},
    roster::{Fact, Known, Operator, Roster},
};

use super::machine::Losses;

/// An operator is left alone if it may have the last copies of one part in this many of the ring.
/// Below that, hardly one stripe in 500 needs it.
const ALONE_PARTS: u64 = 8;
const RING_SAMPLES: u64 = 256;
/// A revocation counts until one holder in this many has been admitted after it.
const NEWEST_PARTS: usize = 4;

/// The operators that hold a large part of the ring in which two others have lost their holders.
pub(super) fn by_losses(roster: &Roster, losses: &Losses) -> BTreeSet<Operator> {
    alone_in_much(roster, |position, operator| {
        let lost = losses.operators_at(position);
        (lost.iter().filter(|it| **it != operator).count() >= COPIES - 1).into()
    })
}

/// The same, if the holders that are gone had been spread evenly over the ring.
pub(super) fn by_the_roster(roster: &Roster, known: &Known) -> BTreeSet<Operator> {
    let admitted: usize = HOLDER_HOUSES.iter().map(|it| roster.admitted_in(*it).len()).sum();
    let before = admitted + revoked_and_not_replaced(roster, known, admitted);
    let gone = 1.0 - roster.holders().count() as f64 / before.max(1) as f64;
    alone_in_much(roster, |_, _| gone.powi(COPIES as i32 - 1))
}

/// `chance` says how likely an operator's copy at a position is to be the last.
fn alone_in_much(roster: &Roster, chance: impl Fn(u64, Operator) -> f64) -> BTreeSet<Operator> {
    let mut samples = BTreeMap::<Operator, f64>::new();
    for position in (0..RING_SAMPLES).map(|it| it * (u64::MAX / RING_SAMPLES)) {
        for holder in placement::holders(roster.ring(), position) {
            *samples.entry(holder.operator).or_default() += chance(position, holder.operator);
        }
    }
    samples.retain(|_, count| *count >= (RING_SAMPLES / ALONE_PARTS) as f64);
    samples.into_keys().collect()
}

/// By how many servers the latest revocations have shrunk a fleet that has so many `holders`.
/// The table does not say which of them were guards.
fn revoked_and_not_replaced(roster: &Roster, known: &Known, holders: usize) -> usize {
    let mut rows = Vec::from_iter(known.snapshot().into_iter().flat_map(|it| it.dated_rows()));
    rows.sort_by_key(|it| it.0);
    let (mut revoked, mut admitted, mut most) = (0_usize, 0, 0);
    for (_, row) in rows.into_iter().rev() {
        match &row.fact {
            Fact::Revoked(_) => revoked += 1,
            // A later version only changes a listing.
            Fact::Server(it) if row.version == 1 && !roster.is_waiting(&it.member.id()) => {
                admitted += usize::from(HOLDER_HOUSES.contains(&it.member.house));
            }
            _ => {}
        }
        if admitted * NEWEST_PARTS > holders {
            break;
        }
        most = most.max(revoked.saturating_sub(admitted));
    }
    most
}
