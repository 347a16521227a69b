//! Finds the files that may match a query, best first, with few reads.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use shelf_format::ranged::Ranged;

use crate::{
    Counts, FILES_MAX, IndexError, Numbers, Query, Result, ensure,
    lists::{self, COLUMNS, Column, Posting, Term},
    paths,
    query::Clause,
    table::Table,
};

const ALL: usize = usize::MAX;
/// Of a longer column of weights only so many leaves are read. Later files get the least weight.
const WEIGHT_LEAVES: usize = 2;
/// If all of a query's lists are long, and together longer than this, their starts are read first.
const LISTS_BYTES_MAX: u64 = 96 << 10;
/// A list's first leaf may hold little of it.
const START_LEAVES: usize = 2;
/// Roughly what it costs to rule a file out by reading it.
const FILE_COST_BYTES: u64 = 16 << 10;
const FOLLOWERS_BYTES_MAX: u64 = 256 << 10;
/// The guides to all paths are read along with the terms', which saves a wait, up to this length.
const PATH_GUIDES_BYTES_MAX: u64 = 32 << 10;
/// How many files' paths are read at once for a new edition.
const NUMBERS_STEP: u32 = 1 << 16;

/// An index that is read by ranges.
pub struct Index<R> {
    table: Table<R>,
    /// Those of the last search.
    guesses: BTreeSet<u32>,
}

struct Wanted {
    key: Vec<u8>,
    /// The classes that must follow it.
    followers: u16,
}

impl Wanted {
    fn of_clause(clause: Clause) -> Vec<Vec<Self>> {
        let wanted =
            |(term, followers): (Term, u16)| Self { key: lists::key(&term).to_vec(), followers };
        clause.into_iter().map(|terms| terms.into_iter().map(wanted).collect()).collect()
    }

    fn suffix<'a>(&self, key: &'a [u8]) -> Result<&'a [u8]> {
        key.strip_prefix(self.key.as_slice()).ok_or(IndexError::Malformed)
    }

    fn keys(&self, column: Column) -> Range<Vec<u8>> {
        lists::keys_of(&self.key, column)
    }
}

/// Whether a word counts that a file has only by a guess.
#[derive(Clone, Copy, PartialEq)]
enum Sureness {
    Any,
    Sure,
}

/// A file and its score.
type Scored = (u32, f32);

impl<R: Ranged> Index<R> {
    pub async fn open(source: R) -> Result<Self> {
        Ok(Self { table: Table::open(source).await?, guesses: BTreeSet::new() })
    }

    pub fn counts(&self) -> Counts {
        self.table.counts
    }

    /// How many files may have words that are not in it. Until 0.7, that could be any of them.
    pub fn unread_at_most(&self) -> u64 {
        let Counts { indexed, unread } = self.table.counts;
        if self.table.is_proven { unread } else { unread.saturating_add(indexed.into()) }
    }

    /// The numbers of all files that match, best first. Unless the query
    /// [is settled by the index](Query::is_settled_by_index), there may be others among them.
    pub async fn candidates(&mut self, query: &Query) -> Result<Vec<u32>> {
        Ok(self.find(query, u64::MAX).await?.0)
    }

    /// The same, or for very common words only those among the first files. It says if they are all.
    pub async fn first_candidates(&mut self, query: &Query) -> Result<(Vec<u32>, bool)> {
        self.find(query, LISTS_BYTES_MAX).await
    }

    /// Whether the last search found this file only by a word that a guess has put together.
    pub fn is_guess(&self, file: u32) -> bool {
        self.guesses.contains(&file)
    }

    async fn find(&mut self, query: &Query, lists_bytes_max: u64) -> Result<(Vec<u32>, bool)> {
        let clauses = Vec::from_iter(query.clauses().into_iter().map(Wanted::of_clause));
        let terms = Vec::from_iter(clauses.iter().flatten().flatten());
        let (mut leaves, mut guides) = (Vec::new(), Vec::new());
        for term in &terms {
            leaves.push((term.keys(Column::Weights), WEIGHT_LEAVES));
            leaves.push((term.keys(Column::Guesses), ALL));
            guides.push(term.key.clone()..term.keys(Column::Guesses).end);
        }
        let all_paths = [path_keys(0..FILES_MAX)];
        if self.table.guide_bytes(&all_paths[0]) <= PATH_GUIDES_BYTES_MAX {
            guides.extend_from_slice(&all_paths);
        }
        self.table.forget_leaves();
        self.table.read_guides(&guides, guides.get(..terms.len()).unwrap_or_default()).await?;
        let lists = || terms.iter().map(|term| term.keys(Column::Files));
        // The starts of alternatives' lists end at different files, so they would leave gaps.
        let has_alternatives = clauses.iter().any(|clause| clause.len() > 1);
        let is_all = has_alternatives
            || lists().map(|keys| self.table.leaf_bytes(&keys)).sum::<u64>() <= lists_bytes_max
            || lists().any(|keys| self.table.leaves_of(&keys).count() <= 2 * START_LEAVES);
        leaves.extend(lists().map(|keys| (keys, if is_all { ALL } else { START_LEAVES })));
        self.table.read_leaves(&leaves, &all_paths).await?;
        let mut found = self.meeting(&clauses, Sureness::Any)?;

        let worth = FOLLOWERS_BYTES_MAX.min(FILE_COST_BYTES.saturating_mul(found.len() as u64));
        leaves.clear();
        for term in terms.iter().filter(|term| term.followers != 0) {
            let keys = term.keys(Column::Followers);
            if self.table.leaf_bytes(&keys) <= worth {
                leaves.push((keys, ALL));
            }
        }
        if !leaves.is_empty() {
            drop(found);
            self.table.read_leaves(&leaves, &[]).await?;
            found = self.meeting(&clauses, Sureness::Any)?;
        }
        self.guesses.clear();
        if terms.iter().any(|term| !self.guesses_of(term).is_ok_and(|it| it.is_empty())) {
            let sure = self.meeting(&clauses, Sureness::Sure)?;
            let is_guess = |file: &u32| sure.binary_search_by_key(file, |it| it.0).is_err();
            self.guesses.extend(found.iter().map(|it| it.0).filter(is_guess));
        }
        found.sort_unstable_by(|one, other| other.1.total_cmp(&one.1).then(one.0.cmp(&other.0)));
        Ok((found.into_iter().map(|(file, _)| file).collect(), is_all))
    }

    /// The files that meet every clause, in rising order.
    fn meeting(&self, clauses: &[Vec<Vec<Wanted>>], sureness: Sureness) -> Result<Vec<Scored>> {
        let Some((first, others)) = clauses.split_first() else { return Ok(Vec::new()) };
        let mut found = self.having_any(first, sureness)?;
        for clause in others {
            let mut also = self.having_any(clause, sureness)?.into_iter().peekable();
            found.retain_mut(|(file, score)| {
                while also.next_if(|it| it.0 < *file).is_some() {}
                also.next_if(|it| it.0 == *file).inspect(|it| *score += it.1).is_some()
            });
        }
        Ok(found)
    }

    /// A file that has several of the alternatives scores for each.
    fn having_any(&self, alternatives: &[Vec<Wanted>], sureness: Sureness) -> Result<Vec<Scored>> {
        let Some((first, others)) = alternatives.split_first() else { return Ok(Vec::new()) };
        let mut found = self.having_all(first, sureness)?;
        for terms in others {
            found.extend(self.having_all(terms, sureness)?);
            found.sort_by_key(|(file, _)| *file);
            found.dedup_by(|later, kept| {
                let is_same = later.0 == kept.0;
                if is_same {
                    kept.1 += later.1;
                }
                is_same
            });
        }
        Ok(found)
    }

    /// Goes by the leaves that are read.
    fn having_all(&self, terms: &[Wanted], sureness: Sureness) -> Result<Vec<Scored>> {
        let mut counted = Vec::new();
        for term in terms {
            let mut count = 0usize;
            self.postings(term, |_| count = count.saturating_add(1))?;
            ensure(count <= self.table.counts.indexed as usize)?;
            counted.push((count, term));
        }
        counted.sort_by_key(|(count, _)| *count);
        let Some(&(fewest, rarest)) = counted.first() else { return Ok(Vec::new()) };
        let mut found = Vec::with_capacity(fewest);
        self.postings(rarest, |posting| found.push((posting.file, 0.0)))?;
        for (count, term) in counted {
            let rarity = (self.table.counts.indexed as f32 / count as f32).ln_1p();
            let mut earlier = std::mem::take(&mut found).into_iter().peekable();
            self.postings(term, |posting| {
                while earlier.next_if(|it| it.0 < posting.file).is_some() {}
                // No followers at all means that they were not read.
                let may_lead = posting.followers == 0 || term.followers & !posting.followers == 0;
                if let Some((_, score)) = earlier.next_if(|it| it.0 == posting.file && may_lead) {
                    let often = f32::from(1u8 << posting.weight);
                    found.push((posting.file, score + rarity * often / (often + 1.2)));
                }
            })?;
            if sureness == Sureness::Sure {
                let guesses = self.guesses_of(term)?;
                found.retain(|(file, _)| guesses.binary_search(file).is_err());
            }
        }
        Ok(found)
    }

    /// The files that have a term only by a guess, in rising order.
    fn guesses_of(&self, term: &Wanted) -> Result<Vec<u32>> {
        let mut files = Vec::new();
        self.table.scan(&term.keys(Column::Guesses), |key, value| {
            let list = lists::decode(value, first_file(term.suffix(key)?)?, &[Column::Guesses])?;
            ensure(list.first().map(|it| &it.file) > files.last())?;
            files.extend(list.iter().map(|it| it.file));
            ensure(files.len() <= self.table.counts.indexed as usize)
        })?;
        Ok(files)
    }

    /// Passes on a term's postings in order, with as much of their columns as is read.
    fn postings(&self, term: &Wanted, mut visit: impl FnMut(Posting)) -> Result<()> {
        let mut others = BTreeMap::new();
        for column in [Column::Weights, Column::Followers] {
            self.table.scan(&term.keys(column), |key, value| {
                others.insert((column as u8, first_file(term.suffix(key)?)?), value);
                ensure(others.len() <= FILES_MAX as usize / 64)
            })?;
        }
        let mut next = 0;
        self.table.scan(&term.keys(Column::Files), |key, value| {
            let suffix = term.suffix(key)?;
            let columns: &[_] = match (suffix, term.followers) {
                ([], 0) => &COLUMNS[..2],
                ([], _) => &COLUMNS,
                _ => &COLUMNS[..1],
            };
            let first = first_file(suffix)?;
            let mut list = lists::decode(value, first, columns)?;
            for column in [Column::Weights, Column::Followers] {
                let Some(value) = others.get(&(column as u8, first)) else { continue };
                let more = lists::decode(value, first, &[column])?;
                ensure(more.len() == list.len())?;
                for (posting, more) in list.iter_mut().zip(more) {
                    posting.weight |= more.weight;
                    posting.followers |= more.followers;
                }
            }
            ensure(list.first().is_some_and(|it| it.file >= next))?;
            next = list.last().map_or(next, |it| it.file.saturating_add(1));
            list.into_iter().for_each(&mut visit);
            Ok(())
        })
    }

    /// The paths of these files. They cannot lead out of a folder, but are a stranger's bytes.
    pub async fn paths(&mut self, files: &[u32]) -> Result<Vec<Vec<u8>>> {
        let wanted = Vec::from_iter(
            files.iter().map(|file| (path_keys(*file..file.saturating_add(1)), ALL)),
        );
        self.table.forget_many_leaves();
        self.table.read_leaves(&wanted, &[]).await?;
        let paths = files.iter().zip(&wanted).map(|(file, (keys, _))| {
            let mut group = Vec::new();
            self.table.scan(keys, |_, value| paths::decode(value).map(|it| group = it))?;
            let path = group.into_iter().nth((file % paths::GROUP) as usize);
            path.filter(|path| !path.is_empty()).ok_or(IndexError::Malformed)
        });
        paths.collect()
    }

    /// Reads every path, for a new edition's index.
    pub async fn numbers(&mut self) -> Result<Numbers> {
        let mut numbers = Numbers::default();
        for start in (0..FILES_MAX).step_by(NUMBERS_STEP as usize) {
            let indexed = self.table.counts.indexed as usize;
            if numbers.known.len() == indexed {
                break;
            }
            let keys = path_keys(start..start.saturating_add(NUMBERS_STEP));
            self.table.forget_leaves();
            self.table.read_leaves(&[(keys.clone(), ALL)], &[]).await?;
            self.table.scan(&keys, |key, value| {
                let group = paths::decode(value)?.into_iter().zip(paths::first_file(key)?..);
                for (path, file) in group.filter(|(path, _)| !path.is_empty()) {
                    numbers.add(&path, file);
                }
                ensure(numbers.known.len() <= indexed)
            })?;
        }
        numbers.known.sort_unstable();
        Ok(numbers)
    }
}

fn path_keys(files: Range<u32>) -> Range<Vec<u8>> {
    paths::key(files.start)..[paths::key(files.end.saturating_sub(1)), vec![0]].concat()
}

/// What the end of a list's key says of its first file.
fn first_file(suffix: &[u8]) -> Result<u32> {
    match *suffix {
        [] => Ok(0),
        [0, _, a, b, c, d] => Ok(u32::from_be_bytes([a, b, c, d])),
        _ => Err(IndexError::Malformed),
    }
}
