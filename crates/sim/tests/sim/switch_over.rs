//! Stewards switch a network over once its servers are upgraded, and keep older ones out after.

use std::{sync::Arc, time::Duration};

use shelf_net::{
    roster::{Roster, Standing},
    rpc::Call,
};
use shelf_server::{
    steward::{Order, OrderError},
    version::AskVersion,
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimServer};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(5);

/// Version 0.3 gossips like this one, and does not know the call for its version.
fn restart_old(server: &SimServer) {
    server.restart_answering(|_, router| router.filter(|_, kind| kind != AskVersion::KIND));
}

fn old_network(world: &World, servers: usize) -> Cluster {
    let plan =
        ClusterSpec { servers, grace: GRACE, slots: 32, seed_stripes: 0, ..ClusterSpec::default() };
    let cluster = Cluster::start(world, ClusterSpec { switched_over: false, ..plan });
    cluster.servers.iter().for_each(restart_old);
    cluster
}

fn has_as_upgraded(roster: &Roster, server: &SimServer) -> bool {
    roster.is_switched_over() && roster.member(&server.id()).is_some()
}

fn roster(cluster: &Cluster) -> Arc<Roster> {
    cluster.servers[29].directory().current()
}

#[test]
fn a_network_switches_over_when_its_last_server_is_upgraded_and_a_late_old_one_stays_out() {
    World::run(1, async |world| {
        let cluster = old_network(&world, 30);
        let (late, rest) = cluster.servers.split_first().unwrap();
        late.kill();
        // A steward that is down or not upgraded holds nothing up.
        cluster.stewards[0].machine.kill();
        for server in rest {
            sleep(SECOND).await;
            assert!(roster(&cluster).require_switched_over().is_err());
            assert!(!has_as_upgraded(&roster(&cluster), &rest[0]));
            server.restart();
        }
        sleep(3 * SECOND).await;
        assert!(rest.iter().all(|it| has_as_upgraded(&it.directory().current(), &rest[0])));

        restart_old(late);
        cluster.stewards.iter().for_each(|it| it.restart());
        for _ in 0..200 {
            sleep(SECOND / 10).await;
            assert_eq!(roster(&cluster).len(), 29);
        }
        assert!(cluster.stewards[0].directory().lists().iter().all(|it| it.is_switched_over()));
        late.restart();
        sleep(GRACE).await;
        assert!(has_as_upgraded(&roster(&cluster), late));
        restart_old(late);
        sleep(3 * SECOND).await;
        assert_eq!(roster(&cluster).standing(&late.id()), Standing::Silent);
    });
}

#[test]
fn a_change_of_stewards_is_refused_for_as_long_as_it_would_switch_the_network_back() {
    World::run(1, async |world| {
        let cluster = old_network(&world, 30);
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        ann.machine.kill();
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(GRACE).await;
        assert!(roster(&cluster).is_switched_over());
        let removal = Order::Stewards(vec![ann.machine.contact(), bo.machine.contact()]);
        assert_eq!(bo.steward().order(removal.clone()).await, Err(OrderError::WouldDrop(1)));
        ann.restart();
        sleep(2 * GRACE).await;
        assert!(cluster.order(removal).await >= 2);
        sleep(2 * GRACE).await;
        assert_eq!(cluster.servers[29].directory().network().stewards.len(), 2);
        assert!(roster(&cluster).is_switched_over());
    });
}

#[test]
fn a_tenth_that_never_upgrades_leaves_the_roster_in_the_step_that_switches_it_over() {
    World::run(2, async |world| {
        let cluster = old_network(&world, 30);
        cluster.servers[4..].iter().for_each(SimServer::restart);
        sleep(15 * GRACE).await;
        assert!(!roster(&cluster).is_switched_over(), "two of ten guards are too many to drop");
        cluster.servers[3].restart();
        let (directory, start) = (cluster.servers[29].directory(), world.elapsed());
        directory.changed(directory.generation()).await;
        assert!(roster(&cluster).is_switched_over());
        assert_eq!(roster(&cluster).len(), 27);
        assert!((12 * GRACE..13 * GRACE).contains(&(world.elapsed() - start)));
    });
}

#[test]
fn a_steward_that_votes_late_gives_a_server_that_is_down_its_grace_period() {
    World::run(3, async |world| {
        let cluster = old_network(&world, 30);
        let (late, down) = (&cluster.stewards[0], &cluster.servers[0]);
        late.machine.kill();
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(3 * SECOND).await;
        down.kill();
        late.restart();
        sleep(GRACE / 2).await;
        let own = late.directory().list_of(&late.machine.contact().id).unwrap();
        assert!(own.is_switched_over());
        assert!(own.members().all(|(_, standing)| standing == Standing::Present));
    });
}

#[test]
fn an_old_server_that_is_admitted_after_the_switch_over_is_never_present() {
    for runs_by_then in [true, false] {
        World::run(4, async move |world| {
            let plan = ClusterSpec { newcomers: 1, grace: GRACE, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let (old, lists) = (cluster.servers.last().unwrap(), cluster.stewards[0].directory());
            sleep(GRACE).await;
            if runs_by_then {
                restart_old(old)
            } else {
                old.kill()
            }
            let admit = async {
                assert_eq!(cluster.order(Order::Admit(old.member)).await, 3);
                restart_old(old);
                sleep(4 * GRACE).await;
            };
            let is_present = async {
                while lists.current().member(&old.id()).is_none() {
                    lists.changed(lists.generation()).await;
                }
            };
            tokio::select! { biased; () = is_present => panic!("it is present"), () = admit => {} }
            old.restart();
            sleep(GRACE).await;
            assert!(lists.current().member(&old.id()).is_some());
        });
    }
}

#[test]
fn an_old_server_is_never_present_although_an_old_steward_admits_it() {
    World::run(5, async |world| {
        let plan = ClusterSpec { newcomers: 1, grace: GRACE, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let (old, lists) = (cluster.servers.last().unwrap(), ann.directory());
        restart_old(old);
        sleep(GRACE).await;
        // Version 0.3 lists every new server as present.
        let (now, slot) = (cy.machine.host().unix_time(), cy.machine.contact().id);
        cy.machine.kill();
        let mut list = lists.list_of(&slot).unwrap().amend(now);
        list.admit(old.member).unwrap();
        assert_eq!(lists.adopt(list.sign(&lists.network(), &cy.identity).unwrap()), Ok(true));
        for order in [Order::Admit(old.member), Order::Approve(old.member)] {
            assert_eq!(ann.steward().order(order).await, Err(OrderError::Outdated));
            assert!(lists.current().member(&old.id()).is_none());
        }
        old.restart();
        sleep(GRACE).await;
        ann.steward().order(Order::Admit(old.member)).await.unwrap();
        assert!(lists.current().member(&old.id()).is_some());
    });
}

#[test]
#[should_panic(expected = "B105:")]
fn known_bug_b105_nor_is_one_that_was_off_when_it_was_admitted() {
    World::run(5, async |world| {
        let plan = ClusterSpec { newcomers: 1, grace: GRACE, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let [ann, _, cy] = &cluster.stewards[..] else { unreachable!() };
        let (old, lists) = (cluster.servers.last().unwrap(), ann.directory());
        old.kill();
        sleep(GRACE).await;
        // Version 0.3 lists every new server as present.
        let (now, slot) = (cy.machine.host().unix_time(), cy.machine.contact().id);
        cy.machine.kill();
        let mut list = lists.list_of(&slot).unwrap().amend(now);
        list.admit(old.member).unwrap();
        assert_eq!(lists.adopt(list.sign(&lists.network(), &cy.identity).unwrap()), Ok(true));
        ann.steward().order(Order::Admit(old.member)).await.unwrap();
        restart_old(old);
        assert!(lists.current().member(&old.id()).is_none(), "B105: it is present for a moment");
    });
}
