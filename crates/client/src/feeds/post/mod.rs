//! Posting: wait for the feed's turn, publish a page that adds the entry, and announce its notice.
//!
//! Machines that post at once take turns, in the order that they came. So each gets its own number,
//! and pays for one page. One that loses its turn through a fault builds on the winner's page, and
//! if its entry got in under the winner's number, moves it to a new one.

mod attempts;
mod closing;
mod copies;
mod delivery;
mod history;
mod order;
mod proposer;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_format::{
    FileKey,
    feed::{COPIES_MAX, Entry, FeedId, FeedSecret, PAGE_ENTRIES_MAX, TITLE_BYTES_MAX},
    printable::is_blank,
};
use shelf_net::wire;

use self::{
    attempts::Attempts,
    delivery::Delivery,
    history::History,
    proposer::{Base, Proposer},
};
pub use self::{closing::Closing, order::Preview};
use crate::{Client, FetchError, PublishError};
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

/// A name that the same posts to the same feed always get, and that only its secret can work out.
fn poster_name(secret: &FeedSecret, posts: &[Post]) -> [u8; 16] {
    let asked = posts.iter().map(|it| (&it.title, it.key.expose_text(), it.replaces));
    let ticket = copies::ticket(secret, &wire::encode(&asked.collect::<Vec<_>>()), 1);
    *ticket.first_chunk().expect("a name is shorter")
}
