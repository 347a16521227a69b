//! All followed feeds, and which of their stories to keep in memory.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::Rng;
use shelf_format::{
    FileKey,
    feed::{Address, CLOSINGS_MAX, Notice},
    layout::PIECE_BYTES,
};
use shelf_net::{identity::ServerId, time::Instant};

use super::{
    EntryId, FOLLOWS_MAX, FollowError, Followed, Settings, Story,
    feed::{Feed, Place},
    listening::Cause,
    lookups::Lookups,
    snapshot::kept_bytes,
    tasks::Rank,
};
use crate::Client;

/// A feed that stays unconfirmed is looked up about this often.
const RECHECK: Duration = Duration::from_secs(10 * 60);

pub(super) struct Library {
    pub(super) client: Client,
    pub(super) settings: Settings,
    pub(super) feeds: BTreeMap<Address, Feed>,
    /// What the roster names, even if the reader has unfollowed it.
    pub(super) front_page: Option<Address>,
    /// The front page is followed only because the roster names it.
    pub(super) is_front_page_borrowed: bool,
    /// The reader keeps follows and stories.
    pub(super) is_kept: bool,
    /// The start or the return that the feeds' holds count from.
    pub(super) woke_at: Instant,
    /// Counts the downloads that have been started.
    pub(super) downloads: u64,
    /// Some stories are in memory only because nothing needs their room yet.
    has_leftovers: bool,
}

impl Library {
    pub(super) fn new(client: Client, settings: Settings) -> Self {
        let woke_at = client.carrier().heard().woke_at;
        Self {
            client,
            settings,
            feeds: BTreeMap::new(),
            front_page: None,
            is_front_page_borrowed: false,
            is_kept: false,
            woke_at,
            downloads: 0,
            has_leftovers: false,
        }
    }

    /// Follows all of `addresses`, or none if that would make more than `follows_max`.
    pub(super) fn follow(
        &mut self,
        addresses: &[Address],
        follows_max: usize,
        cause: Cause,
    ) -> Result<(), FollowError> {
        let new: BTreeSet<_> = addresses.iter().filter(|it| !self.feeds.contains_key(it)).collect();
        if !new.is_empty() && self.feeds.len() + new.len() > follows_max {
            return Err(FollowError);
        }
        for address in new {
            let lookups = Lookups::new(self.hold(cause));
            self.feeds.insert(address.clone(), Feed::new(address.clone(), lookups));
        }
        self.is_front_page_borrowed &= !addresses.iter().any(|it| self.is_front_page(it));
        Ok(())
    }

    /// As [`follow`](Self::follow), at the reader's wish. What appears from now on is new, however
    /// long the feed's first lookup takes.
    pub(super) fn follow_from_now(&mut self, addresses: &[Address]) -> Result<(), FollowError> {
        let now = self.time().as_secs();
        let new = BTreeSet::from_iter(addresses.iter().filter(|it| !self.feeds.contains_key(it)));
        self.follow(addresses, FOLLOWS_MAX, Cause::Asked)?;
        let added = self.feeds.values_mut().filter(|feed| new.contains(&feed.address));
        added.for_each(|feed| feed.new_after = Some(now));
        self.listen();
        Ok(())
    }

    /// A reader who unfollows the front page does not get the next one either.
    pub(super) fn unfollow(&mut self, address: &Address) -> bool {
        let was_followed = self.feeds.remove(address).is_some();
        self.settings.front_page &= !(was_followed && self.is_front_page(address));
        self.allot_memory();
        was_followed
    }

    /// Follows the front page that the roster now names, in place of the last. A reader who keeps
    /// stories goes on following that, so as to lose none.
    pub(super) fn update_front_page(&mut self) {
        let roster = self.client.carrier().directory().current();
        let named = roster.front_page().and_then(|bytes| bytes.try_into().ok());
        let named = named.as_ref().map(Address::from_bytes);
        if named == self.front_page {
            return;
        }
        let old = std::mem::replace(&mut self.front_page, named.clone());
        let stays =
            |old| self.is_kept && self.feeds.get(old).is_some_and(|it| !it.items.is_empty());
        if let Some(old) =
            old.as_ref().filter(|old| self.is_front_page_borrowed && !stays(old)).cloned()
        {
            self.feeds.remove(&old);
            self.allot_memory();
        }
        let new = named.filter(|new| self.settings.front_page && !self.feeds.contains_key(new));
        self.is_front_page_borrowed =
            new.is_some_and(|new| self.follow(&[new], FOLLOWS_MAX, Cause::FrontPage).is_ok());
    }

    pub(super) fn is_front_page(&self, address: &Address) -> bool {
        self.front_page.as_ref() == Some(address)
    }

    /// Takes a courier's answer to a lookup.
    pub(super) fn looked_up(&mut self, address: &Address, found: Vec<Notice>, courier: ServerId) {
        let rest = self.client.carrier().host().rng().random_range(RECHECK / 2..RECHECK * 3 / 2);
        let Some(feed) = self.feeds.get_mut(address) else { return };
        feed.lookups.answered(courier, Instant::now(), rest);
        if found.is_empty() && feed.state.is_none() {
            feed.count_as_new_after(Some(0));
        }
        if found.iter().take(CLOSINGS_MAX).filter(|notice| feed.hear(notice, None)).count() > 0 {
            self.allot_memory();
        }
        self.listen();
    }

    pub(super) fn followed(&self) -> Vec<Followed> {
        let view = |feed: &Feed| Followed {
            address: feed.address.clone(),
            name: feed.name.clone(),
            is_front_page: self.is_front_page(&feed.address),
            closed: feed.closed().is_some(),
            forked: feed.is_forked(),
            checking: feed.is_checking(),
            incomplete: feed.is_incomplete(),
            unconfirmed: feed.lookups.is_unconfirmed(),
            is_found: feed.state.is_some(),
        };
        self.feeds.values().map(view).collect()
    }

    pub(super) fn stories(&self, key: Option<&FileKey>) -> Vec<Story> {
        let mut stories: Vec<_> = self.feeds.values().flat_map(|feed| feed.stories(key)).collect();
        // Stable, so one feed's entries of one release time stay in order.
        stories.sort_by_key(|story| Reverse(story.edition));
        stories
    }

    pub(super) fn mark_listed(&mut self, EntryId(address, number, short_hash): EntryId) {
        let Some(feed) = self.feeds.get_mut(&address) else { return };
        for (_, item) in feed.items.range_mut((number, 0)..=(number, u8::MAX)) {
            item.is_listed |=
                super::Label { number, mark: Some(short_hash) }.fits(number, &item.entry);
        }
    }

    /// The stories that have a claim to room, newest first, each with its time and the index of its
    /// feed. While several feeds are followed, none gets over half, so one cannot push out all others.
    fn planned(&self) -> Vec<(u64, usize, Place)> {
        let Settings { story_bytes_max, memory_bytes, .. } = self.settings;
        let share = memory_bytes / self.feeds.len().clamp(1, 2) as u64;
        let mut candidates = Vec::new();
        for (index, feed) in self.feeds.values().enumerate() {
            let trusted = feed.closed().unwrap_or(u64::MAX);
            // A story that was kept on a faster lane stays.
            let eligible = feed.timeline().filter(|(_, place, item)| {
                place.0 <= trusted && (item.entry.size <= story_bytes_max || item.is_ready())
            });
            let mut room = share;
            candidates.extend(eligible.map_while(|(time, place, item)| {
                let bytes = memory_for(item.entry.size);
                room = room.checked_sub(bytes)?;
                Some((Reverse(time), index, Reverse(place), bytes))
            }));
        }
        candidates.sort_unstable();
        let mut room = memory_bytes;
        let fitting = candidates.into_iter().map_while(|(time, index, place, bytes)| {
            room = room.checked_sub(bytes)?;
            Some((time.0, index, place.0))
        });
        fitting.collect()
    }

    /// Frees those of the stories that came `early`, before the kept ones were restored, which would
    /// not have been fetched beside them.
    pub(super) fn spare_restored(&mut self, early: &BTreeSet<(usize, Place)>) {
        let planned = self.planned();
        let wanted = BTreeSet::from_iter(self.sparing_newer(planned.clone(), early));
        let mut feeds = Vec::from_iter(self.feeds.values_mut());
        for (_, index, place) in planned.into_iter().filter(|it| !wanted.contains(it)) {
            feeds[index].items.get_mut(&place).expect("it was just listed").copies.release();
        }
    }

    /// Leaves out the `wanted` stories that would take the room of newer ones which have arrived.
    /// Those in `early` are judged as if they had not.
    fn sparing_newer(
        &self,
        mut wanted: Vec<(u64, usize, Place)>,
        early: &BTreeSet<(usize, Place)>,
    ) -> Vec<(u64, usize, Place)> {
        let feeds = Vec::from_iter(self.feeds.values());
        let listed = BTreeSet::from_iter(wanted.iter().map(|(_, index, place)| (*index, *place)));
        let (mut room, mut leftovers) = (self.settings.memory_bytes, Vec::new());
        for (time, index, place) in
            self.ready().into_iter().filter(|it| !early.contains(&(it.1, it.2)))
        {
            let held = feeds[index].items[&place].copies.arrived().expect("it is ready");
            let bytes = kept_bytes(held.encoded_bytes_max() as u64);
            if listed.contains(&(index, place)) {
                room = room.saturating_sub(bytes);
            } else if feeds[index].closed().is_none_or(|trusted| place.0 <= trusted) {
                leftovers.push((time, bytes));
            }
        }
        let (mut leftovers, mut newer) = (leftovers.into_iter().peekable(), 0);
        wanted.retain(|(time, index, place)| {
            while let Some((_, bytes)) = leftovers.next_if(|(other, _)| other > time) {
                newer += bytes;
            }
            let item = &feeds[*index].items[place];
            if !item.is_ready() || early.contains(&(*index, *place)) {
                let bytes = memory_for(item.entry.size);
                if newer > 0 && newer + bytes > room {
                    return false;
                }
                room = room.saturating_sub(bytes);
            }
            true
        });
        wanted
    }

    /// Queues the stories that are [planned](Self::planned), and gives up fetching the rest.
    pub(super) fn allot_memory(&mut self) {
        let wanted = self.sparing_newer(self.planned(), &BTreeSet::new());
        let now = self.time();
        let lane = self.client.carrier().lane();
        let mut feeds: Vec<_> = self.feeds.values_mut().collect();
        for feed in &mut feeds {
            feed.items.values_mut().for_each(|item| item.is_wanted = false);
            feed.queue.clear();
        }
        for (time, index, place) in wanted {
            let Feed { items, queue, .. } = &mut *feeds[index];
            let item = items.get_mut(&place).expect("it was just listed");
            item.is_wanted = true;
            queue.extend((!item.is_ready()).then(|| (Rank::of(item, time, now, lane), place)));
        }
        for feed in feeds {
            feed.queue.sort_by_key(|(rank, _)| *rank);
            let trusted = feed.closed().unwrap_or(u64::MAX);
            for (place, item) in feed.items.iter_mut().filter(|(_, it)| !it.is_wanted) {
                if place.0 <= trusted && item.is_ready() {
                    self.has_leftovers = true;
                } else {
                    item.copies.release();
                }
            }
        }
        self.evict();
    }

    /// The stories that have arrived, newest first, each with its time and the index of its feed.
    pub(super) fn ready(&self) -> Vec<(u64, usize, Place)> {
        let mut ready = Vec::new();
        for (index, feed) in self.feeds.values().enumerate() {
            let items = feed.timeline().filter(|(.., item)| item.is_ready());
            ready.extend(items.map(|(time, place, _)| (time, index, place)));
        }
        ready.sort_unstable_by_key(|&(time, index, place)| (Reverse(time), index, Reverse(place)));
        ready
    }

    /// Frees the stories whose room others have taken. One that is only expected takes none, since
    /// it may never come.
    pub(super) fn evict(&mut self) {
        if !std::mem::take(&mut self.has_leftovers) {
            return;
        }
        let (mut ready, mut room) = (self.ready(), self.settings.memory_bytes);
        let (mut feeds, mut counted) = (Vec::from_iter(self.feeds.values_mut()), BTreeSet::new());
        ready.sort_by_key(|(_, index, place)| !feeds[*index].items[place].is_wanted);
        for (_, index, place) in ready {
            let item = feeds[index].items.get_mut(&place).expect("it was just listed");
            let held = item.copies.arrived().expect("it is ready");
            // Several entries may share one story.
            let story = Arc::as_ptr(held);
            let bytes = match counted.contains(&story) {
                true => 0,
                false => kept_bytes(held.encoded_bytes_max() as u64),
            };
            if item.is_wanted || bytes <= room {
                room = room.saturating_sub(bytes);
                counted.insert(story);
                self.has_leftovers |= !item.is_wanted;
            } else {
                item.copies.release();
            }
        }
    }
}

/// The most that a story takes, with its index and its head, in memory or on the disk.
fn memory_for(size: u64) -> u64 {
    kept_bytes(size + size / 128 + PIECE_BYTES as u64)
}
