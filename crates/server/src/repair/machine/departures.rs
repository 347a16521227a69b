//! The holders that have lately left the roster, and when this server came into it.

use std::collections::{BTreeMap, BTreeSet};

use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{Member, Operator, Roster},
};
use tokio::time::Instant;

use super::{is_listed_holder, losses::LOSSES_KEPT_FOR};

/// What a server has seen of the roster's holders since it started.
pub struct Departures {
    left: BTreeMap<ServerId, (Operator, Instant)>,
    /// When the roster first listed this server as a holder.
    joined_at: Option<Instant>,
}

impl Departures {
    /// Holders that are off the roster at a start may have just left it.
    pub fn new(now: Instant, me: &ServerId, roster: &Roster) -> Self {
        let mut departures = Self { left: BTreeMap::new(), joined_at: None };
        departures.note(
            now,
            me,
            HOLDER_HOUSES.iter().flat_map(|it| roster.admitted_in(*it)),
            roster,
        );
        departures
    }

    /// Notes which of the holders from `before` are not in `roster`.
    pub fn note<'a>(
        &mut self,
        now: Instant,
        me: &ServerId,
        before: impl Iterator<Item = &'a Member>,
        roster: &Roster,
    ) {
        self.left.extend(before.map(|it| (it.id(), (it.operator, now))));
        self.left
            .retain(|id, (_, at)| !is_listed_holder(roster, id) && now < *at + LOSSES_KEPT_FOR);
        self.joined_at = self.joined_at.or(is_listed_holder(roster, me).then_some(now));
    }

    /// How many operators apart from `except` have lately lost a holder.
    pub fn operators(&self, now: Instant, except: Operator) -> usize {
        let recent = self.left.values().filter(|(_, at)| now < *at + LOSSES_KEPT_FOR);
        BTreeSet::from_iter(recent.map(|it| it.0).filter(|it| *it != except)).len()
    }

    /// Whether this server has only lately begun to serve as a holder.
    pub fn has_just_joined(&self, now: Instant) -> bool {
        self.joined_at.is_some_and(|at| now < at + LOSSES_KEPT_FOR)
    }
}
