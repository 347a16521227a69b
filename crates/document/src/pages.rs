//! Mends the words and phrases that typesetting has split.

use std::collections::BTreeSet;

use shelf_format::passages::{BREAK, BREAK_LINE, GUESSED};

use crate::{
    margins::{MARGIN_LINES, Margins},
    wrapping::{runs_on, unwrapped},
};

/// How many halves of words may wait at once, and how many ends each is tried with on a page.
const TRIES_MAX: usize = 8;
/// What a passage has on either side of a split, for the sake of phrases.
const CONTEXT_LINES: usize = 3;

/// Takes typeset pages. Nothing tells whether a hyphen at a line's end belongs to the word, so
/// those lines follow once more without it.
#[derive(Default)]
pub struct Pages {
    /// The lines whose last word may go on after a footnote, a page's margins or a figure.
    halves: Vec<Half>,
    /// Each page's first and last lines.
    ends: Vec<[Vec<String>; 2]>,
}

struct Half {
    line: String,
    tries: usize,
    is_carried: bool,
}

impl Pages {
    pub fn text(&mut self, page: &str) -> String {
        let lines = Vec::from_iter(page.lines().map(|it| it.trim().trim_matches(BREAK)));
        let own = &lines[..page.split(BREAK).next().map_or(0, |it| it.lines().count())];
        let count = own.len().min(MARGIN_LINES + CONTEXT_LINES);
        let ends = [&own[..count], &own[own.len() - count..]];
        self.ends.push(ends.map(|lines| lines.iter().map(|it| it.to_string()).collect()));
        let (mut text, has_hyphen) = (unwrapped(page), |it: &&str| hyphenated(it).is_some());
        if lines.iter().any(has_hyphen) {
            text.extend([BREAK_LINE, &mended(&lines, |_| true)]);
        }
        for (at, line) in lines.iter().enumerate() {
            let before = at.checked_sub(1).map_or("", |it| lines[it]);
            if at < MARGIN_LINES || !leads_into(before, line) {
                for half in &mut self.halves {
                    if half.tries < TRIES_MAX && may_end(&half.line, line) {
                        text += &format!("{BREAK_LINE}{GUESSED}{}{line}", half.line);
                        half.tries += 1;
                    }
                }
            }
            let Some(start) = hyphenated(before) else { continue };
            let from = at.saturating_sub(CONTEXT_LINES);
            let near = &lines[from..lines.len().min(at + CONTEXT_LINES)];
            // The other hyphens nearby may belong to their words.
            if near.iter().copied().filter(has_hyphen).count() > 1 {
                text.extend([BREAK_LINE, &mended(near, |it| from + it + 1 == at)]);
            }
            let is_last = |more| lines.get(at + more).is_none_or(|it: &&str| it.is_empty());
            if !may_end(start, line) || (1..=MARGIN_LINES).any(is_last) {
                self.keep(start);
            }
        }
        lines.last().and_then(|it| hyphenated(it)).into_iter().for_each(|it| self.keep(it));
        self.halves.retain_mut(|half| {
            let was_tried = std::mem::take(&mut half.tries) > 0;
            !(std::mem::replace(&mut half.is_carried, true) && was_tried)
        });
        text + BREAK_LINE
    }

    /// For each page's end, the passages that go on to the next, with their margins and without.
    pub fn finish(self) -> Vec<String> {
        let (margins, mut texts) = (Margins::of(&self.ends), Vec::new());
        for (page, [[_, last], [first, _]]) in self.ends.array_windows().enumerate() {
            let guess = (margins.footer(page, last), margins.header(page + 1, first));
            let mut passages = Vec::new();
            for (footer, header) in [(0, 0), guess] {
                let mut lines = Vec::from_iter(last[..last.len() - footer].iter().map(|it| &**it));
                let is_in_word = |it: &&str| hyphenated(it).is_some() || it.ends_with(runs_on);
                lines.extend(
                    (footer + header > 0 && !lines.last().is_some_and(is_in_word)).then_some("…"),
                );
                lines.extend(first[header..].iter().map(|it| &**it));
                // If those lines may be margins, a word that runs into them is a guess too.
                let ends_in_word = last.last().is_some_and(|it| hyphenated(it).is_some());
                let is_guess = footer + header > 0 || guess != (0, 0) && ends_in_word;
                let mark = String::from_iter(is_guess.then_some(GUESSED));
                passages.extend([true, false].map(|all| mark.clone() + &mended(&lines, |_| all)));
            }
            passages.dedup();
            texts.push(passages.iter().flat_map(|it| [it, BREAK_LINE]).collect());
        }
        texts
    }

    fn keep(&mut self, line: &str) {
        self.halves.drain(..self.halves.len().saturating_sub(TRIES_MAX - 1));
        self.halves.push(Half { line: line.into(), tries: 0, is_carried: false });
    }
}

/// For each of some pages in a row, its own passages and those that start on an earlier page.
pub fn passages_by_page(pages: &[&str]) -> Vec<[Vec<String>; 2]> {
    let split = |text: &str| BTreeSet::from_iter(text.split(BREAK).map(|it| it.trim().to_owned()));
    let mut all = Pages::default();
    let texts = Vec::from_iter(pages.iter().map(|it| all.text(it)));
    let starts = [String::new()].into_iter().chain(all.finish());
    Vec::from_iter(pages.iter().zip(texts).zip(starts).map(|((page, text), start)| {
        let own = split(&Pages::default().text(page));
        let carried = &split(&(text + &start)) - &own;
        [own, carried].map(Vec::from_iter)
    }))
}

/// Joins `lines`, and the word that each chosen one hyphenates.
fn mended(lines: &[&str], is_chosen: impl Fn(usize) -> bool) -> String {
    let goes_on =
        |at: usize| lines.get(at + 1).is_some_and(|it| it.starts_with(char::is_alphabetic));
    let pieces = lines.iter().enumerate().flat_map(|(at, line)| match hyphenated(line) {
        Some(start) if goes_on(at) && is_chosen(at) => [start, ""],
        _ => [line, "\n"],
    });
    unwrapped(&String::from_iter(pieces))
}

/// Without its hyphen, if it ends inside a word.
fn hyphenated(line: &str) -> Option<&str> {
    // Chromium draws a hyphen after a soft one.
    let start = line.strip_suffix(['-', '\u{ad}', '‐'])?.trim_end_matches('\u{ad}');
    start.ends_with(char::is_alphabetic).then_some(start)
}

/// Whether two lines look like the middle of one paragraph.
fn leads_into(line: &str, next: &str) -> bool {
    let is_open = line.ends_with(|it: char| it.is_alphabetic() || it == ',');
    hyphenated(line).is_some() || is_open && 4 * line.len() > 3 * next.len()
}

/// No capital follows a small letter within a word.
fn may_end(start: &str, end: &str) -> bool {
    end.starts_with(char::is_alphabetic)
        && !(start.ends_with(char::is_lowercase) && end.starts_with(char::is_uppercase))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_page_has_a_hyphenated_word_both_ways() {
        let page = "an off-\nshore trust, 1-\n2 東\n京";
        let text =
            "an off-\nshore trust, 1-\n2 東\u{200b}京|an offshore trust, 1-\n2 東\u{200b}京|";
        assert_eq!(super::Pages::default().text(page), text.replace('|', super::BREAK_LINE));
    }

    #[test]
    fn a_word_goes_on_after_notes_margins_and_figures() {
        for pages in [
            &["an off-", "shore trust"][..],
            &["an off-\n1 A note\nof\nfour\nlines.\n7", "8 Report\nshore trust"],
            &["an off-\npage 7", "draft\nshore trust"],
            &["an off-\n7", "Figure 1\n8", "A\nB\nTable 2: What\nwas paid.\nshore trust"],
            &["an off-\n1 A column's note.\nshore trust\nof\nfour\nlines"],
        ] {
            let mut reader = super::Pages::default();
            let text = String::from_iter(pages.iter().map(|it| reader.text(it)));
            assert!(text.contains("an offshore trust"), "{text}");
        }
    }
}
