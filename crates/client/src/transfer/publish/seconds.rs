//! The couriers that a client has no circuit to, and asks for picks through one that it has.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shelf_net::{
    identity::ServerId,
    roster::{House, Member},
    time::Instant,
};

use crate::carrier::{Carrier, CircuitHandle, Weights, timing};

/// The couriers that may pick through one circuit. A circuit meets more on the link's other paths.
pub(super) const SECONDS_MAX: usize = 3;

/// A few are drawn for a circuit's life, or its courier could refuse until its partner came up
/// (R9), and no longer, or they would link two circuits (R20). None is the courier of a draw.
pub(super) struct Seconds {
    carrier: Carrier,
    drawn: Mutex<Vec<Drawn>>,
}

struct Drawn {
    circuit: CircuitHandle,
    /// Until then they also serve its courier's later tails, where those are long-lived or the only one.
    /// It could otherwise get a new draw by ending the circuit.
    binds_until: Instant,
    in_turn: VecDeque<ServerId>,
}

impl Seconds {
    pub(super) fn new(carrier: &Carrier) -> Self {
        Self { carrier: carrier.clone(), drawn: Mutex::default() }
    }

    /// Whom to ask for a pick through `first`, if no circuit to another courier is free.
    pub(super) fn of_lone(&self, first: ServerId) -> Option<ServerId> {
        self.is_lone(first).then(|| self.behind(first))?.first().copied()
    }

    /// Those who may be asked through the courier `via`, in turn.
    pub(super) fn behind(&self, via: ServerId) -> Vec<ServerId> {
        let (carrier, now, is_lone) = (&self.carrier, Instant::now(), self.is_lone(via));
        let circuits = [carrier.long_lived(), carrier.short_lived()].concat();
        let Some(circuit) = circuits.into_iter().find(|it| it.courier() == via) else {
            return Vec::new();
        };
        let stays = is_lone || carrier.long_lived().iter().any(|it| it.courier() == via);
        let mut drawn = self.drawn.lock();
        drawn.retain(|it| it.circuit.is_running() || now < it.binds_until);
        // Only the stewards can drop a server, so this gives the courier no choice.
        let roster = carrier.directory().current();
        drawn.retain(|it| it.in_turn.iter().any(|second| roster.member(second).is_some()));
        let serves = |it: &&mut Drawn| {
            it.circuit.serial() == circuit.serial()
                || stays && it.circuit.courier() == via && now < it.binds_until
        };
        let binds_until = now + timing::KEPT_FOR.start * u32::from(stays);
        if let Some(kept) = drawn.iter_mut().find(serves) {
            kept.binds_until = kept.binds_until.max(binds_until);
            return kept.in_turn.clone().into();
        }
        let in_turn = self.draw(via).unwrap_or_default();
        if !in_turn.is_empty() {
            drawn.push(Drawn { circuit, binds_until, in_turn: in_turn.clone() });
        }
        in_turn.into()
    }

    /// Gives the next one its turn, after `second` has failed to pick.
    pub(super) fn pass_over(&self, second: ServerId) {
        for drawn in self.drawn.lock().iter_mut().filter(|it| it.in_turn[0] == second) {
            drawn.in_turn.rotate_left(1);
        }
    }

    fn is_lone(&self, courier: ServerId) -> bool {
        self.carrier.couriers() == [courier]
    }

    fn draw(&self, via: ServerId) -> Option<VecDeque<ServerId>> {
        let (roster, paths) = (self.carrier.directory().current(), self.carrier.paths());
        let operator = roster.admitted(&via)?.operator;
        let weights = Weights::of(roster.admitted_in(House::Courier));
        let is_other = |it: &&Member| {
            it.operator != operator && paths.iter().all(|path| !path.contains(&it.id()))
        };
        let mut others = Vec::from_iter(roster.house(House::Courier).iter().filter(is_other));
        let mut rng = self.carrier.host().rng();
        let draw = |_| {
            let drawn = **others.choose_weighted(&mut rng, |it| weights.weight(it)).ok()?;
            others.retain(|it| it.operator != drawn.operator);
            Some(drawn.id())
        };
        Some((0..SECONDS_MAX).map_while(draw).collect())
    }
}
