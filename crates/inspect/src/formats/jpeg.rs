//! JPEG: its segments, and whatever follows the picture, such as a motion photo's video.

use std::collections::BTreeMap;

use crate::{
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    metadata::{exif, icc, photoshop, text, xml},
    scan::Scan,
    sweep,
};

/// The marker that ends a picture.
pub const END_OF_IMAGE: u8 = 0xd9;
/// The marker of the segment that pixel data follows.
pub const START_OF_SCAN: u8 = 0xda;
const JOINED_BYTES_MAX: usize = 8 << 20;

/// Checks a file. Phones append further pictures, such as a depth map, and then a video.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    picture(&mut input, scan).inspect_err(|_| scan.part("", |scan| sweep::bytes(input, scan)))?;
    scan.part("data after the picture", |scan| {
        loop {
            let data = input.search(1, |bytes| bytes.iter().position(|&byte| byte != 0))?;
            let mut next = input.after(data.unwrap_or(0))?;
            if !next.starts_with(b"\xff\xd8\xff") {
                return super::any(input, scan);
            }
            picture(&mut next, scan)?;
            input = next;
        }
    });
    Ok(())
}

/// Checks the picture at the front of `input`, and consumes it.
pub fn picture(input: &mut Input, scan: &mut Scan) -> Result {
    while headers(input, scan)? == START_OF_SCAN {
        // A picture that was cut short has nothing more to read.
        let Some(len) = pixels_len(*input)? else { return input.split(input.len()).map(drop) };
        input.split(len)?;
    }
    Ok(())
}

/// The length of the pixel data at the front of `input`, if a marker ends it.
pub fn pixels_len(input: Input) -> Result<Option<u64>> {
    // In pixel data, 0xff is followed only by a zero or a restart marker.
    input.search(2, |bytes| {
        memchr::memchr_iter(0xff, bytes)
            .find(|at| !matches!(bytes.get(at + 1), None | Some(0 | 0xd0..=0xd7 | 0xff)))
    })
}

/// Splits off the next segment, and gives its marker and contents. The picture's end has none.
pub fn next_segment<'a>(input: &mut Input<'a>) -> Result<(u8, Input<'a>)> {
    loop {
        let [0xff, mut marker] = input.array()? else { return Err(Damaged) };
        while marker == 0xff {
            [marker] = input.array()?;
        }
        let len = match marker {
            END_OF_IMAGE => 0,
            0x01 | 0xd0..=0xd8 => continue,
            _ => input.be(2)?.checked_sub(2).ok_or(Damaged)?,
        };
        return Ok((marker, input.split(len)?));
    }
}

/// Checks the segments up to the next pixel data or the picture's end. Returns which it was.
pub fn headers(input: &mut Input, scan: &mut Scan) -> Result<u8> {
    let mut joined = BTreeMap::new();
    let last = segments(input, &mut joined, scan);
    for (block, bytes) in joined {
        let (name, read): (_, fn(Input, &mut Scan) -> Result) = match block {
            Joined::Xmp => ("XMP", xml::scan),
            Joined::Profile => ("colour profile", icc::scan),
            Joined::Photoshop => ("Photoshop data", photoshop::resources),
        };
        scan.part(name, |scan| scan.unpack(&bytes[..], read));
    }
    last
}

/// The blocks that may be spread over several segments.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Joined {
    Xmp,
    Profile,
    Photoshop,
}

fn segments(
    input: &mut Input,
    joined: &mut BTreeMap<Joined, Vec<u8>>,
    scan: &mut Scan,
) -> Result<u8> {
    loop {
        let (marker, mut body) = next_segment(input)?;
        let len = body.len();
        let mut join = |block, piece: Input| {
            let bytes: &mut Vec<u8> = joined.entry(block).or_default();
            bytes.extend(&*piece.bytes()?);
            if bytes.len() > JOINED_BYTES_MAX { Err(TooLarge) } else { Ok(()) }
        };
        match marker {
            START_OF_SCAN | END_OF_IMAGE => return Ok(marker),
            // Frames and tables.
            0xc0..=0xdf => {}
            0xe0 if body.starts_with(b"JFIF\0") => {}
            0xe0 if body.strip(b"JFXX\0\x10") => scan.file("preview", body),
            0xe1 if body.starts_with(b"Exif\0") => {
                scan.part("Exif", |scan| exif::scan(body.after(6)?, scan));
            }
            0xe1 if body.strip(b"http://ns.adobe.com/xap/1.0/\0") => {
                scan.part("XMP", |scan| xml::scan(body, scan));
            }
            // Each piece starts with a digest, the whole length and its offset.
            0xe1 if body.strip(b"http://ns.adobe.com/xmp/extension/\0") => {
                join(Joined::Xmp, body.after(40)?)?;
            }
            0xe2 if body.strip(b"ICC_PROFILE\0") => join(Joined::Profile, body.after(2)?)?,
            // The index of the appended pictures, and the numbers of a gain map.
            0xe2 if body.starts_with(b"MPF\0") || body.starts_with(b"urn:iso:std:iso:ts:21496") => {
            }
            0xed if body.strip(b"Photoshop 3.0\0") => join(Joined::Photoshop, body)?,
            // Colour settings, and a quality setting with no comment after it.
            0xee if body.starts_with(b"Adobe") && len <= 12 => {}
            0xec if body.starts_with(b"Ducky") && len <= 15 => {}
            0xfe => scan.field("comment", &text(body)?),
            0xe0..=0xef => scan.unknown(&format!("APP{} segment", marker - 0xe0), body),
            _ => scan.unknown("segment", body),
        }
    }
}
