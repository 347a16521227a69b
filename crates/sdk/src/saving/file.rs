//! Pieces that go into one file.

use std::{
    fs::File,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use shelf_client::{About, Kind, Sink};
use shelf_runtime::disk;

use super::{WHOLE_FOLDER_BYTES_MAX, partial::Partial, space::SpaceNeeded};

pub struct FileSink {
    partial: Arc<Partial>,
    /// The part of the publication that the file holds, if not all of it.
    part: Option<Range<u64>>,
    /// Closed before it is renamed, which Windows needs.
    file: Mutex<Option<Arc<File>>>,
    declined: AtomicBool,
}

impl FileSink {
    pub fn new(partial: Arc<Partial>, part: Option<Range<u64>>) -> Self {
        Self { partial, part, file: Mutex::default(), declined: AtomicBool::new(false) }
    }

    /// Whether the publication turned out to be a large folder.
    pub fn declined(&self) -> bool {
        self.declined.load(Relaxed)
    }

    pub fn deliver(&self) -> io::Result<()> {
        self.file()?.sync_all()?;
        self.file.lock().take();
        self.partial.set_attributes(&self.path(), false);
        self.partial.deliver(&self.path())
    }

    fn path(&self) -> PathBuf {
        self.partial.path().join("file")
    }

    fn file(&self) -> io::Result<Arc<File>> {
        self.file.lock().clone().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn position(&self, offset: u64) -> io::Result<u64> {
        let start = self.part.as_ref().map_or(0, |part| part.start);
        offset.checked_sub(start).ok_or_else(|| io::ErrorKind::InvalidInput.into())
    }
}

impl Sink for FileSink {
    fn begin(&self, about: &About) -> io::Result<()> {
        if about.kind == Kind::Folder && self.part.is_none() {
            self.partial.expect_folder()?;
            if about.size > WHOLE_FOLDER_BYTES_MAX {
                self.declined.store(true, Relaxed);
                return Err(io::ErrorKind::IsADirectory.into());
            }
        }
        let size = self.part.as_ref().map_or(about.size, |part| part.end - part.start);
        let mut needed_space = SpaceNeeded::on(self.partial.path());
        needed_space.add(size, self.path().metadata().ok());
        needed_space.check()?;
        let file = File::options()
            .create(true)
            .truncate(false)
            .read(true)
            .write(true)
            .open(self.path())?;
        file.set_len(size)?;
        *self.file.lock() = Some(Arc::new(file));
        Ok(())
    }

    fn write_at(&self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.partial.note_piece();
        disk::write_at(&*self.file()?, piece, self.position(offset)?)
    }

    fn resumes(&self) -> bool {
        self.partial.resumed()
    }

    fn read_at(&self, offset: u64, piece: &mut [u8]) -> io::Result<()> {
        disk::read_at(&*self.file()?, piece, self.position(offset)?)
    }
}
