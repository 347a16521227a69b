//! Tells a disk that has died from one that is only slow. No limit on a job's time could.

use std::{path::Path, time::Duration};

use shelf_client::Progress;
use shelf_net::{awake, host::Host};
use shelf_runtime::disk;

/// A save that has stood still for so long asks its disk a question.
const STILL_FOR: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(55);
/// In bytes a second. Some disks answer nothing else during a save's last flush.
const SLOWEST_FLUSH_RATE: u64 = 100_000;

/// Ends when `progress` has stood still, and the disk of `folder` has answered nothing, for a minute.
pub(super) async fn until_silent(host: &Host, folder: &Path, progress: &Progress) {
    loop {
        let done = progress.done();
        tokio::time::sleep(STILL_FOR).await;
        if progress.done() != done {
            continue;
        }
        let flushed = progress.total().filter(|total| done >= *total).unwrap_or(0);
        let patience = PATIENCE + Duration::from_secs(flushed / SLOWEST_FLUSH_RATE);
        let absent = format!(".{:x}", u128::from_le_bytes(shelf_runtime::random()));
        let folder = folder.to_owned();
        let question = host.blocking(move || {
            let _ = (disk::room(&folder), folder.read_dir().map(|mut names| names.next()));
            // A frozen disk answers those from memory, but not a call that could change it.
            let _ = std::fs::remove_dir(folder.join(absent));
        });
        if awake::timeout(patience, question).await.is_err() && progress.done() == done {
            return;
        }
    }
}
