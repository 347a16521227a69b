//! Text in UTF-16, as Windows saves it. Marks and base 64 show only once it is UTF-8.

use std::io::{self, BufRead};

use crate::{
    parts::{Pieces, Visit, pass},
    window::Window,
};

const PIECE_BYTES: usize = 16 << 10;
/// A text with no byte order mark is known by so many characters of ASCII in a row, this near its start.
const ASCII_RUN: usize = 16;
const START_BYTES: usize = 4 << 10;

/// How the units are read of a text that has this start, if it is in UTF-16.
pub fn byte_order(start: &[u8]) -> Option<fn([u8; 2]) -> u16> {
    match start {
        [0xff, 0xfe, ..] => Some(u16::from_le_bytes),
        [0xfe, 0xff, ..] => Some(u16::from_be_bytes),
        _ => [u16::from_le_bytes, u16::from_be_bytes].into_iter().find(|order| {
            let (units, _) = start[..start.len().min(START_BYTES)].as_chunks();
            let is_other = |unit: &[u8; 2]| !matches!(order(*unit), 0x09..=0x0d | 0x20..=0x7e);
            units.split(is_other).any(|run| run.len() >= ASCII_RUN)
        }),
    }
}

/// Visits the text at the start of a stream, as far as it is valid, and then goes back.
pub fn open(window: &mut Window, visit: Visit) {
    let Some(order) = byte_order(window.peek(START_BYTES)) else { return };
    let next_piece = || -> io::Result<_> {
        let ahead = window.peek(PIECE_BYTES);
        let units = ahead[..ahead.len().min(PIECE_BYTES)].as_chunks().0.iter().map(|it| order(*it));
        // A pair of units that the piece cuts is read with the next piece.
        let text = String::from_iter(char::decode_utf16(units).map_while(Result::ok));
        window.consume(2 * text.encode_utf16().count());
        Ok(Some(text.into_bytes()).filter(|it| !it.is_empty()))
    };
    let _ = pass(Pieces::new(next_piece), visit);
    window.go_to(0);
}
