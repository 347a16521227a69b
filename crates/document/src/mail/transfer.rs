//! Undoes a part's transfer encoding, and changes nothing else.

use std::{borrow::Cow, sync::LazyLock};

use data_encoding::{BASE64_NOPAD, Encoding, HEXUPPER_PERMISSIVE, Specification};
use regex::bytes::{Captures, Regex};
use serde::{Deserialize, Serialize};

use super::pattern;

/// Why the bytes that were attached are not known for sure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Flaw {
    #[error("the mail is cut short inside it")]
    Cut,
    #[error("its encoding is damaged")]
    BadEncoding,
    #[error("its encoding is of an unknown kind")]
    UnknownEncoding,
    #[error("its headers are damaged")]
    BadHeaders,
    #[error("the mail holds only a piece of it, or a note of where it is")]
    Elsewhere,
}

/// With a flaw, the bytes are only what could be made out.
type Decoded<'a> = (Cow<'a, [u8]>, Option<Flaw>);

/// What follows a body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Boundary,
    /// The end of a mail that has no boundaries.
    Mail,
    /// A boundary should, but the mail ends.
    Missing,
}

/// `label` is the value of `Content-Transfer-Encoding`.
pub fn decode<'a>(label: &[u8], body: &'a [u8], end: End) -> Decoded<'a> {
    static NOISE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?s)\([^)]*\)|;.*|[\W_]"));
    let cut = (end == End::Missing).then_some(Flaw::Cut);
    match &*NOISE.replace_all(label, b"").to_ascii_lowercase() {
        b"" | b"7bit" | b"7bits" | b"8bit" | b"8bits" | b"binary" => (body.into(), cut),
        b"base64" => base64(body, end),
        b"quotedprintable" => {
            let (bytes, flaw) = quoted_printable(body);
            (bytes, cut.or(flaw))
        }
        b"uue" | b"uuencode" | b"xuue" | b"xuuencode" => {
            let mut bytes = Vec::new();
            let is_flawed = uuencoded(body, &mut bytes).is_none();
            (bytes.into(), is_flawed.then_some(cut.unwrap_or(Flaw::BadEncoding)))
        }
        _ => (body.into(), Some(Flaw::UnknownEncoding)),
    }
}

pub fn base64(body: &[u8], end: End) -> Decoded<'static> {
    static DIGITS: LazyLock<Encoding> = LazyLock::new(|| digits(BASE64_NOPAD.specification()));
    let mut text = body.to_vec();
    text.retain(|byte| !byte.is_ascii_whitespace());
    let count = text.iter().take_while(|it| it.is_ascii_alphanumeric() || b"+/".contains(it));
    let count = count.count();
    let (digits, rest) = text.split_at(count - usize::from(count % 4 == 1));
    // A digit that is lost shifts all later bytes, and only the length shows it.
    let fits = text.len().is_multiple_of(4) && rest.iter().all(|byte| *byte == b'=');
    let flaw = match end {
        // Only padding shows that the digits have come to their end.
        End::Missing if !fits || count % 4 == 0 => Some(Flaw::Cut),
        End::Mail if !fits && count == text.len() => Some(Flaw::Cut),
        _ => (!fits).then_some(Flaw::BadEncoding),
    };
    match DIGITS.decode(digits) {
        Ok(bytes) => (bytes.into(), flaw),
        Err(_) => (Cow::default(), Some(Flaw::BadEncoding)),
    }
}

/// Line ends, and spaces before them, stay as they are written.
pub fn quoted_printable(body: &[u8]) -> Decoded<'_> {
    static ESCAPE: LazyLock<Regex> =
        LazyLock::new(|| pattern(r"=(?:([[:xdigit:]]{2})|([ \t]*(?:\r?\n|\z)))?"));
    let mut flaw = None;
    let bytes = ESCAPE.replace_all(body, |found: &Captures| match (found.get(1), found.get(2)) {
        (Some(hex), _) => HEXUPPER_PERMISSIVE.decode(hex.as_bytes()).unwrap_or_default(),
        (_, Some(_)) => Vec::new(),
        _ => {
            flaw = Some(Flaw::BadEncoding);
            b"=".into()
        }
    });
    (bytes, flaw)
}

/// `None` unless `body` is one whole file, from `begin` to `end`.
fn uuencoded(body: &[u8], bytes: &mut Vec<u8>) -> Option<()> {
    static DIGITS: LazyLock<Encoding> = LazyLock::new(|| {
        let mut rules = Specification::new();
        rules.symbols.extend(' '..='_');
        (rules.translate.from, rules.translate.to) = ("`".into(), " ".into());
        digits(rules)
    });
    let lines = body.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii_end);
    let mut lines = lines.filter(|line| !line.is_empty());
    lines.next().filter(|line| line.starts_with(b"begin "))?;
    // Where zeros are written as spaces, a line may have lost its last ones.
    let has_spaces = !body.contains(&b'`');
    while let Some(line) = lines.next() {
        if line == b"end" {
            return lines.next().is_none().then_some(());
        }
        let (&count @ b' '..=b'`', digits) = line.split_first()? else { return None };
        let (count, mut digits) = (usize::from((count - b' ') % 64), digits.to_vec());
        let (least, full) = ((count * 4).div_ceil(3), count.div_ceil(3) * 4);
        // Some programs add a digit to check each line by.
        if digits.len() > full + 1 || digits.len() < least && !has_spaces {
            return None;
        }
        digits.resize(full, b' ');
        bytes.extend(DIGITS.decode(&digits).ok()?.get(..count)?);
    }
    None
}

/// Not every encoder clears the bits that its last digit has to spare.
fn digits(mut rules: Specification) -> Encoding {
    rules.check_trailing_bits = false;
    rules.encoding().expect("it is tested")
}
