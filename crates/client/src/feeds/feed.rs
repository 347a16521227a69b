//! What is known of one followed feed, and which of its pages are still to be read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shelf_format::{
    FileKey,
    feed::{Address, Brief, CLOSINGS_MAX, Entry, Headlines, Link, Notice, Page, Pointer, heads},
};
use shelf_net::{broadcast::State, time::Instant, wire};

use super::{
    ENTRIES_MAX, Story,
    copies::Copies,
    download::Download,
    lookups::Lookups,
    tasks::{FRESH_FOR, Rank},
};

/// Different entries that are kept under one number.
const VERSIONS_MAX: u8 = 8;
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
    pub(super) heads: Vec<Notice>,
    /// The short form of a later notice than those.
    pub(super) brief: Option<Brief>,
    /// Of the brief, or else of the heads.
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
    /// Entries after this one are new: the last of the kept ones, or else of the first page read.
    pub(super) known_through: Option<u64>,
    /// Later editions are new too. It is when the reader followed it, unless its entries were kept.
    pub(super) followed_at: Option<u64>,
}

pub(super) struct Item {
    pub(super) entry: Entry,
    /// It is known only from a notice that may have left copies out.
    pub(super) is_headline: bool,
    /// The closings that lead to it.
    pub(super) closers: BTreeSet<Closer>,
    /// It was new when the client last stopped, and no list had shown it.
    pub(super) was_missed: bool,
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
    /// A head leads to it, and has not all of its news.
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
            heads: Vec::new(),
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
            known_through: None,
            followed_at: None,
        }
    }

    /// Takes a notice from anyone. Says whether it was genuine and new. `heard_at` is set if it
    /// has just been announced, and not if the feed is only catching up.
    pub(super) fn hear(&mut self, notice: &Notice, heard_at: Option<Instant>) -> bool {
        let heads = heads(self.heads.iter().chain([notice]));
        if self.heads.contains(notice) || !heads.contains(&notice) {
            return false;
        }
        let open = |it: &Notice| it.open(&self.address).ok();
        let Some(own) = open(notice) else { return false };
        let replaced = self.heads.iter().filter(|it| it.closed.is_none() && notice.includes(it));
        self.has_dropped |= replaced.filter_map(open).any(|it| it.last() > own.last());
        let gone = self.heads.iter().filter(|it| !heads.contains(it));
        let outdated = Vec::from_iter(gone.filter_map(|it| open(it)?.newest));
        self.heads = heads.into_iter().cloned().collect();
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
            self.state = State::of(self.heads.iter().map(Notice::mark));
        }
        self.read_heads(heard_at);
        true
    }

    /// As [`Self::hear`]. The whole notice is needed too, unless the headlines join on to the
    /// entries that are known.
    pub(super) fn hear_brief(&mut self, brief: Brief, heard_at: Option<Instant>) -> bool {
        let Some(headlines) = self.open_brief(&brief) else { return false };
        let adds_nothing = headlines.last() <= self.last();
        if adds_nothing && self.edition() == Some(brief.edition) {
            return false;
        }
        let joins =
            headlines.is_whole && (headlines.first == 1 || !self.lacks(headlines.first - 1));
        self.take_brief(brief, headlines, heard_at);
        if adds_nothing || !joins || self.is_forked() {
            self.lookups.need_notice();
        }
        true
    }

    pub(super) fn restore_brief(&mut self, brief: Brief, needs_notice: bool) {
        if let Some(headlines) = self.open_brief(&brief) {
            self.take_brief(brief, headlines, None);
            self.lookups.needs_notice |= needs_notice;
        }
    }

    /// The headlines of `brief`, unless it is known, outdated or forged.
    fn open_brief(&self, brief: &Brief) -> Option<Headlines> {
        let is_known = self.state == State::of([brief.mark()]);
        let is_outdated = self.closed().is_some() || self.edition() > Some(brief.edition);
        (!is_known && !is_outdated).then(|| brief.open(&self.address))?
    }

    fn take_brief(&mut self, brief: Brief, headlines: Headlines, heard_at: Option<Instant>) {
        self.add_headlines(headlines, brief.edition, heard_at);
        (self.state, self.brief) = (State::of([brief.mark()]), Some(brief));
    }

    fn add_headlines(&mut self, headlines: Headlines, edition: u64, heard_at: Option<Instant>) {
        let (last, Headlines { name, first, entries, is_whole }) = (headlines.last(), headlines);
        self.name = if is_whole { Some(name) } else { self.name.take().or(Some(name)) };
        self.known_through = self.known_through.or(is_whole.then_some(last));
        for (number, entry) in (first..).zip(entries) {
            let heard_at = heard_at.filter(|_| is_recent(&entry, edition));
            self.add_entry(number, entry, !is_whole, heard_at);
        }
    }

    /// That of its latest notice.
    pub(super) fn edition(&self) -> Option<u64> {
        self.heads.iter().map(|it| it.edition).chain(self.brief.as_ref().map(|it| it.edition)).max()
    }

    /// Takes the heads' headlines, and queues their pages.
    fn read_heads(&mut self, heard_at: Option<Instant>) {
        let open = |it: &Notice| Some((it.open(&self.address).ok()?, it.clone()));
        let opened = Vec::from_iter(self.heads.iter().filter_map(open));
        // Version 0.3 encrypted one content afresh for each closing.
        let closer = |it: &Pointer| short_hash(&wire::encode(it));
        self.closers = opened.iter().map(|(it, _)| closer(it)).collect();
        let is_one_line = self.closers.len() == 1 && !self.is_forked();
        if is_one_line || self.closed().is_none_or(|last| last == 0) {
            self.closers.clear();
        }
        for (pointer, head) in opened {
            let closer = self.closers.get(&closer(&pointer)).copied();
            let headlines = head.headlines(&self.address);
            // A page is then read only for what came before them.
            let whole = headlines.as_ref().filter(|it| it.is_whole && pointer.merged.is_empty());
            let reason = whole.map_or(Reason::Newest, |it| Reason::Earlier(it.first - 1));
            if let Some(headlines) = headlines {
                self.add_headlines(headlines, head.edition, heard_at);
            }
            self.want(pointer.newest, reason, closer);
            self.want(pointer.merged, Reason::Merged, closer);
            self.want(pointer.mirrored, Reason::Mirrored, closer);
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
            self.known_through.get_or_insert(link.number);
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
        if self.closed() > Some(0) && self.closers.is_empty() && self.is_forked() {
            self.read_heads(None);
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
            if item.is_headline && !is_headline {
                item.copies.add_keys(&entry.keys);
                (item.entry, item.is_headline) = (entry, false);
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
        let last = self.heads.first()?.closed?;
        Some(if self.heads.len() < CLOSINGS_MAX { last } else { 0 })
    }

    pub(super) fn is_checking(&self) -> bool {
        let is_recent = |it: &Unread| !self.urgency_of(it).can_wait() && !it.copies.is_failing();
        let is_awaited =
            |it: &Unread| it.reason == Reason::Newest || it.closer.is_some() || is_recent(it);
        self.lookups.is_behind() || self.lookups.needs_notice || self.unread.iter().any(is_awaited)
    }

    pub(super) fn is_forked(&self) -> bool {
        self.has_dropped || self.items.keys().any(|(number, _)| self.is_shared(*number))
    }

    /// Whether no page has shown an entry of this number.
    pub(super) fn lacks(&self, number: u64) -> bool {
        self.versions(number).all(|(_, it)| it.is_headline)
    }

    /// Each item with its time, newest first. No entry counts as newer than one after it.
    pub(super) fn timeline(&self) -> impl Iterator<Item = (u64, Place, &Item)> {
        let mut time = self.edition().unwrap_or(u64::MAX);
        self.items.iter().rev().map(move |(place, item)| {
            time = time.min(item.entry.edition);
            (time, *place, item)
        })
    }

    /// Whether it was posted after the client last ran, or after the feed was followed.
    pub(super) fn is_new(&self, edition: u64, number: u64, item: &Item) -> bool {
        item.was_missed
            || self.known_through.is_some_and(|known| number > known)
            || self.followed_at.is_some_and(|time| edition > time)
    }

    /// The stories, newest first. With `key`, only those that list it.
    pub(super) fn stories(&self, key: Option<&FileKey>) -> Vec<Story> {
        let standing = self.items.iter().filter(|((number, _), it)| !self.disowns(*number, it));
        let (places, entries): (Vec<_>, Vec<_>) =
            standing.map(|(at, it)| (*at, (at.0, &it.entry))).unzip();
        let replaced = super::replacements(&entries);
        let listed = self
            .timeline()
            .filter(|(.., item)| key.is_none_or(|key| item.entry.keys.contains(key)));
        let story = |(edition, place @ (number, _), item): (u64, Place, &Item)| Story {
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
            is_new: self.is_new(edition, number, item),
            replaces: item.entry.replaces,
            replaced_by: places.binary_search(&place).ok().and_then(|at| replaced[at]),
            disowned: self.disowns(number, item),
            forked: self.is_shared(number),
        };
        listed.map(story).collect()
    }

    /// A closing that does not lead to an entry disowns it, unless a page that may is on its way.
    fn disowns(&self, number: u64, item: &Item) -> bool {
        let may_come = |closer: &Closer| {
            let mut pages = self.unread.iter().filter(|it| it.closer == Some(*closer));
            pages.any(|it| it.link.number >= number && !it.copies.is_failing())
        };
        self.closed().is_some_and(|last| number > last)
            || !self.closers.difference(&item.closers).all(may_come)
    }

    fn is_shared(&self, number: u64) -> bool {
        self.versions(number).nth(1).is_some()
    }

    fn versions(&self, number: u64) -> impl Iterator<Item = (&Place, &Item)> {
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
        let (was_missed, is_listed, is_wanted) = (false, false, false);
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

/// A page also repeats older entries, which are no news even to a newcomer.
fn is_recent(entry: &Entry, edition: u64) -> bool {
    edition.saturating_sub(entry.edition) <= FRESH_FOR.as_secs()
}
