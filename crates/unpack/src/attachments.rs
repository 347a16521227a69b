//! The names of mails' attachments, by their headers alone. So a mail may have any name or wrapping.

use std::{borrow::Cow, sync::LazyLock};

use mail_parser::{
    decoders::{charsets::map::charset_decoder, quoted_printable::quoted_printable_decode},
    parsers::MessageStream,
};
use regex::bytes::Regex;

use crate::{
    inner::{InnerName, Place, letters},
    json,
    parts::pattern,
};

const HEADER_BYTES_MAX: usize = 8 << 10;
const PIECE_BYTES: usize = 64 << 10;

/// Takes a stream in pieces, and gives each reading of each name.
pub struct Attachments<'a> {
    take: &'a dyn Fn(InnerName),
    piece: Vec<u8>,
    /// Whether the stream has had a header that only mail has.
    is_mail: bool,
    /// Whether it has had a header that tells of an encoding. A quoted file needs one.
    has_encoding: bool,
}

impl<'a> Attachments<'a> {
    pub fn new(take: &'a dyn Fn(InnerName)) -> Self {
        Self { take, piece: Vec::new(), is_mail: false, has_encoding: false }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.piece.extend(bytes);
        if self.piece.len() >= PIECE_BYTES {
            let piece = std::mem::take(&mut self.piece);
            let done = piece.len() - HEADER_BYTES_MAX;
            self.in_piece(&piece, done);
            self.piece = piece[done..].into();
        }
    }

    pub fn finish(mut self) {
        let piece = std::mem::take(&mut self.piece);
        self.in_piece(&piece, piece.len());
    }

    /// A header that starts after `done` may be cut, and comes again.
    fn in_piece(&mut self, piece: &[u8], done: usize) {
        static WIDE: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"(?i)o\x00n\x00t\x00e\x00n\x00|b\x00e\x00g\x00i\x00"));
        static IN_JSON: LazyLock<Regex> =
            LazyLock::new(|| pattern(r"(?i)\\n[> ]*(?:content-|begin(?:-base64)? [0-7])"));
        self.in_text(piece, done, Place::Attached);
        if IN_JSON.is_match(piece) {
            // `done` may cut the escape before a header.
            let done = json::unescaped(&piece[..done]).len() + 1;
            self.in_text(&json::unescaped(piece), done, Place::Attached);
        }
        let Some(mark) = WIDE.find(piece) else { return };
        let orders: [fn([u8; 2]) -> u16; 2] = [u16::from_le_bytes, u16::from_be_bytes];
        for (shift, order) in orders.into_iter().enumerate() {
            let units = piece[(mark.start() + shift) % 2..].as_chunks().0.iter();
            let text = String::from_utf16_lossy(&Vec::from_iter(units.map(|it| order(*it))));
            self.in_text(text.as_bytes(), text.len(), Place::Encoded);
        }
    }

    fn in_text(&mut self, text: &[u8], done: usize, place: Place) {
        static MAIL: LazyLock<Regex> = LazyLock::new(|| {
            pattern(r"(?imR)^[> \t]*(?:from|mime-version|content-transfer-encoding):")
        });
        static MARK: LazyLock<Regex> = LazyLock::new(|| {
            pattern(concat!(
                r"(?imR)^(?:\xef\xbb\xbf)?([> \t]*)(?:content-(?:type|disposition)[ \t]*:",
                r"|(?:begin(?:-base64)? [0-7]{3,4} |=ybegin .*?name=)(.+))",
            ))
        });
        static DOUBLED: LazyLock<Regex> = LazyLock::new(|| pattern("\"\""));
        static ENCODING: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)transfer-encoding"));
        self.has_encoding = self.has_encoding || ENCODING.is_match(text);
        let quoted = if self.has_encoding { Place::Encoded } else { Place::Mentioned };
        self.is_mail = self.is_mail || MAIL.is_match(text);
        for found in MARK.captures_iter(text).take_while(|it| it.get_match().start() < done) {
            let (quotes, rest) = (&found[1], &text[found.get_match().end()..]);
            if let Some(name) = found.get(2) {
                let (name, is_guess) = letters(name.as_bytes());
                (self.take)(InnerName { name: name.trim(), is_guess, place: Place::Encoded });
                continue;
            }
            let value = value_at(&rest[..rest.len().min(HEADER_BYTES_MAX)], quotes);
            let place = if quotes.is_empty() { place } else { quoted };
            self.in_value(&value, place);
            // CSV doubles each quotation mark.
            if DOUBLED.is_match(&value) {
                self.in_value(&DOUBLED.replace_all(&value, b"\""), place);
            }
            // A mail may itself be attached as quoted-printable.
            if value.windows(3).any(|it| it == b"=3D") {
                self.in_value(&quoted_printable_decode(&value).unwrap_or_default(), Place::Encoded);
            }
        }
    }

    fn in_value(&self, value: &[u8], place: Place) {
        static PLAIN: LazyLock<Regex> =
            LazyLock::new(|| pattern(r#"(?i)name\s*=\s*(?:"([^"]*)|([^;\n]*))"#));
        let (value, is_guess) = match charset_decoder(b"iso-2022-jp") {
            Some(decode) if value.contains(&0x1b) => (Cow::Owned(decode(value)), true),
            _ => letters(value),
        };
        let place = if self.is_mail { place } else { Place::Mentioned };
        let take = |name: &str| {
            let is_guess = is_guess || name.contains('\u{fffd}');
            // Each of these may stand for several letters.
            let name = name.trim().trim_matches('\'').replace('\u{fffd}', &"\u{fffd}".repeat(3));
            (self.take)(InnerName { name: &name, is_guess, place });
        };
        // Programs do not agree on whether a backslash is an escape.
        let with_slashes = value.replace('\\', "/");
        // The library loses a value that is folded outside its quotation marks.
        let unfolded = value.replace('\n', "") + "\n";
        for value in [&*value, &with_slashes, &unfolded] {
            let parsed = MessageStream::new(value.as_bytes()).parse_content_type();
            let names = ["filename", "name"].map(|it| parsed.as_content_type()?.attribute(it));
            names.into_iter().flatten().for_each(take);
        }
        // The library gives up on a damaged header, and keeps one name of several.
        for found in PLAIN.captures_iter(value.as_bytes()) {
            take(&String::from_utf8_lossy(found.extract::<1>().1[0]).replace('\n', ""));
        }
    }
}

/// A header's value, with its lines ending in LF, and without the `quotes` before each.
fn value_at(rest: &[u8], quotes: &[u8]) -> Vec<u8> {
    static END: LazyLock<Regex> = LazyLock::new(|| pattern(r"\r\n?|\n"));
    let mut value = Vec::new();
    for line in END.split(rest).map(|it| it.strip_prefix(quotes).unwrap_or(it)) {
        if !value.is_empty() && !value.ends_with(b"=\n") && !matches!(line, [b' ' | b'\t', ..]) {
            break;
        }
        value.extend([line, b"\n"].concat());
    }
    value
}
