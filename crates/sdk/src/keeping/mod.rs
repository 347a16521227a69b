//! Follows and stories that the reader has asked to keep, encrypted under a passphrase (R21).
//!
//! [`follows`] is a small file that is replaced whole, so it survives any crash. [`stories`] is a
//! large one that is changed in place, and can lose a story but nothing else. [`changes`] takes
//! follows that are made before the passphrase is given.

mod changes;
mod cipher;
mod follows;
mod stories;

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_client::{
    Feeds,
    feeds::{self, FollowError, Snapshot, Story, StoryName},
};
use shelf_format::feed::Address;
use tokio::sync::watch;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

pub use self::follows::has_lost_letters;
use self::{
    changes::Change,
    follows::{FollowsFile, PASSPHRASE_CHARS_MIN},
    stories::StoryFile,
};
use crate::{
    Service,
    home::{self, Claim, Home},
};

/// The size of the file of kept stories, unless the reader sets another.
pub const KEPT_STORY_BYTES: u64 = feeds::MEMORY_BYTES;
/// Kept stories are also in memory while the client runs.
pub const KEPT_STORY_BYTES_MAX: u64 = 1 << 30;

/// The files are written on a timer, changed or not. Their times would otherwise match a release time.
/// What has come since is not [called kept](Service::is_kept).
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// A large file of follows is written less often, to spare a flash disk.
const SAVED_BYTES_PER_SECOND: usize = 32 * 1024;
const SAVE_INTERVAL_MAX: Duration = Duration::from_secs(10 * 60);

/// Whether follows and stories outlast the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeping {
    /// They are only in memory.
    No,
    /// The home has kept ones, which wait for the passphrase.
    Locked {
        /// Whether feeds can be followed meanwhile. Not if version 0.3 was the last to unlock them.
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
    /// A new passphrase has [lost letters](has_lost_letters).
    #[error("some letters of the passphrase were lost on the way. Type it, or give it in UTF-8")]
    Garbled,
    /// The file does not open with this passphrase.
    #[error("the passphrase is wrong, or the file of kept follows is damaged")]
    Wrong,
    /// A newer program wrote the file.
    #[error("the follows were kept by a newer Lanternshelf. Update the program")]
    Newer,
    /// Only the passphrase can tell whether the feed is followed, or keep a new follow.
    #[error("the kept follows are locked. Give their passphrase first")]
    Locked,
    /// The size for stories is over [`KEPT_STORY_BYTES_MAX`].
    #[error("kept stories can take 1 GiB at most")]
    TooLarge,
    /// The file cannot be read or written.
    #[error("cannot use the file of kept follows: {0}")]
    File(String),
    /// The file of stories cannot be read or written. The follows are unharmed.
    #[error("cannot use {file}, the file of kept stories: {0}", file = home::STORIES)]
    Stories(String),
    /// The change is in force, but is not on the disk.
    #[error("this holds only until the client stops, unless a later save works: {0}")]
    Unsaved(String),
    /// There are too many follows.
    #[error(transparent)]
    Follow(#[from] FollowError),
}

/// The kept files of one running client. All its methods but [`Self::state`] block.
pub(crate) struct Vault {
    home: Home,
    /// Held here, since a save runs to its end even if the service is dropped.
    _claim: Claim,
    feeds: Feeds,
    /// Set once the passphrase has been given. Its lock also orders the writes.
    files: Mutex<Option<Files>>,
    /// The size for stories of the last files that were forgotten. A new passphrase inherits it.
    forgotten_size: Mutex<Option<u64>>,
    state: watch::Sender<Keeping>,
    on_disk: Mutex<OnDisk>,
}

/// What would outlast a kill.
#[derive(Default)]
struct OnDisk {
    entries: BTreeSet<(u64, StoryName)>,
    stories: BTreeSet<StoryName>,
    changes: u64,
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
        self.with_vault(move |vault| vault.follow(addresses)).await
    }

    /// Forgets a feed and its stories. Says whether it was followed. The front page stays
    /// unfollowed after a restart too, as if the settings said so.
    pub async fn unfollow(&self, address: &Address) -> Result<bool, KeepError> {
        let address = address.clone();
        self.with_vault(move |vault| vault.unfollow(address)).await
    }

    /// Whether follows and stories are kept.
    pub fn keeping(&self) -> Keeping {
        *self.vault.state.borrow()
    }

    /// Whether a story and its entry are on the disk, so that they outlast even a kill.
    pub fn is_kept(&self, story: &Story) -> bool {
        let on_disk = self.vault.on_disk.lock();
        let is_listed = |first| on_disk.entries.contains(&(story.number, story.name_of(first)));
        story.ready
            && story.keys.first().is_some_and(is_listed)
            && on_disk.stories.contains(&story.name_of(&story.key))
    }

    /// Grows whenever an answer of [`is_kept`](Self::is_kept) may have changed by a save.
    pub fn kept_changes(&self) -> u64 {
        self.vault.on_disk.lock().changes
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
        self.with_vault(move |vault| vault.unlock(&passphrase, story_bytes)).await
    }

    /// Deletes the kept follows and stories. Those in memory last until the client stops.
    pub async fn forget_follows(&self) -> Result<(), KeepError> {
        self.with_vault(Vault::forget).await
    }

    /// Writes the follows and stories, if they are kept. Call it before stopping.
    pub async fn save_follows(&self) -> Result<(), KeepError> {
        self.with_vault(|vault| vault.save(&mut vault.files.lock()).map_err(file_error)?).await
    }

    pub(crate) async fn keep_follows_saved(&self) {
        let (mut state, mut is_failing) = (self.vault.state.subscribe(), false);
        while state.wait_for(|it| matches!(it, Keeping::Yes { .. })).await.map(drop).is_ok() {
            tokio::time::sleep(self.with_vault(Vault::save_interval).await).await;
            match self.save_follows().await {
                Err(error) if !is_failing => {
                    log::warn!("{error}");
                    is_failing = true;
                }
                saved => is_failing = saved.is_err(),
            }
        }
    }

    /// The work runs to its end even if the caller goes away.
    async fn with_vault<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Vault) -> T + Send + 'static,
    ) -> T {
        let vault = self.vault.clone();
        self.host().blocking(move || work(&vault)).await
    }
}

impl Vault {
    pub(crate) fn new(claim: Claim, feeds: &Feeds) -> Arc<Self> {
        let home = &claim.home;
        let state = match home.follows_path().exists() {
            true => {
                Keeping::Locked { takes_follows: !matches!(follows::public_key(home), Ok(None)) }
            }
            false => Keeping::No,
        };
        let (home, feeds, state) = (home.clone(), feeds.clone(), watch::Sender::new(state));
        let (files, forgotten_size, on_disk) = Default::default();
        Arc::new(Self { home, _claim: claim, feeds, files, forgotten_size, state, on_disk })
    }

    fn follow(&self, addresses: Vec<Address>) -> Result<(), KeepError> {
        let mut files = self.files.lock();
        // Such a file has no key to seal the follow to, so it would be lost at a stop.
        if *self.state.borrow() == (Keeping::Locked { takes_follows: false }) {
            return Err(KeepError::Locked);
        }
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
            // The timer tries the stories again, and reports on them.
            return self.save(files).map(drop).map_err(unsaved);
        }
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let add = |key: Vec<u8>| changes::add(&self.home, &key, change, now).map_err(unsaved);
        follows::public_key(&self.home).map_err(unsaved)?.map_or(Ok(()), add)
    }

    fn unlock(&self, passphrase: &str, story_bytes: Option<u64>) -> Result<(), KeepError> {
        if story_bytes > Some(KEPT_STORY_BYTES_MAX) {
            return Err(KeepError::TooLarge);
        }
        let mut files = self.files.lock();
        let is_new = !self.home.follows_path().try_exists().map_err(file_error)?;
        let (mut follows, mut snapshot) = FollowsFile::open(&self.home, passphrase)?;
        let story_bytes = story_bytes.or(self.forgotten_size.lock().filter(|_| is_new));
        follows.secrets.story_bytes = story_bytes.unwrap_or(follows.secrets.story_bytes);
        self.feeds.set_memory_bytes(follows.secrets.story_bytes.max(feeds::MEMORY_BYTES));
        if is_new {
            follows.save(&self.home, &self.feeds.snapshot()).map_err(file_error)?;
        }
        let (stories, kept) =
            StoryFile::open(&self.home, &follows.secrets.story_key).map_err(|error| {
                KeepError::Stories(format!("{error}. Try again, or delete it to get the follows"))
            })?;
        match *files {
            None => changes::apply(&self.home, &follows.secrets.private_key, &mut snapshot)?,
            // The follows in memory are newer, but a story may not have been read before.
            Some(_) => snapshot = Snapshot::default(),
        }
        self.feeds.restore(snapshot, kept)?;
        let has_unread = stories.has_unread();
        *files = Some(Files { follows, stories });
        self.save(&mut files).and_then(|stories| Ok(stories?)).map_err(|error| {
            KeepError::File(format!("they are unlocked, but changes cannot be saved: {error:#}"))
        })?;
        if has_unread {
            let cause = "the disk cannot read part of it, so stories may be missing. All else is \
                         unlocked. Try again, or delete the file and it is written anew";
            return Err(KeepError::Stories(cause.into()));
        }
        Ok(())
    }

    fn save_interval(&self) -> Duration {
        let bytes = self.files.lock().as_ref().map_or(0, |files| files.follows.bytes);
        Duration::from_secs((bytes / SAVED_BYTES_PER_SECOND) as u64)
            .clamp(SAVE_INTERVAL, SAVE_INTERVAL_MAX)
    }

    fn forget(&self) -> Result<(), KeepError> {
        let mut files = self.files.lock();
        // The follows have the keys of the other two files, so they go first. While they are there,
        // they are kept up to date.
        let removed = self.home.remove(home::FOLLOWS).map_err(file_error);
        if removed.is_err() && !matches!(self.home.follows_path().try_exists(), Ok(false)) {
            return removed;
        }
        if let Some(old) = files.take() {
            *self.forgotten_size.lock() = Some(old.follows.secrets.story_bytes);
        }
        self.note_on_disk(Some(BTreeSet::new()), BTreeSet::new());
        self.state.send_replace(Keeping::No);
        let mut others = [home::CHANGES, home::STORIES].into_iter();
        removed.and(others.try_for_each(|name| self.home.remove(name)).map_err(file_error))
    }

    /// Saves the follows, and if that works, says how the stories fared.
    fn save(&self, files: &mut Option<Files>) -> anyhow::Result<Result<(), KeepError>> {
        let Some(Files { follows, stories }) = files else { return Ok(Ok(())) };
        let (story_bytes, snapshot) = (follows.secrets.story_bytes, self.feeds.snapshot());
        let mut saved = follows.save(&self.home, &snapshot);
        while saved.as_ref().is_err_and(is_full) && stories.give_way() {
            saved = follows.save(&self.home, &snapshot);
        }
        let entries = saved.is_ok().then(|| snapshot.entries().collect());
        let saved = saved.and_then(|()| Ok(self.home.remove(home::CHANGES)?));
        let failed = |error: io::Error| KeepError::Stories(error.to_string());
        let saved = saved.map(|()| stories.save(story_bytes, self.feeds.arrived()).map_err(failed));
        self.state.send_replace(Keeping::Yes { story_bytes, story_bytes_on_disk: stories.bytes() });
        self.note_on_disk(entries, stories.names());
        saved
    }

    /// Without `entries`, those of the last save still stand.
    fn note_on_disk(
        &self,
        entries: Option<BTreeSet<(u64, StoryName)>>,
        stories: BTreeSet<StoryName>,
    ) {
        let mut on_disk = self.on_disk.lock();
        let entries = entries.filter(|entries| *entries != on_disk.entries);
        on_disk.changes += u64::from(entries.is_some() || stories != on_disk.stories);
        on_disk.stories = stories;
        if let Some(entries) = entries {
            on_disk.entries = entries;
        }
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
