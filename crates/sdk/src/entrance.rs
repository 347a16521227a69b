//! Clients that live inside the calling process and keep nothing on disk.

use std::{path::Path, time::Duration};

use shelf_client::{
    Client,
    carrier::{FastRecord, Outage, Settings},
};
use shelf_format::Pass;
use shelf_net::{lane::Lane, roster::NetworkFile};
use shelf_runtime::{Machine, Reach, files};

use crate::{
    Error,
    home::{HomeError, read_pass},
};

const JOIN_PATIENCE: Duration = Duration::from_secs(60);

/// What a client needs to join a network.
pub struct Entrance {
    pub file: NetworkFile,
    pass: Option<Pass>,
}

impl Entrance {
    /// Reads a network file and a pass that has no limit.
    pub fn read(network: &Path, pass: &Path) -> Result<Self, HomeError> {
        let (file, read) = (files::read_network(network)?, read_pass(pass)?);
        if !file.network.private
            && let Some((variable, _)) = crate::proxy::named()
        {
            let why = "names a proxy, and this can only connect directly. Unset it to do that";
            return Err(HomeError::File(format!("{variable} {why}")));
        }
        match read.is_rationed() {
            true => Err(HomeError::Rationed(pass.to_owned())),
            false => Ok(Self { file, pass: Some(read) }),
        }
    }

    /// Readers have no pass, and so fetch no randomizers ahead of need.
    pub fn for_readers(&self) -> Self {
        Self { file: self.file.clone(), pass: None }
    }

    /// A new steady client with guards of its own, once it is ready.
    pub async fn join(&self, machine: &Machine, lane: Lane) -> Result<Client, Error> {
        let client = self.start(machine, lane, None);
        Self::ready(&client).await.map(|()| client)
    }

    /// A new client that asks for a visit. It is not ready yet.
    pub fn visit(&self, machine: &Machine, lane: Lane) -> Client {
        self.start(machine, lane, Some(FastRecord::default()))
    }

    /// Waits until `client` is ready, for a minute at most.
    pub async fn ready(client: &Client) -> Result<(), Error> {
        let ready = shelf_net::awake::timeout(JOIN_PATIENCE, client.carrier().ready()).await;
        ready.map_err(|_| match client.carrier().status().outage {
            Some(Outage::Full) => Error::LaneRefused(client.carrier().lane()),
            _ => Error::NoCircuit,
        })
    }

    fn start(&self, machine: &Machine, lane: Lane, fast_record: Option<FastRecord>) -> Client {
        let host = machine.client_host(Reach::direct(self.file.network.private));
        let steady = Settings::new(lane, self.file.directory(), shelf_runtime::random());
        Client::start(host, Settings { fast_record, ..steady }, self.pass.clone())
    }
}
