//! The roster follows the fleet: who is dropped, when, and who never is.

mod council;
mod decisions;
mod front_page;
mod leavers;
mod model;
mod restores;
mod revocations;
mod scale;
mod snapshots;
mod standings;
mod withdrawals;

use std::time::Duration;

use shelf_format::Pass;
use shelf_net::{
    roster::{Member, PassState, Standing},
    rpc::Peers,
};
use shelf_server::steward::{Distrust, Order, OrderError, Orders};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimServer};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(20);
/// Leaves repair most of the 15 s in which a small network must heal.
const DROP_DELAY_MAX: Duration = Duration::from_secs(3);

async fn settled(world: &World, servers: usize) -> Cluster {
    let plan =
        ClusterSpec { servers, grace: GRACE, slots: 32, seed_stripes: 0, ..ClusterSpec::default() };
    let cluster = Cluster::start(world, plan);
    sleep(2 * SECOND).await;
    cluster
}

fn assert_roster_size(observers: &[SimServer], size: usize) {
    for observer in observers {
        assert_eq!(observer.directory().current().len(), size);
    }
}

fn assert_never_changed(cluster: &Cluster) {
    for steward in &cluster.stewards {
        assert_eq!(steward.directory().generation(), 0);
        assert_eq!(steward.directory().current().len(), cluster.servers.len());
    }
}

async fn order(cluster: &Cluster, stewards: &[usize], order: Order) {
    for &steward in stewards {
        cluster.stewards[steward].steward().order(order.clone()).await.unwrap();
        sleep(SECOND).await;
    }
}

#[test]
fn dead_frozen_and_cut_servers_leave_after_the_grace_period_and_are_taken_back() {
    World::run(1, async |world| {
        let cluster = settled(&world, 12).await;
        let (victims, rest) = cluster.servers.split_at(3);
        victims[0].kill();
        victims[1].machine.pause();
        victims[2].machine.isolate();
        sleep(GRACE - SECOND / 10).await;
        assert_roster_size(rest, 12);
        sleep(DROP_DELAY_MAX).await;
        assert_roster_size(rest, 9);
        victims[0].restart();
        victims[1].machine.resume();
        victims[2].machine.heal();
        sleep(GRACE).await;
        assert_roster_size(&cluster.servers, 12);
    });
}

#[test]
fn a_month_of_silence_revokes_a_server_but_a_wrong_date_does_not() {
    const HOUR: Duration = Duration::from_secs(3600);
    const DAY_SECONDS: i64 = 24 * 3600;
    World::run(1, async |world| {
        let cluster = settled(&world, 12).await;
        let [gone, absent, late, observer, ..] = &cluster.servers[..] else { unreachable!() };
        let standing = |it: &SimServer| observer.directory().current().standing(&it.id());
        let pass_days = |days| {
            cluster.stewards.iter().for_each(|it| it.machine.jump_clock(days * DAY_SECONDS));
        };
        gone.kill();
        sleep(2 * GRACE).await;
        pass_days(2);
        absent.kill();
        sleep(HOUR).await;
        late.kill();
        sleep(2 * GRACE).await;
        pass_days(29);
        // Any verdict makes the stewards look, as does the hourly renewal.
        late.restart();
        sleep(GRACE).await;
        assert_eq!([gone, absent].map(standing), [Standing::Stranger, Standing::Silent]);
        late.kill();
        sleep(2 * GRACE).await;
        pass_days(365);
        absent.restart();
        sleep(GRACE).await;
        assert_eq!([absent, late].map(standing), [Standing::Present, Standing::Silent]);
    });
}

#[test]
fn short_absences_change_nothing() {
    World::run(2, async |world| {
        let cluster = settled(&world, 12).await;
        for _ in 0..3 {
            cluster.servers[0].kill();
            sleep(GRACE - SECOND).await;
            cluster.servers[0].restart();
            sleep(2 * SECOND).await;
        }
        assert_never_changed(&cluster);
    });
}

#[test]
fn losses_in_a_row_are_each_dropped_with_a_steward_down() {
    World::run(3, async |world| {
        let cluster = settled(&world, 30).await;
        cluster.stewards[0].machine.power_off();
        for lost in [3, 6, 9, 12] {
            cluster.servers[lost - 3..lost].iter().for_each(SimServer::lose_power);
            sleep(GRACE + DROP_DELAY_MAX).await;
            assert_roster_size(&cluster.servers[lost..], 30 - lost);
        }
    });
}

#[test]
fn nobody_is_dropped_while_over_a_quarter_is_missing() {
    World::run(4, async |world| {
        let cluster = settled(&world, 30).await;
        let victims = cluster.crash_fraction(0.3);
        sleep(3 * GRACE).await;
        assert_eq!(
            cluster.stewards[0].steward().report().await.distrust,
            Some(Distrust::ManyMissing)
        );
        for victim in victims {
            victim.restart();
            sleep(GRACE / 2).await;
        }
        assert_never_changed(&cluster);
    });
}

#[test]
fn stewards_that_were_frozen_or_cut_off_drop_nobody() {
    World::run(5, async |world| {
        let cluster = settled(&world, 12).await;
        cluster.servers[0].machine.pause();
        sleep(2 * SECOND).await;
        cluster.stewards[0].machine.isolate();
        cluster.stewards[1..].iter().for_each(|steward| steward.machine.pause());
        sleep(3 * GRACE).await;
        cluster.stewards[0].machine.heal();
        cluster.stewards[1..].iter().for_each(|steward| steward.machine.resume());
        sleep(3 * SECOND).await;
        cluster.servers[0].machine.resume();
        sleep(2 * GRACE).await;
        assert_never_changed(&cluster);
        assert_eq!(cluster.servers[1].directory().revision(), 0);
    });
}

#[test]
fn a_slow_start_of_the_whole_network_drops_nobody() {
    World::run(6, async |world| {
        let cluster = settled(&world, 24).await;
        cluster.servers.iter().for_each(SimServer::kill);
        cluster.stewards.iter().for_each(|steward| steward.restart());
        for server in &cluster.servers {
            sleep(GRACE / 3).await;
            server.restart();
        }
        sleep(2 * GRACE).await;
        assert_never_changed(&cluster);
    });
}

#[test]
fn lists_reach_a_returning_server_with_every_steward_down() {
    World::run(7, async |world| {
        let cluster = settled(&world, 30).await;
        let (informed, absent) = cluster.servers.split_at(2);
        absent.iter().for_each(SimServer::kill);
        order(&cluster, &[0, 1], Order::Revoke(absent[0].id())).await;
        assert_roster_size(informed, 29);
        cluster.stewards.iter().for_each(|steward| steward.machine.kill());
        absent[1..].iter().for_each(SimServer::restart);
        sleep(3 * GRACE).await;
        assert_roster_size(&absent[1..], 29);
    });
}

#[test]
fn a_steward_with_an_old_or_empty_disk_catches_up_before_it_signs() {
    for keeps_snapshot in [true, false] {
        World::run(8, async |world| {
            let cluster = settled(&world, 12).await;
            let (steward, revoked) = (&cluster.stewards[0], cluster.servers[0].id());
            let old = steward.backup();
            order(&cluster, &[0], Order::Revoke(revoked)).await;
            steward.machine.isolate();
            match keeps_snapshot {
                true => steward.roll_back(old),
                false => steward.restore(&council::first_backup(&cluster)),
            }
            sleep(2 * GRACE).await;
            let pass = Pass::from_seed([9; 32]).key();
            let accept = Order::AcceptPass { key: pass, replace: true };
            assert_eq!(steward.steward().order(accept.clone()).await, Err(OrderError::CatchingUp));

            steward.machine.heal();
            sleep(GRACE).await;
            order(&cluster, &[0, 1], accept).await;
            order(&cluster, &[1], Order::Revoke(revoked)).await;
            let roster = cluster.servers[1].directory().current();
            assert_eq!((roster.len(), roster.standing(&revoked)), (11, Standing::Stranger));
            assert_eq!(roster.pass(&pass), PassState::Current);
            assert_eq!(roster.pass(&cluster.pass.key()), PassState::Retired);
        });
    }
}

#[test]
fn stewards_that_drew_different_salts_agree_when_the_order_is_repeated() {
    World::run(9, async |world| {
        let cluster = settled(&world, 12).await;
        let member = cluster.servers[0].member;
        order(&cluster, &[0, 1, 2], Order::Revoke(member.id())).await;
        for (salt, steward) in (0..).zip(&cluster.stewards) {
            steward.machine.isolate();
            let order = Order::Admit(Member { salt: [salt; 8], ..member });
            steward.steward().order(order).await.unwrap();
        }
        world.heal();
        sleep(GRACE).await;
        assert_roster_size(&cluster.servers[1..], 11);
        order(&cluster, &[2], Order::Admit(member)).await;
        assert_roster_size(&cluster.servers, 12);
    });
}

#[test]
fn a_server_cannot_give_a_steward_orders() {
    World::run(10, async |world| {
        let cluster = settled(&world, 12).await;
        let (server, steward) = (&cluster.servers[0], cluster.stewards[0].machine.contact());
        let peers = Peers::new(server.machine.host(), server.id());
        let orders = Orders(vec![Order::Revoke(cluster.servers[1].id())]);
        let reply = peers.call(&steward, &orders, GRACE).await;
        assert_eq!(reply, Ok(Err(OrderError::NotOwner)));
    });
}
