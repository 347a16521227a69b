//! A pass is stopped once enough stewards have stopped it, whichever of them is lost, and not before.

use shelf_net::{
    identity::ServerId,
    records::Saved,
    rpc::{Call, Peers},
};
use shelf_server::mint::{Ledger, Record, StopState};
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};

use super::{
    restores::{drawn_by_a_new_home, grant, restore},
    stewards::{candidate, change},
    *,
};

const MINUTE: Duration = Duration::from_secs(60);

async fn stop(by: &SimSteward, pass: &Pass) -> StopState {
    let (steward, pass) = (by.steward(), pass.key());
    by.machine.spawn(async move { steward.mint().stop(pass).await }).await.unwrap().unwrap()
}

async fn has_stopped(steward: &SimSteward, pass: &Pass) -> bool {
    steward.steward().mint().grants().await.contains(&(pass.key(), Grant::Stopped))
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
                assert_eq!(steward.steward().mint().grants().await, [(pass.key(), Grant::Stopped)]);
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
        let di = candidate(&cluster, &pass, 4).await;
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
        let di = candidate(&cluster, &pass, 4).await;
        change([ann, bo, &di]).await;
        sleep(2 * MINUTE).await;
        assert_eq!(stop(&di, &pass).await, StopState::Recorded);
        sleep(2 * MINUTE).await;
        assert!(!has_stopped(ann, &pass).await);
    });
}

#[test]
fn a_steward_cannot_make_up_anothers_stop() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Share(Vec<(shelf_format::PassKey, ServerId, shelf_format::signing::Signature)>);
    impl Call for Share {
        const KIND: u8 = 93;
        type Reply = Option<Self>;
    }
    World::run(13, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        stop(ann, &pass).await;
        let peers = Peers::new(ann.machine.host(), ann.machine.contact().id);
        let to = cy.machine.contact();
        let message = shelf_net::wire::encode(&(cluster.network.network.id, pass.key()));
        let signature = ann.identity.sign("lanternshelf 5 stop", &message);
        let forged = [bo, cy].map(|it| (pass.key(), it.machine.contact().id, signature));
        let kept = peers.call(&to, &Share(forged.to_vec()), MINUTE).await.unwrap().unwrap();
        assert_eq!(kept.0, [(pass.key(), ann.machine.contact().id, signature)]);
        assert!(!has_stopped(cy, &pass).await);
    });
}

/// Bo has stopped a pass under 0.4, and Ann has this grant for it. Ann is lost before or after the
/// upgrade. Says whether the pass ends up stopped.
fn is_stopped_after_an_upgrade(anns: Grant, is_lost_before: bool) -> bool {
    World::run(14, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = Pass::rationed([1; 32]);
        let grants = [anns, Grant::Stopped, Grant::Tokens(4)];
        for (index, steward) in cluster.stewards.iter().enumerate() {
            let mut ledger = Saved::<Ledger>::open(steward.ledger.clone()).unwrap();
            let record = Record::Grant(pass.key(), grants[index]);
            ledger.add(&steward.machine.host(), vec![record]).await.unwrap();
        }
        cluster.stewards[0].restart();
        sleep(MINUTE).await;
        if is_lost_before {
            cluster.stewards[0].machine.kill();
        }
        cluster.stewards[1..].iter().for_each(SimSteward::restart);
        sleep(3 * MINUTE).await;
        restore(&cluster, &cluster.stewards[..1], &pass, 4).await;
        has_stopped(&cluster.stewards[2], &pass).await
    })
}

#[test]
fn a_stop_from_version_0_4_is_taken_over_unless_all_have_compared_since() {
    assert!(is_stopped_after_an_upgrade(Grant::Stopped, true));
    assert!(!is_stopped_after_an_upgrade(Grant::Tokens(4), false));
}

/// Only Ann's lost disk tells this from a stop that two had made.
#[test]
#[should_panic(expected = "B219:")]
fn known_bug_b219_one_stewards_stop_from_version_0_4_is_not_made_final_by_a_restore() {
    let is_stopped = is_stopped_after_an_upgrade(Grant::Tokens(4), true);
    assert!(!is_stopped, "B219: one steward stopped a pass for good");
}

/// Version 0.4 lists its grants as they are, with no mark for a stop that is not in force.
#[test]
#[should_panic(expected = "B219:")]
fn known_bug_b219_one_stewards_stop_is_not_made_final_by_its_list_from_version_0_4() {
    World::run(16, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        let pass = new_pass(&cluster, 4).await;
        stop(bo, &pass).await;
        sleep(2 * MINUTE).await;
        assert!(!has_stopped(cy, &pass).await);
        for (_, listed) in bo.steward().mint().grants().await {
            grant(ann, &pass, listed).await;
        }
        sleep(2 * MINUTE).await;
        assert!(!has_stopped(cy, &pass).await, "B219: one steward stopped a pass for good");
    });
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
        let dee = &candidate(&cluster, &pass, 4).await;
        change([ann, bo, dee]).await;
        sleep(2 * MINUTE).await;
        assert_eq!(bo.directory().network().stewards.len(), 3);
        has_stopped(bo, &pass).await
    });
    assert!(!is_stopped, "one steward stopped a pass for good");
}

/// Has the only steward add a second.
async fn add_second(cluster: &Cluster, pass: &Pass) -> SimSteward {
    let (ann, bo) = (&cluster.stewards[0], candidate(cluster, pass, 4).await);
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
        let bo = &add_second(&cluster, &early).await;
        grant(bo, &late, Grant::Tokens(4)).await;
        assert_eq!(stop(ann, &late).await, StopState::Recorded);
        bo.restart();
        sleep(3 * MINUTE).await;
        assert!(has_stopped(bo, &early).await);
        assert!(!has_stopped(bo, &late).await, "one of two stopped a pass for good");
        assert_eq!(ann.steward().mint().lone_stops().await, [(late.key(), Some(4))]);
        assert_eq!(stop(bo, &late).await, StopState::InForce);
    });
}

/// A stop has no date, and the founder was once a majority.
#[test]
#[should_panic(expected = "B245:")]
fn known_bug_b245_a_sole_founders_stop_is_not_made_final_by_a_restore_of_the_second_steward() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let pass = new_pass(&cluster, 4).await;
        let bo = &add_second(&cluster, &pass).await;
        stop(&cluster.stewards[0], &pass).await;
        assert!(!has_stopped(bo, &pass).await);
        restore(&cluster, std::slice::from_ref(bo), &pass, 4).await;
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
#[should_panic(expected = "B358:")]
fn known_bug_b358_removing_a_steward_does_not_carry_out_one_stewards_stop() {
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
#[should_panic(expected = "B245:")]
fn known_bug_b245_nor_is_a_sole_founders_stop_when_the_second_steward_is_replaced() {
    World::run(15, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { stewards: 1, ..ClusterSpec::default() });
        let (ann, pass) = (&cluster.stewards[0], new_pass(&cluster, 4).await);
        let bo = &add_second(&cluster, &pass).await;
        stop(ann, &pass).await;
        let cy = &candidate(&cluster, &pass, 4).await;
        let cards = [ann, cy].map(|it| it.machine.contact()).to_vec();
        for voter in [ann, bo] {
            let order = shelf_server::steward::Order::Stewards(cards.clone());
            voter.steward().order(order).await.unwrap();
        }
        sleep(3 * MINUTE).await;
        assert!(!has_stopped(cy, &pass).await, "B245: one of two stopped a pass for good");
    });
}
