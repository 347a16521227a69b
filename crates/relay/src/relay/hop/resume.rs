//! A visit's spare leg that comes to its usher through a new guard. See [`shelf_circuit::tether`].

use std::sync::Arc;

use shelf_circuit::{
    CLIENT_GONE,
    tether::{self, REQUEST_BYTES, RESUMABLE_FOR},
};
use shelf_net::{
    host::Pool,
    link::frame::{Frame, Kind},
    roster::House,
};
use tokio::time::{Instant, sleep_until};

use super::{Hop, NOTES_DUE_MAX, State};
use crate::relay::{
    Relay,
    port::{End, Passage, Port},
    usher::Ushering,
};

impl Hop {
    /// Passes a client's `Resume` on to the usher that it names.
    pub fn pass_resume(relay: &Arc<Relay>, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(hop) = Self::accept(relay, port, frame.circuit) else { return };
        let result = hop.try_pass_resume(relay, frame.body);
        hop.settle(result);
    }

    fn try_pass_resume(self: &Arc<Self>, relay: &Arc<Relay>, body: &[u8]) -> Result<(), End> {
        let state = &mut *self.state.lock();
        let (usher, request) = body.split_last_chunk::<REQUEST_BYTES>().ok_or(End::Broken)?;
        state.onward.insert(self.reach(relay, usher, &[House::Guard])?).send(Kind::Resume, request);
        state.is_built = true;
        state.awaits_answer = true;
        state.notes_due = NOTES_DUE_MAX;
        Ok(())
    }

    /// Answers another guard's `Resume` as an usher. Unless that is the client's latest, the leg
    /// stays as it was.
    pub fn resume(relay: &Relay, port: &Arc<Port>, frame: Frame<'_>) {
        let Some(new) = port.outlet_for_new(frame.circuit) else { return };
        let hop = tether::name_in(frame.body).and_then(|name| relay.tethers.find(name));
        let Some(hop) = hop.filter(|hop| hop.lane.steps_in_place().any(|it| it == port.lane))
        else {
            return new.close(End::Broken);
        };
        let State { back, usher: Some(usher), running: None, .. } = &mut *hop.state.lock() else {
            return new.close(End::Broken);
        };
        let Ok(answer) = usher.tether.answer(frame.body) else { return new.close(End::Broken) };
        port.insert(frame.circuit, Passage::Hop(hop.clone()));
        std::mem::replace(back, new).close(End::Broken);
        usher.awaited_until = None;
        back.send(Kind::Resume, &answer);
        usher.tether.missing().for_each(|note| back.send(Kind::Note, note));
        if usher.is_stalled {
            back.send(Kind::Stalled, &[1]);
        }
    }

    /// One of its two links has ended. A visit's spare leg outlives the one towards its client.
    pub fn link_ended(self: &Arc<Self>, port: &Port) {
        let mut state = self.state.lock();
        let is_onward = state.onward.as_ref().is_some_and(|it| it.is_on(port));
        if !is_onward && !state.back.is_on(port) {
            // It has just been resumed.
            return;
        }
        if !is_onward && self.lane.is_spare() && state.running.is_none() {
            if let Some(usher) = &mut state.usher {
                return self.await_client(usher);
            }
            state.onward.take().inspect(|onward| onward.close_with(CLIENT_GONE));
        }
        drop(state);
        self.close(End::Broken);
    }

    /// Gives the client a while to come through another guard, and then ends the leg.
    pub(super) fn await_client(self: &Arc<Self>, usher: &mut Ushering) {
        if usher.awaited_until.is_some() {
            return;
        }
        let until = *usher.awaited_until.insert(Instant::now() + RESUMABLE_FOR);
        let hop = self.clone();
        usher.relay.node.host.spawn(Pool::Paced, async move {
            sleep_until(until).await;
            let awaited_until = hop.state.lock().usher.as_ref().and_then(|it| it.awaited_until);
            if awaited_until == Some(until) {
                hop.close(End::Broken);
            }
        });
    }
}
