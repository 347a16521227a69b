//! Takes in what guards [broadcast](shelf_net::broadcast). It knows of no follow, so every client
//! does the same work: it keeps the latest notices unchecked, and checks the index once a minute.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use shelf_format::feed::{CLOSINGS_MAX, FeedId};
use shelf_net::{
    broadcast::{
        FRESH_SECONDS, ITEM_BYTES_MAX, Index, Item, LatestNotice, ROUND, ROWS_MAX, Row, panel,
    },
    host::{Host, Pool, Task},
    identity::ServerId,
    link::frame::PIECE_IS_LAST,
    roster::Directory,
    time::Instant,
    wire,
};
use tokio::sync::mpsc;

/// For the latest notices of all guards. It holds a day of the target's posts.
const KEPT_BYTES_MAX: usize = 12 << 20;
/// What a notice takes in memory beyond its encoding.
const OVERHEAD_BYTES: usize = 200;
/// Items that wait to be read: two seconds of the fastest visit.
const WAITING_MAX: usize = 4096;
/// Guards speak every round, so a longer silence means that the client was away.
const ABSENCE: Duration = ROUND.saturating_mul(3);

/// The next index is late after this.
const INDEX_DUE: Duration = ROUND.saturating_add(Duration::from_secs(30));

/// What has come from all guards.
pub struct Heard {
    /// Apart, so that one guard's forgeries displace nothing of another's.
    guards: BTreeMap<ServerId, LatestNotices>,
    /// Counts the notices that have come.
    pub serial: u64,
    pub index: Option<Arc<Index>>,
    /// When that came.
    indexed_at: Option<Instant>,
    /// When the client started, or came back after an absence.
    pub woke_at: Instant,
    /// When the first item came after that.
    pub(crate) hears_since: Option<Instant>,
    /// By the wall clock, which goes on while a laptop sleeps.
    last_at: Option<Duration>,
    /// The seconds that couriers say the client's clock is behind.
    pub(crate) clock_behind: i64,
    /// The last index that came was signed at quite another time.
    pub(crate) doubts_clock: bool,
}

#[derive(Default)]
struct LatestNotices {
    /// By feed and serial, with what each takes.
    all: BTreeMap<(FeedId, u64), (LatestNotice, usize)>,
    by_release_time: BTreeSet<(u64, (FeedId, u64))>,
    bytes: usize,
}

/// One link's part.
pub struct BroadcastIntake {
    partial: Vec<u8>,
    queue: mpsc::Sender<Vec<u8>>,
    _reader: Task,
}

impl Heard {
    pub(super) fn new() -> Arc<Mutex<Self>> {
        let (guards, serial, index, indexed_at, last_at) = Default::default();
        Arc::new(Mutex::new(Self {
            guards,
            serial,
            index,
            indexed_at,
            woke_at: Instant::now(),
            hears_since: None,
            last_at,
            clock_behind: 0,
            doubts_clock: false,
        }))
    }

    /// Whether a newer index should have come by now. No clock but the client's own counts here.
    pub fn is_index_late(&self) -> bool {
        self.indexed_at.is_some_and(|at| at.elapsed() > INDEX_DUE)
    }

    /// The network's time, when the client's own clock says `own`.
    pub(crate) fn time(&self, own: Duration) -> Duration {
        Duration::from_secs(own.as_secs().saturating_add_signed(self.clock_behind))
    }

    /// The latest notices of `feed` that have come since `serial`, oldest first. Any may be forged.
    pub fn since(&self, feed: FeedId, serial: u64) -> Vec<LatestNotice> {
        let kept = self.guards.values().flat_map(|it| it.of(feed, serial));
        let mut latest = Vec::from_iter(kept.map(|(_, (notice, _))| notice.clone()));
        latest.sort_by_key(LatestNotice::release_time);
        latest
    }

    fn keep(&mut self, guard: ServerId, notice: LatestNotice, bytes: usize) {
        let (latest, key) = (self.guards.entry(guard).or_default(), (notice.feed(), self.serial));
        if latest.of(key.0, 0).any(|(_, (kept, _))| *kept == notice) {
            return;
        }
        if let Some(first) = { latest.of(key.0, 0).nth_back(CLOSINGS_MAX - 1).map(|(it, _)| *it) } {
            latest.remove(first);
        }
        latest.by_release_time.insert((notice.release_time(), key));
        latest.all.insert(key, (notice, bytes));
        (latest.bytes, self.serial) = (latest.bytes + bytes, self.serial + 1);
        while self.guards.values().map(|it| it.bytes).sum::<usize>() > KEPT_BYTES_MAX
            && let Some(most) = self.guards.values_mut().max_by_key(|it| it.bytes)
            && let Some(&(_, oldest)) = most.by_release_time.first()
        {
            most.remove(oldest);
        }
    }
}

impl LatestNotices {
    fn of(
        &self,
        feed: FeedId,
        serial: u64,
    ) -> std::collections::btree_map::Range<'_, (FeedId, u64), (LatestNotice, usize)> {
        self.all.range((feed, serial)..=(feed, u64::MAX))
    }

    fn remove(&mut self, key: (FeedId, u64)) {
        if let Some((notice, bytes)) = self.all.remove(&key) {
            self.by_release_time.remove(&(notice.release_time(), key));
            self.bytes -= bytes;
        }
    }
}

impl BroadcastIntake {
    pub(super) fn new(shared: &super::Shared, guard: ServerId) -> Self {
        let (queue, waiting) = mpsc::channel(WAITING_MAX);
        let (host, directory) = (shared.host.clone(), shared.directory.clone());
        let reading = read(waiting, guard, shared.heard.clone(), host, directory);
        Self { partial: Vec::new(), queue, _reader: shared.host.spawn_owned(Pool::Work, reading) }
    }

    /// Takes the body of a `Broadcast` frame. Nothing in it ends the link.
    pub(super) fn take(&mut self, body: &[u8]) {
        let Some((flags, piece)) = body.split_first() else { return };
        self.partial.extend(&piece[..piece.len().min(ITEM_BYTES_MAX - self.partial.len())]);
        if flags & PIECE_IS_LAST != 0 {
            let _ = self.queue.try_send(std::mem::take(&mut self.partial));
        }
    }
}

async fn read(
    mut waiting: mpsc::Receiver<Vec<u8>>,
    guard: ServerId,
    heard: Arc<Mutex<Heard>>,
    host: Host,
    directory: Directory,
) {
    let (mut rows, mut rests_until) = (BTreeSet::<Row>::new(), Instant::now());
    while let Some(bytes) = waiting.recv().await {
        let (now, mut locked) = (host.unix_time(), heard.lock());
        if locked.last_at.replace(now).is_some_and(|last| last.abs_diff(now) > ABSENCE) {
            (locked.woke_at, locked.index, locked.clock_behind) = (Instant::now(), None, 0);
            locked.hears_since = None;
        }
        locked.hears_since.get_or_insert_with(Instant::now);
        let (now, item) = (locked.time(now).as_secs(), wire::decode(&bytes));
        if let Ok(Item::Seals { seals, .. }) = &item {
            let nearest = seals.iter().map(|it| it.time.abs_diff(now)).min();
            locked.doubts_clock = nearest > Some(FRESH_SECONDS - INDEX_DUE.as_secs());
        }
        if let Ok(Item::Head(notice)) = item {
            locked.keep(guard, notice, bytes.len() + OVERHEAD_BYTES);
            continue;
        }
        drop(locked);
        match item {
            Ok(Item::Add(some)) if rows.len() < ROWS_MAX => rows.extend(some.iter()),
            Ok(Item::Remove(some)) => some.iter().for_each(|row| _ = rows.remove(&row)),
            Ok(Item::Clear) => rows.clear(),
            Ok(Item::Seals { hour, seals })
                if Instant::now() >= rests_until
                    && [now.saturating_sub(FRESH_SECONDS), now + FRESH_SECONDS]
                        .iter()
                        .any(|it| it / 3600 == hour) =>
            {
                rests_until = Instant::now() + ROUND / 60;
                let panel = panel(&directory.current(), &guard, hour);
                let check = |rows| Index::check(rows, &seals, &panel, now);
                // A slow link goes on from the rows that a faster one has brought.
                let new = check(rows.iter().copied().collect()).or_else(|| {
                    let other = heard.lock().index.clone()?;
                    check(other.rows().to_vec())
                        .inspect(|it| rows = it.rows().iter().copied().collect())
                });
                let Some(new) = new else { continue };
                let Heard { index, indexed_at, .. } = &mut *heard.lock();
                let old_time = index.as_ref().map(|old| old.time);
                if old_time < Some(new.time) {
                    *indexed_at = Some(Instant::now());
                }
                if old_time <= Some(new.time) {
                    *index = Some(Arc::new(new));
                }
            }
            _ => {}
        }
    }
}
