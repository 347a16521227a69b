//! TeX draws an accent as a glyph of its own, just before or after its letter. Many scripts have
//! signs with no width, which are drawn after a step back.

use hayro::kurbo::Point;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::{letters::Letter, lines::is_right_to_left};

const ACCENTS: &str = "`ˋ´ˊˆ^˜~¯ˉ˘˙¨˚˝ˇ¸˛";
/// The same, as marks that combine.
const MARKS: &str = "\u{300}\u{300}\u{301}\u{301}\u{302}\u{302}\u{303}\u{303}\u{304}\u{304}\u{306}\
    \u{307}\u{308}\u{30a}\u{30b}\u{30c}\u{327}\u{328}";

/// Makes each accent part of the letter that it stands over or under.
pub fn attached(letters: Vec<Letter>) -> Vec<Letter> {
    let mut all = Vec::<Letter>::with_capacity(letters.len());
    for mut letter in letters {
        if let Some(last) = all.last_mut()
            && let Some(text) = with_accent(last, &letter).or_else(|| with_sign(last, &letter))
        {
            last.text = text;
            continue;
        }
        while let Some(text) = all.last().and_then(|accent| with_accent(&letter, accent)) {
            letter.text = text;
            all.pop();
        }
        all.push(letter);
    }
    all
}

fn with_accent(letter: &Letter, accent: &Letter) -> Option<String> {
    let sign =
        accent.text.trim_start().parse::<char>().ok().filter(|it| !it.is_ascii_alphanumeric())?;
    let middle = letter.place.inverse() * accent.place * Point::new(accent.width / 2.0, 0.0);
    let mark = match sign {
        '\u{300}'..='\u{36f}' if accent.width > 0.1 => sign,
        '.' if middle.y < -0.1 => '\u{323}',
        ',' if middle.y < -0.1 => '\u{326}',
        _ => ACCENTS.chars().zip(MARKS.chars()).find(|it| it.0 == sign)?.1,
    };
    let is_letter = letter.text.starts_with(|it: char| it.is_alphabetic() && !ACCENTS.contains(it));
    let is_on_it = (0.0..letter.width).contains(&middle.x) && middle.y.abs() < 0.6;
    let text =
        || letter.text.replace('ı', "i").replace('ȷ', "j").chars().chain([mark]).nfc().collect();
    (is_letter && is_on_it && letter.text.len() < 16).then(text)
}

/// Right-to-left lines are drawn from either end, so `lines` places their signs.
fn with_sign(letter: &Letter, sign: &Letter) -> Option<String> {
    let is_sign = |it| is_combining_mark(it) && !('\u{591}'..='\u{8ff}').contains(&it);
    if sign.width > 0.1 || !sign.text.chars().all(is_sign) || is_right_to_left(&letter.text) {
        return None;
    }
    let start = letter.place.inverse() * sign.place * Point::ZERO;
    let is_on_it = (0.0..letter.width + 0.1).contains(&start.x) && start.y.abs() < 0.6;
    let is_letter = letter.text.starts_with(char::is_alphabetic) && letter.text.len() < 32;
    (is_letter && is_on_it).then(|| format!("{}{}", letter.text, sign.text))
}
