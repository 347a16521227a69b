//! How clients and servers talk about feeds: errands and release times.
//!
//! Every holder keeps the latest notices of every feed. [`crate::proposals`] confirms and numbers posts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::{
    StripeName,
    feed::{FeedId, Notice},
};

use crate::{
    placement::HOLDER_HOUSES,
    proposals::PostErrand,
    roster::{Member, Network, Roster},
};

/// How far apart the clocks of two servers may be.
pub const SKEW_MAX: Duration = Duration::from_secs(60);

/// More would make a post quicker, and let a guard's stall move it from one to the next more often.
const MOMENTS: u64 = 4;
const PERIOD_MAX: Duration = Duration::from_secs(10 * 60);

/// What a client asks of a courier about feeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedErrand {
    /// One feed's latest notices, of those that have appeared. Answer: a `Vec<Notice>`.
    Lookup(FeedId),
    /// A step of a post or a closing.
    Propose(PostErrand),
}

/// The fixed moments at which one feed's entries appear. Each feed has its own, so that a
/// follower's feeds do not all need a circuit at once.
#[derive(Clone, Copy, Debug)]
pub struct ReleaseTimes {
    period: u64,
    phase: u64,
}

/// The present servers that keep notices.
pub fn holders(roster: &Roster) -> Vec<Member> {
    HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)).copied().collect()
}

/// What a pass stamps to let a notice in. In version 2 that is its feed, so that a closing needs no
/// stamp of its own.
pub fn subject(notice: &Notice) -> StripeName {
    match notice.is_first_version() {
        true => StripeName(notice.digest()),
        false => StripeName(blake3::derive_key("lanternshelf 5 stamped feed", &notice.feed().0)),
    }
}

/// What a token pays for: one [share](Notice::shares) of a feed's room, counted from 0.
pub fn feed_subject(feed: FeedId, share: u8) -> StripeName {
    StripeName(blake3::derive_key("lanternshelf 1 feed subject", &[&feed.0[..], &[share]].concat()))
}

impl ReleaseTimes {
    /// The release times of `feed`.
    pub fn of(network: &Network, feed: FeedId) -> Self {
        let period = Self::period(network).as_secs();
        let start = feed.0.last_chunk().expect("an id has 16 bytes");
        Self { period, phase: u64::from_le_bytes(*start) % period }
    }

    /// The time between a feed's release times: the grace period, up to ten minutes.
    pub fn period(network: &Network) -> Duration {
        network.grace.clamp(Duration::from_secs(1), PERIOD_MAX)
    }

    /// The first release time at or after `time`.
    pub fn next(self, time: u64) -> u64 {
        time.saturating_add((self.phase + self.period - time % self.period) % self.period)
    }

    /// The usual time between two moments.
    pub fn moment_gap(self) -> Duration {
        Duration::from_secs(self.period.div_ceil(MOMENTS))
    }

    /// The first *moment* at or after `time`. Couriers pass proposals on only then, so the servers
    /// that order a feed's posts learn no finer time. Each release time is one.
    pub fn next_moment(self, time: u64) -> u64 {
        let release_time = self.next(time);
        let before =
            (0..MOMENTS).map(|back| release_time.saturating_sub(back * self.period / MOMENTS));
        before.filter(|moment| *moment >= time).min().unwrap_or(release_time)
    }

    /// The latest release time that a notice may name at `now`. It allows for clocks that differ.
    pub fn horizon(self, now: u64) -> u64 {
        now + self.period + 2 * SKEW_MAX.as_secs()
    }
}
