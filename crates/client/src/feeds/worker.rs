//! Fetches ahead. A short-lived circuit serves one feed, so no courier sees two follows together
//! (R20). Only the front page, which marks nobody, uses a long-lived one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::feed::{Address, Link, PAGE_BYTES_MAX, Page};
use shelf_net::notices::FeedErrand;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Shared, ask,
    library::{Circuit, Task},
};
use crate::{
    Client,
    carrier::{CircuitHandle, Flow},
};

/// How often to look for new circuits while something is followed.
const CIRCUIT_CHECK: Duration = Duration::from_millis(250);
/// How often a circuit with nothing to do looks for a task whose time has come.
const TASK_CHECK: Duration = Duration::from_secs(1);
/// In the last quarter or so of its life, an unused circuit takes tasks that can wait.
const LAST_CALL: u32 = 4;

/// The feed of each running short-lived circuit that has one.
type Owners = Mutex<BTreeMap<u64, Address>>;

struct Worker<'a> {
    shared: &'a Shared,
    owners: &'a Owners,
    handle: CircuitHandle,
    circuit: Circuit,
    is_long_lived: bool,
    last_call: Instant,
}

/// Runs a worker on every circuit, and follows the front page that the roster names.
pub(super) async fn supervise(shared: Arc<Shared>) {
    let (carrier, owners) = (shared.client.carrier(), Owners::default());
    let (mut workers, mut serials) = (FuturesUnordered::new(), Vec::new());
    let (mut changes, mut generation) = (shared.changes.subscribe(), None);
    loop {
        let directory = carrier.directory();
        if generation.replace(directory.generation()) != generation {
            let named = directory.current().front_page().and_then(|bytes| bytes.try_into().ok());
            shared
                .change(|library| library.set_front_page(named.as_ref().map(Address::from_bytes)));
        }
        let is_idle = shared.library.lock().feeds.is_empty();
        let short = carrier.short_lived().into_iter().map(|handle| (handle, false));
        let long = carrier.long_lived().into_iter().take(1).map(|handle| (handle, true));
        for (handle, is_long_lived) in short.chain(long).filter(|_| !is_idle) {
            if !serials.contains(&handle.serial()) {
                serials.push(handle.serial());
                workers.push(Worker::new(&shared, &owners, handle, is_long_lived).run());
            }
        }
        tokio::select! {
            biased;
            Some(ended) = workers.next() => {
                serials.retain(|serial| *serial != ended);
                owners.lock().remove(&ended);
            }
            _ = directory.changed(generation.unwrap_or_default()) => {}
            _ = changes.changed(), if is_idle => {}
            () = sleep(CIRCUIT_CHECK), if !is_idle => {}
        }
    }
}

impl<'a> Worker<'a> {
    fn new(
        shared: &'a Shared,
        owners: &'a Owners,
        handle: CircuitHandle,
        is_long_lived: bool,
    ) -> Self {
        let circuit = Circuit { serial: handle.serial(), courier: handle.courier() };
        let life = handle.retire_at().saturating_duration_since(Instant::now());
        let last_call = handle.retire_at() - life / LAST_CALL;
        Self { shared, owners, handle, circuit, is_long_lived, last_call }
    }

    /// Works until the circuit ends, and returns its serial.
    async fn run(self) -> u64 {
        let mut changes = self.shared.changes.subscribe();
        while self.handle.is_running() {
            changes.mark_unchanged();
            let Some(chosen) = self.choose() else {
                let _ = timeout(TASK_CHECK, changes.changed()).await;
                continue;
            };
            // A newer story, or an unfollow, ends the task. What has arrived of it is kept.
            let overtaken = async {
                while changes.changed().await.is_ok() && self.choose().as_ref() == Some(&chosen) {}
            };
            tokio::select! {
                biased;
                () = self.perform(&chosen.0, &chosen.1) => {}
                () = overtaken => {}
            }
        }
        self.circuit.serial
    }

    /// The next task. The first one gives the circuit its feed.
    fn choose(&self) -> Option<(Address, Task)> {
        let (library, mut owners) = (self.shared.library.lock(), self.owners.lock());
        let own = match self.is_long_lived {
            true => Some(library.front_page.as_ref()?),
            false => owners.get(&self.circuit.serial),
        };
        if let Some(address) = own {
            let (_, task) = library.next_task(library.feeds.get(address)?, self.circuit)?;
            return Some((address.clone(), task));
        }
        let is_last_call = Instant::now() >= self.last_call;
        let free =
            library.feeds.values().filter(|feed| !owners.values().any(|it| *it == feed.address));
        // The long-lived circuit's courier may withhold the front page, so others can take it too.
        let tasks = free.filter_map(|feed| {
            let (urgency, task) = library.next_task(feed, self.circuit)?;
            let can_wait = urgency.can_wait() || library.is_front_page(&feed.address);
            (is_last_call || !can_wait).then_some(((can_wait, urgency), feed, task))
        });
        let (_, feed, task) = tasks.min_by_key(|(urgency, ..)| *urgency)?;
        owners.insert(self.circuit.serial, feed.address.clone());
        Some((feed.address.clone(), task))
    }

    async fn perform(&self, address: &Address, task: &Task) {
        let (shared, client) = (self.shared, &self.shared.client);
        let flow = client.carrier().flow_on(&self.handle);
        let done = match task {
            Task::Lookup => ask(&flow, FeedErrand::Lookup(address.id()))
                .await
                .map(|found| shared.change(|it| it.looked_up(address, self.circuit, found))),
            Task::Page { link, key } => read_page(client, link, key, flow)
                .await
                .map(|page| shared.change(|library| library.page_read(address, link, page))),
            Task::Story { place, key, size } => {
                let held = client.prefetched(key, address);
                shared.library.lock().hold(address, *place, held.clone());
                client.prefetch(key, held, *size, flow).await.ok().map(|()| shared.change(|_| ()))
            }
        };
        // The end of a circuit says nothing about the file.
        if done.is_none() && self.handle.is_running() {
            shared.change(|library| library.failed(address, self.circuit, task));
        }
    }
}

/// One try at the copy `key` of the page that `link` names.
pub(super) async fn read_page(
    client: &Client,
    link: &Link,
    key: &shelf_format::FileKey,
    flow: Flow,
) -> Option<Page> {
    Page::decode(&client.fetch_on(key, PAGE_BYTES_MAX as u64, flow).await.ok()?, link).ok()
}
