//! The cells of an `.xls`. They are named by their place, since their strings are kept elsewhere.

use super::Paint;
use crate::{
    Kind::CoveredText,
    input::{Input, Result},
    scan::Scan,
};

const FONT: u64 = 0x31;
const FORMAT: u64 = 0xe0;
const PALETTE: u64 = 0x92;
const SHEET_START: u64 = 0x809;
/// Formula, Number, Label, BoolErr, RK and LabelSst.
const CELLS: [u64; 6] = [0x06, 0x203, 0x204, 0x205, 0x27e, 0xfd];
const ROW_OF_NUMBERS: u64 = 0xbd;
/// No font has this number, so those after it are stored one place earlier.
const SKIPPED_FONT: usize = 4;
const SOLID: u64 = 1;

/// Colours are kept as numbers, since the palette follows the fonts and formats.
#[derive(Default)]
pub struct Cells {
    inks: Vec<usize>,
    /// For each format, its ink, and its fill if that is solid.
    formats: Vec<Option<(usize, Option<usize>)>>,
    palette: Vec<Paint>,
    /// How many parts have begun. The first is the workbook's own.
    parts: usize,
}

impl Cells {
    /// Takes each record in turn.
    pub fn record(&mut self, kind: u64, mut body: Input, scan: &mut Scan) -> Result {
        match kind {
            SHEET_START => self.parts += 1,
            FONT => self.inks.push(body.after(4)?.le(2)? as usize),
            FORMAT => {
                let font = body.after(0)?.le(2)? as usize;
                let ink = self.inks.get(if font > SKIPPED_FONT { font - 1 } else { font });
                let is_solid = body.after(14)?.le(4)? >> 26 == SOLID;
                let fill = body.after(18)?.le(2)? as usize & 0x7f;
                self.formats.push(ink.map(|ink| (*ink, is_solid.then_some(fill))));
            }
            PALETTE => {
                self.palette.clear();
                for _ in 0..body.le(2)? {
                    let [red, green, blue, _] = body.array()?;
                    self.palette.push(Paint::Plain([red, green, blue]));
                }
            }
            ROW_OF_NUMBERS => {
                let row = body.le(2)?;
                let mut column = body.le(2)?;
                while let Ok(mut cell) = body.split(6) {
                    self.cell(row, column, cell.le(2)?, scan);
                    column += 1;
                }
            }
            _ if CELLS.contains(&kind) => self.cell(body.le(2)?, body.le(2)?, body.le(2)?, scan),
            _ => {}
        }
        Ok(())
    }

    fn cell(&self, row: u64, column: u64, format: u64, scan: &mut Scan) {
        let Some(Some((ink, fill))) = self.formats.get(format as usize) else { return };
        let ink = self.paint(*ink);
        if fill.is_none() && ink.is_like(Paint::WHITE) {
            super::doubt_white_text(scan);
        }
        if fill.is_some_and(|fill| ink.is_like(self.paint(fill))) {
            let sheet = self.parts.saturating_sub(1);
            let place =
                format!("the cell in row {}, column {} of sheet {sheet}", row + 1, column + 1);
            scan.add(CoveredText, &place);
        }
    }

    fn paint(&self, index: usize) -> Paint {
        Paint::of_excel_palette(index, &self.palette)
    }
}
