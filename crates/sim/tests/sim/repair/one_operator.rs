//! A stripe whose last copies are all with one operator looks like one that it has invented.

use shelf_format::BLOCK_BYTES;
use shelf_server::steward::Order;

use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Leaves all of a saved stripe on one holder, and nowhere else. Returns the other holders.
pub fn leave_with_one(cluster: &Cluster) -> Vec<&SimServer> {
    let (stripe, mut others) = (cluster.seed_stripes[0], all_holders(cluster));
    let keeper = others.remove(0);
    for address in blocks(cluster).filter(|it| it.stripe == stripe) {
        let block = holders(cluster, &address)[0].store().get(&address).unwrap().unwrap();
        keeper.store().put(&[block]).unwrap();
        others.iter().for_each(|it| it.store().remove(&address).unwrap());
    }
    others
}

async fn revoke(cluster: &Cluster, lost: &[&SimServer]) {
    for server in lost {
        server.kill();
        assert_eq!(cluster.order(Order::Revoke(server.id())).await, 3);
    }
}

#[test]
fn it_is_repaired_whether_or_not_others_have_lost_holders() {
    for (servers, lost, is_revoked) in
        [(12, 0, false), (12, 1, false), (12, 2, true), (45, 2, false)]
    {
        World::run(1, async |world| {
            let cluster = settled(&world, ClusterSpec { servers, ..Default::default() }).await;
            let others = leave_with_one(&cluster);
            all_holders(&cluster)[0].restart();
            others[..lost].iter().for_each(|it| it.kill());
            revoke(&cluster, if is_revoked { &others[..lost] } else { &[] }).await;
            heals_within(&cluster, P4).await;
        });
    }
}

/// B365.
#[test]
fn holders_that_restart_while_they_are_refilled_from_it_get_every_block() {
    World::run(4, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (keeper, others) = (all_holders(&cluster)[0], &all_holders(&cluster)[1..]);
        for address in blocks(&cluster) {
            let block = holders(&cluster, &address)[0].store().get(&address).unwrap().unwrap();
            keeper.store().put(&[block]).unwrap();
        }
        keeper.limits.lock().repair_rate = Some(BLOCK_BYTES as u64);
        keeper.restart();
        others.iter().for_each(|it| it.wipe());
        for _ in 0..3 {
            others.iter().for_each(|it| it.restart());
            sleep(PROMPT).await;
            assert!(
                others.iter().any(|it| !it.store().is_empty()) && short_of_copies(&cluster) > 0
            );
        }
        heals_within(&cluster, P4).await;
        assert_eq!(cluster.metric("repair_budget_refus"), 0.0);
    });
}

#[test]
fn its_lost_columns_are_decoded_once_the_rest_have_spread() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        leave_with_one(&cluster);
        let lost = Vec::from_iter(addresses(cluster.seed_stripes[0]).step_by(3));
        all_holders(&cluster)[0].store().remove_all(&lost).unwrap();
        all_holders(&cluster).iter().for_each(|it| it.restart());
        heals_within(&cluster, P4).await;
    });
}

#[test]
fn holders_with_new_disks_take_it_although_nobody_has_left_the_roster() {
    World::run(3, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        sleep(HOUR + PROMPT).await;
        for server in &leave_with_one(&cluster)[..2] {
            server.wipe();
            server.restart();
        }
        heals_within(&cluster, P4).await;
    });
}

/// Two holders were lost too long ago to count. Returns how many blocks stay short.
fn short_after_old_losses(has_newcomer: bool) -> usize {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec { newcomers: 3, ..Default::default() }).await;
        let all = all_holders(&cluster);
        let (old, newcomer) = (&all[..8], all[8]);
        revoke(&cluster, &old[6..]).await;
        sleep(HOUR + PROMPT).await;
        leave_with_one(&cluster);
        if has_newcomer {
            assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
        } else {
            old[0].restart();
        }
        sleep(P4 / 3).await;
        short_of_copies(&cluster)
    })
}

#[test]
fn a_new_holder_takes_it_although_the_losses_were_before_its_time() {
    assert_eq!(short_after_old_losses(true), 0);
}

#[test]
fn so_does_an_old_one() {
    assert_eq!(short_after_old_losses(false), 0);
}
