use std::net::SocketAddr;

use shelf_format::signing::PublicKey;
use shelf_net::identity::{Contact, ServerId};

use super::*;

const SOUND: Health = Health { silent: false, circuits: CIRCUITS_PER_LINK };
const SILENT: Health = Health { silent: true, ..SOUND };
const SECOND: Duration = Duration::from_secs(1);

fn guard(rank: u8) -> Guard {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    Guard { contact: Contact { id: ServerId(PublicKey([rank; 32])), address }, repeat: 0 }
}

/// Five guards, of which the first three are being dialled.
fn dialling() -> (Seats, Instant) {
    let now = Instant::now();
    let mut seats = Seats::new(1, now);
    seats.set_guards((0..5).map(guard).collect(), now);
    assert_eq!(seats.dial(now), [0, 1, 2].map(guard));
    (seats, now)
}

fn settled() -> (Seats, Instant) {
    let (mut seats, now) = dialling();
    (0..3).for_each(|rank| link(&mut seats, rank, now));
    assert_eq!(active(&mut seats), [0]);
    (seats, now)
}

fn link(seats: &mut Seats, rank: u8, now: Instant) {
    seats.linked(&guard(rank), Arc::default(), now);
    seats.report(&guard(rank), SOUND, now);
}

fn active(seats: &mut Seats) -> Vec<u8> {
    (0..5).filter(|rank| seats.role(&guard(*rank)) == Role::Active).collect()
}

#[test]
fn a_slow_dial_holds_up_worse_guards_only_briefly() {
    let (mut seats, now) = dialling();
    seats.linked(&guard(1), Arc::default(), now);
    assert!(seats.dial(now + SECOND).is_empty() && active(&mut seats).is_empty());
    assert_eq!(seats.dial(now + DIAL_HEAD_START), [3, 4].map(guard));
    assert_eq!(active(&mut seats), [1]);
}

#[test]
fn a_silent_guard_is_left_only_once_another_is_heard() {
    let (mut seats, now) = settled();
    seats.heard(&guard(2), now + SAME_MOMENT);
    seats.report(&guard(0), SILENT, now + SECOND);
    assert_eq!(active(&mut seats), [0]);
    seats.heard(&guard(2), now + SECOND);
    seats.report(&guard(0), SILENT, now + SECOND);
    assert_eq!(active(&mut seats), [2]);
}

#[test]
fn a_starved_link_gives_way_sooner_the_fewer_circuits_it_has() {
    for (circuits, limit) in STARVED_AFTER.into_iter().enumerate() {
        let (mut seats, now) = settled();
        seats.report(&guard(0), Health { circuits, ..SOUND }, now);
        seats.dial(now + limit * 9 / 10);
        assert_eq!(active(&mut seats), [0]);
        seats.dial(now + limit);
        assert_eq!(active(&mut seats), [1]);
    }
}

#[test]
fn a_better_guard_returns_after_a_sound_minute_and_its_stand_in_is_dropped() {
    let (mut seats, now) = settled();
    seats.lost(&guard(0), false, 0.0, now);
    assert_eq!((active(&mut seats), seats.dial(now)), (vec![1], vec![guard(3)]));
    link(&mut seats, 3, now);

    let back = now + SECOND;
    assert_eq!(seats.dial(back), [guard(0)]);
    link(&mut seats, 0, back);
    seats.dial(back + RETURN_AFTER - SECOND);
    assert_eq!((active(&mut seats), seats.role(&guard(3))), (vec![1], Role::Unneeded));
    seats.dial(back + RETURN_AFTER);
    assert_eq!(active(&mut seats), [0]);
}

#[test]
fn endless_refusals_lead_only_round_the_list_and_ever_more_slowly() {
    let (mut seats, start) = dialling();
    let (mut dialled, mut dials) = ([0, 1, 2].map(guard).to_vec(), [0; 5]);
    for now in (0..100).map(|second| start + second * SECOND) {
        for guard in dialled {
            dials[usize::from(guard.contact.id.as_bytes()[0])] += 1;
            seats.lost(&guard, true, 0.0, now);
        }
        dialled = seats.dial(now);
        assert!(seats.refused_lately(now));
    }
    assert!(dials.iter().all(|count| (10..16).contains(count)), "{dials:?}");
}

#[test]
fn patience_grows_with_harmless_silences_and_forgets_them() {
    let (mut seats, now) = settled();
    seats.survived(SECOND / 2, now);
    seats.survived(Duration::ZERO, now + PATIENCE_MEMORY);
    assert_eq!(seats.patience(), SECOND);
    seats.survived(Duration::ZERO, now + PATIENCE_MEMORY + SECOND);
    assert_eq!(seats.patience(), PATIENCE_MIN);
    seats.survived(9 * SECOND, now + PATIENCE_MEMORY + SECOND);
    assert_eq!(seats.patience(), PATIENCE_MAX);
}

#[test]
fn neither_a_middles_crash_nor_a_step_on_the_way_puts_off_the_return() {
    let (mut seats, now) = settled();
    seats.report(&guard(1), Health { circuits: 1, ..SOUND }, now);
    seats.lost(&guard(0), false, 0.0, now);
    assert_eq!(active(&mut seats), [2]);
    seats.report(&guard(1), SOUND, now + SECOND);
    link(&mut seats, 0, now + 3 * SECOND);
    seats.report(&guard(0), Health { circuits: 0, ..SOUND }, now + 20 * SECOND);
    seats.report(&guard(0), SOUND, now + 30 * SECOND);
    for (second, rank) in [(59, 2), (60, 1), (62, 1), (63, 0)] {
        seats.dial(now + second * SECOND);
        assert_eq!(active(&mut seats), [rank]);
    }
}

#[test]
fn a_guard_that_fell_silent_or_starved_waits_its_minute_again() {
    for trouble in [SILENT, Health { circuits: 0, ..SOUND }] {
        let (mut seats, start) = settled();
        let now = start + RETURN_AFTER;
        seats.heard(&guard(1), now);
        seats.report(&guard(0), trouble, now);
        let back = now + 2 * SECOND;
        seats.dial(back);
        seats.report(&guard(0), SOUND, back);
        seats.dial(back + RETURN_AFTER - SECOND);
        assert_eq!(active(&mut seats), [1]);
        seats.dial(back + RETURN_AFTER);
        assert_eq!(active(&mut seats), [0]);
    }
}

#[test]
fn a_warm_link_without_circuits_is_replaced_early_only_in_need() {
    for (circuits, limit) in [(CIRCUITS_PER_LINK, BARREN_AT_LEISURE), (1, BARREN_AFTER)] {
        let (mut seats, now) = settled();
        seats.report(&guard(0), Health { circuits, ..SOUND }, now);
        (1..3).for_each(|rank| seats.report(&guard(rank), Health::default(), now));
        assert!(seats.dial(now + limit - SECOND).is_empty());
        assert_eq!(seats.dial(now + limit), [3, 4].map(guard));
    }
}

#[test]
fn a_silent_guard_is_not_left_for_a_link_without_circuits_while_a_better_one_may_answer() {
    let (mut seats, now) = settled();
    seats.report(&guard(0), SILENT, now + SECOND);
    seats.linked(&guard(3), Arc::default(), now + SECOND);
    assert_eq!(active(&mut seats), [0]);
    seats.heard(&guard(2), now + SECOND);
    assert_eq!(active(&mut seats), [2]);

    let later = now + 2 * SECOND;
    seats.heard(&guard(3), later);
    seats.report(&guard(2), SILENT, later);
    assert_eq!(active(&mut seats), [2]);
    seats.report(&guard(1), SILENT, later);
    assert_eq!(active(&mut seats), [3]);
}
