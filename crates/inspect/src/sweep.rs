//! Searches bytes of unknown layout for what can be known by its shape alone.

use std::sync::LazyLock;

use encoding_rs::UTF_16LE;
use memchr::memmem;
use regex::bytes::{Regex, RegexBuilder};

use crate::{
    Kind,
    Reason::UnknownFormat,
    formats,
    input::{Input, Result},
    metadata::{decode, xml},
    scan::Scan,
};

const PIECE_BYTES: u64 = 256 << 10;
/// Pieces overlap by this much, so that no match falls between two.
const OVERLAP_BYTES: u64 = 1 << 10;

/// Where Windows XP keeps its users' folders.
const OLD_USERS: &str = "Documents(?: |%20)and(?: |%20)Settings";

/// The shapes of details. A match's first group is the value.
static SHAPES: LazyLock<[(Kind, Regex); 9]> = LazyLock::new(|| {
    let folder = r#"[^\x00-\x1f\x7f\\/:*?"<>|]"#;
    [
        (
            Kind::MailAddress,
            r"(\w[\w.+-]+@[A-Za-z0-9][\w-]+(?:\.[\w-]+)*\.(?:[a-z]{2,}|[A-Z]{2,}))",
        ),
        // Windows, with a drive or a server.
        (Kind::Folder, &format!(r"([A-Za-z]:\\+[\w ~.$-]{{3,}}\\+(?:{folder}+\\+)*)")),
        (Kind::Folder, &format!(r"(\\\\[A-Za-z0-9][\w.-]{{2,}}\\[\w $.-]+\\(?:{folder}+\\)*)")),
        (Kind::Folder, &format!(r"(?:file:/*|\b)([A-Za-z]:/[\w %~.-]{{3,}}/(?:{folder}+/)*)")),
        (Kind::Folder, &format!(r"file:(/+(?:{folder}+[/\\])+)")),
        // Unix and macOS. Old Excel and Mac OS separate folders with 0x03 and a colon.
        (
            Kind::Folder,
            &format!(r"(?:^|[^\w.])(/(?:home|Users|Volumes|media|{OLD_USERS})/{folder}+)"),
        ),
        (Kind::Folder, &format!(r"((?:Users|{OLD_USERS})[\x03:\\]{folder}+)[\x03:]")),
        // Windows, SharePoint, OneDrive and Exchange accounts.
        (Kind::Account, r"(S-1-5-21(?:-\d+){3,4}|/personal/\w+_\w+|docs\.live\.net/\w+)"),
        (Kind::Account, r"(?i)/cn=recipients/cn=([\w .-]+)"),
    ]
    .map(|(kind, shape)| (kind, pattern(shape)))
});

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
    // Every shape has one of these, and most values have none.
    if memchr::memchr3(b'@', b'\\', b'/', text).is_none()
        && ["S-1-5", "Users", "Documents"].iter().all(|word| !contains(text, word.as_bytes()))
    {
        return;
    }
    // Running every shape takes longer than reading, above all on a short text.
    if scan.spend(256 + 2 * text.len() as u64).is_err() {
        return;
    }
    for (kind, shape) in SHAPES.iter() {
        for found in shape.captures_iter(text) {
            scan.add(*kind, &decode(&found[1]).replace('\x03', "\\"));
        }
    }
}

/// As [`text`], for bytes that may hold 8-bit or UTF-16 strings anywhere.
pub fn strings(input: Input, scan: &mut Scan) -> Result {
    for offset in (0..input.len()).step_by(PIECE_BYTES as usize) {
        let piece = input.after(offset)?.up_to(PIECE_BYTES + OVERLAP_BYTES).bytes()?;
        text(&piece, scan);
        if [b"@\0", b"\\\0", b"/\0", b"-\0", b"U\0"].iter().any(|mark| contains(&piece, *mark)) {
            for wide in [&piece[..], &piece[1..]] {
                text(UTF_16LE.decode_without_bom_handling(wide).0.as_bytes(), scan);
            }
        }
    }
    Ok(())
}

/// As [`strings`], and also checks the pictures, videos, PDFs and XMP that lie within `input`.
pub fn bytes(mut input: Input, scan: &mut Scan) -> Result {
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
