//! Store, Seal, Place, Pick and Check. The fleet checks every receipt as a client would.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::try_join_all;
use shelf_format::{COLUMNS, Pass, STRIPE_DATA_BYTES, Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    handover::Turn,
    roster::House,
    wire,
};
use shelf_sim::World;
use tokio::time::{Instant, sleep};

use crate::fleet::{Conduct, Fleet, MS, NONCE, Seat, addresses};

fn has_copies(fleet: &Fleet, stripe: &Stripe, copies: usize) -> bool {
    addresses(stripe).all(|address| fleet.copies(address) == copies)
}

fn guard_calls(fleet: &Fleet) -> usize {
    fleet.house(House::Guard).map(|seat| seat.watch.calls.load(Relaxed)).sum()
}

#[test]
fn guards_hear_of_a_stripe_only_when_it_is_placed() {
    World::run(1, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = fleet.stage().await.unwrap();
        assert!(has_copies(&fleet, &stripe, 2) && guard_calls(&fleet) == 0);
        fleet.place(&stripe).await.unwrap();
        assert!(has_copies(&fleet, &stripe, 3));
        let moved = || fleet.total(|it| &it.puts) + fleet.total(|it| &it.gets);
        let before = moved();
        fleet.place(&stripe).await.unwrap();
        assert_eq!(moved(), before);
    });
}

#[test]
fn a_seal_calls_no_guard_for_a_new_stripe_or_an_old_one_whatever_the_middles_do() {
    let faults: [fn(&Seat); 4] = [
        |_| {},
        |it| it.behave(Conduct::Full),
        |it| it.behave(Conduct::Garbles),
        |it| it.machine.pause(),
    ];
    for fault in faults {
        World::run(12, async |world| {
            let fleet = Fleet::new(&world, 30, 2 * MS);
            let old = fleet.publish(1).await.remove(0);
            let calls = guard_calls(&fleet);
            fleet.house(House::Middle).for_each(fault);
            let new = fleet.stage().await.unwrap();
            for stripe in [&new, &old, &new] {
                fleet.seal(stripe).await.unwrap();
            }
            assert!(has_copies(&fleet, &new, 3) && guard_calls(&fleet) == calls);
        });
    }
}

#[test]
fn a_seal_says_full_only_if_most_stand_ins_do() {
    World::run(13, async |world| {
        let fleet = Fleet::new(&world, 18, 2 * MS);
        let stripe = fleet.stage().await.unwrap();
        fleet.seats.iter().for_each(|seat| seat.behave(Conduct::Full));
        assert_eq!(fleet.seal(&stripe).await, Err(Refusal::Full));
        sleep(Duration::from_secs(5)).await;
        // They still vouch for what they have, and give no receipt for more.
        fleet.others()[3..].iter().for_each(|seat| seat.behave(Conduct::Garbles));
        assert_eq!(fleet.seal(&stripe).await, Err(Refusal::Unreachable));
        assert_eq!(guard_calls(&fleet), 0);

        // With no third operator to ask, waiting would not help either.
        let fleet = Fleet::new(&world, 3, 2 * MS);
        assert_eq!(fleet.seal(&fleet.stage().await.unwrap()).await, Err(Refusal::Full));
    });
}

#[test]
fn a_burst_on_three_slow_disks_leaves_three_copies() {
    World::run(2, async |world| {
        let fleet = Fleet::new(&world, 3, 2 * MS);
        fleet.seats.iter().for_each(|seat| seat.machine.set_job_time(50 * MS));
        let stripes = try_join_all((0..24).map(|_| fleet.stage())).await.unwrap();
        try_join_all(stripes.iter().map(|stripe| fleet.place(stripe))).await.unwrap();
        assert!(stripes.iter().all(|stripe| has_copies(&fleet, stripe, 3)));
    });
}

#[test]
fn writes_leave_frozen_holders_quickly_and_return_to_them() {
    World::run(3, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        fleet.publish(1).await;
        fleet.seats[..3].iter().for_each(|seat| seat.machine.pause());
        for (count, within) in [(1, 700 * MS), (10, 500 * MS)] {
            let started = Instant::now();
            let stripes = fleet.publish(count).await;
            assert!(started.elapsed() < within, "{:?}", started.elapsed());
            assert!(stripes.iter().all(|stripe| has_copies(&fleet, stripe, 3)));
        }
        fleet.seats[..3].iter().for_each(|seat| seat.machine.resume());
        sleep(100 * MS).await;
        let moved = fleet.metric("writes_moved");
        fleet.publish(2).await;
        assert_eq!(fleet.metric("writes_moved"), moved);
    });
}

#[test]
fn slow_disks_cause_few_surplus_copies() {
    World::run(4, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        fleet.publish(2).await;
        fleet.seats.iter().for_each(|seat| seat.machine.set_job_time(500 * MS));
        fleet.publish(10).await;
        sleep(Duration::from_secs(5)).await;
        let copies: usize = fleet.seats.iter().map(|seat| seat.store.len()).sum();
        println!("{copies} copies for {}", 12 * 3 * COLUMNS);
        assert!(copies <= 12 * 3 * COLUMNS * 102 / 100);
    });
}

#[test]
fn a_house_that_is_full_or_gone_borrows_from_the_others() {
    for fault in [|it: &Seat| it.behave(Conduct::Full), |it: &Seat| it.machine.pause()] {
        World::run(5, async |world| {
            let fleet = Fleet::new(&world, 30, 2 * MS);
            fleet.publish(1).await;
            fleet.house(House::Middle).for_each(fault);
            assert!(has_copies(&fleet, &fleet.publish(1).await[0], 3));
        });
    }
}

#[test]
fn a_full_fleet_refuses_without_being_sent_every_block_again() {
    World::run(6, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        fleet.seats.iter().for_each(|seat| seat.behave(Conduct::Full));
        assert_eq!(fleet.stage().await.err(), Some(Refusal::Full));
        let puts = fleet.total(|it| &it.puts);
        assert_eq!(fleet.stage().await.err(), Some(Refusal::Full));
        assert_eq!(fleet.total(|it| &it.puts), puts);
    });
}

#[test]
fn false_receipts_and_false_stamps_are_not_passed_on() {
    for conduct in [Conduct::Garbles, Conduct::Restamps] {
        World::run(7, async |world| {
            let fleet = Fleet::new(&world, 9, 2 * MS);
            fleet.seats[1].behave(conduct);
            assert!(fleet.publish(2).await.iter().all(|stripe| has_copies(&fleet, stripe, 3)));
        });
    }
}

#[test]
fn an_audit_catches_a_holder_that_signs_and_drops() {
    World::run(8, async |world| {
        let fleet = Fleet::new(&world, 6, 2 * MS);
        fleet.seats[1].behave(Conduct::Drops);
        fleet.publish(4).await;
        sleep(Duration::from_secs(100)).await;
        assert!(has_copies(&fleet, &fleet.publish(1).await[0], 3));
    });
}

#[test]
fn bad_writes_are_refused_before_any_holder_is_troubled() {
    World::run(9, async |world| {
        let fleet = Fleet::new(&world, 3, 2 * MS);
        let (used, filler) = (world.random_bytes(10), [0; 32]);
        let name = Stripe::padded(&used, &filler).name();
        let (stamp, unknown) = (fleet.pass.stamp(&name), StripeName([1; 32]));
        for (stamp, used, refusal) in [
            (Pass::from_seed([0; 32]).stamp(&name), used.clone(), Refusal::BadPass),
            (fleet.pass.stamp(&unknown), used.clone(), Refusal::BadPass),
            (stamp, used.slice(1..), Refusal::Malformed),
            (stamp, world.random_bytes(STRIPE_DATA_BYTES + 1), Refusal::Malformed),
        ] {
            let store = Errand::Store { name, stamp, filler, nonce: NONCE, used };
            assert_eq!(fleet.ask(store).await, Err(refusal));
        }
        // Any holder knows a stripe's stamp, so it is no permit.
        let seal = Errand::Seal { name, nonce: NONCE, turn: Turn::Odd, permit: stamp };
        for seal in [seal, Errand::seal(name, NONCE, Turn::Odd, &Pass::from_seed([0; 32]))] {
            assert_eq!(fleet.ask(seal).await, Err(Refusal::BadPass));
        }
        assert_eq!(fleet.total(|it| &it.calls), 0);
        let place = Errand::Place { name: unknown, nonce: NONCE };
        assert_eq!(fleet.ask(place).await, Err(Refusal::NotFound));
    });
}

#[test]
fn picks_are_distinct_real_sealed_stripes_and_neither_picks_nor_checks_ask_guards() {
    World::run(10, async |world| {
        let fleet = Fleet::new(&world, 12, 2 * MS);
        assert_eq!(fleet.ask(Errand::Pick { count: 1 }).await, Err(Refusal::NotFound));
        assert_eq!(fleet.ask(Errand::Pick { count: 0 }).await, Err(Refusal::Malformed));
        let stripes = fleet.publish(12).await;
        let sealed: BTreeSet<_> = stripes.iter().map(Stripe::name).collect();
        fleet.stage().await.unwrap();
        fleet.seats[2].machine.pause();
        fleet.seats[5].behave(Conduct::Invents);
        let calls = guard_calls(&fleet);
        for count in [1, 2, 4, 64] {
            let names: Vec<StripeName> =
                wire::decode(&fleet.ask(Errand::Pick { count }).await.unwrap()).unwrap();
            let distinct: BTreeSet<_> = names.iter().copied().collect();
            assert!((1..=count.into()).contains(&names.len()) && distinct.len() == names.len());
            assert!(distinct.is_subset(&sealed));
        }
        fleet.seats[2].machine.resume();
        let lost = addresses(&stripes[0]).nth(5).unwrap();
        fleet.holder(lost, House::Middle, 0).store.remove(&lost).unwrap();
        let copies = fleet.ask(Errand::Check { name: lost.stripe }).await.unwrap();
        let expected: Vec<u8> = (0..COLUMNS).map(|column| 2 - u8::from(column == 5)).collect();
        assert_eq!(wire::decode(&copies), Ok(expected));
        assert_eq!(guard_calls(&fleet), calls);
    });
}

#[test]
fn a_placing_that_fails_still_reaches_every_block_that_exists() {
    World::run(11, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = Stripe::padded(&[], &[1; 32]);
        let stamp = fleet.pass.stamp(&stripe.name());
        let written: Vec<_> = addresses(&stripe).step_by(2).collect();
        for (address, rank) in written.iter().zip([0, 0, 4].into_iter().cycle()) {
            let block = stripe.block(address.column, stamp);
            fleet.holder(*address, House::Middle, rank).store.put(&[block]).unwrap();
        }
        assert_eq!(fleet.place(&stripe).await, Err(Refusal::NotFound));
        assert!(written.iter().all(|address| fleet.copies(*address) >= 3));
    });
}
