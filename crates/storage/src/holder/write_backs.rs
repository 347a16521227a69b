//! Who has leave to write a missing block back (R13).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use shelf_net::identity::ServerId;
use shelf_node::expiring::Expiring;
use tokio::time::Instant;

/// How long a sender has to deliver a block that it asked to send.
const LEAVE_FOR: Duration = Duration::from_secs(8);
/// A peer that did not deliver gets no leave for this long, so it cannot keep others from sending.
const BARRED_FOR: Duration = Duration::from_secs(600);
const PEER_OPEN_MAX: usize = 64;
const OPEN_MAX: usize = 16_384;

/// The open write-backs at one holder.
pub struct WriteBacks {
    open: BTreeMap<u64, (ServerId, Instant)>,
    /// Every leave of the last [`LEAVE_FOR`], oldest first.
    granted: VecDeque<(Instant, ServerId, u64)>,
    granted_to: BTreeMap<ServerId, usize>,
    barred: Expiring<ServerId, ()>,
}

impl WriteBacks {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            granted: VecDeque::new(),
            granted_to: BTreeMap::new(),
            barred: Expiring::new(OPEN_MAX, BARRED_FOR),
        }
    }

    /// Whether `peer` is the one to send the block at `position`.
    pub fn grant(&mut self, peer: ServerId, position: u64) -> bool {
        let now = Instant::now();
        self.expire(now);
        let is_granted = !self.open.contains_key(&position)
            && self.barred.get(&peer).is_none()
            && self.granted_to.get(&peer).is_none_or(|count| *count < PEER_OPEN_MAX)
            && self.granted.len() < OPEN_MAX;
        if is_granted {
            self.open.insert(position, (peer, now));
            self.granted.push_back((now, peer, position));
            *self.granted_to.entry(peer).or_default() += 1;
        }
        is_granted
    }

    /// Notes that the block at `position` has arrived.
    pub fn settle(&mut self, position: u64) {
        self.open.remove(&position);
    }

    fn expire(&mut self, now: Instant) {
        while let Some((at, peer, position)) =
            self.granted.pop_front_if(|(at, ..)| *at + LEAVE_FOR <= now)
        {
            let count = self.granted_to.remove(&peer).unwrap_or(1) - 1;
            self.granted_to.extend((count > 0).then_some((peer, count)));
            if self.open.get(&position) == Some(&(peer, at)) {
                self.open.remove(&position);
                self.barred.insert(peer, ());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_has_a_share_of_the_write_backs_and_loses_it_by_not_sending() {
        let [idle, honest] = [1, 2].map(|id| ServerId(PublicKey([id; 32])));
        let mut write_backs = WriteBacks::new();
        assert_eq!((0..1000).filter(|at| write_backs.grant(idle, *at)).count(), PEER_OPEN_MAX);
        assert!(!write_backs.grant(honest, 0) && write_backs.grant(honest, 999));
        write_backs.settle(999);
        advance(LEAVE_FOR).await;
        assert!(!write_backs.grant(idle, 0) && write_backs.grant(honest, 0));
    }
}
