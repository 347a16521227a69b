//! The middle's half of lockstep. It keeps each end's timing from the other.
//!
//! It makes one cell for the client on every tick, whatever couriers do, and replaces a failed
//! courier by itself. The client answers each cell with a plan, which goes up the tail a horizon
//! after that tick, however long the guard took.

use std::{collections::VecDeque, time::Duration};

use shelf_format::signing::PublicKey;

use super::{
    Action, Anchor, cells_left,
    downlink::Held,
    next_to,
    tail::{Stage, Tail},
};
use crate::{
    Broken, Direction, Shape, Time,
    message::{DownHeader, Loss, NO_TAIL, StepHeader, TailId},
    resume::{self, LegName, Proof, Ticket, Unacked},
};

/// Ticks that are further behind were missed while the server did not run, and are left out.
const BEHIND_TICKS_MAX: u32 = 3;
/// A leg ends when so many of its cells have no answer. A guard gives up on a client sooner.
const UNANSWERED_MAX: usize = 96;

/// What a middle makes of a ticket.
#[derive(Debug, PartialEq, Eq)]
pub enum Resumed {
    /// The leg stays where it is. This tells the client that it is still there.
    Asked(Proof),
    /// Its cells now go the way that the ticket came.
    Moved,
}

#[derive(Default)]
pub struct Steps {
    /// `None` until the leg runs.
    next_tick: Option<Time>,
    pub unacked: Unacked,
    /// When each plan that has yet to come is to go on.
    releases: VecDeque<Time>,
    /// The tail that the client has been told to plan for.
    plans_to: TailId,
    has_had_tail: bool,
    heard_at: Time,
    /// The longest that a courier has lately paused for, and then gone on.
    pub longest_pause: Duration,
    last_lost: Option<PublicKey>,
    last_ticket: u32,
    /// Cells that will come a second time.
    pub repeats: u16,
    /// While it has no guard: when it ends.
    pub ends_at: Option<Time>,
}

impl Anchor {
    /// How tickets name it, if it can be resumed.
    pub fn name(&self) -> Option<LegName> {
        self.leg.as_ref().filter(|_| self.shape.is_lockstep()).map(|it| resume::name_of(&it.layer))
    }

    /// The guard says that the client has gone, or has broken the rules. That is only its word.
    pub fn guard_left(&mut self, now: Time) {
        match &mut self.leg {
            Some(leg) if leg.steps.next_tick.is_some() => {
                leg.steps.ends_at = Some(now + self.shape.resume_within());
            }
            _ => self.leg_ended(now),
        }
    }

    /// An error changes nothing.
    pub fn handle_ticket(&mut self, bytes: &[u8]) -> Result<Resumed, Broken> {
        let leg = self.leg.as_mut().ok_or(Broken)?;
        let (ticket, steps) = (Ticket::open(&leg.layer, bytes)?, &mut leg.steps);
        let is_new = ticket.number > steps.last_ticket;
        let (_, window) = leg.running.as_mut().filter(|_| is_new).ok_or(Broken)?;
        if !ticket.moves {
            steps.last_ticket = ticket.number;
            return Ok(Resumed::Asked(resume::answer_to(&leg.layer, bytes)));
        }
        steps.unacked.rewind(ticket.received.wrapping_sub(window.acked()).into());
        steps.repeats = window.received().wrapping_sub(ticket.acked);
        (steps.last_ticket, steps.ends_at) = (ticket.number, None);
        Ok(Resumed::Moved)
    }

    /// The next cell for the guard. Ask just before each batch to it, and at no other time, or a
    /// cell's place in the batch would show when a courier was heard.
    pub fn poll_cell(&mut self) -> Option<&[u8]> {
        self.leg.as_mut()?.steps.unacked.next_unsent()
    }

    /// When [`Self::tick`] next makes a cell.
    pub fn next_tick(&self) -> Option<Time> {
        self.leg.as_ref()?.steps.next_tick
    }

    /// Makes the cells of the ticks up to `now`. Call it before any other method. It needs no timer,
    /// since nothing can have changed in between.
    pub fn tick(&mut self, now: Time) {
        let tick = self.shape.tick;
        while let Some(Steps { next_tick: Some(next), .. }) =
            self.leg.as_mut().map(|leg| &mut leg.steps)
            && *next <= now
        {
            let at = if now - *next > tick * BEHIND_TICKS_MAX { on_grid(now, tick) } else { *next };
            *next = at + tick;
            self.advance(at);
            self.judge_courier(at);
            self.appoint_standby(at);
            self.leave_room(at);
            self.make_step(at);
        }
    }

    /// Takes in what follows the acknowledgement in a cell: a count of plans, and two parts.
    pub(super) fn take_parts(&mut self, now: Time, body: &[u8]) -> Result<(), Broken> {
        let (shape, leg) = (self.shape, self.leg.as_mut().ok_or(Broken)?);
        let ((_, window), steps) = (leg.running.as_ref().ok_or(Broken)?, &mut leg.steps);
        steps.unacked.keep(window.in_flight());
        steps.heard_at = now;
        let is_first = steps.next_tick.is_none();
        // All legs share their ticks. A phase of its own would show at both ends.
        steps.next_tick.get_or_insert(on_grid(now, shape.tick) + shape.tick);
        let (&plans, parts) = body.split_first().ok_or(Broken)?;
        for (index, part) in (0..).zip(parts.chunks(1 + shape.tail_cell_bytes(Direction::Up))) {
            if index >= plans {
                self.take_part(now, part, is_first)?;
                continue;
            }
            let release = self.leg.as_mut().and_then(|leg| leg.steps.releases.pop_front());
            let release = release.ok_or(Broken)?;
            if let Some(tail) = self.tail(part[0]).filter(|tail| tail.takes_cells()) {
                if tail.plans.len() >= UNANSWERED_MAX {
                    return Err(Broken);
                }
                tail.plans.push_back((release, part[1..].to_vec()));
            }
        }
        Ok(())
    }

    /// Gives up a courier that has fallen silent, or far behind.
    fn judge_courier(&mut self, now: Time) {
        let (shape, has_standby) = (self.shape, self.tails.iter().any(Tail::stands_by));
        let Some(Steps { longest_pause, .. }) = self.leg.as_mut().map(|leg| &mut leg.steps) else {
            return;
        };
        *longest_pause -= *longest_pause / 512;
        let running = self.tails.iter_mut().filter(|tail| tail.stage >= Stage::Running);
        let silent = running.filter_map(|tail| {
            tail.misses_tick(*longest_pause, has_standby, &shape).then_some(tail)
        });
        if let Some(tail) = silent.min_by_key(|tail| tail.stage) {
            let id = tail.id;
            self.tail_ended(now, id, Loss::Failed);
        }
    }

    /// Has the courier leave out the cell whose place the next tail's handshake takes. It does so
    /// whether or not there is a next, or a courier could tell a client's last tail.
    fn leave_room(&mut self, now: Time) {
        let end = now + self.shape.lead();
        let mut running = self.tails.iter_mut().filter(|tail| tail.stage == Stage::Running);
        if let Some(tail) = running.find(|tail| tail.span.is_some_and(|span| span.1 == end)) {
            tail.skip(1);
            self.actions.push_back(Action::Skip(tail.id, 1));
        }
    }

    /// A tail that ran to `courier` is lost. If the next is built, it begins now.
    pub(super) fn fill_gap(&mut self, now: Time, courier: PublicKey) {
        self.leg.iter_mut().for_each(|leg| leg.steps.last_lost = Some(courier));
        let built = self.tails.iter_mut().filter(|tail| tail.stage == Stage::Built);
        if let Some((start, _)) = built.filter_map(|tail| tail.span.as_mut()).min() {
            *start = now.min(*start);
        }
    }

    /// Has a standby begin, if the plan for this tick would have no tail to go to.
    fn appoint_standby(&mut self, now: Time) {
        let (shape, release) = (self.shape, now + self.shape.horizon);
        let Some(steps) = self.leg.as_ref().map(|leg| &leg.steps) else { return };
        if !steps.has_had_tail
            || !steps.is_heard(now, &shape)
            || self.tails.iter().any(|tail| tail.takes_cells_at(release, &shape))
            || !self.tails.iter().any(Tail::stands_by)
        {
            return;
        }
        let spans = |stages: std::ops::Range<Stage>| {
            let tails = self.tails.iter().filter(move |tail| stages.contains(&tail.stage));
            tails.filter_map(|tail| Some((tail.id, tail.span?)))
        };
        let is_due = |(start, _): (Time, Time)| start <= release + shape.head_start();
        let built = || spans(Stage::Built..Stage::Draining).map(|(_, span)| span);
        let start = built().filter(|span| is_due(*span)).map(|(_, end)| end).fold(now, Time::max);
        let next = built().filter(|span| !is_due(*span)).map(|(start, _)| start).min();
        let late = spans(Stage::Asked..Stage::Built).find(|(_, span)| is_due(*span));
        late.into_iter().for_each(|(id, _)| self.tail_ended(now, id, Loss::Failed));
        let lost = self.leg.as_ref().and_then(|leg| leg.steps.last_lost);
        let standbys = self.tails.iter_mut().filter(|tail| tail.stands_by());
        if let Some(tail) = standbys.max_by_key(|tail| Some(tail.courier) != lost) {
            tail.begin(start);
            tail.cut(next.unwrap_or(Time::MAX));
        }
        self.advance(now);
    }

    fn make_step(&mut self, now: Time) {
        let (shape, tails) = (self.shape, &self.tails);
        let Some(leg) = &mut self.leg else { return };
        let (Some((_, window)), steps) = (&mut leg.running, &mut leg.steps) else { return };
        if steps.releases.len().max(window.in_flight() as usize) >= UNANSWERED_MAX {
            self.actions.push_back(Action::CloseLeg);
            return self.leg_ended(now);
        }
        let Some(ack) = window.send(now) else { return };
        let Held { from, number, bytes } = leg.downlink.pop(now, &shape);
        // The client must have a tail's handshake before it is told to use the tail.
        if !leg.downlink.has_notes() {
            // A measured round trip would be the guard's to change.
            leg.to = next_to(tails, leg.to, now, now + 2 * shape.tick, &shape);
            steps.plans_to = next_to(tails, steps.plans_to, now, now + shape.horizon, &shape);
            steps.has_had_tail |= steps.plans_to != NO_TAIL;
        }
        let (to, plans_to) = (leg.to, steps.plans_to);
        let [left, plans_left] =
            [to, plans_to].map(|tail| cells_left(tails, &leg.downlink, tail, now, &shape));
        let tick = (now.as_millis() / shape.tick.as_millis()) as u8;
        let mut cell = Vec::with_capacity(shape.leg_cell_bytes(Direction::Down));
        cell.extend(StepHeader { tick, plans_to, plans_left }.encode());
        cell.extend(DownHeader { ack, from, number, to, left }.encode());
        cell.extend(bytes);
        cell.resize(shape.leg_plain_bytes(Direction::Down), 0);
        leg.layer.down.seal_onto(&mut cell, 0);
        steps.unacked.push(now, cell);
        steps.releases.push_back(now + shape.horizon);
        // Once a tail's end is announced, the client counts on all of its cells.
        if steps.is_heard(now, &shape) && to == plans_to {
            self.skip_standing(now);
        }
    }
}

impl Steps {
    fn is_heard(&self, now: Time, shape: &Shape) -> bool {
        now < self.heard_at + shape.horizon
    }
}

/// The last multiple of `tick` that is not after `time`.
fn on_grid(time: Time, tick: Duration) -> Time {
    time - Time::from_nanos_u128(time.as_nanos() % tick.as_nanos())
}
