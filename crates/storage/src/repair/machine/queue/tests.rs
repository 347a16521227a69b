use shelf_format::{StripeName, signing::PublicKey};

use super::{Need::*, *};

const SECOND: Duration = Duration::from_secs(1);
const ROOMY: Capacity = Capacity { slots: [usize::MAX; 4], holders: 4 };

/// A queue that fetches a block a second and accepts 1,000, and the time on its clock.
struct Rig(FetchQueue, Instant);

fn source(number: u8) -> ServerId {
    ServerId(PublicKey([number; 32]))
}

impl Rig {
    fn new() -> Self {
        let now = Instant::now();
        Self(FetchQueue::new(now, Some(BLOCK_BYTES as u64), 1000 * SECOND), now)
    }

    fn offer(
        &mut self,
        from: u8,
        positions: std::ops::Range<u64>,
        need: Need,
        capacity: &Capacity,
    ) -> usize {
        let offers: Vec<_> = positions.map(|position| (position, need)).collect();
        self.0.offer(self.1, source(from), &offers, capacity).into_iter().filter(|it| *it).count()
    }

    /// Waits for the next fetch, and ends it as `answer` says.
    fn step(&mut self, answer: impl Fn(&Fetch) -> Option<Delivery>) -> Option<Fetch> {
        self.1 = self.1.max(self.0.wake_at(self.1)?);
        let fetch = self.0.next(self.1).expect("it said that it would have one");
        let deliveries = Vec::from_iter(fetch.positions.iter().filter_map(|_| answer(&fetch)));
        let received = if deliveries.contains(&Delivery::Kept) { fetch.cost() } else { 0 };
        self.0.finish(self.1, &fetch, &deliveries, received);
        Some(fetch)
    }

    fn deliver(&mut self) -> Option<Fetch> {
        self.step(|_| Some(Delivery::Kept))
    }
}

#[test]
fn a_block_with_two_sources_is_fetched_once_at_the_cap_and_the_most_urgent_first() {
    let (mut rig, mut order) = (Rig::new(), Vec::new());
    let start = rig.1;
    for from in [1, 2] {
        rig.offer(from, 0..10, Move, &ROOMY);
        rig.offer(from, 10..20, ThirdCopy, &ROOMY);
        rig.offer(from, 20..30, SecondCopy, &ROOMY);
    }
    while let Some(fetch) = rig.deliver() {
        order.extend(fetch.positions);
    }
    assert!(order.into_iter().eq((20..30).chain(10..20).chain(0..10)));
    assert_eq!((rig.1 - start, rig.0.len(), rig.0.is_crowded(rig.1)), (30 * SECOND, 0, false));
}

#[test]
fn it_accepts_only_what_it_can_fetch_by_the_deadline() {
    let mut rig = Rig::new();
    assert_eq!(rig.offer(1, 0..1500, ThirdCopy, &ROOMY), 1000);
    assert!(rig.0.is_crowded(rig.1));
    (0..500).for_each(|_| drop(rig.deliver()));
    assert_eq!(rig.offer(2, 1000..2000, ThirdCopy, &ROOMY), 500);
    while rig.deliver().is_some() {}
    assert_eq!(rig.offer(2, 2000..4000, ThirdCopy, &ROOMY), 1000);
}

#[test]
fn first_and_second_copies_take_the_place_of_third_ones() {
    let mut rig = Rig::new();
    rig.offer(1, 0..1000, ThirdCopy, &ROOMY);
    assert_eq!(rig.offer(2, 2000..2010, SecondCopy, &ROOMY), 10);
    let address = BlockAddress { stripe: StripeName([1; 32]), column: 3 };
    assert_eq!(rig.0.offer_rebuilds(rig.1, source(3), &[address], &ROOMY), [true]);
    assert_eq!(rig.0.len(), 1000 - DATA_COLUMNS + 1);
    assert_eq!(rig.deliver().unwrap().address, Some(address));
}

#[test]
fn each_need_is_held_to_its_room() {
    let (mut rig, capacity) = (Rig::new(), Capacity { slots: [9, 9, 5, 0], ..ROOMY });
    let taken = [Move, ThirdCopy, SecondCopy].map(|need| {
        let from = 100 * need as u64;
        rig.offer(1, from..from + 20, need, &capacity)
    });
    assert_eq!(taken, [0, 5, 4]);
    rig.step(|_| Some(Delivery::NoRoom));
    assert_eq!(rig.0.len(), 0);
}

#[test]
fn an_urgent_source_gets_a_share_of_the_queue_and_every_other_turn() {
    let (mut rig, capacity) = (Rig::new(), Capacity { holders: 100, ..ROOMY });
    assert_eq!(rig.offer(1, 0..5000, SecondCopy, &capacity), 125);
    assert_eq!(rig.offer(2, 5000..5050, ThirdCopy, &capacity), 50);
    let turns = (0..100).filter(|_| rig.deliver().unwrap().source == source(2));
    assert_eq!(turns.count(), 50);
}

#[test]
fn a_source_that_never_delivers_loses_its_offers_and_most_of_its_share() {
    let mut rig = Rig::new();
    rig.offer(1, 0..900, ThirdCopy, &ROOMY);
    rig.offer(2, 0..20, ThirdCopy, &ROOMY);
    let mut fetched = 0;
    while let Some(fetch) = rig.step(|it| (it.source == source(2)).then_some(Delivery::Kept)) {
        fetched += if fetch.source == source(2) { fetch.positions.len() } else { 0 };
    }
    assert_eq!((fetched, rig.0.len()), (20, 0));
    assert_eq!(rig.offer(1, 0..900, ThirdCopy, &ROOMY), SHARE_MIN);
}

#[test]
fn a_source_that_cannot_be_reached_is_promised_nothing_until_a_pull_works() {
    let mut rig = Rig::new();
    for promised in [5, 5, 0] {
        while rig.step(|_| Some(Delivery::Unanswered)).is_some() {}
        assert_eq!(rig.offer(1, 0..5, ThirdCopy, &ROOMY), promised);
    }
    assert!(!rig.0.awaits(0) && rig.0.is_crowded(rig.1));
    rig.deliver().unwrap();
    assert_eq!(rig.offer(1, 5..10, ThirdCopy, &ROOMY), 5);
}

#[test]
fn moves_give_way_for_the_length_of_one_repair_and_no_longer() {
    let mut rig = Rig::new();
    let start = rig.1;
    rig.offer(1, 0..1, Move, &ROOMY);
    for position in 1.. {
        rig.offer(2, position..position + 2, ThirdCopy, &ROOMY);
        if rig.deliver().unwrap().need == Move {
            break;
        }
    }
    assert_eq!((rig.1 - start).as_secs(), REPAIR_DEADLINE.as_secs());
}

#[test]
fn blocks_that_were_rejected_give_way_to_their_sources_others_for_a_time() {
    let (mut rig, full) = (Rig::new(), Capacity { slots: [4, 4, 4, 0], holders: 4 });
    assert_eq!(rig.offer(1, 0..5, SecondCopy, &full), 4);
    while rig.step(|_| Some(Delivery::Rejected)).is_some() {}
    assert_eq!(rig.offer(1, 0..5, SecondCopy, &full), 1);
    assert_eq!(rig.deliver().unwrap().positions, [4]);
    assert_eq!(rig.offer(2, 0..1, SecondCopy, &full), 1);
    rig.1 += DEMOTED_FOR;
    assert_eq!(rig.offer(1, 0..4, SecondCopy, &full), 4);
}

#[test]
fn a_decode_that_is_not_paid_for_yet_still_counts_against_the_limit() {
    let (mut rig, lost) = (Rig::new(), BlockAddress { stripe: StripeName([1; 32]), column: 0 });
    rig.0.offer_rebuilds(rig.1, source(1), &[lost], &ROOMY);
    rig.deliver().unwrap();
    assert_eq!(rig.offer(2, 0..2000, ThirdCopy, &ROOMY), 1000 - (DATA_COLUMNS - 1));
}

/// B1001.
#[test]
fn a_slow_disk_gives_back_what_it_cannot_store_in_time_and_takes_offers_again_once_it_is_well() {
    let mut rig = Rig::new();
    assert_eq!(rig.offer(1, 0..200, ThirdCopy, &ROOMY), 200);
    rig.1 += SECOND;
    for _ in 0..4 {
        let fetch = rig.0.next(rig.1).unwrap();
        rig.0.set_writing(rig.1, true);
        rig.1 += 20 * SECOND * fetch.positions.len() as u32;
        rig.0.set_writing(rig.1, false);
        rig.0.finish(rig.1, &fetch, &vec![Delivery::Kept; fetch.cost()], fetch.cost());
    }
    assert!(rig.0.len() <= 25, "{} are still promised", rig.0.len());
    assert!(rig.offer(2, 200..400, ThirdCopy, &ROOMY) < 25);
    rig.1 += 30 * SECOND;
    assert_eq!(rig.offer(2, 200..400, ThirdCopy, &ROOMY), 200);
}

#[test]
fn a_write_that_does_not_end_leaves_no_promise() {
    let mut rig = Rig::new();
    rig.offer(1, 0..200, ThirdCopy, &ROOMY);
    rig.0.next(rig.1 + SECOND).unwrap();
    rig.0.set_writing(rig.1 + SECOND, true);
    assert!(rig.0.next(rig.0.wake_at(rig.1).unwrap()).is_none());
    assert_eq!((rig.0.len(), rig.0.awaits(0)), (0, false));
}

/// K16.
#[test]
fn third_copies_that_would_come_too_late_are_given_back() {
    let mut rig = Rig::new();
    assert_eq!(rig.offer(1, 0..400, ThirdCopy, &ROOMY), 400);
    assert_eq!(rig.offer(2, 400..450, SecondCopy, &ROOMY), 50);
    for (limit, kept) in [(420, 450), (200, 225), (10, 50)] {
        rig.0.set_rate(rig.1, BLOCK_BYTES as u64, Some(limit));
        assert_eq!((rig.0.len(), rig.0.is_crowded(rig.1)), (kept, kept < 450));
    }
    assert!((400..450).all(|it| rig.0.awaits(it)));
}
