//! The snapshots that versions 0.3 to 0.5 kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use shelf_format::feed::{Address, Link, v1};

use super::{
    Snapshot,
    feed::{Reason, page_name},
    snapshot::{Kept, KeptEntry},
};

/// As versions 0.4 and 0.5 encoded it. Version 0.3 had only the follows.
#[derive(Deserialize)]
pub struct OldSnapshot {
    pub follows: Vec<OldFollow>,
    pub front_page: Option<OldFollow>,
}

/// One feed of an [`OldSnapshot`].
#[derive(Deserialize)]
pub struct OldFollow {
    address: Address,
    name: Option<String>,
    notice: Option<v1::Notice>,
    newest_read: Option<Link>,
    forked: bool,
    entries: Vec<(u64, v1::Entry)>,
    unread: Vec<(Link, Option<u64>)>,
}

impl OldSnapshot {
    /// Version 0.5 kept beside it which feeds were `unchecked`, and when those were followed.
    pub fn upgraded(
        self,
        unchecked: &BTreeSet<Address>,
        times: &BTreeMap<Address, u64>,
    ) -> Snapshot {
        let entry = |(number, entry): (u64, v1::Entry)| KeptEntry {
            number,
            entry: entry.into(),
            closers: BTreeSet::new(),
            flags: 0,
        };
        let unread = |(link, to): (_, Option<u64>)| {
            (link, to.map_or(Reason::Mirrored, Reason::Earlier), None)
        };
        let upgrade = |old: OldFollow| Kept {
            is_checked: !unchecked.contains(&old.address),
            new_after: times.get(&old.address).copied(),
            address: old.address,
            name: old.name,
            heads: old.notice.into_iter().map(Into::into).collect(),
            brief: None,
            read: old.newest_read.iter().map(|link| page_name(link, None)).collect(),
            has_dropped: old.forked,
            entries: old.entries.into_iter().map(entry).collect(),
            unread: old.unread.into_iter().map(unread).collect(),
        };
        let follows = self.follows.into_iter().map(upgrade).collect();
        Snapshot { follows, front_page: self.front_page.map(upgrade) }
    }
}
