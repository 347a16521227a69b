//! Hands the blocks that a guard stored under version 0.2, or as a holder, to the holders.
//!
//! The guard does all the calling, at its own pace, so nothing that it sees follows a read or a
//! publish (R10). It removes a block only when three holders have just proved it, and only when no more
//! can be handed over. A kill at any moment therefore costs only the time to ask again.

mod erasing;

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_format::{COLUMNS, CheckedBlock};
use shelf_net::{
    host::Pool,
    identity::ServerId,
    placement::{COPIES, Placement},
    roster::{House, Member},
    rpc::Router,
};
use shelf_node::Node;
use shelf_store::{Store, StoreError};
use tokio::time::{Instant, sleep, sleep_until};

use self::erasing::HandedOver;
use super::{
    Repair,
    calls::{BLOCKS_MAX, Drain, IsDraining, PROOFS_MAX, Prove, proof},
    each,
    machine::{Cap, REPAIR_DEADLINE, back_off},
};
use crate::holder::Holder;

/// Blocks in memory at once.
const BATCH_BLOCKS: usize = 256;
/// After this, a holder that is still silent or busy is passed over.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);
const RETRY_MIN: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A guard's drain. It does nothing on a server of another house, or with an empty store.
pub struct Drainer {
    node: Arc<Node>,
    holder: Arc<Holder>,
    repair: Arc<Repair>,
    store: Arc<Store>,
    cap: Mutex<Cap>,
    started: Mutex<Instant>,
    left: AtomicUsize,
    without_room: AtomicUsize,
    /// Set while the holders take none of the few blocks that are left, or the disk fails.
    is_stalled: AtomicBool,
}

/// How far a guard's drain has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainProgress {
    /// Blocks that three holders have yet to prove.
    pub left: usize,
    /// Those of them that the holders had no room for, at the last try.
    pub without_room: usize,
}

/// Where one holder stands with one block.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Proved,
    /// It lacks the block and has room.
    Wants,
    /// It is busy or silent, and worth waiting for.
    Later,
    /// It has been busy or silent for too long.
    PassedOver,
    /// It has no room.
    Full,
    /// It did not keep the block.
    Refused,
}

/// A block, and what its candidates have said.
type Pending = (CheckedBlock, BTreeMap<ServerId, Standing>);

impl Drainer {
    /// Answers [`IsDraining`], and drains whenever this is a guard with anything to hand over.
    pub fn start(repair: Arc<Repair>, router: &mut Router) -> Arc<Self> {
        let (node, holder) = (repair.node.clone(), repair.holder.clone());
        let store = holder.store().clone();
        let (started, left) = (Instant::now(), store.len().into());
        let cap = Mutex::new(Cap::new(started, node.limits.repair_budget()));
        let (started, (without_room, is_stalled)) = (started.into(), Default::default());
        let drainer = Arc::new(Self {
            node,
            holder,
            repair,
            store,
            cap,
            started,
            left,
            without_room,
            is_stalled,
        });
        let own = drainer.clone();
        // Holders hold some repair back during a drain, so one that has stalled is none.
        let is_draining = move || !own.store.is_empty() && !own.is_stalled.load(Relaxed);
        router.route::<IsDraining>(move |_, _| ready(is_draining()));
        drainer.node.host.spawn(Pool::Work, drainer.clone().run());
        drainer
    }

    /// How far it has come, if this is a guard with blocks.
    pub fn progress(&self) -> Option<DrainProgress> {
        let (left, without_room) = (self.left.load(Relaxed), self.without_room.load(Relaxed));
        let has_blocks = !self.store.is_empty() || self.store.unlisted() > 0;
        (self.is_guard() && has_blocks).then_some(DrainProgress { left, without_room })
    }

    fn is_guard(&self) -> bool {
        self.node.house() == Some(House::Guard)
    }

    async fn run(self: Arc<Self>) {
        let is_holder = || {
            let roster = self.node.directory.current();
            roster.admitted(&self.node.id).is_some_and(|me| me.house != House::Guard)
        };
        loop {
            self.roster_shows(|| self.is_guard() && !self.store.is_empty()).await;
            // Others count on a holder's copies, and drop their own, so earlier proofs are then void.
            tokio::select! {
                biased;
                () = self.roster_shows(is_holder) => {}
                () = self.drain() => self.roster_shows(is_holder).await,
            }
        }
    }

    /// Returns once `holds` does, which is tried at each change of the roster.
    async fn roster_shows(&self, holds: impl Fn() -> bool) {
        let mut generation = self.node.directory.generation();
        while !holds() {
            generation = self.node.directory.changed(generation).await;
        }
    }

    async fn drain(&self) {
        log::info!("this guard still has blocks, and is handing them to the holders");
        let shortest = self.node.directory.network().grace.max(RETRY_MIN);
        let (mut has_failed, mut pause) = (false, shortest / 2);
        loop {
            let error;
            (error, pause) = match self.empty_store().await {
                Ok(true) => break,
                Ok(false) => ("some blocks cannot be read".to_owned(), shortest),
                // The next try reads and proves every block again before it writes.
                Err(error) => (error.to_string(), PATIENCE.min(2 * pause)),
            };
            if !std::mem::replace(&mut has_failed, true) {
                log::error!("ALARM: {error}. This guard keeps its blocks, and tries again");
            }
            self.is_stalled.store(true, Relaxed);
            sleep(pause).await;
            self.blocking(Store::relist_readable).await;
        }
        log::info!("every saved block has three holders, so this guard now stores none");
    }

    /// Says whether it is done, which it is not while slots cannot be read.
    async fn empty_store(&self) -> Result<bool, StoreError> {
        *self.started.lock() = Instant::now();
        self.left.store(self.store.len(), Relaxed);
        self.is_stalled.store(false, Relaxed);
        let mut left = self.blocking(|store| store.positions(..)).await;
        let (grace, mut tries) = (self.node.directory.network().grace, 0);
        loop {
            let before = left.len();
            if self.is_guard() {
                left = self.pass(&left).await;
                if left.is_empty() {
                    left = self.remove_proved().await?;
                }
                if left.is_empty() {
                    if self.store.unlisted() > 0 {
                        return Ok(false);
                    }
                    let outcome = self.blocking(Store::clear).await;
                    self.holder.note_write(&outcome);
                    return outcome.map(|()| true);
                }
            }
            tries = if left.len() < before { 0 } else { tries + 1 };
            // So few third copies could not use up the holders' reserve.
            let is_few = left.len() <= COLUMNS.max(self.store.slots() / 50);
            self.is_stalled.store(tries > 0 && is_few, Relaxed);
            // A pass reads all that is left, so a large store rests for long after one that did nothing.
            let rest = Duration::from_millis(if tries > 0 { left.len() as u64 * 10 } else { 0 });
            sleep(back_off(grace, tries).max(rest.min(REPAIR_DEADLINE))).await;
        }
    }

    /// Removes each block that three holders prove now, and returns all that stay.
    /// Their earlier proofs may be days old, and they may have lost their disks since.
    async fn remove_proved(&self) -> Result<Vec<u64>, StoreError> {
        self.blocking(Store::relist_readable).await;
        let handed_over = self.blocking(|store| store.positions(..)).await;
        for batch in handed_over.chunks(BATCH_BLOCKS).map(<[u64]>::to_vec) {
            let blocks = self.blocking(move |store| read(store, &batch)).await;
            self.erase(self.hand_over(blocks).await.0).await?;
        }
        let left = self.blocking(|store| store.positions(..)).await;
        self.left.store(left.len(), Relaxed);
        Ok(left)
    }

    /// Tries each block once, and returns those that still lack three holders.
    async fn pass(&self, positions: &[u64]) -> Vec<u64> {
        let (mut left, mut without_room) = (Vec::new(), 0);
        for (done, batch) in positions.chunks(BATCH_BLOCKS).enumerate() {
            let batch = batch.to_vec();
            let blocks = self.blocking(move |store| read(store, &batch)).await;
            for (position, lacks_room) in self.hand_over(blocks).await.1 {
                left.push(position);
                without_room += usize::from(lacks_room);
            }
            let untried = positions.len().saturating_sub((done + 1) * BATCH_BLOCKS);
            self.left.store(left.len() + untried, Relaxed);
        }
        if self.without_room.swap(without_room, Relaxed) == 0 && without_room > 0 {
            log::warn!(
                "the holders have no room for {without_room} blocks. This guard keeps its store until room is added"
            );
        }
        left.sort_unstable();
        left.dedup();
        left
    }

    /// Returns the blocks that have three holders. For each other, it says whether room is lacking.
    async fn hand_over(&self, blocks: Vec<CheckedBlock>) -> (Vec<HandedOver>, Vec<(u64, bool)>) {
        let roster = self.node.directory.current();
        let mut pending: Vec<Pending> =
            blocks.into_iter().map(|it| (it, BTreeMap::new())).collect();
        let chosen = |(block, said): &Pending| {
            let placement = Placement::of(roster.ring(), block.address.position());
            placement.choose(|it| {
                !matches!(
                    said.get(&it.id()),
                    Some(Standing::Full | Standing::Refused | Standing::PassedOver)
                )
            })
        };
        loop {
            let mut requests = BTreeMap::<_, (&Member, Vec<_>)>::new();
            for (index, item) in pending.iter().enumerate() {
                for holder in chosen(item) {
                    let standing = item.1.get(&holder.id());
                    if matches!(standing, None | Some(Standing::Wants)) {
                        let request = requests.entry(holder.id()).or_insert((holder, Vec::new()));
                        request.1.push((index, item.0.clone(), standing.is_some()));
                    }
                }
            }
            if requests.is_empty() {
                break;
            }
            for (holder, standings) in
                each(requests.into_values(), |(to, blocks)| self.exchange(to, blocks)).await
            {
                for (index, standing) in standings {
                    pending[index].1.insert(holder, standing);
                }
            }
        }
        let (mut handed_over, mut unfinished) = (Vec::new(), Vec::new());
        for item @ (block, said) in &pending {
            let chosen = chosen(item);
            if chosen.iter().filter(|it| said[&it.id()] == Standing::Proved).count() == COPIES {
                handed_over.push((block.clone(), chosen.into_iter().copied().collect()));
            } else {
                let is_any_full = said.values().any(|it| *it == Standing::Full);
                unfinished.push((block.address.position(), chosen.len() < COPIES && is_any_full));
            }
        }
        (handed_over, unfinished)
    }

    /// Asks one holder to prove as many blocks as fit in a call, after sending those that are marked.
    async fn exchange(
        &self,
        holder: &Member,
        mut items: Vec<(usize, CheckedBlock, bool)>,
    ) -> (ServerId, Vec<(usize, Standing)>) {
        let all: Vec<usize> = items.iter().map(|(index, ..)| *index).collect();
        let mut sent = 0;
        items.retain(|(.., is_sent)| {
            sent += usize::from(*is_sent);
            !is_sent || sent <= BLOCKS_MAX
        });
        items.truncate(PROOFS_MAX);
        let blocks: Vec<_> =
            items.iter().filter(|it| it.2).map(|it| it.1.clone().into_inner()).collect();
        let paid_at = self.cap.lock().take(Instant::now(), blocks.len());
        sleep_until(paid_at).await;
        let (addresses, nonce) =
            (items.iter().map(|it| it.1.address).collect(), self.node.host.random());
        let call = Drain { blocks, prove: Prove { addresses, nonce } };
        let reply = self.node.peers.background().call(&holder.contact, &call, CALL_TIMEOUT).await;
        let is_patient = self.started.lock().elapsed() < PATIENCE;
        let later = if is_patient { Standing::Later } else { Standing::PassedOver };
        let Ok(reply) = reply else {
            return (holder.id(), all.into_iter().map(|it| (it, later)).collect());
        };
        if reply.is_over_budget {
            self.repair.refused.raise();
        }
        let mut proofs = reply.proofs.into_iter();
        let judge = |(index, block, is_sent): (usize, CheckedBlock, bool)| {
            let standing = match proofs.next().flatten() {
                Some(given) if given == proof(&block, &holder.id(), &nonce) => Standing::Proved,
                _ if !reply.has_room => Standing::Full,
                _ if reply.is_busy => later,
                _ if is_sent || reply.is_over_budget => Standing::Refused,
                _ => Standing::Wants,
            };
            (index, standing)
        };
        (holder.id(), items.into_iter().map(judge).collect())
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        self.node.host.blocking(move || work(&store)).await
    }
}

/// The intact blocks at these positions. The store sets aside a slot that cannot be read, and the
/// drain does not end while there is one.
fn read(store: &Store, positions: &[u64]) -> Vec<CheckedBlock> {
    positions.iter().flat_map(|it| store.all_at(*it).unwrap_or_default()).collect()
}
