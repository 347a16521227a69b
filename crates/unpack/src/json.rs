//! The text in JSON's strings, which may be cut anywhere.

use std::sync::LazyLock;

use regex::bytes::{Captures, Regex};

use crate::parts::pattern;

/// Undoes escapes. The marks that begin and end a string become line ends.
pub fn unescaped(text: &[u8]) -> Vec<u8> {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| pattern(r#"(?:\\u[[:xdigit:]]{4})+|\\.|""#));
    let unit = |it: &[u8]| u16::from_str_radix(str::from_utf8(&it[2..]).ok()?, 16).ok();
    let meaning = |token: &Captures| match &token[0] {
        br"\n" | b"\"" => vec![b'\n'],
        br"\r" => vec![b'\r'],
        br"\t" => vec![b'\t'],
        [_, byte] => vec![*byte],
        units => String::from_utf16_lossy(&Vec::from_iter(units.chunks(6).filter_map(unit))).into(),
    };
    TOKEN.replace_all(text, meaning).into()
}

/// The start of `text`, before its string or its line ends.
pub fn first_line(text: &[u8]) -> &[u8] {
    static LINE: LazyLock<Regex> = LazyLock::new(|| pattern(r#"\A(?:[^"\\]|\\[^rn])*"#));
    &text[..LINE.find(text).map_or(0, |it| it.end())]
}
