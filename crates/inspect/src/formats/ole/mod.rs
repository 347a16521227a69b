//! OLE compound files, which are small file systems: `.doc`, `.xls`, `.ppt` and Outlook's `.msg`.

mod drawing;
mod excel;
mod outlook;
mod powerpoint;
mod properties;
mod word;

use std::{
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

use cfb::CompoundFile;

use crate::{
    Reason::{Damaged, Encrypted, TooLarge},
    blacked,
    input::{Input, Reader, Result},
    metadata::{text, xml},
    scan::Scan,
    sweep,
};

/// A file's first bytes.
pub const MAGIC: &[u8] = b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";
/// The smallest unit that a stream takes.
const BLOCK_BYTES: u64 = 64;
const FILE_BYTES_MAX: u64 = 256 << 20;
/// The library keeps the tables and the list of streams in memory. It reads nothing else to open.
const TABLE_BYTES_MAX: u64 = 4 << 20;
const PATH_BYTES_MAX: usize = 1024;

/// Checks a file.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    if input.len() > FILE_BYTES_MAX {
        return Err(TooLarge);
    }
    let read = vec![false; input.len().div_ceil(BLOCK_BYTES) as usize];
    let mut tracked = Tracked { reader: input.reader(), read, bytes_left: TABLE_BYTES_MAX };
    if CompoundFile::open(io::BufReader::with_capacity(512, &mut tracked)).is_err() {
        sweep::bytes(input, scan)?;
        return Err(if tracked.bytes_left == 0 { TooLarge } else { Damaged });
    }
    tracked.bytes_left = u64::MAX;
    tracked.rewind()?;
    let mut file = CompoundFile::open(&mut tracked)?;
    let mut paths = Vec::new();
    for entry in file.walk() {
        if entry.path().as_os_str().len() > PATH_BYTES_MAX {
            return Err(crate::Reason::TooDeep);
        } else if entry.is_stream() {
            paths.push(entry.path().to_owned());
        }
    }
    // Opening a stream may go through every other's name, and through the whole table of sectors.
    let open_cost = 16 * paths.len() as u64 + input.len() / 512;
    for path in paths {
        scan.spend(open_cost)?;
        let name = path.to_string_lossy().replace(char::is_control, "");
        scan.part(&name[1..], |scan| stream(&mut file, &path, scan));
    }
    drop(file);

    // Office leaves the sectors of deleted and shortened streams as they were.
    let mut offset = 0;
    for run in tracked.read.chunk_by(|a, b| a == b) {
        let len = run.len() as u64 * BLOCK_BYTES;
        if !run[0] {
            scan.unknown("leftover data", input.after(offset)?.up_to(len));
        }
        offset += len;
    }
    Ok(())
}

fn stream(file: &mut CompoundFile<&mut Tracked>, path: &Path, scan: &mut Scan) -> Result {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let beside = |name: &str| -> PathBuf { path.with_file_name(name) };
    let mut text_lists = None;
    if name == "WordDocument" {
        let mut header = Vec::new();
        file.open_stream(path)?.take(word::HEADER_BYTES).read_to_end(&mut header)?;
        let table = file.open_stream(beside(word::table_name(scan.input(&header))?))?;
        scan.part("", |scan| {
            scan.unpack(table, |table, scan| {
                let named = word::names(&header, table, scan);
                text_lists = Some(word::text_lists(scan.input(&header), table)?);
                named.and(word::boxes(scan.input(&header), table, scan))
            })
        });
    }
    let in_word = file.is_stream(beside("WordDocument"));
    let in_custom_xml = path.starts_with("/MsoDataStore");
    scan.unpack(file.open_stream(path)?, |body, scan| match &*name {
        "\x05SummaryInformation" | "\x05DocumentSummaryInformation" => properties::scan(body, scan),
        "WordDocument" => {
            if let Some(lists) = text_lists.filter(|_| !scan.seeks_secrets()) {
                scan.part("", |scan| blacked::doc::scan(&lists, body, scan));
            }
            drawing::scan(body, scan)
        }
        "0Table" | "1Table" | "Data" if in_word => drawing::scan(body, scan),
        "Workbook" | "WORKBOOK" | "Book" => excel::scan(body, scan),
        "PowerPoint Document" => powerpoint::scan(body, scan),
        "Current User" => powerpoint::current_user(body, scan),
        "Pictures" => drawing::scan(body, scan),
        "EncryptedPackage" | "EncryptedSummary" => Err(Encrypted),
        "\x01Ole10Native" => packaged_file(body, scan),
        // An embedded object's type, the file that it links to, and pictures of it.
        "\x01CompObj" | "\x01Ole" | "\x03ObjInfo" | "\x03LinkInfo" | "\x03PRINT" | "\x03EPRINT"
        | "\x03META" | "\x03PIC" | "\x02OlePres000" | "Equation Native" => sweep::bytes(body, scan),
        _ if name.starts_with("__") && !name.starts_with("__SRP") => {
            outlook::scan(path, body, scan)
        }
        _ if in_custom_xml => xml::properties(body, scan),
        _ => super::any(body, scan),
    })
}

/// A file that was dropped into a document: its label, two paths that it had, then its bytes.
fn packaged_file(whole: Input, scan: &mut Scan) -> Result {
    let parse = || -> Result<_> {
        let mut rest = whole.after(6)?;
        let label = text(rest.split_at(b"\0")?)?;
        rest.split_at(b"\0")?;
        rest.split(4)?;
        rest.counted(4)?;
        let paths = whole.up_to(whole.len() - rest.len());
        Ok((label, paths, rest.counted(4)?, rest))
    };
    let Ok((label, paths, file, rest)) = parse() else { return super::any(whole.after(4)?, scan) };
    scan.file(&label, file);
    sweep::strings(paths, scan)?;
    sweep::bytes(rest, scan)
}

/// Notes which blocks of the file are read, to find those that belong to no stream.
struct Tracked<'a> {
    reader: Reader<'a>,
    read: Vec<bool>,
    bytes_left: u64,
}

impl Read for Tracked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let first = (self.reader.position / BLOCK_BYTES) as usize;
        let count = self.reader.read(buffer)?;
        let end = self.reader.position.div_ceil(BLOCK_BYTES) as usize;
        self.read.get_mut(first..end).unwrap_or_default().fill(true);
        self.bytes_left = self.bytes_left.saturating_sub(count as u64);
        if self.bytes_left == 0 { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(count) }
    }
}

impl Seek for Tracked<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.reader.seek(to)
    }
}
