//! How many commands the client serves at once. That follows the files that it may have open.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// For links, the page's connections and the home's files.
const DESCRIPTORS_KEPT: usize = 192;
/// Sockets that no fetch may keep, so that `client status` and `client stop` still get one.
const OTHER_COMMANDS: usize = 64;
/// A save has its folder open, up to four files that it writes, and one that it reads or makes.
const DESCRIPTORS_PER_SAVE: usize = 6;
const SAVES_MAX: usize = 1024;

pub struct Places {
    /// Each command has a socket. Further ones wait in the system's queue.
    pub commands: Arc<Semaphore>,
    /// For those commands that fetch. Further ones are told to come again.
    pub fetches: Semaphore,
    /// For those fetches that have begun to save. Further ones wait on their sockets.
    pub saves: Semaphore,
}

impl Places {
    /// For a process that may have so many `descriptors`.
    pub fn within(descriptors: usize) -> Self {
        let free = descriptors.saturating_sub(DESCRIPTORS_KEPT + OTHER_COMMANDS);
        // Each save has a socket, and leaves one for a fetch that waits.
        let saves = (free / (DESCRIPTORS_PER_SAVE + 2)).clamp(1, SAVES_MAX);
        let fetches = free.saturating_sub(saves * DESCRIPTORS_PER_SAVE).max(saves);
        Self {
            commands: Semaphore::new(fetches + OTHER_COMMANDS).into(),
            fetches: Semaphore::new(fetches),
            saves: Semaphore::new(saves),
        }
    }
}
