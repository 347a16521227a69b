//! Reads a file's text, to make sure that it matches and to pick a snippet.

use std::{collections::VecDeque, ops::Range};

use shelf_format::passages::{BREAK, remark_after};

use crate::{
    Query, Snippet,
    query::WORDS_MAX,
    snippet::Remark,
    words::{Splitter, Word},
};

/// How much text is kept on either side of the place that is being read.
const CONTEXT_BYTES: usize = 4096;

/// Takes text in pieces, and keeps little of it.
pub struct Matcher<'a> {
    splitter: Splitter,
    phrases: Phrases<'a>,
    /// The latest text, or that around the match that is shown, and its offset.
    context: String,
    context_start: u64,
    /// The remark that holds there.
    remark: Remark,
}

struct Phrases<'a> {
    query: &'a Query,
    /// For each phrase, bit *n* says that the latest words are its first *n* + 1.
    progress: Vec<u64>,
    /// A bit for each of the query's groups of alternatives.
    lacking: u64,
    /// Where the latest words began, newest first.
    starts: VecDeque<u64>,
    /// For each phrase, its group.
    groups: Vec<usize>,
    /// The longest phrase is likely to say most, so the first match of its group is shown.
    longest: usize,
    shown: Option<Range<u64>>,
}

impl<'a> Matcher<'a> {
    pub fn new(query: &'a Query) -> Self {
        let count = query.phrases.len();
        let length =
            |at: &usize| query.phrases[*at].iter().map(|it| it.folded.len()).sum::<usize>();
        let groups = query.groups.iter().enumerate();
        let groups =
            Vec::from_iter(groups.flat_map(|(group, phrases)| phrases.clone().map(move |_| group)));
        let phrases = Phrases {
            query,
            progress: vec![0; count],
            lacking: u64::MAX >> (u64::BITS as usize - query.groups.len()),
            starts: VecDeque::new(),
            longest: (0..count).rev().max_by_key(length).map_or(0, |at| groups[at]),
            groups,
            shown: None,
        };
        Self {
            splitter: Splitter::default(),
            phrases,
            context: String::new(),
            context_start: 0,
            remark: None,
        }
    }

    pub fn push(&mut self, mut text: &str) {
        while !text.is_empty() && !self.has_enough() {
            let (piece, rest) = text.split_at(text.floor_char_boundary(CONTEXT_BYTES));
            if self.phrases.shown.is_none() {
                let old = self.context.len().saturating_sub(CONTEXT_BYTES);
                let old = self.context.floor_char_boundary(old);
                self.remark = self.context.drain(..old).fold(self.remark, remark_after);
                self.context_start += old as u64;
            }
            if !self.has_context() {
                self.context.push_str(piece);
            }
            for passage in piece.split_inclusive(BREAK) {
                self.splitter.push(passage, &mut |word| self.phrases.take(word));
                if passage.ends_with(BREAK) {
                    self.phrases.progress.fill(0);
                }
            }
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
        let (before, rest) = self.context.split_at(start);
        let (matched, after) = rest.split_at(end - start);
        Some(Snippet::of([before, matched, after], self.remark))
    }
}

impl Phrases<'_> {
    fn take(&mut self, word: Word) {
        self.starts.truncate(WORDS_MAX - 1);
        self.starts.push_front(word.place.start);
        for ((phrase, progress), &group) in
            self.query.phrases.iter().zip(&mut self.progress).zip(&self.groups)
        {
            let fits = phrase.iter().rev().fold(0, |fits, wanted| {
                let is_near_enough = word.is_joined || !wanted.is_joined;
                fits << 1 | u64::from(wanted.folded == word.folded && is_near_enough)
            });
            *progress = (*progress << 1 | 1) & fits;
            if *progress >> (phrase.len() - 1) == 1 {
                self.lacking &= !(1 << group);
                if group == self.longest {
                    self.shown.get_or_insert(self.starts[phrase.len() - 1]..word.place.end);
                }
            }
        }
    }
}
