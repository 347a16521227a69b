//! The longest proposal, from the slowest lane.

use shelf_net::{
    notices::FeedErrand,
    proposals::{PostErrand, Step},
};

use super::*;

/// Its copies go up on `desk`, which leaves `pocket` the notice and the vouchers for its room.
#[test]
fn a_post_with_the_most_copies_is_announced_from_pocket() {
    World::run(1, async |world| {
        let cluster = Cluster::start(
            &world,
            ClusterSpec { servers: 21, slots: 1500, ..ClusterSpec::default() },
        );
        let (reporter, feed) =
            (Reporter::new(&cluster, 64).await, FeedSecret::new([1; 32], "News"));
        let (key, feed) = (reporter.home.memo(&cluster).await.unwrap(), feed.unwrap());
        let announcing = Arc::new(tokio::sync::Notify::new());
        let noted = announcing.clone();
        let no_notices: Lie = Arc::new(move |honest, errand| match errand {
            Errand::Feed(FeedErrand::Propose(PostErrand::Submit(proposal)))
                if matches!(proposal.step, Step::Announce { .. }) =>
            {
                noted.notify_one();
                async { Err(Refusal::Busy) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        set_lie(&cluster, Some(no_notices));
        let quick = reporter.feeds();
        tokio::select! {
            biased;
            outcome = quick.post(&feed, post(&key, 24)) => panic!("{outcome:?}"),
            () = announcing.notified() => {}
        }
        let wallet = reporter.home.stop();
        set_lie(&cluster, None);
        let home = Home::launch(&cluster, &reporter.pass, Lane::Pocket, wallet);
        home.client.keep_checkpoints_in(reporter.checkpoints.clone());
        home.client.ready().await;
        let slow = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Pocket));
        assert_eq!(slow.post(&feed, post(&key, 24)).await.unwrap().number, 1);
    });
}
