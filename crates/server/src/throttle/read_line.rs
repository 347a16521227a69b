//! The blocks that wait for a holder's bandwidth on their way to readers.
//!
//! The line is short, and whoever finds it full is told so at once. In a long one, blocks would be
//! sent after their callers had given up and asked for more.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use shelf_format::BLOCK_BYTES;
use shelf_net::{identity::ServerId, rpc::Busy};
use tokio::time::{Instant, sleep_until};

use super::{RateCap, Throttle};

/// A block with its proof and framing, and a little for the small replies that leave beside it.
const REPLY_BYTES: usize = BLOCK_BYTES + 640;
/// Anyone may join a line that takes less than this to send.
const OPEN_UP_TO: Duration = Duration::from_millis(400);
/// Up to this, only peers that have less than their share of it may. So one cannot keep it full.
const LINE_MAX: Duration = Duration::from_millis(900);
/// Without a bound, cached blocks could come no faster than their holders could send them.
const MIMICKED_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ReadLine {
    places: Mutex<Places>,
    /// The whole line has one place among the streams, so it delays a small reply little.
    head: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Places {
    by_peer: BTreeMap<ServerId, usize>,
    len: usize,
    /// Those who wait as if for a block, and will get none.
    mimics: usize,
}

/// A place in the line, left on drop.
pub struct Place<'a>(Option<(&'a RateCap, ServerId)>);

impl Throttle {
    /// A place for one block to `peer`.
    pub fn join_read_line(&self, peer: ServerId) -> Result<Place<'_>, Busy> {
        let Some(cap) = &self.0 else { return Ok(Place(None)) };
        let mut places = cap.reads.places.lock();
        places.check_room(cap, &peer)?;
        *places.by_peer.entry(peer).or_default() += 1;
        places.len += 1;
        Ok(Place(Some((cap, peer))))
    }

    /// Ends as and when a place would have had its turn, and uses no bandwidth (R10).
    pub async fn mimic_read_line(&self, peer: ServerId) -> Result<(), Busy> {
        let Some(cap) = &self.0 else { return Ok(()) };
        let turn = {
            let mut places = cap.reads.places.lock();
            places.check_room(cap, &peer)?;
            let bucket = cap.bucket();
            let mimicked = bucket.tokens_in(MIMICKED_MAX).min(places.mimics * REPLY_BYTES);
            places.mimics += 1;
            // The first in line has taken its tokens already.
            bucket.ready_at(Instant::now(), places.len.max(1) * REPLY_BYTES + mimicked)
        };
        if turn > Instant::now() {
            sleep_until(turn).await;
        }
        cap.reads.places.lock().mimics -= 1;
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

impl Place<'_> {
    /// Waits until the block can be sent at once.
    pub async fn turn(self) {
        if let Some((cap, _)) = self.0 {
            let _first = cap.reads.head.lock().await;
            cap.pay_ahead(REPLY_BYTES).await;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Some((cap, peer)) = self.0 else { return };
        let Places { by_peer, len, .. } = &mut *cap.reads.places.lock();
        *len -= 1;
        let own = by_peer.entry(peer).or_default();
        *own -= 1;
        if *own == 0 {
            by_peer.remove(&peer);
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
