//! From placed letters to words, in the order of reading. Gaps are in units of the font's size.

use std::{
    collections::{HashMap, HashSet},
    ptr,
};

use hayro::kurbo::{Point, Vec2};
use unicode_bidi::{BidiClass, Level, ParagraphBidiInfo, bidi_class};

use super::{Seam, Word, letters::Letter, order, spacing::doubt_spaces};

pub const LINE_GAP: f64 = 0.6;
const COLUMN_GAP: f64 = 2.0;
/// How much wider than its line's usual gap a gap between words is.
pub const WORD_GAP: f64 = 0.15;
/// Letters that are all further apart than this are entries of a table.
const SPACING_MAX: f64 = 0.35;
/// An accent is drawn after a step back, but a longer one starts a new word.
const STEP_BACK_MAX: f64 = 1.5;
/// A gap that is this much wider than the usual one may be a space.
const THIN_GAP: f64 = 0.09;
/// A gap up to this may be the spacing of a heading's letters.
pub const WIDE_SPACING: f64 = 0.8;
/// How far a shadow, or the second stroke of a bold letter, lies from the first.
const COPY_SHIFT_MAX: f64 = 0.15;

pub fn words(mut letters: Vec<Letter>) -> Vec<Word> {
    letters.retain(|letter| letter.place.is_finite() && letter.place.determinant() != 0.0);
    let (letters, mut words) = (order::as_placed(letters), Vec::<Word>::new());
    for line in letters.chunk_by(|a, b| step(a, b).y.abs() <= LINE_GAP) {
        let mut line = without_copies(line);
        // A mirrored line is drawn in the order of reading already.
        let is_mixed = line.iter().any(|letter| is_right_to_left(&letter.text))
            && !line.iter().any(|letter| letter.is_mirrored());
        if is_mixed {
            // Programs draw such a line from either end, or word by word. A mark goes by its middle.
            let inverse = line[0].place.inverse();
            let middle = |it: &Letter| (inverse * it.place * Point::new(it.width / 2.0, 0.0)).x;
            line = clusters(line, middle);
        }
        let spacing = usual_gap(&line);
        let mut slots = spaced(&line, spacing);
        if is_mixed {
            slots = in_reading_order(&slots);
        }
        let (first, mut before) = (words.len(), None);
        let after_spaces = line.windows(2).filter(|it| it[0].text.trim().is_empty());
        let after_spaces = HashSet::<_>::from_iter(after_spaces.map(|it| ptr::from_ref(it[1])));
        for word in slots.split(Option::is_none).filter(|word| !word.is_empty()) {
            let letters: Vec<_> = word.iter().flatten().copied().collect();
            if let Some(last) = words[first..].last_mut() {
                let gap = before.filter(|_| !is_mixed).map_or(0.0, |it| step(it, letters[0]).x);
                last.text.push(if gap.abs() > COLUMN_GAP { '\t' } else { ' ' });
                // Where a line's spaces are drawn, or all its letters stand apart, a gap proves nothing.
                let widest = match (after_spaces.is_empty(), letters.len()) {
                    (false, _) => WIDE_SPACING,
                    (true, 1) => (spacing + WORD_GAP).clamp(2.0 * WORD_GAP, WIDE_SPACING),
                    (true, _) => WORD_GAP + 0.04,
                };
                if gap > 0.0 && gap < widest && !after_spaces.contains(&ptr::from_ref(letters[0])) {
                    last.seam = Seam::Gap;
                }
            }
            before = letters.last().copied();
            // Letters that the browser draws, or that stand in a column, are placed one by one.
            let is_alone = |letter: &Letter| {
                letter.is_vertical || letter.is_undrawn && !is_right_to_left(&letter.text)
            };
            let seam = |a: &Letter, b: &Letter| match () {
                () if is_mark_of(a, b) || is_mark_of(b, a) => Seam::Step,
                () if !is_mixed && !(-0.3..spacing.max(0.0) + THIN_GAP).contains(&step(a, b).x) => {
                    Seam::Gap
                }
                () => Seam::Plain,
            };
            let parts = Vec::from_iter(
                letters.chunk_by(|a, b| !is_alone(a) && !is_alone(b) && seam(a, b) == Seam::Plain),
            );
            words.extend(parts.iter().enumerate().map(|(at, part)| {
                let (last, next) = (part[part.len() - 1], parts.get(at + 1).map(|it| it[0]));
                let previous = parts[..at].last().and_then(|it| it.last());
                let is_mark = previous.is_some_and(|it| is_mark_of(it, part[0]))
                    || next.is_some_and(|it| is_mark_of(it, last));
                Word {
                    seam: next.map_or(Seam::Plain, |next| seam(last, next)),
                    is_mark,
                    ..placed(part)
                }
            }));
        }
        doubt_spaces(&mut words[first..]);
        if let Some(last) = words[first..].last_mut() {
            last.text.push('\n');
        }
    }
    words
}

/// Drops each letter that is drawn over itself. `line` is not empty.
fn without_copies(line: &[Letter]) -> Vec<&Letter> {
    let (inverse, mut drawn) = (line[0].place.inverse(), HashMap::<_, &Letter>::new());
    let is_copy = |first: &Letter, second: &Letter| {
        let shift = first.place.inverse() * second.place * Point::ZERO;
        shift.x.abs() < COPY_SHIFT_MAX.min(first.width / 2.0) && shift.y.abs() < COPY_SHIFT_MAX
    };
    Vec::from_iter(line.iter().filter(|&letter| {
        let slot = ((inverse * letter.place * Point::ZERO).x / COPY_SHIFT_MAX) as i32;
        let key = |step: i32| (&*letter.text, letter.is_invisible, slot.saturating_add(step));
        let is_new = !(-1..=1).filter_map(|it| drawn.get(&key(it))).any(|it| is_copy(it, letter));
        drawn.extend(is_new.then(|| (key(0), letter)));
        is_new
    }))
}

/// Whether `mark` is raised or lowered beside `letter`.
fn is_mark_of(letter: &Letter, mark: &Letter) -> bool {
    let [.., size, _, height] = (letter.place.inverse() * mark.place).as_coeffs();
    !letter.is_vertical && (size < 0.92 && height.abs() > 0.05 || size < 1.05 && height > 0.2)
}

/// Whether one of two glyphs in a row is a letter, and the other is an unknown part of its word.
pub fn is_broken(a: &Letter, b: &Letter) -> bool {
    let is_known = |it: &Letter| it.text.contains(char::is_alphanumeric);
    (a.is_unknown && is_known(b) || b.is_unknown && is_known(a)) && step(a, b).hypot() < WORD_GAP
}

/// The gap that a quarter of a line's gaps are below.
fn usual_gap(line: &[&Letter]) -> f64 {
    let mut gaps: Vec<_> = line.windows(2).map(|pair| step(pair[0], pair[1]).x).collect();
    gaps.sort_by(f64::total_cmp);
    gaps.get(gaps.len() / 4).copied().unwrap_or(0.0)
}

/// From the end of `a` to the start of `b`: along the line, and across it.
pub fn step(a: &Letter, b: &Letter) -> Vec2 {
    let start = (a.place.inverse() * b.place * Point::ZERO).to_vec2();
    if a.is_vertical { Vec2::new(-start.y - 1.0, start.x) } else { start - Vec2::new(a.width, 0.0) }
}

/// Sorts a line from left to right. A vowel mark stays beside the letter that it stands on, on the
/// side that is read after it.
fn clusters(mut line: Vec<&Letter>, middle: impl Fn(&Letter) -> f64) -> Vec<&Letter> {
    line.sort_by(|a, b| middle(a).total_cmp(&middle(b)));
    for at in 1..line.len() {
        let (before, mark) = (line[at - 1], line[at]);
        if is_mark(mark) && is_right_to_left(&before.text) && step(before, mark).x < -0.05 {
            line.swap(at - 1, at);
        }
    }
    line
}

/// The letters, with `None` for each space, whether it was drawn or only left.
fn spaced<'a>(line: &[&'a Letter], spacing: f64) -> Vec<Option<&'a Letter>> {
    let is_prose =
        line.iter().filter(|letter| letter.text.contains(char::is_alphabetic)).count() > 3;
    let usual = Some(spacing).filter(|gap| is_prose && *gap < SPACING_MAX);
    let within_word = -STEP_BACK_MAX..=usual.map_or(0.0, |gap| gap.max(0.0)) + WORD_GAP;
    let (mut slots, mut last) = (Vec::new(), None);
    for &letter in line {
        if !is_mark(letter)
            && let Some(last) = last.replace(letter)
            && !within_word.contains(&step(last, letter).x)
        {
            slots.push(None);
        }
        slots.push((!letter.text.trim().is_empty()).then_some(letter));
    }
    slots
}

/// Unicode's rules put a line in the order of display. Applied to that order, they give the first
/// one back. Each letter takes part as one character, so a ligature is not turned around.
fn in_reading_order<'a>(slots: &[Option<&'a Letter>]) -> Vec<Option<&'a Letter>> {
    let stand_in = |slot: &Option<&Letter>| match slot {
        Some(letter) if is_mark(letter) || is_right_to_left(&letter.text) => 'א',
        Some(letter) => letter.text.chars().next().filter(|it| !is_explicit(*it)).unwrap_or(' '),
        None => ' ',
    };
    let text: String = slots.iter().map(stand_in).collect();
    // The script at both ends of a line sets its direction, or else the one that fills more of it.
    let strong =
        text.chars().map(bidi_class).filter(|it| matches!(it, BidiClass::L | BidiClass::R));
    let strong: Vec<_> = strong.map(|class| class == BidiClass::R).collect();
    let starts_right = match strong[..] {
        [left, .., right] if left == right => right,
        _ => 2 * strong.iter().filter(|is_right| **is_right).count() >= strong.len(),
    };
    let base = if starts_right { Level::rtl() } else { Level::ltr() };
    let levels = ParagraphBidiInfo::new(&text, Some(base)).reordered_levels_per_char(0..text.len());
    ParagraphBidiInfo::reorder_visual(&levels).into_iter().map(|at| slots[at]).collect()
}

pub fn is_right_to_left(text: &str) -> bool {
    !text.is_ascii()
        && text
            .chars()
            .any(|character| matches!(bidi_class(character), BidiClass::R | BidiClass::AL))
}

/// A vowel sign of Hebrew or Arabic.
fn is_mark(letter: &Letter) -> bool {
    let is_sign = |it| ('\u{591}'..='\u{8ff}').contains(&it) && bidi_class(it) == BidiClass::NSM;
    letter.text.trim_start().starts_with(is_sign) && !is_right_to_left(&letter.text)
}

fn is_explicit(character: char) -> bool {
    matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// `letters` is not empty.
fn placed(letters: &[&Letter]) -> Word {
    let place = letters[0].place;
    let (left, right) = letters[0].extent_of(letters.iter().copied());
    let (left, right) = if letters[0].is_mirrored() { (right, left) } else { (left, right) };
    let [start, end, top] =
        [(left, 0.0), (right, 0.0), (left, 1.0)].map(|point| place * Point::from(point));
    Word {
        text: letters.iter().map(|letter| letter.text.trim()).collect(),
        x: start.x as f32,
        y: start.y as f32,
        width: start.distance(end) as f32,
        size: start.distance(top) as f32,
        angle: (end - start).atan2() as f32,
        undrawn: letters.iter().any(|letter| letter.is_undrawn),
        is_invisible: letters[0].is_invisible,
        ..Word::default()
    }
}
