//! The words that a document's pages visibly show. Any other word in the file is a finding.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
};

use unicode_normalization::UnicodeNormalization;

use crate::text::spacing::is_unspaced;

/// Further words count as not shown.
const HASHES_MAX: usize = 4 << 20;
/// A shorter word is a page's number or the like. Outside ASCII a name can have two letters, so
/// this counts bytes.
const WORD_BYTES_MIN: usize = 3;

/// A hash of each word, and of each two in a row.
#[derive(Default)]
pub struct ShownWords {
    hashes: HashSet<u64>,
    hasher: RandomState,
}

impl ShownWords {
    pub(super) fn add(&mut self, text: &str) {
        let words = words(text);
        let mended =
            if text.contains("-\n") { self::words(&text.replace("-\n", "")) } else { vec![] };
        let phrases = words.windows(1).chain(words.windows(2)).chain(mended.windows(1));
        let room = HASHES_MAX.saturating_sub(self.hashes.len());
        self.hashes.extend(phrases.take(room).map(|it| self.hasher.hash_one(it)));
    }

    /// Whether `text` has a word that no page shows.
    pub fn lack_a_word_of(&self, text: &str) -> bool {
        let words = words(text);
        let long = words.windows(1).filter(|it| it[0].len() >= WORD_BYTES_MIN);
        // Where a script has no spaces, two letters in a row stand for a word.
        let unspaced =
            words.windows(2).filter(|it| it.iter().all(|it| it.starts_with(is_unspaced)));
        long.chain(unspaced).any(|it| self.lack(it))
    }

    /// Whether `line` has a word, or two in a row, that no page shows.
    pub fn lack_a_phrase_of(&self, line: &str) -> bool {
        let words = words(line);
        words.iter().map(String::len).sum::<usize>() >= WORD_BYTES_MIN
            && words.windows(1).chain(words.windows(2)).any(|it| self.lack(it))
    }

    fn lack(&self, phrase: &[String]) -> bool {
        !self.hashes.contains(&self.hasher.hash_one(phrase))
    }
}

/// In lower case. A number is a word of its own, since a heading's may touch its first letter.
fn words(text: &str) -> Vec<String> {
    let letters = Vec::from_iter(text.nfkc().flat_map(char::to_lowercase));
    let is_one_word = |one: &char, next: &char| {
        let are_letters = [one, next].iter().all(|it| it.is_alphabetic() && !is_unspaced(**it));
        are_letters || one.is_numeric() && next.is_numeric()
    };
    let words = letters.chunk_by(is_one_word).filter(|it| it[0].is_alphanumeric());
    words.map(String::from_iter).collect()
}
