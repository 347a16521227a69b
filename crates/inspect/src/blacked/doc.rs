//! The text of a `.doc`, by the properties of its runs and paragraphs. [MS-DOC] names the parts.

use std::ops::Range;

use encoding_rs::WINDOWS_1252;

use super::{Colours, Paint, Passage};
use crate::{
    Reason::Damaged,
    input::{Input, Result},
    metadata::wide_text,
    scan::Scan,
};

const PAGE_BYTES: u64 = 512;
/// In a piece's offset. Such a piece has one byte for each character, at half the offset.
const IS_NARROW: u64 = 1 << 30;
const CELL_END: u8 = 7;

/// The lists, in the second stream, that tell where in the first stream things are.
pub struct Lists {
    /// PlcBteChpx.
    pub runs: Vec<u8>,
    /// PlcBtePapx.
    pub paragraphs: Vec<u8>,
    /// Clx.
    pub pieces: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Run,
    Paragraph,
}

/// What the properties of a run or a paragraph say.
#[derive(Default)]
struct Format {
    style: Colours,
    is_in_table: bool,
    ends_row: bool,
    /// The grounds of that row's cells.
    cells: Vec<Paint>,
}

/// Some bytes of the document's stream that hold text.
struct Piece {
    place: Range<u64>,
    is_narrow: bool,
}

pub fn scan(lists: &Lists, stream: Input, scan: &mut Scan) -> Result {
    let shaded = shaded_paragraphs(scan.input(&lists.paragraphs), stream)?;
    let pieces = pieces(scan.input(&lists.pieces))?;
    let mut passage = Passage::default();
    each_style(scan.input(&lists.runs), stream, Owner::Run, |run, Format { style, .. }| {
        let paragraph = shaded.get(shaded.partition_point(|it| it.0.end <= run.start));
        let paragraph = paragraph.filter(|it| it.0.contains(&run.start));
        let style = paragraph.map_or(style, |(_, outer)| style.within(outer));
        if !style.hides() && !style.is_white_on_nothing() {
            passage.end(scan);
            return Ok(());
        }
        scan.spend(pieces.len() as u64)?;
        for piece in &pieces {
            let start = piece.place.start.max(run.start);
            let Some(len) = piece.place.end.min(run.end).checked_sub(start) else { continue };
            let bytes = stream.slice(start, len)?;
            let text = match piece.is_narrow {
                true => WINDOWS_1252.decode(&bytes.bytes()?).0.into_owned(),
                false => wide_text(bytes)?,
            };
            passage.push(&text.replace(char::is_control, " "), &style, scan);
        }
        Ok(())
    })?;
    passage.end(scan);
    Ok(())
}

/// The places of the paragraphs that have a ground, their own or their cell's, in rising order.
fn shaded_paragraphs(list: Input, stream: Input) -> Result<Vec<(Range<u64>, Colours)>> {
    let mut shaded = Vec::new();
    // A row's grounds come at its end. Until then its paragraphs wait, each with its column.
    let mut row = Vec::new();
    let mut column = 0;
    each_style(list, stream, Owner::Paragraph, |place, format| {
        let last = stream.slice(place.end.saturating_sub(2), 2)?.array()?;
        row.push((place, format.style, column));
        // Its last character has one byte or two.
        column += usize::from(matches!(last, [_, CELL_END] | [CELL_END, 0]));
        if format.ends_row || !format.is_in_table {
            for (place, mut style, column) in row.drain(..) {
                style.cell = format.cells.get(column).copied();
                let has_ground = style.paragraph.is_some() || style.cell.is_some();
                shaded.extend(has_ground.then_some((place, style)));
            }
            column = 0;
        }
        Ok(())
    })?;
    Ok(shaded)
}

fn pieces(mut list: Input) -> Result<Vec<Piece>> {
    if list.is_empty() {
        return Ok(Vec::new());
    }
    while list.strip(&[1]) {
        list.counted(2)?;
    }
    let mut list = list.after(1)?.counted(4)?;
    // Each piece has the number of its first character, and then eight bytes about it.
    let count = list.len().saturating_sub(4) / 12;
    let mut starts = list.split(4 * (count + 1))?;
    let mut start = starts.le(4)?;
    let mut pieces = Vec::new();
    for _ in 0..count {
        let end = starts.le(4)?;
        let characters = end.checked_sub(start).ok_or(Damaged)?;
        let offset = list.split(8)?.after(2)?.le(4)?;
        let is_narrow = offset & IS_NARROW != 0;
        let place = match is_narrow {
            true => (offset - IS_NARROW) / 2..(offset - IS_NARROW) / 2 + characters,
            false => offset..offset + 2 * characters,
        };
        pieces.push(Piece { place, is_narrow });
        start = end;
    }
    Ok(pieces)
}

/// Goes through the pages that `list` names. Each has some places in the stream, and their styles.
fn each_style(
    list: Input,
    stream: Input,
    owner: Owner,
    mut take: impl FnMut(Range<u64>, Format) -> Result,
) -> Result {
    let pages = list.len().saturating_sub(4) / 8;
    let entry_bytes = if owner == Owner::Run { 1 } else { 13 };
    for index in 0..pages {
        let number = list.after(4 * (pages + 1 + index))?.le(4)? & 0x3f_ffff;
        let page = stream.slice(number * PAGE_BYTES, PAGE_BYTES)?;
        let count = page.after(PAGE_BYTES - 1)?.le(1)?;
        for entry in 0..count {
            let mut bounds = page.after(4 * entry)?;
            let place = bounds.le(4)?..bounds.le(4)?;
            let offset = 2 * page.after(4 * (count + 1) + entry_bytes * entry)?.le(1)?;
            let format = match offset {
                0 => Format::default(),
                _ => format_of(properties(page.after(offset)?, owner)?),
            };
            take(place, format)?;
        }
    }
    Ok(())
}

/// A paragraph's properties have their length in one of two forms, and then a style's number.
fn properties(mut stored: Input, owner: Owner) -> Result<Input> {
    if owner == Owner::Run {
        return stored.counted(1);
    }
    let len = match stored.le(1)? {
        0 => 2 * stored.le(1)?,
        words => 2 * words - 1,
    };
    stored.up_to(len).after(len.min(2))
}

/// Writers pad the list, so it ends at the first property that does not fit.
fn format_of(mut properties: Input) -> Format {
    let mut format = Format::default();
    while set(&mut format, &mut properties).is_ok() {}
    format
}

fn set(format: &mut Format, properties: &mut Input) -> Result {
    let code = properties.le(2)?;
    // The code's top bits give the value's size.
    let mut value = match code >> 13 {
        // sprmTDefTable alone has a longer count, which is one too high.
        _ if code == 0xd608 => {
            let len = properties.le(2)?;
            properties.split(len.saturating_sub(1))?
        }
        0 | 1 => properties.split(1)?,
        3 => properties.split(4)?,
        6 => properties.counted(1)?,
        7 => properties.split(3)?,
        _ => properties.split(2)?,
    };
    match code {
        // sprmPFInTable and sprmPFTtp.
        0x2416 => format.is_in_table = value.le(1)? != 0,
        0x2417 => format.ends_row = value.le(1)? != 0,
        // sprmTDefTableShd80 and sprmTDefTableShd.
        0xd609 => format.cells = value.bytes()?.chunks(2).map(Paint::of_word97_shading).collect(),
        0xd612 => format.cells = value.bytes()?.chunks(10).map(Paint::of_word97_shading).collect(),
        _ => format.style.set_word97(code as usize, &value.bytes()?),
    }
    Ok(())
}
