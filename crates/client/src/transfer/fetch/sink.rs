//! Where a fetch puts its bytes.

use std::io;

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::layout::About;

const MEMORY_BYTES_MAX: u64 = 1 << 30;

/// Takes verified bytes, in any order. Its methods may block, except [`resumes`](Self::resumes).
pub trait Sink: Send + Sync {
    /// Called once, before anything else is read or written.
    fn begin(&self, about: &About) -> io::Result<()>;

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Whether it may hold bytes from an earlier fetch.
    fn resumes(&self) -> bool {
        false
    }

    /// Fills `bytes` with what it holds at `offset`. They are verified and then written again,
    /// and an error only means that they are fetched.
    fn read_at(&self, _offset: u64, _bytes: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }
}

#[derive(Default)]
pub(in crate::transfer) struct MemorySink(Mutex<Vec<u8>>);

impl MemorySink {
    pub(in crate::transfer) fn take(&self) -> Bytes {
        std::mem::take(&mut *self.0.lock()).into()
    }
}

impl Sink for MemorySink {
    fn begin(&self, about: &About) -> io::Result<()> {
        if about.size > MEMORY_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        *self.0.lock() = vec![0; about.size as usize];
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.lock()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}
