//! The client's operations, for the control socket and the web page. Dropping a future cancels it.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use shelf_client::{Client, Draft, FetchError, Kind, Progress, Publication, PublishError, carrier};
use shelf_format::{FileKey, PassKey, folder::Manifest};
use shelf_net::host::Host;
use shelf_runtime::{Machine, Reach};
use tokio::io::AsyncRead;
use zeroize::Zeroizing;

use super::{
    Status,
    checkpoint::{self, Journal},
};
use crate::{
    home::{Home, Settings},
    saving::{self, Destination},
};

/// Enough for most manifests, and no more than one verified piece anyway.
const FIRST_READ_BYTES: u64 = 4096;

/// A large roster takes megabytes to save, and changes all day.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// A running client and its home.
pub struct Service {
    client: Client,
    home: Home,
    settings: Settings,
    pass: Option<PassKey>,
    secret: Zeroizing<[u8; 32]>,
    settled_at: OnceLock<Instant>,
}

impl Service {
    /// Starts the client of `home` on its lane. Its links run until the last handle is dropped.
    pub fn start(machine: &Machine, home: Home) -> Result<Arc<Self>> {
        let network = home.network()?.context("this home knows no network yet")?;
        let (settings, secret, pass) = (home.settings()?, home.secret()?, home.pass()?);
        let reach = Reach { private: network.network.private, socks5: settings.socks5.clone() };
        let directory = network.directory();
        let carrier = carrier::Settings { lane: settings.lane, directory, secret: *secret };
        let pass_key = pass.as_ref().map(|pass| pass.key());
        let client = Client::start(machine.client_host(reach), carrier, pass);
        let settled_at = OnceLock::new();
        Ok(Arc::new(Self { client, home, settings, pass: pass_key, secret, settled_at }))
    }

    /// Waits until the lane is up in full.
    pub async fn ready(&self) {
        self.client.carrier().ready().await;
        self.settled_at.get_or_init(Instant::now);
    }

    /// Saves new lists and drops old checkpoints, for ever. A timer drives it, so that file times
    /// show no demand.
    pub async fn maintain(&self) {
        let directory = self.client.carrier().directory();
        let mut saved = directory.revision();
        loop {
            let (home, revision) = (self.home.clone(), directory.revision());
            let news = (revision != saved).then(|| directory.to_file());
            let tidy = self.host().blocking(move || {
                checkpoint::expire(&home);
                news.map_or(Ok(()), |network| home.save_network(&network))
            });
            match tidy.await {
                Ok(()) => saved = revision,
                Err(error) => log::warn!("the roster was not saved: {error:#}"),
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }

    /// Saves the newest roster in the home. Call it before stopping.
    pub fn save_roster(&self) -> Result<()> {
        self.home.save_network(&self.client.carrier().directory().to_file())
    }

    /// For what needs neither the disk nor the home.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn host(&self) -> &Host {
        self.client.carrier().host()
    }

    pub fn status(&self) -> Status {
        Status::of(
            self.client.carrier(),
            &self.settings,
            self.pass.as_ref(),
            self.settled_at.get().map(Instant::elapsed),
        )
    }

    /// Fetches a file or folder to the disk, resuming an earlier try at the same place.
    pub async fn save(&self, key: &FileKey, to: Destination, progress: &Progress) -> Result<()> {
        saving::save(self, key, to, progress).await
    }

    /// Deletes what a cancelled or failed [`save`](Self::save) has kept.
    pub async fn discard(&self, key: &FileKey, to: Destination) -> Result<()> {
        saving::discard(self, key, to).await
    }

    /// The checked list of a folder's entries.
    pub async fn manifest(&self, publication: &Publication) -> Result<Manifest> {
        let size = publication.about().size;
        ensure!(publication.about().kind == Kind::Folder, "this key is for one file, not a folder");
        let mut encoded = publication.read_bytes(0..FIRST_READ_BYTES).await?.to_vec();
        let length = Manifest::encoded_len(&encoded).context(saving::BAD_FOLDER)?;
        if length > encoded.len() {
            encoded.extend_from_slice(
                &publication.read_bytes(encoded.len() as u64..length as u64).await?,
            );
        }
        encoded.truncate(length);
        self.host()
            .blocking(move || Manifest::decode(&encoded, size))
            .await
            .context(saving::BAD_FOLDER)
    }

    /// A `ticket` names the exact source, so that a publish of it can be resumed. It must be
    /// unguessable without that source, since it unlocks the checkpoint.
    pub async fn publish(
        &self,
        name: String,
        kind: Kind,
        ticket: Option<[u8; 32]>,
        source: impl AsyncRead + Unpin + Send,
        progress: &Progress,
    ) -> Result<FileKey> {
        let journal = match ticket {
            Some(ticket) => Journal::open(self, &self.home, &ticket).await,
            None => None,
        };
        let checkpoint = journal.clone().map(|journal| journal as _);
        let result = self.client.publish(Draft { name, kind, checkpoint }, source, progress).await;
        if let Some(journal) = journal {
            // Stacks that cannot be sealed would fail every resumed try in the same way.
            if matches!(result, Ok(_) | Err(PublishError::TooFewReceipts)) {
                self.host().blocking(move || journal.remove()).await;
            }
        }
        Ok(result?)
    }

    /// An operation's error as one message for the user.
    pub fn explain(&self, error: &anyhow::Error) -> String {
        let offline = matches!(error.downcast_ref(), Some(FetchError::Offline))
            || matches!(error.downcast_ref(), Some(PublishError::Offline));
        let message = format!("{error:#}");
        if offline { self.status().explain(&message) } else { message }
    }

    /// A value that only this home can compute from `parts`.
    pub(crate) fn derive(&self, label: &str, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_derive_key(label);
        hasher.update(&*self.secret);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }
}
