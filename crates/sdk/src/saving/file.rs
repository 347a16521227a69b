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

const NAME: &str = "file";

pub struct FileSink {
    partial: Arc<Partial>,
    writer: Writer,
    /// The part of the publication that the file holds, if not all of it.
    part: Option<Range<u64>>,
    declined: AtomicBool,
}

impl FileSink {
    pub fn new(partial: Arc<Partial>, part: Option<Range<u64>>) -> Self {
        let writer = Writer::new(partial.clone(), 1);
        Self { partial, writer, part, declined: AtomicBool::new(false) }
    }

    /// Whether the publication turned out to be a large folder.
    pub fn declined(&self) -> bool {
        self.declined.load(Relaxed)
    }

    /// Gives the finished file of `size` bytes the output's name.
    pub fn deliver(&self, size: u64) -> io::Result<()> {
        self.writer.close_all()?;
        self.writer.hand_over(Path::new(NAME), size)?;
        self.writer.deliver(Path::new(NAME), &[])
    }

    /// The finished file of `size` bytes.
    pub fn read_back(&self, size: u64) -> io::Result<Vec<u8>> {
        self.writer.close_all()?;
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
        let size = self.part.as_ref().map_or(about.size, |part| part.end - part.start);
        let mut needed_space = SpaceNeeded::on(self.partial.path());
        needed_space.add(size, self.partial.folder().metadata(Path::new(NAME)).ok());
        needed_space.check()?;
        self.writer.create(Path::new(NAME), size)?;
        self.writer.extend(Path::new(NAME), size)
    }

    fn write_at(&self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.writer.write_at(Path::new(NAME), piece, self.position(offset)?)
    }

    fn resumes(&self) -> bool {
        self.partial.resumed()
    }

    fn read_at(&self, offset: u64, piece: &mut [u8]) -> io::Result<()> {
        disk::read_at(&self.partial.folder().read(Path::new(NAME))?, piece, self.position(offset)?)
    }
}
