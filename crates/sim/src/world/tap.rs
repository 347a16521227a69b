//! Taps see what crosses a connection, as its two ends would after TLS.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use rand::Rng;
use shelf_net::{entry::Request, host::Purpose, lane::Lane, rpc::Call, wire};

use super::{MachineId, World};

const SEGMENT_BYTES: usize = 1448;

/// One write. A connection's two opening bytes appear only as `purpose`.
#[derive(Clone, Debug)]
pub struct Packet {
    pub connection: u64,
    pub purpose: Option<Purpose>,
    pub from: MachineId,
    pub to: MachineId,
    /// Whether the sender is the end that dialled.
    pub from_dialler: bool,
    /// When it was written, since the run began.
    pub at: Duration,
    /// A tap may change, shorten, lengthen or empty these.
    pub bytes: Vec<u8>,
    /// A tap may raise this, to hold the packet and all behind it.
    pub delay: Duration,
    /// A tap may raise this, to have the bytes arrive in pieces over so long.
    pub drip: Duration,
    /// A tap may set this, to break the connection instead.
    pub reset: bool,
}

type TapFn = Mutex<Box<dyn FnMut(&mut Packet) + Send>>;

/// Removes its tap when dropped.
#[must_use]
pub struct Tap {
    _alive: Arc<TapFn>,
}

#[derive(Default)]
pub(super) struct Taps(Mutex<Vec<Weak<TapFn>>>);

/// Copies of packets, in the order written.
pub struct Recording {
    packets: Arc<Mutex<Vec<Packet>>>,
    _tap: Tap,
}

impl Packet {
    /// The kind of the first call in it, if it carries calls. That follows a length and a number.
    pub fn call_kind(&self) -> Option<u8> {
        let is_request = self.purpose == Some(Purpose::Calls) && self.from_dialler;
        self.bytes.get(8).copied().filter(|_| is_request)
    }

    /// The lane that it asks for, if it opens a visit's link.
    pub fn visit_asked(&self) -> Option<Lane> {
        let is_up = self.purpose == Some(Purpose::ClientLink) && self.from_dialler;
        let (&byte, _) = self.bytes.split_first().filter(|it| it.1.len() == Request::BYTES)?;
        Lane::from_byte(byte).filter(|lane| is_up && lane.is_spare())
    }

    /// Its whole calls of one kind.
    pub fn calls<C: Call>(&self) -> impl Iterator<Item = C> {
        let mut rest = if self.call_kind().is_some() { &self.bytes[..] } else { &[] };
        let frames = std::iter::from_fn(move || {
            let (&[a, b, c, d, .., kind], after) = rest.split_first_chunk::<9>()?;
            let body;
            (body, rest) = after.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)?;
            Some((kind, body))
        });
        frames.filter(|(kind, _)| *kind == C::KIND).filter_map(|(_, body)| wire::decode(body).ok())
    }
}

impl Taps {
    pub fn add(&self, tap: Box<dyn FnMut(&mut Packet) + Send>) -> Tap {
        let tap = Arc::new(Mutex::new(tap));
        let mut taps = self.0.lock();
        taps.retain(|tap| tap.strong_count() > 0);
        taps.push(Arc::downgrade(&tap));
        Tap { _alive: tap }
    }

    /// Holds no lock while a tap runs, so a tap may cause faults.
    pub fn show(&self, packet: &mut Packet) {
        let taps: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        taps.iter().for_each(|tap| tap.lock()(packet));
    }
}

impl Recording {
    pub(super) fn start(world: &World, wanted: impl Fn(&Packet) -> bool + Send + 'static) -> Self {
        let packets = Arc::new(Mutex::new(Vec::new()));
        let kept = packets.clone();
        let tap = world.tap(move |packet| {
            if wanted(packet) {
                kept.lock().push(packet.clone());
            }
        });
        Self { packets, _tap: tap }
    }

    /// What was recorded since the last call.
    pub fn take(&self) -> Vec<Packet> {
        mem::take(&mut self.packets.lock())
    }
}

impl World {
    /// Loses packets rather than writes. TCP sends one again a round trip and a quarter after a
    /// later packet has left, which for the last of a write means the next write, or a probe.
    pub fn lose_packets(&self, round_trip: Duration, loss: f64) -> Tap {
        self.lose_packets_where(round_trip, loss, |_| true)
    }

    /// The same, only in the writes that are `lossy`.
    pub fn lose_packets_where(
        &self,
        round_trip: Duration,
        loss: f64,
        lossy: impl Fn(&Packet) -> bool + Send + 'static,
    ) -> Tap {
        let (mut rng, mut last_write) = (self.rng(), BTreeMap::new());
        self.tap(move |packet| {
            if !lossy(packet) {
                return;
            }
            let last = last_write.insert((packet.connection, packet.from_dialler), packet.at);
            let probe = 2 * round_trip + Duration::from_millis(10);
            let next_write = last.map_or(probe, |last| probe.min(packet.at - last));
            for following in 0..packet.bytes.len().div_ceil(SEGMENT_BYTES) {
                let (mut late, mut wait) = (Duration::ZERO, next_write * u32::from(following == 0));
                while rng.random_bool(loss) {
                    late += wait + round_trip * 5 / 4;
                    wait = next_write;
                }
                packet.delay = packet.delay.max(late);
            }
        })
    }
}
