//! Undoes the escapes with which JSON, XML and their like spell their text.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::{Coverage, markup};

/// A character may take a pair of escapes.
pub static BACKSLASHES: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r#"(?:\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F]|\\u[[:xdigit:]]{2})[[:xdigit:]]{2}|\\["\\/bfnrt]"#,
    )
});
/// Calendars and vCards also fold each long line, wherever it is full.
static FOLDS: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!(r"\r?\n[ \t]|{}", BACKSLASHES.as_str())));
/// HTML inside XML is escaped twice.
pub static REFERENCES: LazyLock<Regex> = LazyLock::new(|| pattern("&(?:amp;)*(#?[[:alnum:]]+;)"));
const BACKSLASHED_ENDINGS: [&str; 5] = ["json", "jsonl", "ndjson", "js", "properties"];

pub fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("it is tested")
}

/// Whether a text, such as a mail that was saved as `.txt`, has a part that stays encoded.
pub fn has_encoded_part(text: &str) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let signs = [
            r"(?i:(?:transfer-encoding: *|;encoding=)(?:base64|quoted-printable)|=\?[\w-]+\?[bq]\?)",
            r"^(?:begin(?:-base64)? [0-7]{3,4} |=ybegin )|converted with BinHex|-----BEGIN PGP MESSAGE",
            // UTF-16 with no byte order mark, and ISO 2022, pass for UTF-8.
            r"\x00|\x1b\$",
            r"data:[\w/+.-]+;base64,",
            r"^(?:\{\\rtf|%PDF-|%!PS)",
        ];
        pattern(&format!("(?m-u){}", signs.join("|")))
    });
    SIGNS.is_match(text)
}

/// Looks for such a part in a text that comes in pieces.
#[derive(Default)]
pub struct Codes {
    /// The last piece's end, where a sign may start.
    end: String,
    are_found: bool,
}

impl Codes {
    pub fn push(&mut self, piece: &str) {
        const SIGN_BYTES_MAX: usize = 100;
        self.end += piece;
        self.are_found |= has_encoded_part(&self.end);
        self.end
            .drain(..self.end.floor_char_boundary(self.end.len().saturating_sub(SIGN_BYTES_MAX)));
    }

    pub fn coverage(self) -> Coverage {
        Coverage::whole_if(!self.are_found)
    }
}

/// Takes text in pieces.
pub struct Unescaper {
    escapes: Option<&'static Regex>,
    is_folded: bool,
    /// The end of the last piece, which may be the start of an escape.
    waiting: String,
}

impl Unescaper {
    /// For the file with this name and start. In plain text, `C:\new` must stay as it is.
    pub fn of(name: &str, start: &str) -> Self {
        let ending = name.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase();
        let start = start.trim_start();
        // An invitation in a mail has no name.
        let is_folded = matches!(&*ending, "ics" | "vcf") || start.starts_with("BEGIN:VCA");
        let escapes = if is_folded {
            Some(&*FOLDS)
        } else if BACKSLASHED_ENDINGS.contains(&&*ending) {
            Some(&*BACKSLASHES)
        } else {
            start.starts_with('<').then(|| &*REFERENCES)
        };
        Self { escapes, is_folded, waiting: String::new() }
    }

    /// The text that this piece completes.
    pub fn push(&mut self, piece: &str) -> String {
        let may_be_escape = |it: char| {
            self.escapes.is_some() && (it.is_ascii_alphanumeric() || "\\&#;".contains(it))
                || self.is_folded && "\r\n".contains(it)
        };
        let (whole, rest) = piece.split_at(piece.trim_end_matches(may_be_escape).len());
        self.waiting += whole;
        let text = if whole.is_empty() { String::new() } else { self.finish() };
        self.waiting += rest;
        text
    }

    pub fn finish(&mut self) -> String {
        let text = std::mem::take(&mut self.waiting);
        let Some(escapes) = self.escapes else { return text };
        escapes.replace_all(&text, decode).into()
    }
}

/// What one match of these patterns stands for.
pub fn decode(found: &Captures) -> String {
    match found.get(1) {
        Some(reference) => markup::text_of(&format!("<pre>&{}", reference.as_str())),
        None if found[0].trim().is_empty() => String::new(),
        // Only half of a pair can fail.
        None => serde_json::from_str(&format!("\"{}\"", &found[0])).unwrap_or(" ".into()),
    }
}
