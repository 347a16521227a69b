//! Hand-overs and posts while some servers run version 0.4.

use shelf_net::proposals::{Proposal, Step, VoterRole};
use shelf_server::notices::{Attest, Propose};

use super::{old_version::OldServers, *};

#[test]
fn holders_that_join_on_0_4_become_keepers() {
    for joining in [4, 10] {
        World::run(30, async |world| {
            let (cluster, feed) = found(&world, 36).await;
            let all = holders(&cluster);
            let (earlier, later) = all.split_at(8 + joining);
            let _old = OldServers::new(&world, earlier[8..].iter().copied());
            switch_on(&cluster, &earlier[8..]).await;
            // The others are most of the holders, so they can confirm a post.
            earlier.iter().for_each(|it| it.kill());
            all[..5].iter().for_each(|it| it.restart());
            switch_on(&cluster, later).await;
            assert_eq!(look_up(&cluster, &feed, later[0]).await, Err(Refusal::Busy));
            earlier[8..].iter().for_each(|it| it.restart());
            sleep(3 * cluster.plan.grace).await;
            assert_eq!(look_up(&cluster, &feed, later[0]).await, Ok(()));
        });
    }
}

#[test]
#[should_panic(expected = "B341:")]
fn known_bug_b341_a_post_outlasts_a_majority_that_joined_on_0_4_while_most_keepers_were_away() {
    World::run(39, async |world| {
        let (cluster, _) = found(&world, 36).await;
        let (all, feed) = (holders(&cluster), new_feed(&world, "Other"));
        let _old = OldServers::new(&world, all[8..18].iter().copied());
        all[3..8].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[8..18]).await;
        // Version 0.4 answers at once, and this one only if it has started with notices.
        all[8..18].iter().for_each(|it| it.restart());
        wait_for_drops(all[1], 17).await;
        through(&cluster, &feed, all[9]).overwrite(&Pointer::default()).await;
        all[..18].iter().for_each(|it| it.kill());
        all[3..8].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[18..]).await;
        let answer = look_up(&cluster, &feed, all[18]).await;
        assert_eq!(answer, Err(Refusal::Busy), "B341: version 0.4 votes without a hand-over");
    });
}

#[test]
fn a_keeper_on_0_4_does_not_take_part_in_two_hand_overs() {
    World::run(36, async |world| {
        let (cluster, feed) = found(&world, 21).await;
        let mut all = holders(&cluster);
        all[..8].sort_by_key(|it| it.id());
        let _old = OldServers::new(&world, [all[3]]);
        all[..3].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[8..12]).await;
        assert_eq!(look_up(&cluster, &feed, all[8]).await, Ok(()));
        all[4..12].iter().for_each(|it| it.kill());
        all[..3].iter().for_each(|it| it.restart());
        switch_on(&cluster, &all[12..]).await;
        assert_eq!(look_up(&cluster, &feed, all[12]).await, Err(Refusal::Busy));
    });
}

#[test]
fn a_fleet_on_0_4_hands_over_to_a_newcomer_while_one_holder_is_down() {
    World::run(37, async |world| {
        let (cluster, feed) = found(&world, 3).await;
        let all = holders(&cluster);
        let _old = OldServers::new(&world, all[..7].iter().copied());
        all[0].kill();
        switch_on(&cluster, &all[8..]).await;
        for server in &all[7..] {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
    });
}

/// Of eight holders, `down` fail and two more are revoked. Returns what one of the `upgraded` then
/// says when it is asked to vote.
async fn revoke_two(world: &World, upgraded: usize, down: usize) -> Result<(), Refusal> {
    let (cluster, feed) = found(world, 0).await;
    let mut all = holders(&cluster);
    // The first keeper breaks ties, so it is not among the first to be upgraded.
    all.sort_by_key(|it| std::cmp::Reverse(it.id()));
    let _old = OldServers::new(world, all[upgraded..].iter().copied());
    all[6 - down..6].iter().for_each(|it| it.kill());
    sleep(3 * cluster.plan.grace).await;
    join_all(all[6..].iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
    all[6..].iter().for_each(|it| it.kill());
    sleep(5 * cluster.plan.grace).await;
    let seats = acceptors(&all[0].directory().current(), feed.address().id());
    let acceptor = all[..upgraded].iter().find(|it| it.is_running() && seats.include(&it.id()));
    let acceptor = acceptor.unwrap();
    let peers = Peers::new(all[2].machine.host(), all[2].id());
    let propose = Propose(proposal(&cluster, &feed, acceptor, claim(1)));
    peers.call(&acceptor.member.contact, &propose, 4 * SECOND).await.unwrap().map(drop)
}

#[test]
fn feeds_go_on_after_two_revocations_if_all_holders_are_upgraded_or_none_is_down() {
    for (upgraded, down) in [(8, 1), (2, 0)] {
        World::run(43, async |world| assert_eq!(revoke_two(&world, upgraded, down).await, Ok(())));
    }
}

#[test]
#[should_panic(expected = "B460:")]
fn known_bug_b460_feeds_go_on_after_two_revocations_while_most_run_0_4_and_one_is_down() {
    World::run(43, async |world| {
        let answer = revoke_two(&world, 2, 1).await;
        assert_eq!(answer, Ok(()), "B460: keepers on 0.4 count half while many are missing");
    });
}

fn proposal(cluster: &Cluster, feed: &FeedSecret, asked: &SimServer, step: Step) -> Proposal {
    let seats = acceptors(&asked.directory().current(), feed.address().id());
    let now = asked.machine.host().unix_time().as_secs();
    Proposal::new((feed, &cluster.pass), seats.id(), step, now, cluster.world.rng().random())
}

/// Acceptors on 0.4 vote without a hand-over, so only the sample can hold such a post back.
#[test]
fn a_holder_that_waits_for_a_hand_over_confirms_no_post() {
    World::run(31, async |world| {
        let (cluster, feed) = found(&world, 9).await;
        let all = holders(&cluster);
        all[..5].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[8..]).await;
        let ballot = Ballot { round: u64::MAX, draw: [0; 8] };
        let notice = feed.notice(ballot, 0, None, &Pointer::default());
        let stamp = cluster.pass.stamp(&shelf_net::notices::subject(&notice));
        let peers = Peers::new(all[8].machine.host(), all[8].id());
        let tell = Tell(vec![Stamped { notice: notice.clone(), stamp }]);
        peers.call(&all[5].member.contact, &tell, 5 * SECOND).await.unwrap();
        let step = Step::Announce { notice, after: None, poster: [0; 16] };
        let attest = Attest(proposal(&cluster, &feed, all[5], step));
        let outcome = async || {
            let vote = peers.call(&all[5].member.contact, &attest, 5 * SECOND).await.unwrap();
            vote.map(|it| it.verdict.outcome)
        };
        assert_eq!(outcome().await, Err(Refusal::Busy));
        all[..5].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(outcome().await, Ok(Outcome::Agreed));
    });
}

/// On 0.4, the first `away` holders are off while four newcomers join. The other founders but three
/// then die.
async fn replace_half_on_0_4(
    cluster: &Cluster,
    away: usize,
    revokes: bool,
) -> (Vec<&SimServer>, OldServers) {
    let (all, old) = (holders(cluster), OldServers::new(&cluster.world, &cluster.servers));
    sleep(SECOND).await;
    all[..away].iter().for_each(|it| old.upgrade(it));
    switch_on(cluster, &all[8..]).await;
    if revokes {
        join_all(all[4..8].iter().map(|it| cluster.order(Order::Revoke(it.id())))).await;
        sleep(3 * cluster.plan.grace).await;
    }
    all[3..8].iter().for_each(|it| it.kill());
    (all, old)
}

#[test]
fn holders_that_were_away_while_0_4_replaced_half_do_not_wait_for_a_dead_one() {
    for away in [1, 2] {
        World::run(32, async |world| {
            let (cluster, feed) = found(&world, 6).await;
            let (all, old) = replace_half_on_0_4(&cluster, away, true).await;
            for server in all[..3].iter().chain(&all[8..]) {
                if old.has(server) {
                    old.upgrade(server);
                }
                all[..away].iter().filter(|it| !it.is_running()).for_each(|it| it.restart());
                server.restart();
                sleep(3 * cluster.plan.grace).await;
                assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
            }
        });
    }
}

#[test]
fn a_holder_that_waits_asks_again_those_that_answered_as_0_4() {
    World::run(33, async |world| {
        let (cluster, feed) = found(&world, 6).await;
        let (all, old) = replace_half_on_0_4(&cluster, 1, false).await;
        all[0].restart();
        sleep(3 * cluster.plan.grace).await;
        // The dead are most of the holders that it knew, and nobody has given them up.
        assert_eq!(look_up(&cluster, &feed, all[0]).await, Err(Refusal::Busy));
        for server in all[1..3].iter().chain(&all[8..]) {
            old.upgrade(server);
            server.restart();
            sleep(cluster.plan.grace).await;
        }
        for server in all[..3].iter().chain(&all[8..]) {
            assert_eq!(look_up(&cluster, &feed, server).await, Ok(()));
        }
    });
}

/// The newcomers are admitted on 0.4, and first run after the upgrade, as two founders fail. Returns
/// what one of them then says to a lookup.
async fn start_newcomers_late(world: &World, newcomers: usize) -> Result<(), Refusal> {
    let (cluster, feed) = found(world, newcomers).await;
    let (all, old) = (holders(&cluster), OldServers::new(world, &cluster.servers));
    admit(&cluster, all[8..].iter().map(|it| it.member)).await;
    sleep(3 * cluster.plan.grace).await;
    all.iter().for_each(|it| old.upgrade(it));
    all[..8].iter().for_each(|it| it.restart());
    sleep(3 * cluster.plan.grace).await;
    all[..2].iter().for_each(|it| it.kill());
    all[8..].iter().for_each(|it| it.restart());
    sleep(5 * cluster.plan.grace).await;
    look_up(&cluster, &feed, all[8]).await
}

#[test]
fn holders_that_never_ran_on_0_4_catch_up_although_two_founders_have_failed() {
    World::run(34, async |world| assert_eq!(start_newcomers_late(&world, 9).await, Ok(())));
}

#[test]
#[should_panic(expected = "B342:")]
fn known_bug_b342_they_do_so_even_if_they_are_half_of_the_holders() {
    World::run(34, async |world| {
        let answer = start_newcomers_late(&world, 12).await;
        assert_eq!(answer, Ok(()), "B342: those that never ran count as wiped keepers");
    });
}

#[test]
fn holders_that_were_only_off_during_the_upgrade_stay_keepers() {
    World::run(38, async |world| {
        let (cluster, feed) = found(&world, 24).await;
        let (all, old) = (holders(&cluster), OldServers::new(&world, &cluster.servers));
        switch_on(&cluster, &all[8..12]).await;
        all.iter().for_each(|it| old.upgrade(it));
        all[..8].iter().for_each(|it| it.restart());
        sleep(3 * cluster.plan.grace).await;
        assert_eq!(look_up(&cluster, &feed, all[0]).await, Ok(()));
        all[5..8].iter().for_each(|it| it.kill());
        switch_on(&cluster, &all[12..]).await;
        assert_eq!(look_up(&cluster, &feed, all[12]).await, Err(Refusal::Busy));
    });
}

/// Such a courier asks no sample for what the acceptors have missed.
#[test]
fn an_acceptor_finds_the_post_that_it_missed_when_a_courier_on_0_4_asks_it() {
    World::run(35, async |world| {
        let (cluster, feed) = (start(&world, 30), new_feed(&world, "Lantern"));
        sleep(5 * SECOND).await;
        let seats = acceptors(&cluster.servers[2].directory().current(), feed.address().id());
        let acceptor = cluster.server(&seats.members()[0].id());
        let courier = cluster.house(House::Courier).find(|it| it.id() != acceptor.id()).unwrap();
        let _old = OldServers::new(&world, [courier]);
        let machine = acceptor.machine.id();
        let _no_spreading = world.tap(move |packet| {
            let is_told = packet.to == machine && packet.calls::<Tell>().next().is_some();
            if is_told || packet.from == machine && packet.calls::<Summary>().next().is_some() {
                (packet.reset, packet.bytes) = (true, Vec::new());
            }
        });
        let notice = feed.notice(Ballot { round: 5, draw: [0; 8] }, 0, None, &Pointer::default());
        let stamp = cluster.pass.stamp(&shelf_net::notices::subject(&notice));
        let peers = Peers::new(courier.machine.host(), courier.id());
        let tell = Tell(vec![Stamped { notice: notice.clone(), stamp }]);
        for server in
            holders(&cluster).iter().filter(|it| ![acceptor.id(), courier.id()].contains(&it.id()))
        {
            peers.call(&server.member.contact, &tell, 5 * SECOND).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(acceptor.metric("feeds"), 0.0);
        let propose = Propose(proposal(&cluster, &feed, acceptor, claim(1)));
        let vote =
            peers.call(&acceptor.member.contact, &propose, 4 * SECOND).await.unwrap().unwrap();
        assert!(vote.holds(&acceptor.id(), VoterRole::Acceptor, &propose.0));
        assert_eq!((vote.verdict.outcome, vote.verdict.newest), (Outcome::Refused, Some(notice)));
    });
}
