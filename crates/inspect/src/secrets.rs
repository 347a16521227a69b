//! Looks for a pass, or another of our own secrets, in all that the check unpacks or decodes.
//!
//! The file's own bytes are not searched here. Whoever reads it for publishing does that.

use std::io::{self, BufRead, BufReader, Read, Seek};

use shelf_format::secrets::Search;
use shelf_unpack::{FIRST_BYTES, GAVE_UP, Sought};

use crate::{
    formats::{self, mail},
    input::{Disk, Input, Result, WorkLimit},
    scan::{Finding, Scan},
};

/// A file that takes more than this, and what its size earns, gets a plainer search afterwards.
const FILE_FIRST_BYTES: u64 = 256 << 20;

/// Tells of each [`Finding::Secret`] in a file. It fails with [`GAVE_UP`] at its limit of work.
pub fn in_file(file: impl Read + Seek, sought: Sought, tell: &dyn Fn(Finding)) -> io::Result<()> {
    let (disk, work_limit) = (Disk::new(file)?, WorkLimit::growing(FILE_FIRST_BYTES));
    work_limit.earn(disk.len());
    let file = Input::of_disk(&disk, &work_limit);
    let mut scan = Scan::new(&work_limit, tell, Some(sought));
    match formats::identify(file) {
        Ok(Some(format)) => scan.part("", |scan| scan.in_format(format, file)),
        _ => scan.seek_packed(&mut file.reader()),
    }
    disk.into_error().map_or(ended(&work_limit), Err)
}

/// As [`in_file`], for a pipe.
pub fn in_stream(stream: impl Read, sought: Sought, tell: &dyn Fn(Finding)) -> io::Result<()> {
    let work_limit = WorkLimit::growing(FIRST_BYTES);
    let (mut stream, mut start) = (Earning { stream, work_limit: &work_limit }, Vec::new());
    stream.by_ref().take(formats::START_BYTES).read_to_end(&mut start)?;
    let format = formats::identify(Input::of_memory(&start, &work_limit)).ok().flatten();
    let mut stream = BufReader::with_capacity(64 << 10, start.chain(stream));
    Scan::new(&work_limit, tell, Some(sought)).part("", |scan| match format {
        Some(format) if format.name == "mailbox" => mailbox_stream(stream, scan),
        Some(format) if !["tar", "gzip", "xz", "zip"].contains(&format.name) => {
            scan.unpack(stream, |file, scan| scan.in_format(format, file))
        }
        _ => {
            scan.seek_packed(&mut stream);
            Ok(())
        }
    });
    ended(&work_limit)
}

fn ended(work_limit: &WorkLimit) -> io::Result<()> {
    if work_limit.is_spent() { Err(GAVE_UP.into()) } else { Ok(()) }
}

fn mailbox_stream(mut stream: impl BufRead, scan: &mut Scan) -> Result {
    while stream.skip_until(b'\n')? > 0 {
        let message = Message { stream: &mut stream, line: io::Cursor::default(), is_over: false };
        scan.part("", |scan| scan.unpack(message, mail::message));
    }
    Ok(())
}

/// A mailbox's bytes up to the next line that starts with `From `, which loses that word.
struct Message<R> {
    stream: R,
    line: io::Cursor<Vec<u8>>,
    is_over: bool,
}

impl<R: BufRead> Read for Message<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.line.fill_buf()?.is_empty() && !self.is_over {
            let starts_line = self.line.get_ref().last().is_none_or(|last| *last == b'\n');
            let mut line = Vec::new();
            self.stream
                .by_ref()
                .take(if starts_line { 5 } else { 4096 })
                .read_until(b'\n', &mut line)?;
            self.is_over = line.is_empty() || starts_line && line == b"From ";
            self.line = io::Cursor::new(if self.is_over { Vec::new() } else { line });
        }
        self.line.read(buffer)
    }
}

/// A stream whose bytes add to the work that it may cause.
struct Earning<'a, R> {
    stream: R,
    work_limit: &'a WorkLimit,
}

impl<R: Read> Read for Earning<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer).inspect(|count| self.work_limit.earn(*count as u64))
    }
}

/// A reader whose bytes may be searched as they pass.
pub struct Searched<R> {
    reader: R,
    search: Option<Search>,
}

impl<R: Read> Searched<R> {
    /// It only passes them on, unless something is `sought`.
    pub fn new(reader: R, sought: Option<Sought>) -> Self {
        Self { reader, search: sought.map(|it| it.search()) }
    }

    /// Reads what is left too, since a part that is too large for memory can still be searched.
    pub fn holds_secret(mut self) -> bool {
        if self.search.is_some() {
            // What came before any damage has been searched.
            let _ = io::copy(&mut self, &mut io::sink());
        }
        self.search.is_some_and(Search::finish)
    }
}

impl<R: Read> Read for Searched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.search.as_mut().map(|search| search.push(&buffer[..count]));
        Ok(count)
    }
}
