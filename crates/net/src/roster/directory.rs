//! What this node knows of the stewards' word, shared among its tasks, and the roster that gives.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{
    Amendment, BadUpdate, Fact, Known, List, Network, NetworkFile, Roster, SignedList, Snapshot,
    Table, Tag, Update, Versions, WebAddress, recap,
};
use crate::{
    host::Host,
    identity::{Contact, Identity, ServerId},
    time::timeout,
};

/// Differences of the table that are kept ready. Nearly everyone asks from one of the last few.
const READY_MAX: usize = 4;

/// A decision is saved before it is used, but a disk that hangs must not hold it up.
const SAVE_PATIENCE: Duration = Duration::from_secs(1);

/// Stores a roster durably.
type Store = Box<dyn Fn(NetworkFile) -> BoxFuture<'static, io::Result<()>> + Send + Sync>;

/// A shared handle.
#[derive(Clone)]
pub struct Directory(Arc<Shared>);

struct Shared {
    /// Never held during hashing or counting, since paced threads take it.
    state: RwLock<Arc<State>>,
    /// Held while news is taken in, so that rosters appear in order.
    intake: Mutex<()>,
    generation: AtomicU64,
    revision: AtomicU64,
    /// How often it has noted another rival snapshot.
    rivals: AtomicU64,
    news: Notify,
    /// Locked from drafting a file until its news is in force, so no older file replaces it.
    store: OnceLock<tokio::sync::Mutex<Store>>,
}

struct State {
    known: Arc<Known>,
    roster: Arc<Roster>,
    /// By the height that they start from. All links share their bytes, and those of the recap.
    ready: Mutex<BTreeMap<u64, Update>>,
    recap: OnceLock<Arc<[Bytes]>>,
}

impl State {
    fn new(known: Known, roster: Arc<Roster>) -> Arc<Self> {
        Arc::new(Self {
            known: Arc::new(known),
            roster,
            ready: Mutex::default(),
            recap: OnceLock::new(),
        })
    }
}

impl Directory {
    pub fn new(known: Known) -> Self {
        let roster = Arc::new(Roster::of(&known, None));
        Self::with(State::new(known, roster))
    }

    /// One that starts as this one, in the same memory, and then takes in its own news.
    pub fn fork(&self) -> Self {
        Self::with(self.0.state.read().clone())
    }

    fn with(state: Arc<State>) -> Self {
        Self(Arc::new(Shared {
            state: RwLock::new(state),
            intake: Mutex::new(()),
            generation: AtomicU64::new(0),
            revision: AtomicU64::new(0),
            rivals: AtomicU64::new(0),
            news: Notify::new(),
            store: OnceLock::new(),
        }))
    }

    /// All that it holds at this moment.
    pub fn known(&self) -> Arc<Known> {
        self.0.state.read().known.clone()
    }

    /// The network with its present stewards.
    pub fn network(&self) -> Arc<Network> {
        self.0.state.read().known.network().clone()
    }

    /// The rows in force.
    pub fn table(&self) -> Arc<Table> {
        self.0.state.read().known.table().clone()
    }

    /// Where a browser reaches this guard. On a private network its own port will do.
    pub fn web_address(&self, id: &ServerId) -> Option<WebAddress> {
        let (table, network) = (self.table(), self.network());
        let listing = table.listing(id)?;
        let own = || format!("ws://{}", listing.member.contact.address);
        listing
            .web_address
            .clone()
            .unwrap_or_else(own)
            .parse()
            .ok()
            .filter(|it| network.may_open(it))
    }

    pub fn current(&self) -> Arc<Roster> {
        self.0.state.read().roster.clone()
    }

    /// Whether this is a present steward, or an admitted server.
    pub fn knows(&self, id: &ServerId) -> bool {
        self.contact_of(id).is_some()
    }

    /// The card of a present steward, or of an admitted server.
    pub fn contact_of(&self, id: &ServerId) -> Option<Contact> {
        let steward = || self.network().stewards.iter().find(|it| it.id == *id).copied();
        self.current().admitted(id).map(|member| member.contact).or_else(steward)
    }

    /// Counts changes of the roster. One steward alone never raises it.
    pub fn generation(&self) -> u64 {
        self.0.generation.load(Ordering::Acquire)
    }

    /// Waits until [`Self::generation`] is not `seen`, and returns it.
    pub async fn changed(&self, seen: u64) -> u64 {
        loop {
            let news = self.0.news.notified();
            match self.generation() {
                count if count == seen => news.await,
                count => return count,
            }
        }
    }

    /// Counts all news, for those who pass it on or save it.
    pub fn revision(&self) -> u64 {
        self.0.revision.load(Ordering::Acquire)
    }

    /// What to ask for updates with.
    pub fn versions(&self) -> Versions {
        self.known().versions()
    }

    /// What a node with `theirs` lacks. The chain comes first, and then the smallest, so that one
    /// steward's bloated list cannot hold up the rest on a slow link.
    pub fn updates_since(&self, theirs: &Versions) -> Vec<Update> {
        let state = self.0.state.read().clone();
        let mut updates = state.known.lists_since(theirs);
        if let Some((snapshot, base)) = state.known.snapshot().zip(state.known.base_for(theirs)) {
            let ready = state.ready.lock().get(&base).cloned();
            let update = ready.unwrap_or_else(|| snapshot.since(base).into());
            let mut ready = state.ready.lock();
            ready.insert(base, update.clone());
            if ready.len() > READY_MAX {
                ready.pop_first();
            }
            updates.push(update);
        }
        updates.sort_by_cached_key(Update::size);
        state.known.chain_since(theirs.amendments).into_iter().chain(updates).collect()
    }

    /// Takes in an update, and says whether it was news. After an error, ask again with
    /// [`Self::versions`].
    pub fn apply(&self, update: Update) -> Result<bool, BadUpdate> {
        self.change(|known| known.apply(update))
    }

    /// Takes in a whole list, and says whether it was news.
    pub fn take_list(&self, list: SignedList) -> Result<bool, BadUpdate> {
        self.change(|known| known.take_list(list))
    }

    /// Takes in the amendments that follow the first `after`, and says whether any was news.
    pub fn extend_chain(
        &self,
        after: usize,
        amendments: Vec<Amendment>,
    ) -> Result<bool, BadUpdate> {
        self.change(|known| known.extend_chain(after, amendments))
    }

    /// Puts `facts` in force, with a majority of the stewards' keys at hand.
    pub fn decide<'a>(
        &self,
        stewards: impl IntoIterator<Item = &'a Identity>,
        facts: impl IntoIterator<Item = Fact>,
    ) -> Result<bool, BadUpdate> {
        let mut table = Table::clone(&self.table());
        facts.into_iter().for_each(|fact| table.extend([table.next(fact)]));
        self.apply(Snapshot::signed(table, &self.network(), stewards).since(0).into())
    }

    /// Signs the next list of a steward whose key is at hand, at `now` since 1970.
    pub fn set_silent(
        &self,
        steward: &Identity,
        silent: impl IntoIterator<Item = ServerId>,
        now: Duration,
    ) -> Result<bool, BadUpdate> {
        let old = self.list_of(&ServerId::of(steward)).unwrap_or_default();
        let list = List {
            silent: silent.into_iter().map(|it| Tag::of(&it)).collect(),
            ..List::clone(&old)
        };
        self.take_list(list.sign(&self.network(), steward, now).ok_or(BadUpdate::Forged)?)
    }

    /// The newest list of the steward with this id.
    pub fn list_of(&self, steward: &ServerId) -> Option<Arc<List>> {
        let known = self.known();
        let signer = known.network().steward(steward)?;
        known.lists().find(|it| usize::from(it.steward) == signer).map(|it| it.list.clone())
    }

    /// All of it, ready to save.
    pub fn to_file(&self) -> NetworkFile {
        NetworkFile::of(&self.known())
    }

    /// Says where it is saved. Only the first call counts.
    pub fn keep_with(&self, store: Store) {
        let _ = self.0.store.set(store.into());
    }

    /// Like [`Self::keep_with`], for a `write` that blocks. A slow one goes on in the background.
    pub fn keep_on_disk(
        &self,
        host: &Host,
        write: impl Fn(&NetworkFile) -> io::Result<()> + Send + Sync + 'static,
    ) {
        let (host, write) = (host.clone(), Arc::new(tokio::sync::Mutex::new(write)));
        self.keep_with(Box::new(move |file| {
            let (host, write) = (host.clone(), write.clone());
            let save = async move {
                let write = write.lock_owned().await;
                host.blocking(move || write(&file)).await
            };
            Box::pin(async move {
                timeout(SAVE_PATIENCE, save).await.map_err(|_| io::ErrorKind::TimedOut)?
            })
        }));
    }

    /// Saves it as it is.
    pub async fn save(&self) -> io::Result<()> {
        self.only_if_saved(|_| ()).await
    }

    /// Saves what `change` makes of a copy, and only then makes the change.
    pub async fn only_if_saved<T>(&self, change: impl Fn(&Self) -> T) -> io::Result<T> {
        let Some(store) = self.0.store.get() else { return Ok(change(self)) };
        let (store, draft) = (store.lock().await, self.fork());
        change(&draft);
        store(draft.to_file()).await?;
        Ok(change(self))
    }

    /// Saves any new row or amendment before it is used, so that no kill takes one back. If the
    /// disk refuses, it is used all the same: a full disk must not hold up a revocation.
    pub async fn save_first<T>(&self, change: impl Fn(&Self) -> T) -> T {
        let Some(store) = self.0.store.get() else { return change(self) };
        let (store, draft) = (store.lock().await, self.fork());
        let before = draft.versions();
        change(&draft);
        let after = draft.versions();
        if (after.amendments, after.snapshot) != (before.amendments, before.snapshot) {
            let _ = store(draft.to_file()).await;
        }
        change(self)
    }

    /// A time since 1970 that has passed, by the clocks of a majority of the stewards. They sign
    /// at least hourly, so a clock well before it is wrong.
    pub fn signed_at(&self) -> Duration {
        self.0.state.read().known.signed_at()
    }

    pub(super) fn recap(&self) -> Arc<[Bytes]> {
        let state = self.0.state.read().clone();
        state.recap.get_or_init(|| recap::steps(&state.known)).clone()
    }

    fn change(
        &self,
        edit: impl FnOnce(&mut Known) -> Result<bool, BadUpdate>,
    ) -> Result<bool, BadUpdate> {
        let shared = &*self.0;
        let _in_order = shared.intake.lock();
        let last = shared.state.read().clone();
        let mut known = Known::clone(&last.known);
        let outcome = edit(&mut known);
        let rival = |known: &Known| known.rival().map(|it| it.seal().mark);
        if outcome == Err(BadUpdate::Rival) && rival(&known) != rival(&last.known) {
            // Ever more rarely, since a peer that has two can send them in turn.
            let count = shared.rivals.fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() {
                log::warn!(
                    "refused a rival snapshot of the roster ({count} so far): the stewards signed \
                     it, but {}. A steward was restored or is dishonest. The stewards merge the two",
                    BadUpdate::Rival
                );
            }
        }
        if outcome != Ok(true) {
            // It may have noted a rival, or that an update did not fit.
            if known != *last.known {
                *shared.state.write() = State::new(known, last.roster.clone());
            }
            return outcome;
        }
        // Most lists change no majority, and making a large roster takes milliseconds.
        let is_same = Arc::ptr_eq(known.network(), last.known.network())
            && Arc::ptr_eq(known.table(), last.known.table())
            && known.missed() == last.known.missed();
        let roster = (!is_same).then(|| Roster::of(&known, Some(&last.roster)));
        let roster = roster.filter(|it| *it != *last.roster);
        let changes = u64::from(roster.is_some());
        *shared.state.write() = State::new(known, roster.map_or(last.roster.clone(), Arc::new));
        shared.generation.fetch_add(changes, Ordering::AcqRel);
        shared.revision.fetch_add(1, Ordering::AcqRel);
        shared.news.notify_waiters();
        outcome
    }
}
