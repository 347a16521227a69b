//! The notices that one server knows. It touches no disk or socket, and reads no clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use shelf_format::{
    PassKey,
    feed::{FeedId, Notice},
};
use shelf_net::{
    notices::{NEWS_WINDOW, News, Since},
    wire,
};
use shelf_store::RecordId;

use super::{
    Stamped,
    holding::{Held, Holding},
    records::{self, Index, Loaded},
};
use crate::spread::{Bucket, Digest};

/// Fifty times what the target's 20,000 posts a day leave in the window.
const LOG_MAX: usize = 16_384;
/// An answer ends once it has passed this size.
const NEWS_BYTES: usize = 8 * 1024;

/// Every feed's [`Holding`], and how much of that is on the disk.
#[derive(Default)]
pub(super) struct Board {
    feeds: BTreeMap<FeedId, Feed>,
    /// When a notice appears.
    due: BTreeSet<(u64, FeedId)>,
    /// When each recent notice appeared here, oldest first.
    log: VecDeque<(u64, FeedId, Digest)>,
    /// The cursor of the first item in `log`.
    log_start: u64,
    /// The digests of the buckets that have not changed since they were last asked for.
    digests: BTreeMap<Bucket, Digest>,
    /// The size of all notices, and of those that each pass has stamped.
    pub bytes: usize,
    stamped_bytes: BTreeMap<PassKey, usize>,
    pub saved_bytes: usize,
    /// The feeds of which the disk has an earlier state, or none.
    pub unsaved: BTreeSet<FeedId>,
}

#[derive(Default)]
struct Feed {
    holding: Holding,
    index: Index,
    /// The records that the disk must keep, and their size.
    saved: (Vec<RecordId>, usize),
}

/// A feed's records, and those that they replace.
pub(super) struct Save {
    pub feed: FeedId,
    pub records: Vec<Bytes>,
    pub old: Vec<RecordId>,
}

/// Feeds fall into buckets by the first byte of their id.
pub(super) fn bucket_of(feed: FeedId) -> Bucket {
    feed.0[0].into()
}

impl Board {
    pub fn load(&mut self, id: FeedId, Loaded { holding, index, needed }: Loaded, now: u64) {
        self.feeds.entry(id).or_default().index = index;
        self.change(id, now, false, |it| *it = holding);
        self.note_saved(id, &needed);
    }

    pub fn feeds(&self) -> usize {
        self.feeds.len()
    }

    pub fn stamped_by(&self, pass: &PassKey) -> usize {
        self.stamped_bytes.get(pass).copied().unwrap_or(0)
    }

    /// It is empty for an unknown feed.
    pub fn holding(&self, feed: &FeedId) -> &Holding {
        const EMPTY: &Holding = &Holding(Vec::new());
        self.feeds.get(feed).map_or(EMPTY, |it| &it.holding)
    }

    pub fn bucket(&self, bucket: Bucket) -> impl Iterator<Item = &Holding> {
        let bound =
            |rest| FeedId(std::array::from_fn(|at| [rest, bucket as u8][usize::from(at == 0)]));
        self.feeds.range(bound(0)..=bound(u8::MAX)).map(|(_, feed)| &feed.holding)
    }

    pub fn digest(&mut self, bucket: Bucket) -> Digest {
        if !self.digests.contains_key(&bucket) {
            let spread = self.bucket(bucket).flat_map(|it| &it.0).filter(|it| it.is_spread);
            let hash = blake3::hash(Vec::from_iter(spread.map(|it| it.digest)).as_flattened());
            self.digests.insert(bucket, *hash.as_bytes().first_chunk().expect("a hash is longer"));
        }
        self.digests[&bucket]
    }

    /// Whether it would keep `stamped`, which it lacks.
    pub fn wants(&self, stamped: &Stamped, is_pin: bool, now: u64) -> bool {
        self.holding(&stamped.notice.feed()).clone().take(stamped.clone(), is_pin, now).is_some()
    }

    /// Changes one feed. Notices that appear by that are listed if they are news, or recent.
    pub fn change<T>(
        &mut self,
        id: FeedId,
        now: u64,
        is_news: bool,
        change: impl FnOnce(&mut Holding) -> T,
    ) -> T {
        let feed = self.feeds.entry(id).or_default();
        let before = feed.holding.clone();
        let outcome = change(&mut feed.holding);
        feed.index.update(&feed.holding);
        self.bytes = self.bytes + feed.holding.bytes() - before.bytes();
        for held in &before.0 {
            *self.stamped_bytes.entry(held.stamped.stamp.pass).or_default() -= held.bytes;
        }
        for held in &feed.holding.0 {
            *self.stamped_bytes.entry(held.stamped.stamp.pass).or_default() += held.bytes;
            let was_shown = before.0.iter().any(|it| it.is_shown && it.digest == held.digest);
            let is_recent = held.notice().edition.saturating_add(NEWS_WINDOW.as_secs()) >= now;
            if held.is_shown && !was_shown && (is_news || is_recent) {
                // A clock that jumps back must not put the log out of order.
                let now = self.log.back().map_or(now, |(last, ..)| now.max(*last));
                self.log.push_back((now, id, held.digest));
            }
        }
        let gone = before.0.iter().map(|it| it.stamped.stamp.pass);
        for pass in Vec::from_iter(gone.filter(|it| self.stamped_bytes[it] == 0)) {
            self.stamped_bytes.remove(&pass);
        }
        let is_old = |time: u64| time + NEWS_WINDOW.as_secs() < now;
        while self.log.len() > LOG_MAX || self.log.front().is_some_and(|(time, ..)| is_old(*time)) {
            self.log.pop_front();
            self.log_start += 1;
        }
        self.due.extend(feed.holding.next_edition(now).map(|edition| (edition, id)));
        self.digests.remove(&bucket_of(id));
        if feed.holding.0.is_empty() {
            self.feeds.remove(&id);
        } else {
            self.unsaved.insert(id);
        }
        outcome
    }

    /// When [`Self::advance`] next has work.
    pub fn next_due(&self) -> Option<u64> {
        self.due.first().map(|(time, _)| *time)
    }

    /// Shows the notices whose edition has come, and returns their feeds.
    pub fn advance(&mut self, now: u64) -> BTreeSet<FeedId> {
        let mut changed = BTreeSet::new();
        while let Some(&(time, id)) = self.due.first()
            && time <= now
        {
            self.due.pop_first();
            self.change(id, now, true, |it| it.settle(now));
            changed.insert(id);
        }
        changed
    }

    /// The notices that have appeared here since `since`, and are still shown.
    pub fn news(&self, since: Since, now: u64) -> News {
        let start = match since {
            Since::Cursor(cursor) => cursor.saturating_sub(self.log_start) as usize,
            Since::SecondsAgo(ago) => {
                self.log.partition_point(|(time, ..)| time + u64::from(ago) < now)
            }
        };
        let (mut at, mut bytes, mut notices) = (start.min(self.log.len()), 0, Vec::<Notice>::new());
        while bytes < NEWS_BYTES
            && let Some((_, id, digest)) = self.log.get(at)
        {
            at += 1;
            for notice in self.holding(id).notices(|it: &Held| it.is_shown && it.digest == *digest)
            {
                bytes += wire::encode(notice).len();
                notices.push(notice.clone());
            }
        }
        News { notices, next: self.log_start + at as u64, more: at < self.log.len() }
    }

    /// What to write for those of `feeds` that are unsaved, and whether that is all of them.
    /// Feeds that the disk has may fill it to `known_max` bytes, and others to `new_max`.
    pub fn plan(
        &self,
        feeds: &BTreeSet<FeedId>,
        known_max: usize,
        new_max: usize,
    ) -> (Vec<Save>, bool) {
        let (mut saves, mut bytes, mut is_all) = (Vec::new(), self.saved_bytes, true);
        for id in feeds.intersection(&self.unsaved) {
            let Feed { holding, index, saved: (old, old_bytes) } = &self.feeds[id];
            let after = bytes - old_bytes + holding.bytes();
            if after > bytes.max(if old.is_empty() { new_max } else { known_max }) {
                is_all = false;
                continue;
            }
            bytes = after;
            saves.push(Save {
                feed: *id,
                records: records::encode(holding, index),
                old: old.clone(),
            });
        }
        (saves, is_all)
    }

    /// Notes that `records` are what the disk keeps of a feed.
    pub fn note_saved(&mut self, id: FeedId, records: &[Bytes]) {
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        let bytes = records.iter().map(Bytes::len).sum();
        self.saved_bytes = self.saved_bytes + bytes - feed.saved.1;
        feed.saved = (records.iter().map(|it| RecordId::of(it)).collect(), bytes);
        let current = records::encode(&feed.holding, &feed.index);
        if BTreeSet::from_iter(records) == BTreeSet::from_iter(&current) {
            self.unsaved.remove(&id);
        }
    }
}
