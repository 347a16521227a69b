//! A visitor shows itself to other guards only when it needs one, or its visit is over (B801).

use std::collections::BTreeSet;

use shelf_net::visit::{LENGTH, MARK, WARM_FROM};
use shelf_sim::ClusterSpec;
use tokio::time::{sleep, sleep_until};

use super::*;

/// How many guards `client` writes to in the next `span`.
async fn guards_in(world: &World, client: &SimClient, span: Duration) -> usize {
    let me = client.machine.id();
    let sent = world.record(move |it| it.from == me);
    sleep(span).await;
    BTreeSet::from_iter(sent.take().iter().map(|it| it.to)).len()
}

#[test]
fn b801_a_visitor_has_one_guard_at_a_time_until_its_visit_is_over() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 24, ..ClusterSpec::default() });
        go_wide(&world);
        let began = Instant::now();
        let client = cluster.visitor(world.machine(None), Lane::Pocket, None, [1; 32]);
        assert_eq!(guards_in(&world, &client, MARK).await, 1);
        for is_killed in [true, false] {
            let guard = &cluster.server(&client.carrier().paths()[0][0]).machine;
            if is_killed {
                guard.kill()
            } else {
                guard.pause()
            }
            sleep(seconds(10.0)).await;
            assert_eq!(guards_in(&world, &client, 4 * MARK).await, 1);
            assert_eq!(client.carrier().status().circuits, 2);
            assert!(client.carrier().visit_for_fetches().is_some());
        }
        assert_eq!(guards_in(&world, &client, LENGTH - began.elapsed()).await, 1);
        sleep_until(began + WARM_FROM + MARK).await;
        assert!(guards_in(&world, &client, MARK).await >= 3);
    });
}

/// The client's clock runs ahead, which looks the same as a guard that withholds the roster.
#[test]
fn a_visitor_whose_lists_stay_old_asks_other_guards() {
    World::run(2, async |world| {
        let (cluster, machine) =
            (Cluster::start(&world, ClusterSpec::default()), world.machine(None));
        machine.jump_clock(4 * 3600);
        let client = cluster.visitor(machine, Lane::Pocket, None, [1; 32]);
        assert_eq!(guards_in(&world, &client, 3 * MARK).await, 1);
        assert_eq!(guards_in(&world, &client, 2 * MARK).await, 3);
    });
}
