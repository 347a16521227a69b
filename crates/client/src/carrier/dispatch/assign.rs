//! Chooses a circuit for each errand.
//!
//! Reads are cut so that a flow's circuits all run dry at the same moment. Handing out whole
//! blocks would leave half of a reader's lane idle for up to two seconds at the end of each file.
//! For the same reason a flow uses only its fastest circuits, unless something speaks against them.
//! Only while holders are slow are blocks left whole, since the lane is then idle anyway.

use std::{cmp::Reverse, collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use shelf_net::{
    errand::{Errand, Refusal},
    lane::Direction,
    time::Instant,
};

use super::{Dispatcher, Part, Pending, Queue, load::Load};
use crate::carrier::{
    Failure, Route,
    flow::{FlowState, Question},
    pipe::{CircuitRole, Serial},
    timing,
};

/// The lane is cut into no more shares than this, and further flows take turns. Each slice costs a
/// request, and every lane's uplink has room for one in each cell or little more.
const SHARES_MAX: usize = 10;
/// On the slowest lanes, a smaller share would be under two cells.
const AHEAD_BYTES_MIN: usize = 4096;
/// A fetch that has asked for less than this goes before larger ones.
const SMALL_FETCH_BYTES: u64 = 64 * 1024;
/// After so many turns, the next goes to the fetch that has waited longest, whatever its size.
const OVERTAKES_MAX: u64 = 4;

/// Whether circuits of `rate` share a flow with the `fastest`. A fetch on two links shows its couriers
/// three middles, and few clients have all three, so the slower link must add two thirds.
pub fn joins(rate: u64, fastest: u64) -> bool {
    3 * rate >= 2 * fastest
}

impl Dispatcher {
    pub(super) fn assign(&mut self, now: Instant) {
        if self.queues.is_empty() {
            return;
        }
        let rules = (self.mailbox.is_pace_steady(), self.mailbox.awaits_visit(now));
        self.circuits.values_mut().for_each(|it| (it.is_pace_steady, it.awaits_visit) = rules);
        let mut turns: Vec<Serial> = self.queues.keys().copied().collect();
        let is_by_wait = self.turns - self.last_turn_by_wait >= OVERTAKES_MAX;
        // Among equals, whoever has waited longest goes first, and so a new flow before all others.
        turns.sort_by_cached_key(|flow| {
            let queue = &self.queues[flow];
            let last_turn = queue.flow.last_turn.load(Relaxed);
            match is_by_wait && queue.flow.is_fetch() {
                true => (SMALL_FETCH_BYTES, last_turn.max(queue.since)),
                false => (queue.fetch_size(), last_turn),
            }
        });
        let reading = self.circuits.values().map(Load::flows).max().unwrap_or(0);
        let waiting = self.queues.values().filter(|queue| !queue.flow.idle).count();
        let flows = waiting.max(reading).clamp(1, SHARES_MAX) as u32;
        // To any other flow, all fetches together count as one.
        let others = self.queues.values().filter(|it| !it.flow.idle && !it.flow.is_fetch()).count();
        let others = self.circuits.values_mut().map(Load::take_stock).fold(others, usize::max);
        if !self.circuits.values().any(Load::can_stand_in) {
            self.circuits.values_mut().for_each(Load::keep_fetches);
        }
        let fetches = self.queues.values().filter(|queue| queue.flow.is_fetch()).count();
        self.circuits.values_mut().for_each(|load| load.waiting_fetches = fetches);
        for flow in turns {
            let Some(mut queue) = self.queues.remove(&flow) else { continue };
            let before = self.turns;
            self.assign_calls(&mut queue, now);
            let flows = if queue.flow.is_fetch() { flows } else { flows.min(others as u32 + 1) };
            self.assign_reads(&mut queue, flows, now);
            if is_by_wait && queue.flow.is_fetch() && self.turns > before {
                self.last_turn_by_wait = self.turns;
            }
            if !queue.reads.is_empty() || !queue.calls.is_empty() {
                self.queues.insert(flow, queue);
            }
        }
    }

    fn note_turn(&mut self, flow: &FlowState) {
        self.turns += 1;
        flow.last_turn.store(self.turns, Relaxed);
    }

    fn assign_calls(&mut self, queue: &mut Queue, now: Instant) {
        let mut index = 0;
        while let Some(part) = queue.calls.get(index) {
            let Some(pending) = live(&mut self.jobs, &self.circuits, part) else {
                queue.calls.remove(index);
                continue;
            };
            let Question::Whole { message, nature } = &pending.job.question else { return };
            // Avoiding the long-lived circuit would have one circuit after another cut it short.
            let upload_time = timing::transfer_time(self.lane, Direction::Up, message.len());
            let is_long = 2 * upload_time > self.lane.turn().start;
            let route = if nature.stores && is_long { &Route::Any } else { &pending.job.route };
            // Short-lived circuits serve feeds, which must not be tied to a publish (R20). A fast
            // lane needs both circuits for its stores, so there the seals would hide nothing.
            let shuns_feeds = nature.names_own_stripe && !self.lane.is_fast();
            let drawbacks = |load: &Load| {
                let serves_feeds = load.pipe.role != CircuitRole::LongLived;
                // Better to send it again on the next long-lived circuit than to show it to those.
                let lasts = shuns_feeds && !serves_feeds || load.outlasts(message.len(), now);
                let can_store = load.pipe.can_store && lasts;
                (nature.stores && !can_store, shuns_feeds && serves_feeds)
            };
            let best = eligible(&mut self.circuits, &queue.flow, route, part, drawbacks)
                .filter(|load| load.has_room_for_call(message.len()))
                .filter(|load| {
                    !(nature.stores && shuns_feeds && load.would_repeat(upload_time, now))
                })
                .min_by_key(|load| load.message_bytes());
            match best {
                // It would be sent again on one tail after another, without end.
                Some(load) if upload_time > self.lane.long_turn().start => {
                    let courier = load.pipe.courier();
                    self.finish(
                        part.job,
                        Some(Failure::Refused { refusal: Refusal::Busy, courier }),
                    );
                }
                Some(load) => {
                    load.send(&queue.flow, part.clone(), message.clone(), false);
                    queue.calls.remove(index);
                    self.note_turn(&queue.flow);
                }
                None if *route == Route::Any => return,
                None => index += 1,
            }
        }
    }

    /// `flows` is how many share the lane.
    fn assign_reads(&mut self, queue: &mut Queue, flows: u32, now: Instant) {
        let flow = &*queue.flow;
        let ahead = |lane| match flow.idle {
            true => timing::idle_ahead(lane),
            false => timing::flow_ahead(lane).min(timing::lane_ahead(lane) / flows),
        };
        let window = |load: &Load| {
            let lane = load.pipe.lane;
            let wait = load.backlog(flow, now) - load.reading(flow);
            // On `sprint` that leaves the partner half of a stack.
            let ahead = if load.awaits_partner(now) { ahead(lane) * 9 / 16 } else { ahead(lane) };
            lane.circuit_bytes_in(Direction::Down, ahead).max(AHEAD_BYTES_MIN) + wait
        };
        let usable =
            || self.circuits.values().filter(|load| load.serves(flow) && !load.is_avoided());
        let fastest = usable().map(Load::rate).max().unwrap_or(0);
        let willing = || usable().filter(|load| joins(load.rate(), fastest));
        let asked: usize =
            willing().map(|it| it.backlog(flow, now) - it.under_way(flow, now)).sum();
        let waiting: usize = queue.reads.iter().map(|part| part.range.len()).sum();
        let rates: u64 = willing().map(Load::rate).sum();
        // Each slice makes holders send all three blocks. A small fetch is too little to matter.
        let spares_holders = flow.bytes_read.load(Relaxed) >= SMALL_FETCH_BYTES
            && willing().any(Load::are_holders_slow);
        let even = |load: &Load| {
            ((asked + waiting) as u64 * load.rate()).div_ceil(rates.max(load.rate())) as usize
                + load.under_way(flow, now)
        };

        let mut index = 0;
        while let Some(part) = queue.reads.get_mut(index) {
            let Some(pending) = live(&mut self.jobs, &self.circuits, part) else {
                queue.reads.remove(index);
                continue;
            };
            // The circuit that was asked first may have answered after all.
            let Some(start) = pending.first_missing(&part.range) else {
                queue.reads.remove(index);
                continue;
            };
            part.range.start = start;
            let Question::Read { stripes, column, .. } = &pending.job.question else { return };
            let route = &pending.job.route;
            let is_free = *route == Route::Any && part.slow.is_none();
            let level =
                |load: &Load| window(load).min(if is_free { even(load) } else { usize::MAX });
            let has_room = |load: &Load| {
                let (level, window) = (level(load), window(load));
                let slice_min = if level == window { part.range.len().min(window / 3) } else { 1 };
                load.has_room_for_read()
                    && (!is_free || flow.is_pinned() || load.has_time_for_read(flow, now))
                    && (!flow.is_fetch() || load.has_room_for_fetch(flow.bytes_read.load(Relaxed)))
                    && load.backlog(flow, now) + slice_min <= level
            };
            let best = eligible(&mut self.circuits, flow, route, part, |_| ())
                .filter(|load| has_room(load))
                .min_by_key(|it| {
                    (
                        Some(it.pipe.courier()) != part.warm,
                        it.backlog(flow, now) - it.under_way(flow, now),
                    )
                });
            let Some(load) = best else {
                if is_free {
                    return;
                }
                index += 1;
                continue;
            };
            let (lane, level, window) = (load.pipe.lane, level(load), window(load));
            // Less than this is not worth a slice of its own.
            let sliver = lane.payload_bytes(Direction::Down) / 4;
            let room = (level - load.backlog(flow, now)).max(sliver);
            // Two couriers would each fetch the blocks of a cut read, so cut only near the end.
            let far_from_end =
                load.backlog(flow, now) + part.range.len() + window / 2 <= even(load);
            let whole = part.range.len() < room + sliver
                || spares_holders
                || far_from_end && ahead(lane) == timing::flow_ahead(lane)
                || flow.is_pinned() && part.range.len() <= 2 * window;
            let len = if whole { part.range.len() } else { room } as u32;
            let offset = part.range.start;
            let read = Errand::Read { stripes: stripes.clone(), column: *column, offset, len };
            let slice = Part { range: offset..offset + len, ..part.clone() };
            let may_move = !flow.is_pinned() && !matches!(route, Route::Via(_));
            load.send(flow, slice, flow.encode_read(&read, load.are_fetches_one()), may_move);
            self.note_turn(flow);
            part.range.start += len;
            if part.range.is_empty() {
                queue.reads.remove(index);
            }
        }
    }
}

impl Queue {
    /// What its fetch has read and waits to ask for, up to [`SMALL_FETCH_BYTES`]. Other flows have 0.
    fn fetch_size(&self) -> u64 {
        let waiting = || self.reads.iter().map(|part| part.range.len() as u64).sum::<u64>();
        match self.flow.bytes_read.load(Relaxed) {
            _ if !self.flow.is_fetch() => 0,
            SMALL_FETCH_BYTES.. => SMALL_FETCH_BYTES,
            read => SMALL_FETCH_BYTES.min(read + waiting()),
        }
    }
}

/// The job of `part`, unless it has ended, been given up, or lost the circuit that it needs.
fn live<'a>(
    jobs: &'a mut BTreeMap<Serial, Pending>,
    circuits: &BTreeMap<Serial, Load>,
    part: &Part,
) -> Option<&'a Pending> {
    let job = &jobs.get(&part.job)?.job;
    let mut allowed = circuits.values().filter(|load| load.serves(&job.flow));
    let stranded = match job.route {
        Route::Via(courier) => allowed.all(|load| load.pipe.courier() != courier),
        _ => job.flow.is_pinned() && allowed.next().is_none(),
    };
    if stranded || job.reply.is_closed() {
        jobs.remove(&part.job)?.finish(Some(Failure::CourierGone));
    }
    jobs.get(&part.job)
}

/// The circuits that suit `part` best, whether or not they have room. A circuit's `drawbacks` for
/// this kind of errand count last.
fn eligible<'a, D: Ord + 'a, F: Fn(&Load) -> D + 'a>(
    circuits: &'a mut BTreeMap<Serial, Load>,
    flow: &'a FlowState,
    route: &'a Route,
    part: &Part,
    drawbacks: F,
) -> impl Iterator<Item = &'a mut Load> + use<'a, D, F> {
    let slow = part.slow;
    let objections = move |load: &Load| {
        let courier = load.pipe.courier();
        let (unwanted, failed) = match route {
            Route::Any => (false, None),
            Route::Avoid(couriers) => {
                (couriers.last() == Some(&courier), couriers.iter().position(|it| *it == courier))
            }
            Route::Via(wanted) => (*wanted != courier, None),
        };
        let is_slow = slow == Some(courier);
        (unwanted, is_slow, load.is_avoided(), drawbacks(load), failed)
    };
    let serving = circuits.values().filter(|load| load.serves(flow));
    let best = serving.map(|load| (objections(load), Reverse(load.rate()))).min();
    circuits.values_mut().filter(move |load| {
        let is_as_good =
            |(fewest, Reverse(rate)): &_| objections(load) == *fewest && joins(load.rate(), *rate);
        load.serves(flow) && best.as_ref().is_some_and(is_as_good)
    })
}
