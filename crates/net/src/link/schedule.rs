//! The size and tick of a client link's batches. They follow from its lane, its mode and the time
//! since that mode began, and from nothing else (R7).

use std::time::Duration;

use shelf_circuit::message::HANDSHAKE_BYTES_MAX;

use super::frame::HEADER_BYTES;
use crate::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane, WARM_BATCH_BYTES, WARM_TICK},
    time::Instant,
};

/// While it opens, a slow link has room for one handshake in each of these.
const HANDSHAKE_BEAT: Beat = Beat { tick: Duration::from_millis(100), bytes: 1300 };
/// `pocket` must open on a line of 64 kbit/s. Its active link gets two handshakes a tick, and its
/// warm links, which take longer, together less than the lane leaves of that line.
const POCKET_OPENING_BYTES: usize = 2 * HANDSHAKE_BEAT.bytes;
const POCKET_WARM_BEAT: Beat = Beat { tick: Lane::Pocket.tick(), bytes: 500 };
const POCKET_WARM_TICKS: u32 = 40;
/// What a visit's link has for headlines on each of those ticks, with a sixth more of its own rate.
const HEADLINES_BYTES: usize = 3000;
/// What `amble` has in their place. The steady link carries fetches while it builds its legs.
const AMBLE_OPENING_BYTES: usize = 400;
/// An opening that only builds legs lasts this long.
const BRIEF_OPENING: Duration = Duration::from_secs(4);
/// What TCP may send in a connection's first round trip.
const FIRST_WINDOW_BYTES: usize = 10 * 1448;
/// The first batches of a ramp. They have room for three ushers' replies.
const RAMP_FROM_BYTES: usize = 4096;
/// A ramp doubles after so many batches, which TCP can follow on a line of 100 ms.
const RAMP_DOUBLES_AFTER: u32 = 2;
/// What TLS adds to a record, which holds 16 KiB at most.
const RECORD_BYTES: usize = 22;

/// A batch of `bytes` on every `tick`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beat {
    pub tick: Duration,
    pub bytes: usize,
}

/// Whether a client link carries running circuits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It carries only keep-alives and the handshakes of spare circuits.
    Warm,
    Active,
}

/// Which beat one client link is on.
#[derive(Clone, Copy)]
pub struct Schedule {
    lane: Lane,
    mode: Mode,
    opening: Opening,
    opening_until: Option<Instant>,
    /// The ticks that it has had, if it began with a [ramp](Beat::ramped).
    ramp_ticks: Option<u32>,
}

/// The faster beat that a link begins with.
#[derive(Clone, Copy)]
pub struct Opening {
    pub beat: fn(Lane, Mode, Direction) -> Beat,
    pub time: Duration,
}

impl Opening {
    /// That of a visit's link. One that `is_brief` has no room for headlines.
    pub fn of_visit(lane: Lane, is_brief: bool) -> Self {
        match is_brief {
            true => Self { beat: Beat::brief_opening, time: BRIEF_OPENING },
            false => Self { beat: Beat::opening, time: opening_time(lane) },
        }
    }
}

/// For this long after it opens or changes mode, a link has room to build all its circuits. After
/// that it needs room only to replace them. A visit's also brings the latest headlines meanwhile.
pub fn opening_time(lane: Lane) -> Duration {
    lane.longer_of(Duration::from_secs(if lane.is_spare() { 12 } else { 2 }), 6)
}

/// The same for a link in `mode`.
pub fn opening_time_in(lane: Lane, mode: Mode) -> Duration {
    match (mode, lane) {
        (Mode::Warm, Lane::Pocket) => POCKET_WARM_BEAT.tick * POCKET_WARM_TICKS,
        _ => opening_time(lane),
    }
}

/// For how long a link that has just become active can run one more circuit, in the room that
/// opening gives it. That makes up for the time which the change of guard took.
pub fn relief_time(lane: Lane) -> Duration {
    let [opening, steady] =
        [Beat::opening, Beat::steady].map(|beat| beat(lane, Mode::Active, Direction::Down).bytes);
    let cell = HEADER_BYTES + lane.cell_bytes(Direction::Down, 2);
    // The rest of the opening is for its first cell's round trip.
    opening_time(lane) * 4 / 5 * (opening - steady).min(cell) as u32 / cell as u32
}

impl Beat {
    /// The beat of a link that has finished opening.
    pub const fn steady(lane: Lane, mode: Mode, direction: Direction) -> Self {
        match (mode, lane) {
            (Mode::Active, _) => Self { tick: lane.tick(), bytes: lane.batch_bytes(direction) },
            (Mode::Warm, Lane::Pocket) => Self { tick: Duration::from_secs(5), bytes: 80 },
            (Mode::Warm, _) => Self { tick: WARM_TICK, bytes: WARM_BATCH_BYTES },
        }
    }

    /// The beat of a link's first [`opening_time`] in `mode`.
    pub const fn opening(lane: Lane, mode: Mode, direction: Direction) -> Self {
        let steady = Self::steady(lane, mode, direction);
        match (mode, lane) {
            (Mode::Warm, Lane::Pocket) => POCKET_WARM_BEAT,
            (Mode::Warm, _) => HANDSHAKE_BEAT,
            (Mode::Active, Lane::Pocket) => {
                Self { bytes: steady.bytes + POCKET_OPENING_BYTES, ..steady }
            }
            (Mode::Active, _) => {
                let bytes = match (lane.is_spare(), direction) {
                    (false, _) if lane.is_fast() => 0,
                    (true, _) if matches!(lane, Lane::Amble) => AMBLE_OPENING_BYTES,
                    // A visit's link has not been warm, so it has all of its legs to build.
                    (true, Direction::Up) if lane.is_fast() && lane.lower().is_some() => {
                        2 * HANDSHAKE_BEAT.bytes
                    }
                    // More would not fit the narrowest line that this step is for.
                    (true, Direction::Down) if matches!(lane, Lane::Walk) => HANDSHAKE_BEAT.bytes,
                    (true, Direction::Down) => HEADLINES_BYTES + lane.down_rate() as usize / 64,
                    _ => HANDSHAKE_BEAT.bytes,
                };
                steady.with_room(bytes)
            }
        }
    }

    const fn brief_opening(lane: Lane, mode: Mode, direction: Direction) -> Self {
        Self::steady(lane, mode, direction).with_room(HANDSHAKE_BEAT.bytes)
    }

    /// With `bytes` more in the time of each of [`HANDSHAKE_BEAT`]'s ticks.
    const fn with_room(self, bytes: usize) -> Self {
        let share = bytes as u128 * self.tick.as_millis() / HANDSHAKE_BEAT.tick.as_millis();
        Self { bytes: self.bytes + share as usize, ..self }
    }

    /// What a guard sends in place of this on a launch's link, in the batch with that `number` from 0.
    /// No cell can come so soon, and the ushers' replies would wait in TCP's slow start behind padding.
    pub fn ramped(self, number: u32) -> Self {
        let most =
            RAMP_FROM_BYTES.saturating_mul(2usize.saturating_pow(number / RAMP_DOUBLES_AFTER));
        if self.bytes > FIRST_WINDOW_BYTES {
            Self { bytes: self.bytes.min(most), ..self }
        } else {
            self
        }
    }

    /// Bytes a second, with TLS.
    pub const fn rate(self) -> u64 {
        let bytes = self.bytes + self.bytes.div_ceil(16 * 1024) * RECORD_BYTES;
        (bytes as u64 * 1000).div_ceil(self.tick.as_millis() as u64)
    }
}

impl Schedule {
    /// The schedule of a link that enters `mode` at `now`.
    pub fn new(lane: Lane, mode: Mode, now: Instant) -> Self {
        let opening = Opening { beat: Beat::opening, time: opening_time_in(lane, mode) };
        Self { lane, mode, opening, opening_until: Some(now + opening.time), ramp_ticks: None }
    }

    /// That of a visit's link that begins at `now`.
    pub fn of_visit(lane: Lane, is_brief: bool, now: Instant) -> Self {
        let opening = Opening::of_visit(lane, is_brief);
        Self {
            lane,
            mode: Mode::Active,
            opening,
            opening_until: Some(now + opening.time),
            ramp_ticks: None,
        }
    }

    /// The same for a visit of this `age` in marks. A later link has no ramp, since it may take over
    /// cells at once.
    pub fn at_age(self, age: u8) -> Self {
        Self { ramp_ticks: (age == 0).then_some(0), ..self }
    }

    /// The lane that the link is on.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Goes on with the sizes of `lane`, which is one of [`Lane::steps_in_place`].
    pub fn step_down(&mut self, lane: Lane) {
        self.lane = lane;
    }

    /// How it begins.
    pub fn opening(&self) -> Opening {
        self.opening
    }

    /// The mode that the link is in.
    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// Whether the link is still on its opening beat.
    pub fn is_opening(&self) -> bool {
        self.opening_until.is_some()
    }

    /// Goes to the steady beat at once.
    pub fn end_opening(&mut self) {
        self.opening_until = None;
    }

    /// Goes to the steady beat if it is time. Call it on each tick.
    pub fn advance(&mut self, now: Instant) {
        self.opening_until.take_if(|until| now >= *until);
        self.ramp_ticks = self.ramp_ticks.filter(|_| self.is_ramping()).map(|ticks| ticks + 1);
    }

    /// What the guard sends on this tick: the present beat, or less while it [ramps](Beat::ramped).
    pub fn beat_down(&self) -> Beat {
        let beat = self.beat(Direction::Down);
        self.ramp_ticks.map_or(beat, |ticks| beat.ramped(ticks.saturating_sub(1)))
    }

    /// Whether the guard's batches have yet to reach their size.
    pub fn is_ramping(&self) -> bool {
        self.beat_down() != self.beat(Direction::Down)
    }

    /// The present beat.
    pub fn beat(&self, direction: Direction) -> Beat {
        let beat = if self.is_opening() { self.opening.beat } else { Beat::steady };
        beat(self.lane, self.mode, direction)
    }

    /// The time between batches, which is the same both ways.
    pub fn tick(&self) -> Duration {
        self.beat(Direction::Up).tick
    }

    /// Bytes of each batch that running circuits leave free.
    pub fn spare_bytes(&self, direction: Direction) -> usize {
        let circuits = if self.mode == Mode::Active { CIRCUITS_PER_LINK } else { 0 };
        self.beat(direction).bytes - circuits * (HEADER_BYTES + self.lane.cell_bytes(direction, 2))
    }

    /// How long a handshake's reply takes to come down in the spare bytes.
    pub fn reply_time(&self) -> Duration {
        let ticks = HANDSHAKE_BYTES_MAX.div_ceil(self.spare_bytes(Direction::Down) - HEADER_BYTES);
        self.tick() * ticks as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_launchs_link_ramps_and_only_if_a_batch_would_overfill_tcps_first_window() {
        let kilobytes = |lane, age| {
            let now = Instant::now();
            let mut schedule = Schedule::of_visit(lane, false, now).at_age(age);
            [(); 10].map(|()| {
                schedule.advance(now);
                schedule.beat_down().bytes / 1000
            })
        };
        assert_eq!(kilobytes(Lane::Sprint, 0), [4, 4, 8, 8, 16, 16, 32, 32, 36, 36]);
        assert_eq!(kilobytes(Lane::Sprint, 1), [36; 10]);
        assert_eq!(kilobytes(Lane::Stroll, 0), [7; 10]);
    }
}
