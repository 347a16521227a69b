//! A mailbox's messages. Any can be searched and shown, but one in [`Doubt`] is not saved.

use std::{collections::VecDeque, io::BufRead};

use serde::{Deserialize, Serialize};

use super::{
    MailboxSplitter, MessageBounds,
    envelope::{Style, has_envelope, has_header_after},
    lines,
    names::Name,
    parts::is_empty_line,
    signature::BodyHash,
};
use crate::{Detached, Error, Result};

const CHUNK_BYTES: usize = 64 << 10;
/// With at most so many quoted lines, every way to read them is compared with a signature.
const QUOTED_LINES_MAX: usize = 8;
/// But no more are tried than hash so many bytes.
const HASHED_BYTES_MAX: usize = 32 << 20;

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
        let (bytes, _) = unpacked(&written[(bounds.start - held_offset) as usize..], &[]);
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
    let senders_own = signed_quotes(written);
    let (bytes, envelope_bytes) = unpacked(written, senders_own.as_deref().unwrap_or_default());
    let doubt = doubt_in(written).filter(|it| *it != Doubt::Quoting || senders_own.is_none());
    if !message_number(name).is_some_and(|it| Name::of_message(&bytes, it).is(name)) {
        return Err(Error::NoSuchAttachment);
    }
    let envelope = bytes[..envelope_bytes].into();
    let bytes = bytes::Bytes::from(bytes).slice(envelope_bytes..);
    Ok(Detached { bytes, envelope, doubt, ..Detached::default() })
}

/// The numbers of the lines whose `>` before `From ` the sender wrote, if a signature tells.
fn signed_quotes(written: &[u8]) -> Option<Vec<usize>> {
    let head_lines = lines(written).position(is_empty_line)? + 1;
    let body = || lines(written).enumerate().skip(head_lines);
    let quoted = body().filter(|(_, line)| quotes_before_from(line) > Some(0));
    let quoted = Vec::from_iter(quoted.map(|(number, _)| number));
    quoted.first()?;
    let hashes =
        BodyHash::all_in(&written[..lines(written).take(head_lines).map(<[u8]>::len).sum()]);
    let chosen = |bits: usize| {
        let numbers = quoted.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
        Vec::from_iter(numbers.map(|(_, number)| *number))
    };
    let ways = if quoted.len() <= QUOTED_LINES_MAX { 1 << quoted.len() } else { 0 };
    let mixed = (1..ways).map(chosen).take(HASHED_BYTES_MAX / written.len());
    [Vec::new(), quoted.clone()].into_iter().chain(mixed).find(|own| {
        let read = || body().map(|(number, line)| unquoted(line, number, own));
        hashes.iter().any(|hash| hash.fits(read()))
    })
}

/// `senders_own` has the numbers of the lines that stay as they are, in rising order.
fn unquoted<'a>(line: &'a [u8], number: usize, senders_own: &[usize]) -> &'a [u8] {
    let is_quoted =
        quotes_before_from(line) > Some(0) && senders_own.binary_search(&number).is_err();
    &line[usize::from(is_quoted)..]
}

/// Without the empty line after it, and the quoting of `From `. The line before it stays if that
/// may be somebody's words, and the number is how many bytes it takes.
fn unpacked(written: &[u8], senders_own: &[usize]) -> (Vec<u8>, usize) {
    let (mut bytes, mut lines) =
        (Vec::with_capacity(written.len()), lines(written).enumerate().peekable());
    let envelope =
        lines.next().map(|it| it.1).filter(|_| !has_envelope(written)).unwrap_or_default();
    bytes.extend(envelope);
    while let Some((number, line)) = lines.next() {
        if lines.peek().is_some() || !is_empty_line(line) {
            bytes.extend(unquoted(line, number, senders_own));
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
    // Beside other lines that are quoted with no space, it is likely the sender's quotation.
    let is_tight = |line: &[u8]| {
        line.starts_with(b">") && line.get(1).is_some_and(|it| !it.is_ascii_whitespace())
    };
    may_not_quote |= super::lines(written).zip(super::lines(written).skip(1)).any(|(one, next)| {
        let froms = [one, next].map(|it| quotes_before_from(it).is_some());
        is_tight(one) && is_tight(next) && froms[0] != froms[1]
    });
    // Only some of the programs that quote `From ` also quote `>From `.
    (quotes_max > usize::from(!may_not_quote)).then_some(Doubt::Quoting)
}

/// How many `>` stand before `From ` at a line's start. `None` for any other line.
pub fn quotes_before_from(line: &[u8]) -> Option<usize> {
    let quotes = line.iter().take_while(|byte| **byte == b'>').count();
    line[quotes..].starts_with(b"From ").then_some(quotes)
}
