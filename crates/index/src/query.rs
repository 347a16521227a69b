//! What a reader asks for.

use std::{collections::BTreeMap, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    lists::{self, Term},
    words::{Splitter, Word},
};

const QUERY_BYTES_MAX: usize = 1000;
pub const WORDS_MAX: usize = 64;

/// Words that a file must all have. Those in quotes, or with no space between them, as in an
/// address, must follow each other.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    /// A word alone is a phrase too.
    pub(crate) phrases: Vec<Vec<Wanted>>,
}

/// As a [`Word`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    pub folded: String,
    is_unspaced: bool,
    pub is_joined: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("give a word or a number to search for. Signs and punctuation are not searched")]
    Empty,
    #[error("a search may have {WORDS_MAX} words and {QUERY_BYTES_MAX} bytes at most")]
    TooLong,
}

impl FromStr for Query {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        if text.len() > QUERY_BYTES_MAX {
            return Err(QueryError::TooLong);
        }
        let parts = text.split(Self::QUOTES).enumerate();
        let phrases = parts.flat_map(|(index, part)| {
            part.split(move |it: char| index % 2 == 0 && it.is_whitespace())
        });
        let phrases = Vec::from_iter(phrases.map(words_of).filter(|words| !words.is_empty()));
        match phrases.iter().flatten().count() {
            0 => Err(QueryError::Empty),
            1..=WORDS_MAX => Ok(Self { phrases }),
            _ => Err(QueryError::TooLong),
        }
    }
}

fn words_of(text: &str) -> Vec<Wanted> {
    let (mut splitter, mut words) = (Splitter::default(), Vec::new());
    let take = &mut |Word { folded, is_unspaced, is_joined, .. }: Word| {
        words.push(Wanted { folded: folded.into(), is_unspaced, is_joined });
    };
    splitter.push(text, take);
    splitter.finish(take);
    words
}

impl Query {
    /// Any of these begins or ends a phrase.
    pub const QUOTES: [char; 9] = ['"', '“', '”', '„', '«', '»', '「', '」', '＂'];

    /// Whether every file that the index names is a match. If not, a [`Matcher`](crate::Matcher)
    /// must read each.
    pub fn is_settled_by_index(&self) -> bool {
        self.phrases.iter().all(|words| words.len() == 1 || words.len() == 2 && words[1].is_joined)
    }

    /// The terms that a file must have, each with the classes that must follow it.
    pub(crate) fn terms(&self) -> BTreeMap<Term, u16> {
        let mut terms = BTreeMap::new();
        for words in &self.phrases {
            for (at, word) in words.iter().enumerate() {
                let (second, followers) = match words.get(at + 1) {
                    Some(next) if next.is_joined => (&*next.folded, 0),
                    _ if word.is_joined => continue,
                    Some(next) if !word.is_unspaced => {
                        ("", lists::class(&lists::term(&next.folded, "")))
                    }
                    _ => ("", 0),
                };
                *terms.entry(lists::term(&word.folded, second)).or_default() |= followers;
            }
        }
        terms
    }
}
