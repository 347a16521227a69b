//! The far end of a circuit: runs a client's errands against the holders.
//!
//! `docs/calls.md` specifies the errands.

mod cache;
mod decoy;
mod gather;
mod holders;
mod lag;
mod metrics;
mod pace;
mod read;
mod room;
mod search;
mod survey;
mod warm;
mod write;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
pub use gather::{Gatherer, Rebuilt, Shortage};
use prometheus_client::registry::Registry;
use serde::Serialize;
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    host::{Pool, Task},
    roster::House,
    wire,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

use self::{decoy::Decoys, metrics::Metrics, read::Reader, write::Writer};
use crate::node::Node;

/// The houses whose copies serve readers. The guards' copies serve repair (R10).
const OPEN_HOUSES: &[House] = &[House::Middle, House::Courier];
/// Every errand is answered within this time, rounding included.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(8);
/// Reply times are multiples of this, which hides small differences between loads (R10).
pub const REPLY_STEP: Duration = Duration::from_millis(20);
/// A vain search makes many calls. Holding its answer back limits how many one circuit can start.
const NOT_FOUND_AFTER: Duration = Duration::from_millis(400);
const READS_MAX: usize = 4096;
/// Errands other than reads. Each may hold a whole stripe.
const CHORES_RUNNING_MAX: usize = 48;
const CHORES_MAX: usize = 512;

pub struct Courier {
    gatherer: Gatherer,
    reader: Arc<Reader>,
    writer: Writer,
    metrics: Metrics,
    reads: Semaphore,
    chores: Semaphore,
    chores_running: Semaphore,
    _decoys: Task,
    _warmth: Task,
}

impl Courier {
    /// Starts the decoy reads and keeps connections open, while the roster calls this a courier.
    pub fn new(node: Arc<Node>, registry: &mut Registry) -> Arc<Self> {
        let metrics = Metrics::default();
        metrics.register(registry);
        let gatherer = Gatherer::counting(node.clone(), node.peers.clone(), metrics.clone());
        let reader = Reader::new(&gatherer);
        let decoys = Decoys::new(gatherer.clone(), reader.clone());
        Arc::new(Self {
            writer: Writer::new(gatherer.clone(), decoys.promises()),
            gatherer,
            reader,
            metrics,
            reads: Semaphore::new(READS_MAX),
            chores: Semaphore::new(CHORES_MAX),
            chores_running: Semaphore::new(CHORES_RUNNING_MAX),
            _decoys: node.host.spawn_owned(Pool::Work, decoys.run()),
            _warmth: node.host.spawn_owned(Pool::Work, warm::keep_warm(node.clone())),
        })
    }

    /// Runs one errand. Dropping the future abandons it.
    pub async fn answer(&self, errand: Errand) -> Answer {
        let asked_at = Instant::now();
        let kind = errand.kind();
        let run = timeout(ANSWER_WITHIN - 10 * REPLY_STEP, self.run(errand));
        let answer = run.await.unwrap_or(Err(Refusal::Unreachable));
        let mut took = asked_at.elapsed();
        if answer == Err(Refusal::NotFound) {
            took = took.max(NOT_FOUND_AFTER);
        }
        self.metrics.count_errand(kind, &answer);
        let steps = took.as_nanos().div_ceil(REPLY_STEP.as_nanos()).max(1);
        sleep_until(asked_at + REPLY_STEP * steps as u32).await;
        answer
    }

    async fn run(&self, errand: Errand) -> Answer {
        match errand {
            Errand::Read { stripes, column, offset, len } => match self.reads.try_acquire() {
                Ok(_turn) => self.reader.read(&stripes, column, offset, len).await,
                Err(_) => Err(Refusal::Busy),
            },
            Errand::Pick { count } => self.chore(survey::pick(&self.gatherer, count)).await,
            Errand::Check { name } => self.chore(survey::check(&self.gatherer, name)).await,
            Errand::Place { name, nonce } => self.chore(self.writer.place(name, nonce)).await,
            Errand::Seal { name, nonce, turn, permit } => {
                self.chore(self.writer.seal(name, nonce, turn, permit)).await
            }
            Errand::Store { name, stamp, filler, nonce, used } => {
                self.chore(self.writer.store(name, stamp, filler, nonce, used)).await
            }
        }
    }

    async fn chore<T: Serialize>(&self, work: impl Future<Output = Result<T, Refusal>>) -> Answer {
        let _place = self.chores.try_acquire().map_err(|_| Refusal::Busy)?;
        let turn = timeout(ANSWER_WITHIN / 2, self.chores_running.acquire());
        let _turn = turn.await.map_err(|_| Refusal::Busy)?;
        Ok(Bytes::from(wire::encode(&work.await?)))
    }
}
