//! The three ends, joined by lines in memory.

use std::{collections::VecDeque, ops::Range, time::Duration};

use shelf_format::signing::SigningKey;

use crate::{
    Anchor, BEAT, Leg, Shape, Time, Tip,
    anchor::Action,
    leg::Event,
    message::{Loss, Start, TailId},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

pub const SHAPE: Shape = Shape {
    lane: 0,
    tick: Duration::from_millis(100),
    payload_bytes: [110, 1644],
    life_max: [Duration::from_secs(18), Duration::from_secs(126)],
    linger_max: Duration::from_secs(8),
    ticks_down: false,
};

/// What a courier can see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seen {
    Create,
    Noise,
    Errand,
    Run,
    Skip,
    Close,
}

/// What the client was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Told {
    Built(TailId),
    Lost(TailId, Loss),
    Cell(TailId),
    Gap,
    Began(TailId),
    Ending(TailId),
    Ended(TailId),
}

/// A leg with 80 ms each way, whose couriers are next to its middle.
struct Path {
    now: Time,
    shape: Shape,
    one_way: Duration,
    leg: Leg,
    anchor: Anchor,
    tips: Vec<(TailId, Tip, Option<Time>)>,
    lines: [VecDeque<(Time, Vec<u8>)>; 2],
    is_busy: bool,
    /// Whether orders take every cell.
    is_urgent: bool,
    couriers_answer: bool,
    /// Couriers' cells of this time come only at its end.
    couriers_lag: Range<Time>,
    /// When the middle sent each cell down.
    sent_down: Vec<Time>,
    /// The line passes nothing during this time.
    stall: Range<Time>,
    seen: Vec<(Time, TailId, Seen)>,
    told: Vec<(Time, Told)>,
}

fn key(number: u8) -> SigningKey {
    SigningKey::from_seed([number; 32])
}

impl Path {
    fn new(now: Time) -> Self {
        Self::of_shape(SHAPE, now)
    }

    fn of_shape(shape: Shape, now: Time) -> Self {
        let (mut leg, share) = Leg::create(key(0).public(), shape, [1; 32]);
        let (anchor, reply) = Anchor::answer(&key(0), shape, &share, [2; 32]).unwrap();
        leg.handle_created(&reply).unwrap();
        Self {
            now,
            shape,
            one_way: 80 * MS,
            leg,
            anchor,
            tips: Vec::new(),
            lines: Default::default(),
            is_busy: false,
            is_urgent: false,
            couriers_answer: true,
            couriers_lag: Range::default(),
            sent_down: Vec::new(),
            stall: Range::default(),
            seen: Vec::new(),
            told: Vec::new(),
        }
    }

    /// One that runs, and has ordered a tail of so many `beats`.
    fn running(now: Time, beats: u16) -> Self {
        let mut path = Self::new(now);
        path.order(Start::Next, beats);
        path.leg.run(None);
        path
    }

    fn order(&mut self, start: Start, beats: u16) -> TailId {
        let (tail, note) = self.leg.order(key(1).public(), start, beats);
        note.into_iter().for_each(|mut it| self.anchor.handle_note(self.now, &mut it).unwrap());
        tail
    }

    fn quit(&mut self) {
        self.stall = self.now..Time::MAX;
    }

    fn until(&mut self, end: Time) {
        while self.now < end {
            self.now += STEP;
            self.step_client();
            self.step_middle();
        }
    }

    fn arrival(&mut self, line: usize) -> Option<Vec<u8>> {
        let is_due = |(at, _): &mut (Time, _)| *at <= self.now && !self.stall.contains(&self.now);
        self.lines[line].pop_front_if(is_due).map(|(_, cell)| cell)
    }

    fn step_client(&mut self) {
        let (now, is_busy, mut cell) = (self.now, self.is_busy, Vec::new());
        let fill = |cell: &mut Vec<u8>, _| cell.extend(is_busy.then_some(7));
        if now.as_millis() % 100 == 30 && self.leg.make_cell(now, self.is_urgent, &mut cell, fill) {
            self.lines[0].push_back((now + self.one_way, cell));
        }
        while let Some(mut cell) = self.arrival(1) {
            let events = self.leg.handle_cell(now, &mut cell).unwrap();
            events.into_iter().for_each(|event| self.note(event));
        }
    }

    fn note(&mut self, event: Event<'_>) {
        let told = match event {
            Event::Built(tail) => Told::Built(tail),
            Event::Lost(tail, loss) => Told::Lost(tail, loss),
            Event::Cell { after_gap: true, .. } => Told::Gap,
            Event::Cell { tail, fragments, .. } => {
                assert_eq!(fragments[0], tail);
                Told::Cell(tail)
            }
            Event::Began(tail) => Told::Began(tail),
            Event::Ended(tail) => Told::Ended(tail),
            Event::Ending(tail, _) => Told::Ending(tail),
        };
        self.told.push((self.now, told));
    }

    fn step_middle(&mut self) {
        let now = self.now;
        while let Some(mut cell) = self.arrival(0) {
            self.anchor.handle_cell(now, &mut cell).unwrap();
        }
        if self.anchor.deadline().is_some_and(|at| at <= now) {
            self.anchor.advance(now);
            while let Some(order) = self.anchor.poll_order(now) {
                self.seen.push((now, order.tail, Seen::Create));
                let (tip, reply) = Tip::answer(&key(1), SHAPE, &order.share).unwrap();
                if self.couriers_answer {
                    self.tips.push((order.tail, tip, None));
                    self.anchor.handle_built(now, order.tail, &reply).unwrap();
                }
            }
        }
        for (tail, tip, due) in &mut self.tips {
            while let Some(mut cell) = self.anchor.poll_slot(now, *tail) {
                assert_eq!(cell.len(), 126);
                self.seen.push((
                    now,
                    *tail,
                    tip.open(&mut cell).map_or(Seen::Noise, |_| Seen::Errand),
                ));
            }
            let mut cell = Vec::new();
            let is_lagging = self.couriers_lag.contains(&now);
            while let Some(due) = due.as_mut().filter(|due| **due <= now && !is_lagging) {
                *due += SHAPE.tick;
                if tip.make_cell(&mut cell, |cell, _| cell.push(*tail)) {
                    self.anchor.handle_tail_cell(now, *tail, &cell).unwrap();
                }
            }
        }
        if self.shape.ticks_down {
            self.anchor.tick_down(now);
        }
        while let Some(action) = self.anchor.poll_action() {
            self.act(action);
        }
    }

    fn act(&mut self, action: Action) {
        let now = self.now;
        let at = |tail| self.tips.iter().position(|it| it.0 == tail).unwrap();
        match action {
            Action::Cell(cell) => {
                self.sent_down.push(now);
                self.lines[1].push_back((now + self.one_way, cell));
            }
            Action::Note(mut note) => {
                let event = self.leg.handle_note(&mut note).unwrap();
                event.into_iter().for_each(|event| self.note(event));
            }
            Action::Run(tail) => {
                let at = at(tail);
                self.tips[at].2 = Some(now + 40 * MS);
                self.seen.push((now, tail, Seen::Run));
            }
            Action::Skip(tail, cells) => {
                let at = at(tail);
                self.tips[at].1.skip(cells);
                self.seen.push((now, tail, Seen::Skip));
            }
            Action::Drain(tail, _) => self.anchor.tail_ended(now, tail, Loss::Failed),
            Action::Close(tail) => {
                self.tips.retain(|it| it.0 != tail);
                self.seen.push((now, tail, Seen::Close));
            }
            Action::Open(_) | Action::Stalled(_) | Action::CloseLeg => {}
        }
    }

    fn times(&self, tail: TailId, what: Seen) -> Vec<Time> {
        self.seen.iter().filter(|it| (it.1, it.2) == (tail, what)).map(|it| it.0).collect()
    }

    fn count(&self, told: Told) -> usize {
        self.told.iter().filter(|it| it.1 == told).count()
    }
}

#[test]
fn a_courier_sees_the_same_whenever_in_a_beat_the_client_starts_and_however_it_leaves() {
    let view = |start: u32, leave: fn(&mut Path), after: u32| {
        let mut path = Path::running(start * MS, 5);
        path.until(after * MS);
        leave(&mut path);
        path.until(20 * SECOND);
        path.seen
    };
    let usual = view(1000, |_| {}, 0);
    let marks =
        Vec::from_iter(usual.iter().filter(|it| it.2 != Seen::Noise).map(|it| (it.0, it.2)));
    let expected = [(3000, Seen::Create), (4000, Seen::Run), (14_000, Seen::Close)];
    assert_eq!(marks, expected.map(|(at, what)| (at * MS, what)));
    assert!(usual.len() > 130);
    let ways: [fn(&mut Path); 3] = [
        Path::quit,
        |path| (path.quit(), path.anchor.leg_ended(path.now)).0,
        |path| (path.quit(), path.anchor.drain_leg(path.now)).0,
    ];
    for (start, after) in [(1000, 3010), (1900, 3900), (2700, 8000)] {
        assert!(ways.iter().all(|leave| view(start, *leave, after) == usual), "{start}, {after}");
    }
}

#[test]
fn one_tail_follows_another_with_no_pause_and_no_errand_goes_astray() {
    let mut path = Path::running(Time::ZERO, 2);
    path.is_busy = true;
    for turn in 0..300 {
        path.until(2500 * MS + 2 * BEAT * turn);
        path.order(Start::Next, 2);
    }
    let cells = path.told.iter().filter(|it| matches!(it.1, Told::Cell(_))).map(|it| it.0);
    let cells = Vec::from_iter(cells);
    assert!(cells.windows(2).all(|pair| pair[1] - pair[0] <= 2 * SHAPE.tick));
    assert_eq!((path.count(Told::Cell(100)), path.count(Told::Ended(100))), (39, 1));
    // The order for the next takes 11 of the 40 cells that go up.
    let errands = path.times(100, Seen::Errand);
    assert!(errands.len() >= 28 && errands[0] < path.times(100, Seen::Run)[0]);
    assert!(path.seen.iter().all(|it| it.2 != Seen::Skip));
}

#[test]
fn a_leg_that_falls_behind_slows_its_courier_only_once_it_is_back() {
    for (seconds, gaps) in [(2, 0), (6, 1)] {
        let mut path = Path::running(Time::ZERO, 9);
        path.stall = 4 * SECOND..(4 + seconds) * SECOND;
        path.until(19 * SECOND);
        assert!(path.times(1, Seen::Skip).iter().all(|at| *at >= path.stall.end));
        assert_eq!((path.count(Told::Gap), path.anchor.held_bytes() < 2000), (gaps, true));
    }
}

#[test]
fn a_standby_begins_with_the_first_cell_and_ends_on_a_beat_and_an_unused_one_outlasts_its_leg() {
    let mut path = Path::new(Time::ZERO);
    let [used, unused] = [1, 61].map(|second| {
        let tail = path.order(Start::Standby, 3);
        path.until(second * SECOND);
        tail
    });
    path.leg.run(Some(used));
    path.until(62 * SECOND);
    path.quit();
    path.anchor.leg_ended(path.now);
    path.until(70 * SECOND);
    assert_eq!(path.times(used, Seen::Run), [61_110 * MS]);
    assert_eq!(path.times(used, Seen::Close), [67_900 * MS]);
    assert!(path.times(unused, Seen::Close)[0] > 62_100 * MS);
    assert!(path.anchor.is_finished());
}

#[test]
fn a_tail_that_is_wanted_soon_takes_over_on_a_beat() {
    let mut path = Path::running(Time::ZERO, 9);
    let next = path.order(Start::Next, 9);
    path.until(5 * SECOND);
    let soon = path.order(Start::Soon, 9);
    path.until(12 * SECOND);
    assert_eq!(path.count(Told::Lost(next, Loss::Replaced)), 1);
    assert_eq!(path.times(1, Seen::Close), [10 * SECOND]);
    assert_eq!(path.times(soon, Seen::Run), [10 * SECOND]);
    assert!(path.times(next, Seen::Create).is_empty() && path.count(Told::Began(soon)) == 1);
}

#[test]
fn a_courier_that_never_answers_is_reported_and_the_leg_goes_on() {
    let mut path = Path::running(Time::ZERO, 2);
    path.couriers_answer = false;
    path.until(5 * SECOND);
    assert_eq!(path.count(Told::Lost(1, Loss::Failed)), 1);
    path.couriers_answer = true;
    let tail = path.order(Start::Next, 2);
    path.until(14 * SECOND);
    assert_eq!((path.count(Told::Built(tail)), path.count(Told::Cell(tail))), (1, 39));
}

#[test]
fn a_tail_whose_courier_answers_after_its_beat_waits_for_the_next() {
    for (answers_at, runs_at) in [(1900, 2), (2100, 4)] {
        let mut path = Path::running(Time::ZERO, 2);
        path.until(SECOND - STEP);
        let order = path.anchor.poll_order(SECOND).unwrap();
        path.until(answers_at * MS);
        let (tip, reply) = Tip::answer(&key(1), SHAPE, &order.share).unwrap();
        path.tips.push((order.tail, tip, None));
        path.anchor.handle_built(path.now, order.tail, &reply).unwrap();
        path.until(10 * SECOND);
        assert_eq!(path.times(order.tail, Seen::Run), [runs_at * SECOND]);
        assert_eq!(path.count(Told::Cell(order.tail)), 39);
    }
}

#[test]
fn a_long_life_must_be_earned() {
    let mut path = Path::running(Time::ZERO, u16::MAX);
    let mut lives = Vec::new();
    for tail in 1..=4 {
        path.until(path.now + 3 * SECOND);
        path.order(Start::Next, u16::MAX);
        while path.times(tail, Seen::Close).is_empty() {
            path.until(path.now + SECOND);
        }
        let life = path.times(tail, Seen::Close)[0] - path.times(tail, Seen::Run)[0];
        lives.push((life + SHAPE.tick).as_secs());
    }
    assert_eq!(lives, [18, 36, 108, 126]);
}

#[test]
fn a_courier_that_floods_or_sends_a_cell_of_another_size_is_refused() {
    let mut path = Path::running(Time::ZERO, 9);
    path.until(3 * SECOND);
    assert!(path.anchor.handle_tail_cell(path.now, 1, &[0; 1659]).is_err());
    let taken =
        (0..100).take_while(|_| path.anchor.handle_tail_cell(path.now, 1, &[0; 1660]).is_ok());
    assert!((40..=50).contains(&taken.count()));
}

/// A visit's leg with two tails in a row, whose first courier's cells are once late by `lag`.
fn lagging_visit(lag: Duration) -> Path {
    let mut path = Path::of_shape(Shape { ticks_down: true, ..SHAPE }, Time::ZERO);
    path.order(Start::Next, 3);
    path.leg.run(None);
    path.couriers_lag = 3 * SECOND..3 * SECOND + lag;
    path.until(4 * SECOND);
    path.order(Start::Next, 3);
    path.until(12 * SECOND);
    path
}

#[test]
fn b2122_a_guard_sees_the_same_cells_however_late_the_couriers_are() {
    let punctual = lagging_visit(Duration::ZERO).sent_down;
    assert!(punctual[1..].windows(2).all(|pair| pair[1] - pair[0] == SHAPE.tick));
    for lag in [150, 350, 900] {
        assert_eq!(lagging_visit(lag * MS).sent_down, punctual, "{lag} ms");
    }
}

#[test]
fn the_delay_from_a_late_cell_ends_with_its_tail_and_no_courier_is_told() {
    let punctual = lagging_visit(Duration::ZERO);
    let late = lagging_visit(350 * MS);
    assert_eq!(late.seen, punctual.seen);
    assert_eq!(late.count(Told::Cell(1)) + 3, punctual.count(Told::Cell(1)));
    assert_eq!(late.count(Told::Cell(2)), punctual.count(Told::Cell(2)));
}

#[test]
fn b3020_a_courier_gets_twice_the_legs_round_trip_to_answer() {
    // The leg's round trip counts as 400 ms, and the courier is asked at 5 s.
    for (answers_at, is_awaited) in [(5700, true), (5950, false)] {
        let mut path = Path::running(Time::ZERO, 2);
        path.one_way = 170 * MS;
        path.until(2 * SECOND);
        let next = path.order(Start::Next, 2);
        path.until(5 * SECOND - STEP);
        let order = path.anchor.poll_order(5 * SECOND).unwrap();
        path.until(answers_at * MS);
        let (tip, reply) = Tip::answer(&key(1), SHAPE, &order.share).unwrap();
        path.tips.push((next, tip, None));
        path.anchor.handle_built(path.now, next, &reply).unwrap();
        path.until(7 * SECOND);
        let when = |told| path.told.iter().find(|it| it.1 == told).unwrap().0;
        assert_eq!(when(Told::Ending(1)) == when(Told::Began(next)), is_awaited, "{answers_at}");
    }
}

#[test]
fn b3320_an_urgent_order_does_not_keep_a_standby_from_beginning() {
    let mut path = Path::new(Time::ZERO);
    let standby = path.order(Start::Standby, 3);
    path.until(SECOND);
    path.leg.run(Some(standby));
    path.order(Start::Soon, 3);
    let mut cell = Vec::new();
    assert!(path.leg.make_cell(path.now, true, &mut cell, |_, _| {}));
    path.anchor.handle_cell(path.now, &mut cell).unwrap();
    path.until(2 * SECOND);
    assert!(path.count(Told::Cell(standby)) > 5);
}

/// A visit's leg whose first tail is due to end at 6 s, and whose second is asked for at 5 s.
/// A third is on order.
fn visit_with_a_silent_courier(start: Start) -> (Path, TailId) {
    let mut path = Path::of_shape(Shape { ticks_down: true, ..SHAPE }, Time::ZERO);
    path.order(Start::Next, 2);
    path.leg.run(None);
    path.until(2 * SECOND);
    path.couriers_answer = false;
    let silent = path.order(start, 2);
    path.until(5100 * MS);
    path.is_urgent = true;
    path.order(Start::Next, 2);
    (path, silent)
}

#[test]
fn b5600_a_visits_tail_runs_on_for_a_beat_when_the_next_courier_is_dead_or_silent() {
    for is_refused in [true, false] {
        let (mut path, silent) = visit_with_a_silent_courier(Start::Next);
        if is_refused {
            path.anchor.tail_ended(path.now, silent, Loss::Failed);
        }
        path.until(6200 * MS);
        assert_eq!(path.count(Told::Lost(silent, Loss::Failed)), 1);
        path.couriers_answer = true;
        path.until(11 * SECOND);
        let cells = path.told.iter().filter(|it| matches!(it.1, Told::Cell(_))).map(|it| it.0);
        assert!(Vec::from_iter(cells).windows(2).all(|it| it[1] - it[0] <= 2 * SHAPE.tick));
        assert_eq!(path.times(1, Seen::Close), [7900 * MS]);
        assert_eq!(path.times(silent + 1, Seen::Run), [8 * SECOND]);
    }
}

#[test]
fn a_tail_runs_on_only_once_and_not_if_its_client_wants_to_leave_it() {
    let (mut path, _) = visit_with_a_silent_courier(Start::Next);
    path.until(12 * SECOND);
    assert_eq!(path.times(1, Seen::Close), [7900 * MS]);

    let (mut path, _) = visit_with_a_silent_courier(Start::Soon);
    path.until(12 * SECOND);
    assert_eq!(path.times(1, Seen::Close), [5900 * MS]);
}
