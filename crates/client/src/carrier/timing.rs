//! Every duration of the carrier.
//!
//! They follow from a lane's tick and rates, and from the four constants at the top. None names a
//! lane, and the test checks how they relate on all of them.

use std::{ops::Range, time::Duration};

use shelf_circuit::{BEAT, message::HANDSHAKE_BYTES_MAX};
use shelf_format::{BLOCK_BYTES, STRIPE_DATA_BYTES};
use shelf_net::{
    errand::ANSWER_WITHIN,
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    link::schedule::Schedule,
};

use super::paths::PATHS_PER_GUARD;

/// What a guard gets, beyond the patience, to answer a ping or a change of mode.
pub const LINK_ROUND_TRIP: Duration = Duration::from_millis(150);
/// The longest pause that is ordinary for the client's own line.
pub const LINE_PAUSE: Duration = Duration::from_secs(2);
/// The shortest life of a circuit, and so the time that one feed has it for.
const TURN: Duration = Duration::from_secs(12);
/// For how long a delay, a refusal or a failure is held against whatever caused it.
const MEMORY: Duration = Duration::from_secs(30);

const fn tenths(span: Duration, tenths: u64) -> Duration {
    Duration::from_millis(span.as_millis() as u64 * tenths / 10)
}

// What follows from a lane.

/// A generous round trip of a circuit: its links, a holder, and the waits for ticks.
pub fn round_trip(lane: Lane) -> Duration {
    // A visit has one more link, and few circuits on each to make it tick sooner.
    let (trips, ticks) = if lane.is_spare() { (5, 10) } else { (4, 3) };
    lane.longer_of(LINK_ROUND_TRIP * trips + Duration::from_millis(200), ticks)
}

fn round_trip_max(lane: Lane) -> Duration {
    lane.shape().round_trip_max()
}

/// What one circuit takes over `bytes`.
pub fn transfer_time(lane: Lane, direction: Direction, bytes: usize) -> Duration {
    let per_second = lane.circuit_bytes_in(direction, Duration::from_secs(1));
    Duration::from_secs_f64(bytes as f64 / per_second as f64)
}

fn block_time(lane: Lane) -> Duration {
    transfer_time(lane, Direction::Down, BLOCK_BYTES)
}

fn upload_time(lane: Lane) -> Duration {
    transfer_time(lane, Direction::Up, STRIPE_DATA_BYTES)
}

/// Whether a short-lived circuit has the time to upload a stripe.
fn uploads_in_a_turn(lane: Lane) -> bool {
    upload_time(lane) < lane.turn().start.max(TURN) / 2
}

/// What an order for a tail takes to leave, in every other cell.
fn order_time(lane: Lane) -> Duration {
    lane.tick() * 2 * HANDSHAKE_BYTES_MAX.div_ceil(lane.cell_bytes(Direction::Up, 1)) as u32
}

// Telling a failure from a delay.

/// How late a lost packet can be on a long link.
pub const LOSS_DELAY_MAX: Duration = tenths(LINK_ROUND_TRIP, 24);

/// Stands for a circuit's round trip when a guard is judged, since the circuits that run can
/// depend on distrust, and so on demand (R7). `link` is the round trip to that guard.
pub fn round_trip_through(lane: Lane, link: Duration) -> Duration {
    3 * link + lane.tick().max(LINK_ROUND_TRIP)
}

/// The limits of the time for which a batch or a cell may be late.
pub fn patience(lane: Lane) -> Range<Duration> {
    // A needless change would lose the uploads that are under way.
    let least = if uploads_in_a_turn(lane) { LOSS_DELAY_MAX } else { LINK_ROUND_TRIP * 4 / 3 };
    // A lost packet comes again a tick late, if no other follows it sooner.
    lane.longer_of(least, 1)..lane.longer_of(LINE_PAUSE, 4)
}

/// The least patience with a guard that is `link` away and back. TCP stalls for that long while it
/// finds the line's rate, and after each loss.
pub fn patience_at(lane: Lane, link: Duration) -> Duration {
    (2 * link).min(patience(lane).end)
}

/// A delay is remembered for one to two of these.
pub fn patience_memory(lane: Lane) -> Duration {
    lane.longer_of(MEMORY, 300)
}

/// What an overdue guard gets to be heard in, once another has answered a ping in `answer_time`.
/// A slow answer shows that our own line had paused, and TCP may take twice as long on each link.
pub fn catch_up_time(answer_time: Duration) -> Duration {
    let paused = answer_time.saturating_sub(LINK_ROUND_TRIP);
    (LINK_ROUND_TRIP / 2 + 2 * paused).min(LINE_PAUSE)
}

/// A link that is silent for this long is closed.
pub const DEAD_AFTER: Duration = tenths(LINE_PAUSE, 30);

/// How far a circuit may fall behind two thirds of its rate.
pub fn deficit_max(lane: Lane) -> Duration {
    round_trip_max(lane) * 4 / 3
}

/// A guard that only just falls behind is judged over periods of this length.
pub fn throughput_period(lane: Lane) -> Duration {
    lane.longer_of(LINE_PAUSE * 4, 24)
}

/// Whether the client's own line carries its lane is judged over windows of this length.
pub fn meter_window(lane: Lane) -> Duration {
    lane.longer_of(LINE_PAUSE, 8)
}

/// A link reports what it has carried this often, if its guard is `link` away and back. On a long
/// line that is three round trips, in each of which TCP doubles its rate.
pub fn reading_window(lane: Lane, link: Duration) -> Duration {
    lane.longer_of(Duration::from_secs(1), 6).max(link.min(LINE_PAUSE) * 3)
}

// Guards.

/// Generous, because a SOCKS5 proxy may have to build a circuit of its own first.
pub const DIAL_TIMEOUT: Duration = tenths(MEMORY, 5);
/// What a dial takes at most on a line that works: TCP, TLS and the guard's word.
pub const DIAL_TIME: Duration = tenths(LINK_ROUND_TRIP, 30);
/// How long a dial holds up the guards after it in the list, on an ordinary line.
pub const DIAL_HEAD_START: Duration = tenths(LINK_ROUND_TRIP, 100);
/// The same where the quickest dial took `dial_time`, and the list takes so many `rounds` to try.
pub fn head_start(lane: Lane, dial_time: Duration, rounds: usize) -> Duration {
    lane.longer_of(DIAL_HEAD_START, 4).max(2 * dial_time).min(MEMORY / rounds.max(1) as u32)
}
/// The same for a visitor's first dial, when it knows nothing of its line. A bridge behind HTTPS
/// takes five round trips, and neither a browser nor Tor tells how far a dial has come.
pub const LONE_HEAD_START: Duration = tenths(DIAL_TIMEOUT, 5);
/// The part of that which a direct dial gets for TCP and TLS, which are two of those five.
pub const DIRECT_HEAD_START: Duration = tenths(LONE_HEAD_START, 4);
/// A guard that falls silent again this soon after a new connection cured that is left.
pub const RECALL_INTERVAL: Duration = tenths(LINE_PAUSE, 50);
/// The wait before a lost guard is dialled again. It doubles with each failure, three times.
pub const REDIAL_AFTER: Duration = tenths(LINE_PAUSE, 5);
/// How often the set of links is looked over while one is missing,
pub const REVIEW_SOON: Duration = Duration::from_millis(250);
/// and while none is.
pub const REVIEW_CALM: Duration = REDIAL_AFTER;
/// A connection that was made ahead for a visit's link is kept for this long.
pub const CONNECTION_KEPT_FOR: Duration = LINE_PAUSE;
/// A new link gets this long to build its first circuits, before a quicker one may take its place.
pub const FIRST_CIRCUITS_TIME: Duration = tenths(MEMORY, 2);
/// When an active link has so many circuits and all its other paths have failed, they get this long
/// to come back (R7). A relay's word of a failure can be a few seconds old.
pub fn shortage_grace(lane: Lane) -> [Duration; CIRCUITS_PER_LINK] {
    [LINE_PAUSE, lane.longer_of(LINE_PAUSE * 5, 24)]
}
/// While the client lacks a working link, one with no circuit for this long no longer counts as one
/// of those to keep. And a client with none calls itself offline.
pub const NO_CIRCUIT_TIMEOUT: Duration = DIAL_TIMEOUT;
/// A better guard gets its place back once it has answered for this long. The faults of middles
/// and couriers do not start the count again (R7).
pub const RETURN_AFTER: Duration = tenths(MEMORY, 20);
/// A guard that had no room, or could not carry the lane, gets no place back for this long, since
/// each try interrupts the lane.
pub const RETURN_AFTER_REFUSAL: Duration = tenths(MEMORY, 600);
/// For this long after a guard could not carry the lane, a visitor keeps others ready.
pub const UNFIT_FOR: Duration = tenths(MEMORY, 20);
/// For this long after its last cell, a client counts as one whose guard has failed.
pub const SERVED_FOR: Duration = tenths(MEMORY, 40);
/// For this long after a refusal, the client puts a lack of circuits down to full servers.
pub const BUSY_FOR: Duration = MEMORY;
/// A reader that has stepped down tries its own lane again after this long. Each try interrupts it.
pub const STEP_UP_AFTER: Range<Duration> = tenths(MEMORY, 100)..tenths(MEMORY, 200);
/// What a visitor's guard gets to bring the roster up to date. An old one tells when it was last online.
pub const RECAP_TIME: Duration = tenths(LINE_PAUSE, 200);
/// How much later it asks a courier. That is random, so that the question does not date its start.
pub const ROSTER_CHECK_AFTER: Range<Duration> = Duration::ZERO..tenths(LINE_PAUSE, 400);
/// A client whose guards all fail asks others for the roster if its own is this old, and this often.
pub const SCOUT_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// While an earlier start or another tab has had the day's round, it looks this often for the next.
pub const SCOUT_BOOKING_EVERY: Duration = tenths(MEMORY, 200);
/// What such a guard gets to bring the roster. It is enough for 512 KiB.
pub fn scouting_time(lane: Lane) -> Duration {
    RECAP_TIME.max(Duration::from_secs(512 * 1024 / lane.down_rate()))
}
/// How long `ready` waits for the whole lane once part of it works.
pub const FULL_RATE_WAIT: Duration = tenths(LINE_PAUSE, 20);
pub const READY_POLL: Duration = Duration::from_millis(20);
/// Long enough for the dispatcher to put waiting errands in a promoted link's first cells.
pub const FIRST_TICK: Duration = Duration::from_millis(3);

// Circuits.

/// After this long a handshake no longer holds up the building of other circuits.
pub fn handshake_slow_after(link: &Schedule) -> Duration {
    link.reply_time().max(link.tick() * 10)
}

/// The replies for all other paths, and a piece of the roster, may be ahead of a handshake's own.
pub fn handshake_timeout(link: &Schedule) -> Duration {
    (link.reply_time() * (PATHS_PER_GUARD as u32 + 1)).max(LINE_PAUSE * 4)
}

/// The wait before a path is built again, after so many `failures` in a row.
pub fn rebuild_after(failures: u32) -> Duration {
    LINE_PAUSE * failures.min(5)
}

/// Added to that while the link has enough circuits, since a handshake takes room from cells.
pub const REBUILD_WITH_ENOUGH: Duration = MEMORY;
/// A visit's leg waits this long for one on an earlier path, whose guard may have to dial its middle.
pub const OVERTAKE_AFTER: Duration = tenths(LINK_ROUND_TRIP, 40);
/// A leg that is resumed waits this long for its usher's answer. The new guard may have to dial.
pub fn resume_timeout(lane: Lane, has_spare: bool) -> Duration {
    if has_spare { round_trip(lane) } else { round_trip_max(lane) }
}
/// From the notice of a visit's step, until its spare legs order smaller standbys.
pub const RENEW_AFTER_STEP: Duration = tenths(LINE_PAUSE, 5);
/// A visit's leg that takes over waits this long for its standby. One that ran sooner would drop
/// that, and wait about as long again for a beat.
pub fn standby_within(lane: Lane) -> Duration {
    lane.shape().lead() + BEAT / 2
}
/// Fetches wait this long for a visit's first tails, or its next, before they take steady ones.
pub const VISIT_GAP_MAX: Duration = tenths(LINE_PAUSE, 35);
/// A path on which a hop had no room is run only in place of a failed one for this long.
pub const FULL_FOR: Duration = tenths(MEMORY, 40);
/// A courier that has failed is not tried for this long, if the path has any other.
pub const JUST_LOST_FOR: Duration = tenths(MEMORY, 5);
/// And it comes after those that have not for this long.
pub fn lost_for(lane: Lane) -> Duration {
    (lane.turn().end * 8).max(FULL_FOR)
}
/// A distrusted courier comes last for this long.
pub const DISTRUST_FOR: Duration = tenths(MEMORY, 200);
/// From distrust to the end of the circuit. It is random, so that the middle cannot time the cause.
pub const DISTRUST_DELAY: Range<Duration> = tenths(LINE_PAUSE, 5)..tenths(LINE_PAUSE, 20);

/// How long a long-lived circuit keeps its courier, from one tail to the next.
pub const KEPT_FOR: Range<Duration> = tenths(TURN, 1500)..tenths(TURN, 2250);

/// From an order, by when an honest middle has begun the tail, or said that it cannot.
pub fn tail_timeout(lane: Lane) -> Duration {
    order_time(lane) + lane.shape().lead() + 2 * BEAT + round_trip_max(lane)
}

/// How far into a tail's `life` the next is ordered.
pub fn order_after(lane: Lane, life: Duration) -> Duration {
    life.saturating_sub(2 * order_time(lane) + lane.shape().lead() + round_trip(lane))
        .max(life / 10)
}

/// And from when that order takes every cell.
pub fn urgent_after(lane: Lane, life: Duration) -> Duration {
    life.saturating_sub(order_time(lane) / 2 + lane.shape().lead() + round_trip(lane)).max(life / 2)
}

/// For how long after a tail is lost a standby may take its place. Later, nothing would show that
/// the two belong together but the standby's start off the beat.
pub fn take_over_within(lane: Lane) -> Duration {
    lane.longer_of(LINE_PAUSE * 5, 24)
}

/// How long a standby is kept. Its courier knows when it was built, which for the first on a leg
/// may be when the client started.
pub fn standby_term(lane: Lane, is_renewal: bool) -> Range<Duration> {
    let long = lane.long_turn().end;
    if is_renewal { long * 5..long * 10 } else { long / 2..long * 2 }
}

// Errands.

/// What it usually takes to store a stripe.
pub const STORE_TIME: Duration = tenths(LINK_ROUND_TRIP, 35);
/// How often the flows that wait in line are told that the line moves.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// How far ahead one flow asks: a round trip and a slow holder. It asks again when a third has come.
pub fn flow_ahead(lane: Lane) -> Duration {
    lane.longer_of(LINK_ROUND_TRIP * 10, 8).max(round_trip(lane) * 3 / 2)
}

/// The same for all flows together.
pub fn lane_ahead(lane: Lane) -> Duration {
    flow_ahead(lane) * 5 / 3
}

/// The same for a flow that only takes the place of cover.
pub fn idle_ahead(lane: Lane) -> Duration {
    flow_ahead(lane) * 2 / 3
}

/// Cover where a read's answer could have been, before another courier is asked.
pub fn read_patience(lane: Lane) -> Duration {
    round_trip(lane) * 5 / 2
}

/// A courier that holds an errand back for longer is distrusted. An honest one answers, if only
/// with a refusal, and the answer may then find a block in its way.
pub fn stalling_after(lane: Lane) -> Duration {
    ANSWER_WITHIN + round_trip_max(lane) + round_trip(lane) + block_time(lane)
}

/// For how long a distrusted circuit gets no errands, the first time. By then another tail has
/// mostly taken its place, if there is another courier. On the slowest lane that takes longer.
pub const SHUNNED_FOR: Duration = tenths(LINE_PAUSE, 43);

#[cfg(test)]
mod tests {
    use shelf_net::link::schedule::{Mode, opening_time};
    use tokio::time::Instant;

    use super::*;

    /// Asserts that each duration is no longer than the next.
    macro_rules! ascending {
        ($lane:expr => $($span:expr),+) => {
            let spans = [$($span),+];
            assert!(spans.is_sorted(), "{}: {} are {spans:?}", $lane, stringify!($($span),+));
        };
    }

    #[test]
    fn the_durations_fit_together_on_every_lane() {
        for lane in Lane::ALL {
            let (trip, trip_max, late) = (round_trip(lane), round_trip_max(lane), patience(lane));
            let [short, long] = [lane.turn(), lane.long_turn()];
            // A link or circuit is replaced before it is given up, and not for one late tick.
            ascending!(lane => lane.tick(), late.start, late.end, trip_max, deficit_max(lane));
            ascending!(lane => LOSS_DELAY_MAX, LINE_PAUSE, late.end, DEAD_AFTER / 2);
            ascending!(lane => 10 * late.end, patience_memory(lane));
            ascending!(lane => catch_up_time(Duration::ZERO), late.start / 2);
            // Reads keep a circuit full, and an honest courier's answers are waited for.
            ascending!(lane => trip, idle_ahead(lane), flow_ahead(lane), lane_ahead(lane));
            ascending!(lane => trip * 2, read_patience(lane), trip_max);
            ascending!(lane => ANSWER_WITHIN + trip_max + block_time(lane), stalling_after(lane));
            ascending!(lane => DISTRUST_DELAY.end + trip, SHUNNED_FOR, stalling_after(lane));
            // A circuit lasts for its work, and for the building of the next.
            ascending!(lane => order_after(lane, short.start) + order_time(lane), urgent_after(lane, short.start));
            ascending!(lane => 2 * (block_time(lane) + trip) + 3 * trip, short.start);
            ascending!(lane => DISTRUST_DELAY.end, short.start, short.end, DISTRUST_FOR, KEPT_FOR.start);
            ascending!(lane => short.end, long.start, long.end, KEPT_FOR.start);
            // A link is not judged before it has had its chance.
            ascending!(lane => opening_time(lane), FIRST_CIRCUITS_TIME, NO_CIRCUIT_TIMEOUT);
            let [with_none, with_one] = shortage_grace(lane);
            ascending!(lane => trip, with_none, with_one, RETURN_AFTER);
            for mode in [Mode::Warm, Mode::Active] {
                let mut link = Schedule::new(lane, mode, Instant::now());
                for _ in ["opening", "steady"] {
                    ascending!(lane => handshake_slow_after(&link), handshake_timeout(&link));
                    ascending!(lane => trip_max, handshake_timeout(&link));
                    link.end_opening();
                }
            }
        }
    }
}
