//! Looks for a pass, or another of our own secrets, in all that the check unpacks or decodes.
//!
//! The file's own bytes are not searched here. Whoever reads it for publishing does that.

use std::io::{self, BufRead, BufReader, Read, Seek};

use flate2::bufread::DeflateDecoder;
use shelf_format::secrets::Search;

use crate::{
    formats::{self, any, archive, mail},
    input::{Disk, Input, Result, WorkLimit},
    scan::{Finding, Scan},
};

const ZIP_MEMBER: &[u8] = b"PK\x03\x04";
const DEFLATE: u64 = 8;

/// Tells of each [`Finding::Secret`] in a file.
pub fn in_file(file: impl Read + Seek, tell: &dyn Fn(Finding)) -> io::Result<()> {
    let (disk, work_limit) = (Disk::new(file)?, WorkLimit::growing());
    work_limit.earn(disk.len());
    let file = Input::of_disk(&disk, &work_limit);
    if let Ok(Some(format)) = formats::identify(file) {
        Scan::new(&work_limit, tell, true).part("", |scan| (format.scan)(file, scan));
    }
    disk.into_error().map_or(Ok(()), Err)
}

/// As [`in_file`], for a pipe. Archives and mailboxes may be of any size. Other formats are opened
/// as far as they fit in memory, as they are inside an archive.
pub fn in_stream(stream: impl Read, tell: &dyn Fn(Finding)) -> io::Result<()> {
    let work_limit = WorkLimit::growing();
    let (mut stream, mut start) = (Earning { stream, work_limit: &work_limit }, Vec::new());
    stream.by_ref().take(formats::START_BYTES).read_to_end(&mut start)?;
    let Ok(Some(format)) = formats::identify(Input::of_memory(&start, &work_limit)) else {
        return Ok(());
    };
    let stream = BufReader::with_capacity(64 << 10, start.chain(stream));
    Scan::new(&work_limit, tell, true).part("", |scan| match format.name {
        "tar" => archive::tar_stream(stream, scan),
        "gzip" => archive::gzip_stream(stream, scan),
        "xz" => archive::xz_stream(stream, scan),
        "zip" => zip_stream(stream, scan),
        "mailbox" => mailbox_stream(stream, scan),
        _ => scan.unpack(stream, format.scan),
    });
    Ok(())
}

/// The list of members comes last, so each is found by its own header.
fn zip_stream(mut stream: impl BufRead, scan: &mut Scan) -> Result {
    let mut matched = 0;
    while let Some(byte) = stream.by_ref().bytes().next().transpose()? {
        matched = if byte == ZIP_MEMBER[matched] { matched + 1 } else { usize::from(byte == b'P') };
        if matched < ZIP_MEMBER.len() {
            continue;
        }
        matched = 0;
        let mut header = [0; 26];
        stream.read_exact(&mut header)?;
        let field = |offset, width| scan.input(&header).after(offset)?.le(width);
        let (method, size, names) = (field(4, 2)?, field(14, 4)?, field(22, 2)? + field(24, 2)?);
        io::copy(&mut stream.by_ref().take(names), &mut io::sink())?;
        scan.part("", |scan| match method {
            DEFLATE => scan.unpack(DeflateDecoder::new(&mut stream), any),
            // A size that is given after the member is 0 here, and one that is too large all ones.
            _ if size == u64::from(u32::MAX) => Ok(()),
            _ => scan.unpack(stream.by_ref().take(size), any),
        });
    }
    Ok(())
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
    /// It only passes them on, unless it `seeks_secrets`.
    pub fn new(reader: R, seeks_secrets: bool) -> Self {
        Self { reader, search: seeks_secrets.then(Search::default) }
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
