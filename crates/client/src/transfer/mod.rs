//! Fetching and publishing, on top of the carrier's padded circuits.

mod check;
mod early;
mod fetch;
mod folder;
mod memory;
mod parts;
mod progress;
mod publish;
mod reading;
mod session;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::{
    FileKey, Pass, StripeName,
    feed::Address,
    layout::{About, Kind},
};
use shelf_net::{
    host::{Host, Task},
    time::{sleep, timeout},
    token::witness::Voucher,
};
use tokio::io::AsyncRead;

pub(crate) use self::fetch::Prefetched;
pub use self::{
    check::Health,
    fetch::{FetchError, Likely, Publication, Sink},
    folder::Folder,
    parts::Slice,
    progress::Progress,
    publish::{
        CHECKPOINT_HEADER_BYTES, Checkpoint, Checkpoints, CheckpointsInMemory, Cost, Draft,
        Likeness, Meter, PUBLISH_BYTES_MAX, PickerDraw, Plan, PublishError, Rehearsal, Reuse,
        Ticket, Work,
    },
};
use self::{
    early::EarlyReads,
    fetch::{Limited, MemorySink, Origin, PrefetchIndex},
    memory::MemoryPool,
    publish::{Payer, Publisher},
};
use crate::{
    Feeds,
    carrier::{Carrier, Flow, Settings},
    wallet::{DrawState, Wallet, WalletFile},
};

/// How long a start waits for a first draw, and for the circuit that it took to be replaced.
const FIRST_DRAW_WAIT: Duration = Duration::from_secs(40);
const METERED_AT_ONCE: usize = 1 << 20;
const READY_POLL: Duration = Duration::from_millis(50);

/// A running client. It stops when the last clone, and the last [`Publication`], is dropped.
///
/// Any number of transfers may run at once. Dropping one's future cancels it.
#[derive(Clone)]
pub struct Client {
    carrier: Carrier,
    memory: Arc<MemoryPool>,
    prefetched: Arc<PrefetchIndex>,
    /// What is read ahead in each open publication, for other fetches of the same key.
    early: Arc<Mutex<BTreeMap<[u8; 32], Weak<EarlyReads>>>>,
    publisher: Option<(Arc<Publisher>, Arc<Vec<Task>>)>,
    may_stand_out: bool,
}

impl Client {
    /// Starts a reader, or a publisher whose pass has no limit. A rationed pass is left unused,
    /// since its tokens need a place to be kept.
    pub fn start(host: Host, settings: Settings, pass: Option<Pass>) -> Self {
        let unlimited = pass.filter(|pass| !pass.is_rationed());
        let payer = unlimited.map(|pass| (Payer::Unlimited(Arc::new(pass)), Vec::new()));
        let settings = Settings { publishes: payer.is_some(), ..settings };
        Self::with_payer(Carrier::start(host, settings), payer)
    }

    /// Starts a publisher whose pass has an allowance, which it draws into `file`.
    pub fn start_rationed(host: Host, settings: Settings, pass: Pass, file: WalletFile) -> Self {
        let carrier = Carrier::start(host, Settings { publishes: true, ..settings });
        let (wallet, drawing) = Wallet::start(carrier.clone(), pass, file);
        Self::with_payer(
            carrier,
            Some((Payer::Rationed { wallet, may_stand_out: false, purpose: None }, vec![drawing])),
        )
    }

    fn with_payer(carrier: Carrier, payer: Option<(Payer, Vec<Task>)>) -> Self {
        let publisher = payer.map(|(payer, mut tasks)| {
            let publisher = Publisher::new(carrier.clone(), payer);
            tasks.push(publisher.keep_stocked());
            (Arc::new(publisher), Arc::new(tasks))
        });
        Self {
            carrier,
            memory: Arc::new(MemoryPool::new()),
            prefetched: Arc::default(),
            early: Arc::default(),
            publisher,
            may_stand_out: false,
        }
    }

    /// Waits until the lane is up, and a little for a wallet's first tokens. Never gives up.
    pub async fn ready(&self) {
        self.carrier.ready().await;
        let Some(wallet) = self.wallet() else { return };
        let first_draw = async {
            wallet.wait_for(|it| it.unspent > 0 || it.supply != DrawState::Drawing).await;
            while self.carrier.couriers().len() < 2 {
                sleep(READY_POLL).await;
            }
        };
        let _ = timeout(FIRST_DRAW_WAIT, first_draw).await;
    }

    /// The tokens of a rationed pass.
    pub fn wallet(&self) -> Option<&Wallet> {
        self.publisher().ok()?.payer.wallet().map(Arc::as_ref)
    }

    pub fn carrier(&self) -> &Carrier {
        &self.carrier
    }

    /// The same client, for work whose reporter `has_agreed` to a [`Cost::caution`]. Other work
    /// spends no token that stands out.
    pub fn standing_out(&self, has_agreed: bool) -> Self {
        Self { may_stand_out: has_agreed, ..self.clone() }
    }

    pub fn has_pass(&self) -> bool {
        self.publisher.is_some()
    }

    /// Fetches only the head: the name, the size, and the way to read any range.
    pub async fn open(&self, key: &FileKey) -> Result<Publication, FetchError> {
        Publication::open(self.origin(key), key).await
    }

    /// As [`Self::open`], for someone who will read in it. While a fast lane is otherwise idle, up
    /// to about 2 MB more are fetched, and kept in memory until the publication is dropped.
    /// All open publications keep 16 MiB at most. Nothing is read ahead in a story of `feeds` (R21).
    pub async fn open_to_read(
        &self,
        key: &FileKey,
        feeds: &Feeds,
    ) -> Result<Publication, FetchError> {
        let mut origin = self.origin(key);
        if origin.prefetched.is_some() || !feeds.stories_with(key).is_empty() {
            return Publication::open(origin, key).await;
        }
        if origin.early.is_none() {
            let early = Arc::new(EarlyReads::in_pool(origin.session(), self.memory.clone()));
            let mut all = self.early.lock();
            all.retain(|_, early| early.strong_count() > 0);
            all.insert(fetch::name(key), Arc::downgrade(&early));
            origin.early = Some(early);
        }
        Publication::open_to_read(origin, key).await
    }

    /// Fetches all of a publication. The sink sees only verified bytes.
    pub async fn fetch(
        &self,
        key: &FileKey,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<About, FetchError> {
        Ok(self.fetch_and_open(key, sink, progress).await?.about().clone())
    }

    /// As [`Self::fetch`], and then [`Self::open`] with no further read.
    pub async fn fetch_and_open(
        &self,
        key: &FileKey,
        sink: Arc<dyn Sink>,
        progress: &Progress,
    ) -> Result<Publication, FetchError> {
        Publication::fetch_whole(self.origin(key), key, sink, progress).await
    }

    /// Fetches into memory, which is refused for a publication over 1 GiB.
    pub async fn fetch_bytes(&self, key: &FileKey) -> Result<Bytes, FetchError> {
        let sink = Arc::new(MemorySink::default());
        self.fetch(key, sink.clone(), &Progress::default()).await?;
        Ok(sink.take())
    }

    /// Keeps checkpoints in `store` from now on. Until then they last as long as the client.
    pub fn keep_checkpoints_in(&self, store: Arc<dyn Checkpoints>) {
        if let Ok(publisher) = self.publisher() {
            publisher.tickets.keep_in(store);
        }
    }

    /// What `plan` would cost and leave, or `None` if the pass has no limit. It spends nothing.
    pub async fn cost(&self, plan: &Plan) -> Result<Option<Cost>, PublishError> {
        let publisher = self.publisher()?;
        let Some(wallet) = publisher.payer.wallet() else { return Ok(None) };
        publisher.cost(wallet, plan).await.map(Some)
    }

    /// Checks that the pass can pay for all of `plan`. Everything that is paid for starts here.
    pub async fn begin(&self, plan: &Plan) -> Result<Work, PublishError> {
        Work::begin(self.publisher()?.clone(), plan, self.may_stand_out).await
    }

    /// Publishes one thing, as [`Work::publish`] does. The checkpoint of the draft's ticket stays
    /// until [`Self::remove_checkpoint`], since the caller may die before it has passed the key on.
    pub async fn publish_from<R: AsyncRead + Send>(
        &self,
        draft: Draft,
        open: impl FnMut() -> Option<R>,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        self.begin(&draft.plan()).await?.publish(draft, open, progress).await
    }

    /// As [`Self::publish_from`], for content that can be read only once.
    pub async fn publish(
        &self,
        draft: Draft,
        source: impl AsyncRead + Send + Unpin,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        let mut source = Some(source);
        self.publish_from(draft, move || source.take(), progress).await
    }

    pub async fn publish_bytes(&self, name: &str, content: Bytes) -> Result<FileKey, PublishError> {
        let mut draft = Draft::new(name, Kind::File);
        if self.wallet().is_some() {
            let (mut meter, content) = (Meter::new(name, Kind::File)?, content.clone());
            let measure = move || {
                content.chunks(METERED_AT_ONCE).for_each(|part| meter.push(part));
                meter.finish()
            };
            draft = draft.of_stripes(self.carrier.host().blocking(measure).await);
        }
        self.publish_from(draft, || Some(&content[..]), &Progress::default()).await
    }

    /// The tickets of the checkpoints that are being written now.
    pub fn tickets_in_use(&self) -> Vec<Ticket> {
        self.publisher().map(|publisher| publisher.tickets.in_use()).unwrap_or_default()
    }

    /// Removes what would let the publish with this ticket be repeated at no cost.
    pub async fn remove_checkpoint(&self, ticket: Ticket) {
        if let Ok(publisher) = self.publisher() {
            publisher.forget(ticket).await;
        }
    }

    /// Lets the source with the ticket `to`, which has replaced that of `from`, go on from its try.
    pub async fn hand_over_checkpoint(&self, from: Ticket, to: Ticket) -> Result<(), PublishError> {
        self.publisher()?.tickets.hand_over(from, to).await
    }

    /// Names the checkpoint under this ticket, if any. One that other content starts has another id.
    pub async fn checkpoint_id(&self, ticket: Ticket) -> Result<Option<[u8; 32]>, PublishError> {
        let saved = self.publisher()?.tickets.load(ticket).await?;
        Ok(saved.get(..CHECKPOINT_HEADER_BYTES).map(|header| blake3::hash(header).into()))
    }

    /// Stores `count` stripes of noise, for the first files of a network to be stacked on.
    pub async fn seed(&self, count: usize) -> Result<(), PublishError> {
        self.publisher()?.seed(count).await
    }

    /// Fails with [`PublishError::NetworkFull`] if the holders say that so many stripes do not fit.
    pub async fn require_room(&self, stripes: usize) -> Result<(), PublishError> {
        self.publisher()?.require_room(stripes).await
    }

    /// Asks how many copies are left of every block that the publication needs.
    pub async fn check(&self, key: &FileKey) -> Result<Health, FetchError> {
        check::health(&self.open(key).await?).await
    }

    /// Every stripe that the publication needs, each once. The root's come first.
    pub async fn stripes(&self, key: &FileKey) -> Result<Vec<StripeName>, FetchError> {
        futures::TryStreamExt::try_collect(check::stripes(&self.open(key).await?)).await
    }

    /// Waits for the randomizers of one stripe, for no longer than an idle lane takes to bring them.
    /// They go before stories, which a visit would take off the lane (R23).
    pub(crate) async fn await_randomizers(&self) {
        let Ok(publisher) = self.publisher() else { return };
        let pair_bytes = 2 * shelf_format::STRIPE_DATA_BYTES as u64;
        let session = session::Session::new(&self.carrier);
        let stocked = async {
            while !publisher.is_stocked() {
                publisher.hurry_stock(&session);
                sleep(READY_POLL).await;
            }
        };
        let patience = Duration::from_secs(pair_bytes / self.carrier.lane().down_rate());
        let _ = timeout(patience, stocked).await;
    }

    /// The key that stamps the steps of a post. It names no reporter.
    pub(crate) async fn permit_key(&self) -> Result<Arc<Pass>, PublishError> {
        let payer = &self.publisher()?.payer;
        if let Some(wallet) = payer.wallet() {
            wallet.check().await?;
        }
        Ok(payer.permit_key().await)
    }

    /// Pays for `subject` as for a stripe.
    pub(crate) async fn voucher(&self, subject: StripeName) -> Result<Voucher, PublishError> {
        let payer = self.publisher()?.payer.standing_out(self.may_stand_out);
        let paid = payer.voucher(&session::Session::new(&self.carrier), subject, subject).await;
        payer.settle(&[subject]).await;
        Ok(paid?.0)
    }

    /// The memory for one feed's copy of `key`. It is freed with its last handle.
    pub(crate) fn prefetched(&self, key: &FileKey, feed: &Address) -> Arc<Prefetched> {
        self.prefetched.find_or_add(key, feed)
    }

    /// Fetches a small file into memory, on `flow` alone. Gives up early.
    pub(crate) async fn fetch_on(
        &self,
        key: &FileKey,
        size_max: u64,
        flow: Flow,
    ) -> Result<Bytes, FetchError> {
        let memory = Arc::new(MemorySink::default());
        let sink = Arc::new(Limited { size_max, sink: memory.clone() });
        Publication::fetch_whole(self.origin_on(flow), key, sink, &Progress::default()).await?;
        Ok(memory.take())
    }

    /// For a fetch that the reader waits for.
    fn origin(&self, key: &FileKey) -> Origin {
        let (carrier, memory) = (self.carrier.clone(), self.memory.clone());
        let early = self.early.lock().get(&fetch::name(key)).and_then(Weak::upgrade);
        Origin { carrier, memory, prefetched: self.prefetched.find(key), early, background: None }
    }

    /// For a fetch that serves one feed, and so must not use what another has brought.
    fn origin_on(&self, flow: Flow) -> Origin {
        let (carrier, memory) = (self.carrier.clone(), self.memory.clone());
        Origin { carrier, memory, prefetched: None, early: None, background: Some(flow) }
    }

    fn publisher(&self) -> Result<&Arc<Publisher>, PublishError> {
        self.publisher.as_ref().map(|(publisher, _)| publisher).ok_or(PublishError::NoPass)
    }
}
