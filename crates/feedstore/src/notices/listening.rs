//! How a guard gets what it broadcasts. It asks its panel in turn, on a timer that no client moves.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use shelf_format::feed::FeedId;
use shelf_net::{
    broadcast::{self, DIFFERENCES_MAX, PANEL, ROUND, Row, Rows, Seal},
    host::Pool,
    identity::ServerId,
    roster::{House, Member},
};
use shelf_node::spread::{self, Bucket, Digest, Set};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    Notices, Stamped,
    board::Board,
    intake::{BOARD_BYTES_MAX, Finding},
    showing::{Glance, Parts, PullShown, Vouch},
};

/// It bounds how long a notice takes from its release time to the clients.
const GLANCE_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds a holder whose pages never end. What has arrived by then is kept.
const COPY_TIME_MAX: Duration = Duration::from_secs(8);
const RETRY_MIN: Duration = Duration::from_millis(500);

struct Listener {
    notices: Arc<Notices>,
    /// In memory only, and apart from what the server may still owe from its time as a holder.
    board: Mutex<Board>,
    /// For each place in the panel, the digest of what was last copied from there.
    copied: Mutex<[Digest; PANEL]>,
    /// More at once would each bring the same notices.
    turns: Semaphore,
    feeds: Gauge,
    sealed_at: Gauge,
}

/// Its tasks rest while the server is not a guard.
pub(super) fn start(notices: &Arc<Notices>, registry: &mut Registry) {
    let (board, copied, feeds, sealed_at) = Default::default();
    let (host, notices, turns) = (&notices.node.host, notices.clone(), Semaphore::new(2));
    let this = Arc::new(Listener { notices, board, copied, turns, feeds, sealed_at });
    registry.register("broadcast_feeds", "Feeds that this guard broadcasts", this.feeds.clone());
    let help = "When holders last signed this guard's index of feeds";
    registry.register("broadcast_signed_timestamp_seconds", help, this.sealed_at.clone());
    host.spawn(Pool::Work, this.clone().keep_copying());
    host.spawn(Pool::Work, this.keep_sealed());
}

impl Listener {
    fn hour(&self) -> u64 {
        self.notices.now() / 3600
    }

    /// It is empty unless the server is a guard.
    fn panel(&self, hour: u64) -> Vec<Member> {
        let (roster, id) = (self.notices.node.directory.current(), &self.notices.node.id);
        let is_guard = roster.admitted(id).is_some_and(|it| it.house == House::Guard);
        if is_guard { broadcast::panel(&roster, id, hour) } else { Vec::new() }
    }

    async fn keep_copying(self: Arc<Self>) {
        let (node, mut panel, mut drawn_for) = (&self.notices.node, Vec::new(), None);
        for turn in 0usize.. {
            let draw = (node.directory.generation(), self.hour());
            if drawn_for.replace(draw) != Some(draw) {
                panel = self.panel(draw.1);
            }
            if let Some(place) = turn.checked_rem(panel.len()) {
                let copy = timeout(COPY_TIME_MAX, self.clone().copy(place, panel[place]));
                node.host.spawn(Pool::Work, async { _ = copy.await });
            }
            sleep(GLANCE_INTERVAL).await;
            // A holder's clock may be ahead.
            let mut board = self.board.lock();
            for feed in board.advance(self.notices.now()) {
                self.announce(&board, feed);
            }
        }
    }

    async fn copy(self: Arc<Self>, place: usize, holder: Member) -> Option<()> {
        let (this, peers) = (&self, &self.notices.node.peers);
        let own = || this.board.lock().shown_digests();
        let glance = Glance([spread::digest(&own()), self.copied.lock()[place]]);
        let theirs = peers.call(&holder.contact, &glance, CALL_TIMEOUT).await.ok();
        let theirs = theirs.filter(|it| !it.is_empty())?;
        let _turn = self.turns.acquire().await;
        let differing = (0..).zip(own().into_iter().zip(&theirs)).filter(|(_, it)| it.0 != *it.1);
        let differing = differing.map(|(bucket, _)| bucket).collect();
        let known = |bucket: Bucket| {
            this.board.lock().bucket(bucket).flat_map(|it| &it.0).map(|it| it.digest).collect()
        };
        let fetch = |pull| async move {
            let page = peers.call(&holder.contact, &PullShown(pull), CALL_TIMEOUT).await.ok()?;
            let (taker, items) = (this.clone(), page.items.into_iter().take(Notices::ITEMS_MAX));
            let take = move || items.for_each(|it| taker.take(it, &holder));
            this.notices.node.host.blocking(take).await;
            Some(page.next)
        };
        spread::pull_pages(differing, known, fetch).await?;
        self.copied.lock()[place] = spread::digest(&theirs);
        Some(())
    }

    /// Takes a notice on the same terms as a holder does.
    fn take(&self, stamped: Stamped, from: &Member) {
        let (feed, now, board) = (stamped.notice.feed(), self.notices.now(), self.board.lock());
        let is_wanted = board.has_room_for(&feed) && board.wants(&stamped, false, now);
        let shares = board.holding(&feed).shares();
        drop(board);
        if is_wanted && matches!(self.notices.check(&stamped, from, shares), Finding::Genuine) {
            let mut board = self.board.lock();
            board.change(feed, now, |it| it.take(stamped, false, now));
            self.announce(&board, feed);
        }
    }

    fn announce(&self, board: &Board, feed: FeedId) {
        let latest = Vec::from_iter(board.holding(&feed).notices(|it| it.is_shown));
        self.notices.bulletin.write().set_latest(feed, &latest);
        self.feeds.set(board.feeds() as i64);
    }

    async fn keep_sealed(self: Arc<Self>) {
        let (mut pause, mut rows) = (RETRY_MIN, Arc::<[Row]>::default());
        loop {
            let sealed = self.seal(rows.clone()).await;
            sleep(if sealed.is_some() { ROUND } else { pause }).await;
            pause = if sealed.is_some() { RETRY_MIN } else { (pause * 3 / 2).min(ROUND / 4) };
            rows = sealed.unwrap_or(rows);
        }
    }

    /// Has the panel sign, and broadcasts the rows that most of it have in place of the `old` ones.
    async fn seal(self: &Arc<Self>, old: Arc<[Row]>) -> Option<Arc<[Row]>> {
        let (node, hour) = (&self.notices.node, self.hour());
        let panel = Some(self.panel(hour)).filter(|it| !it.is_empty())?;
        // At first its own notices are the best guess, which spares nine whole lists.
        let guess = old.is_empty().then(|| broadcast::rows(&self.board.lock().states()));
        let parts = Parts::of(guess.as_deref().unwrap_or(&old));
        let vouch = Vouch(parts.digests());
        let calls = panel.iter().map(|it| node.peers.call(&it.contact, &vouch, CALL_TIMEOUT));
        let replies = join_all(calls).await.into_iter().zip(&panel);
        let replies = Vec::from_iter(replies.filter_map(|(it, from)| Some((from.id(), it.ok()??))));
        let (this, most) = (self.clone(), panel.len() / 2 + 1);
        let publish = move || {
            let (rows, seals) = tally(&parts, replies, most, this.notices.now())?;
            let (rows, changes) =
                (Arc::<[Row]>::from(&rows[..]), broadcast::differences(&old, &rows));
            this.notices.bulletin.write().set_index(rows.clone(), changes, hour, seals);
            this.sealed_at.set(this.notices.now() as i64);
            this.make_room(&rows);
            Some(rows)
        };
        node.host.blocking(publish).await
    }

    /// One holder with a pass could otherwise fill the board for good, with feeds that no other has.
    fn make_room(&self, rows: &[Row]) {
        let mut board = self.board.lock();
        if board.bytes > BOARD_BYTES_MAX / 2 {
            for (feed, ..) in board.states().into_iter().filter(|it| !broadcast::lists(rows, it.0))
            {
                board.change(feed, self.notices.now(), |it| it.0.clear());
                self.announce(&board, feed);
                *self.copied.lock() = Default::default();
            }
        }
    }
}

type Replies = Vec<(ServerId, (Seal, BTreeMap<u8, Rows>))>;

/// The rows that `most` holders have, and the seals of as many or more.
fn tally(parts: &Parts, replies: Replies, most: usize, now: u64) -> Option<(Vec<Row>, Vec<Seal>)> {
    let signed = Vec::from_iter(replies.into_iter().filter_map(|(holder, (mut seal, others))| {
        seal.differences = Rows::new([]);
        Some(parts.with(&others)).filter(|it| seal.covers(&holder, it, now)).map(|it| (seal, it))
    }));
    let mut all = Vec::from_iter(signed.iter().flat_map(|(_, rows)| rows).copied());
    all.sort();
    let rows = Vec::from_iter(all.chunk_by(Row::eq).filter(|it| it.len() >= most).map(|it| it[0]));
    let seals = Vec::from_iter(signed.into_iter().filter_map(|(mut seal, own)| {
        let differences = Some(broadcast::differences(&rows, &own));
        seal.differences = Rows::new(differences.filter(|it| it.len() <= DIFFERENCES_MAX)?);
        Some(seal)
    }));
    (seals.len() >= most).then_some((rows, seals))
}
