//! The warm guard through which a late leg's middle is [asked](crate::carrier::doubt).

use std::{sync::Arc, time::Duration};

use shelf_net::time::Instant;

use super::{Connection, GuardSet, LinkRole, changes::Reason};
use crate::carrier::{doubt::Question, paths::Guard, timing::LOSS_DELAY_MAX};

impl GuardSet {
    pub fn set_round_trip(&mut self, guard: &Guard, round_trip: Duration) {
        self.link_mut(guard).into_iter().for_each(|link| link.round_trip = round_trip);
    }

    /// The round trip to that guard, if there is one.
    pub fn witness(&self, now: Instant) -> Option<Duration> {
        Some(self.entries[self.witness_rank(now)?].link()?.round_trip)
    }

    /// Only one is asked, since it learns the middle.
    fn witness_rank(&self, now: Instant) -> Option<usize> {
        let is_fit = |rank: usize| {
            !self.entries[rank].was_unfit_lately(now) && !self.entries[rank].was_full_lately(now)
        };
        Some(self.best_warm(|rank, _| is_fit(rank))?.0)
    }

    pub fn ask(&mut self, question: Arc<Question>, now: Instant) {
        if let Some(rank) = self.witness_rank(now)
            && let Connection::Linked(link) = &mut self.entries[rank].state
        {
            link.questions.push(question);
            link.waker.wake();
        }
    }

    /// The questions that a link should pass on now.
    pub fn take_questions(&mut self, guard: &Guard) -> Vec<Arc<Question>> {
        self.link_mut(guard).map(|link| std::mem::take(&mut link.questions)).unwrap_or_default()
    }

    /// Has the active links look at their legs now.
    pub fn wake_active(&mut self) {
        self.links_mut(LinkRole::Active).for_each(|link| link.waker.wake());
    }

    /// Leaves an active guard whose leg is late, although its middle has answered another.
    pub fn holds_up_a_leg(&mut self, guard: &Guard, now: Instant) {
        let active =
            self.links(LinkRole::Active).find(|(rank, _)| self.entries[*rank].guard == *guard);
        let Some(((rank, link), warm)) = active.zip(self.witness_rank(now)) else { return };
        if self.crowded_until > Some(now) {
            return;
        }
        // One that is silent may only have paused. One that is not would do the same again.
        if link.heard.is_some_and(|at| now - at < LOSS_DELAY_MAX / 2) {
            self.entries[rank].unfit = Some((Reason::Silent, now));
        }
        self.changes.count(Reason::Silent);
        self.set_role(rank, LinkRole::Warm, true, now);
        self.set_role(warm, LinkRole::Active, true, now);
    }
}
