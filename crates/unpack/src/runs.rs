//! A run of base 64 in any text: where one starts, which digits belong to it, and where it ends.

use std::{io::BufRead, sync::LazyLock};

use regex::bytes::Regex;

use crate::{parts::pattern, window::Window};

/// A word is the digits between two gaps, usually a line. Few words of prose are this long.
pub const LONG_WORD_DIGITS: usize = 24;
/// The shortest secret, a home's bare one, has so many.
pub const RUN_DIGITS_MIN: usize = 43;
/// A program that wraps its lines makes none this long, so such a word ends its run.
const UNWRAPPED_DIGITS: usize = 4096;
/// After so many lines of one width, a shorter one is the last.
const EVEN_LINES: usize = 3;
const GAP_BYTES_MAX: usize = 512;
const ESCAPE_BYTES_MAX: usize = 12;

/// What may stand between two lines of one file.
static GAP: LazyLock<Regex> = LazyLock::new(|| {
    let kinds = [
        // Marks of a quotation or a comment that are digits themselves.
        r"\n[ \t>]*(?://|--|[+-]|[A-Z]{1,3}>) ",
        r"[ \t\r\n>|#*!]|\xc2\xa0",
        // JSON, and strings in a program.
        r"\\+(?:[rnt]|u00(?i:0a|0d|3e)|\r?\n)",
        r#"["'][ \t]*[,+]?[ \t]*\r?\n[ \t]*["']"#,
        // Quoted-printable, and web addresses.
        r"=\r?\n|[=%](?i:09|0a|0d|20|3e)",
        // HTML. A tag with a comma may hold a file of its own.
        r"&(?i:gt|nbsp|#1[03]|#x0?[ad]);|<[^<>,]{1,80}>",
    ];
    pattern(&format!(r"\A(?:{})+", kinds.join("|")))
});
/// How JSON, web addresses and HTML may write the two digits that are signs.
static PLUS: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A(?i:\\+u002b|%2b|&#43;|&#x2b;)"));
static SLASH: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A(?i:\\+/|\\+u002f|%2f|&#47;|&#x2f;)"));

/// Takes both alphabets: the usual one, and the one for web addresses.
pub fn is_digit(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/' | b'-' | b'_')
}

/// Where the first long word starts that has letters of both cases, as hex and rules do not.
pub fn find_long_word(bytes: &[u8]) -> Option<usize> {
    let mut start = 0;
    loop {
        let shortest = bytes.get(start..start + LONG_WORD_DIGITS)?;
        if let Some(other) = shortest.iter().rposition(|it| !is_digit(it)) {
            start += other + 1;
            continue;
        }
        let (mut has_upper, mut has_lower, mut end) = (false, false, start);
        for digit in bytes[start..].iter().take_while(|it| is_digit(it)) {
            has_upper |= digit.is_ascii_uppercase();
            has_lower |= digit.is_ascii_lowercase();
            if has_upper && has_lower {
                return Some(start);
            }
            end += 1;
        }
        start = end;
    }
}

/// Reads one run from a window.
#[derive(Default)]
pub struct Run {
    /// Those that were read and not yet taken away, in the usual alphabet.
    pub digits: Vec<u8>,
    pub has_ended: bool,
    /// The digits so far of the word that is being read.
    width: usize,
    last_width: usize,
    /// How many words in a row have had `last_width`.
    even_lines: usize,
}

impl Run {
    /// Passes over the text before the word in which `position` lies, and reads its first digits.
    ///
    /// The run starts with the word before that, which may be a short first line. It also gives
    /// the length of that word.
    pub fn around(window: &mut Window, position: u64) -> (Self, usize) {
        let mut run = Self::default();
        loop {
            let earlier = run.digits.len();
            run.width = 0;
            run.read_word(window, earlier + GAP_BYTES_MAX);
            if window.position() > position || window.peek(1).is_empty() {
                return (run, earlier);
            }
            run.digits.drain(..earlier);
            if !pass_gap(window, position) {
                run.digits.clear();
                window.consume(usize::from(window.position() < position));
            }
        }
    }

    /// Reads on until it holds `count` digits, or has ended.
    pub fn fill(&mut self, window: &mut Window, count: usize) {
        while !self.has_ended {
            self.read_word(window, count);
            if self.digits.len() >= count {
                return;
            }
            self.has_ended = self.is_last_word() || !pass_gap(window, u64::MAX);
            self.even_lines = if self.width == self.last_width { self.even_lines + 1 } else { 1 };
            self.last_width = std::mem::take(&mut self.width);
        }
    }

    fn is_last_word(&self) -> bool {
        // A reply may wrap the lines again, which leaves every second one short.
        let is_prose = self.width.max(self.last_width) < LONG_WORD_DIGITS;
        let is_last_line = self.even_lines >= EVEN_LINES && self.width < self.last_width;
        is_prose || is_last_line || self.width > UNWRAPPED_DIGITS
    }

    fn read_word(&mut self, window: &mut Window, count: usize) {
        while self.digits.len() < count {
            let ahead = window.peek(ESCAPE_BYTES_MAX);
            let room = count - self.digits.len();
            let plain = ahead.iter().take(room).take_while(|it| is_digit(it)).count();
            if plain > 0 {
                self.digits.extend(ahead[..plain].iter().map(|digit| match digit {
                    b'-' => b'+',
                    b'_' => b'/',
                    usual => *usual,
                }));
                self.width += plain;
                window.consume(plain);
                continue;
            }
            let Some((digit, length)) = escaped_digit(ahead) else { return };
            self.digits.push(digit);
            self.width += 1;
            window.consume(length);
        }
    }
}

/// The digit that an escape at the start of `ahead` stands for, and the escape's length.
fn escaped_digit(ahead: &[u8]) -> Option<(u8, usize)> {
    if !matches!(ahead, [b'\\' | b'%' | b'&', ..]) {
        return None;
    }
    let ahead = &ahead[..ahead.len().min(ESCAPE_BYTES_MAX)];
    let plus = PLUS.find(ahead).map(|it| (b'+', it.end()));
    plus.or_else(|| SLASH.find(ahead).map(|it| (b'/', it.end())))
}

/// Passes over a gap, unless there is none or it goes beyond `limit`, as a tag around a run does.
fn pass_gap(window: &mut Window, limit: u64) -> bool {
    let position = window.position();
    let ahead = window.peek(GAP_BYTES_MAX);
    let Some(gap) = GAP.find(&ahead[..ahead.len().min(GAP_BYTES_MAX)]) else { return false };
    let length = gap.end();
    // The escape of a line's end ends in a digit, so it may be counted to the word after it.
    let fits = position + length as u64 <= limit.saturating_add(ESCAPE_BYTES_MAX as u64);
    if fits {
        window.consume(length);
    }
    fits
}
