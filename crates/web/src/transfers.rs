//! Saves and publishes that the page started. They run in the client, so they outlive the tab.
//!
//! Pausing cancels the work and resuming starts it again, by the same resume that the commands use.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use axum::Json;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_client::Progress;
use shelf_format::{
    FileKey,
    printable::{printable, printable_path},
};
use shelf_net::host::{Pool, Task};
use shelf_sdk::{saving::Destination, source::Source};

use super::{
    Site,
    api::{Answer, Refusal, Shared},
    names, random_id,
    shelf::Choice,
};

const TRANSFERS_MAX: usize = 100;

/// Oldest first.
#[derive(Default)]
pub struct Transfers(Mutex<Vec<Transfer>>);

#[derive(Clone)]
pub enum Job {
    Save { key: FileKey, path: PathBuf, only: Option<Vec<u8>> },
    Publish(Arc<Source>),
}

struct Transfer {
    id: String,
    job: Job,
    size: u64,
    progress: Progress,
    /// How far earlier runs got. A resumed run counts from zero again, quickly.
    reached: u64,
    phase: Phase,
}

enum Phase {
    Running { _task: Task },
    Paused,
    Failed(String),
    Saved,
    Published(FileKey),
}

#[derive(Deserialize)]
pub struct Steering {
    transfer: String,
    action: Action,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Pause,
    Resume,
    /// Forgets the transfer, and deletes the pieces of an unfinished save.
    Remove,
}

impl Transfers {
    pub fn views(&self) -> Vec<Value> {
        self.0.lock().iter().map(Transfer::view).collect()
    }

    pub fn key_of(&self, id: &str) -> Option<FileKey> {
        match &self.0.lock().iter().find(|transfer| transfer.id == id)?.phase {
            Phase::Published(key) => Some(key.clone()),
            _ => None,
        }
    }

    /// A save that is already listed and unfinished is resumed instead.
    pub fn add(&self, site: &Arc<Site>, job: Job, size: u64) -> Answer {
        let mut list = self.0.lock();
        let index = match list.iter().position(|it| it.is_unfinished() && it.job.is_same_save(&job))
        {
            Some(index) => index,
            None => {
                if list.len() >= TRANSFERS_MAX {
                    // Never a publish, whose key may be nowhere else.
                    let saved = list.iter().position(|it| matches!(it.phase, Phase::Saved));
                    list.remove(
                        saved.ok_or(Refusal::new("the list of transfers is full. Remove some"))?,
                    );
                }
                let (id, progress) = (random_id(), Progress::default());
                let (reached, phase) = (0, Phase::Paused);
                list.push(Transfer { id, job, size, progress, reached, phase });
                list.len() - 1
            }
        };
        list[index].resume(site);
        Ok(Json(json!({ "transfer": list[index].id })))
    }

    /// Where unfinished saves are going.
    fn paths(&self) -> Vec<PathBuf> {
        let path = |transfer: &Transfer| match &transfer.job {
            Job::Save { path, .. } if transfer.is_unfinished() => Some(path.clone()),
            _ => None,
        };
        self.0.lock().iter().filter_map(path).collect()
    }
}

impl Transfer {
    fn is_unfinished(&self) -> bool {
        matches!(self.phase, Phase::Running { .. } | Phase::Paused | Phase::Failed(_))
    }

    fn is_delivering(&self) -> bool {
        matches!(self.job, Job::Save { .. }) && self.progress.total() == Some(self.progress.done())
    }

    fn done(&self) -> u64 {
        self.progress.done().max(self.reached).min(self.size)
    }

    fn resume(&mut self, site: &Arc<Site>) {
        if !matches!(self.phase, Phase::Paused | Phase::Failed(_)) {
            return;
        }
        (self.reached, self.progress) = (self.done(), Progress::default());
        let (id, job, progress) = (self.id.clone(), self.job.clone(), self.progress.clone());
        let (host, site) = (site.service.host(), site.clone());
        let _task = host.spawn_owned(Pool::Work, async move {
            let outcome = job.run(&site, &progress).await;
            let phase = outcome.unwrap_or_else(|error| Phase::Failed(site.refusal(error).1));
            if let Some(transfer) = site.transfers.0.lock().iter_mut().find(|it| it.id == id) {
                transfer.phase = phase;
            }
        });
        self.phase = Phase::Running { _task };
    }

    fn view(&self) -> Value {
        let (kind, name, folder) = match &self.job {
            Job::Save { path, .. } => {
                let name = path.file_name().map(|name| printable_path(name.as_ref()));
                ("save", name, path.parent().map(names::familiar))
            }
            Job::Publish(source) => ("publish", Some(printable(&source.name)), None),
        };
        let (phase, error) = match &self.phase {
            Phase::Running { .. } if self.progress.sealing() => ("sealing", None),
            Phase::Running { .. } => ("running", None),
            Phase::Paused => ("paused", None),
            Phase::Failed(error) => ("failed", Some(error)),
            Phase::Saved | Phase::Published(_) => ("done", None),
        };
        json!({
            "id": self.id, "kind": kind, "name": name, "folder": folder,
            "size": self.size, "done": self.done(), "phase": phase, "error": error,
        })
    }
}

impl Job {
    fn is_same_save(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Save { key, only, path }, Self::Save { key: k, only: o, path: p }) => {
                (key, only, path.parent()) == (k, o, p.parent())
            }
            _ => false,
        }
    }

    async fn run(self, site: &Site, progress: &Progress) -> Result<Phase> {
        match self {
            Self::Save { key, path, only } => {
                let to = Destination { only, ..Destination::new(path) };
                site.service.save(&key, to, progress).await?;
                Ok(Phase::Saved)
            }
            Self::Publish(source) => {
                Ok(Phase::Published(site.service.publish_source(source, progress).await?))
            }
        }
    }
}

/// Saves under a name that nothing in the downloads folder has, so nothing is ever replaced.
pub async fn save(site: Shared, Json(choice): Json<Choice>) -> Answer {
    let item = site.shelf.find(&choice.item)?;
    let part = item.part(choice.entry)?;
    let (folder, taken) = (site.downloads.lock().clone(), site.transfers.paths());
    let is_free = move |path: &PathBuf| !taken.contains(path) && path.symlink_metadata().is_err();
    let free = move || names::numbered(&folder, &part.save_name).find(is_free);
    let path = site.service.host().blocking(free).await;
    let path = path.ok_or(Refusal::new("too many files have this name. Save in another folder"))?;
    let job = Job::Save { key: item.key.clone(), path, only: part.only };
    site.transfers.add(&site, job, part.range.end - part.range.start)
}

pub async fn steer(site: Shared, Json(steering): Json<Steering>) -> Answer<()> {
    let abandoned = {
        let mut list = site.transfers.0.lock();
        let index = list.iter().position(|transfer| transfer.id == steering.transfer);
        let index = index.ok_or(Refusal::new("this transfer is no longer listed"))?;
        match (steering.action, &list[index].phase) {
            // Its output may already be taking its name, which a resume would find in its way.
            (Action::Pause, _) if list[index].is_delivering() => {}
            (Action::Pause, Phase::Running { .. }) => list[index].phase = Phase::Paused,
            (Action::Resume, _) => list[index].resume(&site),
            (Action::Pause | Action::Remove, _) => {}
        }
        let removed = matches!(steering.action, Action::Remove).then(|| list.remove(index));
        removed.filter(Transfer::is_unfinished).map(|transfer| transfer.job)
    };
    if let Some(Job::Save { key, path, only }) = abandoned {
        let to = Destination { only, ..Destination::new(path) };
        site.service.discard(&key, &to).await.map_err(|error| site.refusal(error))?;
    }
    Ok(Json(()))
}
