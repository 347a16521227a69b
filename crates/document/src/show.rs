//! From a file to what a reader is shown of it.

use std::ops::Range;

use crate::{
    Attachment, Document, Error, Kind, Result, SHOWN_ATTACHMENTS_MAX, SHOWN_BYTES_MAX,
    SHOWN_CELLS_MAX, Shown, Table, decode,
    escapes::has_encoded_part,
    links::Link,
    mail::{Mail, messages},
    markup,
    office::{self, draft::NOT_SHOWN},
    sheets::{self, Area, Cell, Hidden, HiddenCells, Sink},
    tables,
};

const SHEET_NAME_CHARS_MAX: usize = 200;
/// A mark that needs more empty cells before it than this goes under its sheet instead.
const CELLS_BEFORE_MARK_MAX: usize = 1000;

pub fn show(name: &str, bytes: &[u8]) -> Result<Shown> {
    let mut room = Room { bytes: SHOWN_BYTES_MAX, cells: SHOWN_CELLS_MAX, is_cut: false };
    let document = match Kind::of_file(name, bytes)? {
        kind @ (Kind::Text | Kind::Html | Kind::Csv) => {
            let (text, is_garbled) = decode(bytes);
            room.is_cut = is_garbled || has_encoded_part(&text);
            match kind {
                Kind::Csv => Document::Tables(vec![room.table(tables::csv_rows(name, &text))]),
                Kind::Html => Document::Text(room.text(&markup::shown_text_of(&text))),
                _ => Document::Text(room.text(&text)),
            }
        }
        Kind::Mail => {
            let mail = Mail::parse(bytes)?;
            room.is_cut = mail.coverage.is_partial();
            let headers = mail.headers.iter().map(|(name, value)| (name.clone(), room.text(value)));
            let attachments =
                mail.attachments.iter().map(|it| Ok((it.name.listed.clone(), it.size())));
            Document::Mail {
                headers: headers.collect(),
                body: room.text(&mail.body()),
                attachments: room.attachments(attachments)?,
            }
        }
        Kind::Mailbox => {
            let sizes = messages(bytes).map(|it| it.map(|(name, bytes)| (name, bytes.len())));
            let attachments = room.attachments(sizes)?;
            Document::Mail { headers: Vec::new(), body: String::new(), attachments }
        }
        Kind::Word => {
            let (draft, coverage) = office::read(bytes, 0)?;
            let text = draft.shown();
            room.is_cut = coverage.is_partial() || text.contains(NOT_SHOWN);
            Document::Text(room.text(&text))
        }
        Kind::Sheets => {
            let mut book =
                Book { tables: Vec::new(), hidden: HiddenCells::default(), room: &mut room };
            let (coverage, tables) = (sheets::read(bytes, 0, &mut book)?, book.tables);
            room.is_cut |= coverage.is_partial();
            Document::Tables(tables)
        }
        // It is drawn, page by page.
        Kind::Pdf => return Err(Error::UnknownKind),
    };
    Ok(Shown { document, is_cut: room.is_cut })
}

struct Book<'a> {
    tables: Vec<Table>,
    /// Of the last table.
    hidden: HiddenCells,
    room: &'a mut Room,
}

impl Table {
    /// How many empty rows and cells must be added before this place.
    fn gap_before(&self, row: usize, column: usize) -> usize {
        let width = self.rows.get(row).map_or(0, Vec::len);
        row.saturating_sub(self.rows.len()).saturating_add(column.saturating_sub(width))
    }

    fn text_at(&self, row: usize, column: usize) -> &str {
        self.rows.get(row).and_then(|it| it.get(column)).map_or("", String::as_str)
    }

    /// The table grows to hold it.
    fn cell_at(&mut self, row: usize, column: usize) -> &mut String {
        self.rows.resize(self.rows.len().max(row + 1), Vec::new());
        let cells = &mut self.rows[row];
        cells.resize(cells.len().max(column + 1), String::new());
        &mut cells[column]
    }
}

impl Sink for Book<'_> {
    fn sheet(&mut self, name: &str, is_hidden: bool) {
        let name = name.chars().take(SHEET_NAME_CHARS_MAX).collect();
        self.tables.push(Table { name, is_hidden, ..Table::default() });
        self.hidden = HiddenCells::default();
    }

    fn hide(&mut self, hidden: Hidden) {
        self.hidden.add(hidden);
    }

    fn mark(&mut self, row: usize, column: usize, mark: &str) {
        let Some(table) = self.tables.last_mut().filter(|_| !mark.is_empty()) else { return };
        let empty = table.gap_before(row, column);
        if empty > CELLS_BEFORE_MARK_MAX {
            return self.note(&format!("At {}", sheets::cell_name(row, column)), &Cell::of(mark));
        }
        self.room.is_cut |= mark.contains(NOT_SHOWN);
        if self.room.take(empty + 1, mark.len()) {
            let text = table.cell_at(row, column);
            text.extend([if text.is_empty() { "" } else { " " }, mark]);
        }
    }

    fn link(&mut self, [top, bottom, left, right]: Area, address: &str) {
        let Some(table) = self.tables.last_mut() else { return };
        for row in table.rows.iter_mut().take(bottom.saturating_add(1)).skip(top) {
            for text in row.iter_mut().take(right.saturating_add(1)).skip(left) {
                let Some(mut link) = Link::to(address) else { return };
                link.add_words(text);
                let Some(mark) = link.mark() else { continue };
                if !self.room.take(1, mark.len()) {
                    return;
                }
                text.extend([" ", &mark]);
            }
        }
    }

    /// No row or column is added for a mark, since it would hold nothing else.
    fn merge(&mut self, areas: &[Area]) {
        let Some(table) = self.tables.last_mut() else { return };
        let (height, width) =
            (table.rows.len(), table.rows.iter().map(Vec::len).max().unwrap_or(0));
        for &[top, bottom, left, right] in areas {
            if table.text_at(top, left).is_empty() {
                continue;
            }
            let mark = format!("⟦merged with: {}⟧", sheets::cell_name(top, left));
            let columns = left..=right.min(width - 1);
            let rows = top..=bottom.min(height - 1);
            for (row, column) in
                rows.flat_map(|row| columns.clone().map(move |it| (row, it))).skip(1)
            {
                if !self.room.take(table.gap_before(row, column) + 1, mark.len()) {
                    return;
                }
                // The file may have a value here, which the merged cell lies over.
                let text = table.cell_at(row, column);
                *text =
                    if text.is_empty() { mark.clone() } else { format!("{mark} [hidden: {text}]") };
            }
        }
    }

    fn cells(&mut self, rows: Range<usize>, columns: Range<usize>, cell: &Cell) {
        let Some(table) = self.tables.last_mut().filter(|_| !columns.is_empty()) else { return };
        let bytes: usize = cell.others.iter().chain([cell.preview()]).map(String::len).sum();
        for (row, column) in rows.flat_map(|row| columns.clone().map(move |column| (row, column))) {
            let mark = self.hidden.mark(row, column);
            let empty = table.gap_before(row, column);
            if !self.room.take(empty.saturating_add(1), mark.len() + bytes) {
                return;
            }
            *table.cell_at(row, column) = [mark, cell.preview()].concat();
            if !cell.others.is_empty() {
                table.spellings.push((row, column, cell.others.clone()));
            }
        }
    }

    fn note(&mut self, label: &str, text: &Cell) {
        self.room.is_cut |= text.preview().contains(NOT_SHOWN);
        if let Some(table) = self.tables.last_mut()
            && !text.preview().trim().is_empty()
            && self.room.take(1, text.preview().len())
        {
            table.notes.push((label.into(), text.preview().clone()));
        }
    }

    fn spare(&mut self, _: &str) {}
}

/// How much more may be shown.
struct Room {
    bytes: usize,
    cells: usize,
    is_cut: bool,
}

impl Room {
    fn text(&mut self, text: &str) -> String {
        let kept = &text[..text.floor_char_boundary(self.bytes)];
        self.bytes = self.bytes.saturating_sub(text.len());
        self.is_cut |= kept.len() < text.len();
        kept.into()
    }

    /// Takes room for all of this, or for nothing from here on.
    fn take(&mut self, cells: usize, bytes: usize) -> bool {
        let left = self.cells.checked_sub(cells).zip(self.bytes.checked_sub(bytes));
        (self.cells, self.bytes) = left.unwrap_or_default();
        self.is_cut |= left.is_none();
        left.is_some()
    }

    fn table(&mut self, rows: impl Iterator<Item = Vec<String>>) -> Table {
        let rows =
            rows.take_while(|row| self.take(row.len().max(1), row.iter().map(String::len).sum()));
        Table { rows: rows.collect(), ..Table::default() }
    }

    fn attachments(
        &mut self,
        mut all: impl Iterator<Item = Result<(String, usize)>>,
    ) -> Result<Vec<Attachment>> {
        let listed = all.by_ref().take(SHOWN_ATTACHMENTS_MAX);
        let listed = listed.map(|it| it.map(|(name, size)| Attachment { name, size: size as u64 }));
        let listed = listed.collect();
        self.is_cut |= all.next().is_some();
        listed
    }
}
