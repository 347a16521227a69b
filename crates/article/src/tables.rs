//! Bounds the grids that a browser must lay out. A few long rows and spans can ask for billions of cells.

use crate::{CELLS_MAX, Error, Part, Tag};

/// A table so far.
#[derive(Default)]
struct Grid {
    rows: usize,
    /// The columns that the current row's own cells take.
    row: usize,
    widest: usize,
    /// The columns of the cells that reach into later rows, and so may push those aside.
    pushed: usize,
}

pub fn check(parts: &[Part]) -> Result<(), Error> {
    // Each open element, with its grid if it is a table.
    let (mut open, mut cells) = (Vec::<Option<Grid>>::new(), 0_usize);
    for part in parts {
        match part {
            Part::Start(tag, attributes) => {
                match (tag, open.iter_mut().flatten().next_back()) {
                    (Tag::Tr, Some(grid)) => (grid.rows, grid.row) = (grid.rows + 1, 0),
                    (Tag::Td | Tag::Th, Some(grid)) => grid.add(attributes.span.unwrap_or((1, 1))),
                    _ => {}
                }
                open.push((*tag == Tag::Table).then(Grid::default));
            }
            Part::Link(_) => open.push(None),
            Part::End => {
                cells = cells.saturating_add(open.pop().flatten().map_or(0, |grid| grid.cells()));
            }
            _ => {}
        }
    }
    if cells > CELLS_MAX { Err(Error::TooManyCells) } else { Ok(()) }
}

impl Grid {
    fn add(&mut self, (columns, rows): (u16, u16)) {
        let columns = usize::from(columns.max(1));
        self.row += columns;
        self.widest = self.widest.max(self.row);
        self.pushed += if rows == 1 { 0 } else { columns };
    }

    fn cells(&self) -> usize {
        self.rows.saturating_mul(self.widest + self.pushed)
    }
}
