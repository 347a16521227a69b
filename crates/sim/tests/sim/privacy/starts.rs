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
