//! The middle, where a leg ends and its tails begin. It is the clock of all that a courier sees.
//!
//! Its caller gives it frames and the time, calls [`Anchor::advance`] by [`Anchor::deadline`], and
//! carries out each [`Action`] in order. It lives on after its leg, until its last tail has ended.

mod downlink;
mod steps;
mod tail;

use std::{collections::VecDeque, time::Duration};

use shelf_format::signing::SigningKey;

use self::{
    downlink::{Downlink, Held},
    steps::Steps,
    tail::{Stage, Tail},
};
use crate::{
    BEAT, Broken, Direction, Shape, Time,
    message::{
        DownHeader, DownNote, HANDSHAKE_BYTES_MAX, Loss, NO_TAIL, Order, Start, TailId, UpNote,
    },
    mux,
    onion::{self, Cipher, Layer, REPLY_BYTES},
    shape::beat_from,
    window::Window,
};

/// One that drains, one that runs and one that is being built, and a standby.
const TAILS_MAX: usize = 4;
/// How far ahead of its rate a courier may get.
const BURST: Duration = Duration::from_secs(5);
const BURST_TICKS: u32 = 15;
/// The least time that a courier gets to be dialled and to answer a handshake.
const ANSWER_TIME_MIN: Duration = Duration::from_millis(450);

/// A frame to send.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// To the client.
    Cell(Vec<u8>),
    Note(Vec<u8>),
    Stalled(bool),
    /// A leg that was draining has brought its last cell.
    CloseLeg,
    /// From now on, ask [`Anchor::poll_slot`] for this tail's cells.
    Open(TailId),
    /// To a courier.
    Run(TailId),
    Skip(TailId, u8),
    /// With the number of ticks that the tail has had.
    Drain(TailId, u32),
    /// The tail is forgotten. Its courier is told so, if it does not know.
    Close(TailId),
}

/// One leg and its tails.
pub struct Anchor {
    shape: Shape,
    steps: Steps,
    /// `None` once the client has gone.
    leg: Option<LegEnd>,
    tails: Vec<Tail>,
    noise: Cipher,
    actions: VecDeque<Action>,
}

struct LegEnd {
    layer: Layer,
    /// When its first cell came, and its counts since.
    running: Option<(Time, Window)>,
    /// The orders that no courier has heard of, and when each came: one standby, and one other.
    orders: Vec<(Order, Time)>,
    partial_note: Vec<u8>,
    downlink: Downlink,
    /// The tail that the client has been told to send to.
    to: TailId,
    is_stalled: bool,
    is_draining: bool,
}

impl Anchor {
    /// Answers a `Create`. Returns the body of the `Created` too. `seed` must be random and secret.
    pub fn answer(
        key: &SigningKey,
        shape: Shape,
        share: &[u8],
        seed: [u8; 32],
    ) -> Result<(Self, Vec<u8>), Broken> {
        let (layer, reply) = onion::answer(key, shape.lane, share)?;
        let leg = LegEnd {
            layer,
            running: None,
            orders: Vec::new(),
            partial_note: Vec::new(),
            downlink: Downlink::default(),
            to: NO_TAIL,
            is_stalled: false,
            is_draining: false,
        };
        let (noise, tails, actions) = (Cipher::for_noise(seed), Vec::new(), VecDeque::new());
        Ok((Self { shape, steps: Steps::new(shape), leg: Some(leg), tails, noise, actions }, reply))
    }

    /// Lets its tails have these `shapes` too, which differ only in their smaller cells.
    pub fn allow_steps(&mut self, shapes: impl IntoIterator<Item = Shape>) {
        self.steps.allow(shapes);
    }

    /// The leg is about to run, with the bandwidth for `lane` set aside.
    pub fn run_on(&mut self, lane: u8) -> Result<(), Broken> {
        self.steps.run_on(lane)
    }

    /// The byte of the lane whose size the cells down the leg have now.
    pub fn lane(&self) -> u8 {
        self.steps.leg().lane
    }

    // The client's side. After an error, call `leg_ended`.

    pub fn handle_note(&mut self, now: Time, body: &mut [u8]) -> Result<(), Broken> {
        let note = self.leg.as_mut().ok_or(Broken)?.layer.up.open_note(body)?;
        self.take_note(now, note)
    }

    /// Only for a leg whose bandwidth is set aside.
    pub fn handle_cell(&mut self, now: Time, cell: &mut [u8]) -> Result<(), Broken> {
        let (shape, leg) = (self.shape, self.leg.as_mut().ok_or(Broken)?);
        if !self.steps.has_up_cells_of(cell.len()) || leg.is_draining {
            return Err(Broken);
        }
        let &mut [a0, a1, to, ref body @ ..] = leg.layer.up.open(cell)? else { return Err(Broken) };
        let is_first = leg.running.is_none();
        let (_, window) = leg.running.get_or_insert_with(|| (now, Window::new(shape)));
        window.receive(u16::from_le_bytes([a0, a1]), now)?;
        if is_first {
            leg.orders.iter_mut().for_each(|(_, since)| *since = now);
        }
        if to == NO_TAIL {
            self.take_fragments(now, body)?;
        } else if let Some(tail) = self.tails.iter_mut().find(|tail| tail.id == to) {
            if body.len() != tail.shape.tail_cell_bytes(Direction::Up)
                || is_first && !self.steps.fits(&tail.shape)
            {
                return Err(Broken);
            }
            if is_first && tail.stage == Stage::Built {
                tail.begin(now);
            }
            if tail.waiting.len() >= 2 * shape.ticks_in(shape.round_trip_max()) as usize {
                return Err(Broken);
            }
            if tail.span.is_some() && tail.stage < Stage::Draining {
                tail.waiting.push_back(body.to_vec());
            }
        }
        self.advance(now);
        self.send_down(now, true);
        let leg = self.leg.as_mut().ok_or(Broken)?;
        let standing = leg.downlink.take_standing(now, &shape).min(u8::MAX.into()) as u8;
        let running = self.tails.iter_mut().find(|tail| tail.stage == Stage::Running);
        if let Some(tail) = running.filter(|_| standing > 0) {
            tail.skipped += u32::from(standing);
            self.actions.push_back(Action::Skip(tail.id, standing));
        }
        Ok(())
    }

    /// The client sends no more, and waits for the cells of tails that are ending anyway. A guard
    /// can forge this, so it changes nothing for any courier.
    pub fn drain_leg(&mut self, now: Time) {
        if let Some(leg) = &mut self.leg {
            leg.is_draining = true;
            leg.orders.clear();
        }
        self.send_down(now, false);
    }

    /// The client has gone. Every tail that has a time goes on as if it were idle, and a
    /// standby for a random while, so that its end does not date the client's.
    pub fn leg_ended(&mut self, now: Time) {
        self.leg = None;
        for tail in self.tails.iter_mut().filter(|tail| tail.span.is_none()) {
            tail.closes_at = Some(now + self.shape.linger_max.mul_f64(self.noise.fraction()));
        }
    }

    /// Ends every tail now, for a server that has no room left for them.
    pub fn abort(&mut self) {
        self.leg = None;
        self.actions.extend(self.tails.drain(..).map(|tail| Action::Close(tail.id)));
    }

    fn take_fragments(&mut self, now: Time, mut fragments: &[u8]) -> Result<(), Broken> {
        while let Some(fragment) = mux::next_fragment(&mut fragments)? {
            let partial = &mut self.leg.as_mut().ok_or(Broken)?.partial_note;
            if partial.len() + fragment.bytes.len() > HANDSHAKE_BYTES_MAX {
                return Err(Broken);
            }
            partial.extend(fragment.bytes);
            if fragment.last {
                let note = std::mem::take(partial);
                self.take_note(now, &note)?;
            }
        }
        Ok(())
    }

    fn take_note(&mut self, now: Time, note: &[u8]) -> Result<(), Broken> {
        let leg = self.leg.as_mut().ok_or(Broken)?;
        match UpNote::decode(note)? {
            Some(UpNote::Order(order)) => {
                self.steps.ordered(order.lane)?;
                let is_standby = |order: &Order| order.start == Start::Standby;
                let ids = leg.orders.iter().map(|(it, _)| it.tail);
                let mut ids = ids.chain(self.tails.iter().map(|it| it.id));
                if ids.any(|id| id == order.tail)
                    || leg.downlink.len() > 2 * self.shape.ticks_in(BURST) as usize + TAILS_MAX
                {
                    return Err(Broken);
                } else if is_standby(&order) && leg.running.is_some() {
                    // The leg's first cell has overtaken it, and a `Drop` follows.
                    return Ok(());
                }
                let alike = |(it, _): &mut (Order, Time)| is_standby(it) == is_standby(&order);
                let replaced = leg.orders.extract_if(.., alike).next();
                leg.orders.push((order, now));
                if let Some((Order { tail, .. }, _)) = replaced {
                    self.tell(now, DownNote::Lost { tail, loss: Loss::Replaced });
                }
            }
            Some(UpNote::Drop(id)) => {
                leg.orders.retain(|(order, _)| order.tail != id);
                match self.tails.iter_mut().find(|tail| tail.id == id && tail.is_standby) {
                    Some(tail) if tail.span.is_some() => tail.cut(now),
                    Some(_) => self.forget(id),
                    None => {}
                }
                self.advance(now);
            }
            None => {}
        }
        Ok(())
    }

    // The couriers' side. After an error, call `tail_ended`.

    pub fn handle_built(&mut self, now: Time, id: TailId, reply: &[u8]) -> Result<(), Broken> {
        let tail =
            self.tail(id).filter(|it| it.stage == Stage::Asked && reply.len() == REPLY_BYTES);
        let tail = tail.ok_or(Broken)?;
        tail.built(now);
        if let Some((start, _)) = tail.span {
            self.tails.iter_mut().filter(|it| it.id != id).for_each(|it| it.cut(start));
        }
        self.tell(now, DownNote::Built { tail: id, reply: reply.to_vec() });
        Ok(())
    }

    pub fn handle_tail_cell(&mut self, now: Time, id: TailId, cell: &[u8]) -> Result<(), Broken> {
        let shape = self.shape;
        let tail = self.tail(id).filter(|tail| tail.stage >= Stage::Running).ok_or(Broken)?;
        // A hundredth over the rate is allowed, for clocks that disagree.
        tail.due_at = tail.due_at.max(now) + shape.tick * 99 / 100;
        if cell.len() != tail.shape.tail_cell_bytes(Direction::Down)
            || tail.due_at > now + shape.longer_of(BURST, BURST_TICKS)
            || tail.has_sent_all(&shape)
        {
            return Err(Broken);
        }
        if tail.cells == 0 {
            tail.round_trip = now.saturating_sub(tail.since);
        }
        let number = tail.cells.try_into().map_err(|_| Broken)?;
        let is_trimmed = tail.is_next_trimmed(&shape);
        tail.cells += 1;
        if let Some(leg) = self.leg.as_mut().filter(|_| !is_trimmed) {
            leg.downlink.push(Held { from: id, number, bytes: cell.to_vec() }, &shape);
        }
        self.send_down(now, false);
        Ok(())
    }

    /// The link to a tail's courier has gone silent, or come back.
    pub fn handle_stall(&mut self, id: TailId, is_stalled: bool) {
        self.tail(id).into_iter().for_each(|tail| tail.is_stalled = is_stalled);
        self.report_stall();
    }

    /// Its courier has closed the tail, or cannot be reached.
    pub fn tail_ended(&mut self, now: Time, id: TailId, loss: Loss) {
        let Some(was_due) = self.tail(id).map(|tail| tail.stage == Stage::Draining) else { return };
        let stand_in = stand_ins(&self.tails).find(|(_, next)| *next == id);
        stand_in.and_then(|(it, _)| self.tail(it)).into_iter().for_each(Tail::run_on);
        self.forget(id);
        if was_due {
            return self.send_down(now, false);
        }
        // The next need no longer wait for it.
        let orders = self.leg.iter_mut().flat_map(|leg| &mut leg.orders);
        orders.for_each(|(_, since)| *since = now);
        self.tell(now, DownNote::Lost { tail: id, loss });
    }

    /// The cell that is due to go up an open tail: the client's, or noise in its place.
    pub fn poll_slot(&mut self, now: Time, id: TailId) -> Option<Vec<u8>> {
        let shape = self.shape;
        let is_open = |tail: &&mut Tail| (Stage::Open..Stage::Draining).contains(&tail.stage);
        let tail = self.tail(id).filter(is_open).filter(|tail| tail.slot_at <= now)?;
        // Slots that a blocked link has missed are not made up.
        tail.slot_at = (tail.slot_at + shape.slot()).max(now.saturating_sub(shape.slot()));
        let bytes = tail.shape.payload_bytes[Direction::Up as usize];
        tail.waiting.pop_front().or_else(|| {
            let mut noise = vec![0; bytes];
            self.noise.seal_onto(&mut noise, 0);
            Some(noise)
        })
    }

    /// Before then, [`Self::poll_slot`] has nothing for this tail.
    pub fn next_slot(&mut self, id: TailId) -> Option<Time> {
        self.tail(id).filter(|tail| tail.stage < Stage::Draining).map(|tail| tail.slot_at)
    }

    /// For a leg that [ticks down](Shape::ticks_down): sends its cell if that is due. Call it
    /// whenever the leg's link makes a batch. Returns when there may next be one.
    pub fn tick_down(&mut self, now: Time) -> Option<Time> {
        let shape = self.shape;
        let leg = self.leg.as_mut()?;
        let Some((since, _)) = leg.running else { return Some(now) };
        // The rest ends as the first courier is asked, so it shows nothing of when that answers.
        let rests =
            now < since + shape.lead() + BEAT && self.tails.iter().all(|it| it.span.is_none());
        let interval = if rests { shape.resting_tick() } else { shape.tick };
        if leg.downlink.take_tick(now, interval, &shape) {
            self.send_cell(now);
            self.send_down(now, false);
        }
        self.leg.as_ref()?.downlink.next_tick()
    }

    // Time.

    /// When [`Self::advance`] or [`Self::poll_order`] next has something to do.
    pub fn deadline(&self) -> Option<Time> {
        let orders = self.leg.iter().flat_map(|leg| &leg.orders);
        let releases = orders.filter_map(|(order, since)| self.release_time(order, *since));
        self.tails.iter().filter_map(|tail| tail.deadline(&self.shape)).chain(releases).min()
    }

    /// An order whose handshake must now go to its courier.
    pub fn poll_order(&mut self, now: Time) -> Option<Order> {
        let orders = self.leg.as_ref()?.orders.iter().enumerate();
        let (index, release) = orders
            .filter_map(|(index, (order, since))| Some((index, self.release_time(order, *since)?)))
            .find(|(_, release)| *release <= now)?;
        let leg = self.leg.as_mut()?;
        let (order, _) = leg.orders.remove(index);
        let Some(shape) = self.steps.shape_of(order.lane).filter(|it| self.steps.fits(it)) else {
            self.tell(now, DownNote::Lost { tail: order.tail, loss: Loss::Replaced });
            return self.poll_order(now);
        };
        let age = leg.running.as_ref().map_or(Time::ZERO, |(since, _)| now.saturating_sub(*since));
        let start = (order.start != Start::Standby).then(|| release + self.shape.lead());
        let tail = Tail::new(order.tail, shape, start, self.shape.life(order.beats, age), now);
        self.tails.push(Tail { is_hurried: order.start == Start::Soon, ..tail });
        Some(order)
    }

    /// `None` while the order must wait for something other than time.
    fn release_time(&self, order: &Order, since: Time) -> Option<Time> {
        let (lead, leg) = (self.shape.lead(), self.leg.as_ref()?);
        if self.tails.len() >= TAILS_MAX {
            return None;
        } else if order.start == Start::Standby {
            return Some(since);
        }
        leg.running.as_ref()?;
        let free_at = self.tails.iter().filter_map(|tail| tail.span).map(|(start, end)| {
            if order.start == Start::Soon { end.min(start + lead * 2) } else { end }
        });
        Some(beat_from(free_at.fold(since + lead, Time::max)) - lead)
    }

    /// Takes each tail to the stage that it should be in by `now`.
    pub fn advance(&mut self, now: Time) {
        let shape = self.shape;
        while let Some(tail) = (self.tails.iter_mut())
            .filter(|tail| tail.deadline(&shape).is_some_and(|at| at <= now))
            .min_by_key(|tail| tail.deadline(&shape))
        {
            let (id, stage) = (tail.id, tail.stage);
            // If the late one began a beat later, its courier would know which tail it follows.
            let stand_in = stand_ins(&self.tails).find(|(it, _)| *it == id);
            if let Some((_, late)) = stand_in {
                self.tail_ended(now, late, Loss::Failed);
                continue;
            }
            let Some(tail) = self.tails.iter_mut().find(|it| it.id == id) else { return };
            let (next, action) = match stage {
                _ if tail.closes_at.is_some() => {
                    self.forget(id);
                    continue;
                }
                Stage::Built => (Stage::Open, Action::Open(id)),
                Stage::Open => (Stage::Running, Action::Run(id)),
                Stage::Running => (Stage::Draining, Action::Drain(id, tail.ticks(&shape))),
                Stage::Asked | Stage::Draining => {
                    self.tail_ended(now, id, Loss::Failed);
                    continue;
                }
            };
            (tail.stage, tail.since) = (next, now);
            match next {
                // Tails that open together would otherwise all want the same batches.
                Stage::Open if !tail.is_standby => {
                    tail.slot_at = now + shape.slot().mul_f64(self.noise.fraction());
                }
                Stage::Open => tail.slot_at = now,
                Stage::Draining => tail.waiting.clear(),
                _ => {}
            }
            self.actions.push_back(action);
        }
    }

    // Output.

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Bytes of cells that wait here, either way.
    pub fn held_bytes(&self) -> usize {
        let down = self.leg.as_ref().map_or(0, |leg| leg.downlink.len());
        self.waiting_cells() * self.shape.tail_cell_bytes(Direction::Up)
            + down * self.shape.tail_cell_bytes(Direction::Down)
    }

    /// Drops the cells that wait to go down, for a server that is short of memory.
    pub fn shed(&mut self) {
        self.leg.iter_mut().for_each(|leg| leg.downlink.shed());
    }

    /// What every cell will touch, for a caller that prefetches.
    pub fn tails_memory(&self) -> &[impl Sized] {
        &self.tails
    }

    /// Whether the client has gone and every tail has ended.
    pub fn is_finished(&self) -> bool {
        self.leg.is_none() && self.tails.is_empty()
    }

    fn tail(&mut self, id: TailId) -> Option<&mut Tail> {
        self.tails.iter_mut().find(|tail| tail.id == id)
    }

    fn waiting_cells(&self) -> usize {
        self.tails.iter().map(|tail| tail.waiting.len()).sum()
    }

    fn forget(&mut self, id: TailId) {
        self.tails.retain(|tail| tail.id != id);
        self.actions.push_back(Action::Close(id));
        self.report_stall();
    }

    /// A leg is stalled if the tail that it runs is, or the newest standby of one that does not run.
    fn report_stall(&mut self) {
        let Some(leg) = &mut self.leg else { return };
        let matters = |tail: &&Tail| leg.running.is_none() || tail.id == leg.to;
        let is_stalled = self.tails.iter().rfind(matters).is_some_and(|tail| tail.is_stalled);
        if std::mem::replace(&mut leg.is_stalled, is_stalled) != is_stalled {
            self.actions.push_back(Action::Stalled(is_stalled));
        }
    }

    fn tell(&mut self, now: Time, note: DownNote) {
        let Some(leg) = &mut self.leg else { return };
        let mut bytes = note.encode();
        if leg.running.is_none() {
            leg.layer.down.seal_note(&mut bytes);
            return self.actions.push_back(Action::Note(bytes));
        }
        leg.downlink.push(Held { from: NO_TAIL, number: 0, bytes }, &self.shape);
        self.send_down(now, false);
    }

    /// Sends what the window allows, unless the leg waits for its tick. `may_be_empty` lets a cell
    /// go that carries only its header.
    fn send_down(&mut self, now: Time, may_be_empty: bool) {
        let shape = self.shape;
        let has_cell = |leg: &LegEnd| {
            leg.downlink.len() > 0 || may_be_empty && leg.downlink.has_cell(now, &shape)
        };
        while !shape.ticks_down && self.leg.as_ref().is_some_and(has_cell) && self.send_cell(now) {}
        let is_drained =
            |leg: &LegEnd| leg.is_draining && leg.cells_left(&self.tails, now, &shape) == 0;
        if self.leg.as_ref().is_some_and(is_drained) {
            self.actions.push_back(Action::CloseLeg);
            self.leg_ended(now);
        }
        self.report_stall();
    }

    /// Sends the leg's next cell, and says whether the window has allowed that.
    fn send_cell(&mut self, now: Time) -> bool {
        let (shape, waiting) = (self.shape, self.waiting_cells());
        let Some(leg) = &mut self.leg else { return false };
        let Some((_, window)) = &mut leg.running else { return false };
        let Some(received) = window.send(now) else { return false };
        self.steps.follow(&self.tails, &leg.downlink);
        let step = self.steps.leg();
        let Held { from, number, bytes } = leg.downlink.pop(now, &shape);
        // The client must have a tail's handshake before it is told to use the tail.
        if !leg.downlink.has_notes() {
            let to = next_to(&self.tails, leg.to, now, window.shortest_round_trip(), &shape);
            let earlier = std::mem::replace(&mut leg.to, to);
            if let Some(tail) = self.tails.iter_mut().find(|it| it.id == earlier && it.id != to) {
                tail.trimmed = leg.downlink.take_left_over() as u32;
            }
        }
        // Cells count as received once they have gone on, so the window bounds those that wait.
        let ack = received.wrapping_sub(waiting as u16);
        let left = leg.cells_left(&self.tails, now, &shape).min(u8::MAX.into()) as u8;
        let mut cell = Vec::with_capacity(step.leg_cell_bytes(Direction::Down));
        cell.extend(DownHeader { ack, from, number, to: leg.to, left }.encode());
        cell.extend(bytes);
        cell.resize(DownHeader::BYTES + step.tail_cell_bytes(Direction::Down), 0);
        leg.layer.down.seal_onto(&mut cell, 0);
        self.actions.push_back(Action::Cell(cell));
        true
    }
}

impl LegEnd {
    /// About how many cells will still come from other `tails` than the one that errands go to.
    fn cells_left(&self, tails: &[Tail], now: Time, shape: &Shape) -> u32 {
        let earlier = tails.iter().filter(|tail| tail.id != self.to);
        earlier.map(|tail| tail.cells_left(now, shape)).sum::<u32>()
            + self.downlink.cells_not_from(self.to) as u32
    }
}

/// Each tail that runs for a further beat if the next fails, and that next one.
fn stand_ins(tails: &[Tail]) -> impl Iterator<Item = (TailId, TailId)> {
    let pairs = tails.iter().flat_map(|tail| tails.iter().map(move |next| (tail, next)));
    pairs.filter(|(tail, next)| tail.can_run_on_for(next)).map(|(tail, next)| (tail.id, next.id))
}

/// The tail for the client's answer to a cell that leaves `now`, on a leg with this `round_trip`.
/// It never goes back to an earlier one.
fn next_to(tails: &[Tail], to: TailId, now: Time, round_trip: Duration, shape: &Shape) -> TailId {
    let answered_at = now + round_trip.min(shape.lead());
    let due = tails.iter().rfind(|tail| tail.takes_cells_at(answered_at, shape));
    let kept = tails.iter().find(|tail| tail.id == to && tail.stage < Stage::Draining);
    let is_ahead = |tail: &&Tail| tail.span.is_some_and(|(start, _)| start > now);
    // The next tail is often due before its courier has answered. That is no failure, and "no tail"
    // would make the client give up the leg (B3020). A dial and a handshake take three round trips
    // between servers, which is about what the leg takes.
    let answer_time = (2 * round_trip).clamp(ANSWER_TIME_MIN, shape.lead());
    let is_awaited = |tail: &Tail| tail.stage == Stage::Asked && now < tail.since + answer_time;
    let awaits_next = |tail: &&Tail| {
        let is_too_soon = tail.span.is_some_and(|(_, end)| now + shape.lead() <= end + shape.tick);
        let may_run_on = stand_ins(tails).any(|(it, _)| it == tail.id);
        is_too_soon || may_run_on || tails.iter().any(is_awaited)
    };
    kept.filter(is_ahead).or(due).or(kept.filter(awaits_next)).map_or(NO_TAIL, |tail| tail.id)
}
