//! Reads escapes both ways, where nothing says whether a text has them.
//!
//! `Dear\nAnn` may be JSON in a table's cell, and `C:\new` a path. So the text stays as it is, and
//! each passage with an escape follows once more, decoded. So does one with a raised letter, which
//! is part of the word in `m²`, and a footnote's mark in `Orlov²`.

use std::{ops::Range, sync::LazyLock};

use regex::{Captures, Regex};
use shelf_format::passages::BREAK_LINE;

use crate::{
    escapes::{BACKSLASHES, REFERENCES, decode, pattern},
    level,
};

/// Passages wait until so much text has passed.
const WINDOW_BYTES: usize = 1 << 20;
/// What a passage has on either side of an escape, which is about the longest phrase.
const CONTEXT_BYTES: usize = 500;
/// As for HTML in JSON in JSON in a log.
const LAYERS_MAX: usize = 4;
/// A run of bytes, as addresses, web servers' logs and Git spell them.
const BYTES: &str = r"(?:%[[:xdigit:]]{2})+|(?:\\x[[:xdigit:]]{2})+|(?:\\[0-3][0-7]{2})+";
/// A character's number, as Rust, Python and JavaScript spell it.
const NUMBERED: &str = r"\\u\{[[:xdigit:]]{1,6}\}|\\U[[:xdigit:]]{8}|%u[[:xdigit:]]{4}";
/// A terminal's colours, and the tags that only change how letters look.
const COLOURS: &str = r"\x1b\[[0-9;]*[mK]";
const TAGS: &str = r"(?:</?(?:a|b|em|font|i|mark|span|strong|u|wbr)(?: [^<>]*)?>)+";

/// Takes one file's text in pieces.
#[derive(Default)]
pub struct Rereader {
    window: String,
}

impl Rereader {
    pub fn push(&mut self, mut piece: &str, tell: &mut dyn FnMut(&str)) {
        if self.window.len() >= WINDOW_BYTES {
            let (word_end, rest) = piece.split_at(gap_after(piece, 0));
            self.window += word_end;
            tell(word_end);
            // The window's end is told again, so that no phrase is cut.
            let end = gap_before(&self.window, self.window.len() - CONTEXT_BYTES);
            let end = self.window[end..].to_owned();
            if self.finish(tell) {
                tell(BREAK_LINE);
                tell(&end);
            }
            (self.window, piece) = (end, rest);
        }
        self.window += piece;
        tell(piece);
    }

    /// Tells the passages that wait, and says whether there were any.
    pub fn finish(&mut self, tell: &mut dyn FnMut(&str)) -> bool {
        let window = std::mem::take(&mut self.window);
        let layers = std::iter::successors(decoded(&window), |text| decoded(text)).take(LAYERS_MAX);
        layers
            .chain(without_marks(&window))
            .chain(without_brackets(&window))
            .inspect(|text| tell(text))
            .count()
            > 0
    }
}

/// The passages that change when one layer of escapes is undone.
fn decoded(text: &str) -> Option<String> {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let letter = r"[[:alnum:][:^ascii:]]";
        let usual = r"\\[nrtfb]|\\u[[:xdigit:]]{4}|&#?[[:alnum:]]+;";
        pattern(&format!("{usual}|{BYTES}|{NUMBERED}|{COLOURS}|{letter}{TAGS}{letter}"))
    });
    static ESCAPES: LazyLock<Regex> = LazyLock::new(|| {
        let usual = format!("{}|{}", *BACKSLASHES, *REFERENCES);
        pattern(&format!("{usual}|({BYTES})|({NUMBERED})|({COLOURS}|{TAGS})"))
    });
    let undo = |found: &Captures| match (2..=4).find(|group| found.get(*group).is_some()) {
        Some(2) => decode_bytes(&found[0]),
        Some(3) => {
            let number = u32::from_str_radix(found[0][2..].trim_matches(['{', '}']), 16);
            number.ok().and_then(char::from_u32).unwrap_or(' ').into()
        }
        Some(_) => String::new(),
        None => decode(found),
    };
    passages(text, &SIGNS, |passage| ESCAPES.replace_all(passage, undo).into())
}

/// The passages with raised or lowered letters, which are moved to their ends.
fn without_marks(text: &str) -> Option<String> {
    static MARKS: LazyLock<Regex> = LazyLock::new(|| pattern(&format!("[{}]+", level::letters())));
    passages(text, &MARKS, |passage| {
        let marks = MARKS.find_iter(passage).map(|it| it.as_str());
        Vec::from_iter(MARKS.split(passage).chain(marks)).join("…")
    })
}

/// The passages with raised or lowered letters in brackets, which are joined to their words.
fn without_brackets(text: &str) -> Option<String> {
    static MARKS: LazyLock<Regex> = LazyLock::new(|| pattern(level::BRACKETED));
    passages(text, &MARKS, |passage| MARKS.replace_all(passage, "$1").into())
}

/// The passages around `signs` that `change` changes, each after a break.
fn passages(text: &str, signs: &Regex, change: impl Fn(&str) -> String) -> Option<String> {
    let mut places = Vec::<Range<usize>>::new();
    for sign in signs.find_iter(text) {
        match places.last_mut() {
            Some(last) if sign.start() <= last.end + 2 * CONTEXT_BYTES => last.end = sign.end(),
            _ => places.push(sign.range()),
        }
    }
    let mut all = String::new();
    for Range { start, end } in places {
        let start = gap_before(text, start.saturating_sub(CONTEXT_BYTES));
        let passage = &text[start..gap_after(text, end + CONTEXT_BYTES)];
        let changed = change(passage);
        if changed != passage {
            all.extend([BREAK_LINE, &changed]);
        }
    }
    Some(all).filter(|all| !all.is_empty())
}

/// Where they are no UTF-8, each is a character's number, as in Python and JavaScript.
fn decode_bytes(run: &str) -> String {
    let radix = if run.contains(['%', 'x']) { 16 } else { 8 };
    let bytes = run.split(['%', '\\', 'x']).filter_map(|it| u8::from_str_radix(it, radix).ok());
    String::from_utf8(bytes.clone().collect()).unwrap_or_else(|_| bytes.map(char::from).collect())
}

/// Whether a text can be cut after this byte, with no harm to a word or an escape.
fn is_gap(byte: &u8) -> bool {
    byte.is_ascii() && !byte.is_ascii_alphanumeric() && !br"\&#%".contains(byte)
}

fn gap_before(text: &str, at: usize) -> usize {
    let from = at.saturating_sub(CONTEXT_BYTES);
    let gap = text.as_bytes()[from..at].iter().rposition(is_gap);
    text.floor_char_boundary(from + gap.map_or(0, |gap| gap + 1))
}

fn gap_after(text: &str, at: usize) -> usize {
    let rest = text.as_bytes().get(at..).unwrap_or_default();
    let gap = rest.iter().take(CONTEXT_BYTES).position(is_gap);
    text.floor_char_boundary(at + gap.map_or(CONTEXT_BYTES, |gap| gap + 1))
}
