//! The client's half of lockstep.
//!
//! Cells are acknowledged as they come, but looked into one **step** at a time, and each is answered
//! with a **plan**: what the client has to say to the courier by then. So what it says follows from
//! the cells' order and not from their times. A cell going up has room for two parts: plans first,
//! and then a **prompt** part, which the middle passes on at once.

use std::{collections::VecDeque, time::Duration};

use super::{Event, Leg};
use crate::{
    Broken, Direction, Time,
    message::{DownHeader, NO_TAIL, StepHeader, TailId},
    resume::{self, Proof, Ticket, Unacked},
};

/// More cells than this cannot wait for their steps, unless the middle runs far ahead of its rate.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub struct Steps {
    /// Cells that have come, with their ticks.
    waiting: VecDeque<(u64, Vec<u8>)>,
    /// The newest cell's tick, and when it would have come had nothing held it up.
    newest: Option<(u64, Time)>,
    /// The tail that the middle has said to plan for.
    pub plans_to: TailId,
    owes_plan: bool,
    /// Whether the last cell held only plans.
    was_full: bool,
    plans: VecDeque<Vec<u8>>,
    unacked: Unacked,
    usual_round_trip: Option<Duration>,
    tickets: u32,
}

/// A leg's next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// When its cell was due.
    pub at: Time,
    pub has_come: bool,
}

impl Leg {
    /// Takes in a `Cell` frame, and keeps it for its step. Says whether it is from a courier.
    /// If the guard has altered it, nothing changes.
    pub fn receive(&mut self, now: Time, cell: &mut [u8]) -> Result<bool, Broken> {
        let (cell, steps) = (&*self.stage.layer()?.down.open(cell)?, &mut self.steps);
        let (step, rest) = cell.split_first_chunk().ok_or(Broken)?;
        let header = DownHeader::decode(*rest.first_chunk().ok_or(Broken)?);
        let has_room = steps.waiting.len() + steps.plans.len() < WAITING_MAX;
        let window = self.window.as_mut().filter(|_| has_room).ok_or(Broken)?;
        window.receive(header.ack, now)?;
        if let Some(trip) = steps.unacked.keep(window.in_flight()).map(|made_at| now - made_at) {
            steps.usual_round_trip =
                Some((steps.usual_round_trip.unwrap_or(trip) * 15 + trip) / 16);
        }
        let tick = StepHeader::decode(*step).tick;
        let (tick, due) = steps.newest.map_or((tick.into(), now), |(last, due)| {
            let ticks = tick.wrapping_sub(last as u8);
            // A hundredth more lets it follow a slower clock, or a longer way.
            (last + u64::from(ticks), now.min(due + self.shape.tick * ticks.into() * 101 / 100))
        });
        steps.newest = Some((tick, due));
        steps.waiting.push_back((tick, cell.to_vec()));
        Ok(header.from != NO_TAIL)
    }

    /// `None` until a first cell has come.
    pub fn next_step(&self) -> Option<Step> {
        let ((newest, due), tick) = (self.steps.newest?, self.shape.tick);
        Some(match self.steps.waiting.front() {
            Some((first, _)) => {
                Step { at: due.saturating_sub(tick * (newest - first) as u32), has_come: true }
            }
            None => Step { at: due + tick, has_come: false },
        })
    }

    /// Looks into the next cell, which it moves to `cell`. Call [`Self::plan`] before the next.
    pub fn step<'a>(&mut self, cell: &'a mut Vec<u8>) -> Result<Vec<Event<'a>>, Broken> {
        (_, *cell) = self.steps.waiting.pop_front().ok_or(Broken)?;
        self.steps.owes_plan = true;
        let (header, rest) = cell.split_first_chunk_mut().ok_or(Broken)?;
        let StepHeader { plans_to, plans_left, .. } = StepHeader::decode(*header);
        let mut events = self.read_cell(rest)?;
        let earlier = std::mem::replace(&mut self.steps.plans_to, plans_to);
        if earlier != plans_to && earlier == self.sending_to && self.tails.contains_key(&earlier) {
            events.push(Event::Closing(earlier, plans_left.into()));
        }
        if let Some(tail) = self.tails.get_mut(&plans_to).filter(|_| earlier != plans_to) {
            tail.layer()?;
            events.push(Event::Began(plans_to));
        }
        Ok(events)
    }

    /// Answers the last step, if that is not done yet, with the fragments that `fill` adds.
    pub fn plan(&mut self, fill: impl FnOnce(&mut Vec<u8>, usize)) {
        if !std::mem::take(&mut self.steps.owes_plan) {
            return;
        }
        let (to, size) =
            (self.steps.plans_to, 1 + self.shape.payload_bytes[Direction::Up as usize]);
        let mut part = Vec::with_capacity(1 + self.shape.tail_cell_bytes(Direction::Up));
        part.push(to);
        let tail = self.tails.get_mut(&to).and_then(|tail| tail.layer().ok());
        let tail = tail.inspect(|_| fill(&mut part, size)).filter(|_| part.len() > 1);
        part.resize(size, 0);
        // Prompt parts overtake plans, so plans are counted apart, as a leg's notes are.
        tail.map_or(&mut self.noise, |tail| &mut tail.up).seal_apart(&mut part, 1);
        self.steps.plans.push_back(part);
    }

    /// Adds the count of plans and both parts to `cell`. How many are plans follows from the times
    /// of the middle's cells alone, so the middle learns nothing from it.
    pub(super) fn add_parts(
        &mut self,
        urgent: bool,
        cell: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>, usize),
    ) {
        // Plans that are behind leave every other cell its prompt part, and notes must wait.
        let plans = self.steps.plans.len().min(if self.steps.was_full { 1 } else { 2 });
        self.was_note |= self.steps.was_full && self.steps.plans.len() > 1;
        self.steps.was_full = plans == 2;
        cell.push(plans as u8);
        self.steps.plans.drain(..plans).for_each(|plan| cell.extend(plan));
        if plans < 2 {
            self.add_part(urgent, cell, fill);
        }
        if plans < 1 {
            self.add_notes(cell);
        }
    }

    /// Keeps a cell that has just been sent until it is acknowledged.
    pub(super) fn keep_sent(&mut self, now: Time, cell: &[u8]) {
        self.steps.unacked.push(now, cell.to_vec());
        self.steps.unacked.next_unsent();
    }

    /// The tail that prompt parts go to. Plans go to the next one a horizon sooner.
    pub fn sends_to(&self) -> TailId {
        self.sending_to
    }

    /// Whether the middle has no tail for it, now or soon.
    pub fn lacks_tail(&self) -> bool {
        [self.sending_to, self.steps.plans_to] == [NO_TAIL; 2]
    }

    /// How long its oldest cell has waited to be acknowledged, and how long that usually takes.
    pub fn wait(&self, now: Time) -> (Duration, Duration) {
        let wait = self.steps.unacked.oldest().map_or(Duration::ZERO, |made_at| now - made_at);
        (wait, self.steps.usual_round_trip.unwrap_or(self.shape.round_trip_max()))
    }

    /// A ticket that asks the middle whether the leg is still there, and the answer that says so.
    pub fn ask(&mut self) -> Result<(Vec<u8>, Proof), Broken> {
        let ticket = self.ticket(false)?;
        let answer = resume::answer_to(self.stage.layer()?, &ticket);
        Ok((ticket, answer))
    }

    /// A ticket that moves the leg to the guard that it goes through. Send the cells of
    /// [`Self::next_repeat`] after it.
    pub fn resume(&mut self) -> Result<Vec<u8>, Broken> {
        self.steps.unacked.rewind(0);
        self.ticket(true)
    }

    pub fn next_repeat(&mut self) -> Option<&[u8]> {
        self.steps.unacked.next_unsent()
    }

    fn ticket(&mut self, moves: bool) -> Result<Vec<u8>, Broken> {
        self.steps.tickets += 1;
        let (number, window) = (self.steps.tickets, self.window.as_ref().ok_or(Broken)?);
        let ticket = Ticket { number, moves, received: window.received(), acked: window.acked() };
        Ok(ticket.seal(self.stage.layer()?))
    }
}
