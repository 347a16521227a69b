//! Follows and stories that the reader has asked to keep, encrypted under a passphrase (R21).
//!
//! [`follows`] is a small file that is replaced whole, so it survives any crash. [`stories`] is a
//! large one that is changed in place, and can lose a story but nothing else. [`changes`] takes
//! follows that are made before the passphrase is given.

mod changes;
mod cipher;
mod follows;
mod stories;

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_client::{
    Feeds,
    feeds::{self, FollowError},
};
use shelf_format::feed::Address;
use tokio::sync::watch;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use self::{
    changes::Change,
    follows::{FollowsFile, PASSPHRASE_CHARS_MIN},
    stories::StoryFile,
};
use crate::{
    Service,
    home::{self, Home},
};

/// The size of the file of kept stories, unless the reader sets another.
pub const KEPT_STORY_BYTES: u64 = feeds::MEMORY_BYTES;
/// Kept stories are also in memory while the client runs.
pub const KEPT_STORY_BYTES_MAX: u64 = 1 << 30;

/// The files are written on a timer, changed or not. Their times would otherwise match an edition.
/// It starts short and doubles, since most stories come in the first minutes.
const SAVE_INTERVALS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(10 * 60)];

/// Whether follows and stories outlast the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeping {
    /// They are only in memory.
    No,
    /// The home has kept ones, which wait for the passphrase.
    Locked {
        /// Whether new follows are kept meanwhile. Not if version 0.3 was the last to unlock them.
        takes_follows: bool,
    },
    /// They are kept.
    Yes {
        /// The size that the reader has set for stories.
        story_bytes: u64,
        /// Less than that, if the disk lacks the room.
        story_bytes_on_disk: u64,
    },
}

/// Why follows could not be kept or brought back.
#[derive(Debug, thiserror::Error)]
pub enum KeepError {
    /// A new passphrase is too easy to guess.
    #[error("a passphrase needs {PASSPHRASE_CHARS_MIN} characters or more. Use several words")]
    Short,
    /// The file does not open with this passphrase.
    #[error("the passphrase is wrong, or the file of kept follows is damaged")]
    Wrong,
    /// A newer program wrote the file.
    #[error("the follows were kept by a newer Lanternshelf. Update the program")]
    Newer,
    /// Only the passphrase can tell whether the feed is followed.
    #[error("the kept follows are locked. Give their passphrase first")]
    Locked,
    /// The size for stories is over [`KEPT_STORY_BYTES_MAX`].
    #[error("kept stories can take 1 GiB at most")]
    TooLarge,
    /// The file cannot be read or written.
    #[error("cannot use the file of kept follows: {0}")]
    File(String),
    /// The change is in force, but is not on the disk.
    #[error("this holds only until the client stops, unless a later save works: {0}")]
    Unsaved(String),
    /// There are too many follows.
    #[error(transparent)]
    Follow(#[from] FollowError),
}

/// The kept files of one running client. All its methods but [`Self::state`] block.
pub(crate) struct Keeper {
    home: Home,
    feeds: Feeds,
    /// Set once the passphrase has been given. Its lock also orders the writes.
    files: Mutex<Option<Files>>,
    state: watch::Sender<Keeping>,
}

struct Files {
    follows: FollowsFile,
    stories: StoryFile,
}

impl Service {
    /// Follows a feed: until the client stops, unless follows are [kept](Self::keep_follows).
    pub async fn follow(&self, address: &Address) -> Result<(), KeepError> {
        self.follow_all(vec![address.clone()]).await
    }

    /// As [`follow`](Self::follow), for all of `addresses` or none.
    pub async fn follow_all(&self, addresses: Vec<Address>) -> Result<(), KeepError> {
        self.with_keeper(move |keeper| keeper.follow(addresses)).await
    }

    /// Forgets a feed and its stories. Says whether it was followed. The front page stays
    /// unfollowed after a restart too, as if the settings said so.
    pub async fn unfollow(&self, address: &Address) -> Result<bool, KeepError> {
        let address = address.clone();
        self.with_keeper(move |keeper| keeper.unfollow(address)).await
    }

    /// Whether follows and stories are kept.
    pub fn keeping(&self) -> Keeping {
        *self.keeper.state.borrow()
    }

    /// Brings back what was kept under `passphrase`, if the home has anything, and keeps all
    /// follows and the newest stories from now on. `story_bytes` is remembered.
    pub async fn keep_follows(
        &self,
        passphrase: &str,
        story_bytes: Option<u64>,
    ) -> Result<(), KeepError> {
        // Keyboards differ in how they compose accents.
        let passphrase = Zeroizing::new(passphrase.nfkc().collect::<String>());
        self.with_keeper(move |keeper| keeper.unlock(&passphrase, story_bytes)).await
    }

    /// Deletes the kept follows and stories. Those in memory last until the client stops.
    pub async fn forget_follows(&self) -> Result<(), KeepError> {
        self.with_keeper(Keeper::forget).await
    }

    /// Writes the follows and stories, if they are kept. Call it before stopping.
    pub async fn save_follows(&self) -> Result<(), KeepError> {
        self.with_keeper(|keeper| keeper.save(&mut keeper.files.lock()).map_err(file_error)).await
    }

    pub(crate) async fn keep_follows_saved(&self) {
        let (mut state, [mut interval, longest]) = (self.keeper.state.subscribe(), SAVE_INTERVALS);
        while state.wait_for(|it| matches!(it, Keeping::Yes { .. })).await.map(drop).is_ok() {
            tokio::time::sleep(interval).await;
            interval = longest.min(2 * interval);
            self.save_follows().await.unwrap_or_else(|error| log::warn!("{error}"));
        }
    }

    /// The work runs to its end even if the caller goes away.
    async fn with_keeper<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Keeper) -> T + Send + 'static,
    ) -> T {
        let keeper = self.keeper.clone();
        self.host().blocking(move || work(&keeper)).await
    }
}

impl Keeper {
    pub(crate) fn new(home: &Home, feeds: &Feeds) -> Arc<Self> {
        let state = match home.follows_path().exists() {
            true => Keeping::Locked { takes_follows: follows::public_key(home).is_some() },
            false => Keeping::No,
        };
        let (home, feeds, state) = (home.clone(), feeds.clone(), watch::Sender::new(state));
        Arc::new(Self { home, feeds, files: Mutex::new(None), state })
    }

    fn follow(&self, addresses: Vec<Address>) -> Result<(), KeepError> {
        let mut files = self.files.lock();
        self.feeds.follow_all(&addresses)?;
        self.record(&mut files, &Change::Follow(addresses.into_iter().collect()))
    }

    fn unfollow(&self, address: Address) -> Result<bool, KeepError> {
        let mut files = self.files.lock();
        let Some(feed) = self.feeds.feeds().into_iter().find(|it| it.address == address) else {
            let is_locked = matches!(*self.state.borrow(), Keeping::Locked { .. });
            return if is_locked { Err(KeepError::Locked) } else { Ok(false) };
        };
        self.feeds.unfollow(&address);
        let recorded = self.record(&mut files, &Change::Unfollow(address));
        if feed.is_front_page {
            let mut settings = self.home.settings().map_err(unsaved)?;
            settings.front_page = false;
            self.home.save_settings(&settings).map_err(unsaved)?;
        }
        recorded.map(|()| true)
    }

    /// Makes a change to the follows in memory outlast the client, if the home keeps follows.
    fn record(&self, files: &mut Option<Files>, change: &Change) -> Result<(), KeepError> {
        if files.is_some() {
            return self.save(files).map_err(unsaved);
        }
        let add = |key: Vec<u8>| changes::add(&self.home, &key, change).map_err(unsaved);
        follows::public_key(&self.home).map_or(Ok(()), add)
    }

    fn unlock(&self, passphrase: &str, story_bytes: Option<u64>) -> Result<(), KeepError> {
        if story_bytes > Some(KEPT_STORY_BYTES_MAX) {
            return Err(KeepError::TooLarge);
        }
        let mut files = self.files.lock();
        let is_new = !self.home.follows_path().exists();
        let (mut follows, mut snapshot) = FollowsFile::open(&self.home, passphrase)?;
        follows.secrets.story_bytes = story_bytes.unwrap_or(follows.secrets.story_bytes);
        self.feeds.set_memory_bytes(follows.secrets.story_bytes.max(feeds::MEMORY_BYTES));
        if is_new {
            follows.save(&self.home, &self.feeds.snapshot()).map_err(file_error)?;
        }
        let (stories, kept) = StoryFile::open(&self.home, &follows.secrets.story_key);
        // The file is older than what is in memory, if it is being written already.
        if files.is_none() {
            changes::apply(&self.home, &follows.secrets.private_key, &mut snapshot)?;
            self.feeds.restore(snapshot, kept)?;
        }
        *files = Some(Files { follows, stories });
        self.save(&mut files).map_err(|error| {
            KeepError::File(format!("they are unlocked, but changes cannot be saved: {error:#}"))
        })
    }

    fn forget(&self) -> Result<(), KeepError> {
        let mut files = self.files.lock();
        *files = None;
        // The follows have the keys of the other two files, so they go first.
        self.home.remove(home::FOLLOWS).map_err(file_error)?;
        self.state.send_replace(Keeping::No);
        let mut others = [home::CHANGES, home::STORIES].into_iter();
        others.try_for_each(|name| self.home.remove(name)).map_err(file_error)
    }

    /// Fails only if the follows are not saved. Stories can be fetched again.
    fn save(&self, files: &mut Option<Files>) -> anyhow::Result<()> {
        let Some(Files { follows, stories }) = files else { return Ok(()) };
        let (story_bytes, snapshot) = (follows.secrets.story_bytes, self.feeds.snapshot());
        let mut saved = follows.save(&self.home, &snapshot);
        while saved.as_ref().is_err_and(is_full) && stories.give_way() {
            saved = follows.save(&self.home, &snapshot);
        }
        let saved = saved.and_then(|()| Ok(self.home.remove(home::CHANGES)?));
        if saved.is_ok()
            && let Err(error) = stories.save(story_bytes, self.feeds.arrived())
        {
            log::warn!("some stories were not kept: {error}");
        }
        self.state.send_replace(Keeping::Yes { story_bytes, story_bytes_on_disk: stories.bytes() });
        saved
    }
}

fn is_full(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn file_error(error: impl std::fmt::Display) -> KeepError {
    KeepError::File(format!("{error:#}"))
}

fn unsaved(error: impl std::fmt::Display) -> KeepError {
    KeepError::Unsaved(format!("{error:#}"))
}
