//! What a reader asks for.

use std::{collections::BTreeMap, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    lists::{self, Term},
    syntax,
    words::{Splitter, Word},
};

const QUERY_BYTES_MAX: usize = 1000;
pub const WORDS_MAX: usize = 64;

/// Words that a file must all have. Those in quotes, or with no space between them, as in an
/// address, must follow each other. Of those with `OR` between them, one is enough.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    /// A word alone is a phrase too.
    pub(crate) phrases: Vec<Vec<Wanted>>,
    /// A file must have a phrase of each.
    pub(crate) groups: Vec<Range<usize>>,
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
    #[error(
        "*, ? and ~ are not supported, since only whole words are found. Give each spelling, as in: Orlov OR Orlova"
    )]
    Wildcard,
    #[error(
        "NOT and a minus sign cannot leave words out of a search. To search for them as they stand, use quotes"
    )]
    Exclusion,
    #[error(
        "a search for words near each other is not supported. Give the words alone, or a phrase in quotes"
    )]
    Nearness,
    #[error(
        "brackets are not supported. OR joins the words or phrases beside it, as in: bribe Orlov OR Berg"
    )]
    Brackets,
}

impl FromStr for Query {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        if text.len() > QUERY_BYTES_MAX {
            return Err(QueryError::TooLong);
        }
        let mut phrases = Vec::new();
        let mut groups = Vec::<Range<usize>>::new();
        for typed in syntax::phrases(text)? {
            let words = words_of(typed.text);
            if words.is_empty() {
                continue;
            }
            match groups.last_mut().filter(|_| typed.is_alternative) {
                Some(group) => group.end += 1,
                None => groups.push(phrases.len()..phrases.len() + 1),
            }
            phrases.push(words);
        }
        match phrases.iter().flatten().count() {
            0 => Err(QueryError::Empty),
            1..=WORDS_MAX => Ok(Self { phrases, groups }),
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

    /// What a file must have. The phrases that have no alternative make one clause together.
    pub(crate) fn clauses(&self) -> Vec<Clause> {
        let groups = self.groups.iter().map(|group| &self.phrases[group.clone()]);
        let (required, choices): (Vec<_>, Vec<_>) = groups.partition(|group| group.len() == 1);
        let required = (!required.is_empty()).then(|| vec![terms(required.into_iter().flatten())]);
        let choices = choices.into_iter().map(|group| group.iter().map(|it| terms([it])).collect());
        required.into_iter().chain(choices).collect()
    }
}

/// A file must have all the terms of one of these, each with the classes that must follow it.
pub type Clause = Vec<BTreeMap<Term, u16>>;

fn terms<'a>(phrases: impl IntoIterator<Item = &'a Vec<Wanted>>) -> BTreeMap<Term, u16> {
    let mut terms = BTreeMap::new();
    for words in phrases {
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
