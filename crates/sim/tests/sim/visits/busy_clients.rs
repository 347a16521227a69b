//! Clients that do many things at once.

use futures::future::join_all;
use shelf_sim::ClusterSpec;
use tokio::time::{sleep, timeout};

use super::*;

#[test]
#[should_panic(expected = "B5061:")]
fn known_bug_b5061_many_fetches_at_once_get_most_of_a_visits_rate() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { slots: 500, ..ClusterSpec::default() });
        let document = Document::publish(&cluster, 100_000).await;
        let client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(130.0)).await;
        let floor =
            (200 * document.content.len()) as f64 / step(&client).unwrap().down_rate() as f64;
        let all = join_all((0..200).map(|_| client.fetch_bytes(&document.key)));
        let outcome = timeout(seconds(1.5 * floor), all).await;
        assert!(outcome.is_ok_and(|it| it.iter().all(Result::is_ok)), "B5061: not in {floor:.0} s");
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
