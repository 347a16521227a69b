//! JPEG: the Exif, XMP, IPTC and comment segments that come before the picture.

use std::io::{self, Read};

use exif::{Context, Exif, In, Tag, Value};
use memchr::memmem;

use super::{
    Coverage, Report,
    Topic::{self, Author, Device, Location},
    damaged, read_array, read_up_to, xml,
};

pub const MAGIC: &[u8] = b"\xff\xd8\xff";
const SEGMENTS_MAX: usize = 1000;
const DIRECTORIES_MAX: usize = 24;

const EXIF_TEXTS: [(Tag, Topic, &str); 12] = [
    (Tag::Artist, Author, "artist"),
    (Tag::Copyright, Author, "copyright"),
    (Tag::CameraOwnerName, Author, "camera owner"),
    (Tag::Make, Device, "make"),
    (Tag::Model, Device, "model"),
    (Tag::Software, Device, "software"),
    (Tag(Context::Tiff, 0x13c), Device, "computer"),
    (Tag::BodySerialNumber, Device, "serial number"),
    (Tag::LensModel, Device, "lens"),
    (Tag::LensSerialNumber, Device, "lens serial number"),
    (Tag::DateTimeOriginal, Device, "taken at"),
    (Tag::OffsetTimeOriginal, Location, "time zone"),
];
const WINDOWS_AUTHOR: Tag = Tag(Context::Tiff, 0x9c9d);

const IPTC_TEXTS: [(u8, Topic, &str); 7] = [
    (80, Author, "by-line"),
    (116, Author, "copyright"),
    (122, Author, "caption writer"),
    (90, Location, "city"),
    (92, Location, "place"),
    (95, Location, "state"),
    (101, Location, "country"),
];

pub fn scan(file: &mut impl Read, report: &mut Report) -> io::Result<()> {
    for _ in 0..SEGMENTS_MAX {
        let [0xff, mut marker] = read_array(file)? else { return Err(damaged()) };
        while marker == 0xff {
            [marker] = read_array(file)?;
        }
        match marker {
            0xd9 | 0xda => return Ok(()),
            0x01 | 0xd0..=0xd8 => continue,
            _ => {}
        }
        let length = u16::from_be_bytes(read_array(file)?).checked_sub(2).ok_or_else(damaged)?;
        let segment = read_up_to(file, length.into())?;
        match (marker, segment.strip_prefix(b"Exif\0\0")) {
            (0xe1, Some(tiff)) => exif(tiff, report),
            (0xe1, None) => xml::scan(&segment, report),
            (0xed, _) => iptc(&segment, report),
            (0xfe, _) => report.add(Author, "comment", &String::from_utf8_lossy(&segment)),
            _ => {}
        }
    }
    Err(damaged())
}

/// A picture inside a document.
pub fn scan_embedded(mut picture: &[u8], report: &mut Report) {
    if scan(&mut picture, report).is_err() {
        report.coverage = Coverage::Partial;
    }
}

fn exif(tiff: &[u8], report: &mut Report) {
    // The library follows every pointer to a directory, and thousands of overlapping ones would
    // take it hundreds of megabytes. A real file has three.
    let pointers = [Tag::ExifIFDPointer, Tag::GPSInfoIFDPointer, Tag::InteropIFDPointer];
    let directories: usize = pointers
        .map(|tag| if tiff.starts_with(b"II") { tag.1.to_le_bytes() } else { tag.1.to_be_bytes() })
        .iter()
        .map(|tag| memmem::find_iter(tiff, tag).count())
        .sum();
    if directories > DIRECTORIES_MAX || !report.spend((tiff.len() * (8 + directories)) as u64) {
        report.coverage = Coverage::Partial;
        return;
    }
    let parsed = exif::Reader::new().continue_on_error(true).read_raw(tiff.to_vec());
    if parsed.is_err() {
        report.coverage = Coverage::Partial;
    }
    let Ok(exif) = parsed.or_else(|error| error.distill_partial_result(drop)) else { return };

    let value = |tag| exif.get_field(tag, In::PRIMARY).map(|field| &field.value);
    for (tag, topic, label) in EXIF_TEXTS {
        if let Some(Value::Ascii(texts)) = value(tag) {
            report.add(topic, label, &String::from_utf8_lossy(&texts.join(&b' ')));
        }
    }
    if let Some(Value::Byte(text)) = value(WINDOWS_AUTHOR) {
        report.add(Author, "author", &encoding_rs::UTF_16LE.decode(text).0);
    }
    if value(Tag::MakerNote).is_some() {
        report.add(Device, "maker's notes", "present, and may hold serial numbers");
    }
    let latitude = degrees(&exif, Tag::GPSLatitude, Tag::GPSLatitudeRef);
    if let Some((north, east)) =
        latitude.zip(degrees(&exif, Tag::GPSLongitude, Tag::GPSLongitudeRef))
    {
        report.add(Location, "GPS position", &format!("{north:.5}, {east:.5}"));
    }
}

fn degrees(exif: &Exif, angle: Tag, side: Tag) -> Option<f64> {
    let Value::Rational(parts) = &exif.get_field(angle, In::PRIMARY)?.value else { return None };
    let parts = parts.iter().zip([1.0, 60.0, 3600.0]).filter(|(part, _)| part.denom != 0);
    let degrees: f64 = parts.map(|(part, scale)| part.to_f64() / scale).sum();
    let negative = matches!(
        exif.get_field(side, In::PRIMARY).map(|field| &field.value),
        Some(Value::Ascii(texts)) if texts.iter().any(|text| text == b"S" || text == b"W")
    );
    Some(if negative { -degrees } else { degrees })
}

fn iptc(segment: &[u8], report: &mut Report) {
    let mut rest = segment;
    while let Some(at) = memmem::find(rest, b"\x1c\x02") {
        let [_, _, dataset, high, low, after @ ..] = &rest[at..] else { return };
        let Some((value, after)) = after.split_at_checked(u16::from_be_bytes([*high, *low]).into())
        else {
            rest = after;
            continue;
        };
        if let Some((_, topic, label)) = IPTC_TEXTS.iter().find(|(known, ..)| known == dataset) {
            report.add(*topic, label, &String::from_utf8_lossy(value));
        }
        rest = after;
    }
}
