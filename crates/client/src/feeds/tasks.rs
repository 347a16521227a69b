//! What each feed needs next: titles before stories, and small stories before large ones.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use shelf_format::feed::{Address, Link, PAGE_BYTES_MAX, Page};
use shelf_net::{identity::ServerId, lane::Lane, time::Instant, wire};

use super::{
    copies::{Copies, Reply},
    download::{Download, Slice},
    feed::{Feed, Item, Place, Reason, Unread},
    library::Library,
};

/// News that is this late is no longer fresh, and takes its place by age.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(5 * 60);
/// A story counts as news for this long after its release time.
const NEWS_WINDOW: Duration = Duration::from_secs(20 * 60);
/// A story of this age goes after all newer ones, however small it is.
const OLD_AFTER: Duration = Duration::from_secs(2 * 24 * 3600);
/// A lookup that has waited this long for an idle circuit goes before stories.
const LOOKUP_OVERDUE: Duration = Duration::from_secs(30 * 60);
/// The titles of this many of a feed's newest entries go before its stories.
const TITLES_FIRST: u64 = 200;
/// Stories up to this size count as equally small. Each further class is four times as large.
const SMALL_BYTES: u64 = 64 * 1024;
/// One circuit cannot bring a story in time (R19) if the whole lane needs more seconds than this.
const IN_TIME_SECONDS: u64 = 30;

/// What to ask about next.
pub(super) enum Task {
    Lookup,
    Page(Link),
    Story(Place),
}

/// One request of a task, with the number of the download that a slice is for.
pub(super) enum Request {
    Lookup,
    Page(Link, (u64, Slice)),
    Story(Place, (u64, Slice)),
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
    NewestPage(Age),
    FirstLookup(Instant),
    RecentPage(Reverse<u64>),
    OverdueLookup(Instant),
    Story(Rank),
    /// From here on, a task waits for a circuit that would otherwise end unused.
    Lookup(Instant),
    OldPage(Reverse<u64>),
}

/// A story's place among all that are to be fetched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// False for news that the steady lane brings in time, which must not wait for the reader's fetches.
    takes_padding: bool,
    is_old: bool,
    size_class: u32,
    age: Age,
    /// For news: how long its feed may be passed over for more urgent ones.
    patience: Option<Duration>,
    size: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Age {
    /// News that has just come, in the order that it came. Feeds take turns at circuits, and if
    /// the newest always went first, some would wait for many.
    Fresh(Instant),
    ReleaseTime(Reverse<u64>),
}

impl Urgency {
    /// Whether it gets a share of `lane` beside fetches. Old pages could take that for ever.
    pub(super) fn is_prompt(self, lane: Lane) -> bool {
        match self {
            Self::Story(rank) if rank.takes_padding => {
                rank.patience.is_some() && is_in_time(rank.size, lane)
            }
            _ => !matches!(self, Self::OldPage(_)),
        }
    }

    /// Whether it earns a turn, however much else is waiting, for a feed that has `waited` so long.
    pub(super) fn earns_turn(self, waited: Duration) -> bool {
        match self {
            Self::Story(rank) => rank.patience.is_some_and(|it| waited >= it),
            _ => !self.can_wait(),
        }
    }

    pub(super) fn can_wait(self) -> bool {
        matches!(self, Self::Lookup(_) | Self::OldPage(_))
    }
}

impl Rank {
    /// The rank of a story of `release_time`, at the time `now` since 1970.
    pub(super) fn of(item: &Item, release_time: u64, now: Duration, lane: Lane) -> Self {
        let age = Age::of(item.heard_at, release_time);
        let is_old = release_time.saturating_add(OLD_AFTER.as_secs()) < now.as_secs();
        let is_news = item.heard_at.is_some()
            || release_time.saturating_add(NEWS_WINDOW.as_secs()) >= now.as_secs();
        Self {
            takes_padding: !is_news || !is_in_time(item.entry.size, lane),
            is_old: is_old && !matches!(age, Age::Fresh(_)),
            size_class: (item.entry.size / SMALL_BYTES).checked_ilog(4).map_or(0, |log| log + 1),
            age,
            patience: is_news.then(|| item.heard_at.map_or(FRESH_FOR, |_| Duration::ZERO)),
            size: item.entry.size,
        }
    }
}

impl Age {
    fn of(heard_at: Option<Instant>, release_time: u64) -> Self {
        let fresh = heard_at.filter(|heard_at| heard_at.elapsed() < FRESH_FOR);
        fresh.map_or(Self::ReleaseTime(Reverse(release_time)), Self::Fresh)
    }
}

impl Request {
    pub(super) fn slice(&self) -> Option<&Slice> {
        match self {
            Self::Lookup => None,
            Self::Page(_, (_, slice)) | Self::Story(_, (_, slice)) => Some(slice),
        }
    }
}

impl Feed {
    /// The most urgent task that `circuit` may try.
    pub(super) fn next_task(&self, circuit: Circuit, now: Instant) -> Option<(Urgency, Task)> {
        let lookup = self.lookups.due(circuit, now).map(|due_at| match due_at {
            at if self.lookups.is_urgent() => Urgency::FirstLookup(at),
            at if at + LOOKUP_OVERDUE <= now => Urgency::OverdueLookup(at),
            at => Urgency::Lookup(at),
        });
        let mut titles_are_coming = self.lookups.is_behind() && self.lookups.is_awaited();

        // Pages are read one at a time, since each can make the next needless.
        let page = self.unread.iter().find(|unread| unread.copies.allows(&circuit.courier, now));
        let hold = self.lookups.hold;
        let page = page.filter(|it| now >= hold.pages || hold.spares(it.link.edition));
        let page = page.and_then(|unread| {
            let urgency = self.urgency_of(unread);
            titles_are_coming |= !urgency.can_wait();
            has_unasked(&unread.copies).then(|| (urgency, Task::Page(unread.link.clone())))
        });

        // The next page would have to queue behind a story's slices.
        let story = self.askable(circuit, now).next().filter(|_| !titles_are_coming);
        let story = story.map(|(rank, place, _)| (Urgency::Story(rank), Task::Story(place)));
        let tasks = lookup.map(|urgency| (urgency, Task::Lookup)).into_iter();
        tasks.chain(page).chain(story).min_by_key(|(urgency, _)| *urgency)
    }

    pub(super) fn urgency_of(&self, Unread { link, reason, closer, .. }: &Unread) -> Urgency {
        match *reason {
            Reason::Newest => Urgency::NewestPage(Age::of(self.heard_at, link.edition)),
            // Only a long fork can have other entries with these numbers.
            Reason::Earlier(number) if !self.lacks(number) && closer.is_none() => {
                Urgency::OldPage(Reverse(link.edition))
            }
            _ if link.number.saturating_add(TITLES_FIRST) > self.last() => {
                Urgency::RecentPage(Reverse(link.edition))
            }
            _ => Urgency::OldPage(Reverse(link.edition)),
        }
    }

    /// Whether over `bytes` of stories wait for a circuit.
    pub(super) fn has_more_than(&self, bytes: u64, circuit: Circuit, now: Instant) -> bool {
        let mut sum = 0;
        self.askable(circuit, now).any(|(.., item)| {
            sum += item.copies.download().map_or(item.entry.size, Download::unasked_bytes);
            sum > bytes
        })
    }

    fn askable(
        &self,
        circuit: Circuit,
        now: Instant,
    ) -> impl Iterator<Item = (Rank, Place, &Item)> {
        self.queue.iter().filter_map(move |(rank, place)| {
            let (item, hold) = (self.items.get(place)?, &self.lookups.hold);
            let is_askable = (now >= hold.stories || hold.spares(item.entry.edition))
                && item.copies.allows(&circuit.courier, now)
                && has_unasked(&item.copies);
            is_askable.then_some((*rank, *place, item))
        })
    }

    fn page_copies(&mut self, link: &Link) -> impl Iterator<Item = &mut Copies> {
        self.unread.iter_mut().filter(move |it| it.link == *link).map(|it| &mut it.copies)
    }
}

impl Library {
    /// The next request of `task`, for at most about `bytes_max`. There is none if the task ended
    /// without one, as when another entry has brought the same story.
    pub(super) fn begin(
        &mut self,
        address: &Address,
        task: Task,
        circuit: Circuit,
        bytes_max: u32,
    ) -> Option<Request> {
        let feed = self.feeds.get_mut(address)?;
        self.downloads += 1;
        match task {
            Task::Lookup => {
                feed.lookups.ask(circuit.serial);
                Some(Request::Lookup)
            }
            Task::Page(link) => {
                let now = Instant::now();
                let copies = feed.page_copies(&link).find(|it| it.allows(&circuit.courier, now))?;
                if copies.download().is_none() {
                    let key = link.keys[copies.current()].clone();
                    let new = |held| Download::new(key, PAGE_BYTES_MAX as u64, held, true);
                    copies.start(self.downloads, Arc::default(), new, circuit.courier);
                }
                let slice = copies.take(bytes_max)?;
                Some(Request::Page(link, slice))
            }
            Task::Story(place) => {
                let item = feed.items.get_mut(&place)?;
                if item.copies.download().is_none() {
                    let (key, size) = (item.key().clone(), item.entry.size);
                    let held = self.client.prefetched(&key, address);
                    let new = |held| Download::new(key, size, held, false);
                    item.copies.start(self.downloads, held, new, circuit.courier);
                }
                Some(Request::Story(place, item.copies.take(bytes_max)?))
            }
        }
    }

    /// Takes what came of a request.
    pub(super) fn settle(
        &mut self,
        address: &Address,
        request: Request,
        reply: Reply,
        courier: ServerId,
    ) {
        let Some(feed) = self.feeds.get_mut(address) else { return };
        match request {
            Request::Lookup => match reply {
                Reply::Answered(bytes) if let Ok(found) = wire::decode(&bytes) => {
                    self.looked_up(address, found, courier);
                }
                _ => feed.lookups.unanswered(),
            },
            Request::Page(link, slice) => {
                let Some(copies) = feed.page_copies(&link).find(|it| it.runs(slice.0)) else {
                    return;
                };
                let Some(download) = copies.settle(slice, reply, courier) else { return };
                let Ok(page) = Page::decode(download.content(), &link) else {
                    return copies.fail(courier);
                };
                feed.add_page(&link, page);
                self.allot_memory();
            }
            Request::Story(place, slice) => {
                let item = feed.items.get_mut(&place);
                if item.and_then(|it| it.copies.settle(slice, reply, courier)).is_some() {
                    self.evict();
                }
            }
        }
    }
}

fn is_in_time(size: u64, lane: Lane) -> bool {
    size <= lane.down_rate() * IN_TIME_SECONDS
}

fn has_unasked(copies: &Copies) -> bool {
    copies.download().is_none_or(|download| download.unasked_bytes() > 0)
}
