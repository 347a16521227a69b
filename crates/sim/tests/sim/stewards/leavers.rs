//! A holder that has retired is revoked once it is switched off, and not before.

use shelf_net::roster::House;
use shelf_server::Server;

use super::{council::*, *};

#[test]
fn stewards_whose_own_lines_are_down_do_not_revoke_a_retired_holder_that_runs() {
    // In a tiny network a steward that is cut off still trusts itself.
    for (servers, house) in [(12, House::Middle), (3, House::Courier)] {
        World::run(1, async |world| {
            let cluster = settled(&world, servers).await;
            let leaver = cluster.house(house).next().unwrap();
            let standing = || cluster.stewards[2].directory().current().standing(&leaver.id());
            leaver.with(Server::retire);
            sleep(GRACE).await;
            assert_eq!(leaver.metric("retired"), 1.0);
            for steward in &cluster.stewards[..2] {
                steward.machine.isolate();
                sleep(3 * GRACE).await;
                steward.machine.heal();
                sleep(2 * GRACE).await;
            }
            assert_eq!(standing(), Standing::Present, "among {servers}");
            leaver.kill();
            sleep(2 * GRACE).await;
            assert_eq!(standing(), Standing::Stranger, "among {servers}");
        });
    }
}

/// A holder retires and is switched off, and only the first steward votes to revoke it.
async fn leave_with_one_vote(cluster: &Cluster) -> &SimServer {
    let leaver = &cluster.servers[1];
    leaver.with(Server::retire);
    sleep(GRACE).await;
    leaver.kill();
    // They forget its farewell.
    cluster.stewards[1..].iter().for_each(|it| it.restart());
    sleep(3 * GRACE).await;
    assert_eq!(votes_against(cluster, 1, leaver).await, [true, false, false]);
    leaver
}

#[test]
fn a_lone_vote_is_taken_back_when_the_holder_serves_again() {
    for is_voter_down in [false, true] {
        World::run(1, async move |world| {
            let cluster = settled(&world, 12).await;
            let (leaver, ann) = (leave_with_one_vote(&cluster).await, &cluster.stewards[0]);
            if is_voter_down {
                ann.machine.kill();
            }
            leaver.restart();
            if is_voter_down {
                sleep(GRACE).await;
                ann.restart();
            }
            sleep(2 * GRACE).await;
            assert_eq!(standing(&cluster, leaver), Standing::Present);
            assert_eq!(second(&cluster.stewards[1], ann).await, []);
            order(&cluster, &[1], Order::Revoke(leaver.id())).await;
            assert_eq!(standing(&cluster, leaver), Standing::Present, "one person has revoked it");
            order(&cluster, &[0], Order::Revoke(leaver.id())).await;
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, leaver), Standing::Stranger);
        });
    }
}

#[test]
fn so_is_a_lone_proposal() {
    World::run(2, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let leaver = cluster.house(House::Middle).last().unwrap();
        cy.machine.kill();
        decide(&[ann, bo], Order::Admit(leaver.member)).await;
        leaver.with(Server::retire);
        sleep(GRACE).await;
        leaver.kill();
        bo.restart();
        sleep(3 * GRACE).await;
        assert_eq!(votes_against(&cluster, 1, leaver).await, [true, false, false]);
        leaver.restart();
        sleep(GRACE).await;
        assert_eq!(votes_against(&cluster, 1, leaver).await, [false; 3]);
    });
}

#[test]
fn so_is_a_lone_vote_after_a_month_of_silence() {
    World::run(3, async |world| {
        let cluster = settled(&world, 12).await;
        let [_, absent, other, ..] = &cluster.servers[..] else { unreachable!() };
        absent.kill();
        sleep(3700 * SECOND).await;
        // They have not timed its silence for long enough.
        cluster.stewards[1..].iter().for_each(|it| it.restart());
        for hours in [29 * 24, 24] {
            cluster.stewards.iter().for_each(|it| it.machine.jump_clock(hours * 3600));
            // Any verdict makes the stewards look.
            other.kill();
            sleep(2 * GRACE).await;
            other.restart();
            sleep(GRACE).await;
        }
        assert_eq!(votes_against(&cluster, 1, absent).await, [true, false, false]);
        absent.restart();
        sleep(GRACE).await;
        assert_eq!(votes_against(&cluster, 1, absent).await, [false; 3]);
    });
}

#[test]
fn a_vote_stays_if_a_person_ordered_it_or_it_is_in_force() {
    for (person, votes) in [(0, [true, false, false]), (1, [true; 3])] {
        World::run(4, async move |world| {
            let cluster = settled(&world, 12).await;
            let leaver = leave_with_one_vote(&cluster).await;
            order(&cluster, &[person], Order::Revoke(leaver.id())).await;
            leaver.restart();
            sleep(2 * GRACE).await;
            assert_eq!(votes_against(&cluster, 1, leaver).await, votes);
        });
    }
}

#[test]
fn a_vote_stays_if_a_person_has_seconded_the_same_revocation() {
    World::run(7, async |world| {
        let cluster = founded(&world, 5).await;
        let [ann, bo, cy, ..] = &cluster.stewards[..] else { unreachable!() };
        let leaver = &cluster.servers[1];
        leaver.with(Server::retire);
        sleep(GRACE).await;
        leaver.kill();
        cluster.stewards[1..].iter().for_each(|it| it.restart());
        sleep(3 * GRACE).await;
        decide(&[bo], Order::Revoke(leaver.id())).await;
        assert_eq!(votes_against(&cluster, 1, leaver).await, [true, true, false, false, false]);
        second(ann, bo).await;
        leaver.restart();
        sleep(2 * GRACE).await;
        second(cy, bo).await;
        assert_eq!(standing(&cluster, leaver), Standing::Stranger);
        assert_eq!(second(ann, bo).await, []);
    });
}

#[test]
fn a_persons_vote_stays_although_the_holder_then_retires_and_returns() {
    World::run(5, async |world| {
        let cluster = settled(&world, 12).await;
        order(&cluster, &[0], Order::Revoke(cluster.servers[1].id())).await;
        let leaver = leave_with_one_vote(&cluster).await;
        leaver.restart();
        sleep(2 * GRACE).await;
        assert_eq!(votes_against(&cluster, 1, leaver).await, [true, false, false]);
    });
}

#[test]
fn a_steward_that_was_restored_takes_its_vote_back_too() {
    World::run(6, async |world| {
        let cluster = settled(&world, 12).await;
        let leaver = leave_with_one_vote(&cluster).await;
        cluster.stewards[0].restore(&first_backup(&cluster));
        leaver.restart();
        sleep(3 * GRACE).await;
        assert_eq!(votes_against(&cluster, 1, leaver).await, [false; 3], "B335: the vote stays");
    });
}

#[test]
fn many_that_retire_together_are_not_taken_for_a_fault_of_the_stewards_lines() {
    World::run(8, async |world| {
        let cluster = settled(&world, 21).await;
        let holders = cluster.servers.iter().filter(|it| it.member.house != House::Guard);
        let leavers = Vec::from_iter(holders.take(7));
        leavers.iter().for_each(|it| _ = it.with(Server::retire));
        sleep(2 * GRACE).await;
        assert!(leavers.iter().all(|it| it.metric("retired") == 1.0));
        leavers.iter().for_each(|it| it.kill());
        sleep(2 * GRACE).await;
        assert!(leavers.iter().all(|it| standing(&cluster, it) == Standing::Stranger));
    });
}
