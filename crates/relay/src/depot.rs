//! A middle's memory for the parcels of uploads under way. None reaches the disk.
//!
//! Anyone with a pass can leave parcels and ask which are left. If each new parcel pushed one out,
//! that would be a live count of everyone's uploads, in which a guard could find its client's.
//! So the oldest go in lumps of a random size, at a random level or time.
//!
//! A depot that restarts has forgotten its parcels, and asks the others to send them again.

use std::{future::ready, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::Refusal,
    host::Pool,
    identity::ServerId,
    parcel::{COPIES, KEPT_FOR, PARCEL_BYTES_MAX, Parcel, ParcelId},
    permit::{Action, Permit},
    receipt::Receipt,
    roster::House,
    rpc::{Call, Router},
};
use shelf_node::{Node, expiring::Expiring};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

/// The oldest make way, and their clients send them again.
const BYTES_MAX: usize = 4096 * weight(PARCEL_BYTES_MAX);
/// How much a cull leaves.
const CULLED_TO: Range<usize> = BYTES_MAX / 4..BYTES_MAX / 2;
/// A depot with more than it always keeps is culled within this time, even if no parcel comes.
const CULL_WITHIN: Duration = Duration::from_secs(120);
/// By then a server that has just started answers calls, and has caught up with the roster.
const REFILL_AFTER: Duration = Duration::from_secs(5);
/// Among more middles than this, all three depots of a parcel seldom restart during its upload.
const REFILLERS_MAX: usize = 48;
/// A middle is refilled once in this time at most.
const REFILL_EVERY: Duration = Duration::from_secs(20);
const CALL_MAX: Duration = Duration::from_secs(3);

/// Keeps a parcel for a while.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeepParcel {
    pub parcel: Parcel,
    pub permit: Permit,
}

/// The bytes of a parcel. It stays, since the store that needs it may have to be repeated.
#[derive(Serialize, Deserialize)]
pub struct GetParcel(pub ParcelId);

/// Asks to be sent the parcels of which the caller is one of the first depots.
#[derive(Serialize, Deserialize)]
pub struct Refill;

impl Call for KeepParcel {
    const KIND: u8 = 70;
    type Reply = Result<Receipt, Refusal>;
}

impl Call for GetParcel {
    const KIND: u8 = 71;
    type Reply = Option<Bytes>;
}

impl Call for Refill {
    const KIND: u8 = 74;
    type Reply = ();
}

struct Depot {
    node: Arc<Node>,
    parcels: Mutex<Parcels<KeepParcel>>,
}

struct Parcels<V> {
    /// Each with its [`weight`].
    kept: Expiring<ParcelId, (V, usize)>,
    /// The sum of those. Until the next cull it includes any that have expired.
    bytes: usize,
    /// The next cull comes at this time or this sum, whichever is first.
    cull: Option<(Instant, usize)>,
}

/// The memory that a parcel takes. A flood of tiny ones must cost its sender as much as large ones.
const fn weight(bytes: usize) -> usize {
    bytes + 256
}

/// Answers the calls about parcels. A server that `is_new` has had none, and asks for none.
pub fn route(node: Arc<Node>, is_new: bool, router: &mut Router) {
    let depot = Arc::new(Depot { node, parcels: Mutex::new(Parcels::new()) });
    let own = depot.clone();
    router.route::<KeepParcel>(move |_, call| ready(own.keep(call)));
    let own = depot.clone();
    router.route::<GetParcel>(move |_, GetParcel(id)| {
        ready(own.parcels().get(&id).map(|it| it.parcel.bytes.clone()))
    });
    let (askers, queue) = mpsc::channel(REFILLERS_MAX);
    router.route::<Refill>(move |peer, Refill| {
        let _ = askers.try_send(peer);
        ready(())
    });
    let host = depot.node.host.clone();
    if !is_new {
        host.spawn(Pool::Work, ask_for_refill(depot.node.clone()));
    }
    host.spawn(Pool::Work, depot.serve_refills(queue));
}

async fn ask_for_refill(node: Arc<Node>) {
    sleep(REFILL_AFTER).await;
    let (roster, peers) = (node.directory.current(), node.peers.background());
    if roster.admitted(&node.id).is_some_and(|it| it.house == House::Middle) {
        let middles = roster.house(House::Middle);
        let asked = Vec::from_iter(middles.choose_multiple(&mut node.host.rng(), REFILLERS_MAX));
        for middle in asked.into_iter().filter(|it| it.id() != node.id) {
            let _ = peers.call(&middle.contact, &Refill, CALL_MAX).await;
        }
    }
}

impl Depot {
    fn keep(&self, call: KeepParcel) -> Result<Receipt, Refusal> {
        let (Node { directory, host, identity, .. }, parcel) = (&*self.node, &call.parcel);
        call.permit.check(&directory.current(), host.unix_time(), Action::Deposit(&parcel.id))?;
        let mut parcels = self.parcels();
        // The courier that brought a parcel knows its id, and must not be able to replace it.
        let is_taken = parcels.get(&parcel.id).is_some_and(|it| it.parcel.bytes != parcel.bytes);
        if is_taken || parcel.bytes.len() > PARCEL_BYTES_MAX {
            return Err(Refusal::Malformed);
        }
        parcels.insert(parcel.id, call.clone(), parcel.bytes.len());
        drop(parcels);
        Ok(parcel.receipt(identity))
    }

    /// One parcel at a time, so that asking can take little of the bandwidth.
    async fn serve_refills(self: Arc<Self>, mut askers: mpsc::Receiver<ServerId>) {
        let mut served = Expiring::new(REFILLERS_MAX, REFILL_EVERY);
        while let Some(asker) = askers.recv().await {
            if served.get(&asker).is_none() {
                self.refill(asker).await;
                served.insert(asker, ());
            }
        }
    }

    /// Only the newest are sent, as no depot is sure to keep more.
    async fn refill(&self, asker: ServerId) {
        let (roster, peers) = (self.node.directory.current(), self.node.peers.background());
        let kept = Vec::from_iter(self.parcels().newest(CULLED_TO.start).map(|it| it.0.clone()));
        for call in kept.iter().rev() {
            let depots = call.parcel.id.depots(&roster);
            if let Some(depot) = depots.iter().take(COPIES).find(|it| it.id() == asker)
                && peers.call(&depot.contact, call, CALL_MAX).await.is_err()
            {
                return;
            }
        }
    }

    fn parcels(&self) -> MappedMutexGuard<'_, Parcels<KeepParcel>> {
        MutexGuard::map(self.parcels.lock(), |it| it.culled(|| self.node.host.rng()))
    }
}

impl<V> Parcels<V> {
    fn new() -> Self {
        Self { kept: Expiring::new(usize::MAX, KEPT_FOR), bytes: 0, cull: None }
    }

    fn get(&mut self, id: &ParcelId) -> Option<&V> {
        self.kept.get(id).map(|it| &it.0)
    }

    /// A parcel that is here already must have the same length.
    fn insert(&mut self, id: ParcelId, parcel: V, len: usize) {
        self.bytes += if self.get(&id).is_some() { 0 } else { weight(len) };
        self.kept.insert(id, (parcel, weight(len)));
    }

    /// Those that come to `bytes`, newest first.
    fn newest(&mut self, mut bytes: usize) -> impl Iterator<Item = &(V, usize)> {
        let all = Vec::from_iter(self.kept.oldest_first().map(|(_, it)| &*it));
        all.into_iter()
            .rev()
            .take_while(move |it| bytes.checked_sub(it.1).map(|left| bytes = left).is_some())
    }

    /// The parcels, after the cull that is due.
    fn culled<R: Rng>(&mut self, rng: impl FnOnce() -> R) -> &mut Self {
        if self.bytes > CULLED_TO.start {
            let (mut rng, now) = (rng(), Instant::now());
            if self.cull.take_if(|(at, limit)| *at <= now || *limit <= self.bytes).is_some() {
                let left = Vec::from_iter(self.newest(rng.random_range(CULLED_TO)).map(|it| it.1));
                self.kept.truncate(left.len());
                self.bytes = left.iter().sum();
            }
            self.cull.get_or_insert_with(|| {
                let wait = rng.random_range(Duration::ZERO..CULL_WITHIN);
                (now + wait, rng.random_range(CULLED_TO.end..BYTES_MAX))
            });
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use shelf_net::parcel::Shipment;
    use tokio::time::sleep;

    use super::*;

    const PARCELS_MAX: usize = BYTES_MAX / weight(PARCEL_BYTES_MAX);

    #[tokio::test(start_paused = true)]
    async fn what_is_left_of_a_flood_does_not_count_the_parcels_that_come_after_it() {
        let (mut parcels, mut rng) = (Parcels::new(), StdRng::seed_from_u64(1));
        let id = |number| Shipment::new([0; 32], 0).id(number);
        let mut culls = Vec::new();
        for number in 0..50_000 {
            let before = parcels.kept.count();
            let kept = parcels.culled(|| &mut rng);
            culls.extend((kept.kept.count() < before).then_some(before));
            assert!(kept.kept.count() < PARCELS_MAX);
            kept.insert(id(number), (), PARCEL_BYTES_MAX);
            let oldest_safe = number.saturating_sub(PARCELS_MAX as u16 / 4 - 1);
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

    fn outlasts_a_flood(parcel_bytes: usize) -> bool {
        let (mut parcels, mut rng) = (Parcels::new(), StdRng::seed_from_u64(1));
        let id = |secret, number| Shipment::new([secret; 32], 0).id(number);
        parcels.culled(|| &mut rng).insert(id(0, 0), (), 0);
        for number in 0..PARCELS_MAX as u16 {
            parcels.culled(|| &mut rng).insert(id(1, number), (), parcel_bytes);
        }
        parcels.get(&id(0, 0)).is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn tiny_parcels_take_only_their_own_room() {
        assert!(outlasts_a_flood(0));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "K52:")]
    async fn known_bug_k52_a_flood_of_parcels_does_not_push_out_an_upload_under_way() {
        assert!(outlasts_a_flood(PARCEL_BYTES_MAX), "K52: another upload's parcel is gone");
    }
}
