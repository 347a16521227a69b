//! The one way in which a save writes to its files.
//!
//! A disk may take a write and report its failure later: to whoever closes or flushes that handle,
//! and only once. So each handle that was written through is flushed and closed here, with both
//! results seen.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use shelf_runtime::disk;

use super::partial::Partial;

/// With more entries than this, one flush of the whole disk is quicker than one for each.
const SINGLE_FLUSHES_MAX: usize = 64;
/// Pieces arrive nearly in order, and hundreds of saves may be running.
const OPEN_FILES_MAX: usize = 4;

pub struct Writer {
    partial: Arc<Partial>,
    flushes_disk: bool,
    /// The one that was written last is at the back.
    open: Mutex<VecDeque<(PathBuf, File)>>,
}

impl Writer {
    /// For a save of this many files and folders.
    pub fn new(partial: Arc<Partial>, entries: usize) -> Self {
        let flushes_disk = entries > SINGLE_FLUSHES_MAX && partial.folder().can_flush_disk();
        Self { partial, flushes_disk, open: Mutex::default() }
    }

    /// Makes a file, or cuts an earlier try's down to `size`.
    pub fn create(&self, name: &Path, size: u64) -> io::Result<()> {
        if self.partial.resumed() {
            self.partial.folder().take_back(name, false);
        }
        let file = self.partial.folder().create(name)?;
        if file.metadata()?.len() > size {
            file.set_len(size)?;
        }
        // No write will come to have an empty one flushed.
        if size == 0 { self.close(file) } else { disk::close(file) }
    }

    /// Gives a file its whole length, which shows at once if the disk takes none so large.
    pub fn extend(&self, name: &Path, size: u64) -> io::Result<()> {
        self.through_handle(name, |file| file.set_len(size))
    }

    pub fn write_at(&self, name: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.partial.note_piece();
        self.through_handle(name, |file| disk::write_at(file, bytes, offset))
    }

    /// Closes every file. Call it before any is read back or renamed.
    pub fn close_all(&self) -> io::Result<()> {
        self.open.lock().drain(..).try_for_each(|(_, file)| self.close(file))
    }

    /// Readies a finished file for its reader.
    pub fn hand_over(&self, name: &Path, size: u64) -> io::Result<()> {
        if self.partial.folder().metadata(name)?.len() != size {
            return Err(io::Error::other("the disk has not kept all that was written to it"));
        }
        self.partial.hand_over(name)
    }

    /// Makes the closed files and these `folders` durable, and gives `top` the output's name.
    pub fn deliver(&self, top: &Path, folders: &[PathBuf]) -> io::Result<()> {
        if self.flushes_disk {
            self.partial.folder().flush_disk()?;
        } else {
            folders.iter().try_for_each(|name| self.partial.folder().flush_folder(name))?;
        }
        folders.iter().rev().try_for_each(|name| self.partial.hand_over(name))?;
        self.partial.deliver(top)
    }

    fn through_handle(
        &self,
        name: &Path,
        write: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut open = self.open.lock();
        let file = match open.iter().position(|it| it.0 == name).and_then(|at| open.remove(at)) {
            Some(file) => file,
            None => (name.into(), self.partial.folder().write(name)?),
        };
        write(&file.1)?;
        open.push_back(file);
        let surplus = open.len().saturating_sub(OPEN_FILES_MAX);
        open.drain(..surplus).try_for_each(|(_, file)| self.close(file))
    }

    fn close(&self, file: File) -> io::Result<()> {
        if !self.flushes_disk {
            file.sync_all()?;
        }
        disk::close(file)
    }
}

/// A cancelled save is dropped where nothing may block, and closing a file waits for its disk.
impl Drop for Writer {
    fn drop(&mut self) {
        let files = std::mem::take(self.open.get_mut());
        if !files.is_empty() {
            self.partial.host().platform().spawn_blocking(Box::new(|| drop(files)));
        }
    }
}
