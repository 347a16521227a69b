//! Asking for room before uploading, and giving it back (R17).

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use shelf_format::{Pass, StripeName};
use shelf_net::{
    errand::{Errand, ROOM_PROMISED_FOR, Refusal, RoomAnswer, RoomRequest},
    host::Pool,
};
use tokio::time::{Instant, sleep, timeout};

use super::Payer;
use crate::{
    carrier::{Carrier, Route},
    transfer::session::{Session, Trouble},
};

/// Where there is plenty of room, a publish may grow by this much before it must ask again.
const PLENTY_STRIPES: u32 = 1024;
/// Others may be refused more and give their room back, so a publish waits this long for it.
const TAKEN_WAIT: Duration = Duration::from_millis(5500);
const TAKEN_RETRY: Duration = Duration::from_millis(200);
/// A courier's count of the room may be this old when it asks for a promise. One that missed our
/// seals must still find our promise, or that room would be promised twice.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(1);
const ABANDONS_AT_ONCE: usize = 32;
const GIVE_BACK_MAX: Duration = Duration::from_secs(60);

/// One publish's claim on the network's room. Dropping it gives the room back.
pub(super) struct Room {
    session: Session,
    payer: Payer,
    /// Requests go one at a time, so that they arrive in order.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

struct State {
    request: RoomRequest,
    granted: u32,
    /// Whether the network has ever said that room is short.
    is_short: bool,
    uploads: Vec<StripeName>,
}

impl Room {
    pub(super) fn new(carrier: &Carrier, payer: Payer) -> Self {
        let request = RoomRequest { ticket: carrier.host().random(), serial: 0, stripes: 0 };
        let state = State { request, granted: 0, is_short: false, uploads: Vec::new() };
        let (turn, state) = (tokio::sync::Mutex::new(()), Mutex::new(state));
        Self { session: Session::new(carrier), payer, turn, state }
    }

    /// Notes that the publish has at least this many new stripes.
    pub(super) fn need(&self, stripes: usize) {
        let needed = &mut self.state.lock().request.stripes;
        *needed = stripes.try_into().unwrap_or(u32::MAX).max(*needed);
    }

    /// Learns whether room is short. Call it before [`Self::need`], so that it asks for nothing.
    pub(super) async fn probe(&self) -> Result<RoomAnswer, Trouble> {
        let _turn = self.turn.lock().await;
        self.ask().await
    }

    /// Returns once the network has agreed to all that is known to be needed.
    pub(super) async fn ensure(&self) -> Result<(), Trouble> {
        let needed = self.state.lock().request.stripes;
        let is_granted = || needed <= self.state.lock().granted;
        if is_granted() {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        if is_granted() { Ok(()) } else { self.ask().await.map(drop) }
    }

    /// Asks now, and again for as long as the upload lasts. It returns only when the room is gone.
    pub(super) async fn keep(&self) -> Trouble {
        loop {
            let turn = self.turn.lock().await;
            if let Err(full @ Trouble::Refused(Refusal::Full)) = self.ask().await {
                return full;
            }
            drop(turn);
            sleep(ROOM_PROMISED_FOR / 3).await;
        }
    }

    /// Whether publishes are competing for the last room.
    pub(super) fn is_short(&self) -> bool {
        self.state.lock().is_short
    }

    /// Notes a stripe that takes room, and is to be abandoned if the publish fails.
    pub(super) fn note_upload(&self, name: StripeName) {
        self.state.lock().uploads.push(name);
    }

    /// The stripes noted so far.
    pub(super) fn uploads(&self) -> Vec<StripeName> {
        self.state.lock().uploads.clone()
    }

    /// Call when the uploads are saved, or about to be used again.
    pub(super) fn forget_uploads(&self) {
        self.state.lock().uploads.clear();
    }

    async fn ask(&self) -> Result<RoomAnswer, Trouble> {
        self.payer.permitted(|key| self.ask_with(key)).await
    }

    async fn ask_with(&self, key: Arc<Pass>) -> Result<RoomAnswer, Trouble> {
        let (mut tries, mut route) = (self.session.tries_to_write(), Route::Any);
        let mut taken_since = None;
        loop {
            let request = self.state.lock().next_request();
            let errand = Errand::room(request, &key);
            let Some((answer, couriers)) = tries.ask::<RoomAnswer>(errand, route).await? else {
                route = tries.route();
                continue;
            };
            self.session.succeeded();
            if answer == RoomAnswer::Taken {
                if taken_since.get_or_insert_with(Instant::now).elapsed() >= TAKEN_WAIT {
                    return Err(Trouble::Refused(Refusal::Full));
                }
                route = Route::Avoid(couriers);
                sleep(TAKEN_RETRY).await;
                continue;
            }
            let mut state = self.state.lock();
            state.is_short |= answer == RoomAnswer::Promised;
            let spare = if answer == RoomAnswer::Plenty { PLENTY_STRIPES } else { 0 };
            // A probe has shown nothing about the size that is to come.
            state.granted =
                if request.stripes == 0 { 0 } else { request.stripes.saturating_add(spare) };
            return Ok(answer);
        }
    }
}

impl State {
    fn next_request(&mut self) -> RoomRequest {
        self.request.serial += 1;
        self.request
    }
}

impl Drop for Room {
    /// Both would happen by themselves a little later, so each is tried once.
    fn drop(&mut self) {
        let state = self.state.get_mut();
        if !state.is_short {
            return;
        }
        let request = RoomRequest { stripes: 0, ..state.next_request() };
        let (flow, payer) = (self.session.flow.clone(), self.payer.clone());
        let uploads = std::mem::take(&mut state.uploads);
        let may_have_sealed = uploads.is_empty() && state.granted > 0;
        let give_back = async move {
            if may_have_sealed {
                sleep(SAMPLE_AGE_MAX).await;
            }
            let pass = payer.permit_key().await;
            let abandon = |name| flow.call(Errand::abandon(name, &pass), Route::Any).map(drop);
            let abandoned =
                stream::iter(uploads).for_each_concurrent(ABANDONS_AT_ONCE, abandon).boxed();
            let _ = futures::join!(flow.call(Errand::room(request, &pass), Route::Any), abandoned);
        };
        self.session.host().spawn(Pool::Work, async move {
            let _ = timeout(GIVE_BACK_MAX, give_back).await;
        });
    }
}
