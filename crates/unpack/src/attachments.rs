//! The names of mails' attachments, by their headers alone. So a mail may have any name or wrapping.

use std::{cell::Cell, io::Read, sync::LazyLock};

use mail_parser::parsers::MessageStream;
use regex::bytes::Regex;

use crate::{
    FIRST_BYTES, ReadWith, for_each_part,
    parts::pattern,
    secrets::{BYTES_PER_BYTE, DEPTH_MAX},
};

const HEADER_BYTES_MAX: usize = 8 << 10;
const PIECE_BYTES: usize = 64 << 10;

/// Gives each name at least once, from a stream of `size` bytes. Says whether it reached every part.
pub fn for_each_attachment(stream: &mut dyn Read, size: u64, take: &dyn Fn(&str)) -> bool {
    let bytes_left = Cell::new(size.saturating_mul(BYTES_PER_BYTE).saturating_add(FIRST_BYTES));
    in_parts(stream, 0, &bytes_left, take) && bytes_left.get() > 0
}

fn in_parts(stream: &mut dyn Read, depth: usize, left: &Cell<u64>, take: &dyn Fn(&str)) -> bool {
    let (mut piece, mut has_all) = (Vec::new(), true);
    let mut watched = ReadWith(|buffer: &mut [u8]| {
        let count = stream.take(left.get()).read(buffer)?;
        left.update(|it| it.saturating_sub(count as u64));
        piece.extend(&buffer[..count]);
        if piece.len() >= PIECE_BYTES {
            in_headers(&piece, take);
            piece.drain(..piece.len() - HEADER_BYTES_MAX);
        }
        Ok(count)
    });
    let has_opened_all = for_each_part(&mut watched, depth, &mut |_, part| {
        has_all &= depth < DEPTH_MAX && in_parts(part, depth + 1, left, take);
    });
    in_headers(&piece, take);
    has_all && has_opened_all
}

fn in_headers(text: &[u8], take: &dyn Fn(&str)) {
    static HEADER: LazyLock<Regex> =
        LazyLock::new(|| pattern(r"(?im)^content-(?:type|disposition)[ \t]*:(.*\n(?:[ \t].*\n)*)"));
    for header in HEADER.captures_iter(text) {
        let value = MessageStream::new(&header[1]).parse_content_type();
        let names = ["filename", "name"].map(|it| value.as_content_type()?.attribute(it));
        names.into_iter().flatten().for_each(take);
    }
}
