//! A change that its volunteer has withdrawn does not take effect.

use shelf_net::roster::Ballots;
use shelf_server::steward::{Application, Correction, Progress};
use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

/// As `server apply` with flags that ask for `member`.
async fn correct(server: &SimServer, to: &[&SimSteward], member: Member) -> Vec<Progress> {
    let Member { contact, bandwidth, .. } = member;
    let (operator, note) = Default::default();
    let application =
        Application { address: contact.address, capacity: None, bandwidth, operator, note };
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
                mistake.contact.address.set_port(9);
            }
            correct(guard, &all, mistake).await;
            decide(&[ann], Order::Approve(mistake)).await;
            ann.restart();
            sleep(GRACE).await;
            let replies = correct(guard, &all, wanted).await;
            assert!(replies.iter().all(|it| (*it == Progress::Approved) == (times == 1)));
            assert_eq!(second(bo, ann).await, []);
            assert_eq!(listed(&cluster, guard), guard.member);
            // It can be asked for again.
            correct(guard, &all, mistake).await;
            decide(&[ann], Order::Approve(mistake)).await;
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
                mistake.contact.address.set_port(9);
            }
            correct(guard, &[ann, bo, cy], mistake).await;
            decide(&[ann], Order::Approve(mistake)).await;
            ann.restore(&first_backup(&cluster));
            sleep(3 * GRACE).await;
            correct(guard, &[ann, bo, cy], guard.member).await;
            assert_eq!(Ballots::of(&bo.directory()).to_second(&id(bo), &id(ann)), []);
            assert_eq!(ann.steward().queue(), []);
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
        decide(&[ann], Order::Approve(mistake)).await;
        ann.machine.kill();
        correct(guard, &[bo, cy], guard.member).await;
        for decision in Ballots::of(&bo.directory()).to_second(&id(bo), &id(ann)) {
            assert!(try_order(bo, decision.into()).await.is_err());
        }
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
        decide(&[ann, bo], Order::Approve(twice)).await;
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
        moved.contact.address.set_port(9);
        decide(&all, Order::Approve(moved)).await;
        correct(guard, &all, faster(guard.member, 2)).await;
        correct(guard, &all, faster(moved, 2)).await;
        decide(&all, Order::Approve(faster(moved, 2))).await;
        assert_eq!(listed(&cluster, guard), faster(guard.member, 2));
    });
}

/// Ann approves a change, and is down when it is withdrawn. Di then takes Cy's place.
async fn withdraw_behind_anns_back(cluster: &Cluster) -> SimSteward {
    let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
    let guard = &cluster.servers[3];
    correct(guard, &[ann, bo, cy], faster(guard.member, 2)).await;
    decide(&[ann], Order::Approve(faster(guard.member, 2))).await;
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
        let [decision] = Ballots::of(&di.directory()).to_second(&id(di), &id(ann))[..] else {
            panic!("Ann has one vote that waits");
        };
        assert_eq!(try_order(di, decision.into()).await, Err(OrderError::Withdrawn));
        sleep(SPREAD).await;
        assert_eq!(listed(&cluster, guard), guard.member);
        // The volunteer's own word counts, although Bo does not hear it.
        correct(guard, &[ann, di], faster(guard.member, 2)).await;
        second(di, ann).await;
        assert_eq!(listed(&cluster, guard), faster(guard.member, 2));
    });
}

#[test]
#[should_panic(expected = "B326:")]
fn known_bug_b326_it_does_not_although_all_who_heard_the_withdrawal_are_down() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let (ann, guard) = (&cluster.stewards[0], &cluster.servers[3]);
        let di = &withdraw_behind_anns_back(&cluster).await;
        cluster.stewards[1].machine.kill();
        for decision in Ballots::of(&di.directory()).to_second(&id(di), &id(ann)) {
            let _ = try_order(di, decision.into()).await;
        }
        sleep(SPREAD).await;
        assert_eq!(listed(&cluster, guard), guard.member, "B326: the change took effect");
    });
}

#[test]
#[should_panic(expected = "B442:")]
fn known_bug_b442_a_new_steward_seconds_a_change_that_was_asked_for_again() {
    World::run(7, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let guard = &cluster.servers[3];
        let wanted = faster(guard.member, 2);
        correct(guard, &[ann, bo, cy], wanted).await;
        correct(guard, &[ann, bo, cy], guard.member).await;
        correct(guard, &[ann, bo], wanted).await;
        decide(&[ann], Order::Approve(wanted)).await;
        let di = candidate(&cluster).await;
        change(&[ann, bo], &[ann, cy, &di]).await.unwrap();
        assert_eq!(try_order(&di, Order::Approve(wanted)).await, Ok(()), "B442: it was refused");
    });
}
