//! A change that its volunteer has withdrawn does not take effect.

use shelf_server::steward::{Application, Correction, Progress, Request};
use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

/// As `server apply` with flags that ask for `member`.
async fn correct(server: &SimServer, to: &[&SimSteward], member: Member) -> Vec<Progress> {
    let Member { contact, bandwidth, .. } = member;
    let (operator, note) = Default::default();
    let serial = server.machine.host().unix_time().as_millis() as u64;
    let request = Request {
        serial,
        address: contact.address,
        capacity: None,
        bandwidth,
        zone: None,
        other_address: None,
        web_address: None,
        port: None,
    };
    let application = Application { request: request.clone(), operator, note };
    server.with(|it| it.read_request_with(move || Some(request.clone())));
    let (peers, call) = (Peers::new(server.machine.host(), server.id()), Correction(application));
    let mut replies = Vec::new();
    for steward in to {
        replies.push(peers.call(&steward.machine.contact(), &call, GRACE).await.unwrap().unwrap());
    }
    sleep(SPREAD).await;
    replies
}

fn faster(member: Member, times: u64) -> Member {
    Member { bandwidth: times * member.bandwidth, ..member }
}

fn listed(cluster: &Cluster, server: &SimServer) -> Member {
    *cluster.servers[0].directory().current().admitted(&server.id()).unwrap()
}

#[test]
fn a_steward_takes_back_its_approval_of_a_change_that_is_withdrawn_or_replaced() {
    for (moves, times) in [(false, 1), (true, 1), (false, 3)] {
        World::run(1, async move |world| {
            let cluster = founded(&world, 3).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let (guard, all) = (&cluster.servers[3], [ann, bo, cy]);
            let (mut mistake, wanted) = (faster(guard.member, 2), faster(guard.member, times));
            if moves {
                mistake = guard.member;
                mistake.contact.address = NOWHERE;
            }
            correct(guard, &all, mistake).await;
            decide(&[ann], Order::Approve(mistake.into())).await;
            ann.restart();
            sleep(GRACE).await;
            let replies = correct(guard, &all, wanted).await;
            assert!(replies.iter().all(|it| (*it == Progress::Approved) == (times == 1)));
            assert_eq!(second(bo, ann).await, []);
            assert_eq!(listed(&cluster, guard), guard.member);
            // It can be asked for again.
            correct(guard, &all, mistake).await;
            decide(&[ann], Order::Approve(mistake.into())).await;
            assert_eq!(second(bo, ann).await.len(), 1);
            assert_eq!(listed(&cluster, guard).bandwidth, mistake.bandwidth);
        });
    }
}

#[test]
fn so_does_one_that_was_restored_after_its_approval() {
    for moves in [false, true] {
        World::run(5, async move |world| {
            let cluster = founded(&world, 3).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let guard = &cluster.servers[3];
            let mut mistake = faster(guard.member, if moves { 1 } else { 2 });
            if moves {
                mistake.contact.address = NOWHERE;
            }
            correct(guard, &[ann, bo, cy], mistake).await;
            decide(&[ann], Order::Approve(mistake.into())).await;
            ann.restore(&first_backup(&cluster));
            sleep(3 * GRACE).await;
            correct(guard, &[ann, bo, cy], guard.member).await;
            assert_eq!(offered(bo, ann).await, []);
            assert_eq!(ann.steward().queue().await, []);
        });
    }
}

#[test]
fn nobody_seconds_a_withdrawn_change_that_an_absent_steward_approved() {
    World::run(2, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let guard = &cluster.servers[3];
        let mistake = faster(guard.member, 2);
        correct(guard, &[ann, bo, cy], mistake).await;
        decide(&[ann], Order::Approve(mistake.into())).await;
        ann.machine.kill();
        correct(guard, &[bo, cy], guard.member).await;
        let (_, vote) = offered(bo, ann).await.remove(0);
        assert_eq!(try_order(bo, Order::Second(vote)).await, Err(OrderError::Withdrawn));
        assert_eq!(listed(&cluster, guard), guard.member);
        // The stewards have the last word.
        decide(&[bo], Order::Admit(mistake)).await;
        assert_eq!(listed(&cluster, guard), mistake);
    });
}

#[test]
fn a_server_cannot_withdraw_what_a_majority_approved_or_a_steward_proposed() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (guard, all) = (&cluster.servers[3], [ann, bo, cy]);
        let [twice, thrice] = [2, 3].map(|times| faster(guard.member, times));
        correct(guard, &all, twice).await;
        decide(&[ann, bo], Order::Approve(twice.into())).await;
        assert!(!correct(guard, &all, guard.member).await.contains(&Progress::Approved));
        assert_eq!(listed(&cluster, guard), twice);
        decide(&[ann], Order::Admit(thrice)).await;
        correct(guard, &all, twice).await;
        second(bo, ann).await;
        assert_eq!(listed(&cluster, guard), thrice);
    });
}

#[test]
fn a_change_is_not_taken_for_a_withdrawn_one_that_named_the_other_approved_address() {
    World::run(4, async |world| {
        let cluster = founded(&world, 3).await;
        let (guard, all) = (&cluster.servers[3], Vec::from_iter(&cluster.stewards));
        let mut moved = guard.member;
        moved.contact.address = NOWHERE;
        decide(&all, Order::Approve(moved.into())).await;
        correct(guard, &all, faster(guard.member, 2)).await;
        correct(guard, &all, faster(moved, 2)).await;
        decide(&all, Order::Approve(faster(moved, 2).into())).await;
        assert_eq!(listed(&cluster, guard), faster(guard.member, 2));
    });
}

/// Ann approves a change, and is down when it is withdrawn. Di then takes Cy's place.
async fn withdraw_behind_anns_back(cluster: &Cluster) -> SimSteward {
    let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
    let guard = &cluster.servers[3];
    correct(guard, &[ann, bo, cy], faster(guard.member, 2)).await;
    decide(&[ann], Order::Approve(faster(guard.member, 2).into())).await;
    ann.machine.kill();
    correct(guard, &[bo, cy], guard.member).await;
    ann.restart();
    let di = candidate(cluster).await;
    change(&[ann, bo], &[ann, bo, &di]).await.unwrap();
    sleep(3 * GRACE).await;
    di
}

#[test]
fn a_new_steward_seconds_no_change_that_was_withdrawn_while_its_approver_was_down() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let (ann, guard) = (&cluster.stewards[0], &cluster.servers[3]);
        let di = &withdraw_behind_anns_back(&cluster).await;
        let (_, vote) = offered(di, ann).await.remove(0);
        assert_eq!(try_order(di, Order::Second(vote)).await, Err(OrderError::Withdrawn));
        sleep(SPREAD).await;
        assert_eq!(listed(&cluster, guard), guard.member);
        // The volunteer's own word counts, although Bo does not hear it.
        correct(guard, &[ann, di], faster(guard.member, 2)).await;
        second(di, ann).await;
        assert_eq!(listed(&cluster, guard), faster(guard.member, 2));
    });
}

#[test]
fn it_does_not_although_all_who_heard_the_withdrawal_are_down() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let (ann, guard) = (&cluster.stewards[0], &cluster.servers[3]);
        let di = &withdraw_behind_anns_back(&cluster).await;
        cluster.stewards[1].machine.kill();
        let (_, vote) = offered(di, ann).await.remove(0);
        assert_eq!(try_order(di, Order::Second(vote.clone())).await, Err(OrderError::Withdrawn));
        guard.kill();
        assert_eq!(try_order(di, Order::Second(vote)).await, Err(OrderError::Unconfirmed));
        sleep(SPREAD).await;
        assert_eq!(listed(&cluster, guard), guard.member, "B326: the change took effect");
    });
}

#[test]
fn a_new_steward_seconds_a_change_that_was_asked_for_again() {
    World::run(7, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let guard = &cluster.servers[3];
        let wanted = faster(guard.member, 2);
        correct(guard, &[ann, bo, cy], wanted).await;
        correct(guard, &[ann, bo, cy], guard.member).await;
        correct(guard, &[ann, bo], wanted).await;
        decide(&[ann], Order::Approve(wanted.into())).await;
        let di = candidate(&cluster).await;
        change(&[ann, bo], &[ann, cy, &di]).await.unwrap();
        assert_eq!(
            try_order(&di, Order::Approve(wanted.into())).await,
            Ok(()),
            "B442: it was refused"
        );
    });
}
