//! Which blocks this server may store. Every write is judged here, and nowhere else.
//!
//! A new stripe must be paid for. A copy of an old one need not be, if the network knows it.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    StreamExt,
    future::join_all,
    stream::{BoxStream, FuturesUnordered},
};
use parking_lot::Mutex;
use shelf_format::{BlockAddress, CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    permit::Action,
    placement::{self, Placement},
    receipt::{Nonce, Stage},
    roster::{Member, Operator, Roster},
    token::witness::Voucher,
};

use super::{
    Holder, Space,
    calls::{Has, Held, Reason},
};
use crate::{
    Node, displaced,
    known::{self, Claim, LookUp, Source, Whom, columns},
};

const HAS_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks in a way that also shows unsaved copies.
struct Asking<'a> {
    node: &'a Node,
    roster: &'a Roster,
    least: Held,
    /// The operators that have some of the stripe.
    holding: Mutex<BTreeSet<Operator>>,
}

impl Holder {
    /// Stores a block that a courier sent. `Ok` means that it is durable.
    pub(super) async fn keep_sent(
        &self,
        block: CheckedBlock,
        sender: ServerId,
        reason: &Reason,
        nonce: &Nonce,
    ) -> Result<(), Refusal> {
        let (roster, address) = (self.node.directory.current(), block.address);
        self.check_placed(address.position())?;
        let is_allowed = match reason {
            Reason::Upload(voucher) => self.is_paid(&roster, voucher, address.stripe),
            Reason::Seal(permit) => {
                let now = self.node.host.unix_time();
                permit.check(&roster, now, Action::Seal(&address.stripe, nonce))?;
                self.is_known(&roster, address, sender, Held::Unsaved).await
            }
            Reason::WriteBack => self.is_known(&roster, address, sender, Held::Saved).await,
        };
        is_allowed.then_some(()).ok_or(Refusal::BadPass)?;
        self.write(block, reason.stage(), Space::Open, *reason != Reason::WriteBack).await
    }

    /// Stores a copy of a block that repair has found the network to know. `Ok` means that it is
    /// durable and saved.
    pub async fn keep_copy(&self, block: CheckedBlock, space: Space) -> Result<(), Refusal> {
        self.check_placed(block.address.position())?;
        self.write(block, Stage::Sealed, space, false).await
    }

    /// Succeeds if placement allows this server a copy of the block at `position`.
    pub(super) fn check_placed(&self, position: u64) -> Result<(), Refusal> {
        let roster = self.node.directory.current();
        let is_allowed = placement::allows(roster.ring(), position, &self.node.id);
        is_allowed.then_some(()).ok_or(Refusal::Malformed)
    }

    /// A holder may be sent several blocks of a stripe, and checks a token's five signatures once.
    fn is_paid(&self, roster: &Roster, voucher: &Voucher, stripe: StripeName) -> bool {
        let Voucher::Witnessed(..) = voucher else { return voucher.covers(roster, &stripe) };
        if self.paid.lock().get(&stripe).is_some() {
            return true;
        }
        voucher.covers(roster, &stripe).then(|| self.paid.lock().insert(stripe, ())).is_some()
    }

    /// Whether others hold the stripe at least as `least`.
    async fn is_known(
        &self,
        roster: &Roster,
        address: BlockAddress,
        sender: ServerId,
        least: Held,
    ) -> bool {
        let Some(&sender) = roster.admitted(&sender) else { return false };
        let asking = Asking { node: &self.node, roster, least, holding: Mutex::default() };
        let is_known = async || {
            Source(sender).invented(vec![address], &asking, &self.secret).await.is_empty()
                && asking.has_two_operators(address).await
        };
        if is_known().await {
            return true;
        }
        displaced::refresh(&self.node).await;
        let is_displaced =
            |it: BlockAddress| !self.node.displaced.near(roster, it.position()).is_empty();
        columns(address.stripe).any(is_displaced) && is_known().await
    }
}

impl Asking<'_> {
    /// An honest courier passes on what it read from anyone, so one holder's word is not enough.
    async fn has_two_operators(&self, address: BlockAddress) -> bool {
        let is_enough = || self.holding.lock().len() > 1;
        let first = self.holding.lock().first().copied();
        if let Some(first) = first.filter(|_| !is_enough()) {
            // Every copy of this column may be lost.
            self.is_held(address.next_column(), Whom::FirstBut(first)).await;
        }
        if !is_enough() {
            let mut claims = self.claims(columns(address.stripe).collect());
            while !is_enough() && claims.next().await.is_some() {}
        }
        is_enough()
    }

    async fn is_held(&self, address: BlockAddress, whom: Whom) -> bool {
        let (placement, peers) =
            (Placement::of(self.roster.ring(), address.position()), &self.node.peers);
        let sound = placement.candidates().iter().filter(|it| !peers.is_suspect(&it.id()));
        let answers = FuturesUnordered::new();
        for holder in whom.among(sound.copied()) {
            answers.push(self.has(holder, address));
        }
        answers.any(async |has| has).await
    }

    async fn has(&self, holder: &Member, address: BlockAddress) -> bool {
        let answer = self.node.peers.call(&holder.contact, &Has { address }, HAS_TIMEOUT).await;
        let has = answer.is_ok_and(|held| held >= self.least);
        self.holding.lock().extend(has.then_some(holder.operator));
        has
    }
}

impl LookUp for Asking<'_> {
    async fn held(&self, addresses: Vec<BlockAddress>, whom: Whom) -> BTreeSet<BlockAddress> {
        let ask = async |address| self.is_held(address, whom).await.then_some(address);
        join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    fn claims(&self, addresses: Vec<BlockAddress>) -> BoxStream<'_, Vec<Claim>> {
        let claims = known::claims(self.node, &self.node.peers, addresses, self.least, HAS_TIMEOUT);
        claims.inspect(|them| self.holding.lock().extend(them.iter().map(|it| it.1))).boxed()
    }
}
