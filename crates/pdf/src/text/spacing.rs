//! Finds the spaces that may stand inside a word, so that a search reads those passages both ways.

use super::{Seam, Word};

/// Fewer single letters in a row are words or initials.
const SPACED_LETTERS_MIN: usize = 3;
/// A gap that is so many times as wide as a heading's narrowest parts its words.
const WORD_GAP_FACTOR: f32 = 1.4;

/// `line` is the words of one line.
pub fn doubt_spaces(line: &mut [Word]) {
    between_recognised_letters(line);
    in_spaced_headings(line);
}

/// Programs that recognise text put a space after every few letters of a script that has none.
fn between_recognised_letters(line: &mut [Word]) {
    for at in 1..line.len() {
        let (word, next) = (&line[at - 1], &line[at]);
        let is_within_script =
            word.text.trim_end().ends_with(is_unspaced) && next.text.starts_with(is_unspaced);
        if is_within_script && word.is_invisible && next.is_invisible {
            line[at - 1].seam = Seam::Gap;
        }
    }
}

/// Thai, Lao, Myanmar, Khmer, Japanese, Chinese and Korean.
pub fn is_unspaced(letter: char) -> bool {
    matches!(
        u32::from(letter),
        0xe00..=0xeff | 0x1000..=0x109f | 0x1780..=0x17ff | 0x3005..=0xa4cf | 0xac00..=0xd7a3
            | 0xf900..=0xfaff | 0xff66..=0xff9f | 0x20000..=0x3ffff
    )
}

/// As in `O R D E R`.
fn in_spaced_headings(line: &mut [Word]) {
    let is_letter = |word: &Word| {
        let mut letters = word.text.chars().filter(|it| it.is_alphanumeric());
        letters.next().is_some_and(char::is_alphabetic) && letters.next().is_none()
    };
    let goes_on = |word: &Word, next: &Word| {
        let ends_in_letter =
            word.text.strip_suffix(' ').is_some_and(|it| it.ends_with(char::is_alphabetic));
        is_letter(word)
            && is_letter(next)
            && ends_in_letter
            && next.text.starts_with(char::is_alphabetic)
    };
    for heading in line.chunk_by_mut(goes_on) {
        // Two ideographs are often a whole heading, or a name.
        let is_ideographs = heading.iter().all(|word| word.text.starts_with(is_unspaced));
        if heading.len() < SPACED_LETTERS_MIN && !is_ideographs {
            continue;
        }
        let gaps = Vec::from_iter(heading.windows(2).map(|pair| gap(&pair[0], &pair[1])));
        let narrowest = gaps.iter().copied().fold(f32::INFINITY, f32::min);
        for (letter, gap) in heading.iter_mut().zip(gaps) {
            // The places of recognised letters are too rough to tell.
            if gap <= WORD_GAP_FACTOR * narrowest || letter.is_invisible {
                letter.seam = Seam::Gap;
            } else {
                letter.seam = Seam::Plain;
            }
        }
    }
}

/// The room between two words of a line, whichever of them stands on the left.
fn gap(one: &Word, other: &Word) -> f32 {
    let along = (other.x - one.x) * one.angle.cos() + (other.y - one.y) * one.angle.sin();
    if along < 0.0 { -along - other.width } else { along - one.width }
}
