//! Blocks of metadata that several formats carry.

pub mod exif;
pub mod icc;
pub mod id3;
mod maker_note;
pub mod photoshop;
pub mod vorbis;
pub mod xml;

use std::{
    borrow::Cow,
    time::{Duration, UNIX_EPOCH},
};

use encoding_rs::{Encoding, UTF_16LE, WINDOWS_1252};

use crate::{
    Kind,
    Reason::TooLarge,
    input::{Input, Result},
    scan::Scan,
};

/// Decoding can triple the size of a field.
const TEXT_BYTES_MAX: u64 = 1 << 20;

/// Text in a format that names no encoding: by its byte order mark, else UTF-8, else Windows-1252.
pub fn decode(bytes: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(bytes) {
        Ok(text) if Encoding::for_bom(bytes).is_none() => text.into(),
        _ => WINDOWS_1252.decode(bytes).0,
    }
}

/// The bytes of one field of text.
pub fn short(input: Input<'_>) -> Result<Cow<'_, [u8]>> {
    if input.len() > TEXT_BYTES_MAX { Err(TooLarge) } else { input.bytes() }
}

/// All of `input`, as [`decode`] reads it.
pub fn text(input: Input) -> Result<String> {
    Ok(decode(&short(input)?).into_owned())
}

/// All of `input` as UTF-16, little-endian unless it has a byte order mark.
pub fn wide_text(input: Input) -> Result<String> {
    Ok(UTF_16LE.decode(&short(input)?).0.into_owned())
}

/// Reports a position in degrees north and east. Devices write 0, 0 when they have none.
pub fn position(north: f64, east: f64, scan: &mut Scan) {
    if north != 0.0 || east != 0.0 {
        scan.add(Kind::Position, &format!("{north:.5}, {east:.5}"));
    }
}

/// Reports the numbers of a member's user and group. A system's own and its first user's name nobody.
pub fn owner(user: u64, group: u64, scan: &mut Scan) {
    for (role, number) in [("user", user), ("group", group)] {
        if number > 1000 {
            scan.add(Kind::Account, &format!("{role} {number}"));
        }
    }
}

/// A time in seconds since 1970, unless it is blank or too far off to be one.
pub fn date(seconds: u64) -> Option<String> {
    let time =
        (1..=0xffff_ffff).contains(&seconds).then(|| UNIX_EPOCH + Duration::from_secs(seconds));
    Some(humantime::format_rfc3339_seconds(time?).to_string())
}

/// The bytes that the hexadecimal digits in `text` spell. Other characters are passed over.
pub fn hex(text: &[u8]) -> Vec<u8> {
    let mut digits = text.iter().filter_map(|&digit| char::from(digit).to_digit(16));
    std::iter::from_fn(|| Some((digits.next()? << 4 | digits.next().unwrap_or(0)) as u8)).collect()
}
