//! RIFF and IFF, which are lists of named chunks: WebP, WAV, AVI and AIFF.

use crate::{
    Kind::{self, *},
    Reason::{DataTrack, TooDeep},
    input::{Input, Result},
    metadata::{exif, icc, id3, text, xml},
    scan::Scan,
};

const DEPTH_MAX: usize = 8;

/// Chunks that hold only pixels, sound, or numbers on how to play them.
const CONTENT: [&[u8; 4]; 25] = [
    b"VP8 ", b"VP8L", b"VP8X", b"ALPH", b"ANIM", b"ANMF", b"fmt ", b"data", b"fact", b"cue ",
    b"smpl", b"PEAK", b"avih", b"strf", b"idx1", b"indx", b"dmlh", b"vprp", b"COMM", b"SSND",
    b"FVER", b"INST", b"CHAN", b"inst", b"acid",
];

/// Whether a file that starts with these bytes is of this form.
pub fn is_form(start: &[u8], form: &[u8]) -> bool {
    (start.starts_with(b"RIFF") || start.starts_with(b"FORM"))
        && start.get(8..).is_some_and(|rest| rest.starts_with(form))
}

/// Checks a file.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    chunks(input, input.starts_with(b"FORM"), 0, scan)
}

/// One chunk.
pub struct Chunk<'a> {
    /// Its name.
    pub id: [u8; 4],
    /// Its contents.
    pub body: Input<'a>,
    /// A recording that was cut short, or streamed, claims more than it has.
    pub is_whole: bool,
}

/// Splits off one chunk.
pub fn next_chunk<'a>(input: &mut Input<'a>, big_endian: bool) -> Result<Chunk<'a>> {
    let id = input.array()?;
    let len = if big_endian { input.be(4)? } else { input.le(4)? };
    let body = input.split((len + len % 2).min(input.len()))?.up_to(len);
    Ok(Chunk { id, body, is_whole: body.len() == len })
}

fn chunks(mut input: Input, big_endian: bool, depth: usize, scan: &mut Scan) -> Result {
    if depth > DEPTH_MAX {
        return Err(TooDeep);
    }
    // A large AVI file is several RIFF chunks. Anything else after the first was appended.
    while input.len() >= 8
        && (depth > 0 || input.starts_with(if big_endian { b"FORM" } else { b"RIFF" }))
    {
        let Chunk { id, mut body, .. } = next_chunk(&mut input, big_endian)?;
        match &id {
            b"RIFF" | b"FORM" | b"LIST" if body.strip(b"movi") => {}
            b"RIFF" | b"FORM" | b"LIST" => chunks(body.after(4)?, big_endian, depth + 1, scan)?,
            _ if CONTENT.contains(&&id) => {}
            _ => scan.part("", |scan| chunk(&id, body, scan)),
        }
    }
    if depth == 0 && input.starts_with(b"ID3") {
        id3::tag(&mut input, scan)?;
    }
    scan.file("data after the end", input);
    Ok(())
}

fn chunk(id: &[u8; 4], mut body: Input, scan: &mut Scan) -> Result {
    match id {
        b"EXIF" => scan.part("Exif", |scan| exif::scan(body, scan)),
        b"XMP " | b"_PMX" => scan.part("XMP", |scan| xml::scan(body, scan)),
        b"ICCP" => scan.part("colour profile", |scan| icc::scan(body, scan)),
        b"id3 " | b"ID3 " => id3::tag(&mut body, scan)?,
        b"strh" if body.starts_with(b"vids") || body.starts_with(b"auds") => {}
        b"strh" => scan.unread("data track", DataTrack),
        // A broadcast recorder's fields, of fixed sizes, then its history.
        b"bext" => {
            for (name, len) in
                [("description", 256), ("author", 32), ("identifier", 32), ("date", 18)]
            {
                scan.field(name, &text(body.split(len)?)?);
            }
            scan.field("history", &text(body.after(264)?)?);
        }
        _ => match kind_of(id) {
            Some(kind) => scan.add(kind, &text(body)?),
            None if id[0] == b'I' || matches!(id, b"NAME" | b"ANNO" | b"strn") => {
                scan.field(&crate::metadata::decode(id), &text(body)?);
            }
            None => scan.unknown(&super::chunk_name(id), body),
        },
    }
    Ok(())
}

fn kind_of(id: &[u8; 4]) -> Option<Kind> {
    Some(match id {
        b"IART" | b"AUTH" => Author,
        b"IENG" | b"ITCH" => Editor,
        b"ICMS" => Person,
        b"ICOP" | b"(c) " => Copyright,
        b"ISFT" => Software,
        b"ICRD" | b"IDIT" => Time,
        _ => return None,
    })
}
