//! A steady link, warm or active: it has a leg on every path, and watches its guard.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    hold,
    host::Stream,
    lane::{CIRCUITS_PER_LINK, Lane},
    link::{
        LinkError,
        frame::{
            CircuitId, Frame, Kind, MODE_ACTIVE, MODE_FAILOVER, MODE_WARM, NO_CIRCUIT,
            OPENS_WITH_RELIEF,
        },
        schedule::{Mode, Schedule},
    },
    time::Instant,
};

use super::{
    Link, Meter, Parts, Policy, circuit::Circuit, lead::Lead, liveness::Liveness,
    roster_intake::RosterIntake, shortage::Shortage, slots::Slot,
};
use crate::carrier::{
    Shared,
    control::{LinkEvent, LinkHealth, LinkRole, Orders},
    paths::{Guard, PATHS_PER_GUARD, Path},
    pipe::CircuitRole,
    port::Port,
    timing::{self, FIRST_TICK, REBUILD_WITH_ENOUGH},
};

/// Every path has a circuit, so that no working one is found out only when it is needed. With
/// this many that work, one that has failed is tried again only later.
const CIRCUITS_ENOUGH: usize = 4;
/// More at once would only delay the first of them on a slow uplink, once it has opened.
const BUILDING_MAX: usize = 2;

pub struct Steady {
    /// Whether its guard has told the time. It is heard once, and only while active (B3520).
    has_clock: bool,
    /// How long the guard took to let the link in.
    round_trip: Duration,
    /// Since when the link waits for its guard to begin this mode's opening.
    awaits_opening: Option<Instant>,
    /// Whether the next tick is to be brought forward for that opening.
    should_hurry: bool,
    liveness: Liveness,
    shortage: Shortage,
    roster: RosterIntake,
}

impl Link<Steady> {
    /// For a link that its guard has just let in, within `round_trip`.
    pub(in crate::carrier) fn steady(
        shared: Arc<Shared>,
        port: Port,
        guard: Guard,
        lane: Lane,
        round_trip: Duration,
        now: Instant,
    ) -> Self {
        let mut policy = Steady {
            has_clock: false,
            round_trip,
            awaits_opening: Some(now),
            should_hurry: false,
            liveness: Liveness::new(lane, round_trip, now),
            shortage: Shortage::new(lane),
            roster: RosterIntake::new(&shared.host, &shared.directory),
        };
        let schedule = Schedule::new(lane, Mode::Warm, now);
        let mut link = Parts::new(
            shared,
            port,
            guard,
            lane,
            schedule,
            timing::reading_window(lane, round_trip),
        );
        link.schedule.end_opening();
        policy.rephase(&mut link, now);
        // No versions, since ours would say when we were last online. The guard sends a recap.
        link.outbox.push(Kind::Roster, NO_CIRCUIT, &[]);
        Self::new(link, guard, policy)
    }
}

impl Policy for Steady {
    fn silence(&self, _in_ticks: Duration, now: Instant) -> Duration {
        self.liveness.lateness(now)
    }

    fn tend_legs(&mut self, link: &mut Parts, now: Instant) {
        for circuit in link.legs.circuits.values_mut().filter(|it| it.is_relieved(now)) {
            circuit.drain(&mut link.outbox, now);
        }
        link.legs.draw(&mut link.outbox, now);
        run_spares(link, now);
        link.order_tails(now);
        while let Some(path) = self.next_path(link, now) {
            link.legs.build(path, &mut link.outbox);
            if !link.schedule.is_opening() {
                break;
            }
        }
    }

    fn heard(&mut self, now: Instant) -> Option<Duration> {
        self.liveness.heard(now)
    }

    fn handle_frame(
        &mut self,
        link: &mut Parts,
        frame: Frame<'_>,
        now: Instant,
    ) -> Result<(), LinkError> {
        let id = frame.circuit;
        match frame.kind {
            Kind::Mode => {
                if frame.body == OPENS_WITH_RELIEF && self.awaits_opening.is_some() {
                    run_relief(link, now);
                }
                self.begin_opening(link, now);
                return Ok(());
            }
            Kind::Clock => {
                let since_mark = hold::since_mark(frame.body).ok_or(LinkError::Violation)?;
                if link.is_active() && !std::mem::replace(&mut self.has_clock, true) {
                    link.port.tell(LinkEvent::SinceMark(since_mark), now);
                }
                return Ok(());
            }
            Kind::Roster => return self.roster.take(frame.body),
            _ => {}
        }
        if link.legs.handle_frame(frame, &mut link.outbox, now) {
            link.meter.count_cell();
            return Ok(());
        }
        if link.legs.circuits.get(&id).is_some_and(Circuit::has_just_lacked_room) {
            link.port.tell(LinkEvent::Refused, now);
        }
        run_spares(link, now);
        link.order_tails(now);
        Ok(())
    }

    fn judge_legs(&mut self, link: &mut Parts, time: Duration, now: Instant) {
        let time = if self.liveness.is_recovering(now) { Duration::ZERO } else { time };
        let gap = link.legs.age(time, &link.outbox);
        let serving = link.legs.circuits.values().filter(|circuit| circuit.pulse.has_served());
        let round_trip = serving.filter_map(Circuit::round_trip).min();
        link.port.tell(LinkEvent::Aged { gap, round_trip }, now);
        let patience = link.port.orders(now).cell_patience;
        link.legs.judge(&link.schedule, patience, &mut link.outbox, now);
        run_spares(link, now);
    }

    fn review(&mut self, link: &mut Parts, stream: &dyn Stream, now: Instant) -> Option<Instant> {
        if link.is_active() {
            self.judge_paths(link, now);
        }
        self.report_health(link, stream, now)
    }

    fn rephase(&mut self, link: &mut Parts, now: Instant) -> Option<Duration> {
        let orders = link.port.orders(now);
        let should_ping = link.port.take_ping();
        let mode = if orders.role == LinkRole::Active { Mode::Active } else { Mode::Warm };
        if mode != link.schedule.mode() {
            self.set_mode(link, mode, orders, now);
            return link.is_active().then_some(FIRST_TICK);
        }
        let should_hurry = std::mem::take(&mut self.should_hurry);
        if !should_ping || link.is_active() {
            return should_hurry.then_some(Duration::ZERO);
        }
        link.outbox.push(Kind::Ping, NO_CIRCUIT, &[]);
        self.liveness.pinged(now);
        Some(Duration::ZERO)
    }

    fn handle_pause(&mut self, pause: Duration) {
        self.liveness.excuse(pause);
    }
}

// Its mode and its beat.
impl Steady {
    fn set_mode(&mut self, link: &mut Parts, mode: Mode, orders: Orders, now: Instant) {
        link.schedule = Schedule::new(link.lane, mode, now);
        link.schedule.end_opening();
        self.awaits_opening = Some(now);
        if mode == Mode::Active && orders.takes_over {
            link.legs.hurry(now);
        }
        self.liveness.set_mode(mode, now);
        self.shortage = Shortage::new(link.lane);
        let window = timing::reading_window(link.lane, self.round_trip);
        link.meter = Meter::new(link.lane, window);
        link.lead = Lead::new(window);
        let has_run = |it: &mut Circuit| it.is_sending() || it.is_draining();
        link.legs.close_where(&mut link.outbox, now, false, has_run);
        restart_handshake_clocks(link);
        let body = match mode {
            Mode::Warm => MODE_WARM,
            Mode::Active if orders.is_failover => MODE_FAILOVER,
            Mode::Active => MODE_ACTIVE,
        };
        link.outbox.push(Kind::Mode, NO_CIRCUIT, &[body]);
        run_spares(link, now);
    }

    /// Goes to the opening beat, once in each mode. Only the guard knows when it has room for that.
    fn begin_opening(&mut self, link: &mut Parts, now: Instant) {
        let Some(since) = self.awaits_opening.take() else { return };
        let start = if link.is_active() { since } else { now };
        link.schedule = Schedule::new(link.lane, link.schedule.mode(), start);
        restart_handshake_clocks(link);
        self.should_hurry = !link.is_active() || link.legs.count(Circuit::is_usable) == 0;
    }
}

/// The link's new beat allows handshakes a different time.
fn restart_handshake_clocks(link: &mut Parts) {
    let building = link.legs.circuits.values_mut().filter(|it| it.is_being_built());
    building.for_each(|it| it.pulse.restart());
}

// Its legs.
impl Steady {
    /// A path that lacks a leg, if it is time to build one.
    fn next_path(&self, link: &Parts, now: Instant) -> Option<Path> {
        let Parts { legs, schedule, .. } = link;
        let is_short = link.is_active() && self.shortage.is_short();
        let building = legs.count(|it| {
            it.is_being_built() && it.pulse.is_in_time(schedule) && !(is_short && it.is_stuck())
        });
        // Once every path has failed, none is likelier than another to be worth waiting for.
        let has_many = building >= BUILDING_MAX && !self.shortage.have_all_failed();
        let is_busy = link.outbox.bulk_bytes() > 0 || has_many;
        if is_busy && !schedule.is_opening() || legs.circuits.len() >= PATHS_PER_GUARD {
            return None;
        }
        let has_enough = legs.count(Circuit::is_usable) + building >= CIRCUITS_ENOUGH;
        let retry_at = |slot: &Slot| {
            let sooner = self.shortage.retry_at(slot.failed_at).filter(|_| slot.full_until <= now);
            sooner.map_or(slot.retry_at, |at| at.min(slot.retry_at))
        };
        let is_due = |slot: &&Slot| match has_enough && slot.failures > 0 {
            true => retry_at(slot) + REBUILD_WITH_ENOUGH <= now,
            false => retry_at(slot) <= now,
        };
        let free = legs.slots.iter().filter(|slot| legs.count(|it| it.path == slot.path) == 0);
        let order = |slot: &&Slot| (retry_at(slot), link.shared.pipes.sharing(&slot.path));
        free.filter(is_due).min_by_key(order).map(|slot| slot.path)
    }
}

/// Puts legs to work until the link runs its share.
fn run_spares(link: &mut Parts, now: Instant) {
    while link.is_active()
        && link.legs.count(Circuit::is_running) < CIRCUITS_PER_LINK
        && let Some(id) = link.legs.best_ready(now)
    {
        let role = match link.legs.count(|it| it.role() == Some(CircuitRole::LongLived)) {
            0 => CircuitRole::LongLived,
            _ => CircuitRole::ShortLived,
        };
        rank(link, id, role, now);
        link.legs.run(id, role, &mut link.outbox, now);
    }
}

/// Tells a fast leg's middle if it may give way to another, or is in need of that.
fn rank(link: &mut Parts, id: CircuitId, role: CircuitRole, now: Instant) {
    let is_first = role == CircuitRole::LongLived;
    if link.lane.is_fast() && (link.port.orders(now).is_stranded || !is_first) {
        link.outbox.push(Kind::Rank, id, &[&[is_first.into()]]);
    }
}

/// After a change of guard, runs a third circuit in the room of the opening beat, if that leaves a spare.
fn run_relief(link: &mut Parts, now: Instant) {
    if link.is_active()
        && link.legs.is_in_a_hurry(now)
        && link.legs.count(Circuit::is_spare) > 1
        && let Some(id) = link.legs.best_ready(now)
    {
        link.legs.run(id, CircuitRole::Relief, &mut link.outbox, now);
    }
}

// What it says of its guard.
impl Steady {
    fn judge_paths(&mut self, link: &Parts, now: Instant) {
        let serving = link.legs.count(Circuit::is_serving);
        let failures = link.legs.slots.iter().filter_map(|slot| {
            match link.legs.circuits.values().find(|circuit| circuit.path == slot.path) {
                Some(circuit) if circuit.is_serving() => None,
                Some(circuit) if circuit.is_stuck() => Some(Some(now)),
                _ => Some(slot.failed_at),
            }
        });
        self.shortage.observe(serving, failures, now);
    }

    /// Halfway through the patience the guard is overdue, and the warm links are pinged, so that
    /// one is known to work by the end of it. Returns when there will be more to report.
    fn report_health(&self, link: &Parts, stream: &dyn Stream, now: Instant) -> Option<Instant> {
        let due_at = self.liveness.due_at();
        let patience = self.patience(link, stream, now);
        let overdue_at = due_at + patience / 2;
        let silent_at = due_at + patience;
        if now >= silent_at {
            let are_missing = stream.is_unacknowledged_for(now - due_at);
            link.port.tell(LinkEvent::Unacknowledged(are_missing), now);
        }
        if now >= overdue_at {
            link.port.tell(LinkEvent::Overdue, now);
        }
        let Orders { role, leave_at, .. } = link.port.orders(now);
        let health =
            LinkHealth { silent: now >= silent_at, circuits: self.circuits_as(link, role) };
        link.port.tell(LinkEvent::Health(health), now);
        let leave_at = leave_at.filter(|_| now >= overdue_at);
        [overdue_at, silent_at].into_iter().chain(leave_at).filter(|at| *at > now).min()
    }

    /// How late the guard's next batch may be.
    fn patience(&self, link: &Parts, stream: &dyn Stream, now: Instant) -> Duration {
        let round_trip = timing::round_trip_through(link.lane, self.round_trip);
        let usual = link.port.orders(now).batch_patience.limit(round_trip);
        let usual = usual.max(timing::patience_at(link.lane, self.round_trip));
        // Bytes behind a lost packet show that the guard still sends.
        let is_sending = now >= self.liveness.due_at() + usual / 2 && stream.has_unread_bytes();
        if is_sending { timing::patience(link.lane).end } else { usual }
    }

    /// What [`LinkHealth`] counts for `role`, which the link may not have taken up yet.
    fn circuits_as(&self, link: &Parts, role: LinkRole) -> usize {
        match role {
            LinkRole::Active => self.shortage.circuits(),
            // It may have been left because its spares fail when they run.
            _ if link.is_active() => 0,
            _ => link.legs.count(Circuit::is_spare).min(CIRCUITS_PER_LINK),
        }
    }
}
