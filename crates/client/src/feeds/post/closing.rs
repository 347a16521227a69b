//! Closing a feed: first a look at what it holds, then a notice that fixes exactly that.

use serde::{Deserialize, Serialize};
use shelf_format::feed::{Ballot, Entry, FeedSecret, Notice, Pointer};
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
    /// The feed's newest notice, unless it has none.
    seen: Option<Notice>,
}

impl Closing {
    /// Looks at the feed. It stands by the entries up to `trusted`, or else by all.
    pub(in crate::feeds) async fn prepare(
        client: &Client,
        secret: &FeedSecret,
        trusted: Option<u64>,
    ) -> Result<Self, PostError> {
        let mut delivery = Delivery::new(client, secret);
        delivery.needs_pass = delivery.peek().await?.is_none();
        if delivery.needs_pass && !client.has_pass() {
            return Err(PostError::Unknown);
        }
        let seen = delivery.put(|_| Step::Look).await?.0.newest;
        let last =
            seen.as_ref().and_then(|it| it.open(&secret.address()).ok()).map_or(0, |it| it.last());
        // No later closing may stand by more than an earlier one did.
        let most = seen.as_ref().and_then(|it| it.closed).unwrap_or(u64::MAX);
        Ok(Self { number: trusted.unwrap_or(last).min(most), last, seen })
    }

    /// The entries that it stands by, of the newest that followers keep, as far as they can be read.
    pub(in crate::feeds) async fn entries(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Vec<(u64, Entry)> {
        let Some(pointer) = self.content(secret) else { return Vec::new() };
        let from = self.last.saturating_sub(ENTRIES_MAX as u64) + 1;
        let entries = History::read(client, &pointer, from).await.entries.into_iter();
        entries.filter(|(number, _)| *number <= self.number).collect()
    }

    pub(in crate::feeds) async fn make(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Result<Posted, PostError> {
        let mut delivery = Delivery::new(client, secret);
        delivery.needs_pass = self.seen.is_none();
        let outcome = self.announce(client, secret, &mut delivery).await;
        outcome.map_err(|error| match error {
            PostError::NoQuorum if delivery.has_sent_notice => PostError::Unconfirmed,
            // It needs one only if a thief has made the feed's notice shorter than the one seen.
            PostError::Publish(PublishError::PassRefused) if self.seen.is_some() => {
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
        let round = self.seen.as_ref().map_or(0, |it| it.ballot.round).saturating_add(1);
        let ballot = Ballot { round, draw: client.carrier().host().random() };
        let (editions, kept) = (delivery.editions, self.content(secret).and(self.seen.as_ref()));
        let own = |moment| match kept {
            Some(seen) => secret.closing(ballot, editions.next(moment), self.number, seen),
            None => {
                secret.notice(ballot, editions.next(moment), Some(self.number), &Pointer::default())
            }
        };
        let mut newest = self.seen.clone();
        for _ in 0..ATTEMPTS_MAX {
            let earlier = newest.filter(|it| it.closed.is_some());
            if earlier.as_ref().is_some_and(|it| own(0).contradicts(it)) {
                return Err(PostError::Changed);
            }
            // One that does as much only needs to be confirmed.
            let earlier = earlier.filter(|it| it.closed <= Some(self.number));
            let notice = |moment| earlier.clone().unwrap_or_else(|| own(moment));
            let (verdict, moment) = delivery.put(|moment| Step::Close(notice(moment))).await?;
            match verdict.outcome {
                Outcome::Agreed => {
                    let Notice { closed, edition, .. } = notice(moment);
                    return Ok(Posted { number: closed.unwrap_or(self.number), edition });
                }
                Outcome::Unpaid if self.seen.is_none() => {
                    let subject = feed_subject(secret.address().id(), 0);
                    delivery.vouchers.insert(0, client.voucher(subject).await?);
                }
                Outcome::Full => return Err(PostError::Full),
                Outcome::Unpaid => return Err(PostError::Changed),
                Outcome::Refused => {}
            }
            newest = verdict.newest;
        }
        Err(PostError::Unconfirmed)
    }

    /// What it leads followers to. With nothing to stand by, it withdraws every entry.
    fn content(&self, secret: &FeedSecret) -> Option<Pointer> {
        self.seen.as_ref().filter(|_| self.number > 0)?.open(&secret.address()).ok()
    }
}
