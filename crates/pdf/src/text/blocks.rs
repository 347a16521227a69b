//! The shape of a paragraph, which shows where a word that is drawn late is missing from it.

use std::collections::BTreeMap;

/// How far apart the baselines of a paragraph are, in units of the font's size.
const LINE_SPACING: std::ops::Range<f64> = 0.8..2.6;

/// Where some text of one line stands, along its baseline and across it.
#[derive(Clone, Copy)]
pub struct Span {
    pub left: f64,
    pub right: f64,
    pub baseline: f64,
    pub size: f64,
}

impl Span {
    /// Whether `next` may be the next line of this one's paragraph.
    pub fn is_above(self, next: Self) -> bool {
        LINE_SPACING.contains(&((next.baseline - self.baseline) / self.size))
            && next.left < self.right
            && self.left < next.right
    }
}

struct Line {
    span: Span,
    /// The narrowest gap after one of its spaces.
    stretch: Option<f64>,
}

/// The lines so far, by numbers that rise in the order of drawing.
#[derive(Default)]
pub struct Lines(BTreeMap<usize, Line>);

impl Lines {
    /// Adds some text to a line. `stretch` is the gap before it, if that follows a space.
    pub fn add(&mut self, number: usize, span: Span, stretch: Option<f64>) {
        let line = self.0.entry(number).or_insert(Line { span, stretch });
        line.span.left = line.span.left.min(span.left);
        line.span.right = line.span.right.max(span.right);
        line.stretch = line.stretch.into_iter().chain(stretch).reduce(f64::min);
    }

    /// Whether all of a line stands to the right of `place`.
    pub fn begins_after(&self, number: usize, place: f64) -> bool {
        self.0.get(&number).is_some_and(|line| line.span.left > place)
    }

    pub fn stretch(&self, number: usize) -> Option<f64> {
        self.0.get(&number)?.stretch
    }

    /// Whether `word`, at an end of a line, lies within the width of that line's paragraph.
    pub fn has_room_for(&self, number: usize, word: Span) -> bool {
        let Some(line) = self.0.get(&number).map(|line| line.span) else { return false };
        let with_word =
            Span { left: line.left.min(word.left), right: line.right.max(word.right), ..line };
        let above = self.0.range(..number).next_back().map(|(_, it)| it.span);
        let below = self.0.range(number + 1..).next().map(|(_, it)| it.span);
        let above = above.filter(|it| it.is_above(with_word));
        let below = below.filter(|it| with_word.is_above(*it));
        if word.left < line.left {
            // The line above may be a heading over several cells, so the one below says more.
            below.or(above).is_some_and(|it| it.left < line.left - word.size)
        } else {
            // The last line of a paragraph is short, so either will do.
            above.into_iter().chain(below).any(|it| it.right > word.left + word.size / 2.0)
        }
    }
}
