//! A uuencoded file, as far as its lines can be made out.

use std::{io, io::BufRead, sync::LazyLock};

use data_encoding::{Encoding, Specification};

use crate::window::Window;

const LINE_BYTES_MAX: usize = 1024;

static DIGITS: LazyLock<Encoding> = LazyLock::new(|| {
    let mut rules = Specification::new();
    rules.symbols.extend(' '..='_');
    (rules.translate.from, rules.translate.to) = ("`".into(), " ".into());
    rules.encoding().expect("it has 64 digits")
});

/// Decodes the next line. `None` at the first that holds no bytes, or is none of the file's.
pub fn next_piece(window: &mut Window) -> io::Result<Option<Vec<u8>>> {
    while matches!(window.peek(1), [b'\r' | b'\n', ..]) {
        window.consume(1);
    }
    let line = line_at(window);
    let Some((&count @ b'!'..=b'_', digits)) = line.split_first() else { return Ok(None) };
    let (count, mut digits, line_bytes) = (usize::from(count - b' '), digits.to_vec(), line.len());
    window.consume(line_bytes);
    // A line may have lost its last spaces, or have a digit more to check it by.
    digits.resize(count.div_ceil(3) * 4, b' ');
    Ok(DIGITS.decode(&digits).ok().map(|bytes| bytes[..count].into()))
}

/// Without its end.
pub fn line_at<'a>(window: &'a mut Window) -> &'a [u8] {
    let ahead = window.peek(LINE_BYTES_MAX);
    let ahead = &ahead[..ahead.len().min(LINE_BYTES_MAX)];
    &ahead[..memchr::memchr2(b'\r', b'\n', ahead).unwrap_or(ahead.len())]
}
