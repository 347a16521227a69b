//! MP4 and QuickTime: user data, keyed metadata, XMP and sensor tracks. Media data is skipped.

use std::{
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
};

use super::{
    Report,
    Topic::{self, Author, Device, Location},
    damaged, read_array, read_up_to, xml,
};

const DEPTH_MAX: usize = 8;
const LEAF_BYTES_MAX: u64 = 1 << 20;
const XMP_UUID: &[u8] = b"\xbe\x7a\xcf\xcb\x97\xa9\x42\xe8\x9c\x71\x99\x94\x91\xe3\xaf\xac";

type Meaning = Option<(Topic, &'static str)>;

/// HEIF, AVIF and Canon raw pictures share the container, but keep their details elsewhere.
pub fn is_movie(start: &[u8]) -> bool {
    let pictures: [&[u8]; 7] = [b"heic", b"heix", b"hevc", b"mif1", b"msf1", b"avif", b"crx "];
    match start.get(4..12).map(|header| header.split_at(4)) {
        Some((b"ftyp", brand)) => !pictures.contains(&brand),
        Some((b"moov" | b"mdat", _)) => true,
        _ => false,
    }
}

pub fn scan(file: &mut (impl Read + Seek), report: &mut Report) -> io::Result<()> {
    let end = file.seek(SeekFrom::End(0))?;
    Walk { file, report, keys: Vec::new() }.boxes(0..end, 0)
}

struct Walk<'a, R> {
    file: &'a mut R,
    report: &'a mut Report,
    /// QuickTime lists the names of its items first, then refers to them by number.
    keys: Vec<Meaning>,
}

impl<R: Read + Seek> Walk<'_, R> {
    fn boxes(&mut self, mut span: Range<u64>, depth: usize) -> io::Result<()> {
        if depth > DEPTH_MAX {
            return Err(damaged());
        }
        while span.end.saturating_sub(span.start) >= 8 {
            self.file.seek(SeekFrom::Start(span.start))?;
            let [a, b, c, d, kind @ ..] = read_array::<8>(self.file)?;
            let (header, size) = match u32::from_be_bytes([a, b, c, d]) {
                0 => (8, span.end - span.start),
                1 => (16, u64::from_be_bytes(read_array(self.file)?)),
                size => (8, size.into()),
            };
            if size < header || size > span.end - span.start {
                return Err(damaged());
            }
            self.visit(kind, span.start + header..span.start + size, depth)?;
            span.start += size;
        }
        Ok(())
    }

    fn visit(&mut self, kind: [u8; 4], body: Range<u64>, depth: usize) -> io::Result<()> {
        let mut read = |limit: u64| read_up_to(self.file, limit.min(body.end - body.start));
        match &kind {
            b"moov" | b"trak" | b"mdia" | b"minf" | b"stbl" | b"udta" | b"ilst" => {
                self.boxes(body, depth + 1)?;
            }
            b"meta" => {
                // MP4 has four bytes of version and flags here, and QuickTime has none.
                let skip = if read(4)? == [0; 4] { 4 } else { 0 };
                self.boxes(body.start + skip..body.end, depth + 1)?;
            }
            b"stsd" => {
                if matches!(
                    read(16)?.get(12..),
                    Some(b"gpmd" | b"camm" | b"djmd" | b"rtmd" | b"mebx")
                ) {
                    self.report.add(Location, "sensor track", "present, and may hold a GPS trail");
                }
            }
            b"keys" => self.keys = keys(&read(LEAF_BYTES_MAX)?),
            b"XMP_" => xml::scan(&read(LEAF_BYTES_MAX)?, self.report),
            b"uuid" if read(16)? == XMP_UUID => {
                xml::scan(&read(LEAF_BYTES_MAX.min(body.end - body.start - 16))?, self.report);
            }
            b"loci" => {
                let place = place(&read(1024)?).ok_or_else(damaged)?;
                self.report.add(Location, "GPS position", &place);
            }
            _ => {
                let number = (u32::from_be_bytes(kind) as usize).wrapping_sub(1);
                if let Some((topic, label)) = self.keys.get(number).copied().unwrap_or(tag(&kind)) {
                    self.report.add(topic, label, &text(&kind, &read(1024)?));
                }
            }
        }
        Ok(())
    }
}

fn tag(kind: &[u8; 4]) -> Meaning {
    Some(match kind {
        b"\xa9xyz" => (Location, "GPS position"),
        b"\xa9ART" | b"aART" | b"\xa9aut" | b"\xa9wrt" | b"auth" | b"perf" => (Author, "author"),
        b"cprt" | b"\xa9cpy" => (Author, "copyright"),
        b"\xa9mak" => (Device, "make"),
        b"\xa9mod" | b"\xa9mdl" => (Device, "model"),
        b"\xa9too" | b"\xa9swr" | b"\xa9enc" => (Device, "software"),
        _ => return None,
    })
}

fn keys(body: &[u8]) -> Vec<Meaning> {
    let known = [
        ("iso6709", Location, "GPS position"),
        ("location", Location, "place"),
        ("location.name", Location, "place"),
        ("author", Author, "author"),
        ("artist", Author, "author"),
        ("copyright", Author, "copyright"),
        ("make", Device, "make"),
        ("manufacturer", Device, "make"),
        ("model", Device, "model"),
        ("software", Device, "software"),
        ("encoder", Device, "software"),
        ("android.version", Device, "Android version"),
    ];
    let mut keys = Vec::new();
    let mut rest = body.get(8..).unwrap_or_default();
    while let Some(size) = rest.first_chunk().map(|size| u32::from_be_bytes(*size) as usize)
        && let Some(name) = rest.get(8..size)
    {
        let name = name.to_ascii_lowercase();
        let meaning = known.iter().find(|(ending, ..)| name.ends_with(ending.as_bytes()));
        keys.push(meaning.map(|&(_, topic, label)| (topic, label)));
        rest = &rest[size..];
    }
    keys
}

/// The text of an iTunes, QuickTime or 3GPP item, whose headers differ in length.
fn text(kind: &[u8; 4], body: &[u8]) -> String {
    let header = match (body.get(4..8), kind[0]) {
        (Some(b"data"), _) => 16,
        (_, 0xa9) => 4,
        _ => 6,
    };
    encoding_rs::UTF_8.decode(body.get(header..).unwrap_or_default()).0.into_owned()
}

/// A 3GPP location: a name, a role, then longitude and latitude in 16.16 fixed point.
fn place(body: &[u8]) -> Option<String> {
    let named = body.get(6..)?;
    let numbers = named.get(memchr::memchr(0, named)? + 2..)?;
    let angle =
        |at| Some(f64::from(i32::from_be_bytes(*numbers.get(at..)?.first_chunk()?)) / 65536.0);
    Some(format!("{:.4}, {:.4}", angle(4)?, angle(0)?))
}
