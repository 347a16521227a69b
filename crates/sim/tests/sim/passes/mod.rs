//! Rationed passes (R22): what a reporter gets, what a thief gets, and what the stewards learn.

mod absences;
mod bundles;
mod catching_up;
mod circuits;
mod handovers;
mod histories;
mod homes;
mod linking;
mod notices;
mod outages;
mod paying;
mod posts;
mod reporters;
mod restores;
mod seats;
mod slow_lines;
mod stewards;
mod stops;
mod thieves;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::{
    Client, PublishError,
    carrier::Settings,
    wallet::{Balance, DrawState, Wallet, WalletFile},
};
use shelf_format::{FileKey, Pass, StripeName};
use shelf_net::{lane::Lane, roster::Directory};
use shelf_server::mint::Grant;
use shelf_sim::{Cluster, Machine};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const MONTH_SECONDS: i64 = 30 * 24 * 3600;

/// A client with a rationed pass, and the file that its tokens are kept in.
struct Home {
    machine: Machine,
    client: Client,
    file: Arc<Mutex<Vec<u8>>>,
}

/// Has every steward grant `pass` this much, and waits until the servers have their keys.
async fn set_grant(cluster: &Cluster, pass: &Pass, grant: Grant) {
    let orders = cluster.stewards.iter().map(|it| {
        let (steward, grants) = (it.steward(), vec![(pass.key(), grant)]);
        it.machine.spawn(async move { steward.desk().set_grants(grants).await })
    });
    assert!(join_all(orders).await.into_iter().all(|outcome| outcome == Some(Ok(0))));
    sleep(5 * SECOND).await;
}

async fn new_pass(cluster: &Cluster, tokens: u32) -> Pass {
    let pass = Pass::rationed(cluster.world.rng().random());
    set_grant(cluster, &pass, Grant::Tokens(tokens)).await;
    pass
}

/// The stripes on the disks, other than the first seeds.
fn new_stripes(cluster: &Cluster) -> BTreeSet<StripeName> {
    let mut found = BTreeSet::new();
    for server in &cluster.servers {
        server.scan(|_, block| _ = found.insert(block.address.stripe));
    }
    found.retain(|name| !cluster.seed_stripes.contains(name));
    found
}

impl Home {
    /// Starts a client on a new machine with these bytes as its wallet, and does not wait for it.
    fn launch(cluster: &Cluster, pass: &Pass, lane: Lane, wallet: Vec<u8>) -> Self {
        Self::launch_with(cluster, pass, lane, wallet, cluster.network.directory())
    }

    fn launch_with(
        cluster: &Cluster,
        pass: &Pass,
        lane: Lane,
        wallet: Vec<u8>,
        directory: Directory,
    ) -> Self {
        let (machine, file) = (cluster.world.machine(None), Arc::new(Mutex::new(wallet)));
        let settings = Settings::new(lane, directory, machine.host().random());
        let wallet = WalletFile::open(file.clone()).unwrap();
        let client = Client::start_rationed(machine.host(), settings, pass.clone(), wallet);
        Self { machine, client, file }
    }

    async fn open(cluster: &Cluster, pass: &Pass, wallet: Vec<u8>) -> Self {
        let home = Self::launch(cluster, pass, Lane::Desk, wallet);
        home.client.ready().await;
        home.drawn().await;
        home
    }

    async fn new(cluster: &Cluster, pass: &Pass) -> Self {
        Self::open(cluster, pass, Vec::new()).await
    }

    /// Ends the client, and returns its wallet's file.
    fn stop(&self) -> Vec<u8> {
        self.machine.kill();
        self.file.lock().clone()
    }

    /// Publishes a new file of this many stripes.
    async fn file(&self, cluster: &Cluster, stripes: usize) -> Result<FileKey, PublishError> {
        let size = (stripes - 1) * shelf_format::STRIPE_DATA_BYTES + 1000;
        self.client.publish_bytes("file", cluster.world.random_bytes(size)).await
    }

    fn warnings(&self) -> String {
        self.wallet().balance().warnings().join("\n")
    }

    fn wallet(&self) -> &Wallet {
        self.client.wallet().unwrap()
    }

    async fn drawn(&self) -> Balance {
        self.wallet().wait_for(|balance| balance.supply != DrawState::Drawing).await
    }

    async fn refresh(&self) -> Balance {
        self.wallet().refresh();
        self.drawn().await
    }

    fn unspent(&self) -> u32 {
        self.wallet().balance().unspent
    }

    /// Publishes a new file of one stripe.
    async fn memo(&self, cluster: &Cluster) -> Result<FileKey, PublishError> {
        self.client.publish_bytes("memo", cluster.world.random_bytes(2000)).await
    }

    /// Publishes memos until the allowance is gone, and counts them.
    async fn spend_all(&self, cluster: &Cluster) -> usize {
        for count in 0..200 {
            match self.memo(cluster).await {
                Ok(_) => {}
                Err(PublishError::Wallet(_)) => return count,
                Err(error) => panic!("after {count}: {error}"),
            }
        }
        panic!("the pass has no limit");
    }
}
