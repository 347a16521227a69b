//! All that a post pays for: copies of its stories, copies of its page, and the feed's room (R24).

use std::{collections::BTreeSet, fmt, ops::Range};

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_format::feed::{FeedSecret, Keys, Page, Pointer};
use shelf_net::{notices::feed_subject, token::witness::Voucher};

use super::{
    Post, PostError,
    copies::{Pages, Story, all_tickets, room_ticket},
    proposer::Base,
};
use crate::{About, Client, Plan, Work, wallet::Amount};

/// Some posts and their plan. Making it spends nothing.
pub(super) struct PlannedPosts<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    posts: &'a [Post],
    stories: Vec<Story>,
    plan: Plan,
    /// The tokens that the plan has for pages and room.
    for_feed: usize,
}

/// What a reporter should see before a post. Its texts are not yet safe for a page or a terminal.
pub struct Preview {
    /// All that the post will pay for.
    pub plan: Plan,
    /// What the key leads to.
    pub story: About,
    /// The title of the entry that it corrects, if that could be read.
    pub corrects: Option<String>,
    /// Whether that entry has another file than the post, if it could be read.
    pub changes_file: Option<bool>,
    /// Entries up to this number could not be read. See [`crate::Feeds::despite_gaps`].
    pub gap: Option<u64>,
}

/// Another machine's post has made one dearer while it ran, by so many tokens. It goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surcharge(pub u32);

impl fmt::Display for Surcharge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let amount = Amount(self.0);
        write!(
            f,
            "Another machine has just posted with more copies. Cost: {amount} more than was said."
        )
    }
}

/// An order that the allowance covers in full. Dropping it keeps what it has paid for.
pub(super) struct Placed<'a> {
    order: PlannedPosts<'a>,
    work: Work,
    /// The shares of room that it has paid for.
    shares: Mutex<BTreeSet<u8>>,
    /// The tokens that it has set aside beyond its plan.
    surcharge: u32,
}

impl<'a> PlannedPosts<'a> {
    /// `posts` must not be empty.
    pub(super) async fn new(
        client: &'a Client,
        secret: &'a FeedSecret,
        posts: &'a [Post],
        base: &Base,
    ) -> Result<Self, PostError> {
        let stories = posts.iter().map(|it| Story::open(client, secret, it.key.clone(), it.copies));
        let (stories, mut plan) = (try_join_all(stories).await?, Plan::default());
        stories.iter().for_each(|story| story.plan(&mut plan));
        let for_feed = plan_feed(secret, needs(secret, posts, base)?, &mut plan);
        Ok(Self { client, secret, posts, stories, plan, for_feed })
    }

    /// Of the first post, without the title that it corrects.
    pub(super) fn preview(self) -> Preview {
        Preview {
            story: self.stories[0].about().clone(),
            corrects: None,
            changes_file: None,
            gap: None,
            plan: self.plan,
        }
    }

    pub(super) async fn place(self) -> Result<Placed<'a>, PostError> {
        Ok(Placed {
            work: self.client.begin(&self.plan).await?,
            order: self,
            shares: Mutex::default(),
            surcharge: 0,
        })
    }
}

impl Placed<'_> {
    /// Publishes the copies of every story. Gives each post's keys, and its story's size.
    pub(super) async fn stories(&self) -> Result<Vec<(Keys, u64)>, PostError> {
        let copy = async |story: &Story| Ok((story.keys(&self.work).await?, story.about().size));
        let copies: Vec<_> = self.order.stories.iter().map(copy).collect();
        try_join_all(copies).await
    }

    /// Sets aside what the posts cost after `base` beyond the plan, if that has risen. Posts
    /// with copies cost more after another machine's with more than the feed has had.
    pub(super) async fn reprice(&mut self, base: &Base) -> Result<Option<Surcharge>, PostError> {
        let PlannedPosts { client, secret, posts, for_feed, .. } = self.order;
        let (pages, needed) = needs(secret, posts, base)?;
        let mut shares = self.shares.lock().clone();
        shares.extend(needed.clone());
        let more =
            (pages.count() + shares.len()).saturating_sub(for_feed + self.surcharge as usize);
        if more == 0 || client.wallet().is_none() {
            return Ok(None);
        }
        let mut rest = Plan::default();
        plan_feed(secret, (pages, needed), &mut rest);
        self.work.make_room_for(&rest).await?;
        self.surcharge += more as u32;
        Ok(Some(Surcharge(self.surcharge)))
    }

    /// Publishes the copies of the page that adds the posts to `base`.
    pub(super) async fn page(&self, page: &Page, base: &Pointer) -> Result<Keys, PostError> {
        let PlannedPosts { client, secret, posts, .. } = self.order;
        Pages::new(secret, posts, base).keys(client, &self.work, page).await
    }

    /// Pays for one share of the feed's room.
    pub(super) async fn voucher(&self, share: u8) -> Result<Voucher, PostError> {
        let secret = self.order.secret;
        let subject = feed_subject(secret.address().id(), share);
        self.shares.lock().insert(share);
        Ok(self.work.voucher(subject, room_ticket(secret, share)).await?)
    }
}

/// The pages that add `posts` after `base`, and the shares of room that the feed lacks for that.
fn needs(
    secret: &FeedSecret,
    posts: &[Post],
    base: &Base,
) -> Result<(Pages, Range<u8>), PostError> {
    let pages = Pages::new(secret, posts, &base.pointer);
    let shares = pages.shares(secret, &base.pointer, &posts[0].key)?;
    Ok((pages, base.shares()..shares))
}

/// Adds those to `plan`, and counts them.
fn plan_feed(secret: &FeedSecret, (pages, shares): (Pages, Range<u8>), plan: &mut Plan) -> usize {
    pages.plan(plan);
    shares.clone().for_each(|share| plan.add_voucher(room_ticket(secret, share)));
    pages.count() + shares.len()
}

/// Removes the checkpoints of `posts`, once they are confirmed from entry `number` on. They need no
/// order if an earlier try got them in, and that try's checkpoints go too.
pub(super) async fn finish(
    client: &Client,
    secret: &FeedSecret,
    posts: &[Post],
    number: u64,
    placed: Option<&Placed<'_>>,
) {
    if let Some(placed) = placed {
        placed.work.finish().await;
    }
    for ticket in all_tickets(secret, posts, number.saturating_sub(1)) {
        client.remove_checkpoint(ticket).await;
    }
}
