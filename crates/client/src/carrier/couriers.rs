//! Which courier a leg's next tail goes to.
//!
//! A steady path has a short list that the client's secret fixes for the day. A visit draws each
//! tail's courier anew, from the whole house. Only the middle's word passes a courier over, so a
//! guard cannot steer the choice by ending legs (R9).

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use shelf_circuit::message::Loss;
use shelf_net::{identity::ServerId, lane::Lane, roster::House, time::Instant};

use super::{
    Shared,
    link::circuit::{Circuit, Wish},
    paths::{self, Guard, Path},
    timing::{DISTRUST_FOR, JUST_LOST_FOR, lost_for},
    weights::Weights,
};

/// What a link remembers of the couriers behind its guard.
#[derive(Default)]
pub struct Couriers {
    lists: BTreeMap<Path, Vec<ServerId>>,
    /// A visit has this in place of `lists`: every courier, with its usual weight and that in a rush.
    house: Vec<(ServerId, [f64; 2])>,
    /// Whether one has had no room. A visit's link then favours those that can burst.
    has_met_a_rush: bool,
    /// Those in the guard's zone, whose provider would see both ends of the path.
    too_near: BTreeSet<ServerId>,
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
    pub fn draw(
        &mut self,
        shared: &Shared,
        (guard, lane): (&Guard, Lane),
        day: u64,
        paths: &[Path],
    ) {
        let roster = shared.directory.current();
        let list =
            |path: &Path| (*path, paths::couriers(&shared.secret, &roster, guard, day, path));
        if lane.is_spare() {
            let all = roster.admitted_in(House::Courier);
            let both = [Weights::of(all), Weights::in_a_rush(all)];
            let house = roster.house(House::Courier).iter();
            self.house = house
                .map(|it| (it.id(), both.each_ref().map(|weights| weights.weight(it))))
                .collect();
        } else {
            self.lists = paths.iter().map(list).collect();
        }
        self.too_near = paths::too_near(&roster, guard, House::Courier);
        self.records.retain(|id, _| roster.admitted(id).is_some());
    }

    /// Takes in what `circuit` has found out about its couriers.
    pub fn learn(&mut self, circuit: &mut Circuit, now: Instant) {
        for (courier, loss) in circuit.take_losses() {
            self.has_met_a_rush |= loss == Loss::NoRoom;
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
        if !self.house.is_empty() {
            return self.draw_any(shared, wish, taken, now);
        }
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
            (self.faults(courier, taken, now), is_too_slow, self.too_near.contains(courier), order)
        };
        let best = *list.iter().enumerate().min_by_key(objections)?.1;
        if wish == Wish::Round {
            self.turns += 1;
            self.records.entry(best).or_default().turn = self.turns;
        }
        Some(best)
    }

    /// An exponential race: among those with as few faults, each wins in proportion to its weight.
    fn draw_any(
        &self,
        shared: &Shared,
        wish: Wish,
        taken: &[ServerId],
        now: Instant,
    ) -> Option<ServerId> {
        let mut rng = shared.host.rng();
        let best = self.house.iter().min_by_key(|(courier, weights)| {
            let weight = weights[usize::from(self.has_met_a_rush)];
            let time = -(-rng.random::<f64>()).ln_1p() / weight;
            let (is_near, is_left) =
                (self.too_near.contains(courier), wish == Wish::Move(*courier));
            (self.faults(courier, taken, now), is_near, is_left, time.to_bits())
        });
        best.map(|(courier, _)| *courier)
    }

    /// What speaks against `courier`, weightiest first.
    fn faults(&self, courier: &ServerId, taken: &[ServerId], now: Instant) -> impl Ord + use<> {
        // Of those that have failed, the one that has had longest to recover.
        let lost_until = self.record(courier).lost_until.filter(|until| *until > now);
        let is_distrusted = self.is_distrusted(courier, now);
        (self.just_lost(courier, now), taken.contains(courier), lost_until, is_distrusted)
    }

    /// Whether `path` has a courier that `fits`, and that has not just failed.
    pub fn has_any(&self, path: &Path, now: Instant, fits: impl Fn(&ServerId) -> bool) -> bool {
        let house = self.house.iter().map(|(courier, _)| courier);
        let mut list = self.lists.get(path).into_iter().flatten().chain(house);
        list.any(|courier| self.just_lost(courier, now).is_none() && fits(courier))
    }

    fn just_lost(&self, courier: &ServerId, now: Instant) -> Option<Instant> {
        self.record(courier).lost_at.filter(|at| now - *at < JUST_LOST_FOR)
    }

    fn record(&self, courier: &ServerId) -> Record {
        self.records.get(courier).copied().unwrap_or_default()
    }
}
