//! The shapes of a `.doc`, an `.xls`, a `.ppt` or an RTF file. [MS-ODRAW] names their parts.

use std::{collections::HashMap, ops::RangeInclusive, sync::LazyLock};

use regex::bytes::Regex;
use shelf_document::colours::Paint;

use super::{OPACITY_MIN, Shape, Sheet, UNITS_PER_POINT, report, report_at_cell};
use crate::{
    input::{Input, Result},
    metadata::{text, wide_text},
    scan::Scan,
    sweep::pattern,
};

/// The kind and length of OfficeArtFSP, the first record about a shape.
const START: &[u8] = b"\x0a\xf0\x08\0\0\0";
/// The kinds of shape that have no inside: an arc, a line and the connectors.
const LINES: [RangeInclusive<u64>; 2] = [19..=20, 32..=40];
const PICTURE: u64 = 75;
const PICTURE_DATA: u64 = 0x4104;
const CORNERS: u64 = 0x145;
const LINE_WIDTH: u64 = 0x1cb;
const FILL_COLOUR: u64 = 0x181;
const FILL_OPACITY: u64 = 0x182;
const OPAQUE: f64 = 65_536.0;
const TWIPS_PER_POINT: f64 = 20.0;
const SLIDE_UNITS_PER_POINT: f64 = 8.0;
/// In points, of a sheet's usual cell.
const CELL_SIZE: [f64; 2] = [48.0, 13.0];
/// Word's number for a shape that text does not flow around.
const NO_WRAPPING: u64 = 3;
/// Stands for a shape's text that is kept elsewhere.
const UNREAD_TEXT: &str = "…";

/// A shape, with what only its own program understands.
struct Stored<'a> {
    shape: Shape,
    id: u64,
    anchor: Option<Input<'a>>,
}

/// `places` is a `.doc`'s PlcfSpaMom, and `drawings` its OfficeArtContent.
pub fn scan_document(places: Input, drawings: Input, scan: &mut Scan) -> Result {
    const PLACE_BYTES: u64 = 26;
    const IS_BELOW_TEXT: u64 = 1 << 14;
    let count = places.len().saturating_sub(4) / (4 + PLACE_BYTES);
    let mut floating = HashMap::new();
    for index in 0..count {
        let mut place = places.after(4 * (count + 1) + PLACE_BYTES * index)?;
        let id = place.le(4)?;
        let mut edge = || Result::<_>::Ok(f64::from(place.le(4)? as i32) / TWIPS_PER_POINT);
        let [left, top, right, bottom] = [edge()?, edge()?, edge()?, edge()?];
        let flags = place.le(2)?;
        if flags >> 5 & 15 == NO_WRAPPING {
            floating.insert(id, ([right - left, bottom - top], flags & IS_BELOW_TEXT != 0));
        }
    }
    each_shape(
        drawings,
        |_| Paint::Automatic,
        |Stored { shape, id, .. }| {
            if let Some(&(size, is_behind_text)) = floating.get(&id) {
                report_anywhere(&Shape { size, is_behind_text, ..shape }, scan);
            }
            Ok(())
        },
    )
}

/// Which paragraph a shape is tied to is not read, so it may be one with words.
fn report_anywhere(shape: &Shape, scan: &mut Scan) {
    report(shape.in_text(true), String::new, scan);
}

/// `drawing` is one record of an `.xls`.
pub fn scan_cells(drawing: Input, scan: &mut Scan) -> Result {
    let of_palette = |index: u8| Paint::of_excel_palette(index.into(), &[]);
    each_shape(drawing, of_palette, |Stored { shape, anchor, .. }| {
        let Some(mut anchor) = anchor.and_then(|it| it.after(2).ok()) else { return Ok(()) };
        // Each edge is a cell's number, and then how far into that cell it lies.
        let mut edge =
            |parts: f64| Result::<_>::Ok(anchor.le(2)? as f64 + anchor.le(2)? as f64 / parts);
        let [left, top, right, bottom] = [edge(1024.0)?, edge(256.0)?, edge(1024.0)?, edge(256.0)?];
        let size = [(right - left) * CELL_SIZE[0], (bottom - top) * CELL_SIZE[1]];
        report_at_cell(&Shape { size, ..shape }, top as u64, left as u64, scan);
        Ok(())
    })
}

/// `slide` is the container of one slide of a `.ppt`.
pub fn scan_slide(slide: Input, scan: &mut Scan) -> Result {
    // A scheme starts with the colours of the background and of text.
    let of_scheme = |index: u8| {
        [Paint::WHITE, Paint::BLACK].get(usize::from(index)).copied().unwrap_or_default()
    };
    let mut sheet = Sheet { slide: Some(Vec::new()), ..Sheet::default() };
    each_shape(slide, of_scheme, |Stored { shape, anchor, .. }| {
        let Some(mut anchor) = anchor else { return Ok(()) };
        let is_short = anchor.len() < 16;
        let mut edge = || {
            let units = if is_short { (anchor.le(2)? as i16).into() } else { anchor.le(4)? as i32 };
            Result::<_>::Ok(f64::from(units) / SLIDE_UNITS_PER_POINT)
        };
        let [top, left, right, bottom] = [edge()?, edge()?, edge()?, edge()?];
        let size = [right - left, bottom - top];
        sheet.add(Shape { corner: Some([left, top]), size, ..shape }, scan);
        Ok(())
    })
}

/// RTF spells out the same settings.
pub fn scan_rtf(file: &[u8], scan: &mut Scan) {
    static START: LazyLock<Regex> = LazyLock::new(|| pattern(r"\\shpinst"));
    static SETTING: LazyLock<Regex> =
        LazyLock::new(|| pattern(r"\\(?:(shp[a-z]+)|sn (\w+)\}\s*\{\\sv )(-?\d{1,10})?"));
    for written in START.split(file).skip(1) {
        let mut settings = HashMap::new();
        for found in SETTING.captures_iter(written) {
            let name = found.get(1).or(found.get(2)).map_or(&[][..], |it| it.as_bytes());
            let number =
                found.get(3).and_then(|it| str::from_utf8(it.as_bytes()).ok()?.parse().ok());
            settings.insert(name, number.unwrap_or(0_i64));
        }
        let get = |name: &str| settings.get(name.as_bytes()).copied();
        let span =
            |from, to| (get(to).unwrap_or(0) - get(from).unwrap_or(0)) as f64 / TWIPS_PER_POINT;
        let mut shape = Shape::of_kind(get("shapeType").unwrap_or(0) as u64);
        for (name, id) in
            [("lineWidth", LINE_WIDTH), ("fillColor", FILL_COLOUR), ("fillOpacity", FILL_OPACITY)]
        {
            get(name).inspect(|value| shape.set(id, *value as u32, |_| Paint::Automatic));
        }
        shape.is_filled &= get("fFilled") != Some(0);
        shape.is_picture |= get("pib").is_some();
        shape.bends = get("pVerticies").map_or(0, |_| usize::MAX);
        shape.is_out_of_the_way = get("shpwr").is_some_and(|it| it != NO_WRAPPING as i64);
        shape.is_behind_text =
            ["shpfblwtxt", "fBehindDocument", "shpfhdr"].iter().any(|it| get(it) == Some(1));
        shape.size = [span("shpleft", "shpright"), span("shptop", "shpbottom")];
        shape.text.extend(get("shptxt").map(|_| UNREAD_TEXT));
        report_anywhere(&shape, scan);
    }
}

/// Shapes are found by their first record, wherever they lie. `listed` gives a colour by its number.
fn each_shape<'a>(
    mut input: Input<'a>,
    listed: fn(u8) -> Paint,
    mut take: impl FnMut(Stored<'a>) -> Result,
) -> Result {
    const IS_GROUP: u64 = 1;
    while let Some(at) = input.find(START)? {
        let kind = input.after(at.saturating_sub(2))?.le(2)? >> 4;
        input = input.after(at + START.len() as u64)?;
        let Ok(mut first) = input.split(8) else { break };
        let mut stored = Stored { shape: Shape::of_kind(kind), id: first.le(4)?, anchor: None };
        // The members of a group are not placed, so the whole counts as a picture.
        stored.shape.is_picture |= first.le(4)? & IS_GROUP != 0;
        while let Ok(Some(rest)) = stored.read(input, listed) {
            input = rest;
        }
        take(stored)?;
    }
    Ok(())
}

impl<'a> Stored<'a> {
    /// Takes in the first record of `input` and gives the rest, if that record is about this shape.
    fn read(&mut self, mut input: Input<'a>, listed: fn(u8) -> Paint) -> Result<Option<Input<'a>>> {
        let count = input.le(2)? >> 4;
        let kind = input.le(2)?;
        let mut body = input.counted(4)?;
        match kind {
            0xf00b => {
                for _ in 0..count {
                    self.shape.set(body.le(2)?, body.le(4)? as u32, listed);
                }
            }
            0xf010 => self.anchor = Some(body),
            0xf00d => self.shape.text = text_of(body).unwrap_or(UNREAD_TEXT.into()),
            0xf00f | 0xf011 | 0xf121 | 0xf122 => {}
            _ => return Ok(None),
        }
        Ok(Some(input))
    }
}

/// Only a slide may have it in the shape's own records.
fn text_of(mut records: Input) -> Result<String> {
    loop {
        let kind = records.split(4)?.after(2)?.le(2)?;
        let body = records.counted(4)?;
        match kind {
            0xfa0 => return wide_text(body.up_to(2 * super::QUOTED_CHARACTERS as u64)),
            0xfa8 => return text(body.up_to(super::QUOTED_CHARACTERS as u64)),
            // A header with no text after it.
            0xf9f if !records.after(2).is_ok_and(is_text) => return Ok(String::new()),
            _ => {}
        }
    }
}

fn is_text(from_kind: Input) -> bool {
    from_kind.starts_with(b"\xa0\x0f") || from_kind.starts_with(b"\xa8\x0f")
}

impl Shape {
    fn of_kind(kind: u64) -> Self {
        let is_filled = !LINES.iter().any(|it| it.contains(&kind));
        Self { is_filled, is_picture: kind == PICTURE, fill: Paint::WHITE, ..Self::default() }
    }

    fn set(&mut self, id: u64, value: u32, listed: fn(u8) -> Paint) {
        const IS_LISTED: u8 = 8;
        // A flag counts only if the bit 16 places above it is set.
        let flag = |bit: u32| (value >> 16 & bit != 0).then_some(value & bit != 0);
        match id {
            PICTURE_DATA => self.is_picture = true,
            LINE_WIDTH => self.pen = f64::from(value) / UNITS_PER_POINT,
            // The value is the length of a list, with four or eight bytes for each.
            _ if id & 0x3fff == CORNERS => self.bends = value as usize / 8,
            FILL_COLOUR => {
                self.fill = match value.to_le_bytes() {
                    [index, .., IS_LISTED] => listed(index),
                    [red, green, blue, 0..IS_LISTED] => Paint::Plain([red, green, blue]),
                    _ => Paint::Automatic,
                }
            }
            FILL_OPACITY => self.is_see_through |= f64::from(value) < OPACITY_MIN * OPAQUE,
            // fFilled, then fHidden.
            0x1bf => self.is_filled &= flag(0x10) != Some(false),
            0x3bf => self.is_out_of_the_way = flag(2) == Some(true),
            _ => {}
        }
    }
}
