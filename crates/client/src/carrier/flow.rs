//! What a transfer sees of the carrier: it asks, and gets an answer or a refusal.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_circuit::mux::{FlowTag, IDLE_FLOW};
use shelf_format::StripeName;
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    lane::Lane,
    time::Instant,
};
use tokio::sync::oneshot;

use super::{
    Carrier,
    pipe::{Awaited, Cargo, CircuitRole, Event, Pipe, Serial},
    timing,
};

/// Tags 1 to this are for small errands. Uploads take the rest, so that no read waits behind one.
const SMALL_TAGS: u8 = 127;
/// All fetches share this tag beside a publish or news, which so gets every other turn.
const FETCHES_TAG: FlowTag = 2 * SMALL_TAGS + 1;

/// One transfer's fair share of the lane. Errands that a lost circuit took with it are asked
/// again for as long as it takes, and dropping a future cancels its errand.
#[derive(Clone)]
pub struct Flow {
    carrier: Carrier,
    state: Arc<FlowState>,
}

/// A running circuit, for flows that must keep to one.
#[derive(Clone)]
pub struct CircuitHandle {
    pub(super) carrier: Carrier,
    pub(super) pipe: Arc<Pipe>,
}

/// Which courier an errand should go to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// Whichever has room.
    #[default]
    Any,
    /// Any other courier, if there is one. Failing that, the earliest of these.
    Avoid(Vec<ServerId>),
    /// Only this courier.
    Via(ServerId),
}

/// An answer, which nobody has checked yet.
#[derive(Clone, Debug)]
pub struct Delivered {
    pub bytes: Bytes,
    /// Everyone who sent part of it.
    pub couriers: Vec<ServerId>,
}

/// Why an errand brought no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("{refusal}")]
    Refused { refusal: Refusal, courier: ServerId },
    #[error("the circuit to the chosen courier has ended")]
    CourierGone,
}

/// What a flow and the dispatcher share.
pub struct FlowState {
    pub serial: Serial,
    pub idle: bool,
    pub reach: Reach,
    /// When it was last given room for an errand, as the dispatcher counts those.
    pub last_turn: AtomicU64,
    /// The bytes that its reads have brought.
    pub bytes_read: AtomicU64,
    last_progress: Mutex<Instant>,
}

/// The circuits that a flow may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Steady,
    /// Those, and a visit's.
    Fastest,
    /// This one, whatever an errand's route says.
    Only(Serial),
}

pub struct Request {
    pub flow: Arc<FlowState>,
    pub question: Question,
    pub route: Route,
    pub reply: oneshot::Sender<Result<Delivered, Failure>>,
    pub _awaited: Awaited,
}

pub enum Question {
    /// May be cut into slices for several couriers.
    Read { stripes: Vec<StripeName>, column: u8, range: Range<u32> },
    /// An encoded errand with its flow tag.
    Whole { message: Bytes, nature: Nature },
}

/// What the choice of an errand's circuit depends on.
#[derive(Clone, Copy, Default)]
pub struct Nature {
    /// It is long, or stands for something that is.
    pub is_upload: bool,
    /// Its courier must have the bandwidth to store a stripe.
    pub stores: bool,
    /// It names a stripe that is being published, or tokens that holders will see pay for one.
    pub names_own_stripe: bool,
}

impl CircuitHandle {
    /// A number that no other circuit of this carrier has had.
    pub fn serial(&self) -> u64 {
        self.pipe.serial
    }

    /// The server at its far end.
    pub fn courier(&self) -> ServerId {
        self.pipe.courier()
    }

    /// The lane whose rate it has half of.
    pub fn lane(&self) -> Lane {
        self.pipe.lane
    }

    /// Whether it runs on a visit's link.
    pub fn is_of_visit(&self) -> bool {
        !matches!(self.pipe.role, CircuitRole::LongLived | CircuitRole::ShortLived)
    }

    /// What it is kept for, if it is a visit's and has been used.
    pub(crate) fn cargo(&self) -> Option<Cargo> {
        self.pipe.cargo.get().copied()
    }

    /// Keeps fetches off the next of its visit's tails.
    pub(crate) fn keep_next_for_feed(&self) {
        self.carrier.shared.mailbox.feed_waits.store(true, Relaxed);
    }

    /// Its guard, middle and courier. For measurements; never log it (R15).
    pub fn path(&self) -> [ServerId; 3] {
        self.pipe.hops
    }

    /// When it ends, to within a beat. It may fail sooner.
    pub fn retire_at(&self) -> Instant {
        self.pipe.retire_at
    }

    /// Whether it still takes errands.
    pub fn is_running(&self) -> bool {
        self.carrier.shared.pipes_for(self.pipe.role).contains(self.pipe.serial)
            && self.pipe.owner.get().is_none()
    }
}

impl Flow {
    pub(super) fn new(carrier: Carrier, idle: bool, reach: Reach) -> Self {
        let state = FlowState::new(carrier.shared.mailbox.serial(), idle, reach);
        Self { carrier, state }
    }

    /// Waits for the next short-lived circuit, and returns the only flow that it will carry.
    pub(super) async fn private(carrier: Carrier) -> Self {
        let mailbox = &carrier.shared.mailbox;
        let (serial, (reply, circuit)) = (mailbox.serial(), oneshot::channel());
        mailbox.send(Event::Reserve(serial, reply));
        // The dispatcher is gone only when the machine stops, which ends the caller too.
        let Ok(circuit) = circuit.await else { return std::future::pending().await };
        Self { state: FlowState::new(serial, false, Reach::Only(circuit)), carrier }
    }

    /// When a byte of an answer last came in, or an upload that this flow waits on last moved.
    pub fn last_progress(&self) -> Instant {
        self.state.last_progress()
    }

    /// The bytes that its reads have brought so far, unchecked.
    pub fn bytes_read(&self) -> u64 {
        self.state.bytes_read.load(Relaxed)
    }

    /// The most file bytes a second that it may come to get.
    pub fn peak_rate(&self) -> u64 {
        match self.state.reach {
            Reach::Steady => self.carrier.lane().down_rate(),
            Reach::Fastest | Reach::Only(_) => self.carrier.peak_rate(),
        }
    }

    /// What the lane that fetches use now brings in one round trip.
    pub fn round_trip_bytes(&self) -> u64 {
        let is_steady = self.carrier.shared.mailbox.is_pace_steady();
        let visit = self.carrier.visit_for_fetches().filter(|_| !is_steady);
        let lane = visit.map_or(self.carrier.lane(), |visit| visit.lane);
        (lane.down_rate() as f64 * timing::round_trip(lane).as_secs_f64()) as u64
    }

    /// The bytes of all of the client's unfinished reads, apart from those of idle flows.
    pub fn awaited_bytes(&self) -> u64 {
        self.carrier.shared.mailbox.awaited_bytes() as u64
    }

    /// The couriers of the key circuits that it may use, with distrusted ones last.
    pub fn visit_couriers(&self) -> Vec<ServerId> {
        let may_use =
            self.state.reach == Reach::Fastest && !self.carrier.shared.mailbox.is_pace_steady();
        let mut circuits = self.carrier.visit_circuits();
        circuits.sort_by_key(|it| it.pipe.distrusts());
        circuits.iter().filter(|_| may_use).map(|it| it.courier()).collect()
    }

    /// The XOR of `range` of one column of each stripe.
    pub async fn read(
        &self,
        stripes: &[StripeName],
        column: u8,
        range: Range<u32>,
        route: Route,
    ) -> Result<Delivered, Failure> {
        if range.is_empty() {
            return Ok(Delivered { bytes: Bytes::new(), couriers: Vec::new() });
        }
        self.ask(Question::Read { stripes: stripes.to_vec(), column, range }, route).await
    }

    /// As [`Self::read`] from any courier, but it is under way whether or not it is polled.
    pub fn start_read(
        &self,
        stripes: &[StripeName],
        column: u8,
        range: Range<u32>,
    ) -> impl Future<Output = Result<Delivered, Failure>> + use<> {
        self.ask(Question::Read { stripes: stripes.to_vec(), column, range }, Route::Any)
    }

    /// Has one courier run `errand`.
    pub async fn call(&self, errand: Errand, route: Route) -> Result<Delivered, Failure> {
        let nature = Nature::of(&errand);
        let message = self.state.encode(&errand, nature.is_upload);
        drop(errand);
        self.ask(Question::Whole { message, nature }, route).await
    }

    fn ask(
        &self,
        question: Question,
        route: Route,
    ) -> impl Future<Output = Result<Delivered, Failure>> + use<> {
        let route = if self.state.is_pinned() { Route::Any } else { route };
        let (reply, answer) = oneshot::channel();
        let mailbox = &self.carrier.shared.mailbox;
        let awaited = mailbox.count_awaited(match &question {
            Question::Read { range, .. } if !self.state.idle => range.len(),
            _ => 0,
        });
        let job = Request { flow: self.state.clone(), question, route, reply, _awaited: awaited };
        mailbox.send(Event::Ask(job));
        async { answer.await.unwrap_or(Err(Failure::CourierGone)) }
    }
}

impl Nature {
    fn of(errand: &Errand) -> Self {
        let stores = matches!(errand, Errand::Store { .. } | Errand::Assemble { .. });
        Self {
            is_upload: stores || matches!(errand, Errand::Deposit { .. }),
            stores,
            names_own_stripe: stores
                || matches!(
                    errand,
                    Errand::Seal { .. }
                        | Errand::Second { .. }
                        | Errand::Abandon { .. }
                        | Errand::Check { .. }
                        | Errand::LookUp { .. }
                ),
        }
    }
}

impl FlowState {
    pub fn new(serial: Serial, idle: bool, reach: Reach) -> Arc<Self> {
        Arc::new(Self {
            serial,
            idle,
            reach,
            last_turn: AtomicU64::new(0),
            bytes_read: AtomicU64::new(0),
            last_progress: Mutex::new(Instant::now()),
        })
    }

    pub fn is_pinned(&self) -> bool {
        matches!(self.reach, Reach::Only(_))
    }

    pub fn is_fetch(&self) -> bool {
        self.reach == Reach::Fastest
    }

    pub fn cargo(&self) -> Cargo {
        if self.is_fetch() { Cargo::Keys } else { Cargo::Feed }
    }

    pub fn last_progress(&self) -> Instant {
        *self.last_progress.lock()
    }

    pub fn progressed(&self, now: Instant) {
        *self.last_progress.lock() = now;
    }

    /// The message for a read, on a circuit where all fetches count as one or not.
    pub fn encode_read(&self, read: &Errand, are_fetches_one: bool) -> Bytes {
        match are_fetches_one && self.is_fetch() {
            true => shelf_net::wire::encode(&(FETCHES_TAG, read)).into(),
            false => self.encode(read, false),
        }
    }

    /// The message for `errand`. Its first byte is its flow tag.
    pub fn encode(&self, errand: &Errand, is_upload: bool) -> Bytes {
        let small: FlowTag = (self.serial % u64::from(SMALL_TAGS)) as u8 + 1;
        let tag = match (self.idle, is_upload) {
            (true, _) => IDLE_FLOW,
            (false, true) => small + SMALL_TAGS,
            (false, false) => small,
        };
        shelf_net::wire::encode(&(tag, errand)).into()
    }
}
