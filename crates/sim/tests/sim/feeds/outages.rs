//! The holders that know a feed's newest notice are all replaced by others. Those may take posts in
//! ignorance, and once the first return, nothing that was confirmed is missing.

mod random;
mod retiring;
mod upgrades;

use futures::future::join_all;
use shelf_format::feed::{Notice, Pointer};
use shelf_net::{host::Purpose, proposals::seats, roster::Member, rpc::Call};
use shelf_server::steward::Order;
use shelf_sim::{cluster::SimServer, world::Tap};

use super::{
    by_hand::{ByHand, holders, look_up, on_disk, tell},
    *,
};

/// A feed, and its confirmed notices. They are fewer than a notice names.
struct Watched {
    feed: FeedSecret,
    confirmed: Vec<Notice>,
}

impl Watched {
    fn new(world: &World) -> Self {
        Self { feed: new_feed(world, "Lantern"), confirmed: Vec::new() }
    }

    /// Says whether the post was confirmed.
    async fn try_post(&mut self, cluster: &Cluster, courier: &SimServer) -> bool {
        let hand = ByHand::through(cluster, &self.feed, courier);
        let posted = hand.try_overwrite(&Pointer::default()).await;
        posted.map(|notice| self.confirmed.push(notice)).is_ok()
    }

    async fn post(&mut self, cluster: &Cluster, courier: &SimServer) {
        assert!(self.try_post(cluster, courier).await, "a post failed");
    }

    fn is_in<'a>(&self, notices: impl Iterator<Item = &'a Notice> + Clone) -> bool {
        self.confirmed.iter().all(|confirmed| notices.clone().any(|it| it.includes(confirmed)))
    }

    /// Every running holder shows all that was confirmed, and one more post joins it (F2, F3).
    async fn assert_kept(&mut self, cluster: &Cluster) {
        sleep(3 * cluster.plan.grace).await;
        let is_holder = |it: &&SimServer| {
            it.is_running()
                && it
                    .directory()
                    .current()
                    .member(&it.id())
                    .is_some_and(|it| it.house != House::Guard)
        };
        let running = Vec::from_iter(cluster.servers.iter().filter(is_holder));
        for holder in &running {
            let shown = look_up(holder, &self.feed).await.unwrap();
            assert!(self.is_in(shown.iter()), "a holder lacks a confirmed post");
        }
        self.post(cluster, running[0]).await;
        assert!(self.is_in(self.confirmed.last().into_iter()), "a post left a branch out");
    }
}

/// Founders that have run for a while, a feed on them, and `newcomers` servers that are switched off.
async fn found(world: &World, newcomers: usize) -> (Cluster, Watched) {
    found_with(world, 12, newcomers).await
}

async fn found_with(world: &World, servers: usize, newcomers: usize) -> (Cluster, Watched) {
    let plan = ClusterSpec { servers, newcomers, slots: 32, seed_stripes: 0, ..Default::default() };
    let (cluster, mut feed) = (Cluster::start(world, plan), Watched::new(world));
    cluster.servers[servers..].iter().for_each(SimServer::kill);
    sleep(5 * SECOND).await;
    feed.post(&cluster, &cluster.servers[2]).await;
    (cluster, feed)
}

async fn admit(cluster: &Cluster, members: impl IntoIterator<Item = Member>) {
    join_all(members.into_iter().map(|it| cluster.order(Order::Admit(it)))).await;
}

async fn switch_on(cluster: &Cluster, newcomers: &[&SimServer]) {
    admit(cluster, newcomers.iter().map(|it| it.member)).await;
    restart(newcomers);
    sleep(5 * cluster.plan.grace).await;
}

fn kill(servers: &[&SimServer]) {
    servers.iter().for_each(|it| it.kill());
}

fn restart(servers: &[&SimServer]) {
    servers.iter().for_each(|it| it.restart());
}

fn as_guard(server: &SimServer) -> Member {
    Member { house: House::Guard, ..server.member }
}

/// Waits until the stewards have dropped all servers that are off, however many those are.
async fn wait_for_drops(cluster: &Cluster, watcher: &SimServer) {
    let is_done =
        || watcher.directory().current().members().all(|it| cluster.server(&it.id()).is_running());
    wait_for("the drops", 1200 * SECOND, is_done).await;
    sleep(90 * SECOND).await;
}

/// No notice passes between `side` and the other servers, except in votes.
fn keep_notices_from(world: &World, side: &[&SimServer]) -> Tap {
    let side = Vec::from_iter(side.iter().map(|it| it.machine.id()));
    world.tap(move |packet| {
        let spreads = packet.call_kind().is_some_and(|it| (Tell::KIND..=Pull::KIND).contains(&it));
        if spreads && side.contains(&packet.from) != side.contains(&packet.to) {
            (packet.reset, packet.bytes) = (true, Vec::new());
        }
    })
}

#[test]
fn holders_that_come_back_together_as_the_others_fail_erase_nothing() {
    World::run(2, async |world| {
        let (cluster, mut feed) = found_with(&world, 30, 0).await;
        let all = holders(&cluster);
        let (knowing, away) = all.split_at(11);
        kill(away);
        wait_for_drops(&cluster, knowing[0]).await;
        feed.post(&cluster, knowing[0]).await;
        kill(knowing);
        restart(away);
        wait_for_drops(&cluster, away[0]).await;
        feed.post(&cluster, away[0]).await;
        restart(&knowing[..2]);
        feed.assert_kept(&cluster).await;
    });
}

/// The stewards stop after dropping seven, so that the nine are a quorum of those who are left.
#[test]
fn holders_that_were_cut_off_overrule_nothing_once_most_who_know_better_have_gone() {
    World::run(4, async |world| {
        let ((cluster, _), mut feed) = (found_with(&world, 30, 0).await, Watched::new(&world));
        let all = holders(&cluster);
        let (knowing, away) = all.split_at(11);
        let cut = keep_notices_from(&world, away);
        feed.post(&cluster, knowing[0]).await;
        kill(&knowing[2..9]);
        sleep(3 * cluster.plan.grace).await;
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        assert_eq!(away[0].directory().current().len(), 23);
        feed.post(&cluster, away[0]).await;
        drop(cut);
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn a_feed_outlasts_making_guards_of_all_its_holders_at_once() {
    World::run(3, async |world| {
        let (cluster, mut feed) = found(&world, 12).await;
        let (founders, newcomers) = cluster.servers.split_at(12);
        admit(&cluster, newcomers.iter().map(|it| it.member).chain(founders.iter().map(as_guard)))
            .await;
        sleep(2 * SECOND).await;
        founders[..6].iter().chain(newcomers).for_each(SimServer::restart);
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn a_feed_outlasts_former_holders_among_many_guards_however_long_they_stay_away() {
    for (seed, are_dropped) in [(5, false), (11, true)] {
        World::run(seed, async |world| {
            let (cluster, mut feed) = found(&world, 24).await;
            let (guards, newcomers) = cluster.servers.split_at(24);
            let former = &holders(&cluster)[..8];
            kill(former);
            admit(
                &cluster,
                guards.iter().map(as_guard).chain(newcomers.iter().map(|it| it.member)),
            )
            .await;
            sleep(2 * SECOND).await;
            cluster.servers[12..].iter().for_each(SimServer::restart);
            sleep(13 * SECOND).await;
            if are_dropped {
                wait_for_drops(&cluster, &newcomers[2]).await;
            }
            feed.post(&cluster, &newcomers[2]).await;
            restart(former);
            feed.assert_kept(&cluster).await;
        });
    }
}

#[test]
fn it_does_so_even_if_those_are_not_among_the_eldest_servers() {
    World::run(15, async |world| {
        let ((cluster, _), mut feed) = (found(&world, 60).await, Watched::new(&world));
        let (guards, rest) = cluster.servers.split_at(48);
        let (former, newcomers) = rest.split_at(12);
        admit(&cluster, guards.iter().map(as_guard).chain(former.iter().map(|it| it.member))).await;
        cluster.servers[12..60].iter().for_each(SimServer::restart);
        sleep(3 * cluster.plan.grace).await;
        feed.post(&cluster, &former[2]).await;
        former.iter().for_each(SimServer::kill);
        admit(&cluster, former.iter().map(as_guard).chain(newcomers.iter().map(|it| it.member)))
            .await;
        newcomers.iter().for_each(SimServer::restart);
        wait_for_drops(&cluster, &newcomers[2]).await;
        feed.post(&cluster, &newcomers[2]).await;
        former.iter().for_each(SimServer::restart);
        feed.assert_kept(&cluster).await;
    });
}

/// Three of eight holders miss a post, and come back as the other five fail. Four more are admitted.
#[test]
fn newcomers_that_stand_in_for_the_holders_that_know_better_erase_nothing() {
    for (seed, is_new_feed, restarts) in [(6, false, false), (6, true, false), (10, true, true)] {
        World::run(seed, async |world| {
            let (cluster, known) = found(&world, 6).await;
            let mut feed = if is_new_feed { Watched::new(&world) } else { known };
            let all = holders(&cluster);
            kill(&all[5..8]);
            sleep(3 * cluster.plan.grace).await;
            feed.post(&cluster, all[1]).await;
            kill(&all[..5]);
            restart(&all[5..8]);
            switch_on(&cluster, &all[8..]).await;
            restart(if restarts { &all[5..] } else { &[] });
            wait_for_drops(&cluster, all[5]).await;
            feed.post(&cluster, all[5]).await;
            restart(&all[..1]);
            feed.assert_kept(&cluster).await;
        });
    }
}

/// Each takes newcomers and a post. They share one holder at most, which in B346 is stopped before it
/// has heard from any other.
#[test]
fn two_groups_that_take_over_from_the_founders_in_a_row_erase_nothing() {
    // The founders that run in each, the newcomers in each, and whether the shared one is deaf.
    let b346 = (29, [3..8, 0..4], [4, 10], true);
    let cases = [b346, (25, [3..8, 0..4], [4, 10], false), (18, [0..4, 4..8], [2, 4], false)];
    for (seed, [first, second], [early, late], is_deaf) in cases {
        World::run(seed, async |world| {
            let (cluster, mut feed) = found(&world, 21).await;
            let all = holders(&cluster);
            let deaf = is_deaf.then(|| keep_notices_from(&world, &all[3..4]));
            for (founders, newcomers) in
                [(first, 8..8 + early), (second, 8 + early..8 + early + late)]
            {
                kill(&all);
                restart(&all[founders]);
                switch_on(&cluster, &all[newcomers.clone()]).await;
                wait_for_drops(&cluster, all[newcomers.start]).await;
                feed.post(&cluster, all[newcomers.start]).await;
            }
            drop(deaf);
            restart(&all[..8 + early]);
            feed.assert_kept(&cluster).await;
        });
    }
}

/// B252.
#[test]
fn a_feed_outlasts_the_loss_of_the_eldest_holders_disks_while_the_rest_are_down() {
    World::run(17, async |world| {
        let (cluster, mut feed) = found_with(&world, 30, 0).await;
        let all = holders(&cluster);
        kill(&all);
        all[..12].iter().for_each(|it| it.wipe());
        restart(&all[..12]);
        wait_for_drops(&cluster, all[0]).await;
        feed.post(&cluster, all[0]).await;
        assert!(!feed.confirmed[1].includes(&feed.confirmed[0]));
        restart(&all[12..]);
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn growth_stops_no_feed_although_more_newcomers_are_off_than_there_were_holders() {
    World::run(9, async |world| {
        let (cluster, mut feed) = found(&world, 30).await;
        let all = holders(&cluster);
        admit(&cluster, all[8..].iter().map(|it| it.member)).await;
        sleep(2 * SECOND).await;
        restart(&all[17..]);
        wait_for_drops(&cluster, all[1]).await;
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn a_large_fleet_answers_again_after_a_power_cut_that_takes_a_fifth() {
    World::run(16, async |world| {
        let (cluster, feed) = found_with(&world, 210, 0).await;
        cluster.servers.iter().for_each(SimServer::lose_power);
        cluster.servers[42..].iter().for_each(SimServer::restart);
        sleep(20 * SECOND).await;
        for server in &holders(&cluster)[28..] {
            assert_eq!(look_up(server, &feed.feed).await.unwrap(), feed.confirmed);
        }
    });
}

#[test]
fn guards_that_are_made_holders_again_learn_what_was_posted_meanwhile() {
    World::run(12, async |world| {
        let (cluster, mut feed) = found(&world, 12).await;
        let (founders, newcomers) = cluster.servers.split_at(12);
        let swap = async |holders: &[SimServer], guards: &[SimServer]| {
            admit(&cluster, holders.iter().map(|it| it.member).chain(guards.iter().map(as_guard)))
                .await;
        };
        swap(newcomers, founders).await;
        newcomers.iter().for_each(SimServer::restart);
        sleep(3 * cluster.plan.grace).await;
        feed.post(&cluster, &newcomers[2]).await;
        // So that no holder can compare with another between two steps of the change.
        cluster.servers.iter().for_each(SimServer::kill);
        swap(founders, newcomers).await;
        sleep(2 * SECOND).await;
        cluster.servers.iter().for_each(SimServer::restart);
        feed.assert_kept(&cluster).await;
    });
}

/// B210. No steward drops anyone, and nobody restarts. Nine of the seats have not heard of a notice.
#[test]
fn a_quorum_of_seats_that_has_missed_a_post_does_not_let_the_next_overrule_it() {
    World::run(13, async |world| {
        let ((cluster, _), mut feed) = (found_with(&world, 30, 0).await, Watched::new(&world));
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        let seats = seats(&cluster.servers[2].directory().current(), feed.feed.address().id());
        let mut all = holders(&cluster);
        all.sort_by_key(|it| !seats.include(&it.id()));
        let (away, failing) = (&all[..9], &all[9..15]);
        let cut = keep_notices_from(&world, away);
        let missed = feed.feed.notice(&[], 5, &Pointer::default(), None);
        for server in &all[10..] {
            tell(all[9], server, &cluster.pass, &missed).await;
        }
        kill(failing);
        // Only the sample can tell the poster.
        assert_eq!(
            ByHand::through(&cluster, &feed.feed, away[0]).look().await,
            Ok(vec![missed.clone()])
        );
        feed.confirmed.push(missed);
        let side = Vec::from_iter(away.iter().map(|it| it.machine.id()));
        let split = world.tap(move |packet| {
            if side.contains(&packet.from) != side.contains(&packet.to) {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        assert!(!feed.try_post(&cluster, away[0]).await, "the seats alone confirmed a post");
        drop((cut, split));
        feed.assert_kept(&cluster).await;
    });
}

/// The guards are kept from hearing of a change, so that the poster's roster stays old. After much
/// growth, too few of the seats that it knows are asked.
#[test]
fn a_poster_whose_roster_is_slow_to_come_waits_for_it_if_it_must() {
    for newcomers in [0, 60] {
        World::run(14, async |world| {
            let plan = ClusterSpec { newcomers, slots: 300, ..Default::default() };
            let (cluster, feed) = (Cluster::start(&world, plan), new_feed(&world, "Lantern"));
            let reporter = User::reporter(&cluster, Lane::Desk).await;
            let key = reporter.publish(&world, 1000).await;
            if newcomers > 0 {
                reporter.post(&feed, "Story", &key).await;
            }
            let guards = Vec::from_iter(cluster.house(House::Guard).map(|it| it.machine.id()));
            let cut = world.tap(move |packet| {
                let is_of_guard = guards.contains(&packet.from) || guards.contains(&packet.to);
                if is_of_guard && packet.purpose == Some(Purpose::Calls) {
                    (packet.reset, packet.bytes) = (true, Vec::new());
                }
            });
            assert_eq!(cluster.order(Order::Revoke(cluster.servers[1].id())).await, 3);
            let middles = Vec::from_iter(cluster.house(House::Middle).skip(4));
            if newcomers > 0 {
                switch_on(&cluster, &middles).await;
            }
            let heal = async {
                sleep(300 * SECOND).await;
                assert_eq!(reporter.client.carrier().directory().current().len(), 12);
                drop(cut);
            };
            let (posted, ()) = futures::join!(reporter.post(&feed, "Story", &key), heal);
            assert_eq!(posted.number, 1);
        });
    }
}

#[test]
fn newcomers_that_take_over_from_a_changing_half_of_the_holders_erase_nothing() {
    World::run(28, async |world| {
        let (cluster, mut feed) = found(&world, 9).await;
        let all = holders(&cluster);
        kill(&all[..4]);
        switch_on(&cluster, &all[8..]).await;
        all[4].kill();
        sleep(SECOND).await;
        all[3].restart();
        sleep(3 * cluster.plan.grace).await;
        feed.post(&cluster, all[8]).await;
        all[4].restart();
        feed.assert_kept(&cluster).await;
    });
}

/// There are more holders than a sample takes, so the two halves can confirm posts apart.
#[test]
fn two_halves_of_a_large_fleet_that_run_in_turn_erase_nothing() {
    World::run(26, async |world| {
        let (cluster, mut feed) = found_with(&world, 78, 15).await;
        let all = holders(&cluster);
        kill(&all[25..52]);
        switch_on(&cluster, &all[52..]).await;
        wait_for_drops(&cluster, all[52]).await;
        feed.post(&cluster, all[52]).await;
        kill(&all);
        restart(&all[25..52]);
        wait_for_drops(&cluster, all[25]).await;
        feed.post(&cluster, all[25]).await;
        restart(&all[52..]);
        feed.assert_kept(&cluster).await;
    });
}

#[test]
fn wiped_holders_that_restart_while_others_are_down_erase_nothing() {
    World::run(21, async |world| {
        let (cluster, mut feed) = found(&world, 0).await;
        let all = holders(&cluster);
        kill(&all[..2]);
        all[2..5].iter().for_each(|it| it.wipe());
        for _ in 0..2 {
            restart(&all[2..]);
            feed.assert_kept(&cluster).await;
        }
    });
}
