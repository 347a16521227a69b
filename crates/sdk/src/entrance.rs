//! Clients that live inside the calling process and keep nothing on disk.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use shelf_client::{Client, carrier::Settings};
use shelf_format::Pass;
use shelf_net::{lane::Lane, roster::NetworkFile};
use shelf_runtime::{Machine, Reach, files};
use tokio::time::timeout;

const JOIN_PATIENCE: Duration = Duration::from_secs(60);

/// What a client needs to join a network.
pub struct Entrance {
    pub file: NetworkFile,
    pass: Option<Pass>,
}

impl Entrance {
    pub fn read(network: &Path, pass: &Path) -> Result<Self> {
        Ok(Self {
            file: files::read_network(network)?,
            pass: Pass::parse(&files::read_text(pass)?)
                .map(Some)
                .with_context(|| format!("cannot use {}", pass.display()))?,
        })
    }

    /// Readers have no pass, and so fetch no randomizers ahead of need.
    pub fn for_readers(&self) -> Self {
        Self { file: self.file.clone(), pass: None }
    }

    /// A new client with guards of its own, once it is ready.
    pub async fn join(&self, machine: &Machine, lane: Lane) -> Result<Client> {
        let host = machine.client_host(Reach { private: self.file.network.private, socks5: None });
        let settings =
            Settings { lane, directory: self.file.directory(), secret: shelf_runtime::random() };
        let client = Client::start(host, settings, self.pass.clone());
        let ready = timeout(JOIN_PATIENCE, client.carrier().ready()).await;
        ready.ok().context("a client got no circuit in 60 s. Are the servers up, and not full?")?;
        Ok(client)
    }
}
