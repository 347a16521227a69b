//! Fetching: from a key to verified bytes.

mod ahead;
mod job;
mod pausing;
mod prefetched;
mod sink;

use std::{future::ready, io, num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lru::LruCache;
use parking_lot::Mutex;
use shelf_format::{
    FileKey, Span, Stack,
    folder::FolderError,
    layout::{About, Head, Node, OpenError, Piece},
};
use shelf_net::errand::Refusal;

use self::ahead::Ahead;
pub(crate) use self::prefetched::Prefetched;
pub use self::{ahead::Likely, sink::Sink};
pub(super) use self::{
    job::Job,
    prefetched::{Limited, PrefetchIndex, name},
    sink::MemorySink,
};
use super::{
    early::EarlyReads,
    memory::{FetchMemory, MemoryPool},
    progress::Progress,
    reading::Reading,
    session::{Session, Trouble},
};
use crate::carrier::{Carrier, Flow};

/// Nodes of the index that are kept, so that seeking in a video or a folder seldom waits for one.
const NODES_KEPT: NonZeroUsize = NonZeroUsize::new(64).expect("not zero");
/// Failures of one read, after which a fetch that nobody waits for gives up.
const BACKGROUND_FAILURES_MAX: u32 = 2;

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error("the key is damaged: it does not open the data that it names. Ask for the key again")]
    DamagedKey,
    #[error("this file needs a newer Lanternshelf. Update the program")]
    Newer,
    #[error("the file does not match its own checksums. Ask its publisher to publish it again")]
    Malformed,
    #[error("offline: no server has answered for 60 s. Check your connection and try again")]
    Offline,
    #[error("the network is busy: it has sent nothing useful for 60 s. Try again later")]
    Busy,
    #[error(
        "the file cannot be found on this network. Check that it was published here, or try later"
    )]
    NotFound,
    #[error(
        "the network does not answer: too few of the file's servers were reached. Try again later"
    )]
    Unreachable,
    #[error("this folder cannot be saved or listed; tell whoever published it: {0}")]
    BadFolder(FolderError),
    #[error("this key is for one file, not a folder")]
    NotAFolder,
    #[error("the folder has no such subfolder. Look at its list of files")]
    NoSuchFolder,
    #[error(
        "only a folder that version 0.6 or later has published can be the base of an edition. \
         Publish this one without a base"
    )]
    NoBase,
    #[error("cannot save the file: {0}")]
    Output(io::Error),
}

impl FetchError {
    /// The errors whose cause can pass with nobody acting.
    pub const OUTAGES: [Self; 3] = [Self::Offline, Self::Busy, Self::Unreachable];

    /// Whether it is one of those.
    pub fn is_outage(&self) -> bool {
        Self::OUTAGES.iter().any(|it| std::mem::discriminant(it) == std::mem::discriminant(self))
    }
}

/// A publication whose head is verified. Clones are cheap.
#[derive(Clone)]
pub struct Publication {
    opened: Arc<Opened>,
    ahead: Option<Arc<Ahead>>,
}

/// Where a fetch gets its bytes and its memory.
#[derive(Clone)]
pub(super) struct Origin {
    pub(super) carrier: Carrier,
    pub(super) memory: Arc<MemoryPool>,
    /// What has been fetched ahead of this file.
    pub(super) prefetched: Option<Arc<Prefetched>>,
    /// What is read ahead in it while it is open.
    pub(super) early: Option<Arc<EarlyReads>>,
    /// Set if nobody waits for the file: the only flow to use. Such a fetch gives up early.
    pub(super) background: Option<Flow>,
}

struct Opened {
    origin: Origin,
    head: Head,
    /// By the level and number of the piece that each came from.
    nodes: Mutex<LruCache<(u8, u64), Arc<Node>>>,
}

impl Publication {
    pub fn about(&self) -> &About {
        self.opened.head.about()
    }

    /// About how many bytes the network sends for all of it, if the head tells.
    pub fn stored_bytes(&self) -> Option<u64> {
        self.opened.head.stored_bytes()
    }

    /// Whether all of it was fetched ahead, so that reading it asks nothing of the network.
    pub fn has_arrived(&self) -> bool {
        self.opened.origin.has_arrived()
    }

    /// The verified bytes of `range`, in order. What lies past the end is left out.
    pub fn read(&self, range: Range<u64>) -> BoxStream<'static, Result<Bytes, FetchError>> {
        let this = self.clone();
        stream::once(async move { this.job().await.read_in_order(range) }).flatten().boxed()
    }

    /// As [`read`](Self::read), into memory. The caller bounds the range.
    pub async fn read_bytes(&self, range: Range<u64>) -> Result<Bytes, FetchError> {
        let parts: Vec<Bytes> = self.read(range).try_collect().await?;
        Ok(parts.concat().into())
    }

    /// Writes `range` to `sink`, at the publication's own offsets.
    pub async fn fetch_range(
        &self,
        range: Range<u64>,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<(), FetchError> {
        self.job().await.save(vec![range], sink, progress).await
    }

    /// Says what its reader is likely to want next, in the place of any earlier guess. It has an
    /// effect only after [`Client::open_to_read`](crate::Client::open_to_read).
    pub fn read_ahead(&self, likely: Vec<Likely>) {
        if let Some(ahead) = &self.ahead {
            ahead.guess(Self { opened: self.opened.clone(), ahead: None }, likely);
        }
    }

    /// Frees what was read ahead.
    pub fn forget(&self) {
        self.read_ahead(Vec::new());
        self.opened.origin.early.iter().for_each(|early| early.clear());
    }

    /// Every stack that the publication needs, some more than once.
    pub fn stacks(&self) -> BoxStream<'static, Result<Stack, FetchError>> {
        let root = self.head().root().stack;
        let mut last = root;
        let is_another = move |stack: &Stack| ready(std::mem::replace(&mut last, *stack) != *stack);
        let below = self.pieces().map_ok(|piece| piece.span.stack).try_filter(is_another);
        stream::once(ready(Ok(root))).chain(below).boxed()
    }

    /// Every piece, in the order of the content. A node comes before those that it lists.
    pub(crate) fn pieces(&self) -> BoxStream<'static, Result<Piece, FetchError>> {
        let this = self.clone();
        stream::once(async move { this.job().await.pieces_under(this.head().top()) })
            .flatten()
            .boxed()
    }

    fn spans(&self, range: Range<u64>) -> BoxStream<'static, Result<Span, FetchError>> {
        let this = self.clone();
        stream::once(async move { this.job().await.spans(range) }).flatten().boxed()
    }

    pub(super) async fn node(&self, piece: Piece) -> Result<Arc<Node>, FetchError> {
        self.job().await.node(piece).await
    }

    pub(super) fn head(&self) -> &Head {
        &self.opened.head
    }

    pub(super) fn carrier(&self) -> &Carrier {
        &self.opened.origin.carrier
    }

    pub(super) async fn open(origin: Origin, key: &FileKey) -> Result<Self, FetchError> {
        let _running = origin.admit().await;
        let early = origin.early.clone();
        Self::read_head(&origin.session(), origin, key, early.as_deref()).await
    }

    /// As [`Self::open`], and reads ahead into the origin's early reads, if it has any.
    pub(super) async fn open_to_read(origin: Origin, key: &FileKey) -> Result<Self, FetchError> {
        let ahead = origin.early.clone().map(|early| Arc::new(Ahead::start(early, key)));
        let this = Self { ahead, ..Self::open(origin, key).await? };
        this.read_ahead(ahead::first_guess(this.head()));
        Ok(this)
    }

    pub(super) async fn fetch_whole(
        origin: Origin,
        key: &FileKey,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<Self, FetchError> {
        let memory = origin.admit().await;
        let session = origin.session();
        // The whole root stack is asked for before the head says what is in it, so a memo takes
        // one round trip. A resumed fetch may have most of it already.
        let is_new = !sink.resumes() && origin.prefetched.iter().all(|held| held.is_empty());
        let room = memory.spare_room(key.root_span().bytes.end).filter(|_| is_new);
        let mut early = origin.early.clone();
        if room.is_some() {
            early.get_or_insert_with(|| EarlyReads::new(session.clone()).into()).ask_for_root(key);
        }
        let this = Self::read_head(&session, origin, key, early.as_deref()).await?;
        let size = this.about().size;
        // What is on its way already is taken first.
        let tail = this.tail_start();
        let job = Job::new(this.clone(), session, memory, early);
        job.save(vec![tail..size, 0..tail], sink, progress).await?;
        Ok(this)
    }

    async fn read_head(
        session: &Session,
        origin: Origin,
        key: &FileKey,
        early: Option<&EarlyReads>,
    ) -> Result<Self, FetchError> {
        let (span, open) = (key.head_span(), |bytes: &[u8]| Head::open(key, bytes));
        let head = origin.read(session, &span, early, FetchError::DamagedKey, open).await?;
        let nodes = Mutex::new(LruCache::new(NODES_KEPT));
        Ok(Self { opened: Arc::new(Opened { origin, head, nodes }), ahead: None })
    }

    /// Where the content in the root stack starts, as far as the head tells.
    fn tail_start(&self) -> u64 {
        let (head, size) = (&self.opened.head, self.about().size);
        let pieces = head.top().pieces(&(0..size));
        let first = pieces.iter().find(|piece| piece.span.stack == head.root().stack);
        first.filter(|piece| piece.level == 0).map_or(size, |piece| piece.content.start)
    }

    async fn job(&self) -> Arc<Job> {
        let origin = &self.opened.origin;
        let memory = origin.admit().await;
        Job::new(self.clone(), origin.session(), memory, origin.early.clone())
    }
}

impl Origin {
    fn has_arrived(&self) -> bool {
        self.prefetched.as_ref().is_some_and(|prefetched| prefetched.is_whole())
    }

    async fn admit(&self) -> FetchMemory {
        self.memory.admit(self.has_arrived()).await
    }

    pub(super) fn session(&self) -> Session {
        let mut session = Session::new(&self.carrier);
        session.flow = self.background.clone().unwrap_or_else(|| self.carrier.visit_flow());
        session
    }

    /// Reads `span` until `open` takes the bytes. Fails with `never_right` if no courier's will do.
    async fn read<T>(
        &self,
        session: &Session,
        span: &Span,
        early: Option<&EarlyReads>,
        never_right: FetchError,
        open: impl Fn(&[u8]) -> Result<T, OpenError>,
    ) -> Result<T, FetchError> {
        let held = self.prefetched.as_ref().and_then(|prefetched| prefetched.get(span));
        if let Some(Ok(opened)) = held.map(|bytes| open(&bytes)) {
            return Ok(opened);
        }
        self.early.iter().for_each(|early| early.note(span));
        let is_background = self.background.is_some();
        let failures_max = if is_background { BACKGROUND_FAILURES_MAX } else { u32::MAX };
        let mut reading = Reading::of_span(session, span, early, failures_max);
        loop {
            let bytes = match reading.next().await {
                Ok(bytes) => bytes,
                Err(Trouble::Wrong) => return Err(never_right),
                Err(trouble) => return Err(trouble.into()),
            };
            match open(&bytes) {
                Ok(opened) => {
                    reading.accept();
                    self.early.iter().for_each(|early| early.keep(span, bytes.clone()));
                    return Ok(opened);
                }
                Err(OpenError::Wrong) => {}
                Err(OpenError::Malformed) => return Err(FetchError::Malformed),
                Err(OpenError::Newer) => return Err(FetchError::Newer),
            }
        }
    }
}

impl From<FolderError> for FetchError {
    fn from(error: FolderError) -> Self {
        Self::BadFolder(error)
    }
}

impl From<Trouble> for FetchError {
    fn from(trouble: Trouble) -> Self {
        match trouble {
            Trouble::Offline => Self::Offline,
            Trouble::Refused(Refusal::NotFound) => Self::NotFound,
            Trouble::Refused(Refusal::Unreachable) => Self::Unreachable,
            Trouble::Refused(_) | Trouble::Wrong | Trouble::Stalled => Self::Busy,
        }
    }
}
