//! The pace of the two routines that never end: the sweep over co-holders, and the scrub of the disk.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::{identity::ServerId, roster::Roster};
use tokio::time::Instant;

use super::Ranges;

/// Between two steps of the sweep: at rest, and in the pass after a start.
const SWEEP_PAUSE: Duration = Duration::from_secs(120);
const START_SWEEP_PAUSE: Duration = Duration::from_secs(5);
/// An empty store asks so many co-holders with no pause. If they share no block with it, blocks are
/// so few that their holders' own sweeps soon come by.
const HURRIED_VISITS: usize = 64;
/// Blocks held for other servers are surveyed once in this many steps of the sweep.
const FALLBACKS_EVERY_STEPS: u32 = 16;
/// The blocks that one step of the scrub reads.
pub const SCRUB_STEP_BLOCKS: usize = 64;
/// Between two steps of the scrub: 16 blocks a second, and 20 MB/s when hurried.
pub const SCRUB_PAUSE: Duration = Duration::from_secs(4);
pub const HURRIED_SCRUB_PAUSE: Duration = Duration::from_millis(100);
/// The scrub hurries for this many steps after a start and after any rot, which comes in groups.
const HURRIED_SCRUB_STEPS: u32 = 256;
/// The next columns of scrubbed blocks are checked in bulk, so that each peer is called once for many.
const BULK_CHECK_EVERY: Duration = Duration::from_secs(1200);

/// How far the sweep over the co-holders has come.
#[derive(Clone)]
pub struct Sweep {
    /// The next step takes the co-holders whose ids follow this one.
    pub after: ServerId,
    /// In the first pass the disk may be old, so segments where it has nothing count too.
    pub is_first_pass: bool,
    /// The co-holders that have answered since the start.
    visited: usize,
    /// The roster at the start, until the first pass ends or finds a gap. A gap counts only where
    /// this server was a holder then, or a raid would have every server report lost blocks.
    pub started_with: Option<Arc<Roster>>,
    steps: u32,
}

/// The result of one step of the sweep.
pub struct Swept {
    pub last_peer: ServerId,
    /// How many co-holders there are, and how many answered in this step.
    pub peers: usize,
    pub answered: usize,
    /// Where to survey.
    pub differing: Ranges,
    /// Whether a co-holder has more blocks than this server where both were holders at the start.
    pub lacks_blocks: bool,
    /// Whether this server had no block when the step began.
    pub is_store_empty: bool,
    /// Whether those that answered are as empty as this server, as in a new network.
    pub is_network_empty: bool,
}

/// How far the scrub has come.
pub struct Scrub {
    /// The next step reads the blocks from this position on.
    pub from: u64,
    read_in_pass: usize,
    hurried_steps: u32,
    bulk_check_at: Instant,
}

impl Sweep {
    /// The sweep of a server that has just started, or just joined.
    pub fn first(me: ServerId, roster: Arc<Roster>) -> Self {
        Self { after: me, is_first_pass: true, visited: 0, started_with: Some(roster), steps: 0 }
    }

    /// Whether this step also surveys the blocks that this server holds for others.
    pub fn includes_fallbacks(&self) -> bool {
        self.steps.is_multiple_of(FALLBACKS_EVERY_STEPS)
    }

    /// Whether it has yet to hear enough to tell that this disk is not a blank or an old one.
    pub fn is_unsure(&self, is_store_empty: bool) -> bool {
        self.started_with.is_some() && (self.visited == 0 || is_store_empty)
    }

    /// Ends a step, and returns the pause before the next.
    pub fn advance(&mut self, swept: &Swept, rng: &mut impl Rng) -> Duration {
        self.after = swept.last_peer;
        self.steps += 1;
        self.visited += swept.answered;
        self.is_first_pass &= self.visited < swept.peers && !swept.is_network_empty;
        if swept.lacks_blocks || !self.is_first_pass {
            self.started_with = None;
        }
        let may_be_wiped = swept.is_store_empty && self.started_with.is_some();
        if !self.is_first_pass {
            SWEEP_PAUSE.mul_f64(rng.random_range(0.5..1.5))
        } else if may_be_wiped && swept.answered > 0 && self.visited < HURRIED_VISITS {
            // The sooner it finds a gap, the sooner it is refilled.
            Duration::ZERO
        } else {
            START_SWEEP_PAUSE
        }
    }
}

impl Scrub {
    /// Starts anywhere, so that a server which restarts often does not read the same blocks each time.
    pub fn first(now: Instant, rng: &mut impl Rng) -> Self {
        Self {
            from: rng.random(),
            read_in_pass: 0,
            hurried_steps: HURRIED_SCRUB_STEPS,
            bulk_check_at: now,
        }
    }

    /// Starts a new pass at the hurried pace.
    pub fn hurry(&mut self) {
        (self.read_in_pass, self.hurried_steps) = (0, HURRIED_SCRUB_STEPS);
    }

    /// When to check the next columns of the blocks that were read now.
    pub fn bulk_check_at(&mut self, now: Instant) -> Instant {
        if self.bulk_check_at <= now {
            self.bulk_check_at = now + BULK_CHECK_EVERY;
        }
        self.bulk_check_at
    }

    /// Ends a step that read some of the `held` blocks, and returns the pause before the next.
    /// A whole pass is followed by a `rest`.
    pub fn advance(&mut self, read: usize, held: usize, rest: Duration) -> Duration {
        self.read_in_pass += read;
        self.hurried_steps = self.hurried_steps.saturating_sub(1);
        if self.read_in_pass >= held {
            (self.read_in_pass, self.hurried_steps) = (0, 0);
            SCRUB_PAUSE.max(rest)
        } else if self.hurried_steps > 0 {
            HURRIED_SCRUB_PAUSE
        } else {
            SCRUB_PAUSE
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::repair::machine::REPAIR_DEADLINE;

    /// Only the scrub finds one bad block that nobody reads, be it rot or a write that was lost late.
    #[test]
    #[should_panic(expected = "K33:")]
    fn known_bug_k33_b7_one_bad_block_on_a_full_size_disk_is_found_in_time() {
        let (held, rng) = (8_000_000, &mut StdRng::seed_from_u64(1));
        let mut scrub = Scrub::first(Instant::now(), rng);
        let step = |_| scrub.advance(SCRUB_STEP_BLOCKS, held, Duration::ZERO);
        let pass: Duration = (0..held / SCRUB_STEP_BLOCKS).map(step).sum();
        assert!(pass < REPAIR_DEADLINE, "K33: a pass takes {pass:?}");
    }
}
