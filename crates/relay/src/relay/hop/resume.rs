//! A visit's leg that comes to its usher through a new guard. See [`shelf_circuit::tether`].

use std::{sync::Arc, time::Duration};

use shelf_circuit::tether::{self, Item, REQUEST_BYTES};
use shelf_net::{
    host::Pool,
    lane::Direction,
    link::frame::{Frame, Kind},
};
use tokio::time::{Instant, sleep};

use super::{Hop, NOTES_DUE_MAX, State};
use crate::relay::{
    Relay,
    port::{End, Outlet, Passage, Port},
};

/// An usher keeps a leg for this long after the link from its guard has ended. That is enough for
/// a client to pass over a second guard that has failed too.
const AWAITED_FOR: Duration = Duration::from_secs(3);

impl Hop {
    /// Passes a client's `Resume` on to the usher that it names.
    pub fn pass_resume(relay: &Arc<Relay>, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(hop) = Self::accept(relay, port, frame.circuit) else { return };
        let result = hop.try_pass_resume(relay, frame.body);
        hop.settle(result);
    }

    fn try_pass_resume(self: &Arc<Self>, relay: &Arc<Relay>, body: &[u8]) -> Result<(), End> {
        let state = &mut *self.state.lock();
        let split = body.len().checked_sub(1 + REQUEST_BYTES).ok_or(End::Broken)?;
        let (usher, request) = body.split_at(split);
        let onward = state.onward.insert(self.reach(relay, usher)?);
        onward.send(Kind::Resume, request);
        state.is_built = true;
        state.awaits_answer = true;
        state.notes_due = NOTES_DUE_MAX;
        if request[0] == 1 { state.begin_running(Instant::now()) } else { Ok(()) }
    }

    /// Answers another guard's `Resume` as an usher. One that is not the client's leaves the leg
    /// as it was.
    pub fn resume(relay: &Relay, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(back) = port.outlet_for_new(frame.circuit) else { return };
        let [runs, request @ ..] = frame.body else { return back.close(End::Broken) };
        let hop = tether::name_in(request).and_then(|name| relay.tethers.find(name));
        let Some(hop) = hop.filter(|hop| hop.lane == port.lane) else {
            return back.close(End::Broken);
        };
        let mut state = hop.state.lock();
        let Some(Ok(answer)) = state.usher.as_mut().map(|it| it.tether.answer(request)) else {
            return back.close(End::Broken);
        };
        port.insert(frame.circuit, Passage::Hop(hop.clone()));
        back.send(Kind::Resume, &answer);
        let result = hop.move_to(&mut state, back, *runs == 1);
        drop(state);
        hop.settle(result);
    }

    /// Takes the leg from its old guard, and sends again what the client lacks.
    fn move_to(&self, state: &mut State, back: Outlet, runs: bool) -> Result<(), End> {
        let now = Instant::now();
        std::mem::replace(&mut state.back, back).close(End::Broken);
        match &mut state.running {
            Some(running) => running.back_room = Some(state.back.port.add_running()),
            // The old guard took the client's `Run` with it.
            None if runs => self.run(state, now)?,
            None => {}
        }
        let State { back, running, usher: Some(usher), .. } = state else { return Ok(()) };
        usher.lacks_guard = false;
        for cell in usher.tether.missing(Item::Cell) {
            // They count towards the leg's rate, so no client gets more by resuming often.
            let running = running.as_mut().ok_or(End::Broken)?;
            let lead = self.check_cell(running, now, Direction::Down, cell)?;
            back.hold_cell(now, now + lead, cell);
        }
        usher.tether.missing(Item::Note).for_each(|note| back.send(Kind::Note, note));
        if usher.is_stalled {
            back.send(Kind::Stalled, &[1]);
        }
        Ok(())
    }

    /// One of its two links has ended. If that was an usher's link from the guard, the client gets
    /// a while to come through another.
    pub fn link_ended(self: &Arc<Self>, port: &Port) {
        let mut state = self.state.lock();
        let is_back = state.back.is_on(port);
        if !is_back && !state.onward.as_ref().is_some_and(|it| it.is_on(port)) {
            // It has just been resumed.
            return;
        }
        let Some(usher) = state.usher.as_mut().filter(|_| is_back) else {
            drop(state);
            return self.close(End::Broken);
        };
        usher.lacks_guard = true;
        let relay = usher.relay.clone();
        let ended = state.back.port.clone();
        drop(state);
        let hop = self.clone();
        relay.node.host.spawn(Pool::Paced, async move {
            sleep(AWAITED_FOR).await;
            let is_forsaken = hop.state.lock().back.is_on(&ended);
            if is_forsaken {
                hop.close(End::Broken);
            }
        });
    }
}
