//! The notices of feeds, which every holder keeps (R19). `docs/reference/feeds.md` specifies the calls.
//!
//! [`board`] is what this server knows, [`acceptor`] votes on posts, [`closings`] finds out which
//! closings stand, [`spread`] exchanges notices with other holders, [`catch_up`] does so after a
//! start or a change of [`keepers`], [`errands`] answers followers, and [`forwarder`] serves posters,
//! and tells acceptors what they have [`missed`].

mod acceptor;
mod board;
mod catch_up;
mod checklists;
mod closings;
mod errands;
mod forwarder;
mod keepers;
mod line;
mod missed;
mod ration;
mod reserve;
mod spread;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_format::feed::Notice;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    notices::{Editions, NEWS_WINDOW, subject},
    permit::is_publisher,
    roster::{House, Operator, PassState},
    rpc::Router,
    wire,
};
use shelf_store::{RECORD_BYTES_MAX, Records, StoreError};
use tokio::sync::Notify;

pub use self::{
    acceptor::{Attest, Propose},
    board::Stamped,
    spread::{Pull, Summary, Tell},
};
pub(crate) use self::{
    board::Board, checklists::Checklists, errands::answer, forwarder::Forwarder,
};
use self::{
    board::{Record, in_loading_order},
    keepers::{History, Keepers, Past, STARTED_EMPTY},
    line::Lines,
    ration::Rations,
    reserve::Reserve,
};
use crate::{Node, expiring::Expiring};

/// Past this share of its room, an acceptor takes only a few new feeds of each pass.
const OPEN_PERCENT: usize = 80;
/// Past this one it takes none, so that known ones can go on.
const NEW_FEEDS_PERCENT: usize = 88;
/// The same for feeds that others pass on. It is higher, since acceptors have promised those.
const PASSED_ON_PERCENT: usize = 90;
/// Notices that the disk has no room for stay in memory. This is more than the largest file takes,
/// so a small holder knows every feed that the large ones have let in.
const BOARD_BYTES_MAX: usize = 32 << 20;
/// Room for all that a new server is offered while it catches up.
const OFFERS_MAX: usize = 1 << 17;
const OFFERS_KEPT_FOR: Duration = Duration::from_secs(3600);

const _: () = assert!(shelf_format::feed::NOTICE_BYTES_MAX + 128 <= RECORD_BYTES_MAX);

struct Notices {
    node: Arc<Node>,
    records: Arc<Mutex<Records>>,
    /// Held from deciding on a change until it is on the disk and on the board.
    writing: tokio::sync::Mutex<()>,
    capacity_bytes: usize,
    lines: Mutex<Lines>,
    rations: Mutex<Rations>,
    reserve: Mutex<Reserve>,
    /// Wakes the task that shows and passes on notices.
    changed: Notify,
    /// Who has offered each notice whose stamp can no longer be checked.
    first_offers: Mutex<Expiring<[u8; 32], Operator>>,
    /// The servers that have offered such a notice, which no other operator had.
    unseconded: Mutex<BTreeSet<ServerId>>,
    /// The servers whose word is enough just now, since a catch-up rests on them.
    believed: Mutex<BTreeSet<ServerId>>,
    /// The holders that have been present since this server last caught up.
    seen_holders: Mutex<BTreeSet<ServerId>>,
    /// The holders that were admitted then.
    caught_up_among: Mutex<Keepers>,
    past: Mutex<Past>,
    /// Those that are known to be past version 0.4.
    upgraded_couriers: Mutex<BTreeSet<ServerId>>,
    feeds: Gauge,
    refused: Counter,
}

/// Loads the notices from `records`, answers calls about them, and starts to exchange them.
pub fn start(node: &Arc<Node>, records: Records, router: &mut Router, registry: &mut Registry) {
    let stored: Vec<Record> = records.iter().filter_map(|it| wire::decode(it).ok()).collect();
    // Outdated histories may be among the records.
    let histories = records.iter().filter_map(|it| History::decode(it));
    let history = histories.max_by_key(|it| (it.revision, it.has_left));
    let roster = node.directory.current();
    let is_holder = roster.admitted(&node.id).is_some_and(|it| it.house != House::Guard);
    let is_of_0_4 =
        history.is_none() && !stored.is_empty() && records.iter().all(|it| it != STARTED_EMPTY);
    let inherited = (is_holder && is_of_0_4).then(|| History::inherited(&roster));
    let notices = Arc::new(Notices {
        node: node.clone(),
        capacity_bytes: records.capacity_bytes(),
        records: Arc::new(Mutex::new(records)),
        writing: tokio::sync::Mutex::new(()),
        lines: Mutex::default(),
        rations: Mutex::new(Rations::new()),
        reserve: Mutex::default(),
        changed: Notify::new(),
        first_offers: Mutex::new(Expiring::new(OFFERS_MAX, OFFERS_KEPT_FOR)),
        unseconded: Mutex::default(),
        believed: Mutex::default(),
        seen_holders: Mutex::default(),
        caught_up_among: Mutex::default(),
        past: Mutex::new(Past { history, had_notices: !stored.is_empty() }),
        upgraded_couriers: Mutex::default(),
        feeds: Gauge::default(),
        refused: Counter::default(),
    });
    registry.register("feeds", "Feeds whose notices this server keeps", notices.feeds.clone());
    registry.register(
        "notices_refused",
        "Notices that found no room on the disk",
        notices.refused.clone(),
    );
    notices.add(&in_loading_order(stored), false, true);
    acceptor::routes(&notices, router);
    closings::start(&notices, router);
    spread::routes(&notices, router);
    node.host.spawn(Pool::Work, notices.clone().push());
    node.host.spawn(Pool::Work, notices.clone().keep_up(inherited));
    node.host.spawn(Pool::Work, notices.reconcile());
}

impl Notices {
    fn now(&self) -> u64 {
        self.node.host.unix_time().as_secs()
    }

    fn period(&self) -> Duration {
        Editions::period(&self.node.directory.network())
    }

    /// Checks and keeps notices from another holder.
    async fn take_in(self: &Arc<Self>, mut offered: Vec<Stamped>, from: ServerId, is_news: bool) {
        offered.retain(|stamped| self.node.board.lock().wants(&stamped.notice));
        if offered.is_empty() {
            return;
        }
        let this = self.clone();
        let check = move || offered.into_iter().filter(|it| this.is_genuine(it, &from)).collect();
        let genuine: Vec<Stamped> = self.node.host.blocking(check).await;

        let _writing = self.writing.lock().await;
        self.adopt(genuine, is_news).await;
    }

    /// Keeps those of the checked `notices` that it wants. Those that cannot be written are still
    /// shown. The caller holds `writing`.
    async fn adopt(&self, mut notices: Vec<Stamped>, is_news: bool) {
        notices.retain(|it| self.node.board.lock().wants(&it.notice));
        let mut added_bytes = 0;
        let fits = |record: &Record| self.has_room(record, PASSED_ON_PERCENT, &mut added_bytes);
        let (fitting, mut others): (Vec<_>, _) =
            notices.into_iter().map(Record::Notice).partition(fits);
        let is_written = self.write(&fitting).await.is_ok();
        if !is_written {
            self.refused.inc_by(fitting.len() as u64);
        }
        self.add(&fitting, is_news, is_written);
        others.retain(|record| {
            let board = self.node.board.lock();
            let percent = if board.knows(&record.feed()) { 100 } else { PASSED_ON_PERCENT };
            board.bytes() <= BOARD_BYTES_MAX * percent / 100
        });
        self.add(&others, is_news, false);
    }

    /// Replaces the rivals of `winner` in one step, so that no follower finds the feed without a
    /// notice. The caller holds `writing`.
    async fn overrule_with(&self, winner: Stamped) {
        let record = Record::Notice(winner.clone());
        let is_written = self.has_room(&record, PASSED_ON_PERCENT, &mut 0)
            && self.write(std::slice::from_ref(&record)).await.is_ok();
        let mut board = self.node.board.lock();
        board.make_way_for(&winner.notice);
        board.insert(record.clone(), self.now(), true);
        board.set_written(&record, is_written);
        self.changed.notify_one();
    }

    fn is_genuine(&self, stamped: &Stamped, from: &ServerId) -> bool {
        let Stamped { notice, stamp } = stamped;
        let directory = &self.node.directory;
        notice.edition <= Editions::of(&directory.network(), notice.feed()).horizon(self.now())
            && stamp.covers(&subject(notice))
            && notice.is_signed()
            && (self.is_free_closing(notice) || self.is_vouched_for(stamped, from))
    }

    /// Closing a known feed takes no more room, so it needs no pass.
    fn is_free_closing(&self, notice: &Notice) -> bool {
        let held = self.node.board.lock().newest(&notice.feed()).map(Notice::shares);
        notice.closed.is_some() && held >= Some(notice.shares())
    }

    /// The key that reporters share is listed only for its period. A notice that is older takes the
    /// word of two operators.
    fn is_vouched_for(&self, stamped: &Stamped, from: &ServerId) -> bool {
        let (roster, key) = (self.node.directory.current(), &stamped.stamp.pass);
        if roster.pass(key) == PassState::Retired
            || is_publisher(&roster, key, self.node.host.unix_time())
            || self.believed.lock().contains(from)
        {
            return true;
        }
        let Some(operator) = roster.admitted(from).map(|member| member.operator) else {
            return false;
        };
        let (mut offers, digest) = (self.first_offers.lock(), stamped.notice.digest());
        let is_seconded = offers.get(&digest).is_some_and(|first| *first != operator);
        offers.insert(digest, operator);
        self.unseconded.lock().extend((!is_seconded).then_some(*from));
        is_seconded
    }

    /// Whether `record` fits on the disk beside `added_bytes` that are not on the board yet, which
    /// it joins.
    fn has_room(&self, record: &Record, new_percent: usize, added_bytes: &mut usize) -> bool {
        let (board, bytes) = (self.node.board.lock(), record.encode().len());
        let percent = if board.has_written(&record.feed()) { 100 } else { new_percent };
        let fits =
            board.written_bytes() + *added_bytes + bytes <= self.capacity_bytes * percent / 100;
        *added_bytes += bytes * usize::from(fits);
        self.refused.inc_by((!fits).into());
        fits
    }

    /// Returns once `records` are durable. The caller holds `writing`.
    async fn write(&self, records: &[Record]) -> Result<(), StoreError> {
        let outdated = self.node.board.lock().take_outdated();
        let (disk, new) = (self.records.clone(), records.iter().map(Record::encode).collect());
        let started_empty = matches!(*self.past.lock(), Past { history: None, had_notices: false });
        let write = move || {
            let mut disk = disk.lock();
            outdated.iter().for_each(|id| disk.forget(id));
            if started_empty {
                disk.put(vec![STARTED_EMPTY.into()])?;
            }
            disk.put(new)
        };
        self.node.host.blocking(write).await
    }

    /// Puts checked records on the board. A notice of a recent edition is always news.
    fn add(&self, records: &[Record], is_news: bool, is_written: bool) {
        let (mut board, now) = (self.node.board.lock(), self.now());
        for record in records {
            let is_recent = matches!(record, Record::Notice(it)
                if it.notice.edition.saturating_add(NEWS_WINDOW.as_secs()) >= now);
            board.insert(record.clone(), now, is_news || is_recent);
            board.set_written(record, is_written);
        }
        self.feeds.set(board.feeds() as i64);
        self.changed.notify_one();
    }
}
