use std::{net::SocketAddr, time::Duration};

use shelf_format::signing::PublicKey;
use shelf_net::identity::Contact;

use super::*;
use crate::carrier::timing::{self, FIRST_CIRCUITS_TIME, RETURN_AFTER};

const SOUND: LinkHealth = LinkHealth { silent: false, circuits: CIRCUITS_PER_LINK };
const SILENT: LinkHealth = LinkHealth { silent: true, ..SOUND };
const SECOND: Duration = Duration::from_secs(1);

fn guard(rank: u8) -> Guard {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    Guard { contact: Contact { id: ServerId(PublicKey([rank; 32])), address }, repeat: 0 }
}

/// Five guards, of which the first three are being dialled.
fn dialling() -> (GuardSet, Instant) {
    let now = Instant::now();
    let mut guards = GuardSet::new(Lane::Reader, now);
    guards.set_guards((0..5).map(guard).collect(), now);
    assert_eq!(guards.dial(now), [0, 1, 2].map(guard));
    (guards, now)
}

fn settled() -> (GuardSet, Instant) {
    let (mut guards, now) = dialling();
    (0..3).for_each(|rank| link(&mut guards, rank, now));
    assert_eq!(active(&guards), [0]);
    (guards, now)
}

fn link(guards: &mut GuardSet, rank: u8, now: Instant) {
    guards.linked(&guard(rank), now);
    guards.report(&guard(rank), SOUND, now);
}

fn active(guards: &GuardSet) -> Vec<u8> {
    (0..5).filter(|rank| guards.role(&guard(*rank)) == LinkRole::Active).collect()
}

#[test]
fn a_slow_dial_holds_up_worse_guards_only_briefly() {
    let (mut guards, now) = dialling();
    guards.linked(&guard(1), now);
    assert!(guards.dial(now + SECOND).is_empty() && active(&guards).is_empty());
    assert_eq!(guards.dial(now + timing::DIAL_HEAD_START), [3, 4].map(guard));
    assert_eq!(active(&guards), [1]);
}

#[test]
fn a_silent_guard_is_left_only_once_another_is_heard() {
    let (mut guards, now) = settled();
    guards.heard(&guard(2), now + SECOND / 2);
    guards.overdue(&guard(0), now + SECOND / 2);
    assert_eq!([0, 1, 2, 2].map(|rank| guards.take_ping(&guard(rank))), [false, true, true, false]);
    guards.report(&guard(0), SILENT, now + SECOND);
    assert_eq!(active(&guards), [0]);
    guards.heard(&guard(2), now + SECOND);
    let leave_at = guards.overdue(&guard(0), now + SECOND).unwrap();
    assert_eq!(leave_at, now + SECOND + timing::catch_up_time(SECOND / 2));
    assert_eq!(active(&guards), [0]);
    guards.overdue(&guard(0), leave_at);
    assert_eq!(active(&guards), [2]);
    assert_eq!(guards.changes, GuardChanges { silent: 1, ..GuardChanges::default() });
}

#[test]
fn a_starved_link_gives_way_only_to_one_with_more_circuits() {
    for circuits in 0..CIRCUITS_PER_LINK {
        let (mut guards, start) = settled();
        let now = start + FIRST_CIRCUITS_TIME;
        for rank in (0..3).rev() {
            guards.report(&guard(rank), LinkHealth { circuits, ..SOUND }, now);
        }
        assert_eq!(active(&guards), [0]);
        guards.report(&guard(2), SOUND, now);
        assert_eq!(active(&guards), [2]);
        assert_eq!(guards.changes, GuardChanges { no_paths: 1, ..GuardChanges::default() });
    }
}

#[test]
fn a_better_guard_returns_after_a_sound_minute_and_its_replacement_is_dropped() {
    let (mut guards, now) = settled();
    guards.lost(&guard(0), Loss::Other, 0.0, now);
    assert_eq!((active(&guards), guards.dial(now)), (vec![1], vec![guard(3)]));
    link(&mut guards, 3, now);

    let back = now + SECOND;
    assert_eq!(guards.dial(back), [guard(0)]);
    link(&mut guards, 0, back);
    guards.dial(back + RETURN_AFTER - SECOND);
    assert_eq!((active(&guards), guards.role(&guard(3))), (vec![1], LinkRole::Unneeded));
    guards.dial(back + RETURN_AFTER);
    assert_eq!(active(&guards), [0]);
    assert_eq!(guards.changes, GuardChanges { closed: 1, returned: 1, ..GuardChanges::default() });
}

#[test]
fn endless_refusals_lead_only_round_the_list_and_ever_more_slowly() {
    let (mut guards, start) = dialling();
    let (mut dialled, mut dials) = ([0, 1, 2].map(guard).to_vec(), [0; 5]);
    for now in (0..100).map(|second| start + second * SECOND) {
        for guard in dialled {
            dials[usize::from(guard.contact.id.as_bytes()[0])] += 1;
            guards.lost(&guard, Loss::Full, 0.0, now);
        }
        dialled = guards.dial(now);
        assert!(guards.refused_lately(now));
    }
    assert!(dials.iter().all(|count| (10..16).contains(count)), "{dials:?}");
}

#[test]
fn neither_a_middles_crash_nor_a_step_on_the_way_puts_off_the_return() {
    let (mut guards, now) = settled();
    guards.report(&guard(1), LinkHealth { circuits: 1, ..SOUND }, now);
    guards.lost(&guard(0), Loss::Other, 0.0, now);
    assert_eq!(active(&guards), [2]);
    guards.report(&guard(1), SOUND, now + SECOND);
    link(&mut guards, 0, now + 3 * SECOND);
    guards.report(&guard(0), LinkHealth { circuits: 0, ..SOUND }, now + 20 * SECOND);
    guards.report(&guard(0), SOUND, now + 30 * SECOND);
    for (second, rank) in [(59, 2), (60, 1), (62, 1), (63, 0)] {
        guards.dial(now + second * SECOND);
        assert_eq!(active(&guards), [rank]);
    }
}

#[test]
fn a_guard_that_fell_silent_or_starved_waits_its_minute_again() {
    for trouble in [SILENT, LinkHealth { circuits: 0, ..SOUND }] {
        let (mut guards, start) = settled();
        let now = start + RETURN_AFTER;
        guards.overdue(&guard(0), now - SECOND);
        guards.heard(&guard(1), now - SECOND * 9 / 10);
        let back = now + 2 * SECOND;
        guards.report(&guard(0), trouble, back);
        guards.dial(back);
        guards.report(&guard(0), SOUND, back);
        guards.dial(back + RETURN_AFTER - SECOND);
        assert_eq!(active(&guards), [1]);
        guards.dial(back + RETURN_AFTER);
        assert_eq!(active(&guards), [0]);
    }
}

#[test]
fn a_warm_link_without_circuits_is_replaced_only_once_the_active_one_is_starved() {
    let (mut guards, start) = settled();
    (1..3).for_each(|rank| guards.report(&guard(rank), LinkHealth::default(), start));
    let now = start + 3600 * SECOND;
    assert!(guards.dial(now).is_empty());
    guards.report(&guard(0), LinkHealth { circuits: 1, ..SOUND }, now);
    assert_eq!(guards.dial(now), [3, 4].map(guard));
}

#[test]
fn a_silent_guard_is_not_left_for_a_link_without_circuits_while_a_better_one_may_answer() {
    let (mut guards, now) = settled();
    guards.overdue(&guard(0), now);
    guards.heard(&guard(1), now);
    guards.report(&guard(0), SILENT, now + SECOND);
    guards.linked(&guard(3), now + SECOND);
    assert_eq!(active(&guards), [0]);
    guards.heard(&guard(2), now + SECOND);
    assert_eq!(active(&guards), [2]);

    let later = now + 2 * SECOND;
    guards.overdue(&guard(2), now + SECOND);
    guards.heard(&guard(3), now + SECOND * 11 / 10);
    guards.report(&guard(2), SILENT, later);
    assert_eq!(active(&guards), [2]);
    guards.report(&guard(1), SILENT, later);
    assert_eq!(active(&guards), [3]);
}

#[test]
fn a_guard_that_had_no_room_is_not_returned_to_for_half_an_hour_and_then_as_a_newcomer() {
    let (mut guards, now) = settled();
    guards.served(now);
    guards.lost(&guard(0), Loss::Full, 0.0, now);
    assert!(guards.is_failover(&guard(1), now) && !guards.is_failover(&guard(1), now + SERVED_FOR));
    link(&mut guards, 0, now + SECOND);
    guards.dial(now + RETURN_AFTER_REFUSAL - SECOND);
    assert_eq!(active(&guards), [1]);

    let later = now + RETURN_AFTER_REFUSAL;
    guards.served(later);
    guards.dial(later);
    assert!(active(&guards) == [0] && !guards.is_failover(&guard(0), later));
}

#[test]
fn an_unfit_guard_does_not_give_way_again_and_again_to_a_full_one() {
    let (mut guards, mut now) = settled();
    for rank in [1, 2] {
        guards.lost(&guard(rank), Loss::Full, 0.0, now);
        link(&mut guards, rank, now + SECOND);
    }
    now += 2 * RETURN_AFTER;
    guards.unfit(&guard(0), true, now);
    assert_eq!(active(&guards), [0]);
}

#[test]
fn a_client_that_finds_every_guard_unfit_tries_its_warm_ones_once_and_stays() {
    let (mut guards, mut now) = settled();
    for (unfit, then) in [(0, 1), (1, 2), (2, 2), (2, 2)] {
        now += 2 * RETURN_AFTER;
        guards.unfit(&guard(unfit), false, now);
        assert!(guards.dial(now).is_empty());
        assert_eq!(active(&guards), [then]);
    }
    assert_eq!(guards.changes, GuardChanges { silent: 2, ..GuardChanges::default() });
}

#[test]
fn b1201_a_guard_that_was_only_let_go_still_gets_its_turn_before_a_lower_lane() {
    let (mut guards, start) = settled();
    (3..5).for_each(|rank| link(&mut guards, rank, start));
    assert!(guards.dial(start).is_empty());
    for rank in 3..5 {
        assert_eq!(guards.role(&guard(rank)), LinkRole::Unneeded);
        guards.lost(&guard(rank), Loss::Other, 0.0, start);
    }
    (0..3).for_each(|rank| guards.refused(&guard(rank), start));
    assert!(!guards.should_step_down(start + FIRST_CIRCUITS_TIME));
    assert!(guards.should_step_down(start + 2 * FIRST_CIRCUITS_TIME));
}

#[test]
fn b2063_the_last_guard_with_room_gets_the_time_for_its_first_tails() {
    let (mut guards, start) = settled();
    (1..5).for_each(|rank| guards.lost(&guard(rank), Loss::Full, 0.0, start));
    // One middle behind the guard that let us in is full too.
    guards.refused(&guard(0), start);
    assert!(!guards.should_step_down(start + FIRST_CIRCUITS_TIME));
    assert!(guards.should_step_down(start + 2 * FIRST_CIRCUITS_TIME));

    guards.lost(&guard(0), Loss::Full, 0.0, start);
    assert!(guards.should_step_down(start + FIRST_CIRCUITS_TIME));
}
