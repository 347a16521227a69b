//! The holders that know a feed's newest notice are all replaced by others.

mod hand_overs;
mod mixed;
mod old_version;
mod random;

use futures::future::join_all;
use shelf_client::feeds::PostError;
use shelf_format::feed::{Ballot, Pointer};
use shelf_net::{
    errand::Refusal,
    host::Purpose,
    proposals::{Outcome, acceptors},
    roster::{Member, Standing},
    rpc::{Call, Peers},
};
use shelf_server::{
    notices::{Pull, Stamped, Summary, Tell},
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
        // Exactly half of the keepers may not be enough.
        all[..2].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(through(&cluster, &feed, all[1]).put(|_| claim(1)).await, Ok(Outcome::Refused));
    });
}

#[test]
fn newcomers_do_not_stand_in_for_those_that_know_the_first_feed() {
    World::run(6, async |world| {
        let plan = ClusterSpec { newcomers: 6, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let all = replace_those_who_know(&cluster, &feed).await;
        let answer = look_up(&cluster, &feed, all[5]).await;
        assert_eq!(answer, Err(Refusal::Busy), "it takes the network for one without feeds");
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
fn feeds_go_on_after_half_of_the_holders_have_retired() {
    World::run(7, async |world| {
        let plan = ClusterSpec { newcomers: 12, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        let all = retire_the_founders(&cluster).await;
        all[9].restart();
        sleep(cluster.plan.grace).await;
        let answer = look_up(&cluster, &feed, all[9]).await;
        assert_eq!(answer, Ok(()), "retired holders count as lost");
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

/// Founders that have run for a while, a feed on them, and `newcomers` servers that are switched off.
async fn found(world: &World, newcomers: usize) -> (Cluster, FeedSecret) {
    let plan = ClusterSpec { newcomers, slots: 32, seed_stripes: 0, ..Default::default() };
    let (cluster, feed) = (Cluster::start(world, plan), new_feed(world, "Lantern"));
    cluster.servers[12..].iter().for_each(SimServer::kill);
    sleep(5 * SECOND).await;
    through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
    (cluster, feed)
}

async fn admit(cluster: &Cluster, members: impl IntoIterator<Item = Member>) {
    join_all(members.into_iter().map(|it| cluster.order(Order::Admit(it)))).await;
}

async fn switch_on(cluster: &Cluster, newcomers: &[&SimServer]) {
    admit(cluster, newcomers.iter().map(|it| it.member)).await;
    newcomers.iter().for_each(|it| it.restart());
    sleep(5 * cluster.plan.grace).await;
}

fn as_guard(server: &SimServer) -> Member {
    Member { house: House::Guard, ..server.member }
}

/// Waits until the stewards have dropped all servers but `left`, however many are missing.
async fn wait_for_drops(watcher: &SimServer, left: usize) {
    wait_for("the drops", 1200 * SECOND, || watcher.directory().current().len() == left).await;
    sleep(90 * SECOND).await;
}

#[test]
fn a_server_that_takes_its_retirement_back_is_not_revoked_when_it_fails() {
    World::run(8, async |world| {
        let (cluster, _) = found(&world, 0).await;
        let all = holders(&cluster);
        all[..2].iter().for_each(|it| _ = it.with(shelf_server::Server::retire));
        wait_for("retiring", 9 * SECOND, || all[0].metric("retired") == 1.0).await;
        all[0].restart();
        sleep(5 * SECOND).await;
        all[..2].iter().for_each(|it| it.kill());
        sleep(3 * cluster.plan.grace).await;
        let standing = |it: &SimServer| all[2].directory().current().standing(&it.id());
        assert_eq!([standing(all[0]), standing(all[1])], [Standing::Silent, Standing::Stranger]);
    });
}

#[test]
#[should_panic(expected = "B250:")]
fn known_bug_b250_a_retired_holder_is_revoked_although_the_stewards_restart() {
    World::run(8, async |world| {
        let (cluster, _) = found(&world, 0).await;
        let all = holders(&cluster);
        all[0].with(shelf_server::Server::retire);
        wait_for("retiring", 9 * SECOND, || all[0].metric("retired") == 1.0).await;
        all[0].kill();
        cluster.stewards.iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        let standing = all[1].directory().current().standing(&all[0].id());
        assert_eq!(standing, Standing::Stranger, "B250: they have forgotten its farewell");
    });
}

#[test]
#[should_panic(expected = "B252:")]
fn known_bug_b252_the_eldest_holders_wait_for_the_rest_when_all_their_disks_are_lost() {
    World::run(17, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        let all = holders(&cluster);
        all.iter().for_each(|it| it.kill());
        all[..12].iter().for_each(|it| it.wipe());
        all[..12].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        let answer = look_up(&cluster, &feed, all[0]).await;
        assert_eq!(answer, Err(Refusal::Busy), "B252: they take the network for a new one");
    });
}

#[test]
fn growth_stops_no_feed_although_more_newcomers_are_off_than_there_were_holders() {
    World::run(9, async |world| {
        let (cluster, feed) = found(&world, 30).await;
        let all = holders(&cluster);
        admit(&cluster, all[8..].iter().map(|it| it.member)).await;
        sleep(2 * SECOND).await;
        all[17..].iter().for_each(|it| it.restart());
        wait_for_drops(all[1], 23).await;
        for server in &all[17..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
    });
}

#[test]
fn newcomers_that_restart_still_do_not_stand_in_for_the_holders_that_know_better() {
    World::run(10, async |world| {
        let (cluster, _) = found(&world, 6).await;
        let feed = new_feed(&world, "Other");
        let all = replace_those_who_know(&cluster, &feed).await;
        all[5..].iter().for_each(|it| it.restart());
        wait_for_drops(all[5], 11).await;
        for server in &all[5..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Err(Refusal::Busy));
        }
        // Giving the others up for good ends the wait.
        join_all(all[..5].iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[5]).await, Ok(()));
    });
}

#[test]
fn a_feed_outlasts_former_holders_that_stay_away_until_they_are_dropped() {
    World::run(11, async |world| {
        let (cluster, feed) = found(&world, 24).await;
        let (founders, newcomers) = cluster.servers.split_at(12);
        let (guards, newcomers) = newcomers.split_at(12);
        let former = &holders(&cluster)[..8];
        former.iter().for_each(|it| it.kill());
        admit(&cluster, founders.iter().chain(guards).map(as_guard)).await;
        admit(&cluster, newcomers.iter().map(|it| it.member)).await;
        sleep(2 * SECOND).await;
        cluster.servers[12..].iter().for_each(SimServer::restart);
        wait_for_drops(&newcomers[2], 28).await;
        assert_eq!(look_up(&cluster, &feed, &newcomers[2]).await, Err(Refusal::Busy));
        former.iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        let outcome = through(&cluster, &feed, &newcomers[2]).put(|_| claim(1)).await;
        assert_eq!(outcome, Ok(Outcome::Refused));
    });
}

#[test]
fn it_does_so_even_if_those_are_not_among_the_eldest_servers() {
    World::run(15, async |world| {
        let (cluster, _) = found(&world, 60).await;
        let (guards, rest) = cluster.servers.split_at(48);
        let (former, newcomers) = rest.split_at(12);
        admit(&cluster, guards.iter().map(as_guard)).await;
        admit(&cluster, former.iter().map(|it| it.member)).await;
        cluster.servers[12..60].iter().for_each(SimServer::restart);
        sleep(3 * cluster.plan.grace).await;
        let feed = new_feed(&world, "Other");
        through(&cluster, &feed, &former[2]).overwrite(&Pointer::default()).await;
        former.iter().for_each(SimServer::kill);
        admit(&cluster, former.iter().map(as_guard).chain(newcomers.iter().map(|it| it.member)))
            .await;
        newcomers.iter().for_each(SimServer::restart);
        wait_for_drops(&newcomers[2], 60).await;
        assert_eq!(look_up(&cluster, &feed, &newcomers[2]).await, Err(Refusal::Busy));
        former.iter().for_each(SimServer::restart);
        wait_for("the feed", 60 * SECOND, || newcomers[2].metric("feeds") == 2.0).await;
    });
}

/// Only some of its holders are named as the keepers.
#[test]
fn a_large_fleet_answers_again_after_a_power_cut_that_takes_a_fifth() {
    World::run(16, async |world| {
        let plan = ClusterSpec { servers: 210, slots: 32, seed_stripes: 0, ..Default::default() };
        let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        through(&cluster, &feed, &cluster.servers[2]).overwrite(&Pointer::default()).await;
        cluster.servers.iter().for_each(SimServer::lose_power);
        cluster.servers[42..].iter().for_each(SimServer::restart);
        sleep(20 * SECOND).await;
        for server in &holders(&cluster)[28..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
    });
}

#[test]
fn guards_that_are_made_holders_again_learn_what_was_posted_meanwhile() {
    World::run(12, async |world| {
        let (cluster, _) = found(&world, 12).await;
        let (founders, newcomers) = cluster.servers.split_at(12);
        let swap = async |holders: &[SimServer], guards: &[SimServer]| {
            admit(&cluster, holders.iter().map(|it| it.member).chain(guards.iter().map(as_guard)))
                .await;
        };
        swap(newcomers, founders).await;
        newcomers.iter().for_each(SimServer::restart);
        sleep(3 * cluster.plan.grace).await;
        let feed = new_feed(&world, "Other");
        through(&cluster, &feed, &newcomers[2]).overwrite(&Pointer::default()).await;
        // So that no holder can compare with another between two steps of the change.
        cluster.servers.iter().for_each(SimServer::kill);
        swap(founders, newcomers).await;
        sleep(2 * SECOND).await;
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(3 * cluster.plan.grace).await;
        assert!(holders(&cluster)[..8].iter().all(|it| it.metric("feeds") == 2.0));
    });
}

/// No steward drops anyone, and nobody restarts. Nine of the acceptors have not heard of a notice.
#[test]
fn a_quorum_of_acceptors_that_has_missed_a_post_does_not_let_the_next_overrule_it() {
    World::run(13, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        let seats = acceptors(&cluster.servers[2].directory().current(), feed.address().id());
        let mut all = holders(&cluster);
        all.sort_by_key(|it| !seats.include(&it.id()));
        let (away, failing, others) = (&all[..9], &all[9..15], &all[15..]);
        let side = Vec::from_iter(away.iter().map(|it| it.machine.id()));
        let cut = world.tap(move |packet| {
            if side.contains(&packet.from) != side.contains(&packet.to) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        let notice = feed.notice(Ballot { round: 5, draw: [0; 8] }, 0, None, &Pointer::default());
        let stamp = cluster.pass.stamp(&shelf_net::notices::subject(&notice));
        let (peers, tell) =
            (Peers::new(all[9].machine.host(), all[9].id()), Tell(vec![Stamped { notice, stamp }]));
        for server in &all[10..] {
            peers.call(&server.member.contact, &tell, 5 * SECOND).await.unwrap();
        }
        failing.iter().for_each(|it| it.kill());
        let courier = away.iter().find(|it| it.member.house == House::Courier).unwrap();
        let hand = through(&cluster, &feed, courier);
        assert_eq!(hand.put(|_| claim(1)).await, Err(Refusal::Unreachable));
        drop(cut);
        // Only the next proposal can bring the notice to the nine.
        let _no_comparing = world.tap(|packet| {
            if packet.call_kind() == Some(Summary::KIND) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        assert!(others.iter().all(|it| it.metric("feeds") == 1.0));
        assert_eq!(hand.put(|_| claim(2)).await, Ok(Outcome::Refused));
    });
}

/// The guards are kept from hearing of a change, so that the poster's roster stays old.
#[test]
fn a_poster_whose_roster_is_slow_to_come_waits_for_it() {
    World::run(14, async |world| {
        let (cluster, feed) = (start(&world, 12), new_feed(&world, "Lantern"));
        let reporter = User::reporter(&cluster, Lane::Desk).await;
        let key = reporter.publish(&world, 1000).await;
        let guards = Vec::from_iter(cluster.house(House::Guard).map(|it| it.machine.id()));
        let cut = world.tap(move |packet| {
            let is_of_guard = guards.contains(&packet.from) || guards.contains(&packet.to);
            if is_of_guard && packet.purpose == Some(Purpose::Calls) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        assert_eq!(cluster.order(Order::Revoke(cluster.servers[1].id())).await, 3);
        let heal = async {
            sleep(300 * SECOND).await;
            assert_eq!(reporter.client.carrier().directory().current().len(), 12);
            drop(cut);
        };
        let (posted, ()) = futures::join!(reporter.post(&feed, "Story", &key), heal);
        assert_eq!(posted.number, 1);
    });
}
