//! Posting: wait for the feed's turn, publish a page that adds the entry, and announce its notice.
//!
//! Machines that post at once take turns, in the order that they came. So each gets its own number,
//! and pays for one page. One that loses its turn through a fault builds on the winner's page, and
//! if its entry got in under the winner's number, moves it to a new one.

mod attempts;
mod closing;
mod copies;
mod delivery;
mod given;
mod history;
mod order;
mod own_work;
mod proposer;
mod repeats;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use shelf_format::{
    FileKey,
    feed::{COPIES_MAX, Entry, FeedId, FeedSecret, Label, PAGE_ENTRIES_MAX, TITLE_BYTES_MAX},
    printable::is_blank,
};
use shelf_net::wire;

use self::{
    attempts::Attempts,
    delivery::Delivery,
    given::Given,
    history::History,
    proposer::{Base, Proposer},
};
pub use self::{
    closing::{Closing, Endorsed},
    order::{Preview, Surcharge},
};
use crate::{Client, FetchError, PublishError};

/// An owner is shown this many of the newest entries.
const LISTED_ENTRIES: u64 = 200;

/// An entry to add.
#[derive(Clone)]
pub struct Post {
    pub title: String,
    pub key: FileKey,
    /// The entry that this one corrects, which must be its story's newest version.
    pub replaces: Option<Label>,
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
    /// Their places in the step, from 1.
    #[error(
        "posts {0} and {1} of this step are the same, or correct the same entry, so nothing was \
         posted. Leave one out"
    )]
    Twice(usize, usize),
    #[error("the feed has no entry {0} on the servers that answer. If it was confirmed, try later")]
    NoSuchEntry(Label),
    /// Each one's label, and what it corrects. No error holds a title (R15).
    #[error(
        "several entries have that number, so nothing was posted. Say which one this corrects: \
         {}. A preview, as with --dry-run, shows the chosen one's title",
        Vec::from_iter(.0.iter().map(choice)).join(", or ")
    )]
    Shared(Vec<(Label, Option<Label>)>),
    #[error(
        "entry {label} has been corrected already, so nothing was posted. The story's newest \
         version is entry {newest}. To change it, post a correction of entry {newest}"
    )]
    Outdated { label: Label, newest: Label },
    #[error("one of these is entry {0} already, so nothing was posted")]
    PartlyPosted(u64),
    #[error(
        "this is entry {0} already, but the feed has too many branches to confirm that. The next \
         new post joins them"
    )]
    Tangled(u64),
    #[error(
        "this is entry {0} already, but another entry has that number too, and may be the one that \
         was confirmed, so nothing was posted. If this one never printed a number, post it as a \
         correction of entry {0}"
    )]
    Contested(Label),
    #[error(
        "some of the feed's entries up to number {0} cannot be read just now, so nothing was \
         posted: this could repeat one, or undo a correction. Try again later. If they are lost \
         and you know that this post is new, add --despite-gaps"
    )]
    Gap(u64),
    #[error(
        "this is entry {0} already, with fewer copies. To add copies, post it as a correction of \
         that entry"
    )]
    FewerCopies(u64),
    #[error(
        "this is entry {number} already, and entry {by} corrects it, so nothing was posted. To \
         bring it back, post it as a correction of entry {by}"
    )]
    Corrected { number: u64, by: Label },
    #[error(
        "entry {label} is shown as corrected by entry {by}, which may be of another story, so \
         nothing was posted. If it is the same story, correct entry {by}. If not, post this as a \
         correction of entry {own}"
    )]
    MaybeCorrected { label: Label, by: Label, own: Label },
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
    #[error("the feed's latest entries cannot be read just now. Try again")]
    Unread,
    #[error("too many machines are posting to this feed, so nothing was posted. Try again")]
    Contended,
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
        "another machine has posted to the feed or closed it since it was read. Close it again, to \
         see what it holds now. If a thief keeps posting, name your last entry with --after"
    )]
    Changed,
    #[error("cannot read the story")]
    Story(#[from] FetchError),
    #[error(transparent)]
    Publish(#[from] PublishError),
}

/// What the posts of one handle go by.
#[derive(Clone, Default)]
pub(super) struct Terms {
    /// The reporter vouches that entries which cannot be read do not matter.
    pub(super) despite_gaps: bool,
    pub(super) on_surcharge: Option<Arc<dyn Fn(Surcharge) + Send + Sync>>,
}

pub(super) struct Poster {
    pub(super) client: Client,
    turns: Mutex<BTreeMap<FeedId, PostLock>>,
    given: Given,
}

/// One client's posts to a feed go one at a time. It holds the name in the seats' line of a post
/// that did not finish, so that the next one need not wait for that place to lapse.
type PostLock = Arc<tokio::sync::Mutex<Option<[u8; 16]>>>;

impl Poster {
    pub(super) fn new(client: Client) -> Self {
        Self { client, turns: Mutex::default(), given: Given::default() }
    }

    pub(super) async fn post(
        &self,
        secret: &FeedSecret,
        posts: Vec<Post>,
        may_stand_out: bool,
        terms: &Terms,
    ) -> Result<Posted, PostError> {
        let client = self.client.standing_out(may_stand_out);
        let _pace = client.carrier().steady_pace();
        let (mut attempts, base) =
            Attempts::begin(&client, &self.given, secret, &posts, terms).await?;
        if !attempts.is_repeat() {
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
        self.given.note(secret, &posts, posted.number);
        order::finish(&self.client, secret, &posts, posted.number, attempts.placed()).await;
        Ok(posted)
    }

    pub(super) async fn preview(
        &self,
        secret: &FeedSecret,
        post: &Post,
        terms: &Terms,
    ) -> Result<Preview, PostError> {
        // The post that follows would come sooner if its preview did (R23).
        let _pace = self.client.carrier().steady_pace();
        let posts = std::slice::from_ref(post);
        let (attempts, base) =
            Attempts::begin(&self.client, &self.given, secret, posts, terms).await?;
        let mut preview = attempts.order(&base).await?.preview();
        if attempts.is_repeat() {
            preview.plan = Default::default();
        }
        let history = &attempts.history;
        let label =
            history.find(posts).map_or(post.replaces, |it| history.entries[it[0]].1.corrected());
        let old =
            history.entries.iter().find(|(at, it)| label.is_some_and(|own| own.fits(*at, it)));
        (preview.corrects, preview.gap) = (old.map(|(_, it)| it.title.clone()), history.gap);
        preview.changes_file = old.map(|(_, it)| !it.keys.contains(&post.key));
        Ok(preview)
    }

    pub(super) async fn entries(
        &self,
        secret: &FeedSecret,
    ) -> Result<Vec<(u64, Entry)>, PostError> {
        let base = Base::of(secret, Delivery::new(&self.client, secret).peek().await?)?;
        let from = base.pointer.last().saturating_sub(LISTED_ENTRIES) + 1;
        let mut history = History::default();
        base.read(&self.client, secret, &mut history, from).await;
        if history.gap.is_some() && history.newest.is_none() {
            return Err(PostError::Unread);
        }
        let is_first = |at: usize, (number, entry): &(u64, Entry)| {
            history.at(*number).all(|(other, it)| other >= at || !it.is_like(entry))
        };
        let listed =
            history.entries.iter().enumerate().filter(|(at, it)| it.0 >= from && is_first(*at, it));
        Ok(listed.map(|(_, it)| it.clone()).collect())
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

    fn replaced_number(&self) -> Option<u64> {
        self.replaces.map(|it| it.number)
    }
}

fn choice((label, corrected): &(Label, Option<Label>)) -> String {
    corrected.map_or(label.to_string(), |old| format!("{label} (a correction of {old})"))
}

/// A name that the same posts to the same feed always get, and that only its secret can work out.
fn poster_name(secret: &FeedSecret, posts: &[Post]) -> [u8; 16] {
    let asked = posts.iter().map(|it| (&it.title, it.key.expose_text(), it.replaced_number()));
    let ticket = copies::ticket(secret, &wire::encode(&asked.collect::<Vec<_>>()), 1);
    *ticket.first_chunk().expect("a name is shorter")
}
