//! What one circuit has been asked and has not answered.
//!
//! Its clocks count the cells that arrive. Wall time would let a guard slow the circuit down and
//! learn, from the client's reaction, that it was busy.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use shelf_circuit::{
    BEAT,
    mux::{HEADER_BYTES, MessageId, REFUSED},
};
use shelf_format::{BLOCK_BYTES, STRIPE_DATA_BYTES};
use shelf_net::{
    lane::{Direction, Lane, UPLOAD_LEAD},
    time::Instant,
};

use super::Part;
use crate::carrier::{
    flow::{FlowState, Reach},
    pipe::{CircuitRole, Pipe, Serial},
    timing::{self, PROGRESS_INTERVAL, STORE_TIME},
};

/// Kept free of other errands, so that there is always room for reads.
const READS_ROOM_BYTES: usize = 16 * 1024;
/// Every errand but an upload is shorter.
const SMALL_BYTES_MAX: usize = 128;
/// So few flows keep a circuit's queue short by their own windows.
const FEW_FLOWS: usize = 3;
/// A fetch shares a circuit with news for this much. On one circuit, a megabyte takes a minute (P3).
const BESIDE_NEWS_BYTES: u64 = 256 * 1024;
/// What a read takes beyond the wait for a tail's first cell, if its holders must be dialled.
const HOLDERS_TIME: Duration = Duration::from_millis(300);
const DOUBLINGS_MAX: u32 = 5;

pub struct Load {
    pub pipe: Arc<Pipe>,
    /// Whether a publish or a post keeps fetches to the steady lane now.
    pub is_pace_steady: bool,
    /// Whether fetches keep to a visit's circuits.
    pub awaits_visit: bool,
    /// How many of the client's fetches have more to ask for.
    pub waiting_fetches: usize,
    lane: Lane,
    opened_at: Instant,
    /// From then on, a new read would find no other in its way at the courier.
    free_at: Instant,
    sent: BTreeMap<MessageId, Sent>,
    sent_count: u64,
    message_bytes: usize,
    /// Bytes of reads that are still to come, for each flow: ordinary ones, then idle ones.
    reading: [BTreeMap<Serial, usize>; 2],
    /// The part of that which is for fetches.
    fetching: usize,
    /// Whether it is bringing a feed's news.
    brings_news: bool,
    /// Whether fetches must stay on it in spite of that.
    keeps_fetches: bool,
    /// Reads that were asked again elsewhere, and that this courier still owes.
    overdue: usize,
    /// The distrusts that it has been shunned for, and the age at which that ends.
    distrusts: u32,
    shunned_until: Duration,
    shuns: u32,
    /// While holders are slow: the time that one more read is likely to need, going by the latest.
    lag: Duration,
    /// The cells that have arrived, as time.
    age: Duration,
    /// Cover that arrived where answers could have been: for ordinary flows, then idle ones.
    cover: [Duration; 2],
    /// The order of the oldest errand, and for how long it has been that.
    oldest: u64,
    oldest_for: Duration,
    /// The most of that time that other traffic has been able to explain.
    oldest_excused: Duration,
    /// Of errands that have not left yet, when last seen.
    queued_bytes: usize,
    /// The earliest errand that has had bytes of its answer since `served_since`.
    served: Option<StartOrder>,
    served_since: Instant,
}

/// An errand's place in the order in which a courier starts them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StartOrder {
    pub is_idle: bool,
    order: u64,
}

/// What most of a cell held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Filling {
    Answers,
    /// To an ordinary flow this is cover, since the courier must serve that flow first.
    IdleAnswers,
    Cover,
}

/// An errand that the courier has yet to answer.
pub struct Sent {
    /// What this circuit is still relied on for. Others have been asked for the rest of a read.
    pub part: Option<Part>,
    /// The job that a read is for, and all that it has yet to bring. Whichever circuit brings a byte
    /// first counts, relied on or not.
    pub read: Option<(Serial, Range<u32>)>,
    /// What has come of an answer that is no read's.
    pub answer: Vec<u8>,
    /// The next tail has been asked too. Whichever answers first counts.
    is_repeated: bool,
    /// The circuit's age when this was sent.
    sent_at: Duration,
    /// And its cover for ordinary flows.
    cover_at: Duration,
    order: u64,
    flow: Serial,
    pub is_idle: bool,
    is_fetch: bool,
    is_pinned: bool,
    /// Whether it is a read that a key circuit could answer.
    may_use_visit: bool,
    message_bytes: usize,
    reading: usize,
    /// The cover at which a read is asked again elsewhere.
    overdue_at: Option<Duration>,
    overdue: bool,
    /// The courier has been distrusted for it, and is not expected to answer it any more.
    written_off: bool,
    /// Bytes that a read asks for.
    asked: usize,
    /// Bytes of its answer that have come.
    received: usize,
}

impl Load {
    pub fn new(pipe: Arc<Pipe>) -> Self {
        Self {
            is_pace_steady: false,
            awaits_visit: false,
            waiting_fetches: 0,
            lane: pipe.lane,
            pipe,
            opened_at: Instant::now(),
            free_at: Instant::now(),
            sent: BTreeMap::new(),
            sent_count: 0,
            message_bytes: 0,
            reading: Default::default(),
            fetching: 0,
            brings_news: false,
            keeps_fetches: false,
            overdue: 0,
            distrusts: 0,
            shuns: 0,
            shunned_until: Duration::ZERO,
            lag: Duration::ZERO,
            age: Duration::ZERO,
            cover: Default::default(),
            oldest: 0,
            oldest_for: Duration::ZERO,
            oldest_excused: Duration::ZERO,
            queued_bytes: 0,
            served: None,
            served_since: Instant::now(),
        }
    }

    /// Whether new errands should go elsewhere if they can. That always ends, since the courier may
    /// be honest, and the link may have no spare to put in its place.
    pub fn is_avoided(&self) -> bool {
        self.overdue > 0 || self.pipe.distrusts() > self.distrusts || self.age < self.shunned_until
    }

    /// Whether an ordinary read has under half of the usual patience left, or follows one that
    /// holders were slow to serve.
    pub fn is_late(&self) -> bool {
        let soon = self.cover[0] + timing::read_patience(self.lane) / 2;
        let mut reads = self.sent.values().filter(|sent| !sent.is_idle && !sent.written_off);
        reads.any(|sent| sent.overdue_at.is_some_and(|at| at <= soon || self.are_holders_slow()))
    }

    /// Whether the latest answer to a read came later than asking ahead makes up for.
    pub fn are_holders_slow(&self) -> bool {
        self.lag > timing::lane_ahead(self.lane)
    }

    /// Whether `flow` may use this circuit at all.
    pub fn serves(&self, flow: &FlowState) -> bool {
        let is_in_reach = match (flow.reach, self.pipe.role) {
            (Reach::Only(circuit), _) => circuit == self.pipe.serial,
            (Reach::Fastest, role) if self.awaits_visit => role == CircuitRole::Keys,
            (_, CircuitRole::LongLived | CircuitRole::ShortLived) => true,
            (Reach::Fastest, CircuitRole::Keys | CircuitRole::Relief) => !self.is_pace_steady,
            _ => false,
        };
        is_in_reach
            && self.pipe.cargo.get().is_none_or(|cargo| *cargo == flow.cargo())
            && self.pipe.owner.get().is_none_or(|owner| *owner == flow.serial)
    }

    /// Whether it is a fast visit's, and so new that the other leg's tail may be about to open too.
    pub fn awaits_partner(&self, now: Instant) -> bool {
        self.pipe.role == CircuitRole::Keys
            && self.lane.is_fast()
            && now < self.opened_at + timing::LINK_ROUND_TRIP * 2
    }

    /// That of its lane.
    pub fn rate(&self) -> u64 {
        self.lane.down_rate()
    }

    /// Bytes of `flow`'s reads that are still to come.
    pub fn reading(&self, flow: &FlowState) -> usize {
        self.reading[usize::from(flow.idle)].get(&flow.serial).copied().unwrap_or(0)
    }

    /// The same, and what it could have brought in the time until its first cell.
    pub fn backlog(&self, flow: &FlowState, now: Instant) -> usize {
        let wait = self.pipe.flows_at.saturating_duration_since(now);
        self.reading(flow) + self.lane.circuit_bytes_in(Direction::Down, wait)
    }

    /// The part of that which will have left the courier before a new read gets there. It counts
    /// only in a visit, whose round trip holds a third of a megabyte.
    pub fn under_way(&self, flow: &FlowState, now: Instant) -> usize {
        let wait = self.free_at.saturating_duration_since(now);
        let waiting = self.lane.circuit_bytes_in(Direction::Down, wait);
        if self.lane.is_spare() { self.backlog(flow, now).saturating_sub(waiting) } else { 0 }
    }

    /// Whether one more read would begin to come before its tail ends. Otherwise the holders would
    /// serve it for nothing.
    pub fn has_time_for_read(&self, flow: &FlowState, now: Instant) -> bool {
        // A visit's tail that has not been handed over in time runs on, since the next has failed.
        let runs_on = self.lane.is_spare() && now > self.pipe.retire_at + timing::LINK_ROUND_TRIP;
        let dries_at = self.pipe.dries_at.map(|at| at + BEAT * u32::from(runs_on));
        let left = dries_at.and_then(|at| at.checked_duration_since(now));
        left.map(|left| left + self.lane.tick() * 2).is_none_or(|left| {
            left > self.lag
                && self.backlog(flow, now) < self.lane.circuit_bytes_in(Direction::Down, left)
        })
    }

    /// How many ordinary flows are reading.
    pub fn flows(&self) -> usize {
        self.reading[0].len()
    }

    /// Counts what fetches are still owed. Returns how many other ordinary flows are reading.
    pub fn take_stock(&mut self) -> usize {
        let reads = || self.sent.values().filter(|sent| sent.reading > 0 && !sent.is_idle);
        let others = BTreeSet::from_iter(reads().filter(|it| !it.is_fetch).map(|it| it.flow));
        self.fetching = reads().filter(|sent| sent.is_fetch).map(|sent| sent.reading).sum();
        self.brings_news =
            matches!(self.pipe.role, CircuitRole::ShortLived | CircuitRole::LongLived)
                && reads().any(|sent| sent.is_pinned);
        self.keeps_fetches = false;
        others.len()
    }

    /// Whether it could take the fetches while the long-lived circuit brings the front page.
    pub fn can_stand_in(&self) -> bool {
        self.pipe.role == CircuitRole::ShortLived && !self.brings_news && !self.is_avoided()
    }

    /// No other circuit can take the fetches, so the long-lived one does, whatever else it brings.
    pub fn keep_fetches(&mut self) {
        self.keeps_fetches = self.pipe.role == CircuitRole::LongLived;
    }

    /// Whether its courier should give all fetches together one turn, and so leave every other
    /// to a publish or to news.
    pub fn are_fetches_one(&self) -> bool {
        self.is_pace_steady || self.brings_news && self.waiting_fetches > FEW_FLOWS
    }

    /// Whether a fetch may ask for more. However many there are, together they ask only so far
    /// ahead, since whatever else is read waits behind them at the courier. News keeps to its circuit
    /// and needs most of it to be in time (R19), so a fetch that has `read` its start keeps to the other.
    /// So does a crowd of fetches, in which one or another is always at its start.
    pub fn has_room_for_fetch(&self, read: u64) -> bool {
        let ahead = timing::lane_ahead(self.lane) / (1 + u32::from(self.are_fetches_one()));
        // Short-lived circuits lose time at each change, so a fetch leaves less to them alone.
        let shared = match self.pipe.role {
            CircuitRole::LongLived => BESIDE_NEWS_BYTES * 3 / 2,
            _ => BESIDE_NEWS_BYTES,
        };
        let may_share = read < shared && self.waiting_fetches <= FEW_FLOWS;
        (!self.brings_news || self.keeps_fetches || may_share)
            && (self.flows() <= FEW_FLOWS
                || self.fetching < self.lane.circuit_bytes_in(Direction::Down, ahead))
    }

    pub fn message_bytes(&self) -> usize {
        self.message_bytes
    }

    pub fn has_room_for_read(&self) -> bool {
        self.sent.len() < self.lane.errands_max()
            && self.message_bytes + SMALL_BYTES_MAX <= self.lane.errand_bytes_max()
    }

    pub fn has_room_for_call(&self, bytes: usize) -> bool {
        // A whole stripe waits until it could soon leave. Another circuit may be free sooner.
        let is_early = bytes > STRIPE_DATA_BYTES / 2
            && self.queued_bytes
                > self.lane.circuit_bytes_in(Direction::Up, UPLOAD_LEAD) + READS_ROOM_BYTES;
        !is_early
            && self.sent.len() < self.lane.errands_max() * 3 / 4
            && self.message_bytes + bytes + READS_ROOM_BYTES <= self.lane.errand_bytes_max()
    }

    /// Whether an upload of `bytes` would be through before the circuit is replaced.
    pub fn outlasts(&self, bytes: usize, now: Instant) -> bool {
        let cells = (self.queued_bytes + bytes) / self.lane.payload_bytes(Direction::Up);
        let time = self.lane.tick() * cells as u32;
        // Requests for reads share the cells, but take next to nothing of a fast lane's.
        let slack = if self.lane.is_fast() { (time / 4).min(STORE_TIME) } else { time / 4 };
        now + time + slack + STORE_TIME < self.pipe.retire_at
    }

    /// Whether a short store should wait for the next tail. This one would end before the answer,
    /// and two couriers would then write the stripe.
    pub fn would_repeat(&self, upload_time: Duration, now: Instant) -> bool {
        let (round_trip, is_end_sure) =
            (timing::round_trip(self.lane), self.pipe.dries_at.is_some());
        is_end_sure
            && upload_time <= 3 * round_trip
            && now + upload_time + STORE_TIME + 2 * round_trip > self.pipe.retire_at
    }

    /// `may_move` is for a read that another courier could answer.
    pub fn send(&mut self, flow: &FlowState, part: Part, message: Bytes, may_move: bool) {
        if self.pipe.role == CircuitRole::Keys {
            self.pipe.cargo.get_or_init(|| flow.cargo());
        }
        let id = loop {
            self.sent_count += 1;
            let id = (self.sent_count % u64::from(REFUSED)) as MessageId;
            if id != 0 && !self.sent.contains_key(&id) {
                break id;
            }
        };
        let (tag, message_bytes, asked) = (message[0], message.len(), part.range.len());
        let is_passed = part.is_stalled(self.lane) && self.can_pass();
        let reading = if is_passed { 0 } else { asked };
        let (is_fetch, may_use_visit) = (flow.is_fetch(), may_move && flow.is_fetch());
        self.fetching += if is_fetch { reading } else { 0 };
        let is_pinned = flow.is_pinned();
        let (class, is_idle, flow) = (usize::from(flow.idle), flow.idle, flow.serial);
        self.message_bytes += message_bytes;
        self.queued_bytes += message_bytes;
        if reading > 0 {
            *self.reading[class].entry(flow).or_default() += reading;
            self.free_at = self.free_at.max(Instant::now())
                + timing::transfer_time(self.lane, Direction::Down, reading);
        }
        let sent = Sent {
            overdue_at: may_move.then_some(self.cover[class] + part.patience),
            read: (asked > 0).then(|| (part.job, part.range.clone())),
            part: Some(part),
            answer: Vec::new(),
            is_repeated: false,
            sent_at: self.age,
            cover_at: self.cover[0],
            order: self.sent_count,
            flow,
            is_idle,
            is_fetch,
            is_pinned,
            may_use_visit,
            message_bytes,
            reading,
            overdue: false,
            written_off: false,
            asked,
            received: 0,
        };
        self.sent.insert(id, sent);
        self.pipe.outgoing.lock().push(tag, id, message);
    }

    /// Counts `bytes` of an answer, and returns what it answers.
    pub fn receive(&mut self, id: MessageId, bytes: usize) -> Option<&mut Sent> {
        let sent = self.sent.get_mut(&id)?;
        if sent.received == 0 && sent.asked > 0 && !sent.is_idle {
            // While holders are slow, a block that is cut short costs more than the cover does.
            let is_starved = self.cover[0] - sent.cover_at > timing::round_trip(self.lane);
            let block_time = timing::transfer_time(self.lane, Direction::Down, BLOCK_BYTES);
            self.lag = (self.age - sent.sent_at + block_time) * u32::from(is_starved);
        }
        sent.received += bytes;
        sent.part.iter_mut().for_each(|part| part.starved = Duration::ZERO);
        if bytes > 0 {
            self.served = self.served.into_iter().chain([sent.turn()]).min();
        }
        sent.release(bytes, &mut self.reading);
        Some(sent)
    }

    /// Gives, once a second, the earliest errand whose answer has moved in that time.
    pub fn take_served(&mut self, now: Instant) -> Option<StartOrder> {
        let served = self.served.take_if(|_| now - self.served_since >= PROGRESS_INTERVAL)?;
        self.served_since = now;
        Some(served)
    }

    /// The errands whose answers are still wanted.
    pub fn wanted(&self) -> impl Iterator<Item = (StartOrder, &Part)> {
        self.sent.values().filter_map(|sent| Some((sent.turn(), sent.part.as_ref()?)))
    }

    /// Forgets an errand whose answer is complete.
    pub fn answered(&mut self, id: MessageId) {
        let Some(mut sent) = self.sent.remove(&id) else { return };
        sent.release(usize::MAX, &mut self.reading);
        self.message_bytes -= sent.message_bytes;
        self.overdue -= usize::from(sent.overdue);
    }

    /// Whether a long errand has gone further out since the last call.
    pub fn is_uploading(&mut self) -> bool {
        let queued = self.pipe.outgoing.lock().queued_bytes();
        std::mem::replace(&mut self.queued_bytes, queued) > queued && queued > 0
    }

    /// Counts a cell. Returns the errands that should now be asked elsewhere.
    ///
    /// While all other circuits are late too, the holders are to blame, and asking twice would only
    /// add to their load.
    pub fn count_cell(&mut self, filling: Filling, are_others_late: bool) -> Vec<Part> {
        let is_cover = [filling != Filling::Answers, filling == Filling::Cover]
            .map(|is_cover| is_cover && self.queued_bytes == 0);
        self.age += self.lane.tick();
        for (cover, is_cover) in self.cover.iter_mut().zip(is_cover) {
            *cover += self.lane.tick() * u32::from(is_cover);
        }
        let held_back = self.hold_back(is_cover);
        let is_stalling = held_back > timing::stalling_after(self.lane);
        if is_stalling {
            self.pipe.distrust();
        }
        self.shun_if_distrusted();
        if is_cover[0] {
            self.pass_stalled_reads();
        }
        let mut moved = Vec::new();
        for sent in self.sent.values_mut() {
            let Some(part) = &sent.part else { continue };
            let is_stuck = sent.order == self.oldest && held_back > part.patience;
            let cover = self.cover[usize::from(sent.is_idle)];
            let is_overdue = sent.overdue_at.is_some_and(|at| at <= cover || is_stuck);
            if is_overdue && !are_others_late || is_stalling {
                let slow = Some(self.pipe.courier());
                moved.push(Part {
                    patience: part.patience.saturating_mul(2),
                    slow,
                    ..part.clone()
                });
                (sent.part, sent.overdue) = (None, true);
                self.overdue += 1;
                sent.release(usize::MAX, &mut self.reading);
            }
        }
        if is_stalling {
            self.overdue = 0;
            self.sent.values_mut().for_each(|it| (it.overdue, it.written_off) = (false, true));
        }
        moved
    }

    /// Counts a cell of cover, and takes the reads that have stalled out of their flows' windows.
    /// A stack whose holders are gone would fill those until its spare copies were found.
    fn pass_stalled_reads(&mut self) {
        let can_pass = self.can_pass();
        for sent in self.sent.values_mut().filter(|sent| sent.received == 0) {
            let Some(part) = &mut sent.part else { continue };
            part.starved += self.lane.tick();
            if can_pass && part.is_stalled(self.lane) {
                sent.release(usize::MAX, &mut self.reading);
            }
        }
    }

    /// Whether more may be asked in the place of stalled reads. Only a visit's courier can keep that
    /// from holders that are overloaded.
    fn can_pass(&self) -> bool {
        let passed = self.sent.values().filter(|sent| sent.reading == 0 && sent.part.is_some());
        self.lane.is_spare()
            && self.lane.is_fast()
            && !self.are_holders_slow()
            && passed.map(|sent| sent.asked).sum::<usize>() < STRIPE_DATA_BYTES
    }

    /// Each time that the courier is distrusted anew, it is shunned for twice as long.
    fn shun_if_distrusted(&mut self) {
        let distrusts = self.pipe.distrusts();
        let is_new = std::mem::replace(&mut self.distrusts, distrusts) < distrusts;
        if is_new && self.age >= self.shunned_until {
            self.shunned_until = self.age + timing::SHUNNED_FOR * (1 << self.shuns);
            self.shuns = DOUBLINGS_MAX.min(self.shuns + 1);
        }
    }

    /// Ages the oldest errand, and returns how much longer it has waited than the traffic
    /// explains. Cover alone would miss a courier that drops one errand and serves the rest.
    fn hold_back(&mut self, is_cover: [bool; 2]) -> Duration {
        let expected = || self.sent.values().filter(|sent| !sent.written_off);
        let Some(oldest) = expected().min_by_key(|sent| sent.turn()) else { return Duration::ZERO };
        if self.oldest != oldest.order {
            self.oldest = oldest.order;
            (self.oldest_for, self.oldest_excused) = Default::default();
        }
        let is_leaving = oldest.message_bytes > SMALL_BYTES_MAX && self.queued_bytes > 0;
        let class = usize::from(oldest.is_idle);
        if is_cover[class] || !is_leaving && !oldest.is_idle {
            self.oldest_for += self.lane.tick();
        }
        let cells = |bytes: usize, direction| (bytes / self.lane.payload_bytes(direction)) as u32;
        // Reads that were asked again elsewhere still come, and flows take turns.
        let (mut owed, mut in_its_flow) = (0, 0);
        for sent in expected().filter(|sent| oldest.is_idle || !sent.is_idle) {
            let bytes = sent.asked.saturating_sub(sent.received);
            owed += bytes;
            in_its_flow += if sent.flow == oldest.flow { bytes } else { 0 };
        }
        let owed = owed.max(in_its_flow * self.flows() / 2);
        let ahead = cells(owed + oldest.received.min(BLOCK_BYTES), Direction::Down)
            + cells(self.sent.len() * SMALL_BYTES_MAX, Direction::Up);
        // What was ahead of it explains its wait even once that has come.
        self.oldest_excused = self.oldest_excused.max(self.lane.tick() * ahead * 2);
        self.oldest_for.saturating_sub(self.oldest_excused)
    }

    /// The cells that come before a read's answer begins, on a visit's tail. Such a tail often has
    /// fewer left when it is handed over, since the next one's courier had to be dialled (B3321).
    fn answer_cells(&self) -> u32 {
        let wait = self.pipe.flows_at.saturating_duration_since(self.opened_at);
        // Where the leg is short, holders are near too.
        let holders_time = HOLDERS_TIME.min(wait * 3 / 8);
        if self.lane.is_spare() { self.lane.ticks_in(wait + holders_time) } else { 0 }
    }

    /// Returns all that is wanted but the start of each flow's reads, which `cells` will bring.
    pub fn hand_over(&mut self, cells: u32) -> Vec<Part> {
        // Counting on one byte too many would cost a round trip.
        let per_cell = self.lane.payload_bytes(Direction::Down) - 3 * HEADER_BYTES;
        let share = per_cell * cells as usize / self.flows().max(1);
        let has_all_left = self.pipe.outgoing.lock().queued_bytes() == 0;
        let shortfall = self.answer_cells().saturating_sub(cells);
        let mut in_turn: Vec<_> = self.sent.values_mut().collect();
        in_turn.sort_by_key(|sent| (sent.received == 0, sent.reading == 0, sent.order));
        let (mut rooms, mut moved) = (BTreeMap::new(), Vec::new());
        for sent in in_turn {
            let Some(part) = &mut sent.part else { continue };
            let room = rooms.entry(sent.flow).or_insert(share);
            // The cells that will still come take as long as an answer does, but for the shortfall.
            let cells_ago = self.lane.ticks_in(self.age - sent.sent_at);
            let in_time = match sent.received {
                0 => per_cell * cells_ago.saturating_sub(1 + shortfall) as usize,
                _ => usize::MAX,
            };
            let will_come = !sent.is_idle && (has_all_left || cells_ago > cells);
            // Reads that were sent together share those cells.
            *room = in_time.min(*room);
            let kept = if will_come { part.range.len().min(*room) } else { 0 };
            *room -= kept;
            if sent.asked == 0 {
                sent.is_repeated = true;
                moved.push(part.clone());
            } else if kept == 0 {
                moved.extend(sent.part.take());
            } else if kept < part.range.len() {
                let cut = part.range.start + kept as u32;
                moved.push(Part { range: cut..part.range.end, ..part.clone() });
                part.range.end = cut;
            }
        }
        // While holders are slow, it is worth waiting for the courier that has the blocks.
        let warm = self.are_holders_slow().then(|| self.pipe.courier());
        moved.iter_mut().for_each(|part| part.warm = warm);
        moved
    }

    /// Counts a cell of a tail that has been handed over. If that is cover where a read's answer
    /// was due, its holders are late, and it is returned so that the next tail is asked too (B3620).
    pub fn count_last_cell(&mut self, filling: Filling) -> Vec<Part> {
        self.age += self.lane.tick();
        if filling != Filling::Cover || !self.lane.is_spare() || self.are_holders_slow() {
            return Vec::new();
        }
        let Some(due) = self.age.checked_sub(self.lane.tick() * self.answer_cells()) else {
            return Vec::new();
        };
        let late = self.sent.values_mut().filter(|it| it.overdue_at.is_some() && it.sent_at < due);
        late.filter_map(|sent| sent.part.take()).collect()
    }

    /// Returns what is still to come of the reads that a key circuit could answer.
    pub fn take_reads_for_visit(&mut self) -> Vec<Part> {
        let reads = self.sent.values_mut().filter(|sent| sent.may_use_visit);
        reads.filter_map(|sent| sent.part.take()).collect()
    }

    /// Forgets everything, and returns what is still wanted.
    pub fn take_all(&mut self) -> Vec<Part> {
        (self.message_bytes, self.overdue) = (0, 0);
        self.reading = Default::default();
        let sent = std::mem::take(&mut self.sent).into_values();
        sent.filter(|sent| !sent.is_repeated).filter_map(|sent| sent.part).collect()
    }
}

impl Sent {
    fn turn(&self) -> StartOrder {
        StartOrder { is_idle: self.is_idle, order: self.order }
    }

    fn release(&mut self, bytes: usize, reading: &mut [BTreeMap<Serial, usize>; 2]) {
        let reading = &mut reading[usize::from(self.is_idle)];
        let bytes = bytes.min(self.reading);
        self.reading -= bytes;
        if let Some(total) = reading.get_mut(&self.flow) {
            *total -= bytes;
            if *total == 0 {
                reading.remove(&self.flow);
            }
        }
    }
}
