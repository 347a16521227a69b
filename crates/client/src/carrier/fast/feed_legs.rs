//! A fast link's feed legs. Each runs one brief tail after another, whatever is followed (R20).
//!
//! A leg that fails is built again through the same middle. A guard could otherwise end every leg
//! but those that reach its friends, and so send all of a reader's follows to them (R9).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use shelf_net::{
    fast_start::{FEED_LANE, Tier},
    identity::ServerId,
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind},
    },
};
use tokio::time::Instant;

use super::feed_paths::FeedPaths;
use crate::carrier::{
    Shared,
    circuit::Circuit,
    couriers::Couriers,
    paths::{Guard, Path},
    pipe::CircuitRole,
    timing,
};

/// What lasts from one fast link to the next, so that a guard cannot clear it by breaking the link.
#[derive(Default)]
pub struct FeedRecord {
    paths: FeedPaths,
    couriers: Couriers,
    /// The middles whose latest leg failed, or has yet to bring a cell after one that did.
    failed: BTreeSet<ServerId>,
}

pub struct FeedLegs<'a> {
    shared: Arc<Shared>,
    guard: Guard,
    tier: Tier,
    record: &'a mut FeedRecord,
    places: Vec<Place>,
}

struct Place {
    middle: ServerId,
    leg: Option<(CircuitId, Circuit)>,
    failures: u32,
    retry_at: Instant,
}

impl<'a> FeedLegs<'a> {
    pub fn new(shared: Arc<Shared>, guard: Guard, tier: Tier, record: &'a mut FeedRecord) -> Self {
        Self { shared, guard, tier, record, places: Vec::new() }
    }

    /// Takes the paths of `day` from the roster. Legs whose middles are still drawn stay.
    pub fn draw(&mut self, day: u64, outbox: &mut Outbox, now: Instant) {
        let (paths, roster) = (&mut self.record.paths, self.shared.directory.current());
        paths.draw(&self.shared.secret, &roster, &self.guard, day);
        let mut old = std::mem::take(&mut self.places);
        for middle in paths.middles(self.tier.feed_circuits()) {
            self.places.push(match old.iter().position(|place| place.middle == middle) {
                Some(index) => old.remove(index),
                None => Place { middle, leg: None, failures: 0, retry_at: now },
            });
        }
        old.iter_mut().for_each(|place| place.close(outbox, now));
    }

    /// Builds the legs that are missing, runs those that are built, and orders their tails.
    pub fn tend(
        &mut self,
        mut next_id: impl FnMut() -> CircuitId,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        let FeedRecord { paths, couriers, failed } = &mut *self.record;
        let lost = self.places.iter().filter(|place| failed.contains(&place.middle)).count();
        let role =
            if 2 * lost > self.places.len() { CircuitRole::Unused } else { CircuitRole::Feed };
        for place in &mut self.places {
            let middle = place.middle;
            let Some((_, circuit)) = &mut place.leg else {
                if place.retry_at <= now {
                    let (id, prefix) = (next_id(), [FEED_LANE as u8]);
                    // Its couriers are chosen tail by tail.
                    let hops = (self.guard.contact.id, Path { middle, courier: middle });
                    let circuit =
                        Circuit::create(&self.shared, hops, FEED_LANE, (id, &prefix), outbox);
                    place.leg = Some((id, circuit));
                }
                continue;
            };
            if circuit.is_serving() {
                failed.remove(&middle);
                place.failures = 0;
            }
            couriers.learn(circuit, now);
            circuit.set_role(role);
            let mut next = || {
                Some((paths.next(middle, |it| couriers.was_lost(it, now))?, self.tier.feed_life()))
            };
            if circuit.is_built() {
                next().into_iter().for_each(|tail| circuit.run(role, tail, outbox, now));
            } else if circuit.is_running()
                && let Some((start, ..)) = circuit.wants(now)
            {
                next().into_iter().for_each(|tail| circuit.order(start, tail, outbox));
            }
        }
    }

    /// Ages the legs by `time`, and closes those that have failed. Nothing takes their place, so a
    /// tail that stops is left to run out.
    pub fn judge(&mut self, time: Duration, outbox: &mut Outbox, now: Instant) {
        let (timeout, uplink_free) = (FEED_LANE.shape().round_trip_max(), outbox.bulk_bytes() == 0);
        for place in &mut self.places {
            let Some((_, circuit)) = &mut place.leg else { continue };
            circuit.age(time, uplink_free);
            if circuit.has_failed(timeout, timeout, false) {
                self.record.couriers.learn(circuit, now);
                self.record.failed.insert(place.middle);
                place.close(outbox, now);
            }
        }
    }

    pub fn circuits(&mut self) -> impl Iterator<Item = &mut (CircuitId, Circuit)> {
        self.places.iter_mut().filter_map(|place| place.leg.as_mut())
    }

    pub fn handle_frame(&mut self, frame: Frame<'_>, outbox: &mut Outbox, now: Instant) {
        let is_its =
            |place: &&mut Place| place.leg.as_ref().is_some_and(|it| it.0 == frame.circuit);
        if let Some(place) = self.places.iter_mut().find(is_its)
            && let Some((_, circuit)) = &mut place.leg
            && circuit.handle_frame(frame, outbox, now).is_err()
        {
            self.record.failed.insert(place.middle);
            place.close(outbox, now);
        }
    }
}

impl Place {
    fn close(&mut self, outbox: &mut Outbox, now: Instant) {
        if let Some((id, _)) = self.leg.take() {
            outbox.push_by_kind(Kind::Close, id, &[&[0]]);
            self.failures += 1;
            self.retry_at = now + timing::rebuild_after(self.failures);
        }
    }
}
