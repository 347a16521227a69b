//! Links whose `?path=(…)` a mail filter, a chat or a cut has changed.
//!
//! There is no end to the spellings. So one common kind is undone, and whatever else looks like the
//! remains of a path makes the link an error.

use std::collections::BTreeSet;

use shelf_format::FileKey;
use zeroize::Zeroizing;

use super::{Link, LinkError, START, is_gap};

const REDIRECTED_START: &str = "%3fpath%3d";
/// What a redirect encodes of a path. The percent sign comes last, so that nothing is decoded twice.
const REDIRECTED: [(&str, &str); 3] = [("%2F", "/"), ("%2f", "/"), ("%25", "%")];
/// A question mark in an address, in a raw mail, in HTML and in JSON, without the signs.
const QUESTION_MARKS: [&str; 6] = ["3f", "253f", "63", "x3f", "quest", "u003f"];
/// Fewer than any key has, and more than a file's name has in a row.
const KEY_LETTERS_MIN: usize = 100;
/// Enough of a key's end to find it in a text.
const ENDING_LETTERS: usize = 8;
/// How far after a key the remains of its path are looked for.
const TAIL_CHARS: usize = 400;

/// `text` with each path that a redirect has encoded as it was before.
pub fn out_of_redirects(text: &str) -> Zeroizing<String> {
    let mut plain = Zeroizing::new(String::with_capacity(text.len()));
    let mut rest = text;
    for (at, _) in Zeroizing::new(text.to_ascii_lowercase()).match_indices(REDIRECTED_START) {
        let taken = text.len().saturating_sub(rest.len());
        let Some(at) = at.checked_sub(taken) else { continue };
        let (before, marked) = rest.split_at(at);
        // A file's name may hold the same signs.
        let letters = before.chars().rev().filter(|it| !is_gap(*it));
        if letters.take_while(char::is_ascii_alphanumeric).nth(KEY_LETTERS_MIN).is_none() {
            continue;
        }
        let after = marked.split_at(REDIRECTED_START.len()).1;
        let end = after.find(|it: char| it.is_whitespace() || it == '&').unwrap_or(after.len());
        let (path, beyond) = after.split_at(end);
        // If a line's end lies inside it, undoing the first half would spell another name.
        if !path.contains(')') && !path.contains("%29") {
            continue;
        }
        let undo = |path: String, (from, to): (&str, &str)| path.replace(from, to);
        plain.extend([before, "?path=", &REDIRECTED.into_iter().fold(path.into(), undo)]);
        rest = beyond;
    }
    plain.push_str(rest);
    plain
}

/// Tells which keys of `links` are followed in `text` by the remains of a path.
/// With `is_before_path`, a path that belongs to no key follows the text.
pub fn before_lost_paths(
    text: &str,
    is_before_path: bool,
    links: &[Result<Link, LinkError>],
) -> impl Fn(&FileKey) -> bool + use<> {
    let text = Zeroizing::new([text, if is_before_path { START } else { "" }].concat());
    let endings = BTreeSet::from_iter(links.iter().flatten().map(|link| ending(&link.key)));
    let (mut lost, mut last) = (BTreeSet::new(), [0; ENDING_LETTERS]);
    let mut letters = text.chars();
    while let Some(letter) = letters.find(char::is_ascii_alphanumeric) {
        last = pushed(last, letter.to_ascii_lowercase() as u8);
        if endings.contains(&last) && is_remains_of_path(letters.as_str()) {
            lost.insert(last);
        }
    }
    move |key| lost.contains(&ending(key))
}

fn ending(key: &FileKey) -> [u8; ENDING_LETTERS] {
    key.expose_text().bytes().fold([0; ENDING_LETTERS], pushed)
}

fn pushed([_, b, c, d, e, f, g, h]: [u8; ENDING_LETTERS], letter: u8) -> [u8; ENDING_LETTERS] {
    [b, c, d, e, f, g, h, letter]
}

fn is_remains_of_path(after_key: &str) -> bool {
    let tail = Zeroizing::new(String::from_iter(after_key.chars().take(TAIL_CHARS)).to_lowercase());
    let ends_address = |it: char| it.is_whitespace() || "\"],".contains(it);
    let address = tail.split(ends_address).next().unwrap_or_default();
    has_word_path(address) || is_cut_start(address) || is_wrapped_start(&without_markup(&tail))
}

/// Not as a part of another word, such as "sympathy".
fn has_word_path(address: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic();
    address.match_indices("path").any(|(at, word)| {
        let (before, rest) = address.split_at(at);
        let is_after_mark = QUESTION_MARKS.iter().any(|mark| before.ends_with(mark));
        (is_after_mark || !before.ends_with(is_letter))
            && !rest.split_at(word.len()).1.starts_with(is_letter)
    })
}

/// Without the tags and the codes of spaces that HTML and raw mail put at a line's end.
fn without_markup(tail: &str) -> Zeroizing<String> {
    let outside_tags = tail.split('<').enumerate().map(|(number, part)| match number {
        0 => part,
        _ => part.split_once('>').map_or(part, |(_, after)| after),
    });
    let plain = Zeroizing::new(String::from_iter(outside_tags));
    let codes = ["&gt;", "&nbsp;", "&shy;", "=20", "=0d", "=0a"];
    codes.into_iter().fold(plain, |text, code| Zeroizing::new(text.replace(code, " ")))
}

/// A question mark alone ends a question. With a part of "path" or with dots, it was cut short.
fn is_cut_start(address: &str) -> bool {
    let Some(rest) = address.strip_prefix('?').or(address.strip_prefix("%3f")) else {
        return false;
    };
    let word = rest.trim_end_matches(|it: char| !it.is_alphanumeric());
    ["p", "pa", "pat"].contains(&word) || rest.starts_with('…') || rest.starts_with("...")
}

/// A question mark and the word "path", with any signs and line breaks among them.
fn is_wrapped_start(tail: &str) -> bool {
    let signs = tail.split(|it: char| it.is_ascii_alphanumeric()).next().unwrap_or_default();
    let kept = tail.chars().filter(|it| it.is_ascii_alphanumeric() || "(%".contains(*it));
    let kept = Zeroizing::new(String::from_iter(kept));
    let letters = kept.trim_start_matches('%');
    let plain = signs.contains(['?', '？']).then_some(letters);
    let encoded = QUESTION_MARKS.into_iter().filter_map(|mark| letters.strip_prefix(mark));
    let mut after_word = plain.into_iter().chain(encoded).filter_map(|it| it.strip_prefix("path"));
    after_word.any(|it| !it.starts_with(|it: char| it.is_ascii_alphabetic()))
}
