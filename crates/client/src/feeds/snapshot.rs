//! The follows, their entries and their stories, for a reader who asks to keep them (R21).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use shelf_format::{
    FileKey,
    feed::{Address, Entry, Link, Notice},
};
use shelf_net::wire;

use super::{
    FollowError, Story,
    copies::Copies,
    feed::{Feed, Reason},
    library::Library,
};
use crate::transfer::Prefetched;

/// Stories are kept in pages of this size.
pub const KEPT_PAGE_BYTES: usize = 4096;
/// How much of a story one page holds.
pub const KEPT_PART_BYTES: usize = 4043;

/// What a client knows of its feeds. It does not say which stories have arrived or were opened.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    follows: Vec<Kept>,
    /// Set if the front page is followed only because the roster names it.
    front_page: Option<Kept>,
    /// The feeds of which it was not yet known whether they have entries. The encoding, which
    /// version 0.4 must read too, leaves it out.
    #[serde(skip)]
    pub unchecked: BTreeSet<Address>,
    /// When those were followed, if that is known. The encoding leaves it out too.
    #[serde(skip)]
    pub followed_at: BTreeMap<Address, u64>,
}

/// Names one feed's copy of a story.
pub type StoryName = [u8; 16];

/// A story that is whole in memory.
pub struct Arrived {
    pub name: StoryName,
    held: Arc<Prefetched>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Kept {
    address: Address,
    name: Option<String>,
    notice: Option<Notice>,
    newest_read: Option<Link>,
    forked: bool,
    entries: Vec<(u64, Entry)>,
    /// Older pages that were still to be read, each with the entry that it leads to.
    unread: Vec<(Link, Option<u64>)>,
}

impl Snapshot {
    /// Reads a snapshot that version 0.3 encoded.
    pub fn decode_first_version(bytes: &[u8]) -> Option<Self> {
        Some(Self { follows: wire::decode(bytes).ok()?, ..Self::default() })
    }

    /// Adds a follow, of which at most the `time` is known, in seconds since 1970.
    pub fn follow(&mut self, address: Address, time: Option<u64>) {
        if self.follows.iter().all(|kept| kept.address != address) {
            if self.front_page.as_ref().is_none_or(|kept| kept.address != address) {
                self.unchecked.insert(address.clone());
                self.followed_at.extend(time.map(|time| (address.clone(), time)));
            }
            self.follows.push(Kept {
                address,
                name: None,
                notice: None,
                newest_read: None,
                forked: false,
                entries: Vec::new(),
                unread: Vec::new(),
            });
        }
    }

    /// The number and the first copy of each entry.
    pub fn entries(&self) -> impl Iterator<Item = (u64, StoryName)> {
        self.follows.iter().chain(&self.front_page).flat_map(|kept| {
            let entries = kept.entries.iter();
            entries
                .filter_map(|(number, it)| Some((*number, name(&kept.address, it.keys.first()?))))
        })
    }

    /// Removes a follow, if it has it.
    pub fn unfollow(&mut self, address: &Address) {
        self.follows.retain(|kept| kept.address != *address);
        self.front_page.take_if(|kept| kept.address == *address);
        self.followed_at.remove(address);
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
        let keep = |feed: &Feed| Kept {
            address: feed.address.clone(),
            name: feed.name.clone(),
            notice: feed.notice.clone(),
            newest_read: feed.newest_read.clone(),
            forked: feed.forked,
            entries: feed.items.iter().map(|(place, item)| (place.0, item.entry.clone())).collect(),
            unread: Vec::from_iter(feed.unread.iter().filter_map(|it| match it.reason {
                Reason::Newest => None,
                Reason::Earlier(number) => Some((it.link.clone(), Some(number))),
                Reason::Mirrored => Some((it.link.clone(), None)),
            })),
        };
        let is_borrowed =
            |kept: &Kept| self.is_front_page_borrowed && self.is_front_page(&kept.address);
        let (mut borrowed, follows): (Vec<_>, _) =
            self.feeds.values().map(keep).partition(is_borrowed);
        let unchecked = self.feeds.values().filter(|feed| feed.known_through.is_none());
        let times = unchecked.clone().filter_map(|it| Some((it.address.clone(), it.followed_at?)));
        let followed_at = times.collect();
        let unchecked = unchecked.map(|feed| feed.address.clone()).collect();
        Snapshot { follows, front_page: borrowed.pop(), unchecked, followed_at }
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
        self.follow(&addresses, usize::MAX)?;
        for kept in snapshot.follows.into_iter().chain(snapshot.front_page) {
            let Some(feed) = self.feeds.get_mut(&kept.address) else { continue };
            let was_checked = !snapshot.unchecked.contains(&kept.address);
            feed.followed_at =
                snapshot.followed_at.get(&kept.address).copied().or(feed.followed_at);
            feed.restore(kept, was_checked);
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
        self.weigh_checklists(|feed| addresses.iter().any(|address| address.id() == feed));
        Ok(())
    }
}

impl Feed {
    fn restore(&mut self, kept: Kept, was_checked: bool) {
        self.name = self.name.take().or(kept.name);
        self.newest_read = self.newest_read.take().or(kept.newest_read);
        self.forked |= kept.forked;
        let last = kept.entries.last().map(|(number, _)| *number);
        self.known_through = last.or(was_checked.then_some(0)).or(self.known_through);
        kept.notice.iter().for_each(|notice| _ = self.hear(notice, None));
        kept.entries.into_iter().for_each(|(number, entry)| self.add_entry(number, entry, None));
        for (link, number) in kept.unread {
            self.want(Some(link), number.map_or(Reason::Mirrored, Reason::Earlier));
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
