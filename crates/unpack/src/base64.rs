//! A mail's attachment, as far as its lines are base 64.

use std::io::{self, BufRead};

use data_encoding::Specification;
use std::sync::LazyLock;

use crate::window::Window;

static BASE64: LazyLock<data_encoding::Encoding> = LazyLock::new(|| {
    let lenient = data_encoding::BASE64_NOPAD.specification();
    Specification { check_trailing_bits: false, ..lenient }.encoding().expect("it is base 64")
});

/// Decodes the next piece. `None` at the first byte that is neither a digit nor a space.
pub fn next_piece(window: &mut Window) -> io::Result<Option<Vec<u8>>> {
    next_piece_of(window, false)
}

/// As [`next_piece`], and takes the two digits that addresses use too.
pub fn next_url_piece(window: &mut Window) -> io::Result<Option<Vec<u8>>> {
    next_piece_of(window, true)
}

fn next_piece_of(window: &mut Window, is_for_url: bool) -> io::Result<Option<Vec<u8>>> {
    let mut digits = Vec::new();
    if window.decoded.end != window.position() {
        window.decoded.start = window.position();
    }
    while digits.len() < 16 << 10 {
        match window.peek(1).first() {
            Some(&byte) if byte.is_ascii_alphanumeric() || b"+/".contains(&byte) => {
                digits.push(byte)
            }
            Some(b'-') if is_for_url => digits.push(b'+'),
            Some(b'_') if is_for_url => digits.push(b'/'),
            Some(byte) if byte.is_ascii_whitespace() => {}
            // JSON escapes line ends, and may escape slashes.
            Some(b'\\') => match window.peek(2).get(1) {
                Some(b'r' | b'n') => window.consume(1),
                Some(b'/') => {}
                _ => break,
            },
            _ => break,
        }
        window.consume(1);
    }
    window.decoded.end = window.position();
    Ok(Some(decoded(&digits)).filter(|bytes| !bytes.is_empty()))
}

/// The bytes of any number of `digits` of the usual alphabet.
pub fn decoded(digits: &[u8]) -> Vec<u8> {
    // One digit alone holds no byte.
    let count = digits.len() - usize::from(digits.len() % 4 == 1);
    BASE64.decode(&digits[..count]).unwrap_or_default()
}
