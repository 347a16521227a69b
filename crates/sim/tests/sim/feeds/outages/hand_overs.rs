//! Hand-overs with few keepers to spare, and from disks of version 0.4.

use shelf_format::Pass;
use shelf_sim::world::Snapshot;

use super::{
    old_version::{RECALL, give_disk_of_0_4},
    *,
};

#[test]
fn only_one_of_two_halves_of_the_keepers_can_hand_over() {
    for first in [0, 4] {
        World::run(18, async |world| {
            let (cluster, feed) = found(&world, 9).await;
            let all = holders(&cluster);
            let (one, other) = (&all[first..][..4], &all[4 - first..][..4]);
            other.iter().for_each(|it| it.kill());
            switch_on(&cluster, &all[8..10]).await;
            let has_one = look_up(&cluster, &feed, all[8]).await.is_ok();
            one.iter().chain(&all[8..10]).for_each(|it| it.kill());
            other.iter().for_each(|it| it.restart());
            switch_on(&cluster, &all[10..]).await;
            assert_ne!(look_up(&cluster, &feed, other[0]).await.is_ok(), has_one);
        });
    }
}

/// It is the only one that both hand-overs hear.
#[test]
fn one_keeper_that_knows_of_later_ones_is_believed() {
    World::run(25, async |world| {
        let (cluster, feed) = found(&world, 21).await;
        let mut all = holders(&cluster);
        all[..8].sort_by_key(|it| it.id());
        all[..3].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[8..12]).await;
        assert_eq!(look_up(&cluster, &feed, all[8]).await, Ok(()));
        all[4..12].iter().for_each(|it| it.kill());
        all[..3].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[12..]).await;
        assert_eq!(look_up(&cluster, &feed, all[12]).await, Err(Refusal::Busy));
        all[4..12].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[12]).await, Ok(()));
    });
}

#[test]
fn a_keeper_that_has_answered_and_stopped_does_not_count_towards_a_hand_over() {
    World::run(28, async |world| {
        let (cluster, feed) = found(&world, 9).await;
        let mut all = holders(&cluster);
        all[..8].sort_by_key(|it| it.id());
        all[..4].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[8..]).await;
        all[4].kill();
        sleep(SECOND).await;
        all[3].restart();
        sleep(3 * cluster.plan.grace).await;
        // Otherwise the first three and `all[4]` could hand over too.
        for server in &all[8..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Err(Refusal::Busy));
        }
        all[4].restart();
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[8]).await, Ok(()));
    });
}

/// It answers the others, but is stopped before it has heard them itself.
#[test]
#[should_panic(expected = "B346:")]
fn known_bug_b346_a_keeper_that_stops_in_the_middle_of_a_hand_over_takes_part_in_no_other() {
    World::run(29, async |world| {
        let (cluster, feed) = found(&world, 21).await;
        let mut all = holders(&cluster);
        all[..8].sort_by_key(|it| it.id());
        all[..3].iter().for_each(|it| it.kill());
        let machine = all[3].machine.id();
        let slow = world.tap(move |packet| {
            if packet.from == machine && packet.call_kind() == Some(RECALL) {
                packet.delay = 1000 * SECOND;
            }
        });
        switch_on(&cluster, &all[8..12]).await;
        assert_eq!(look_up(&cluster, &feed, all[8]).await, Ok(()));
        all[3..12].iter().for_each(|it| it.kill());
        drop(slow);
        all[..4].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[12..]).await;
        let answer = look_up(&cluster, &feed, all[12]).await;
        assert_eq!(answer, Err(Refusal::Busy), "B346: it has stored nothing of the first");
    });
}

#[test]
fn only_most_of_over_48_keepers_can_hand_over() {
    World::run(26, async |world| {
        let plan = ClusterSpec {
            servers: 78,
            newcomers: 15,
            slots: 32,
            seed_stripes: 0,
            ..Default::default()
        };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        sleep(10 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        let all = holders(&cluster);
        all[25..52].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[52..]).await;
        assert_eq!(look_up(&cluster, &feed, all[52]).await, Err(Refusal::Busy));
        // The other 24 and six newcomers could have confirmed a post without any hand-over.
        all[25..28].iter().for_each(|it| it.restart());
        sleep(cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[52]).await, Err(Refusal::Busy));
        all[28..32].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[52]).await, Ok(()));
    });
}

#[test]
fn newcomers_do_not_outvote_the_holders_that_some_have_missed_during_an_upgrade() {
    World::run(19, async |world| {
        let (cluster, _) = found(&world, 6).await;
        sleep(SECOND).await;
        holders(&cluster)[5..8].iter().for_each(|it| give_disk_of_0_4(it));
        let feed = new_feed(&world, "Other");
        let all = replace_those_who_know(&cluster, &feed).await;
        for _ in 0..2 {
            for server in &all[5..] {
                assert_eq!(look_up(&cluster, &feed, server).await, Err(Refusal::Busy));
            }
            all[5..].iter().for_each(|it| it.restart());
            sleep(3 * cluster.plan.grace).await;
        }
        all[..2].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(through(&cluster, &feed, all[1]).put(|_| claim(1)).await, Ok(Outcome::Refused));
    });
}

#[test]
fn half_of_the_holders_are_upgraded_together_while_another_is_down() {
    World::run(20, async |world| {
        let (cluster, feed) = found(&world, 0).await;
        sleep(SECOND).await;
        let all = holders(&cluster);
        all[0].kill();
        all[4..].iter().for_each(|it| give_disk_of_0_4(it));
        all[4..].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        for server in &all[1..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
    });
}

#[test]
fn a_wiped_holder_that_has_copied_some_notices_is_not_taken_for_an_upgraded_one() {
    World::run(21, async |world| {
        let (cluster, feed) = found(&world, 0).await;
        sleep(SECOND).await;
        let all = holders(&cluster);
        all[..2].iter().for_each(|it| it.kill());
        all[2..5].iter().for_each(|it| it.wipe());
        for _ in 0..2 {
            all[2..].iter().for_each(|it| it.restart());
            sleep(3 * cluster.plan.grace).await;
            assert_eq!(all[2].metric("feeds"), 1.0);
            assert_eq!(look_up(&cluster, &feed, all[2]).await, Err(Refusal::Busy));
        }
    });
}

#[test]
fn newcomers_that_are_switched_on_late_catch_up_although_two_founders_have_failed() {
    World::run(22, async |world| {
        let (cluster, feed) = found(&world, 9).await;
        let all = holders(&cluster);
        admit(&cluster, all[8..].iter().map(|it| it.member)).await;
        sleep(3 * cluster.plan.grace).await;
        all[..2].iter().for_each(|it| it.kill());
        all[8..].iter().for_each(|it| it.restart());
        sleep(5 * cluster.plan.grace).await;
        for server in &all[2..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
    });
}

#[test]
#[should_panic(expected = "B265:")]
fn known_bug_b265_feeds_go_on_when_half_of_the_holders_retire_at_once_and_another_is_down() {
    World::run(23, async |world| {
        let (cluster, feed) = found(&world, 12).await;
        let all = holders(&cluster);
        switch_on(&cluster, &all[8..]).await;
        all[8].kill();
        all[..8].iter().for_each(|it| _ = it.with(shelf_server::Server::retire));
        wait_for("retiring", 60 * SECOND, || all[..8].iter().all(|it| it.metric("retired") == 1.0))
            .await;
        all[..8].iter().for_each(|it| it.kill());
        // With so many servers off, the stewards would wait long to do this by themselves.
        for retired in &all[..8] {
            cluster.order(shelf_server::steward::Order::Revoke(retired.id())).await;
        }
        all[9].restart();
        let running = cluster.servers.iter().filter(|it| it.is_running());
        let roster = all[9].directory().current();
        wait_for_drops(all[9], running.filter(|it| roster.admitted(&it.id()).is_some()).count())
            .await;
        assert_eq!(shelf_net::notices::admitted_holders(&all[9].directory().current()), 8);
        let answer = look_up(&cluster, &feed, all[9]).await;
        assert_eq!(answer, Ok(()), "B265: the retired holders count as lost");
    });
}

#[test]
#[should_panic(expected = "B266:")]
fn known_bug_b266_an_upgraded_network_without_feeds_does_not_wait_for_its_three_eldest_servers() {
    World::run(24, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        cluster.servers.iter().for_each(give_disk_of_0_4);
        let lists = cluster.servers[0].directory().lists();
        let listed = lists.iter().flat_map(|it| it.members()).map(|(it, _)| it.id());
        let eldest = Vec::from_iter(listed.take(3));
        let mut rest = Vec::from_iter(&cluster.servers);
        rest.retain(|it| !eldest.contains(&it.id()));
        rest.iter().for_each(|it| it.restart());
        wait_for_drops(rest[0], 27).await;
        let holder = rest.iter().find(|it| it.member.house != House::Guard).unwrap();
        let answer = look_up(&cluster, &feed, holder).await;
        assert_eq!(answer, Ok(()), "B266: whole disks without notices are taken for new ones");
    });
}

/// Gives `servers` a new feed's notice with the stamp of `pass`, on the word of two of `senders`.
async fn tell_feed(world: &World, pass: &Pass, senders: &[&SimServer], servers: &[&SimServer]) {
    let ballot = Ballot { round: 5, draw: [0; 8] };
    let notice = new_feed(world, "Other").notice(ballot, 0, None, &Pointer::default());
    let stamp = pass.stamp(&shelf_net::notices::subject(&notice));
    let tell = Tell(vec![Stamped { notice, stamp }]);
    for server in servers {
        for sender in senders.iter().filter(|it| it.id() != server.id()).take(2) {
            let peers = Peers::new(sender.machine.host(), sender.id());
            peers.call(&server.member.contact, &tell, 5 * SECOND).await.unwrap();
        }
    }
}

#[test]
fn a_notice_with_an_old_stamp_is_copied_from_the_only_operator_that_still_has_it() {
    World::run(40, async |world| {
        let (cluster, _) = found(&world, 6).await;
        let mut all = holders(&cluster);
        all[..8].sort_by_key(|it| it.id());
        all[..3].iter().for_each(|it| it.kill());
        tell_feed(&world, &Pass::from_seed([1; 32]), &all[3..8], &all[3..8]).await;
        all[4..8].iter().for_each(|it| it.kill());
        all[..3].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[8..]).await;
        assert!(all[..4].iter().chain(&all[8..]).all(|it| it.metric("feeds") == 2.0));
    });
}

/// Newcomers on 0.4 drop such a notice. To leave the same disks, these join before it is told.
#[test]
#[should_panic(expected = "B461:")]
fn known_bug_b461_a_notice_that_0_4_left_with_one_operator_is_copied_after_the_upgrade() {
    World::run(44, async |world| {
        let (cluster, feed) = found(&world, 6).await;
        let all = holders(&cluster);
        switch_on(&cluster, &all[8..]).await;
        let others = Vec::from_iter(all[..3].iter().chain(&all[8..]));
        others.iter().for_each(|it| it.kill());
        tell_feed(&world, &Pass::from_seed([1; 32]), &all[3..8], &all[3..8]).await;
        sleep(SECOND).await;
        all.iter().for_each(|it| super::old_version::give_disk_of_0_4(it));
        all[..4].iter().chain(&all[8..]).for_each(|it| it.restart());
        sleep(5 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[1]).await, Ok(()));
        assert_eq!(all[3].metric("feeds"), 2.0);
        let is_copied = others.iter().all(|it| it.metric("feeds") == 2.0);
        assert!(is_copied, "B461: holders that dropped it on 0.4 count as whole keepers");
    });
}

#[test]
fn one_operator_cannot_slip_a_feed_into_a_catch_up_that_can_do_without_it() {
    World::run(41, async |world| {
        let (cluster, feed) = found(&world, 6).await;
        let all = holders(&cluster);
        tell_feed(&world, &Pass::from_seed([1; 32]), &all[..8], &all[..1]).await;
        all[1].kill();
        all[2..5].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[8..]).await;
        assert_eq!(all[0].metric("feeds"), 2.0);
        for server in &all[2..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
            assert_eq!(server.metric("feeds"), 1.0);
        }
    });
}

#[test]
#[should_panic(expected = "B348:")]
fn known_bug_b348_feeds_outlast_the_retirement_of_all_holders_that_have_room_for_them() {
    World::run(42, async |world| {
        let (cluster, _) = found(&world, 15).await;
        let all = holders(&cluster);
        for _ in 0..40 {
            tell_feed(&world, &cluster.pass, &all[..8], &all[..1]).await;
        }
        all[8..].iter().for_each(|it| it.notice_disk.restore(Snapshot::blank(16 << 10)));
        switch_on(&cluster, &all[8..]).await;
        assert_eq!(all[8].metric("feeds"), 41.0);
        all[..8].iter().for_each(|it| _ = it.with(shelf_server::Server::retire));
        sleep(3 * cluster.plan.grace).await;
        all[..8].iter().filter(|it| it.metric("retired") == 1.0).for_each(|it| it.kill());
        all[8..].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(all[8].metric("feeds"), 41.0, "B348: retiring hands over only blocks");
    });
}
