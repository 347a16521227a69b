//! Clients that do many things at once.

use futures::future::join_all;
use shelf_sim::ClusterSpec;
use tokio::time::{sleep, timeout};

use super::*;

#[test]
fn b5061_many_fetches_at_once_get_most_of_a_visits_rate() {
    // The lane, the visit's age, whether its links are long, and how many fetches of what size.
    let cases = [
        (Lane::Reader, 130.0, false, 200, 100_000),
        (Lane::Reader, 150.0, true, 200, 100_000),
        (Lane::Reader, 150.0, true, 60, 500_000),
        (Lane::Reader, 150.0, true, 600, 30_000),
        (Lane::Reader, 10.0, true, 250, 100_000),
        (Lane::Pocket, 30.0, true, 60, 30_000),
    ];
    crate::in_parallel(cases, |&(lane, age, is_wide, fetches, bytes)| {
        World::run(1, async |world| {
            let spec = ClusterSpec { slots: 500, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, spec);
            let document = Document::publish(&cluster, bytes).await;
            if is_wide {
                go_wide(&world);
            }
            let client = visit(&cluster, lane).await;
            sleep(seconds(age)).await;
            let floor = (fetches * bytes) as f64 / step(&client).unwrap().down_rate() as f64;
            let waits = join_all((0..fetches).map(|_| document.wait(&client))).await;
            let took = waits.into_iter().max().unwrap().as_secs_f64();
            assert!(took < 1.5 * floor, "B5061: {took:.0} s in place of {floor:.0}");
        });
    });
}

#[test]
#[should_panic(expected = "B5065:")]
fn known_bug_b5065_publishes_that_were_cancelled_leave_the_lane_to_a_fetch() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 50_000).await;
        let client = cluster.client(Lane::Pocket).await;
        let alone = document.wait(&client).await;
        let publishes = (0..12).map(|_| client.publish_bytes("memo", world.random_bytes(100_000)));
        assert!(timeout(seconds(5.0), join_all(publishes)).await.is_err());
        let after = document.wait(&client).await;
        assert!(after < 2 * alone, "B5065: {after:?} in place of {alone:?}");
    });
}
