//! The notices that one server knows. It touches no disk or socket, and reads no clock.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{
    Stamp,
    feed::{Ballot, FeedId, Notice},
};
use shelf_net::{
    notices::{NEWS_WINDOW, News, Since},
    wire,
};
use shelf_store::RecordId;

/// Feeds fall into buckets by the first byte of their id.
pub const BUCKETS: usize = 256;

/// How long an acceptor keeps a promise that no notice has followed, at least.
const PROMISE_SECONDS: u64 = 60 * 60;
/// Notices of one feed that wait for different editions.
const WAITING_MAX: usize = 4;
/// Fifty times what the target's 20,000 posts a day leave in the window.
const LOG_MAX: usize = 16_384;
/// An answer ends once it has passed this size.
const NEWS_BYTES: usize = 8 * 1024;

/// A notice with the stamp that let it in, so that no server can make up feeds by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamped {
    pub notice: Notice,
    pub stamp: Stamp,
}

/// An acceptor's word to take no notice of a lower ballot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BallotPromise {
    pub feed: FeedId,
    pub ballot: Ballot,
    /// In seconds since 1970.
    pub lapses_at: u64,
}

/// What is kept on the disk.
#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Notice(Stamped),
    Promise(BallotPromise),
    /// A closing that this acceptor has voted for, and that is not known to have a quorum.
    Pledge(Stamped),
}

/// The start of a notice's digest.
pub type ShortDigest = [u8; 8];

/// Each feed's notice that has appeared, those that wait for their edition, and its promise.
#[derive(Default)]
pub struct Board {
    feeds: BTreeMap<FeedId, Feed>,
    /// When a notice appears or a promise lapses.
    due: BTreeSet<(u64, FeedId)>,
    /// When each recent notice appeared here, oldest first.
    log: VecDeque<(u64, FeedId, ShortDigest)>,
    /// The cursor of the first item in `log`.
    log_start: u64,
    /// The digests of the buckets that have not changed since they were last asked for.
    digests: BTreeMap<u8, ShortDigest>,
    bytes: usize,
    /// Records that are only in memory, and their size.
    unwritten: BTreeSet<RecordId>,
    unwritten_bytes: usize,
    /// Records that the disk need not keep.
    outdated: Vec<RecordId>,
    /// New notices that have not been passed on.
    unsent: Vec<Stamped>,
    /// Whether this server has compared its notices with others' since it started.
    pub is_caught_up: bool,
}

#[derive(Default)]
struct Feed {
    shown: Option<Stamped>,
    /// Rising in both rank and edition.
    waiting: Vec<Stamped>,
    promise: Option<BallotPromise>,
    pledge: Option<Stamped>,
}

impl Record {
    pub fn feed(&self) -> FeedId {
        match self {
            Self::Notice(stamped) | Self::Pledge(stamped) => stamped.notice.feed(),
            Self::Promise(promise) => promise.feed,
        }
    }

    pub fn encode(&self) -> Bytes {
        wire::encode(self).into()
    }
}

/// Orders what a disk holds, outdated records included, so that a board takes what it last had:
/// of two rival closings it keeps the first, and of two pledges the second.
pub fn in_loading_order(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by_key(|record| match record {
        Record::Notice(it) => (Some(Reverse((it.notice.edition, it.notice.rank()))), None),
        Record::Pledge(it) => (None, Some((it.notice.edition, it.notice.rank()))),
        Record::Promise(_) => (None, None),
    });
    records
}

impl Stamped {
    pub fn digest(&self) -> ShortDigest {
        *self.notice.digest().first_chunk().expect("a digest has 32 bytes")
    }
}

impl Board {
    /// The size of all records.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of those that are on the disk.
    pub fn written_bytes(&self) -> usize {
        self.bytes - self.unwritten_bytes
    }

    pub fn feeds(&self) -> usize {
        self.feeds.len()
    }

    pub fn knows(&self, feed: &FeedId) -> bool {
        self.feeds.contains_key(feed)
    }

    /// Whether any record of `feed` is on the disk.
    pub fn has_written(&self, feed: &FeedId) -> bool {
        let mut records = self.feeds.get(feed).into_iter().flat_map(Feed::records);
        records.any(|it| self.is_written(&it))
    }

    pub fn is_written(&self, record: &Record) -> bool {
        self.holds(record) && !self.unwritten.contains(&RecordId::of(&record.encode()))
    }

    /// Notes whether a record that it holds is on the disk. A new one is taken to be.
    pub fn set_written(&mut self, record: &Record, is_written: bool) {
        let encoded = record.encode();
        let id = RecordId::of(&encoded);
        if is_written && self.unwritten.remove(&id) {
            self.unwritten_bytes -= encoded.len();
        } else if !is_written && self.holds(record) && self.unwritten.insert(id) {
            self.unwritten_bytes += encoded.len();
        }
    }

    /// The notice that anyone may see.
    pub fn shown(&self, feed: &FeedId) -> Option<&Notice> {
        Some(&self.feeds.get(feed)?.shown.as_ref()?.notice)
    }

    /// The notices that anyone may see, of the feeds that are `chosen`.
    pub fn shown_where(&self, chosen: impl Fn(FeedId) -> bool) -> Vec<Notice> {
        let ids = self.feeds.keys().filter(|id| chosen(**id));
        ids.filter_map(|id| self.shown(id).cloned()).collect()
    }

    /// The notice of the highest rank, even before its edition.
    pub fn newest(&self, feed: &FeedId) -> Option<&Notice> {
        Some(&self.newest_stamped(feed)?.notice)
    }

    pub fn newest_stamped(&self, feed: &FeedId) -> Option<&Stamped> {
        self.feeds.get(feed)?.notices().last()
    }

    pub fn holds(&self, record: &Record) -> bool {
        let encoded = record.encode();
        let mut records = self.feeds.get(&record.feed()).into_iter().flat_map(Feed::records);
        records.any(|it| it.encode() == encoded)
    }

    pub fn promised(&self, feed: &FeedId) -> Option<Ballot> {
        Some(self.feeds.get(feed)?.promise?.ballot)
    }

    pub fn pledge(&self, feed: &FeedId) -> Option<&Stamped> {
        self.feeds.get(feed)?.pledge.as_ref()
    }

    pub fn pledges(&self) -> Vec<Stamped> {
        self.feeds.values().filter_map(|feed| feed.pledge.clone()).collect()
    }

    pub fn drop_pledge(&mut self, id: FeedId, now: u64) {
        if let Some(pledge) = self.feeds.get_mut(&id).and_then(|feed| feed.pledge.take()) {
            self.discard(Record::Pledge(pledge));
            self.settle(id, now, true);
        }
    }

    /// Whether `notice` outranks everything that appears as soon as it does, and changes nothing
    /// that a closing has fixed.
    pub fn wants(&self, notice: &Notice) -> bool {
        self.feeds.get(&notice.feed()).is_none_or(|feed| feed.wants(notice))
    }

    /// Drops the closings that keep `winner` out.
    pub fn make_way_for(&mut self, winner: &Notice) {
        let Some(feed) = self.feeds.get_mut(&winner.feed()) else { return };
        let loses = |it: &mut Stamped| it.notice.rivals(winner);
        let mut losers = Vec::from_iter(feed.shown.take_if(loses));
        losers.extend(feed.waiting.extract_if(.., loses));
        self.digests.remove(&winner.feed().0[0]);
        losers.into_iter().for_each(|it| self.discard(Record::Notice(it)));
    }

    /// Takes a checked record. If `is_news`, a notice is passed on, and listed when it appears.
    pub fn insert(&mut self, record: Record, now: u64, is_news: bool) {
        // Discarding a second copy would have the disk forget the first.
        if self.holds(&record) {
            return;
        }
        self.bytes += record.encode().len();
        let id = match record {
            Record::Notice(stamped) if !self.wants(&stamped.notice) => {
                return self.discard(Record::Notice(stamped));
            }
            Record::Notice(stamped) => {
                let id = stamped.notice.feed();
                self.due.insert((stamped.notice.edition, id));
                self.digests.remove(&id.0[0]);
                self.unsent.extend(is_news.then(|| stamped.clone()));
                self.feeds.entry(id).or_default().waiting.push(stamped);
                id
            }
            Record::Promise(new) if self.promised(&new.feed) >= Some(new.ballot) => {
                return self.discard(Record::Promise(new));
            }
            Record::Promise(new) => {
                self.due.insert((new.lapses_at, new.feed));
                if let Some(old) = self.feeds.entry(new.feed).or_default().promise.replace(new) {
                    self.discard(Record::Promise(old));
                }
                new.feed
            }
            Record::Pledge(new) => {
                let id = new.notice.feed();
                if let Some(old) = self.feeds.entry(id).or_default().pledge.replace(new) {
                    self.discard(Record::Pledge(old));
                }
                id
            }
        };
        self.settle(id, now, is_news);
    }

    /// When [`Self::advance`] next has work.
    pub fn next_due(&self) -> Option<u64> {
        self.due.first().map(|(time, _)| *time)
    }

    /// Shows the notices whose edition has come, and ends the promises that have lapsed.
    pub fn advance(&mut self, now: u64) {
        while let Some(&(time, id)) = self.due.first()
            && time <= now
        {
            self.due.pop_first();
            self.settle(id, now, true);
        }
    }

    pub fn take_outdated(&mut self) -> Vec<RecordId> {
        std::mem::take(&mut self.outdated)
    }

    pub fn take_unsent(&mut self) -> Vec<Stamped> {
        std::mem::take(&mut self.unsent)
    }

    /// The notices that have appeared here since `since`, and are still their feed's newest.
    pub fn news(&self, since: Since, now: u64) -> News {
        let start = match since {
            Since::Cursor(cursor) => cursor.saturating_sub(self.log_start) as usize,
            Since::SecondsAgo(ago) => {
                self.log.partition_point(|(time, ..)| time + u64::from(ago) < now)
            }
        };
        let (mut at, mut bytes, mut notices) = (start.min(self.log.len()), 0, Vec::new());
        while bytes < NEWS_BYTES
            && let Some((_, id, digest)) = self.log.get(at)
        {
            at += 1;
            let shown = self.feeds.get(id).and_then(|feed| feed.shown.as_ref());
            if let Some(Stamped { notice, .. }) = shown.filter(|it| it.digest() == *digest) {
                bytes += wire::encode(notice).len();
                notices.push(notice.clone());
            }
        }
        News { notices, next: self.log_start + at as u64, more: at < self.log.len() }
    }

    /// The notices of the feeds in one bucket, even before their editions.
    pub fn bucket(&self, bucket: u8) -> impl Iterator<Item = &Stamped> {
        let bound = |rest| FeedId(std::array::from_fn(|at| if at == 0 { bucket } else { rest }));
        self.feeds.range(bound(0)..=bound(u8::MAX)).flat_map(|(_, feed)| feed.notices())
    }

    /// A digest of each bucket.
    pub fn summary(&mut self) -> Vec<ShortDigest> {
        let digest = |bucket| {
            if !self.digests.contains_key(&bucket) {
                let all: Vec<_> = self.bucket(bucket).map(Stamped::digest).collect();
                let hash = blake3::hash(all.as_flattened());
                let short = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
                self.digests.insert(bucket, *short);
            }
            self.digests[&bucket]
        };
        (0..=u8::MAX).map(digest).collect()
    }

    /// Shows what is due of one feed, and drops what that outdates.
    fn settle(&mut self, id: FeedId, now: u64, is_news: bool) {
        let Some(mut feed) = self.feeds.remove(&id) else { return };
        let mut candidates = std::mem::take(&mut feed.waiting);
        candidates.sort_by_key(|it| it.notice.rank());
        let mut has_shown = false;
        for stamped in candidates.into_iter().rev() {
            let edition = stamped.notice.edition;
            let is_overtaken = feed.waiting.first().is_some_and(|it| it.notice.edition <= edition);
            if has_shown || is_overtaken {
                self.discard(Record::Notice(stamped));
            } else if edition > now {
                feed.waiting.insert(0, stamped);
            } else {
                has_shown = true;
                self.show(&stamped, now, is_news);
                if let Some(old) = feed.shown.replace(stamped) {
                    self.discard(Record::Notice(old));
                }
            }
        }
        // The first and the last stay, so that a busy feed is neither held up nor cut short.
        while feed.waiting.len() > WAITING_MAX {
            self.discard(Record::Notice(feed.waiting.remove(1)));
        }
        let newest = feed.waiting.last().or(feed.shown.as_ref()).map(|it| it.notice.ballot);
        let is_over = |it: &mut BallotPromise| it.lapses_at <= now || Some(it.ballot) <= newest;
        if let Some(promise) = feed.promise.take_if(is_over) {
            self.due.remove(&(promise.lapses_at, id));
            self.discard(Record::Promise(promise));
        }
        let is_spent = feed.pledge.as_ref().is_some_and(|it| !feed.wants(&it.notice));
        if let Some(pledge) = feed.pledge.take_if(|_| is_spent) {
            self.discard(Record::Pledge(pledge));
        }
        if newest.is_some() || feed.promise.is_some() || feed.pledge.is_some() {
            self.feeds.insert(id, feed);
        }
    }

    fn show(&mut self, stamped: &Stamped, now: u64, is_news: bool) {
        let id = stamped.notice.feed();
        self.digests.remove(&id.0[0]);
        if is_news {
            // A clock that jumps back must not put the log out of order.
            let now = self.log.back().map_or(now, |(last, ..)| now.max(*last));
            self.log.push_back((now, id, stamped.digest()));
        }
        let is_old = |time: u64| time + NEWS_WINDOW.as_secs() < now;
        while self.log.len() > LOG_MAX || self.log.front().is_some_and(|(time, ..)| is_old(*time)) {
            self.log.pop_front();
            self.log_start += 1;
        }
    }

    fn discard(&mut self, record: Record) {
        self.set_written(&record, true);
        let record = record.encode();
        self.bytes -= record.len();
        self.outdated.push(RecordId::of(&record));
    }
}

impl Feed {
    fn notices(&self) -> impl Iterator<Item = &Stamped> {
        self.shown.iter().chain(&self.waiting)
    }

    fn records(&self) -> impl Iterator<Item = Record> {
        let notices = self.notices().cloned().map(Record::Notice);
        let votes = [self.promise.map(Record::Promise), self.pledge.clone().map(Record::Pledge)];
        notices.chain(votes.into_iter().flatten())
    }

    fn wants(&self, notice: &Notice) -> bool {
        let as_soon = self.waiting.iter().filter(|it| it.notice.edition <= notice.edition);
        self.shown.iter().chain(as_soon).all(|it| it.notice.rank() < notice.rank())
            && !self.notices().any(|it| notice.contradicts(&it.notice))
    }
}

impl BallotPromise {
    /// A promise made at `now`. Its end is rounded, so that a disk does not time a post.
    pub fn new(feed: FeedId, ballot: Ballot, now: u64) -> Self {
        Self { feed, ballot, lapses_at: (now + PROMISE_SECONDS).next_multiple_of(PROMISE_SECONDS) }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::{
        Pass, StripeName,
        feed::{FeedSecret, Pointer},
    };

    use super::*;

    #[test]
    fn only_a_feeds_newest_notice_keeps_its_room() {
        let (mut board, secret) = (Board::default(), FeedSecret::new([1; 32], "News").unwrap());
        let ballot = |round| Ballot { round, draw: [0; 8] };
        let promise = BallotPromise::new(secret.address().id(), ballot(1), 0);
        board.insert(Record::Promise(promise), 0, true);
        assert_eq!(board.feeds(), 1);
        board.advance(2 * PROMISE_SECONDS);
        assert_eq!((board.feeds(), board.bytes(), board.take_outdated().len()), (0, 0, 1));

        let stamp = Pass::from_seed([2; 32]).stamp(&StripeName([3; 32]));
        for round in 1..=3 {
            let notice = secret.notice(ballot(round), 0, None, &Pointer::default());
            let record = Record::Notice(Stamped { notice, stamp });
            board.insert(record.clone(), 2 * PROMISE_SECONDS, true);
            assert_eq!(board.bytes(), record.encode().len());
        }
        assert_eq!(board.take_outdated().len(), 2);
    }
}
