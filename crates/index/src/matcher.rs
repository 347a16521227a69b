//! Reads a file's text, to make sure that it matches and to pick a snippet.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize};
use shelf_format::printable::is_unprintable;

use crate::{
    Query,
    query::WORDS_MAX,
    words::{Splitter, Word},
};

/// How much text is kept on either side of the place that is being read.
const CONTEXT_BYTES: usize = 4096;
const BEFORE_CHARS: usize = 50;
const MATCHED_CHARS: usize = 300;
const AFTER_CHARS: usize = 90;

/// A match with the text around it, on one line and with no control codes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snippet {
    pub text: String,
    /// In bytes of `text`.
    pub matched: Range<usize>,
}

/// Takes text in pieces, and keeps little of it.
pub struct Matcher<'a> {
    splitter: Splitter,
    phrases: Phrases<'a>,
    /// The latest text, or that around the match that is shown, and its offset.
    context: String,
    context_start: u64,
}

struct Phrases<'a> {
    query: &'a Query,
    /// For each phrase, bit *n* says that the latest words are its first *n* + 1.
    progress: Vec<u64>,
    /// A bit for each phrase.
    lacking: u64,
    /// Where the latest words began, newest first.
    starts: VecDeque<u64>,
    /// The longest phrase is likely to say most, so its first match is shown.
    longest: usize,
    shown: Option<Range<u64>>,
}

impl<'a> Matcher<'a> {
    pub fn new(query: &'a Query) -> Self {
        let count = query.phrases.len();
        let length =
            |at: &usize| query.phrases[*at].iter().map(|it| it.folded.len()).sum::<usize>();
        let phrases = Phrases {
            query,
            progress: vec![0; count],
            lacking: u64::MAX >> (u64::BITS as usize - count),
            starts: VecDeque::new(),
            longest: (0..count).rev().max_by_key(length).unwrap_or(0),
            shown: None,
        };
        Self { splitter: Splitter::default(), phrases, context: String::new(), context_start: 0 }
    }

    pub fn push(&mut self, mut text: &str) {
        while !text.is_empty() && !self.has_enough() {
            let (piece, rest) = text.split_at(text.floor_char_boundary(CONTEXT_BYTES));
            if self.phrases.shown.is_none() {
                let old = self.context.len().saturating_sub(CONTEXT_BYTES);
                let old = self.context.floor_char_boundary(old);
                self.context.drain(..old);
                self.context_start += old as u64;
            }
            if !self.has_context() {
                self.context.push_str(piece);
            }
            self.splitter.push(piece, &mut |word| self.phrases.take(word));
            text = rest;
        }
    }

    /// Whether more text would change nothing.
    pub fn has_enough(&self) -> bool {
        self.phrases.lacking == 0 && self.has_context()
    }

    fn has_context(&self) -> bool {
        let end = self.context_start + self.context.len() as u64;
        self.phrases.shown.as_ref().is_some_and(|shown| end > shown.end + CONTEXT_BYTES as u64)
    }

    /// `None` unless the text has all that was asked for.
    pub fn finish(mut self) -> Option<Snippet> {
        self.splitter.finish(&mut |word| self.phrases.take(word));
        let shown = self.phrases.shown.filter(|_| self.phrases.lacking == 0)?;
        let [start, end] =
            [shown.start, shown.end].map(|it| it.saturating_sub(self.context_start) as usize);
        let before = one_line(self.context[..start].chars().rev(), BEFORE_CHARS);
        let before = String::from_iter(before.trim_end().chars().rev());
        let matched = one_line(self.context[start..end].chars(), MATCHED_CHARS);
        let after = one_line(self.context[end..].chars(), AFTER_CHARS);
        Some(Snippet {
            matched: before.len()..before.len() + matched.len(),
            text: before + &matched + after.trim_end(),
        })
    }
}

impl Phrases<'_> {
    fn take(&mut self, word: Word) {
        self.starts.truncate(WORDS_MAX - 1);
        self.starts.push_front(word.place.start);
        for (at, (phrase, progress)) in
            self.query.phrases.iter().zip(&mut self.progress).enumerate()
        {
            let fits = phrase.iter().rev().fold(0, |fits, wanted| {
                let is_near_enough = word.is_joined || !wanted.is_joined;
                fits << 1 | u64::from(wanted.folded == word.folded && is_near_enough)
            });
            *progress = (*progress << 1 | 1) & fits;
            if *progress >> (phrase.len() - 1) == 1 {
                self.lacking &= !(1 << at);
                if at == self.longest {
                    self.shown.get_or_insert(self.starts[phrase.len() - 1]..word.place.end);
                }
            }
        }
    }
}

/// Up to `most` characters, with one space for each gap. If there are more, it ends at a gap nearby.
fn one_line(characters: impl Iterator<Item = char>, most: usize) -> String {
    let mut line = Vec::new();
    for character in characters {
        if line.len() == most {
            let gap = line.iter().rposition(|it| *it == ' ').filter(|at| *at > most / 2);
            line.splice(gap.unwrap_or(most).., ['…']);
            break;
        } else if !character.is_whitespace()
            && character != '\u{200b}'
            && !is_unprintable(character)
        {
            line.push(character);
        } else if line.last() != Some(&' ') {
            line.push(' ');
        }
    }
    line.into_iter().collect()
}
