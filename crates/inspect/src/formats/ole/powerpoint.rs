//! PowerPoint 97 to 2003: a tree of records.

use std::io::Read;

use flate2::read::ZlibDecoder;

use crate::{
    Kind::*,
    Reason::{Encrypted, TooDeep},
    boxes::office_art,
    formats::any,
    input::{Input, Result},
    metadata::{text, wide_text},
    scan::Scan,
    sweep,
};

const DEPTH_MAX: usize = 32;
const SLIDE: u64 = 0x03ee;
const STRING: u64 = 0x0fba;
const TAG_DATA: u64 = 0x138b;
const COMMENT: u64 = 0x2ee0;
const COMMENTER: u64 = 0x2ee4;

/// Checks a presentation's stream.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    sweep::strings(input, scan)?;
    records(input, 0, 0, scan)
}

fn records(mut input: Input, parent: u64, depth: usize, scan: &mut Scan) -> Result {
    if depth > DEPTH_MAX {
        return Err(TooDeep);
    }
    while input.len() >= 8 {
        let (options, kind, body) = (input.le(2)?, input.le(2)?, input.counted(4)?);
        let instance = options >> 4;
        if kind == SLIDE {
            scan.part("", |scan| office_art::scan_slide(body, scan));
        }
        match kind {
            // Newer versions keep a zip archive of what the old format cannot hold.
            _ if body.starts_with(b"PK\x03\x04") => scan.file("newer version's data", body),
            _ if options & 15 == 15 || kind == TAG_DATA => {
                scan.part("", |scan| records(body, kind, depth + 1, scan));
            }
            // A comment's author and initials. Its text is between them.
            STRING if matches!((parent, instance), (COMMENT, 0 | 2) | (COMMENTER, 0)) => {
                scan.add(Commenter, &wide_text(body)?);
            }
            // An embedded object or a macro project, which is compressed after its size.
            0x1011 => scan.part("embedded object", |scan| match instance {
                0 => any(body, scan),
                // PowerPoint leaves the compressed stream unfinished, so its size must end it.
                _ => scan.unpack(
                    ZlibDecoder::new(body.after(4)?.reader()).take(body.clone().le(4)?),
                    any,
                ),
            }),
            0x07e7 => scan.file("sound", body),
            0x0406 => scan.unknown("routing slip", body),
            0x2f14 => return Err(Encrypted),

            _ if body.len() > 64 => super::drawing::pictures(body, scan)?,
            _ => {}
        }
    }
    Ok(())
}

/// Reports who saved the presentation last.
pub fn current_user(stream: Input, scan: &mut Scan) -> Result {
    if stream.len() < 28 || !stream.after(2)?.starts_with(b"\xf6\x0f") {
        // Older files hold only a length and the name.
        scan.add(Editor, &text(stream.after(4)?)?);
        return Ok(());
    }
    let len = stream.after(20)?.le(2)?;
    // The name in a code page, a version, then perhaps the name in UTF-16.
    match stream.slice(32 + len, 2 * len).and_then(wide_text) {
        Ok(name) if !name.contains('\0') => scan.add(Editor, &name),
        _ => scan.add(Editor, &text(stream.slice(28, len)?)?),
    }
    if stream.after(12)?.starts_with(b"\xdf\xc4\xd1\xf3") { Err(Encrypted) } else { Ok(()) }
}
