//! Exif, which has the layout of a TIFF file: directories of numbered fields.

use std::{collections::BTreeSet, ops::Range};

use encoding_rs::{UTF_16BE, UTF_16LE};

use super::{icc, maker_note, photoshop, position, short, text, wide_text, xml};
use crate::{
    Kind::{self, *},
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    scan::Scan,
};

/// A scanned book has one directory a page.
const DIRECTORIES_MAX: usize = 100_000;
const RANGES_MAX: usize = 500_000;
/// Binary fields up to this size are settings and versions.
const SETTING_BYTES_MAX: u64 = 8;

/// Whether a file that starts with these bytes is TIFF, BigTIFF or a raw format built on them.
pub fn is_tiff(start: &[u8]) -> bool {
    matches!(start, [b'I', b'I', 42 | 43, 0, ..] | [b'M', b'M', 0, 42 | 43, ..])
}

/// Checks a TIFF file or a block of Exif, with or without its `Exif` prefix.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    input.strip(b"Exif\0\0");
    directories(input, Table::Main, scan)
}

/// How the picture is to be turned or mirrored, from 2 to 8, if a block of Exif asks for that.
pub fn orientation(mut input: Input) -> Option<u8> {
    input.strip(b"Exif\0\0");
    let (tiff, first) = Tiff::open(input).ok()?;
    let (fields, _) = tiff.fields(first).ok()?;
    let field = fields.iter().find(|field| field.tag == 0x112)?;
    let value = *tiff.integers(field).ok()?.first()?;
    (2..=8).contains(&value).then_some(value as u8)
}

/// Whether a block of Exif says that the colours are Adobe RGB, as cameras do without a profile.
pub fn is_adobe_rgb(mut input: Input) -> bool {
    input.strip(b"Exif\0\0");
    let index = || {
        let (tiff, first) = Tiff::open(input).ok()?;
        let find = |offset, tag| tiff.fields(offset).ok()?.0.into_iter().find(|it| it.tag == tag);
        let follow = |offset, tag| tiff.integers(&find(offset, tag)?).ok()?.first().copied();
        find(follow(follow(first, 0x8769)?, 0xa005)?, 1)?.value.ok()
    };
    index().is_some_and(|it| it.starts_with(b"R03"))
}

/// Checks every directory, and lists the bytes that none of them points to.
pub fn directories(input: Input, first_table: Table, scan: &mut Scan) -> Result {
    let (tiff, first) = Tiff::open(input)?;
    let mut walk =
        Walk { tiff, pending: vec![(first, first_table)], make: String::new(), used: Vec::new() };
    walk.mark(0, 2 * tiff.width as u64)?;
    let mut seen = BTreeSet::from([0]);
    while let Some((offset, table)) = walk.pending.pop() {
        if seen.len() + walk.pending.len() > DIRECTORIES_MAX {
            return Err(TooLarge);
        } else if seen.insert(offset) {
            scan.part("", |scan| walk.directory(offset, table, scan));
        }
    }
    scan.leftovers(input, walk.used, SETTING_BYTES_MAX);
    Ok(())
}

/// The bytes that offsets count from, and how numbers are written.
#[derive(Clone, Copy)]
pub struct Tiff<'a> {
    input: Input<'a>,
    big_endian: bool,
    /// The width of an offset: 4, or 8 in BigTIFF.
    width: usize,
}

/// One entry of a directory.
pub struct Field<'a> {
    /// Its number.
    pub tag: u64,
    kind: u64,
    /// Its bytes, unless they lie outside the file.
    pub value: Result<Input<'a>>,
    /// The offset of its bytes, if they are not in the entry itself.
    pub offset: u64,
}

impl<'a> Tiff<'a> {
    fn open(input: Input<'a>) -> Result<(Self, u64)> {
        let mut header = input;
        let big_endian = match &header.array()? {
            b"II" => false,
            b"MM" => true,
            _ => return Err(Damaged),
        };
        let mut tiff = Self { input, big_endian, width: 4 };
        if tiff.number(&mut header, 2)? == 43 {
            tiff.width = 8;
            header.split(4)?;
        }
        Ok((tiff, tiff.number(&mut header, tiff.width)?))
    }

    fn number(self, input: &mut Input, width: usize) -> Result<u64> {
        if self.big_endian { input.be(width) } else { input.le(width) }
    }

    /// The fields of the directory at `offset`, and the bytes that follow them.
    pub fn fields(self, offset: u64) -> Result<(Vec<Field<'a>>, Input<'a>)> {
        let mut rest = self.input.after(offset)?;
        let count = self.number(&mut rest, if self.width == 8 { 8 } else { 2 })?;
        let mut fields = Vec::new();
        for _ in 0..u16::try_from(count).map_err(|_| Damaged)? {
            let (tag, kind) = (self.number(&mut rest, 2)?, self.number(&mut rest, 2)?);
            let len = self.number(&mut rest, self.width)?.saturating_mul(size_of_type(kind));
            let mut inline = rest.split(self.width as u64)?;
            fields.push(if len <= inline.len() {
                Field { tag, kind, value: Ok(inline.up_to(len)), offset: 0 }
            } else {
                let offset = self.number(&mut inline, self.width)?;
                Field { tag, kind, value: self.input.slice(offset, len), offset }
            });
        }
        Ok((fields, rest))
    }

    fn integers(self, field: &Field) -> Result<Vec<u64>> {
        let (mut value, width) = (field.value?, size_of_type(field.kind));
        let count = value.len() / width;
        if count > 1 << 20 {
            return Err(TooLarge);
        }
        (0..count).map(|_| self.number(&mut value, width as usize)).collect()
    }

    /// Degrees, minutes and seconds, in whichever type the device chose.
    fn degrees(self, field: &Field) -> Result<f64> {
        let (mut value, mut degrees) = (field.value?, 0.0);
        for scale in [1.0, 60.0, 3600.0] {
            if value.is_empty() {
                break;
            }
            let mut next = |width| self.number(&mut value, width);
            let part = match field.kind {
                5 => next(4)? as f64 / next(4)? as f64,
                10 => f64::from(next(4)? as i32) / f64::from(next(4)? as i32),
                11 => f32::from_bits(next(4)? as u32).into(),
                12 => f64::from_bits(next(8)?),
                3 => next(2)? as f64,
                4 | 9 => (next(4)? as i32).into(),
                _ => return Err(Damaged),
            };
            // An unknown part is written as 0/0.
            degrees += if part.is_finite() { part / scale } else { 0.0 };
        }
        Ok(degrees)
    }
}

impl Field<'_> {
    /// Whether the field's type is text.
    pub fn is_text(&self) -> bool {
        matches!(self.kind, 2 | 129)
    }

    fn is_binary(&self) -> bool {
        matches!(self.kind, 1 | 6 | 7)
    }
}

fn size_of_type(kind: u64) -> u64 {
    match kind {
        3 | 8 => 2,
        4 | 9 | 11 | 13 => 4,
        5 | 10 | 12 | 16..=18 => 8,
        _ => 1,
    }
}

/// Which numbering a directory's fields follow.
#[derive(Clone, Copy, PartialEq)]
pub enum Table {
    /// The picture's and the camera's.
    Main,
    /// The position's.
    Gps,
    /// The version of the standard.
    Interoperability,
}

struct Walk<'a> {
    tiff: Tiff<'a>,
    pending: Vec<(u64, Table)>,
    make: String,
    /// The bytes that are accounted for.
    used: Vec<Range<u64>>,
}

impl Walk<'_> {
    fn directory(&mut self, offset: u64, table: Table, scan: &mut Scan) -> Result {
        let (fields, mut rest) = self.tiff.fields(offset)?;
        let next = self.tiff.number(&mut rest, self.tiff.width).unwrap_or(0);
        self.mark(offset, self.tiff.input.len() - rest.len() - offset)?;
        for field in &fields {
            if let (Ok(value), 1..) = (field.value, field.offset) {
                self.mark(field.offset, value.len())?;
            }
            scan.part("", |scan| match table {
                Table::Main => self.field(field, scan),
                Table::Gps => self.gps_field(field, scan),
                Table::Interoperability if field.tag <= 2 => Ok(()),
                Table::Interoperability => other_field(field, scan),
            });
        }
        let find = |tag| fields.iter().find(|field| field.tag == tag);
        if table == Table::Gps {
            // Where the camera was, then where its subject was.
            for tag in [2, 20] {
                let angle = |tag: u64, negative: &[u8]| -> Result<f64> {
                    let degrees = find(tag).map_or(Ok(0.0), |field| self.tiff.degrees(field))?;
                    let side = find(tag - 1).and_then(|side| side.value.ok());
                    let is_negative = side.is_some_and(|side| side.starts_with(negative));
                    Ok(if is_negative { -degrees.abs() } else { degrees })
                };
                position(angle(tag, b"S")?, angle(tag + 2, b"W")?, scan);
            }
            // A tool that removes the angles may leave the height.
            let height = find(6).filter(|_| find(2).is_none()).map(|it| self.tiff.degrees(it));
            if let Some(metres) = height.transpose()?.filter(|it| *it != 0.0) {
                scan.add(Position, &format!("altitude {metres:.0} m"));
            }
        } else if table == Table::Main {
            // Only the first directories are chained. Cameras leave junk here in the others.
            if find(0x9000).is_none() {
                self.pending.push((next, Table::Main));
            }
            // Strips, tiles and the thumbnail, each as a list of offsets and one of lengths.
            for (offsets, lengths) in [(0x111, 0x117), (0x144, 0x145), (0x201, 0x202)] {
                if let Some((offsets, lengths)) = find(offsets).zip(find(lengths)) {
                    scan.part("preview", |scan| self.pixels(offsets, lengths, scan));
                }
            }
        }
        Ok(())
    }

    fn mark(&mut self, offset: u64, len: u64) -> Result {
        let end = offset.saturating_add(len);
        match self.used.last_mut() {
            Some(last) if last.end == offset => last.end = end,
            _ => self.used.push(offset..end),
        }
        if self.used.len() > RANGES_MAX { Err(TooLarge) } else { Ok(()) }
    }

    /// Accounts for a picture's data. A whole JPEG there has metadata of its own.
    fn pixels(&mut self, offsets: &Field, lengths: &Field, scan: &mut Scan) -> Result {
        let ranges = self.tiff.integers(offsets)?.into_iter().zip(self.tiff.integers(lengths)?);
        for (offset, len) in ranges {
            self.mark(offset, len)?;
            // A preview may be in the data after a JPEG, which is checked on its own.
            let Ok(mut pixels) = self.tiff.input.after(offset).map(|rest| rest.up_to(len)) else {
                continue;
            };
            if pixels.starts_with(b"\xff\xd8\xff") {
                scan.nested("", |scan| crate::formats::jpeg::headers(&mut pixels, scan).map(drop));
            }
        }
        Ok(())
    }

    fn field(&mut self, field: &Field, scan: &mut Scan) -> Result {
        let value = field.value?;
        let mut follow = |table| -> Result {
            let offsets = self.tiff.integers(field)?;
            if self.pending.len() + offsets.len() > DIRECTORIES_MAX {
                return Err(TooLarge);
            }
            self.pending.extend(offsets.into_iter().map(|offset| (offset, table)));
            Ok(())
        };
        match field.tag {
            0x14a | 0x190 | 0x8769 => follow(Table::Main)?,
            0x8825 => follow(Table::Gps)?,
            0xa005 => follow(Table::Interoperability)?,
            _ if field.kind == 13 || field.kind == 18 => follow(Table::Main)?,
            0x2bc => scan.nested("XMP", |scan| xml::scan(value, scan)),
            0x83bb => scan.part("IPTC", |scan| photoshop::iptc(value, scan)),
            0x8649 => scan.nested("Photoshop data", |scan| photoshop::resources(value, scan)),
            0x8773 => scan.part("colour profile", |scan| icc::scan(value, scan)),
            0x927c | 0xc634 => scan
                .part("maker's notes", |scan| maker_note::scan(self.tiff, field, &self.make, scan)),
            0x9286 => scan.field("comment", &self.coded_text(value)?),
            0x9c9d => scan.add(Author, &wide_text(value)?),
            0x9c9b..=0x9c9f => scan.field("comment", &wide_text(value)?),
            // GeoTIFF's tie points and transformation.
            0x8482 | 0x85d8 => scan.add(Position, "map coordinates (GeoTIFF)"),
            // Tables of numbers: JPEG's, the sensor's pattern, print settings, and DNG's.
            0x15b | 0x828e | 0xa302 | 0xc4a5 | 0xc616 | 0xc65d | 0xc740 | 0xc741 | 0xc74e => {}
            // Windows' room for later edits: a marker, then zeros.
            0xea1c => scan.unknown("Exif padding", value.after(8)?),
            tag => match kind_of(tag) {
                Some(kind) => {
                    let value = text(value)?;
                    scan.add(kind, &value);
                    if tag == 0x10f {
                        self.make = value;
                    }
                }
                None => other_field(field, scan)?,
            },
        }
        Ok(())
    }

    fn gps_field(&self, field: &Field, scan: &mut Scan) -> Result {
        match field.tag {
            28 => scan.add(Place, &self.coded_text(field.value?)?),
            27 => scan.field("located by", &self.coded_text(field.value?)?),
            7 if !field.is_text() => {
                let seconds = (self.tiff.degrees(field)? * 3600.0).round() as u64;
                let (hour, minute) = (seconds / 3600, seconds / 60 % 60);
                if seconds > 0 {
                    scan.add(Time, &format!("{hour:02}:{minute:02}:{:02} UTC", seconds % 60));
                }
            }
            7 | 29 => scan.add(Time, &text(field.value?)?),
            // Numbers and their units. The caller reads the angles.
            0..=31 => {}
            _ => other_field(field, scan)?,
        }
        Ok(())
    }

    /// Text that starts with eight bytes that name its encoding.
    fn coded_text(&self, mut value: Input) -> Result<String> {
        if value.strip(b"UNICODE\0") {
            let bytes = short(value)?;
            // Writers disagree on the byte order, which Latin text gives away.
            let big_endian = match *bytes {
                [0, ..] => true,
                [_, 0, ..] => false,
                _ => self.tiff.big_endian,
            };
            return Ok(if big_endian { UTF_16BE } else { UTF_16LE }.decode(&bytes).0.into_owned());
        }
        value.strip(b"ASCII\0\0\0");
        Ok(text(value)?.trim_matches('\0').into())
    }
}

fn kind_of(tag: u64) -> Option<Kind> {
    Some(match tag {
        0x13b | 0xa437 => Author,
        0xa438 => Editor,
        0x8298 => Copyright,
        0xa430 | 0xfde8 => Owner,
        0x10f | 0x110 | 0xa433 | 0xa434 | 0xc614 | 0xc615 => Model,
        0xb | 0x131 | 0xa439..=0xa43c => Software,
        0x13c => Computer,
        0xa431 | 0xa435 | 0xc62f | 0xfde9 => Serial,
        0x132 | 0x9003 | 0x9004 => Time,
        0x9010..=0x9012 => TimeZone,
        0xa420 => Id,
        _ => return None,
    })
}

/// Text is shown, binary data is unread, and numbers name nobody.
fn other_field(field: &Field, scan: &mut Scan) -> Result {
    let (value, name) = (field.value?, format!("Exif field {:#06x}", field.tag));
    if field.is_text() {
        scan.field(if field.tag == 0x10e { "description" } else { &name }, &text(value)?);
    } else if field.is_binary() && value.len() > SETTING_BYTES_MAX {
        scan.unknown(&name, value);
    }
    Ok(())
}
