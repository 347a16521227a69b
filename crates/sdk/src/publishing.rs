//! Publishing through a running client. The paid work itself is [`shelf_client::Work`].

use std::{io, sync::Arc, thread};

use bytes::Bytes;
use futures::stream;
use shelf_client::{Cost, Draft, Kind, Progress, PublishError, Reuse, Ticket};
use shelf_format::FileKey;
use tokio::{
    io::AsyncRead,
    sync::{mpsc, oneshot},
};
use tokio_util::io::StreamReader;

use crate::{
    Error, LeftPublishing, Service, checkpoint,
    home::Home,
    source::{HeldPipe, Source, SourceError, no_worker, tokens_max},
};

const CHUNKS_AHEAD: usize = 4;

impl Source {
    /// What the client of `home` is told of this source. For a pass with an allowance, its size is exact.
    pub fn draft(&self, home: &Home, is_rationed: bool) -> Result<Draft, SourceError> {
        self.refuse_telling_name()?;
        let reuse = self.resume_in(home)?;
        let draft = Draft {
            ticket: self.ticket(),
            reuse,
            base: self.base(),
            ..Draft::new(self.name.clone(), self.kind())
        };
        Ok(if is_rationed {
            draft.of_stripes(self.stripes()?.unwrap_or(0))
        } else {
            Draft { stored_bytes_min: self.stored_bytes_min(), ..draft }
        })
    }

    pub(crate) fn kind(&self) -> Kind {
        if self.folder().is_some() { Kind::Folder } else { Kind::File }
    }
}

impl Service {
    /// What publishing `source` would cost and leave. `None` for a pipe, or a pass with no limit.
    /// The next publish of `source` is refused if it would cost more.
    pub async fn cost_of(&self, source: &Arc<Source>) -> Result<Option<Cost>, Error> {
        if source.size().is_none() || self.client().wallet().is_none() {
            return Ok(None);
        }
        let cost = self.client().cost(&self.draft_of(source).await?.plan()).await?;
        *source.quoted.lock() = cost.as_ref().map(|cost| cost.due);
        Ok(cost)
    }

    /// Publishes a surveyed source, resuming an earlier try. It gives a key only once every block
    /// is saved, and only if the source is still what was surveyed.
    ///
    /// Mail, PDFs and Office files need [`serve_if_worker`](crate::serve_if_worker). With an
    /// allowance, a pipe is read to its end before anything is spent. A pipe has only one try.
    ///
    /// It looks for no covered text or identifying details. `shelf_summary::with_reports` does.
    pub async fn publish_source(
        &self,
        source: Arc<Source>,
        progress: &Progress,
    ) -> Result<FileKey, Error> {
        let key = self.publish_source_keeping_checkpoint(source.clone(), false, progress).await?;
        if let Some(ticket) = source.ticket() {
            self.remove_checkpoint(&ticket).await;
        }
        Ok(key)
    }

    /// As [`Self::publish_source`], but the checkpoint stays until [`Self::remove_checkpoint`] is
    /// given the source's ticket. See [`shelf_client::Client::standing_out`] for `has_agreed`.
    pub async fn publish_source_keeping_checkpoint(
        &self,
        source: Arc<Source>,
        has_agreed: bool,
        progress: &Progress,
    ) -> Result<FileKey, Error> {
        if source.is_searched.get().is_none() {
            let (source, home) = (source.clone(), self.home().clone());
            let search = move || source.refuse_packed_secrets(&home, |(), _, _| no_worker());
            self.host().blocking(search).await?;
        }
        let due_max = *source.quoted.lock();
        let draft = Draft { due_max, ..self.draft_of(&source).await? };
        let plan = Draft { reuse: Reuse::ALL, ..draft.clone() }.plan();
        let outcome = tokio::select! {
            biased;
            outcome = self.upload(&source, draft, has_agreed, progress) => outcome,
            Ok(change) = watch_in_background(source.clone()) => Err(change.into()),
        };
        let Err(Error::Source(cause)) = outcome else {
            return outcome.inspect(|_| *source.quoted.lock() = None);
        };
        let spent = self.client().cost(&plan).await.ok().flatten().map_or(0, |cost| cost.paid);
        let (home, from) = (self.home().clone(), source.ticket());
        if let Some((from, to)) =
            from.zip(self.host().blocking(move || source.successor_in(&home)).await)
        {
            self.client().hand_over_checkpoint(from, to).await?;
        }
        Err(Error::of_source(cause, spent))
    }

    async fn upload(
        &self,
        source: &Arc<Source>,
        draft: Draft,
        has_agreed: bool,
        progress: &Progress,
    ) -> Result<FileKey, Error> {
        let held = self.hold_pipe(source).await?.map(Arc::new);
        let draft = match &held {
            Some(held) => draft.of_stripes(held.stripes),
            None => draft,
        };
        let work = self.client().standing_out(has_agreed).begin(&draft.plan()).await?;
        let mut is_unread = true;
        let open = || {
            let can_read = std::mem::take(&mut is_unread) || source.size().is_some();
            can_read.then(|| read_in_background(source.clone(), held.clone(), self.home().clone()))
        };
        let key = work.publish(draft, open, progress).await.map_err(|error| match error {
            PublishError::Source(cause) => match cause.downcast::<SourceError>() {
                Ok(cause) => Error::Source(cause),
                Err(cause) => PublishError::Source(cause).into(),
            },
            error => error.into(),
        })?;
        let (ticket, source) = (source.ticket(), source.clone());
        self.host().blocking(move || source.ensure_unchanged()).await?;
        self.note_finished(ticket).await;
        Ok(key)
    }

    /// All of a pipe that must be paid for, so that nothing is spent on one that fails or does not fit.
    async fn hold_pipe(&self, source: &Arc<Source>) -> Result<Option<HeldPipe>, SourceError> {
        let Some(allowance) = self.status().allowance.filter(|_| source.size().is_none()) else {
            return Ok(None);
        };
        let stripes_max = tokens_max(&allowance).map_or(usize::MAX, |tokens| tokens as usize);
        let (source, home) = (source.clone(), self.home().clone());
        let (report, held) = oneshot::channel();
        let hold = move || {
            let held = HeldPipe::fill(home.path(), &source.name, stripes_max, |keep| {
                let keep = |chunk| match report.is_closed() {
                    true => Err(io::ErrorKind::BrokenPipe.into()),
                    false => keep(chunk),
                };
                source.read_refusing_packed_secrets(&home, |_, _| no_worker(), keep)
            });
            let _ = report.send(held);
        };
        // A thread of its own, since a pipe may stay silent for hours.
        thread::Builder::new().spawn(hold).map_err(SourceError::Cancelled)?;
        held.await.map_err(|error| SourceError::Cancelled(io::Error::other(error)))?.map(Some)
    }

    /// Publishes a stream. A `ticket` names its exact content, so that the publish can be resumed.
    /// It must be unguessable without that source, since it unlocks the checkpoint.
    pub async fn publish(
        &self,
        draft: Draft,
        ticket: Option<Ticket>,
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
        ticket: Option<Ticket>,
        source: impl AsyncRead + Unpin + Send,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        let ticket = ticket.or(draft.ticket);
        let key = self.client().publish(Draft { ticket, ..draft }, source, progress).await?;
        self.note_finished(ticket).await;
        Ok(key)
    }

    /// Has [`Self::unfinished_publishing`] count this publish's key until its checkpoint is removed.
    pub async fn note_finished(&self, ticket: Option<Ticket>) {
        if let Some(ticket) = ticket {
            let home = self.home().clone();
            self.host().blocking(move || checkpoint::note_finished(&home, &ticket)).await;
        }
    }

    /// Removes what would let the publish of this source resume.
    pub async fn remove_checkpoint(&self, ticket: &Ticket) {
        self.client().remove_checkpoint(*ticket).await;
    }

    /// What publishes and posts have left, apart from running ones and those with these tickets.
    pub async fn unfinished_publishing(&self, mut except: Vec<Ticket>) -> Option<LeftPublishing> {
        except.extend(self.client().tickets_in_use());
        let home = self.home().clone();
        let describe = move || checkpoint::describe(&checkpoint::all_except(&home, &except).ok()?);
        self.host().blocking(describe).await
    }

    /// Removes every checkpoint but those with these tickets. What they have paid for is lost, and
    /// so are the keys that they could give again.
    pub async fn forget_unfinished_publishing(
        &self,
        except: Vec<Ticket>,
    ) -> Result<(), PublishError> {
        if self.client().tickets_in_use().iter().any(|ticket| !except.contains(ticket)) {
            return Err(PublishError::UnderWay);
        }
        let home = self.home().clone();
        let remove = move || {
            checkpoint::remove(&home.checkpoints_path(), checkpoint::all_except(&home, &except)?)
        };
        self.host().blocking(remove).await.map_err(PublishError::Checkpoint)
    }

    async fn draft_of(&self, source: &Arc<Source>) -> Result<Draft, SourceError> {
        let (source, is_rationed) = (source.clone(), self.client().wallet().is_some());
        let home = self.home().clone();
        self.host().blocking(move || source.draft(&home, is_rationed)).await
    }
}

/// It looks on a thread of its own, since the source's disk may hang.
async fn watch_in_background(
    source: Arc<Source>,
) -> Result<SourceError, oneshot::error::RecvError> {
    let ((_running, running), (report, change)) = (std::sync::mpsc::channel(), oneshot::channel());
    let watch = move || source.wait_for_change(&running).map(|change| report.send(change));
    // Without it, the last reading still holds the key back.
    let _ = thread::Builder::new().spawn(watch);
    change.await
}

fn read_in_background(
    source: Arc<Source>,
    held: Option<Arc<HeldPipe>>,
    home: Home,
) -> impl AsyncRead + Send {
    let (chunks, mut queue) = mpsc::channel(CHUNKS_AHEAD);
    let failures = chunks.clone();
    let read = move || {
        let send = |chunk| {
            let sent = chunks.blocking_send(Ok(Bytes::from(chunk)));
            sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
        };
        let read = match held {
            Some(held) => held.read_chunks(send),
            None => source.read_refusing_packed_secrets(&home, |_, _| no_worker(), send),
        };
        if let Err(error) = read {
            let _ = chunks.blocking_send(Err(io::Error::other(error)));
        }
    };
    // A thread of its own, since on a slow lane it would hold a pooled one for hours.
    if let Err(error) = thread::Builder::new().spawn(read) {
        let _ = failures.try_send(Err(error));
    }
    StreamReader::new(stream::poll_fn(move |context| queue.poll_recv(context)))
}
