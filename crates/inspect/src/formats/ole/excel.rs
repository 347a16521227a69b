//! Excel 97 to 2003: a list of records, of which long ones continue in the next.

use super::drawing;
use crate::{
    Kind::*,
    Reason::{Encrypted, TooLarge, UnknownFormat},
    blacked::xls::Cells,
    boxes::office_art,
    input::{Input, Result},
    metadata::{text, wide_text},
    scan::Scan,
    sweep,
};

const CONTINUE: u64 = 0x3c;
const DRAWING_GROUP: u64 = 0xeb;
const SHEET_DRAWING: u64 = 0xec;
const DRAWINGS_BYTES_MAX: usize = 24 << 20;

/// Checks a workbook's stream.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    let whole = input;
    if !input.starts_with(b"\x09\x08") || !input.after(4)?.starts_with(b"\x00\x06") {
        sweep::bytes(whole, scan)?;
        return Err(UnknownFormat);
    }
    // Pictures are cut across records. The rest is swept in runs, between them.
    let (mut drawings, mut in_drawings, mut unswept) = (Vec::new(), false, input);
    let mut cells = Cells::default();
    while input.len() >= 4 && !input.starts_with(&[0; 4]) {
        let before = input;
        let (kind, body) = (input.le(2)?, input.counted(2)?);
        in_drawings = kind == DRAWING_GROUP || (in_drawings && kind == CONTINUE);
        if kind == 0x2f {
            return Err(Encrypted);
        } else if in_drawings {
            sweep::bytes(unswept.up_to(unswept.len() - before.len()), scan)?;
            unswept = input;
            drawings.extend(&*body.bytes()?);
            if drawings.len() > DRAWINGS_BYTES_MAX {
                return Err(TooLarge);
            }
        } else if let Err(reason) = record(kind, body, scan).and(cells.record(kind, body, scan)) {
            scan.unread("", reason);
        }
    }
    sweep::bytes(unswept.up_to(unswept.len() - input.len()), scan)?;
    scan.unknown("data after the end", input);
    scan.unpack(&drawings[..], drawing::scan)
}

fn record(kind: u64, body: Input, scan: &mut Scan) -> Result {
    match kind {
        // WriteAccess. Some writers leave out the length, so all of it is shown then.
        0x5c => scan.add(Editor, &string(body).or_else(|_| text(body))?),
        // FileSharing, Note and UserBView.
        0x5b if body.len() > 6 => scan.add(Editor, &string(body.after(4)?)?),
        0x1c => scan.add(Commenter, &string(body.after(8)?)?),
        0x1a9 => scan.add(Editor, &string(body.after(50)?)?),
        SHEET_DRAWING => office_art::scan_cells(body, scan)?,
        // Pls: the printer's name, then its driver's private data.
        0x4d => {
            let printer = wide_text(body.after(2)?.up_to(64))?;
            if body.starts_with(&[0, 0]) {
                scan.add(Computer, printer.split('\0').next().unwrap_or_default());
            }
            scan.unread("printer settings", UnknownFormat);
        }
        // Scenario, which names its author, and a routing slip.
        0xaf | 0xb8 | 0xb9 => scan.unread("scenario or routing slip", UnknownFormat),
        _ => {}
    }
    Ok(())
}

/// A count of characters, a flag for their width, then the characters.
fn string(mut input: Input) -> Result<String> {
    let (chars, is_wide) = (input.le(2)?, input.le(1)? & 1 != 0);
    if is_wide { wide_text(input.split(chars * 2)?) } else { text(input.split(chars)?) }
}
