//! Which blocks this server may store. Every write is judged here, and nowhere else.
//!
//! A new stripe must be paid for. A copy of an old one need not be, if the network knows it.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    permit::Action,
    placement::{self, HOLDER_HOUSES, Placement},
    receipt::{Nonce, Stage},
    roster::{House, Member, Roster},
    rpc::{CallError, Peers},
    token::witness::Voucher,
};

use super::{
    Holder, Space,
    calls::{Has, Held, Reason},
};
use crate::known::{LookUp, Source, Whom, columns};

/// How many of a block's candidates are asked about it.
const ASKED_MAX: usize = 4;
const HAS_TIMEOUT: Duration = Duration::from_secs(2);
/// How many columns a house is asked about, until it has one.
const HOUSE_WAVES: [usize; 3] = [1, 4, COLUMNS];

/// Asks about one block at a time, which is the only way to learn of unsaved copies.
struct Asking<'a> {
    peers: &'a Peers,
    roster: &'a Roster,
    least: Held,
    sender: Member,
    answered: Mutex<BTreeSet<House>>,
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

    /// Whether others hold the stripe at least as `least`. A silent house is left out.
    ///
    /// An honest courier passes on what it read from either house, so each must have some.
    async fn is_known(
        &self,
        roster: &Roster,
        address: BlockAddress,
        sender: ServerId,
        least: Held,
    ) -> bool {
        let Some(&sender) = roster.admitted(&sender) else { return false };
        let asking =
            Asking { peers: &self.node.peers, roster, least, sender, answered: Mutex::default() };
        let is_known = async |may_be_alone| {
            let source = Source::new(roster, sender, may_be_alone);
            source.invented(vec![address], &asking, &self.secret).await.is_empty()
        };
        let is_known = async {
            is_known(false).await
                || asking.answered.lock().iter().all(|house| *house == sender.house)
                    && is_known(true).await
        };
        let denials = join_all(HOLDER_HOUSES.map(|house| asking.denies(house, address)));
        let (is_known, denials) = futures::join!(is_known, denials);
        is_known && !denials.contains(&true)
    }
}

impl Asking<'_> {
    /// Whether `house` answers, and has none of the stripe.
    async fn denies(&self, house: House, address: BlockAddress) -> bool {
        let whom = Whom::House { house, except: self.sender.operator };
        // Every copy of this column may be lost, so the next ones come first.
        let ring = columns(address.stripe).chain(columns(address.stripe));
        let ring: Vec<_> = ring.skip(usize::from(address.column) + 1).collect();
        for count in HOUSE_WAVES {
            let asked = ring[..count].iter().map(|address| self.is_held(*address, whom));
            if asked.collect::<FuturesUnordered<_>>().any(async |is_held| is_held).await {
                return false;
            }
        }
        self.answered.lock().contains(&house)
    }

    async fn is_held(&self, address: BlockAddress, whom: Whom) -> bool {
        let placement = Placement::of(self.roster.ring(), address.position());
        let sound = placement.candidates().iter().filter(|it| !self.peers.is_suspect(&it.id()));
        let asked = whom.among(sound.copied()).into_iter().take(ASKED_MAX);
        let mut answers = FuturesUnordered::new();
        for holder in asked.collect::<Vec<_>>() {
            answers.push(self.has(holder, address));
        }
        while let Some(has) = answers.next().await {
            if has {
                return true;
            }
        }
        false
    }

    async fn has(&self, holder: &Member, address: BlockAddress) -> bool {
        let answer = self.peers.call(&holder.contact, &Has { address }, HAS_TIMEOUT).await;
        let is_other = holder.operator != self.sender.operator;
        if is_other && matches!(answer, Ok(_) | Err(CallError::Busy)) {
            self.answered.lock().insert(holder.house);
        }
        answer.is_ok_and(|held| held >= self.least)
    }
}

impl LookUp for Asking<'_> {
    async fn held(&self, addresses: Vec<BlockAddress>, whom: Whom) -> BTreeSet<BlockAddress> {
        let ask = async |address| self.is_held(address, whom).await.then_some(address);
        join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
