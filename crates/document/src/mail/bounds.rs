//! Where each message of a mailbox begins and ends, and whether that is sure.

use std::{collections::VecDeque, sync::LazyLock};

use regex::bytes::Regex;
use serde::{Deserialize, Serialize};

use super::{
    BYTE_ORDER_MARK,
    envelope::{Style, has_header_after, has_time, stands_apart},
    lines,
    parts::is_empty_line,
    pattern,
};
use crate::{Error, FILE_BYTES_MAX, Result};

/// So much of a line tells whether a message starts there.
const LINE_BYTES_MAX: usize = 4096;

/// A line that looks like the start of a message. Each has a number, from 1 on. Indexes and links
/// hold these numbers, so what counts as such a line cannot change.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MessageStart {
    pub offset: u64,
    /// If not, the message before goes on. Its stated length says so, or this line lacks the date
    /// that the mailbox's program writes.
    pub ends_last: bool,
    /// If not, `ends_last` is only the better guess.
    is_sure: bool,
}

/// Where a message is written, with the line before it and the one after.
pub struct MessageBounds {
    pub start: u64,
    /// `None` if it goes on past the starts that are known.
    pub end: Option<u64>,
    /// A guess will do for a search, but not for a save.
    pub is_sure: bool,
}

impl MessageBounds {
    /// Those of the message at the first of `starts`.
    pub fn of<'a>(starts: impl IntoIterator<Item = &'a MessageStart>) -> Option<Self> {
        let mut starts = starts.into_iter();
        let first = starts.next()?;
        let mut is_sure = first.ends_last && first.is_sure;
        let next = starts.inspect(|it| is_sure &= it.is_sure).find(|it| it.ends_last);
        Some(Self { start: first.offset, end: next.map(|it| it.offset), is_sure })
    }
}

/// Finds where messages start. It takes a mailbox in pieces, and parses no mail.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MailboxSplitter {
    offset: u64,
    line_offset: u64,
    line: Vec<u8>,
    last_line: Vec<u8>,
    /// What the last line is, if it starts with `From ` and a header follows.
    last: Option<Candidate>,
    /// The style of the mailbox's first line, and whether that has a time.
    first: Option<(Style, bool)>,
    /// The last start that was given, and those that wait until its stated end has come.
    candidates: VecDeque<Candidate>,
    is_in_head: bool,
    stated_bytes: Option<u64>,
}

/// What a start's own lines say of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Candidate {
    offset: u64,
    may_start: bool,
    /// It is just like the mailbox's own lines.
    is_firm: bool,
    /// By its message's `Content-Length`, which is often wrong.
    stated_end: Option<u64>,
}

impl MailboxSplitter {
    /// The starts that this piece settles.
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
        }
        while self.settle_next(is_last, &mut starts).is_some() {}
        Ok(starts)
    }

    /// Gives the mailbox's first start, which is settled at once.
    fn end_line(&mut self) -> Result<Option<MessageStart>> {
        let mut offset = std::mem::replace(&mut self.line_offset, self.offset);
        if !self.line.ends_with(b"\n") {
            self.line.push(b'\n');
        }
        if offset == 0 && self.line.starts_with(BYTE_ORDER_MARK) {
            offset = self.line.drain(..BYTE_ORDER_MARK.len()).len() as u64;
        }
        let (line, mut start) = (self.line.as_slice(), None);
        let style = line.starts_with(b"From ").then(|| Style::of(line));
        let found = match (self.first, style) {
            (None, None) if line.trim_ascii().is_empty() => None,
            (None, None) => return Err(Error::Damaged),
            (None, Some(style)) => {
                self.first = Some((style, has_time(line)));
                let is_firm = style != Style::Prose;
                start = Some(MessageStart { offset, ends_last: true, is_sure: is_firm });
                Some(Candidate { offset, may_start: true, is_firm, stated_end: None })
            }
            (Some((own_style, has_times)), style) => {
                let this = style.map(|style| {
                    let is_alike = style == own_style && style != Style::Prose;
                    let is_firm = is_alike && stands_apart(&self.last_line, line);
                    let may_start = !has_times || style != Style::Prose;
                    Candidate { offset, may_start, is_firm, stated_end: None }
                });
                let last = std::mem::replace(&mut self.last, this);
                last.filter(|_| has_header_after(&self.last_line, line))
            }
        };
        if let Some(found) = found {
            self.candidates.push_back(found);
            (self.is_in_head, self.stated_bytes) = (true, None);
        }
        self.read_length();
        std::mem::swap(&mut self.line, &mut self.last_line);
        self.line.clear();
        Ok(start)
    }

    fn read_length(&mut self) {
        static HEADER: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"(?i)\Acontent-length:\s*(\d+)\s*\z"));
        let Some(candidate) = self.candidates.back_mut().filter(|_| self.is_in_head) else {
            return;
        };
        if let Some(header) = HEADER.captures(&self.line) {
            let bytes = String::from_utf8_lossy(&header[1]).parse().ok();
            self.stated_bytes = bytes.filter(|it| *it <= FILE_BYTES_MAX);
        } else if is_empty_line(&self.line) {
            self.is_in_head = false;
            candidate.stated_end = self.stated_bytes.map(|it| self.offset.saturating_add(it));
        }
    }

    /// Settles what follows the last start that was given. `None` if that must wait.
    ///
    /// Each stated length is judged by itself, and counts only if a start, or the mailbox's end,
    /// comes where it says. Where it and a line's looks disagree, neither is sure.
    fn settle_next(&mut self, is_over: bool, starts: &mut Vec<MessageStart>) -> Option<()> {
        let (given, next) = (self.candidates.front()?, self.candidates.get(1)?);
        let mut landing = None;
        if let Some(end) = given.stated_end.filter(|_| given.may_start) {
            let index = self.candidates.partition_point(|it| it.offset < end);
            let offset = self.candidates.get(index).map(|it| it.offset);
            let offset = offset.or(is_over.then_some(self.offset))?;
            landing = matches!(offset.checked_sub(end), Some(0..=2)).then_some(index);
        }
        let is_sure = next.is_firm || !next.may_start;
        let passed = self.candidates.drain(..landing.unwrap_or(1)).skip(1);
        starts.extend(passed.map(|it| it.settled(false, !it.is_firm)));
        let next = self.candidates.front()?;
        starts.push(next.settled(next.may_start, landing.map_or(is_sure, |_| next.may_start)));
        Some(())
    }
}

impl Candidate {
    fn settled(&self, ends_last: bool, is_sure: bool) -> MessageStart {
        MessageStart { offset: self.offset, ends_last, is_sure }
    }
}
