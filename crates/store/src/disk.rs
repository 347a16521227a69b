//! What the store needs from a disk, and a file that provides it.

use std::{
    fs::{File, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

/// A fixed number of bytes. A write may be torn or lost until the next `sync` returns.
#[expect(clippy::len_without_is_empty, reason = "an empty disk is of no use")]
pub trait Disk: Send + Sync {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn len(&self) -> u64;

    /// Says that from now on, reads and writes are small and scattered.
    fn expect_random_access(&self) {}

    /// Has the next read of these synced bytes come from the device, and not from a cache.
    fn forget_cached(&self, _offset: u64, _len: usize) {}

    /// Whether writes are known to fail, without trying one.
    fn is_read_only(&self) -> bool {
        false
    }
}

/// The error for bytes that were written and synced, and do not read back.
pub fn lost_write() -> io::Error {
    io::Error::other("what was written does not read back")
}

pub struct FileDisk {
    file: File,
    len: u64,
    read_only: bool,
}

impl FileDisk {
    /// Makes a new file that only its owner can read. It never replaces one.
    pub fn create(path: &Path, len: u64) -> io::Result<Self> {
        let file =
            OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(path)?;
        Self { file, len, read_only: false }.locked()
    }

    /// Opens a file for this process alone, and only for reading if it cannot be written.
    ///
    /// Fails with [`ErrorKind::ResourceBusy`] while another process has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
        match OpenOptions::new().read(true).write(true).open(path) {
            Ok(file) => Self { len: file.metadata()?.len(), file, read_only: false }.locked(),
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                Self::inspect(path)?.locked()
            }
            Err(error) => Err(error),
        }
    }

    /// Opens a file for reading, beside a server that may be using it.
    pub fn inspect(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { len: file.metadata()?.len(), file, read_only: true })
    }

    fn locked(self) -> io::Result<Self> {
        match self.file.try_lock() {
            Ok(()) => Ok(self),
            Err(TryLockError::WouldBlock) => Err(ErrorKind::ResourceBusy.into()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Disk for FileDisk {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        if self.read_only {
            return Ok(());
        }
        self.file.sync_data()?;
        // A deleted file still takes writes, and loses them all when it is closed.
        if self.file.metadata()?.nlink() == 0 { Err(ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    fn len(&self) -> u64 {
        self.len
    }

    /// Drops the file's cached pages and turns read-ahead off. Linux caches bulk writes and reads in
    /// units of a megabyte or more, and would walk a whole unit for each page that a put changes.
    #[cfg(target_os = "linux")]
    fn expect_random_access(&self) {
        for advice in [rustix::fs::Advice::DontNeed, rustix::fs::Advice::Random] {
            let _ = rustix::fs::fadvise(&self.file, 0, None, advice);
        }
    }

    #[cfg(target_os = "linux")]
    fn forget_cached(&self, offset: u64, len: usize) {
        let len = std::num::NonZeroU64::new(len as u64);
        let _ = rustix::fs::fadvise(&self.file, offset, len, rustix::fs::Advice::DontNeed);
    }

    fn is_read_only(&self) -> bool {
        self.read_only
    }
}
