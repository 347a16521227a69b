//! A file of notices that cannot be read at a start (B1802).

use shelf_format::feed::FeedSecret;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

use super::{
    SECOND,
    by_hand::{branches, give_pins, holders, look_up, on_disk},
};

#[test]
fn b1802_the_only_copy_of_a_pin_is_served_and_kept_once_its_disk_reads_again() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (all, feed) = (holders(&cluster), FeedSecret::new([1; 32], "Desk").unwrap());
        let notices = branches(&feed, 1);
        all[1..].iter().for_each(|it| it.notice_disk.set_read_only(true));
        sleep(5 * SECOND).await;
        give_pins(&cluster, all[0], &notices).await;
        all.iter().for_each(|it| it.kill());
        all[0].notice_disk.set_failing_reads(true);
        all.iter().for_each(|it| it.restart());
        sleep(40 * SECOND).await;
        all[0].notice_disk.set_failing_reads(false);
        sleep(120 * SECOND).await;
        assert_eq!(look_up(all[1], &feed).await, Ok(notices));
        assert!(on_disk(all[0]).iter().any(|it| it.is_pin));
    });
}
