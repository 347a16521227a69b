//! Room on the output's disk, and what to say when it fails.

use std::{io, path::Path};

use bytesize::ByteSize;
use rustix::fs::{StatVfs, statvfs};
use shelf_format::printable::printable_path;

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
        use std::os::unix::fs::MetadataExt;
        let unit = self.disk.as_ref().map_or(1, |disk| disk.f_frsize.max(1));
        let held = earlier.as_ref().map_or(0, |file| file.blocks() * 512);
        let needed = size.div_ceil(unit).saturating_mul(unit).saturating_sub(held);
        self.bytes = self.bytes.saturating_add(needed);
        self.entries += u64::from(earlier.is_none());
    }

    pub fn check(&self) -> io::Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        let free = disk.f_bavail.saturating_mul(disk.f_frsize);
        let shortage = if self.bytes > free {
            format!("this needs {} and {} is free", ByteSize(self.bytes), ByteSize(free))
        } else if disk.f_files > 0 && self.entries > disk.f_favail {
            format!("this needs {} files and there is room for {}", self.entries, disk.f_favail)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, shortage))
    }
}

pub fn explain(error: &io::Error, output: &Path) -> String {
    let output = printable_path(output);
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => format!(
            "disk full: cannot save {output}: {error}. Free some space, or save it on another \
             disk"
        ),
        io::ErrorKind::Other => error.to_string(),
        _ => format!("cannot save {output}: {error}. Save it in a folder that you can write to"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_that_cannot_fit_is_called_disk_full() {
        let folder = tempfile::tempdir().unwrap();
        let mut budget = Budget::on(folder.path());
        budget.add(1, None);
        budget.check().unwrap();
        budget.add(u64::MAX, None);
        let message = explain(&budget.check().unwrap_err(), Path::new("out"));
        assert!(
            message.starts_with("disk full") && message.contains("Free some space"),
            "{message}"
        );
    }
}
