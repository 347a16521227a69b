//! Fetching and publishing, on top of the carrier's padded circuits.

mod budget;
mod check;
mod fetch;
mod progress;
mod publish;
mod reading;
mod session;

use std::sync::Arc;

use bytes::Bytes;
use shelf_format::{FileKey, Pass, layout::About};
use shelf_net::host::{Host, Task};

pub(crate) use self::fetch::Prefetched;
use self::{
    budget::Budget,
    fetch::{Limited, MemorySink, Origin, PrefetchIndex},
    publish::Publisher,
};
pub use self::{
    check::Health,
    fetch::{FetchError, Publication, Sink},
    progress::Progress,
    publish::{Checkpoint, Draft, PUBLISH_BYTES_MAX, PublishError},
};
use crate::carrier::{Carrier, Flow, Settings};

/// A running client. It stops when the last clone, and the last [`Publication`], is dropped.
///
/// Any number of transfers may run at once. Dropping one's future cancels it.
#[derive(Clone)]
pub struct Client {
    carrier: Carrier,
    budget: Arc<Budget>,
    prefetched: Arc<PrefetchIndex>,
    pass: Option<Arc<Pass>>,
    publisher: Option<(Arc<Publisher>, Arc<Task>)>,
}

impl Client {
    pub fn start(host: Host, settings: Settings, pass: Option<Pass>) -> Self {
        let carrier = Carrier::start(host, settings);
        let publisher = pass.clone().map(|pass| {
            let publisher = Publisher::new(carrier.clone(), pass);
            let stocking = publisher.keep_stocked();
            (Arc::new(publisher), Arc::new(stocking))
        });
        Self {
            carrier,
            budget: Arc::new(Budget::new()),
            prefetched: Arc::default(),
            pass: pass.map(Arc::new),
            publisher,
        }
    }

    pub fn carrier(&self) -> &Carrier {
        &self.carrier
    }

    pub fn has_pass(&self) -> bool {
        self.publisher.is_some()
    }

    /// Fetches only the head: the name, the size, and the way to read any range.
    pub async fn open(&self, key: &FileKey) -> Result<Publication, FetchError> {
        Publication::open(self.origin(key, None), key).await
    }

    /// Fetches all of a publication. The sink sees only verified bytes.
    pub async fn fetch(
        &self,
        key: &FileKey,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<About, FetchError> {
        Publication::fetch_whole(self.origin(key, None), key, sink, progress).await
    }

    /// Fetches into memory, which is refused for a publication over 1 GiB.
    pub async fn fetch_bytes(&self, key: &FileKey) -> Result<Bytes, FetchError> {
        let sink = Arc::new(MemorySink::default());
        self.fetch(key, sink.clone(), &Progress::default()).await?;
        Ok(sink.take())
    }

    /// Returns a key only once every block has its receipts (P1).
    pub async fn publish(
        &self,
        draft: Draft,
        source: impl tokio::io::AsyncRead + Send + Unpin,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        self.publisher()?.publish(draft, Box::pin(source), progress).await
    }

    pub async fn publish_bytes(&self, name: &str, content: Bytes) -> Result<FileKey, PublishError> {
        self.publisher()?.publish_bytes(name, &content).await
    }

    /// Stores `count` stripes of noise, for the first files of a network to be stacked on.
    pub async fn seed(&self, count: usize) -> Result<(), PublishError> {
        self.publisher()?.seed(count).await
    }

    /// Asks how many copies are left of every block that the publication needs.
    pub async fn check(&self, key: &FileKey) -> Result<Health, FetchError> {
        check::health(&self.open(key).await?).await
    }

    /// The pass, for what feeds need stamped.
    pub(crate) fn pass(&self) -> Result<&Pass, PublishError> {
        self.pass.as_deref().ok_or(PublishError::NoPass)
    }

    /// The memory that [`Self::prefetch`] fills for `key`. It is freed with its last handle.
    pub(crate) fn prefetched(&self, key: &FileKey) -> Arc<Prefetched> {
        self.prefetched.find_or_add(key)
    }

    /// Adds what [`Self::prefetched`] lacks of a file, on `flow` alone. Gives up early.
    pub(crate) async fn prefetch(
        &self,
        key: &FileKey,
        size_max: u64,
        flow: Flow,
    ) -> Result<(), FetchError> {
        let (held, sink) = (self.prefetched(key), Arc::new(Limited { size_max, sink: None }));
        Publication::fetch_whole(self.origin(key, Some(flow)), key, sink, &Progress::default())
            .await?;
        held.set_whole();
        Ok(())
    }

    /// Fetches a small file into memory, on `flow` alone. Gives up early.
    pub(crate) async fn fetch_on(
        &self,
        key: &FileKey,
        size_max: u64,
        flow: Flow,
    ) -> Result<Bytes, FetchError> {
        let memory = Arc::new(MemorySink::default());
        let sink = Arc::new(Limited { size_max, sink: Some(memory.clone()) });
        Publication::fetch_whole(self.origin(key, Some(flow)), key, sink, &Progress::default())
            .await?;
        Ok(memory.take())
    }

    fn origin(&self, key: &FileKey, background: Option<Flow>) -> Origin {
        let (carrier, budget) = (self.carrier.clone(), self.budget.clone());
        Origin { carrier, budget, prefetched: self.prefetched.find(key), background }
    }

    fn publisher(&self) -> Result<&Publisher, PublishError> {
        self.publisher.as_ref().map(|(publisher, _)| &**publisher).ok_or(PublishError::NoPass)
    }
}
