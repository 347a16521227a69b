//! Publishing on a network that is short of room (R17).

mod liars;
mod refusals;
mod remains;
mod rivals;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::{Checkpoint, Draft, Kind, Progress, PublishError, carrier::Route};
use shelf_format::{BlockAddress, COLUMNS, FileKey, STRIPE_DATA_BYTES, Stripe};
use shelf_net::{
    errand::{Answer, Errand, Refusal, RoomRequest, upload_kept_for},
    lane::Lane,
    placement::Placement,
    receipt::{Stage, StripeReceipts},
    ring::DEPTH,
    room::{SignedSlots, Slots, Vacancy, sample},
    roster::{House, Member},
    token::Payment,
    wire,
};
use shelf_server::holder::PUBLISH_FILL_PERCENT;
use shelf_server::holder::calls::ReserveRoom;
use shelf_sim::{
    Cluster, ClusterSpec, Conditions, World,
    cluster::{Lie, SimClient, addresses},
    scenario::HolderLie,
};
use tokio::{
    io::AsyncReadExt,
    time::{Instant, sleep, timeout},
};

use crate::in_parallel;

const MB: usize = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);
const REFUSAL_MAX: Duration = Duration::from_secs(10);
const SEEDS: usize = 8;

#[derive(Default)]
struct Record(Mutex<Vec<u8>>);

impl Checkpoint for Record {
    fn load(&self) -> std::io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.lock().extend(bytes);
        Ok(())
    }
}

/// A network with room for `bytes` of files beside its seeds.
fn with_room(world: &World, servers: usize, bytes: usize, grace: u32) -> Cluster {
    let copies = (bytes.div_ceil(STRIPE_DATA_BYTES) + SEEDS) * COLUMNS * 3;
    let slots = copies * 100 / PUBLISH_FILL_PERCENT / (servers * 2 / 3);
    let plan = ClusterSpec {
        servers,
        slots,
        seed_stripes: SEEDS,
        grace: grace * SECOND,
        ..ClusterSpec::default()
    };
    Cluster::start(world, plan)
}

fn stripes_written(cluster: &Cluster) -> usize {
    cluster.metric("holder_published_blocks") as usize / (3 * COLUMNS)
}

fn stacks(bytes: usize) -> usize {
    (bytes + bytes / 500 + 200).div_ceil(STRIPE_DATA_BYTES)
}

/// Publishes once, with no second run. Only a quick refusal for lack of room may keep it from giving a key.
async fn try_publish(client: &SimClient, content: &[u8]) -> Option<FileKey> {
    let (began, progress) = (Instant::now(), Progress::default());
    match client.publish(Draft::new("file", Kind::File), content, &progress).await {
        Ok(key) => Some(key),
        Err(PublishError::NetworkFull | PublishError::RoomTaken)
            if began.elapsed() <= REFUSAL_MAX =>
        {
            None
        }
        Err(error) => panic!("{error:?} after {:?}", began.elapsed()),
    }
}

/// Uploads all but the end of `content`, and is then killed with its machine.
async fn killed_publish(cluster: &Cluster, content: &[u8], record: Arc<Record>) {
    let client = cluster.client(Lane::Newsroom).await;
    let (_open, stuck) = tokio::io::duplex(1);
    let (draft, progress) =
        (Draft { checkpoint: Some(record), ..Draft::new("file", Kind::File) }, Progress::default());
    let publish = client.publish(draft, content.chain(stuck), &progress);
    let kill = async {
        sleep(15 * SECOND).await;
        client.machine.kill();
    };
    tokio::select! {
        biased;
        outcome = publish => panic!("{outcome:?}"),
        () = kill => {}
    }
}

async fn measure(cluster: &Cluster) -> Vacancy {
    let (courier, nonce) = (cluster.courier(), cluster.world.rng().random());
    let signed = courier.answer(Errand::measure(nonce, &cluster.pass)).await.unwrap();
    let signed: Vec<SignedSlots> = wire::decode(&signed).unwrap();
    Vacancy::proved(&cluster.servers[0].directory().current(), &nonce, &signed).unwrap()
}
