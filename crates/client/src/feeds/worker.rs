//! Fetches ahead. A short-lived circuit serves one feed, so no courier sees two follows together
//! (R20). Only the front page, which marks nobody, uses the circuits that other things share.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use shelf_format::{feed::Address, stack};
use shelf_net::{
    lane::{Direction, Lane},
    notices::FeedErrand,
    time::{Instant, sleep, timeout},
};

use super::{
    Shared, call,
    copies::Reply,
    couriers::{Choice, Couriers},
    library::Library,
    tasks::{Circuit, Request, Task, Urgency},
};
use crate::carrier::{Cargo, Carrier, CircuitHandle, Flow, Route};

/// How often to look for new circuits, and for tasks whose time has come.
const CHECK: Duration = Duration::from_millis(250);
/// The same during a visit, whose circuits live for seconds.
const VISIT_CHECK: Duration = Duration::from_millis(40);
/// In the last quarter or so of its life, an unused circuit takes tasks that can wait.
const LAST_CALL: u32 = 4;
/// Smaller slices would need more requests than the uplink carries.
const SLICE_BYTES_MIN: usize = 4096;
/// What a request counts for at least, which bounds how many are on their way.
const REQUEST_BYTES_MIN: usize = 1024;
/// A circuit that brings this much in a round trip has room for a feed's news in half of its life.
const ROOMY_BYTES: usize = 128 * 1024;
/// A feed gets a further circuit only if those that it has need more round trips than this.
const ALONE_ROUND_TRIPS: u32 = 2;
/// A circuit that answers nothing for this many round trips leaves its feed to others as long.
const STALL_ROUND_TRIPS: u32 = 12;

/// A circuit, and the feed that it serves.
struct Worker {
    handle: CircuitHandle,
    circuit: Circuit,
    /// For lookups, recent pages and short news, which do not wait for padding (R19).
    prompt_flow: Flow,
    flow: Flow,
    lane: Lane,
    is_shared: bool,
    /// Set by its first task, for the rest of its life.
    feed: Option<Address>,
    last_call: Instant,
    asked_bytes: usize,
    rests_until: Instant,
}

/// A request that has ended. With no reply, the circuit has stalled.
struct Done {
    circuit: Circuit,
    address: Address,
    request: Request,
    reply: Option<Reply>,
}

type Requests = FuturesUnordered<BoxFuture<'static, Done>>;

/// Keeps every circuit busy, and follows the front page that the roster names.
pub(super) async fn supervise(shared: Arc<Shared>) {
    let (carrier, directory) = (shared.client.carrier(), shared.client.carrier().directory());
    let (mut workers, mut requests) = (Vec::new(), Requests::new());
    let (mut changes, mut generation) = (shared.changes.subscribe(), None);
    let mut couriers = Couriers::default();
    loop {
        if generation.replace(directory.generation()) != generation {
            shared.change(Library::update_front_page);
        }
        let is_fast = renew(&mut workers, carrier);
        couriers.update(carrier, Instant::now());
        changes.mark_unchanged();
        let is_idle = shared.library.lock().feeds.is_empty();
        if assign(&mut workers, &mut couriers, &mut shared.library.lock(), &requests) {
            shared.changes.send_modify(|count| *count += 1);
        }
        tokio::select! {
            biased;
            Some(done) = requests.next() => finish(&shared, &mut workers, done),
            _ = directory.changed(generation.unwrap_or_default()) => {}
            _ = changes.changed() => {}
            () = sleep(if is_fast { VISIT_CHECK } else { CHECK }), if !is_idle => {}
        }
    }
}

/// Has one worker for each running circuit. Says whether some are of a visit.
fn renew(workers: &mut Vec<Worker>, carrier: &Carrier) -> bool {
    workers.retain(|worker| worker.handle.is_running());
    let own = [carrier.short_lived(), carrier.visit_circuits()].concat();
    let shared = carrier.long_lived().into_iter().next();
    let own = own.into_iter().map(|handle| (handle, false));
    let shared = shared.into_iter().map(|handle| (handle, true));
    for (handle, is_shared) in own.chain(shared) {
        if workers.iter().all(|worker| worker.circuit.serial != handle.serial()) {
            workers.push(Worker::new(carrier, handle, is_shared));
        }
    }
    carrier.visit().is_some()
}

/// Makes requests until no circuit has both room and a task. Says whether a task ended without one.
fn assign(
    workers: &mut [Worker],
    couriers: &mut Couriers,
    library: &mut Library,
    requests: &Requests,
) -> bool {
    let (now, mut has_changed) = (Instant::now(), false);
    // Circuits that have their feed go first. The most urgent of the rest gets the best circuit.
    workers.sort_by_key(|it| {
        (
            !it.is_shared && it.feed.is_none(),
            Reverse(it.bytes_in(it.life(now).min(it.round_trip() * 4))),
        )
    });
    for at in 0..workers.len() {
        while let Some(bytes_max) = workers[at].room(now)
            && let Some((address, urgency, task)) =
                choose(&workers[at], workers, couriers, library, now)
        {
            let is_prompt = urgency.is_prompt(workers[at].lane);
            if workers[at].handle.cargo() == Some(Cargo::Keys) {
                // A long fetch would otherwise be first on every tail.
                if is_prompt && !has_feed_in_visit(workers) {
                    workers[at].handle.keep_next_for_feed();
                }
                break;
            }
            let worker = &mut workers[at];
            couriers.note(&worker.handle, &address);
            if let Some(feed) = library.feeds.get_mut(&address).filter(|_| worker.feed.is_none()) {
                feed.served_at = Some(now);
            }
            match library.begin(&address, task, worker.circuit, bytes_max) {
                Some(request) => requests.push(worker.send(address, request, is_prompt)),
                None => has_changed = true,
            }
        }
    }
    has_changed
}

fn has_feed_in_visit(workers: &[Worker]) -> bool {
    let mut of_visit = workers.iter().filter(|it| it.handle.is_of_visit());
    of_visit.any(|it| it.feed.is_some() || it.handle.cargo() == Some(Cargo::Feed))
}

/// The next task of the worker's feed, or the most urgent of any feed if it has none yet.
fn choose(
    worker: &Worker,
    all: &[Worker],
    couriers: &Couriers,
    library: &Library,
    now: Instant,
) -> Option<(Address, Urgency, Task)> {
    let own =
        if worker.is_shared { Some(library.front_page.as_ref()?) } else { worker.feed.as_ref() };
    if let Some(address) = own {
        let (urgency, task) = library.feeds.get(address)?.next_task(worker.circuit, now)?;
        return Some((address.clone(), urgency, task));
    }
    if worker.is_ending(now) {
        return None;
    }
    let only = match couriers.choice(&worker.handle, now) {
        Choice::Any => None,
        Choice::Only(address) => Some(address),
        Choice::Nothing => return None,
    };
    // A key may be pasted at any moment, and could not share the tail. So a feed gets only the
    // second half of one, unless that would be too little and the visit's other tail is free.
    let stays_free = worker.handle.is_of_visit()
        && worker.handle.cargo() != Some(Cargo::Feed)
        && worker.life(now) > worker.lane.turn().end / 2
        && (worker.bytes_in(worker.round_trip()) >= ROOMY_BYTES || has_feed_in_visit(all));
    let allowed = library.feeds.values().filter(|feed| only.is_none_or(|it| *it == feed.address));
    let tasks = allowed.filter_map(|feed| {
        let (urgency, task) = feed.next_task(worker.circuit, now)?;
        // A shared circuit's courier may withhold the front page, so others can take it too.
        let can_wait = urgency.can_wait() || library.is_front_page(&feed.address);
        let others = || all.iter().filter(|other| other.feed.as_ref() == Some(&feed.address));
        let is_served = matches!(task, Task::Story(_))
            && others().next().is_some()
            && !feed.has_more_than(
                others().map(|it| it.spare_bytes(now)).sum(),
                worker.circuit,
                now,
            );
        let is_due = !can_wait && !stays_free || now >= worker.last_call;
        (is_due && !is_served).then_some(((can_wait, urgency), feed, task))
    });
    let tasks = Vec::from_iter(tasks);
    let most_urgent = tasks.iter().map(|it| it.0).min()?;
    // Steady circuits are few, so no feed gets two while another waits with news.
    let turns = tasks.into_iter().filter(|&(rank @ (can_wait, urgency), feed, _)| {
        let waited = now.saturating_duration_since(feed.served_at.unwrap_or(library.woke_at));
        rank == most_urgent
            || !can_wait && !worker.handle.is_of_visit() && urgency.earns_turn(waited)
    });
    let ((_, urgency), feed, task) = turns.min_by_key(|(rank, feed, task)| {
        // Equal stories that took turns at a visit's tails could all be unfinished at its end.
        let takes_turns = !worker.handle.is_of_visit() || !matches!(task, Task::Story(_));
        (feed.served_at.filter(|_| takes_turns), *rank)
    })?;
    Some((feed.address.clone(), urgency, task))
}

fn finish(shared: &Shared, workers: &mut [Worker], done: Done) {
    let Done { circuit, address, request, reply } = done;
    if let Some(worker) = workers.iter_mut().find(|it| it.circuit.serial == circuit.serial) {
        worker.asked_bytes -= weight(&request);
        if !matches!(reply, Some(Reply::Answered(_) | Reply::Refused)) {
            worker.rests_until = Instant::now() + worker.round_trip() * STALL_ROUND_TRIPS;
        }
    }
    let reply = reply.unwrap_or(Reply::Lost);
    shared.change(|library| library.settle(&address, request, reply, circuit.courier));
}

impl Worker {
    fn new(carrier: &Carrier, handle: CircuitHandle, is_shared: bool) -> Self {
        let now = Instant::now();
        let mut this = Self {
            circuit: Circuit { serial: handle.serial(), courier: handle.courier() },
            prompt_flow: carrier.prompt_flow_on(&handle),
            flow: carrier.flow_on(&handle),
            lane: handle.lane(),
            handle,
            is_shared,
            feed: None,
            last_call: now,
            asked_bytes: 0,
            rests_until: now,
        };
        let life = this.life(now);
        this.last_call += life.saturating_sub((life / LAST_CALL).max(2 * this.round_trip()));
        this
    }

    /// A generous guess: three hops each way, and a holder.
    fn round_trip(&self) -> Duration {
        self.lane.longer_of(Duration::from_secs(1), 8)
    }

    fn life(&self, now: Instant) -> Duration {
        self.handle.retire_at().saturating_duration_since(now)
    }

    fn bytes_in(&self, span: Duration) -> usize {
        self.lane.circuit_bytes_in(Direction::Down, span)
    }

    /// Whether its end is too near to take a feed. One that is overdue may run on for long.
    fn is_ending(&self, now: Instant) -> bool {
        let (end, margin) = (self.handle.retire_at(), self.round_trip());
        end < now + margin && now < end + margin
    }

    /// How large a slice to ask for now, if any. Slices shrink as the end nears, since the one that
    /// is on its way then may be lost.
    fn room(&self, now: Instant) -> Option<u32> {
        let (life, round_trip) = (self.life(now), self.round_trip());
        let slice = self.bytes_in((life / 4).min(2 * round_trip)).max(SLICE_BYTES_MIN);
        let ahead = (self.bytes_in(round_trip) + slice).min(self.bytes_in(life)).max(1);
        (self.asked_bytes < ahead && now >= self.rests_until).then_some(slice as u32)
    }

    /// What it could soon bring beyond what it has been asked.
    fn spare_bytes(&self, now: Instant) -> u64 {
        let soon = self.life(now).min(self.round_trip() * (1 + ALONE_ROUND_TRIPS));
        let bytes = self.bytes_in(soon.saturating_sub(self.round_trip() / 2));
        if now < self.rests_until { 0 } else { bytes.saturating_sub(self.asked_bytes) as u64 }
    }

    fn send(
        &mut self,
        address: Address,
        request: Request,
        is_prompt: bool,
    ) -> BoxFuture<'static, Done> {
        self.feed = (!self.is_shared).then(|| address.clone());
        self.asked_bytes += weight(&request);
        let (circuit, flow) =
            (self.circuit, if is_prompt { &self.prompt_flow } else { &self.flow }.clone());
        let patience = self.round_trip() * STALL_ROUND_TRIPS;
        async move {
            let reply = timeout(patience, perform(&flow, &address, &request)).await.ok();
            Done { circuit, address, request, reply }
        }
        .boxed()
    }
}

async fn perform(flow: &Flow, address: &Address, request: &Request) -> Reply {
    let Some(slice) = request.slice() else {
        return call(flow, FeedErrand::Lookup(address.id())).await;
    };
    let (column, range) =
        stack::columns(slice.span.bytes.clone()).next().expect("a slice is not empty");
    flow.read(slice.span.stack.stripes(), column, range, Route::Any).await.into()
}

fn weight(request: &Request) -> usize {
    request.slice().map_or(0, |slice| slice.span.bytes.len()).max(REQUEST_BYTES_MIN)
}
