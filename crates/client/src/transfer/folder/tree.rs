//! Walks down a tree's list. All that one level needs is read at once.

use std::{num::NonZeroUsize, ops::Range};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lru::LruCache;
use parking_lot::Mutex;
use shelf_format::{
    folder::{Branch, Listed, Totals, key_of},
    layout::Head,
};
use tokio::task::yield_now;

use super::{Content, FetchError};

const LEAVES_KEPT: NonZeroUsize = NonZeroUsize::new(64).expect("not zero");
const READS_AT_ONCE: usize = 16;

pub(super) struct Tree {
    top: Vec<Branch>,
    /// By where each starts.
    leaves: Mutex<LruCache<u64, Bytes>>,
}

impl Tree {
    pub(super) fn of(head: &Head) -> Result<(Self, Totals), FetchError> {
        let (top, totals) = Branch::all_in(head)?;
        Ok((Self { top, leaves: Mutex::new(LruCache::new(LEAVES_KEPT)) }, totals))
    }

    /// The entries that have any of these keys.
    pub(super) async fn find(
        &self,
        content: &Content,
        keys: &[Vec<u8>],
    ) -> Result<Vec<Listed>, FetchError> {
        let narrow =
            |row: &mut Vec<Branch>| row.retain(|it| keys.iter().any(|key| it.may_hold(key)));
        let is_wanted = |it: &Listed| keys.contains(&key_of(it.parent(), it.name()));
        self.entries(content, self.descend(content, narrow).await?, is_wanted).await
    }

    pub(super) async fn stretch(
        &self,
        content: &Content,
        numbers: Range<u64>,
    ) -> Result<Vec<Listed>, FetchError> {
        let overlaps = |own: Range<u64>| own.start.max(numbers.start) < own.end.min(numbers.end);
        let leaves = self.descend(content, |row| row.retain(|it| overlaps(it.numbers()))).await?;
        self.entries(content, leaves, |entry| numbers.contains(&entry.number)).await
    }

    /// Numbers that start with the first entry whose key has this `prefix`, and take in the last.
    /// It reads the leaves of the first `ahead` of them on its way.
    pub(super) async fn seek(
        &self,
        content: &Content,
        prefix: &[u8],
        ahead: u64,
    ) -> Result<Range<u64>, FetchError> {
        let mut end = self.top.last().map_or(0, |it| it.numbers().end);
        let narrow = |row: &mut Vec<Branch>| {
            row.drain(..row.partition_point(|it| it.key() <= prefix).saturating_sub(1));
            let is_past = |it: &&Branch| it.key() > prefix && !it.key().starts_with(prefix);
            end = row.iter().find(is_past).map_or(end, |it| it.numbers().start);
            // The first entry may be the last of its branch.
            let first_end = row.first().map_or(0, |it| it.numbers().end);
            let wanted_end = end.min(first_end.saturating_add(ahead)).max(first_end);
            row.retain(|it| it.numbers().start < wanted_end);
        };
        let leaves = self.descend(content, narrow).await?;
        let first = leaves.first().map_or(0, |it| it.numbers().start);
        let is_before = |it: &Listed| &key_of(it.parent(), it.name())[..] < prefix;
        Ok(first.saturating_add(self.entries(content, leaves, is_before).await?.len() as u64)..end)
    }

    /// The leaves that are left, when `narrow` has had each level's branches.
    async fn descend(
        &self,
        content: &Content,
        mut narrow: impl FnMut(&mut Vec<Branch>),
    ) -> Result<Vec<Branch>, FetchError> {
        let mut row = self.top.clone();
        loop {
            narrow(&mut row);
            if row.iter().all(|branch| branch.piece.level == 0) {
                return Ok(row);
            }
            let below = |branch: Branch| async move {
                Ok(branch.below(&*content.publication.node(branch.piece.clone()).await?)?)
            };
            row = each(row, below).try_concat().await?;
        }
    }

    async fn entries(
        &self,
        content: &Content,
        leaves: Vec<Branch>,
        is_wanted: impl Fn(&Listed) -> bool,
    ) -> Result<Vec<Listed>, FetchError> {
        let (mut entries, mut leaves) = (Vec::new(), each(leaves, |leaf| self.read(content, leaf)));
        while let Some((leaf, bytes)) = leaves.try_next().await? {
            entries.extend(leaf.entries(&bytes)?.into_iter().filter(&is_wanted));
            yield_now().await;
        }
        Ok(entries)
    }

    async fn read(&self, content: &Content, leaf: Branch) -> Result<(Branch, Bytes), FetchError> {
        let range = leaf.piece.content.clone();
        if let Some(bytes) = self.leaves.lock().get(&range.start) {
            return Ok((leaf, bytes.clone()));
        }
        let bytes = content.read(range.clone()).await?;
        self.leaves.lock().put(range.start, bytes.clone());
        Ok((leaf, bytes))
    }
}

/// What `read` gives for each branch, in order.
fn each<'a, T: Send + 'a, F: Future<Output = Result<T, FetchError>> + Send + 'a>(
    row: Vec<Branch>,
    read: impl Fn(Branch) -> F,
) -> BoxStream<'a, Result<T, FetchError>> {
    let reads = Vec::from_iter(row.into_iter().map(|branch| read(branch).boxed()));
    stream::iter(reads).buffered(READS_AT_ONCE).boxed()
}
