//! Secrets that people paste: a prefix, a version byte and a body, in Bech32m.
//!
//! Mail and chat wrap, quote, escape and restyle text. The search undoes the escapes and then
//! looks only at letters and digits. The checksum decides whether what is left is the secret.

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use zeroize::Zeroizing;

use crate::letters::Letters;

const CHECKSUM_CHARS: usize = 6;
pub(crate) const ALPHABET: &str = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
/// Neither prose nor a pass or an address goes on so long without a "b", "i", "o" or "1".
const RUN_CHARS_MIN: usize = 100;
/// Nearly a line of a mail's attachment.
const ATTACHMENT_CHARS_MIN: usize = 60;
/// Initials or a name, with the space around them.
const QUOTER_BYTES_MAX: usize = 24;

pub(crate) enum Flaw {
    Damaged,
    Newer,
}

pub(crate) fn encode(prefix: Hrp, version: u8, body: &[u8]) -> Zeroizing<String> {
    let payload = Zeroizing::new([&[version], body].concat());
    // Sized first, so that growing leaves no copy behind.
    let mut text = Zeroizing::new(String::with_capacity(text_chars(prefix, body.len())));
    bech32::encode_to_fmt::<Bech32m, String>(&mut text, prefix, &payload)
        .expect("our secrets are far below Bech32m's limit");
    text
}

/// The body of every secret in `text` that starts with `prefix`, in order.
pub(crate) fn find<const BYTES: usize>(
    text: &str,
    prefix: Hrp,
    version: u8,
) -> impl Iterator<Item = Result<Zeroizing<[u8; BYTES]>, Flaw>> {
    let letters = letters_and_digits(&unquoted::<BYTES>(text, prefix, version));
    let starts = starts(&letters, prefix);
    starts.into_iter().map(move |at| secret_at(&letters, at, prefix, version))
}

/// As [`find`], with the secrets whose prefix alone is damaged. Their checksum gives them away.
pub(crate) fn find_short<const BYTES: usize>(
    text: &str,
    prefix: Hrp,
    version: u8,
) -> Vec<Result<Zeroizing<[u8; BYTES]>, Flaw>> {
    let text = unquoted::<BYTES>(text, prefix, version);
    let (letters, start) = (letters_and_digits(&text), format!("{prefix}1"));
    let data_chars = text_chars(prefix, BYTES) - start.len();
    let is_data = |at: &usize| {
        let data = letters.get(*at..at + data_chars).filter(|it| it.starts_with('q'));
        let data = data.filter(|it| is_random(it) && it.chars().all(|it| ALPHABET.contains(it)));
        data.is_some_and(|it| {
            decode::<BYTES>(&Zeroizing::new([&start, it].concat()), version).is_ok()
        })
    };
    let lost = (0..letters.len()).filter(is_data);
    let mut found = Vec::from_iter(
        lost.filter(|at| !letters[..*at].ends_with(&start)).map(|at| (at, Err(Flaw::Damaged))),
    );
    let whole = starts(&letters, prefix).into_iter();
    found.extend(whole.map(|at| (at, secret_at(&letters, at, prefix, version))));
    found.sort_by_key(|(at, _)| *at);
    found.into_iter().map(|(_, secret)| secret).collect()
}

/// Bech32 data holds no "1", so a prefix never matches inside a sound secret.
fn starts(letters: &str, prefix: Hrp) -> Vec<usize> {
    let start = format!("{prefix}1");
    let starts = letters.match_indices(&start).map(|(at, _)| at);
    starts.filter(|&at| !is_prose(letters, at, &start)).collect()
}

fn secret_at<const BYTES: usize>(
    letters: &str,
    at: usize,
    prefix: Hrp,
    version: u8,
) -> Result<Zeroizing<[u8; BYTES]>, Flaw> {
    decode(letters.get(at..at + text_chars(prefix, BYTES)).ok_or(Flaw::Damaged)?, version)
}

/// As [`find`], for a list in which no damaged secret may go unnoticed. It also gives those whose
/// prefix is damaged.
pub(crate) fn list<const BYTES: usize>(
    text: &str,
    prefix: Hrp,
    version: u8,
) -> Vec<Result<Zeroizing<[u8; BYTES]>, Flaw>> {
    let start = format!("{prefix}1");
    let chars = text_chars(prefix, BYTES);
    let kept = without_attachments(&unquoted::<BYTES>(text, prefix, version), &start, chars);
    let letters = letters_and_digits(&kept);
    // A label has a gap before its number, which a secret that has lost its middle lacks.
    let has_stump = kept.as_bytes().windows(start.len() + 1).any(|it| {
        it[..start.len()].eq_ignore_ascii_case(start.as_bytes())
            && !it[start.len()].eq_ignore_ascii_case(&b'q')
    });
    let (mut found, mut searched) = (Vec::new(), 0);
    for at in letters.match_indices(&start).map(|(at, _)| at).chain([letters.len()]) {
        let unprefixed = count_unprefixed(&letters[searched.min(at)..at], chars);
        found.extend((0..unprefixed).map(|_| Err(Flaw::Damaged)));
        searched = at;
        if at < letters.len()
            && !is_prose(&letters, at, &start)
            && (has_stump || !is_label(&letters[at..], &start))
        {
            found.push(secret_at(&letters, at, prefix, version));
            searched += chars;
        }
    }
    found
}

/// `text` without base 64, but with the `chars` letters after each prefix `start`.
pub(crate) fn without_attachments(text: &str, start: &str, chars: usize) -> Zeroizing<String> {
    // JSON, HTML and web addresses escape some of base 64's signs.
    let ends_word = |it: char| !it.is_ascii_alphanumeric() && !r"+/\%-_&#;".contains(it);
    let parts = text.split_inclusive(ends_word).flat_map(|word| {
        let is_noise = word.len() >= ATTACHMENT_CHARS_MIN && is_mixed(word);
        word.split_inclusive(['+', '/', '\\', '_', '-']).map(move |part| (part, is_noise))
    });
    // How many letters may still belong to the last secret.
    let mut rest = 0;
    let words = parts.filter_map(|(part, is_noise)| {
        let mut windows = part.as_bytes().windows(start.len());
        let at = windows.rposition(|it| it.eq_ignore_ascii_case(start.as_bytes()));
        let is_plain = part.len() >= ATTACHMENT_CHARS_MIN && !is_mixed(part);
        let is_kept = !is_noise || at.is_some() || rest > 0 || is_plain;
        let letters = part.bytes().skip(at.unwrap_or(0)).filter(u8::is_ascii_alphanumeric);
        rest = at.map_or(rest, |_| chars).saturating_sub(letters.count());
        is_kept.then_some(part)
    });
    let mut kept = Zeroizing::new(String::with_capacity(text.len()));
    kept.extend(words);
    kept
}

/// `text` without the names that quote its lines, as in "JD> ", if that makes more secrets whole.
pub(crate) fn unquoted<const BYTES: usize>(
    text: &str,
    prefix: Hrp,
    version: u8,
) -> Zeroizing<String> {
    let mut bare = Zeroizing::new(String::with_capacity(text.len()));
    for mut line in text.split_inclusive(['\n', '\r']) {
        while let Some((name, rest)) = line.split_once(['>', '|'])
            && name.len() <= QUOTER_BYTES_MAX
            && name.chars().all(|it| it.is_alphabetic() || " \t.-".contains(it))
        {
            line = rest;
        }
        bare.push_str(line);
    }
    let whole = |text: &str| {
        let letters = letters_and_digits(text);
        let is_whole = |at: &usize| secret_at::<BYTES>(&letters, *at, prefix, version).is_ok();
        starts(&letters, prefix).into_iter().filter(is_whole).count()
    };
    if bare.len() < text.len() && whole(&bare) > whole(text) {
        bare
    } else {
        text.to_owned().into()
    }
}

/// Whether the prefix `start` at `at` comes of the program's name and a number, as in "Lanternshelf
/// pass, 12 March". Every version so far puts a "q" after it.
fn is_prose(letters: &str, at: usize, start: &str) -> bool {
    letters[..at].ends_with("lantern") && !letters[at + start.len()..].starts_with('q')
}

/// Whether the prefix `start`, with which `letters` begin, comes of a label such as "shelf 12". A
/// secret that has lost its "q" still goes on with fewer vowels than words have.
fn is_label(letters: &str, start: &str) -> bool {
    const SAMPLE_CHARS: usize = 60;
    let rest = &letters[start.len()..];
    let sample = rest.get(..SAMPLE_CHARS).filter(|it| !it.contains(start));
    let is_wordy = |it: &str| it.matches(['a', 'e', 'i', 'o', 'u']).count() >= SAMPLE_CHARS / 4;
    !rest.starts_with('q') && sample.is_none_or(is_wordy)
}

/// The first whole secret in `text`, or else what is wrong with the first.
pub(crate) fn best<const BYTES: usize>(
    text: &str,
    prefix: Hrp,
    version: u8,
) -> Option<Result<Zeroizing<[u8; BYTES]>, Flaw>> {
    find(text, prefix, version).min_by_key(Result::is_err)
}

/// Whether `word` mixes capitals and small letters as base 64 does. A secret has one case.
pub(crate) fn is_mixed(word: &str) -> bool {
    let count = |is: fn(&u8) -> bool| word.bytes().filter(is).count();
    count(u8::is_ascii_uppercase).min(count(u8::is_ascii_lowercase)) >= word.len() / 6
}

/// How many secrets of about `chars` letters lie in `letters`, going by their alphabet alone.
fn count_unprefixed(letters: &str, chars: usize) -> usize {
    let runs = letters.split(|letter| !ALPHABET.contains(letter));
    runs.filter(|run| run.len() >= RUN_CHARS_MIN && is_random(run))
        .map(|run| ((run.len() + chars / 2) / chars).max(1))
        .sum()
}

pub(crate) fn is_random(run: &str) -> bool {
    let seen = run.bytes().fold(0_u128, |seen, letter| seen | 1 << (letter % 128));
    seen.count_ones() as usize > (run.len() / 4).min(20)
}

fn text_chars(prefix: Hrp, body_bytes: usize) -> usize {
    prefix.len() + 1 + ((1 + body_bytes) * 8).div_ceil(5) + CHECKSUM_CHARS
}

fn decode<const BYTES: usize>(text: &str, version: u8) -> Result<Zeroizing<[u8; BYTES]>, Flaw> {
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| Flaw::Damaged)?;
    let mut bytes = checked.byte_iter();
    let mut body = Zeroizing::new([0; BYTES]);
    match bytes.next() {
        // A stray "1" moves the separator, and so shortens the data.
        Some(found) if found == version && bytes.len() == BYTES => {
            body.iter_mut().zip(bytes).for_each(|(slot, byte)| *slot = byte);
            Ok(body)
        }
        Some(found) if found > version => Err(Flaw::Newer),
        _ => Err(Flaw::Damaged),
    }
}

pub(crate) fn letters_and_digits(text: &str) -> Zeroizing<String> {
    let mut letters = Zeroizing::new(Vec::new());
    Letters::default().push(text.as_bytes(), true, &mut letters);
    Zeroizing::new(str::from_utf8(&letters).expect("they are ASCII").into())
}
