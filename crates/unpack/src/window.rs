//! A stream that can look a little ahead, and step a little back.

use std::{
    io::{self, BufRead, Read},
    ops::Range,
};

use regex::bytes::Regex;

/// More than any of the decompressors reads past the end of its data.
const BEHIND_BYTES: usize = 128 << 10;
/// More than the longest mark.
const MARK_BYTES_MAX: usize = 128;
const STEP_BYTES: u64 = 256 << 10;

pub struct Window<'a> {
    stream: &'a mut dyn Read,
    bytes: Vec<u8>,
    /// Where `bytes` start in the stream.
    start: u64,
    /// The next of `bytes` to be read.
    next: usize,
    has_ended: bool,
    /// The base 64 that was last decoded after a mark.
    pub decoded: Range<u64>,
}

/// How far a search for marks has come.
pub struct Stop {
    pub position: u64,
    /// The length of the mark there, if there is one.
    pub mark_bytes: Option<usize>,
}

impl<'a> Window<'a> {
    pub fn new(stream: &'a mut dyn Read) -> Self {
        Self { stream, bytes: Vec::new(), start: 0, next: 0, has_ended: false, decoded: 0..0 }
    }

    pub fn position(&self) -> u64 {
        self.start + self.next as u64
    }

    /// Goes to `position`, or as near to it as the window reaches.
    pub fn go_to(&mut self, position: u64) {
        let earliest = self.next.saturating_sub(BEHIND_BYTES) as u64;
        self.next =
            position.saturating_sub(self.start).clamp(earliest, self.bytes.len() as u64) as _;
    }

    /// The next `count` bytes or more, unless the stream ends. An error ends it too.
    pub fn peek(&mut self, count: usize) -> &[u8] {
        while self.bytes.len() - self.next < count && !self.has_ended {
            let passed = self.next.saturating_sub(BEHIND_BYTES);
            self.bytes.drain(..passed);
            (self.start, self.next) = (self.start + passed as u64, self.next - passed);
            let read = (&mut self.stream).take(STEP_BYTES).read_to_end(&mut self.bytes);
            self.has_ended = !read.is_ok_and(|count| count as u64 == STEP_BYTES);
        }
        &self.bytes[self.next..]
    }

    /// Goes to the next match of `marks`, and gives its length.
    pub fn find(&mut self, marks: &Regex) -> Option<usize> {
        loop {
            let stop = self.next_stop(marks)?;
            self.go_to(stop.position);
            if stop.mark_bytes.is_some() {
                return stop.mark_bytes;
            }
        }
    }

    /// Whether the stream is known to end at `position`.
    pub fn is_end(&self, position: u64) -> bool {
        self.has_ended && position == self.start + self.bytes.len() as u64
    }

    /// The next match of `marks`, or else how far there is none. `None` at the stream's end.
    pub fn next_stop(&mut self, marks: &Regex) -> Option<Stop> {
        let ahead = self.peek(2 * MARK_BYTES_MAX);
        let length = Some(ahead.len()).filter(|it| *it > 0)?;
        let mark = marks.find(ahead).map(|it| it.range());
        let searched = if self.has_ended { length } else { length - MARK_BYTES_MAX };
        let position = self.position() + mark.as_ref().map_or(searched, |it| it.start) as u64;
        Some(Stop { position, mark_bytes: mark.map(|it| it.len()) })
    }
}

impl BufRead for Window<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(self.peek(1))
    }

    fn consume(&mut self, count: usize) {
        self.next += count;
    }
}

impl Read for Window<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.peek(1).read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}
