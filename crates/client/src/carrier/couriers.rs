//! Which courier a leg's next tail goes to.
//!
//! Each path has a short list that the client's secret fixes for the day. Only the middle's word
//! passes a courier over, so a guard cannot steer the choice by ending legs (R9).

use std::collections::BTreeMap;

use shelf_net::identity::ServerId;
use tokio::time::Instant;

use super::{
    Shared,
    circuit::{Circuit, Wish},
    paths::{self, Guard, Path},
    timing::{DISTRUST_FOR, JUST_LOST_FOR, lost_for},
};

/// What a link remembers of the couriers behind its guard.
#[derive(Default)]
pub struct Couriers {
    lists: BTreeMap<Path, Vec<ServerId>>,
    records: BTreeMap<ServerId, Record>,
    turns: u64,
}

#[derive(Clone, Copy, Default)]
struct Record {
    lost_at: Option<Instant>,
    lost_until: Option<Instant>,
    distrusted_until: Option<Instant>,
    /// When a tail that goes round last went there.
    turn: u64,
}

impl Couriers {
    /// Takes the lists of today's `paths` through `guard`.
    pub fn draw(&mut self, shared: &Shared, guard: &Guard, day: u64, paths: &[Path]) {
        let roster = shared.directory.current();
        let list =
            |path: &Path| (*path, paths::couriers(&shared.secret, &roster, guard, day, path));
        self.lists = paths.iter().map(list).collect();
        self.records.retain(|id, _| roster.admitted(id).is_some());
    }

    /// Takes in what `circuit` has found out about its couriers.
    pub fn learn(&mut self, circuit: &mut Circuit, now: Instant) {
        for (courier, _) in circuit.take_losses() {
            let record = self.records.entry(courier).or_default();
            (record.lost_at, record.lost_until) = (Some(now), Some(now + lost_for(circuit.lane)));
        }
        if let Some(liar) = circuit.liar() {
            self.records.entry(liar).or_default().distrusted_until = Some(now + DISTRUST_FOR);
        }
    }

    pub fn is_distrusted(&self, courier: &ServerId, now: Instant) -> bool {
        self.record(courier).distrusted_until > Some(now)
    }

    pub fn was_lost(&self, courier: &ServerId, now: Instant) -> bool {
        self.record(courier).lost_until > Some(now)
    }

    /// The best courier on `path`. `taken` are those of the link's other running legs: publishing
    /// needs two different ones.
    pub fn choose(
        &mut self,
        shared: &Shared,
        path: &Path,
        wish: Wish,
        taken: &[ServerId],
        now: Instant,
    ) -> Option<ServerId> {
        let list = self.lists.get(path)?;
        let place = |courier| list.iter().position(|it| *it == courier);
        let objections = |(index, courier): &(usize, &ServerId)| {
            let order = match wish {
                Wish::First => *index as u64,
                Wish::Round => self.record(courier).turn,
                Wish::Keep(kept) => {
                    place(kept).map_or(*index, |at| (list.len() + index - at) % list.len()) as u64
                }
                Wish::Move(left) => place(left)
                    .map_or(*index, |at| (list.len() + index - at - 1) % list.len())
                    as u64,
            };
            // Only the long-lived circuit has time for a large upload.
            let is_too_slow = wish != Wish::Round && !shared.can_store(courier);
            // Of those that have failed, the one that has had longest to recover.
            let lost_until = self.record(courier).lost_until.filter(|until| *until > now);
            let just_lost = self.just_lost(courier, now);
            (
                just_lost,
                taken.contains(courier),
                lost_until,
                self.is_distrusted(courier, now),
                is_too_slow,
                order,
            )
        };
        let best = *list.iter().enumerate().min_by_key(objections)?.1;
        if wish == Wish::Round {
            self.turns += 1;
            self.records.entry(best).or_default().turn = self.turns;
        }
        Some(best)
    }

    /// Whether `path` has a courier that `fits`, and that has not just failed.
    pub fn has_any(&self, path: &Path, now: Instant, fits: impl Fn(&ServerId) -> bool) -> bool {
        let mut list = self.lists.get(path).into_iter().flatten();
        list.any(|courier| self.just_lost(courier, now).is_none() && fits(courier))
    }

    fn just_lost(&self, courier: &ServerId, now: Instant) -> Option<Instant> {
        self.record(courier).lost_at.filter(|at| now - *at < JUST_LOST_FOR)
    }

    fn record(&self, courier: &ServerId) -> Record {
        self.records.get(courier).copied().unwrap_or_default()
    }
}
