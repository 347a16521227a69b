//! A pass is stopped once enough stewards have stopped it, whichever of them is lost, and not before.

use shelf_net::records::Saved;
use shelf_server::{
    mint::{Ledger, Record},
    steward::StopState,
};
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};

use super::{
    restores::{drawn_by_a_new_home, grant, restore},
    stewards::{candidate, change},
    *,
};

const MINUTE: Duration = Duration::from_secs(60);

async fn stop(by: &SimSteward, pass: &Pass) -> StopState {
    let (steward, pass) = (by.steward(), pass.key());
    by.machine.spawn(async move { steward.desk().stop(pass).await }).await.unwrap().unwrap()
}

async fn has_stopped(steward: &SimSteward, pass: &Pass) -> bool {
    steward.steward().desk().grants(false).contains(&(pass.key(), Grant::Stopped))
}

#[test]
fn a_stop_outlives_the_restore_of_the_stewards_who_made_it() {
    for restored in [1, 2] {
        World::run(3, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let pass = new_pass(&cluster, 4).await;
            for steward in &cluster.stewards[..2] {
                grant(steward, &pass, Grant::Stopped).await;
            }
            if restored == 2 {
                // The third steward takes the stop over meanwhile.
                sleep(MINUTE).await;
            }
            restore(&cluster, &cluster.stewards[..restored], &pass, 4).await;
            for steward in &cluster.stewards {
                assert_eq!(steward.steward().desk().grants(false), [(pass.key(), Grant::Stopped)]);
            }
            assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
        });
    }
}

#[test]
fn one_steward_alone_stops_nothing() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        grant(&cluster.stewards[0], &pass, Grant::Stopped).await;
        sleep(2 * MINUTE).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
    });
}

#[test]
fn a_restore_does_not_put_one_stewards_stop_in_force() {
    World::run(8, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        grant(&cluster.stewards[2], &pass, Grant::Stopped).await;
        sleep(2 * MINUTE).await;
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4);
    });
}

#[test]
fn one_stewards_stop_stays_out_of_force_if_another_was_down_by_then() {
    let drawn = World::run(8, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        cluster.stewards[0].machine.kill();
        grant(&cluster.stewards[2], &pass, Grant::Stopped).await;
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        drawn_by_a_new_home(&cluster, &pass).await
    });
    assert_eq!(drawn, 4, "one steward stopped a pass for good");
}

#[test]
fn stops_add_up_although_their_stewards_never_ran_together() {
    World::run(9, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        for steward in [bo, ann] {
            grant(steward, &pass, Grant::Stopped).await;
            sleep(2 * MINUTE).await;
            steward.machine.kill();
        }
        bo.restart();
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 0);
    });
}

#[test]
fn a_stop_is_confirmed_only_once_a_majority_has_recorded_it() {
    World::run(10, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        [bo, cy].iter().for_each(|it| it.machine.kill());
        assert_eq!(stop(ann, &pass).await, StopState::Unrecorded);
        cy.restart();
        sleep(10 * SECOND).await;
        assert_eq!(stop(ann, &pass).await, StopState::Recorded);
        ann.machine.kill();
        bo.restart();
        sleep(10 * SECOND).await;
        assert_eq!(stop(bo, &pass).await, StopState::InForce);
        assert!(has_stopped(cy, &pass).await);
    });
}

#[test]
fn a_stop_counts_after_its_steward_has_voted_for_its_own_successor() {
    World::run(11, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        cy.machine.kill();
        stop(ann, &pass).await;
        assert_eq!(stop(bo, &pass).await, StopState::InForce);
        let di = candidate(&cluster).await;
        let mut cards = [bo, cy, &di].map(|it| it.machine.contact()).to_vec();
        cards.sort_by_key(|card| card.id);
        for voter in [ann, bo] {
            let order = shelf_server::steward::Order::Stewards(cards.clone());
            voter.steward().order(order).await.unwrap();
        }
        sleep(10 * SECOND).await;
        ann.machine.kill();
        cy.restart();
        sleep(2 * MINUTE).await;
        assert!(has_stopped(cy, &pass).await && has_stopped(&di, &pass).await);
    });
}

#[test]
fn a_steward_and_its_successor_do_not_stop_a_pass_between_them() {
    World::run(12, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        stop(cy, &pass).await;
        let di = candidate(&cluster).await;
        change([ann, bo, &di]).await;
        sleep(2 * MINUTE).await;
        assert_eq!(stop(&di, &pass).await, StopState::Recorded);
        sleep(2 * MINUTE).await;
        assert!(!has_stopped(ann, &pass).await);
    });
}

#[test]
fn a_steward_keeps_the_grants_that_two_restored_ones_changed_the_stewards_without() {
    World::run(19, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let (kept, stopped) = (new_pass(&cluster, 4).await, new_pass(&cluster, 4).await);
        set_grant(&cluster, &stopped, Grant::Stopped).await;
        sleep(MINUTE).await;
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        [ann, bo].iter().for_each(|it| it.restore(&cluster.network));
        sleep(3 * MINUTE).await;
        let di = candidate(&cluster).await;
        let cards = [ann, bo, cy, &di].map(|it| it.machine.contact()).to_vec();
        for voter in [ann, bo] {
            let order = shelf_server::steward::Order::Stewards(cards.clone());
            voter.steward().order(order).await.unwrap();
        }
        sleep(MINUTE).await;
        cy.restart();
        sleep(2 * MINUTE).await;
        assert_eq!(cy.directory().network().stewards.len(), 4);
        // Earlier votes may come back with Cy's, and decide a row again.
        let held = [false, true].map(|waiting| cy.steward().desk().grants(waiting)).concat();
        assert!(held.contains(&(kept.key(), Grant::Tokens(4))));
        assert!(held.contains(&(stopped.key(), Grant::Stopped)));
    });
}

/// Each steward's ledger had this grant under 0.5, if any. The first is lost after the upgrade.
fn grant_after_an_upgrade(grants: [impl Into<Option<Grant>>; 3]) -> Option<Grant> {
    let grants = grants.map(Into::into);
    World::run(14, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = Pass::rationed([1; 32]);
        for (steward, grant) in cluster.stewards.iter().zip(grants) {
            let mut ledger = Saved::<Ledger>::open(steward.ledger.clone()).unwrap();
            let records = Vec::from_iter(grant.map(|it| Record::Grant(pass.key(), it)));
            ledger.add(&steward.machine.host(), records).await.unwrap();
            steward.machine.kill();
            steward.journal.lock().clear();
        }
        for steward in &cluster.stewards {
            steward.restart();
            sleep(MINUTE).await;
        }
        let in_force = || cluster.stewards[0].steward().desk().grant(&pass.key());
        let carried = in_force()?;
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        assert_eq!(in_force(), Some(carried));
        Some(carried)
    })
}

/// The second case is B219.
#[test]
fn what_a_majority_had_granted_or_stopped_carries_over() {
    let (stop, four) = (Grant::Stopped, Grant::Tokens(4));
    assert_eq!(grant_after_an_upgrade([stop, stop, four]), Some(stop));
    assert_eq!(grant_after_an_upgrade([four, stop, four]), Some(four));
}

/// Under 0.5 a pass had the highest allowance that a majority granted, as during a raise.
#[test]
fn a_pass_carries_over_although_its_stewards_granted_different_allowances() {
    let [four, six, eight] = [4, 6, 8].map(|it| Some(Grant::Tokens(it)));
    assert_eq!(grant_after_an_upgrade([eight, four, None]), four);
    assert_eq!(grant_after_an_upgrade([eight, four, six]), six);
    assert_eq!(grant_after_an_upgrade([Some(Grant::Stopped), eight, four]), four);
    assert_eq!(grant_after_an_upgrade([None, eight, None]), None);
}

#[test]
fn one_stewards_stop_does_not_outlast_a_time_with_two_stewards() {
    let is_stopped = World::run(14, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        assert_eq!(stop(ann, &pass).await, StopState::Recorded);
        let mut cards = [ann, bo].map(|it| it.machine.contact()).to_vec();
        cards.sort_by_key(|card| card.id);
        for voter in [ann, bo] {
            let order = shelf_server::steward::Order::Stewards(cards.clone());
            voter.steward().order(order).await.unwrap();
        }
        sleep(2 * MINUTE).await;
        let dee = &candidate(&cluster).await;
        change([ann, bo, dee]).await;
        sleep(2 * MINUTE).await;
        assert_eq!(bo.directory().network().stewards.len(), 3);
        has_stopped(bo, &pass).await
    });
    assert!(!is_stopped, "one steward stopped a pass for good");
}

/// Has the only steward add a second.
async fn add_second(cluster: &Cluster) -> SimSteward {
    let (ann, bo) = (&cluster.stewards[0], candidate(cluster).await);
    let cards = [ann, &bo].map(|it| it.machine.contact()).to_vec();
    ann.steward().order(shelf_server::steward::Order::Stewards(cards)).await.unwrap();
    sleep(2 * MINUTE).await;
    assert_eq!(bo.directory().network().stewards.len(), 2);
    bo
}

#[test]
fn a_sole_founders_stop_is_final_only_if_it_was_made_before_the_second_steward_came() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let ann = &cluster.stewards[0];
        let (early, late) = (new_pass(&cluster, 4).await, new_pass(&cluster, 4).await);
        assert_eq!(stop(ann, &early).await, StopState::InForce);
        let bo = &add_second(&cluster).await;
        grant(bo, &late, Grant::Tokens(4)).await;
        assert_eq!(stop(ann, &late).await, StopState::Recorded);
        bo.restart();
        sleep(3 * MINUTE).await;
        assert!(has_stopped(bo, &early).await);
        assert!(!has_stopped(bo, &late).await, "one of two stopped a pass for good");
        assert_eq!(ann.steward().desk().grants(true), [(late.key(), Grant::Stopped)]);
        assert_eq!(stop(bo, &late).await, StopState::InForce);
    });
}

#[test]
fn a_sole_founders_stop_is_not_made_final_by_a_restore_of_the_second_steward() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let pass = new_pass(&cluster, 4).await;
        let bo = &add_second(&cluster).await;
        stop(&cluster.stewards[0], &pass).await;
        assert!(!has_stopped(bo, &pass).await);
        bo.restore(&cluster.network);
        sleep(2 * MINUTE).await;
        grant(bo, &pass, Grant::Tokens(4)).await;
        sleep(2 * MINUTE).await;
        assert!(!has_stopped(bo, &pass).await, "B245: one of two stopped a pass for good");
    });
}

#[test]
fn a_stopped_pass_keeps_tokens_from_version_0_4_through_restores() {
    World::run(17, async |world| {
        let cluster = super::restores::start_with_random_keys(&world).await;
        let pass = new_pass(&cluster, 4).await;
        let wallet = Home::new(&cluster, &pass).await.stop();
        set_grant(&cluster, &pass, Grant::Stopped).await;
        for steward in cluster.stewards[..2].chunks(1) {
            restore(&cluster, steward, &pass, 4).await;
        }
        let home = Home::launch(&cluster, &pass, Lane::Desk, wallet);
        sleep(3 * MINUTE).await;
        assert_eq!(home.unspent(), 4);
    });
}

#[test]
fn removing_a_steward_does_not_carry_out_one_stewards_stop() {
    World::run(18, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, 4).await;
        stop(&cluster.stewards[0], &pass).await;
        let mut cards = Vec::from_iter(cluster.stewards[..2].iter().map(|it| it.machine.contact()));
        cards.sort_by_key(|card| card.id);
        for voter in &cluster.stewards[..2] {
            // A refusal would do too.
            let _ =
                voter.steward().order(shelf_server::steward::Order::Stewards(cards.clone())).await;
        }
        sleep(2 * MINUTE).await;
        assert_eq!(drawn_by_a_new_home(&cluster, &pass).await, 4, "B358: one steward stopped it");
    });
}

#[test]
fn nor_is_a_sole_founders_stop_when_the_second_steward_is_replaced() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let (ann, pass) = (&cluster.stewards[0], new_pass(&cluster, 4).await);
        let bo = &add_second(&cluster).await;
        stop(ann, &pass).await;
        let cy = &candidate(&cluster).await;
        let cards = [ann, cy].map(|it| it.machine.contact()).to_vec();
        for voter in [ann, bo] {
            let order = shelf_server::steward::Order::Stewards(cards.clone());
            voter.steward().order(order).await.unwrap();
        }
        sleep(3 * MINUTE).await;
        assert!(!has_stopped(cy, &pass).await, "B245: one of two stopped a pass for good");
    });
}
