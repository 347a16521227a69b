//! The records in a holder's `notices`.
//!
//! A disk does not erase a record that is dropped, so any may come back at a start. An old notice
//! does no harm, and a feed's newest whole index says which are pinned.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{
    Stamp,
    feed::{FeedId, Notice, v1},
};
use shelf_net::wire;
use shelf_node::spread::Digest;
use shelf_store::Records;

use super::{
    Stamped,
    holding::{Held, Holding},
};

/// Versions 0.3 to 0.5 wrote this kind. Their kinds 1 to 4 held votes that were never confirmed, and
/// lists of holders, and are dropped.
const OLD_NOTICE: u8 = 0;
const NOTICE: u8 = 5;
const INDEX: u8 = 6;
/// Of a feed's notices that no index lists, only so many of the highest can still be needed.
const UNLISTED_MAX: usize = 16;

/// A notice on a holder's disk.
pub struct Stored {
    pub notice: Notice,
    pub stamp: Stamp,
    pub is_latest: bool,
    pub is_pin: bool,
}

/// A feed's latest notices and pins. It is written with them, and is whole if they are all there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Index {
    /// It rises with each change. It is at least the highest round, so that it counts nothing.
    revision: u64,
    /// Each with whether it is a pin.
    notices: Vec<(Digest, bool)>,
}

/// What a disk has of one feed, each with its record.
#[derive(Default)]
struct Found {
    old: Vec<(Stamped, Bytes)>,
    notices: Vec<(Stamped, Bytes)>,
    indexes: Vec<(Index, Bytes)>,
}

/// One feed as a holder starts with it.
pub(super) struct Loaded {
    pub holding: Holding,
    /// The one that the next must be above.
    pub index: Index,
    /// The records that must stay until it is saved anew.
    pub needed: Vec<Bytes>,
}

/// The latest notices and pins that a holder would start with.
pub fn stored(disk: &Records) -> Vec<Stored> {
    let held = load(disk, u64::MAX).flat_map(|(_, loaded)| loaded.holding.0);
    let stored = |Held { stamped: Stamped { notice, stamp }, is_latest, is_pin, .. }| Stored {
        notice,
        stamp,
        is_latest,
        is_pin,
    };
    held.map(stored).collect()
}

pub(super) fn load(disk: &Records, now: u64) -> impl Iterator<Item = (FeedId, Loaded)> + use<> {
    let mut feeds = BTreeMap::<FeedId, Found>::new();
    for record in disk.iter().cloned() {
        match (record[0], &record[1..]) {
            (OLD_NOTICE, rest) if let Ok((old, stamp)) = wire::decode::<(v1::Notice, _)>(rest) => {
                let stamped = Stamped { notice: old.into(), stamp };
                feeds.entry(stamped.notice.feed()).or_default().old.push((stamped, record));
            }
            (NOTICE, rest) if let Ok(stamped) = wire::decode::<Stamped>(rest) => {
                feeds.entry(stamped.notice.feed()).or_default().notices.push((stamped, record));
            }
            (INDEX, rest) if let Ok((feed, index)) = wire::decode(rest) => {
                feeds.entry(feed).or_default().indexes.push((index, record));
            }
            _ => {}
        }
    }
    let loaded = feeds.into_iter().map(move |(feed, found)| (feed, found.load(now)));
    loaded.filter(|(_, it)| !it.holding.0.is_empty())
}

impl Found {
    fn load(mut self, now: u64) -> Loaded {
        self.indexes.sort_by_key(|(it, _)| Reverse(it.revision));
        self.notices.sort_by_key(|(it, _)| Reverse(it.notice.rank()));
        let digests = Vec::from_iter(self.notices.iter().map(|(it, _)| it.digest()));
        let is_whole = |it: &Index| it.notices.iter().all(|(digest, _)| digests.contains(digest));
        let whole = self.indexes.iter().find(|(it, _)| is_whole(it));
        // A torn write may have left the newest without all its notices.
        let indexes = Vec::from_iter(self.indexes.first().into_iter().chain(whole));
        let listed = Vec::from_iter(indexes.iter().flat_map(|(it, _)| &it.notices));
        let mut needed = Vec::from_iter(indexes.iter().map(|(_, record)| record.clone()));

        let mut read = BTreeMap::<Digest, (Held, &Bytes)>::new();
        for (at, ((stamped, record), digest)) in self.notices.iter().zip(digests).enumerate() {
            if at < UNLISTED_MAX || listed.iter().any(|it| it.0 == digest) {
                let is_pin = listed.contains(&&(digest, true));
                read.insert(digest, (Held::new(stamped.clone(), is_pin), record));
            }
        }
        // Of rival closings, version 0.5 stood by the later one. It may have signed for any notice.
        self.old.sort_by_key(|(it, _)| Reverse((it.notice.edition, it.notice.rank())));
        let closing = self.old.iter().map(|(it, _)| &it.notice).find(|it| it.closed.is_some());
        let stands = |it: &Notice| whole.is_none() && closing.is_none_or(|last| it.includes(last));
        let mut old = Vec::from_iter(self.old.iter().filter(|(it, _)| stands(&it.notice)));
        old.sort_by_key(|(it, _)| Reverse(it.notice.rank()));
        for (stamped, record) in old.into_iter().take(UNLISTED_MAX) {
            read.insert(stamped.digest(), (Held::new(stamped.clone(), closing.is_none()), record));
        }

        let mut holding = Holding(read.values().map(|(held, _)| held.clone()).collect());
        holding.settle(now);
        read.retain(|digest, _| {
            holding.0.iter().any(|it| it.digest == *digest)
                || listed.iter().any(|it| it.0 == *digest)
        });
        needed.extend(read.into_values().map(|(_, record)| record.clone()));
        needed.dedup();
        let index = indexes.first().map(|(it, _)| it.clone()).unwrap_or_default();
        Loaded { holding, index, needed }
    }
}

impl Index {
    /// Makes a start prefer it to `other`.
    pub fn rise_above(&mut self, other: &Self) {
        self.revision = self.revision.max(other.revision + 1);
    }

    /// Makes it that of `holding`.
    pub fn update(&mut self, holding: &Holding) {
        let live = holding.0.iter().filter(|it| it.is_live());
        let notices = Vec::from_iter(live.map(|it| (it.digest, it.is_pin)));
        if notices != self.notices {
            let round = holding.notices(Held::is_live).map(|it| it.round.min(it.edition)).max();
            *self = Self { revision: round.max(Some(self.revision + 1)).unwrap_or(0), notices };
        }
    }
}

/// The records of one feed.
pub(super) fn encode(holding: &Holding, index: &Index) -> Vec<Bytes> {
    let notices = holding.0.iter().map(|it| wire::encode(&(NOTICE, &it.stamped)));
    let index = holding.0.first().map(|it| wire::encode(&(INDEX, it.notice().feed(), index)));
    notices.chain(index).map(Bytes::from).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shelf_format::{
        Pass, StripeName,
        feed::{FeedSecret, Pointer},
        signing::SigningKey,
    };
    use shelf_store::{FileDisk, StoreKey};

    use super::*;

    fn pins_on_disk_with(records: Vec<Bytes>) -> Vec<Notice> {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::create(&folder.path().join("notices"), 1 << 18).unwrap());
        let key = StoreKey::derive(&SigningKey::from_seed([1; 32]));
        let mut disk = Records::open(disk, &key, [2; 32]).unwrap();
        disk.put(records).unwrap();
        stored(&disk).into_iter().filter(|it| it.is_pin).map(|it| it.notice).collect()
    }

    #[test]
    fn neither_records_that_come_back_nor_a_torn_write_change_what_is_pinned() {
        let secret = FeedSecret::new([1; 32], "News").unwrap();
        let stamp = Pass::from_seed([2; 32]).stamp(&StripeName([3; 32]));
        let old = v1::Notice::new(&secret, (1, 1), None, &Pointer::default());
        let mut saves = vec![vec![Bytes::from(wire::encode(&(OLD_NOTICE, &old, stamp)))]];
        let (mut holding, mut index) = (Holding::default(), Index::default());
        let mut line = vec![Notice::from(old)];
        for at in 0..100 {
            line.push(secret.notice(&line[at..], 1, &Pointer::default(), None));
            holding.take(Stamped { notice: line[at + 1].clone(), stamp }, true, 1);
            index.update(&holding);
            saves.push(encode(&holding, &index));
        }
        assert_eq!(pins_on_disk_with(saves[0].clone()), line[..1]);
        // No notice names those that have come back.
        let some = [0, 1, 50, 99].map(|at| saves[at].clone()).concat();
        assert_eq!(pins_on_disk_with(some.clone()), line[99..100]);
        for (written, pinned) in [(0, 100), (1, 99)] {
            let torn = [&some[..], &saves[100][written..=written]].concat();
            assert_eq!(pins_on_disk_with(torn), [line[pinned].clone()]);
        }
    }
}
