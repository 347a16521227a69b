//! A range of bytes, on disk or in memory. Every read is checked against its end and paid for.

use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    io::{self, BufReader, Read, Seek, SeekFrom},
};

use memchr::memmem;

use crate::Reason::{self, Damaged, TooLarge};

/// The most that [`Input::bytes`] loads from disk.
const LOAD_BYTES_MAX: u64 = 16 << 20;
/// A read costs at least this much, so that tiny ones cannot go on for long.
const READ_COST_MIN: u64 = 32;
/// A jump on disk refills a buffer of this size, and costs as much.
const DISK_BUFFER_BYTES: usize = 4 << 10;
const SEARCH_BYTES_MAX: u64 = 1 << 20;

/// The outcome of reading a part: an error says why the rest of it is unread.
pub type Result<T = ()> = std::result::Result<T, Reason>;

/// The work that one file may still cause, in bytes read or unpacked.
pub struct WorkLimit(Cell<u64>);

impl WorkLimit {
    /// Grows with the file, so a folder of small bombs is as cheap as its size suggests.
    pub fn for_file(size: u64) -> Self {
        Self(Cell::new(size.saturating_mul(200).saturating_add(32 << 20).min(2 << 30)))
    }

    /// A limit with no ceiling. Call [`earn`](Self::earn) as the file's bytes become known.
    pub fn growing(first_bytes: u64) -> Self {
        Self(Cell::new(first_bytes))
    }

    /// Allows the work that `bytes` more of the file may cause, unless nothing is left.
    pub fn earn(&self, bytes: u64) {
        if !self.is_spent() {
            // Deflate packs 1,032 to 1 at most, and each unpacked byte is read a few times.
            self.0.set(self.0.get().saturating_add(bytes.saturating_mul(4000)));
        }
    }

    /// Fails from the moment that nothing is left.
    pub fn spend(&self, bytes: u64) -> Result {
        self.0.set(self.0.get().saturating_sub(bytes));
        if self.is_spent() { Err(TooLarge) } else { Ok(()) }
    }

    /// Whether nothing is left.
    pub fn is_spent(&self) -> bool {
        self.0.get() == 0
    }
}

trait ReadSeek: Read + Seek {}
impl<R: Read + Seek> ReadSeek for R {}

/// The user's file. It keeps its first error, which parsers would take for damage.
pub struct Disk<'a> {
    file: RefCell<BufReader<Box<dyn ReadSeek + 'a>>>,
    len: u64,
    position: Cell<u64>,
    error: RefCell<Option<io::Error>>,
}

impl<'a> Disk<'a> {
    /// Measures the file.
    pub fn new(mut file: impl Read + Seek + 'a) -> io::Result<Self> {
        let len = file.seek(SeekFrom::End(0))?;
        let file = RefCell::new(BufReader::with_capacity(DISK_BUFFER_BYTES, Box::new(file) as _));
        Ok(Self { file, len, position: Cell::new(len), error: RefCell::new(None) })
    }

    /// The file's size.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// The first failure to read, if any.
    pub fn into_error(self) -> Option<io::Error> {
        self.error.into_inner()
    }
}

/// Hides a [`Disk`]'s lifetime from [`Input`].
trait ReadAt {
    fn read_at(&self, offset: u64, buffer: &mut [u8], work_limit: &WorkLimit) -> Result;
}

impl ReadAt for Disk<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8], work_limit: &WorkLimit) -> Result {
        let mut file = self.file.borrow_mut();
        let jump = offset.wrapping_sub(self.position.get()).cast_signed();
        let buffered = file.buffer().len();
        let read = file.seek_relative(jump).and_then(|()| {
            if file.buffer().is_empty() && buffered > 0 {
                // The next read notices if this was the last of the work limit.
                let _ = work_limit.spend(DISK_BUFFER_BYTES as u64);
            }
            file.read_exact(buffer)
        });
        self.position.set(offset + buffer.len() as u64);
        read.map_err(|error| {
            self.error.borrow_mut().get_or_insert(error);
            // Ends the check: its report is thrown away.
            let _ = work_limit.spend(u64::MAX);
            Damaged
        })
    }
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Memory(&'a [u8]),
    Disk(&'a dyn ReadAt),
}

/// A range of bytes. Methods that take `&mut self` consume its front; copying it reads nothing.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    source: Source<'a>,
    start: u64,
    len: u64,
    work_limit: &'a WorkLimit,
}

impl<'a> Input<'a> {
    /// All of a file.
    pub fn of_disk(disk: &'a Disk, work_limit: &'a WorkLimit) -> Self {
        Self { source: Source::Disk(disk), start: 0, len: disk.len, work_limit }
    }

    /// All of `bytes`.
    pub fn of_memory(bytes: &'a [u8], work_limit: &'a WorkLimit) -> Self {
        Self { source: Source::Memory(bytes), start: 0, len: bytes.len() as u64, work_limit }
    }

    /// All of `bytes`, paid for as this range is.
    pub fn of_bytes<'b>(self, bytes: &'b [u8]) -> Input<'b>
    where
        'a: 'b,
    {
        Input::of_memory(bytes, self.work_limit)
    }

    /// How many bytes are left.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether no bytes are left.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Where the range starts in its file, or in the bytes that it was made of.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// The `len` bytes at `offset`.
    pub fn slice(self, offset: u64, len: u64) -> Result<Self> {
        match offset.checked_add(len) {
            Some(end) if end <= self.len => Ok(Self { start: self.start + offset, len, ..self }),
            _ => Err(Damaged),
        }
    }

    /// Everything from `offset` on.
    pub fn after(self, offset: u64) -> Result<Self> {
        self.slice(offset, self.len.saturating_sub(offset))
    }

    /// The first `len` bytes, or all if there are fewer.
    pub fn up_to(self, len: u64) -> Self {
        Self { len: self.len.min(len), ..self }
    }

    /// Splits off the first `len` bytes.
    pub fn split(&mut self, len: u64) -> Result<Self> {
        let front = self.slice(0, len)?;
        *self = self.after(len)?;
        Ok(front)
    }

    /// Drops `prefix` if the range starts with it.
    pub fn strip(&mut self, prefix: &[u8]) -> bool {
        self.starts_with(prefix) && self.split(prefix.len() as u64).is_ok()
    }

    /// Splits off everything before `delimiter`, and drops the delimiter.
    pub fn split_at(&mut self, delimiter: &[u8]) -> Result<Self> {
        let front = self.split(self.find(delimiter)?.ok_or(Damaged)?)?;
        self.split(delimiter.len() as u64)?;
        Ok(front)
    }

    /// Reads the next `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes)?;
        Ok(bytes)
    }

    /// Reads a big-endian number of up to eight bytes.
    pub fn be(&mut self, width: usize) -> Result<u64> {
        let mut bytes = [0; 8];
        self.fill(&mut bytes[8_usize.checked_sub(width).ok_or(Damaged)?..])?;
        Ok(u64::from_be_bytes(bytes))
    }

    /// Reads a little-endian number of up to eight bytes.
    pub fn le(&mut self, width: usize) -> Result<u64> {
        let mut bytes = [0; 8];
        self.fill(bytes.get_mut(..width).ok_or(Damaged)?)?;
        Ok(u64::from_le_bytes(bytes))
    }

    /// Splits off a field that starts with its length in bytes, a little-endian number.
    pub fn counted(&mut self, width: usize) -> Result<Self> {
        let len = self.le(width)?;
        self.split(len)
    }

    /// The whole range in memory.
    pub fn bytes(self) -> Result<Cow<'a, [u8]>> {
        match self.source {
            Source::Memory(bytes) => {
                self.work_limit.spend(self.len.max(READ_COST_MIN))?;
                Ok(bytes[self.start as usize..][..self.len as usize].into())
            }
            Source::Disk(_) if self.len > LOAD_BYTES_MAX => Err(TooLarge),
            Source::Disk(_) => Ok(self.copied()?.into()),
        }
    }

    /// A copy of the whole range, however large.
    pub fn copied(mut self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.len as usize];
        self.fill(&mut bytes)?;
        Ok(bytes)
    }

    /// Whether the range starts with `prefix`.
    pub fn starts_with(self, prefix: &[u8]) -> bool {
        self.up_to(prefix.len() as u64).bytes().is_ok_and(|start| *start == *prefix)
    }

    /// The offset of the first `needle`.
    pub fn find(self, needle: &[u8]) -> Result<Option<u64>> {
        self.search(needle.len() as u64, |bytes| memmem::find(bytes, needle))
    }

    /// The first offset that `find` gives, for a match of at most `match_len` bytes.
    ///
    /// The pieces that it is shown grow, so a near match is cheap.
    pub fn search(
        self,
        match_len: u64,
        find: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<Option<u64>> {
        let (mut offset, mut step) = (0, 128);
        while offset < self.len {
            if let Some(at) = find(&self.after(offset)?.up_to(step + match_len).bytes()?) {
                return Ok(Some(offset + at as u64));
            }
            offset += step;
            step = SEARCH_BYTES_MAX.min(step * 2);
        }
        Ok(None)
    }

    /// Whether the range holds only filler, which can say nothing.
    pub fn is_padding(self) -> Result<bool> {
        let is_data = |byte: &u8| !matches!(byte, 0 | 0xff | b' ' | b'\t' | b'\r' | b'\n');
        Ok(self.search(1, |bytes| bytes.iter().position(is_data))?.is_none())
    }

    /// The range as a file, for a library to read.
    pub fn reader(self) -> Reader<'a> {
        Reader { input: self, position: 0 }
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result {
        let front = self.split(buffer.len() as u64)?;
        self.work_limit.spend(front.len.max(READ_COST_MIN))?;
        match self.source {
            Source::Memory(bytes) => {
                buffer.copy_from_slice(&bytes[front.start as usize..][..buffer.len()]);
                Ok(())
            }
            Source::Disk(disk) => disk.read_at(front.start, buffer, self.work_limit),
        }
    }
}

/// An [`Input`] as a file.
pub struct Reader<'a> {
    input: Input<'a>,
    /// The offset of the next read.
    pub position: u64,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Ok(mut rest) = self.input.after(self.position) else { return Ok(0) };
        let count = rest.len.min(buffer.len() as u64);
        rest.fill(&mut buffer[..count as usize]).map_err(|_| io::ErrorKind::InvalidData)?;
        self.position += count;
        Ok(count as usize)
    }
}

impl Seek for Reader<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = shelf_confine::files::seek_target(to, self.position, self.input.len)?;
        Ok(self.position)
    }
}
