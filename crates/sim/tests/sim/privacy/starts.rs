//! What a client's start tells its first servers.

use shelf_sim::{ClusterSpec, World};
use tokio::time::{Instant, sleep};

use super::*;

/// A tail that begins as its link does is dated by that, so none of them may last.
#[test]
fn a_start_or_a_change_of_guard_has_only_short_tails_and_long_ones_follow_within_minutes() {
    crate::in_parallel([Lane::Reader, Lane::Desk, Lane::Pocket], |&lane| {
        World::run(1, async |world| {
            let plan = ClusterSpec { servers: 18, grace: 3600 * SECOND, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let (_machine, client) = client(&cluster, lane, [1; 32], None);
            let carrier = client.carrier();
            let time_left = || carrier.long_lived()[0].retire_at() - Instant::now();
            for event in ["start", "change of guard"] {
                let began = Instant::now();
                sleep(10 * SECOND).await;
                let first = carrier.long_lived()[0].courier();
                while time_left() <= lane.turn().end {
                    assert!(began.elapsed() < lane.long_turn().end, "{lane}, {event}");
                    sleep(SECOND).await;
                }
                assert!(began.elapsed() > lane.long_turn().end / 3, "{lane}, {event}");
                let long = carrier.long_lived().remove(0);
                assert_ne!(long.courier(), first, "{lane}, {event}");
                sleep(lane.long_turn().end).await;
                assert!(!long.is_running() && carrier.long_lived()[0].courier() == long.courier());
                cluster.server(&long.path()[0]).kill();
            }
        });
    });
}
