//! What encoders write into the frames themselves: their names and settings, clocks, and some
//! cameras' positions. It is overwritten with filler, so that every frame keeps its length.

use std::sync::LazyLock;

use memchr::memmem;
use serde::{Deserialize, Serialize};

use super::{
    Refusal::{Damaged, Unlisted},
    Result,
};
use crate::input::Input;

const FILLER_MESSAGE: u8 = 3;
const REGISTERED_MESSAGE: usize = 4;
/// The messages on how to decode and show a picture: buffering, fields, recovery points, grain,
/// stereo, orientation, checksums, HDR and transparency (annex D of H.264 and of H.265).
const LISTED_MESSAGES: [usize; 16] =
    [0, 1, 6, 19, 45, 47, 129, 132, 137, 142, 144, 147, 148, 149, 165, 176];
/// How a registered message of HDR10+ starts. Others hold captions, or a maker's own data.
const HDR10_PLUS: &[u8] = b"\xb5\x00\x3c\x00\x01";
/// The bit that ends a unit.
const STOP: u8 = 0x80;

static START_CODE: LazyLock<memmem::Finder> = LazyLock::new(|| memmem::Finder::new(&[0, 0, 1]));

/// How a range of picture or sound is coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coding {
    /// In a way in which encoders are not known to leave notes.
    Plain,
    Aac,
    /// In units, each of which starts with its length in so many bytes.
    H264(u8),
    /// The same. Old versions of x264 coded this profile wrongly, and decoders go by their name.
    H264FullChroma(u8),
    H265(u8),
}

impl Coding {
    /// Overwrites the notes in these whole frames.
    pub fn clean(self, mut frames: &mut [u8]) -> Result {
        let width = match self {
            Self::Plain => return Ok(()),
            Self::Aac => {
                // ffmpeg puts its version into the filler of some frames. Sound has that shape by
                // chance about once in 2^50 bytes.
                blank_version(frames, b"\0Lavc");
                return Ok(());
            }
            Self::H264(width) | Self::H264FullChroma(width) | Self::H265(width) => width,
        };
        while !frames.is_empty() {
            let (len, rest) =
                frames.split_at_mut_checked(width.clamp(1, 4).into()).ok_or(Damaged)?;
            let len = len.iter().fold(0, |len, byte| len << 8 | usize::from(*byte));
            let (unit, rest) = rest.split_at_mut_checked(len).ok_or(Damaged)?;
            self.clean_units(unit)?;
            frames = rest;
        }
        Ok(())
    }

    /// Whether a decoder forgets all earlier frames at this key frame.
    pub(super) fn starts_afresh(self, mut frame: Input) -> Result<bool> {
        let (Self::H264(width) | Self::H264FullChroma(width) | Self::H265(width)) = self else {
            return Ok(true);
        };
        while !frame.is_empty() {
            let len = frame.be(width.clamp(1, 4).into())?;
            let first = frame.split(len)?.be(1).unwrap_or(0);
            // The standards call such a slice IDR.
            if matches!((self, first >> 1 & 63), (Self::H265(_), 19 | 20))
                || !matches!(self, Self::H265(_)) && first & 31 == 5
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Some phones put several units under one length, with start codes between them.
    fn clean_units(self, mut units: &mut [u8]) -> Result {
        while let Some(at) = START_CODE.find(units) {
            let (first, rest) = units.split_at_mut(at);
            let len = first.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
            self.clean_unit(&mut first[..len])?;
            units = &mut rest[START_CODE.needle().len()..];
        }
        self.clean_unit(units)
    }

    fn clean_unit(self, unit: &mut [u8]) -> Result {
        match (self, unit) {
            (Self::H265(_), [first, _, body @ ..]) => match *first >> 1 {
                // Slices, parameters and delimiters, then Dolby Vision's two.
                0..=9 | 16..=21 | 32..=37 | 62 | 63 => {}
                39 | 40 => clean_messages(body)?,
                _ => {
                    *first = 38 << 1 | *first & 1;
                    fill(body);
                }
            },
            (Self::H265(_), _) | (_, []) => {}
            (_, [first, body @ ..]) => match *first & 31 {
                1..=5 | 7..=11 | 13..=15 | 19..=21 => {}
                6 if matches!(self, Self::H264FullChroma(_)) && is_from_old_x264(body) => {
                    return Err(Unlisted(*b"x264"));
                }
                6 => clean_messages(body)?,
                _ => {
                    *first = 12;
                    fill(body);
                }
            },
        }
        Ok(())
    }
}

fn is_from_old_x264(messages: &[u8]) -> bool {
    const NAME: &[u8] = b"x264 - core ";
    let Some(at) = memmem::find(messages, NAME) else { return false };
    let version = messages[at + NAME.len()..].split(|byte| !byte.is_ascii_digit()).next();
    let version = version.and_then(|digits| str::from_utf8(digits).ok()?.parse::<u32>().ok());
    version.is_some_and(|version| version < 151)
}

/// Makes `body` that of a unit of filler.
fn fill(body: &mut [u8]) {
    if let [filler @ .., last] = body {
        filler.fill(0xff);
        *last = STOP;
    }
}

/// Leaves the listed messages in a unit of supplemental information, with filler after them.
fn clean_messages(body: &mut [u8]) -> Result {
    let plain = unescape(body);
    let end = plain.iter().rposition(|byte| *byte != 0).unwrap_or(0);
    let mut rest = &plain[..end];
    let mut kept = Vec::new();
    // Decoders pass over a message that is damaged, so it and those after it are left out.
    while let Some((kind, payload, after)) = next_message(rest) {
        let is_hdr = kind == REGISTERED_MESSAGE && payload.starts_with(HDR10_PLUS);
        if is_hdr || LISTED_MESSAGES.contains(&kind) {
            kept.extend(&rest[..rest.len() - after.len()]);
        }
        rest = after;
    }
    if kept.len() == end {
        return Ok(());
    }
    // The filler's first byte may itself need an escape.
    let room = body.len().saturating_sub(escape(&kept).len() + 1);
    let unit = |filler_len| escape(&[&kept[..], &filler(filler_len), &[STOP]].concat());
    let mut units = [room, room.saturating_sub(1)].into_iter().map(unit);
    let unit = units.find(|unit| unit.len() <= body.len()).ok_or(Damaged)?;
    body.fill(0);
    body[..unit.len()].copy_from_slice(&unit);
    Ok(())
}

/// A message's type and payload, and what follows it.
fn next_message(mut bytes: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let mut number = || {
        let at = bytes.iter().position(|byte| *byte != 0xff)?;
        let number = 255 * at + usize::from(bytes[at]);
        bytes = &bytes[at + 1..];
        Some(number)
    };
    let kind = number()?;
    let len = number()?;
    let (payload, after) = bytes.split_at_checked(len)?;
    Some((kind, payload, after))
}

/// Messages of filler that take `len` bytes, or none if that is a single byte.
fn filler(mut len: usize) -> Vec<u8> {
    let mut messages = Vec::new();
    while len >= 2 {
        // Never leaves a single byte, and keeps each payload's length in one.
        let payload = if len > 256 { 200 } else { len - 2 };
        messages.extend([FILLER_MESSAGE, payload as u8]);
        messages.resize(messages.len() + payload, 0xff);
        len -= payload + 2;
    }
    messages
}

/// A unit has a 3 after any two zeros that a small byte follows, so that it holds no start code.
fn escape(plain: &[u8]) -> Vec<u8> {
    let mut escaped = Vec::new();
    for &byte in plain {
        if byte <= 3 && escaped.ends_with(&[0, 0]) {
            escaped.push(3);
        }
        escaped.push(byte);
    }
    escaped
}

fn unescape(escaped: &[u8]) -> Vec<u8> {
    let is_kept = |&(at, _): &(usize, &u8)| !escaped[..=at].ends_with(&[0, 0, 3]);
    escaped.iter().enumerate().filter(is_kept).map(|(_, byte)| *byte).collect()
}

/// Writes zeros over each `name` that a version follows, and over that version.
pub fn blank_version(mut bytes: &mut [u8], name: &[u8]) {
    while let Some(at) = memmem::find(bytes, name) {
        let version = bytes[at + name.len()..].iter();
        let digits = version.take_while(|byte| matches!(byte, b'0'..=b'9' | b'.')).count();
        let (note, rest) = bytes[at..].split_at_mut(name.len() + digits);
        if digits >= 5 {
            note.fill(0);
        }
        bytes = rest;
    }
}
