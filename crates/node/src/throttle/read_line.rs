//! The blocks that wait for a holder's bandwidth on their way to readers.
//!
//! The line is short, and whoever finds it full is told so at once. In a long one, blocks would be
//! sent after their callers had given up and asked for more.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use shelf_format::BLOCK_BYTES;
use shelf_net::{identity::ServerId, rpc::Busy};
use tokio::time::{Instant, sleep_until};

use super::{BURST, RateCap, Throttle};
use crate::bucket::TokenBucket;

/// A block with its proof and framing, and a little for the small replies that leave beside it.
const REPLY_BYTES: usize = BLOCK_BYTES + 640;
/// Anyone may join a line that takes less than this to send.
const OPEN_UP_TO: Duration = Duration::from_millis(400);
/// Up to this, only peers that have less than their share of it may. So one cannot keep it full.
const LINE_MAX: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct ReadLine {
    blocks: Mutex<Places>,
    /// The whole line has one place among the streams, so it delays a small reply little.
    head: tokio::sync::Mutex<()>,
    /// Those who wait as if for a block, and will get none. They hold up only each other.
    mimics: Mutex<Places>,
    mimic_bucket: Mutex<Option<TokenBucket>>,
}

#[derive(Default)]
struct Places {
    by_peer: BTreeMap<ServerId, usize>,
    len: usize,
}

/// A place in a line, left on drop.
pub struct Place<'a> {
    cap: &'a RateCap,
    line: &'a Mutex<Places>,
    peer: ServerId,
}

impl Throttle {
    /// A place for one block to `peer`, unless there is no cap to wait for.
    pub fn join_read_line(&self, peer: ServerId) -> Result<Option<Place<'_>>, Busy> {
        self.0.as_ref().map(|cap| Place::take(cap, &cap.reads.blocks, peer)).transpose()
    }

    /// Ends as and when a place would have had its turn, and uses no bandwidth (R10).
    pub async fn mimic_read_line(&self, peer: ServerId) -> Result<(), Busy> {
        let Some(cap) = &self.0 else { return Ok(()) };
        let (reads, now) = (&cap.reads, Instant::now());
        let behind_blocks = {
            let blocks = reads.blocks.lock();
            blocks.check_room(cap, &peer)?;
            // The first in line has taken its tokens already.
            cap.bucket().ready_at(now, blocks.len.max(1) * REPLY_BYTES)
        };
        let _place = Place::take(cap, &reads.mimics, peer)?;
        let behind_mimics = {
            let (mut bucket, rate) = (reads.mimic_bucket.lock(), (cap.rate)());
            let full = || TokenBucket::new(rate, BURST, now.checked_sub(BURST).unwrap_or(now));
            let bucket = bucket.get_or_insert_with(full);
            bucket.set_rate(rate);
            bucket.take(now, REPLY_BYTES)
        };
        let turn = behind_blocks.max(behind_mimics);
        if turn > now {
            sleep_until(turn).await;
        }
        Ok(())
    }
}

impl Places {
    fn check_room(&self, cap: &RateCap, peer: &ServerId) -> Result<(), Busy> {
        let wait = cap.bucket().time_for(self.len * REPLY_BYTES);
        let own = self.by_peer.get(peer).copied().unwrap_or(0);
        let is_modest = own * self.by_peer.len() < self.len;
        (wait < OPEN_UP_TO || is_modest && wait < LINE_MAX).then_some(()).ok_or(Busy)
    }
}

impl<'a> Place<'a> {
    fn take(cap: &'a RateCap, line: &'a Mutex<Places>, peer: ServerId) -> Result<Self, Busy> {
        let mut places = line.lock();
        places.check_room(cap, &peer)?;
        *places.by_peer.entry(peer).or_default() += 1;
        places.len += 1;
        Ok(Self { cap, line, peer })
    }

    /// Waits until the block can be sent at once.
    pub async fn turn(self) {
        let _first = self.cap.reads.head.lock().await;
        self.cap.pay_ahead(REPLY_BYTES).await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Places { by_peer, len } = &mut *self.line.lock();
        *len -= 1;
        let own = by_peer.entry(self.peer).or_default();
        *own -= 1;
        if *own == 0 {
            by_peer.remove(&self.peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_line_is_short_and_one_peer_cannot_keep_another_out() {
        let throttle = Throttle::new(Some(10 * REPLY_BYTES as u64));
        let join = |peer| throttle.join_read_line(ServerId(PublicKey([peer; 32]))).ok();
        let greedy = Vec::from_iter((0..100).filter_map(|_| join(0)));
        let others = Vec::from_iter((1..100).filter_map(join));
        assert_eq!((greedy.len(), others.len()), (4, 5));
        assert!(throttle.mimic_read_line(ServerId(PublicKey([200; 32]))).await.is_err());
        drop(others);
        assert!(join(0).is_none() && join(1).is_some());
    }
}
