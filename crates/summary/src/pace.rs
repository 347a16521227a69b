//! How long a publish takes, on the client's lane and in any hold of `field`.

use std::time::Duration;

use shelf_format::STRIPE_DATA_BYTES;
use shelf_net::{
    hold,
    lane::{Direction, Lane},
};
use shelf_sdk::Hold;

/// The rates that lie ahead of a client.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The client's own.
    pub lane: Lane,
    pub hold: Option<Hold>,
}

impl From<Lane> for Pace {
    fn from(lane: Lane) -> Self {
        Self { lane, hold: None }
    }
}

impl Pace {
    /// The lane that runs now.
    pub fn lane_now(self) -> Lane {
        if self.hold.is_some_and(|it| it.begins_in.is_zero()) { hold::LANE } else { self.lane }
    }

    /// How long `size` bytes take, and the fastest lane that they use.
    pub fn publish(self, size: u64) -> (Duration, Lane) {
        let (begins, ends) =
            self.hold.map_or((0, 0), |it| (it.begins_in.as_secs(), it.ends_in.as_secs()));
        let alone = publish_seconds(size, self.lane);
        if self.hold.is_none() || alone <= begins {
            return (rounded(alone), self.lane);
        }
        let before = begins.saturating_sub(publish_seconds(0, self.lane)) * publish_rate(self.lane);
        let left = size.saturating_sub(before);
        let beyond = left.saturating_sub(ends.saturating_sub(begins) * publish_rate(hold::LANE));
        let held = publish_seconds(left - beyond, hold::LANE);
        (rounded(begins + held + beyond / publish_rate(self.lane)), hold::LANE)
    }
}

/// A publish downloads two randomizer bytes for each byte that it uploads.
pub fn publish_rate(lane: Lane) -> u64 {
    let percent =
        match STRIPE_DATA_BYTES / lane.circuit_bytes_in(Direction::Up, Duration::from_secs(1)) {
            // A short-lived circuit ends before a stripe has gone up, which leaves one of two.
            30.. => 50,
            // Its last seconds are too few for another (journal/uploads-on-field.md).
            4.. => 80,
            _ => 100,
        };
    (lane.up_rate() * percent / 100).min(lane.down_rate() / 2)
}

/// The first stack's randomizers must arrive whole before anything can go up.
fn publish_seconds(size: u64, lane: Lane) -> u64 {
    let first_randomizers = 2 * STRIPE_DATA_BYTES as u64 / lane.down_rate();
    size / publish_rate(lane) + first_randomizers + 2
}

fn rounded(seconds: u64) -> Duration {
    Duration::from_secs(if seconds > 600 { seconds.next_multiple_of(60) } else { seconds })
}

#[cfg(test)]
mod tests {
    use super::*;

    impl std::str::FromStr for Pace {
        type Err = <Lane as std::str::FromStr>::Err;

        fn from_str(lane: &str) -> Result<Self, Self::Err> {
            lane.parse::<Lane>().map(Self::from)
        }
    }

    #[test]
    fn b5046_a_publish_counts_a_hold_from_its_beginning_to_its_end() {
        let held = |begins, ends| {
            let [begins_in, ends_in] = [begins, ends].map(Duration::from_secs);
            Pace { lane: Lane::Reader, hold: Some(Hold { begins_in, ends_in }) }
        };
        let [reader, field] = [Lane::Reader, Lane::Field].map(Pace::from);
        assert_eq!(held(0, 3600).publish(3_000_000), field.publish(3_000_000));
        assert_eq!(held(590, 4190).publish(1000), reader.publish(1000));
        let (time, lane) = held(300, 3900).publish(3_000_000);
        assert!((320..340).contains(&time.as_secs()) && lane == Lane::Field, "{time:?}");
        let beyond = 100 * publish_rate(Lane::Field) + 400 * publish_rate(Lane::Reader);
        assert!((500..520).contains(&held(0, 100).publish(beyond).0.as_secs()));
    }
}
