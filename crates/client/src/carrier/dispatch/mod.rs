//! Hands errands to running circuits, collects the answers, and asks again when a circuit is lost.

mod assign;
mod load;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rangemap::RangeSet;
use shelf_circuit::mux::{self, Fragment, REFUSED};
use shelf_net::{errand::Refusal, identity::ServerId, lane::Lane, time::Instant, wire};
use tokio::sync::{mpsc, oneshot};

pub use self::assign::joins;
use self::load::{Filling, Load, Sent, StartOrder};
use super::{
    Delivered, Failure,
    flow::{FlowState, Question, Request},
    pipe::{CircuitRole, Event, Mailbox, Serial},
    timing,
};

/// Above the largest honest answer, which is the roster's news.
const ANSWER_BYTES_MAX: usize = shelf_net::errand::ROSTER_BYTES_MAX * 5 / 4;
const EVENTS_PER_ROUND: usize = 256;

pub struct Dispatcher {
    lane: Lane,
    mailbox: Arc<Mailbox>,
    circuits: BTreeMap<Serial, Load>,
    /// Retired circuits, whose last answers are still on their way.
    draining: BTreeMap<Serial, Load>,
    queues: BTreeMap<Serial, Queue>,
    jobs: BTreeMap<Serial, Pending>,
    /// Counts the errands that were given room, so that flows take turns.
    turns: u64,
    /// The last turn that a fetch got for its wait, and not for being small.
    last_turn_by_wait: u64,
    /// Flows that wait for a private circuit.
    reserving: VecDeque<(Serial, oneshot::Sender<Serial>)>,
}

/// A job, and what has come of it so far.
struct Pending {
    job: Request,
    bytes: Vec<u8>,
    /// Of a read.
    missing: RangeSet<u32>,
    couriers: Vec<ServerId>,
}

/// What one flow has not sent yet.
struct Queue {
    flow: Arc<FlowState>,
    reads: VecDeque<Part>,
    calls: VecDeque<Part>,
    /// How many turns had been given when it began to wait.
    since: u64,
}

/// A whole errand, or a slice of a read.
#[derive(Clone)]
struct Part {
    job: Serial,
    /// Empty unless this is a read.
    range: Range<u32>,
    patience: Duration,
    /// A courier that sat on it.
    slow: Option<ServerId>,
    /// One that was asked for it on a tail that has ended, and so may have its blocks.
    warm: Option<ServerId>,
    /// The cover that couriers have sent in its place, since its last byte.
    starved: Duration,
}

impl Dispatcher {
    pub fn new(lane: Lane, mailbox: Arc<Mailbox>) -> Self {
        Self {
            lane,
            mailbox,
            circuits: BTreeMap::new(),
            draining: BTreeMap::new(),
            queues: BTreeMap::new(),
            jobs: BTreeMap::new(),
            turns: 0,
            last_turn_by_wait: 0,
            reserving: VecDeque::new(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Event>) {
        let mut events = Vec::new();
        while inbox.recv_many(&mut events, EVENTS_PER_ROUND).await > 0 {
            let now = Instant::now();
            for event in events.drain(..) {
                self.handle(now, event);
            }
            self.assign(now);
        }
    }

    fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Opened(pipe) => {
                if pipe.role == CircuitRole::LongLived {
                    self.lane = pipe.lane;
                }
                self.reserving.retain(|(_, reply)| !reply.is_closed());
                if let Some((flow, reply)) =
                    self.reserving.pop_front_if(|_| pipe.role == CircuitRole::ShortLived)
                {
                    pipe.owner.get_or_init(|| flow);
                    let _ = reply.send(pipe.serial);
                }
                if pipe.role == CircuitRole::Keys && !self.mailbox.is_pace_steady() {
                    let is_slower = |load: &&mut Load| !joins(load.rate(), pipe.lane.down_rate());
                    let slower = self.circuits.values_mut().filter(is_slower);
                    let reads = slower.flat_map(Load::take_reads_for_visit).collect();
                    self.requeue(reads);
                }
                self.circuits.insert(pipe.serial, Load::new(pipe));
            }
            Event::Draining(serial, cells) => {
                if let Some(mut load) = self.circuits.remove(&serial) {
                    self.requeue(load.hand_over(cells));
                    self.draining.insert(serial, load);
                }
            }
            Event::Closed(serial) => {
                let load = self.circuits.remove(&serial).or_else(|| self.draining.remove(&serial));
                self.requeue(load.map(|mut load| load.take_all()).unwrap_or_default());
            }
            Event::Ask(job) => self.accept(job),
            Event::Reserve(flow, reply) => self.reserving.push_back((flow, reply)),
            Event::Cell { serial, fragments, after_gap } => {
                self.mailbox.taken(&fragments);
                if let Some(mut load) = self.circuits.remove(&serial) {
                    let filling = self.handle_cell(now, &mut load, &fragments, after_gap);
                    let mut others = self.circuits.values().peekable();
                    let are_others_late = others.peek().is_some() && others.all(Load::is_late);
                    self.requeue(load.count_cell(filling, are_others_late));
                    let served = load.take_served(now);
                    self.circuits.insert(serial, load);
                    if let Some(served) = served {
                        self.credit_waiting(now, serial, served);
                    }
                } else if let Some(mut load) = self.draining.remove(&serial) {
                    let filling = self.handle_cell(now, &mut load, &fragments, after_gap);
                    self.requeue(load.count_last_cell(filling));
                    self.draining.insert(serial, load);
                }
            }
        }
    }

    fn accept(&mut self, job: Request) {
        let range = match &job.question {
            Question::Read { range, .. } => range.clone(),
            Question::Whole { .. } => 0..0,
        };
        let serial = self.mailbox.serial();
        let missing = RangeSet::from_iter((!range.is_empty()).then(|| range.clone()));
        let part = Part {
            job: serial,
            range,
            patience: timing::read_patience(self.lane),
            slow: None,
            warm: None,
            starved: Duration::ZERO,
        };
        queue_of(&mut self.queues, &job.flow, &part, self.turns).push_back(part);
        self.jobs.insert(serial, Pending { job, bytes: Vec::new(), missing, couriers: Vec::new() });
    }

    /// Puts parts back at the front of their queues, oldest first.
    fn requeue(&mut self, mut parts: Vec<Part>) {
        parts.sort_by_key(|part| (part.job, part.range.start));
        for part in parts.into_iter().rev() {
            let Some(pending) = self.jobs.get(&part.job) else { continue };
            shelf_net::trace!("again {}", part.range.len());
            queue_of(&mut self.queues, &pending.job.flow, &part, self.turns).push_front(part);
        }
    }

    /// Counts an answer on `circuit` as progress for the flows that are in line behind it, since
    /// waiting for one's own lane is no failure. An errand that was passed over gets no credit.
    fn credit_waiting(&self, now: Instant, circuit: Serial, served: StartOrder) {
        let flow_of = |part: &Part| Some(&self.jobs.get(&part.job)?.job.flow);
        let behind = self.circuits[&circuit].wanted().filter(|(turn, _)| *turn > served);
        behind.filter_map(|(_, part)| flow_of(part)).for_each(|flow| flow.progressed(now));

        let sent = self.circuits.values().flat_map(Load::wanted);
        let asked: BTreeSet<_> = sent.filter_map(|(_, part)| Some(flow_of(part)?.serial)).collect();
        let unsent = self.queues.values().filter(|queue| !asked.contains(&queue.flow.serial));
        let unsent = unsent.filter(|queue| queue.flow.idle || !served.is_idle);
        unsent.for_each(|queue| queue.flow.progressed(now));
    }

    /// Passes on the answers in a cell, and returns what filled most of it.
    fn handle_cell(
        &mut self,
        now: Instant,
        load: &mut Load,
        mut fragments: &[u8],
        after_gap: bool,
    ) -> Filling {
        if after_gap {
            self.requeue(load.take_all());
        }
        let (cell_bytes, mut wanted_bytes, mut idle_bytes) = (fragments.len(), 0, 0);
        while let Ok(Some(fragment)) = mux::next_fragment(&mut fragments) {
            let (id, courier) = (fragment.id & !REFUSED, load.pipe.courier());
            let Some(sent) = load.receive(id, fragment.bytes.len()) else { continue };
            // Or a courier could pass off a run of empty fragments as a busy circuit.
            let bytes = fragment.bytes.len() + usize::from(fragment.last) * mux::HEADER_BYTES;
            *if sent.is_idle { &mut idle_bytes } else { &mut wanted_bytes } += bytes;
            let outcome = self.collect(now, sent, courier, &fragment);
            sent.read.take_if(|_| outcome.is_err());
            if let Err(refusal) = outcome
                && let Some(part) = sent.part.take()
            {
                self.finish(part.job, Some(Failure::Refused { refusal, courier }));
            }
            if fragment.last {
                load.answered(id);
            }
        }
        if load.is_uploading() {
            let waiting = self.jobs.values().map(|pending| &pending.job);
            let uploads = waiting.filter(
                |job| matches!(job.question, Question::Whole { nature, .. } if nature.is_upload),
            );
            uploads.for_each(|job| job.flow.progressed(now));
        }
        match cell_bytes / 2 {
            half if wanted_bytes >= half => Filling::Answers,
            half if wanted_bytes + idle_bytes >= half => Filling::IdleAnswers,
            _ => Filling::Cover,
        }
    }

    /// Adds a fragment to its job, and finishes the job if that was all.
    fn collect(
        &mut self,
        now: Instant,
        sent: &mut Sent,
        courier: ServerId,
        fragment: &Fragment<'_>,
    ) -> Result<(), Refusal> {
        let job = sent.read.as_ref().map(|(job, _)| *job).or(sent.part.as_ref().map(|it| it.job));
        let Some((job, pending)) = job.and_then(|it| Some((it, self.jobs.get_mut(&it)?))) else {
            return Ok(());
        };
        if fragment.id & REFUSED != 0 {
            return Err(wire::decode(fragment.bytes).unwrap_or(Refusal::Malformed));
        }
        let count = fragment.bytes.len();
        // A courier that has been given up must not keep a fetch from failing, byte by byte.
        if count > 0 && sent.part.is_some() {
            pending.job.flow.progressed(now);
        }
        let is_complete = match &mut sent.read {
            Some((_, owed)) => {
                if count > owed.len() || fragment.last != (count == owed.len()) {
                    return Err(Refusal::Malformed);
                }
                let new_bytes = pending.fill_in(owed.start, fragment.bytes);
                owed.start += count as u32;
                sent.part.take_if(|part| {
                    part.range.start = owed.start;
                    part.range.is_empty()
                });
                if new_bytes == 0 {
                    return Ok(());
                }
                pending.missing.is_empty()
            }
            None if sent.answer.len() + count > ANSWER_BYTES_MAX => return Err(Refusal::Malformed),
            None => {
                sent.answer.extend(fragment.bytes);
                pending.couriers.clear();
                if fragment.last {
                    pending.bytes = std::mem::take(&mut sent.answer);
                }
                fragment.last
            }
        };
        if !pending.couriers.contains(&courier) {
            pending.couriers.push(courier);
        }
        if is_complete {
            self.finish(job, None);
        }
        Ok(())
    }

    fn finish(&mut self, job: Serial, failure: Option<Failure>) {
        if let Some(pending) = self.jobs.remove(&job) {
            pending.finish(failure);
        }
    }
}

impl Part {
    /// Whether cover has come in its place for longer than an answer takes.
    fn is_stalled(&self, lane: Lane) -> bool {
        self.starved > timing::round_trip(lane)
    }
}

impl Pending {
    /// Takes those of a read's `bytes`, from `offset` on, that it still lacks. Returns how many.
    fn fill_in(&mut self, offset: u32, bytes: &[u8]) -> usize {
        let Question::Read { range, .. } = &self.job.question else { return 0 };
        let brought = offset..offset + bytes.len() as u32;
        if brought.is_empty() {
            return 0;
        }
        self.bytes.resize(range.len(), 0);
        let mut count = 0;
        for gap in self.missing.overlapping(&brought) {
            let new = gap.start.max(brought.start)..gap.end.min(brought.end);
            let source = &bytes[(new.start - offset) as usize..][..new.len()];
            self.bytes[(new.start - range.start) as usize..][..new.len()].copy_from_slice(source);
            count += new.len();
        }
        self.missing.remove(brought);
        self.job.flow.bytes_read.fetch_add(count as u64, Relaxed);
        count
    }

    /// Where the first byte of `range` is that no circuit has brought.
    fn first_missing(&self, range: &Range<u32>) -> Option<u32> {
        Some(self.missing.overlapping(range).next()?.start.max(range.start))
    }

    fn finish(self, failure: Option<Failure>) {
        let delivered = Delivered { bytes: self.bytes.into(), couriers: self.couriers };
        // The caller may have given up.
        drop(self.job.reply.send(failure.map_or(Ok(delivered), Err)));
    }
}

fn queue_of<'a>(
    queues: &'a mut BTreeMap<Serial, Queue>,
    flow: &Arc<FlowState>,
    part: &Part,
    since: u64,
) -> &'a mut VecDeque<Part> {
    let empty =
        || Queue { flow: flow.clone(), reads: VecDeque::new(), calls: VecDeque::new(), since };
    let queue = queues.entry(flow.serial).or_insert_with(empty);
    if part.range.is_empty() { &mut queue.calls } else { &mut queue.reads }
}
