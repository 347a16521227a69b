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
