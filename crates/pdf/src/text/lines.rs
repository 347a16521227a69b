//! From placed letters to words, in the order of reading. Gaps are in units of the font's size.

use hayro::kurbo::{Point, Vec2};
use unicode_bidi::{BidiClass, Level, ParagraphBidiInfo, bidi_class};

use super::{Word, letters::Letter};

const LINE_GAP: f64 = 0.6;
const COLUMN_GAP: f64 = 2.0;
/// How much wider than its line's usual gap a gap between words is.
const WORD_GAP: f64 = 0.15;
/// Letters that are all further apart than this are entries of a table.
const SPACING_MAX: f64 = 0.35;
/// An accent is drawn after a step back, but a longer one starts a new word.
const STEP_BACK_MAX: f64 = 1.5;

pub fn words(mut letters: Vec<Letter>) -> Vec<Word> {
    letters.retain(|letter| letter.place.is_finite() && letter.place.determinant() != 0.0);
    let mut words = Vec::<Word>::new();
    for line in letters.chunk_by(|a, b| step(a, b).y.abs() <= LINE_GAP) {
        let mut line: Vec<_> = line.iter().collect();
        let is_mixed = line.iter().any(|letter| is_right_to_left(&letter.text));
        if is_mixed {
            // Programs draw such a line from either end, or word by word. A mark goes by its middle.
            let inverse = line[0].place.inverse();
            let middle = |it: &Letter| (inverse * it.place * Point::new(it.width / 2.0, 0.0)).x;
            line = clusters(line, middle);
        }
        let mut slots = spaced(&line);
        if is_mixed {
            slots = in_reading_order(&slots);
        }
        let (first, mut before) = (words.len(), None);
        for word in slots.split(Option::is_none).filter(|word| !word.is_empty()) {
            let letters: Vec<_> = word.iter().flatten().copied().collect();
            if let Some(last) = words[first..].last_mut() {
                let gap = before.filter(|_| !is_mixed).map_or(0.0, |it| step(it, letters[0]).x);
                last.text.push(if gap.abs() > COLUMN_GAP { '\t' } else { ' ' });
            }
            before = letters.last().copied();
            // Letters that the browser draws, or that stand in a column, are placed one by one.
            let is_alone = |letter: &Letter| {
                letter.is_vertical || letter.is_undrawn && !is_right_to_left(&letter.text)
            };
            let parts = letters.chunk_by(|a, b| !is_alone(a) && !is_alone(b));
            words.extend(parts.map(placed));
        }
        if let Some(last) = words[first..].last_mut() {
            last.text.push('\n');
        }
    }
    words
}

/// From the end of `a` to the start of `b`: along the line, and across it.
fn step(a: &Letter, b: &Letter) -> Vec2 {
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
fn spaced<'a>(line: &[&'a Letter]) -> Vec<Option<&'a Letter>> {
    let mut gaps: Vec<_> = line.windows(2).map(|pair| step(pair[0], pair[1]).x).collect();
    gaps.sort_by(f64::total_cmp);
    let is_prose =
        line.iter().filter(|letter| letter.text.contains(char::is_alphabetic)).count() > 3;
    let usual = gaps.get(gaps.len() / 4).filter(|gap| is_prose && **gap < SPACING_MAX);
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

fn is_right_to_left(text: &str) -> bool {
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
    }
}
