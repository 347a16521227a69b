//! Publishing, in two phases.
//!
//! First each new stripe is *staged* with the middle and courier houses. After the last upload,
//! every stripe is *sealed*, in one shuffled burst, with a third copy in the same two houses. Guards
//! hear of it only at a handover, so one that stalls its client's link sees nothing pause.

mod checkpoint;
mod randomizers;
mod receipts;
mod source;
mod staging;
mod stock;

use std::{io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use shelf_format::{
    FileKey, Pass,
    layout::{Kind, NAME_BYTES_MAX},
};
use shelf_net::{errand::Refusal, host::Task, roster::PassState};
use tokio::sync::Semaphore;

pub use self::checkpoint::Checkpoint;
use self::{
    receipts::stage_noise,
    source::{Reader, Source},
    staging::Staging,
    stock::Stock,
};
use super::{
    budget::acquire,
    progress::Progress,
    session::{Session, Trouble},
};
use crate::carrier::Carrier;

/// The most that a client has in publishing at once. Their indexes stay in memory: 50 MB for this.
pub const PUBLISH_BYTES_MAX: u64 = 32 << 30;
/// Further publishes wait for one of these to end.
const RUNNING_MAX: usize = 12;
/// Stacks in the making, over all publishes. Each takes up to 2 MiB.
const STACKS_MAX: usize = 28;
const SEEDS_AT_ONCE: usize = 16;

// A publish holds one place for its root while it waits for others.
const _: () = assert!(STACKS_MAX > RUNNING_MAX);

/// What is to be published, apart from its content.
pub struct Draft {
    pub name: String,
    pub kind: Kind,
    /// Lets a later publish of the same content skip what this one uploaded.
    pub checkpoint: Option<Arc<dyn Checkpoint>>,
}

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("publishing needs a pass. Start the client with --pass FILE")]
    NoPass,
    #[error("the network refused the pass: it is retired or unknown. Ask a steward for a new one")]
    PassRefused,
    #[error(
        "the network is full: its servers have no room for new files. Recent publishes may only \
         have borrowed it, so try again in five minutes. If that fails too, tell a steward"
    )]
    NetworkFull,
    #[error("offline: no server has answered for 60 s. Check your connection and try again")]
    Offline,
    #[error("the network is busy: it has taken nothing for 60 s. Try again later")]
    Busy,
    #[error("the network offered no stored data to mix the file with. Ask a steward to seed it")]
    NoRandomizers,
    #[error("too few servers gave receipts, so the file is not saved. Try again later")]
    TooFewReceipts,
    #[error("the servers are too old for this client, so the file is not saved. Tell a steward")]
    OldServers,
    #[error("a client can publish 32 GiB at once. Publish smaller parts, one after another")]
    TooLarge,
    #[error("the name is longer than {NAME_BYTES_MAX} bytes. Rename it")]
    NameTooLong,
    #[error("cannot read what is to be published: {0}")]
    Source(io::Error),
    #[error("cannot keep the record that lets a publish resume: {0}")]
    Checkpoint(io::Error),
}

/// What all of a client's publishes share.
pub(super) struct Publisher {
    carrier: Carrier,
    pass: Arc<Pass>,
    stock: Arc<Stock>,
    running: Arc<Semaphore>,
    stacks: Arc<Semaphore>,
    /// A permit for each [`source::CHUNK_BYTES`] of [`PUBLISH_BYTES_MAX`].
    chunks: Arc<Semaphore>,
}

impl Publisher {
    pub(super) fn new(carrier: Carrier, pass: Pass) -> Self {
        let semaphore = |permits| Arc::new(Semaphore::new(permits));
        Self {
            pass: Arc::new(pass),
            stock: Arc::new(Stock::new(&carrier)),
            carrier,
            running: semaphore(RUNNING_MAX),
            stacks: semaphore(STACKS_MAX),
            chunks: semaphore((PUBLISH_BYTES_MAX / source::CHUNK_BYTES as u64) as usize),
        }
    }

    pub(super) fn keep_stocked(&self) -> Task {
        self.stock.clone().keep_full()
    }

    pub(super) async fn publish(
        &self,
        draft: Draft,
        reader: Reader<'_>,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        if draft.name.len() > NAME_BYTES_MAX {
            return Err(PublishError::NameTooLong);
        }
        self.check_pass().await?;
        let _running = acquire(&self.running, 1).await;
        let (mut source, log) =
            Source::open(self.carrier.host(), draft, reader, &self.chunks).await?;
        let (staging, session) = (Staging::new(self, log, progress), Session::new(&self.carrier));
        let staged = staging.run(&mut source).await;
        if let Err(
            why @ (PublishError::NetworkFull | PublishError::TooLarge | PublishError::Source(_)),
        ) = &staged
        {
            receipts::release(&session, &self.pass, staging.new_stripes(), why, progress).await;
        }
        let (key, stripes) = staged?;
        progress.start_sealing();
        receipts::seal_all(&session, &self.pass, stripes, progress).await?;
        Ok(key)
    }

    pub(super) async fn seed(&self, count: usize) -> Result<(), PublishError> {
        self.check_pass().await?;
        let session = &Session::new(&self.carrier);
        // Seeds belong to no file, and the first publish should not wait for a handover.
        let one = |_| async {
            Ok(receipts::place(session, stage_noise(session, &self.pass).await?).await?)
        };
        stream::iter(0..count).map(one).buffer_unordered(SEEDS_AT_ONCE).try_collect().await
    }

    /// Refuses a pass that the roster refuses, before anything is uploaded. A pass that it does
    /// not know may be newer than this client's roster, so the servers get the last word.
    async fn check_pass(&self) -> Result<(), PublishError> {
        match self.carrier.directory().current().pass(&self.pass.key()) {
            PassState::Current => Ok(()),
            PassState::Retired => Err(PublishError::PassRefused),
            PassState::Unknown => {
                stage_noise(&Session::new(&self.carrier), &self.pass).await.map(drop)
            }
        }
    }
}

impl From<Trouble> for PublishError {
    fn from(trouble: Trouble) -> Self {
        match trouble {
            Trouble::Offline => Self::Offline,
            Trouble::Stalled | Trouble::Refused(Refusal::Busy) => Self::Busy,
            Trouble::Refused(Refusal::Full | Refusal::Lent) => Self::NetworkFull,
            Trouble::Refused(Refusal::BadPass) => Self::PassRefused,
            Trouble::Refused(Refusal::Malformed) => Self::OldServers,
            Trouble::Refused(_) | Trouble::Wrong => Self::TooFewReceipts,
        }
    }
}
