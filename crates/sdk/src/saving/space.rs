//! Room on the output's disk.

use std::{io, path::Path};

use bytesize::ByteSize;
use shelf_runtime::{disk, files::FreeSpace};

/// What a fetch is about to add to a disk.
pub struct SpaceNeeded {
    /// A disk that reports no size at all will have to show by trying.
    room: Option<FreeSpace>,
    bytes: u64,
    entries: u64,
}

impl SpaceNeeded {
    pub fn on(folder: &Path) -> Self {
        Self { room: disk::room(folder), bytes: 0, entries: 0 }
    }

    /// Adds a file of `size` bytes, less what an earlier try has written to it.
    pub fn add(&mut self, size: u64, earlier: Option<std::fs::Metadata>) {
        let unit = self.room.as_ref().map_or(1, |room| room.unit_bytes);
        let held = earlier.as_ref().map_or(0, disk::bytes_held);
        let needed = size.div_ceil(unit).saturating_mul(unit).saturating_sub(held);
        self.bytes = self.bytes.saturating_add(needed);
        self.entries += u64::from(earlier.is_none());
    }

    pub fn check(&self) -> io::Result<()> {
        let Some(room) = &self.room else { return Ok(()) };
        let size = |bytes| ByteSize(bytes).display().si();
        let shortage = if self.bytes > room.bytes {
            format!("this needs {} and {} is free", size(self.bytes), size(room.bytes))
        } else if let Some(files) = room.files.filter(|&files| self.entries > files) {
            format!("this needs {} files and there is room for {files}", self.entries)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, shortage))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::SaveError, *};

    #[test]
    fn a_fetch_that_cannot_fit_is_called_disk_full() {
        let folder = tempfile::tempdir().unwrap();
        let mut needed_space = SpaceNeeded::on(folder.path());
        needed_space.add(1, None);
        needed_space.check().unwrap();
        needed_space.add(u64::MAX, None);
        let message =
            SaveError::of(needed_space.check().unwrap_err(), Path::new("out")).to_string();
        assert!(
            message.starts_with("disk full") && message.contains("Free some space"),
            "{message}"
        );
    }
}
