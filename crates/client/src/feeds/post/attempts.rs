//! One post's tries: read the feed, pay, publish a page and announce it, until one is confirmed.

use std::time::Duration;

use super::{
    Post, PostError, Posted,
    delivery::Delivery,
    history::History,
    order::{Placed, PlannedPosts},
    proposer::{Base, Proposer},
};
use crate::{Client, PublishError};
use shelf_format::feed::{Entry, FeedSecret, Link, PAGE_ENTRIES_MAX, Page, Pointer};
use shelf_net::time::{Instant, sleep};

/// A poster whose announcement has failed this often gives up.
const ATTEMPTS_MAX: u32 = 16;
/// A post that is among this many newest entries is not added again.
const RECENT_ENTRIES: u64 = PAGE_ENTRIES_MAX as u64;
/// How long a post waits for a page that gives no answer, and how often it asks again.
const PAGE_PATIENCE: Duration = Duration::from_secs(60);
const PAGE_RETRY: Duration = Duration::from_secs(2);

pub(super) struct Attempts<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    posts: &'a [Post],
    /// The feed as it was last read.
    pub(super) history: History,
    /// The order and its entries. A repeated post needs none.
    paid: Option<(Placed<'a>, Vec<Entry>)>,
    /// The page that was last published, its link, and the state that it builds on.
    draft: Option<(Page, Link, Pointer)>,
    /// The lowest number that the first entry has been announced under.
    announced_from: Option<u64>,
}

impl<'a> Attempts<'a> {
    /// Checks the posts, and reads the feed as the couriers have it.
    pub(super) async fn begin(
        client: &'a Client,
        secret: &'a FeedSecret,
        posts: &'a [Post],
    ) -> Result<(Self, Base), PostError> {
        if !(1..=PAGE_ENTRIES_MAX).contains(&posts.len()) {
            return Err(PostError::Entries);
        }
        posts.iter().try_for_each(Post::check)?;
        client.has_pass().then_some(()).ok_or(PublishError::NoPass)?;
        let base = Base::of(secret, Delivery::new(client, secret).peek().await?)?;
        let history = History::default();
        let mut this =
            Self { client, secret, posts, history, paid: None, draft: None, announced_from: None };
        this.read(&base.pointer).await?;
        Ok((this, base))
    }

    /// Copies cost room for good, so a post that is sure to fail must fail here.
    pub(super) async fn order(&self, base: &Base) -> Result<PlannedPosts<'a>, PostError> {
        check_corrections(self.posts.iter().map(|post| post.replaces), base.pointer.last())?;
        let is_short =
            |entry| self.posts.iter().any(|it| it.repeats(entry) && !it.is_met_by(entry));
        let short = self.history.entries.iter().rfind(|(at, it)| is_short(it) && self.stands(*at));
        if let (Some((number, _)), None) = (short, self.find_own()) {
            return Err(PostError::FewerCopies(*number));
        }
        PlannedPosts::new(self.client, self.secret, self.posts, base).await
    }

    /// Checks the whole cost, and makes the entries with their copies.
    pub(super) async fn pay(&mut self, base: &Base) -> Result<(), PostError> {
        let placed = self.order(base).await?.place().await?;
        let entry = |(post, (keys, size)): (&Post, _)| Entry {
            replaces: post.replaces,
            ..Entry::new(post.title.clone(), keys, size)
        };
        let entries = self.posts.iter().zip(placed.stories().await?).map(entry).collect();
        self.paid = Some((placed, entries));
        // On a slow lane that takes minutes, and other machines should not wait for it.
        self.client.await_randomizers().await;
        Ok(())
    }

    pub(super) async fn run(&mut self, proposer: &mut Proposer<'_>) -> Result<Posted, PostError> {
        for _ in 0..ATTEMPTS_MAX {
            let base = proposer.claim(self.placed()).await?;
            let own = tokio::select! {
                biased;
                own = self.prepare(&base) => own?,
                never = proposer.keep_turn() => match never {},
            };
            let number = own.map_or(base.pointer.last() + 1, |own| own.number);
            self.announced_from = Some(number.min(self.announced_from.unwrap_or(number)));
            // An entry that is there already may have reached too few servers, so it is announced too.
            let draft = self.draft.as_ref().filter(|_| own.is_none());
            let next = |edition| match draft {
                Some((_, link, _)) => base.pointer.advanced(Link { edition, ..link.clone() }),
                None => base.pointer.clone(),
            };
            let page = draft.map(|(page, ..)| page).or(self.history.newest.as_ref());
            if let Some(edition) = proposer.announce(self.placed(), &base, page, next).await? {
                return Ok(own.unwrap_or(Posted { number, edition }));
            }
        }
        Err(PostError::Contended)
    }

    /// Finds the posts in `base` under numbers of their own, or else sees to it that `draft` adds them.
    async fn prepare(&mut self, base: &Base) -> Result<Option<Posted>, PostError> {
        let pointer = &base.pointer;
        if self.draft.as_ref().is_some_and(|(.., built_on)| built_on == pointer) {
            return Ok(None);
        }
        self.read(pointer).await?;
        let own = self.find_own();
        let is_alone = |number| self.history.at(number).nth(1).is_none();
        if own.is_some_and(|own| (own.number..).take(self.posts.len()).all(is_alone)) {
            return Ok(own);
        }
        if self.paid.is_none() {
            self.pay(base).await?;
        }
        let (placed, entries) = self.paid.as_ref().expect("it has just been paid for");
        check_corrections(entries.iter().map(|entry| entry.replaces), pointer.last())?;
        placed.check_cost(base)?;
        let mut entries = entries.clone();
        for (at, entry) in (0..).zip(&mut entries) {
            let mut replaced = entry.replaces.into_iter().flat_map(|it| self.history.at(it));
            entry.replaced_mark =
                replaced.next().filter(|_| replaced.next().is_none()).map(Entry::mark);
            // The other entry with its number may have been confirmed.
            if let Some(number) = own.map(|own| own.number + at) {
                let old = self.history.at(number).find(|it| it.is_like(entry));
                entry.moved_from = old.and_then(|it| it.moved_from).or(Some(number));
            }
        }
        // If the newest page cannot be found, the new one only links to it. Otherwise whoever
        // took that page's holders would stop the feed for good.
        let page = Page::after(self.secret.name(), pointer, self.history.newest.as_ref(), &entries);
        let link =
            Link { number: page.last(), edition: 0, keys: placed.page(&page, pointer).await? };
        self.draft = Some((page, link, pointer.clone()));
        Ok(None)
    }

    /// Reads the recent entries, and all that an earlier announcement could be among. A page that
    /// gives no answer may hold the posts, so it is waited for.
    async fn read(&mut self, pointer: &Pointer) -> Result<(), PostError> {
        let recent = pointer.last().saturating_sub(RECENT_ENTRIES) + 1;
        let announced = self.announced_from.unwrap_or(u64::MAX);
        let (mut from, started) = (recent.min(announced), Instant::now());
        let mut is_fresh =
            self.history.pointer == *pointer && self.history.is_whole_from(announced);
        loop {
            if !is_fresh {
                self.history = History::read(self.client, pointer, from).await;
            }
            let own = self.find_own().map(|it| it.number);
            let link = own.and_then(|own| self.history.missing_link(own));
            let is_plain = self.posts.iter().all(|post| post.replaces.is_none());
            match (own, link) {
                // Another branch may have its number too.
                (Some(own), _) if own < from => from = own,
                (Some(_), _) if is_plain && self.history.in_doubt < own => {
                    return self.check_repeat();
                }
                _ if self.history.in_doubt.is_some() => {
                    if self.client.carrier().awake_since(started) >= PAGE_PATIENCE {
                        return Err(PostError::Unread);
                    }
                    sleep(PAGE_RETRY).await;
                }
                (_, Some(link)) => from = link,
                _ if own.is_some() || self.history.is_whole_from(announced) => return Ok(()),
                _ => return Err(PostError::Unconfirmed),
            }
            is_fresh = false;
        }
    }

    /// Followers would not take a repeat of a corrected entry for news.
    fn check_repeat(&self) -> Result<(), PostError> {
        let number = self.find_own().map_or(0, |it| it.number);
        let old = self.history.at(number).find(|it| self.posts[0].is_met_by(it));
        let corrects = |it: &&(u64, Entry)| old.is_some_and(|old| it.1.corrects(old, number));
        let later =
            self.history.entries.iter().filter(|it| it.0 >= number + self.posts.len() as u64);
        match later.rev().find(corrects) {
            Some((by, _)) if !self.has_announced(number) => {
                Err(PostError::Corrected { number, by: *by })
            }
            _ => Ok(()),
        }
    }

    /// What this very command got in is posted, whatever has followed it.
    fn has_announced(&self, number: u64) -> bool {
        self.announced_from.is_some_and(|from| number >= from)
    }

    /// Whether entry `number` counts as an earlier post of the same thing.
    fn stands(&self, number: u64) -> bool {
        self.has_announced(number) || !self.history.is_superseded(number)
    }

    /// Where the posts are in the feed as it was last read.
    pub(super) fn find_own(&self) -> Option<Posted> {
        let is_at = |(at, post): (u64, &Post)| self.history.at(at).any(|it| post.is_met_by(it));
        let is_own = |(first, entry): &&(u64, Entry)| {
            self.posts[0].is_met_by(entry)
                && (*first..).zip(self.posts).all(is_at)
                && self.stands(first + self.posts.len() as u64 - 1)
        };
        let (number, entry) = self.history.entries.iter().rev().find(is_own)?;
        Some(Posted { number: *number, edition: entry.edition })
    }

    pub(super) fn placed(&self) -> Option<&Placed<'a>> {
        self.paid.as_ref().map(|(placed, _)| placed)
    }
}

/// Refuses a correction of an entry that would not come before it.
fn check_corrections(
    replaces: impl Iterator<Item = Option<u64>>,
    last: u64,
) -> Result<(), PostError> {
    let missing = |(before, old): (u64, Option<u64>)| old.filter(|old| !(1..=before).contains(old));
    (last..).zip(replaces).find_map(missing).map_or(Ok(()), |old| Err(PostError::NoSuchEntry(old)))
}
