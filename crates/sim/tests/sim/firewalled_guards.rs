//! Guards whose firewall stops new connections, and lets the old ones go on.

use std::time::Duration;

use shelf_net::lane::Lane;
use shelf_server::fitness::{CUT_OFF, GUARD_CUT_OFF};
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn b1962_b1963_such_guards_raise_an_alarm_and_send_only_newcomers_on() {
    let waits = crate::in_parallel(0..4, |seed| {
        World::run(*seed, async |world| {
            let plan = ClusterSpec { servers: 30, grace: 900 * SECOND, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let key = cluster.publish(&world.random_bytes(16_000)).await.unwrap();
            let start = |lane| cluster.start_client(world.machine(None), lane, None);
            let readers = [Lane::Reader; 12].map(start);
            sleep(40 * SECOND).await;
            let (client, began) = (start(Lane::Pocket), Instant::now());
            let guards = client.carrier().guards();
            let guards = Vec::from_iter(guards[..3].iter().map(|it| cluster.server(it)));
            guards.iter().for_each(|it| it.machine.cut_new_dials());
            timeout(60 * SECOND, client.fetch_bytes(&key)).await.ok()?.ok()?;
            let wait = began.elapsed();
            assert!(readers.iter().all(|it| it.carrier().guard_changes().closed == 0));
            let alarms = cluster.metric(GUARD_CUT_OFF);

            guards.iter().for_each(|it| it.machine.heal());
            sleep(10 * SECOND).await;
            assert_eq!([alarms, cluster.metric(GUARD_CUT_OFF)], [3.0, 0.0]);
            Some(wait)
        })
    });
    println!("{waits:?}");
    assert!(waits.iter().all(Option::is_some), "{waits:?}");
}

#[test]
fn b5011_a_guard_that_is_cut_off_both_ways_raises_an_alarm_with_no_client() {
    World::run(1, async |world| {
        let grace = 10 * SECOND;
        let cluster = Cluster::start(&world, ClusterSpec { grace, ..ClusterSpec::default() });
        let guard = &cluster.servers[0];
        cluster.stewards.iter().for_each(|it| it.machine.pause());
        sleep(4 * grace).await;
        assert_eq!(guard.metric(CUT_OFF), 0.0, "the stewards' absence is no fault of its own");
        guard.machine.isolate();
        sleep(4 * grace).await;
        assert_eq!(guard.metric(CUT_OFF), 1.0);
        guard.machine.heal();
        sleep(2 * grace).await;
        assert_eq!(guard.metric(CUT_OFF), 0.0);
    });
}

#[test]
fn b5011_a_holder_with_a_store_of_one_slot_has_an_alarm_among_its_metrics() {
    World::run(2, async |world| {
        let spec = ClusterSpec { slots: 1, seed_stripes: 0, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, spec);
        sleep(SECOND).await;
        let [guard, middle] = [0, 1].map(|it| cluster.servers[it].metric("store_alarm"));
        assert_eq!([guard, middle], [0.0, 1.0]);
    });
}
