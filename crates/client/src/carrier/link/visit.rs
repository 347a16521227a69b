//! A visit's link. Its running legs share a middle, and all their tails are brief.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    host::Stream,
    identity::ServerId,
    lane::CIRCUITS_PER_LINK,
    link::{
        LinkError,
        frame::{CircuitId, Frame, Kind, NO_CIRCUIT},
        schedule::Schedule,
    },
    time::Instant,
};

use super::{Link, Parts, Policy, circuit::Circuit, legs::Legs, spares};
use crate::carrier::{
    Shared,
    control::{LinkEvent, Ushers},
    paths::{self, Guard, LEGS_PER_VISIT, PATHS_PER_GUARD},
    patience::Patience,
    pipe::CircuitRole,
    port::Port,
    timing::{self, LINE_PAUSE, LINK_ROUND_TRIP, OVERTAKE_AFTER},
};

/// The pace of new legs, and how many may get ahead of it. A guard ends a link that asks for more.
const BUILD_INTERVAL: Duration = Duration::from_millis(600);
const BUILDS_AHEAD: u32 = 10;

pub struct Visit {
    patience: Patience,
    /// When the next leg would be built at that pace.
    builds_at: Instant,
    /// Since when a built leg has waited for that of an earlier path.
    overtaken_at: Option<Instant>,
    ushers: Ushers,
    /// For how long, in the guard's batches, new legs have had no answer and no other leg a cell.
    unanswered_for: Option<Duration>,
    /// How long the guard took to grant it.
    round_trip: Duration,
}

/// The ushers that a new link to `guard` is about to ask for: those of the legs that it will resume,
/// or else those of the paths that it will build.
pub fn first_ushers(shared: &Shared, port: &Port, guard: &Guard, ushers: Ushers) -> Vec<ServerId> {
    let Shared { secret, directory, host, .. } = shared;
    let resumed = port.ask_handover(|it| it.paths_through(guard, Instant::now()));
    let resumed = resumed.filter(|it| ushers == Ushers::Expected && !it.is_empty());
    let day = paths::day(secret, host.unix_time());
    let paths =
        resumed.unwrap_or_else(|| paths::of_visit(secret, &directory.current(), guard, day));
    let mut ushers = Vec::new();
    for usher in paths.iter().filter_map(|path| path.usher) {
        if !ushers.contains(&usher) {
            ushers.push(usher);
        }
    }
    ushers
}

impl Link<Visit> {
    /// For a link that its guard has just granted, within `round_trip`.
    pub(in crate::carrier) fn visit(
        shared: Arc<Shared>,
        port: Port,
        guard: Guard,
        schedule: Schedule,
        ushers: Ushers,
        round_trip: Duration,
        now: Instant,
    ) -> Self {
        let lane = schedule.lane();
        let window = timing::reading_window(lane, round_trip);
        let mut link = Parts::new(shared, port, guard, lane, schedule, window);
        let mut policy = Visit {
            patience: Patience::new(lane, now),
            builds_at: now,
            overtaken_at: None,
            ushers,
            unanswered_for: None,
            round_trip: round_trip.min(LINE_PAUSE),
        };
        // A detour is in search of other ushers.
        let handover = link.port.take_handover().filter(|_| ushers == Ushers::Expected);
        if let Some(legs) = handover.and_then(|it| it.resume(guard, lane, &mut link.outbox, now)) {
            link.legs = legs;
            policy.unanswered_for = Some(Duration::ZERO);
        }
        if link.port.orders(now).takes_over {
            link.legs.hurry(now);
        }
        Self::new(link, guard, policy)
    }
}

impl Policy for Visit {
    /// Says so if no usher answers. No middle or courier can cause that (R8).
    fn before_tick(&mut self, link: &Parts, now: Instant) {
        let beyond_usual = 2 * self.round_trip.saturating_sub(LINK_ROUND_TRIP);
        let longest = link.lane.shape().round_trip_max() + beyond_usual;
        if self.ushers != Ushers::Awaited && self.unanswered_for > Some(longest) {
            link.port.tell(LinkEvent::NoUsher, now);
        }
    }

    fn tend_legs(&mut self, link: &mut Parts, now: Instant) {
        follow_step(link, now);
        link.legs.draw(&mut link.outbox, now);
        self.run_legs(link, now);
        self.build_legs(link, now);
        link.port.tell(LinkEvent::LacksPaths(self.lacks_paths(&link.legs)), now);
    }

    fn handle_frame(
        &mut self,
        link: &mut Parts,
        frame: Frame<'_>,
        now: Instant,
    ) -> Result<(), LinkError> {
        if frame.kind == Kind::Step {
            let lane = link.lane.step_named(frame.body);
            lane.into_iter().for_each(|it| link.port.tell(LinkEvent::StepAsked(it), now));
            return Ok(());
        }
        // A server that has no room has answered too.
        if frame.kind != Kind::Stalled && (frame.kind != Kind::Close || frame.flag()) {
            self.unanswered_for = None;
        }
        if link.legs.handle_frame(frame, &mut link.outbox, now) {
            link.port.tell(LinkEvent::Cell, now);
        }
        Ok(())
    }

    fn judge_legs(&mut self, link: &mut Parts, time: Duration, now: Instant) {
        self.unanswered_for.iter_mut().for_each(|it| *it += time);
        self.patience.observe(link.legs.age(time, &link.outbox), now);
        let round_trip = link.legs.circuits.values().filter_map(Circuit::round_trip).min();
        let round_trip = round_trip.unwrap_or(link.lane.shape().round_trip_max());
        link.legs.judge(&link.schedule, self.patience.limit(round_trip), &mut link.outbox, now);
    }

    fn review(&mut self, link: &mut Parts, _: &dyn Stream, now: Instant) -> Option<Instant> {
        self.run_legs(link, now);
        None
    }
}

impl Visit {
    fn build_legs(&mut self, link: &mut Parts, now: Instant) {
        if let Some(path) = spares::in_the_way(&link.legs, now) {
            link.legs.close_where(&mut link.outbox, now, false, |it| it.path == path);
        }
        while link.legs.circuits.len() < LEGS_PER_VISIT
            && !would_hold_up_others(link)
            && self.builds_at <= now + BUILD_INTERVAL * BUILDS_AHEAD
            && let Some(path) = spares::next_path(&link.legs, now)
        {
            link.legs.build(path, &mut link.outbox);
            self.unanswered_for = self.unanswered_for.or(path.usher.map(|_| Duration::ZERO));
            self.builds_at = self.builds_at.max(now) + BUILD_INTERVAL;
        }
    }

    /// Puts legs to work until the link runs its share, and orders the tails that are due.
    fn run_legs(&mut self, link: &mut Parts, now: Instant) {
        let role = if link.shared.publishes { CircuitRole::Unused } else { CircuitRole::Keys };
        while let Some(id) = self.next_leg(&link.legs, now) {
            link.legs.run(id, role, &mut link.outbox, now);
        }
        link.order_tails(now);
    }

    /// The leg to run, if one is missing.
    ///
    /// At a start they go in the order of their paths. Which handshake ends first is up to the
    /// relays' ticks, so a later path goes first only when an earlier one is well behind it:
    /// by a whole handshake, or by [`OVERTAKE_AFTER`].
    fn next_leg(&mut self, legs: &Legs, now: Instant) -> Option<CircuitId> {
        let running = legs.count(Circuit::is_running);
        let Some(best) = legs.best_ready(now).filter(|_| running < CIRCUITS_PER_LINK) else {
            self.overtaken_at = None;
            return None;
        };
        if running > 0 || legs.is_in_a_hurry(now) {
            let waits = legs.is_in_a_hurry(now) && legs.circuits[&best].expects_standby();
            return (!waits).then_some(best);
        }
        let first = |fits: fn(&Circuit) -> bool| {
            legs.circuits.iter().find(|(_, it)| fits(it)).map(|(id, _)| *id)
        };
        let built = first(Circuit::is_built);
        let is_due = built == first(|it| !it.is_draining() && !it.is_stuck() && !it.awaits_usher())
            || now - *self.overtaken_at.get_or_insert(now) >= OVERTAKE_AFTER;
        built.filter(|_| is_due)
    }

    /// Whether no leg brings cells, and as many paths as it tries at once have failed.
    fn lacks_paths(&self, legs: &Legs) -> bool {
        let failed = legs.slots.iter().filter(|slot| slot.failures > 0).count();
        legs.count(Circuit::is_serving) == 0
            && (self.ushers != Ushers::Expected
                || failed >= legs.slots.iter().count().min(PATHS_PER_GUARD))
    }
}

/// Whether a new leg should wait, on a link where a handshake takes seconds. Tries at dead paths
/// would keep the one that works from getting its tail. And spares that were all built at once would
/// all be ready last, so they come a pair at a time.
fn would_hold_up_others(link: &Parts) -> bool {
    let Parts { legs, schedule, outbox, .. } = link;
    let building = legs.count(|it| it.is_being_built() && it.pulse.is_in_time(schedule));
    let has_pair_under_way = legs.count(Circuit::is_serving) > 0 && building >= CIRCUITS_PER_LINK;
    schedule.reply_time() > LINE_PAUSE && (outbox.bulk_bytes() > 0 || has_pair_under_way)
}

/// Takes the tails down to the step that is announced, and on its mark the link too.
fn follow_step(link: &mut Parts, now: Instant) {
    let Some(step) = link.port.orders(now).step else { return };
    link.legs.step_down(step.tails, now);
    if std::mem::replace(&mut link.lane, step.lane) != step.lane {
        link.outbox.push(Kind::Step, NO_CIRCUIT, &[&[step.lane as u8]]);
        link.schedule.step_down(step.lane);
        link.meter.step_down(step.lane);
        link.legs
            .circuits
            .values_mut()
            .for_each(|it| it.drop_standby_above(step.lane, &mut link.outbox));
    }
}
