//! A link that only takes in the roster, from a guard that is not the client's own. It has no legs.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    host::Stream,
    lane::Lane,
    link::{
        LinkError,
        frame::{Frame, Kind, MODE_ACTIVE, NO_CIRCUIT},
        schedule::{Mode, Schedule},
    },
    time::Instant,
};

use super::{Link, Parts, Policy, roster_intake::RosterIntake};
use crate::carrier::{Shared, paths::Guard, port::Port, timing};

pub struct Scout(RosterIntake);

impl Link<Scout> {
    /// For a link that `guard` has just let in. It is active, since a warm one would take hours.
    pub(in crate::carrier) fn scout(
        shared: Arc<Shared>,
        port: Port,
        guard: Guard,
        lane: Lane,
        now: Instant,
    ) -> Self {
        let policy = Scout(RosterIntake::new(&shared.host, &shared.directory));
        let mut schedule = Schedule::new(lane, Mode::Active, now);
        schedule.end_opening();
        let mut link = Parts::new(shared, port, guard, lane, schedule, timing::meter_window(lane));
        link.outbox.push(Kind::Mode, NO_CIRCUIT, &[MODE_ACTIVE]);
        link.outbox.push(Kind::Roster, NO_CIRCUIT, &[]);
        Self::new(link, guard, policy)
    }
}

impl Policy for Scout {
    fn handle_frame(
        &mut self,
        _: &mut Parts,
        frame: Frame<'_>,
        _: Instant,
    ) -> Result<(), LinkError> {
        if frame.kind == Kind::Roster { self.0.take(frame.body) } else { Ok(()) }
    }

    fn tend_legs(&mut self, _: &mut Parts, _: Instant) {}

    fn judge_legs(&mut self, _: &mut Parts, _: Duration, _: Instant) {}

    fn review(&mut self, _: &mut Parts, _: &dyn Stream, _: Instant) -> Option<Instant> {
        None
    }
}
