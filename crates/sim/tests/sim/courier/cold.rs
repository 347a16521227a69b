//! Reads in a fleet so large that the courier is connected to few of its holders.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use shelf_format::{DATA_COLUMNS, Stripe};
use shelf_net::placement::COPIES;
use shelf_server::courier::REPLY_STEP;
use shelf_sim::{Conditions, World, world::Tap};
use tokio::time::sleep;

use super::fleet::{Fleet, MS, addresses};

const ROUND_TRIP: Duration = Duration::from_millis(80);
/// Long enough for the connections that earlier work opened to close.
const REST: Duration = Duration::from_secs(70);

/// A fleet whose courier has learnt how long reads take, and stripes that it has not read.
async fn cold_fleet(world: &World, servers: usize, stripes: usize) -> (Fleet, Vec<Stripe>, Tap) {
    let fleet = Fleet::new(world, servers, ROUND_TRIP);
    let mut stripes = fleet.publish(stripes + 1).await;
    sleep(REST).await;
    let slow_start = world.slow_start();
    read_data(&fleet, &stripes.pop().unwrap()).await;
    (fleet, stripes, slow_start)
}

async fn read_data(fleet: &Fleet, stripe: &Stripe) -> Vec<Duration> {
    let reads = (0..DATA_COLUMNS as u8).map(|column| fleet.read(stripe, column));
    join_all(reads).await.into_iter().map(Result::unwrap).collect()
}

#[test]
fn frozen_and_dead_holders_cost_a_cold_read_one_short_wait_and_no_second_request() {
    World::run(1, async |world| {
        let (fleet, stripes, _tap) = cold_fleet(&world, 600, 1).await;
        let is_cold = |at| (0..COPIES).all(|it| !fleet.is_warm(fleet.holder(at, it)));
        let mut tried = 0;
        for address in addresses(&stripes[0]).filter(|at| is_cold(*at)) {
            let [frozen, dead] =
                [0, 1].map(|it| &fleet.holder(address, (tried + it) % COPIES).machine);
            frozen.pause();
            dead.isolate();
            let gets = fleet.metric("gets");
            let took = fleet.read(&stripes[0], address.column).await.unwrap();
            assert!(took <= 7 * ROUND_TRIP, "{took:?}");
            assert_eq!(fleet.metric("gets"), gets + 1);
            frozen.resume();
            dead.heal();
            sleep(REST).await;
            tried += 1;
        }
        assert!(tried >= 9, "{tried}");
    });
}

#[test]
fn a_block_whose_holders_all_froze_is_rebuilt_after_one_wait_and_not_three() {
    World::run(2, async |world| {
        let (fleet, stripes, _tap) = cold_fleet(&world, 600, 1).await;
        let is_cold = |at| (0..COPIES).all(|it| !fleet.is_warm(fleet.holder(at, it)));
        let address = addresses(&stripes[0]).find(|at| is_cold(*at)).unwrap();
        (0..COPIES).for_each(|rank| fleet.holder(address, rank).machine.pause());
        let took = fleet.read(&stripes[0], address.column).await.unwrap();
        assert!(took <= 22 * ROUND_TRIP, "{took:?}");
    });
}

/// For `journal/cold-holders.md`. Each sample is the slowest of 16 blocks that are read at once.
#[test]
#[ignore = "a measurement"]
fn cold_reads_among_3000_servers() {
    for (name, spread, victims) in
        [("calm", 0, 0), ("raid", 0, 300), ("uneven", 70, 0), ("uneven, raid", 70, 300)]
    {
        let runs = crate::in_parallel(1..4, |&seed| {
            World::run(seed, async |world| {
                let (fleet, stripes, _tap) = cold_fleet(&world, 3000, 40).await;
                let (delay, spread) = ((40 - spread / 2) * MS, spread * MS);
                world.set_conditions(Conditions { delay, spread, ..Conditions::default() });
                let (killed, frozen) = fleet.seats[..victims].split_at(victims / 2);
                killed.iter().for_each(|it| it.machine.kill());
                frozen.iter().for_each(|it| it.machine.pause());
                let mut slowest = Vec::new();
                for stripe in &stripes {
                    slowest.extend(read_data(&fleet, stripe).await.into_iter().max());
                    sleep(Duration::from_secs(2)).await;
                }
                slowest
            })
        });
        let mut times = runs.concat();
        times.sort();
        let at = [50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{name}: p50, p90 and worst {at:?}");
    }
}

#[test]
fn a_courier_with_a_circuit_soon_gets_any_block_in_one_round_trip_for_few_bytes() {
    World::run(3, async |world| {
        let _slow_start = world.slow_start();
        let fleet = Fleet::new(&world, 600, ROUND_TRIP);
        let stripes = fleet.publish(1).await;
        let courier = &fleet.seats.last().unwrap();
        courier.node.circuits.set(1);
        sleep(Duration::from_secs(120)).await;
        courier.node.circuits.set(0);

        let (bytes, quiet) = (Arc::new(AtomicUsize::new(0)), 600);
        let counted = bytes.clone();
        let tap = world.tap(move |packet| _ = counted.fetch_add(packet.bytes.len(), Relaxed));
        sleep(Duration::from_secs(quiet)).await;
        drop(tap);
        // A ping and its reply have 18 bytes, before TLS.
        assert!(bytes.load(Relaxed) <= 400 * 18 * quiet as usize / 150, "{bytes:?}");

        for column in 0..DATA_COLUMNS as u8 {
            let took = fleet.read(&stripes[0], column).await.unwrap();
            assert!(took <= ROUND_TRIP + REPLY_STEP, "{took:?}");
        }
    });
}
