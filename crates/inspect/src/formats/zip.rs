//! Zip archives, and the formats built on them: Office Open XML, OpenDocument and EPUB.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use ::zip::{CompressionMethod, ZipArchive};

use super::{START_BYTES, any, document_part};
use crate::{
    Kind,
    Reason::{Damaged, Encrypted, TooLarge, UnknownFormat},
    blacked::package::{Package, Role},
    input::{Input, Reader, Result},
    metadata::{decode, owner, wide_text, xml},
    scan::Scan,
    sweep,
};

/// The library keeps the list of members in memory, at eight times its stored size.
const LIST_BYTES_MAX: u64 = 4 << 20;
const INNER_LIST_BYTES_MAX: u64 = 1 << 20;
/// A member's sizes and checksum may follow it, in up to this many bytes.
const DESCRIPTOR_BYTES_MAX: u64 = 24;
/// A larger member waits its turn among a document's sheets or chapters.
const SMALL_BYTES_MAX: u64 = 1 << 20;
const END_RECORD_BYTES: u64 = 22;
/// The folders whose parts are in Office's own vocabularies.
const OFFICE_FOLDERS: [&str; 8] =
    ["word", "xl", "ppt", "visio", "theme", "drs", "docprops", "_xmlsignatures"];

/// Checks an archive.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    let mut archive = open(input, scan).inspect_err(|_| {
        scan.part("", |scan| sweep::files_and_strings(input, scan));
    })?;
    scan.field("comment", &decode(archive.comment()));
    let has = |wanted: &str| {
        let mut entries = (0..archive.len()).filter_map(|index| archive.by_index_data(index).ok());
        entries.any(|entry| part_name(&decode(entry.name_raw())) == wanted)
    };
    let is_office = has("[content_types].xml");
    let is_document = is_office || has("meta-inf/manifest.xml") || has("meta-inf/container.xml");

    // Small members go first, so that a huge sheet cannot use up the work limit before the author.
    let mut order: Vec<_> = (0..archive.len()).collect();
    order.sort_by_cached_key(|&index| {
        let Ok(entry) = archive.by_index_data(index) else { return (None, 0) };
        // But a document's styles must be known before its text.
        let role = Role::of(&part_name(&decode(entry.name_raw()))).filter(|_| is_document);
        (role.or((entry.size() > SMALL_BYTES_MAX).then_some(Role::Body)), entry.size())
    });
    let mut package = Package::default();
    let mut ranges = Vec::new();
    for index in order {
        let entry = archive.by_index_raw(index).map_err(|_| Damaged)?;
        let name = decode(entry.name_raw()).into_owned();
        sweep::text(name.as_bytes(), scan);
        scan.field("comment", entry.comment());
        // Office writes the format's first year.
        if let Some(time) = entry.last_modified().filter(|time| time.year() > 1980) {
            scan.member_time(time.to_string());
        }
        let start = entry.data_start().ok_or(Damaged)?;
        let packed = input.slice(start, entry.compressed_size())?;
        ranges.push(entry.header_start()..start + packed.len());
        // Tools pad these fields with anything, so a flaw there is no damage.
        let _ = input.after(entry.header_start()).and_then(|header| owners(header, scan));
        let mut read = |body: Input, scan: &mut Scan| {
            if is_document {
                part_of_document(&name, is_office, body, scan)?;
                package.part(&part_name(&name), body, scan)
            } else {
                any(body, scan)
            }
        };
        scan.part(&name, |scan| match entry.compression() {
            _ if entry.encrypted() => Err(Encrypted),
            CompressionMethod::STORE => read(packed, scan),
            CompressionMethod::DEFLATE => {
                scan.unpack(flate2::read::DeflateDecoder::new(packed.reader()), read)
            }
            _ => {
                let header = entry.header_start();
                let member = input.slice(header, (start + packed.len()).saturating_sub(header))?;
                scan.seek_packed(&mut member.reader());
                Err(UnknownFormat)
            }
        });
    }

    scan.leftovers(input.up_to(archive.central_directory_start()), ranges, DESCRIPTOR_BYTES_MAX);
    let list = input.after(archive.central_directory_start())?;
    let end = list.find(b"PK\x05\x06")?.ok_or(Damaged)? + END_RECORD_BYTES;
    scan.file("data after the end", list.after(end + archive.comment().len() as u64)?);
    Ok(())
}

/// Reports the owner that Info-ZIP notes among the extra fields of a member's header.
fn owners(header: Input, scan: &mut Scan) -> Result {
    let mut header = header.after(26)?;
    let (name_bytes, extra_bytes) = (header.le(2)?, header.le(2)?);
    let mut fields = header.slice(name_bytes, extra_bytes)?;
    while !fields.is_empty() {
        let (id, len) = (fields.le(2)?, fields.le(2)?);
        let field = fields.split(len)?;
        // The newest form has a version, and the oldest two times.
        let (mut numbers, is_counted) = match id {
            0x7875 => (field.after(1)?, true),
            0x7855 => (field, false),
            0x5855 => (field.after(8)?, false),
            _ => continue,
        };
        let mut next = || {
            let width = if is_counted { numbers.le(1)?.min(8) } else { 2 };
            numbers.le(width as usize)
        };
        owner(next()?, next()?, scan);
    }
    Ok(())
}

/// Reads the list of members, first under a limit on its size.
fn open<'a>(input: Input<'a>, scan: &Scan) -> Result<ZipArchive<BufReader<Reader<'a>>>> {
    let bytes_left = if scan.is_outermost() { LIST_BYTES_MAX } else { INNER_LIST_BYTES_MAX };
    let mut limited = Limited { reader: input.reader(), bytes_left };
    if ZipArchive::new(BufReader::new(&mut limited)).is_err() {
        return Err(if limited.bytes_left == 0 { TooLarge } else { Damaged });
    }
    ZipArchive::new(BufReader::with_capacity(512, input.reader())).map_err(|_| Damaged)
}

/// Office reads a part's name without regard to case or to the kind of slash.
fn part_name(name: &str) -> String {
    name.to_ascii_lowercase().replace('\\', "/").trim_start_matches('/').into()
}

/// Whether a part holds data that a company's systems attach, in a vocabulary of their own.
/// They may put it in any folder.
fn is_custom(name: &str) -> bool {
    let is_foreign = name.split_once('/').is_some_and(|(top, _)| !OFFICE_FOLDERS.contains(&top));
    (is_foreign || name.contains("/customxml/") || name.contains("/customdata/"))
        && !name.ends_with(".rels")
}

fn part_of_document(name: &str, is_office: bool, body: Input, scan: &mut Scan) -> Result {
    let name = part_name(name);
    match name.rsplit('.').next().unwrap_or_default() {
        "mimetype" | "layout-cache" | "css" => sweep::strings(body, scan),
        // Fonts are content, as is a bitmap, which has no metadata.
        "odttf" | "fntdata" | "ttf" | "otf" | "woff" => Ok(()),
        "bmp" if body.starts_with(b"BM") => sweep::bytes(body, scan),
        "bin" if name.contains("printersettings") => {
            // The printer's name, then its driver's private data.
            let printer = wide_text(body.up_to(64))?;
            scan.add(Kind::Computer, printer.split('\0').next().unwrap_or_default());
            scan.unknown("", body);
            Ok(())
        }
        _ if is_office && is_custom(&name) && xml::is_xml(&body.up_to(START_BYTES).bytes()?) => {
            scan.nested("", |scan| xml::properties(body, scan));
            Ok(())
        }
        _ => document_part(body, scan),
    }
}

struct Limited<'a> {
    reader: Reader<'a>,
    bytes_left: u64,
}

impl Read for Limited<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.bytes_left = self.bytes_left.saturating_sub(count as u64);
        if self.bytes_left == 0 { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(count) }
    }
}

impl Seek for Limited<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.reader.seek(to)
    }
}
