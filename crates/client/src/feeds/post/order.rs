//! All that a post pays for: copies of its stories, copies of its page, and the feed's room (R24).

use std::{collections::BTreeSet, ops::Range};

use futures::future::try_join_all;
use parking_lot::Mutex;
use shelf_format::feed::{FeedSecret, Keys, Page, Pointer};
use shelf_net::{notices::feed_subject, token::witness::Voucher};

use super::{
    Post, PostError,
    copies::{Pages, Story, all_tickets, room_ticket},
    proposer::Base,
};
use crate::{About, Client, Plan, Work};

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
    /// Entries up to this number could not be read. See [`crate::Feeds::despite_gaps`].
    pub gap: Option<u64>,
}

/// An order that the allowance covers in full. Dropping it keeps what it has paid for.
pub(super) struct Placed<'a> {
    order: PlannedPosts<'a>,
    work: Work,
    /// The shares of room that it has paid for.
    shares: Mutex<BTreeSet<u8>>,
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
        let (pages, shares) = needs(secret, posts, base)?;
        let for_feed = pages.count() + shares.len();
        pages.plan(&mut plan);
        shares.for_each(|share| plan.add_voucher(room_ticket(secret, share)));
        Ok(Self { client, secret, posts, stories, plan, for_feed })
    }

    /// Of the first post, without the title that it corrects.
    pub(super) fn preview(self) -> Preview {
        Preview {
            story: self.stories[0].about().clone(),
            corrects: None,
            gap: None,
            plan: self.plan,
        }
    }

    pub(super) async fn place(self) -> Result<Placed<'a>, PostError> {
        Ok(Placed {
            work: self.client.begin(&self.plan).await?,
            order: self,
            shares: Mutex::default(),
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

    /// Refuses to go on if the posts cost more after `base` than was planned, as posts with copies
    /// do after another machine's with more than the feed has had.
    pub(super) fn check_cost(&self, base: &Base) -> Result<(), PostError> {
        let PlannedPosts { client, secret, posts, for_feed, .. } = self.order;
        let (pages, needed) = needs(secret, posts, base)?;
        let mut shares = self.shares.lock().clone();
        shares.extend(needed);
        let is_dearer = client.wallet().is_some() && pages.count() + shares.len() > for_feed;
        if is_dearer { Err(PostError::Dearer) } else { Ok(()) }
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
