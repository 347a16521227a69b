//! Reading a folder's list by parts, whichever version published it.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

mod ahead;
mod flat;
mod tree;

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join,
    stream::{self, BoxStream},
};
use shelf_format::{
    folder::{
        FolderError, Item, Listed, Manifest, PATH_BYTES_MAX, Totals, Walk, join, key_of, names_in,
        split,
    },
    layout::{Kind, Part},
};

use self::{ahead::read_ahead, flat::Flat, tree::Tree};
use super::{FetchError, Publication, Slice};

/// A walk reads this many entries at a time, and this many such pages ahead.
const PAGE_ENTRIES: usize = 16_384;
const PAGES_AHEAD: usize = 4;

/// A folder whose head is verified. Clones share what has been read. An empty path is the top.
#[derive(Clone)]
pub struct Folder(Arc<Opened>);

struct Opened {
    content: Content,
    list: List,
    totals: Totals,
}

enum List {
    Tree(Tree),
    /// As versions 0.2 to 0.5 wrote it, which must be read whole.
    Flat(Flat),
}

/// A publication, and all of its bytes if they are at hand.
struct Content {
    publication: Publication,
    whole: Option<Bytes>,
}

impl Content {
    async fn read(&self, range: Range<u64>) -> Result<Bytes, FetchError> {
        match &self.whole {
            Some(whole) => {
                let end = range.end.min(whole.len() as u64);
                Ok(whole.slice(range.start.min(end) as usize..end as usize))
            }
            None => self.publication.read_bytes(range).await,
        }
    }
}

impl Folder {
    pub async fn open(publication: &Publication) -> Result<Self, FetchError> {
        Self::of(Content { publication: publication.clone(), whole: None }).await
    }

    /// The same, for a publication of which the `whole` content has been fetched.
    pub async fn open_fetched(publication: Publication, whole: Bytes) -> Result<Self, FetchError> {
        Self::of(Content { publication, whole: Some(whole) }).await
    }

    async fn of(content: Content) -> Result<Self, FetchError> {
        let head = content.publication.head();
        let (list, totals) = if head.about().kind != Kind::Folder {
            return Err(FetchError::NotAFolder);
        } else if head.part(Part::List).is_some() {
            Tree::of(head).map(|(tree, totals)| (List::Tree(tree), totals))?
        } else {
            Flat::read(&content).await.map(|(flat, totals)| (List::Flat(flat), totals))?
        };
        Ok(Self(Arc::new(Opened { content, list, totals })))
    }

    pub fn publication(&self) -> &Publication {
        &self.0.content.publication
    }

    pub fn totals(&self) -> Totals {
        self.0.totals
    }

    /// The search index, if it has one.
    pub fn index(&self) -> Option<Slice> {
        let head = self.publication().head();
        let range = head.part(Part::Search)?.start..head.part(Part::SearchRoot)?.end;
        (!range.is_empty()).then(|| self.publication().slice(range))
    }

    /// The entry at `path`. The top is no entry.
    pub async fn find(&self, path: &[u8]) -> Result<Option<Listed>, FetchError> {
        let path = plain(path);
        Ok(self.found_among(&[&path]).await?.pop())
    }

    /// As [`Self::find`], but a path may run on past a file. Then it gives the file, and the rest.
    pub async fn reach(&self, path: &[u8]) -> Result<Option<(Listed, Vec<u8>)>, FetchError> {
        let path = plain(path);
        let ends = (0..=PATH_BYTES_MAX).filter(|at| path.get(*at) == Some(&b'/'));
        let above = ends.filter_map(|at| path.get(..at));
        // Only a name with an ending is likely to be a file, and each costs a leaf.
        let (mut likely, others): (Vec<_>, Vec<_>) =
            above.partition(|it| split(it).1.contains(&b'.'));
        likely.push(&path);
        for paths in [likely, others] {
            let mut found = self.found_among(&paths).await?.into_iter();
            if let Some(entry) = found.find(|it| it.size().is_some() || it.path == path) {
                let rest =
                    path.get(entry.path.len().saturating_add(1)..).unwrap_or_default().into();
                return Ok(Some((entry, rest)));
            }
        }
        Ok(None)
    }

    /// Up to `count` of the entries directly inside a folder, in the byte order of their names.
    /// There are none if `path` is no folder.
    pub async fn children(
        &self,
        path: &[u8],
        skip: u64,
        count: usize,
    ) -> Result<Vec<Listed>, FetchError> {
        let path = plain(path);
        let numbers = self.children_within(&path, if skip == 0 { count } else { 0 }).await?;
        let mut children = self.stretch(part_of(numbers, skip, count)).await?;
        children.retain(|entry| entry.parent() == path);
        Ok(children)
    }

    /// Up to `count` of all the entries below a folder, in the list's order.
    pub async fn below(
        &self,
        path: &[u8],
        skip: u64,
        count: usize,
    ) -> Result<Vec<Listed>, FetchError> {
        let path = plain(path);
        let entries = self.stretch(part_of(self.extent(&path).await?.0, skip, count)).await?;
        let start = join(&path, b"");
        if !entries.iter().all(|entry| entry.path.starts_with(&start)) {
            return Err(FolderError::FalseCount.into());
        }
        Ok(entries)
    }

    /// Every entry below a folder, in the list's order. It fails by its end unless they are all there.
    pub fn walk(&self, path: &[u8]) -> BoxStream<'static, Result<Listed, FetchError>> {
        self.walk_with_parents(path).map_ok(|(entry, _)| entry).boxed()
    }

    /// All that is below a folder, with paths that start there.
    pub async fn manifest(&self, path: &[u8]) -> Result<Manifest, FetchError> {
        let (mut manifest, mut entries) = (Manifest::default(), self.walk_with_parents(path));
        if let List::Flat(flat) = &self.0.list {
            self.extent(&plain(path)).await?;
            return Ok(flat.manifest(path)?);
        }
        while let Some((entry, parent)) = entries.try_next().await? {
            if let Item::File(range) = &entry.item {
                manifest.start_at(
                    range
                        .start
                        .checked_sub(manifest.content_bytes())
                        .ok_or(FolderError::FalseCount)?,
                );
            }
            manifest.push_in(parent, entry.name(), entry.size())?;
        }
        Ok(manifest)
    }

    fn walk_with_parents(
        &self,
        path: &[u8],
    ) -> BoxStream<'static, Result<(Listed, Option<usize>), FetchError>> {
        let (this, path) = (self.clone(), plain(path));
        let entries = async move {
            let (numbers, totals) = this.extent(&path).await?;
            let (mut walk, end) = (Walk::below(&path, totals), numbers.end);
            if numbers.is_empty() {
                walk.finish()?;
            }
            let host = this.publication().carrier().host().clone();
            let pages = stream::iter(numbers.step_by(PAGE_ENTRIES)).map(move |start| {
                let this = this.clone();
                async move { this.stretch(part_of(start..end, 0, PAGE_ENTRIES)).await }
            });
            let entries =
                read_ahead(host, pages, PAGES_AHEAD).map_ok(|page| stream::iter(page).map(Ok));
            let mut check = move |entry: Listed| {
                let parent = walk.take(&entry)?;
                if entry.number.saturating_add(1) == end {
                    walk.finish()?;
                }
                Ok((entry, parent))
            };
            Ok::<_, FetchError>(entries.try_flatten().and_then(move |entry| ready(check(entry))))
        };
        stream::once(entries).try_flatten().boxed()
    }

    /// The numbers of all that is below a folder, and its totals.
    async fn extent(&self, path: &[u8]) -> Result<(Range<u64>, Totals), FetchError> {
        if path.is_empty() {
            return Ok((0..self.totals().entries, self.totals()));
        }
        let (found, numbers) = try_join(self.find(path), self.children_within(path, 0)).await?;
        let Some(Listed { item: Item::Folder(totals), .. }) = found else {
            return Err(FetchError::NoSuchFolder);
        };
        let end = numbers.start.saturating_add(totals.entries);
        if end > self.totals().entries {
            return Err(FolderError::FalseCount.into());
        }
        Ok((numbers.start..end, totals))
    }

    /// Those of `paths` that exist.
    pub async fn found_among(&self, paths: &[&[u8]]) -> Result<Vec<Listed>, FetchError> {
        let keys = Vec::from_iter(paths.iter().map(|it| split(it)).map(|it| key_of(it.0, it.1)));
        match &self.0.list {
            List::Tree(tree) => tree.find(&self.0.content, &keys).await,
            List::Flat(flat) => Ok(keys.iter().filter_map(|key| flat.find(key)).collect()),
        }
    }

    /// Numbers that start with a folder's first child, and take in its last. The first `ahead` can
    /// then be had with no further read.
    async fn children_within(&self, path: &[u8], ahead: usize) -> Result<Range<u64>, FetchError> {
        let prefix = key_of(path, b"");
        match &self.0.list {
            List::Tree(tree) => tree.seek(&self.0.content, &prefix, ahead as u64).await,
            List::Flat(flat) => Ok(flat.seek(&prefix)..self.totals().entries),
        }
    }

    async fn stretch(&self, numbers: Range<u64>) -> Result<Vec<Listed>, FetchError> {
        match &self.0.list {
            List::Tree(tree) => tree.stretch(&self.0.content, numbers).await,
            List::Flat(flat) => Ok(numbers.filter_map(|number| flat.entry(number)).collect()),
        }
    }
}

fn plain(path: &[u8]) -> Vec<u8> {
    Vec::from_iter(names_in(path)).join(&b'/')
}

fn part_of(numbers: Range<u64>, skip: u64, count: usize) -> Range<u64> {
    let start = numbers.end.min(numbers.start.saturating_add(skip));
    start..numbers.end.min(start.saturating_add(count as u64))
}
