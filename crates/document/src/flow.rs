//! Running text, as HTML and office files give it: words, the gaps between them, and tables.
//!
//! A table that is shown lies between [`TABLE`] and [`TABLE_END`], and the page draws it. There a
//! tab ends each cell, a line break ends each row, and U+2028 ends a line within a cell.

use crate::{links::Link, office::draft::Look, wrapping::runs_on};

const TABLE: char = '\u{1c}';
const TABLE_END: char = '\u{1d}';
/// A cell starts with one for each of the empty cells after it that it also covers.
const WIDER: char = '\u{1f}';
/// Stands in each place that a cell of an earlier row covers.
const MERGED: &str = "⟦merged with the cell above⟧";
const JOINED: &str = "⟦merged with the cell before⟧";
/// No cell covers a column beyond these, other than its own.
const COLUMNS_MAX: usize = 256;

/// What goes before the next word. The widest counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    #[default]
    None,
    Space,
    /// A line break in the source.
    Wrap,
    /// A tag that sets words apart.
    Apart,
    Tab,
    Line,
}

/// A step through a table.
#[derive(Clone, Copy)]
pub enum Step {
    Table,
    /// A group of rows starts or ends. No cell reaches out of one.
    Group,
    Row,
    Cell {
        columns: usize,
        rows: usize,
    },
    /// The cell that has just begun is a part of the one above it.
    Merged,
    /// It is a part of the one before it, which could not know that.
    Joined,
    End,
}

#[derive(Default)]
pub struct Flow {
    text: String,
    last: Option<char>,
    gap: Gap,
    /// Text that is only searched has no marks.
    pub is_shown: bool,
    tables: Vec<Grid>,
    /// How many of them have a cell yet.
    begun: usize,
    link: Option<Link>,
}

#[derive(Default)]
struct Grid {
    /// From 1.
    row: usize,
    is_in_row: bool,
    column: usize,
    next_column: usize,
    /// For each column, the first row that no cell above covers.
    free_from: Vec<usize>,
}

impl Grid {
    /// Ends the cells before `column`, and marks each place up to it that a cell above covers.
    fn move_to(&mut self, column: usize, text: &mut String) {
        for at in self.column..=column {
            text.extend((at > self.column).then_some('\t'));
            if at >= self.next_column && self.free_from.get(at).is_some_and(|it| *it > self.row) {
                *text += MERGED;
            }
        }
    }
}

impl Flow {
    pub fn new(is_shown: bool) -> Self {
        Self { is_shown, ..Self::default() }
    }

    /// The text since the last call.
    pub fn take(&mut self) -> String {
        std::mem::take(&mut self.text)
    }

    pub fn finish(mut self) -> String {
        self.end_link();
        self.text.extend(std::iter::repeat_n(TABLE_END, self.begun));
        self.text
    }

    pub fn gap(&mut self, gap: Gap) {
        self.gap = self.gap.max(gap);
    }

    /// Ends a remark such as `[deleted: `, before any gap.
    pub fn close_remark(&mut self) {
        self.text.push(']');
    }

    /// What is written from here on leads to `address`.
    pub fn begin_link(&mut self, address: &str) {
        if self.is_shown {
            self.end_link();
            self.link = Link::to(address);
        }
    }

    /// Its mark follows its last word, before any gap.
    pub fn end_link(&mut self) {
        if let Some(mark) = self.link.take().and_then(|it| it.mark()) {
            let gap = std::mem::replace(&mut self.gap, Gap::Space);
            self.write(&mark);
            self.gap = gap;
        }
    }

    pub fn write(&mut self, words: &str) {
        self.write_as(words, Look::default());
    }

    /// Text that is only searched gets the tags of its `look`, for snippets.
    pub fn write_as(&mut self, words: &str, look: Look) {
        if words.is_empty() {
            return;
        }
        let gap = match (std::mem::take(&mut self.gap), self.last) {
            (Gap::None, _) | (_, None) => "",
            (Gap::Wrap, Some(last)) if runs_on(last) && words.starts_with(runs_on) => {
                // Korean has spaces, and HTML's lines break at them.
                if ('가'..='힣').contains(&last) { " " } else { "" }
            }
            (Gap::Space | Gap::Wrap | Gap::Apart, Some(last)) => {
                if last == ' ' || words.starts_with(' ') { "" } else { " " }
            }
            (Gap::Tab, _) => "\t",
            (Gap::Line, _) => "\n",
        };
        self.last = words.chars().next_back();
        if !self.is_shown {
            self.text += gap;
            return look.tag(words, &mut self.text);
        }
        if let Some(link) = &mut self.link {
            link.add_words(gap);
            link.add_words(words);
        }
        self.text.extend(gap.chars().chain(words.chars()).map(|it| match it {
            TABLE | TABLE_END | WIDER => ' ',
            '\t' if self.begun > 0 => ' ',
            '\n' | '\r' if self.begun > 0 => '\u{2028}',
            other => other,
        }));
    }

    pub fn step(&mut self, step: Step) {
        if matches!(step, Step::Group | Step::Row | Step::End) {
            self.end_row();
        }
        match (step, self.tables.last_mut()) {
            (Step::Merged | Step::Joined, Some(_)) => {
                self.write(if matches!(step, Step::Merged) { MERGED } else { JOINED });
                return self.gap(Gap::Space);
            }
            (Step::Table, _) if self.is_shown => self.tables.push(Grid::default()),
            (Step::Group, Some(grid)) => (grid.is_in_row, grid.free_from) = (false, Vec::new()),
            (Step::Row, Some(grid)) => grid.is_in_row = false,
            (Step::Cell { columns, rows }, Some(_)) => return self.cell(columns, rows),
            (Step::Cell { .. }, None) => return self.gap(Gap::Tab),
            (Step::End, Some(grid)) => {
                if grid.row > 0 {
                    self.text.push(TABLE_END);
                    (self.begun, self.last) = (self.begun - 1, Some(TABLE_END));
                }
                self.tables.pop();
            }
            _ => {}
        }
        self.gap(Gap::Line);
    }

    /// Marks the places after a row's last cell that cells above cover.
    fn end_row(&mut self) {
        let Some(grid) = self.tables.last_mut().filter(|it| it.is_in_row) else { return };
        let last = grid.free_from.iter().rposition(|it| *it > grid.row);
        if let Some(last) = last.filter(|it| *it >= grid.next_column) {
            grid.move_to(last, &mut self.text);
        }
    }

    fn cell(&mut self, columns: usize, rows: usize) {
        let Some(grid) = self.tables.last_mut() else { return };
        if !std::mem::replace(&mut grid.is_in_row, true) {
            if grid.row > 0 || self.begun == 0 && self.last.is_some() {
                self.text.push('\n');
            }
            if grid.row == 0 {
                self.text.push(TABLE);
                self.begun += 1;
            }
            (grid.row, grid.column, grid.next_column) = (grid.row + 1, 0, 0);
        }
        let covered = grid.free_from.iter().skip(grid.next_column).take_while(|it| **it > grid.row);
        let column = grid.next_column + covered.count();
        let end = column.saturating_add(columns).min(COLUMNS_MAX).max(column + 1);
        grid.move_to(column, &mut self.text);
        self.text.extend(std::iter::repeat_n(WIDER, end - column - 1));
        if rows > 1 && end <= COLUMNS_MAX {
            grid.free_from.resize(grid.free_from.len().max(end), 0);
            grid.free_from[column..end].fill(grid.row.saturating_add(rows));
        }
        (grid.column, grid.next_column, self.gap, self.last) = (column, end, Gap::None, None);
    }
}
