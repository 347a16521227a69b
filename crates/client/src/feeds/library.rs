//! All followed feeds: which stories to keep in memory, and what to fetch next.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use rand::Rng;
use shelf_format::{
    FileKey,
    feed::{Address, FeedId, Link, Notice, Page},
    layout::PIECE_BYTES,
};
use shelf_net::identity::ServerId;
use tokio::time::Instant;

use super::{
    FOLLOWS_MAX, FollowError, Followed, Settings, Story,
    feed::{Feed, Item, Lookups, Place, Reason},
};
use crate::{Client, transfer::Prefetched};

/// A feed is looked up about this often, in case three couriers in a row hid its notice.
const RECHECK: Duration = Duration::from_secs(6 * 3600);
/// A lookup that has waited this long for an idle circuit goes before stories.
const LOOKUP_OVERDUE: Duration = Duration::from_secs(30 * 60);
/// News that is this late is no longer fresh, and takes its place by age.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(5 * 60);
/// The titles of this many of a feed's newest entries go before its stories.
const TITLES_FIRST: u64 = 200;

pub(super) struct Library {
    client: Client,
    settings: Settings,
    pub(super) feeds: BTreeMap<Address, Feed>,
    /// What the roster names, even if the reader has unfollowed it.
    pub(super) front_page: Option<Address>,
    /// The front page is followed only because the roster names it.
    pub(super) is_front_page_borrowed: bool,
}

/// One step of fetching ahead.
#[derive(Clone, PartialEq)]
pub(super) enum Task {
    Lookup,
    Page { link: Link, key: FileKey },
    Story { place: Place, key: FileKey, size: u64 },
}

/// The circuit that asks for a task.
#[derive(Clone, Copy)]
pub(super) struct Circuit {
    pub(super) serial: u64,
    pub(super) courier: ServerId,
}

/// Most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// News that has just come, by when it would have arrived on a free circuit. Feeds take turns
    /// at circuits, and if the newest always went first, some would wait for many.
    Fresh(Instant),
    NewestPage(Reverse<u64>),
    FirstLookup(Instant),
    RecentPage(Reverse<u64>),
    OverdueLookup(Instant),
    Story(Reverse<u64>),
    /// From here on, a task waits for a circuit that would otherwise end unused.
    Lookup(Instant),
    OldPage(Reverse<u64>),
}

impl Urgency {
    pub(super) fn can_wait(self) -> bool {
        matches!(self, Self::Lookup(_) | Self::OldPage(_))
    }
}

impl Library {
    pub(super) fn new(client: Client, settings: Settings) -> Self {
        let feeds = BTreeMap::new();
        Self { client, settings, feeds, front_page: None, is_front_page_borrowed: false }
    }

    pub(super) fn follow(&mut self, address: &Address) -> Result<(), FollowError> {
        if !self.feeds.contains_key(address) {
            if self.feeds.len() >= FOLLOWS_MAX {
                return Err(FollowError);
            }
            self.feeds.insert(address.clone(), Feed::new(address.clone(), Instant::now()));
        }
        self.is_front_page_borrowed &= !self.is_front_page(address);
        Ok(())
    }

    pub(super) fn unfollow(&mut self, address: &Address) -> bool {
        let was_followed = self.feeds.remove(address).is_some();
        self.allot_memory();
        was_followed
    }

    /// Follows the front page that the roster now names, in place of the last.
    pub(super) fn set_front_page(&mut self, named: Option<Address>) {
        if named == self.front_page {
            return;
        }
        let old = std::mem::replace(&mut self.front_page, named.clone());
        if let Some(old) = old.filter(|_| self.is_front_page_borrowed) {
            self.unfollow(&old);
        }
        let new = named.filter(|new| self.settings.front_page && !self.feeds.contains_key(new));
        self.is_front_page_borrowed = new.is_some_and(|new| self.follow(&new).is_ok());
    }

    pub(super) fn is_front_page(&self, address: &Address) -> bool {
        self.front_page.as_ref() == Some(address)
    }

    /// Takes notices of any feeds, as [`Feed::hear`] does. Says whether a followed feed had one.
    pub(super) fn hear(&mut self, notices: &[Notice], heard_at: Option<Instant>) -> bool {
        let mut heard = false;
        for notice in notices {
            for (_, feed) in self.feeds.range_mut(addresses(notice.feed())) {
                heard |= feed.hear(notice, heard_at);
            }
        }
        if heard {
            self.allot_memory();
        }
        heard
    }

    /// Has every feed looked up afresh, because notices may have been missed.
    pub(super) fn catch_up(&mut self) {
        self.feeds.values_mut().for_each(|feed| feed.lookups = Lookups::new(Instant::now()));
    }

    /// The most urgent task of `feed` that `circuit` may try.
    pub(super) fn next_task(&self, feed: &Feed, circuit: Circuit) -> Option<(Urgency, Task)> {
        let (now, lookups) = (Instant::now(), &feed.lookups);
        let is_due = lookups.due_at <= now && lookups.last_circuit != Some(circuit.serial);
        let lookup = is_due.then(|| match lookups.due_at {
            at if lookups.is_first() => Urgency::FirstLookup(at),
            at if at + LOOKUP_OVERDUE <= now => Urgency::OverdueLookup(at),
            at => Urgency::Lookup(at),
        });

        let fresh = |heard_at: Option<Instant>, size: u64| {
            let transfer =
                Duration::from_secs(size / (self.client.carrier().lane().down_rate() / 2));
            Some(heard_at? + transfer).filter(|due| *due + FRESH_FOR > now).map(Urgency::Fresh)
        };
        let pages = feed.unread.iter().filter(|it| it.backoff.allows(&circuit.courier, now));
        let pages = pages.map(|unread| {
            let (link, time) = (unread.link.clone(), Reverse(unread.link.edition));
            let urgency = match unread.reason {
                Reason::Newest => fresh(feed.heard_at, 0).unwrap_or(Urgency::NewestPage(time)),
                _ if link.number.saturating_add(TITLES_FIRST) > feed.last() => {
                    Urgency::RecentPage(time)
                }
                _ => Urgency::OldPage(time),
            };
            let key = link.keys[unread.backoff.copy(link.keys.len())].clone();
            (urgency, Task::Page { link, key })
        });

        let is_next = |item: &Item| {
            item.is_wanted && !item.is_ready() && item.backoff.allows(&circuit.courier, now)
        };
        let story = feed.timeline().find(|(.., item)| is_next(item)).map(|(time, place, item)| {
            let (key, size) = (item.key().clone(), item.entry.size);
            // A fresh story may be older than the page that waits, and the newest goes first.
            let urgency = fresh(item.heard_at, size).filter(|_| feed.heard_at.is_none());
            (urgency.unwrap_or(Urgency::Story(Reverse(time))), Task::Story { place, key, size })
        });
        let tasks = lookup.map(|urgency| (urgency, Task::Lookup)).into_iter();
        tasks.chain(pages).chain(story).min_by_key(|(urgency, _)| *urgency)
    }

    /// Takes a courier's answer to a lookup.
    pub(super) fn looked_up(&mut self, address: &Address, circuit: Circuit, found: Option<Notice>) {
        let recheck = self.client.carrier().host().rng().random_range(RECHECK / 2..RECHECK * 3 / 2);
        if let Some(feed) = self.feeds.get_mut(address) {
            feed.lookups.answered(circuit.serial, Instant::now(), recheck);
        }
        self.hear(found.as_slice(), None);
    }

    pub(super) fn page_read(&mut self, address: &Address, link: &Link, page: Page) {
        if let Some(feed) = self.feeds.get_mut(address) {
            feed.add_page(link, page);
            self.allot_memory();
        }
    }

    /// Keeps what arrives of a story, for as long as the story is wanted.
    pub(super) fn hold(&mut self, address: &Address, place: Place, held: Arc<Prefetched>) {
        let item = self.feeds.get_mut(address).and_then(|feed| feed.items.get_mut(&place));
        if let Some(item) = item.filter(|item| item.is_wanted) {
            item.prefetched = Some(held);
        }
    }

    pub(super) fn failed(&mut self, address: &Address, circuit: Circuit, task: &Task) {
        let (Some(feed), now) = (self.feeds.get_mut(address), Instant::now()) else { return };
        match task {
            Task::Lookup => feed.lookups.last_circuit = Some(circuit.serial),
            Task::Page { link, .. } => {
                for unread in feed.unread.iter_mut().filter(|unread| unread.link == *link) {
                    unread.backoff.fail(link.keys.len(), circuit.courier, now);
                }
            }
            Task::Story { place, key, .. } => {
                let Some(item) = feed.items.get_mut(place) else { return };
                if item.key() == key && !item.is_ready() {
                    item.backoff.fail(item.entry.keys.len(), circuit.courier, now);
                    let has_moved_on = item.key() != key;
                    item.prefetched.take_if(|_| has_moved_on);
                }
            }
        }
    }

    pub(super) fn followed(&self) -> Vec<Followed> {
        let view = |feed: &Feed| Followed {
            address: feed.address.clone(),
            name: feed.name.clone(),
            is_front_page: self.is_front_page(&feed.address),
            closed: feed.closed().is_some(),
            forked: feed.forked,
            checking: feed.is_checking(),
        };
        self.feeds.values().map(view).collect()
    }

    pub(super) fn stories(&self, key: Option<&FileKey>) -> Vec<Story> {
        let mut stories: Vec<_> = self.feeds.values().flat_map(|feed| feed.stories(key)).collect();
        // Stable, so one feed's entries of one edition stay in order.
        stories.sort_by_key(|story| Reverse(story.edition));
        stories
    }

    /// Marks the newest stories that fit, and frees the rest. While several feeds are followed,
    /// none gets over half, so one cannot push out all the others' stories.
    pub(super) fn allot_memory(&mut self) {
        let Settings { story_bytes_max, memory_bytes, .. } = self.settings;
        let share = memory_bytes / self.feeds.len().clamp(1, 2) as u64;
        let mut candidates = Vec::new();
        for (index, feed) in self.feeds.values().enumerate() {
            let trusted = feed.closed().unwrap_or(u64::MAX);
            let eligible = feed.timeline().filter(|(_, place, item)| {
                place.0 <= trusted && item.entry.size <= story_bytes_max
            });
            let mut room = share;
            candidates.extend(eligible.map_while(|(time, place, item)| {
                let bytes = memory_for(item.entry.size);
                room = room.checked_sub(bytes)?;
                Some((Reverse(time), index, Reverse(place), bytes))
            }));
        }
        candidates.sort_unstable();

        let mut feeds: Vec<_> = self.feeds.values_mut().map(|feed| &mut feed.items).collect();
        feeds.iter_mut().flat_map(|items| items.values_mut()).for_each(|it| it.is_wanted = false);
        let mut room = memory_bytes;
        for (_, index, Reverse(place), bytes) in candidates {
            let Some(left) = room.checked_sub(bytes) else { break };
            room = left;
            feeds[index].entry(place).and_modify(|item| item.is_wanted = true);
        }
        for item in feeds.into_iter().flat_map(BTreeMap::values_mut).filter(|it| !it.is_wanted) {
            item.prefetched = None;
        }
    }
}

/// The most that a story takes, with its index and its head.
fn memory_for(size: u64) -> u64 {
    size + size / 128 + PIECE_BYTES as u64
}

/// Every address that a notice of `feed` could be for.
fn addresses(feed: FeedId) -> std::ops::RangeInclusive<Address> {
    let bound =
        |rest| Address::from_bytes(&std::array::from_fn(|at| *feed.0.get(at).unwrap_or(&rest)));
    bound(0)..=bound(u8::MAX)
}
