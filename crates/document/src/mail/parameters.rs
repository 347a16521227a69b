//! The parameters of `Content-Type` and `Content-Disposition` (RFC 2045 and 2231).
//!
//! The library loses a value at a fold or a comment, and decodes each section of a value alone.

use std::{collections::BTreeMap, sync::LazyLock};

use mail_parser::Attribute;
use regex::bytes::{Captures, Regex};

use super::{pattern, text::Text};

/// All that a header says under one name.
#[derive(Default)]
struct Parameter {
    /// From `name=`.
    plain: Option<Vec<u8>>,
    /// From `name*=`, `name*0=`, `name*1*=` and so on, by their numbers.
    sections: BTreeMap<u32, Section>,
}

struct Section {
    bytes: Vec<u8>,
    /// Whether it writes bytes as `%XX`. The first section then starts with `charset'language'`.
    is_escaped: bool,
}

/// The parameters in a header's value that are not empty, with their names in lower case.
pub fn parse(mut rest: &[u8]) -> Vec<Attribute<'static>> {
    let mut parameters = BTreeMap::<String, Parameter>::new();
    while let Some(key) = take_key(&mut rest) {
        let (name, stars) = key.split_at(key.find('*').unwrap_or(key.len()));
        let bytes = take_value(&mut rest, is_file_name(name));
        let parameter = parameters.entry(name.into()).or_default();
        if !stars.is_empty() {
            let number = stars.trim_matches('*').parse().unwrap_or(0);
            let is_escaped = stars.ends_with('*');
            parameter.sections.entry(number).or_insert(Section { bytes, is_escaped });
        } else if !bytes.is_empty() {
            parameter.plain.get_or_insert(bytes);
        }
    }
    let attribute = |(name, parameter): (String, Parameter)| {
        let mut value = parameter.text()?;
        // The standard forbids encoded words here, but most programs write names so.
        if is_file_name(&name) && value.contains("=?") {
            value = Text::of_header(value.as_bytes(), "").text;
        }
        Some(Attribute { name: name.into(), value: value.into() })
    };
    parameters.into_iter().filter_map(attribute).collect()
}

fn is_file_name(name: &str) -> bool {
    matches!(name, "name" | "filename")
}

impl Parameter {
    /// A plain value beside sections is only a stand-in for old programs.
    fn text(&self) -> Option<String> {
        static LABEL: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A([\w.:-]*)'[\w-]*'"));
        let mut joined = Vec::new();
        let mut charset = String::new();
        for (index, section) in self.sections.values().enumerate() {
            let mut bytes = &section.bytes[..];
            if !section.is_escaped {
                joined.extend(bytes);
                continue;
            }
            // Some programs repeat the label in each section.
            if let Some(label) = LABEL.captures(bytes) {
                let named = String::from_utf8_lossy(&label[1]);
                if index == 0 || named == charset {
                    charset = named.into();
                    bytes = &bytes[label[0].len()..];
                }
            }
            joined.extend(unescaped(bytes));
        }
        if joined.is_empty() {
            return Some(String::from_utf8_lossy(self.plain.as_ref()?).into());
        }
        if charset.is_empty() {
            return Some(String::from_utf8_lossy(&joined).into());
        }
        Some(Text::labelled(&charset, &joined).text)
    }
}

fn unescaped(bytes: &[u8]) -> Vec<u8> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| pattern(r"%([[:xdigit:]]{2})"));
    let byte =
        |it: &Captures| data_encoding::HEXUPPER_PERMISSIVE.decode(&it[1]).unwrap_or_default();
    ESCAPE.replace_all(bytes, byte).into()
}

/// Passes over the next `=`, and gives the word before it. It needs no `;`, which some forget.
fn take_key(rest: &mut &[u8]) -> Option<String> {
    let mut key = String::new();
    loop {
        let length = rest.len();
        skip_blanks(rest);
        let follows_blank = rest.len() < length;
        match *rest.split_off_first()? {
            b'=' if !key.is_empty() => return Some(key),
            b'"' => drop(take_quoted(rest)),
            b';' | b'=' | b',' => key.clear(),
            byte => {
                let is_section = byte == b'*' || key.ends_with('*') && byte.is_ascii_digit();
                if follows_blank && !is_section {
                    key.clear();
                }
                key.push(byte.to_ascii_lowercase().into());
            }
        }
    }
}

/// Programs leave out the quotation marks even around names with spaces and brackets.
fn take_value(rest: &mut &[u8], is_file_name: bool) -> Vec<u8> {
    static NEXT_KEY: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A[\w*-]{1,40}=[^?=\s;]"));
    let mut value = Vec::new();
    loop {
        let before = *rest;
        skip_blanks(rest);
        let blanks = &before[..before.len() - rest.len()];
        let may_start_key = blanks.contains(&b'\n') || !blanks.is_empty() && !is_file_name;
        match rest.first() {
            None | Some(b';') => return value,
            Some(b'"') if value.is_empty() => {
                rest.split_off_first();
                return take_quoted(rest);
            }
            Some(_) if value.is_empty() => {}
            Some(_) if may_start_key && NEXT_KEY.is_match(rest) => return value,
            Some(_) => value.extend(blanks.iter().filter(|it| !is_line_end(it))),
        }
        value.extend(rest.split_off_first());
    }
}

/// Takes what follows an opening quotation mark, up to the closing one.
fn take_quoted(rest: &mut &[u8]) -> Vec<u8> {
    let mut value = Vec::new();
    while let Some(byte) = rest.split_off_first() {
        match byte {
            b'"' => break,
            b'\\' => value.extend(rest.split_off_first()),
            _ => value.push(*byte),
        }
    }
    value.retain(|it| !is_line_end(it));
    value
}

/// Passes over spaces, folds and comments.
fn skip_blanks(rest: &mut &[u8]) {
    *rest = rest.trim_ascii_start();
    while let Some(length) = comment_length(rest) {
        *rest = rest[length..].trim_ascii_start();
    }
}

/// Comments may lie inside each other. A bracket that is not closed soon is none.
fn comment_length(bytes: &[u8]) -> Option<usize> {
    const COMMENT_BYTES_MAX: usize = 256;
    let mut inside = bytes.strip_prefix(b"(")?.iter().take(COMMENT_BYTES_MAX).zip(2..);
    let mut depth = 1;
    loop {
        match inside.next()? {
            (b'\\', _) => _ = inside.next(),
            (b'(', _) => depth += 1,
            (b')', length) if depth == 1 => return Some(length),
            (b')', _) => depth -= 1,
            _ => {}
        }
    }
}

fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}
