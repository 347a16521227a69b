//! What a client's start tells its first servers.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::{Feeds, feeds};
use shelf_net::{errand::Errand, notices::FeedErrand, roster::House};
use shelf_sim::{ClusterSpec, World};
use tokio::time::{Instant, sleep};

use super::*;

/// Only a client that has just started asks for checklists. At the target, 46 start each second and
/// a middle leaves 16 guards of 1,000, so a crowd of ten needs the start to be unknown by 14 s.
#[test]
#[should_panic(expected = "B111:")]
fn known_bug_b111_a_courier_cannot_tell_when_a_steady_client_started() {
    World::run(1, async |world| {
        let (cluster, first) =
            (Cluster::start(&world, ClusterSpec::default()), Arc::new(Mutex::new(None)));
        for courier in cluster.house(House::Courier) {
            let first = first.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                if matches!(errand, Errand::Feed(FeedErrand::Checklist(_))) {
                    first.lock().get_or_insert_with(Instant::now);
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let mut delays = Vec::new();
        for secret in 0..12 {
            let (started, (machine, client)) =
                (Instant::now(), client(&cluster, Lane::Reader, [secret; 32], None));
            let _feeds = Feeds::start(&client, feeds::Settings::for_lane(Lane::Reader));
            sleep(40 * SECOND).await;
            machine.kill();
            delays.push(first.lock().take().expect("it asks for checklists") - started);
        }
        delays.sort();
        assert!(
            delays[11] - delays[0] >= 14 * SECOND,
            "B111: the first request came after {delays:?}"
        );
    });
}

/// A circuit that was built as its link began is dated by that, so none of them may last.
#[test]
fn the_circuits_of_a_start_or_a_change_of_guard_are_all_gone_within_minutes() {
    let cases = [(Lane::Reader, 130), (Lane::Desk, 260), (Lane::Pocket, 900)];
    crate::in_parallel(cases, |&(lane, seconds)| {
        World::run(1, async |world| {
            let plan = ClusterSpec { servers: 18, grace: 3600 * SECOND, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let (_machine, client) = client(&cluster, lane, [1; 32], None);
            let carrier = client.carrier();
            for event in ["start", "change of guard"] {
                sleep(5 * SECOND).await;
                let first = carrier.long_lived().remove(0);
                sleep(seconds * SECOND).await;
                assert!(!first.is_running(), "{lane}: the first after a {event} still runs");
                let next = carrier.long_lived().remove(0);
                assert!(next.retire_at() > Instant::now() + 1500 * SECOND, "{lane}, {event}");
                cluster.server(&next.path()[0]).kill();
            }
        });
    });
}

#[test]
fn a_first_circuit_that_nothing_can_replace_is_still_relied_on_for_uploads() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 60, grace: 3600 * SECOND, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let client = cluster.client(Lane::Reader).await;
        let (first, running) = (client.carrier().long_lived().remove(0), client.carrier().paths());
        for path in client.paths_through(cluster.server(&first.path()[0])) {
            if running.iter().all(|it| it[1] != path.middle) {
                cluster.server(&path.middle).kill();
            }
        }
        sleep(135 * SECOND).await;
        assert!(first.is_running() && first.retire_at() > Instant::now() + 1500 * SECOND);
    });
}
