//! What the store needs from a disk, and a file that provides it.

use std::{
    fs::{File, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::page::PAGE_BYTES;

/// Linux caches a file in units of up to this, and drops only those that a range covers whole.
const CACHE_UNIT_MAX: u64 = 2 << 20;

/// A number of bytes. A write may be torn or lost until the next `sync` returns.
#[expect(clippy::len_without_is_empty, reason = "an empty disk is of no use")]
pub trait Disk: Send + Sync {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn len(&self) -> u64;

    /// Changes the length, so that `bytes` at `offset` are the last. Not every disk can.
    fn end_with(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    /// Says that from now on, reads and writes are small and scattered.
    fn expect_random_access(&self) {}

    /// Like [`Self::read_at`] for whole, synced pages, from the device and not from a cache.
    fn read_device(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, bytes)
    }

    /// Whether writes are known to fail, without trying one.
    fn is_read_only(&self) -> bool {
        false
    }
}

/// The error for bytes that were written and synced, and do not read back.
pub fn lost_write() -> io::Error {
    io::Error::other("what was written does not read back")
}

/// A disk whose every read reaches the device.
pub struct Device<'a>(pub &'a dyn Disk);

pub struct FileDisk {
    file: File,
    /// The same file past the system's cache, if its filesystem allows that.
    direct: Option<File>,
    len: AtomicU64,
    /// If `file` cannot be written: where it may be opened again, and the handle once that worked.
    read_only: Option<(Option<PathBuf>, OnceLock<File>)>,
}

impl FileDisk {
    /// Makes a new file that only its owner can read. It never replaces one.
    pub fn create(path: &Path, len: u64) -> io::Result<Self> {
        let file =
            OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(path)?;
        Self::new(file, path, len, false).locked()
    }

    /// Opens a file for this process alone, and only for reading while it cannot be written.
    ///
    /// Fails with [`ErrorKind::ResourceBusy`] while another process has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
        match OpenOptions::new().read(true).write(true).open(path) {
            Ok(file) => {
                file.metadata().and_then(|it| Self::new(file, path, it.len(), false).locked())
            }
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                let read_only = Some((Some(path.into()), OnceLock::new()));
                Self { read_only, ..Self::inspect(path)? }.locked()
            }
            Err(error) => Err(error),
        }
    }

    /// Opens a file for reading, beside a server that may be using it.
    pub fn inspect(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        file.metadata().map(|it| Self::new(file, path, it.len(), true))
    }

    fn new(file: File, path: &Path, len: u64, read_only: bool) -> Self {
        let direct = open_direct(path).filter(|direct| inode(direct) == inode(&file));
        Self {
            file,
            direct,
            len: len.into(),
            read_only: read_only.then(|| (None, OnceLock::new())),
        }
    }

    /// The file to write to. One that was opened for reading only may have become writable.
    fn writable(&self) -> io::Result<&File> {
        let Some((path, reopened)) = &self.read_only else { return Ok(&self.file) };
        let reopen = || {
            let file = OpenOptions::new().write(true).open(path.as_ref()?).ok()?;
            (inode(&file)? == inode(&self.file)?).then(|| reopened.get_or_init(|| file))
        };
        reopened.get().or_else(reopen).ok_or(ErrorKind::ReadOnlyFilesystem.into())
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
        self.writable()?.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        if self.is_read_only() {
            return Ok(());
        }
        self.writable()?.sync_data()?;
        // A deleted file still takes writes, and loses them all when it is closed.
        if self.file.metadata()?.nlink() == 0 { Err(ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    fn len(&self) -> u64 {
        self.len.load(Relaxed)
    }

    fn end_with(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let len = offset + bytes.len() as u64;
        self.write_at(offset, bytes)?;
        self.writable()?.set_len(len)?;
        self.len.store(len, Relaxed);
        Ok(())
    }

    /// Drops the file's cached pages and turns read-ahead off. Linux caches bulk writes and reads in
    /// units of a megabyte or more, and would walk a whole unit for each page that a put changes.
    #[cfg(target_os = "linux")]
    fn expect_random_access(&self) {
        for advice in [rustix::fs::Advice::DontNeed, rustix::fs::Advice::Random] {
            let _ = rustix::fs::fadvise(&self.file, 0, None, advice);
        }
    }

    fn read_device(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        if let Some(direct) = &self.direct {
            // A block that stayed in the cache would show by its speed that it is new.
            drop_cached(&self.file, offset..end);
            let mut buffer = vec![0; bytes.len() + PAGE_BYTES];
            let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
            let aligned = &mut buffer[start..start + bytes.len()];
            match direct.read_exact_at(aligned, offset) {
                // The device has larger sectors, or the filesystem takes the flag and no such read.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                read => return read.map(|()| bytes.copy_from_slice(aligned)),
            }
        }
        let units = offset - offset % CACHE_UNIT_MAX..end.next_multiple_of(CACHE_UNIT_MAX);
        drop_cached(&self.file, units);
        self.read_at(offset, bytes)
    }

    fn is_read_only(&self) -> bool {
        self.read_only.as_ref().is_some_and(|(_, reopened)| reopened.get().is_none())
    }
}

impl Disk for Device<'_> {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_device(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}

fn inode(file: &File) -> Option<(u64, u64)> {
    file.metadata().map(|it| (it.dev(), it.ino())).ok()
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> Option<File> {
    let flag = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    OpenOptions::new().read(true).custom_flags(flag).open(path).ok()
}

#[cfg(target_os = "linux")]
fn drop_cached(file: &File, range: Range<u64>) {
    let len = std::num::NonZeroU64::new(range.end - range.start);
    let _ = rustix::fs::fadvise(file, range.start, len, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &Path) -> Option<File> {
    None
}

#[cfg(not(target_os = "linux"))]
fn drop_cached(_: &File, _: Range<u64>) {}
