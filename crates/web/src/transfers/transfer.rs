//! One save, publish or post, from its start to its outcome.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde_json::{Value, json};
use shelf_client::status::Notice;
use shelf_client::{
    Progress, Ticket,
    feeds::{Post, Posted, Surcharge},
    wallet::Amount,
};
use shelf_format::{
    FileKey,
    feed::FeedSecret,
    printable::{printable, printable_path},
};
use shelf_net::host::{Pool, Task};
use shelf_reading::{Cause, Refusal};
use shelf_sdk::{
    Error,
    saving::{Destination, Renamed},
    source::Source,
};
use tokio::time::sleep;

use crate::{Site, familiar, publishing::Selection, random_id, unix_seconds};

/// A run waits for the network by itself, mostly for a minute, so this need not grow.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Job {
    Save(Box<Save>),
    Publish {
        source: Arc<Source>,
        /// For another summary, should the source change.
        selection: Arc<Selection>,
        /// Whether the user has agreed to spend tokens that stand out.
        stand_out: bool,
    },
    Post {
        feed: Arc<FeedSecret>,
        post: Box<Post>,
        stand_out: bool,
        despite_gaps: bool,
        surcharge: Arc<Mutex<Option<Surcharge>>>,
    },
}

#[derive(Clone)]
pub struct Save {
    pub key: FileKey,
    /// As it was published.
    pub name: Vec<u8>,
    pub to: Destination,
}

/// How much a transfer moves.
#[derive(Clone, Copy, Default)]
pub struct Size {
    /// As its progress is counted. A folder's has the list of files.
    pub content: u64,
    /// As the user is told.
    pub files: u64,
    /// As it is sent, after compression, if that is known.
    pub stored: Option<u64>,
}

pub struct Transfer {
    pub id: String,
    pub job: Job,
    pub phase: Phase,
    size: Size,
    started: SystemTime,
    progress: Progress,
    /// How far earlier runs got. A resumed run counts from zero again, quickly.
    reached: u64,
    /// Why the last run of a save or publish ended, if that was an outage. The next has then begun by itself.
    outage: Option<Notice>,
}

pub enum Phase {
    Running {
        _task: Task,
    },
    Paused,
    Failed {
        notice: Notice,
        /// The source has changed, so trying again needs a new summary.
        is_outdated: bool,
    },
    Saved {
        /// A line for each name that the disk could not take.
        renamed: Vec<Notice>,
    },
    Published {
        key: FileKey,
        /// Until the key is copied, posted or cleared, a repeat gives it again at no cost.
        /// A later publish of the changed source has the same ticket, but another id.
        checkpoint: Option<(Ticket, [u8; 32])>,
    },
    Posted(Posted),
}

impl Transfer {
    /// It starts out paused.
    pub fn new(job: Job, size: Size) -> Self {
        let (id, started, progress) = (random_id(), SystemTime::now(), Progress::default());
        let phase = Phase::Paused;
        Self { id, job, phase, size, started, progress, reached: 0, outage: None }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Saved { .. } | Phase::Published { .. } | Phase::Posted(_))
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Paused | Phase::Failed { .. })
    }

    pub fn unfinished_save(&self) -> Option<&Save> {
        match &self.job {
            Job::Save(save) if !self.is_finished() => Some(save),
            _ => None,
        }
    }

    /// The key of a finished publish.
    pub fn key(&self) -> Option<&FileKey> {
        if let Phase::Published { key, .. } = &self.phase { Some(key) } else { None }
    }

    /// The ticket of the checkpoint that this can still use.
    pub fn checkpoint(&self) -> Option<Ticket> {
        if let Phase::Published { checkpoint, .. } = self.phase {
            checkpoint.map(|(ticket, _)| ticket)
        } else {
            self.job.ticket()
        }
    }

    pub fn pause(&mut self) {
        // Its output may already be taking its name, which a resume would find in its way.
        let is_delivering =
            self.unfinished_save().is_some() && self.progress.total() == Some(self.progress.done());
        // A post that began again could appear twice.
        let is_post = matches!(self.job, Job::Post { .. });
        if matches!(self.phase, Phase::Running { .. }) && !is_delivering && !is_post {
            self.phase = Phase::Paused;
        }
    }

    pub fn resume(&mut self, site: &Arc<Site>) {
        if !self.is_stopped() {
            return;
        }
        self.size.content = self.content();
        (self.reached, self.progress) = (self.done(), Progress::default());
        let (id, job, progress) = (self.id.clone(), self.job.clone(), self.progress.clone());
        let (has_begun, ticket) = (self.reached > 0, job.ticket());
        let (host, site) = (site.service.host(), site.clone());
        let is_post = matches!(job, Job::Post { .. });
        self.outage = None;
        let _task = host.spawn_owned(Pool::Work, async move {
            let outcome = job.run(&site, &progress, has_begun).await;
            let mut outage = None;
            let phase = outcome.unwrap_or_else(|error| {
                let is_outdated = error.downcast_ref().is_some_and(Error::is_outdated);
                let is_outage = error.downcast_ref().is_some_and(Error::is_outage);
                let Refusal { cause, notice } = site.explain(error);
                // A post that began again could appear twice.
                let goes_on = !is_post && (is_outage || cause == Cause::Outage);
                outage = goes_on.then(|| notice.clone());
                Phase::Failed { is_outdated, notice }
            });
            if outage.is_some() {
                sleep(RETRY_PAUSE).await;
            }
            if let Some(ticket) = ticket {
                site.transfers.disown_if_gone(ticket, &site.service).await;
            }
            let _ = site.transfers.with(&id, |transfer| {
                if let (Job::Publish { source, .. }, Phase::Published { .. }) =
                    (&mut transfer.job, &phase)
                {
                    *source = Arc::new(source.without_content());
                }
                transfer.phase = phase;
                if outage.is_some() {
                    transfer.resume(&site);
                    transfer.outage = outage;
                }
            });
        });
        self.phase = Phase::Running { _task };
    }

    pub fn view(&self) -> Value {
        let folder = |path: &Path| path.parent().map(familiar).unwrap_or_default();
        let (kind, name, place) = match &self.job {
            Job::Save(save) => ("save", file_name(&save.to.path), folder(&save.to.path)),
            Job::Publish { source, .. } => {
                ("publish", printable(&source.name), folder(source.path()))
            }
            Job::Post { feed, post, .. } => {
                ("post", printable(&post.title), printable(feed.name()))
            }
        };
        let (Size { files, stored, .. }, content) = (self.size, self.content());
        let shown = |bytes: u64| (bytes as f64 / content.max(1) as f64 * files as f64).round();
        let mut view = json!({
            "id": self.id, "kind": kind, "name": name, "where": place,
            "started": unix_seconds(self.started), "size": files, "storedBytes": stored,
            "done": shown(self.done()) as u64,
            "moved": shown(self.progress.done().saturating_sub(self.progress.reused())) as u64,
        });
        if let Job::Post { surcharge, .. } = &self.job {
            view["surcharge"] = json!(surcharge.lock().map(|it| Amount(it.0).to_string()));
        }
        view["phase"] = json!(match &self.phase {
            Phase::Running { .. } if self.progress.sealing() => "sealing",
            Phase::Running { .. }
                if self.outage.is_some() && self.progress.done() == self.progress.reused() =>
            {
                view["error"] = json!(self.outage);
                "waiting"
            }
            Phase::Running { .. } => "running",
            Phase::Paused => "paused",
            Phase::Failed { notice, is_outdated } => {
                view["error"] = json!(notice);
                if let (Job::Publish { selection, .. }, true) = (&self.job, is_outdated) {
                    view["outdated"] = json!(selection);
                }
                "failed"
            }
            Phase::Saved { renamed } => {
                view["renamed"] = json!(renamed);
                "done"
            }
            Phase::Posted(Posted { number, edition }) => {
                view["posted"] = json!({ "number": number, "edition": edition });
                "done"
            }
            Phase::Published { key, checkpoint } => {
                view["resumable"] = json!(checkpoint.is_some());
                view["key"] = json!(key.expose_text());
                "done"
            }
        });
        view
    }

    pub fn done(&self) -> u64 {
        self.progress.done().max(self.reached).min(self.content())
    }

    /// A save from a zip counts the packed bytes.
    fn content(&self) -> u64 {
        let is_save = matches!(self.job, Job::Save(_));
        self.progress.total().filter(|_| is_save).unwrap_or(self.size.content)
    }
}

impl Job {
    /// The ticket of a publish.
    pub fn ticket(&self) -> Option<Ticket> {
        if let Self::Publish { source, .. } = self { source.ticket() } else { None }
    }

    async fn run(self, site: &Site, progress: &Progress, has_begun: bool) -> anyhow::Result<Phase> {
        match self {
            Self::Save(save) => {
                let Save { key, name, to } = *save;
                let saved = to.path.file_name().unwrap_or_default().to_owned();
                let mut renamed = site.service.save(&key, to, progress).await?;
                if saved.as_encoded_bytes() != name {
                    renamed.insert(0, Renamed { published: name, saved: saved.into() });
                }
                let names = |it: &Renamed| (printable(&it.published), printable_path(&it.saved));
                let renamed = shelf_reading::renaming_notices(renamed.iter().map(names).collect());
                Ok(Phase::Saved { renamed })
            }
            Self::Publish { source, stand_out, .. } => {
                let (ticket, client) = (source.ticket(), site.service.client());
                if let Some(ticket) = ticket.filter(|_| has_begun && client.wallet().is_some())
                    && client.checkpoint_id(ticket).await?.is_none()
                {
                    return Ok(Phase::Failed {
                        notice: Refusal::new("error-overtaken").notice,
                        is_outdated: true,
                    });
                }
                let key =
                    site.service.publish_source_keeping_checkpoint(source, stand_out, progress);
                let (key, mut checkpoint) = (key.await?, None);
                if let Some(ticket) = ticket {
                    // The key must not be lost to an error here. The home's card then counts it.
                    let id = client.checkpoint_id(ticket).await.ok().flatten();
                    checkpoint = id.map(|id| (ticket, id));
                }
                Ok(Phase::Published { key, checkpoint })
            }
            Self::Post { feed, post, stand_out, despite_gaps, surcharge } => {
                let key = post.key.clone();
                let feeds = site.service.feeds().despite_gaps(despite_gaps);
                let feeds = feeds.on_surcharge(move |it| *surcharge.lock() = Some(it));
                let posted = feeds.post_standing_out(&feed, *post, stand_out).await?;
                // The key's row says so if this fails.
                let _ = site.transfers.release(&key, &site.service).await;
                Ok(Phase::Posted(posted))
            }
        }
    }
}

fn file_name(path: &Path) -> String {
    printable_path(path.file_name().unwrap_or_default().as_ref())
}
