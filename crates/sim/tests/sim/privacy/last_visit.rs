//! A link does not tell its guard how old the client's roster is, and so when it was last online.

use std::collections::{BTreeMap, BTreeSet};

use shelf_net::{
    link::frame::{self, Deframer, Kind, NO_CIRCUIT, PIECE_IS_LAST},
    roster::NetworkFile,
    wire,
};
use shelf_server::steward::Order;
use shelf_sim::{ClusterSpec, Packet, World};
use tokio::time::sleep;

use super::*;

/// What three clients saved that left a few minutes apart, the last of them just now.
async fn snapshots(cluster: &Cluster) -> Vec<NetworkFile> {
    let mut files = Vec::new();
    for seed in 0..3 {
        sleep(100 * SECOND).await;
        let key = Pass::from_seed([seed; 32]).key();
        assert_eq!(cluster.order(Order::AcceptPass { key, replace: false }).await, 3);
        sleep(3 * SECOND).await;
        files.push(cluster.servers[0].directory().to_file());
    }
    files
}

fn start(cluster: &Cluster, lane: Lane, saved: &NetworkFile) -> (Machine, Client) {
    let (machine, settings) =
        (cluster.world.machine(None), Settings::new(lane, saved.directory(), [1; 32]));
    (machine.clone(), Client::start(machine.host(), settings, None))
}

/// The bodies of the `Roster` frames on each link.
fn claims(sent: &[Packet]) -> Vec<Vec<Vec<u8>>> {
    let mut links = BTreeMap::new();
    // What comes before a link's first batch is a few bytes long.
    for packet in sent.iter().filter(|it| it.bytes.len() > 16) {
        let new = || (Deframer::new(1 << 20), Vec::new());
        let (deframer, claims) = links.entry(packet.connection).or_insert_with(new);
        deframer.extend(&packet.bytes);
        while let Some(frame) = deframer.next_frame().unwrap() {
            claims.extend((frame.kind == Kind::Roster).then(|| frame.body.to_vec()));
        }
    }
    links.into_values().map(|(_, claims)| claims).collect()
}

#[test]
fn clients_that_left_at_different_times_say_the_same_and_all_catch_up() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let mut said = BTreeSet::new();
        for saved in snapshots(&cluster).await {
            for lane in [Lane::Pocket, Lane::Reader, Lane::Desk] {
                let (machine, client) = start(&cluster, lane, &saved);
                let id = machine.id();
                let sent = world.record(move |it| it.from == id);
                client.carrier().ready().await;
                sleep(2 * SECOND).await;
                assert_eq!(client.carrier().directory().current().passes().count(), 4, "{lane}");
                said.extend(claims(&sent.take()));
                machine.kill();
            }
        }
        assert!(said.len() == 1 && said.iter().all(|it| it.len() == 1), "they said {said:?}");
    });
}

/// A client checks an update only if it is newer than its own table and applies to it.
#[test]
fn a_guard_cannot_probe_for_a_clients_version_with_forged_updates() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let files = snapshots(&cluster).await;
        let [old, new] = [0, 1].map(|age| files[age].directory());
        let mut forged = wire::encode(new.updates_since(&old.versions()).last().unwrap());
        *forged.last_mut().unwrap() ^= 1;
        let header = frame::header(Kind::Roster, NO_CIRCUIT, 1 + forged.len());
        let probe = [&header[..], &[PIECE_IS_LAST], &forged].concat();
        for saved in &files {
            let (machine, client) = start(&cluster, Lane::Reader, saved);
            let (id, probe, mut probed) = (machine.id(), probe.clone(), BTreeSet::new());
            let _tap = world.tap(move |it| {
                if it.to == id && it.bytes.len() > 16 && probed.insert(it.connection) {
                    it.bytes.splice(..0, probe.clone());
                }
            });
            let sent = world.record(move |it| it.from == id);
            sleep(20 * SECOND).await;
            assert_eq!(claims(&sent.take()).len(), 3, "a link ended");
            assert_eq!(client.carrier().directory().current().passes().count(), 4);
            machine.kill();
        }
    });
}
