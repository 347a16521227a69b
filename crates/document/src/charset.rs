//! Bytes to text: in the charset that a file declares, or else in UTF-8. Nothing is guessed.

use std::{
    borrow::Cow,
    io::{self, Read},
    sync::LazyLock,
};

use encoding_rs::{CoderResult, Encoding, ISO_2022_JP, UTF_8};
use regex::bytes::Regex;

use crate::kind::START_BYTES;

/// As far as browsers look for a declaration.
const DECLARATION_BYTES: usize = 1024;
const CHUNK_BYTES: usize = 60 << 10;

/// A whole file's text, and whether some bytes were no characters.
pub fn decode(bytes: &[u8]) -> (Cow<'_, str>, bool) {
    let (text, _, is_garbled) = declared(bytes).decode(bytes);
    (text, is_garbled)
}

/// The same for a file of any size, in pieces. `start` is a copy of its first bytes.
pub fn decode_stream(
    start: &[u8],
    mut file: impl Read,
    mut take: impl FnMut(&str),
) -> io::Result<bool> {
    let mut decoder = declared(start).new_decoder();
    let (mut bytes, mut text) =
        (Vec::with_capacity(CHUNK_BYTES), String::with_capacity(CHUNK_BYTES));
    let (mut is_garbled, mut is_ascii) = (false, true);
    loop {
        bytes.clear();
        let is_last = file.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut bytes)? < CHUNK_BYTES;
        if is_ascii && !bytes.is_ascii() {
            is_ascii = false;
            if goes_on_in_utf8(&bytes) {
                decoder = UTF_8.new_decoder();
            }
        }
        let (mut rest, mut state) = (&bytes[..], CoderResult::OutputFull);
        while state == CoderResult::OutputFull {
            text.clear();
            let (next, read, had_errors) = decoder.decode_to_string(rest, &mut text, is_last);
            (rest, state) = (&rest[read..], next);
            is_garbled |= had_errors;
            take(&text);
        }
        if is_last {
            return Ok(is_garbled);
        }
    }
}

/// What HTML's `charset=`, XML's `encoding=` or an editor's `coding:` names. The decoder lets a
/// byte order mark overrule it.
fn declared(bytes: &[u8]) -> &'static Encoding {
    static DECLARATION: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?i-u)(?:charset|coding)\s*[=:]\s*["']?([\w.:-]+)"#).expect("it is tested")
    });
    if goes_on_in_utf8(bytes) {
        return UTF_8;
    }
    // This one declares itself wherever Japanese begins.
    if bytes.windows(3).take(START_BYTES).any(|it| matches!(it, b"\x1b$B" | b"\x1b$@")) {
        return ISO_2022_JP;
    }
    DECLARATION
        .captures_iter(&bytes[..bytes.len().min(DECLARATION_BYTES)])
        .find_map(|found| Encoding::for_label_no_replacement(&found[1]))
        // What could be read as ASCII is not in UTF-16, whatever it says.
        .map_or(UTF_8, Encoding::output_encoding)
}

/// A text in UTF-8 may well speak of another charset, or have been converted from it. Its first
/// bytes outside ASCII tell, however late they come.
fn goes_on_in_utf8(bytes: &[u8]) -> bool {
    let Some(first) = bytes.iter().position(|byte| !byte.is_ascii()) else { return false };
    let sample = &bytes[first..bytes.len().min(first + START_BYTES)];
    str::from_utf8(sample).err().is_none_or(|it| it.error_len().is_none() && it.valid_up_to() > 0)
}
