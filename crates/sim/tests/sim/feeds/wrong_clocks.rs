//! Posts and closings through couriers whose clocks are wrong.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shelf_net::{
    notices::FeedErrand,
    proposals::{PostErrand, Step},
};

use super::*;

const HOUR_SECONDS: i64 = 3600;

/// Gives the couriers of `user`'s present circuits a wrong clock.
fn mislead(cluster: &Cluster, user: &User, seconds: i64) {
    let mut couriers = user.client.carrier().couriers();
    couriers.dedup();
    couriers.iter().for_each(|it| cluster.server(it).machine.jump_clock(seconds));
}

/// No holder has a notice whose release time is far from the true time, which `user` has.
fn assert_no_false_date(cluster: &Cluster, user: &User) {
    for stored in cluster.servers.iter().flat_map(|it| it.notices_on_disk()) {
        let off = stored.notice.edition.abs_diff(user.now().as_secs());
        assert!(off < HOUR_SECONDS as u64, "a notice's date is {off} s off");
    }
}

#[test]
fn b5301_no_closing_is_left_with_couriers_whose_clocks_are_wrong() {
    crate::in_parallel([9, -9], |hours| {
        World::run(1, async |world| {
            let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
            let owner = User::reporter(&cluster, Lane::Desk).await;
            owner.post(&feed, "One", &owner.publish(&world, 1000).await).await;
            let closing = owner.feeds.prepare_closing(&feed, None).await.unwrap();
            mislead(&cluster, &owner, hours * HOUR_SECONDS);
            assert_eq!(owner.feeds.close_as(&feed, &closing).await.unwrap().number, 1);
            assert_no_false_date(&cluster, &owner);
        });
    });
}

#[test]
fn b5300_a_post_does_not_take_its_date_from_a_courier_whose_clock_is_wrong() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 21), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        // The first announcement misses, so the client asks a courier for the time again.
        let has_missed = Arc::new(AtomicBool::new(false));
        for courier in cluster.house(House::Courier) {
            let has_missed = has_missed.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand: Errand| {
                let is_announcement = matches!(
                    &errand,
                    Errand::Feed(FeedErrand::Propose(PostErrand::Submit(proposal)))
                        if matches!(proposal.step, Step::Announce { .. })
                );
                if is_announcement && !has_missed.swap(true, Relaxed) {
                    return async { Err(shelf_net::errand::Refusal::Busy) }.boxed();
                }
                async move { honest.answer(errand).await }.boxed()
            })));
        }
        let fault = async {
            while !has_missed.load(Relaxed) {
                sleep(SECOND / 100).await;
            }
            mislead(&cluster, &reporter, -9 * HOUR_SECONDS);
        };
        let (posted, ()) = tokio::join!(reporter.post(&feed, "One", &key), fault);
        assert!(posted.edition.abs_diff(reporter.now().as_secs()) < 600);
        assert_no_false_date(&cluster, &reporter);
    });
}
