//! Other people's text, made safe for a terminal.

use std::{fmt::Write, path::Path};

use unicode_width::UnicodeWidthChar;

/// `bytes` with every control code, change of direction and invalid byte spelled out.
///
/// Joiners stay, because Persian and Indic names need them.
pub fn printable(bytes: impl AsRef<[u8]>) -> String {
    let mut text = String::new();
    for chunk in bytes.as_ref().utf8_chunks() {
        for character in chunk.valid().chars() {
            if is_unprintable(character) || character == '\\' {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        for byte in chunk.invalid() {
            let _ = write!(text, "\\x{byte:02x}");
        }
    }
    text
}

/// The bytes that [`printable`] shows as `text`. A backslash may also be spelled `\x5c`.
pub fn from_printable(text: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::new(), str::from_utf8(text).ok()?);
    while let Some((plain, escaped)) = rest.split_once('\\') {
        let code;
        (code, rest) = escaped.split_at_checked(match escaped.chars().next()? {
            'u' => escaped.find('}')? + 1,
            'x' => 3,
            _ => 1,
        })?;
        let number = u32::from_str_radix(code.trim_matches(['u', 'x', '{', '}']), 16).ok();
        bytes.extend(plain.bytes());
        match code.as_bytes()[0] {
            b'u' => bytes.extend(char::from_u32(number?)?.to_string().bytes()),
            b'x' => bytes.push(number? as u8),
            letter => bytes.push(b"\\\n\r\t"[br"\nrt".iter().position(|it| *it == letter)?]),
        }
    }
    bytes.extend(rest.bytes());
    let shown = printable(&bytes);
    [shown.replace(r"\\", r"\x5c"), shown].iter().any(|it| it.as_bytes() == text).then_some(bytes)
}

/// A control code, or a character that changes the direction of writing or breaks the line.
pub fn is_unprintable(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        )
}

/// Whether nothing in `text` would show.
pub fn is_blank(text: &str) -> bool {
    // A Hangul filler and the empty Braille cell take room, but have no ink.
    let is_gap = |it: char| it.is_whitespace() || matches!(it, '\u{115f}' | '\u{2800}');
    text.chars().all(|it| is_gap(it) || it.width().unwrap_or(0) == 0)
}

/// A path as [`printable`] shows it.
pub fn printable_path(path: &Path) -> String {
    printable(path.as_os_str().as_encoded_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_blank_only_if_nothing_shows() {
        let blank = "\t \u{a0}\u{ad}\u{200b}\u{200d}\u{202e}\u{2060}\u{feff}\u{fe0f}\u{3000}\u{3164}\
                     \u{115f}\u{1160}\u{ffa0}\u{2800}\u{180e}\u{34f}\u{e0041}\x1b\0";
        assert!(is_blank("") && is_blank(blank));
        for shown in ["a", "…", "報", "گ", "कि", "🕯"] {
            assert!(!is_blank(&format!("{blank}{shown}")), "{shown}");
        }
    }

    #[test]
    fn what_is_shown_can_be_typed() {
        let name = ["a\\n\n\r\t\x1b\u{202e}報".as_bytes(), b"\xff"].concat();
        assert_eq!(from_printable(printable(&name).as_bytes()), Some(name));
        assert_eq!(from_printable(br"a\x5cb").unwrap(), br"a\b");
        for never_shown in [r"\x41", r"a\", r"\é", r"\u{", r"\q", "\n"] {
            assert_eq!(from_printable(never_shown.as_bytes()), None);
        }
    }

    #[test]
    fn scripts_stay_and_controls_are_spelled_out() {
        assert_eq!(printable("گزارش\u{200c}ها 報告.pdf"), "گزارش\u{200c}ها 報告.pdf");
        assert_eq!(printable("\x1b[2J\n\u{9b}\u{202e}\\"), r"\u{1b}[2J\n\u{9b}\u{202e}\\");
        assert_eq!(printable(b"a\xff"), r"a\xff");
    }
}
