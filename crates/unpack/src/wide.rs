//! Text in UTF-16, as Windows saves it. Marks and base 64 show only once it is UTF-8.

use std::io::{self, BufRead};

use crate::{
    parts::{Pieces, Visit, pass},
    window::Window,
};

const PIECE_BYTES: usize = 16 << 10;

/// How the units are read of a text that has this start, if that is a byte order mark.
pub fn byte_order(start: &[u8]) -> Option<fn([u8; 2]) -> u16> {
    match start {
        [0xff, 0xfe, ..] => Some(u16::from_le_bytes),
        [0xfe, 0xff, ..] => Some(u16::from_be_bytes),
        _ => None,
    }
}

/// Visits the text at the start of a stream, as far as it is valid, and then goes back.
pub fn open(window: &mut Window, visit: Visit) {
    let Some(order) = byte_order(window.peek(2)) else { return };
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
