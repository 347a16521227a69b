//! Reads that were sent before anything waited for them.
//!
//! Their bytes are unchecked. A [`Reading`](super::reading::Reading) takes them in place of its own
//! first try, and checks them as it would any others.

use std::{future::ready, num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream::FuturesUnordered,
};
use lru::LruCache;
use parking_lot::Mutex;
use shelf_format::{BLOCK_BYTES, FileKey, STRIPE_DATA_BYTES, Span, Stack, stack};

use super::{
    memory::{HeldMemory, MemoryPool},
    session::{Session, Trouble},
};
use crate::carrier::Delivered;

/// 4 MiB, which holds a root stack and all that is read ahead at one time.
const COLUMNS_KEPT: NonZeroUsize = NonZeroUsize::new(128).expect("not zero");
/// More than the largest window of a fetch.
const COLUMNS_NOTED: NonZeroUsize = NonZeroUsize::new(2048).expect("not zero");
/// A hostile file could have thousands of pieces in one column.
const RANGES_PER_COLUMN_MAX: usize = 32;
/// A head is asked for twice only if that adds no more than one byte in this many.
const RACED_HEAD_ONE_IN: u32 = 32;

/// The early reads of one publication. Dropping it cancels those that have not been sent.
pub(super) struct EarlyReads {
    session: Session,
    /// Where each read takes its room. `None` if the owner holds room for them all.
    pool: Option<Arc<MemoryPool>>,
    reads: Mutex<LruCache<Column, Vec<EarlyRead>>>,
    /// What readers have asked for by themselves, which is not worth reading ahead.
    noted: Mutex<LruCache<Column, Vec<Range<u32>>>>,
}

/// One column of one stack.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Column {
    stack: Stack,
    number: u8,
}

#[derive(Clone)]
struct EarlyRead {
    bytes: Range<u32>,
    need: Need,
    /// `None` if it was refused.
    answer: Shared<BoxFuture<'static, Option<Delivered>>>,
    _room: Option<Arc<HeldMemory>>,
}

/// Whether a reader will want the bytes of an early read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Sure,
    Guessed,
}

impl Column {
    pub(super) fn new(stack: Stack, number: u8) -> Self {
        Self { stack, number }
    }

    /// Each column that `span` lies in, and its bytes there.
    pub(super) fn all_of(span: &Span) -> impl Iterator<Item = (Self, Range<u32>)> + use<> {
        let stack = span.stack;
        let columns = stack::columns(span.bytes.clone());
        columns.map(move |(number, bytes)| (Self { stack, number }, bytes))
    }
}

impl EarlyReads {
    /// For an open publication. A read for which `pool` has no room is left to its reader.
    pub(super) fn in_pool(session: Session, pool: Arc<MemoryPool>) -> Self {
        Self { pool: Some(pool), ..Self::new(session) }
    }

    /// For a fetch that holds room for all that it asks for.
    pub(super) fn new(session: Session) -> Self {
        let reads = Mutex::new(LruCache::sparse(COLUMNS_KEPT));
        let noted = Mutex::new(LruCache::sparse(COLUMNS_NOTED));
        Self { session, pool: None, reads, noted }
    }

    pub(super) fn session(&self) -> &Session {
        &self.session
    }

    /// Asks for all that a file has in its root stack, unless it was asked for already.
    pub(super) fn ask_for_root(&self, key: &FileKey) {
        let root = key.root_span();
        let head = key.head_span().bytes;
        let unasked = |(column, bytes)| {
            self.gaps(column, bytes).into_iter().map(move |bytes| (column, bytes))
        };
        let unasked = Vec::from_iter(Column::all_of(&root).flat_map(unasked));
        // Only the head names the rest, so a fast lane asks for it twice. Alone, it fits one cell.
        let races = self.session.flow.peak_rate() > STRIPE_DATA_BYTES as u64
            && root.bytes.len() > 4 * BLOCK_BYTES
            && head.end * RACED_HEAD_ONE_IN <= root.bytes.end;
        if races {
            self.ask_for_head(key);
        }
        unasked.into_iter().for_each(|(column, bytes)| self.ask(column, bytes, Need::Sure));
    }

    pub(super) fn ask_for_head(&self, key: &FileKey) {
        let head = key.head_span();
        let column = Column::new(head.stack, 0);
        if !self.gaps(column, head.bytes.clone()).is_empty() {
            self.ask(column, head.bytes, Need::Sure);
        }
    }

    /// Puts one read in the carrier's queue.
    pub(super) fn ask(&self, column: Column, bytes: Range<u32>, need: Need) {
        let flow = &self.session.flow;
        self.add(column, bytes.clone(), need, || {
            flow.start_read(column.stack.stripes(), column.number, bytes).map(Result::ok).boxed()
        });
    }

    /// Notes that a reader has asked for `span`.
    pub(super) fn note(&self, span: &Span) {
        let mut noted = self.noted.lock();
        for (column, bytes) in Column::all_of(span) {
            let ranges = noted.get_or_insert_mut(column, Vec::new);
            ranges.truncate(RANGES_PER_COLUMN_MAX - 1);
            ranges.push(bytes);
        }
    }

    /// Keeps the verified bytes that a reader has fetched by itself, which fill the gap that it left.
    pub(super) fn keep(&self, span: &Span, mut stored: Bytes) {
        for (column, bytes) in Column::all_of(span) {
            let part = stored.split_to(bytes.len());
            if self.gaps(column, bytes.clone()) == [bytes.clone()] {
                self.add(column, bytes, Need::Sure, || {
                    // A slice would keep all of `stored` in memory, uncounted.
                    let bytes = Bytes::copy_from_slice(&part);
                    ready(Some(Delivered { bytes, couriers: Vec::new() })).boxed()
                });
            }
        }
    }

    /// Starts a read, unless there is no room for its bytes.
    fn add(
        &self,
        column: Column,
        bytes: Range<u32>,
        need: Need,
        start: impl FnOnce() -> BoxFuture<'static, Option<Delivered>>,
    ) {
        let room = match self.pool.as_ref().map(|pool| pool.early_room(bytes.len() as u32)) {
            Some(None) => return,
            room => room.flatten().map(Arc::new),
        };
        let read = EarlyRead { bytes, need, answer: start().shared(), _room: room };
        let mut reads = self.reads.lock();
        let reads = reads.get_or_insert_mut(column, Vec::new);
        reads.truncate(RANGES_PER_COLUMN_MAX - 1);
        reads.push(read);
    }

    /// The parts of `bytes` that no early read brings.
    fn gaps(&self, column: Column, bytes: Range<u32>) -> Vec<Range<u32>> {
        let mut reads = self.reads.lock();
        without(bytes, reads.get(&column).into_iter().flatten().map(|it| it.bytes.clone()))
    }

    /// The first part of `bytes` that nobody has asked for.
    pub(super) fn first_unasked(&self, column: Column, bytes: Range<u32>) -> Option<Range<u32>> {
        let noted = self.noted.lock().peek(&column).cloned().unwrap_or_default();
        let gaps = self.gaps(column, bytes).into_iter();
        gaps.flat_map(|gap| without(gap, noted.iter().cloned())).next()
    }

    /// Waits for `bytes`, if an early read brings all of them.
    pub(super) async fn take(
        &self,
        column: Column,
        bytes: Range<u32>,
    ) -> Result<Option<Delivered>, Trouble> {
        let mut reads = self.reads.lock().get(&column).cloned().unwrap_or_default();
        reads.retain(|it| it.bytes.start <= bytes.start && bytes.end <= it.bytes.end);
        let part = async |read: EarlyRead| {
            let Delivered { bytes: all, couriers } = read.answer.await?;
            let start = (bytes.start - read.bytes.start) as usize;
            let part = all.get(start..start + bytes.len())?;
            Some(Delivered { bytes: all.slice_ref(part), couriers })
        };
        let mut parts = FuturesUnordered::from_iter(reads.into_iter().map(part));
        Ok(self.session.watch(parts.next()).await?.flatten())
    }

    /// Forgets the columns of `span`, whose bytes were wrong.
    pub(super) fn discard(&self, span: &Span) {
        let mut reads = self.reads.lock();
        Column::all_of(span).for_each(|(column, _)| drop(reads.pop(&column)));
    }

    pub(super) fn has_open_guesses(&self) -> bool {
        self.reads.lock().iter().flat_map(|(_, reads)| reads).any(EarlyRead::is_open_guess)
    }

    /// Spares those that a reader waits for.
    pub(super) fn cancel_open_guesses(&self) {
        self.reads.lock().iter_mut().for_each(|(_, reads)| reads.retain(|it| !it.is_open_guess()));
    }

    pub(super) fn clear(&self) {
        self.reads.lock().clear();
        self.noted.lock().clear();
    }
}

impl EarlyRead {
    fn is_open_guess(&self) -> bool {
        self.need == Need::Guessed && self.answer.clone().now_or_never().is_none()
    }
}

/// What is left of `bytes` once `others` are cut out of it.
fn without(bytes: Range<u32>, others: impl Iterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    others.fold(vec![bytes], |parts, other| {
        let around =
            |it: Range<u32>| [it.start..it.end.min(other.start), it.start.max(other.end)..it.end];
        parts.into_iter().flat_map(around).filter(|it| !it.is_empty()).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_cut_out_wherever_they_lie() {
        let left = without(10..50, [0..5, 8..12, 20..30, 25..32, 45..60, 70..80].into_iter());
        assert_eq!(left, [12..20, 32..45]);
        assert!(without(10..50, std::iter::once(0..50)).is_empty());
    }
}
