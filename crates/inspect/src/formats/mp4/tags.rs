//! A movie's tags, in the styles of QuickTime, 3GPP and iTunes.

use encoding_rs::UTF_16BE;

use super::each_box;
use crate::{
    Kind::{self, *},
    Reason::{Damaged, TooLarge},
    formats::chunk_name,
    input::{Input, Result},
    metadata::{date, decode, position, short, text},
    scan::Scan,
    sweep,
};

const KEYS_MAX: usize = 10_000;
const SECONDS_FROM_1904_TO_1970: u64 = 2_082_844_800;

/// Reports when a movie, a track or its media was made and changed, from its header.
pub fn times(mut header: Input, scan: &mut Scan) -> Result {
    let [version, ..] = header.array::<4>()?;
    for _ in 0..2 {
        let seconds = header.be(if version == 1 { 8 } else { 4 })?;
        if let Some(time) = seconds.checked_sub(SECONDS_FROM_1904_TO_1970).and_then(date) {
            scan.add(Time, &time);
        }
    }
    Ok(())
}

/// Checks one box inside `udta`.
pub fn user_data(id: &[u8; 4], mut body: Input, scan: &mut Scan) -> Result {
    match id {
        _ if body.after(4).is_ok_and(|rest| rest.starts_with(b"data")) => {
            item(&decode(id), kind_of(id), body, scan)?;
        }
        // QuickTime: for each language, a length, the language and the text.
        [0xa9, ..] => {
            while body.len() >= 4 {
                let len = body.be(2)?;
                let value = body.split((len + 2).min(body.len()))?.after(2)?;
                report(&decode(id), kind_of(id), &text(value)?, scan);
            }
        }
        // 3GPP: a name, a role, then longitude and latitude in 16.16 fixed point.
        b"loci" => {
            body.split(6)?;
            let is_wide = body.starts_with(b"\xfe\xff");
            let name = body;
            while body.be(if is_wide { 2 } else { 1 })? != 0 {}
            scan.add(Place, &text(name.up_to(name.len() - body.len()))?);
            body.split(1)?;
            let mut angle = || body.be(4).map(|angle| f64::from(angle as i32) / 65536.0);
            let (east, north) = (angle()?, angle()?);
            position(north, east, scan);
            scan.field("place", text(body.after(4)?)?.trim_start_matches("earth"));
        }
        b"auth" | b"perf" | b"cprt" | b"titl" | b"dscp" | b"albm" | b"gnre" => {
            report(&decode(id), kind_of(id), &text(body.after(6)?)?, scan);
        }
        _ => scan.unknown(&chunk_name(id), body),
    }
    Ok(())
}

/// Checks the lists of tags in a `meta` box. A tag's name is its box's, or is in a list of keys.
pub fn lists(meta: Input, scan: &mut Scan) -> Result {
    let mut keys = Vec::new();
    each_box(meta, |id, body| match id {
        b"keys" => each_box(body.after(8)?, |_, key| {
            keys.push(text(key.up_to(200))?);
            if keys.len() > KEYS_MAX { Err(TooLarge) } else { Ok(()) }
        }),
        _ => Ok(()),
    })?;
    each_box(meta, |id, body| match id {
        b"ilst" => each_box(body, |id, body| {
            scan.part("", |scan| {
                match keys.get((u32::from_be_bytes(*id) as usize).wrapping_sub(1)) {
                    Some(key) => item(key, None, body, scan),
                    None => item(&decode(id), kind_of(id), body, scan),
                }
            });
            Ok(())
        }),
        _ => Ok(()),
    })
}

fn item(name: &str, kind: Option<Kind>, boxes: Input, scan: &mut Scan) -> Result {
    let mut name = name.to_owned();
    each_box(boxes, |id, mut body| {
        match id {
            b"name" => name = text(body.after(4)?.up_to(200))?,
            b"mean" | b"itif" => {}
            b"data" => match (body.be(4)?, body.after(4)?) {
                (1 | 4, value) => report(&name, kind, &text(value)?, scan),
                (2 | 5, value) => report(&name, kind, &UTF_16BE.decode(&short(value)?).0, scan),
                // Numbers, such as a track's.
                (_, value) if value.len() <= 8 && kind.is_none() => {}
                (_, value) if name == "Encoding Params" => sweep::strings(value, scan)?,
                (_, value) => scan.file(&name, value),
            },
            _ => return Err(Damaged),
        }
        Ok(())
    })
}

fn report(name: &str, kind: Option<Kind>, value: &str, scan: &mut Scan) {
    match kind {
        Some(kind) => scan.add(kind, value),
        // ffmpeg writes coordinates under this key.
        None if name.starts_with("location") && value.starts_with(['+', '-']) => {
            scan.add(Position, value);
        }
        None => scan.field(name, value),
    }
}

fn kind_of(id: &[u8; 4]) -> Option<Kind> {
    Some(match id {
        b"\xa9xyz" => Position,
        b"\xa9ART" | b"aART" | b"\xa9aut" | b"\xa9wrt" | b"\xa9com" | b"\xa9dir" | b"\xa9prf"
        | b"auth" | b"perf" => Author,
        b"ownr" => Owner,
        b"apID" => Account,
        b"cprt" | b"\xa9cpy" => Copyright,
        b"\xa9mak" | b"\xa9mod" | b"\xa9mdl" => Model,
        b"\xa9too" | b"\xa9swr" | b"\xa9enc" => Software,
        b"\xa9day" => Time,
        _ => return None,
    })
}

/// Reports a track's name, unless it only says what kind of track that is.
pub fn handler_name(name: Input, scan: &mut Scan) -> Result {
    let bytes = name.up_to(1 << 10).bytes()?;
    // QuickTime puts the length first.
    let is_counted = bytes.first().is_some_and(|first| usize::from(*first) == bytes.len() - 1);
    let name = crate::metadata::decode(&bytes[usize::from(is_counted)..]);
    let name = name.trim_end_matches('\0');
    if !name.ends_with("Handler") && !name.ends_with("Handle") && !name.starts_with("Core Media ") {
        scan.field("track name", name);
    }
    Ok(())
}
