//! A client that has been away for long, and whose guards all fail (K38).

use std::{
    collections::BTreeSet,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use shelf_client::carrier::{Carrier, Settings, paths};
use shelf_net::{host::Purpose, identity::ServerId, lane::Lane, roster::House};
use shelf_server::steward::Order;
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::time::sleep;

const SECRET: [u8; 32] = [5; 32];
const MINUTE: Duration = Duration::from_secs(60);

struct Return {
    is_ready: bool,
    /// The guards beyond its old eight that it has written to, and how many it now has in their place.
    strangers: usize,
    replaced: usize,
}

/// What has become of a visitor, `wait` after it has started with a roster from `days` before.
fn come_back(are_revoked: bool, days: i64, wait: Duration) -> Return {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 81, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let guards = paths::guards(&SECRET, &cluster.network.directory().current(), Lane::Reader);
        let old = Vec::from_iter(guards.iter().map(|it| it.contact.id));
        // The stewards take no order until they have heard each other.
        sleep(MINUTE).await;
        for id in &old {
            cluster.server(id).kill();
            if are_revoked {
                assert_eq!(cluster.order(Order::Revoke(*id)).await, 3);
            }
        }
        sleep(MINUTE).await;
        // The stewards' clocks stay, so no roster that it gets seems any newer.
        let machine = world.machine(None);
        machine.jump_clock(days * 24 * 3600);
        let me = machine.id();
        let sent = world.record(move |it| it.from == me && it.purpose == Some(Purpose::ClientLink));
        let client = cluster.visitor(machine, Lane::Reader, None, SECRET);
        sleep(wait).await;
        let reached = BTreeSet::from_iter(sent.take().iter().map(|it| it.to));
        let is_new = |id: &ServerId| !old.contains(id);
        let strangers = cluster.house(House::Guard).filter(|it| is_new(&it.id()));
        Return {
            is_ready: client.carrier().status().ready,
            strangers: strangers.filter(|it| reached.contains(&it.machine.id())).count(),
            replaced: client.carrier().guards().into_iter().filter(is_new).count(),
        }
    })
}

#[test]
fn k38_a_client_whose_guards_were_all_revoked_while_it_was_away_gets_back_in() {
    let Return { is_ready, replaced, .. } = come_back(true, 40, MINUTE / 2);
    assert!(is_ready && replaced == 8, "{replaced} were replaced");
}

#[test]
fn whoever_only_blocks_them_moves_it_to_no_other_guard_and_shows_it_to_eight_at_most() {
    let Return { is_ready, strangers, replaced } = come_back(false, 40, 20 * MINUTE);
    assert_eq!((is_ready, strangers, replaced), (false, 8, 0));
}

#[test]
fn one_whose_roster_is_recent_shows_itself_to_no_other_guard() {
    assert_eq!(come_back(false, 0, 2 * MINUTE).strangers, 0);
}

/// A blocker lets none of the others answer, and the client is started three times.
#[test]
fn b3521_it_dials_each_of_the_others_once_a_day_however_often_it_starts() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 54, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let own = paths::guards(&SECRET, &cluster.network.directory().current(), Lane::Reader);
        let is_own = |id| own.iter().any(|it| it.contact.id == id);
        cluster.house(House::Guard).filter(|it| is_own(it.id())).for_each(|it| it.kill());
        let (noted, mut rounds) = (Arc::new(AtomicU64::new(0)), Vec::new());
        for days in [40, 40, 41] {
            let (machine, noted) = (world.machine(None), noted.clone());
            machine.jump_clock(days * 24 * 3600);
            let (me, dials) = (machine.id(), Arc::new(Mutex::new(BTreeSet::new())));
            let seen = dials.clone();
            let _blocker = world.tap(move |packet| {
                if packet.from == me {
                    seen.lock().insert(packet.connection);
                    packet.reset = true;
                }
            });
            let settings = Settings {
                book_scouting: Box::new(move |day| ready(noted.swap(day, Relaxed) != day).boxed()),
                ..Settings::new(Lane::Reader, cluster.network.directory(), SECRET)
            };
            let _carrier = Carrier::start(machine.host(), settings);
            sleep(12 * MINUTE).await;
            machine.kill();
            rounds.push(dials.lock().len());
        }
        assert_eq!(rounds, [8, 0, 8]);
    });
}

#[test]
fn b5038_new_signatures_on_the_same_servers_make_an_old_roster_recent() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 36, seed_stripes: 0, slots: 4, ..ClusterSpec::default() };
        let (cluster, machine) = (Cluster::start(&world, plan), world.machine(None));
        let servers = cluster.servers.iter().map(|it| &it.machine);
        let all = servers.chain(cluster.stewards.iter().map(|it| &it.machine)).chain([&machine]);
        all.for_each(|it| it.jump_clock(2 * 24 * 3600));
        // The stewards sign anew when a server goes, and when it is back.
        cluster.servers[1].kill();
        sleep(2 * MINUTE).await;
        cluster.servers[1].restart();
        sleep(2 * MINUTE).await;

        let me = machine.id();
        let client = cluster.visitor(machine, Lane::Reader, None, SECRET);
        sleep(MINUTE).await;
        let own = client.carrier().guards();
        let (own, others): (Vec<_>, Vec<_>) =
            cluster.house(House::Guard).partition(|it| own.contains(&it.id()));
        own.iter().for_each(|it| it.kill());
        let sent = world.record(move |it| it.from == me);
        sleep(2 * MINUTE).await;
        let reached = BTreeSet::from_iter(sent.take().iter().map(|it| it.to));
        assert_eq!(others.iter().filter(|it| reached.contains(&it.machine.id())).count(), 0);
    });
}
