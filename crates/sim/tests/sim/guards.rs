//! One stranger must not fill a guard.

use std::time::Duration;

use futures::future::join_all;
use shelf_net::lane::Lane;
use shelf_server::Limits;
use shelf_sim::{
    Cluster, ClusterSpec, World,
    flood::{self, Flood, PATIENCE},
};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const FLOOD: Flood =
    Flood { desks: 4, readers: 50, links: 6, silent: 0, diallers: 2, pause: SECOND };

/// Which limit a flood runs into first.
#[derive(Clone, Copy, Debug)]
enum Narrowest {
    Places,
    GuardsBandwidth,
    /// The middles have less than the roster says, so no guard is ever full.
    Middles,
}

fn plan(narrowest: Narrowest) -> ClusterSpec {
    let limits = match narrowest {
        Narrowest::Places => Limits { clients_max: 12, ..Limits::default() },
        Narrowest::GuardsBandwidth => Limits { bandwidth: Some(2_500_000), ..Limits::default() },
        Narrowest::Middles => Limits { clients_max: 30, ..Limits::default() },
    };
    ClusterSpec { limits, ..ClusterSpec::default() }
}

fn newcomers_get_in_and_readers_keep_their_rate(narrowest: Narrowest, flood: Flood) {
    World::run(narrowest as u64, async |world| {
        let cluster = Cluster::start(&world, plan(narrowest));
        if let Narrowest::Middles = narrowest {
            for middle in cluster.house(shelf_net::roster::House::Middle) {
                middle.limits.lock().bandwidth = Some(1_000_000);
                middle.restart();
            }
        }
        let network = &cluster.network;
        let note = cluster.publish(&world.random_bytes(100)).await.unwrap();
        let report = cluster.publish(&world.random_bytes(100_000)).await.unwrap();
        let (campus, stranger) = (world.machine(None).host(), world.machine(None).host());
        let readers = [(); 4].map(|()| flood::client(&campus, network, Lane::Reader));
        join_all(readers.iter().map(|reader| reader.carrier().ready())).await;
        let (quiet, ()) = flood::fetching_during(&readers, &report, sleep(15 * SECOND)).await;
        assert_eq!(cluster.metric("guard_puzzles"), 0.0);

        let _flood = flood.start(&stranger, network);
        // Half of the newcomers share the readers' address.
        let host = |index| if index % 2 == 0 { campus.clone() } else { world.machine(None).host() };
        let hosts: Vec<_> = (0..20).map(host).collect();
        let arrivals = async {
            sleep(15 * SECOND).await;
            flood::arrivals(&hosts, network, &note, (2 * SECOND, 15 * SECOND)).await
        };
        let (crowded, waits) = flood::fetching_during(&readers, &report, arrivals).await;
        let [quiet, crowded] =
            [quiet, crowded].map(|it| it.iter().sum::<Duration>() / it.len() as u32);
        println!("{narrowest:?}: joins {waits:.1?}; fetches {quiet:.2?}, then {crowded:.2?}");
        assert!(waits[18] <= 10 * SECOND && crowded <= quiet * 21 / 20);
        assert!(cluster.metric("guard_links_displaced") > 0.0);
    });
}

#[test]
fn one_address_cannot_take_all_the_places() {
    let flood = Flood { silent: 1100, ..FLOOD };
    newcomers_get_in_and_readers_keep_their_rate(Narrowest::Places, flood);
}

#[test]
fn one_address_cannot_take_all_the_guards_bandwidth() {
    let flood = Flood { links: 25, ..FLOOD };
    newcomers_get_in_and_readers_keep_their_rate(Narrowest::GuardsBandwidth, flood);
}

#[test]
fn one_address_cannot_take_all_the_middles_bandwidth() {
    let flood = Flood { readers: 80, links: 0, ..FLOOD };
    newcomers_get_in_and_readers_keep_their_rate(Narrowest::Middles, flood);
}

/// The control: the flood does fill the guards, and those who share its address share its fate.
#[test]
fn a_flood_shuts_out_its_own_address() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, plan(Narrowest::Places));
        let note = cluster.publish(&world.random_bytes(100)).await.unwrap();
        let stranger = world.machine(None).host();
        let _flood =
            Flood { desks: 0, readers: 0, links: 20, ..FLOOD }.start(&stranger, &cluster.network);
        sleep(15 * SECOND).await;
        let waits = flood::arrivals(&[stranger], &cluster.network, &note, (SECOND, SECOND)).await;
        assert_eq!((waits, cluster.metric("guard_links_displaced")), (vec![PATIENCE], 0.0));
    });
}
