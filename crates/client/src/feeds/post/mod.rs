//! Posting: publish a page that adds the entry, then have the witnesses agree on its notice.
//!
//! A poster that loses a race builds on the winner's page and tries again. So machines that post
//! at once get different numbers, and neither entry is lost.

mod copies;
mod order;
mod proposer;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use shelf_format::{
    FileKey,
    feed::{
        COPIES_MAX, Entry, FeedId, FeedSecret, Keys, Link, PAGE_ENTRIES_MAX, Page, Pointer,
        TITLE_BYTES_MAX,
    },
};

pub use self::order::Preview;
use self::{
    order::{Order, Placed},
    proposer::Proposer,
};
use super::worker::read_page;
use crate::{Client, FetchError, PublishError};

/// A poster that has lost this many races in a row gives up.
const ATTEMPTS_MAX: u32 = 64;
/// Tries at each copy of a page.
const PAGE_TRIES: usize = 3;

/// An entry to add.
#[derive(Clone)]
pub struct Post {
    pub title: String,
    pub key: FileKey,
    /// The number of an earlier entry that this one corrects.
    pub replaces: Option<u64>,
    /// With more than 1, the story is published again until it has so many independent copies.
    pub copies: usize,
}

/// An entry that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posted {
    pub number: u64,
    /// When readers will see it, in seconds since 1970.
    pub edition: u64,
}

/// Why a post or a closing failed.
#[derive(Debug, thiserror::Error)]
pub enum PostError {
    #[error("a title must not be empty or longer than {TITLE_BYTES_MAX} bytes")]
    Title,
    #[error("a story can have 1 to {COPIES_MAX} copies")]
    Copies,
    #[error("one step can add 1 to {PAGE_ENTRIES_MAX} entries")]
    Entries,
    #[error("the feed has no entry {0}")]
    NoSuchEntry(u64),
    #[error("the feed is closed. Create a new one")]
    Closed,
    #[error(
        "someone else with the feed's secret has made it unusable. Close it, and create a new one"
    )]
    Spoiled,
    #[error("the feed was last written by a newer Lanternshelf. Update the program")]
    Newer,
    #[error("too few of the network's servers answer, so nothing was posted. Try again later")]
    NoQuorum,
    #[error("too many machines are posting to this feed, so nothing was posted. Try again")]
    Contended,
    #[error("the servers have no room for another feed. Tell a steward")]
    Full,
    #[error(
        "the servers did not confirm it, but it may still appear. Look at the feed after its next \
         edition before you try again"
    )]
    Unconfirmed,
    #[error("cannot read the story")]
    Story(#[from] FetchError),
    #[error(transparent)]
    Publish(#[from] PublishError),
}

pub(super) struct Poster {
    client: Client,
    /// One client's posts to a feed take turns, so that they do not race each other.
    turns: Mutex<BTreeMap<FeedId, Weak<tokio::sync::Mutex<()>>>>,
}

/// One post's tries.
struct Attempts<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    placed: &'a Placed<'a>,
    entries: Vec<Entry>,
    /// The page that was last published, and the state that it builds on.
    draft: Option<(Link, Pointer)>,
    /// The lowest number that the first entry has been announced under.
    announced_from: Option<u64>,
}

impl Poster {
    pub(super) fn new(client: Client) -> Self {
        Self { client, turns: Mutex::default() }
    }

    pub(super) async fn post(
        &self,
        secret: &FeedSecret,
        posts: Vec<Post>,
    ) -> Result<Posted, PostError> {
        let client = &self.client;
        let placed = &self.order(secret, &posts).await?.place().await?;
        let entries =
            posts.iter().zip(placed.stories().await?).map(|it| entry(secret, it)).collect();

        let _turn = self.turn(secret).lock_owned().await;
        let mut proposer = Proposer::new(client, secret)?.paying_through(placed);
        let mut attempts =
            Attempts { client, secret, placed, entries, draft: None, announced_from: None };
        let posted = attempts.run(&mut proposer).await.map_err(|error| match error {
            PostError::Closed => error,
            _ if proposer.may_have_announced() => PostError::Unconfirmed,
            _ => error,
        })?;
        placed.finish().await;
        Ok(posted)
    }

    pub(super) async fn preview(
        &self,
        secret: &FeedSecret,
        post: &Post,
    ) -> Result<Preview, PostError> {
        Ok(self.order(secret, std::slice::from_ref(post)).await?.preview().await)
    }

    /// Copies cost room for good, so a post that is sure to fail must fail here.
    async fn order<'a>(
        &'a self,
        secret: &'a FeedSecret,
        posts: &'a [Post],
    ) -> Result<Order<'a>, PostError> {
        if !(1..=PAGE_ENTRIES_MAX).contains(&posts.len()) {
            return Err(PostError::Entries);
        }
        posts.iter().try_for_each(Post::check)?;
        let (mut proposer, mut newest) = (Proposer::new(&self.client, secret)?, None);
        if self.client.wallet().is_some()
            || posts.iter().any(|it| it.copies > 1 || it.replaces.is_some())
        {
            let _turn = self.turn(secret).lock_owned().await;
            let base;
            (base, newest) = proposer.look().await?;
            check_corrections(posts.iter().map(|post| post.replaces), base.last())?;
        }
        Order::new(&self.client, secret, posts, newest.as_ref()).await
    }

    pub(super) async fn close(
        &self,
        secret: &FeedSecret,
        trusted: Option<u64>,
    ) -> Result<Posted, PostError> {
        Proposer::new(&self.client, secret)?.close(trusted).await
    }

    fn turn(&self, secret: &FeedSecret) -> Arc<tokio::sync::Mutex<()>> {
        let (mut turns, feed) = (self.turns.lock(), secret.address().id());
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&feed).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(feed, Arc::downgrade(&turn));
        turn
    }
}

impl Post {
    /// Refuses what can be refused without the network.
    pub fn check(&self) -> Result<(), PostError> {
        if self.title.trim().is_empty() || self.title.len() > TITLE_BYTES_MAX {
            return Err(PostError::Title);
        }
        if (1..=COPIES_MAX).contains(&self.copies) { Ok(()) } else { Err(PostError::Copies) }
    }
}

impl Attempts<'_> {
    async fn run(&mut self, proposer: &mut Proposer<'_>) -> Result<Posted, PostError> {
        for _ in 0..ATTEMPTS_MAX {
            let pointer = proposer.claim().await?;
            let edition = proposer.edition();
            let (next, posted) = match &self.draft {
                Some((page, base)) if *base == pointer => {
                    let posted = Posted { number: pointer.last() + 1, edition };
                    (pointer.advanced(Link { edition, ..page.clone() }), posted)
                }
                // It got in although the answer was lost, but perhaps with too few witnesses.
                _ if let Some(posted) = self.find_own(&pointer).await? => (pointer, posted),
                _ => {
                    // This takes long, so the claim is made again afterwards.
                    self.draft = Some((self.publish_page(&pointer).await?, pointer));
                    continue;
                }
            };
            self.announced_from = Some(posted.number.min(self.announced_from.unwrap_or(u64::MAX)));
            if proposer.announce(edition, None, &next).await? {
                return Ok(posted);
            }
        }
        Err(PostError::Contended)
    }

    /// Looks for the first entry in the pages that an earlier announcement could have reached.
    async fn find_own(&self, pointer: &Pointer) -> Result<Option<Posted>, PostError> {
        let Some(from) = self.announced_from else { return Ok(None) };
        let mut next = pointer.newest.clone();
        while let Some(link) = next.filter(|link| link.number >= from) {
            let page = read_copies(self.client, &link).await.ok_or(PostError::Unconfirmed)?;
            if let Some((number, own)) = page.numbered().find(|it| it.1.id == self.entries[0].id) {
                return Ok(Some(Posted { number, edition: own.edition }));
            }
            next = page.earlier.filter(|_| page.first > from);
        }
        Ok(None)
    }

    /// Publishes the page that adds the entries to `pointer`. Its link has no edition yet.
    async fn publish_page(&self, pointer: &Pointer) -> Result<Link, PostError> {
        check_corrections(self.entries.iter().map(|entry| entry.replaces), pointer.last())?;
        // If the newest page cannot be found, the new one only links to it. Otherwise whoever
        // took that page's holders would stop the feed for good.
        let newest = match &pointer.newest {
            Some(link) => read_copies(self.client, link).await,
            None => None,
        };
        let page = Page::after(self.secret.name(), pointer, newest, &self.entries);
        let keys = self.placed.page(&page, pointer).await?;
        Ok(Link { number: page.last(), edition: 0, keys })
    }
}

/// A repeated post gets the same id, so that its page is the one that is paid for.
fn entry(secret: &FeedSecret, (post, (keys, size)): (&Post, (Keys, u64))) -> Entry {
    let asked = shelf_net::wire::encode(&(&post.title, post.key.expose_text(), post.replaces));
    let id = *copies::ticket(secret, &asked, 0).first_chunk().expect("an id is shorter");
    Entry { id, title: post.title.clone(), keys, size, replaces: post.replaces, edition: 0 }
}

async fn read_copies(client: &Client, link: &Link) -> Option<Page> {
    for key in link.keys.iter().cycle().take(PAGE_TRIES * link.keys.len()) {
        let page = read_page(client, link, key, client.carrier().flow()).await;
        if page.is_some() {
            return page;
        }
    }
    None
}

/// Refuses a correction of an entry that would not come before it.
fn check_corrections(
    replaces: impl Iterator<Item = Option<u64>>,
    last: u64,
) -> Result<(), PostError> {
    let missing = |(before, old): (u64, Option<u64>)| old.filter(|old| !(1..=before).contains(old));
    (last..).zip(replaces).find_map(missing).map_or(Ok(()), |old| Err(PostError::NoSuchEntry(old)))
}
