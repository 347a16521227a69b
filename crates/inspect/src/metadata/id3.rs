//! ID3 tags, as MP3, AAC, WAV and AIFF carry them.

use encoding_rs::UTF_16BE;

use super::{decode, short, text, wide_text, xml};
use crate::{
    Kind::{self, *},
    Reason::{Damaged, UnknownFormat},
    input::{Input, Result},
    scan::Scan,
};

/// Checks the version 2 tag at the front of `input`, and consumes it.
pub fn tag(input: &mut Input, scan: &mut Scan) -> Result {
    let [_, _, _, version, _, flags] = input.array()?;
    let len = synchsafe(input.be(4)?);
    let body = input.split(len)?;
    // A footer repeats the header.
    input.split(if flags & 0x10 == 0 { 0 } else { 10 })?;
    let read = |mut body: Input, scan: &mut Scan| {
        // An extended header, whose length counts itself only in version 4.
        if flags & 0x40 != 0 {
            let len = body.be(4)?;
            body.split(if version == 4 { synchsafe(len).saturating_sub(4) } else { len })?;
        }
        frames(body, version, scan)
    };
    scan.part("ID3 tag", |scan| match version {
        2 | 3 if flags & 0x80 != 0 => scan.unpack(&unescaped(body)?[..], read),
        2..=4 => read(body, scan),
        _ => Err(UnknownFormat),
    });
    Ok(())
}

/// Checks the 128 bytes of a version 1 tag.
pub fn old_tag(tag: Input, scan: &mut Scan) -> Result {
    for (name, offset) in [("title", 3), ("artist", 33), ("album", 63), ("comment", 97)] {
        let bytes = tag.slice(offset, 30)?.bytes()?;
        let value = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
        scan.field(name, &decode(value));
    }
    Ok(())
}

/// A number with seven bits in each byte.
fn synchsafe(stored: u64) -> u64 {
    stored.to_be_bytes().iter().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f))
}

/// Drops the zero that was put after each 0xff, to keep players from taking it for sound.
fn unescaped(input: Input) -> Result<Vec<u8>> {
    let (mut bytes, mut last) = (input.bytes()?.into_owned(), 0);
    bytes.retain(|&byte| (std::mem::replace(&mut last, byte), byte) != (0xff, 0));
    Ok(bytes)
}

fn frames(mut input: Input, version: u8, scan: &mut Scan) -> Result {
    let width = if version == 2 { 3 } else { 4 };
    while input.len() > 2 * width && !input.starts_with(b"\0") {
        let (id, len) = (text(input.split(width)?)?, input.be(width as usize)?);
        let flags = if version == 2 { 0 } else { input.be(2)? & 0xff };
        let body = input.split(if version == 4 { synchsafe(len) } else { len })?;
        scan.part("", |scan| match (version, flags) {
            _ if body.is_empty() => Ok(()),
            (_, 0) => frame(&id, body, version, scan),
            // Bit 0 puts the plain length first, and bit 1 escapes the frame.
            (4, 1) => frame(&id, body.after(4)?, version, scan),
            (4, 2 | 3) => {
                let plain = unescaped(body.after(flags % 2 * 4)?)?;
                scan.unpack(&plain[..], |plain, scan| frame(&id, plain, version, scan))
            }
            // Compressed, encrypted or grouped.
            _ => Err(UnknownFormat),
        });
    }
    scan.unknown("", input);
    Ok(())
}

fn frame(id: &str, mut body: Input, version: u8, scan: &mut Scan) -> Result {
    match id {
        "TXXX" | "TXX" => {
            let encoding = body.be(1)?;
            let name = first_string(&mut body, encoding)?;
            // Writers may end the value with a NUL, which would spoil its last number.
            scan.field(&name, string(body, encoding)?.trim_end_matches('\0'));
        }
        // A language, a description, then the text.
        "COMM" | "COM" | "USLT" | "ULT" => {
            let encoding = body.be(1)?;
            scan.field("comment", &string(body.after(3)?, encoding)?);
        }
        "APIC" | "PIC" => {
            let encoding = body.be(1)?;
            // The media type, and what the picture shows.
            if version == 2 {
                body.split(3)?
            } else {
                body.split_at(b"\0")?
            };
            body.split(1)?;
            scan.field("picture", &first_string(&mut body, encoding)?);
            scan.file("cover picture", body);
        }
        // An id, times and offsets, then frames of its own.
        "CHAP" => scan.nested("chapter", |scan| {
            body.split_at(b"\0")?;
            frames(body.after(16)?, version, scan)
        }),
        "PRIV" if body.strip(b"XMP\0") => scan.nested("XMP", |scan| xml::scan(body, scan)),
        "POPM" | "POP" => scan.add(Account, &text(body.split_at(b"\0")?)?),
        "UFID" | "UFI" => scan.add(Id, &text(body)?),
        // Counts and volumes.
        "PCNT" | "CNT" | "RVA2" | "RVAD" | "RVA" => {}
        _ if id.starts_with('W') => scan.field("link", &text(body)?),
        _ if id.starts_with('T') || id.starts_with("IPL") => {
            let encoding = body.be(1)?;
            let value = string(body, encoding)?;
            match kind_of(id) {
                Some(kind) => value.split('\0').for_each(|value| scan.add(kind, value)),
                None => scan.field(id, &value),
            }
        }
        _ => scan.unknown(&format!("{id} frame"), body),
    }
    Ok(())
}

/// Splits off a string that ends in a zero.
fn first_string(input: &mut Input, encoding: u64) -> Result<String> {
    let whole = *input;
    while input.be(if matches!(encoding, 1 | 2) { 2 } else { 1 })? != 0 {}
    Ok(string(whole.up_to(whole.len() - input.len()), encoding)?.replace('\0', ""))
}

fn string(input: Input, encoding: u64) -> Result<String> {
    let value = match encoding {
        0 | 3 => text(input)?,
        1 => wide_text(input)?,
        2 => UTF_16BE.decode(&short(input)?).0.into_owned(),
        _ => return Err(Damaged),
    };
    // Each of several strings has its own byte order mark.
    Ok(value.replace('\u{feff}', ""))
}

fn kind_of(id: &str) -> Option<Kind> {
    Some(match id {
        "TPE1" | "TPE2" | "TPE3" | "TPE4" | "TCOM" | "TEXT" | "TOPE" | "TOLY" | "TSOP" => Author,
        "TP1" | "TP2" | "TP3" | "TP4" | "TCM" | "TXT" | "TOA" | "TOL" => Author,
        "TENC" | "TEN" => Editor,
        "TIPL" | "TMCL" | "IPLS" | "IPL" => Person,
        "TOWN" => Owner,
        "TCOP" | "TCR" => Copyright,
        "TPUB" | "TPB" => Organisation,
        "TSSE" | "TSS" => Software,
        "TDRC" | "TDEN" | "TDTG" => Time,
        _ => return None,
    })
}
