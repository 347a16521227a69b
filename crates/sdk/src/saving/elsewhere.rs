//! Looks for unfinished saves in other folders, whose disks may have stopped answering.

use std::{collections::BTreeMap, path::PathBuf, thread, time::Duration};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{Shared, join_all},
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::unfinished;

/// Time for a disk to spin up. A folder that takes longer is passed over, and keeps what it has.
const PATIENCE: Duration = Duration::from_secs(8);

/// What a search will find, and when to stop waiting for that.
type Search = (Shared<oneshot::Receiver<Vec<PathBuf>>>, Instant);

/// One at most for each folder, so a dead disk takes one thread and delays only the first saves.
static RUNNING: Mutex<BTreeMap<PathBuf, Search>> = Mutex::new(BTreeMap::new());

/// The unfinished saves in those of `folders` that answer.
pub(super) async fn search(folders: Vec<PathBuf>) -> Vec<PathBuf> {
    let searches = folders.into_iter().filter_map(begin);
    let found = join_all(searches.map(|(found, end)| timeout_at(end, found))).await;
    found.into_iter().flatten().flatten().flatten().collect()
}

fn begin(folder: PathBuf) -> Option<Search> {
    let mut running = RUNNING.lock();
    if !running.contains_key(&folder) {
        let ((report, found), searched) = (oneshot::channel(), folder.clone());
        let search = move || {
            let found = unfinished::found_in(&searched).collect();
            RUNNING.lock().remove(&searched);
            let _ = report.send(found);
        };
        // A thread of its own, since a pooled one would be lost to every other job.
        thread::Builder::new().spawn(search).ok()?;
        running.insert(folder.clone(), (found.shared(), Instant::now() + PATIENCE));
    }
    running.get(&folder).cloned()
}
