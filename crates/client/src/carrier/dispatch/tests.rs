use shelf_circuit::mux::{MessageId, Sender};
use shelf_format::{StripeName, signing::PublicKey};
use shelf_net::{errand::Errand, lane::Direction};
use tokio::sync::oneshot;

use super::*;
use crate::carrier::{
    Route,
    flow::{Nature, Reach},
    pipe::Pipe,
};

const LANE: Lane = Lane::Reader;
const CELL_BYTES: usize = LANE.payload_bytes(Direction::Down);

type Outcome = oneshot::Receiver<Result<Delivered, Failure>>;

/// A dispatcher with two circuits, whose couriers the test plays.
struct Rig {
    dispatcher: Dispatcher,
    pipes: [Arc<Pipe>; 2],
    flow: Arc<FlowState>,
}

impl Rig {
    fn new() -> Self {
        Self::on(LANE)
    }

    fn on(lane: Lane) -> Self {
        let (mailbox, _) = Mailbox::new();
        let retire_at = Instant::now() + Duration::from_secs(3600);
        let pipes =
            [(0, CircuitRole::LongLived), (1, CircuitRole::ShortLived)].map(|(side, role)| {
                Pipe::new(
                    mailbox.serial(),
                    [courier(side); 3],
                    LANE,
                    role,
                    Instant::now()..retire_at,
                    true,
                )
            });
        let flow = FlowState::new(mailbox.serial(), false, Reach::Steady);
        let mut rig =
            Self { dispatcher: Dispatcher::new(lane, mailbox), pipes: pipes.clone(), flow };
        pipes.into_iter().for_each(|pipe| rig.handle(Event::Opened(pipe)));
        rig
    }

    fn handle(&mut self, event: Event) {
        self.dispatcher.handle(Instant::now(), event);
        self.dispatcher.assign(Instant::now());
    }

    fn read(&mut self, range: Range<u32>, route: Route) -> Outcome {
        let question = Question::Read { stripes: vec![StripeName([0; 32])], column: 0, range };
        let (reply, outcome) = oneshot::channel();
        self.handle(Event::Ask(Request {
            flow: self.flow.clone(),
            question,
            route,
            reply,
            _awaited: Default::default(),
        }));
        outcome
    }

    /// The reads that have gone to one courier since the last call.
    fn asked(&self, side: usize) -> Vec<(MessageId, Range<u32>)> {
        let (mut cell, mut reads) = (Vec::new(), Vec::new());
        self.pipes[side].outgoing.lock().fill(&mut cell, usize::MAX);
        let mut rest = &cell[..];
        while let Some(fragment) = mux::next_fragment(&mut rest).unwrap() {
            if let Ok(Errand::Read { offset, len, .. }) = wire::decode(&fragment.bytes[1..]) {
                reads.push((fragment.id, offset..offset + len));
            }
        }
        reads
    }

    fn cell_bytes(&self) -> usize {
        self.dispatcher.lane.payload_bytes(Direction::Down)
    }

    fn cell(&mut self, side: usize, mut fragments: Vec<u8>) {
        fragments.resize(self.cell_bytes(), 0);
        self.handle(Event::Cell { serial: self.pipes[side].serial, fragments, after_gap: false });
    }

    fn answer(&mut self, side: usize, id: MessageId, bytes: Vec<u8>, cells_max: usize) {
        let mut sender = Sender::default();
        sender.push(1, id, bytes.into());
        for _ in 0..cells_max {
            let mut cell = Vec::new();
            sender.fill(&mut cell, self.cell_bytes());
            if !cell.is_empty() {
                self.cell(side, cell);
            }
        }
    }

    fn answer_all(&mut self, side: usize) {
        for (id, range) in self.asked(side) {
            self.answer(side, id, content(range), 99);
        }
    }
}

fn courier(side: u8) -> ServerId {
    ServerId(PublicKey([side; 32]))
}

fn content(range: Range<u32>) -> Vec<u8> {
    range.map(|offset| (offset % 251) as u8).collect()
}

#[test]
fn a_read_is_shared_evenly_and_a_lost_circuit_costs_only_what_it_still_owed() {
    let mut rig = Rig::new();
    let mut outcome = rig.read(0..10_000, Route::Any);
    let [(id, ref first)] = rig.asked(0)[..] else { panic!("one slice") };
    assert_eq!(*first, 0..5000);
    rig.answer_all(1);
    rig.answer(0, id, content(0..5000), 1);
    rig.handle(Event::Closed(rig.pipes[0].serial));

    let [(id, ref rest)] = rig.asked(1)[..] else { panic!("one slice") };
    assert_eq!(*rest, (CELL_BYTES - mux::HEADER_BYTES) as u32..5000);
    rig.answer(1, id, content(rest.clone()), 99);
    let delivered = outcome.try_recv().unwrap().unwrap();
    assert_eq!((&delivered.bytes[..], delivered.couriers.len()), (&content(0..10_000)[..], 2));
    assert!(rig.dispatcher.jobs.is_empty() && rig.dispatcher.queues.is_empty());
}

#[test]
fn an_answer_of_the_wrong_length_is_a_failure_that_names_its_courier() {
    for len in [0, 99, 101] {
        let mut rig = Rig::new();
        let mut outcome = rig.read(0..100, Route::Avoid(vec![courier(0)]));
        rig.answer(1, rig.asked(1)[0].0, content(0..len), 99);
        let failure = Failure::Refused { refusal: Refusal::Malformed, courier: courier(1) };
        assert_eq!(outcome.try_recv().unwrap().unwrap_err(), failure);
    }
}

#[test]
fn a_read_for_one_courier_never_goes_to_another() {
    let mut rig = Rig::new();
    let mut outcome = rig.read(0..100, Route::Via(courier(1)));
    assert_eq!(rig.asked(1).len(), 1);
    (0..100).for_each(|_| rig.cell(1, Vec::new()));
    rig.handle(Event::Closed(rig.pipes[1].serial));
    assert_eq!(outcome.try_recv().unwrap().unwrap_err(), Failure::CourierGone);
    assert!(rig.asked(0).is_empty());
}

#[test]
fn withheld_reads_move_after_their_patience_whatever_fills_the_cells() {
    for fills_with_empty_fragments in [false, true] {
        let mut rig = Rig::new();
        let mut outcomes = [0, 1].map(|_| rig.read(0..9000, Route::Avoid(vec![courier(1)])));
        let [low, high] = rig.asked(0)[0].0.to_le_bytes();
        let count = if fills_with_empty_fragments { CELL_BYTES / mux::HEADER_BYTES } else { 0 };
        let progress = rig.flow.last_progress();
        for _ in 0..LANE.ticks_in(timing::read_patience(LANE)) {
            assert!(rig.asked(0).is_empty());
            rig.cell(0, [low, high, 0, 0].repeat(count));
        }
        assert_eq!(rig.flow.last_progress(), progress);
        // The route still prefers the slow courier, until that is gone.
        assert_eq!(rig.asked(0).len(), 2);
        rig.handle(Event::Closed(rig.pipes[0].serial));
        rig.answer_all(1);
        assert!(outcomes.iter_mut().all(|outcome| outcome.try_recv().unwrap().is_ok()));
    }
}

#[test]
fn a_courier_that_never_answers_is_passed_over_and_then_distrusted() {
    let mut rig = Rig::new();
    let mut outcome = rig.read(0..100, Route::Any);
    assert_eq!(rig.asked(0).len(), 1);
    (0..LANE.ticks_in(timing::read_patience(LANE))).for_each(|_| rig.cell(0, Vec::new()));
    rig.answer_all(1);
    assert_eq!(outcome.try_recv().unwrap().unwrap().couriers, [courier(1)]);

    assert!(!rig.pipes[0].is_distrusted());
    (0..LANE.ticks_in(Duration::from_secs(13))).for_each(|_| rig.cell(0, Vec::new()));
    assert!(rig.pipes[0].is_distrusted() && !rig.pipes[1].is_distrusted());
}

#[test]
fn a_distrusted_courier_gets_reads_again_and_is_shunned_for_longer_the_next_time() {
    let mut rig = Rig::new();
    let (_withheld, mut outcomes) = (rig.read(0..100, Route::Any), Vec::new());
    while !rig.pipes[0].is_distrusted() {
        rig.cell(0, Vec::new());
    }
    rig.asked(0);
    for times in [1, 2] {
        for _ in 0..LANE.ticks_in(timing::SHUNNED_FOR * times) {
            assert!(rig.dispatcher.circuits[&rig.pipes[0].serial].is_avoided());
            rig.cell(0, Vec::new());
        }
        rig.answer_all(1);
        outcomes.push(rig.read(0..2000, Route::Any));
        rig.answer_all(0);
        rig.answer_all(1);
        assert_eq!(outcomes.pop().unwrap().try_recv().unwrap().unwrap().couriers.len(), 2);
        rig.pipes[0].distrust();
        rig.cell(0, Vec::new());
    }
}

#[test]
fn a_read_that_a_whole_block_overtakes_stays_with_its_courier_on_every_lane() {
    for lane in Lane::ALL {
        let mut rig = Rig::on(lane);
        let block = 0..shelf_format::BLOCK_BYTES as u32;
        let load = rig.dispatcher.circuits.get_mut(&rig.pipes[0].serial).unwrap();
        for range in [0..100, block.clone()] {
            let part = Part {
                job: 99,
                range,
                patience: timing::read_patience(lane),
                slow: None,
                warm: None,
                starved: Duration::ZERO,
            };
            load.send(&rig.flow, part, vec![1; 100].into(), true);
        }
        rig.asked(0);
        rig.answer(0, 2, content(block), 99);
        assert!(!rig.dispatcher.circuits[&rig.pipes[0].serial].is_avoided(), "{lane}");
    }
}

#[test]
fn a_read_that_its_caller_gave_up_is_not_asked_again() {
    let mut rig = Rig::new();
    drop(rig.read(0..100, Route::Any));
    rig.handle(Event::Closed(rig.pipes[0].serial));
    assert!(rig.asked(1).is_empty() && rig.dispatcher.jobs.is_empty());
}

#[test]
fn a_retired_circuit_keeps_only_what_its_last_cells_can_bring() {
    for cells_that_come in [0, 1, 2, 4] {
        let mut rig = Rig::new();
        let mut outcome = rig.read(0..20_000, Route::Any);
        let [(id, ref first)] = rig.asked(0)[..] else { panic!("one slice") };
        rig.answer_all(1);
        (0..5).for_each(|_| rig.cell(0, Vec::new()));
        rig.handle(Event::Draining(rig.pipes[0].serial, 2));
        let kept = 2 * (CELL_BYTES - 3 * mux::HEADER_BYTES) as u32;
        let [(moved, ref rest)] = rig.asked(1)[..] else { panic!("one slice") };
        assert_eq!(*rest, kept..first.end);

        rig.answer(0, id, content(first.clone()), cells_that_come);
        rig.answer(1, moved, content(rest.clone()), 99);
        assert_eq!(rig.dispatcher.jobs.is_empty(), cells_that_come >= 2);
        rig.handle(Event::Closed(rig.pipes[0].serial));
        rig.answer_all(1);
        assert_eq!(outcome.try_recv().unwrap().unwrap().bytes, content(0..20_000));
        assert!(rig.dispatcher.draining.is_empty());
    }
}

#[test]
fn b831_reads_that_were_sent_just_before_a_handover_share_the_cells_that_are_left() {
    let mut rig = Rig::new();
    let _outcomes = [0, 1, 2, 3].map(|_| rig.read(0..3000, Route::Avoid(vec![courier(1)])));
    assert_eq!(rig.asked(0).len(), 4);
    (0..3).for_each(|_| rig.cell(0, Vec::new()));
    rig.handle(Event::Draining(rig.pipes[0].serial, 9));
    let moved: usize = rig.asked(1).iter().map(|(_, range)| range.len()).sum();
    assert_eq!(moved, 12_000 - 2 * (CELL_BYTES - 3 * mux::HEADER_BYTES));
}

#[tokio::test(start_paused = true)]
async fn b3321_a_late_handover_leaves_fewer_cells_for_reads_that_have_not_begun() {
    // An answer takes 14 cells, and the reads were sent 6 cells ago.
    for (cells_left, cells_kept) in [(14, 5), (10, 1)] {
        let mut rig = Rig::new();
        let now = Instant::now();
        let span = now + Duration::from_millis(500)..now + Duration::from_secs(4);
        let serial = rig.dispatcher.mailbox.serial();
        let pipe = Pipe::new(serial, [courier(0); 3], Lane::Jog, CircuitRole::Keys, span, true);
        let mut load = Load::new(pipe);
        let _outcome = rig.read(0..1, Route::Any);
        let part = rig.dispatcher.circuits.values().flat_map(Load::wanted).next().unwrap().1;
        let part = Part { range: 0..60_000, ..part.clone() };
        load.send(&rig.flow, part, vec![0].into(), true);
        load.pipe.outgoing.lock().fill(&mut Vec::new(), usize::MAX);
        (0..6).for_each(|_| drop(load.count_cell(load::Filling::Cover, true)));
        let kept = load.hand_over(cells_left)[0].range.start as usize;
        let per_cell = Lane::Jog.payload_bytes(Direction::Down) - 3 * mux::HEADER_BYTES;
        assert_eq!(kept, cells_kept * per_cell);
    }
}

#[test]
fn b3621_a_late_answer_counts_although_its_read_was_asked_again() {
    let mut rig = Rig::new();
    let mut outcome = rig.read(0..100, Route::Any);
    let (late, _) = rig.asked(0)[0];
    (0..LANE.ticks_in(timing::read_patience(LANE))).for_each(|_| rig.cell(0, Vec::new()));
    assert_eq!(rig.asked(1).len(), 1);
    rig.answer(0, late, content(0..100), 1);
    let Delivered { bytes, couriers } = outcome.try_recv().expect("B3621").unwrap();
    assert_eq!((bytes.to_vec(), couriers), (content(0..100), vec![courier(0)]));
}

#[test]
fn a_courier_that_is_no_longer_relied_on_spoils_no_byte_that_has_come_and_fails_no_read() {
    for late_answer in [vec![7; 5000], vec![7; 10]] {
        let mut rig = Rig::new();
        let mut outcome = rig.read(0..5000, Route::Avoid(vec![courier(1)]));
        let (late, _) = rig.asked(0)[0];
        rig.handle(Event::Draining(rig.pipes[0].serial, 0));
        let (again, _) = rig.asked(1)[0];
        let (mut answer, mut first_cell) = (Sender::default(), Vec::new());
        answer.push(1, again, content(0..5000).into());
        answer.fill(&mut first_cell, CELL_BYTES);
        rig.cell(1, first_cell);
        rig.answer(0, late, late_answer, 1);
        while answer.queued_bytes() > 0 {
            let mut cell = Vec::new();
            answer.fill(&mut cell, CELL_BYTES);
            rig.cell(1, cell);
        }
        let Delivered { bytes, couriers } = outcome.try_recv().unwrap().unwrap();
        assert_eq!((bytes.to_vec(), couriers), (content(0..5000), vec![courier(1)]));
    }
}

#[tokio::test(start_paused = true)]
async fn b3620_an_ending_tails_read_goes_to_the_next_too_once_cover_comes_in_its_place() {
    let mut rig = Rig::new();
    let (mailbox, now) = (rig.dispatcher.mailbox.clone(), Instant::now());
    // An answer takes 14 cells.
    let span = now + Duration::from_millis(500)..now + Duration::from_secs(4);
    mailbox.await_visit(Some(span.end));
    rig.flow = FlowState::new(mailbox.serial(), false, Reach::Fastest);
    rig.pipes = [0, 1].map(|side| {
        let hops = [courier(side); 3];
        Pipe::new(mailbox.serial(), hops, Lane::Jog, CircuitRole::Keys, span.clone(), true)
    });
    rig.handle(Event::Opened(rig.pipes[0].clone()));
    let _outcome = rig.read(0..100, Route::Any);
    assert_eq!(rig.asked(0).len(), 1);
    (0..10).for_each(|_| rig.cell(0, Vec::new()));
    rig.handle(Event::Draining(rig.pipes[0].serial, 14));
    rig.handle(Event::Opened(rig.pipes[1].clone()));
    (0..4).for_each(|_| rig.cell(0, Vec::new()));
    assert!(rig.asked(1).is_empty());
    rig.cell(0, Vec::new());
    assert_eq!(rig.asked(1).len(), 1, "B3620");
    rig.handle(Event::Closed(rig.pipes[0].serial));
    assert!(rig.asked(1).is_empty());
}

#[tokio::test(start_paused = true)]
async fn b832_a_visits_first_tail_leaves_half_of_a_stack_for_the_second() {
    let mut rig = Rig::new();
    let (mailbox, now) = (rig.dispatcher.mailbox.clone(), Instant::now());
    let span = now..now + Duration::from_secs(4);
    mailbox.await_visit(Some(span.end));
    rig.flow = FlowState::new(mailbox.serial(), false, Reach::Fastest);
    let _outcomes = [(); 15].map(|()| rig.read(0..32_768, Route::Any));
    for side in [0, 1] {
        let (hops, role) = ([courier(side as u8); 3], CircuitRole::Keys);
        rig.pipes[side] = Pipe::new(mailbox.serial(), hops, Lane::Sprint, role, span.clone(), true);
        rig.handle(Event::Opened(rig.pipes[side].clone()));
    }
    let bytes = |side| rig.asked(side).iter().map(|(_, range)| range.len()).sum::<usize>();
    assert!(bytes(0) <= 8 * 32_768 && bytes(1) >= 6 * 32_768);
}

#[test]
fn a_call_is_asked_again_at_a_handover_and_the_first_whole_answer_counts() {
    for first in [0, 1] {
        let (mut rig, (reply, mut outcome)) = (Rig::new(), oneshot::channel());
        let question = Question::Whole { message: vec![1; 40].into(), nature: Nature::default() };
        let (flow, route) = (rig.flow.clone(), Route::Any);
        rig.handle(Event::Ask(Request {
            flow,
            question,
            route,
            reply,
            _awaited: Default::default(),
        }));
        rig.asked(0);
        rig.handle(Event::Draining(rig.pipes[0].serial, 2));
        rig.answer(1 - first, 1, vec![9; 2000], 1);
        rig.answer(first, 1, content(0..2000), 2);
        let Delivered { bytes, couriers } = outcome.try_recv().unwrap().unwrap();
        assert_eq!((bytes.to_vec(), couriers), (content(0..2000), vec![courier(first as u8)]));
    }
}

#[test]
fn a_pinned_flow_uses_only_its_circuit_and_fails_with_it() {
    let mut rig = Rig::new();
    rig.flow =
        FlowState::new(rig.dispatcher.mailbox.serial(), true, Reach::Only(rig.pipes[1].serial));
    let mut outcome = rig.read(0..30_000, Route::Any);
    assert!(matches!(rig.asked(1)[..], [(_, Range { start: 0, end: 30_000 })]));
    (0..500).for_each(|_| rig.cell(1, Vec::new()));
    rig.handle(Event::Draining(rig.pipes[1].serial, 2));
    assert_eq!(outcome.try_recv().unwrap().unwrap_err(), Failure::CourierGone);
    assert!(rig.asked(0).is_empty());
}

#[test]
fn a_private_circuit_is_new_and_short_lived_and_carries_only_its_own_flow() {
    let mut rig = Rig::new();
    let (owner, (reply, mut reserved)) = (rig.dispatcher.mailbox.serial(), oneshot::channel());
    rig.handle(Event::Reserve(owner, reply));
    for side in [0, 1] {
        assert!(reserved.try_recv().is_err());
        let Pipe { serial, hops, retire_at, .. } = *rig.pipes[side];
        rig.handle(Event::Closed(serial));
        let (serial, role) = (rig.dispatcher.mailbox.serial(), rig.pipes[side].role);
        rig.pipes[side] = Pipe::new(serial, hops, LANE, role, Instant::now()..retire_at, true);
        rig.handle(Event::Opened(rig.pipes[side].clone()));
    }
    let circuit = reserved.try_recv().unwrap();
    assert_eq!(circuit, rig.pipes[1].serial);

    let routes = [Route::Any, Route::Avoid(vec![courier(0)]), Route::Via(courier(1))];
    let _outcomes = routes.map(|route| rig.read(0..5000, route));
    rig.flow = FlowState::new(rig.dispatcher.mailbox.serial(), true, Reach::Only(circuit));
    assert_eq!(rig.read(0..1, Route::Any).try_recv().unwrap().unwrap_err(), Failure::CourierGone);
    assert_eq!((rig.asked(0).len(), rig.asked(1).len()), (2, 0));

    rig.flow = FlowState::new(owner, false, Reach::Only(circuit));
    let _outcome = rig.read(0..5000, Route::Any);
    assert_eq!((rig.asked(0).len(), rig.asked(1).len()), (0, 1));
}

#[test]
fn idle_answers_do_not_excuse_a_courier_that_withholds_an_ordinary_read() {
    let mut rig = Rig::new();
    let ordinary = rig.flow.clone();
    rig.flow =
        FlowState::new(rig.dispatcher.mailbox.serial(), true, Reach::Only(rig.pipes[0].serial));
    let _ahead = rig.read(0..32_768, Route::Any);
    let idle = rig.asked(0)[0].0;
    rig.flow = ordinary;
    let _outcome = rig.read(0..100, Route::Any);
    assert_eq!(rig.asked(0).len(), 1);
    rig.answer(0, idle, content(0..32_768), LANE.ticks_in(timing::read_patience(LANE)) as usize);
    assert_eq!(rig.asked(1).len(), 1);
}

#[test]
fn a_slow_lane_shows_no_store_to_a_short_lived_circuit_as_the_long_lived_one_ends() {
    assert_eq!(sides_with_a_late_store(Duration::ZERO), [true, false]);
}

#[test]
fn b2060_a_short_store_waits_for_a_tail_that_is_sure_to_end_before_the_answer() {
    assert_eq!(sides_with_a_late_store(Duration::from_secs(60)), [false, false]);
}

/// Which circuits get a store in the long-lived one's last second. A standby `flows_in` no time.
fn sides_with_a_late_store(flows_in: Duration) -> [bool; 2] {
    let mut rig = Rig::new();
    let Pipe { serial, hops, role, .. } = *rig.pipes[0];
    rig.handle(Event::Closed(serial));
    let (serial, soon) = (rig.dispatcher.mailbox.serial(), Instant::now() + Duration::from_secs(1));
    rig.pipes[0] = Pipe::new(serial, hops, LANE, role, Instant::now() + flows_in..soon, true);
    rig.handle(Event::Opened(rig.pipes[0].clone()));

    let nature = Nature { is_upload: true, stores: true, names_own_stripe: true };
    let question = Question::Whole { message: vec![0; 300].into(), nature };
    let (reply, _outcome) = oneshot::channel();
    rig.handle(Event::Ask(Request {
        flow: rig.flow.clone(),
        question,
        route: Route::Any,
        reply,
        _awaited: Default::default(),
    }));
    let has_got_it =
        |side: usize| rig.dispatcher.circuits[&rig.pipes[side].serial].message_bytes() > 0;
    [0, 1].map(has_got_it)
}
