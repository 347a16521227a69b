//! Store, Seal, Pick and Check. The fleet checks every receipt as a client would.

use std::{collections::BTreeSet, time::Duration};

use futures::future::try_join_all;
use shelf_format::{COLUMNS, Pass, STRIPE_DATA_BYTES, Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal, RoomRequest},
    permit::{Action, Permit},
    roster::House,
    token::Payment,
    wire,
};
use shelf_sim::World;
use tokio::time::{Instant, sleep};

use super::fleet::{Conduct, Fleet, MS, NONCE, Seat, addresses};

fn has_copies(fleet: &Fleet, stripe: &Stripe, copies: usize) -> bool {
    addresses(stripe).all(|address| fleet.copies(address) == copies)
}

#[test]
fn each_block_is_written_three_times_and_a_seal_moves_none() {
    World::run(1, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = fleet.stage().await.unwrap();
        let moved = || fleet.total(|it| &it.puts) + fleet.total(|it| &it.gets);
        let own = || fleet.seats.last().unwrap().store.len();
        assert!(has_copies(&fleet, &stripe, 3) && moved() + own() == 3 * COLUMNS);
        for _ in 0..2 {
            fleet.seal(&stripe).await.unwrap();
            assert_eq!(moved() + own(), 3 * COLUMNS);
        }
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn no_write_calls_a_guard_whatever_the_middles_do() {
    let faults: [fn(&Seat); 3] =
        [|it| it.behave(Conduct::Full), |it| it.behave(Conduct::Garbles), |it| it.machine.pause()];
    for (fault, middles_can_sign) in faults.into_iter().zip([true, true, false]) {
        World::run(12, async |world| {
            let fleet = Fleet::new(&world, 30, 2 * MS);
            let old = fleet.publish(1).await.remove(0);
            fleet.house(House::Middle).for_each(fault);
            // The couriers alone may not have every copy.
            assert!(fleet.stage().await.is_err());
            assert_eq!(fleet.seal(&old).await.is_ok(), middles_can_sign);
            assert_eq!(fleet.guard_calls(), 0);
        });
    }
}

#[test]
fn two_operators_cannot_save_a_stripe() {
    World::run(13, async |world| {
        let fleet = Fleet::new(&world, 3, 2 * MS);
        assert_eq!(fleet.stage().await.err(), Some(Refusal::Unreachable));
    });
}

#[test]
fn a_burst_on_slow_disks_leaves_three_copies() {
    World::run(2, async |world| {
        let fleet = Fleet::new(&world, 6, 2 * MS);
        fleet.seats.iter().for_each(|seat| seat.machine.set_job_time(50 * MS));
        let stripes = try_join_all((0..24).map(|_| fleet.stage())).await.unwrap();
        try_join_all(stripes.iter().map(|stripe| fleet.seal(stripe))).await.unwrap();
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
fn a_store_hears_in_time_that_distant_holders_are_all_full() {
    World::run(2, async |world| {
        let fleet = Fleet::new(&world, 60, 500 * MS);
        fleet.seats.iter().for_each(|seat| seat.behave(Conduct::Full));
        assert_eq!(fleet.stage().await.err(), Some(Refusal::Full));
    });
}

#[test]
fn bad_writes_are_refused_before_any_holder_is_troubled() {
    World::run(9, async |world| {
        let fleet = Fleet::new(&world, 6, 2 * MS);
        let (used, filler) = (world.random_bytes(10), [0; 32]);
        let name = Stripe::padded(&used, &filler).name();
        let (stamp, unknown) = (fleet.pass.stamp(&name), StripeName([1; 32]));
        for (stamp, used, refusal) in [
            (Pass::from_seed([0; 32]).stamp(&name), used.clone(), Refusal::BadPass),
            (fleet.pass.stamp(&unknown), used.clone(), Refusal::BadPass),
            (stamp, used.slice(1..), Refusal::Malformed),
            (stamp, world.random_bytes(STRIPE_DATA_BYTES + 1), Refusal::Malformed),
        ] {
            let payment = Payment::Unlimited(stamp);
            let store = Errand::Store { name, payment, filler, nonce: NONCE, used };
            assert_eq!(fleet.ask(store).await, Err(refusal));
        }
        let stranger = Pass::from_seed([0; 32]);
        let request = RoomRequest { ticket: NONCE, serial: 1, stripes: 1 };
        for errand in [
            Errand::seal(name, NONCE, &stranger),
            Errand::pick(1, &stranger),
            Errand::abandon(name, &stranger),
            Errand::room(request, &stranger),
            Errand::measure(NONCE, &stranger),
            // A permit is good for its own step only.
            Errand::Seal { name, nonce: NONCE, permit: Permit::new(&fleet.pass, Action::Pick) },
        ] {
            assert_eq!(fleet.ask(errand).await, Err(Refusal::BadPass));
        }
        assert_eq!(fleet.total(|it| &it.calls), 0);
        let seal = Errand::seal(unknown, NONCE, &fleet.pass);
        assert_eq!(fleet.ask(seal).await, Err(Refusal::NotFound));
    });
}

#[test]
fn picks_are_distinct_real_sealed_stripes_and_neither_picks_nor_checks_ask_guards() {
    World::run(10, async |world| {
        let fleet = Fleet::new(&world, 12, 2 * MS);
        assert_eq!(fleet.ask(Errand::pick(1, &fleet.pass)).await, Err(Refusal::NotFound));
        assert_eq!(fleet.ask(Errand::pick(0, &fleet.pass)).await, Err(Refusal::Malformed));
        let stripes = fleet.publish(12).await;
        let sealed: BTreeSet<_> = stripes.iter().map(Stripe::name).collect();
        fleet.stage().await.unwrap();
        fleet.seats[2].machine.pause();
        fleet.seats[5].behave(Conduct::Invents);
        for count in [1, 2, 4, 64] {
            let names: Vec<StripeName> =
                wire::decode(&fleet.ask(Errand::pick(count, &fleet.pass)).await.unwrap()).unwrap();
            let distinct: BTreeSet<_> = names.iter().copied().collect();
            assert!((1..=count.into()).contains(&names.len()) && distinct.len() == names.len());
            assert!(distinct.is_subset(&sealed));
        }
        fleet.seats[2].machine.resume();
        let lost = addresses(&stripes[0]).nth(5).unwrap();
        fleet.holder(lost, 0).store.remove(&lost).unwrap();
        let copies = fleet.ask(Errand::Check { name: lost.stripe }).await.unwrap();
        let expected: Vec<u8> = (0..COLUMNS).map(|column| 3 - u8::from(column == 5)).collect();
        assert_eq!(wire::decode(&copies), Ok(expected));
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn a_stripe_that_only_one_operator_could_complete_is_never_picked() {
    World::run(10, async |world| {
        let fleet = Fleet::new(&world, 12, 2 * MS);
        let stripes = fleet.publish(3).await;
        // As a squatter leaves it when the others' budget for it runs out.
        for address in addresses(&stripes[0]).take(9) {
            for seat in fleet.seats.iter().filter(|it| !std::ptr::eq(*it, &fleet.seats[1])) {
                seat.store.remove(&address).unwrap();
            }
        }
        let mut picked = BTreeSet::new();
        for _ in 0..20 {
            let names = fleet.ask(Errand::pick(64, &fleet.pass)).await.unwrap();
            picked.extend(wire::decode::<Vec<StripeName>>(&names).unwrap());
        }
        assert_eq!(picked, stripes[1..].iter().map(Stripe::name).collect());
    });
}

#[test]
fn a_search_that_full_holders_drag_out_says_full_before_its_time_is_up() {
    World::run(14, async |world| {
        let fleet = Fleet::new(&world, 60, 2 * MS);
        fleet.seats.iter().for_each(|seat| seat.behave(Conduct::SlowlyFull));
        let began = Instant::now();
        assert_eq!(fleet.stage().await.err(), Some(Refusal::Full));
        assert!(began.elapsed() >= Duration::from_secs(7), "it ran out of holders, not of time");
    });
}
