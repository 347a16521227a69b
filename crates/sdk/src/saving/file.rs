//! Pieces that go into one file.

use std::{
    io,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use shelf_client::{About, Kind, Sink};
use shelf_runtime::disk;

use super::{WHOLE_FOLDER_BYTES_MAX, partial::Partial, space::SpaceNeeded, writer::Writer};

pub struct FileSink {
    partial: Arc<Partial>,
    name: &'static Path,
    writer: Writer,
    /// The part of the publication that the file holds, if not all of it.
    part: Option<Range<u64>>,
    declined: AtomicBool,
}

impl FileSink {
    pub fn new(partial: Arc<Partial>, part: Option<Range<u64>>) -> Self {
        let writer = Writer::new(partial.clone(), 1);
        Self { partial, name: Path::new("file"), writer, part, declined: AtomicBool::new(false) }
    }

    /// For a second file of one save.
    pub fn named(self, name: &'static str) -> Self {
        Self { name: Path::new(name), ..self }
    }

    /// Checks the room, and gives the file its length.
    pub fn create(&self, size: u64) -> io::Result<()> {
        let mut needed_space = SpaceNeeded::on(self.partial.path());
        needed_space.add(size, self.partial.folder().metadata(self.name).ok());
        needed_space.check()?;
        self.writer.create(self.name, size)?;
        self.writer.extend(self.name, size)
    }

    pub fn close(&self) -> io::Result<()> {
        self.writer.close_all()
    }

    /// Whether the publication turned out to be a large folder.
    pub fn declined(&self) -> bool {
        self.declined.load(Relaxed)
    }

    /// Gives the finished file of `size` bytes the output's name.
    pub fn deliver(&self, size: u64) -> io::Result<()> {
        self.close()?;
        self.writer.hand_over(self.name, size)?;
        self.writer.deliver(self.name, &[])
    }

    /// The finished file of `size` bytes.
    pub fn read_back(&self, size: u64) -> io::Result<Vec<u8>> {
        self.close()?;
        let mut bytes = vec![0; size as usize];
        self.read_at(0, &mut bytes).map(|()| bytes)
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
        self.create(self.part.as_ref().map_or(about.size, |part| part.end - part.start))
    }

    fn write_at(&self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.writer.write_at(self.name, piece, self.position(offset)?)
    }

    fn resumes(&self) -> bool {
        self.partial.resumed()
    }

    fn read_at(&self, offset: u64, piece: &mut [u8]) -> io::Result<()> {
        disk::read_at(&self.partial.folder().read(self.name)?, piece, self.position(offset)?)
    }
}
