//! A mailbox's messages.

use std::{collections::VecDeque, io::BufRead, sync::LazyLock};

use mail_parser::HeaderName;
use regex::bytes::Regex;

use super::{BYTE_ORDER_MARK, lines, names::Name, parts::Part, pattern, transfer::End};
use crate::{Error, FILE_BYTES_MAX, Result};

const DATE: &str = r"(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun),? +\w+ +\w+,? [\d ]*\d:\d\d";
/// So much of a line tells whether a message starts there.
const LINE_BYTES_MAX: usize = 4096;
const CHUNK_BYTES: usize = 64 << 10;

/// A line that looks like the start of a message. Each has a number, from 1 on.
#[derive(Clone, Copy)]
pub struct MessageStart {
    pub offset: u64,
    /// If not, the message before goes on. Its stated length says so, or this line lacks the date
    /// that the mailbox's program writes.
    pub ends_last: bool,
}

/// Finds where messages start. It takes a mailbox in pieces, and parses no mail.
#[derive(Clone, Default)]
pub struct MailboxSplitter {
    offset: u64,
    line_offset: u64,
    line: Vec<u8>,
    /// The last line and its offset, if it started with `From `.
    before: Option<(Vec<u8>, u64)>,
    /// Whether the first message's line had a date, once that has come.
    has_dates: Option<bool>,
    length: StatedLength,
}

/// A message's `Content-Length`. Many are wrong, so it counts only if a message, or the mailbox's
/// end, comes where it says.
#[derive(Clone, Default)]
struct StatedLength {
    is_in_head: bool,
    bytes: Option<u64>,
    end: u64,
    /// The starts before that end, which wait until it has come.
    inside: Vec<MessageStart>,
}

impl StatedLength {
    /// Takes a line that ends at `offset`.
    fn read(&mut self, line: &[u8], offset: u64) {
        static HEADER: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"(?i)\Acontent-length:\s*(\d+)\s*\z"));
        if !self.is_in_head {
            return;
        }
        if let Some(header) = HEADER.captures(line) {
            let bytes = String::from_utf8_lossy(&header[1]).parse().ok();
            self.bytes = bytes.filter(|it| *it <= FILE_BYTES_MAX);
        } else if matches!(line, b"\n" | b"\r\n") {
            self.is_in_head = false;
            self.end = self.bytes.take().map_or(0, |it| offset.saturating_add(it));
        }
    }

    /// Takes a start, or none at the mailbox's end, and gives those that are now settled.
    fn settle(&mut self, offset: u64, start: Option<MessageStart>) -> Vec<MessageStart> {
        if start.is_some() && offset < self.end {
            self.inside.extend(start);
            return Vec::new();
        }
        let is_true = matches!(offset.checked_sub(self.end), Some(0..=2));
        let mut settled = std::mem::take(&mut self.inside);
        settled.iter_mut().for_each(|it| it.ends_last &= !is_true);
        self.is_in_head = start.is_some_and(|it| it.ends_last);
        settled.extend(start);
        settled
    }
}

impl MailboxSplitter {
    /// The starts that this piece shows.
    pub fn push(&mut self, piece: &[u8], is_last: bool) -> Result<Vec<MessageStart>> {
        let mut starts = Vec::new();
        for part in lines(piece) {
            self.line.extend(part.iter().take(LINE_BYTES_MAX.saturating_sub(self.line.len())));
            self.offset = self.offset.saturating_add(part.len() as u64);
            if part.ends_with(b"\n") {
                starts.extend(self.end_line()?);
            }
        }
        if is_last {
            starts.extend(self.end_line()?);
            starts.extend(self.length.settle(self.offset, None));
        }
        Ok(starts)
    }

    fn end_line(&mut self) -> Result<Vec<MessageStart>> {
        static DATED: LazyLock<Regex> = LazyLock::new(|| pattern(r"\d:\d\d"));
        let mut offset = std::mem::replace(&mut self.line_offset, self.offset);
        if !self.line.ends_with(b"\n") {
            self.line.push(b'\n');
        }
        let mut line = self.line.as_slice();
        if let (0, Some(rest)) = (offset, line.strip_prefix(BYTE_ORDER_MARK)) {
            (line, offset) = (rest, BYTE_ORDER_MARK.len() as u64);
        }
        let start = match self.has_dates {
            None if line.trim_ascii().is_empty() => None,
            None if !line.starts_with(b"From ") => return Err(Error::Damaged),
            None => {
                self.has_dates = Some(DATED.is_match(line));
                Some(MessageStart { offset, ends_last: true })
            }
            Some(has_dates) => {
                let this = line.starts_with(b"From ").then(|| (line.to_vec(), offset));
                let before = std::mem::replace(&mut self.before, this);
                before.filter(|(before, _)| starts_message(before, line)).map(|(line, offset)| {
                    let is_prose = line.trim_ascii().split(|byte| *byte == b' ').count() > 2;
                    let ends_last = !has_dates || !is_prose || DATED.is_match(&line);
                    MessageStart { offset, ends_last }
                })
            }
        };
        let settled = start.map(|it| self.length.settle(it.offset, start));
        self.length.read(line, self.offset);
        self.line.clear();
        Ok(settled.unwrap_or_default())
    }
}

/// A mailbox's messages, named by number and subject.
pub fn messages(mut mailbox: impl BufRead) -> impl Iterator<Item = Result<(String, Vec<u8>)>> {
    let (mut splitter, mut is_over) = (MailboxSplitter::default(), false);
    // What has been read from `held_offset` on, and the messages that start in it.
    let (mut held, mut held_offset) = (VecDeque::new(), 0);
    let (mut starts, mut count) = (VecDeque::new(), 0);
    let mut next = move || {
        while starts.len() < 2 && !is_over {
            is_over = true;
            let piece = mailbox.fill_buf().inspect_err(|_| starts.clear())?;
            let piece = &piece[..piece.len().min(CHUNK_BYTES)];
            for start in splitter.push(piece, piece.is_empty())? {
                count += 1;
                starts.extend(start.ends_last.then_some((start.offset, count)));
            }
            held.extend(piece);
            let length = piece.len();
            mailbox.consume(length);
            is_over = length == 0;
        }
        let Some((start, number)) = starts.pop_front() else { return Ok(None) };
        let end = starts.front().map_or(held.len(), |(end, _)| (end - held_offset) as usize);
        let written = Vec::from_iter(held.drain(..end));
        let bytes = unpacked(&written[(start - held_offset) as usize..]);
        held_offset += end as u64;
        Ok(Some((Name::of_message(&bytes, number).listed, bytes)))
    };
    std::iter::from_fn(move || next().transpose())
}

/// The number of the [`MessageStart`] that a message's name stands for.
pub fn message_number(name: &str) -> Option<u64> {
    name.strip_suffix(".eml")?.split_once(' ')?.0.parse().ok()
}

/// The message that is `written` so in a mailbox, if this is its name.
pub fn message(written: &[u8], name: &str) -> Result<Vec<u8>> {
    let bytes = unpacked(written);
    let is_it = message_number(name).is_some_and(|it| Name::of_message(&bytes, it).is(name));
    if is_it { Ok(bytes) } else { Err(Error::NoSuchAttachment) }
}

/// Without the line before it, the empty line after it, and the quoting of `From `.
fn unpacked(written: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(written.len());
    let mut lines = lines(written).skip(usize::from(has_envelope(written))).peekable();
    while let Some(line) = lines.next() {
        let quotes = line.iter().take_while(|byte| **byte == b'>').count();
        if lines.peek().is_some() || !matches!(line, b"\n" | b"\r\n") {
            bytes.extend(&line[usize::from(quotes > 0 && line[quotes..].starts_with(b"From "))..]);
        }
    }
    bytes
}

/// Not every program quotes a body's `From `, so a header must follow it: a mail's, or any after a date.
fn starts_message(line: &[u8], next: &[u8]) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let known = r"from|to|date|subject|received|return-path|delivered-to|message-id|mime-version|x-[\w-]+";
        pattern(&format!(r"\A.*(?: {DATE}.*\n[\w-]+|\n(?i:{known})):"))
    });
    SIGNS.is_match(&[line, next].concat())
}

/// Whether the first line is just what a program puts before a mail, and nobody's words.
pub fn has_envelope(mail: &[u8]) -> bool {
    static SHAPE: LazyLock<Regex> = LazyLock::new(|| {
        let time = format!(r"{DATE}[\d:]*(?: +(?:[+-]?\d{{4}}|[A-Z]{{3,4}}))*");
        // Lists' archives spell out the @, and Thunderbird may write neither sender nor date.
        pattern(&format!(r"\AFrom (?:\S*(?: at \S+\.\S+)? +{time}|-?) *\r?\n"))
    });
    let is_address = |it: &[u8]| it.contains(&b'@') || it.windows(4).any(|it| it == b" at ");
    SHAPE.is_match(mail) && Part::of(mail, End::Mail).values(HeaderName::From).any(is_address)
}
