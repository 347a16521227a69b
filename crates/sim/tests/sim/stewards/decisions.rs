//! What a majority has decided stays decided, and `second` neither skips nor reverses it.

use shelf_server::steward::{Application, ApplyError, Decision, Progress, Request};
use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn approving_a_newcomer_keeps_a_revocation_that_waits() {
    World::run(1, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let (seized, newcomer) = (&cluster.servers[1], &cluster.servers[9]);
        decide(&[ann], Order::Revoke(seized.id())).await;
        decide(&[ann], Order::Approve(newcomer.member.into())).await;
        second(bo, ann).await;
        let standings = [seized, newcomer].map(|it| standing(&cluster, it));
        assert_eq!(standings, [Standing::Stranger, Standing::Present]);
    });
}

#[test]
fn a_steward_that_was_away_does_not_bring_a_revoked_server_back() {
    World::run(2, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let seized = &cluster.servers[1];
        cy.machine.kill();
        decide(&[ann, bo], Order::Revoke(seized.id())).await;
        decide(&[ann, bo], Order::Approve(cluster.servers[9].member.into())).await;
        assert_eq!(second(ann, cy).await, []);
        let dee = &candidate(&cluster).await;
        change(&[ann, bo], &[ann, cy, dee]).await.unwrap();
        assert_eq!(second(dee, cy).await, []);
        // The absent steward's old vote is none for a new admission.
        decide(&[ann], Order::Admit(seized.member)).await;
        assert_eq!(standing(&cluster, seized), Standing::Stranger);
        second(dee, ann).await;
        assert_eq!(standing(&cluster, seized), Standing::Present);
    });
}

#[test]
fn a_new_steward_seconds_what_was_decided_before_it_came() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (seized, from) = (cluster.servers[1].member, cluster.servers[2].member);
        let to = Member { bandwidth: 2 * from.bandwidth, ..from };
        decide(&[ann], Order::Revoke(seized.id())).await;
        decide(&[ann], Order::Approve(to.into())).await;
        let dee = &candidate(&cluster).await;
        change(&[ann, bo], &[ann, bo, dee]).await.unwrap();
        cy.machine.kill();
        assert_eq!(second(ann, dee).await, []);
        let seconded = second(dee, ann).await;
        let expected = [
            Decision::Revoke(seized),
            Decision::Change { from: from.into(), to: Box::new(to.into()) },
        ];
        assert!(seconded.len() == 2 && expected.iter().all(|it| seconded.contains(it)));
    });
}

#[test]
fn one_wrong_date_hides_no_later_decision() {
    World::run(4, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let from = cluster.servers[9].member;
        let to = Member { bandwidth: 2 * from.bandwidth, ..from };
        sign_with_wrong_date(bo, YEAR_SECONDS).await;
        for (order, decision) in [
            (Order::Approve(from.into()), Decision::Admit(from.into())),
            (
                Order::Approve(to.into()),
                Decision::Change { from: from.into(), to: Box::new(to.into()) },
            ),
            (Order::Revoke(to.id()), Decision::Revoke(to)),
        ] {
            decide(&[ann], order).await;
            assert_eq!(second(ann, bo).await, []);
            assert_eq!(second(bo, ann).await, [decision]);
        }
    });
}

#[test]
fn a_month_of_silence_is_counted_by_most_clocks_even_after_a_wrong_date() {
    World::run(5, async |world| {
        let cluster = founded(&world, 3).await;
        let (ann, gone) = (&cluster.stewards[0], &cluster.servers[1]);
        cluster.servers[9..].iter().for_each(SimServer::kill);
        gone.kill();
        sleep(2 * GRACE).await;
        sign_with_wrong_date(ann, 5 * YEAR_SECONDS).await;
        gone.restart();
        sleep(GRACE).await;
        gone.kill();
        sleep(HOUR + 2 * GRACE).await;
        sign_with_wrong_date(ann, 6 * YEAR_SECONDS).await;
        assert_eq!(votes_against(&cluster, 0, gone).await, [false; 3]);
        for (other, days) in [(2, 2), (3, 31)] {
            cluster.stewards.iter().for_each(|it| it.machine.jump_clock(days * 24 * 3600));
            // Any verdict makes the stewards sign with their new dates.
            cluster.servers[other].kill();
            sleep(2 * GRACE).await;
        }
        assert_eq!(standing(&cluster, gone), Standing::Stranger);
    });
}

#[test]
fn any_majority_drops_a_dead_server_whoever_admitted_it() {
    World::run(6, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let server = &cluster.servers[10];
        cy.machine.kill();
        decide(&[ann, bo], Order::Admit(server.member)).await;
        ann.machine.kill();
        server.kill();
        cy.restart();
        sleep(GRACE + 2 * SPREAD).await;
        assert_eq!(standing(&cluster, server), Standing::Silent);
    });
}

#[test]
fn removing_a_steward_undoes_nothing_that_it_helped_to_decide() {
    let key = Pass::from_seed([1; 32]).key();
    let passes = Order::AcceptPass { key, replace: true };
    for order in [None, Some(Order::FrontPage(Some(b"feed".to_vec()))), Some(passes)] {
        World::run(7, async |world| {
            let cluster = founded(&world, 5).await;
            let all: Vec<_> = cluster.stewards.iter().collect();
            let decided = || {
                let roster = cluster.servers[0].directory().current();
                let passes = [key, cluster.pass.key()].map(|it| roster.pass(&it));
                let front_page = roster.front_page().map(Vec::from);
                (roster.admitted(&cluster.servers[1].id()).copied(), passes, front_page)
            };
            let before = decided();
            all[3..].iter().for_each(|it| it.machine.kill());
            let server = &cluster.servers[1];
            match order {
                Some(order) => decide(&all[..3], order).await,
                None => _ = move_server(&cluster, &all[..3], server, server.member).await,
            }
            let after = decided();
            assert_ne!(after, before);
            change(&all[..3], &all[1..]).await.unwrap();
            all[0].machine.kill();
            assert_eq!(decided(), after);
            all[3..].iter().for_each(|it| it.restart());
            sleep(GRACE).await;
            change(&all[2..], &all[2..]).await.unwrap();
            assert_eq!(decided(), after);
        });
    }
}

#[test]
fn a_server_that_is_revoked_while_cut_off_hears_of_it() {
    World::run(8, async |world| {
        let cluster = founded(&world, 3).await;
        let victim = &cluster.servers[1];
        victim.machine.isolate();
        assert_eq!(cluster.order(Order::Revoke(victim.id())).await, 3);
        sleep(3 * GRACE).await;
        victim.machine.heal();
        sleep(3 * GRACE).await;
        assert_eq!(victim.directory().current().standing(&victim.id()), Standing::Stranger);
    });
}

/// Asks for all that `server` is listed with, but for this many times its bandwidth.
pub(super) async fn apply(
    server: &SimServer,
    to: &SimSteward,
    factor: u64,
) -> Result<Progress, ApplyError> {
    let application = Application {
        request: Request {
            other_address: None,
            web_address: None,
            port: None,
            zone: None,
            serial: factor,
            address: server.member.contact.address,
            capacity: None,
            bandwidth: factor * server.member.bandwidth,
        },
        operator: "heron".into(),
        note: String::new(),
    };
    let peers = Peers::new(server.machine.host(), server.id());
    peers.call(&to.machine.contact(), &application, GRACE).await.unwrap()
}

#[test]
fn a_waiting_change_outlasts_a_plain_application_but_not_a_revocation() {
    World::run(9, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let guard = &cluster.servers[3];
        assert_eq!(apply(guard, ann, 1).await, Ok(Progress::Approved));
        for steward in &cluster.stewards {
            assert_eq!(apply(guard, steward, 2).await, Ok(Progress::Queued(1)));
        }
        assert_eq!(apply(guard, ann, 1).await, Ok(Progress::Queued(1)));
        decide(&[ann], Order::Revoke(guard.id())).await;
        assert_eq!(ann.steward().queue().await, []);
        assert_eq!(apply(guard, ann, 3).await, Err(ApplyError::Revoked));
        decide(&[bo], Order::Revoke(guard.id())).await;
        for steward in &cluster.stewards {
            assert_eq!(steward.steward().queue().await, []);
        }
    });
}

#[test]
fn an_application_that_a_majority_granted_keeps_its_number_until_it_is_approved_or_overruled() {
    World::run(9, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let guards = [&cluster.servers[3], &cluster.servers[6]];
        let numbers =
            async || Vec::from_iter(cy.steward().queue().await.iter().map(|it| it.number));
        let faster = |it: &SimServer, times| {
            Order::Approve(Member { bandwidth: times * it.member.bandwidth, ..it.member }.into())
        };
        for guard in guards {
            apply(guard, cy, 2).await.unwrap();
            decide(&[ann, bo], faster(guard, 2)).await;
            assert_eq!(apply(guard, cy, 2).await, Ok(Progress::Approved));
        }
        assert_eq!((numbers().await, cy.steward().report().await.applications), (vec![1, 2], 0));
        decide(&[cy], faster(guards[0], 2)).await;
        assert_eq!(numbers().await, [2]);
        decide(&[ann, bo], faster(guards[1], 3)).await;
        assert!(numbers().await.is_empty());
    });
}

#[test]
fn a_second_address_is_backed_for_thirty_days() {
    World::run(10, async |world| {
        let cluster = founded(&world, 3).await;
        let (all, member) = (Vec::from_iter(&cluster.stewards), cluster.servers[1].member);
        let mut moved = member;
        moved.contact.address = NOWHERE;
        decide(&all, Order::Approve(moved.into())).await;
        for (days, backed) in [(29, 1), (2, 0)] {
            all.iter().for_each(|it| it.machine.jump_clock(days * 24 * 3600));
            // The month is counted by the dates of signed lists.
            for steward in all.repeat(2) {
                sign_with_wrong_date(steward, 0).await;
            }
            let listed = all[0].directory().table().listing(&member.id()).cloned().unwrap();
            assert_eq!((listed.member, listed.moving_to.iter().count()), (member, backed));
        }
    });
}

#[test]
fn b5345_a_move_that_replaces_another_has_thirty_days_of_its_own() {
    World::run(10, async |world| {
        let cluster = founded(&world, 3).await;
        let (all, mut moved) = (Vec::from_iter(&cluster.stewards), cluster.servers[1].member);
        moved.contact.address = NOWHERE;
        for port in [7001, 7002] {
            moved.contact.address.set_port(port);
            decide(&all, Order::Approve(moved.into())).await;
            all.iter().for_each(|it| it.machine.jump_clock(29 * 24 * 3600));
            for steward in all.repeat(2) {
                sign_with_wrong_date(steward, 0).await;
            }
            let listed = all[0].directory().table().listing(&moved.id()).cloned().unwrap();
            assert_eq!(listed.moving_to, Some(moved.contact.address));
        }
    });
}

#[test]
fn b5344_approving_a_volunteers_change_does_not_undo_the_stewards_own() {
    World::run(11, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let listed = cluster.servers[1].member;
        let merged = Member { operator: cluster.servers[4].member.operator, ..listed };
        decide(&[ann], Order::Admit(merged)).await;
        let faster = Member { bandwidth: 2 * listed.bandwidth, ..listed };
        let refusal = try_order(ann, Order::Approve(faster.into())).await;
        assert_eq!(refusal, Err(OrderError::OwnVoteWaits));
        decide(&[ann], Order::Approve(listed.into())).await;
        second(bo, ann).await;
        assert_eq!(ann.directory().current().member(&listed.id()), Some(&merged));
    });
}

#[test]
fn a_copy_at_the_old_address_does_not_undo_a_move() {
    for approvals in [1, 2, 3] {
        World::run(11, async move |world| {
            let cluster = founded(&world, 3).await;
            let (all, old) = (Vec::from_iter(&cluster.stewards), &cluster.servers[1]);
            let moved = move_server(&cluster, &all[..approvals], old, old.member).await;
            // The second approval may come after the move.
            second(all[1], all[0]).await;
            old.restart();
            sleep(GRACE).await;
            moved.kill();
            sleep(GRACE / 2).await;
            moved.restart();
            sleep(2 * GRACE).await;
            let roster = cluster.servers[0].directory().current();
            assert_eq!(roster.member(&old.id()).unwrap().contact, moved.member.contact);
        });
    }
}

#[test]
fn an_address_that_is_admitted_before_the_move_is_kept_until_it() {
    for admissions in [2, 3] {
        World::run(12, async move |world| {
            let cluster = founded(&world, 3).await;
            let (all, old) = (Vec::from_iter(&cluster.stewards), &cluster.servers[1]);
            let listed = || {
                let roster = cluster.servers[0].directory().current();
                roster.member(&old.id()).map(|it| it.contact)
            };
            let moved = cluster.start_elsewhere(old);
            let member = Member { contact: moved.member.contact, ..old.member };
            moved.kill();
            for steward in &all[..admissions] {
                decide(&[steward], Order::Admit(member)).await;
                sleep(GRACE).await;
            }
            assert_eq!(listed(), Some(old.member.contact));
            old.kill();
            moved.restart();
            sleep(2 * GRACE).await;
            assert_eq!(listed(), Some(member.contact));
        });
    }
}

#[test]
fn an_admitted_address_takes_effect_at_once_if_the_server_answers_at_both() {
    World::run(13, async |world| {
        let cluster = founded(&world, 3).await;
        let (all, old) = (Vec::from_iter(&cluster.stewards), &cluster.servers[1]);
        let other = cluster.start_elsewhere(old);
        let member = Member { contact: other.member.contact, ..old.member };
        decide(&all[..2], Order::Admit(member)).await;
        sleep(2 * GRACE).await;
        assert_eq!(cluster.servers[0].directory().current().member(&old.id()), Some(&member));
    });
}

#[test]
fn one_signer_cannot_undo_a_change_that_the_third_steward_never_saw() {
    World::run(15, async |world| {
        let cluster = founded(&world, 3).await;
        let ([ann, bo, cy], old) = (&cluster.stewards[..], cluster.servers[1].member) else {
            unreachable!()
        };
        let changed = Member { bandwidth: 2 * old.bandwidth, ..old };
        let listed = || cluster.servers[0].directory().current().member(&old.id()).copied();
        cy.machine.kill();
        decide(&[ann, bo], Order::Approve(changed.into())).await;
        assert_eq!(listed(), Some(changed));
        decide(&[ann], Order::Approve(old.into())).await;
        assert_eq!(listed(), Some(changed), "B37: one steward changed a server");
    });
}
