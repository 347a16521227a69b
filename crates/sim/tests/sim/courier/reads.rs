//! Reads: speed under faults, the order of resorts, and what reply times show.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use shelf_format::{BLOCK_BYTES, BlockAddress, PARITY_COLUMNS, Stripe, StripeName, xor_into};
use shelf_net::{
    errand::{Errand, Refusal},
    roster::House,
};
use shelf_server::{
    courier::{ANSWER_WITHIN, REPLY_STEP},
    holder::calls::Get,
};
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::{Instant, sleep, timeout};

use super::fleet::{Conduct, Fleet, MS, addresses};

/// Reads every block, `at_once` at a time. Returns the times, shortest first.
async fn read_all(fleet: &Fleet, stripes: &[Stripe], at_once: usize) -> Vec<Duration> {
    let reads =
        stripes.iter().flat_map(|it| addresses(it).map(move |at| fleet.read(it, at.column)));
    let reads = stream::iter(reads).buffer_unordered(at_once);
    let mut times: Vec<_> = reads.map(Result::unwrap).collect().await;
    times.sort();
    times
}

fn destroy(fleet: &Fleet, address: BlockAddress) {
    fleet.seats.iter().for_each(|seat| seat.store.remove(&address).unwrap());
}

#[test]
fn a_read_is_the_xor_of_a_range_and_bad_ranges_are_refused() {
    World::run(1, async |world| {
        let fleet = Fleet::new(&world, 6, 2 * MS);
        let stack = fleet.publish(3).await;
        let names: Vec<_> = stack.iter().map(Stripe::name).collect();
        let read = |stripes: &[StripeName], column, offset, len| {
            fleet.ask(Errand::Read { stripes: stripes.to_vec(), column, offset, len })
        };
        let mut sum = vec![0; 500];
        stack.iter().for_each(|it| xor_into(&mut sum, &it.data()[2 * BLOCK_BYTES + 9..][..500]));
        assert_eq!(read(&names, 2, 9, 500).await.unwrap(), sum);
        for refused in [
            read(&[], 0, 0, 1),
            read(&[names[0]; 4], 0, 0, 1),
            read(&names, u8::MAX, 0, 1),
            read(&names, 0, BLOCK_BYTES as u32, 1),
            read(&names, 0, u32::MAX, u32::MAX),
        ] {
            assert_eq!(refused.await, Err(Refusal::Malformed));
        }
    });
}

#[test]
fn a_tenth_just_frozen_costs_a_short_hedge_and_few_calls() {
    for (round_trip, slowest_tenth, slowest) in [(2, 20, 100), (80, 220, 900)] {
        World::run(2, async |world| {
            let fleet = Fleet::new(&world, 60, round_trip * MS);
            let stripes = fleet.publish(20).await;
            fleet.seats[..6].iter().for_each(|seat| seat.machine.pause());
            let gets = fleet.metric("gets");
            let times = read_all(&fleet, &stripes, 96).await;
            let gets = fleet.metric("gets") - gets;
            let [p50, p90, p99, worst] = [240, 432, 475, 479].map(|rank| times[rank]);
            println!(
                "{round_trip} ms: p50 {p50:?} p90 {p90:?} p99 {p99:?} worst {worst:?}, {gets} gets"
            );
            assert!(p90 <= slowest_tenth * MS && worst <= slowest * MS);
            assert!(gets < 480 * 3 / 2);
            assert_eq!(fleet.guard_calls(), 0);
        });
    }
}

/// Most of this fleet's holders are not kept connected, so reads from them mimic a handshake.
#[test]
fn a_handshake_that_took_seconds_does_not_slow_later_reads_as_much() {
    World::run(18, async |world| {
        let fleet = Fleet::new(&world, 300, 20 * MS);
        let stripe = &fleet.stage().await.unwrap();
        sleep(Duration::from_secs(90)).await;
        let read_all = || join_all(addresses(stripe).map(|it| fleet.read(stripe, it.column)));
        let own = &fleet.seats.last().unwrap().machine;
        own.isolate();
        let _ = timeout(Duration::from_secs(2), read_all()).await;
        own.heal();
        sleep(Duration::from_secs(5)).await;
        let slowest = read_all().await.into_iter().map(Result::unwrap).max().unwrap();
        assert!((3 * REPLY_STEP..=600 * MS).contains(&slowest), "{slowest:?}");
    });
}

#[test]
fn holders_that_all_turn_slow_draw_no_storm() {
    World::run(3, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripes = fleet.publish(40).await;
        fleet.seats.iter().for_each(|seat| seat.machine.set_job_time(600 * MS));
        let gets = fleet.metric("gets");
        let times = read_all(&fleet, &stripes, 200).await;
        let gets = fleet.metric("gets") - gets;
        println!("{gets} gets for {} reads, worst {:?}", times.len(), times.last());
        assert!(gets < 2 * times.len() as u64);
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn a_block_is_found_however_deep_it_lies() {
    World::run(4, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = &fleet.publish(1).await[0];
        let stamp = fleet.pass.stamp(&stripe.name());
        addresses(stripe).for_each(|address| destroy(&fleet, address));
        for (address, rank) in addresses(stripe).zip(3..20) {
            let block = stripe.block(address.column, stamp);
            fleet.holder(address, rank).store.put(&[block]).unwrap();
            fleet.read(stripe, address.column).await.unwrap();
        }
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn a_lost_block_is_rebuilt_and_written_back_once() {
    World::run(5, async |world| {
        let fleet = Fleet::new(&world, 30, 2 * MS);
        let stripe = &fleet.publish(1).await[0];
        let lost: Vec<_> = addresses(stripe).take(PARITY_COLUMNS).collect();
        lost.iter().for_each(|address| destroy(&fleet, *address));
        let readers = lost.iter().cycle().take(400).map(|it| fleet.read(stripe, it.column));
        assert!(join_all(readers).await.iter().all(Result::is_ok));
        sleep(100 * MS).await;
        assert!(lost.iter().all(|address| fleet.copies(*address) == 3));
        assert_eq!((fleet.metric("rebuilds"), fleet.metric("write_backs")), (1, 24));
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn no_read_goes_to_a_guard_when_the_holders_of_nine_columns_are_slow() {
    World::run(9, async |world| {
        let fleet = Fleet::new(&world, 150, 2 * MS);
        let stripe = &fleet.publish(1).await[0];
        for address in addresses(stripe).take(PARITY_COLUMNS + 1) {
            (0..3)
                .for_each(|rank| fleet.holder(address, rank).machine.set_job_time(3_600_000 * MS));
        }
        for _ in 0..5 {
            assert_eq!(fleet.read(stripe, 0).await, Err(Refusal::Unreachable));
        }
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn half_the_fleet_frozen_gets_an_answer_in_time_and_recovers_by_itself() {
    World::run(7, async |world| {
        let fleet = Fleet::new(&world, 60, 80 * MS);
        let stripes = fleet.publish(4).await;
        fleet.seats[..30].iter().for_each(|seat| seat.machine.pause());
        assert!(*read_all(&fleet, &stripes[..2], 48).await.last().unwrap() < ANSWER_WITHIN);
        fleet.others().iter().for_each(|seat| seat.machine.pause());
        let started = Instant::now();
        let reads = join_all(addresses(&stripes[2]).map(|it| fleet.read(&stripes[2], it.column)));
        assert!(reads.await.contains(&Err(Refusal::Unreachable)));
        assert!(started.elapsed() <= ANSWER_WITHIN);
        sleep(Duration::from_secs(20)).await;
        fleet.others().iter().for_each(|seat| seat.machine.resume());
        sleep(Duration::from_secs(1)).await;
        read_all(&fleet, &stripes[2..], 48).await;
        assert_eq!(fleet.guard_calls(), 0);
    });
}

#[test]
fn a_read_of_nothing_is_slow_and_makes_few_calls() {
    World::run(8, async |world| {
        let fleet = Fleet::new(&world, 60, 2 * MS);
        let read =
            Errand::Read { stripes: vec![StripeName([1; 32])], column: 0, offset: 0, len: 1 };
        let started = Instant::now();
        assert_eq!(fleet.ask(read).await, Err(Refusal::NotFound));
        assert!(started.elapsed() >= 400 * MS);
        assert!(fleet.metric("gets") <= 57);
    });
}

#[test]
fn a_holder_that_garbles_is_routed_around() {
    World::run(9, async |world| {
        let fleet = Fleet::new(&world, 6, 2 * MS);
        let stripes = fleet.publish(4).await;
        fleet.seats[1].behave(Conduct::Garbles);
        read_all(&fleet, &stripes, 1).await;
        assert_eq!(fleet.metric("cheats"), 1);
    });
}

#[test]
fn a_crowd_shares_a_block_and_each_waits_its_own_round_trip() {
    World::run(10, async |world| {
        let fleet = Fleet::new(&world, 30, 70 * MS);
        let stripe = &fleet.publish(2).await[0];
        for address in addresses(stripe) {
            let loads = fleet.metric("loads");
            let crowd = (0..40).map(async |turn| {
                sleep(turn * 5 * MS).await;
                fleet.read(stripe, address.column).await.unwrap()
            });
            let times = join_all(crowd).await;
            // One from each of its three holders at most.
            assert!((1..=3).contains(&(fleet.metric("loads") - loads)));
            if !fleet.is_own(address) {
                assert_eq!(times, [4 * REPLY_STEP; 40]);
            }
        }
    });
}

#[test]
fn a_cached_block_takes_as_long_as_its_holder_would_to_send_it() {
    World::run(16, async |world| {
        let fleet = Fleet::new(&world, 30, 30 * MS);
        let _narrow = world.tap(|it| it.drip = 20 * MS * u32::from(it.bytes.len() > BLOCK_BYTES));
        // Sealing would load blocks too, and two that share a packet take half the time each.
        let stripe = &fleet.stage().await.unwrap();
        let address = addresses(stripe).find(|it| !fleet.is_own(*it));
        let column = address.unwrap().column;
        for hits in 0..4 {
            assert_eq!(fleet.read(stripe, column).await, Ok(3 * REPLY_STEP));
            assert_eq!((fleet.metric("loads"), fleet.metric("hits")), (1, hits));
        }
    });
}

#[test]
fn a_reply_that_began_before_its_call_is_no_sample_of_a_transfer() {
    World::run(17, async |world| {
        let fleet = Fleet::new(&world, 9, 2 * MS);
        let (caller, holder) = (&fleet.seats[0], &fleet.seats[1]);
        let (to, mut replies) = (caller.machine.id(), 0);
        // The replies are alike, so the first byte of the second can stand for that of the third.
        let _early = world.tap(move |it| {
            if it.to == to && !it.from_dialler {
                replies += 1;
                match replies {
                    2 => it.bytes.truncate(1),
                    3 => drop(it.bytes.remove(0)),
                    _ => {}
                }
            }
        });
        let get = Get { address: BlockAddress { stripe: StripeName([0; 32]), column: 0 } };
        let mut transfers = Vec::new();
        for _ in 0..3 {
            let call = caller.node.peers.call_timed(&holder.member.contact, &get, 50 * MS);
            transfers.push(call.await.ok().map(|(_, transfer)| transfer));
            sleep(50 * MS).await;
        }
        assert_eq!(transfers, [Some(Some(Duration::ZERO)), None, Some(None)]);
    });
}

#[test]
fn a_cached_block_hides_no_loss_and_a_slow_read_leaves_no_mark() {
    World::run(11, async |world| {
        let fleet = Fleet::new(&world, 30, 40 * MS);
        let stripe = &fleet.publish(2).await[0];
        let address = addresses(stripe).next().unwrap();
        let usual = fleet.read(stripe, 0).await.unwrap();
        destroy(&fleet, address);
        let rebuilt = fleet.read(stripe, 0).await.unwrap();
        assert!(rebuilt > 2 * usual);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fleet.copies(address), 3);
        assert!(fleet.read(stripe, 0).await.unwrap() < rebuilt / 2);
    });
}

#[test]
fn a_block_is_kept_while_it_is_read_and_no_longer() {
    World::run(13, async |world| {
        let fleet = Fleet::new(&world, 9, 2 * MS);
        let stripe = &fleet.publish(1).await[0];
        for (rest, loads) in [(0, 1), (55, 1), (55, 1), (70, 2)] {
            sleep(Duration::from_secs(rest)).await;
            fleet.read(stripe, 0).await.unwrap();
            assert_eq!(fleet.metric("loads"), loads);
        }
    });
}

#[test]
fn an_idle_reader_keeps_its_couriers_connected_to_the_holders() {
    World::run(15, async |world| {
        let cluster = Cluster::start(
            &world,
            ClusterSpec { servers: 6, seed_stripes: 0, ..ClusterSpec::default() },
        );
        let reader = cluster.reader();
        reader.carrier().ready().await;
        sleep(Duration::from_secs(3)).await;
        let courier = cluster.server(&reader.carrier().couriers()[0]);
        let from = courier.machine.id();
        let calls = world.record(move |it| it.from == from && it.call_kind() == Some(0));
        sleep(Duration::from_secs(200)).await;
        let pinged: BTreeSet<_> = calls.take().iter().map(|it| (it.to, it.connection)).collect();
        for holder in cluster.house(House::Middle).map(|it| it.machine.id()) {
            assert_eq!(pinged.iter().filter(|(to, _)| *to == holder).count(), 1);
        }
    });
}

#[test]
fn ten_times_the_readers_of_a_block_make_at_most_twice_the_calls() {
    for spread in [0, 10, 600].map(Duration::from_secs) {
        let calls = |readers: u32| {
            World::run(12, async |world| {
                let fleet = Fleet::new(&world, 30, 20 * MS);
                let stripes = fleet.publish(3).await;
                // An earlier read has shown how long each holder takes.
                read_all(&fleet, &stripes[1..], 1).await;
                let before = fleet.total(|it| &it.calls);
                let column = addresses(&stripes[0]).find(|it| !fleet.is_own(*it)).unwrap().column;
                let read = async |turn| {
                    sleep(spread * turn / readers).await;
                    fleet.read(&stripes[0], column).await.unwrap()
                };
                assert!(join_all((0..readers).map(read)).await.iter().all(|it| *it >= 20 * MS));
                fleet.total(|it| &it.calls) - before
            })
        };
        let (few, many) = (calls(10), calls(100));
        println!("over {spread:?}: {few} calls for 10 readers, {many} for 100");
        assert!(many <= 2 * few);
    }
}

#[test]
fn a_holder_with_a_twentieth_of_the_bandwidth_is_asked_for_no_more_than_it_can_send() {
    World::run(11, async |world| {
        let plan =
            ClusterSpec { servers: 18, slots: 600, seed_stripes: 40, ..ClusterSpec::default() };
        let is_slow = |index: usize| index % 9 == House::Middle.index();
        let bandwidth = |index| Some(if is_slow(index) { 5 } else { 100 } * 125_000);
        let cluster = Cluster::start_uneven(&world, plan, bandwidth);
        sleep(Duration::from_secs(10)).await;
        let courier = &cluster.courier();
        let blocks = cluster.seed_stripes.iter().copied().flat_map(shelf_sim::cluster::addresses);
        // 200 blocks a second. A twelfth of that is three times what a slow holder may send.
        let read = async |(turn, BlockAddress { stripe, column })| {
            sleep(5 * MS * turn).await;
            let read = Errand::Read { stripes: vec![stripe], column, offset: 0, len: 1 };
            courier.answer(read).await.unwrap();
        };
        join_all((0..).zip(blocks).map(read)).await;
        for slow in (0..18).filter(|it| is_slow(*it)) {
            // It may send 27 blocks in that time.
            let asked = cluster.servers[slow].metric("holder_served");
            assert!((1.0..27.0).contains(&asked), "{asked}");
        }
    });
}
