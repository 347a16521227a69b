//! Closing a feed: first a look at what it holds, then a notice that fixes exactly that.

use serde::{Deserialize, Serialize};
use shelf_format::feed::{
    CLOSINGS_MAX, Entry, FeedSecret, HEADS_MAX, Link, Notice, Pointer, heads,
};
use shelf_net::{
    notices::feed_subject,
    proposals::{Outcome, Step},
};

use super::{PostError, Posted, delivery::Delivery, history::History};
use crate::{Client, PublishError, feeds::ENTRIES_MAX};

/// Only closings that cross each other need more than one.
const ATTEMPTS_MAX: usize = 8;

/// A closing that is yet to be made. Nothing that is posted after the look at the feed gets in.
#[derive(Clone, Serialize, Deserialize)]
pub struct Closing {
    /// The last entry that the owner stands by.
    pub number: u64,
    /// The number of the feed's newest entry.
    pub last: u64,
    /// The feed's heads, highest first, and then the pins that a post would merge too.
    seen: Vec<Notice>,
}

impl Closing {
    /// Looks at the feed. It stands by the entries up to `trusted`, or else by all.
    pub(in crate::feeds) async fn prepare(
        client: &Client,
        secret: &FeedSecret,
        trusted: Option<u64>,
    ) -> Result<Self, PostError> {
        let mut delivery = Delivery::new(client, secret);
        delivery.needs_pass = delivery.peek().await?.is_empty();
        if delivery.needs_pass && !client.has_pass() {
            return Err(PostError::Unknown);
        }
        let seen = delivery.put(|_| Step::Look).await?.notices;
        let mut this = Self { number: 0, last: 0, seen };
        this.last = this.contents(secret).iter().map(Pointer::last).max().unwrap_or(0);
        // No later closing may stand by more than the earlier ones did.
        let most = this.earlier().and_then(|it| it.closed).unwrap_or(u64::MAX);
        this.number = trusted.unwrap_or(this.last).min(most);
        this.number *= u64::from(this.earlier().is_none() || this.seen.len() < CLOSINGS_MAX);
        Ok(this)
    }

    /// The entries that it stands by, of the newest that followers keep, as far as they can be read.
    pub(in crate::feeds) async fn entries(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Vec<(u64, Entry)> {
        let (from, mut common) = (self.last.saturating_sub(ENTRIES_MAX as u64) + 1, None::<Vec<_>>);
        for pointer in self.contents(secret).iter().filter(|_| self.number > 0) {
            let mut own = History::read(client, pointer, from).await.entries;
            own.retain(|(number, entry)| {
                let is_it = |it: &(u64, Entry)| it.0 == *number && it.1.is_same(entry);
                *number <= self.number && common.as_ref().is_none_or(|all| all.iter().any(is_it))
            });
            common = Some(own);
        }
        common.unwrap_or_default()
    }

    pub(in crate::feeds) async fn make(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Result<Posted, PostError> {
        let mut delivery = Delivery::new(client, secret);
        delivery.needs_pass = self.seen.is_empty();
        let outcome = self.announce(client, secret, &mut delivery).await;
        outcome.map_err(|error| match error {
            PostError::NoQuorum if delivery.has_sent_notice => PostError::Unconfirmed,
            // It needs one only if a thief has made the feed's notice shorter than the one seen.
            PostError::Publish(PublishError::PassRefused) if !self.seen.is_empty() => {
                PostError::Changed
            }
            error => error,
        })
    }

    async fn announce(
        &self,
        client: &Client,
        secret: &FeedSecret,
        delivery: &mut Delivery<'_>,
    ) -> Result<Posted, PostError> {
        let (editions, contents) = (delivery.editions, self.contents(secret));
        // A repeat keeps the content of the closing before it, so that the two cannot disagree.
        let own = |moment| match (editions.next(moment), self.earlier()) {
            (edition, _) if self.number == 0 => secret.closing(edition, 0, &Pointer::default()),
            (edition, Some(earlier)) => secret.closing_like(edition, self.number, earlier),
            (edition, None) => secret.closing(edition, self.number, &contents[0]),
        };
        for _ in 0..ATTEMPTS_MAX {
            let answer = delivery.put(|moment| Step::Close(own(moment))).await?;
            let (sent, closings) = (own(answer.moment), answer.notices.iter());
            let mut closings = closings.filter(|it| it.closed.is_some());
            match answer.outcome {
                Outcome::Agreed => {
                    let standing = closings.find(|it| it.includes(&sent)).unwrap_or(&sent);
                    let number = standing.closed.unwrap_or(self.number);
                    return Ok(Posted { number, edition: standing.edition });
                }
                Outcome::Unpaid if self.seen.is_empty() => {
                    let subject = feed_subject(secret.address().id(), 0);
                    delivery.vouchers.insert(0, client.voucher(subject).await?);
                }
                Outcome::Full => return Err(PostError::Full),
                Outcome::Refused if self.number == 0 || closings.all(|it| it.is_alike(&sent)) => {}
                _ => return Err(PostError::Changed),
            }
        }
        Err(PostError::Unconfirmed)
    }

    /// The strictest closing that the feed has already.
    fn earlier(&self) -> Option<&Notice> {
        self.seen.first().filter(|it| it.closed.is_some())
    }

    /// What each earlier closing leads followers to, or else the one way to all open branches.
    fn contents(&self, secret: &FeedSecret) -> Vec<Pointer> {
        let (heads, pins) = self.seen.split_at(heads(&self.seen).len());
        let open = |it: &Notice| it.open(&secret.address()).ok();
        let opened = Vec::from_iter(heads.iter().filter_map(open));
        if self.earlier().is_some() {
            return opened;
        }
        // A closing is free only while it takes little more room than one head.
        let shorten = |link: &mut Link| link.keys = link.keys[0].clone().into();
        let mut pinned = Vec::from_iter(pins.iter().filter_map(open));
        pinned
            .iter_mut()
            .flat_map(|it| it.newest.iter_mut().chain(&mut it.mirrored))
            .for_each(shorten);
        let mut all = Pointer::merging([&opened[..], &pinned].concat());
        // Each branch's newest page leads to its others.
        let newest = Vec::from_iter(opened.iter().chain(&pinned).flat_map(|it| &it.newest));
        all.merged.sort_by_key(|link| newest.iter().all(|it| it.keys[0] != link.keys[0]));
        all.merged.truncate(2 * HEADS_MAX - 1);
        all.merged.iter_mut().for_each(shorten);
        vec![all]
    }
}
