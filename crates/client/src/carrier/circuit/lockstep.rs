//! What a leg does only in lockstep: it takes its cells in steps, has standbys while it runs,
//! doubts its guard, and resumes through another.

use std::{sync::Arc, time::Duration};

use shelf_circuit::{
    Broken,
    message::{Start, TailId},
};
use shelf_net::{
    identity::ServerId,
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind},
    },
    time::Instant,
};

use super::{Circuit, LOSSES_MAX, Tail};
use crate::carrier::{
    doubt::{Question, Verdict},
    guard_set::GuardSet,
    paths::Guard,
    timing,
};

/// With two, one has another courier than the tail that fails.
const STANDBYS: usize = 2;

/// How a leg fares with its present guard.
#[derive(Default)]
pub struct Way {
    /// The guard has closed it, or altered a cell.
    pub is_closed: bool,
    /// While it is late: the question to its middle, if there was a guard to ask through.
    doubt: Option<Option<Arc<Question>>>,
    /// Having resumed, it may be so much later until then.
    catches_up: Option<(Duration, Instant)>,
}

impl Circuit {
    /// Whether its middle would keep it for another guard.
    pub fn can_resume(&self) -> bool {
        self.leg.next_step().is_some()
    }

    /// When its next cell was due, and whether that has come.
    pub fn next_step(&self) -> Option<(Instant, bool)> {
        self.leg.next_step().map(|step| (self.made_at + step.at, step.has_come))
    }

    /// Looks into that cell. `time` is the time of the step.
    pub fn step(&mut self, outbox: &mut Outbox, time: Instant) -> Result<(), Broken> {
        let mut cell = Vec::new();
        self.leg.step(&mut cell)?.into_iter().for_each(|it| self.handle_event(it, outbox, time));
        Ok(())
    }

    /// Answers its last step.
    pub fn plan(&mut self) {
        let pipe = self.current_id().and_then(|id| self.tails.get(&id)?.pipe.as_ref());
        self.leg.plan(|cell, size| pipe.iter().for_each(|pipe| pipe.fill_plan(cell, size)));
    }

    /// Takes in a frame for a leg that runs. Says whether it was a cell from a courier.
    pub(super) fn receive(&mut self, frame: Frame<'_>, now: Instant) -> Result<bool, Broken> {
        let result = match frame.kind {
            Kind::Cell if !self.way.is_closed => self.leg.receive(now - self.made_at, frame.body),
            _ => Err(Broken),
        };
        if result.is_err() && self.can_resume() {
            self.way.is_closed = true;
            return Ok(false);
        }
        result.inspect(|is_from_courier| self.pulse.count_cell(*is_from_courier))
    }

    /// Asks the middle through another guard if the leg is later than `patience` allows, and has
    /// `guard` left if the middle answers. Returns when to call it again.
    pub fn doubt(
        &mut self,
        (guards, guard): (&mut GuardSet, &Guard),
        patience: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let ((wait, usual), other_trip) = (self.leg.wait(now - self.made_at), guards.witness(now));
        // A guard that is slow from the start, or that slows down little by little, is late too.
        let most = (4 * other_trip.unwrap_or_default() + self.lane.tick() * 4)
            .max(self.lane.horizon() / 2);
        self.way.catches_up.take_if(|(_, until)| *until <= now);
        let extra = self.way.catches_up.map_or(Duration::ZERO, |(extra, _)| extra);
        let limit = (usual + self.lane.tick() / 2 + patience).min(most) + extra;
        // Its guard's batches come, but without its cells.
        let is_left_out = extra.is_zero() && self.pulse.silence() >= patience * 3 / 4;
        if wait <= limit && !is_left_out && !self.way.is_closed {
            self.way.doubt = None;
            return None;
        }
        // An old answer says nothing of the middle now.
        let is_stale = |it: &mut Arc<Question>| now > it.asked_at + timing::DEAD_AFTER;
        let question = self.way.doubt.get_or_insert(None);
        question.take_if(is_stale);
        if question.is_none() {
            let (round_trip, (ticket, proof)) = (other_trip?, self.leg.ask().ok()?);
            let request = [&self.path.middle.as_bytes()[..], &ticket].concat();
            guards
                .ask(question.insert(Question::new(request, proof, round_trip, now)).clone(), now);
        }
        match question.as_ref()?.verdict(now) {
            Verdict::MiddleLives(at) if at <= now => guards.holds_up_a_leg(guard, now),
            Verdict::MiddleLives(at) | Verdict::Open(at) => return Some(at),
            Verdict::MiddleIsGone => {}
        }
        None
    }

    pub fn is_in_doubt(&self) -> bool {
        self.way.doubt.is_some()
    }

    /// Goes on as circuit `id` of a link to `guard`. Its repeats must follow.
    pub fn resume(&mut self, guard: ServerId, id: CircuitId, outbox: &mut Outbox, now: Instant) {
        let Ok(ticket) = self.leg.resume() else { return };
        outbox.push(Kind::Resume, id, &[self.path.middle.as_bytes(), &ticket]);
        outbox.push(Kind::Run, id, &[]);
        let (wait, _) = self.leg.wait(now - self.made_at);
        let catches_up = Some((wait, now + self.lane.shape().resume_within()));
        (self.id, self.guard, self.way) = (id, guard, Way { catches_up, ..Way::default() });
        self.pulse.forgive();
        self.tails.values().filter_map(|it| it.pipe.as_ref()).for_each(|it| it.set_guard(guard));
    }

    /// Queues the next cell that the middle may lack. Says whether there was one.
    pub fn repeat(&mut self, outbox: &mut Outbox) -> bool {
        self.leg.next_repeat().map(|cell| outbox.push(Kind::Cell, self.id, &[cell])).is_some()
    }

    /// [`Self::has_failed`], for a leg that can resume. Its middle judges its couriers.
    pub(super) fn is_past_resuming(
        &self,
        patience: Duration,
        has_spare: bool,
        now: Instant,
    ) -> bool {
        let is_gone = |it: &Arc<Question>| it.verdict(now) == Verdict::MiddleIsGone;
        let is_gone = self.way.doubt.as_ref().is_some_and(|it| it.as_ref().is_none_or(is_gone));
        let life = self.current().map_or(Duration::ZERO, |tail| tail.life);
        is_gone && (self.way.is_closed || has_spare && self.pulse.silence() >= patience)
            || self.pulse.has_stopped(patience, false)
            || has_spare && self.is_between_tails() && self.leg.lacks_tail()
            || self.losses_in_a_row >= LOSSES_MAX && self.leg.lacks_tail()
            || self.pulse.is_kept_waiting(life)
    }

    /// The tails that have been ordered as standbys, and have not begun.
    pub(super) fn standbys(&self) -> impl Iterator<Item = (TailId, &Tail)> {
        let tails = self.tails.iter().map(|(id, tail)| (*id, tail));
        tails.filter(|(_, tail)| tail.start == Start::Standby && tail.pipe.is_none())
    }

    pub fn standby_couriers(&self) -> impl Iterator<Item = ServerId> {
        self.standbys().map(|(_, tail)| tail.courier)
    }

    /// Whether a running leg should now order a standby. One at a time leaves room for other orders.
    pub(super) fn wants_standby(&self, now: Instant) -> bool {
        // A standby's first cells carry the errands that its forerunner took with it.
        let since = self.running.as_ref().and_then(|it| it.current).map(|(_, since)| since);
        let has_just_begun = self.current().is_some_and(|tail| tail.start == Start::Standby)
            && since.is_some_and(|since| now < since + self.lane.horizon());
        self.lane.is_lockstep()
            && !has_just_begun
            && self.is_running()
            && !self.leg.has_notes()
            && self.standbys().all(|(_, tail)| tail.renew_at.is_some())
            && self.standbys().filter(|(_, tail)| tail.renew_at > Some(now)).count() < STANDBYS
    }

    /// Ends the standby that a fresh one has replaced, if there is one.
    pub(super) fn drop_surplus_standby(&mut self) {
        let built = || self.standbys().filter_map(|(id, tail)| Some((tail.renew_at?, id)));
        if let Some((_, id)) = built().min().filter(|_| built().count() > STANDBYS) {
            self.tails.remove(&id);
            self.leg.drop_tail(id);
        }
    }
}
