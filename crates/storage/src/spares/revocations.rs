//! Remembers where revoked holders were, until their orphans are saved (B5404).
//!
//! No later roster shows them, so the one from before the revocation is kept in a file. It is
//! public, and says nothing of this server's copies (R14).

use std::sync::Arc;

use shelf_net::{
    placement::HOLDER_HOUSES,
    records::RecordFile,
    roster::{Directory, NetworkFile, Roster},
};
use tokio::sync::Mutex;

use super::Spares;

/// The roster from before the first revocation that this keeper has yet to deal with, if any.
pub struct EarlierRoster {
    file: Arc<dyn RecordFile>,
    at_start: Option<Directory>,
    is_kept: Mutex<bool>,
}

impl EarlierRoster {
    /// Reads the file, which blocks. A damaged one counts as empty.
    pub fn open(file: Arc<dyn RecordFile>) -> Self {
        let text = String::from_utf8(file.load().unwrap_or_default()).unwrap_or_default();
        let at_start = NetworkFile::parse(&text).ok().map(|it| it.directory());
        Self { file, is_kept: Mutex::new(at_start.is_some()), at_start }
    }

    /// What the last run left.
    pub(super) fn at_start(&self) -> Option<Arc<Roster>> {
        self.at_start.as_ref().map(Directory::current)
    }
}

impl Spares {
    /// Keeps the earlier roster as soon as a holder is revoked, in case of a restart before the look.
    pub(super) async fn note_revocations(&self, mut last: Directory) {
        loop {
            let generation = self.node.directory.generation();
            let next = self.node.directory.fork();
            let (before, now) = (last.current(), next.current());
            let mut holders = HOLDER_HOUSES.iter().flat_map(|house| before.admitted_in(*house));
            if holders.any(|it| now.admitted(&it.id()).is_none()) && self.are_in_use() {
                let mut is_kept = self.earlier_roster.is_kept.lock().await;
                *is_kept = *is_kept || self.write_roster(last.to_file().to_toml()).await;
            }
            last = next;
            self.node.directory.changed(generation).await;
        }
    }

    /// Empties the file if no copy can be an orphan.
    pub(super) async fn forget_revocations(&self) {
        let mut is_kept = self.earlier_roster.is_kept.lock().await;
        if *is_kept && self.orphans_owed() == Some(0) {
            *is_kept = !self.write_roster(String::new()).await;
        }
    }

    /// Returns whether it was written.
    async fn write_roster(&self, text: String) -> bool {
        let file = self.earlier_roster.file.clone();
        self.node.host.blocking(move || file.replace(text.as_bytes())).await.is_ok()
    }
}
