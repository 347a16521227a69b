//! Spreadsheets: each cell at its address, as it is shown and as it is stored.

mod codes;
mod conditions;
mod fonts;
mod hidden;
mod numbers;
mod ods;
mod proof;
mod xls;
mod xls_links;
mod xlsb;
mod xlsx;

use std::ops::Range;

use shelf_format::passages::BREAK_LINE;

pub use self::{
    conditions::Area,
    hidden::{Hidden, HiddenCells},
};
use crate::{
    Coverage, Result,
    office::{draft::Draft, odf, package::Package, parts},
};

/// A row's text is passed on once it is this long.
const TEXT_BYTES: usize = 128 << 10;

#[derive(Clone, Default)]
pub struct Cell {
    pub shown: String,
    /// Its other spellings, from the stored one on. Each is searched.
    pub others: Vec<String>,
    /// With marks such as `[struck out: …]`, which are not searched.
    marked: Option<String>,
}

impl Cell {
    pub fn preview(&self) -> &String {
        self.marked.as_ref().unwrap_or(&self.shown)
    }

    pub fn of(shown: impl Into<String>) -> Self {
        Self { shown: shown.into(), ..Self::default() }
    }

    fn of_truth(is_true: bool) -> Self {
        Self::of(if is_true { "TRUE" } else { "FALSE" })
    }

    /// For a value that its format turns into nothing.
    fn blanked(self) -> Self {
        Self { marked: Some(format!("{BLANKED}{}", self.preview())), ..self }
    }

    fn is_blanked(&self) -> bool {
        self.preview().starts_with(BLANKED)
    }

    fn negated(self) -> Self {
        let negated = |text: String| format!("-{}", text.trim_start());
        Self { shown: negated(self.shown), marked: self.marked.map(negated), ..self }
    }

    /// With one more spelling, which is shown if nothing else is.
    fn or(mut self, other: String) -> Self {
        if self.shown.trim().is_empty() {
            self.shown = other;
        } else if !other.is_empty() && other != self.shown && !self.others.contains(&other) {
            self.others.push(other);
        }
        self
    }
}

/// Takes a workbook's content, sheet by sheet.
pub trait Sink {
    fn sheet(&mut self, name: &str, is_hidden: bool);
    /// The same cell may fill many places. They count from 0.
    fn cells(&mut self, rows: Range<usize>, columns: Range<usize>, cell: &Cell);
    /// A comment, a text box or a page's header, under a label of ours.
    fn note(&mut self, label: &str, text: &Cell);
    /// Text that is only searched.
    fn spare(&mut self, text: &str);

    /// Comes before the cells that it hides.
    fn hide(&mut self, _: Hidden) {}

    /// Our mark for a picture or the like, whose corner lies on this cell. It comes after the cell.
    fn mark(&mut self, _row: usize, _column: usize, _mark: &str) {}

    /// Where a click on any of these cells leads. It comes after them.
    fn link(&mut self, _: Area, _address: &str) {}

    /// Each area is drawn as one cell, with its first one's value. They come after the sheet's cells.
    fn merge(&mut self, _: &[Area]) {}

    /// A drawing with words is a note. Any other leaves its mark in its place, if that is known.
    fn drawing(&mut self, place: Option<(usize, usize)>, draft: Draft) {
        match place.filter(|_| !draft.shows_text()) {
            Some((row, column)) => {
                self.mark(row, column, draft.shown().trim());
                self.spare(&draft.searched());
            }
            None => self.note(TEXT_BOX, &draft.into()),
        }
    }

    fn cell(&mut self, row: usize, column: usize, cell: &Cell) {
        if !cell.preview().is_empty() {
            self.cells(row..row.saturating_add(1), column..column.saturating_add(1), cell);
        }
    }

    fn comment(&mut self, row: usize, column: usize, text: &Cell) {
        self.note(&format!("Comment on {}", cell_name(row, column)), text);
    }
}

/// Such as `B7`.
pub fn cell_name(row: usize, column: usize) -> String {
    let letters = office_oxide::xlsx::CellRef::col_name(column.min(1 << 20) as u32);
    format!("{letters}{}", row.saturating_add(1))
}

const BLANKED: &str = "⟦hidden by its format⟧ ";
const TEXT_BOX: &str = "Text box";
const MARGIN: &str = "Header or footer";

/// The content tells the format. It lies in `depth` other office files.
pub fn read(bytes: &[u8], depth: usize, sink: &mut dyn Sink) -> Result<Coverage> {
    if !bytes.starts_with(b"PK") {
        return xls::read(bytes, sink);
    }
    let (mut package, mut rest) = (Package::open(bytes, depth)?, Draft::default());
    if package.has("content.xml") {
        ods::read(&mut package, sink)?;
        odf::read_rest(&mut package, &mut rest);
    } else {
        match package.main_part()? {
            main if main.ends_with(".bin") => xlsb::read(bytes, &mut package, &main, sink)?,
            main => xlsx::read(&mut package, &main, sink)?,
        }
        parts::read_rest(&mut package, &mut rest);
    }
    sink.spare(&rest.searched());
    Ok(package.coverage())
}

/// Tells a workbook's text, in pieces.
pub fn search(bytes: &[u8], depth: usize, tell: &mut dyn FnMut(&str)) -> Result<Coverage> {
    let mut lines = Lines { tell, text: String::new(), place: None, others: Vec::new() };
    let coverage = read(bytes, depth, &mut lines);
    lines.end_row();
    lines.tell_all();
    coverage
}

/// Writes the rows as they are shown, and then again for each other spelling, so that phrases hold.
struct Lines<'a> {
    tell: &'a mut dyn FnMut(&str),
    text: String,
    /// The last cell's row.
    place: Option<usize>,
    others: Vec<String>,
}

impl Lines<'_> {
    fn write(&mut self, text: &str) {
        self.others.iter_mut().chain([&mut self.text]).for_each(|it| *it += text);
    }

    fn end_row(&mut self) {
        if self.place.take().is_some() {
            self.write("\n");
        }
        if self.text.len() > TEXT_BYTES {
            self.tell_all();
        }
    }

    fn tell_all(&mut self) {
        (self.tell)(&std::mem::take(&mut self.text));
        if !self.others.is_empty() {
            (self.tell)(BREAK_LINE);
        }
        self.others.drain(..).for_each(|it| (self.tell)(&(it + BREAK_LINE)));
    }
}

impl Sink for Lines<'_> {
    fn sheet(&mut self, name: &str, _: bool) {
        self.spare(name);
    }

    fn cells(&mut self, rows: Range<usize>, _: Range<usize>, cell: &Cell) {
        if self.place.is_some_and(|row| row != rows.start) {
            self.end_row();
        }
        let gap = if self.place.is_some() { "\t" } else { "" };
        self.place = Some(rows.start);
        let count = self.others.len().max(cell.others.len());
        self.others.resize_with(count, || self.text.clone());
        for (at, line) in self.others.iter_mut().enumerate() {
            line.extend([gap, cell.others.get(at).unwrap_or(&cell.shown)]);
        }
        self.text.extend([gap, &cell.shown]);
    }

    fn note(&mut self, _: &str, text: &Cell) {
        // The last spelling has each reading.
        self.spare(text.others.last().unwrap_or(&text.shown));
    }

    fn spare(&mut self, text: &str) {
        self.end_row();
        if !text.trim().is_empty() {
            self.write(&format!("{text}\n"));
        }
    }
}

impl From<Draft> for Cell {
    fn from(draft: Draft) -> Self {
        let cell = Self::of(draft.unmarked()).or(draft.searched());
        Self {
            marked: Some(draft.shown()).filter(|it| *it != cell.shown && !it.trim().is_empty()),
            ..cell
        }
    }
}

/// The words of a page's header or footer, without Excel's codes for fonts, places and fields.
fn margin(coded: &str) -> Cell {
    use std::sync::LazyLock;
    static CODES: LazyLock<regex::Regex> = LazyLock::new(|| {
        crate::escapes::pattern(
            r#"&(?:(&)|"[^"]*"|[0-9]{1,3}|K[[:xdigit:]+-]{6}|[BEHIOSUXY]|([A-Z]))"#,
        )
    });
    let text =
        CODES.replace_all(coded, |code: &regex::Captures| match (code.get(1), code.get(2)) {
            (Some(_), _) => "&",
            (_, Some(_)) => " ",
            _ => "",
        });
    Cell::of(text.trim())
}
