//! Notices that a rationed pass stamped.

use shelf_client::{Feeds, feeds};
use shelf_sim::{ClusterSpec, World};

use super::*;

#[test]
fn a_notice_outlives_the_key_that_stamped_it() {
    World::run(10, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let home = Home::new(&cluster, &new_pass(&cluster, 3).await).await;
        let feeds = Feeds::start(&home.client, feeds::Settings::for_lane(Lane::Desk));
        let feed = shelf_format::feed::FeedSecret::new([1; 32], "Lantern").unwrap();
        let key = home.memo(&cluster).await.unwrap();
        let post = feeds::Post { title: "Story".into(), key, replaces: None, copies: 1 };
        feeds.post(&feed, post).await.unwrap();
        sleep(40 * SECOND).await;

        cluster.servers.iter().for_each(|server| server.machine.jump_clock(3 * MONTH_SECONDS));
        let wiped = &cluster.servers[1];
        wiped.wipe();
        wiped.restart();
        sleep(5 * SECOND).await;
        assert_eq!(wiped.metric("feeds"), 1.0);
    });
}
