//! Mends the words that the end of a line has split.

/// Joins two letters for a search, and shows as a space in a snippet.
const JOINER: &str = "\u{200b}";
/// More than any line's indent and quoting.
const GAP_BYTES_MAX: usize = 200;
/// How many lines a page's header or footer may have.
const MARGIN_LINES: usize = 3;
/// How many halves of words may wait at once, and how many ends each is tried with on a page.
const TRIES_MAX: usize = 8;

/// Whether a line may end inside a word of this letter's script: Thai, Lao, Myanmar, Khmer,
/// Japanese, Chinese or Korean.
pub fn runs_on(letter: char) -> bool {
    matches!(
        u32::from(letter),
        0xe00..=0xeff | 0x1000..=0x109f | 0x1780..=0x17ff | 0x3005..=0x3007 | 0x3040..=0xa4cf
            | 0xac00..=0xd7a3 | 0xf900..=0xfaff | 0xff66..=0xff9f | 0x20000..=0x3ffff
    )
}

/// Joins such letters across one line break. It takes text in pieces.
#[derive(Default)]
pub struct Unwrapper {
    /// What has followed such a letter, while it may be a mere break.
    gap: Option<String>,
}

impl Unwrapper {
    /// The text that this piece completes. A gap at the very end is never given.
    pub fn push(&mut self, piece: &str) -> String {
        if self.gap.is_none() && piece.is_ascii() {
            return piece.into();
        }
        let mut text = String::with_capacity(piece.len());
        for next in piece.chars() {
            if let Some(gap) = &mut self.gap {
                let is_quoting = next == '>' && gap.contains('\n');
                if (next.is_whitespace() || is_quoting) && gap.len() < GAP_BYTES_MAX {
                    gap.push(next);
                    continue;
                }
                text += if runs_on(next) && gap.matches('\n').count() == 1 { JOINER } else { gap };
            }
            text.push(next);
            self.gap = runs_on(next).then(String::new);
        }
        text
    }
}

pub fn unwrapped(text: &str) -> String {
    Unwrapper::default().push(text)
}

/// Takes typeset pages. Nothing tells whether a hyphen at a line's end belongs to the word, so
/// those lines follow once more without it.
#[derive(Default)]
pub struct Pages {
    /// The lines whose last word may go on after a footnote, a page's margins or a figure.
    halves: Vec<Half>,
}

struct Half {
    line: String,
    tries: usize,
    is_carried: bool,
}

impl Pages {
    pub fn text(&mut self, page: &str) -> String {
        let (lines, mut text) =
            (Vec::from_iter(page.lines().map(str::trim)), unwrapped(page) + "\n");
        for (at, line) in lines.iter().enumerate() {
            let before = at.checked_sub(1).map_or("", |it| lines[it]);
            if at < MARGIN_LINES || !leads_into(before, line) {
                for half in &mut self.halves {
                    if half.tries < TRIES_MAX && may_end(&half.line, line) {
                        text.extend([&half.line, *line, "\n"]);
                        half.tries += 1;
                    }
                }
            }
            let Some(start) = hyphenated(before) else { continue };
            if line.starts_with(char::is_alphabetic) {
                text.extend([start, line, "\n"]);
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
        text
    }

    fn keep(&mut self, line: &str) {
        self.halves.drain(..self.halves.len().saturating_sub(TRIES_MAX - 1));
        self.halves.push(Half { line: line.into(), tries: 0, is_carried: false });
    }
}

/// Without its hyphen, if it ends inside a word.
fn hyphenated(line: &str) -> Option<&str> {
    line.strip_suffix(['-', '\u{ad}', '‐']).filter(|it| it.ends_with(char::is_alphabetic))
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
        let text = "an off-\nshore trust, 1-\n2 東\u{200b}京\nan offshore trust, 1-\n";
        assert_eq!(super::Pages::default().text(page), text);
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
