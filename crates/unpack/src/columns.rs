//! Base 64 that stands in a column: in short lines, or with other text on each line, as in a log.
//!
//! A program wraps all lines but the last to one width. So lines in a row that have a word of one
//! length are joined, and the result is searched like any other text.

use std::io::{self, Read};

use crate::runs::{LONG_WORD_DIGITS, RUN_DIGITS_MIN, is_digit};

const WIDTH_MIN: usize = 4;
/// Of a longer line only the start is looked at.
const LINE_BYTES_MAX: usize = 4096;
/// How much is kept of one stream. Most of it is ids that only look like base 64.
const JOINED_BYTES_MAX: usize = 16 << 20;

/// Passes a stream on, and joins its columns.
pub struct Columns<R> {
    stream: R,
    line: Vec<u8>,
    /// The words so far of the column at hand, their width, and whether other text is beside them.
    column: Vec<u8>,
    width: usize,
    has_other_text: bool,
    joined: Vec<u8>,
}

/// Whether `bytes` have a column.
pub fn has_column(bytes: &[u8]) -> bool {
    let mut columns = Columns::new(());
    columns.push(bytes);
    !columns.finish().is_empty()
}

impl<R> Columns<R> {
    pub fn new(stream: R) -> Self {
        let [line, column, joined] = Default::default();
        Self { stream, line, column, width: 0, has_other_text: false, joined }
    }

    /// A line for each column.
    pub fn finish(mut self) -> Vec<u8> {
        self.end_line();
        self.end_column();
        self.joined
    }

    fn push(&mut self, mut bytes: &[u8]) {
        loop {
            let end = memchr::memchr(b'\n', bytes);
            let room = LINE_BYTES_MAX - self.line.len();
            self.line.extend(&bytes[..end.unwrap_or(bytes.len()).min(room)]);
            let Some(end) = end else { return };
            self.end_line();
            bytes = &bytes[end + 1..];
        }
    }

    fn end_line(&mut self) {
        let mut line = std::mem::take(&mut self.line);
        let (word, has_others) = main_word(&line);
        if word.len() <= self.width && self.column.len() < JOINED_BYTES_MAX {
            self.column.extend(word);
        }
        if word.len() != self.width {
            self.end_column();
            self.width = word.len();
            self.has_other_text = has_others;
            self.column.extend(word);
        }
        line.clear();
        self.line = line;
    }

    fn end_column(&mut self) {
        // Long lines with nothing beside them are read where they stand.
        let is_new = self.has_other_text || self.width < LONG_WORD_DIGITS;
        if is_new
            && self.width >= WIDTH_MIN
            && self.column.len() >= RUN_DIGITS_MIN.max(self.width + 1)
            && self.joined.len() < JOINED_BYTES_MAX
            && looks_random(&self.column)
        {
            self.joined.extend(self.column.iter().chain(b".\n"));
        }
        self.column.clear();
    }
}

/// A line's longest word if that is long, or else its last, and whether it has others.
fn main_word(line: &[u8]) -> (&[u8], bool) {
    let mut main: &[u8] = &[];
    let mut count = 0;
    for word in line.split(|it| !is_digit(it)).filter(|it| !it.is_empty()) {
        if main.len() < LONG_WORD_DIGITS || word.len() >= main.len() {
            main = word;
        }
        count += 1;
    }
    (main, count > 1)
}

/// Base 64 has many letters of both cases, as names, numbers and hex do not.
fn looks_random(digits: &[u8]) -> bool {
    let has_many =
        |kind: fn(&u8) -> bool| digits.iter().filter(|it| kind(it)).count() > digits.len() / 10;
    has_many(u8::is_ascii_uppercase) && has_many(u8::is_ascii_lowercase)
}

impl<R: Read> Read for Columns<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.stream.read(buffer)?;
        self.push(&buffer[..count]);
        Ok(count)
    }
}
