//! Following feeds, fetching their stories ahead in place of cover, and posting to them.
//!
//! [`listening`] takes titles from the guards' broadcast, which shows no interest in any feed.
//! [`library`] holds what is known of the followed ones, and
//! [`tasks`] says what to fetch next. [`worker`] fetches that, one feed to a short-lived circuit
//! (R20). [`post`] adds entries.

mod clock;
mod copies;
mod couriers;
mod download;
mod feed;
mod library;
mod listening;
mod lookups;
mod merging;
mod old_snapshots;
mod post;
mod snapshot;
mod stories;
mod tasks;
mod worker;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
pub use shelf_format::feed::Label;
use shelf_format::{
    FileKey,
    feed::{Address, Entry, FeedSecret, ShortHash},
};
use shelf_net::{
    errand::Errand,
    host::{Pool, Task},
    lane::Lane,
    notices::FeedErrand,
};
use tokio::sync::watch;

use self::{
    copies::Reply,
    library::Library,
    post::{Poster, Terms},
};
pub use self::{
    old_snapshots::{OldFollow, OldSnapshot},
    post::{Closing, Endorsed, Post, PostError, Posted, Preview, Surcharge},
    snapshot::{Arrived, KEPT_PAGE_BYTES, KEPT_PART_BYTES, Snapshot, StoryName},
};
use crate::{
    Client,
    carrier::{Delivered, Failure, Flow, Route},
};

/// The most feeds that one client follows. Each that has news needs a circuit of its own.
pub const FOLLOWS_MAX: usize = 256;
/// The most entries that a client keeps of one feed: the newest.
pub const ENTRIES_MAX: usize = 1000;
/// The default for [`Settings::memory_bytes`].
pub const MEMORY_BYTES: u64 = 128 << 20;

/// What to follow by default, and how much to fetch ahead.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Whether to follow the feed that the roster names.
    pub front_page: bool,
    /// A longer story is fetched only when the reader asks.
    pub story_bytes_max: u64,
    /// For all stories together. An older one goes when a newer one has arrived and needs its room.
    pub memory_bytes: u64,
}

/// A client's feeds. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Feeds {
    shared: Arc<Shared>,
    poster: Arc<Poster>,
    terms: Terms,
    _tasks: Arc<[Task; 3]>,
}

/// A feed that is followed. Its name is any text at all: not yet safe for a page or a terminal.
#[derive(Clone)]
pub struct Followed {
    pub address: Address,
    /// Known once a title is.
    pub name: Option<String>,
    pub is_front_page: bool,
    /// Its owner has closed it, so nothing more will come.
    pub closed: bool,
    /// It has shown two different entries under one number, or has dropped one.
    pub forked: bool,
    /// Some of its entries may not have been read yet.
    pub checking: bool,
    /// Several couriers have failed to bring a page of its entries. It is tried again now and then.
    pub incomplete: bool,
    /// Holders should have confirmed by now that it has the newest entries, and have not.
    pub unconfirmed: bool,
    /// Whether it has a notice. If not, nothing has been posted, or it is on another network.
    pub is_found: bool,
}

/// One entry of a followed feed. `feed` and `title` are any text at all.
#[derive(Clone)]
pub struct Story {
    /// The feed's name.
    pub feed: String,
    pub address: Address,
    pub number: u64,
    pub title: String,
    /// The copy that has arrived, or else the next to try.
    pub key: FileKey,
    /// Every copy. Only the feed says that they are alike, so a fetch never swaps them by itself.
    pub keys: Vec<FileKey>,
    pub size: u64,
    /// When it appeared, in seconds since 1970.
    pub edition: u64,
    /// Whether fetching `key` needs no network.
    pub ready: bool,
    /// How many of its bytes have been fetched ahead.
    pub arrived: u64,
    /// It is being fetched ahead, or waits its turn. One that is too long or too old does not.
    pub is_coming: bool,
    /// Fetching it ahead has failed at several couriers. It is tried again now and then.
    pub is_failing: bool,
    /// It was posted after the feed was followed, and was not listed when the client last ran.
    pub is_new: bool,
    pub replaces: Option<u64>,
    /// The newest entry that corrects this one.
    pub replaced_by: Option<u64>,
    /// The feed was closed, and some closing does not stand by this entry.
    pub disowned: bool,
    /// The feed has shown another entry under the same number.
    pub forked: bool,
    /// Tells it from such an entry.
    pub mark: ShortHash,
    /// Its place among its feed's entries, which holds only within one list.
    pub place: usize,
    /// The place of its story's newest version, which may be its own.
    pub current: usize,
}

/// Names one entry of a followed feed.
#[derive(Clone, Serialize, Deserialize)]
pub struct EntryId(Address, u64, ShortHash);

/// A client follows as many feeds as it can.
#[derive(Debug, thiserror::Error)]
#[error("a client can follow {FOLLOWS_MAX} feeds. Unfollow one first")]
pub struct FollowError;

struct Shared {
    client: Client,
    library: Mutex<Library>,
    /// Counts the changes to `library`.
    changes: watch::Sender<u64>,
}

impl Settings {
    /// The defaults: stories that half of `lane` brings in half an hour, up to 32 MiB.
    pub fn for_lane(lane: Lane) -> Self {
        Self {
            front_page: true,
            story_bytes_max: (lane.down_rate() / 2 * 30 * 60).min(32 << 20),
            memory_bytes: MEMORY_BYTES,
        }
    }
}

impl Story {
    pub fn id(&self) -> EntryId {
        EntryId(self.address.clone(), self.number, self.mark)
    }

    /// What a correction would call it.
    pub fn label(&self) -> Label {
        Label { number: self.number, mark: self.forked.then_some(self.mark) }
    }
}

impl Feeds {
    /// Starts with no follow but the front page.
    pub fn start(client: &Client, settings: Settings) -> Self {
        let mut library = Library::new(client.clone(), settings);
        library.update_front_page();
        let library = Mutex::new(library);
        let changes = watch::Sender::new(0);
        let shared = Arc::new(Shared { client: client.clone(), library, changes });
        let host = client.carrier().host();
        let tasks = [
            host.spawn_owned(Pool::Work, listening::listen(shared.clone())),
            host.spawn_owned(Pool::Work, worker::supervise(shared.clone())),
            host.spawn_owned(Pool::Work, clock::keep_right(client.carrier().clone())),
        ];
        let poster = Arc::new(Poster::new(client.clone()));
        Self { shared, poster, terms: Terms::default(), _tasks: Arc::new(tasks) }
    }

    /// Follows a feed until [`Self::unfollow`]. Following it again changes nothing.
    pub fn follow(&self, address: &Address) -> Result<(), FollowError> {
        self.follow_all(std::slice::from_ref(address))
    }

    /// Follows all of `addresses`, or none.
    pub fn follow_all(&self, addresses: &[Address]) -> Result<(), FollowError> {
        self.shared.change(|library| library.follow_from_now(addresses))
    }

    /// Forgets a feed and its stories. Says whether it was followed.
    pub fn unfollow(&self, address: &Address) -> bool {
        self.shared.change(|library| library.unfollow(address))
    }

    /// The feeds that are followed.
    pub fn feeds(&self) -> Vec<Followed> {
        self.shared.library.lock().followed()
    }

    /// The entries of all followed feeds, newest first, corrected ones included.
    pub fn stories(&self) -> Vec<Story> {
        self.shared.library.lock().stories(None)
    }

    /// Notes that a list has shown `entries`. Others that are new stay so past a restart. Opening a
    /// story must not lead here, since this reaches the disk (R21).
    pub fn mark_listed(&self, entries: impl IntoIterator<Item = EntryId>) {
        let mut library = self.shared.library.lock();
        entries.into_iter().for_each(|entry| library.mark_listed(entry));
    }

    /// The entries that list `key`.
    pub fn stories_with(&self, key: &FileKey) -> Vec<Story> {
        self.shared.library.lock().stories(Some(key))
    }

    /// Changes whenever [`Self::feeds`] or [`Self::stories`] may have.
    pub fn changes(&self) -> watch::Receiver<u64> {
        self.shared.changes.subscribe()
    }

    /// The follows and their entries, for a reader who asks to keep them. It is not encrypted.
    pub fn snapshot(&self) -> Snapshot {
        self.shared.library.lock().snapshot()
    }

    /// The stories that have arrived, in the order in which to keep them.
    pub fn arrived(&self) -> Vec<Arrived> {
        self.shared.library.lock().arrived()
    }

    /// Follows what `snapshot` holds, and catches up from there. `stories` has what
    /// [`Arrived::encode`] gave for those that were kept. It restores any number of follows.
    pub fn restore(
        &self,
        snapshot: Snapshot,
        stories: BTreeMap<StoryName, Vec<u8>>,
    ) -> Result<(), FollowError> {
        self.shared.change(|library| library.restore(snapshot, stories))
    }

    /// Changes [`Settings::memory_bytes`].
    pub fn set_memory_bytes(&self, bytes: u64) {
        self.shared.change(|library| {
            library.settings.memory_bytes = bytes;
            library.allot_memory();
        });
    }

    /// A post fails while some of its feed's entries cannot be read, since it could repeat one or undo
    /// a correction. With `has_agreed`, those of the returned handle go ahead.
    pub fn despite_gaps(&self, has_agreed: bool) -> Self {
        Self { terms: Terms { despite_gaps: has_agreed, ..self.terms.clone() }, ..self.clone() }
    }

    /// The posts of the returned handle call `tell` before they pay more than they began with.
    pub fn on_surcharge(&self, tell: impl Fn(Surcharge) + Send + Sync + 'static) -> Self {
        let terms = Terms { on_surcharge: Some(Arc::new(tell)), ..self.terms.clone() };
        Self { terms, ..self.clone() }
    }

    /// Adds an entry, and returns once it is saved. It appears at the feed's next release time.
    pub async fn post(&self, secret: &FeedSecret, post: Post) -> Result<Posted, PostError> {
        self.post_all(secret, vec![post]).await
    }

    /// What [`Self::post`] would do and pay for. It reads the feed and the story, and spends nothing.
    pub async fn preview_post(
        &self,
        secret: &FeedSecret,
        post: &Post,
    ) -> Result<Preview, PostError> {
        self.poster.preview(secret, post, &self.terms).await
    }

    /// The feed's newest 200 entries with their numbers, as far as they can be read, oldest first.
    /// Those that wait for their release time are among them.
    pub async fn own_entries(&self, secret: &FeedSecret) -> Result<Vec<(u64, Entry)>, PostError> {
        self.poster.entries(secret).await
    }

    /// Adds up to 20 entries in one step, and returns the number of the first.
    pub async fn post_all(
        &self,
        secret: &FeedSecret,
        posts: Vec<Post>,
    ) -> Result<Posted, PostError> {
        self.poster.post(secret, posts, false, &self.terms).await
    }

    /// As [`Self::post`]. See [`Client::standing_out`] for `has_agreed`.
    pub async fn post_standing_out(
        &self,
        secret: &FeedSecret,
        post: Post,
        has_agreed: bool,
    ) -> Result<Posted, PostError> {
        self.poster.post(secret, vec![post], has_agreed, &self.terms).await
    }

    /// Looks at a feed, to end it for good. Readers will be told to distrust the entries after number
    /// `trusted`, which is the newest unless given. It changes nothing, and needs no pass.
    pub async fn prepare_closing(
        &self,
        secret: &FeedSecret,
        trusted: Option<u64>,
    ) -> Result<Closing, PostError> {
        Closing::prepare(&self.poster.client, secret, trusted).await
    }

    /// The entries that `closing` stands by.
    /// A thief may have rewritten them, so show them to the owner first.
    pub async fn endorsed(&self, secret: &FeedSecret, closing: &Closing) -> Endorsed {
        closing.endorsed(&self.poster.client, secret).await
    }

    /// Ends a feed as `closing` saw it. Returns the last entry that stands, and the release time.
    pub async fn close_as(
        &self,
        secret: &FeedSecret,
        closing: &Closing,
    ) -> Result<Posted, PostError> {
        closing.make(&self.poster.client, secret).await
    }

    /// [`Self::prepare_closing`] and [`Self::close_as`], with no look at the entries.
    pub async fn close(
        &self,
        secret: &FeedSecret,
        trusted: Option<u64>,
    ) -> Result<Posted, PostError> {
        self.close_as(secret, &self.prepare_closing(secret, trusted).await?).await
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut Library) -> T) -> T {
        let outcome = change(&mut self.library.lock());
        self.changes.send_modify(|count| *count += 1);
        outcome
    }
}

impl From<Result<Delivered, Failure>> for Reply {
    fn from(outcome: Result<Delivered, Failure>) -> Self {
        match outcome {
            Ok(delivered) => Self::Answered(delivered.bytes),
            Err(Failure::Refused { .. }) => Self::Refused,
            Err(Failure::CourierGone) => Self::Lost,
        }
    }
}

async fn call(flow: &Flow, errand: FeedErrand) -> Reply {
    flow.call(Errand::Feed(errand), Route::Any).await.into()
}
