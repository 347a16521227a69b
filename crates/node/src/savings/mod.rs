//! Lets a server with a monthly plan burst to its port, out of what it has saved.
//!
//! [`Purses`] holds the rules. This file runs them each second, and keeps their levels on the disk.
//! The count of packets (`Quota`, in the runtime) still bounds all traffic. It is told what the
//! purses keep, and what they let out again. See journal/purses.md.

mod purses;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_net::{
    host::{Host, Pool},
    records::{RecordFile, Saved, State},
    roster::House,
};
use tokio::time::{Instant, sleep};

use self::purses::Demand;
pub use self::purses::{
    ADVANCE, Allowance, Levels, PURSE_TIME, Purses, REPAIR_INCOME_PARTS, STEPS,
};
use crate::{Limits, Node};

/// The name of the gauge that is 1 while the file cannot be written.
pub const UNSAVED: &str = "savings_alarm";
/// How often the purses are settled.
pub const TICK: Duration = Duration::from_secs(1);
/// A process that was paused earns no more than this for that time. It sent nothing meanwhile.
const TICK_MAX: Duration = Duration::from_secs(10);
/// The file is written this often even if nothing has changed, or its date would show a rush (R14).
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);
/// A write that failed is tried again after this.
const RETRY_TIME: Duration = Duration::from_secs(5);

/// One server's savings. A clone is a handle to the same.
#[derive(Clone)]
pub struct Savings(Arc<Shared>);

struct Shared {
    allowance: Mutex<Allowance>,
    demand: Mutex<Demand>,
    repair_percent: Gauge,
    links_percent: Gauge,
    unsaved: Gauge,
}

/// The file of [`Levels`].
pub struct SavingsFile(Saved<Levels>);

impl Savings {
    /// `None` unless the server has a plan and a faster port. It bursts only after [`start`].
    pub(crate) fn new(limits: Limits) -> Option<Self> {
        limits.port.and(limits.bandwidth)?;
        let mut empty = Purses::new(limits, Levels::default());
        Some(Self(Arc::new(Shared {
            allowance: Mutex::new(empty.settle(Duration::ZERO, House::Middle, Demand::default())),
            demand: Mutex::default(),
            repair_percent: Gauge::default(),
            links_percent: Gauge::default(),
            unsaved: Gauge::default(),
        })))
    }

    pub fn register(&self, registry: &mut Registry) {
        let Shared { repair_percent, links_percent, unsaved, .. } = &*self.0;
        let help = "How full the savings for repair are";
        registry.register("savings_repair_percent", help, repair_percent.clone());
        let help = "How full the savings for links are";
        registry.register("savings_links_percent", help, links_percent.clone());
        registry.register(UNSAVED, "1 while savings cannot be noted", unsaved.clone());
    }

    pub fn allowance(&self) -> Allowance {
        *self.0.allowance.lock()
    }

    /// How full repair's purse is, in whole percents.
    pub fn repair_percent(&self) -> u64 {
        self.0.repair_percent.get() as u64
    }

    /// Asks for this much beyond repair's steady share. It must not follow reads.
    pub fn book_repair(&self, bytes_per_second: u64) {
        self.0.demand.lock().repair_rate = bytes_per_second;
    }

    /// Has links pay this much beyond what they have booked. It must not follow reads.
    pub fn set_surcharge(&self, bytes_per_second: u64) {
        self.0.demand.lock().surcharge = bytes_per_second;
    }

    /// Has `purses` earn for the `time` that has passed, and pay for what `node` has booked and for
    /// the `call_bytes` that it has sent. What they allow next becomes the allowance.
    pub fn settle(&self, node: &Node, purses: &mut Purses, time: Duration, call_bytes: u64) {
        let shared = &self.0;
        let lane_rate = node.lane_rates.total();
        let demand = Demand { lane_rate, call_bytes, ..*shared.demand.lock() };
        let house = node.directory.current().admitted(&node.id).map(|it| it.house);
        *shared.allowance.lock() = purses.settle(time, house.unwrap_or(House::Middle), demand);
        let percent = |step| 100 * i64::from(step) / i64::from(STEPS);
        shared.repair_percent.set(percent(purses.levels().repair));
        shared.links_percent.set(percent(purses.levels().links));
    }
}

impl SavingsFile {
    /// Reads the file, which blocks. One that is missing or damaged holds no savings.
    pub fn open(file: Arc<dyn RecordFile>) -> Self {
        let blank = || Saved::open(Arc::new(Unread(file.clone())));
        Self(Saved::open(file.clone()).or_else(|_| blank()).expect("an empty file opens"))
    }

    pub fn levels(&self) -> Levels {
        *self.0.state()
    }

    /// Replaces the whole file, so it keeps no history.
    pub async fn write(&mut self, host: &Host, levels: Levels) -> io::Result<()> {
        self.0.rewrite(host, |old| *old = levels).await
    }
}

/// Starts earning and spending. `release` is told of the bytes that the purses let out, or with a
/// negative number, of those that they keep.
pub fn start(node: &Arc<Node>, file: SavingsFile, release: impl Fn(i64) + Send + 'static) {
    let Some(savings) = node.savings.clone() else { return };
    let purses = Arc::new(Mutex::new(Purses::new(node.limits, file.levels())));
    node.host
        .spawn(Pool::Work, keep_settled(node.clone(), savings.clone(), purses.clone(), release));
    // A task of its own, so that a disk that hangs ends bursts and nothing else.
    node.host.spawn(Pool::Work, keep_saved(node.host.clone(), savings, purses, file));
}

async fn keep_settled(
    node: Arc<Node>,
    savings: Savings,
    purses: Arc<Mutex<Purses>>,
    release: impl Fn(i64),
) {
    let mut held_back = purses.lock().held_back();
    let mut settled_at = Instant::now();
    let mut sent_bytes = node.throttle.sent_bytes();
    loop {
        {
            let now = Instant::now();
            let time = (now - std::mem::replace(&mut settled_at, now)).min(TICK_MAX);
            let sent_before = std::mem::replace(&mut sent_bytes, node.throttle.sent_bytes());
            let mut purses = purses.lock();
            savings.settle(&node, &mut purses, time, sent_bytes - sent_before);
            let held_before = std::mem::replace(&mut held_back, purses.held_back());
            release(held_before as i64 - held_back as i64);
        }
        sleep(TICK).await;
    }
}

async fn keep_saved(
    host: Host,
    Savings(shared): Savings,
    purses: Arc<Mutex<Purses>>,
    mut file: SavingsFile,
) {
    let mut due_at = Instant::now();
    loop {
        let is_due = Instant::now() >= due_at;
        let levels = purses.lock().begin_save(is_due);
        if let Some(levels) = levels {
            let is_saved = file.write(&host, levels).await.is_ok();
            shared.unsaved.set((!is_saved).into());
            if !is_saved {
                sleep(RETRY_TIME).await;
                continue;
            }
            purses.lock().end_save(levels);
            if is_due {
                due_at = Instant::now() + SAVE_INTERVAL;
            }
        }
        sleep(TICK).await;
    }
}

impl State for Levels {
    type Record = Self;

    fn apply(&mut self, record: Self) {
        *self = record;
    }

    fn records(&self) -> Vec<Self> {
        vec![*self]
    }
}

/// A file whose present bytes are of no use.
struct Unread(Arc<dyn RecordFile>);

impl RecordFile for Unread {
    fn load(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.append(bytes)
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.replace(bytes)
    }
}
