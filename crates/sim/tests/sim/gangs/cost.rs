//! What a publish costs in time, bytes and calls. `journal/second-seals.md` has the results.

use parking_lot::Mutex;
use shelf_net::host::Purpose;
use shelf_server::holder::calls::Confirm;
use shelf_sim::Conditions;

use super::*;

const RUNS: u64 = 5;

/// Seconds, bytes between servers, and `Confirm` calls.
fn cost(seed: u64, lane: Lane, bytes: usize, is_tenth_down: bool) -> [f64; 3] {
    World::run(seed, async |world| {
        world.set_conditions(Conditions { delay: SECOND / 25, ..Conditions::default() });
        let plan = ClusterSpec { servers: 120, seed_stripes: 60, slots: 200, ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        if is_tenth_down {
            cluster.stewards.iter().for_each(|it| it.machine.kill());
            cluster.pick(12).iter().for_each(|it| it.lose_power());
        }
        let client = cluster.client(lane).await;
        lasting_courier(&client).await;
        let counts = Arc::new(Mutex::new((0, 0)));
        let tapped = counts.clone();
        let _tap = world.tap(move |packet| {
            let (bytes, confirms) = &mut *tapped.lock();
            if packet.purpose == Some(Purpose::Calls) {
                *bytes += packet.bytes.len();
                *confirms += packet.calls::<Confirm>().count();
            }
        });
        let began = world.elapsed();
        client.publish_bytes("file", world.random_bytes(bytes)).await.unwrap();
        let (bytes, confirms) = *counts.lock();
        [(world.elapsed() - began).as_secs_f64(), bytes as f64, confirms as f64]
    })
}

#[test]
#[ignore = "a measurement"]
fn print_the_cost_of_a_publish() {
    for (lane, bytes) in [(Lane::Pocket, 10_000), (Lane::Reader, 100_000), (Lane::Desk, 10_000_000)]
    {
        for is_tenth_down in [false, true] {
            let runs = in_parallel(0..RUNS, |seed| cost(*seed, lane, bytes, is_tenth_down));
            let [seconds, sent, confirms] = [0, 1, 2].map(|measure| {
                let mut values = Vec::from_iter(runs.iter().map(|run| run[measure]));
                values.sort_by(f64::total_cmp);
                (values[values.len() / 2], values[values.len() - 1])
            });
            println!(
                "{lane}, {bytes} bytes, a tenth down: {is_tenth_down}. Median and worst: \
                 {seconds:.1?} s, {sent:.0?} bytes of calls, {confirms:.0?} confirms"
            );
        }
    }
}
