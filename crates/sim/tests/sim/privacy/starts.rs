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
