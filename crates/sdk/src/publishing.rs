//! Publishing through a running client, with a checkpoint in its home.

use std::{io, sync::Arc, thread};

use bytes::Bytes;
use futures::stream;
use shelf_client::{Draft, Kind, Progress, PublishError};
use shelf_format::FileKey;
use tokio::{io::AsyncRead, sync::mpsc};
use tokio_util::io::StreamReader;

use crate::{
    Error, Service,
    checkpoint::Journal,
    source::{Source, SourceError},
};

const CHUNKS_AHEAD: usize = 4;

impl Source {
    /// Whether to publish this again after so many `runs` have ended in [`PublishError::Reclaimed`].
    pub fn may_run_again(&self, runs: usize) -> bool {
        self.size().is_some() && runs < 3
    }
}

impl Service {
    /// Publishes a surveyed source, resuming an earlier try. It gives a key only once every block
    /// is saved, and only if the source is still what was surveyed.
    pub async fn publish_source(
        &self,
        source: Arc<Source>,
        progress: &Progress,
    ) -> Result<FileKey, Error> {
        let (measured, mut runs) = (source.clone(), 0);
        let stored_bytes_min = self.host().blocking(move || measured.stored_bytes_min()).await;
        loop {
            runs += 1;
            match self.run_publish(source.clone(), stored_bytes_min, progress).await {
                Err(Error::Publish(PublishError::Reclaimed)) if source.may_run_again(runs) => {
                    progress.restart();
                }
                outcome => return outcome,
            }
        }
    }

    async fn run_publish(
        &self,
        source: Arc<Source>,
        stored_bytes_min: u64,
        progress: &Progress,
    ) -> Result<FileKey, Error> {
        let (chunks, mut queue) = mpsc::channel(CHUNKS_AHEAD);
        let reading = source.clone();
        let read = move || {
            let send = |chunk| {
                let sent = chunks.blocking_send(Ok(Bytes::from(chunk)));
                sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
            };
            if let Err(error) = reading.read_chunks(send) {
                let _ = chunks.blocking_send(Err(io::Error::other(error)));
            }
        };
        // A thread of its own, since on a slow lane it would hold a pooled one for hours.
        thread::Builder::new().spawn(read).map_err(PublishError::Source)?;
        let reader = StreamReader::new(stream::poll_fn(move |context| queue.poll_recv(context)));
        let kind = if source.folder().is_some() { Kind::Folder } else { Kind::File };
        let draft = Draft { stored_bytes_min, ..Draft::new(source.name.clone(), kind) };
        let published = self.publish(draft, source.ticket(), reader, progress);
        let key = published.await.map_err(|error| match error {
            PublishError::Source(cause) => match cause.downcast::<SourceError>() {
                Ok(cause) => Error::Source(cause),
                Err(cause) => PublishError::Source(cause).into(),
            },
            error => error.into(),
        })?;
        self.host().blocking(move || source.ensure_unchanged()).await?;
        Ok(key)
    }

    /// Publishes a stream. A `ticket` names its exact content, so that the publish can be resumed.
    /// It must be unguessable without that source, since it unlocks the checkpoint.
    pub async fn publish(
        &self,
        draft: Draft,
        ticket: Option<[u8; 32]>,
        source: impl AsyncRead + Unpin + Send,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        let key = self.publish_keeping_checkpoint(draft, ticket, source, progress).await?;
        if let Some(ticket) = ticket {
            self.remove_checkpoint(&ticket).await;
        }
        Ok(key)
    }

    /// For a caller that may die before it has passed the key on. Until it calls
    /// [`Self::remove_checkpoint`], publishing the source again gives the same key at no cost.
    pub async fn publish_keeping_checkpoint(
        &self,
        draft: Draft,
        ticket: Option<[u8; 32]>,
        source: impl AsyncRead + Unpin + Send,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        let journal = match ticket {
            Some(ticket) => Journal::open(self, self.home(), &ticket).await,
            None => None,
        };
        let checkpoint = journal.clone().map(|journal| journal as _);
        let draft = Draft { checkpoint: checkpoint.or(draft.checkpoint), ..draft };
        let result = self.client().publish(draft, source, progress).await;
        if let Some(journal) = journal {
            // Stacks that cannot be sealed would fail every resumed try in the same way.
            if matches!(result, Err(PublishError::TooFewReceipts)) {
                self.host().blocking(move || journal.remove()).await;
            }
        }
        result
    }

    /// Removes what would let the publish of this source resume.
    pub async fn remove_checkpoint(&self, ticket: &[u8; 32]) {
        if let Some(journal) = Journal::open(self, self.home(), ticket).await {
            self.host().blocking(move || journal.remove()).await;
        }
    }
}
