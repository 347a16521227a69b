//! Room on the output's disk.

use std::{io, path::Path};

use bytesize::ByteSize;
use rustix::fs::{StatVfs, statvfs};

/// What a fetch is about to add to a disk.
pub struct Budget {
    disk: Option<StatVfs>,
    bytes: u64,
    entries: u64,
}

impl Budget {
    pub fn on(folder: &Path) -> Self {
        // A disk that reports no size at all will have to show by trying.
        Self { disk: statvfs(folder).ok().filter(|disk| disk.f_blocks > 0), bytes: 0, entries: 0 }
    }

    /// Adds a file of `size` bytes, less what an earlier try has written to it.
    pub fn add(&mut self, size: u64, earlier: Option<std::fs::Metadata>) {
        let unit = self.disk.as_ref().map_or(1, |disk| disk.f_frsize.max(1));
        let held = earlier.as_ref().map_or(0, bytes_held);
        let needed = size.div_ceil(unit).saturating_mul(unit).saturating_sub(held);
        self.bytes = self.bytes.saturating_add(needed);
        self.entries += u64::from(earlier.is_none());
    }

    pub fn check(&self) -> io::Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        let free = disk.f_bavail.saturating_mul(disk.f_frsize);
        let size = |bytes| ByteSize(bytes).display().si();
        let shortage = if self.bytes > free {
            format!("this needs {} and {} is free", size(self.bytes), size(free))
        } else if disk.f_files > 0 && self.entries > disk.f_favail {
            format!("this needs {} files and there is room for {}", self.entries, disk.f_favail)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, shortage))
    }
}

/// The room that a file takes, which its holes do not.
pub fn bytes_held(file: &std::fs::Metadata) -> u64 {
    std::os::unix::fs::MetadataExt::blocks(file) * 512
}

#[cfg(test)]
mod tests {
    use super::{super::SaveError, *};

    #[test]
    fn a_fetch_that_cannot_fit_is_called_disk_full() {
        let folder = tempfile::tempdir().unwrap();
        let mut budget = Budget::on(folder.path());
        budget.add(1, None);
        budget.check().unwrap();
        budget.add(u64::MAX, None);
        let message = SaveError::of(budget.check().unwrap_err(), Path::new("out")).to_string();
        assert!(
            message.starts_with("disk full") && message.contains("Free some space"),
            "{message}"
        );
    }
}
