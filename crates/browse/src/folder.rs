//! One folder, of the publication or of a zip, a screen at a time.

use std::sync::Arc;

use shelf_format::printable::printable;
use shelf_zip::Member;

use crate::{
    BrowseError, Zip, below, joined,
    names::{Natural, Words},
    published::Subtree,
    split,
};

const SCREEN_ROWS: usize = 100;
/// A list up to this long takes a read or two, so it is read whole, and sorted as people expect.
const SHORT_ENTRIES_MAX: u64 = 2000;
/// How many names one step of a search looks at.
const STEP_ENTRIES: usize = 10_000;

#[derive(Clone)]
pub struct Folder {
    path: Vec<u8>,
    totals: Totals,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    Published(Subtree),
    /// With its path in the zip.
    Zipped(Arc<Zip>, String),
}

#[derive(Clone, Copy, Debug)]
pub struct Totals {
    /// What it holds directly.
    pub children: u64,
    /// Files and folders at any depth. Zips count as files.
    pub entries: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// From the top of the publication.
    pub path: Vec<u8>,
    /// `None` for a folder.
    pub size: Option<u64>,
}

/// A part of a long list.
pub struct Screen {
    pub rows: Vec<Row>,
    /// Where the list goes on.
    pub next: Option<u64>,
}

impl Folder {
    pub(crate) fn published(path: Vec<u8>, tree: Subtree) -> Self {
        Self { path, totals: tree.totals(), origin: Origin::Published(tree) }
    }

    pub(crate) fn zipped(path: Vec<u8>, zip: Arc<Zip>, inside: &str) -> Self {
        let totals = Totals {
            children: zip.directory.children(inside).count() as u64,
            entries: zip.directory.walk(inside).count() as u64,
            bytes: zip
                .directory
                .below(inside)
                .iter()
                .map(Member::size)
                .fold(0, u64::saturating_add),
        };
        Self { path, totals, origin: Origin::Zipped(zip, inside.into()) }
    }

    pub fn path(&self) -> &[u8] {
        &self.path
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Whether all names in it, at any depth, cost about as little as one screen.
    pub fn is_short(&self) -> bool {
        self.totals.entries <= SHORT_ENTRIES_MAX
    }

    /// The zip that it is, or lies in, and its path there.
    pub fn zip(&self) -> Option<(&Arc<Zip>, &str)> {
        if let Origin::Zipped(zip, inside) = &self.origin { Some((zip, inside)) } else { None }
    }

    /// What it holds directly, in byte order.
    pub async fn children(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        match &self.origin {
            Origin::Published(tree) => tree.children(skip, count).await,
            Origin::Zipped(zip, inside) => {
                let children = zip.directory.children(inside).skip(skip as usize).take(count);
                Ok(children.map(|child| self.zipped_row(child.name, child.file)).collect())
            }
        }
    }

    /// All that it holds, each folder before its contents. It does not enter zips.
    pub async fn walk(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        match &self.origin {
            Origin::Published(tree) => tree.walk(skip, count).await,
            Origin::Zipped(zip, inside) => {
                let entries = zip.directory.walk(inside).skip(skip as usize).take(count);
                let row = |(path, file): (&str, _)| {
                    self.zipped_row(
                        path.strip_prefix(inside).unwrap_or(path).trim_start_matches('/'),
                        file,
                    )
                };
                Ok(entries.map(row).collect())
            }
        }
    }

    /// Its children for a person: folders first and in natural order, unless there are too many.
    pub async fn screen(&self, from: u64) -> Result<Screen, BrowseError> {
        let count = self.totals.children;
        let Some(mut rows) = self.few_children().await? else {
            return Ok(Screen::of(self.children(from, SCREEN_ROWS).await?, from, count));
        };
        rows.sort_by_cached_key(|row| (row.size.is_some(), natural(split(&row.path).1)));
        Ok(Screen::of(rows.into_iter().skip(from as usize), from, count))
    }

    /// The files at any depth whose paths from here hold all `words`. In a long list this is one
    /// step of the search, which may find none, and `next` counts the names that were looked at.
    pub async fn named(&self, words: &Words, from: u64) -> Result<Screen, BrowseError> {
        let is_match = |row: &Row| {
            row.size.is_some()
                && below(&self.path, &row.path).is_some_and(|it| words.are_in(&printable(it)))
        };
        if let Some(mut rows) = self.short_list().await? {
            rows.retain(is_match);
            rows.sort_by_cached_key(|row| {
                Vec::from_iter(row.path.split(|byte| *byte == b'/').map(natural))
            });
            let count = rows.len() as u64;
            return Ok(Screen::of(rows.into_iter().skip(from as usize), from, count));
        }
        let (mut rows, mut next) = (Vec::new(), from);
        for row in self.walk(from, STEP_ENTRIES).await? {
            next = next.saturating_add(1);
            rows.extend(is_match(&row).then_some(row));
            if rows.len() == SCREEN_ROWS {
                break;
            }
        }
        Ok(Screen { rows, next: (from < next && next < self.totals.entries).then_some(next) })
    }

    /// All of its [`children`](Self::children), if they are few.
    pub(crate) async fn few_children(&self) -> Result<Option<Vec<Row>>, BrowseError> {
        match self.totals.children {
            count @ ..=SHORT_ENTRIES_MAX => self.children(0, count as usize).await.map(Some),
            _ => Ok(None),
        }
    }

    /// Its whole [`walk`](Self::walk), if it [is short](Self::is_short).
    pub(crate) async fn short_list(&self) -> Result<Option<Vec<Row>>, BrowseError> {
        match self.is_short() {
            true => self.walk(0, self.totals.entries as usize).await.map(Some),
            false => Ok(None),
        }
    }

    fn zipped_row(&self, rest: &str, file: Option<&Member>) -> Row {
        Row { path: joined(&self.path, rest.as_bytes()), size: file.map(Member::size) }
    }
}

impl Screen {
    /// `rows` start at `from` in a list of `count`.
    fn of(rows: impl IntoIterator<Item = Row>, from: u64, count: u64) -> Self {
        let rows = Vec::from_iter(rows.into_iter().take(SCREEN_ROWS));
        let next = from.saturating_add(rows.len() as u64);
        Self { rows, next: (from < next && next < count).then_some(next) }
    }
}

fn natural(name: &[u8]) -> Natural {
    Natural::of(&printable(name))
}
