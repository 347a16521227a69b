//! Finds a pass, a feed's secret, an identity key, a bridge's ticket, or a home's secret or tokens, in bytes that are about to be published.
//!
//! It reads them as the parsers of those secrets do, so whatever they would accept is found.

mod records;
mod untagged;

use encoding_rs::{Decoder, Encoding, UTF_8};
use memchr::memmem;
use zeroize::Zeroizing;

use self::untagged::Untagged;
use crate::{letters::Letters, pasted};

const BECH32: &[u8] = pasted::ALPHABET.as_bytes();
const HEX: &[u8] = b"0123456789abcdef";
/// The first letters of each kind, with those of its version, and the alphabet of the rest.
const KINDS: [(&[u8], &[u8]); 5] = [
    (prefix("shelfpass1q is a prefix").as_bytes(), BECH32),
    (prefix("shelfsecret1q is a prefix").as_bytes(), BECH32),
    (prefix("lanternshelfsecretkey1 is a prefix").as_bytes(), HEX),
    (prefix("lanternshelfsecrethome1 is a prefix").as_bytes(), HEX),
    (prefix("lanternshelfsecretbridge1 is a prefix").as_bytes(), HEX),
];
/// About the length of the seed. Prose that mentions a prefix does not go on so long in its alphabet.
const BODY_CHARS: usize = 50;
/// A secret with a typing error is easily mended, so no checksum is asked for.
const STRAY_CHARS_MAX: usize = 1;
const KEY_PREFIX: &[u8] = prefix("shelf1q is a prefix").as_bytes();
/// That prefix is so short that a large film has it by chance.
const KEY_CHARS: usize = 150;
/// More than the longest prefix and a body.
const KEPT_CHARS: usize = 32 + KEY_CHARS;
const STEP_BYTES: usize = 32 << 10;
/// Tokens are kept in a file of records: a version, then each one's length, bytes and checksum.
pub const RECORD_HEAD_BYTES: usize = 1 + 4;
const RECORD_CHECKSUM_BYTES: usize = 8;
const RECORD_BYTES_MAX: usize = 8 << 20;

/// What stands before " is a prefix". In the program's own file, those words keep a table of digits
/// from following a secret's prefix, which would look like a secret.
pub const fn prefix(sentence: &'static str) -> &'static str {
    sentence.split_at(sentence.len() - " is a prefix".len()).0
}

/// The last bytes of a stream, so that what spans two of its pieces is seen whole.
#[derive(Default)]
pub struct Overlap(Zeroizing<Vec<u8>>);

impl Overlap {
    /// `piece`, after up to `kept` of the bytes that came before it.
    pub fn join(&mut self, piece: &[u8], kept: usize) -> &[u8] {
        let passed = self.0.len().saturating_sub(kept);
        self.0.drain(..passed);
        self.0.extend(piece);
        &self.0
    }
}

/// A search through one file or stream, which may come in pieces of any size.
#[derive(Default)]
pub struct Search {
    /// The first bytes, as far as they could be a byte order mark or a record.
    start: Zeroizing<Vec<u8>>,
    before: Overlap,
    /// For UTF-16 with such a mark. Without one its zeros are dropped, like any other gap.
    decoder: Option<Decoder>,
    plain: Reading,
    /// From the first tag on. It cannot be the only reading, since a tag may itself hold a secret.
    untagged: Option<(Untagged, Reading)>,
    seeks_file_keys: bool,
    found: Found,
}

/// What a [`Search`] has found.
#[derive(Clone, Copy, Default)]
pub struct Found {
    pub secret: bool,
    /// Only if it seeks them.
    pub file_key: bool,
}

/// The last letters of a text.
#[derive(Clone, Default)]
struct Reading {
    filter: Letters,
    letters: Zeroizing<Vec<u8>>,
}

impl Search {
    /// The default takes no file key for a secret, since a story may link to another.
    pub fn new(seeks_file_keys: bool) -> Self {
        Self { seeks_file_keys, ..Self::default() }
    }

    /// Whether `bytes`, all by themselves, hold a secret.
    pub fn finds_in(mut self, bytes: &[u8]) -> bool {
        bytes.len() > RECORD_HEAD_BYTES + RECORD_CHECKSUM_BYTES
            && (self.push(bytes) || self.finish())
    }

    /// Takes the next piece, and says whether a secret has been found so far.
    pub fn push(&mut self, piece: &[u8]) -> bool {
        let (first, rest) =
            piece.split_at(piece.len().min(2_usize.saturating_sub(self.start.len())));
        self.keep_start(piece);
        self.step(first, false);
        if !first.is_empty() {
            let marked = Encoding::for_bom(&self.start).filter(|(it, _)| *it != UTF_8);
            self.decoder = marked.map(|(encoding, _)| encoding.new_decoder_without_bom_handling());
        }
        rest.chunks(STEP_BYTES).for_each(|bytes| self.step(bytes, false));
        self.found.secret || self.found.file_key
    }

    /// Whether there was a secret in all that was pushed.
    pub fn finish(self) -> bool {
        let found = self.into_found();
        found.secret || found.file_key
    }

    /// As [`finish`](Self::finish), but it tells a file's key from a secret.
    pub fn into_found(mut self) -> Found {
        self.step(&[], true);
        self.found
    }

    fn keep_start(&mut self, mut piece: &[u8]) {
        loop {
            let record_end = first_record_end(&self.start);
            let missing = record_end.unwrap_or(RECORD_HEAD_BYTES) - self.start.len();
            let Some(more) =
                piece.split_off(..missing.min(piece.len())).filter(|it| !it.is_empty())
            else {
                return;
            };
            self.start.extend(more);
            if record_end == Some(self.start.len()) {
                self.found.secret |=
                    records::starts_with_record(&self.start[1..], &(0..=RECORD_BYTES_MAX));
            }
        }
    }

    fn step(&mut self, bytes: &[u8], is_last: bool) {
        self.found.secret |= !bytes.is_empty() && records::ends_in(bytes, &mut self.before);
        let decoded = self.decoder.as_mut().map(|decoder| {
            let room = decoder.max_utf8_buffer_length(bytes.len()).expect("a step is small");
            let mut text = Zeroizing::new(String::with_capacity(room));
            let _ = decoder.decode_to_string(bytes, &mut text, is_last);
            text
        });
        let bytes = decoded.as_ref().map_or(bytes, |text| text.as_bytes());
        // A file with zeros is no markup, and what is packed in it gets a search of its own.
        let is_text = memchr::memchr(0, bytes).is_none();
        if self.untagged.is_none() && is_text && memchr::memchr(b'<', bytes).is_some() {
            self.untagged = Some((Untagged::default(), self.plain.clone()));
        }
        self.plain.push(bytes, is_last, self.seeks_file_keys, &mut self.found);
        if let Some((untagged, reading)) = self.untagged.as_mut().filter(|_| is_text) {
            reading.push(&untagged.push(bytes), is_last, self.seeks_file_keys, &mut self.found);
        }
    }
}

impl Reading {
    fn push(&mut self, bytes: &[u8], is_last: bool, seeks_file_keys: bool, found: &mut Found) {
        self.filter.push(bytes, is_last, &mut self.letters);
        let has = |prefix: &[u8], alphabet: &[u8], chars| {
            let starts = memmem::find_iter(&self.letters, prefix).map(|at| at + prefix.len());
            starts.filter_map(|at| self.letters.get(at..at + chars)).any(|body| {
                body.iter().filter(|letter| !alphabet.contains(letter)).count() <= STRAY_CHARS_MAX
            })
        };
        found.secret |= KINDS.iter().any(|(prefix, alphabet)| has(prefix, alphabet, BODY_CHARS));
        found.file_key |= seeks_file_keys && has(KEY_PREFIX, BECH32, KEY_CHARS);
        let searched = self.letters.len().saturating_sub(KEPT_CHARS);
        self.letters.drain(..searched);
    }
}

/// How much of a file with this start tells whether it is a wallet or a steward's ledger. `None` if
/// it cannot be one.
pub fn first_record_end(start: &[u8]) -> Option<usize> {
    let &[1..=8, a, b, c, d] = start.first_chunk::<RECORD_HEAD_BYTES>()? else { return None };
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    (length <= RECORD_BYTES_MAX).then(|| RECORD_HEAD_BYTES + length + RECORD_CHECKSUM_BYTES)
}

/// Whether `bytes` hold a secret.
pub fn are_in(bytes: &[u8]) -> bool {
    Search::default().finds_in(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Pass, feed::FeedSecret};

    fn secrets() -> [String; 4] {
        [
            Pass::from_seed([7; 32]).expose_text().to_string(),
            Pass::rationed([0xf3; 32]).expose_text().to_string(),
            FeedSecret::new([9; 32], "News").unwrap().expose_text().to_string(),
            format!("lanternshelf-secret-key-1:{}", "3fa9".repeat(16)),
        ]
    }

    fn finds(bytes: &[u8], piece_bytes: usize) -> bool {
        let mut search = Search::default();
        bytes.chunks(piece_bytes).for_each(|piece| _ = search.push(piece));
        search.finish()
    }

    #[test]
    fn a_secret_is_found_however_it_is_wrapped_and_wherever_it_is_cut() {
        let far = " ".repeat(2000);
        for secret in secrets() {
            let wrapped =
                ["", "\r\n> ", "=\r\n", "<wbr>", "%250A", "\u{200b}", "\\n", &far].map(|gap| {
                    secret
                        .as_bytes()
                        .chunks(7)
                        .map(String::from_utf8_lossy)
                        .collect::<Vec<_>>()
                        .join(gap)
                });
            let wide = secret.chars().filter_map(|it| char::from_u32(it as u32 + 0xfee0)).collect();
            let mistyped = format!("{}o{}", &secret[..40], &secret[41..]);
            for text in wrapped.into_iter().chain([secret.to_uppercase(), wide, mistyped]) {
                let units = || [0xfeff].into_iter().chain(text.encode_utf16());
                let little: Vec<_> = units().flat_map(u16::to_le_bytes).collect();
                let big: Vec<_> = units().flat_map(u16::to_be_bytes).collect();
                for bytes in [text.as_bytes(), &little, &big] {
                    assert!([1, 5, 4096].iter().all(|size| finds(bytes, *size)), "{text}");
                }
            }
        }
    }

    #[test]
    fn a_secret_is_found_at_any_offset_of_a_binary_file() {
        let mut noise = vec![0; 2 * STEP_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        assert!(!are_in(&noise));
        let wide: Vec<_> = secrets()[0].encode_utf16().flat_map(u16::to_le_bytes).collect();
        for offset in (STEP_BYTES - 150..STEP_BYTES + 10).step_by(3) {
            for secret in [secrets()[0].as_bytes(), &wide] {
                assert!(are_in(&[&noise[..offset], b"  ", secret, &noise[offset..]].concat()));
            }
        }
    }

    #[test]
    fn a_wallets_account_is_found_at_any_offset_unless_its_checksum_is_wrong() {
        let account = [3; 78];
        let record =
            [&[78, 0, 0, 0], &account[..], &blake3::hash(&account).as_bytes()[..8]].concat();
        for offset in (0..9).chain(STEP_BYTES - 100..STEP_BYTES + 9) {
            let mut bytes = [&vec![0; offset], &record[..]].concat();
            assert!(are_in(&bytes) && finds(&bytes, 1000), "{offset}");
            *bytes.last_mut().unwrap() ^= 1;
            assert!(!are_in(&bytes));
        }
    }

    #[test]
    fn a_mention_is_no_secret() {
        let rest = ", and must stay on the disk of its owner, who shows it to nobody at all, ever.";
        for prefix in ["shelfpass1", "shelfpass1q…", "shelfsecret1", "lanternshelf-secret-key-1:"]
        {
            assert!(!are_in(format!("It starts with {prefix}{rest}").repeat(3).as_bytes()));
        }
    }
}
