//! Keeps three copies of every saved block, with no key and no reader. `docs/reference/storage.md` describes it.
//!
//! The [`machine`] holds all state and decides what to do and when. This file runs it: one task
//! feeds it events, and carries out its [`jobs`]. [`serve`] answers other servers. The rules for a
//! single block are in [`plan`], and [`budget`] bounds what one operator can have stored unpaid.

mod absent;
pub mod alarm;
mod announcing;
mod budget;
pub mod calls;
pub mod drain;
mod exposure;
mod first_moves;
mod footprint;
mod jobs;
mod left_alone;
mod machine;
mod metrics;
mod plan;
mod rate;
mod recall;
mod returns;
mod serve;
mod shortfall;
mod survey;
mod twins;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rangemap::RangeInclusiveMap;
use shelf_format::BlockAddress;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    rpc::{Call, CallError, Peers, Router},
};
use shelf_node::Node;
pub use shelf_node::calls::repair::Charge;
use shelf_store::{Store, Summary};
use tokio::{
    sync::{Notify, Semaphore, mpsc},
    time::{Instant, sleep_until},
};

use self::{
    absent::{Calls, Outcome, Reports},
    alarm::Alarm,
    announcing::Hearsay,
    budget::Budget,
    calls::{Intake, LIST_MAX, Need, Possession},
    exposure::Exposure,
    first_moves::FirstMoves,
    machine::{Event, Machine, Ranges},
    metrics::Metrics,
    plan::Delay,
    recall::Recall,
    returns::Returns,
    shortfall::Shortfall,
};
pub use self::{
    budget::bucket,
    rate::{block_bytes_max, share_to_send, time_for_repair},
};
use crate::{
    gathering::gather::Gatherer,
    holder::{CopyChange, DiskState, Holder, Space},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy goes only within this time of asking for the oldest of its three proofs (C3).
const ERASED_WITHIN: Duration = Duration::from_secs(2);
/// Peers that one job calls at once.
const FAN_OUT: usize = 32;

/// A holder's part in repair.
pub struct Repair {
    node: Arc<Node>,
    holder: Arc<Holder>,
    store: Arc<Store>,
    peers: Peers,
    gatherer: Gatherer,
    metrics: Metrics,
    machine: Mutex<Machine>,
    /// Wakes the task after someone else has changed the machine.
    changed: Notify,
    /// Repair's own jobs share one blocking thread, and its answers two. The rest are for reads.
    job_thread: Semaphore,
    budget: Mutex<Budget>,
    recall: Recall,
    /// Why a retiring holder's blocks are still here, by the last survey of each range.
    delays: Mutex<RangeInclusiveMap<u64, Delay>>,
    /// Where blocks have found no place among their usual candidates, and are not settled yet.
    cramped: Mutex<Ranges>,
    /// When this server last told another that it has no room for moves.
    said_full_at: Mutex<Option<Instant>>,
    returns: Mutex<Returns>,
    first_moves: Mutex<FirstMoves>,
    shortfall: Mutex<Shortfall>,
    /// At a guard, when each holder said that its disk was emptied. The roster bounds it.
    emptied: Mutex<BTreeMap<ServerId, Instant>>,
    keeper_searches: Mutex<jobs::Ration>,
    exposure: Exposure,
    reports: Reports,
    hearsay: Mutex<Hearsay>,
    calls: Mutex<Calls>,
    refusing: Alarm,
    refused: Alarm,
    lone_copy: Alarm,
}

impl Repair {
    /// Adds repair's calls and metrics, and starts its task, which runs as long as the host does.
    pub fn start(
        node: Arc<Node>,
        holder: Arc<Holder>,
        router: &mut Router,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let (directory, peers) = (&node.directory, node.peers.background());
        let (generation, roster, grace) =
            (directory.generation(), directory.current(), directory.network().grace);
        let rate = node.limits.repair_budget();
        let repair = Arc::new(Self {
            machine: Mutex::new(Machine::new(
                Instant::now(),
                node.id,
                roster,
                grace,
                rate,
                node.host.rng(),
            )),
            store: holder.store().clone(),
            gatherer: Gatherer::new(node.clone(), peers.clone()),
            metrics: Metrics::new(registry),
            changed: Notify::new(),
            job_thread: Semaphore::new(1),
            budget: Mutex::default(),
            recall: Recall::default(),
            delays: Mutex::default(),
            cramped: Mutex::default(),
            said_full_at: Mutex::default(),
            returns: Mutex::new(Returns::new()),
            first_moves: Mutex::default(),
            shortfall: Mutex::default(),
            emptied: Mutex::default(),
            keeper_searches: Mutex::default(),
            exposure: Exposure::new(&directory.current()),
            reports: Reports::default(),
            hearsay: Mutex::default(),
            calls: Mutex::default(),
            refusing: Alarm::start(&node, registry, alarm::REFUSING),
            refused: Alarm::start(&node, registry, alarm::REFUSED),
            lone_copy: Alarm::start(&node, registry, alarm::LONE_COPY),
            node,
            holder,
            peers,
        });
        serve::add_routes(&repair, router);
        repair.route_missing(router);
        repair.route_reported(router);
        repair.node.host.spawn(Pool::Work, repair.clone().recall_charges());
        repair.node.host.spawn(Pool::Work, repair.clone().follow_reports());
        repair.node.host.spawn(Pool::Work, repair.clone().follow_the_port());
        repair.node.host.spawn(Pool::Work, repair.clone().hand_over_all());
        repair.node.host.spawn(Pool::Work, repair.clone().run(generation, repair.holder.changes()));
        repair
    }

    /// Whether this server is fetching blocks, or sending missing ones.
    pub fn is_busy(&self) -> bool {
        let machine = self.machine.lock();
        machine.queue.len() > 0 || machine.send_cap.busy_until() > Instant::now()
    }

    /// Why a retiring holder still has blocks, in words.
    pub fn delays(&self) -> Vec<String> {
        let delays = self.delays.lock().clone().into_iter();
        let mut delays = Vec::from_iter(delays.filter(|it| self.has_any(&it.0)).map(|it| it.1));
        delays.sort_unstable_by(|a, b| b.cmp(a));
        delays.dedup_by_key(|it| std::mem::discriminant(it));
        delays.iter().map(Delay::to_string).collect()
    }

    /// Once the holder retires, each block is removed when three other servers have proved it.
    async fn hand_over_all(self: Arc<Self>) {
        self.node.retirement.begun().await;
        self.handle(Event::Check([0..=u64::MAX].into()));
    }

    async fn run(self: Arc<Self>, mut generation: u64, mut inbox: mpsc::Receiver<CopyChange>) {
        let (mut jobs, mut changes) = (FuturesUnordered::new(), Vec::new());
        loop {
            let wake_at = {
                let (now, mut machine) = (Instant::now(), self.machine.lock());
                for change in changes.drain(..) {
                    let event = match change {
                        CopyChange::Saved { position } => Event::Saved(position),
                        CopyChange::Restored { address } => Event::Restored(address),
                        CopyChange::Lost { position } => Event::Damaged(position),
                        CopyChange::Relisted => Event::Check([0..=u64::MAX].into()),
                    };
                    machine.handle(now, event);
                }
                while let Some(job) = machine.poll(now) {
                    jobs.push(self.carry_out(job).boxed());
                }
                self.metrics.backlog.set(machine.queue.len() as i64);
                self.metrics.unsettled.set(machine.unsettled() as i64);
                machine.wake_at(now)
            };
            let event = tokio::select! {
                biased;
                next = self.node.directory.changed(generation) => {
                    generation = next;
                    Event::RosterChanged(self.roster())
                }
                Some(event) = jobs.next() => event,
                1.. = inbox.recv_many(&mut changes, LIST_MAX) => continue,
                () = self.changed.notified() => continue,
                () = sleep_until(wake_at.unwrap_or_else(Instant::now)), if wake_at.is_some() => continue,
            };
            self.machine.lock().handle(Instant::now(), event);
        }
    }

    fn handle(&self, event: Event) {
        self.machine.lock().handle(Instant::now(), event);
        self.changed.notify_one();
    }

    /// Runs disk work or a long computation of one of repair's own jobs.
    async fn work<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (_thread, repair) = (self.job_thread.acquire().await, self.clone());
        self.node.host.blocking(move || work(&repair)).await
    }

    /// The addresses of the blocks that are here at `positions`.
    async fn addresses(self: &Arc<Self>, positions: Vec<u64>) -> Vec<BlockAddress> {
        let read = |repair: &Self| {
            positions.into_iter().filter_map(|it| repair.store.address_at(it).ok()?).collect()
        };
        self.work(read).await
    }

    async fn call<C: Call>(&self, peer: ServerId, call: &C) -> Option<C::Reply> {
        self.metrics.calls.inc();
        self.call_within(peer, call, CALL_TIMEOUT).await.ok()
    }

    async fn call_within<C: Call>(
        &self,
        peer: ServerId,
        call: &C,
        limit: Duration,
    ) -> Result<C::Reply, CallError> {
        let contact = self.node.directory.current().admitted(&peer).map(|it| it.contact);
        let reply = self.peers.call(&contact.ok_or(CallError::Unreachable)?, call, limit).await;
        let outcome = match reply {
            Err(CallError::OtherVersion) => Outcome::OtherVersion,
            // One with a slow disk still answers pings.
            Err(_) if self.peers.is_suspect(&peer) => Outcome::Silent,
            _ => Outcome::Answered,
        };
        self.calls.lock().note(Instant::now(), peer, outcome);
        reply
    }

    /// Whether a saved copy is here. Repair neither counts nor sends any other (R17).
    fn has_saved(&self, position: u64) -> bool {
        self.store.contains_at(position) && !self.holder.is_unsaved(position)
    }

    /// Whether any block, saved or not, lies in `range`.
    fn has_any(&self, range: &RangeInclusive<u64>) -> bool {
        !self.store.positions_after(range.clone(), 1).is_empty()
    }

    /// What others may count on in `range`. For a retiring server, that is nothing.
    fn summary(&self, range: &RangeInclusive<u64>) -> Summary {
        if self.holder.is_retiring() {
            return Summary::default();
        }
        self.store.summary(range).without(Summary::of(self.holder.unsaved_in(range.clone())))
    }

    /// What others may count on for each block.
    fn possessions(&self, positions: &[u64]) -> Vec<Possession> {
        let is_staying = !self.holder.is_retiring();
        let saved: Vec<_> = positions.iter().map(|it| is_staying && self.has_saved(*it)).collect();
        let machine = self.machine.lock();
        let possession = |(position, is_saved): (&u64, bool)| match is_saved {
            true if !machine.leaving.contains(position) => Possession::Holds,
            false if machine.queue.awaits(*position) => Possession::Awaits,
            _ => Possession::Lacks,
        };
        positions.iter().zip(saved).map(possession).collect()
    }

    fn room(&self) -> Intake {
        if self.refuses_writes() && !self.holder.is_retiring() {
            // Not `Closed`, so that the fallbacks keep trying until the disk is back.
            Intake::Crowded
        } else if self.holder.room(Space::Reserve) == 0 {
            Intake::Closed
        } else if self.holder.room(Space::Open) == 0 {
            Intake::Reserve
        } else if self.machine.lock().queue.is_crowded(Instant::now()) {
            Intake::Crowded
        } else {
            Intake::Open
        }
    }

    /// [`Self::room`], for another server to act on.
    fn tell_room(&self) -> Intake {
        let room = self.room();
        if room >= Intake::Reserve {
            *self.said_full_at.lock() = Some(Instant::now());
        }
        room
    }

    fn space_for(&self, need: Need) -> Space {
        if self.machine.lock().may_use_reserve(need) { Space::Reserve } else { Space::Open }
    }

    fn refuses_writes(&self) -> bool {
        matches!(self.holder.disk_state(), DiskState::RefusingWrites | DiskState::NotAnswering)
    }
}

/// Runs a call for each item, a few at a time. The results come in no particular order.
async fn each<T, F: Future>(
    items: impl IntoIterator<Item = T>,
    call: impl FnMut(T) -> F,
) -> Vec<F::Output> {
    let calls: Vec<F> = items.into_iter().map(call).collect();
    stream::iter(calls).buffer_unordered(FAN_OUT).collect().await
}
