//! The wallet's file, with room set aside for writing it anew.
//!
//! Spent tokens show what was published, and only a rewrite erases them. So that must work on a
//! full disk too.

use std::{fs, io, path::PathBuf};

use shelf_net::records::RecordFile;
use shelf_runtime::{RecordsAt, disk, files, random};

/// For the records that a rewrite may add.
const SLACK_BYTES: u64 = 64 << 10;

pub(crate) struct TokenFile {
    pub(crate) records: RecordsAt,
    /// A file of noise, which no disk can compress.
    pub(crate) room: PathBuf,
}

impl TokenFile {
    /// It leaves half of what is free, which other files may need.
    fn keep_room(&self) {
        let size = |path: &PathBuf| path.metadata().map_or(0, |found| found.len());
        let needed = size(&self.records.0) + SLACK_BYTES;
        let free = self.room.parent().and_then(disk::room).map_or(u64::MAX, |room| room.bytes);
        let wanted = (needed + needed / 4).min(free / 2);
        if size(&self.room) < needed && wanted > size(&self.room) {
            let mut noise = vec![0; wanted as usize];
            blake3::Hasher::new_keyed(&random()).finalize_xof().fill(&mut noise);
            let _ = files::write_secret(&self.room, noise);
        }
    }
}

impl RecordFile for TokenFile {
    fn load(&self) -> io::Result<Vec<u8>> {
        self.records.load()
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.records.append(bytes).inspect(|()| self.keep_room())
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        self.records.replace(bytes).or_else(|error| {
            shelf_runtime::process::ensure_claimed(&self.room)?;
            fs::remove_file(&self.room).map_err(|_| error)?;
            self.records.replace(bytes)
        })?;
        self.keep_room();
        Ok(())
    }
}
