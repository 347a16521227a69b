//! A middle's memory for the parcels of uploads under way. None reaches the disk.
//!
//! Anyone with a pass can leave parcels and ask which are left. If each new parcel pushed one out,
//! that would be a live count of everyone's uploads, in which a guard could find its client's.
//! So the oldest go in lumps of a random size, at a random count or time.

use std::{future::ready, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::Rng;
use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::Refusal,
    parcel::{KEPT_FOR, PARCEL_BYTES_MAX, Parcel, ParcelId},
    permit::{Action, Permit},
    receipt::Receipt,
    rpc::{Call, Router},
};
use tokio::time::Instant;

use crate::{expiring::Expiring, node::Node};

/// 17 MB at most. The oldest make way, and their clients send them again.
const PARCELS_MAX: usize = 4096;
/// How many parcels a cull leaves.
const CULLED_TO: Range<usize> = PARCELS_MAX / 4..PARCELS_MAX / 2;
/// A depot with more than it always keeps is culled within this time, even if no parcel comes.
const CULL_WITHIN: Duration = Duration::from_secs(120);

/// Keeps a parcel for a while.
#[derive(Serialize, Deserialize)]
pub struct KeepParcel {
    pub parcel: Parcel,
    pub permit: Permit,
}

/// The bytes of a parcel. It stays, since the store that needs it may have to be repeated.
#[derive(Serialize, Deserialize)]
pub struct GetParcel(pub ParcelId);

impl Call for KeepParcel {
    const KIND: u8 = 70;
    type Reply = Result<Receipt, Refusal>;
}

impl Call for GetParcel {
    const KIND: u8 = 71;
    type Reply = Option<Bytes>;
}

struct Depot {
    node: Arc<Node>,
    parcels: Mutex<Parcels>,
}

struct Parcels {
    kept: Expiring<ParcelId, Bytes>,
    /// The next cull comes at this time or this count, whichever is first.
    cull: Option<(Instant, usize)>,
}

/// Answers the calls about parcels.
pub fn route(node: Arc<Node>, router: &mut Router) {
    let depot = Arc::new(Depot { node, parcels: Mutex::new(Parcels::new()) });
    let own = depot.clone();
    router.route::<KeepParcel>(move |_, call| ready(own.keep(call)));
    router.route::<GetParcel>(move |_, GetParcel(id)| ready(depot.parcels().get(&id).cloned()));
}

impl Depot {
    fn keep(&self, KeepParcel { parcel, permit }: KeepParcel) -> Result<Receipt, Refusal> {
        let Node { directory, host, identity, .. } = &*self.node;
        permit.check(&directory.current(), host.unix_time(), Action::Deposit(&parcel.id))?;
        let mut parcels = self.parcels();
        // The courier that brought a parcel knows its id, and must not be able to replace it.
        let is_taken = parcels.get(&parcel.id).is_some_and(|kept| *kept != parcel.bytes);
        if is_taken || parcel.bytes.len() > PARCEL_BYTES_MAX {
            return Err(Refusal::Malformed);
        }
        parcels.insert(parcel.id, parcel.bytes.clone());
        drop(parcels);
        Ok(parcel.receipt(identity))
    }

    fn parcels(&self) -> MappedMutexGuard<'_, Expiring<ParcelId, Bytes>> {
        MutexGuard::map(self.parcels.lock(), |it| it.culled(|| self.node.host.rng()))
    }
}

impl Parcels {
    fn new() -> Self {
        Self { kept: Expiring::new(PARCELS_MAX, KEPT_FOR), cull: None }
    }

    /// The parcels, after the cull that is due.
    fn culled<R: Rng>(&mut self, rng: impl FnOnce() -> R) -> &mut Expiring<ParcelId, Bytes> {
        let (count, now) = (self.kept.count(), Instant::now());
        if count > CULLED_TO.start {
            let mut rng = rng();
            if self.cull.take_if(|(at, limit)| *at <= now || *limit <= count).is_some() {
                self.kept.truncate(rng.random_range(CULLED_TO));
            }
            self.cull.get_or_insert_with(|| {
                let wait = rng.random_range(Duration::ZERO..CULL_WITHIN);
                (now + wait, rng.random_range(CULLED_TO.end..PARCELS_MAX))
            });
        }
        &mut self.kept
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use shelf_net::parcel::Shipment;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn what_is_left_of_a_flood_does_not_count_the_parcels_that_come_after_it() {
        let (mut parcels, mut rng) = (Parcels::new(), StdRng::seed_from_u64(1));
        let id = |number| Shipment::new([0; 32], 0).id(number);
        let mut culls = Vec::new();
        for number in 0..50_000 {
            let before = parcels.kept.count();
            let kept = parcels.culled(|| &mut rng);
            culls.extend((kept.count() < before).then_some(before));
            assert!(kept.count() < PARCELS_MAX);
            kept.insert(id(number), Bytes::new());
            let oldest_safe = number.saturating_sub(CULLED_TO.start as u16 - 1);
            assert!(kept.get(&id(oldest_safe)).is_some());
        }
        // They are rare, and no count tells that the next one is near.
        assert!(culls.len() < 50 && culls.windows(2).all(|it| it[0] != it[1]), "{culls:?}");

        let before = parcels.kept.count();
        for _ in 0..10 {
            sleep(CULL_WITHIN).await;
            parcels.culled(|| &mut rng);
        }
        assert!(parcels.kept.count() < before, "a cull shows that a parcel has come");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "K52:")]
    async fn known_bug_k52_a_flood_of_parcels_does_not_push_out_an_upload_under_way() {
        let (mut parcels, mut rng) = (Parcels::new(), StdRng::seed_from_u64(1));
        let id = |secret, number| Shipment::new([secret; 32], 0).id(number);
        parcels.culled(|| &mut rng).insert(id(0, 0), Bytes::new());
        for number in 0..PARCELS_MAX as u16 {
            parcels.culled(|| &mut rng).insert(id(1, number), Bytes::new());
        }
        assert!(parcels.kept.get(&id(0, 0)).is_some(), "K52: another upload's parcel is gone");
    }
}
