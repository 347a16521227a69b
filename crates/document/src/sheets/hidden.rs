//! The rows and columns that a sheet hides. A preview shows them, since a sum may leave them out.

use std::{collections::BTreeMap, ops::Range};

/// They count from 0.
#[derive(Clone)]
pub enum Hidden {
    Rows(Range<usize>),
    Columns(Range<usize>),
}

impl Hidden {
    pub fn row(row: usize) -> Self {
        Self::Rows(row..row.saturating_add(1))
    }

    pub fn columns(first: usize, last: usize) -> Self {
        Self::Columns(first..last.saturating_add(1))
    }
}

/// All that one sheet hides. Each span's end is kept under its start.
#[derive(Default)]
pub struct HiddenCells {
    rows: BTreeMap<usize, usize>,
    columns: BTreeMap<usize, usize>,
}

impl HiddenCells {
    pub fn add(&mut self, hidden: Hidden) {
        match hidden {
            Hidden::Rows(span) => self.rows.insert(span.start, span.end),
            Hidden::Columns(span) => self.columns.insert(span.start, span.end),
        };
    }

    /// What goes before the text of this cell.
    pub fn mark(&self, row: usize, column: usize) -> &'static str {
        let holds = |spans: &BTreeMap<usize, usize>, at: usize| {
            spans.range(..=at).next_back().is_some_and(|(_, end)| at < *end)
        };
        if holds(&self.rows, row) {
            "⟦hidden row⟧ "
        } else if holds(&self.columns, column) {
            "⟦hidden column⟧ "
        } else {
            ""
        }
    }
}
