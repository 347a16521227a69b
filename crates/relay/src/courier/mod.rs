//! The far end of a circuit: runs a client's errands against the holders.
//!
//! `docs/reference/calls.md` specifies the errands.

mod once;
mod parcels;
mod passing_on;
mod reach;
mod read;
mod room;
mod roster;
mod second_pick;
mod second_seal;
mod survey;
mod turns;
mod write;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use prometheus_client::registry::Registry;
use serde::Serialize;
use shelf_feedstore::notices::{self, Notices};
pub use shelf_net::errand::ANSWER_WITHIN;
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    host::{Pool, Task},
    notices::FeedErrand,
    rpc::Router,
    wire,
};
use shelf_node::{Limits, Node, throttle::Throttle};
use shelf_storage::gathering::{cache::Cache, metrics::Metrics};
pub use shelf_storage::gathering::{
    cache::REPLY_STEP,
    gather::{Gatherer, Rebuilt, Shortage},
};
use shelf_witness::{look_up, redeem};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

pub use self::second_seal::SealFor;
use self::{passing_on::pass_on, read::Reader, write::Writer};

/// What a store needs beside the time to send its blocks: witnesses, round trips and a flush.
const STORE_SLACK: Duration = Duration::from_millis(1500);
/// Stores that run at once have about this much to send. More would only finish later.
const STORES_AHEAD: Duration = Duration::from_secs(3);
/// Work that has waited this long for its turn would have too little time left.
const TURN_WAIT_MAX: Duration = Duration::from_secs(ANSWER_WITHIN.as_secs() / 2);
const DRAW_CALL_MAX: Duration = Duration::from_secs(6);

/// Runs errands.
pub struct Courier {
    gatherer: Gatherer,
    reader: Reader,
    writer: Writer,
    metrics: Metrics,
    reads: Semaphore,
    /// Each holds a whole stripe.
    stores: Queue,
    /// These hold a stripe only when they must rebuild one.
    seals: Queue,
    /// Errands that only wait for another server's seal.
    passed_on: Queue,
    deposits: Queue,
    /// Errands that move no blocks.
    questions: Queue,
    /// These wait on stewards, and so must hold up nothing else (R4).
    draws: Semaphore,
    notices: Weak<Notices>,
    forwarder: Arc<notices::Forwarder>,
    _reach: Task,
}

/// Errands of one kind: some run, more wait, and the rest are refused.
struct Queue {
    running: Semaphore,
    admitted: Semaphore,
    wait_max: Duration,
}

impl Courier {
    /// A courier with no notices, for tools. It refuses to look up feeds.
    pub fn new(node: Arc<Node>, registry: &mut Registry) -> Arc<Self> {
        Self::with_notices(node, Weak::new(), registry)
    }

    /// Starts keeping connections to holders open, while the roster calls this server a courier.
    pub fn with_notices(
        node: Arc<Node>,
        notices: Weak<Notices>,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let metrics = Metrics::default();
        metrics.register(registry);
        let gatherer = Gatherer::counting(node.clone(), node.peers.clone(), metrics.clone());
        let reach = reach::watch(node.clone(), metrics.cut_off.clone());
        Arc::new(Self {
            _reach: node.host.spawn_owned(Pool::Work, reach),
            reader: Reader::new(gatherer.clone(), Cache::new(&node)),
            writer: Writer::new(gatherer.clone(), is_slow(store_time(&node.limits))),
            gatherer,
            metrics,
            reads: Semaphore::new(4096),
            stores: Queue::of_stores(store_time(&node.limits)),
            seals: Queue::new(32, 512),
            passed_on: Queue::new(512, 512),
            deposits: Queue::new(128, 512),
            draws: Semaphore::new(64),
            forwarder: notices::Forwarder::new(node, notices.clone()),
            notices,
            questions: Queue::new(48, 512),
        })
    }

    /// Answers the calls that other couriers make.
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        self.forwarder.routes(router);
        second_pick::route(self.gatherer.clone(), router);
        second_seal::route(self.clone(), router);
    }

    /// Runs one errand. Dropping the future abandons it.
    pub async fn answer(&self, errand: Errand) -> Answer {
        let (asked_at, kind) = (Instant::now(), errand.kind());
        let run = timeout(ANSWER_WITHIN - 10 * REPLY_STEP, self.run(errand));
        let answer = run.await.unwrap_or(Err(Refusal::Unreachable));
        self.metrics.count_errand(kind, &answer);
        Cache::hold_reply(asked_at, &answer).await;
        answer
    }

    async fn run(&self, errand: Errand) -> Answer {
        let Self { gatherer, writer, questions, .. } = self;
        let node = &gatherer.node;
        if let Some((permit, step)) = errand.permit() {
            permit.check(&node.directory.current(), node.host.unix_time(), step)?;
        }
        match errand {
            Errand::Read { stripes, column, offset, len } => {
                let _turn = self.reads.try_acquire().map_err(|_| Refusal::Busy)?;
                let _place = gatherer.stats.turn_to_read().await;
                self.reader.read(&stripes, column, offset, len).await
            }
            Errand::Store { name, payment, filler, nonce, used } => {
                self.stores.run(writer.store(name, payment, filler, nonce, used)).await
            }
            Errand::Deposit { parcel, permit } => {
                self.deposits.run(parcels::deposit(gatherer, parcel, permit)).await
            }
            Errand::Assemble { name, payment, filler, nonce, recipe } => {
                let used = parcels::assemble(gatherer, &self.reader, &recipe);
                self.stores.run(writer.store_later(name, payment, filler, nonce, used)).await
            }
            Errand::Seal { name, nonce, permit } => {
                self.seals.run(writer.seal(name, nonce, permit)).await
            }
            Errand::Second { server, name, nonce, permit } => {
                let call = SealFor { name, nonce, permit };
                self.passed_on.run(pass_on(node, server, &call, second_seal::CALL_MAX)).await
            }
            Errand::Pick { count, permit } => {
                questions.run(survey::pick(gatherer, count, permit)).await
            }
            Errand::PickVia { courier, count, nonce, permit } => {
                let call = second_pick::PickFor { count, nonce, permit };
                questions.run(pass_on(node, courier, &call, second_pick::CALL_MAX)).await
            }
            Errand::Feed(FeedErrand::Propose(errand)) => self.forwarder.answer(errand).await,
            Errand::Feed(errand) => notices::answer(&self.notices, errand).await,
            Errand::Check { name } => questions.run(survey::check(gatherer, name).map(Ok)).await,
            Errand::Abandon { name, permit } => questions.run(writer.abandon(name, permit)).await,
            Errand::Room { request, permit } => {
                questions.run(room::ask(gatherer, request, permit)).await
            }
            Errand::Measure { nonce, .. } => questions.run(room::measure(gatherer, nonce)).await,
            Errand::Pay { name, payment } => questions.run(redeem(node, &name, payment)).await,
            Errand::LookUp { tokens, .. } => questions.run(look_up(node, tokens)).await,
            Errand::Roster { versions } => {
                questions.run(async { Ok(roster::news(&node.directory, &versions)) }).await
            }
            Errand::Draw { steward, draw } => {
                let _turn = self.draws.try_acquire().map_err(|_| Refusal::Busy)?;
                let stewards = node.directory.network().stewards.clone();
                let to = stewards.iter().find(|it| it.id == steward).ok_or(Refusal::Unreachable)?;
                let reply = node.peers.call(to, &draw, DRAW_CALL_MAX).await;
                reply.map_err(|_| Refusal::Unreachable)?.ok_or(Refusal::Busy)
            }
        }
    }
}

/// How long a stripe's copies take to send when lanes have all of their share.
fn store_time(limits: &Limits) -> Duration {
    Throttle::new(limits.call_budget()).time_for(write::STORE_BYTES)
}

/// Whether a store that takes `each` to send may need more than one errand.
fn is_slow(each: Duration) -> bool {
    each + STORE_SLACK > ANSWER_WITHIN
}

impl Queue {
    fn new(running_max: usize, admitted_max: usize) -> Self {
        let (running, admitted) = (Semaphore::new(running_max), Semaphore::new(admitted_max));
        Self { running, admitted, wait_max: TURN_WAIT_MAX }
    }

    /// Starts only the stores that can end in time, if the blocks of one take `each` to send. Where
    /// none can, it runs one at a time.
    fn of_stores(each: Duration) -> Self {
        let running_max = (STORES_AHEAD.div_duration_f64(each) as usize).clamp(1, 16);
        let left = ANSWER_WITHIN.saturating_sub(each * running_max as u32 + STORE_SLACK);
        Self { wait_max: left.min(TURN_WAIT_MAX), ..Self::new(running_max, 64) }
    }

    async fn run<T: Serialize>(&self, work: impl Future<Output = Result<T, Refusal>>) -> Answer {
        let _place = self.admitted.try_acquire().map_err(|_| Refusal::Busy)?;
        let turn = timeout(self.wait_max, self.running.acquire());
        let _turn = turn.await.map_err(|_| Refusal::Busy)?;
        Ok(Bytes::from(wire::encode(&work.await?)))
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::errand::STORING_BANDWIDTH_MIN;

    use super::*;

    #[test]
    fn a_store_takes_one_errand_from_the_bandwidth_that_clients_prefer() {
        let is_quick = |bandwidth| {
            let limits = Limits { bandwidth: Some(bandwidth), ..Limits::default() };
            !is_slow(store_time(&limits))
        };
        assert!(is_quick(STORING_BANDWIDTH_MIN) && !is_quick(STORING_BANDWIDTH_MIN * 98 / 100));
    }
}
