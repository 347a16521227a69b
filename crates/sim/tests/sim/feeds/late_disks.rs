//! A file of notices that cannot be read at a start (B1802).

use shelf_format::feed::{FeedSecret, Notice};
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{
    SECOND,
    by_hand::{branches, give_pins, holders, look_up, on_disk},
};

/// Stops every holder, of which only the first has a pin of the feed. Its disk then cannot be read.
async fn stop_with_one_unreadable_pin(cluster: &Cluster) -> (FeedSecret, Vec<Notice>) {
    let (all, feed) = (holders(cluster), FeedSecret::new([1; 32], "Desk").unwrap());
    let notices = branches(&feed, 1);
    all[1..].iter().for_each(|it| it.notice_disk.set_read_only(true));
    sleep(5 * SECOND).await;
    give_pins(cluster, all[0], &notices).await;
    all.iter().for_each(|it| it.kill());
    all[0].notice_disk.set_failing_reads(true);
    (feed, notices)
}

#[test]
fn b1802_the_only_copy_of_a_pin_is_served_and_kept_once_its_disk_reads_again() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (feed, notices) = stop_with_one_unreadable_pin(&cluster).await;
        let all = holders(&cluster);
        all.iter().for_each(|it| it.restart());
        sleep(40 * SECOND).await;
        all[0].notice_disk.set_failing_reads(false);
        sleep(120 * SECOND).await;
        assert_eq!(look_up(all[1], &feed).await, Ok(notices));
        assert!(on_disk(all[0]).iter().any(|it| it.is_pin));
    });
}

#[test]
fn b2005_a_holder_retires_only_once_it_has_read_its_records_and_handed_them_over() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (feed, notices) = stop_with_one_unreadable_pin(&cluster).await;
        let all = holders(&cluster);
        all[1].spent_disk.set_failing_reads(true);
        all.iter().for_each(|it| it.restart());
        all.iter().for_each(|it| it.notice_disk.set_read_only(false));
        all[..2].iter().for_each(|it| _ = it.with(|server| server.retire()));
        let has_retired = |i: usize| all[i].with(|it| it.status().waits.is_empty()).unwrap();
        sleep(200 * SECOND).await;
        assert_eq!([0, 1].map(has_retired), [false; 2]);
        all[0].notice_disk.set_failing_reads(false);
        all[1].spent_disk.set_failing_reads(false);
        let began = world.elapsed();
        while !has_retired(0) {
            assert!(world.elapsed() - began < 60 * SECOND);
            sleep(SECOND / 1000).await;
        }
        all[0].kill();
        assert!(all[2..].iter().filter(|it| on_disk(it).iter().any(|it| it.is_pin)).count() >= 3);
        sleep(60 * SECOND).await;
        assert!(has_retired(1));
        assert_eq!(look_up(all[2], &feed).await, Ok(notices));
    });
}
