//! One of the bare majority that admitted a server cannot put it out alone.

use std::sync::Arc;

use shelf_net::{
    host::Pool,
    roster::{DraftError, House},
    rpc::Router,
};
use shelf_server::{Node, gossip, steward::Progress};
use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

/// The first three of five stewards, or two of three, admit a server while the rest are down.
async fn admit_barely(cluster: &Cluster) -> &SimServer {
    let (all, new) = (Vec::from_iter(&cluster.stewards), cluster.servers.last().unwrap());
    let (up, down) = all.split_at(all.len() / 2 + 1);
    down.iter().for_each(|it| it.machine.kill());
    decide(up, Order::Admit(new.member)).await;
    assert_eq!(standing(cluster, new), Standing::Present);
    new
}

#[test]
fn it_takes_every_one_of_a_bare_majority_to_revoke_its_server() {
    for stewards in [3, 5] {
        World::run(1, async move |world| {
            let cluster = founded(&world, stewards).await;
            let (new, ann) = (admit_barely(&cluster).await, &cluster.stewards[0]);
            decide(&[ann], Order::Revoke(new.id())).await;
            ann.restore(&first_backup(&cluster));
            sleep(3 * GRACE).await;
            for other in &cluster.stewards[1..=stewards / 2] {
                assert_eq!(standing(&cluster, new), Standing::Present);
                assert_eq!(second(ann, other).await, []);
                assert_eq!(second(other, ann).await.len(), 1);
            }
            assert_eq!(standing(&cluster, new), Standing::Stranger);
            let own = ann.directory().list_of(&id(ann)).unwrap();
            assert!(own.member(&new.id()).is_none());
        });
    }
}

#[test]
fn a_proposal_to_revoke_counts_while_its_steward_is_down() {
    for returns_first in [true, false] {
        World::run(2, async move |world| {
            let cluster = founded(&world, 3).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let new = admit_barely(&cluster).await;
            decide(&[ann], Order::Revoke(new.id())).await;
            ann.machine.kill();
            cy.restart();
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Present);
            second(if returns_first { cy } else { bo }, ann).await;
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Stranger);
        });
    }
}

#[test]
fn admitting_the_server_again_takes_a_proposal_back() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        decide(&[ann], Order::Admit(new.member)).await;
        decide(&[bo], Order::Revoke(new.id())).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
    });
}

#[test]
fn a_proposal_to_revoke_clears_the_application_that_a_majority_had_granted() {
    World::run(4, async |world| {
        let cluster = founded(&world, 5).await;
        let [ann, bo, cy, di, ed] = &cluster.stewards[..] else { unreachable!() };
        let new = cluster.servers.iter().rfind(|it| it.member.house == House::Guard).unwrap();
        ed.machine.kill();
        assert_eq!(super::decisions::apply(new, ann, 1).await, Ok(Progress::Queued(1)));
        decide(&[bo, cy, di], Order::Admit(new.member)).await;
        sleep(GRACE).await;
        decide(&[di], Order::Revoke(new.id())).await;
        assert_eq!(ann.steward().queue().len(), 1);
        decide(&[ann], Order::Revoke(new.id())).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
        assert_eq!(ann.steward().queue(), []);
    });
}

#[test]
fn a_change_of_stewards_does_not_carry_out_one_stewards_proposal() {
    World::run(5, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        assert_eq!(change(&[bo, ann], &[ann, bo]).await, Err(OrderError::WouldDrop(1)));
        let di = candidate(&cluster).await;
        assert_eq!(change(&[bo, ann], &[ann, bo, &di]).await, Ok(()));
        sleep(GRACE).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
        assert_eq!(change(&[bo, ann], &[ann, bo]).await, Err(OrderError::WouldDrop(1)));
        second(bo, ann).await;
        assert_eq!(change(&[bo, ann], &[ann, bo]).await, Ok(()));
        assert_eq!(standing(&cluster, new), Standing::Stranger);
    });
}

/// Like version 0.4, it swaps lists, takes none of their votes over, and knows no new call.
fn restart_as_old(cluster: &Cluster, steward: &SimSteward) {
    let (host, mut router) = (steward.machine.restart(), Router::new());
    let node =
        Node::new(host.clone(), steward.identity.clone(), steward.directory(), cluster.plan.limits);
    gossip::start(&node, &mut router);
    let router = Arc::new(router);
    host.clone().spawn(Pool::Work, async move {
        while let Ok(mut accepted) = host.accept().await {
            if let (Ok(_), Some(peer)) = (accepted.purpose().await, accepted.peer) {
                host.spawn(Pool::Work, router.clone().serve(host.clone(), accepted.stream, peer));
            }
        }
    });
}

#[test]
fn a_proposal_becomes_a_revocation_when_a_steward_returns_that_cannot_read_it() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        sleep(GRACE).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
        restart_as_old(&cluster, cy);
        sleep(2 * GRACE).await;
        assert_eq!(standing(&cluster, new), Standing::Stranger);
    });
}

#[test]
#[should_panic(expected = "B323:")]
fn known_bug_b323_it_does_although_its_proposer_is_down_then() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        ann.machine.kill();
        restart_as_old(&cluster, cy);
        sleep(2 * GRACE).await;
        // Version 0.4's `second` offers the members of the other steward's list that its own lacks.
        let lists = |it| cluster.servers[0].directory().list_of(&id(it)).unwrap();
        let is_offered = [ann, cy].map(|it| lists(it).member(&new.id()).is_some()) == [true, false];
        assert!(!is_offered, "B323: the revocation reads as an admission");
    });
}

#[test]
fn two_of_five_who_propose_a_revocation_do_not_count_on_each_others_votes() {
    World::run(7, async |world| {
        let cluster = founded(&world, 5).await;
        let [ann, bo, cy, di, ed] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann, bo], Order::Revoke(new.id())).await;
        for steward in [di, ed] {
            steward.restart();
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Present);
        }
        decide(&[cy], Order::Revoke(new.id())).await;
        assert_eq!(standing(&cluster, new), Standing::Stranger);
    });
}

#[test]
#[should_panic(expected = "B355:")]
fn known_bug_b355_nor_do_two_that_revoke_at_the_same_moment() {
    World::run(8, async |world| {
        let cluster = founded(&world, 5).await;
        let new = admit_barely(&cluster).await;
        cluster.stewards[3].restart();
        sleep(GRACE).await;
        let orders = cluster.stewards[..2].iter().map(|it| try_order(it, Order::Revoke(new.id())));
        assert_eq!(futures::future::join_all(orders).await, [Ok(()), Ok(())]);
        sleep(GRACE).await;
        assert_eq!(standing(&cluster, new), Standing::Present, "B355: two of five put it out");
    });
}

#[test]
fn a_stewards_waiting_vote_and_a_copied_one_put_no_operator_in_two_houses() {
    World::run(9, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let last_in = |house| cluster.servers.iter().rfind(|it| it.member.house == house).unwrap();
        let (guard, courier) = (last_in(House::Guard), last_in(House::Courier));
        let rival = Member { operator: guard.member.operator, ..courier.member };
        let standings = || [guard, courier].map(|it| standing(&cluster, it));
        decide(&[cy], Order::Admit(rival)).await;
        decide(&[ann, bo], Order::Admit(guard.member)).await;
        decide(&[bo], Order::Revoke(guard.id())).await;
        decide(&[bo], Order::Admit(rival)).await;
        sleep(GRACE).await;
        assert_eq!(standings(), [Standing::Present, Standing::Stranger]);
        for steward in [ann, cy] {
            let outcome = try_order(steward, Order::Admit(rival)).await;
            assert_eq!(outcome, Err(DraftError::OtherHouse(House::Guard).into()));
        }
        decide(&[ann], Order::Revoke(guard.id())).await;
        decide(&[ann], Order::Admit(rival)).await;
        sleep(GRACE).await;
        assert_eq!(standings(), [Standing::Stranger, Standing::Present]);
    });
}

#[test]
fn a_steward_that_was_outvoted_on_an_operators_house_watches_the_server_that_won() {
    World::run(10, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let last_in = |house| cluster.servers.iter().rfind(|it| it.member.house == house).unwrap();
        let (guard, courier) = (last_in(House::Guard), last_in(House::Courier));
        let rival = Member { operator: courier.member.operator, ..guard.member };
        decide(&[cy], Order::Admit(rival)).await;
        decide(&[ann, bo], Order::Admit(courier.member)).await;
        ann.machine.kill();
        courier.kill();
        sleep(3 * GRACE).await;
        assert_eq!(standing(&cluster, courier), Standing::Silent, "it was not dropped");
        assert_eq!(standing(&cluster, guard), Standing::Stranger);
    });
}

#[test]
fn a_server_stays_in_when_a_vote_to_give_it_to_that_operator_is_outvoted() {
    World::run(11, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let guard = cluster.house(House::Guard).next().unwrap();
        let courier = cluster.house(House::Courier).last().unwrap();
        let rival = Member { operator: courier.member.operator, ..guard.member };
        decide(&[cy], Order::Admit(rival)).await;
        decide(&[ann, bo], Order::Admit(courier.member)).await;
        let list = ann.directory().list_of(&id(cy)).unwrap();
        let operators = [guard, courier].map(|it| list.member(&it.id()).map(|it| it.operator));
        assert_eq!(operators, [guard, courier].map(|it| Some(it.member.operator)));
    });
}
