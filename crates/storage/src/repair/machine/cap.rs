//! The cap on repair's bandwidth in one direction, counted in blocks.

use std::time::Duration;

use shelf_format::BLOCK_BYTES;
use shelf_node::bucket::TokenBucket;
use tokio::time::Instant;

use crate::repair::calls::Need;

/// Unused credit is kept for this long, or for two blocks if they take longer.
const BURST: Duration = Duration::from_secs(1);
/// Faster than any port.
const NO_CAP: u64 = 1 << 44;
/// At a busy sender, each receiver's turn is this long, or one block.
const TURN: Duration = Duration::from_millis(100);
/// After the pull of a missing copy, moves wait for this many blocks' time.
const MOVES_YIELD_BLOCKS: usize = 3;

/// A token bucket whose tokens are blocks.
pub struct Cap(TokenBucket);

/// Gives out the sending side of the cap, in the order of asking.
pub struct SendCap {
    /// Set while a large repair needs all of the cap, idle moments included.
    pub holds_moves: bool,
    cap: Cap,
    moves_wait_until: Instant,
}

impl Cap {
    /// `None` is no cap.
    pub fn new(now: Instant, bytes_per_second: Option<u64>) -> Self {
        let rate = bytes_per_second.unwrap_or(NO_CAP);
        let mut cap = Self(TokenBucket::new(rate, BURST, now));
        cap.set_rate(rate);
        cap
    }

    /// The credit follows the rate, or a slow cap that becomes fast would flood the port.
    pub fn set_rate(&mut self, bytes_per_second: u64) {
        self.0.set_rate(bytes_per_second);
        self.0.set_burst(BURST.max(self.0.time_for(2 * BLOCK_BYTES)));
    }

    /// How many blocks it allows in `time`.
    pub fn blocks_in(&self, time: Duration) -> usize {
        self.0.tokens_in(time) / BLOCK_BYTES
    }

    /// How many blocks may go now.
    pub fn available(&self, now: Instant) -> usize {
        self.0.available(now) / BLOCK_BYTES
    }

    /// When this many blocks may go.
    pub fn ready_at(&self, now: Instant, blocks: usize) -> Instant {
        self.0.ready_at(now, blocks * BLOCK_BYTES)
    }

    /// How many blocks have been booked ahead of the rate.
    pub fn owed(&self, now: Instant) -> usize {
        self.blocks_in(self.ready_at(now, 0).saturating_duration_since(now))
    }

    /// Books blocks, and says when they may go.
    pub fn take(&mut self, now: Instant, blocks: usize) -> Instant {
        self.0.take(now, blocks * BLOCK_BYTES)
    }

    /// Gives back blocks that did not go.
    pub fn refund(&mut self, blocks: usize) {
        self.0.refund(blocks * BLOCK_BYTES);
    }
}

impl SendCap {
    /// `None` is no cap.
    pub fn new(now: Instant, bytes_per_second: Option<u64>) -> Self {
        Self { holds_moves: false, cap: Cap::new(now, bytes_per_second), moves_wait_until: now }
    }

    pub fn set_rate(&mut self, bytes_per_second: u64) {
        self.cap.set_rate(bytes_per_second);
    }

    /// About when the last missing copy was sent.
    pub fn busy_until(&self) -> Instant {
        self.moves_wait_until
    }

    /// Books a turn for up to `blocks`, and says how many may go and when. A move gets only what
    /// nobody else wants, and nobody gets a turn that is further off than `patience`.
    pub fn book(
        &mut self,
        now: Instant,
        blocks: usize,
        need: Need,
        patience: Duration,
    ) -> (usize, Instant) {
        let available = self.cap.available(now);
        let count = blocks.min(match need {
            Need::Move if self.holds_moves || now < self.moves_wait_until => 0,
            Need::Move => available,
            _ => available.max(self.cap.blocks_in(TURN)).max(1),
        });
        if count == 0 || self.cap.ready_at(now, count) > now + patience {
            return (0, now);
        }
        let at = self.cap.take(now, count).max(now);
        if need != Need::Move {
            self.moves_wait_until = at + self.cap.0.time_for(MOVES_YIELD_BLOCKS * BLOCK_BYTES);
        }
        (count, at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_busy_sender_gives_turns_in_order_and_moves_get_only_idle_time() {
        let now = Instant::now() + 100 * SECOND;
        let mut cap = SendCap::new(now - 100 * SECOND, Some(BLOCK_BYTES as u64));
        let mut book = |at, need| cap.book(at, 16, need, 2 * SECOND);
        assert_eq!(book(now, Need::ThirdCopy), (2, now));
        assert_eq!(book(now, Need::SecondCopy), (1, now + SECOND));
        assert_eq!(book(now, Need::ThirdCopy), (1, now + 2 * SECOND));
        assert_eq!(book(now, Need::ThirdCopy).0, 0, "its turn would come too late");
        assert_eq!(book(now + 4 * SECOND, Need::Move).0, 0);
        assert_eq!(book(now + 5 * SECOND, Need::Move).0, 2);
    }
}
