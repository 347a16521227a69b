//! Closing a feed: first a look at what it holds, then a notice that fixes exactly that.

use serde::{Deserialize, Serialize};
use shelf_format::feed::{
    CLOSINGS_MAX, Entry, FeedSecret, LATEST_MAX, Link, Notice, Pointer, latest_notices,
};
use shelf_net::{
    notices::feed_subject,
    proposals::{Outcome, Step},
};

use super::{
    PostError, Posted,
    delivery::{ClockOffset, Delivery},
    history::History,
};
use crate::{Client, PublishError, feeds::ENTRIES_MAX};

/// Only closings that cross each other need more than one.
const ATTEMPTS_MAX: usize = 8;

/// A closing that is yet to be made. Nothing that is posted after the look at the feed gets in. So
/// unless its owner has named the last entry, it fails if there is such a post.
#[derive(Clone, Serialize, Deserialize)]
pub struct Closing {
    /// The last entry that the owner stands by.
    pub number: u64,
    /// The number of the feed's newest entry.
    pub last: u64,
    /// The feed's latest notices, highest first, and then the pins that a post would merge too.
    seen: Vec<Notice>,
    /// Whether the owner means to stand by every entry.
    is_of_all: bool,
    /// The clock by which the feed was looked at.
    clock: Option<ClockOffset>,
}

/// What a closing stands by.
#[derive(Default, Serialize, Deserialize)]
pub struct Endorsed {
    /// With their numbers, as far as they can be read.
    pub entries: Vec<(u64, Entry)>,
    /// It may stand by more, up to this number, which could not be read.
    pub gap: Option<u64>,
    /// The branches that it has no room for, and so disowns.
    pub branches_left_out: usize,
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
        let (is_of_all, clock) = (trusted.is_none(), delivery.proven_clock);
        let mut this = Self { number: 0, last: 0, seen, is_of_all, clock };
        this.last = this.contents(secret).0.iter().map(Pointer::last).max().unwrap_or(0);
        // No later closing may stand by more than the earlier ones did.
        let most = this.earlier().and_then(|it| it.closed).unwrap_or(u64::MAX);
        this.number = trusted.unwrap_or(this.last).min(most);
        this.number *= u64::from(this.earlier().is_none() || this.seen.len() < CLOSINGS_MAX);
        Ok(this)
    }

    /// It reads only the newest entries, which followers keep.
    pub(in crate::feeds) async fn endorsed(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Endorsed {
        let from = self.last.saturating_sub(ENTRIES_MAX as u64) + 1;
        let ((contents, branches_left_out), mut all) = (self.contents(secret), Vec::new());
        for pointer in contents.iter().filter(|_| self.number > 0) {
            let mut history = History::default();
            history.read(client, &secret.address(), &self.seen, pointer, from).await;
            all.push(history);
        }
        let mut endorsed = Endorsed { branches_left_out, ..Endorsed::default() };
        for (at, history) in all.iter().enumerate() {
            let stands = |(number, entry): &&(u64, Entry)| {
                let has = |it: &History| it.at(*number).any(|(_, it)| it.is_same(entry));
                *number <= self.number
                    && !all[..at].iter().any(has)
                    && all.iter().all(|it| has(it) || it.gap >= Some(*number))
            };
            endorsed.entries.extend(history.entries.iter().filter(stands).cloned());
            let older =
                history.entries.first().filter(|it| from > 1 && it.0 > 1).map(|it| it.0 - 1);
            endorsed.gap = endorsed.gap.max(history.gap.max(older).map(|it| it.min(self.number)));
        }
        endorsed.entries.sort_by_key(|it| it.0);
        endorsed
    }

    pub(in crate::feeds) async fn make(
        &self,
        client: &Client,
        secret: &FeedSecret,
    ) -> Result<Posted, PostError> {
        let mut delivery = Delivery::new(client, secret);
        delivery.needs_pass = self.seen.is_empty();
        delivery.proven_clock = self.clock;
        let outcome = self.announce(client, secret, &mut delivery).await;
        outcome.map_err(|error| match error {
            PostError::NoQuorum if !delivery.sent_release_times.is_empty() => {
                PostError::Unconfirmed
            }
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
        let (release_times, contents) = (delivery.release_times, self.contents(secret).0);
        // A repeat keeps the content of the closing before it, so that the two cannot disagree.
        let own = |moment| {
            let closing = match (release_times.next(moment), self.earlier()) {
                (release_time, _) if self.number == 0 => {
                    secret.closing(release_time, 0, &Pointer::default())
                }
                (release_time, Some(earlier)) => {
                    secret.closing_like(release_time, self.number, earlier)
                }
                (release_time, None) => secret.closing(release_time, self.number, &contents[0]),
            };
            let is_bound = self.is_of_all && self.earlier().is_none();
            if is_bound { secret.only_after(&self.seen, closing) } else { closing }
        };
        // Seats check this too, but a single one that lags would let the closing in.
        if self.is_of_all && delivery.peek().await?.iter().any(|it| own(0).has_missed(it)) {
            return Err(PostError::Changed);
        }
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
                _ if answer.notices.iter().any(|it| sent.has_missed(it)) => {
                    return Err(PostError::Changed);
                }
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

    /// What each earlier closing leads followers to, or else the one way to all open branches, and
    /// how many of those it has no room for.
    fn contents(&self, secret: &FeedSecret) -> (Vec<Pointer>, usize) {
        let (latest, pins) = self.seen.split_at(latest_notices(&self.seen).len());
        let open = |it: &Notice| it.open(&secret.address()).ok();
        let opened = Vec::from_iter(latest.iter().filter_map(open));
        if self.earlier().is_some() {
            return (opened, 0);
        }
        // A closing is free only while it takes little more room than one notice.
        let shorten = |link: &mut Link| link.keys = link.keys[0].clone().into();
        let mut pinned = Vec::from_iter(pins.iter().filter_map(open));
        pinned
            .iter_mut()
            .flat_map(|it| it.newest.iter_mut().chain(&mut it.mirrored))
            .for_each(shorten);
        let mut all = Pointer::merging([&opened[..], &pinned].concat());
        // A branch's newest page leads to its mirrored ones, so those go first.
        let tips = opened.iter().chain(&pinned).flat_map(|it| it.newest.iter().chain(&it.merged));
        let is_tip = |link: &Link| tips.clone().any(|it| it.keys[0] == link.keys[0]);
        all.merged.sort_by_key(|link| !is_tip(link));
        let left_out = all.merged.split_off(all.merged.len().min(2 * LATEST_MAX - 1));
        all.merged.iter_mut().for_each(shorten);
        (vec![all], left_out.iter().filter(|it| is_tip(it)).count())
    }
}
