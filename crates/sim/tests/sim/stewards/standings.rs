//! When servers are new, settled and away (B3011), whatever happens to the stewards meanwhile.

use std::sync::Arc;

use futures::future::join_all;
use shelf_net::{roster::Roster, safety::FleetSize};

use super::{council::*, *};

/// Long enough for a replaced server to be dropped, and then to go away.
const REPLACING: Duration = GRACE.saturating_mul(9);
/// Long enough for the stewards to see that blocks have spread.
const SETTLING: Duration = GRACE.saturating_mul(6);

async fn start(world: &World, servers: usize, newcomers: usize, seed_stripes: usize) -> Cluster {
    let plan = ClusterSpec { servers, newcomers, seed_stripes, grace: GRACE, ..Default::default() };
    let cluster = Cluster::start(world, plan);
    sleep(2 * SECOND).await;
    cluster
}

fn roster(cluster: &Cluster) -> Arc<Roster> {
    cluster.servers[0].directory().current()
}

async fn admit(cluster: &Cluster, servers: &[SimServer]) {
    let orders = servers.iter().map(|it| cluster.order(Order::Admit(it.member)));
    assert!(join_all(orders).await.iter().all(|stewards| *stewards == 3));
    sleep(SPREAD).await;
}

fn count(cluster: &Cluster, is_so: fn(&Roster, &shelf_net::identity::ServerId) -> bool) -> usize {
    let roster = roster(cluster);
    cluster.servers.iter().filter(|it| is_so(&roster, &it.id())).count()
}

/// Restarts all stewards, restores each in turn, and gives all a wrong date in both directions.
async fn trouble_the_stewards(cluster: &Cluster, mut check: impl FnMut()) {
    let mut watch = async || {
        for _ in 0..40 {
            sleep(GRACE / 10).await;
            check();
        }
    };
    cluster.stewards.iter().for_each(|it| it.restart());
    watch().await;
    for steward in &cluster.stewards {
        steward.restore(&first_backup(cluster));
        watch().await;
    }
    for seconds in [YEAR_SECONDS, -2 * YEAR_SECONDS, YEAR_SECONDS] {
        cluster.stewards.iter().for_each(|it| it.machine.jump_clock(seconds));
        watch().await;
    }
}

#[test]
fn b3011_servers_that_have_been_replaced_stop_counting_and_come_back_as_new() {
    World::run(1, async |world| {
        let cluster = start(&world, 21, 9, 2).await;
        for turn in 0..3 {
            admit(&cluster, &cluster.servers[21 + 3 * turn..][..3]).await;
            cluster.servers[3 + 3 * turn..][..3].iter().for_each(SimServer::kill);
            sleep(2 * GRACE).await;
        }
        sleep(REPLACING).await;
        // At most 24 ever ran together.
        assert_eq!(FleetSize::of(&roster(&cluster)), FleetSize(24), "B3011");
        trouble_the_stewards(&cluster, || assert_eq!(count(&cluster, Roster::is_away), 6)).await;

        let before = roster(&cluster);
        let back = cluster.servers.iter().find(|it| before.is_away(&it.id())).unwrap();
        back.restart();
        sleep(GRACE).await;
        let after = roster(&cluster);
        assert!(after.member(&back.id()).is_some() && after.is_new(&back.id()));
        assert!(after.is_growing());
    });
}

#[test]
fn b3261_so_do_those_of_a_zone_that_was_too_large_to_drop_at_once() {
    World::run(5, async |world| {
        let cluster = start(&world, 27, 9, 0).await;
        cluster.servers[18..27].iter().for_each(SimServer::kill);
        sleep(2 * GRACE).await;
        assert_eq!(roster(&cluster).len(), 27);
        admit(&cluster, &cluster.servers[27..]).await;
        sleep(2 * REPLACING).await;
        assert_eq!(count(&cluster, Roster::is_away), 9);
    });
}

#[test]
fn b2004_servers_in_an_outage_count_for_three_days_of_the_stewards_own_time() {
    World::run(2, async |world| {
        let grace = 2 * SECOND;
        let plan = ClusterSpec { servers: 12, seed_stripes: 0, grace, ..Default::default() };
        let cluster = Cluster::start(&world, plan);
        sleep(2 * SECOND).await;
        cluster.servers[9..].iter().for_each(SimServer::kill);
        trouble_the_stewards(&cluster, || assert_eq!(count(&cluster, Roster::is_away), 0)).await;
        // The second steward to be restored has been running for 200 grace periods.
        sleep(650 * grace).await;
        assert_eq!(FleetSize::of(&roster(&cluster)), FleetSize(12));
        sleep(50 * grace).await;
        assert_eq!(FleetSize::of(&roster(&cluster)), FleetSize(9));
    });
}

#[test]
fn newcomers_settle_together_and_only_once_blocks_have_spread() {
    World::run(3, async |world| {
        let cluster = start(&world, 12, 18, 6).await;
        let founders = roster(&cluster);
        for founder in &cluster.servers[..12] {
            founder.limits.lock().repair_rate = Some(1);
            founder.restart();
        }
        admit(&cluster, &cluster.servers[12..]).await;
        let check = || {
            assert_eq!(count(&cluster, Roster::is_new), 18);
            assert!(roster(&cluster).settled_ring() == founders.ring());
        };
        trouble_the_stewards(&cluster, check).await;

        for founder in &cluster.servers[..12] {
            founder.limits.lock().repair_rate = None;
            founder.restart();
        }
        for _ in 0..600 {
            sleep(SECOND).await;
            assert!([0, 18].contains(&count(&cluster, Roster::is_new)));
        }
        trouble_the_stewards(&cluster, || assert!(!roster(&cluster).is_growing())).await;
    });
}

#[test]
fn newcomers_do_not_settle_because_the_founders_have_died() {
    World::run(4, async |world| {
        let cluster = start(&world, 12, 30, 0).await;
        admit(&cluster, &cluster.servers[12..]).await;
        let holders = cluster.servers[..12].iter().filter(|it| it.member.house.index() > 0);
        holders.take(6).for_each(SimServer::kill);
        sleep(REPLACING + SETTLING).await;
        assert_eq!(count(&cluster, Roster::is_new), 30);
    });
}

#[test]
fn a_steward_that_missed_an_admission_calls_the_server_new_too() {
    World::run(5, async |world| {
        let cluster = start(&world, 12, 1, 0).await;
        let newcomer = &cluster.servers[12];
        cluster.stewards[2].machine.kill();
        order(&cluster, &[0, 1], Order::Admit(newcomer.member)).await;
        cluster.stewards[2].restart();
        sleep(GRACE).await;
        let list = cluster.servers[0].directory().list_of(&id(&cluster.stewards[2])).unwrap();
        assert!(list.silent.contains(&shelf_net::roster::Tag::of_new(&newcomer.id())));
        sleep(SETTLING).await;
        assert_eq!(count(&cluster, Roster::is_new), 0);
    });
}
