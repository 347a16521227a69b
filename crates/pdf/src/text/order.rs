//! Puts letters that are drawn out of turn where they stand.
//!
//! A browser draws a link after its paragraph, and LibreOffice the letters of a second font after
//! their line. All else keeps the order of drawing, which alone tells columns and cells apart.

use std::collections::BTreeMap;

use hayro::kurbo::{Affine, Point, Vec2};

use super::{
    blocks::{Lines, Span},
    letters::Letter,
    lines::{LINE_GAP, WIDE_SPACING, WORD_GAP, step},
};

/// How far two letters of a word may reach into each other.
const KERNING_MAX: f64 = 0.3;
/// How exactly a browser sets a word beside a space.
const SPACE_SLACK: f64 = 0.005;
/// And how exactly it spreads the words of a justified line.
const STRETCH_SLACK: f64 = 0.07;
/// A word that touches one of the first on its left, or one of the second on its right, belongs to it.
const OPENING_SIGNS: &str = "([{“‘„«$€£#@-";
const CLOSING_SIGNS: &str = ",.;:!?)]}”’»%，。、";
/// A browser rounds baselines to its pixels.
const BASELINE_SLACK: f64 = 0.06;
/// Places are compared in these parts of the page's width.
const GRID: f64 = 4000.0;

/// Letters that are drawn in a row, with no gap.
struct Run {
    letters: Vec<Letter>,
    /// Its slope and baseline on the grid, and whether it is invisible.
    track: (i32, i64, bool),
    /// Along the baseline.
    left: f64,
    right: f64,
    size: f64,
    turn: Turn,
}

/// When a run is read.
#[derive(Clone, Copy, Default)]
struct Turn {
    line: usize,
    /// How far along it. Runs that are drawn in turn never go back.
    place: f64,
    is_late: bool,
}

/// The earlier runs, by their tracks and left ends.
type Drawn = BTreeMap<((i32, i64, bool), i64), usize>;

pub fn as_placed(letters: Vec<Letter>) -> Vec<Letter> {
    let (mut runs, mut drawn) = (runs(letters), Drawn::new());
    let mut lines = Lines::default();
    let begin_blocks = begin_blocks(&runs);
    for at in 0..runs.len() {
        let (earlier, run) = (&runs[..at], &runs[at]);
        let last = earlier.last().map(|it| (it.turn, step(it.last(), &run.letters[0])));
        let home = run.home(earlier, &drawn, &lines, begin_blocks[at]);
        let turn = match last.filter(|(_, step)| step.y.abs() <= LINE_GAP) {
            Some((last, step)) if home.is_none() || (0.0..WIDE_SPACING).contains(&step.x) => {
                // What follows a late word at a distance is another line's.
                let is_apart = last.is_late && step.x.abs() >= WIDE_SPACING;
                // So is a cell that is drawn after the one on its right.
                let is_apart =
                    is_apart || lines.begins_after(last.line, run.right) && begin_blocks[at];
                (!is_apart).then(|| Turn { place: last.place.max(run.left), ..last })
            }
            _ => home.map(|line| Turn { line, place: run.left, is_late: true }),
        };
        let turn = turn.unwrap_or(Turn { line: at, place: run.left, is_late: false });
        if !run.last().is_vertical {
            drawn.insert((run.track, (run.left * GRID) as i64), at);
        }
        let before = earlier.last().filter(|it| it.turn.line == turn.line && !turn.is_late);
        let stretch = before.filter(|it| it.ends_in_space()).map(|it| run.left - it.right);
        lines.add(turn.line, run.span(), stretch);
        runs[at].turn = turn;
    }
    runs.sort_by(|a, b| a.turn.line.cmp(&b.turn.line).then(a.turn.place.total_cmp(&b.turn.place)));
    runs.into_iter().flat_map(|run| run.letters).collect()
}

fn runs(letters: Vec<Letter>) -> Vec<Run> {
    let mut all = Vec::<Vec<Letter>>::new();
    for letter in letters {
        let goes_on = |last: &Letter| {
            let step = step(last, &letter);
            step.y.abs() <= LINE_GAP && (-KERNING_MAX..WORD_GAP).contains(&step.x)
        };
        match all.last_mut().filter(|run| run.last().is_some_and(goes_on)) {
            Some(run) => run.push(letter),
            None => all.push(vec![letter]),
        }
    }
    all.into_iter().map(Run::new).collect()
}

/// For each run, whether the line that it begins is followed at once by one below it. A cell's is,
/// and a late word's is not.
fn begin_blocks(runs: &[Run]) -> Vec<bool> {
    let is_same_line = |run: &Run, next: &Run| {
        let step = step(run.last(), &next.letters[0]);
        step.y.abs() <= LINE_GAP && step.x > -KERNING_MAX
    };
    let lines = Vec::from_iter(runs.chunk_by(is_same_line));
    let span = |line: &[Run]| Span { right: line[line.len() - 1].right, ..line[0].span() };
    let mut begin_blocks = Vec::new();
    for (at, line) in lines.iter().enumerate() {
        let has_next = lines.get(at + 1).is_some_and(|next| span(line).is_above(span(next)));
        begin_blocks.extend(line.iter().map(|_| has_next));
    }
    begin_blocks
}

impl Run {
    /// `letters` is not empty.
    fn new(letters: Vec<Letter>) -> Self {
        let (first, last) = (&letters[0], &letters[letters.len() - 1]);
        let [a, b, ..] = first.place.as_coeffs();
        let along = Vec2::new(a, b);
        let level = Affine::rotate(-along.atan2());
        let start = level * first.place * Point::ZERO;
        let right = (level * last.place * Point::new(last.width, 0.0)).x;
        let slope = along.atan2().to_degrees().round() as i32;
        let track = (slope, (start.y * GRID).round() as i64, first.is_invisible);
        Self { letters, track, left: start.x, right, size: along.hypot(), turn: Turn::default() }
    }

    fn last(&self) -> &Letter {
        &self.letters[self.letters.len() - 1]
    }

    fn ends_in_space(&self) -> bool {
        self.last().text == " "
    }

    fn span(&self) -> Span {
        let baseline = self.track.1 as f64 / GRID;
        Span { left: self.left, right: self.right, baseline, size: self.size }
    }

    /// The line of an earlier run that this one touches, if it covers none.
    fn home(
        &self,
        earlier: &[Run],
        drawn: &Drawn,
        lines: &Lines,
        begins_block: bool,
    ) -> Option<usize> {
        // Recognised text is in the order of reading already, and its places are rough.
        if self.last().is_invisible {
            return None;
        }
        if self.last().is_vertical {
            return None;
        }
        let is_blank = self.letters.iter().all(|it| it.text.trim().is_empty());
        let ((slope, baseline, is_invisible), left) = (self.track, (self.left * GRID) as i64);
        let reach = (self.size * BASELINE_SLACK * GRID).ceil().clamp(1.0, 8.0) as i64;
        let neighbours = (-reach..=reach).flat_map(|shift| {
            let track = (slope, baseline.saturating_add(shift), is_invisible);
            let before = drawn.range((track, i64::MIN)..(track, left)).next_back();
            before.into_iter().chain(drawn.range((track, left)..=(track, i64::MAX)).next())
        });
        let gap = |it: &Run| {
            let gap = (it.left - self.right).max(self.left - it.right) / self.size;
            // A comma may be tucked under the letter before it.
            let is_sign = it.letters[0].text.starts_with(|it| CLOSING_SIGNS.contains(it));
            if is_sign && (-KERNING_MAX..0.0).contains(&gap) { 0.0 } else { gap }
        };
        let neighbours = Vec::from_iter(neighbours.map(|(_, at)| &earlier[*at]));
        if neighbours.iter().any(|it| gap(it) <= -WORD_GAP) {
            return None;
        }
        // In a justified line each space is followed by the same gap.
        let touches = |it: &Run, slack: f64| {
            let on_left = if it.left < self.left { it } else { self };
            let stretch = lines.stretch(it.turn.line).filter(|_| on_left.ends_in_space());
            gap(it).abs() < slack
                || stretch
                    .is_some_and(|stretch| (gap(it) - stretch / self.size).abs() < STRETCH_SLACK)
        };
        // The next cell or column touches a line too, but only at an end, and seldom exactly.
        let belongs_to = |it: &Run| {
            let of_line = || neighbours.iter().filter(|other| other.turn.line == it.turn.line);
            let is_in_hole = of_line().any(|other| other.left < self.left)
                && of_line().any(|other| other.left > self.left);
            let (beside, signs) = match it.left < self.left {
                true => (it.last(), OPENING_SIGNS),
                false => (&it.letters[0], CLOSING_SIGNS),
            };
            let is_drawn_next = earlier.last().is_some_and(|last| last.turn.line == it.turn.line);
            let meets_space =
                beside.text == " " && !self.ends_in_space() && touches(it, SPACE_SLACK);
            let meets_sign = beside.text.starts_with(|it| signs.contains(it));
            let is_in_paragraph = lines.has_room_for(it.turn.line, self.span());
            if is_blank {
                return !begins_block && it.left < self.left && (is_in_hole || is_in_paragraph);
            }
            is_in_hole
                || meets_space
                || is_drawn_next
                || !begins_block && (meets_sign || is_in_paragraph)
        };
        // A large initial touches several lines.
        let is_alike = |it: &Run| (0.75..1.33).contains(&(it.size / self.size));
        let home =
            neighbours.iter().find(|it| touches(it, WORD_GAP) && is_alike(it) && belongs_to(it));
        home.map(|it| it.turn.line)
    }
}
