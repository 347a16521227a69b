//! Which feed a circuit may serve during a visit. A courier that saw two of a reader's feeds
//! within those minutes could link them by middle and timing (R20).

use std::{collections::BTreeMap, time::Duration};

use shelf_format::feed::Address;
use shelf_net::{identity::ServerId, roster::House, time::Instant};

use crate::carrier::{Carrier, CircuitHandle};

/// With fewer couriers than this, keeping each to one feed would leave too few to catch up.
const COURIERS_MIN: usize = 100;
/// Feeds go back to the steady lane once a visit has had no circuit for them for this long.
const WAIT_FOR_CIRCUITS: Duration = Duration::from_secs(5);

/// What couriers have seen of the visit that is running.
#[derive(Default)]
pub(super) struct Couriers {
    feeds: BTreeMap<ServerId, Address>,
    are_many: bool,
    /// Until when feeds keep off the steady circuits.
    steady_rests_until: Option<Instant>,
    /// When that visit began. Its few hundred circuits bound `feeds`.
    began: Option<Instant>,
}

/// What a circuit that has no feed yet may take.
pub(super) enum Choice<'a> {
    Any,
    Only(&'a Address),
    Nothing,
}

impl Couriers {
    pub(super) fn update(&mut self, carrier: &Carrier, now: Instant) {
        // Between two links of one visit, what couriers have seen is kept.
        let Some(visit) = carrier.visit() else { return };
        let waits = carrier.visit_for_fetches().is_some();
        if self.began != Some(visit.began) {
            let couriers = carrier.directory().current().house(House::Courier).len();
            *self = Self {
                feeds: BTreeMap::new(),
                are_many: couriers >= COURIERS_MIN,
                steady_rests_until: waits.then(|| now + WAIT_FOR_CIRCUITS),
                began: Some(visit.began),
            };
        }
        if waits && !carrier.visit_circuits().is_empty() {
            self.steady_rests_until = Some(visit.ends_at.min(now + WAIT_FOR_CIRCUITS));
        }
    }

    pub(super) fn choice(&self, circuit: &CircuitHandle, now: Instant) -> Choice<'_> {
        if !circuit.is_of_visit() {
            let rests = self.steady_rests_until.is_some_and(|until| now < until);
            return if rests { Choice::Nothing } else { Choice::Any };
        }
        let seen = self.feeds.get(&circuit.courier()).filter(|_| self.are_many);
        seen.map_or(Choice::Any, Choice::Only)
    }

    pub(super) fn note(&mut self, circuit: &CircuitHandle, address: &Address) {
        if circuit.is_of_visit() {
            self.feeds.entry(circuit.courier()).or_insert_with(|| address.clone());
        }
    }
}
