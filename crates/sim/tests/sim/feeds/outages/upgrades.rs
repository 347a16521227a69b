//! Disks that versions 0.4 and 0.5 have left.

use shelf_format::{Pass, feed::v1};

use super::{super::by_hand::give_old_record, *};

impl Watched {
    /// Stops `holders`, and gives them a confirmed notice of version 1. It follows all earlier ones.
    fn give_old(&mut self, holders: &[&SimServer], pass: &Pass, round: u64) {
        let notice = v1::Notice::new(&self.feed, (round, round), None, &Pointer::default());
        holders.iter().for_each(|it| give_old_record(it, 0, pass, &notice));
        self.confirmed = vec![notice.into()];
    }
}

/// B341. Ten holders joined and took a post while five founders were away. Then those five and many
/// newcomers are all that run.
#[test]
fn a_post_outlasts_a_majority_that_joined_while_most_founders_were_away() {
    World::run(39, async |world| {
        let ((cluster, _), mut feed) = (found(&world, 36).await, Watched::new(&world));
        let all = holders(&cluster);
        switch_on(&cluster, &all[8..18]).await;
        feed.give_old(&all[..18], &cluster.pass, 5);
        feed.give_old(&[&all[..3], &all[8..18]].concat(), &cluster.pass, 6);
        restart(&all[3..8]);
        switch_on(&cluster, &all[18..]).await;
        wait_for_drops(&cluster, all[18]).await;
        feed.post(&cluster, all[18]).await;
        assert!(!feed.confirmed[1].includes(&feed.confirmed[0]));
        restart(&[&all[..3], &all[8..18]].concat());
        feed.assert_kept(&cluster).await;
    });
}

/// B342. The newcomers were admitted before the upgrade, and first run after it.
#[test]
fn holders_that_never_ran_catch_up_although_two_founders_have_failed() {
    for newcomers in [9, 12] {
        World::run(34, async |world| {
            let ((cluster, _), mut feed) = (found(&world, newcomers).await, Watched::new(&world));
            let all = holders(&cluster);
            admit(&cluster, all[8..].iter().map(|it| it.member)).await;
            sleep(3 * cluster.plan.grace).await;
            feed.give_old(&all[..8], &cluster.pass, 5);
            restart(&all[..8]);
            sleep(3 * cluster.plan.grace).await;
            kill(&all[..2]);
            restart(&all[8..]);
            feed.assert_kept(&cluster).await;
        });
    }
}

/// B266.
#[test]
fn a_network_without_feeds_does_not_wait_for_its_three_eldest_servers() {
    World::run(24, async |world| {
        let (cluster, mut feed) = (start(&world, 30), Watched::new(&world));
        sleep(5 * SECOND).await;
        cluster.servers.iter().for_each(SimServer::kill);
        cluster.servers[3..].iter().for_each(SimServer::restart);
        wait_for_drops(&cluster, &cluster.servers[4]).await;
        feed.assert_kept(&cluster).await;
    });
}

/// B461. Its stamp is of a key that the stewards have forgotten.
#[test]
fn a_notice_that_was_left_with_one_operator_is_copied() {
    World::run(44, async |world| {
        let ((cluster, _), mut feed) = (found(&world, 6).await, Watched::new(&world));
        let all = holders(&cluster);
        switch_on(&cluster, &all[8..]).await;
        kill(&all);
        feed.give_old(&all[3..8], &Pass::from_seed([1; 32]), 5);
        restart(&[&all[..4], &all[8..]].concat());
        wait_for_drops(&cluster, all[1]).await;
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn one_operator_can_slip_in_only_so_many_feeds_without_a_pass() {
    World::run(41, async |world| {
        let (cluster, _) = found_with(&world, 96, 0).await;
        let all = holders(&cluster);
        for _ in 0..2 * 4096 / all.len() {
            let notice =
                v1::Notice::new(&new_feed(&world, "Junk"), (5, 5), None, &Pointer::default());
            tell(all[0], all[1], &Pass::from_seed([1; 32]), &notice.into()).await;
        }
        assert_eq!(all[1].metric("feeds") as usize, 1 + 4096 / all.len());
    });
}
