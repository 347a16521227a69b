//! One of the bare majority that admitted a server cannot put it out alone.

use shelf_net::roster::House;
use shelf_server::steward::{Decision, Progress};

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
            assert_eq!(agenda(ann).await.votes, []);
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
        assert_eq!(ann.steward().queue().await.len(), 1);
        decide(&[ann], Order::Revoke(new.id())).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
        assert_eq!(ann.steward().queue().await, []);
    });
}

#[test]
fn a_change_of_stewards_does_not_carry_out_one_stewards_proposal() {
    World::run(5, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        assert_eq!(change(&[bo, ann], &[ann]).await, Err(OrderError::WouldDecide(1)));
        let di = candidate(&cluster).await;
        for stewards in [&[ann, bo, &di][..], &[ann, bo]] {
            assert_eq!(change(&[bo, ann], stewards).await, Ok(()));
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Present);
        }
        second(bo, ann).await;
        assert_eq!(standing(&cluster, new), Standing::Stranger);
    });
}

/// B323.
#[test]
fn a_steward_that_returns_is_offered_a_revocation_as_one_although_its_proposer_is_down() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        ann.machine.kill();
        cy.restart();
        sleep(2 * GRACE).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
        assert_eq!(second(cy, ann).await, [Decision::Revoke(new.member)]);
        assert_eq!(standing(&cluster, new), Standing::Stranger);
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
fn nor_do_two_that_revoke_at_the_same_moment() {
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
        sleep(GRACE).await;
        assert_eq!(standings(), [Standing::Present, Standing::Stranger]);
        for steward in [ann, bo, cy] {
            let outcome = try_order(steward, Order::Admit(rival)).await;
            assert_eq!(outcome, Err(OrderError::OtherHouse(House::Guard)));
        }
        decide(&[ann], Order::Revoke(guard.id())).await;
        decide(&[ann, bo], Order::Admit(rival)).await;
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
        let agenda = agenda(ann).await;
        assert_eq!(agenda.votes, []);
        let operators =
            [guard, courier].map(|it| agenda.table.listing(&it.id()).map(|it| it.member.operator));
        assert_eq!(operators, [guard, courier].map(|it| Some(it.member.operator)));
    });
}
