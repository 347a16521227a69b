//! Cuts text into words, and folds their case and accents. This is part of the stored format.

use std::ops::Range;

use unicode_normalization::{
    UnicodeNormalization,
    char::{decompose_compatible, is_combining_mark},
    is_nfc,
};

/// The rest of a longer word is ignored. No query is that long.
const WORD_BYTES_MAX: usize = 1024;

/// A word, or one character of a script that is written without spaces.
pub struct Word<'a> {
    pub folded: &'a str,
    /// In bytes of the text.
    pub place: Range<u64>,
    pub is_unspaced: bool,
    /// Whether it is unspaced, and touches an unspaced one before it.
    pub is_joined: bool,
}

/// Takes text in pieces.
#[derive(Default)]
pub struct Splitter {
    word: String,
    place: Range<u64>,
    offset: u64,
    /// Of the word at hand, if there is one.
    is_unspaced: bool,
    is_joined: bool,
}

impl Splitter {
    pub fn push(&mut self, text: &str, take: &mut impl FnMut(Word)) {
        for character in text.chars() {
            let start = self.offset;
            self.offset += character.len_utf8() as u64;
            if character.is_ascii_alphanumeric() {
                self.letter(character.to_ascii_lowercase(), start, take);
            } else if character.is_ascii() {
                self.finish(take);
            } else if is_combining_mark(character) || is_ignored(character) {
                self.mark(character);
            } else if character == '\u{200b}' && self.is_unspaced {
                // Thai and Khmer have it where a line may break, and nobody types it in a query.
            } else if character.is_alphanumeric() {
                decompose_compatible(character, |part| self.part(part, start, take));
            } else {
                self.finish(take);
            }
        }
    }

    /// Ends the word at hand.
    pub fn finish(&mut self, take: &mut impl FnMut(Word)) {
        if self.word.is_empty() {
            return;
        }
        if !self.word.is_ascii() && !is_nfc(&self.word) {
            self.word = self.word.nfc().collect();
        }
        let Self { is_unspaced, is_joined, .. } = *self;
        take(Word { folded: &self.word, place: self.place.clone(), is_unspaced, is_joined });
        self.word.clear();
        self.is_unspaced = false;
    }

    /// Takes a part of a letter's decomposition.
    fn part(&mut self, part: char, start: u64, take: &mut impl FnMut(Word)) {
        let ends_hangul_syllable = matches!(part, '\u{1160}'..='\u{11ff}') && self.is_unspaced;
        if is_combining_mark(part) || is_ignored(part) || ends_hangul_syllable {
            self.mark(part);
        } else if !part.is_alphanumeric() || part == 'ʼ' {
            self.finish(take);
        } else {
            // By way of capitals, ß becomes ss, ς becomes σ, and ı becomes i.
            let capitals = part.to_lowercase().flat_map(char::to_uppercase);
            capitals
                .flat_map(char::to_lowercase)
                .for_each(|it| self.letter(plain(it), start, take));
        }
    }

    fn letter(&mut self, letter: char, start: u64, take: &mut impl FnMut(Word)) {
        let is_unspaced = !letter.is_ascii() && is_unspaced(letter);
        if is_unspaced || self.is_unspaced || self.word.is_empty() {
            let is_joined = is_unspaced && self.is_unspaced;
            self.finish(take);
            (self.is_unspaced, self.is_joined, self.place.start) = (is_unspaced, is_joined, start);
        }
        self.extend(Some(letter));
    }

    fn mark(&mut self, mark: char) {
        if !self.word.is_empty() {
            let makes_short_i = mark == '\u{306}' && self.word.ends_with('и');
            self.extend((makes_short_i || !is_ignored(mark)).then_some(mark));
        }
    }

    fn extend(&mut self, character: Option<char>) {
        if let Some(character) = character.filter(|_| self.word.len() < WORD_BYTES_MAX) {
            self.word.push(character);
        }
        self.place.end = self.offset;
    }
}

/// Accents, Hebrew's and Arabic's vowel points, and what only shapes or directs the writing.
fn is_ignored(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x300..=0x36f | 0x591..=0x5bd | 0x5bf | 0x5c1 | 0x5c2 | 0x5c7 | 0x61c | 0x640
            | 0x64b..=0x65f | 0x670 | 0x200c..=0x200f | 0x202a..=0x202e | 0x2060 | 0x2066..=0x2069
            | 0xfe00..=0xfe0f | 0xfeff | 0xe0100..=0xe01ef
    )
}

/// Thai, Lao, Myanmar, Khmer, Chinese and Japanese, and Korean, whose particles join their words.
fn is_unspaced(letter: char) -> bool {
    matches!(
        u32::from(letter),
        0xe00..=0xeff | 0x1000..=0x109f | 0x1100..=0x11ff | 0x1780..=0x17ff | 0x3000..=0xa4cf
            | 0xf900..=0xfaff | 0x20000..=0x3ffff
    )
}

/// What is typed for a letter that Unicode does not take apart.
fn plain(letter: char) -> char {
    match letter {
        'đ' => 'd',
        'ħ' => 'h',
        'ł' => 'l',
        'ø' => 'o',
        '\u{6a9}' => '\u{643}',
        '\u{649}' | '\u{6cc}' => '\u{64a}',
        '\u{660}'..='\u{669}' | '\u{6f0}'..='\u{6f9}' => char::from(b'0' + (letter as u8 & 15)),
        _ => letter,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_are_folded_in_any_script_however_the_text_is_cut() {
        for (text, expected) in [
            ("Straße, ŁÓDŹ_İstanbul's ﬁ\u{ad}n Acme™", " strasse lodz istanbul s fin acme"),
            ("ΟΔΌΣ οδός Е\u{308}ж Мой мои Ｘ１", " οδοσ οδοσ еж мой мои x1"),
            ("مُحَمَّـد علی ۱۲ שָׁלוֹם", " محمد علي 12 שלום"),
            ("हिन्दी में", " हिन्दी में"),
            ("PC用ｶﾞス。東 서울에", " pc 用+ガ+ス 東 서+울+에"),
            ("ที่นี่", " ที่+นี่"),
            ("ที่\u{200b}นี่ a\u{200b}b", " ที่+นี่ a b"),
        ] {
            let (mut splitter, mut words) = (Splitter::default(), String::new());
            let take = &mut |word: Word| {
                words.extend([if word.is_joined { "+" } else { " " }, word.folded]);
            };
            text.split_inclusive(|_| true).for_each(|piece| splitter.push(piece, take));
            splitter.finish(take);
            assert_eq!(words, expected);
        }
    }
}
