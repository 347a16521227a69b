//! Files that were fetched before anyone asked, kept in memory as the network stores them.
//!
//! A later fetch of the same key reads from here first, and checks the bytes as it would any
//! others. It leaves no mark, so nothing records what was opened (R21).

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::{FileKey, Span, Stack, feed::Address, layout::About};
use shelf_net::wire;

use super::Sink;

/// The verified parts of one file. Only its own key reads them, since a hostile file could name
/// another's stacks.
#[derive(Default)]
pub(crate) struct Prefetched {
    /// By stack and offset.
    spans: Mutex<BTreeMap<([u8; Stack::BYTES], u32), Bytes>>,
    is_whole: AtomicBool,
}

/// Finds a [`Prefetched`] by its key, for as long as someone else holds it.
///
/// Each feed has its own. If one skipped a story that another had brought, its courier would learn
/// that the client follows both (R20).
#[derive(Default)]
pub(in crate::transfer) struct PrefetchIndex(Mutex<BTreeMap<[u8; 32], ByFeed>>);

type ByFeed = BTreeMap<Address, Weak<Prefetched>>;

/// Refuses a file that is longer than its sender said, and otherwise passes the bytes on.
pub(in crate::transfer) struct Limited {
    pub(in crate::transfer) size_max: u64,
    pub(in crate::transfer) sink: Arc<dyn Sink>,
}

impl Prefetched {
    /// Whether the file can be read with no network.
    pub(crate) fn is_whole(&self) -> bool {
        self.is_whole.load(Relaxed)
    }

    pub(crate) fn set_whole(&self) {
        self.is_whole.store(true, Relaxed);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.spans.lock().is_empty()
    }

    pub(crate) fn insert(&self, span: &Span, bytes: &[u8]) {
        let start = (span.stack.to_bytes(), span.bytes.start);
        self.spans.lock().insert(start, Bytes::copy_from_slice(bytes));
    }

    /// Every part, to be kept on a disk.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let spans = self.spans.lock();
        let parts = spans.iter().map(|((stack, start), bytes)| (&stack[..], start, bytes));
        wire::encode(&Vec::from_iter(parts))
    }

    /// The length of [`Self::encode`], or a little more.
    pub(crate) fn encoded_bytes_max(&self) -> usize {
        self.spans.lock().values().map(|bytes| Stack::BYTES + 8 + bytes.len()).sum::<usize>() + 4
    }

    /// Takes what [`Self::encode`] gave for the whole file. Says whether it could be read.
    pub(crate) fn load(&self, encoded: &[u8]) -> bool {
        let Ok(parts) = wire::decode::<Vec<(Bytes, u32, Bytes)>>(encoded) else { return false };
        let span = |(stack, start, bytes): (Bytes, _, _)| {
            Some(((stack[..].try_into().ok()?, start), bytes))
        };
        let Some(spans) = parts.into_iter().map(span).collect() else { return false };
        *self.spans.lock() = spans;
        self.set_whole();
        true
    }

    /// All of `span`, which may lie across several that were inserted.
    pub(crate) fn get(&self, span: &Span) -> Option<Vec<u8>> {
        let (spans, stack) = (self.spans.lock(), span.stack.to_bytes());
        let mut found = Vec::new();
        while found.len() < span.bytes.len() {
            let at = span.bytes.start + found.len() as u32;
            let ((_, start), bytes) = spans.range((stack, 0)..=(stack, at)).next_back()?;
            let rest = bytes.get((at - start) as usize..).filter(|rest| !rest.is_empty())?;
            found.extend_from_slice(&rest[..rest.len().min(span.bytes.len() - found.len())]);
        }
        Some(found)
    }
}

impl PrefetchIndex {
    /// The most that any feed has brought of this file.
    pub(in crate::transfer) fn find(&self, key: &FileKey) -> Option<Arc<Prefetched>> {
        let index = self.0.lock();
        let held = index.get(&name(key))?.values().filter_map(Weak::upgrade);
        held.max_by_key(|it| (it.is_whole(), it.spans.lock().len()))
    }

    pub(in crate::transfer) fn find_or_add(
        &self,
        key: &FileKey,
        feed: &Address,
    ) -> Arc<Prefetched> {
        let mut index = self.0.lock();
        index.get(&name(key)).and_then(|it| it.get(feed)?.upgrade()).unwrap_or_else(|| {
            let new = Arc::default();
            index.retain(|_, by_feed| {
                by_feed.retain(|_, file| file.strong_count() > 0);
                !by_feed.is_empty()
            });
            index.entry(name(key)).or_default().insert(feed.clone(), Arc::downgrade(&new));
            new
        })
    }
}

impl Sink for Limited {
    fn begin(&self, about: &About) -> io::Result<()> {
        if about.size > self.size_max {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.sink.begin(about)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.sink.write_at(offset, bytes)
    }
}

/// Tells publications apart, and does not open one.
pub(in crate::transfer) fn name(key: &FileKey) -> [u8; 32] {
    blake3::hash(key.expose_text().as_bytes()).into()
}
