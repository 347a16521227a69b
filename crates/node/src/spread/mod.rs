//! How a [`Set`] that only merges reaches all its replicas. Notices and spent tokens both use it.
//!
//! - A new item is pushed to a few replicas, who push it on.
//! - Two replicas [`compare`] digests, and each takes what it lacks. A replica does so with each new
//!   partner, so with all of them after a start, and with any other replica now and then.
//!   While it has a [`gap`], every replica is a partner.
//! - A server that retires, or has items that it no longer keeps, must [`hand_over`].
//!
//! Nothing here is needed for safety beyond that items arrive: a lost call costs only time.

mod calls;
mod circles;
mod compare;
mod gap;
mod hand_over;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_net::{
    host::Pool,
    identity::{Contact, ServerId},
    roster::{Member, Roster},
    rpc::Router,
};
use tokio::{
    sync::{Notify, Semaphore},
    time::sleep,
};

use self::circles::Circles;
pub use self::hand_over::hand_over_all;
pub use self::{calls::page, compare::pull_pages};
pub use self::{
    calls::{Kept, Page, Pull, Summary, Tell},
    circles::Replicas,
};
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// So many other operators make a starting replica ready, and free a leaving one.
const OPERATORS: usize = 3;
/// Calls that wait for a silent server. Past this, comparing makes up for what is not pushed.
const PUSHES_MAX: usize = 256;

/// A part of a set that is compared as one. See [`Replicas`].
pub type Bucket = u16;
/// The start of a hash of an item, or of a bucket.
pub type Digest = [u8; 8];

/// How items came to this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// They were new to the sender.
    Pushed,
    Compared,
    /// The sender does not keep them any more, and may be a guard.
    HandedOver,
}

/// Items that merge: the order in which they arrive, and repeats, make no difference.
pub trait Set: Sized + Send + Sync + 'static {
    /// The kinds of [`Tell`], [`Summary`] and [`Pull`].
    const KINDS: [u8; 3];
    const REPLICAS: Replicas;
    /// In one call.
    const ITEMS_MAX: usize;
    /// Lets items travel together, and bounds the rate of calls.
    const PUSH_INTERVAL: Duration;
    /// What a retiring server says after the number of items that it has yet to hand over.
    const OWED: &str;
    type Item: Clone + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn spread(&self) -> &Spread<Self>;

    /// If not, this server makes no call, and is not caught up.
    fn is_in_use(&self, _roster: &Roster) -> bool {
        true
    }

    /// Equal on two servers only if their [`Self::items`] are. It must be cheap.
    fn digest(&self, bucket: Bucket) -> Digest;

    fn items(&self, bucket: Bucket) -> Vec<(Digest, Self::Item)>;

    /// What this server must see on others' disks before it leaves.
    fn owed(&self, bucket: Bucket) -> Vec<Self::Item> {
        self.items(bucket).into_iter().map(|(_, item)| item).collect()
    }

    /// Merges items, which may be false, and [pushes](Spread::push) those that are new.
    /// Says whether the sender may now forget them all.
    fn take_in(
        self: &Arc<Self>,
        from: Member,
        items: Vec<Self::Item>,
        arrival: Arrival,
    ) -> impl Future<Output = bool> + Send;
}

/// One server's part in spreading one set.
pub struct Spread<S: Set> {
    pub node: Arc<Node>,
    circles: Mutex<Circles>,
    unsent: Mutex<Vec<(Bucket, S::Item)>>,
    has_unsent: Notify,
}

/// Answers the other replicas, and starts to push, compare and hand over.
pub fn start<S: Set>(set: &Arc<S>, router: &mut Router) {
    let host = &set.spread().node.host;
    calls::routes(set, router);
    host.spawn(Pool::Work, push(set.clone()));
    host.spawn(Pool::Work, circles::follow_roster(set.clone()));
    host.spawn(Pool::Work, compare::with_partners(set.clone()));
    host.spawn(Pool::Work, compare::now_and_then(set.clone()));
    host.spawn(Pool::Work, hand_over::at_retirement(set.clone()));
}

/// The digest of anything's encoding.
pub fn digest(value: &impl Serialize) -> Digest {
    *blake3::hash(&shelf_net::wire::encode(value))
        .as_bytes()
        .first_chunk()
        .expect("a hash is longer")
}

impl<S: Set> Spread<S> {
    pub fn new(node: Arc<Node>) -> Self {
        let circles = Mutex::new(Circles::new(S::REPLICAS));
        Self { node, circles, unsent: Mutex::default(), has_unsent: Notify::new() }
    }

    /// Passes on an item that is new to this server.
    pub fn push(&self, bucket: Bucket, item: S::Item) {
        self.unsent.lock().push((bucket, item));
        self.has_unsent.notify_one();
    }

    /// Whether this server keeps `bucket`, and has since compared it with three other operators
    /// (or all that there are), or has tried for a minute.
    pub fn is_caught_up(&self, bucket: Bucket) -> bool {
        self.circles.lock().is_caught_up(bucket)
    }

    /// Whether it is caught up, and has no [`gap`] either.
    pub fn is_whole(&self, bucket: Bucket) -> bool {
        let mut circles = self.circles.lock();
        circles.is_caught_up(bucket) && !circles.has_gap(bucket)
    }
}

async fn push<S: Set>(set: Arc<S>) {
    let (spread, turns) = (set.spread(), Arc::new(Semaphore::new(PUSHES_MAX)));
    loop {
        spread.has_unsent.notified().await;
        let mut batches = BTreeMap::<ServerId, (Contact, Vec<S::Item>)>::new();
        let unsent = std::mem::take(&mut *spread.unsent.lock());
        for (bucket, item) in unsent {
            for to in spread.circles.lock().neighbours(bucket) {
                batches.entry(to.id).or_insert((to, Vec::new())).1.push(item.clone());
            }
        }
        for (to, items) in batches.into_values() {
            let Ok(turn) = turns.clone().try_acquire_owned() else { break };
            let set = set.clone();
            spread.node.host.spawn(Pool::Work, async move {
                calls::tell(&*set, &to, &items, Arrival::Pushed).await;
                drop(turn);
            });
        }
        sleep(S::PUSH_INTERVAL).await;
    }
}
