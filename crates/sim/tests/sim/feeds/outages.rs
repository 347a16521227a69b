//! The holders that know a feed's newest notice are all replaced by others.

use futures::future::join_all;
use shelf_client::feeds::PostError;
use shelf_format::feed::{Ballot, Pointer};
use shelf_net::{
    errand::Refusal,
    proposals::Outcome,
    roster::Member,
    rpc::{Call, Peers},
};
use shelf_server::{
    notices::{Pull, Stamped, Tell},
    steward::Order,
};
use shelf_sim::cluster::SimServer;

use super::{
    by_hand::{ByHand, claim},
    *,
};

fn holders(cluster: &Cluster) -> Vec<&SimServer> {
    cluster.servers.iter().filter(|it| it.member.house != House::Guard).collect()
}

fn through<'a>(cluster: &'a Cluster, feed: &'a FeedSecret, server: &SimServer) -> ByHand<'a> {
    let courier = server.with(|it| it.courier().clone()).unwrap();
    ByHand { courier, via: server.id(), ..ByHand::new(cluster, feed) }
}

/// Stops `servers` a few at a time, so that the stewards drop them all.
async fn take_out(cluster: &Cluster, servers: &[&SimServer]) {
    for some in servers.chunks(4) {
        some.iter().for_each(|it| it.kill());
        sleep(2 * cluster.plan.grace).await;
    }
    assert_eq!(cluster.servers[0].directory().current().len(), 30 - servers.len());
}

#[test]
fn no_post_is_confirmed_that_the_silent_holders_could_later_overrule() {
    World::run(1, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        reporter.post(&feed, "Before", &key).await;
        reporter.client.machine.kill();
        let away = &holders(&cluster)[9..];
        take_out(&cluster, away).await;
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let posted = reporter.feeds.post(&feed, post("During", &key)).await;
        assert!(matches!(posted, Err(PostError::NoQuorum)), "{posted:?}");
        away[..2].iter().for_each(|it| it.restart());
        assert_eq!(reporter.post(&feed, "During", &key).await.number, 2);
    });
}

#[test]
fn holders_that_come_back_together_do_not_take_each_others_word() {
    World::run(2, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        let other = new_feed(&world, "Other");
        sleep(5 * SECOND).await;
        through(&cluster, &other, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        sleep(SECOND).await;
        let all = holders(&cluster);
        let (knowing, away) = all.split_at(11);
        take_out(&cluster, away).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        knowing.iter().for_each(|it| it.kill());
        away.iter().for_each(|it| it.restart());
        sleep(5 * cluster.plan.grace).await;
        let look_up = async |server: &&SimServer| {
            let lookup = shelf_net::notices::FeedErrand::Lookup(feed.address().id());
            through(&cluster, &feed, server).courier.answer(Errand::Feed(lookup)).await
        };
        assert!(
            join_all(away.iter().map(look_up)).await.iter().all(|it| *it == Err(Refusal::Busy))
        );
        knowing[..2].iter().for_each(|it| it.restart());
        wait_for("the feed", 120 * SECOND, || away.iter().all(|it| it.metric("feeds") == 2.0))
            .await;
    });
}

/// The stewards stop after dropping seven, so that the nine would be a quorum of those who are left.
#[test]
fn holders_that_were_cut_off_do_not_vote_once_those_who_know_better_have_gone() {
    World::run(4, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        let all = holders(&cluster);
        let (knowing, away) = all.split_at(11);
        sleep(5 * SECOND).await;
        let side = Vec::from_iter(away.iter().map(|it| it.machine.id()));
        let cut = world.tap(move |packet| {
            let spreads =
                packet.call_kind().is_some_and(|it| (Tell::KIND..=Pull::KIND).contains(&it));
            if spreads && side.contains(&packet.from) != side.contains(&packet.to) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        let hand = through(&cluster, &feed, &cluster.servers[2]);
        let ballot = Ballot { round: 5, draw: [0; 8] };
        let notice = feed.notice(ballot, 0, None, &Pointer::default());
        let stamp = cluster.pass.stamp(&shelf_net::notices::subject(&notice));
        let peers = Peers::new(knowing[0].machine.host(), knowing[0].id());
        let tell = Tell(vec![Stamped { notice, stamp }]);
        peers.call(&knowing[1].member.contact, &tell, 5 * SECOND).await.unwrap();
        sleep(SECOND).await;
        knowing[2..9].iter().for_each(|it| it.kill());
        sleep(3 * cluster.plan.grace).await;
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        assert!(away.iter().all(|it| it.metric("feeds") == 0.0));
        assert_eq!(away[0].directory().current().len(), 23);
        let courier = away.iter().find(|it| it.member.house == House::Courier).unwrap();
        let outcome = through(&cluster, &feed, courier).put(|_| claim(1)).await;
        assert_eq!(outcome, Err(Refusal::Unreachable));
        drop(cut);
        sleep(60 * SECOND).await;
        assert_eq!(hand.put(|_| claim(2)).await, Ok(Outcome::Refused));
    });
}

#[test]
fn a_feed_outlasts_making_guards_of_all_its_holders_at_once() {
    World::run(3, async |world| {
        let plan = ClusterSpec { newcomers: 12, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        let (founders, newcomers) = cluster.servers.split_at(12);
        newcomers.iter().for_each(SimServer::kill);
        let as_guard = |it: &SimServer| Member { house: House::Guard, ..it.member };
        let members = newcomers.iter().map(|it| it.member).chain(founders.iter().map(as_guard));
        join_all(members.map(|it| cluster.order(Order::Admit(it)))).await;
        sleep(2 * SECOND).await;
        founders[..6].iter().for_each(SimServer::restart);
        newcomers.iter().for_each(SimServer::restart);
        sleep(2 * cluster.plan.grace).await;
        let holders = newcomers.iter().filter(|it| it.member.house != House::Guard);
        assert!(holders.into_iter().all(|it| it.metric("feeds") == 1.0));
        assert_eq!(
            through(&cluster, &feed, &newcomers[2]).put(|_| claim(1)).await,
            Ok(Outcome::Refused)
        );
    });
}

#[test]
fn a_feed_outlasts_a_restart_of_its_former_holders_among_many_guards() {
    World::run(5, async |world| {
        let plan = ClusterSpec { newcomers: 24, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let as_guard = |it: &SimServer| Member { house: House::Guard, ..it.member };
        let (founders, newcomers) = cluster.servers.split_at(12);
        let (guards, newcomers) = newcomers.split_at(12);
        sleep(5 * SECOND).await;
        join_all(guards.iter().map(|it| cluster.order(Order::Admit(as_guard(it))))).await;
        guards.iter().for_each(SimServer::restart);
        sleep(5 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        let former = &holders(&cluster)[..8];
        newcomers.iter().for_each(SimServer::kill);
        former.iter().for_each(|it| it.kill());
        let members = newcomers.iter().map(|it| it.member).chain(founders.iter().map(as_guard));
        join_all(members.map(|it| cluster.order(Order::Admit(it)))).await;
        sleep(2 * SECOND).await;
        newcomers.iter().for_each(SimServer::restart);
        sleep(13 * SECOND).await;
        assert_eq!(newcomers[2].directory().current().house(House::Guard).len(), 28);
        former.iter().for_each(|it| it.restart());
        sleep(2 * cluster.plan.grace).await;
        let outcome = through(&cluster, &feed, &newcomers[2]).put(|_| claim(1)).await;
        assert_eq!(outcome, Ok(Outcome::Refused));
    });
}

/// Three of eight holders miss a post, and come back as the other five fail. Four more are admitted.
async fn replace_those_who_know<'a>(cluster: &'a Cluster, feed: &FeedSecret) -> Vec<&'a SimServer> {
    let all = holders(cluster);
    let (knowing, away, newcomers) = (&all[..5], &all[5..8], &all[8..]);
    away.iter().for_each(|it| it.kill());
    sleep(3 * cluster.plan.grace).await;
    through(cluster, feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
    knowing.iter().for_each(|it| it.kill());
    away.iter().for_each(|it| it.restart());
    join_all(newcomers.iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
    newcomers.iter().for_each(|it| it.restart());
    sleep(5 * cluster.plan.grace).await;
    assert_eq!(shelf_net::notices::admitted_holders(&away[0].directory().current()), 12);
    all
}

async fn look_up(cluster: &Cluster, feed: &FeedSecret, server: &SimServer) -> Result<(), Refusal> {
    let lookup = shelf_net::notices::FeedErrand::Lookup(feed.address().id());
    through(cluster, feed, server).courier.answer(Errand::Feed(lookup)).await.map(drop)
}

#[test]
fn newcomers_do_not_stand_in_for_the_holders_that_know_better() {
    World::run(6, async |world| {
        let plan = ClusterSpec { newcomers: 6, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let other = new_feed(&world, "Other");
        sleep(5 * SECOND).await;
        through(&cluster, &other, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        sleep(SECOND).await;
        let all = replace_those_who_know(&cluster, &feed).await;
        for server in &all[5..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Err(Refusal::Busy));
        }
        all[1].restart();
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(through(&cluster, &feed, all[1]).put(|_| claim(1)).await, Ok(Outcome::Refused));
    });
}

#[test]
#[should_panic(expected = "B251:")]
fn known_bug_b251_newcomers_do_not_stand_in_for_those_that_know_the_first_feed() {
    World::run(6, async |world| {
        let plan = ClusterSpec { newcomers: 6, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let all = replace_those_who_know(&cluster, &feed).await;
        let answer = look_up(&cluster, &feed, all[5]).await;
        assert_eq!(answer, Err(Refusal::Busy), "B251: it takes the network for one without feeds");
    });
}

/// Half of the holders retire, and are switched off once they are empty.
async fn retire_the_founders(cluster: &Cluster) -> Vec<&SimServer> {
    let all = holders(cluster);
    sleep(5 * SECOND).await;
    join_all(all[8..].iter().map(|it| cluster.order(Order::Admit(it.member)))).await;
    all[8..].iter().for_each(|it| it.restart());
    sleep(2 * cluster.plan.grace).await;
    for pair in all[..8].chunks(2) {
        pair.iter().for_each(|it| _ = it.with(shelf_server::Server::retire));
        sleep(5 * SECOND).await;
        pair.iter().for_each(|it| it.kill());
        sleep(3 * cluster.plan.grace).await;
    }
    assert_eq!(shelf_net::notices::holders(&all[8].directory().current()).len(), 8);
    all
}

#[test]
#[should_panic(expected = "B250:")]
fn known_bug_b250_feeds_go_on_after_half_of_the_holders_have_retired() {
    World::run(7, async |world| {
        let plan = ClusterSpec { newcomers: 12, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let all = retire_the_founders(&cluster).await;
        all[9].restart();
        sleep(cluster.plan.grace).await;
        let answer = look_up(&cluster, &feed, all[9]).await;
        assert_eq!(answer, Ok(()), "B250: retired holders count as lost");
    });
}

#[test]
fn feeds_go_on_once_the_retired_holders_are_revoked() {
    World::run(7, async |world| {
        let plan = ClusterSpec { newcomers: 12, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        let all = retire_the_founders(&cluster).await;
        join_all(all[..8].iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
        all[9].restart();
        sleep(cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[9]).await, Ok(()));
        assert_eq!(all[9].metric("feeds"), 1.0);
    });
}
