//! Saves, publishes and posts that the page started. They run in the client, and outlive the tab.
//!
//! Pausing cancels the work and resuming starts it again, by the same resume that the commands use.

mod transfer;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::Json;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use shelf_browse::{Node, split};
use shelf_client::Ticket;
use shelf_reading::Choice;
use shelf_sdk::{FileKey, Service, saving::Destination};

pub use self::transfer::{Job, Size};
use self::transfer::{Phase, Save, Transfer};
use super::{
    Site,
    api::{Answer, Refusal, Shared},
    names,
};

const TRANSFERS_MAX: usize = 100;
const CHECK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Transfers {
    /// Oldest first.
    list: Mutex<Vec<Transfer>>,
    checked_at: Mutex<Option<Instant>>,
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
    /// Ends an unfinished transfer, and deletes a save's pieces.
    Cancel,
    /// Forgets a finished one, and a publish's key with it.
    Clear,
    /// The user has copied a publish's key.
    Copied,
}

impl Transfers {
    /// The list for a tab, which nobody may be looking at.
    pub fn show(&self) -> Vec<Value> {
        self.list.lock().iter().map(Transfer::view).collect()
    }

    /// Removes the checkpoints of the publishes that gave `key`, which is safe elsewhere now.
    async fn release(&self, key: &FileKey, service: &Service) -> Result<(), Refusal> {
        let tickets = || -> Vec<_> {
            let list = self.list.lock();
            list.iter()
                .filter(|it| it.key() == Some(key))
                .filter_map(Transfer::checkpoint)
                .collect()
        };
        for ticket in tickets() {
            self.disown_if_gone(ticket, service).await;
        }
        for ticket in tickets() {
            service.remove_checkpoint(&ticket).await;
            self.disown_if_gone(ticket, service).await;
        }
        tickets().is_empty().then_some(()).ok_or(Refusal::new("error-key-can-be-made"))
    }

    /// Parts finished publishes from `ticket`, if the checkpoint under it is no longer theirs.
    async fn disown_if_gone(&self, ticket: Ticket, service: &Service) {
        let finished = self.finished_checkpoints();
        let Ok(now) = service.client().checkpoint_id(ticket).await else { return };
        for transfer in self.list.lock().iter_mut() {
            if let Phase::Published { checkpoint, .. } = &mut transfer.phase {
                // One that has finished meanwhile is newer than what was read.
                checkpoint
                    .take_if(|it| finished.contains(it) && it.0 == ticket && Some(it.1) != now);
            }
        }
    }

    fn finished_checkpoints(&self) -> Vec<(Ticket, [u8; 32])> {
        let of = |transfer: &Transfer| match transfer.phase {
            Phase::Published { checkpoint, .. } => checkpoint,
            _ => None,
        };
        self.list.lock().iter().filter_map(of).collect()
    }

    /// A later publish of a changed source replaces its checkpoint, be it the page's or a command's.
    pub async fn disown_replaced(&self, service: &Service) {
        let now = Instant::now();
        if self.checked_at.lock().is_some_and(|last| now < last + CHECK_EVERY) {
            return;
        }
        *self.checked_at.lock() = Some(now);
        for (ticket, _) in self.finished_checkpoints() {
            self.disown_if_gone(ticket, service).await;
        }
    }

    /// The checkpoints that listed publishes can use.
    pub fn checkpoints(&self) -> Vec<Ticket> {
        self.list.lock().iter().filter_map(Transfer::checkpoint).collect()
    }

    /// How far the listed save of all of this publication has got, once it knows.
    pub fn bytes_arrived(&self, key: &FileKey) -> Option<u64> {
        let is_whole = |save: &Save| save.key == *key && save.to.only.is_none();
        let list = self.list.lock();
        let same = list.iter().find(|it| it.unfinished_save().is_some_and(is_whole));
        same.map(Transfer::done).filter(|done| *done > 0)
    }

    /// Lists and starts a job, and returns its id.
    pub fn add(&self, site: &Arc<Site>, job: Job, size: Size) -> Result<String, Refusal> {
        let (ticket, mut list) = (job.ticket(), self.list.lock());
        // The new row goes on from a stopped one of the same source, which would then pay again.
        list.retain(|it| !(it.is_stopped() && ticket.is_some() && it.job.ticket() == ticket));
        if list.len() >= TRANSFERS_MAX {
            // Never a publish, whose key may be nowhere else.
            let saved = list.iter().position(|it| matches!(it.phase, Phase::Saved { .. }));
            list.remove(saved.ok_or(Refusal::new("error-transfers-full"))?);
        }
        let mut transfer = Transfer::new(job, size);
        transfer.resume(site);
        let id = transfer.id.clone();
        list.push(transfer);
        Ok(id)
    }

    /// Pauses everything, unless a publish has a key that is not among those `seen`.
    pub fn halt(&self, seen: &[String]) -> bool {
        let mut list = self.list.lock();
        if list
            .iter()
            .any(|it| matches!(it.phase, Phase::Published { .. }) && !seen.contains(&it.id))
        {
            return false;
        }
        list.iter_mut().for_each(Transfer::pause);
        true
    }

    /// Where the listed saves keep their pieces.
    pub fn partial_paths(&self, service: &Service) -> Vec<PathBuf> {
        let path = |save: &Save| service.partial_path(&save.key, &save.to).ok();
        self.list.lock().iter().filter_map(Transfer::unfinished_save).filter_map(path).collect()
    }

    fn with<T>(&self, id: &str, change: impl FnOnce(&mut Transfer) -> T) -> Result<T, Refusal> {
        let mut list = self.list.lock();
        list.iter_mut().find(|it| it.id == id).map(change).ok_or_else(not_listed)
    }

    /// Removes a transfer if it is as the user saw it. One may finish while they are being asked.
    fn take(&self, id: &str, is_finished: bool) -> Result<Transfer, Refusal> {
        let mut list = self.list.lock();
        let index = list.iter().position(|it| it.id == id).ok_or_else(not_listed)?;
        if list[index].is_finished() != is_finished {
            return Err(Refusal::new("error-finished-first"));
        }
        Ok(list.remove(index))
    }
}

/// Starts a save, or resumes the listed one that has the same content.
pub async fn save(site: Shared, Json(choice): Json<Choice>) -> Answer<()> {
    let (item, path) = site.room.chosen(&choice)?;
    let only = (!path.is_empty()).then_some(path);
    let about = item.publication().about();
    let (name, files) = match &only {
        // This must not wait for the folder's list.
        None => (about.name.as_bytes(), item.browser.file_bytes()),
        Some(path) => match item.browser.find(path).await.map_err(|error| site.refusal(error))? {
            Node::File(file) => (split(path).1, file.size()),
            Node::Folder(folder) => (split(path).1, folder.totals().bytes),
        },
    };
    let is_same = |save: &Save| save.key == item.key && save.to.only == only;
    let same = {
        let list = site.transfers.list.lock();
        list.iter().find(|it| it.unfinished_save().is_some_and(is_same)).map(|it| it.id.clone())
    };
    if let Some(id) = same {
        return resume(&site, &id, true).await.map(Json);
    }
    let (path, name) = (free_path(&site, names::save_name(name), None).await?, name.into());
    let stored = item.publication().stored_bytes().filter(|_| only.is_none());
    let size = Size { content: if only.is_none() { about.size } else { files }, files, stored };
    let to = Destination { only, ..Destination::new(path) };
    let job = Job::Save(Box::new(Save { key: item.key.clone(), name, to }));
    site.transfers.add(&site, job, size).map(|_| Json(()))
}

/// The share of a publication that an unfinished save holds already.
pub async fn saved_share(site: Shared, Json(choice): Json<Choice>) -> Answer<f64> {
    let (item, _) = site.room.chosen(&choice)?;
    let bytes = match site.transfers.bytes_arrived(&item.key) {
        Some(listed) => listed,
        None => site.service.bytes_arrived(&item.key).await,
    };
    Ok(Json((bytes as f64 / item.publication().about().size.max(1) as f64).min(1.0)))
}

pub async fn steer(site: Shared, Json(steering): Json<Steering>) -> Answer<()> {
    let id = &steering.transfer;
    match steering.action {
        Action::Pause => site.transfers.with(id, Transfer::pause)?,
        Action::Resume => resume(&site, id, false).await?,
        Action::Clear | Action::Copied => {
            if let Some(key) = site.transfers.with(id, |it| it.key().cloned())? {
                site.transfers.release(&key, &site.service).await?;
            }
            if matches!(steering.action, Action::Clear) {
                site.transfers.take(id, true)?;
            }
        }
        Action::Cancel => {
            // Dropping the transfer ends its work, which frees the pieces.
            let save = site.transfers.take(id, false)?.unfinished_save().cloned();
            if let Some(Save { key, to, .. }) = save {
                site.service.discard(&key, &to).await.map_err(|error| site.refusal(error))?;
            }
        }
    }
    Ok(Json(()))
}

/// A save goes on in the folder that is chosen now, and takes its pieces along, if it had failed
/// or `is_asked_anew`. Else it goes on where it was.
async fn resume(site: &Arc<Site>, id: &str, is_asked_anew: bool) -> Result<(), Refusal> {
    let moves = |transfer: &Transfer| match transfer.phase {
        Phase::Failed { .. } => true,
        Phase::Paused => is_asked_anew,
        _ => false,
    };
    let moving =
        site.transfers.with(id, |it| it.unfinished_save().filter(|_| moves(it)).cloned())?;
    let path = match moving {
        Some(save) => Some(free_path(site, names::save_name(&save.name), Some(id)).await?),
        None => None,
    };
    site.transfers.with(id, |it| {
        if let (true, Job::Save(save), Some(path)) = (moves(it), &mut it.job, path) {
            save.to.path = path;
        }
        it.resume(site);
    })
}

/// A path in the save folder that no file has, and no transfer but `owner` is going to.
async fn free_path(site: &Site, name: String, owner: Option<&str>) -> Result<PathBuf, Refusal> {
    let folder = site.save_folder.lock().clone();
    let taken: Vec<_> = {
        let list = site.transfers.list.lock();
        let others = list.iter().filter(|it| Some(it.id.as_str()) != owner);
        others.filter_map(Transfer::unfinished_save).map(|save| save.to.path.clone()).collect()
    };
    let is_free = move |path: &PathBuf| !taken.contains(path) && path.symlink_metadata().is_err();
    let path = site.service.host().blocking(move || names::numbered(&folder, &name).find(is_free));
    path.await.ok_or(Refusal::new("error-name-is-taken"))
}

fn not_listed() -> Refusal {
    Refusal::new("error-transfer-gone")
}
