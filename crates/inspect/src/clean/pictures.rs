//! JPEG, PNG and WebP. Each is a list of parts, and the copy has only the listed ones.

use std::io::{self, Read};

use flate2::{Compression, Crc, CrcReader, read};

use super::{
    Medium,
    Refusal::{Damaged, TooLarge, Unlisted},
    Result,
    plan::Pieces,
    profile,
};
use crate::{
    formats::{
        jpeg::{self, END_OF_IMAGE, START_OF_SCAN},
        mp4::is_among,
        png, riff,
    },
    input::Input,
    metadata::exif,
};

const PROFILE_BYTES_MAX: usize = 8 << 20;
const PROFILE_PREFIX: &[u8] = b"ICC_PROFILE\0";
/// The most of a profile that fits in one segment of a JPEG.
const PROFILE_PIECE_BYTES: usize = 65_519;
/// The chunks of a PNG that hold pixels, or numbers on how to show them.
const PNG_LISTED: &[u8] =
    b"IHDR PLTE IDAT tRNS gAMA cHRM sRGB sBIT bKGD pHYs acTL fcTL fdAT cICP mDCV cLLI sTER CgBI";
/// The flags of a WebP's header that announce its chunks.
const WEBP_HAS_PROFILE: u8 = 0x20;
const WEBP_HAS_EXIF: u8 = 0x08;
const WEBP_HAS_ALPHA_OR_FRAMES: u8 = 0x12;

/// A block of Exif that only says how to turn the picture and that its colours are Adobe RGB, as
/// far as `old` says either.
fn looks_alone(old: Input) -> Option<Vec<u8>> {
    let short = |tag: u16, value: u16| field(tag, 3, 1, (u32::from(value) << 16).to_be_bytes());
    let pointer = |tag, to: usize| field(tag, 4, 1, (to as u32).to_be_bytes());
    // Where a directory with so many fields ends.
    let end = |start: usize, count: usize| start + 6 + 12 * count;
    let mut main = Vec::from_iter(exif::orientation(old).map(|it| short(0x112, it.into())));
    let mut further = Vec::new();
    if exif::is_adobe_rgb(old) {
        let second = end(8, main.len() + 1);
        main.push(pointer(0x8769, second));
        // The colour space is "uncalibrated", and the third directory names it.
        further.extend(directory(&[short(0xa001, 0xffff), pointer(0xa005, end(second, 2))]));
        further.extend(directory(&[field(1, 2, 4, *b"R03\0")]));
    }
    (!main.is_empty()).then(|| [&b"MM\0*\0\0\0\x08"[..], &directory(&main), &further].concat())
}

fn field(tag: u16, kind: u16, count: u32, value: [u8; 4]) -> Vec<u8> {
    [&tag.to_be_bytes()[..], &kind.to_be_bytes(), &count.to_be_bytes(), &value].concat()
}

fn directory(fields: &[Vec<u8>]) -> Vec<u8> {
    [&(fields.len() as u16).to_be_bytes()[..], &fields.concat(), &[0; 4]].concat()
}

/// Plans the first picture. Those after it, such as a depth map, and any video are left out.
pub fn jpeg(mut input: Input, copy: &mut Pieces) -> Result<Medium> {
    let file = input;
    // These may come anywhere before the pixels, and go first in the copy.
    let mut density = None;
    let mut first_exif = None;
    let mut profile_pieces = Vec::new();
    let mut picture = Pieces::default();
    let mut has_frame = false;
    let mut has_pixels = false;
    loop {
        let (marker, mut body) = jpeg::next_segment(&mut input)?;
        let mut keep = |body: Input| {
            picture.write(&segment_header(marker, body.len() as usize));
            picture.keep(body);
        };
        match marker {
            END_OF_IMAGE if has_pixels => break,
            START_OF_SCAN if has_frame => {
                keep(body);
                picture.keep(input.split(jpeg::pixels_len(input)?.ok_or(Damaged)?)?);
                has_pixels = true;
            }
            START_OF_SCAN | END_OF_IMAGE => return Err(Damaged),
            // Tables, and the numbers of lines and of blocks between restarts.
            0xc4 | 0xcc | 0xdb..=0xdf => keep(body),
            // The picture has no end, and this is another, such as a preview.
            0xc0..=0xcf if has_frame => return Err(Damaged),
            0xc0..=0xcf if marker != 0xc8 => {
                keep(body);
                has_frame = true;
            }
            // JPEG-LS and others, whose pixels end in another way.
            0xf7 => return Err(Unlisted(*b"JPLS")),
            _ if has_pixels => {}
            // The version and the pixels' shape. A preview may follow them.
            0xe0 if body.starts_with(b"JFIF\0") => density = density.or(body.slice(0, 12).ok()),
            0xe1 if body.starts_with(b"Exif\0") => first_exif = first_exif.or(body.after(6).ok()),
            0xe2 if body.strip(PROFILE_PREFIX) => profile_pieces.push((body.be(2)?, body)),
            // Which colours the components stand for.
            0xee if body.starts_with(b"Adobe") => keep(body.up_to(12)),
            _ => {}
        }
    }

    copy.write(b"\xff\xd8");
    let mut segment = |marker, parts: &[&[u8]]| {
        let body = parts.concat();
        copy.write(&[&segment_header(marker, body.len())[..], &body].concat());
    };
    if let Some(density) = density {
        segment(0xe0, &[&density.bytes()?, &[0, 0]]);
    }
    if let Some(exif) = first_exif.and_then(looks_alone) {
        segment(0xe1, &[b"Exif\0\0", &exif]);
    }
    profile_pieces.sort_by_key(|(number, _)| *number);
    let mut old = Vec::new();
    for (_, piece) in profile_pieces {
        old.extend(&*piece.bytes()?);
        if old.len() > PROFILE_BYTES_MAX {
            return Err(TooLarge);
        }
    }
    // Viewers pass over a damaged profile, so the picture looks the same with none.
    let new = profile::clean(file.of_bytes(&old)).unwrap_or_default();
    let count = new.len().div_ceil(PROFILE_PIECE_BYTES) as u8;
    for (piece, number) in new.chunks(PROFILE_PIECE_BYTES).zip(1..=count) {
        segment(0xe2, &[PROFILE_PREFIX, &[number, count], piece]);
    }
    copy.append(picture);
    copy.write(&[0xff, END_OF_IMAGE]);
    Ok(Medium::Jpeg)
}

fn segment_header(marker: u8, body_len: usize) -> [u8; 4] {
    let [high, low] = (body_len as u16 + 2).to_be_bytes();
    [0xff, marker, high, low]
}

/// Plans the picture, without whatever follows its end.
pub fn png(mut input: Input, copy: &mut Pieces) -> Result<Medium> {
    copy.keep(input.split(png::MAGIC.len() as u64)?);
    let mut has_header = false;
    let mut has_pixels = false;
    loop {
        let before = input;
        let (id, mut body) = png::next_chunk(&mut input)?;
        let whole = before.up_to(before.len() - input.len());
        has_header |= &id == b"IHDR";
        has_pixels |= &id == b"IDAT";
        match &id {
            b"IEND" if has_header && has_pixels => break,
            b"IEND" => return Err(Damaged),
            _ if is_among(PNG_LISTED, &id) => {
                verify_checksum(whole)?;
                copy.keep(whole);
            }
            b"eXIf" => {
                if let Some(exif) = looks_alone(body) {
                    copy.write(&png_chunk(&id, &exif));
                }
            }
            b"iCCP" => {
                body.split_at(b"\0")?;
                if let Some(packed) = repacked_profile(body.after(1)?) {
                    copy.write(&png_chunk(&id, &[b"ICC\0\0", &packed[..]].concat()));
                }
            }
            // A capital says that the picture cannot be shown without the chunk.
            _ if !id.iter().all(u8::is_ascii_alphabetic) => return Err(Damaged),
            _ if id[0].is_ascii_uppercase() => return Err(Unlisted(id)),
            _ => {}
        }
    }
    copy.write(&png_chunk(b"IEND", &[]));
    Ok(Medium::Png)
}

fn verify_checksum(chunk: Input) -> Result {
    let mut summed = CrcReader::new(chunk.slice(4, chunk.len() - 8)?.reader());
    io::copy(&mut summed, &mut io::sink()).map_err(|_| Damaged)?;
    let stated = chunk.after(chunk.len() - 4)?.be(4)?;
    if stated == u64::from(summed.crc().sum()) { Ok(()) } else { Err(Damaged) }
}

fn png_chunk(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    let mut checksum = Crc::new();
    checksum.update(id);
    checksum.update(body);
    [&(body.len() as u32).to_be_bytes(), id, body, &checksum.sum().to_be_bytes()].concat()
}

/// `None` if the profile is damaged.
fn repacked_profile(packed: Input) -> Option<Vec<u8>> {
    let mut old = Vec::new();
    let unpacked = read::ZlibDecoder::new(packed.reader());
    unpacked.take(PROFILE_BYTES_MAX as u64).read_to_end(&mut old).ok()?;
    let new = profile::clean(packed.of_bytes(&old)).ok()?;
    let mut repacked = Vec::new();
    read::ZlibEncoder::new(&new[..], Compression::default()).read_to_end(&mut repacked).ok()?;
    Some(repacked)
}

/// Plans the picture or the animation, without whatever follows its end.
pub fn webp(mut input: Input, copy: &mut Pieces) -> Result<Medium> {
    let mut chunks = whole_chunk(&mut input)?.body.after(4)?;
    let mut header = None;
    let mut flags = 0;
    let mut has_pixels = false;
    let mut kept = Pieces::default();
    while !chunks.is_empty() {
        let riff::Chunk { id, body, .. } = whole_chunk(&mut chunks)?;
        let mut new = Pieces::default();
        match &id {
            b"VP8X" => header = Some(body.clone().array::<10>()?),
            b"VP8 " | b"VP8L" | b"ALPH" => new.keep(body),
            b"ANIM" => new.keep(body.up_to(6)),
            b"ANMF" => new = webp_frame(body)?,
            b"ICCP" if header.is_some() => {
                new.write(&profile::clean(body).unwrap_or_default());
                flags |= if new.len() > 0 { WEBP_HAS_PROFILE } else { 0 };
            }
            b"EXIF" if header.is_some() => {
                new.write(&looks_alone(body).unwrap_or_default());
                flags |= if new.len() > 0 { WEBP_HAS_EXIF } else { 0 };
            }
            _ => {}
        }
        has_pixels |= is_among(b"VP8  VP8L ANMF", &id);
        if new.len() > 0 {
            add_chunk(&id, new, &mut kept);
        }
    }
    if !has_pixels {
        return Err(Damaged);
    }
    let mut form = Pieces::default();
    form.write(b"WEBP");
    if let Some([old_flags, _, _, _, size @ ..]) = header {
        let flags = flags | old_flags & WEBP_HAS_ALPHA_OR_FRAMES;
        form.write(&[&b"VP8X\x0a\0\0\0"[..], &[flags, 0, 0, 0], &size].concat());
    }
    form.append(kept);
    add_chunk(b"RIFF", form, copy);
    Ok(Medium::WebP)
}

/// A frame has its place and duration, and then chunks of its own.
fn webp_frame(mut frame: Input) -> Result<Pieces> {
    let mut new = Pieces::default();
    new.keep(frame.split(16)?);
    while !frame.is_empty() {
        let chunk = whole_chunk(&mut frame)?;
        if is_among(b"VP8  VP8L ALPH", &chunk.id) {
            let mut body = Pieces::default();
            body.keep(chunk.body);
            add_chunk(&chunk.id, body, &mut new);
        }
    }
    Ok(new)
}

fn whole_chunk<'a>(input: &mut Input<'a>) -> Result<riff::Chunk<'a>> {
    Some(riff::next_chunk(input, false)?).filter(|chunk| chunk.is_whole).ok_or(Damaged)
}

fn add_chunk(id: &[u8; 4], body: Pieces, to: &mut Pieces) {
    let len = body.len();
    to.write(&[*id, (len as u32).to_le_bytes()].concat());
    to.append(body);
    to.write(&[0][..len as usize % 2]);
}
