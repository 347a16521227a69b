//! A visit: one more link that a client keeps for its first minutes, in room that the
//! fleet has to spare. Its lane follows one timetable for everyone, and never demand (R7).

use std::time::Duration;

use crate::{
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode, Opening},
};

/// No visit lasts longer (NET3).
pub const LENGTH: Duration = Duration::from_secs(600);
/// Visits step down together, on multiples of this. A fetch that spans a step shows when that
/// was, and so dates its reader's start only to within this.
pub const MARK: Duration = Duration::from_secs(20);
/// A step is announced this long before its mark, so that legs have smaller tails by then.
pub const NOTICE: Duration = Duration::from_secs(4);
/// A visit counts from the last mark that is at least this long before its start. So its burst lasts
/// 110 to 130 s, and covers a request at launch and nearly all keys that are pasted after it.
pub const AGE_MIN: Duration = Duration::from_secs(10);
/// When a visitor dials its warm guards, by the timetable. Its middle has seen it go by then.
pub const WARM_FROM: Duration = Duration::from_secs(660);
/// A day's visits may cost as much as this many whole ones.
pub const WHOLE_VISITS_A_DAY: u64 = 5;

/// A mark is this long before a beat, so that the next step's first tails catch the beat after.
const MARK_LEAD: Duration = Duration::from_millis(750);
/// What a packet carries on an ordinary line, and what TCP and IPv6 add to it.
const PACKET_BYTES: u64 = 1428;
const PACKET_HEADER_BYTES: u64 = 72;

/// One row of the timetable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The fastest that a visit may be. It is slower if its line or the fleet lacks the room.
    pub lane: Lane,
    /// As an age: see [`first_age`].
    pub until: Duration,
}

/// The timetable of a client on `lane`: a burst, and then one rate (journal/flat-timetable.md).
///
/// The burst ends on a mark, so that a step which a guard asks for hides among everyone's.
///
/// The short steps at the end give a crowd to a visit that a guard or a slow line has lowered.
/// They share its last 20 s, and so two end between marks. Such an end is still the same for all
/// who count from one mark, and dates a start no better than the others.
pub fn steps(lane: Lane) -> impl DoubleEndedIterator<Item = Step> {
    let ends: &[_] = match lane {
        Lane::Pocket => &[(Lane::Stroll, 420), (Lane::Amble, 600)],
        _ => &[(Lane::Sprint, 140), (Lane::Jog, 590), (Lane::Trot, 600), (Lane::Walk, 610)],
    };
    ends.iter().map(|&(lane, seconds)| Step { lane, until: Duration::from_secs(seconds) })
}

/// How long ago the last mark was.
pub fn since_mark(unix_time: Duration) -> Duration {
    Duration::from_millis(((unix_time + MARK_LEAD).as_millis() % MARK.as_millis()) as u64)
}

/// The age of a visit that begins so long after a mark.
pub fn first_age(since_mark: Duration) -> Duration {
    if since_mark < AGE_MIN { since_mark + MARK } else { since_mark }
}

/// How many marks there have been.
pub fn marks(unix_time: Duration) -> u64 {
    (unix_time + MARK_LEAD).as_secs() / MARK.as_secs()
}

/// The most that a visit adds to the count of a metered line, both ways. That includes what any of
/// the client's links sends meanwhile in order to open.
pub fn bytes_max(lane: Lane) -> u64 {
    if lane == Lane::Pocket { 11_400_000 } else { 244_000_000 }
}

/// What a link on `lane` adds to that count in `time`, once it has opened.
pub fn steady_bytes(lane: Lane, mode: Mode, time: Duration) -> u64 {
    metered(Beat::steady, lane, mode, time)
}

/// And how much more while it opens.
pub fn opening_bytes(lane: Lane, mode: Mode, Opening { beat, time }: Opening) -> u64 {
    metered(beat, lane, mode, time) - steady_bytes(lane, mode, time)
}

/// What a link sends and receives in `time`, with headers, and an acknowledgement for every other packet.
fn metered(beat: fn(Lane, Mode, Direction) -> Beat, lane: Lane, mode: Mode, time: Duration) -> u64 {
    let one_way = |direction| {
        let beat = beat(lane, mode, direction);
        let packets = (beat.bytes as u64).div_ceil(PACKET_BYTES);
        let headers = (packets + packets.div_ceil(2)) * PACKET_HEADER_BYTES;
        let rate = beat.rate() + headers * 1000 / beat.tick.as_millis() as u64;
        rate * time.as_millis() as u64 / 1000
    };
    one_way(Direction::Up) + one_way(Direction::Down)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{lane::WARM_LINKS, link::schedule::Schedule, time::Instant};

    #[test]
    fn ten_minutes_on_all_of_a_visitors_links_cost_no_more_than_is_promised() {
        for (lane, promised) in [(Lane::Reader, 275_000_000), (Lane::Pocket, 15_000_000)] {
            let links = |cost: fn(Lane, Mode, Duration) -> u64, time| {
                cost(lane, Mode::Active, time) + WARM_LINKS as u64 * cost(lane, Mode::Warm, time)
            };
            assert!(bytes_max(lane) + links(steady_bytes, LENGTH) <= promised, "{lane}");

            let opening = |mode| {
                opening_bytes(lane, mode, Schedule::new(lane, mode, Instant::now()).opening())
            };
            let mut whole = opening(Mode::Active) + WARM_LINKS as u64 * opening(Mode::Warm);
            let mut from = AGE_MIN;
            for Step { lane, until } in steps(lane) {
                whole +=
                    steady_bytes(lane, Mode::Active, until - std::mem::replace(&mut from, until));
                whole += opening_bytes(lane, Mode::Active, Opening::of_visit(lane, false));
            }
            assert!(
                (bytes_max(lane) / 100 * 95..bytes_max(lane)).contains(&whole),
                "{lane}: {whole}"
            );
        }
    }

    /// So a guard that lowers one client's rate cannot give it one of its own.
    #[test]
    fn every_rate_that_a_guard_can_grant_is_a_step_of_everyones_timetable() {
        for lane in Lane::ALL {
            let lanes = Vec::from_iter(steps(lane).map(|step| step.lane));
            assert!(lanes.first().into_iter().flat_map(|it| it.and_below()).eq(lanes.clone()));
            assert!(steps(lane).map(|step| step.until).chain([AGE_MIN + LENGTH]).is_sorted());
        }
    }

    #[test]
    #[should_panic(expected = "B5601:")]
    fn known_bug_b5601_some_visits_are_on_each_step_at_every_moment() {
        // Visits count from marks, so a step that is shorter than a mark is empty for the rest of it.
        let ends = Vec::from_iter(steps(Lane::Reader).map(|step| step.until));
        assert!(ends.windows(2).all(|it| it[1] - it[0] >= MARK), "B5601: {ends:?}");
    }

    #[test]
    fn each_step_fits_its_line_beside_the_steady_link() {
        for (step, bits) in steps(Lane::Reader).zip([10e6, 4e6, 1.5e6, 0.8e6]) {
            let rate = [step.lane, Lane::Reader].map(|it| it.link_rate(Direction::Down));
            assert!((rate[0] + rate[1]) as f64 * 8.0 < bits * 0.92, "{step:?}: {rate:?}");
        }
    }
}
