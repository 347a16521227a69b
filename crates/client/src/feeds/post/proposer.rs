//! The proposer of Paxos: waits its turn for a ballot, and announces a notice under it.

use std::{convert::Infallible, ops::Range, time::Duration};

use shelf_format::{
    feed::{Ballot, FeedSecret, Notice, Pointer},
    layout::OpenError,
};
use shelf_net::proposals::{Outcome, Place, Step, Verdict, place_kept_for};
use tokio::time::{Instant, sleep};

use super::{PostError, delivery::Delivery, order::Placed};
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
    /// The highest round that the acceptors have seen, as far as it knows.
    round: u64,
    ballot: Ballot,
    /// The feed's newest notice, as of the last claim.
    pub(super) newest: Option<Notice>,
}

/// The state that a post can build on, given the feed's newest notice.
pub(super) fn base(secret: &FeedSecret, newest: Option<&Notice>) -> Result<Pointer, PostError> {
    let Some(newest) = newest else { return Ok(Pointer::default()) };
    match newest.open(&secret.address()) {
        _ if newest.closed.is_some() => Err(PostError::Closed),
        Ok(pointer) if pointer.can_advance() && newest.ballot.round < u64::MAX => Ok(pointer),
        Err(OpenError::Newer) => Err(PostError::Newer),
        _ => Err(PostError::Spoiled),
    }
}

impl<'a> Proposer<'a> {
    /// `poster` names it in the line, and `newest` is the feed's notice as far as is known.
    pub(super) fn new(
        client: &'a Client,
        secret: &'a FeedSecret,
        poster: [u8; 16],
        newest: Option<Notice>,
    ) -> Self {
        let round = newest.as_ref().map_or(0, |it| it.ballot.round);
        let (delivery, ballot) = (Delivery::new(client, secret), Ballot { round, draw: [0; 8] });
        Self { client, secret, delivery, poster, since: None, round, ballot, newest }
    }

    /// Whether a notice has left this client, so that it may yet appear.
    pub(super) fn may_have_announced(&self) -> bool {
        self.delivery.has_sent_notice
    }

    /// Waits for its turn and wins a ballot. Returns the feed's state.
    pub(super) async fn claim(
        &mut self,
        placed: Option<&Placed<'_>>,
    ) -> Result<Pointer, PostError> {
        let started = Instant::now();
        while self.client.carrier().awake_since(started) < WAIT_MAX {
            let round = self.round.checked_add(1).ok_or(PostError::Spoiled)?;
            let (draw, editions) = (self.client.carrier().host().random(), self.delivery.editions);
            // Acceptors forget promises. A notice of a forgotten ballot must still rank below ours.
            let ballot_at = |moment| Ballot { round: round.max(editions.next(moment)), draw };
            let (since, poster) = (self.since, self.poster);
            let claim = |moment| Step::Claim {
                ballot: ballot_at(moment),
                place: Place { since: since.unwrap_or(moment), poster },
            };
            let (Verdict { outcome, promised, newest }, moment) = self.delivery.put(claim).await?;
            let (pointer, ballot) = (base(self.secret, newest.as_ref())?, ballot_at(moment));
            let newest_round = newest.as_ref().map_or(0, |it| it.ballot.round);
            self.round = ballot.round.max(promised).max(newest_round);
            (self.ballot, self.newest) = (ballot, newest);
            self.since.get_or_insert(moment);
            match outcome {
                Outcome::Agreed if self.newest.as_ref().is_none_or(|it| it.ballot < ballot) => {
                    self.since = Some(0);
                    return Ok(pointer);
                }
                Outcome::Agreed | Outcome::Refused => {}
                Outcome::Unpaid => self.pay(placed, 0..1).await?,
                Outcome::Full => return Err(PostError::Full),
            }
        }
        Err(PostError::Contended)
    }

    /// Keeps the turn for as long as it runs. If that fails, the announcement will show it.
    pub(super) async fn keep_turn(&mut self) -> Infallible {
        let claim =
            Step::Claim { ballot: self.ballot, place: Place { since: 0, poster: self.poster } };
        let editions = self.delivery.editions;
        loop {
            // That leaves time for a claim to miss a moment.
            sleep((place_kept_for(editions) / 2).saturating_sub(editions.moment_gap())).await;
            let _ = self.delivery.put(|_| claim.clone()).await;
        }
    }

    /// Announces the state that `next` gives for an edition. Returns that edition if it is saved.
    pub(super) async fn announce(
        &mut self,
        placed: Option<&Placed<'_>>,
        next: impl Fn(u64) -> Pointer,
    ) -> Result<Option<u64>, PostError> {
        let (secret, ballot, poster) = (self.secret, self.ballot, self.poster);
        let (editions, after) = (self.delivery.editions, self.newest.as_ref().map(|it| it.ballot));
        let announce = |moment| {
            let edition = editions.next(moment);
            Step::Announce {
                notice: secret.notice(ballot, edition, None, &next(edition)),
                after,
                poster,
            }
        };
        let shares = announce(u32::MAX.into()).shares();
        if self.client.wallet().is_some() {
            self.pay(placed, self.newest.as_ref().map_or(1, Notice::shares)..shares).await?;
        }
        let (verdict, moment) = self.delivery.put(announce).await?;
        match verdict.outcome {
            Outcome::Agreed => Ok(Some(editions.next(moment))),
            // Acceptors that ask for more have not heard of the notice before this one yet.
            Outcome::Refused | Outcome::Unpaid => Ok(None),
            Outcome::Full => Err(PostError::Full),
        }
    }

    async fn pay(
        &mut self,
        placed: Option<&Placed<'_>>,
        shares: Range<u8>,
    ) -> Result<(), PostError> {
        for share in shares {
            // Only a repeated post has no order, and its room is paid for.
            let Some(placed) = placed else { break };
            self.delivery.vouchers.insert(share, placed.voucher(share).await?);
        }
        Ok(())
    }
}
