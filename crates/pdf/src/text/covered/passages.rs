//! Spells the letters of a page that look alike.

use super::Look;
use crate::text::{accents, joined, letters::Letter, lines, spacing::is_unspaced};

/// The fewest letters in a row that count, unless they lie under black. Fewer are mostly a
/// typesetter's spacers, or specks that a scanner's program took for letters.
const LETTERS_MIN: usize = 3;

pub fn is_writing(letter: &Letter) -> bool {
    letter.is_unknown || letter.text.contains(char::is_alphanumeric)
}

/// Each run of letters with a look that is `wanted`, if it is long enough to say something.
pub fn passages(letters: &[Letter], looks: &[Look], wanted: &[Look]) -> Vec<String> {
    if !looks.iter().any(|it| wanted.contains(it)) {
        return Vec::new();
    }
    let all = Vec::from_iter(letters.iter().zip(looks.iter().copied()));
    let lines = all.chunk_by(|one, next| lines::step(one.0, next.0).y.abs() <= lines::LINE_GAP);
    let ends_run = |(_, look): &(_, Look)| *look != Look::Neutral && !wanted.contains(look);
    let runs = lines.flat_map(|line| line.split(ends_run)).filter(|run| says_something(run));
    runs.map(spell_run).collect()
}

fn says_something(run: &[(&Letter, Look)]) -> bool {
    let hidden = run.iter().filter(|(_, look)| *look != Look::Neutral);
    // A name has as few as two ideographs.
    let weight = |letter: &Letter| if letter.text.starts_with(is_unspaced) { 2 } else { 1 };
    hidden.clone().any(|(_, look)| *look == Look::Blacked)
        || hidden.map(|(letter, _)| weight(letter)).sum::<usize>() >= LETTERS_MIN
}

fn spell_run(run: &[(&Letter, Look)]) -> String {
    let from_first = run.iter().skip_while(|(_, look)| *look == Look::Neutral);
    let mut letters = Vec::from_iter(from_first.map(|(letter, _)| (*letter).clone()));
    while letters.pop_if(|letter| !is_writing(letter)).is_some() {}
    for letter in letters.iter_mut().filter(|letter| letter.is_unknown) {
        letter.text = char::REPLACEMENT_CHARACTER.into();
    }
    spell(letters)
}

pub fn spell(mut letters: Vec<Letter>) -> String {
    letters.retain(|letter| !letter.text.is_empty());
    joined(&lines::words(accents::attached(letters)))
}
