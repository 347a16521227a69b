//! The controller alone: events go in, and the test keeps the time and plays the links.

use std::net::SocketAddr;

use rand::SeedableRng;
use shelf_format::signing::PublicKey;
use shelf_net::{
    entry::Welcome,
    identity::Contact,
    lane::CIRCUITS_PER_LINK,
    visit::{WARM_FROM, steps},
};

use super::*;
use crate::carrier::link::Reading;

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(300);
const SOUND: LinkHealth = LinkHealth { silent: false, circuits: CIRCUITS_PER_LINK };
const SILENT: LinkHealth = LinkHealth { silent: true, ..SOUND };

fn guard(rank: u8) -> Guard {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    Guard { contact: Contact { id: ServerId(PublicKey([rank; 32])), address }, repeat: 0 }
}

fn steady(rank: u8) -> LinkId {
    LinkId::Steady(guard(rank))
}

/// A window of 20 ticks in which so many batches got through.
fn reading(batches_sent: u32, batches_received: u32, bytes_received: usize) -> LinkEvent {
    LinkEvent::Carried(Reading {
        ticks: 20,
        batches_sent,
        batches_received,
        bytes_received,
        ..Reading::default()
    })
}

/// Stands for the driver, and for guards that answer every dial at once.
struct Bench {
    control: Control,
    start: Instant,
    now: Instant,
    /// Every dial, and the second since the start in which it was made.
    dials: Vec<(u64, Dial)>,
    open: Vec<LinkId>,
    pinged: Vec<LinkId>,
    /// Whether the ration that it shares with others has room, and whether it holds some.
    has_room: bool,
    is_booked: bool,
    /// What becomes of the dials of steady links and of a visit's, if they fail.
    steady_loss: Option<Loss>,
    visit_loss: Option<Loss>,
}

impl Bench {
    /// A client with five guards, which has not dialled yet.
    fn new(lane: Lane, fast_record: Option<FastRecord>) -> Self {
        let now = Instant::now();
        let profile = Profile {
            lane,
            publishes: false,
            dials_directly: true,
            fast_record,
            date: Duration::ZERO,
        };
        let dice = Box::new(|| StdRng::seed_from_u64(1));
        let mut bench = Self {
            control: Control::new(profile, dice, Duration::ZERO, now),
            start: now,
            now,
            dials: Vec::new(),
            open: Vec::new(),
            pinged: Vec::new(),
            has_room: true,
            is_booked: false,
            steady_loss: None,
            visit_loss: None,
        };
        bench.send(Event::Roster {
            guards: (0..5).map(guard).collect(),
            others: Vec::new(),
            age: Duration::ZERO,
            grace: GRACE,
        });
        bench
    }

    /// A reader, a second into its visit.
    fn visitor() -> Self {
        let mut bench = Self::new(Lane::Reader, Some(FastRecord::default()));
        bench.pass(SECOND);
        bench
    }

    fn send(&mut self, event: Event) {
        let mut dials = Vec::new();
        let mut asks_for_room = false;
        for action in self.control.handle(event, self.now) {
            match action {
                Action::Dial(dial) => dials.push(dial),
                Action::HangUp(link) => self.open.retain(|it| *it != link),
                Action::HangUpSteady => self.open.retain(|it| matches!(it, LinkId::Visit(_))),
                Action::Ping(link) => self.pinged.push(link),
                Action::Book(_) => asks_for_room = true,
                Action::Unbook => self.is_booked = false,
                Action::Wake(_) | Action::HoldFetches(_) | Action::Connect(_) => {}
                Action::BookScouting => {}
            }
        }
        dials.into_iter().for_each(|dial| self.answer(dial));
        if asks_for_room {
            self.is_booked = self.has_room;
            self.send(Event::Booked(self.has_room));
        }
    }

    fn tell(&mut self, link: LinkId, event: LinkEvent) {
        if matches!(event, LinkEvent::Ended(_)) {
            self.open.retain(|it| *it != link);
        }
        self.send(Event::Link(link, event));
    }

    fn answer(&mut self, dial: Dial) {
        self.dials.push(((self.now - self.start).as_secs(), dial));
        self.open.push(dial.link);
        let loss = if dial.visit.is_some() { self.visit_loss } else { self.steady_loss };
        if let Some(loss) = loss {
            self.tell(dial.link, LinkEvent::Ended(loss));
        } else if dial.visit.is_some() {
            let since_mark = Duration::ZERO;
            let welcome = Welcome { lane: dial.lane, since_mark, crowd: 1, is_brief: false };
            self.tell(dial.link, LinkEvent::Granted { welcome, round_trip: Duration::ZERO });
        } else {
            self.tell(dial.link, LinkEvent::Admitted);
            self.tell(dial.link, LinkEvent::Heard { bytes: 1, delay: None });
            self.tell(dial.link, LinkEvent::Health(SOUND));
        }
    }

    /// Lets time pass, and rings each alarm when it is due.
    fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            let review = self.control.review_due(self.now);
            let due = self.control.visit_due().map_or(review, |it| it.min(review));
            if due > end {
                self.now = end;
                return;
            }
            self.now = self.now.max(due);
            self.send(if due == review { Event::Review } else { Event::VisitAlarm });
        }
    }

    fn report(&self) -> Report {
        self.control.report(self.now)
    }

    fn role(&self, link: LinkId) -> LinkRole {
        self.control.orders(link, self.now).role
    }

    fn step(&self) -> Stepping {
        self.control.orders(self.visit_link(), self.now).step.unwrap()
    }

    fn visit_link(&self) -> LinkId {
        let open = Vec::from_iter(self.open.iter().filter(|it| matches!(it, LinkId::Visit(_))));
        assert_eq!(open.len(), 1, "{open:?}");
        *open[0]
    }

    /// The second, the guard's rank and the lane of each dial of a visit's, or of each other dial.
    fn dialled(&self, for_visit: bool) -> Vec<(u64, u8, Lane)> {
        let dials = self.dials.iter().filter(|(_, dial)| dial.visit.is_some() == for_visit);
        dials.map(|(at, dial)| (*at, dial.guard.contact.id.as_bytes()[0], dial.lane)).collect()
    }
}

#[test]
fn a_visit_keeps_its_timetable_and_warm_links_come_only_after_it() {
    let mut bench = Bench::visitor();
    assert!(bench.is_booked);
    for (second, lane, tails) in [
        (115, Lane::Sprint, Lane::Sprint),
        (116, Lane::Sprint, Lane::Jog),
        (119, Lane::Sprint, Lane::Jog),
        (120, Lane::Jog, Lane::Jog),
        (569, Lane::Jog, Lane::Trot),
        (579, Lane::Trot, Lane::Trot),
    ] {
        bench.pass(bench.start + SECOND * second + SECOND / 2 - bench.now);
        assert_eq!(bench.step(), Stepping { lane, tails }, "at {second} s");
    }
    bench.pass(bench.start + WARM_FROM - bench.now);
    assert!(!bench.is_booked);
    let steps = [(0, Lane::Sprint), (580, Lane::Walk)];
    assert_eq!(bench.dialled(true), steps.map(|(second, lane)| (second, 0, lane)));
    let steady_dials = Vec::from_iter(bench.dialled(false).iter().map(|it| (it.0, it.1)));
    assert_eq!(steady_dials, [(0, 0), (640, 1), (640, 2)]);
    assert_eq!(bench.open, [0, 1, 2].map(steady));
    assert_eq!(bench.report().visit, None);
}

#[test]
fn a_steady_client_has_no_visit_and_nor_has_one_whose_ration_is_spent() {
    let [fresh, spent] = [0, 5].map(|visits| Some(FastRecord::after(visits, Duration::ZERO)));
    for (record, has_room) in [(None, true), (spent, true), (fresh, false)] {
        let mut bench = Bench::new(Lane::Reader, record);
        bench.has_room = has_room;
        bench.pass(60 * SECOND);
        assert!(!bench.is_booked);
        assert_eq!(bench.dialled(true), []);
        assert_eq!(bench.open, [0, 1, 2].map(steady));
    }
}

#[test]
fn a_visit_follows_the_steady_link_and_does_not_hear_the_link_that_it_left() {
    let mut bench = Bench::visitor();
    let old = bench.visit_link();
    bench.tell(steady(0), LinkEvent::Aged { gap: Duration::ZERO, round_trip: Some(SECOND) });
    bench.tell(steady(0), LinkEvent::Ended(Loss::Full));
    bench.pass(SECOND);
    let new = bench.visit_link();
    assert_eq!(bench.dialled(true), [(0, 0, Lane::Sprint), (1, 1, Lane::Sprint)]);
    assert!(bench.control.orders(new, bench.now).takes_over);

    bench.tell(old, LinkEvent::Ended(Loss::Full));
    assert_eq!([old, new].map(|it| bench.role(it)), [LinkRole::Unneeded, LinkRole::Active]);
}

#[test]
fn a_guard_that_refuses_or_keeps_breaking_is_not_asked_again_and_keeps_the_steady_link() {
    for (loss, tries) in [(Loss::Full, 1), (Loss::Other, 3)] {
        let mut bench = Bench::new(Lane::Reader, Some(FastRecord::default()));
        bench.visit_loss = Some(loss);
        bench.pass(300 * SECOND);
        assert_eq!(bench.dialled(true).len(), tries, "{loss:?}");
        assert_eq!(bench.open, [steady(0)]);
        assert_eq!(bench.report().changes, GuardChanges::default());
    }
}

#[test]
fn with_no_usher_it_tries_two_other_guards_and_then_waits_at_its_own() {
    let mut bench = Bench::visitor();
    for _ in 0..3 {
        bench.tell(bench.visit_link(), LinkEvent::NoUsher);
    }
    let visits = bench.dials.iter().filter_map(|(_, it)| Some((it.guard, it.visit?.ushers)));
    let expected =
        [(0, Ushers::Expected), (1, Ushers::Sought), (2, Ushers::Sought), (0, Ushers::Awaited)];
    assert_eq!(Vec::from_iter(visits), expected.map(|(rank, ushers)| (guard(rank), ushers)));
    assert_eq!(bench.dialled(false).len(), 1);
}

#[test]
fn a_guard_that_needs_the_room_costs_one_step_and_a_slow_line_as_many_as_it_must() {
    let mut bench = Bench::visitor();
    bench.tell(bench.visit_link(), LinkEvent::Ended(Loss::Full));
    assert_eq!(bench.report().visit.map(|it| it.lane), Some(Lane::Jog));
    assert_eq!(bench.report().setbacks.lowered_by, Some(Lowering::Guard));
    for _ in 0..2 {
        bench.tell(bench.visit_link(), reading(20, 3, 50_000));
    }
    assert_eq!(bench.report().visit.map(|it| it.lane), Some(Lane::Walk));
}

#[test]
fn b3920_a_link_that_has_carried_its_step_is_renewed_on_it_up_to_eight_times() {
    let lowered = Some(Lowering::ShortWindows);
    for (full_windows, links, lane, lowered_by, renewals) in [
        (2, 1, Lane::Jog, lowered, 0),
        (3, 8, Lane::Sprint, None, 8),
        (3, 9, Lane::Jog, lowered, 8),
    ] {
        let mut bench = Bench::visitor();
        for _ in 0..links {
            let link = bench.visit_link();
            (0..full_windows).for_each(|_| bench.tell(link, reading(20, 20, 1_000_000)));
            (0..4).for_each(|_| bench.tell(link, reading(20, 9, 430_000)));
        }
        assert_eq!(bench.report().visit.map(|it| it.lane), Some(lane));
        assert_eq!(bench.report().setbacks, Setbacks { lowered_by, renewals });
        assert_eq!(bench.dialled(true).len(), links + 1);
    }
}

#[test]
fn b3920_a_renewed_link_that_is_short_from_its_start_steps_down() {
    let mut bench = Bench::visitor();
    for (windows, batches) in [(3, 20), (4, 9), (2, 9)] {
        let link = bench.visit_link();
        (0..windows).for_each(|_| bench.tell(link, reading(20, batches, 430_000)));
    }
    let lanes = Vec::from_iter(bench.dialled(true).iter().map(|it| it.2));
    assert_eq!(lanes, [Lane::Sprint, Lane::Sprint, Lane::Jog]);
}

#[test]
fn a_guard_that_gives_notice_gets_its_step_on_the_same_link_and_can_raise_none() {
    let mut bench = Bench::visitor();
    for lane in [Lane::Trot, Lane::Jog, Lane::Walk] {
        bench.tell(bench.visit_link(), LinkEvent::StepAsked(lane));
    }
    bench.pass(3 * SECOND);
    assert_eq!(bench.step(), Stepping { lane: Lane::Sprint, tails: Lane::Trot });
    bench.pass(SECOND);
    assert_eq!(bench.report().visit.map(|it| it.lane), Some(Lane::Trot));
    bench.pass(60 * SECOND);
    assert_eq!(bench.step(), Stepping { lane: Lane::Trot, tails: Lane::Trot });
    assert_eq!(bench.dialled(true).len(), 1);
}

#[test]
fn a_link_that_has_to_open_again_is_paid_for_with_a_pause() {
    let mut bench = Bench::new(Lane::Pocket, Some(FastRecord::default()));
    bench.pass(30 * SECOND);
    bench.tell(bench.visit_link(), LinkEvent::SpentExtra(3_000_000));
    bench.pass(15 * SECOND);
    assert!(bench.report().visit.is_none() && bench.open == [steady(0)]);
    bench.pass(300 * SECOND);
    assert_eq!(bench.dialled(true).len(), 2);
    assert!(bench.report().visit.is_some());
}

#[test]
fn the_timetable_runs_on_through_a_sleep_and_only_a_long_one_earns_another_visit() {
    let first = steps(Lane::Reader).next().unwrap();
    for (sleep, lane) in [(first.until, Lane::Jog), (2 * GRACE, first.lane)] {
        let mut bench = Bench::visitor();
        bench.pass(2 * SECOND);
        bench.send(Event::Slept(sleep));
        bench.send(Event::Woke);
        bench.pass(3 * SECOND);
        assert_eq!(bench.report().visit.map(|it| it.lane), Some(lane));
        assert_eq!(bench.report().changes, GuardChanges::default());
    }
}

#[test]
fn silence_is_not_held_against_a_guard_while_a_visit_crowds_the_line() {
    for (is_crowded, steady_links) in [(true, 1), (false, 3)] {
        let mut bench = Bench::visitor();
        if !is_crowded {
            bench.tell(bench.visit_link(), reading(20, 20, 1_000_000));
        }
        bench.tell(bench.visit_link(), LinkEvent::Heard { bytes: 1, delay: None });
        bench.tell(steady(0), LinkEvent::Health(SILENT));
        bench.pass(SECOND / 10);
        assert_eq!(bench.dialled(false).len(), steady_links);
    }
}

#[test]
fn an_overdue_guard_has_the_warm_ones_pinged_and_is_left_once_one_answers() {
    let mut bench = Bench::new(Lane::Reader, None);
    bench.pass(SECOND);
    bench.tell(steady(0), LinkEvent::Overdue);
    bench.tell(steady(0), LinkEvent::Health(SILENT));
    assert_eq!(bench.pinged, [1, 2].map(steady));
    bench.pass(SECOND);
    assert_eq!(bench.role(steady(0)), LinkRole::Active);

    bench.tell(steady(1), LinkEvent::Heard { bytes: 1, delay: None });
    bench.pass(3 * SECOND);
    assert_eq!([0, 1].map(|rank| bench.role(steady(rank))), [LinkRole::Warm, LinkRole::Active]);
}

#[test]
fn a_reader_that_all_refuse_steps_down_and_later_tries_its_own_lane_again() {
    let mut bench = Bench::new(Lane::Reader, None);
    bench.steady_loss = Some(Loss::Full);
    bench.pass(10 * SECOND);
    bench.steady_loss = None;
    bench.pass(20 * SECOND);
    bench.tell(bench.open[0], LinkEvent::Aged { gap: Duration::ZERO, round_trip: Some(SECOND) });
    assert_eq!(bench.report().lane, Lane::Pocket);
    bench.pass(timing::STEP_UP_AFTER.end);
    assert_eq!(bench.report().lane, Lane::Reader);
    assert_eq!(bench.open.len(), 3);
}

#[test]
fn stopping_ends_every_link_and_what_the_visit_has_cost_stays_as_it_was() {
    let mut bench = Bench::visitor();
    bench.pass(60 * SECOND);
    bench.send(Event::Stop);
    let record = bench.report().fast_record;
    assert_ne!(record, Some(FastRecord::default()));
    assert_eq!(bench.open, []);
    assert_eq!(bench.control.report(bench.now + 600 * SECOND).fast_record, record);
}

#[test]
fn b3012_the_line_is_blamed_only_when_one_slow_guard_cannot_explain_it() {
    let uplink_short = [(0, 9, 20); 3].to_vec();
    let one_guard_short = [(0, 20, 9); 14].to_vec();
    let stuck_with_it = [(0, 20, 9); 15].to_vec();
    let two_guards_short = [(0, 20, 9), (0, 20, 9), (1, 20, 9)].to_vec();
    let outage = [(0, 0, 0), (0, 0, 0), (1, 0, 0)].to_vec();
    let mended = [&uplink_short[..], &[(0, 20, 20); 9]].concat();
    for (windows, is_narrow) in [
        (uplink_short, true),
        (one_guard_short, false),
        (stuck_with_it, true),
        (two_guards_short, true),
        (outage, false),
        (mended, false),
    ] {
        let mut bench = Bench::new(Lane::Desk, None);
        bench.pass(SECOND);
        for &(rank, sent, received) in &windows {
            // A window is two readings.
            for _ in 0..2 {
                bench.tell(steady(rank), reading(sent, received, received as usize * 27_000));
            }
        }
        assert_eq!(bench.report().is_line_narrow, is_narrow, "{windows:?}");
    }
}
