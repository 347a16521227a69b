//! The follows, their entries and their stories, for a reader who asks to keep them (R21).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use shelf_format::{
    FileKey,
    feed::{Address, Brief, Entry, Link, Notice},
};

use super::{
    FollowError, Story,
    copies::Copies,
    feed::{Closer, Feed, PageName, Reason},
    library::Library,
    listening::Cause,
};
use crate::transfer::Prefetched;

/// Stories are kept in pages of this size.
pub const KEPT_PAGE_BYTES: usize = 4096;
/// How much of a story one page holds.
pub const KEPT_PART_BYTES: usize = 4043;

/// An entry was new, and no list had shown it.
pub(super) const MISSED: u8 = 1;
/// An entry was known only from a notice that may have left copies out.
const HEADLINE: u8 = 2;

/// What a client knows of its feeds. It does not say which stories have arrived or were opened.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub(super) follows: Vec<Kept>,
    /// Set if the front page is followed only because the roster names it.
    pub(super) front_page: Option<Kept>,
}

/// Names one feed's copy of a story.
pub type StoryName = [u8; 16];

/// A story that is whole in memory.
pub struct Arrived {
    pub name: StoryName,
    held: Arc<Prefetched>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Kept {
    pub address: Address,
    pub name: Option<String>,
    /// Its latest notices.
    pub heads: Vec<Notice>,
    /// With whether its notice was still needed.
    pub brief: Option<(Brief, bool)>,
    pub read: BTreeSet<PageName>,
    pub has_dropped: bool,
    pub entries: Vec<KeptEntry>,
    /// Older pages that were still to be read.
    pub unread: Vec<(Link, Reason, Option<Closer>)>,
    /// Whether it was known if the feed has entries. Up to version 0.6, it then had no `new_after`.
    pub is_checked: bool,
    pub new_after: Option<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct KeptEntry {
    pub number: u64,
    pub entry: Entry,
    pub closers: BTreeSet<Closer>,
    /// [`MISSED`] and [`HEADLINE`].
    pub flags: u8,
}

impl Snapshot {
    /// Adds a follow, of which at most the `time` is known, in seconds since 1970.
    pub fn follow(&mut self, address: Address, time: Option<u64>) {
        if self.follows.iter().all(|kept| kept.address != address) {
            let known = self.front_page.take_if(|kept| kept.address == address);
            self.follows.push(known.unwrap_or(Kept {
                address,
                name: None,
                heads: Vec::new(),
                brief: None,
                read: BTreeSet::new(),
                has_dropped: false,
                entries: Vec::new(),
                unread: Vec::new(),
                is_checked: false,
                new_after: time,
            }));
        }
    }

    /// The number and the first copy of each entry.
    pub fn entries(&self) -> impl Iterator<Item = (u64, StoryName)> {
        self.follows.iter().chain(&self.front_page).flat_map(|kept| {
            kept.entries.iter().map(|it| (it.number, name(&kept.address, &it.entry.keys[0])))
        })
    }

    /// Removes a follow, if it has it.
    pub fn unfollow(&mut self, address: &Address) {
        self.follows.retain(|kept| kept.address != *address);
        self.front_page.take_if(|kept| kept.address == *address);
    }
}

impl Story {
    /// The name under which one of its copies is kept.
    pub fn name_of(&self, copy: &FileKey) -> StoryName {
        name(&self.address, copy)
    }
}

impl Arrived {
    /// The story as the network stores it. Anyone who has its key can read it.
    pub fn encode(&self) -> Vec<u8> {
        self.held.encode()
    }

    /// The length of [`Self::encode`], or a little more.
    pub fn bytes_max(&self) -> usize {
        self.held.encoded_bytes_max()
    }
}

impl Library {
    pub(super) fn snapshot(&self) -> Snapshot {
        let is_borrowed =
            |kept: &Kept| self.is_front_page_borrowed && self.is_front_page(&kept.address);
        let (mut borrowed, follows): (Vec<_>, _) =
            self.feeds.values().map(Feed::kept).partition(is_borrowed);
        Snapshot { follows, front_page: borrowed.pop() }
    }

    pub(super) fn arrived(&self) -> Vec<Arrived> {
        let feeds: Vec<_> = self.feeds.values().collect();
        let arrived = self.ready().into_iter().filter_map(|(_, index, place)| {
            let (address, item) = (&feeds[index].address, &feeds[index].items[&place]);
            Some(Arrived { held: item.copies.arrived()?.clone(), name: name(address, item.key()) })
        });
        arrived.collect()
    }

    pub(super) fn restore(
        &mut self,
        snapshot: Snapshot,
        mut stories: BTreeMap<StoryName, Vec<u8>>,
    ) -> Result<(), FollowError> {
        self.is_kept = true;
        // The roster may name another front page by now.
        let former = snapshot
            .front_page
            .iter()
            .filter(|kept| !self.is_front_page(&kept.address) && !kept.entries.is_empty());
        let addresses =
            Vec::from_iter(snapshot.follows.iter().chain(former).map(|it| it.address.clone()));
        // Follows that were made before the passphrase must not lock the kept ones out.
        self.follow(&addresses, usize::MAX, Cause::Kept)?;
        for kept in snapshot.follows.into_iter().chain(snapshot.front_page) {
            if let Some(feed) = self.feeds.get_mut(&kept.address) {
                feed.restore(kept);
            }
        }
        let feeds = Vec::from_iter(self.feeds.values());
        let early = self.ready().into_iter().map(|(_, index, place)| (index, place));
        let early = BTreeSet::from_iter(early.filter(|&(index, place)| {
            !stories.contains_key(&name(&feeds[index].address, feeds[index].items[&place].key()))
        }));
        for feed in self.feeds.values_mut() {
            // Several entries may list one story.
            let mut loaded = BTreeMap::new();
            for item in feed.items.values_mut().filter(|item| !item.is_ready()) {
                for (copy, key) in item.entry.keys.iter().enumerate() {
                    let name = name(&feed.address, key);
                    if let Some(encoded) = stories.remove(&name) {
                        let held = self.client.prefetched(key, &feed.address);
                        loaded.extend(held.load(&encoded).then_some((name, held)));
                    }
                    if let Some(held) = loaded.get(&name) {
                        item.copies = Copies::whole(&item.entry.keys, copy, held.clone());
                    }
                }
            }
        }
        self.spare_restored(&early);
        self.allot_memory();
        self.listen();
        Ok(())
    }
}

impl Feed {
    fn kept(&self) -> Kept {
        let entries = Vec::from_iter(self.items.iter().map(|(&(number, _), item)| KeptEntry {
            number,
            entry: item.entry.clone(),
            closers: item.closers.clone(),
            flags: MISSED * u8::from(self.is_new(item) && !item.is_listed)
                + HEADLINE * u8::from(item.is_headline),
        }));
        let unread = self.unread.iter().filter(|it| it.reason != Reason::Newest);
        Kept {
            address: self.address.clone(),
            name: self.name.clone(),
            heads: self.latest.clone(),
            brief: self.brief.clone().map(|it| (it, self.lookups.needs_notice)),
            read: self.read.clone(),
            has_dropped: self.has_dropped,
            entries,
            unread: unread.map(|it| (it.link.clone(), it.reason, it.closer)).collect(),
            is_checked: self.state.is_some(),
            new_after: self.new_after,
        }
    }

    fn restore(&mut self, mut kept: Kept) {
        self.name = self.name.take().or(kept.name);
        self.read.append(&mut kept.read);
        self.has_dropped |= kept.has_dropped;
        let oldest = kept.entries.first().map(|it| it.entry.edition);
        self.count_as_new_after(kept.new_after.or(oldest).or(kept.is_checked.then_some(0)));
        for KeptEntry { number, entry, closers, flags } in kept.entries {
            if let Some(item) = self.add_entry(number, entry, flags & HEADLINE != 0, None) {
                item.closers.extend(closers);
                item.was_missed = Some(flags & MISSED != 0);
            }
        }
        kept.heads.iter().for_each(|notice| _ = self.hear(notice, None));
        if let Some((brief, needs_notice)) = kept.brief {
            self.restore_brief(brief, needs_notice);
        }
        for (link, reason, closer) in kept.unread {
            self.want([link], reason, closer);
        }
    }
}

/// The room that a story takes on the disk, if [`Arrived::encode`] gives this many bytes.
pub(super) fn kept_bytes(encoded: u64) -> u64 {
    encoded.div_ceil(KEPT_PART_BYTES as u64) * KEPT_PAGE_BYTES as u64
}

fn name(address: &Address, key: &FileKey) -> StoryName {
    let hash = blake3::keyed_hash(&address.to_bytes(), key.expose_text().as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
