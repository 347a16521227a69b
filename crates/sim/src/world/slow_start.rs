//! TCP's slow start, which holds back the first large writes on every new connection.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{Tap, World};

/// Ten segments, as on Linux.
const FIRST_WINDOW_BYTES: usize = 14_480;

/// One direction of a connection.
struct Sender {
    window: usize,
    /// What has been sent, and when it is acknowledged.
    in_flight: VecDeque<(Duration, usize)>,
    /// The most that has been in flight. A window that is not used does not grow.
    peak: usize,
    last_left_at: Duration,
}

impl World {
    /// Has every connection begin in slow start, from its next write.
    pub fn slow_start(&self) -> Tap {
        let mut senders = BTreeMap::new();
        let distances = self.clone();
        self.tap(move |packet| {
            let round_trip = 2 * distances.delay(packet.from, packet.to);
            let key = (packet.connection, packet.from_dialler);
            let sender = senders.entry(key).or_insert_with(Sender::new);
            packet.delay += sender.send(packet.at, packet.bytes.len(), round_trip) - packet.at;
        })
    }
}

impl Sender {
    fn new() -> Self {
        Self {
            window: FIRST_WINDOW_BYTES,
            in_flight: VecDeque::new(),
            peak: 0,
            last_left_at: Duration::ZERO,
        }
    }

    /// Returns when the last of the `bytes` that are written `at` that time leaves.
    fn send(&mut self, at: Duration, mut bytes: usize, round_trip: Duration) -> Duration {
        let mut now = at.max(self.last_left_at);
        loop {
            while let Some((_, acked)) = self.in_flight.pop_front_if(|(due, _)| *due <= now) {
                self.window = (self.window + acked).min(2 * self.peak).max(self.window);
            }
            let in_flight: usize = self.in_flight.iter().map(|(_, bytes)| bytes).sum();
            let sent = bytes.min(self.window - in_flight);
            self.in_flight.push_back((now + round_trip, sent));
            self.peak = self.peak.max(in_flight + sent);
            bytes -= sent;
            if bytes == 0 {
                self.last_left_at = now;
                return now;
            }
            now = self.in_flight[0].0;
        }
    }
}
