//! A few words that are drawn late, and touch an end of an earlier line.
//!
//! They may be a link that juts out of its paragraph, or a short cell beside another. Nothing tells
//! which, so they stay where they were drawn, and a search also gets them in that line, as a guess.

use shelf_format::passages::{BREAK_LINE, GUESSED};

use super::{Word, blocks::Span};

const WORDS_MAX: usize = 4;
/// How many earlier lines are looked through.
const LINES_MAX: usize = 200;
/// From touching to a wide space, in units of the font's size.
const GAPS: std::ops::Range<f64> = -0.1..0.65;
const BASELINE_SLACK: f64 = 0.06;

struct Line {
    text: String,
    /// `None` unless it is level and drawn.
    span: Option<Span>,
    words: usize,
}

/// The passages with such words in place. `spelled` has the text of each of `words`.
pub fn in_place(words: &[Word], spelled: &[String]) -> String {
    let words = Vec::from_iter(words.iter().zip(spelled));
    let lines = Vec::from_iter(words.split_inclusive(|it| it.0.text.ends_with('\n')).map(Line::of));
    let text = |at: Option<usize>| at.and_then(|at| lines.get(at)).map_or("", |it| &it.text);
    let mut passages = String::new();
    for (at, stray) in lines.iter().enumerate().filter(|(_, it)| it.words <= WORDS_MAX) {
        let Some(span) = stray.span else { continue };
        let span_of = |at: Option<usize>| lines.get(at?)?.span;
        let is_in_block = span_of(Some(at + 1)).is_some_and(|next| span.is_above(next))
            || span_of(at.checked_sub(1)).is_some_and(|last| last.is_above(span));
        let is_touched = |home: &usize| lines[*home].span.is_some_and(|it| touch(it, span));
        let homes = at.saturating_sub(LINES_MAX)..at;
        let Some(home) = homes.filter(|_| !is_in_block).rfind(is_touched) else { continue };
        let mut pair = [&*lines[home].text, &stray.text];
        if lines[home].span.is_some_and(|it| span.left < it.left) {
            pair.reverse();
        }
        let after = text(Some(home + 1).filter(|it| *it != at));
        let before = text(home.checked_sub(1));
        passages += &format!("{BREAK_LINE}{GUESSED}{before}\n{}\n{after}", pair.join(" "));
    }
    passages
}

impl Line {
    /// `words` is not empty.
    fn of(words: &[(&Word, &String)]) -> Self {
        let first = words[0].0;
        let span = Span {
            left: words.iter().map(|it| it.0.x).fold(f32::MAX, f32::min).into(),
            right: words.iter().map(|it| it.0.x + it.0.width).fold(f32::MIN, f32::max).into(),
            baseline: first.y.into(),
            size: first.size.into(),
        };
        Self {
            text: String::from_iter(words.iter().map(|it| it.1.as_str())).trim_end().into(),
            span: (first.angle.abs() < 0.01 && !first.is_invisible).then_some(span),
            words: words.len(),
        }
    }
}

fn touch(one: Span, other: Span) -> bool {
    let gap = (one.left - other.right).max(other.left - one.right);
    (one.baseline - other.baseline).abs() < BASELINE_SLACK * one.size
        && GAPS.contains(&(gap / one.size))
}
