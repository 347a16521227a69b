//! Whether a text that holds one whole key also holds what is left of another.
//!
//! The other may be the one that was meant. Copies of the whole key are no rivals, however they were
//! cut, wrapped or quoted, so every stretch of letters that it has is blanked out first.

use std::collections::BTreeSet;

use zeroize::Zeroizing;

use crate::pasted::{ALPHABET, is_mixed, is_random, letters_and_digits, without_attachments};

/// So many letters are in a given key by chance once in 150,000 tries.
const SHARED_CHARS: usize = 5;
const BLANK: char = '-';
/// Of a word that begins with the prefix.
const STUMP_CHARS_MIN: usize = 6;
/// So many are in a given key by chance once in five billion tries.
const SURE_CHARS: usize = 8;
/// Of a word with no prefix. Ids that are shorter often keep to the alphabet by chance.
const WORD_CHARS_MIN: usize = 30;
/// Of letters that may be spread over many words: after the prefix, and with none.
const SPREAD_CHARS_MIN: (usize, usize) = (24, 48);
/// Of letters among which "l" and "0" may have been misread, as from a photo.
const MISREAD_CHARS_MIN: usize = 100;
/// Of a key's letters in a link. A random id seldom keeps to the alphabet for so long.
const LINKED_CHARS_MIN: usize = 64;
const ADDRESS_CHARS_MAX: usize = 160;
/// Our other kinds of secret and address start with this word too.
const FAMILY: &str = "shelf";
/// Their labels are at most this long, and their data at most that.
const KIN_CHARS_MAX: (usize, usize) = (8, 200);

/// `whole` is spelled out, and begins with `start`: its prefix and the "1".
pub(crate) fn is_in(text: &str, start: &str, whole: &str) -> bool {
    let known = BTreeSet::from_iter(whole.as_bytes()[start.len()..].windows(SHARED_CHARS));
    let text = without_attachments(text, start, whole.len());
    let words = text.split_whitespace().map(|it| (it, letters_and_digits(it)));
    let words = Vec::from_iter(words.filter(|(word, letters)| !is_address(word, letters, start)));
    let mut letters = Zeroizing::new(Vec::with_capacity(words.iter().map(|it| it.1.len()).sum()));
    words.iter().for_each(|(_, word)| letters.extend(word.bytes()));
    let foreign = blank(&letters, &known, start);
    let foreign = str::from_utf8(&foreign).expect("they are ASCII");

    let mut rest = foreign;
    let has_word = words.iter().any(|(word, letters)| {
        let left;
        (left, rest) = rest.split_at(letters.len());
        is_stump(letters, start, whole) || is_bare(word, letters, left)
    });
    let (prefixed, bare) = SPREAD_CHARS_MIN;
    // A stump of the whole key may be followed by any text, so a rival must differ at once.
    let mut after_prefixes = foreign.split(start).skip(1).filter(|it| !it.starts_with(BLANK));
    let has_prefixed = after_prefixes.any(|it| {
        let body = it.split(BLANK).next().unwrap_or_default();
        has_data(&body[..body.len().min(whole.len())], prefixed)
    });
    let mut reread = Zeroizing::new(String::with_capacity(foreign.len()));
    reread.extend(foreign.chars().filter(|it| *it != BLANK).map(|it| match it {
        '1' => 'l',
        'o' => '0',
        other => other,
    }));
    has_word || has_prefixed || has_data(foreign, bare) || has_data(&reread, MISREAD_CHARS_MIN)
}

/// `letters`, without the stretches that are `known`, and without the data of our other kinds.
fn blank(letters: &[u8], known: &BTreeSet<&[u8]>, start: &str) -> Zeroizing<Vec<u8>> {
    let mut foreign = Zeroizing::new(letters.to_vec());
    for (at, stretch) in letters.windows(SHARED_CHARS).enumerate() {
        if known.contains(stretch) {
            foreign[at..at + SHARED_CHARS].fill(BLANK as u8);
        }
    }
    let (label_max, data_max) = KIN_CHARS_MAX;
    for at in memchr::memmem::find_iter(letters, FAMILY) {
        let rest = &letters[at + FAMILY.len()..];
        if letters[at..].starts_with(start.as_bytes()) {
            // In case the whole key has the prefix's letters, or the letters before it.
            foreign[at..at + start.len()].copy_from_slice(start.as_bytes());
        } else if let Some(label) = rest.iter().take(label_max + 1).position(|it| *it == b'1') {
            let data = rest[label + 1..].iter().take(data_max);
            let data = data.take_while(|it| ALPHABET.as_bytes().contains(it)).count();
            // Only a sound one, since a key's damaged prefix can look like a label.
            let ends = (at..=at + FAMILY.len() + label + 1 + data).rev();
            if let Some(end) = ends.into_iter().find(|end| has_checksum(&letters[at..*end])) {
                foreign[at..end].fill(BLANK as u8);
            }
        }
    }
    foreign
}

/// Whether a word has the prefix and then letters of another key, however few.
///
/// Blanking by chance would leave too few, so this looks at the letters themselves.
fn is_stump(letters: &str, start: &str, whole: &str) -> bool {
    let (own, end) = (&whole[start.len()..], &whole[whole.len() - SHARED_CHARS..]);
    let goes_on_as_whole =
        |it: &str| it.starts_with(end) || it.get(..SURE_CHARS).is_some_and(|it| own.contains(it));
    letters.split(start).skip(1).any(|body| {
        body.get(..STUMP_CHARS_MIN).is_some_and(|it| it.starts_with('q') && it.chars().all(is_data))
            && !body.starts_with(&own[..SHARED_CHARS])
            && !is_shortened(body, own)
            && !(0..STUMP_CHARS_MIN).any(|at| goes_on_as_whole(&body[at..]))
    })
}

/// Whether `body` starts with a few of the first letters of `own`, and then a few of its last.
fn is_shortened(body: &str, own: &str) -> bool {
    (1..SHARED_CHARS).any(|first| {
        let mut ends = (SHARED_CHARS - first..SHARED_CHARS).map(|last| &own[own.len() - last..]);
        body.strip_prefix(&own[..first]).is_some_and(|rest| ends.any(|it| rest.starts_with(it)))
    })
}

/// Whether a word is a link, or the address of a mailbox or a coin, and too short to hide a key.
fn is_address(word: &str, letters: &str, start: &str) -> bool {
    let is_coded =
        || word.split(|it: char| !it.is_ascii_alphanumeric()).any(|it| bech32::decode(it).is_ok());
    let is_link = word.contains(['/', '@']) || word.contains(".onion");
    letters.len() < ADDRESS_CHARS_MAX
        && !letters.contains(start)
        && (is_link && !has_data(letters, LINKED_CHARS_MIN) || is_coded())
}

/// Whether a word is a line of a key.
fn is_bare(word: &str, letters: &str, foreign: &str) -> bool {
    letters.len() >= WORD_CHARS_MIN
        && !is_mixed(word)
        && letters.chars().all(is_data)
        && looks_like_data(letters)
        && foreign.matches(BLANK).count() * 2 <= foreign.len()
}

fn has_data(foreign: &str, chars_min: usize) -> bool {
    foreign.split(|it| !is_data(it)).any(|run| run.len() >= chars_min && looks_like_data(run))
}

fn is_data(letter: char) -> bool {
    ALPHABET.contains(letter)
}

/// Unlike words it has digits and few vowels, and unlike numbers and hashes it has late letters.
fn looks_like_data(run: &str) -> bool {
    let count = |is: fn(char) -> bool| run.matches(is).count();
    is_random(run)
        && count(|it| it.is_ascii_digit()) > 0
        && count(|it| it > 'f') * 5 >= run.len()
        && count(|it| "aeu".contains(it)) * 4 <= run.len()
}

fn has_checksum(letters: &[u8]) -> bool {
    str::from_utf8(letters).is_ok_and(|it| {
        bech32::primitives::decode::CheckedHrpstring::new::<bech32::Bech32m>(it).is_ok()
    })
}
