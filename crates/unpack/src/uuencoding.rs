//! A uuencoded file, as far as its lines can be made out.

use std::{io, io::BufRead, sync::LazyLock};

use data_encoding::{Encoding, Specification};

use crate::{json, window::Window};

const LINE_BYTES_MAX: usize = 1024;
const QUOTES_BYTES_MAX: u64 = 64;

static DIGITS: LazyLock<Encoding> = LazyLock::new(|| {
    let mut rules = Specification::new();
    rules.symbols.extend(' '..='_');
    (rules.translate.from, rules.translate.to) = ("`".into(), " ".into());
    rules.encoding().expect("it has 64 digits")
});

/// How a file's lines are written.
pub struct Lines {
    /// What a reply has put before each.
    quotes: Vec<u8>,
    is_json: bool,
}

impl Lines {
    /// Passes over the line that begins a file, at which `window` stands.
    pub fn begin(window: &mut Window, is_json: bool) -> Self {
        let mark = window.position();
        window.go_to(mark.saturating_sub(QUOTES_BYTES_MAX));
        let count = (mark - window.position()) as usize;
        let before = &window.peek(count)[..count];
        let start = before.iter().rposition(|it| !b"> \t".contains(it)).map_or(0, |at| at + 1);
        let mut lines = Self { quotes: before[start..].into(), is_json };
        window.consume(count);
        lines.next_line(window);
        // The end of a tag looks like a quote, and so does the count of a short line.
        if !window.peek(lines.quotes.len()).starts_with(&lines.quotes) {
            lines.quotes.clear();
        }
        lines
    }

    /// Decodes the next line. `None` at the first that holds no bytes, or is none of the file's.
    pub fn next_piece(&self, window: &mut Window) -> io::Result<Option<Vec<u8>>> {
        let line = self.next_line(window);
        let line = line.strip_prefix(&self.quotes[..]).unwrap_or(&line);
        let Some((&count @ b'!'..=b'_', digits)) = line.split_first() else { return Ok(None) };
        let (count, mut digits) = (usize::from(count - b' '), digits.to_vec());
        // A line may have lost its last spaces, or have a digit more to check it by.
        digits.resize(count.div_ceil(3) * 4, b' ');
        Ok(DIGITS.decode(&digits).ok().map(|bytes| bytes[..count].into()))
    }

    /// Passes over a line and the line ends after it, and gives the line.
    fn next_line(&self, window: &mut Window) -> Vec<u8> {
        let written = line_at(window);
        let written = if self.is_json { json::first_line(written) } else { written };
        let line = if self.is_json { json::unescaped(written) } else { written.into() };
        let line_bytes = written.len();
        window.consume(line_bytes);
        loop {
            match window.peek(2) {
                [b'\r' | b'\n', ..] if !self.is_json => window.consume(1),
                [b'\\', b'r' | b'n', ..] if self.is_json => window.consume(2),
                _ => return line,
            }
        }
    }
}

/// Without its end.
pub fn line_at<'a>(window: &'a mut Window) -> &'a [u8] {
    let ahead = window.peek(LINE_BYTES_MAX);
    let ahead = &ahead[..ahead.len().min(LINE_BYTES_MAX)];
    &ahead[..memchr::memchr2(b'\r', b'\n', ahead).unwrap_or(ahead.len())]
}
