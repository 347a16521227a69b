//! The page's calls, on a simulated network.

mod ahead;
mod fetching;
mod forged;
mod keeping;
mod leak;
mod waits;

use std::{
    io::{Cursor, Write},
    sync::Arc,
};

use shelf_client::{
    Client, Feeds, carrier, feeds,
    status::{Setup, Status},
};
use shelf_net::{lane::Lane, obstacle::Obstacles};
use shelf_reading::{Owner, Room};
use shelf_sim::{Cluster, ClusterSpec, World, world::Machine};

const LANE: Lane = Lane::Newsroom;

struct Rig {
    _cluster: Cluster,
    machine: Machine,
    client: Client,
    room: Arc<Room>,
}

impl Rig {
    async fn start(world: &World) -> Self {
        let spec = ClusterSpec { slots: 2000, ..ClusterSpec::default() };
        let (cluster, machine) = (Cluster::start(world, spec), world.machine(None));
        let settings =
            carrier::Settings::new(LANE, cluster.network.directory(), machine.host().random());
        let client = Client::start(machine.host(), settings, Some(cluster.pass.clone()));
        client.carrier().ready().await;
        let room = Room::new(Reader(
            client.clone(),
            Feeds::start(&client, feeds::Settings::for_lane(LANE)),
        ));
        Self { _cluster: cluster, machine, client, room }
    }
}

struct Reader(Client, Feeds);

impl Owner for Reader {
    fn client(&self) -> &Client {
        &self.0
    }

    fn feeds(&self) -> &Feeds {
        &self.1
    }

    fn status(&self) -> Status {
        Status::of(&self.0, Setup::reader(LANE, true, false, &Obstacles::default()), None)
    }
}

fn zipped(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let stored = zip::CompressionMethod::Stored;
    for (name, bytes) in members {
        zip.start_file(*name, zip::write::SimpleFileOptions::default().compression_method(stored))
            .unwrap();
        zip.write_all(bytes).unwrap();
    }
    zip.finish().unwrap().into_inner()
}
