//! Searches bytes of unknown layout for what can be known by its shape alone.

use std::{borrow::Cow, sync::LazyLock};

use encoding_rs::UTF_16LE;
use memchr::memmem;
use percent_encoding::percent_decode;
use regex::bytes::{Regex, RegexBuilder};

use crate::{
    Reason::UnknownFormat,
    formats,
    input::{Input, Result},
    metadata::xml,
    scan::Scan,
    shapes::{self, Source},
};

const PIECE_BYTES: u64 = 256 << 10;
/// Pieces overlap by this much, so that no match falls between two.
const OVERLAP_BYTES: u64 = 1 << 10;

/// The starts of files that turn up inside other data, with no table that points to them.
static EMBEDDED: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"\xff\xd8\xff(?:[\xe0-\xef\xfe][\x00-\xff]{2}[A-Za-z_]{3}|\xdb\x00[\x43\x84]|\xdb\x01\x06)",
        r"|\x89PNG\r\n\x1a\n|\x00\x00\x00[\x10-\x40]ftyp|<x:xmpmeta|%PDF-\d\.\d",
    ))
});

/// Compiles one of our own patterns over bytes.
pub fn pattern(shape: &str) -> Regex {
    RegexBuilder::new(shape).unicode(false).build().expect("the tests compile every pattern")
}

/// Reports the paths, mail addresses and accounts in `text`.
pub fn text(text: &[u8], scan: &mut Scan) {
    if !scan.seek_secrets(text) {
        search(text, Source::Text, scan);
    } else if shelf_unpack::may_have_parts(text) {
        // Base 64 may have been pasted into a document.
        scan.seek_packed(&mut &text[..]);
    }
}

fn search(bytes: &[u8], source: Source, scan: &mut Scan) {
    // Links and templates' paths are written as web addresses are.
    let bytes = Cow::from(percent_decode(bytes));
    // Running every shape takes longer than reading, above all on a short text.
    if shapes::may_match(&bytes) && scan.spend(256 + 2 * bytes.len() as u64).is_ok() {
        shapes::find(&bytes, source).for_each(|(kind, value)| scan.add(kind, &value));
    }
}

/// As [`text`], for bytes that may hold 8-bit or UTF-16 strings anywhere.
pub fn strings(input: Input, scan: &mut Scan) -> Result {
    if scan.seeks_secrets() {
        return Ok(());
    }
    for offset in (0..input.len()).step_by(PIECE_BYTES as usize) {
        let piece = input.after(offset)?.up_to(PIECE_BYTES + OVERLAP_BYTES).bytes()?;
        search(&piece, Source::Data, scan);
        if [b"@\0", b"\\\0", b"/\0", b"-\0", b"U\0"].iter().any(|mark| contains(&piece, *mark)) {
            for wide in [&piece[..], &piece[1..]] {
                let wide = UTF_16LE.decode_without_bom_handling(wide).0;
                search(wide.as_bytes(), Source::Data, scan);
            }
        }
    }
    Ok(())
}

/// As [`files_and_strings`]. A search for secrets also unpacks whatever is packed in `input`.
pub fn bytes(input: Input, scan: &mut Scan) -> Result {
    scan.seek_packed(&mut input.reader());
    files_and_strings(input, scan)
}

/// As [`strings`], and also checks the pictures, videos, PDFs and XMP that lie within `input`.
pub fn files_and_strings(mut input: Input, scan: &mut Scan) -> Result {
    while let Some(at) = input.search(16, |bytes| Some(EMBEDDED.find(bytes)?.start()))? {
        strings(input.split(at)?, scan)?;
        let mut rest = input;
        // Its container may have cut it into pieces, so it is not called damaged.
        scan.nested("embedded file", |scan| embedded(&mut rest, scan).map_err(|_| UnknownFormat));
        // Goes on after the file, or from the point of damage.
        input = if rest.len() < input.len() { rest } else { input.after(1)? };
    }
    strings(input, scan)
}

/// Checks the file at the front of `input`, and consumes it.
fn embedded(input: &mut Input, scan: &mut Scan) -> Result {
    match input.clone().array()? {
        [0xff] => formats::jpeg::picture(input, scan),
        [0x89] => formats::png::picture(input, scan),
        [b'<'] => xml::scan(input.split_at(b"</x:xmpmeta>")?, scan),
        [b'%'] => formats::pdf::first_revisions(input, scan),
        _ => formats::mp4::movie(input, scan),
    }
}

/// Whether `needle` is in `bytes`.
pub fn contains(bytes: &[u8], needle: &[u8]) -> bool {
    memmem::find(bytes, needle).is_some()
}
