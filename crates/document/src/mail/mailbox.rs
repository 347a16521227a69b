//! A mailbox's messages. Any can be searched and shown, but one in [`Doubt`] is not saved.

use std::{collections::VecDeque, io::BufRead};

use serde::{Deserialize, Serialize};

use super::{
    MailboxSplitter, MessageBounds,
    envelope::{Style, has_envelope, has_header_after},
    lines,
    names::Name,
    parts::is_empty_line,
};
use crate::{Detached, Error, Result};

const CHUNK_BYTES: usize = 64 << 10;

/// Why the message that was put into a mailbox is not known for sure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    #[error("it is not sure where the message begins and ends")]
    Bounds,
    #[error("it is not sure whether the mailbox has added a \">\" before \"From\"")]
    Quoting,
}

/// A mailbox's messages as they are searched, named by number and subject.
pub fn messages(mut mailbox: impl BufRead) -> impl Iterator<Item = Result<(String, Vec<u8>)>> {
    let (mut splitter, mut is_over) = (MailboxSplitter::default(), false);
    // What has been read from `held_offset` on, and the starts in it.
    let (mut held, mut held_offset) = (VecDeque::new(), 0);
    let (mut starts, mut count) = (VecDeque::new(), 0);
    let mut next = move || {
        while !is_over && MessageBounds::of(&starts).is_none_or(|it| it.end.is_none()) {
            is_over = true;
            let piece = mailbox.fill_buf().inspect_err(|_| starts.clear())?;
            let piece = &piece[..piece.len().min(CHUNK_BYTES)];
            starts.extend(splitter.push(piece, piece.is_empty())?);
            held.extend(piece);
            let length = piece.len();
            mailbox.consume(length);
            is_over = length == 0;
        }
        let Some(bounds) = MessageBounds::of(&starts) else { return Ok(None) };
        let (end, number) = (bounds.end.unwrap_or(held_offset + held.len() as u64), count + 1);
        count += starts.drain(..starts.partition_point(|it| it.offset < end)).len() as u64;
        let written = Vec::from_iter(held.drain(..(end - held_offset) as usize));
        let (bytes, _) = unpacked(&written[(bounds.start - held_offset) as usize..]);
        held_offset = end;
        Ok(Some((Name::of_message(&bytes, number).listed, bytes)))
    };
    std::iter::from_fn(move || next().transpose())
}

/// The number of the [`MessageStart`](super::MessageStart) that a message's name stands for.
pub fn message_number(name: &str) -> Option<u64> {
    name.strip_suffix(".eml")?.split_once(' ')?.0.parse().ok()
}

/// The message that is `written` so in a mailbox, if this is its name.
pub fn message(written: &[u8], name: &str) -> Result<Detached> {
    let (bytes, envelope_bytes) = unpacked(written);
    if !message_number(name).is_some_and(|it| Name::of_message(&bytes, it).is(name)) {
        return Err(Error::NoSuchAttachment);
    }
    let envelope = bytes[..envelope_bytes].into();
    let bytes = bytes::Bytes::from(bytes).slice(envelope_bytes..);
    Ok(Detached { bytes, envelope, doubt: doubt_in(written), ..Detached::default() })
}

/// Without the empty line after it, and the quoting of `From `. The line before it stays if that
/// may be somebody's words, and the number is how many bytes it takes.
fn unpacked(written: &[u8]) -> (Vec<u8>, usize) {
    let (mut bytes, mut lines) = (Vec::with_capacity(written.len()), lines(written).peekable());
    let envelope = lines.next().filter(|_| !has_envelope(written)).unwrap_or_default();
    bytes.extend(envelope);
    while let Some(line) = lines.next() {
        if lines.peek().is_some() || !is_empty_line(line) {
            bytes.extend(&line[usize::from(quotes_before_from(line) > Some(0))..]);
        }
    }
    (bytes, envelope.len())
}

/// What the lines between a message's bounds leave open.
fn doubt_in(written: &[u8]) -> Option<Doubt> {
    let mut lines = lines(written).peekable();
    let style = Style::of(lines.next()?);
    // Git quotes nothing unless it is asked to, nor do most programs that state lengths.
    let (mut may_not_quote, mut quotes_max, mut is_in_head) = (style == Style::Git, 0, true);
    while let Some(line) = lines.next() {
        is_in_head &= !is_empty_line(line);
        let name = line.get(..15).filter(|_| is_in_head);
        may_not_quote |= name.is_some_and(|it| it.eq_ignore_ascii_case(b"content-length:"));
        let Some(quotes) = quotes_before_from(line) else { continue };
        may_not_quote |= quotes == 0;
        quotes_max = quotes_max.max(quotes);
        // A message with no usual header gets no number, so the one before seems to go on.
        if Style::of(line) == style
            && style != Style::Prose
            && !has_header_after(line, lines.peek().unwrap_or(&&[][..]))
        {
            return Some(Doubt::Bounds);
        }
    }
    // Only some of the programs that quote `From ` also quote `>From `.
    (quotes_max > usize::from(!may_not_quote)).then_some(Doubt::Quoting)
}

/// How many `>` stand before `From ` at a line's start. `None` for any other line.
pub fn quotes_before_from(line: &[u8]) -> Option<usize> {
    let quotes = line.iter().take_while(|byte| **byte == b'>').count();
    line[quotes..].starts_with(b"From ").then_some(quotes)
}
