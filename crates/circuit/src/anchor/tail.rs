//! One tail at its middle. Once its courier has heard of it, its times are fixed.

use std::{collections::VecDeque, time::Duration};

use crate::{BEAT, Shape, Time, message::TailId, shape::beat_from, tip::LAST_CELLS_MAX};

/// Every link has room for one more cell in this many.
const CELLS_PER_SPARE_CELL: u32 = 100;

/// In the order that a tail goes through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// The courier has been sent the handshake.
    Asked,
    Built,
    /// Cells go up.
    Open,
    /// Cells come down too.
    Running,
    /// The courier has been told to stop, and its last cells are on their way.
    Draining,
}

pub struct Tail {
    pub id: TailId,
    /// Only its sizes may differ from those of its leg's first.
    pub shape: Shape,
    pub stage: Stage,
    /// When it came to that stage.
    pub since: Time,
    pub is_standby: bool,
    pub life: Duration,
    /// When it begins and ends. A standby has neither until it is used.
    pub span: Option<(Time, Time)>,
    /// Whether its client wants the tail before it to end early.
    pub is_hurried: bool,
    /// Whether it has had its further beat.
    pub has_run_on: bool,
    /// When an unused standby ends, once its leg has.
    pub closes_at: Option<Time>,
    /// When the next cell goes up.
    pub slot_at: Time,
    /// The client's cells that wait for slots.
    pub waiting: VecDeque<Vec<u8>>,
    /// How many cells have come down.
    pub cells: u32,
    /// And how many the courier was told to leave out.
    pub skipped: u32,
    /// How many of its last cells the middle drops.
    pub trimmed: u32,
    /// How long the first cell took.
    pub round_trip: Duration,
    /// When all of them would have been due.
    pub due_at: Time,
    pub is_stalled: bool,
}

impl Tail {
    /// `start` is a beat, or `None` for a standby.
    pub fn new(id: TailId, shape: Shape, start: Option<Time>, life: Duration, now: Time) -> Self {
        Self {
            id,
            shape,
            stage: Stage::Asked,
            since: now,
            is_standby: start.is_none(),
            life,
            span: start.map(|start| (start, start + life)),
            is_hurried: false,
            has_run_on: false,
            closes_at: None,
            slot_at: now,
            waiting: VecDeque::new(),
            cells: 0,
            skipped: 0,
            trimmed: 0,
            round_trip: Duration::ZERO,
            due_at: now,
            is_stalled: false,
        }
    }

    /// Starts a standby. Like any other tail, it ends on a beat.
    pub fn begin(&mut self, now: Time) {
        self.span = Some((now, beat_from(now) + self.life));
    }

    /// Has it wait for the next beat, if its handshake has missed its own.
    pub fn built(&mut self, now: Time) {
        (self.stage, self.since) = (Stage::Built, now);
        if self.span.is_some_and(|(start, _)| start < now) {
            self.span = Some((beat_from(now), beat_from(now) + self.life));
        }
    }

    /// Has it end at `time`, if that is sooner.
    pub fn cut(&mut self, time: Time) {
        self.span = self.span.map(|(start, end)| (start, end.min(time)));
    }

    /// Whether it could fill in for `next` for a beat, should that fail.
    ///
    /// Only a visit's tail does, and only once, so no courier keeps a reader for long.
    pub fn can_run_on_for(&self, next: &Self) -> bool {
        let is_followed =
            self.span.zip(next.span).is_some_and(|((_, end), (start, _))| end == start);
        self.shape.ticks_down
            && self.shape == next.shape
            && self.stage == Stage::Running
            && !self.has_run_on
            && !next.is_hurried
            && next.stage == Stage::Asked
            && is_followed
    }

    pub fn run_on(&mut self) {
        self.has_run_on = true;
        self.span = self.span.map(|(start, end)| (start, end + BEAT));
    }

    /// When it leaves its stage, if no frame makes it.
    pub fn deadline(&self, shape: &Shape) -> Option<Time> {
        match self.stage {
            _ if self.closes_at.is_some() => self.closes_at,
            Stage::Asked => Some(self.since + shape.lead() + BEAT),
            Stage::Built => self.span.map(|(start, _)| start.saturating_sub(shape.head_start())),
            Stage::Open => self.span.map(|(start, _)| start),
            Stage::Running => self.stops_at(shape),
            Stage::Draining => Some(self.since + shape.round_trip_max()),
        }
    }

    /// Whether a cell that reaches the middle at `time` should be for this tail.
    pub fn takes_cells_at(&self, time: Time, shape: &Shape) -> bool {
        let is_due = |(start, end)| (start..end).contains(&(time + shape.head_start()));
        (Stage::Built..Stage::Draining).contains(&self.stage) && self.span.is_some_and(is_due)
    }

    /// When its courier is told to stop. The next tail's handshake takes a cell, for which a brief
    /// tail must leave room.
    fn stops_at(&self, shape: &Shape) -> Option<Time> {
        let room = shape.tick * u32::from(self.life < shape.tick * CELLS_PER_SPARE_CELL);
        self.span.map(|(_, end)| end.saturating_sub(room))
    }

    /// How many ticks it runs for. More cells than that would take the next tail's room.
    pub fn ticks(&self, shape: &Shape) -> u32 {
        let span = self.span.zip(self.stops_at(shape));
        span.map_or(0, |((start, _), stop)| shape.ticks_in(stop.saturating_sub(start)))
    }

    pub fn has_sent_all(&self, shape: &Shape) -> bool {
        self.stage == Stage::Draining && self.cells >= self.ticks(shape)
    }

    /// Whether the cell that comes next is one of those that the middle drops.
    pub fn is_next_trimmed(&self, shape: &Shape) -> bool {
        self.trimmed > 0 && self.cells + self.skipped + self.trimmed >= self.ticks(shape)
    }

    /// How many more cells an honest courier will send. It is never 0 while one may come.
    pub fn cells_left(&self, now: Time, shape: &Shape) -> u32 {
        let Some(stop) = self.stops_at(shape).filter(|_| self.stage >= Stage::Open) else {
            return 0;
        };
        let most = shape.ticks_in((stop + self.round_trip).saturating_sub(now)) + LAST_CELLS_MAX;
        let unsent = self.ticks(shape).saturating_sub(self.cells + self.skipped).min(most);
        unsent.saturating_sub(self.trimmed).max(1)
    }
}
