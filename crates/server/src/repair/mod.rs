//! Keeps three copies of every block, with no key and no reader. `docs/repair.md` has the whole.
//!
//! A holder that has reason to doubt a block's other copies ([`events`], [`sweep`]) surveys the
//! places where they belong ([`rounds`], [`plan`]) and offers the block to one that lacks it. That
//! server queues the offers ([`wants`]) and fetches each block once ([`intake`]).

pub mod calls;
mod events;
mod intake;
mod metrics;
mod pace;
mod plan;
mod rounds;
mod scrub;
mod serve;
mod siblings;
mod surplus;
mod survey;
mod sweep;
mod wants;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use shelf_format::{BLOCK_BYTES, BlockAddress};
use shelf_net::{
    host::Pool,
    identity::ServerId,
    rpc::{Peers, Router},
};
use shelf_store::Store;
use tokio::{sync::Notify, time::Instant};

use self::{
    calls::{Need, Room},
    metrics::Metrics,
    pace::Pace,
    rounds::Agenda,
    siblings::Troubles,
    wants::{BACKLOG_TIME, Wants},
};
use crate::{
    Node,
    courier::Gatherer,
    holder::{DiskState, Holder, Space},
};

/// What a server with no cap is assumed to manage: 300 Mbit/s.
const USUAL_BYTES_PER_SECOND: u64 = 37_500_000;

pub struct Repair {
    node: Arc<Node>,
    holder: Arc<Holder>,
    store: Arc<Store>,
    peers: Peers,
    gatherer: Gatherer,
    metrics: Metrics,

    agenda: Mutex<Agenda>,
    scheduled: Notify,
    wants: Mutex<Wants>,
    offered: Notify,
    intake: Mutex<Pace>,
    /// With the time until which moves must wait for missing copies.
    output: Mutex<(Pace, Instant)>,
    /// Surplus copies that are about to be removed.
    leaving: Mutex<BTreeSet<u64>>,

    troubles: Mutex<Troubles>,
    troubled: Notify,
    /// Blocks that may have no copy: when to ask next, and how often we have.
    doubts: Mutex<BTreeMap<BlockAddress, (Instant, u32)>>,
    doubted: Notify,
    /// Peers that have asked for a refill.
    refilling: Mutex<BTreeSet<ServerId>>,
    refill_heard: Notify,
    needs_refill: Notify,
    roster_changed: Notify,
    rot_found: Notify,
}

impl Repair {
    /// Adds repair's calls and metrics, and starts its tasks, which run as long as the host does.
    pub fn start(
        node: Arc<Node>,
        holder: Arc<Holder>,
        router: &mut Router,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let (rate, peers) = (node.limits.repair_budget(), node.peers.background());
        let expected = rate.unwrap_or(u64::MAX).min(USUAL_BYTES_PER_SECOND);
        let backlog_max = (expected * BACKLOG_TIME.as_secs()).div_ceil(BLOCK_BYTES as u64);
        let repair = Arc::new(Self {
            store: holder.store().clone(),
            gatherer: Gatherer::new(node.clone(), peers.clone()),
            metrics: Metrics::new(registry),
            wants: Mutex::new(Wants::new(backlog_max as usize)),
            intake: Mutex::new(Pace::new(rate)),
            output: Mutex::new((Pace::new(rate), Instant::now())),
            node,
            holder,
            peers,
            agenda: Mutex::default(),
            leaving: Mutex::default(),
            troubles: Mutex::default(),
            doubts: Mutex::default(),
            refilling: Mutex::default(),
            scheduled: Notify::new(),
            offered: Notify::new(),
            troubled: Notify::new(),
            doubted: Notify::new(),
            refill_heard: Notify::new(),
            needs_refill: Notify::new(),
            roster_changed: Notify::new(),
            rot_found: Notify::new(),
        });
        repair.routes(router);
        for task in [
            repair.clone().follow_roster().boxed(),
            repair.clone().follow_refills().boxed(),
            repair.clone().follow_disk(repair.holder.notices()).boxed(),
            repair.clone().announce_refills().boxed(),
            repair.clone().sweep().boxed(),
            repair.clone().hold_rounds().boxed(),
            repair.clone().take_in().boxed(),
            repair.clone().check_siblings().boxed(),
            repair.clone().resolve_doubts().boxed(),
            repair.clone().scrub().boxed(),
        ] {
            repair.node.host.spawn(Pool::Work, task);
        }
        repair
    }

    /// Hands over the blocks of a holder that is retiring. Each is removed once three other servers
    /// have proved that they hold it, so an empty store means that it is safe to switch off.
    pub fn drain(self: &Arc<Self>) {
        let repair = self.clone();
        self.node.host.spawn(Pool::Work, async move {
            repair.blocking(|repair| repair.schedule([0..=u64::MAX], Duration::ZERO)).await;
        });
    }

    /// Blocks that this server has promised to fetch.
    pub fn backlog(&self) -> usize {
        self.wants.lock().len()
    }

    fn room(&self) -> Room {
        if self.refuses_writes() && !self.is_retiring() {
            // Not `Closed`, so that the stand-ins keep trying until the disk is back.
            Room::Crowded
        } else if self.holder.room(Space::Reserve) == 0 {
            Room::Closed
        } else if self.holder.room(Space::Open) == 0 {
            Room::Reserve
        } else if self.wants.lock().is_crowded() {
            Room::Crowded
        } else {
            Room::Open
        }
    }

    fn free_slots(&self, need: Need) -> usize {
        // A disk whose last write failed is tried again with one move, on which nothing depends.
        match (need, self.refuses_writes()) {
            (Need::Move, false) => self.holder.room(Space::Open),
            (Need::Move, true) => self.holder.room(Space::Open).min(1),
            (_, false) => self.holder.room(Space::Reserve),
            (_, true) => 0,
        }
    }

    fn refuses_writes(&self) -> bool {
        self.holder.disk_state() == DiskState::RefusingWrites
    }

    /// Repair neither shows nor sends a block before it is saved.
    fn shows(&self, position: u64) -> bool {
        self.store.contains_at(position) && !self.holder.is_unsaved(position)
    }

    fn is_retiring(&self) -> bool {
        self.holder.is_retiring()
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let repair = self.clone();
        self.node.host.blocking(move || job(&repair)).await
    }
}
