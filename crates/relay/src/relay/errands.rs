//! The errands of one circuit: put together from cells, run a few at a time, and answered.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_circuit::mux::{self, FlowTag, IDLE_FLOW, MessageId, REFUSED, Sender};
use shelf_format::BLOCK_BYTES;
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    host::{Pool, Task},
    lane::{Direction, Lane},
    wire::{self, Malformed},
};
use shelf_node::read_limit::ReadLimit;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{Relay, meter::Meter, port::End};
use crate::courier::Courier;

/// Errands queue by class, so that neither a burst of seals nor fetching ahead delays a reader.
const RUNNING_MAX: [usize; 3] = [64, 32, 32];
const READS: usize = 0;
const SLOWER: usize = 1;
const IDLE: usize = 2;
/// No errand starts while this much of the lane's time is already answered or being read. On a
/// slow lane that is two blocks, so that one does not hold up every other flow.
const ANSWERS_AHEAD: Duration = Duration::from_secs(4);
/// A read of one byte loads three blocks, so errands have a rate of their own, and this burst.
const STARTS_AHEAD: Duration = Duration::from_secs(2);

/// Whatever runs the errands that reach the end of a circuit.
pub trait Answers: Send + Sync {
    fn answer(&self, errand: Errand) -> BoxFuture<'_, Answer>;
}

/// A courier as the circuits of a visit have it: their reads give way to all others.
struct ForVisit(Arc<dyn Answers>, Arc<ReadLimit>);

/// The link's side. A circuit that has only carried cover has no task.
pub struct Errands {
    lane: Lane,
    answers: Arc<Mutex<Sender>>,
    worker: Option<(mpsc::Sender<Vec<u8>>, Task)>,
}

struct Worker {
    lane: Lane,
    courier: Arc<dyn Answers>,
    answers: Arc<Mutex<Sender>>,
    partial: BTreeMap<MessageId, Vec<u8>>,
    waiting: [VecDeque<(Ticket, Errand)>; 3],
    running: FuturesUnordered<BoxFuture<'static, (Ticket, Answer)>>,
    running_count: [usize; 3],
    /// Of errands that are not answered yet, whole or not.
    held_bytes: usize,
    /// What the running errands of each queue will answer.
    reading_bytes: [usize; 3],
    starts: Meter,
}

#[derive(Clone, Copy)]
struct Ticket {
    flow: FlowTag,
    id: MessageId,
    queue: usize,
    held_bytes: usize,
    reading_bytes: usize,
}

impl Answers for Courier {
    fn answer(&self, errand: Errand) -> BoxFuture<'_, Answer> {
        Courier::answer(self, errand).boxed()
    }
}

impl Answers for ForVisit {
    fn answer(&self, errand: Errand) -> BoxFuture<'_, Answer> {
        Box::pin(async move {
            let _turn = match errand {
                Errand::Read { .. } => Some(self.1.turn().await.ok_or(Refusal::Busy)?),
                _ => None,
            };
            self.0.answer(errand).await
        })
    }
}

impl Errands {
    pub fn new(lane: Lane) -> Self {
        Self { lane, answers: Arc::default(), worker: None }
    }

    pub fn receive(&mut self, relay: &Relay, fragments: &[u8]) -> Result<(), End> {
        if matches!(mux::next_fragment(&mut { fragments }), Ok(None)) {
            return Ok(());
        }
        let (cells, _) = self.worker.get_or_insert_with(|| {
            let (cells, inbox) =
                mpsc::channel(2 * self.lane.ticks_in(self.lane.shape().round_trip_max()) as usize);
            let mut courier = relay.courier.clone();
            if self.lane.is_spare() {
                courier = Arc::new(ForVisit(courier, relay.node.spare_reads.clone()));
            }
            let worker = Worker::new(self.lane, courier, self.answers.clone());
            (cells, relay.node.host.spawn_owned(Pool::Work, worker.run(inbox).map(drop)))
        });
        cells.try_send(fragments.to_vec()).map_err(|_| End::Broken)
    }

    pub fn prefetch(&self) {
        shelf_net::link::prefetch(&*self.answers);
    }

    pub fn fill(&self, cell: &mut Vec<u8>, size: usize) {
        // The beat never waits for the worker's thread.
        if let Some(mut answers) = self.answers.try_lock() {
            answers.fill(cell, size);
        }
    }
}

impl Worker {
    fn new(lane: Lane, courier: Arc<dyn Answers>, answers: Arc<Mutex<Sender>>) -> Self {
        Self {
            lane,
            courier,
            answers,
            partial: BTreeMap::new(),
            waiting: Default::default(),
            running: FuturesUnordered::new(),
            running_count: [0; 3],
            held_bytes: 0,
            reading_bytes: [0; 3],
            starts: Meter::new(Instant::now()),
        }
    }

    /// Ends when the client passes its limits, and the circuit ends with the next errand.
    async fn run(mut self, mut inbox: mpsc::Receiver<Vec<u8>>) -> Result<(), Malformed> {
        loop {
            let backed_up = self.waiting.iter().any(|queue| !queue.is_empty());
            tokio::select! {
                biased;
                Some((ticket, answer)) = self.running.next() => self.finish(ticket, answer),
                cell = inbox.recv() => self.receive(&cell.ok_or(Malformed)?)?,
                () = sleep(self.lane.tick()), if backed_up => {}
            }
            self.start_some();
        }
    }

    fn receive(&mut self, mut cell: &[u8]) -> Result<(), Malformed> {
        while let Some(fragment) = mux::next_fragment(&mut cell).map_err(|_| Malformed)? {
            self.held_bytes += fragment.bytes.len();
            self.partial.entry(fragment.id).or_default().extend(fragment.bytes);
            if self.held_bytes > self.lane.errand_bytes_max()
                || self.unanswered() > self.lane.errands_max()
            {
                return Err(Malformed);
            }
            if fragment.last {
                let message = self.partial.remove(&fragment.id).unwrap_or_default();
                self.enqueue(fragment.id, &message)?;
            }
        }
        Ok(())
    }

    fn enqueue(&mut self, id: MessageId, message: &[u8]) -> Result<(), Malformed> {
        let (&flow, errand) = message.split_first().ok_or(Malformed)?;
        let errand = wire::decode(errand);
        let (queue, reading_bytes) = match errand {
            Ok(Errand::Read { len, .. }) => (READS, (len as usize).min(BLOCK_BYTES)),
            _ => (SLOWER, 0),
        };
        let queue = if flow == IDLE_FLOW { IDLE } else { queue };
        let ticket = Ticket { flow, id, queue, held_bytes: message.len(), reading_bytes };
        match errand {
            // Only slow lanes ship parcels. A fast one could flush the depots within seconds.
            Ok(Errand::Deposit { .. }) if self.lane.is_fast() => {
                self.refuse(ticket, Refusal::Busy)?;
            }
            Ok(errand) => self.waiting[queue].push_back((ticket, errand)),
            // A newer client may know errands that this courier does not.
            Err(Malformed) => self.refuse(ticket, Refusal::Malformed)?,
        }
        Ok(())
    }

    fn refuse(&mut self, ticket: Ticket, refusal: Refusal) -> Result<(), Malformed> {
        self.has_room(ticket.queue).then(|| self.answer(ticket, Err(refusal))).ok_or(Malformed)
    }

    /// Answers that have not left count too. Empty ones could otherwise pile up without end.
    fn unanswered(&self) -> usize {
        let waiting: usize = self.waiting.iter().map(VecDeque::len).sum();
        self.partial.len() + waiting + self.running.len() + self.answers.lock().queued_messages()
    }

    /// Idle answers leave last, so they hold up only other idle errands. Reads can fill their own
    /// room for as long as they like, so other errands have more.
    fn has_room(&self, queue: usize) -> bool {
        let answers = self.answers.lock();
        let ahead = match queue {
            IDLE => answers.idle_bytes() + self.reading_bytes[IDLE],
            _ => answers.queued_bytes() - answers.idle_bytes() + self.reading_bytes[READS],
        };
        let room = self.lane.circuit_bytes_in(Direction::Down, ANSWERS_AHEAD).max(2 * BLOCK_BYTES);
        ahead < if queue == SLOWER { room + 2 * BLOCK_BYTES } else { room }
    }

    fn start_some(&mut self) {
        let now = Instant::now();
        for (queue, running_max) in RUNNING_MAX.into_iter().enumerate() {
            let burst = if queue == IDLE { STARTS_AHEAD / 2 } else { STARTS_AHEAD };
            while !self.waiting[queue].is_empty()
                && self.running_count[queue] < running_max
                && self.starts.lead(now) < burst
                && self.has_room(queue)
            {
                let Some((ticket, errand)) = self.waiting[queue].pop_front() else { break };
                self.starts.charge(now, self.lane.tick() / self.lane.errands_per_tick());
                self.running_count[queue] += 1;
                self.reading_bytes[queue] += ticket.reading_bytes;
                let courier = self.courier.clone();
                let run = async move { (ticket, courier.answer(errand).await) };
                self.running.push(run.boxed());
            }
        }
    }

    fn finish(&mut self, ticket: Ticket, answer: Answer) {
        self.running_count[ticket.queue] -= 1;
        self.reading_bytes[ticket.queue] -= ticket.reading_bytes;
        self.answer(ticket, answer);
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.held_bytes -= ticket.held_bytes;
        let (id, bytes) = match answer {
            Ok(bytes) => (ticket.id, bytes),
            Err(refusal) => (ticket.id | REFUSED, Bytes::from(wire::encode(&refusal))),
        };
        self.answers.lock().push_answer(ticket.flow, id, bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use shelf_format::StripeName;
    use tokio::time::timeout;

    use super::*;

    const LANE: Lane = Lane::Desk;

    /// Answers at once, with nothing.
    #[derive(Default)]
    struct Counting(AtomicUsize);

    impl Answers for Counting {
        fn answer(&self, _: Errand) -> BoxFuture<'_, Answer> {
            self.0.fetch_add(1, Relaxed);
            std::future::ready(Ok(Bytes::new())).boxed()
        }
    }

    /// Sends `count` empty reads on each of `ticks`, and takes no answer off the queue.
    /// Returns how many were run, and whether the worker gave up.
    async fn ask(count: MessageId, ticks: usize) -> (usize, bool) {
        let read =
            Errand::Read { stripes: vec![StripeName([0; 32])], column: 0, offset: 0, len: 0 };
        let (mut sender, mut cell) = (Sender::default(), Vec::new());
        (1..=count).for_each(|id| sender.push(1, id, wire::encode(&(1u8, &read)).into()));
        sender.fill(&mut cell, usize::MAX);

        let courier = Arc::new(Counting::default());
        let (cells, inbox) = mpsc::channel(1);
        let client = async {
            for _ in 0..ticks {
                let _ = cells.send(cell.clone()).await;
                sleep(LANE.tick()).await;
            }
        };
        let worker = Worker::new(LANE, courier.clone(), Arc::default()).run(inbox);
        let (ended, ()) = tokio::join!(timeout(LANE.tick() * ticks as u32, worker), client);
        (courier.0.load(Relaxed), ended.is_ok())
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_wait_to_leave_count_against_the_limit_however_small() {
        assert_eq!(ask(4, LANE.errands_max() / 4).await, (LANE.errands_max(), false));
        assert_eq!(ask(4, LANE.errands_max()).await, (LANE.errands_max(), true));
    }

    #[tokio::test(start_paused = true)]
    async fn tiny_reads_cannot_make_a_courier_load_blocks_without_limit() {
        let (run, ended) = ask(250, 4).await;
        assert!((300..400).contains(&run) && !ended, "{run}");
    }
}
