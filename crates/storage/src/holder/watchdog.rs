//! Judges the disk by the work that it completes: whether it answers, and whether it keeps new copies.

use std::{
    sync::{
        Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join;
use rand::rngs::StdRng;
use shelf_net::roster::House;
use tokio::time::{Instant, sleep};

use super::Holder;

/// Waits are counted in ticks, so that a process which was frozen does not blame its disk.
const TICK: Duration = Duration::from_secs(1);
/// A disk that takes this long for one call hangs. A slower reader has given up several times.
const HUNG_TICKS: u32 = 30;
const PROBE_PAUSE: Duration = Duration::from_secs(10);
const FAILED_PROBES_MAX: u32 = 3;
/// How many of a period's new copies are read back after the next. If one is lost, all are.
const SAMPLES: usize = 8;

/// Runs for as long as the holder lives.
pub async fn run(holder: Weak<Holder>, rng: StdRng) {
    // Ticks since the probe's job was handed to a thread. It waits if other files hang them all.
    let (job_ticks, call_ticks) = (AtomicU32::new(0), AtomicU32::new(0));
    join(tick(&holder, &job_ticks, &call_ticks), probe(&holder, &job_ticks, &call_ticks, rng))
        .await;
}

/// `job_ticks` is 0 while no job waits.
async fn tick(holder: &Weak<Holder>, job_ticks: &AtomicU32, call_ticks: &AtomicU32) {
    let mut last_call = None;
    while let Some(holder) = holder.upgrade() {
        let call = holder.store.oldest_call();
        let is_same = call.is_some() && call == last_call;
        last_call = call;
        call_ticks.store(if is_same { call_ticks.load(Relaxed) + 1 } else { 0 }, Relaxed);
        job_ticks.fetch_add((job_ticks.load(Relaxed) > 0).into(), Relaxed);
        if is_hung(job_ticks, call_ticks) {
            holder.set_disk_dead(true);
        }
        holder.take_stock();
        drop(holder);
        sleep(TICK).await;
    }
}

async fn probe(
    holder: &Weak<Holder>,
    job_ticks: &AtomicU32,
    call_ticks: &AtomicU32,
    mut rng: StdRng,
) {
    let mut failed = 0;
    loop {
        sleep(PROBE_PAUSE).await;
        let Some(holder) = holder.upgrade() else { return };
        if holder.is_admitted_as_holder() {
            let (store, block) = (holder.store.clone(), holder.store.random_position(&mut rng));
            // The scrub would take hours to find that a large disk has lost everything.
            let works =
                move || store.probe().is_ok() && block.is_none_or(|it| store.read_back(it).is_ok());
            job_ticks.store(1, Relaxed);
            failed = if holder.node.host.blocking(works).await { 0 } else { failed + 1 };
            let is_dead = is_hung(job_ticks, call_ticks) || failed >= FAILED_PROBES_MAX;
            job_ticks.store(0, Relaxed);
            holder.set_disk_dead(is_dead);
            holder.read_back_new_copies(job_ticks).await;
            holder.read_back_young_copies(job_ticks).await;
        } else {
            holder.set_disk_dead(false);
        }
        holder.health.lock().end_period();
        holder.young.lock().end_period();
    }
}

fn is_hung(job_ticks: &AtomicU32, call_ticks: &AtomicU32) -> bool {
    job_ticks.load(Relaxed).max(call_ticks.load(Relaxed)) > HUNG_TICKS
}

impl Holder {
    /// A disk's own cache can give back what it will never store, so a write is checked twice.
    async fn read_back_new_copies(&self, job_ticks: &AtomicU32) {
        let written = self.health.lock().written_before();
        // They are in ring order, which has nothing to do with the order of writing.
        for positions in written.chunks(SAMPLES) {
            self.read_back(positions.to_vec(), job_ticks).await;
            if !self.health.lock().is_period_lossy() {
                return;
            }
        }
    }

    /// It takes at most half of the time, and leaves the rest for the next period.
    async fn read_back_young_copies(&self, job_ticks: &AtomicU32) {
        let end = Instant::now() + PROBE_PAUSE;
        while Instant::now() < end {
            // One at a time, or a slow disk would look like one that hangs.
            let due = self.young.lock().take_due(1);
            if due.is_empty() {
                return;
            }
            self.read_back(due, job_ticks).await;
        }
    }

    async fn read_back(&self, positions: Vec<u64>, job_ticks: &AtomicU32) {
        let store = self.store.clone();
        let read = move || positions.into_iter().for_each(|it| drop(store.read_back(it)));
        job_ticks.store(1, Relaxed);
        self.node.host.blocking(read).await;
        job_ticks.store(0, Relaxed);
        self.take_stock();
    }

    /// A guard needs no disk.
    pub(super) fn is_admitted_as_holder(&self) -> bool {
        let roster = self.node.directory.current();
        roster.admitted(&self.node.id).is_some_and(|me| me.house != House::Guard)
    }

    fn set_disk_dead(&self, is_dead: bool) {
        let is_dead = is_dead && self.is_admitted_as_holder();
        // The log may be on the same disk, so it comes last.
        match (self.is_disk_dead.send_replace(is_dead), is_dead) {
            (false, true) => log::error!("ALARM: the disk hangs or cannot be read"),
            (true, false) => log::info!("the disk answers again"),
            _ => {}
        }
    }
}
