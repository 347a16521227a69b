//! Who has leave to write a missing block back (R13).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use shelf_net::identity::ServerId;
use tokio::time::Instant;

use crate::expiring::Expiring;

/// How long a sender has to deliver a block that it claimed.
const CLAIM_FOR: Duration = Duration::from_secs(8);
/// A peer that did not deliver gets no claim for this long, so it cannot keep others from sending.
const BARRED_FOR: Duration = Duration::from_secs(600);
const PEER_CLAIMS_MAX: usize = 64;
const CLAIMS_MAX: usize = 16_384;

/// The open claims at one holder.
pub struct Claims {
    open: BTreeMap<u64, (ServerId, Instant)>,
    /// Every claim of the last [`CLAIM_FOR`], oldest first.
    granted: VecDeque<(Instant, ServerId, u64)>,
    granted_to: BTreeMap<ServerId, usize>,
    barred: Expiring<ServerId, ()>,
}

impl Claims {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            granted: VecDeque::new(),
            granted_to: BTreeMap::new(),
            barred: Expiring::new(CLAIMS_MAX, BARRED_FOR),
        }
    }

    /// Whether `peer` is the one to send the block at `position`.
    pub fn grant(&mut self, peer: ServerId, position: u64) -> bool {
        let now = Instant::now();
        self.expire(now);
        let is_granted = !self.open.contains_key(&position)
            && self.barred.get(&peer).is_none()
            && self.granted_to.get(&peer).is_none_or(|count| *count < PEER_CLAIMS_MAX)
            && self.granted.len() < CLAIMS_MAX;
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
            self.granted.pop_front_if(|(at, ..)| *at + CLAIM_FOR <= now)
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
    async fn a_peer_has_a_share_of_the_claims_and_loses_it_by_not_sending() {
        let [idle, honest] = [1, 2].map(|id| ServerId(PublicKey([id; 32])));
        let mut claims = Claims::new();
        assert_eq!((0..1000).filter(|at| claims.grant(idle, *at)).count(), PEER_CLAIMS_MAX);
        assert!(!claims.grant(honest, 0) && claims.grant(honest, 999));
        claims.settle(999);
        advance(CLAIM_FOR).await;
        assert!(!claims.grant(idle, 0) && claims.grant(honest, 0));
    }
}
