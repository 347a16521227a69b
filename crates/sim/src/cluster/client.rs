//! Clients of a cluster.

use std::{ops::Deref, time::Duration};

use bytes::Bytes;
use shelf_client::{
    Client, FetchError, PublishError,
    carrier::{
        FastRecord, Settings,
        paths::{self, Guard, Path},
    },
};
use shelf_format::{FileKey, Pass};
use shelf_net::{identity::ServerId, lane::Lane};
use tokio::time::{Instant, sleep};

use super::{Cluster, SimServer};
use crate::Machine;

/// The real [`Client`], on a machine of its own.
#[derive(Clone)]
pub struct SimClient {
    pub machine: Machine,
    client: Client,
    secret: [u8; 32],
}

impl SimClient {
    /// The paths that it may try through `guard` now.
    pub fn paths_through(&self, guard: &SimServer) -> Vec<Path> {
        let day = paths::day(&self.secret, self.carrier().host().unix_time());
        let guard = Guard { contact: guard.member.contact, repeat: 0 };
        paths::paths(&self.secret, &self.carrier().directory().current(), &guard, day)
    }
}

/// The courier of the circuit that does not rove, once that has settled.
pub async fn lasting_courier(client: &Client) -> ServerId {
    loop {
        // A leg's first tails are short, and their courier does not last.
        let turn_ends = Instant::now() + client.carrier().lane().turn().end;
        let circuits = client.carrier().long_lived();
        if let Some(circuit) = circuits.first().filter(|it| it.retire_at() > turn_ends) {
            return circuit.courier();
        }
        sleep(Duration::from_secs(1)).await;
    }
}

impl Deref for SimClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Cluster {
    /// Starts a client, and waits until it can fetch.
    pub async fn client(&self, lane: Lane) -> SimClient {
        let client = self.client_on(self.world.machine(None), lane);
        client.carrier().ready().await;
        client
    }

    /// Starts a client with the roster of the founding, and does not wait for it.
    pub fn client_on(&self, machine: Machine, lane: Lane) -> SimClient {
        self.start_client(machine, lane, Some(self.pass.clone()))
    }

    /// Starts a client with no pass, which downloads no randomizers, and does not wait for it.
    pub fn reader(&self) -> SimClient {
        self.start_client(self.world.machine(None), Lane::Reader, None)
    }

    /// Starts a client with the roster of the founding, and does not wait for it.
    pub fn start_client(&self, machine: Machine, lane: Lane, pass: Option<Pass>) -> SimClient {
        let host = machine.host();
        let secret = host.random();
        let settings = Settings::new(lane, self.network.directory(), secret);
        SimClient { client: Client::start(host, settings, pass), machine, secret }
    }

    /// As [`Self::start_client`], for a client that asks for a visit, and that has `secret`.
    pub fn visitor(
        &self,
        machine: Machine,
        lane: Lane,
        pass: Option<Pass>,
        secret: [u8; 32],
    ) -> SimClient {
        let steady = Settings::new(lane, self.network.directory(), secret);
        let settings = Settings { fast_record: Some(FastRecord::default()), ..steady };
        SimClient { client: Client::start(machine.host(), settings, pass), machine, secret }
    }

    /// Publishes through a new `desk` client.
    pub async fn publish(&self, content: &Bytes) -> Result<FileKey, PublishError> {
        self.client(Lane::Desk).await.publish_bytes("file", content.clone()).await
    }

    /// Fetches through a new `desk` client.
    pub async fn fetch(&self, key: &FileKey) -> Result<Bytes, FetchError> {
        self.client(Lane::Desk).await.fetch_bytes(key).await
    }
}
