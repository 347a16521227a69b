//! The notices that one server knows. It touches no disk or socket, and reads no clock.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shelf_format::{PassKey, feed::FeedId};
use shelf_net::broadcast::State;
use shelf_node::spread::{self, Bucket, Digest, Replicas};
use shelf_store::RecordId;

use super::{
    NEW_FEEDS_PERCENT, Stamped,
    holding::{Held, Holding},
    intake::BOARD_BYTES_MAX,
    records::{self, Index, Loaded},
};

/// The notices that other holders get, or those that guards get.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum View {
    Spread,
    Shown,
}

/// Every feed's [`Holding`], and how much of that is on the disk.
#[derive(Default)]
pub(super) struct Board {
    feeds: BTreeMap<FeedId, Feed>,
    /// When a notice appears.
    due: BTreeSet<(u64, FeedId)>,
    /// The digests of the buckets that have not changed since they were last asked for.
    digests: BTreeMap<(Bucket, View), Digest>,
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
        self.change(id, now, |it| *it = holding);
        self.note_saved(id, &needed);
    }

    /// Adds to a feed what the disk gave late. Its records stay until the feed is saved anew.
    pub fn recall(&mut self, id: FeedId, Loaded { holding, index, needed }: Loaded, now: u64) {
        let feed = self.feeds.entry(id).or_default();
        feed.index.rise_above(&index);
        feed.saved.0.extend(needed.iter().map(|it| RecordId::of(it)));
        self.change(id, now, |it| {
            holding.0.into_iter().for_each(|held| _ = it.take(held.stamped, held.is_pin, now));
        });
    }

    /// Every record that the disk must keep.
    pub fn saved_records(&self) -> impl Iterator<Item = &RecordId> {
        self.feeds.values().flat_map(|it| &it.saved.0)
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

    pub fn digest(&mut self, bucket: Bucket, view: View) -> Digest {
        if let Some(digest) = self.digests.get(&(bucket, view)) {
            return *digest;
        }
        let is_seen = |it: &&Held| if view == View::Shown { it.is_shown } else { it.is_spread };
        let seen = self.bucket(bucket).flat_map(|it| &it.0).filter(is_seen);
        let digest = spread::digest(&Vec::from_iter(seen.map(|it| it.digest)));
        *self.digests.entry((bucket, view)).or_insert(digest)
    }

    pub fn shown_digests(&mut self) -> Vec<Digest> {
        Replicas::All.buckets().map(|bucket| self.digest(bucket, View::Shown)).collect()
    }

    /// What followers get of each feed, and whether that is a closing.
    pub fn states(&self) -> Vec<(FeedId, State, bool)> {
        let state = |(id, feed): (&FeedId, &Feed)| {
            let shown = || feed.holding.0.iter().filter(|it| it.is_shown);
            let is_closed = shown().any(|it| it.notice().closed.is_some());
            Some((*id, State::of(shown().map(|it| it.state_hash))?, is_closed))
        };
        self.feeds.iter().filter_map(state).collect()
    }

    /// Whether memory allows another notice of `feed`.
    pub fn has_room_for(&self, feed: &FeedId) -> bool {
        let percent = if self.feeds.contains_key(feed) { 100 } else { NEW_FEEDS_PERCENT };
        self.bytes <= BOARD_BYTES_MAX / 100 * percent
    }

    /// Whether it would keep `stamped`, which it lacks.
    pub fn wants(&self, stamped: &Stamped, is_pin: bool, now: u64) -> bool {
        self.holding(&stamped.notice.feed()).clone().take(stamped.clone(), is_pin, now).is_some()
    }

    /// Changes one feed.
    pub fn change<T>(&mut self, id: FeedId, now: u64, change: impl FnOnce(&mut Holding) -> T) -> T {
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
        }
        let gone = before.0.iter().map(|it| it.stamped.stamp.pass);
        for pass in Vec::from_iter(gone.filter(|it| self.stamped_bytes[it] == 0)) {
            self.stamped_bytes.remove(&pass);
        }
        self.due.extend(feed.holding.next_release_time(now).map(|release_time| (release_time, id)));
        for view in [View::Spread, View::Shown] {
            self.digests.remove(&(bucket_of(id), view));
        }
        if feed.holding.0.is_empty() {
            self.feeds.remove(&id);
            self.unsaved.remove(&id);
        } else {
            self.unsaved.insert(id);
        }
        outcome
    }

    /// When [`Self::advance`] next has work.
    pub fn next_due(&self) -> Option<u64> {
        self.due.first().map(|(time, _)| *time)
    }

    /// Shows the notices whose release time has come, and returns their feeds.
    pub fn advance(&mut self, now: u64) -> BTreeSet<FeedId> {
        let mut changed = BTreeSet::new();
        while let Some(&(time, id)) = self.due.first()
            && time <= now
        {
            self.due.pop_first();
            self.change(id, now, |it| it.settle(now));
            changed.insert(id);
        }
        changed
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
