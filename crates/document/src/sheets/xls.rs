//! Excel before 2007 ([MS-XLS]). The library gives the cells, and the records give what it leaves out.

use std::{
    collections::{HashMap, HashSet},
    io::Cursor,
};

use office_oxide::xls::{CellValue, XlsDocument};

use super::{
    Cell, Hidden, MARGIN, Sink, TEXT_BOX,
    codes::built_in,
    conditions::{Area, Conditions},
    fonts::Fonts,
    margin,
    numbers::{Formats, stored},
    xls_links::{address_in, calls_link},
};
use crate::{
    Coverage, Error, Result,
    colours::Paint,
    office::{
        binary,
        draft::NOT_SHOWN,
        records::{self, narrow_text, number, wide_text},
    },
};

const CONTINUE: usize = 0x3c;
/// Starts the part of a drawing that ties a shape to cells.
const ANCHOR: [u8; 8] = [0, 0, 0x10, 0xf0, 18, 0, 0, 0];

pub fn read(bytes: &[u8], sink: &mut dyn Sink) -> Result<Coverage> {
    let book = XlsDocument::from_reader(Cursor::new(bytes)).map_err(|_| Error::Damaged)?;
    let (streams, mut coverage) = binary::open(bytes);
    let stream = streams
        .and_then(|mut it| it.open_stream("Workbook").or_else(|_| it.open_stream("Book")).ok());
    let mut rest = Rest::default();
    coverage &= rest.read(stream.as_deref().unwrap_or(bytes));
    let mut formats = Formats::new(rest.styles, &rest.codes, rest.is_from_1904);
    let mut notes = rest.notes.iter().peekable();
    let mut conditions = rest.conditions.iter().peekable();
    let mut hidden = rest.hidden.iter().peekable();
    let mut marks = rest.marks.iter().peekable();
    let mut links = rest.links.iter().peekable();
    for (at, sheet) in book.sheets.iter().enumerate() {
        formats.conditions = Conditions::default();
        while let Some((_, areas, codes)) = conditions.next_if(|it| it.0 <= at + 1) {
            let styles = Vec::from_iter(codes.iter().map(|it| Some(formats.add(it.as_ref()?))));
            formats.conditions.add(areas, &styles);
        }
        sink.sheet(&sheet.name, sheet.hidden);
        while let Some((_, span)) = hidden.next_if(|it| it.0 <= at + 1) {
            sink.hide(span.clone());
        }
        for (row, values) in sheet.rows.iter().enumerate() {
            for (column, value) in values.iter().enumerate() {
                let style = sheet
                    .xf
                    .get(row)
                    .and_then(|it| it.get(column))
                    .map_or(0, |it| usize::from(*it));
                let string = rest.strings.get(&(at + 1, row, column)).copied();
                let in_fonts = |cell| rest.fonts.apply(cell, style, string);
                let cell = match value {
                    CellValue::Number(number) => {
                        in_fonts(formats.number(*number, style, (row, column)))
                    }
                    CellValue::String(text) => formats.text(in_fonts(Cell::of(text)), style),
                    other => in_fonts(Cell::of(other.as_text())),
                };
                sink.cell(row, column, &cell);
            }
        }
        let area = |it: &(u16, u16, u16, u16)| <[u16; 4]>::from(*it).map(usize::from);
        sink.merge(&Vec::from_iter(sheet.merged_cells.iter().map(area)));
        while let Some((_, area, address)) = links.next_if(|it| it.0 <= at + 1) {
            sink.link(*area, address);
        }
        while let Some((_, (row, column), mark)) = marks.next_if(|it| it.0 <= at + 1) {
            sink.mark(*row, *column, mark);
        }
        for comment in &sheet.comments {
            sink.comment(comment.row.into(), comment.col.into(), &Cell::of(&comment.text));
            sink.spare(comment.author.as_deref().unwrap_or_default());
        }
        let comments = HashSet::<_>::from_iter(sheet.comments.iter().map(|it| &it.text));
        // The first part of the stream is the workbook's own.
        while let Some((_, label, text)) =
            notes.next_if(|it| it.0 <= at + 1 || at + 1 == book.sheets.len())
        {
            if !comments.contains(text) {
                sink.note(label, &Cell::of(text));
            }
        }
        let checks = sheet.data_validations.iter().flat_map(|it| &it.formula1);
        sheet.chart_text.iter().chain(checks).for_each(|it| sink.spare(it));
    }
    let properties = binary::properties(book.summary_properties());
    rest.texts.iter().chain(book.chart_text()).chain(properties).for_each(|it| sink.spare(it));
    coverage &= records::texts(&rest.drawings, &mut |it| sink.spare(it));
    let is_sound = rest.depth == 0
        && rest.parts == book.sheets.len() + 1
        && !book.truncated()
        && book.notices().is_empty()
        && book.warnings().is_empty();
    Ok(coverage & formats.coverage & binary::pictures(book.images()) & Coverage::whole_if(is_sound))
}

#[derive(Default)]
struct Rest {
    /// Before Excel 97, text was in the computer's own charset.
    is_old: bool,
    is_from_1904: bool,
    styles: Vec<usize>,
    codes: HashMap<usize, String>,
    fonts: Fonts,
    /// By part, row and column, the numbers of the strings that have fonts of their own.
    strings: HashMap<(usize, usize, usize), usize>,
    /// How many parts of the stream are open, and how many outermost ones have ended.
    depth: usize,
    parts: usize,
    /// Each one's part, label and text.
    notes: Vec<(usize, &'static str, String)>,
    /// Each group's part, areas and formats of numbers.
    conditions: Vec<(usize, Vec<Area>, Vec<Option<String>>)>,
    /// Each with its part.
    hidden: Vec<(usize, Hidden)>,
    /// The part, cell and mark of each picture and chart.
    marks: Vec<(usize, (usize, usize), String)>,
    /// The part, cells and address of each.
    links: Vec<(usize, Area, String)>,
    /// The cell under the corner of the latest shape, until a mark takes it.
    corner: Option<(usize, usize)>,
    texts: Vec<String>,
    drawings: Vec<u8>,
}

impl Rest {
    fn read(&mut self, mut stream: &[u8]) -> Coverage {
        let mut coverage = Coverage::Whole;
        while let Some(kind) = number(stream, 0, 2).filter(|_| stream.len() >= 4) {
            let mut parts = Vec::new();
            while parts.is_empty() || number(stream, 0, 2) == Some(CONTINUE) {
                let part = number(stream, 2, 2).and_then(|length| stream.split_off(..4 + length));
                let Some(part) = part else { return Coverage::Partial };
                parts.push(&part[4..]);
            }
            parts.reverse();
            coverage &= Coverage::whole_if(self.record(kind, Record(parts)).is_some());
        }
        coverage
    }

    /// `None` if it has text that is not read.
    fn record(&mut self, kind: usize, mut record: Record) -> Option<()> {
        match (kind, self.is_old) {
            (0x809, _) => {
                self.is_old |= self.parts == 0 && record.number(2)? < 0x600;
                self.depth += 1;
            }
            (0xa, _) => {
                self.depth = self.depth.checked_sub(1)?;
                self.parts += usize::from(self.depth == 0);
            }
            (0x22, _) => self.is_from_1904 = record.number(2)? == 1,
            (0xe0, _) => {
                self.fonts.of_styles.push(record.number(2)?);
                self.styles.push(record.number(2)?);
                self.fonts
                    .add_fill(record.fill().filter(|_| !self.is_old).unwrap_or(Paint::UNKNOWN));
            }
            (0x41e, false) => drop(self.codes.insert(record.number(2)?, record.string()?)),
            (0x41e, true) => {
                drop(self.codes.insert(record.number(2)?, narrow_text(record.skip(1)?.0.last()?)))
            }
            (0x31, _) => {
                // No font has the number 4.
                if self.fonts.looks.len() == 4 {
                    self.fonts.add(0, 0, "");
                }
                let flags = record.skip(2)?.number(2)?;
                let ink = Paint::of_excel_palette(record.number(2)?, &[]);
                let level = record.skip(2)?.number(2)?;
                self.fonts.add(flags, level, &record.font_name(self.is_old).unwrap_or_default());
                self.fonts.set_ink(ink);
            }
            (0xfc, _) if self.fonts.change_sense => self.strings(record)?,
            (0xfd, _) => {
                let place = (self.parts, record.number(2)?, record.number(2)?);
                let string = record.skip(2)?.number(4)?;
                if self.fonts.of_strings.contains_key(&string) {
                    self.strings.insert(place, string);
                }
            }
            // Groups of conditions, as Excel 97 and 2007 write them, and then their rules.
            (0x1b0 | 0x879, _) => {
                let count = record.skip(if kind == 0x1b0 { 12 } else { 24 })?.number(2)?;
                let areas = (0..count).map(|_| record.area()).collect::<Option<_>>()?;
                self.conditions.push((self.parts, areas, Vec::new()));
            }
            (0x87b, _) => {
                self.conditions.push((self.parts, vec![record.skip(4)?.area()?], Vec::new()));
                let has_change = record.number(4)? == 0 && record.skip(9)?.number(1)? != 0;
                if has_change && record.number(4)? > 0 {
                    self.change(record)?;
                }
            }
            (0x1b1, _) => {
                record.skip(6)?;
                self.change(record)?;
            }
            (0x87a, _) if record.skip(18)?.number(4)? > 0 => self.change(record)?,
            // Excel 95's text in several fonts.
            (0xd6, _) if self.fonts.change_sense => return None,
            // Headers and footers, and then those of even and first pages.
            (0x14 | 0x15, _) if record.0[0].is_empty() => {}
            (0x14 | 0x15, false) => {
                self.notes.push((self.parts, MARGIN, margin(&record.string()?).shown))
            }
            (0x89c, _) => {
                let lengths = [
                    record.skip(30)?.number(2)?,
                    record.number(2)?,
                    record.number(2)?,
                    record.number(2)?,
                ];
                for _ in lengths.iter().filter(|it| **it > 0) {
                    self.notes.push((self.parts, MARGIN, margin(&record.string()?).shown));
                }
            }
            (0x1002, _) => self.mark(format!("[chart{NOT_SHOWN}")),
            (0x1b8, false) => {
                let address = record.0.last().and_then(|it| address_in(it));
                self.links.extend(record.area().zip(address).map(|it| (self.parts, it.0, it.1)));
            }
            // A formula, of which only the call of a link is recognised.
            (0x6, false) if record.0.last()?.get(22..).is_some_and(calls_link) => {
                let (row, column) = (record.number(2)?, record.number(2)?);
                self.links.push((self.parts, [row, row, column, column], "HYPERLINK(…)".into()));
            }
            // A row's settings.
            (0x208, _) => {
                let row = record.number(2)?;
                if record.skip(10)?.number(1)? & 0x20 != 0 {
                    self.hidden.push((self.parts, Hidden::row(row)));
                }
            }
            // Those of some columns.
            (0x7d, _) => {
                let columns = Hidden::columns(record.number(2)?, record.number(2)?);
                if record.number(2)? == 0 || record.skip(2)?.number(1)? & 1 != 0 {
                    self.hidden.push((self.parts, columns));
                }
            }
            // A text box.
            (0x1b6, _) => {
                let (length, looks) = (record.skip(10)?.number(2)?, record.number(2)?);
                record.0.pop();
                if length > 0 {
                    let flags = record.number(1)?;
                    self.notes.push((self.parts, TEXT_BOX, record.letters(length, flags)?));
                    record.skip(looks)?;
                }
                self.drawings.extend(record.0.into_iter().rev().flatten());
            }
            // A long drawing goes on after the record of one of its objects.
            (0xec | 0x5d, false) => {
                if kind == 0x5d
                    && let Some(mark) = number(record.0.pop()?, 4, 2).and_then(mark_of_object)
                {
                    self.mark(mark.into());
                }
                let start = self.drawings.len();
                self.drawings.extend(record.0.into_iter().rev().flatten());
                if self.drawings.len() > start {
                    self.corner = last_corner(&self.drawings[start..]);
                }
            }
            // What a cell says when it is chosen, or is filled in wrongly.
            (0x1be, _) => {
                record.skip(4)?;
                for _ in 0..4 {
                    self.texts.push(record.string()?.replace('\0', ""));
                }
            }
            // Copies of another workbook's cells.
            (0x5a, false) => {
                record.skip(4)?;
                while let Some(kind) = record.number(1) {
                    match kind {
                        1 => self.texts.push(stored(f64::from_bits(
                            record.number(4)? as u64 | (record.number(4)? as u64) << 32,
                        ))),
                        2 => self.texts.push(record.string()?),
                        _ => _ = record.skip(8)?,
                    }
                }
            }
            // A file from before Excel 5, scenarios, and a sheet's background picture.
            (0x9 | 0x209 | 0x409 | 0x5a | 0xaf | 0xe9, _) | (0x14 | 0x15 | 0x1c | 0x5d, true) => {
                return None;
            }
            _ => {}
        }
        Some(())
    }

    /// For the latest shape.
    fn mark(&mut self, mark: String) {
        // The shapes inside a chart are not tied to cells.
        let is_in_chart = self.depth > 1 && !mark.ends_with(NOT_SHOWN);
        match self.corner.take().filter(|_| !is_in_chart) {
            Some(corner) => self.marks.push((self.parts, corner, mark)),
            None => self.notes.push((self.parts, TEXT_BOX, mark)),
        }
    }

    /// Notes the format of numbers that a condition sets, if any.
    fn change(&mut self, mut record: Record) -> Option<()> {
        if record.number(4)? & 1 << 25 != 0 {
            let code = if record.number(2)? & 1 == 0 {
                let id = record.skip(1)?.number(1)?;
                self.codes.get(&id).cloned().or(built_in(id).map(String::from))
            } else {
                record.skip(2)?.string()
            };
            self.conditions.last_mut()?.2.push(code);
        }
        Some(())
    }

    fn strings(&mut self, mut record: Record) -> Option<()> {
        for string in 0..record.skip(4)?.number(4)? {
            let (length, flags) = (record.number(2)?, record.number(1)?);
            let runs = if flags & 8 == 0 { 0 } else { record.number(2)? };
            let reading_bytes = if flags & 4 == 0 { 0 } else { record.number(4)? };
            record.letters(length, flags)?;
            for _ in 0..runs {
                let run = (record.number(2)?, record.number(2)?);
                self.fonts.of_strings.entry(string).or_default().push(run);
            }
            record.skip(reading_bytes)?;
        }
        Some(())
    }
}

/// By its kind. Charts, notes and text boxes have records of their own, and a filter's buttons say nothing.
fn mark_of_object(kind: usize) -> Option<&'static str> {
    match kind {
        1..=4 | 9 | 0x1e => Some("⟦shape⟧"),
        8 => Some("⟦picture⟧"),
        7 | 0xb | 0xc | 0x10..=0x12 => Some("⟦control⟧"),
        _ => None,
    }
}

/// The row and column where the last shape in a piece of a drawing starts.
fn last_corner(drawing: &[u8]) -> Option<(usize, usize)> {
    let anchor = &drawing[drawing.windows(ANCHOR.len()).rposition(|it| it == ANCHOR)?..];
    number(anchor, 14, 2).zip(number(anchor, 10, 2))
}

/// What is left of a record and of those that continue it, from the last to the first.
struct Record<'a>(Vec<&'a [u8]>);

impl Record<'_> {
    fn skip(&mut self, count: usize) -> Option<&mut Self> {
        (0..count).try_for_each(|_| self.number(1).map(drop)).map(|()| self)
    }

    fn number(&mut self, width: usize) -> Option<usize> {
        while self.0.pop_if(|it| it.is_empty()).is_some() {}
        number(self.0.last_mut()?.split_off(..width)?, 0, width)
    }

    /// It follows a style's font and format, and ten more bytes.
    fn fill(&mut self) -> Option<Paint> {
        Some(match self.skip(13)?.number(1)? >> 2 {
            0 => Paint::Automatic,
            1 => Paint::of_excel_palette(self.number(1)? & 0x7f, &[]),
            _ => Paint::UNKNOWN,
        })
    }

    fn area(&mut self) -> Option<Area> {
        Some([self.number(2)?, self.number(2)?, self.number(2)?, self.number(2)?])
    }

    fn string(&mut self) -> Option<String> {
        let (length, flags) = (self.number(2)?, self.number(1).unwrap_or(0));
        self.letters(length, flags)
    }

    /// It follows the font's level, and four more bytes.
    fn font_name(&mut self, is_old: bool) -> Option<String> {
        let length = self.skip(4)?.number(1)?;
        let flags = if is_old { 0 } else { self.number(1)? };
        self.letters(length, flags)
    }

    /// Each part says anew how wide they are.
    fn letters(&mut self, mut length: usize, mut flags: usize) -> Option<String> {
        let mut text = String::new();
        while length > 0 {
            let (part, width) = (self.0.last_mut()?, 1 + flags % 2);
            let bytes = part.split_off(..part.len().min(length * width))?;
            text += &if width == 2 { wide_text(bytes) } else { narrow_text(bytes) };
            length -= bytes.len() / width;
            if length > 0 {
                flags = self.number(1)?;
            }
        }
        Some(text)
    }
}
