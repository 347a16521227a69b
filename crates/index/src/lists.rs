//! A term's list of files, as entries of the table.
//!
//! A term is a word, or two joined characters. A long list is cut into chunks, and keeps each of
//! its columns apart, so that a search reads only the ones that it needs.

use std::ops::Range;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{
    FILES_MAX, Result,
    bits::{BitReader, BitWriter},
    ensure, hash,
};

/// A list of at most so many files is one entry.
const SHORT_MAX: usize = 1024;
const CHUNK_FILES: Range<usize> = 256..4096;
pub const WEIGHTS: u32 = 8;
const CLASS_BITS: u32 = 4;
const CLASSES: u32 = 1 << CLASS_BITS;
/// So many classes are written as a mask.
const CLASSES_MANY: u32 = 4;
const SPELLED_BYTES_MAX: usize = 30;

/// A term as it is spelled in a key.
pub type Term = ArrayVec<u8, SPELLED_BYTES_MAX>;

/// That a file has a term.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Posting {
    pub file: u32,
    /// A bit for the [`class`] of each word that follows it somewhere in the file.
    pub followers: u16,
    /// How often it occurs, for the file's length.
    pub weight: u8,
    /// Whether the file has it only where lines were joined by a guess.
    pub is_guess: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Files,
    Weights,
    Followers,
    /// Not a column of the list, but a second list: those of its files that are guesses.
    Guesses,
}

pub const COLUMNS: [Column; 3] = [Column::Files, Column::Weights, Column::Followers];

/// The term for `first` and `second` together. A long one is replaced by its hash.
pub fn term(first: &str, second: &str) -> Term {
    let mut term = Term::new();
    if [first, second].iter().all(|part| term.try_extend_from_slice(part.as_bytes()).is_ok()) {
        return term;
    }
    let hash = hash::<12>([first, second].concat().as_bytes());
    [1].into_iter().chain(hash.map(|byte| byte | 0x80)).collect()
}

/// A term's key. Its first byte scatters like words, so that a block does not spell out a name.
pub fn key(term: &[u8]) -> ArrayVec<u8, { SPELLED_BYTES_MAX + 1 }> {
    [hash::<1>(term)[0] % crate::paths::PREFIX].iter().chain(term).copied().collect()
}

/// The bit that stands for a word among another's followers.
pub fn class(term: &[u8]) -> u16 {
    1 << (u32::from(hash::<2>(term)[1]) % CLASSES)
}

/// The keys of one column's chunks. Those of the files begin with a short list's key.
pub fn keys_of(key: &[u8], column: Column) -> Range<Vec<u8>> {
    let start = [key, &[0, column as u8]].concat();
    (if column == Column::Files { key.into() } else { start })
        ..[key, &[0, column as u8 + 1]].concat()
}

/// The entries for a list, in the order of their keys.
pub fn entries(key: &[u8], list: &[Posting]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = entries_of_columns(key, list);
    let guesses = Vec::from_iter(list.iter().copied().filter(|it| it.is_guess));
    entries.extend(guesses.chunks(CHUNK_FILES.end).map(|it| entry(key, Column::Guesses, it)));
    entries
}

fn entries_of_columns(key: &[u8], list: &[Posting]) -> Vec<(Vec<u8>, Vec<u8>)> {
    // Unspaced terms have no followers, since their pairs do that job.
    let columns = &COLUMNS[..if list[0].followers == 0 { 2 } else { 3 }];
    if list.len() <= SHORT_MAX {
        return vec![(key.into(), encode(list, 0, columns))];
    }
    // The cuts depend on the files' numbers, so that an edition changes few chunks.
    let mut length = 0;
    let chunks = Vec::from_iter(list.split_inclusive(|posting| {
        length += 1;
        let is_chosen = posting.file.wrapping_mul(0x9e37_79b1) >> 22 == 0;
        let ends = length == CHUNK_FILES.end || length >= CHUNK_FILES.start && is_chosen;
        length = if ends { 0 } else { length };
        ends
    }));
    columns
        .iter()
        .flat_map(|column| chunks.iter().map(|chunk| entry(key, *column, chunk)))
        .collect()
}

fn entry(key: &[u8], column: Column, chunk: &[Posting]) -> (Vec<u8>, Vec<u8>) {
    let first = chunk[0].file;
    ([key, &[0, column as u8], &first.to_be_bytes()].concat(), encode(chunk, first, &[column]))
}

fn encode(list: &[Posting], mut next: u32, columns: &[Column]) -> Vec<u8> {
    let (mut out, count) = (BitWriter::default(), list.len() as u32);
    out.rice(count.ilog2(), 0);
    out.bits(count, count.ilog2());
    for column in columns {
        match column {
            Column::Files | Column::Guesses => {
                let width = ((list[list.len() - 1].file - next) / count * 3 / 4).max(1).ilog2();
                out.bits(width, 5);
                for posting in list {
                    out.rice(posting.file - next, width);
                    next = posting.file + 1;
                }
            }
            Column::Weights => list.iter().for_each(|it| out.rice(it.weight.into(), 0)),
            Column::Followers => {
                for followers in list.iter().map(|it| u32::from(it.followers)) {
                    out.rice(followers.count_ones().min(CLASSES_MANY) - 1, 0);
                    if followers.count_ones() >= CLASSES_MANY {
                        out.bits(followers, CLASSES);
                    } else {
                        let classes = (0..CLASSES).filter(|class| followers >> class & 1 == 1);
                        classes.for_each(|class| out.bits(class, CLASS_BITS));
                    }
                }
            }
        }
    }
    out.finish()
}

/// The postings of an entry that has these columns, and no file before `next`.
pub fn decode(value: &[u8], mut next: u32, columns: &[Column]) -> Result<Vec<Posting>> {
    let mut bits = BitReader::new(value);
    let width = bits.rice(0, CHUNK_FILES.end.ilog2() + 1)?;
    let count = (1 << width | bits.bits(width)?) as usize;
    ensure(count <= CHUNK_FILES.end && next < FILES_MAX)?;
    let mut list = vec![Posting::default(); count];
    for column in columns {
        let width =
            if matches!(column, Column::Files | Column::Guesses) { bits.bits(5)? } else { 0 };
        for posting in &mut list {
            match column {
                Column::Files | Column::Guesses => {
                    posting.file = next + bits.rice(width, FILES_MAX - next)?;
                    next = posting.file + 1;
                }
                Column::Weights => posting.weight = bits.rice(0, WEIGHTS)? as u8,
                Column::Followers => match bits.rice(0, CLASSES_MANY)? + 1 {
                    CLASSES_MANY => posting.followers = bits.bits(CLASSES)? as _,
                    count => {
                        for _ in 0..count {
                            posting.followers |= 1 << bits.bits(CLASS_BITS)?;
                        }
                    }
                },
            }
        }
    }
    Ok(list)
}
