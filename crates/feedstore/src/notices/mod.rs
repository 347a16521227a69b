//! The notices of feeds, which every holder keeps (R19). `docs/reference/feeds.md` has the invariants.
//!
//! [`holding`] is the rule for one feed, [`board`] has them all, and [`records`] are their form on the
//! disk. [`intake`] takes notices from other holders, [`voting`] signs for posts, [`errands`] answers
//! followers, and [`forwarder`] serves posters. [`showing`] answers guards, which are [`listening`] so
//! as to broadcast a [`bulletin`].

mod board;
mod bulletin;
mod errands;
mod forwarder;
mod holding;
mod intake;
mod line;
mod listening;
mod ration;
mod records;
mod showing;
mod voting;

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use serde::{Deserialize, Serialize};
use shelf_format::{
    Stamp,
    feed::{FeedId, NOTICE_BYTES_MAX, Notice},
};
use shelf_net::{broadcast::Seal, host::Pool, rpc::Router};
use shelf_node::{
    Node,
    spread::{self, Digest, Spread},
};
use shelf_store::{RECORD_BYTES_MAX, RecordId, Records, StoreError};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use self::{
    board::{Board, Save},
    intake::Words,
    line::Lines,
    ration::Rations,
    showing::Parts,
};
pub use self::{
    bulletin::{Bulletin, Cursor},
    errands::answer,
    forwarder::Forwarder,
};
pub use self::{
    holding::PINS_MAX,
    records::{Stored, stored},
    voting::{Attest, Propose},
};

/// Past this share of its room, a holder writes no new feed, so that known ones can go on.
const NEW_FEEDS_PERCENT: usize = 90;
/// The wall clock can jump, so it is read at least this often while something is due.
const CLOCK_CHECK: Duration = Duration::from_secs(5);
/// How often to try again what the disk has not taken.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// A feed takes its room twice while it is saved, and after an upgrade all are.
const SAVED_AT_ONCE: usize = 64;

const _: () = assert!(1 + NOTICE_BYTES_MAX + size_of::<Stamp>() <= RECORD_BYTES_MAX);

/// A notice with the stamp that let it in, so that no server can make up feeds by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamped {
    pub notice: Notice,
    pub stamp: Stamp,
}

/// One server's notices.
pub struct Notices {
    node: Arc<Node>,
    spread: Spread<Self>,
    board: Mutex<Board>,
    /// What a guard broadcasts of them.
    bulletin: Arc<RwLock<Bulletin>>,
    disk: Arc<Mutex<Records>>,
    /// Held while feeds are saved, so that the disk sees their states in order.
    writing: tokio::sync::Mutex<()>,
    capacity_bytes: usize,
    /// Wakes the task that shows notices.
    changed: Notify,
    /// The index that was last signed for a guard.
    sealed: tokio::sync::Mutex<Option<(Seal, Parts)>>,
    lines: Mutex<Lines>,
    rations: Mutex<Rations>,
    words: Mutex<Words>,
    feeds: Gauge,
    refused: Counter,
}

/// Loads the notices from `disk`. Nothing runs until [`start`].
pub fn load(node: &Arc<Node>, mut disk: Records) -> Arc<Notices> {
    let (mut board, now) = (Board::default(), node.host.unix_time().as_secs());
    let mut outdated = BTreeSet::from_iter(disk.iter().cloned());
    for (feed, loaded) in records::load(&disk, now) {
        loaded.needed.iter().for_each(|record| _ = outdated.remove(record));
        board.load(feed, loaded, now);
    }
    outdated.iter().for_each(|record| disk.forget(&RecordId::of(record)));
    let (feeds, refused) = (Gauge::default(), Counter::default());
    feeds.set(board.feeds() as i64);
    Arc::new(Notices {
        node: node.clone(),
        spread: Spread::new(node.clone()),
        board: Mutex::new(board),
        bulletin: Arc::default(),
        capacity_bytes: disk.capacity_bytes(),
        disk: Arc::new(Mutex::new(disk)),
        writing: tokio::sync::Mutex::new(()),
        changed: Notify::new(),
        sealed: Default::default(),
        lines: Mutex::default(),
        rations: Mutex::new(Rations::new()),
        words: Mutex::new(Words::new()),
        feeds,
        refused,
    })
}

/// Answers calls about `notices`, and starts to exchange them.
pub fn start(notices: Arc<Notices>, router: &mut Router, registry: &mut Registry) {
    let node = notices.node.clone();
    registry.register("feeds", "Feeds whose notices this server keeps", notices.feeds.clone());
    registry.register(
        "notices_refused",
        "Notices that found no room on the disk",
        notices.refused.clone(),
    );
    voting::routes(&notices, router);
    showing::routes(&notices, router);
    listening::start(&notices, registry);
    spread::start(&notices, router);
    let own = notices.clone();
    shelf_node::late_records::watch(&notices, &notices.disk, move |it| own.clone().recall(it));
    shelf_node::tidy_records::start(&node.host, &notices.disk);
    node.host.spawn(Pool::Work, notices.clone().show());
    node.host.spawn(Pool::Work, notices.keep_saving());
}

impl Stamped {
    pub fn digest(&self) -> Digest {
        *self.notice.digest().first_chunk().expect("a digest has 32 bytes")
    }
}

impl Notices {
    /// What a guard's links broadcast.
    pub fn bulletin(&self) -> Arc<RwLock<Bulletin>> {
        self.bulletin.clone()
    }

    /// These notices, once they have been compared with other holders'.
    fn caught_up(notices: &Weak<Self>) -> Option<Arc<Self>> {
        notices.upgrade().filter(|it| it.is_caught_up())
    }

    fn is_caught_up(&self) -> bool {
        self.spread.is_caught_up(0)
    }

    fn now(&self) -> u64 {
        self.node.host.unix_time().as_secs()
    }

    /// Puts a checked notice on the board, and passes it on if it is news.
    fn take(&self, board: &mut Board, stamped: Stamped, is_pin: bool, is_news: bool) {
        let (feed, now) = (stamped.notice.feed(), self.now());
        let taken = board.change(feed, now, |it| it.take(stamped, is_pin, now));
        if let Some(stamped) = taken.filter(|_| is_news) {
            self.spread.push(board::bucket_of(feed), stamped);
        }
        self.feeds.set(board.feeds() as i64);
        self.changed.notify_one();
    }

    /// Returns once the disk has `feeds` as the board had them at the call, or in a later state.
    /// Otherwise it keeps their earlier state, and the board is ahead of it.
    async fn save(&self, feeds: &BTreeSet<FeedId>) -> Result<(), StoreError> {
        let _writing = self.writing.lock().await;
        let new_max = self.capacity_bytes * NEW_FEEDS_PERCENT / 100;
        let (saves, is_all) = self.board.lock().plan(feeds, self.capacity_bytes, new_max);
        if !saves.is_empty() {
            let disk = self.disk.clone();
            let saves = self.node.host.blocking(move || write(&mut disk.lock(), saves)).await?;
            let mut board = self.board.lock();
            saves.iter().for_each(|it| board.note_saved(it.feed, &it.records));
        }
        if is_all { Ok(()) } else { Err(StoreError::Full) }
    }

    /// Takes in records that the disk gave only after the start.
    async fn recall(self: Arc<Self>, late: Vec<bytes::Bytes>) {
        let _writing = self.writing.lock().await;
        let mut late = BTreeSet::from_iter(late.iter().map(|it| RecordId::of(it)));
        let (disk, now) = (self.disk.clone(), self.now());
        let load = move || Vec::from_iter(records::load(&disk.lock(), now));
        for (feed, loaded) in self.node.host.blocking(load).await {
            if loaded.needed.iter().any(|it| late.contains(&RecordId::of(it))) {
                self.board.lock().recall(feed, loaded, now);
            }
        }
        self.board.lock().saved_records().for_each(|it| _ = late.remove(it));
        let disk = self.disk.clone();
        self.node.host.blocking(move || late.iter().for_each(|it| disk.lock().forget(it))).await;
        self.feeds.set(self.board.lock().feeds() as i64);
        self.changed.notify_one();
    }

    /// Shows each notice at its release time.
    async fn show(self: Arc<Self>) {
        loop {
            let changed = self.board.lock().advance(self.now());
            if !changed.is_empty() {
                // That only frees room, and a disk that hangs must not hold up the notices that are due.
                let this = self.clone();
                self.node.host.spawn(Pool::Work, async move { drop(this.save(&changed).await) });
            }
            let wait = self.board.lock().next_due().map_or(Duration::MAX, |due| {
                Duration::from_secs(due).saturating_sub(self.node.host.unix_time()).min(CLOCK_CHECK)
            });
            let _ = timeout(wait, self.changed.notified()).await;
        }
    }

    async fn keep_saving(self: Arc<Self>) {
        loop {
            let unsaved = Vec::from_iter(self.board.lock().unsaved.iter().copied());
            for some in unsaved.chunks(SAVED_AT_ONCE) {
                let _ = self.save(&some.iter().copied().collect()).await;
            }
            sleep(SAVE_INTERVAL).await;
        }
    }
}

/// Old records go only once the new ones are durable.
fn write(disk: &mut Records, saves: Vec<Save>) -> Result<Vec<Save>, StoreError> {
    let written = disk.put(saves.iter().flat_map(|it| it.records.clone()).collect());
    for Save { records, old, .. } in &saves {
        let new = Vec::from_iter(records.iter().map(|it| RecordId::of(it)));
        let (kept, dropped) = if written.is_ok() { (&new, old) } else { (old, &new) };
        dropped.iter().filter(|it| !kept.contains(it)).for_each(|it| disk.forget(it));
    }
    written.map(|()| saves)
}
