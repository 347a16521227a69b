//! A search of a published folder's text.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use shelf_client::{Kind, Slice};
use shelf_format::{folder::Item, ranged::Ranged};
use shelf_index::Index;
pub use shelf_index::{IndexError, Numbers, Query, QueryError, Snippet};

pub use crate::parsing::Verdict;
use crate::{BrowseError, Browser, File, Node, WHOLE_BYTES_MAX, below, is_zip_name, parsing::Job};

/// A larger file is not fetched for its snippet alone.
const SNIPPET_FILE_BYTES_MAX: u64 = 1_000_000;
/// The most results of one step.
const STEP_MAX: usize = 500;
/// How many files one step reads to make sure of a phrase.
const CHECKS_AT_ONCE: usize = 10;
/// With more likely files, a phrase is checked in the order of their paths, in which neighbours
/// share their reads.
const RANKED_CHECKS_MAX: usize = 500;
/// A search stops at so many, since a forged index could name millions.
const UNCHECKED_MAX: usize = 1000;

#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(
        "this publication has no search index. Only folders published by 0.6 or later have one"
    )]
    NoIndex,
    #[error("over {UNCHECKED_MAX} files could not be read for this phrase. Search for its words")]
    TooManyUnchecked,
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error(transparent)]
    Index(#[from] IndexError),
    #[error(transparent)]
    Browse(#[from] BrowseError),
}

/// A file that matches.
pub struct Hit {
    pub path: Vec<u8>,
    /// It is here already if the file had to be read. Otherwise ask [`Browser::snippet`].
    pub snippet: Option<Snippet>,
    /// Whether it matches only where a guess has joined the lines of a PDF.
    pub is_guess: bool,
}

/// The results of one query, best first.
pub struct Search {
    browser: Browser,
    index: Index<Slice>,
    query: Query,
    /// The path at which results must lie.
    within: Vec<u8>,
    candidates: Vec<u32>,
    /// For very common words, the rest are looked up once these are used.
    are_all: bool,
    /// How many of them are dealt with, and how many of those were hits.
    done: usize,
    hits: usize,
    unchecked: Vec<Vec<u8>>,
    /// Hashes of the paths so far. Only a forged index has one twice.
    seen: BTreeSet<[u8; 32]>,
}

impl Browser {
    /// Looks for the files that have all these words. Those in quotes must follow each other, and of
    /// those with `OR` between them one is enough. Other operators give a [`QueryError`].
    pub async fn search(&self, words: &str) -> Result<Search, SearchError> {
        self.search_in(b"", words).await
    }

    /// The same, but only in the folder or file at `path`.
    pub async fn search_in(&self, path: &[u8], words: &str) -> Result<Search, SearchError> {
        let query = words.parse()?;
        let within =
            if path.is_empty() { Vec::new() } else { self.find(path).await?.path().into() };
        let mut index = self.index().await?;
        let (mut candidates, are_all) = index.first_candidates(&query).await?;
        order_for_checks(&query, &mut candidates);
        let (browser, unchecked) = (self.clone(), Vec::new());
        Ok(Search {
            browser,
            index,
            query,
            within,
            candidates,
            are_all,
            done: 0,
            hits: 0,
            unchecked,
            seen: BTreeSet::new(),
        })
    }

    /// Reads the file at `path` for a match of `query`, unless that would fetch over a megabyte.
    pub async fn snippet(
        &self,
        query: &Query,
        path: &[u8],
    ) -> Result<Option<Snippet>, BrowseError> {
        Ok(self.judge(query, path, SNIPPET_FILE_BYTES_MAX).await?.snippet())
    }

    /// As [`Self::snippet`], and tells where the index was wrong to name the file.
    pub async fn verdict(&self, query: &Query, path: &[u8]) -> Result<Verdict, SearchError> {
        match self.published().await?.find(self, path).await? {
            Some(Node::File(_)) => Ok(self.judge(query, path, SNIPPET_FILE_BYTES_MAX).await?),
            _ => Err(IndexError::Malformed.into()),
        }
    }

    /// As [`Self::snippet`] for several files. Ten take about the time of one.
    pub async fn snippets(
        &self,
        query: &Query,
        paths: &[Vec<u8>],
    ) -> Result<Vec<Option<Snippet>>, SearchError> {
        Ok(self.verdicts(query, paths).await?.into_iter().map(Verdict::snippet).collect())
    }

    /// The same for [`Self::verdict`].
    pub async fn verdicts(
        &self,
        query: &Query,
        paths: &[Vec<u8>],
    ) -> Result<Vec<Verdict>, SearchError> {
        let mut verdicts = Vec::new();
        for paths in paths.chunks(CHECKS_AT_ONCE) {
            self.read_ahead(paths).await?;
            let each = Vec::from_iter(paths.iter().map(|path| self.verdict(query, path)));
            verdicts.extend(try_join_all(each).await?);
        }
        Ok(verdicts)
    }

    /// What a new edition's index keeps of this one's, if it has one.
    pub async fn index_numbers(&self) -> Result<Numbers, SearchError> {
        match self.index().await {
            Err(SearchError::NoIndex) => Ok(Numbers::default()),
            index => Ok(index?.numbers().await?),
        }
    }

    async fn index(&self) -> Result<Index<Slice>, SearchError> {
        if self.publication().about().kind == Kind::File {
            return Err(SearchError::NoIndex);
        }
        let tree = self.tree().await?;
        Ok(Index::open(tree.index().ok_or(SearchError::NoIndex)?).await?)
    }

    /// Fetches the small files among `paths` together. One by one, each would fetch the same nodes.
    async fn read_ahead(&self, paths: &[Vec<u8>]) -> Result<(), SearchError> {
        let paths = Vec::from_iter(paths.iter().map(Vec::as_slice));
        let found = self.tree().await?.found_among(&paths).await.map_err(BrowseError::from)?;
        let small = found.into_iter().filter_map(|entry| match entry.item {
            Item::File(range)
                if range.end.saturating_sub(range.start) <= SNIPPET_FILE_BYTES_MAX =>
            {
                self.0.files.get(&entry.path).is_none().then_some((entry.path, range))
            }
            _ => None,
        });
        let (paths, ranges): (Vec<_>, Vec<_>) = small.unzip();
        let files = self.publication().slice(0..u64::MAX).read_many(&ranges).await;
        for (path, bytes) in paths.iter().zip(files.map_err(IndexError::from)?) {
            self.0.files.get_or(path, async { Ok::<_, BrowseError>(bytes) }).await?;
        }
        Ok(())
    }

    async fn judge(
        &self,
        query: &Query,
        path: &[u8],
        bytes_max: u64,
    ) -> Result<Verdict, BrowseError> {
        let read = async {
            let file = self.file_within(path, bytes_max).await?;
            Ok(file
                .parse(file.read_to_parse(drop).await?, Job::Match(query.clone()))
                .await?
                .verdict())
        };
        match read.await {
            Err(error @ BrowseError::Fetch(_)) => Err(error),
            verdict => Ok(verdict.unwrap_or(Verdict::Unknown)),
        }
    }

    /// The file at `path`, unless it is too large. For a snippet alone, so may what it lies in be.
    async fn file_within(&self, path: &[u8], bytes_max: u64) -> Result<File, BrowseError> {
        let Some(Node::File(mut file)) = self.published().await?.find(self, path).await? else {
            return Err(BrowseError::NotAFile);
        };
        let outermost = file.path().len();
        let ensure_small =
            |file: &File| match file.size() > bytes_max && bytes_max < WHOLE_BYTES_MAX {
                true if file.path().len() > outermost || !is_zip_name(file.name()) => {
                    Err(BrowseError::TooLarge(path.into()))
                }
                _ => Ok(()),
            };
        let ends = (0..=path.len()).filter(|end| path.get(*end).is_none_or(|byte| *byte == b'/'));
        for way in ends
            .filter(|end| *end > outermost)
            .filter_map(|end| path.get(..end))
            .collect::<Vec<_>>()
        {
            ensure_small(&file)?;
            if let Node::File(inner) = self.find(way).await? {
                file = inner;
            }
        }
        let is_fit = file.path() == path && file.size() <= bytes_max;
        is_fit.then_some(file).ok_or_else(|| BrowseError::TooLarge(path.into()))
    }
}

impl Verdict {
    pub fn snippet(self) -> Option<Snippet> {
        if let Self::Matches(snippet) = self { Some(snippet) } else { None }
    }
}

fn order_for_checks(query: &Query, candidates: &mut [u32]) {
    if !query.is_settled_by_index() && candidates.len() > RANKED_CHECKS_MAX {
        candidates.sort_unstable();
    }
}

impl Search {
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// How many of the publication's files may be missing from the index, wholly or in part.
    pub fn not_indexed(&self) -> u64 {
        self.index.unread_at_most()
    }

    /// How many are known to be. It is fewer only for an index that 0.6 or 0.7 made.
    pub fn not_indexed_at_least(&self) -> u64 {
        self.index.counts().unread
    }

    /// How many files match. It may be fewer, unless the number [is exact](Self::is_exact).
    pub fn at_most(&self) -> usize {
        let most =
            if self.are_all { self.candidates.len() } else { self.index.counts().indexed as _ };
        self.hits.saturating_add(most.saturating_sub(self.done))
    }

    pub fn is_exact(&self) -> bool {
        self.are_all && self.query.is_settled_by_index() && self.within.is_empty() || self.is_over()
    }

    pub fn is_over(&self) -> bool {
        self.are_all && self.done == self.candidates.len()
    }

    /// The files so far that have all the words, but could not be read for the phrase.
    pub fn unchecked(&self) -> &[Vec<u8>] {
        &self.unchecked
    }

    /// Up to `count` more results. A step may find fewer, or none, before the search
    /// [is over](Self::is_over). One that fails or is dropped loses nothing.
    pub async fn step(&mut self, count: usize) -> Result<Vec<Hit>, SearchError> {
        if self.unchecked.len() > UNCHECKED_MAX {
            return Err(SearchError::TooManyUnchecked);
        }
        if !self.are_all && self.done == self.candidates.len() {
            let last = self.candidates.iter().max().copied();
            let mut all = self.index.candidates(&self.query).await?;
            order_for_checks(&self.query, &mut all);
            self.candidates.extend(all.into_iter().filter(|file| Some(*file) > last));
            self.are_all = true;
        }
        let is_settled = self.query.is_settled_by_index();
        let left = self.candidates.get(self.done..).unwrap_or_default();
        let tried = if is_settled { count.min(STEP_MAX) } else { CHECKS_AT_ONCE };
        let paths = self.index.paths(left.get(..tried).unwrap_or(left)).await?;
        let hashes = Vec::from_iter(paths.iter().map(|path| *blake3::hash(path).as_bytes()));
        let looked_at = paths.len();
        if BTreeSet::from_iter(hashes.iter().filter(|it| !self.seen.contains(*it))).len()
            < looked_at
        {
            return Err(IndexError::Malformed.into());
        }
        let paths = paths.into_iter().enumerate().filter(|it| below(&self.within, &it.1).is_some());
        let (places, paths): (Vec<_>, Vec<_>) = paths.unzip();
        let is_guess = |place: usize| left.get(place).is_some_and(|it| self.index.is_guess(*it));
        if is_settled {
            self.seen.extend(hashes);
            self.done = self.done.saturating_add(looked_at);
            self.hits = self.hits.saturating_add(paths.len());
            let hit = |(path, place)| Hit { path, snippet: None, is_guess: is_guess(place) };
            return Ok(paths.into_iter().zip(places).map(hit).collect());
        }
        self.browser.read_ahead(&paths).await?;
        // Small files are read side by side, and large ones in turn.
        let judge = |path, bytes_max| self.browser.judge(&self.query, path, bytes_max);
        let first = Vec::from_iter(paths.iter().map(|path| judge(path, SNIPPET_FILE_BYTES_MAX)));
        let (mut hits, mut unchecked, mut done) = (Vec::new(), Vec::new(), looked_at);
        for ((path, verdict), place) in paths.iter().zip(join_all(first).await).zip(places) {
            if hits.len() == count {
                done = place;
                break;
            }
            let verdict = match verdict? {
                Verdict::Unknown => judge(path, WHOLE_BYTES_MAX).await?,
                known => known,
            };
            match verdict {
                Verdict::Matches(it) => {
                    let is_guess = is_guess(place) || it.is_guess();
                    hits.push(Hit { path: path.clone(), snippet: Some(it), is_guess })
                }
                Verdict::Unknown => unchecked.push(path.clone()),
                Verdict::DoesNotMatch => {}
            }
        }
        self.seen.extend(hashes.into_iter().take(done));
        self.done = self.done.saturating_add(done);
        self.hits = self.hits.saturating_add(hits.len());
        self.unchecked.append(&mut unchecked);
        Ok(hits)
    }
}
