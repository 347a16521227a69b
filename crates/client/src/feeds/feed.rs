//! What is known of one followed feed, and which of its pages are still to be read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shelf_format::{
    FileKey,
    feed::{
        Address, Brief, CLOSINGS_MAX, Entry, Headlines, Link, Notice, Page, Pointer, latest_notices,
    },
};
use shelf_net::{broadcast::State, time::Instant, wire};

use super::{
    ENTRIES_MAX,
    copies::Copies,
    lookups::Lookups,
    tasks::{FRESH_FOR, Rank},
};

/// Different entries that are kept under one number.
const VERSIONS_MAX: u8 = 32;
/// Pages that wait to be read. Only a feed whose pages cannot be found has more than a few.
const UNREAD_MAX: usize = 64;
/// Pages that are remembered as read: the newest.
const READ_MAX: usize = 2 * ENTRIES_MAX;

/// An entry's number, and which of the versions seen under it this is.
pub(super) type Place = (u64, u8);
/// Names the content of a closing.
pub(super) type Closer = [u8; 16];
/// A page's last number, and a hash of its key and of the closing that it was read for.
pub(super) type PageName = (u64, [u8; 16]);

pub(super) struct Feed {
    pub(super) address: Address,
    pub(super) name: Option<String>,
    /// Of the genuine notices so far, highest first.
    pub(super) latest: Vec<Notice>,
    /// The short form of a later notice than those.
    pub(super) brief: Option<Brief>,
    /// Of the brief, or else of the latest notices.
    pub(super) state: Option<State>,
    /// How much of the broadcast has been searched for it.
    pub(super) serial: Option<u64>,
    /// Empty unless closings differ or the feed is forked. An entry then stands only if each leads to it.
    closers: BTreeSet<Closer>,
    pub(super) read: BTreeSet<PageName>,
    /// When a notice came whose page is still unread, unless the feed was only catching up.
    pub(super) heard_at: Option<Instant>,
    /// A notice has left out entries of one that it names.
    pub(super) has_dropped: bool,
    pub(super) items: BTreeMap<Place, Item>,
    pub(super) unread: Vec<Unread>,
    pub(super) lookups: Lookups,
    /// The stories to fetch ahead, most urgent first.
    pub(super) queue: Vec<(Rank, Place)>,
    /// When it last got a circuit.
    pub(super) served_at: Option<Instant>,
    /// Entries with a later release time are new. It is when the reader followed it, or the release
    /// time of the first notice that came if that is earlier. It never rises, so an entry is new
    /// whenever it comes.
    pub(super) new_after: Option<u64>,
}

pub(super) struct Item {
    pub(super) entry: Entry,
    /// It is known only from a notice that may have left copies out.
    pub(super) is_headline: bool,
    /// The closings that lead to it.
    pub(super) closers: BTreeSet<Closer>,
    /// If it was kept: whether it was new when the client last stopped, and no list had shown it.
    pub(super) was_missed: Option<bool>,
    pub(super) is_listed: bool,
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
    pub(super) closer: Option<Closer>,
    pub(super) copies: Copies,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Reason {
    /// A latest notice leads to it, and has not all of its news.
    Newest,
    /// It was, and may still be the only way to its entries.
    Outdated,
    /// It leads to the entry of this number.
    Earlier(u64),
    /// It is of another branch.
    Merged,
    /// It has several copies, so it may be found where the ordinary links break off.
    Mirrored,
}

impl Feed {
    pub(super) fn new(address: Address, lookups: Lookups) -> Self {
        Self {
            address,
            name: None,
            latest: Vec::new(),
            brief: None,
            state: None,
            serial: None,
            closers: BTreeSet::new(),
            read: BTreeSet::new(),
            heard_at: None,
            has_dropped: false,
            items: BTreeMap::new(),
            unread: Vec::new(),
            lookups,
            queue: Vec::new(),
            served_at: None,
            new_after: None,
        }
    }

    /// Takes a notice from anyone. Says whether it was genuine and new. `heard_at` is set if it
    /// has just been announced, and not if the feed is only catching up.
    pub(super) fn hear(&mut self, notice: &Notice, heard_at: Option<Instant>) -> bool {
        let latest = latest_notices(self.latest.iter().chain([notice]));
        if self.latest.contains(notice) || !latest.contains(&notice) {
            return false;
        }
        let open = |it: &Notice| it.open(&self.address).ok();
        let Some(own) = open(notice) else { return false };
        let replaced = self.latest.iter().filter(|it| it.closed.is_none() && notice.includes(it));
        self.has_dropped |= replaced.filter_map(open).any(|it| it.last() > own.last());
        let gone = self.latest.iter().filter(|it| !latest.contains(it));
        let outdated = Vec::from_iter(gone.filter_map(|it| open(it)?.newest));
        self.latest = latest.into_iter().cloned().collect();
        for unread in self.unread.iter_mut().filter(|it| outdated.contains(&it.link)) {
            unread.reason = Reason::Outdated;
        }
        let reach = (notice.edition, own.last());
        let is_later = |it: &Brief| {
            let last = it.open(&self.address).map_or(0, |it| it.last());
            notice.closed.is_none() && (it.edition, last) > reach
        };
        if !self.brief.as_ref().is_some_and(is_later) {
            (self.brief, self.lookups.needs_notice) = (None, false);
            self.state = State::of(self.latest.iter().map(Notice::state_hash));
        }
        self.read_latest(heard_at);
        true
    }

    /// As [`Self::hear`]. The whole notice is needed too, unless the headlines join on to the
    /// entries that are known.
    pub(super) fn hear_brief(&mut self, brief: Brief, heard_at: Option<Instant>) -> bool {
        let Some(headlines) = self.open_brief(&brief) else { return false };
        let adds_nothing = headlines.last() <= self.last();
        if adds_nothing && self.release_time() == Some(brief.edition) {
            return false;
        }
        let known =
            |number| self.versions(number).find(|it| !it.1.is_headline).map(|it| &it.1.entry);
        let joins = headlines.is_whole && !is_repeat(&brief, &headlines) && headlines.follow(known);
        self.take_brief(brief, headlines, heard_at);
        if adds_nothing || !joins || self.has_rivals() {
            self.lookups.need_notice();
        }
        true
    }

    pub(super) fn restore_brief(&mut self, brief: Brief, needs_notice: bool) {
        if let Some(headlines) = self.open_brief(&brief) {
            self.lookups.needs_notice |= needs_notice || is_repeat(&brief, &headlines);
            self.take_brief(brief, headlines, None);
        }
    }

    /// The headlines of `brief`, unless it is known, outdated or forged.
    fn open_brief(&self, brief: &Brief) -> Option<Headlines> {
        let is_known = self.state == State::of([brief.state_hash()]);
        let is_outdated = self.closed().is_some() || self.release_time() > Some(brief.edition);
        (!is_known && !is_outdated).then(|| brief.open(&self.address))?
    }

    fn take_brief(&mut self, brief: Brief, headlines: Headlines, heard_at: Option<Instant>) {
        self.add_headlines(headlines, brief.edition, heard_at);
        (self.state, self.brief) = (State::of([brief.state_hash()]), Some(brief));
    }

    fn add_headlines(
        &mut self,
        headlines: Headlines,
        release_time: u64,
        heard_at: Option<Instant>,
    ) {
        let Headlines { name, first, entries, is_whole, .. } = headlines;
        self.name = if is_whole { Some(name) } else { self.name.take().or(Some(name)) };
        for (number, entry) in (first..).zip(entries) {
            let heard_at = heard_at.filter(|_| is_recent(&entry, release_time));
            self.add_entry(number, entry, !is_whole, heard_at);
        }
    }

    /// That of its latest notice.
    pub(super) fn release_time(&self) -> Option<u64> {
        self.latest
            .iter()
            .map(|it| it.edition)
            .chain(self.brief.as_ref().map(|it| it.edition))
            .max()
    }

    /// Takes the latest notices' headlines, and queues their pages.
    fn read_latest(&mut self, heard_at: Option<Instant>) {
        let open = |it: &Notice| Some((it.open(&self.address).ok()?, it.clone()));
        let opened = Vec::from_iter(self.latest.iter().filter_map(open));
        // Version 0.3 encrypted one content afresh for each closing.
        let closer = |it: &Pointer| short_hash(&wire::encode(it));
        self.closers = opened.iter().map(|(it, _)| closer(it)).collect();
        let is_one_line = self.closers.len() == 1 && !self.has_rivals();
        if is_one_line || self.closed().is_none_or(|last| last == 0) {
            self.closers.clear();
        }
        for (pointer, notice) in opened {
            let closer = self.closers.get(&closer(&pointer)).copied();
            let headlines = notice.headlines(&self.address);
            // A page is then read only for what came before them.
            let whole = headlines.as_ref().filter(|it| it.is_whole && pointer.merged.is_empty());
            let reason = whole.map_or(Reason::Newest, |it| Reason::Earlier(it.first - 1));
            if let Some(headlines) = headlines {
                self.add_headlines(headlines, notice.edition, heard_at);
            }
            let mirrored = pointer.mirrored.clone().filter(|it| it.number != pointer.last());
            self.want(pointer.newest, reason, closer);
            self.want(pointer.merged, Reason::Merged, closer);
            self.want(mirrored, Reason::Mirrored, closer);
        }
        if self.unread.iter().any(|it| it.reason == Reason::Newest) {
            self.heard_at = self.heard_at.or(heard_at);
        }
    }

    /// Takes the page that `link` names.
    pub(super) fn add_page(&mut self, link: &Link, page: Page) {
        let wanted = Vec::from_iter(self.unread.extract_if(.., |it| it.link == *link));
        let mut heard_at = None;
        if wanted.iter().any(|it| it.reason == Reason::Newest) {
            (heard_at, self.name) = (self.heard_at.take(), None);
        }
        self.name.get_or_insert_with(|| page.name.clone());
        for (number, entry) in page.numbered() {
            let heard_at = heard_at.filter(|_| is_recent(entry, link.edition));
            if let Some(item) = self.add_entry(number, entry.clone(), false, heard_at) {
                item.closers.extend(wanted.iter().filter_map(|it| it.closer));
            }
        }
        for Unread { closer, .. } in wanted {
            self.read.insert(page_name(link, closer));
            self.want(page.earlier.clone(), Reason::Earlier(page.first - 1), closer);
            self.want(page.merged.clone(), Reason::Merged, closer);
            self.want(page.mirrored.clone(), Reason::Mirrored, closer);
        }
        while self.read.len() > READ_MAX {
            self.read.pop_first();
        }
        if self.closed() > Some(0) && self.closers.is_empty() && self.has_rivals() {
            self.read_latest(None);
        }
    }

    /// Keeps every version of an entry, so that a fork hides nothing (R18).
    pub(super) fn add_entry(
        &mut self,
        number: u64,
        entry: Entry,
        is_headline: bool,
        heard_at: Option<Instant>,
    ) -> Option<&mut Item> {
        let is_it = |it: &Item| match is_headline || it.is_headline {
            true => it.entry.is_like(&entry),
            false => it.entry.is_same(&entry),
        };
        if let Some(place) = { self.versions(number).find(|it| is_it(it.1)).map(|it| *it.0) } {
            let item = self.items.get_mut(&place)?;
            item.entry.take_target_hash_from(&entry);
            if item.is_headline && !is_headline {
                item.copies.add_keys(&entry.keys);
                item.entry = Entry { replaced_mark: item.entry.replaced_mark, ..entry };
                item.is_headline = false;
            }
            return Some(item);
        }
        let mut later = self.items.range((number + 1, 0)..);
        if later.any(|((to, _), it)| it.entry.is_move_of(*to, &entry, number)) {
            return None;
        }
        let place =
            (0..VERSIONS_MAX).map(|it| (number, it)).find(|it| !self.items.contains_key(it))?;
        let mut item = Item::new(entry, is_headline, heard_at);
        let moved =
            self.items.extract_if(.., |(at, _), it| item.entry.is_move_of(number, &it.entry, *at));
        if let Some((_, old)) = moved.last().filter(|(_, old)| old.entry.keys == item.entry.keys) {
            item.copies = old.copies;
        }
        self.items.insert(place, item);
        if self.items.len() > ENTRIES_MAX {
            self.items.pop_first();
        }
        self.items.get_mut(&place)
    }

    /// Queues pages, and drops those that can add nothing.
    pub(super) fn want(
        &mut self,
        links: impl IntoIterator<Item = Link>,
        reason: Reason,
        closer: Option<Closer>,
    ) {
        let mut unread = std::mem::take(&mut self.unread);
        for link in links {
            if !unread.iter().any(|it| (&it.link, it.reason, it.closer) == (&link, reason, closer))
            {
                unread.push(Unread { copies: Copies::new(&link.keys), link, reason, closer });
            }
        }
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

    /// The number of the last entry that the owner may stand by, if the feed is closed.
    pub(super) fn closed(&self) -> Option<u64> {
        let last = self.latest.first()?.closed?;
        Some(if self.latest.len() < CLOSINGS_MAX { last } else { 0 })
    }

    /// Any page can lead to another branch, so it may lack entries until it has read them all.
    pub(super) fn is_checking(&self) -> bool {
        self.lookups.is_behind() || self.lookups.needs_notice || !self.unread.is_empty()
    }

    pub(super) fn is_incomplete(&self) -> bool {
        self.unread.iter().any(|it| it.copies.has_failed())
    }

    pub(super) fn is_forked(&self) -> bool {
        self.has_dropped || self.items.keys().any(|(number, _)| self.is_shared(*number))
    }

    /// Whether it is forked, or has listed other copies for one entry.
    fn has_rivals(&self) -> bool {
        self.has_dropped || self.items.keys().any(|it| self.versions(it.0).nth(1).is_some())
    }

    /// Whether no page has shown an entry of this number.
    pub(super) fn lacks(&self, number: u64) -> bool {
        self.versions(number).all(|(_, it)| it.is_headline)
    }

    /// Each item with its time, by falling number. None counts as newer than the latest notice.
    pub(super) fn timeline(&self) -> impl DoubleEndedIterator<Item = (u64, Place, &Item)> {
        let latest = self.release_time().unwrap_or(u64::MAX);
        self.items.iter().rev().map(move |(place, it)| (latest.min(it.entry.edition), *place, it))
    }

    /// Makes the entries that appear after `time` new, if they are not yet.
    pub(super) fn count_as_new_after(&mut self, time: Option<u64>) {
        self.new_after = self.new_after.into_iter().chain(time).min();
    }

    /// Whether it was posted after the feed was followed, and no list of an earlier run has shown it.
    pub(super) fn is_new(&self, item: &Item) -> bool {
        item.was_missed.unwrap_or(self.new_after.is_some_and(|time| item.entry.edition > time))
    }

    /// A closing that does not lead to an entry disowns it, unless a page that may is still unread.
    pub(super) fn disowns(&self, number: u64, item: &Item) -> bool {
        let may_come = |closer: &Closer| {
            self.unread.iter().any(|it| it.closer == Some(*closer) && it.link.number >= number)
        };
        self.closed().is_some_and(|last| number > last)
            || !self.closers.difference(&item.closers).all(may_come)
    }

    pub(super) fn is_shared(&self, number: u64) -> bool {
        let mut entries = self.versions(number).map(|(_, it)| &it.entry);
        entries.next().is_some_and(|first| entries.any(|it| !it.is_like(first)))
    }

    pub(super) fn versions(&self, number: u64) -> impl Iterator<Item = (&Place, &Item)> {
        self.items.range((number, 0)..=(number, u8::MAX))
    }

    /// Numbers cannot tell branches apart, so every page that is linked to is read once.
    fn needs(&self, Unread { link, reason, closer, .. }: &Unread) -> bool {
        let oldest = self.items.first_key_value().filter(|_| self.items.len() >= ENTRIES_MAX);
        let forgotten = self.read.first().filter(|_| self.read.len() >= READ_MAX);
        let oldest = oldest.map_or(1, |(it, _)| it.0).max(forgotten.map_or(1, |it| it.0 + 1));
        let is_needed = match *reason {
            Reason::Newest => true,
            Reason::Earlier(number) => number >= oldest,
            Reason::Merged => link.number >= oldest,
            Reason::Mirrored if closer.is_some() => link.number >= oldest,
            Reason::Outdated => link.number >= oldest && self.lacks(link.number),
            Reason::Mirrored => (oldest..=link.number).rev().any(|it| self.lacks(it)),
        };
        is_needed
            && !self.read.contains(&page_name(link, *closer))
            && closer.is_none_or(|it| self.closers.contains(&it))
    }
}

impl Item {
    fn new(entry: Entry, is_headline: bool, heard_at: Option<Instant>) -> Self {
        let (copies, closers) = (Copies::new(&entry.keys), BTreeSet::new());
        let (was_missed, is_listed, is_wanted) = (None, false, false);
        Self { entry, is_headline, closers, was_missed, is_listed, heard_at, is_wanted, copies }
    }

    /// The copy that has arrived, or else the next to try.
    pub(super) fn key(&self) -> &FileKey {
        &self.entry.keys[self.copies.current()]
    }

    pub(super) fn is_ready(&self) -> bool {
        self.copies.arrived().is_some()
    }
}

pub(super) fn page_name(link: &Link, closer: Option<Closer>) -> PageName {
    (link.number, short_hash(&wire::encode(&(link.keys[0].expose_text(), closer))))
}

fn short_hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Version 0.6 called a repeat's headlines whole, even if its notice merged a branch.
fn is_repeat(brief: &Brief, headlines: &Headlines) -> bool {
    headlines.entries.last().is_some_and(|it| it.edition != brief.edition)
}

/// A page also repeats older entries, which are no news even to a newcomer.
fn is_recent(entry: &Entry, release_time: u64) -> bool {
    release_time.saturating_sub(entry.edition) <= FRESH_FOR.as_secs()
}
