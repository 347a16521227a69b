//! What is known of one followed feed, and which of its pages are still to be read.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::{
    FileKey,
    feed::{Address, Entry, Link, Notice, Page},
};
use tokio::time::Instant;

use super::{
    ENTRIES_MAX, Story,
    copies::Copies,
    download::Download,
    lookups::Lookups,
    tasks::{FRESH_FOR, Rank},
};

/// Different entries that are kept under one number.
const VERSIONS_MAX: u8 = 4;
/// Pages that wait to be read. Only a feed whose pages cannot be found has more than a few.
const UNREAD_MAX: usize = 64;

/// An entry's number, and which of the versions seen under it this is.
pub(super) type Place = (u64, u8);

pub(super) struct Feed {
    pub(super) address: Address,
    pub(super) name: Option<String>,
    /// The genuine notice of the highest rank so far.
    pub(super) notice: Option<Notice>,
    /// The newest page that has been read.
    pub(super) newest_read: Option<Link>,
    /// When a notice came whose page is still unread, unless the feed was only catching up.
    pub(super) heard_at: Option<Instant>,
    pub(super) forked: bool,
    pub(super) items: BTreeMap<Place, Item>,
    pub(super) unread: Vec<Unread>,
    /// The numbers of the mirrored pages that have been read.
    mirrored_read: BTreeSet<u64>,
    pub(super) lookups: Lookups,
    /// The stories to fetch ahead, most urgent first.
    pub(super) queue: Vec<(Rank, Place)>,
    /// Entries after this one are new: the last of the kept ones, or else of the first page read.
    pub(super) known_through: Option<u64>,
    /// Later editions are new too. It is when the reader followed it, unless its entries were kept.
    pub(super) followed_at: Option<u64>,
}

pub(super) struct Item {
    pub(super) entry: Entry,
    /// When its notice came, unless the feed was only catching up.
    pub(super) heard_at: Option<Instant>,
    /// Whether it is among the stories that are fetched ahead.
    pub(super) is_wanted: bool,
    pub(super) copies: Copies,
}

/// A page to read.
pub(super) struct Unread {
    pub(super) link: Link,
    pub(super) reason: Reason,
    pub(super) copies: Copies,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    Newest,
    /// It leads to the entry of this number.
    Earlier(u64),
    /// It has several copies, so it may be found where the ordinary links break off.
    Mirrored,
}

impl Feed {
    pub(super) fn new(address: Address, lookups: Lookups) -> Self {
        Self {
            address,
            name: None,
            notice: None,
            newest_read: None,
            heard_at: None,
            forked: false,
            items: BTreeMap::new(),
            unread: Vec::new(),
            mirrored_read: BTreeSet::new(),
            lookups,
            queue: Vec::new(),
            known_through: None,
            followed_at: None,
        }
    }

    /// Takes a notice from anyone. Says whether it was genuine and new. `heard_at` is set if it
    /// has just been announced, and not if the feed is only catching up.
    pub(super) fn hear(&mut self, notice: &Notice, heard_at: Option<Instant>) -> bool {
        // Only a thief and a lying courier together can show a closing with other content.
        // Version 0.3 encrypted the same content afresh.
        if let Some(known) = self.notice.as_ref().filter(|known| known.rivals(notice))
            && let Ok(pointer) = notice.open(&self.address)
        {
            self.forked |= known.open(&self.address).is_ok_and(|it| it != pointer);
        }
        if self.notice.as_ref().is_some_and(|known| known.rank() >= notice.rank()) {
            return false;
        }
        let Ok(pointer) = notice.open(&self.address) else { return false };
        self.notice = Some(notice.clone());
        self.forked |= notice.closed.is_none() && pointer.last() < self.last();
        // An outdated newest page may still be the only way to its entries.
        for unread in self.unread.iter_mut().filter(|unread| unread.reason == Reason::Newest) {
            unread.reason = Reason::Earlier(unread.link.number);
        }
        let is_read =
            |link: &Link| self.newest_read.as_ref().is_some_and(|it| it.keys == link.keys);
        let newest = pointer.newest.filter(|link| !is_read(link));
        if newest.is_some() {
            self.heard_at = self.heard_at.or(heard_at);
        }
        self.want(newest, Reason::Newest);
        self.want(pointer.mirrored, Reason::Mirrored);
        true
    }

    /// Takes the page that `link` names.
    pub(super) fn add_page(&mut self, link: &Link, page: Page) {
        let is_newest = |it: &Unread| it.link == *link && it.reason == Reason::Newest;
        let mut heard_at = None;
        if self.unread.iter().any(is_newest) {
            heard_at = self.heard_at.take();
            self.newest_read = Some(link.clone());
            self.name = None;
            self.known_through.get_or_insert(link.number);
        }
        self.unread.retain(|unread| unread.link != *link);
        if link.keys.len() > 1 {
            self.mirrored_read.insert(link.number);
        }
        for (number, entry) in page.numbered() {
            // The page also repeats older entries, which are no news even to a newcomer.
            let is_recent = link.edition.saturating_sub(entry.edition) <= FRESH_FOR.as_secs();
            self.add_entry(number, entry.clone(), heard_at.filter(|_| is_recent));
        }
        self.name.get_or_insert(page.name);
        self.want(page.earlier, Reason::Earlier(page.first - 1));
        self.want(page.mirrored, Reason::Mirrored);
    }

    /// Keeps every version of an entry, so that a fork hides nothing (R18).
    pub(super) fn add_entry(&mut self, number: u64, entry: Entry, heard_at: Option<Instant>) {
        if self.versions(number).any(|item| item.entry.is_same(&entry)) {
            return;
        }
        let version = self.versions(number).count() as u8;
        self.forked |= version > 0;
        if version < VERSIONS_MAX {
            let item = Item { copies: Copies::new(&entry.keys), entry, heard_at, is_wanted: false };
            self.items.insert((number, version), item);
        }
        if self.items.len() > ENTRIES_MAX
            && let Some(((oldest, _), _)) = self.items.pop_first()
        {
            self.mirrored_read.remove(&oldest);
        }
    }

    /// Queues a page, and drops those that can add nothing.
    pub(super) fn want(&mut self, link: Option<Link>, reason: Reason) {
        let mut unread = std::mem::take(&mut self.unread);
        let is_queued =
            |link: &Link| unread.iter().any(|it| it.link == *link && it.reason == reason);
        let new = link.filter(|link| !is_queued(link));
        unread.extend(new.map(|link| Unread { copies: Copies::new(&link.keys), link, reason }));
        unread.retain(|unread| self.needs(unread));
        // The newest page first, then the mirrored ones, since nothing else leads to those.
        unread.sort_by_key(|it| {
            (it.reason != Reason::Newest, it.reason != Reason::Mirrored, u64::MAX - it.link.number)
        });
        unread.truncate(UNREAD_MAX);
        self.unread = unread;
    }

    /// The number of the newest entry that is known.
    pub(super) fn last(&self) -> u64 {
        self.items.last_key_value().map_or(0, |((number, _), _)| *number)
    }

    /// The number of the last entry that the owner stands by, if the feed is closed.
    pub(super) fn closed(&self) -> Option<u64> {
        self.notice.as_ref()?.closed
    }

    pub(super) fn is_checking(&self) -> bool {
        self.lookups.is_behind() || self.unread.iter().any(|it| it.reason == Reason::Newest)
    }

    /// Each item with its time, newest first. No entry counts as newer than one after it.
    pub(super) fn timeline(&self) -> impl Iterator<Item = (u64, Place, &Item)> {
        let mut time = self.notice.as_ref().map_or(u64::MAX, |notice| notice.edition);
        self.items.iter().rev().map(move |(place, item)| {
            time = time.min(item.entry.edition);
            (time, *place, item)
        })
    }

    /// The stories, newest first. With `key`, only those that list it.
    pub(super) fn stories(&self, key: Option<&FileKey>) -> Vec<Story> {
        let is_disowned = |number: u64| self.closed().is_some_and(|trusted| number > trusted);
        let standing = self.items.iter().filter(|((number, _), _)| !is_disowned(*number));
        let corrections =
            super::replacements(standing.map(|((number, _), item)| (*number, item.entry.replaces)));
        let listed = self
            .timeline()
            .filter(|(.., item)| key.is_none_or(|key| item.entry.keys.contains(key)));
        let story = |(edition, (number, _), item): (u64, Place, &Item)| Story {
            feed: self.name.clone().unwrap_or_default(),
            address: self.address.clone(),
            number,
            title: item.entry.title.clone(),
            key: item.key().clone(),
            keys: item.entry.keys.to_vec(),
            size: item.entry.size,
            edition,
            ready: item.is_ready(),
            arrived: match item.copies.download() {
                _ if item.is_ready() => item.entry.size,
                download => download.map_or(0, Download::verified_bytes),
            },
            is_coming: item.is_wanted && !item.is_ready() && !item.copies.is_failing(),
            is_failing: item.copies.is_failing(),
            is_new: self.known_through.is_some_and(|known| number > known)
                || self.followed_at.is_some_and(|time| edition > time),
            replaces: item.entry.replaces,
            replaced_by: corrections.get(&number).copied(),
            disowned: is_disowned(number),
            forked: self.versions(number).nth(1).is_some(),
        };
        listed.map(story).collect()
    }

    fn versions(&self, number: u64) -> impl Iterator<Item = &Item> {
        self.items.range((number, 0)..=(number, u8::MAX)).map(|(_, item)| item)
    }

    fn needs(&self, unread: &Unread) -> bool {
        let oldest = self.items.first_key_value().filter(|_| self.items.len() >= ENTRIES_MAX);
        let oldest = oldest.map_or(1, |((number, _), _)| *number);
        let lacks = |number: u64| number >= oldest && !self.items.contains_key(&(number, 0));
        match unread.reason {
            Reason::Newest => true,
            Reason::Earlier(number) => lacks(number),
            Reason::Mirrored => {
                !self.mirrored_read.contains(&unread.link.number)
                    && (oldest..=unread.link.number).rev().any(lacks)
            }
        }
    }
}

impl Item {
    /// The copy that has arrived, or else the next to try.
    pub(super) fn key(&self) -> &FileKey {
        &self.entry.keys[self.copies.current()]
    }

    pub(super) fn is_ready(&self) -> bool {
        self.copies.arrived().is_some()
    }
}
