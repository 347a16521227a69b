//! Posting: wait for the feed's turn, publish a page that adds the entry, and announce its notice.
//!
//! Machines that post at once take turns, in the order that they came. So each gets its own number,
//! and pays for one page. One that loses its turn through a fault builds on the winner's page, and
//! if its entry got in under the winner's number, moves it to a new one.

mod closing;
mod copies;
mod delivery;
mod history;
mod order;
mod proposer;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_format::{
    FileKey,
    feed::{
        COPIES_MAX, Entry, FeedId, FeedSecret, Link, PAGE_ENTRIES_MAX, Page, Pointer,
        TITLE_BYTES_MAX,
    },
    printable::is_blank,
};
use shelf_net::{
    time::{Instant, sleep},
    wire,
};

pub use self::{closing::Closing, order::Preview};
use self::{
    delivery::Delivery,
    history::History,
    order::{Placed, PlannedPosts},
    proposer::{Base, Proposer},
};
use crate::{Client, FetchError, PublishError};

/// A poster whose announcement has failed this often gives up.
const ATTEMPTS_MAX: u32 = 16;
/// A post that is among this many newest entries is not added again.
const RECENT_ENTRIES: u64 = PAGE_ENTRIES_MAX as u64;
/// How long a post waits for a page that gives no answer, and how often it asks again.
const PAGE_PATIENCE: Duration = Duration::from_secs(60);
const PAGE_RETRY: Duration = Duration::from_secs(2);
/// A preview looks this far back for the entry that a post corrects.
const SEARCHED_ENTRIES: u64 = 200;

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
    #[error("a title must have something visible in it, and at most {TITLE_BYTES_MAX} bytes")]
    Title,
    #[error(
        "the title holds one of Lanternshelf's own secrets, which is never posted. Choose another"
    )]
    SecretInTitle,
    #[error("a story can have 1 to {COPIES_MAX} copies")]
    Copies,
    #[error("one step can add 1 to {PAGE_ENTRIES_MAX} entries")]
    Entries,
    #[error("the feed has no entry {0}")]
    NoSuchEntry(u64),
    #[error(
        "this is entry {0} already, with fewer copies. To add copies, post it as a correction of \
         that entry"
    )]
    FewerCopies(u64),
    #[error(
        "this is entry {number} already, and entry {by} corrects it, so nothing was posted. To \
         bring it back, post it as a correction of entry {by}"
    )]
    Corrected { number: u64, by: u64 },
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
    #[error("the feed's latest entries cannot be read just now, so nothing was posted. Try again")]
    Unread,
    #[error("too many machines are posting to this feed, so nothing was posted. Try again")]
    Contended,
    #[error(
        "another machine has just posted to this feed, and after that this post costs more than \
         was said, so nothing was posted. Post it again: what it has paid for still counts"
    )]
    Dearer,
    #[error(
        "the servers have no room for another feed, or for more copies in this one. Tell a steward"
    )]
    Full,
    #[error(
        "the servers did not confirm it, but it may still appear. Run the same command again, \
         which adds nothing twice"
    )]
    Unconfirmed,
    #[error("this network has no entries of the feed. Closing it all the same takes a pass")]
    Unknown,
    #[error(
        "someone else with the feed's secret has just changed it. Look at it and close it again"
    )]
    Changed,
    #[error("cannot read the story")]
    Story(#[from] FetchError),
    #[error(transparent)]
    Publish(#[from] PublishError),
}

pub(super) struct Poster {
    pub(super) client: Client,
    turns: Mutex<BTreeMap<FeedId, PostLock>>,
}

/// One client's posts to a feed go one at a time. It holds the name in the seats' line of a post
/// that did not finish, so that the next one need not wait for that place to lapse.
type PostLock = Arc<tokio::sync::Mutex<Option<[u8; 16]>>>;

/// One post's tries.
struct Attempts<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    posts: &'a [Post],
    /// The feed as it was last read.
    history: History,
    /// The order and its entries. A repeated post needs none.
    paid: Option<(Placed<'a>, Vec<Entry>)>,
    /// The page that was last published, its link, and the state that it builds on.
    draft: Option<(Page, Link, Pointer)>,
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
        may_stand_out: bool,
    ) -> Result<Posted, PostError> {
        let client = self.client.standing_out(may_stand_out);
        let _pace = client.carrier().steady_pace();
        let (mut attempts, base) = Attempts::begin(&client, secret, &posts).await?;
        if attempts.find_own().is_none() {
            attempts.pay(&base).await?;
        }
        let mut turn = self.turn(secret).lock_owned().await;
        let poster = *turn.get_or_insert(poster_name(secret, &posts));
        let mut proposer = Proposer::new(&self.client, secret, poster);
        let posted = attempts.run(&mut proposer).await.map_err(|error| match error {
            PostError::Closed => error,
            _ if proposer.may_have_announced() => PostError::Unconfirmed,
            _ => error,
        })?;
        *turn = None;
        order::finish(&self.client, secret, &posts, posted.number, attempts.placed()).await;
        Ok(posted)
    }

    pub(super) async fn preview(
        &self,
        secret: &FeedSecret,
        post: &Post,
    ) -> Result<Preview, PostError> {
        // The post that follows would come sooner if its preview did (R23).
        let _pace = self.client.carrier().steady_pace();
        let posts = std::slice::from_ref(post);
        let (attempts, base) = Attempts::begin(&self.client, secret, posts).await?;
        let mut preview = attempts.order(&base).await?.preview();
        if attempts.find_own().is_some() {
            preview.plan = Default::default();
        }
        let pointer = &attempts.history.pointer;
        if let Some(number) = post.replaces.filter(|it| pointer.last() - it < SEARCHED_ENTRIES) {
            let history = History::read(&self.client, pointer, number).await;
            preview.corrects = history.at(number).next().map(|entry| entry.title.clone());
        }
        Ok(preview)
    }

    pub(super) async fn entries(
        &self,
        secret: &FeedSecret,
    ) -> Result<Vec<(u64, Entry)>, PostError> {
        let pointer = Base::of(secret, Delivery::new(&self.client, secret).peek().await?)?.pointer;
        let from = pointer.last().saturating_sub(SEARCHED_ENTRIES) + 1;
        let history = History::read(&self.client, &pointer, from).await;
        if history.in_doubt.is_some() && history.newest.is_none() {
            return Err(PostError::Unread);
        }
        Ok(history.entries.into_iter().filter(|(number, _)| *number >= from).collect())
    }

    fn turn(&self, secret: &FeedSecret) -> PostLock {
        let mut turns = self.turns.lock();
        let is_idle = |turn: &PostLock| {
            Arc::strong_count(turn) == 1 && turn.try_lock().is_ok_and(|name| name.is_none())
        };
        turns.retain(|_, turn| !is_idle(turn));
        turns.entry(secret.address().id()).or_default().clone()
    }
}

impl Post {
    /// Refuses what can be refused without the network.
    pub fn check(&self) -> Result<(), PostError> {
        if is_blank(&self.title) || self.title.len() > TITLE_BYTES_MAX {
            return Err(PostError::Title);
        }
        if shelf_format::secrets::are_in(self.title.as_bytes()) {
            return Err(PostError::SecretInTitle);
        }
        if (1..=COPIES_MAX).contains(&self.copies) { Ok(()) } else { Err(PostError::Copies) }
    }

    /// Whether `entry` is all that this post asks for.
    fn is_met_by(&self, entry: &Entry) -> bool {
        self.repeats(entry) && entry.keys.len() >= self.copies
    }

    fn repeats(&self, entry: &Entry) -> bool {
        entry.title.trim() == self.title.trim()
            && (&entry.keys[0], entry.replaces) == (&self.key, self.replaces)
    }
}

impl<'a> Attempts<'a> {
    /// Checks the posts, and reads the feed as the couriers have it.
    async fn begin(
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
    async fn order(&self, base: &Base) -> Result<PlannedPosts<'a>, PostError> {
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
    async fn pay(&mut self, base: &Base) -> Result<(), PostError> {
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

    async fn run(&mut self, proposer: &mut Proposer<'_>) -> Result<Posted, PostError> {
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
    fn find_own(&self) -> Option<Posted> {
        let is_at = |(at, post): (u64, &Post)| self.history.at(at).any(|it| post.is_met_by(it));
        let is_own = |(first, entry): &&(u64, Entry)| {
            self.posts[0].is_met_by(entry)
                && (*first..).zip(self.posts).all(is_at)
                && self.stands(first + self.posts.len() as u64 - 1)
        };
        let (number, entry) = self.history.entries.iter().rev().find(is_own)?;
        Some(Posted { number: *number, edition: entry.edition })
    }

    fn placed(&self) -> Option<&Placed<'a>> {
        self.paid.as_ref().map(|(placed, _)| placed)
    }
}

/// A name that the same posts to the same feed always get, and that only its secret can work out.
fn poster_name(secret: &FeedSecret, posts: &[Post]) -> [u8; 16] {
    let asked = posts.iter().map(|it| (&it.title, it.key.expose_text(), it.replaces));
    let ticket = copies::ticket(secret, &wire::encode(&asked.collect::<Vec<_>>()), 1);
    *ticket.first_chunk().expect("a name is shorter")
}

/// Refuses a correction of an entry that would not come before it.
fn check_corrections(
    replaces: impl Iterator<Item = Option<u64>>,
    last: u64,
) -> Result<(), PostError> {
    let missing = |(before, old): (u64, Option<u64>)| old.filter(|old| !(1..=before).contains(old));
    (last..).zip(replaces).find_map(missing).map_or(Ok(()), |old| Err(PostError::NoSuchEntry(old)))
}
