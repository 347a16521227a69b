//! A poster's steps at the feed's seats: waiting for its turn, and announcing a notice.

use std::{collections::BTreeSet, convert::Infallible, ops::Range, time::Duration};

use shelf_format::{
    feed::{FeedSecret, Notice, Page, Pointer, latest_notices},
    layout::OpenError,
};
use shelf_net::{
    notices::feed_subject,
    proposals::{Outcome, Place, Step, place_kept_for},
    time::{Instant, sleep},
};

use super::{PostError, delivery::Delivery, history::History, order::Placed};
use crate::Client;

/// A poster gives up after so long in line. Only a page of many copies on a slow lane takes longer.
const WAIT_MAX: Duration = Duration::from_secs(3600);

pub(super) struct Proposer<'a> {
    client: &'a Client,
    secret: &'a FeedSecret,
    delivery: Delivery<'a>,
    poster: [u8; 16],
    /// That of its place in line, once it has one.
    since: Option<u64>,
}

/// What a post builds on.
pub(super) struct Base {
    parents: Vec<Notice>,
    /// Leads to all their pages.
    pub(super) pointer: Pointer,
}

impl Base {
    /// `parents` are highest first.
    pub(super) fn of(secret: &FeedSecret, mut parents: Vec<Notice>) -> Result<Self, PostError> {
        let open = |parent: &Notice| match parent.open(&secret.address()) {
            _ if parent.closed.is_some() => Err(PostError::Closed),
            Ok(pointer) if parent.round < u64::MAX => Ok(pointer),
            Err(OpenError::Newer) => Err(PostError::Newer),
            _ => Err(PostError::Spoiled),
        };
        let mut opened = parents.iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let (mut pointer, least) =
            (Pointer::merging(opened.clone()), latest_notices(&parents).len());
        // A pin that finds no room stays with its signers, for the next post.
        while !pointer.can_advance() && parents.len() > least {
            parents.pop();
            opened.pop();
            pointer = Pointer::merging(opened.clone());
        }
        if pointer.can_advance() { Ok(Self { parents, pointer }) } else { Err(PostError::Spoiled) }
    }

    /// Makes `history` that of this state, back to entry `from`.
    pub(super) async fn read(
        &self,
        client: &Client,
        secret: &FeedSecret,
        history: &mut History,
        from: u64,
    ) {
        history.read(client, &secret.address(), &self.parents, &self.pointer, from).await;
    }

    /// The shares of room that the feed has paid for.
    pub(super) fn shares(&self) -> u8 {
        latest_notices(&self.parents).into_iter().map(Notice::shares).max().unwrap_or(0)
    }
}

impl<'a> Proposer<'a> {
    /// `poster` names it in the line.
    pub(super) fn new(client: &'a Client, secret: &'a FeedSecret, poster: [u8; 16]) -> Self {
        Self { client, secret, delivery: Delivery::new(client, secret), poster, since: None }
    }

    /// Whether a notice has left this client, so that it may yet appear.
    pub(super) fn may_have_announced(&self) -> bool {
        !self.sent_release_times().is_empty()
    }

    /// The release times of those notices.
    pub(super) fn sent_release_times(&self) -> &BTreeSet<u64> {
        &self.delivery.sent_release_times
    }

    /// Waits for its turn, and reads the feed.
    pub(super) async fn claim(&mut self, placed: Option<&Placed<'_>>) -> Result<Base, PostError> {
        let started = Instant::now();
        while self.client.carrier().awake_since(started) < WAIT_MAX {
            let (since, poster) = (self.since, self.poster);
            let claim = |moment| Step::Claim(Place { since: since.unwrap_or(moment), poster });
            let answer = self.delivery.put(claim).await?;
            let base = Base::of(self.secret, answer.notices)?;
            self.since.get_or_insert(answer.moment);
            match answer.outcome {
                Outcome::Agreed => {
                    self.since = Some(0);
                    // If a new feed cannot be paid for, no page should be.
                    self.pay(placed, base.shares()..1).await?;
                    return Ok(base);
                }
                Outcome::Full => return Err(PostError::Full),
                Outcome::Refused | Outcome::Unpaid | Outcome::Unsaved => {}
            }
        }
        Err(PostError::Contended)
    }

    /// Keeps the turn while `is_wanted`. If that fails, the announcement will show it.
    pub(super) async fn keep_turn(&mut self, is_wanted: impl Fn() -> bool) -> Infallible {
        let (place, release_times) =
            (Place { since: 0, poster: self.poster }, self.delivery.release_times);
        loop {
            // That leaves time for a claim to miss a moment.
            sleep((place_kept_for(release_times) / 2).saturating_sub(release_times.moment_gap()))
                .await;
            if is_wanted() {
                let _ = self.delivery.put(|_| Step::Claim(place)).await;
            }
        }
    }

    /// Announces the pointer that `next` gives for a release time, whose newest page is `page`. Returns
    /// that release time if it is confirmed.
    pub(super) async fn announce(
        &mut self,
        placed: Option<&Placed<'_>>,
        base: &Base,
        page: Option<&Page>,
        next: impl Fn(u64) -> Pointer,
    ) -> Result<Option<u64>, PostError> {
        let (secret, poster, release_times) =
            (self.secret, self.poster, self.delivery.release_times);
        let announce = |moment| {
            let release_time = release_times.next(moment);
            let notice = secret.notice(&base.parents, release_time, &next(release_time), page);
            Step::Announce { notice, poster }
        };
        self.pay(placed, base.shares().max(1)..announce(u32::MAX.into()).shares()).await?;
        let answer = self.delivery.put(announce).await?;
        match answer.outcome {
            Outcome::Agreed => Ok(Some(release_times.next(answer.moment))),
            // Seats that ask for more have not heard of the notice before this one yet.
            Outcome::Refused | Outcome::Unpaid | Outcome::Unsaved => Ok(None),
            Outcome::Full => Err(PostError::Full),
        }
    }

    async fn pay(
        &mut self,
        placed: Option<&Placed<'_>>,
        shares: Range<u8>,
    ) -> Result<(), PostError> {
        for share in shares.filter(|_| self.client.wallet().is_some()) {
            // Only a repeated post has no order. It needs more room only to join branches.
            let voucher = match placed {
                Some(placed) => placed.voucher(share).await?,
                None => {
                    self.client.voucher(feed_subject(self.secret.address().id(), share)).await?
                }
            };
            self.delivery.vouchers.insert(share, voucher);
        }
        Ok(())
    }
}
