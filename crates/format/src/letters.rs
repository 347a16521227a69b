//! The letters and digits of a text, once the escapes of mail, chat and links are undone.
//!
//! The text may come in pieces of any size, and need not be valid UTF-8.

use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};
use zeroize::Zeroizing;

/// A link inside a redirecting link is encoded twice.
const ESCAPE_LAYERS_MAX: usize = 3;
/// What quoted-printable mail and HTML put between the parts of a long word.
const MARKUP: [&str; 16] = [
    "=20",
    "=09",
    "=c2=a0",
    "=c2=ad",
    "=e2=80=8b",
    "&gt;",
    "&nbsp;",
    "&shy;",
    "<br>",
    "<br/>",
    "<br />",
    "<wbr>",
    "<wbr/>",
    "<wbr />",
    "\\r",
    "\\n",
];

/// For each small letter or digit, whether some markup has it second.
const IS_SECOND: [bool; 256] = {
    let (mut table, mut index) = ([false; 256], 0);
    while index < MARKUP.len() {
        table[MARKUP[index].as_bytes()[1] as usize] = true;
        index += 1;
    }
    table
};

/// The longest markup, which is longer than any character too.
const AHEAD_BYTES: usize = 9;

/// For each byte: its small letter or digit, [`SPECIAL`], or 0 if it is dropped.
const PLAIN: [u8; 256] = {
    let (mut table, mut index) = ([0; 256], 0);
    while index < table.len() {
        table[index] = match index as u8 {
            b'=' | b'&' | b'<' | b'\\' => SPECIAL,
            // Only characters that start so can stand for an ASCII letter or digit.
            0xc2 | 0xc4..=0xc7 | 0xca | 0xcb | 0xe1..=0xe3 | 0xea | 0xef | 0xf0 => SPECIAL,
            byte if byte.is_ascii_alphanumeric() => byte.to_ascii_lowercase(),
            _ => 0,
        };
        index += 1;
    }
    table
};
const SPECIAL: u8 = 0xff;

#[derive(Clone, Default)]
pub(crate) struct Letters {
    /// What waits for the next piece, before each layer of escapes and after the last.
    waiting: [Zeroizing<Vec<u8>>; ESCAPE_LAYERS_MAX + 1],
}

impl Letters {
    /// Adds to `letters` those of the next piece, in lower case. Its last few may come later.
    pub(crate) fn push(&mut self, piece: &[u8], is_last: bool, letters: &mut Vec<u8>) {
        self.waiting[0].extend_from_slice(piece);
        for layer in 0..ESCAPE_LAYERS_MAX {
            let [escaped, plain] =
                self.waiting.get_disjoint_mut([layer, layer + 1]).expect("they are neighbours");
            let used = unescape(escaped, is_last, plain);
            escaped.drain(..used);
        }
        let text = &mut self.waiting[ESCAPE_LAYERS_MAX];
        let used = keep_letters(text, is_last, letters);
        text.drain(..used);
    }
}

/// Undoes one layer of percent-encoding, and says how much of `text` it has used.
fn unescape(text: &[u8], is_last: bool, plain: &mut Vec<u8>) -> usize {
    // Sized first, so that growing leaves no copy behind.
    plain.reserve(text.len());
    let digit = |at: usize| char::from(*text.get(at)?).to_digit(16);
    let (mut used, mut end) = (0, text.len());
    for at in memchr::memchr_iter(b'%', text) {
        if let Some((high, low)) = digit(at + 1).zip(digit(at + 2)) {
            plain.extend_from_slice(&text[used..at]);
            plain.push((high * 16 + low) as u8);
            used = at + 3;
        } else if !is_last && at + 3 > text.len() {
            end = at;
            break;
        }
    }
    plain.extend_from_slice(&text[used..end]);
    end
}

/// Says how much of `text` it has used.
fn keep_letters(text: &[u8], is_last: bool, letters: &mut Vec<u8>) -> usize {
    let end = text.len().saturating_sub(if is_last { 0 } else { AHEAD_BYTES });
    let (mut at, mut count) = (0, letters.len());
    letters.resize(count + end, 0);
    while at < end {
        let letter = PLAIN[usize::from(text[at])];
        if letter != SPECIAL {
            // Without a branch, which the bytes of a picture would defeat.
            letters[count] = letter;
            count += usize::from(letter != 0);
            at += 1;
        } else if text[at].is_ascii() {
            let is_here = |markup: &&&str| {
                let here = text.get(at..at + markup.len());
                here.is_some_and(|here| here.eq_ignore_ascii_case(markup.as_bytes()))
            };
            let may_be = text.get(at + 1).is_some_and(|it| IS_SECOND[usize::from(*it | 0x20)]);
            let markup = if may_be { MARKUP.iter().find(is_here) } else { None };
            at += markup.map_or(1, |markup| markup.len());
        } else {
            for letter in stands_for(&text[at..]).into_iter().flatten() {
                letters.push(0);
                letters[count] = letter;
                count += 1;
            }
            at += 1;
        }
    }
    letters.truncate(count);
    at
}

/// The ASCII letters and digits of the first character, such as a full-width one or a ligature.
fn stands_for(text: &[u8]) -> Option<impl Iterator<Item = u8> + use<>> {
    let bytes = text.get(..text[0].leading_ones() as usize)?;
    let character = str::from_utf8(bytes).ok()?.chars().next()?;
    let changes = is_nfkc_quick(std::iter::once(character)) != IsNormalized::Yes;
    let plain = changes.then(|| std::iter::once(character).nfkc())?;
    Some(plain.filter(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase() as u8))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn letters(text: &[u8], piece_bytes: usize) -> String {
        let (mut filter, mut letters) = (Letters::default(), Vec::new());
        text.chunks(piece_bytes).for_each(|piece| filter.push(piece, false, &mut letters));
        filter.push(&[], true, &mut letters);
        String::from_utf8(letters).unwrap()
    }

    #[test]
    fn it_does_not_matter_where_the_text_is_cut() {
        let text = "A%252542=E2=80=8Bc<WBR />ｄ%EF%AC%81 %%4 é&nbsp;=3D\\n%";
        for piece_bytes in 1..=text.len() {
            assert_eq!(letters(text.as_bytes(), piece_bytes), "abcdfi43d", "{piece_bytes}");
        }
        assert!(MARKUP.iter().all(|markup| markup.len() <= AHEAD_BYTES));
    }

    #[test]
    fn every_character_gives_the_letters_of_its_normal_form() {
        for character in '\0'..=char::MAX {
            let text = character.to_string();
            let normal: String = text.nfkc().filter(char::is_ascii_alphanumeric).collect();
            assert_eq!(letters(text.as_bytes(), 4), normal.to_ascii_lowercase(), "{character:?}");
        }
    }
}
