//! Which blocks this server stores for a courier.
//!
//! A new stripe must be paid for. A copy of an old one need not be, if the network knows it.
//! No budget is charged here, since an honest courier passes on what it read from anyone.

use std::time::Duration;

use futures::future::join_all;
use shelf_format::{CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    permit::Action,
    placement,
    receipt::{Nonce, Stage},
    ring::DEPTH,
    roster::Roster,
    token::witness::Voucher,
};

use super::{
    CopyChange, Holder, Space,
    calls::{FreeRoom, Held, Reason},
};
use crate::known::{self, Inquiry};

const ROOM_CALL_MAX: Duration = Duration::from_secs(1);

impl Holder {
    /// Stores a block that a courier sent. `Ok` means that it is durable.
    pub(super) async fn keep_sent(
        &self,
        block: CheckedBlock,
        reason: &Reason,
        nonce: &Nonce,
    ) -> Result<(), Refusal> {
        let (roster, address) = (self.node.directory.current(), block.address);
        let is_paid =
            matches!(reason, Reason::Upload(it) if self.is_paid(&roster, it, address.stripe));
        if let Err(refusal) = self.check_placed(address.position())
            && !(is_paid && self.is_shut_out(&roster, address.position()).await)
        {
            return Err(refusal);
        }
        let inquiry = |least| Inquiry { node: &self.node, peers: &self.node.peers, least };
        let now = self.node.host.unix_time();
        let is_allowed = match reason {
            Reason::Upload(_) => is_paid,
            Reason::Seal(permit) => {
                permit.check(&roster, now, Action::Seal(&address.stripe, nonce))?;
                inquiry(Held::Unsaved).is_known(address).await
            }
            Reason::Vouched(permit, receipts) => {
                permit.check(&roster, now, Action::Seal(&address.stripe, nonce))?;
                known::is_vouched(&roster, &address, nonce, receipts)
            }
            Reason::WriteBack => inquiry(Held::Saved).is_known(address).await,
        };
        is_allowed.then_some(()).ok_or(Refusal::BadPass)?;
        let is_publish = *reason != Reason::WriteBack;
        let is_repair = !is_publish
            || matches!(reason, Reason::Vouched(..))
                && self.is_last_stand_in(&roster, address.position()).await;
        let space = if is_repair { Space::Open } else { Space::Publish };
        self.write(block, reason.stage(), space, is_publish).await
    }

    /// Stores a copy of a block that repair has admitted. `Ok` means that it is
    /// durable and saved.
    pub async fn keep_copy(&self, block: CheckedBlock, space: Space) -> Result<(), Refusal> {
        let (roster, position) = (self.node.directory.current(), block.address.position());
        if !placement::allows_repair(roster.ring(), position, &self.node.id) {
            return Err(Refusal::Malformed);
        }
        self.write(block, Stage::Sealed, space, false).await
    }

    /// Like [`Self::keep_copy`], for a block that has no other copy, wherever it belongs.
    pub(crate) async fn keep_last_copy(&self, block: CheckedBlock) -> Result<(), Refusal> {
        let address = block.address;
        self.write(block, Stage::Sealed, Space::Reserve, false).await?;
        self.notify(CopyChange::Restored { address });
        Ok(())
    }

    /// Succeeds if placement allows this server a copy of the block at `position`.
    pub(super) fn check_placed(&self, position: u64) -> Result<(), Refusal> {
        let roster = self.node.directory.current();
        let is_allowed = placement::allows(roster.ring(), position, &self.node.id);
        is_allowed.then_some(()).ok_or(Refusal::Malformed)
    }

    /// Whether this server stands in for a silent holder of its own house, where publishes have no
    /// room left. A seal's copy is then the one that repair would bring here anyway, and refusing
    /// it would fail a publish whose upload had fitted.
    async fn is_last_stand_in(&self, roster: &Roster, position: u64) -> bool {
        let rightful = Vec::from_iter(placement::holders(roster.ring(), position));
        if self.room(Space::Publish) > 0 || rightful.iter().any(|it| it.id() == self.node.id) {
            return false;
        }
        let neighbours = rightful.iter().filter(|it| Some(it.house) == self.node.house());
        let words =
            neighbours.map(|it| self.node.peers.call(&it.contact, &FreeRoom, ROOM_CALL_MAX));
        let is_one_silent = join_all(Vec::from_iter(words)).await.iter().any(Result::is_err);
        is_one_silent && self.is_shut_out(roster, position).await
    }

    /// Whether no candidate in this house has room for the block, and repair could put it here.
    async fn is_shut_out(&self, roster: &Roster, position: u64) -> bool {
        let (node, ring) = (&self.node, roster.ring());
        let house = node.house().filter(|_| placement::allows_repair(ring, position, &node.id));
        let Some(house) = house else { return false };
        let near = Vec::from_iter(ring.candidates(position, house).take(DEPTH));
        let words = near.iter().map(|it| node.peers.call(&it.contact, &FreeRoom, ROOM_CALL_MAX));
        join_all(Vec::from_iter(words))
            .await
            .into_iter()
            .flatten()
            .all(|it| it.free.min(it.usable) == 0)
    }

    /// A holder may be sent several blocks of a stripe, and checks a token's five signatures once.
    fn is_paid(&self, roster: &Roster, voucher: &Voucher, stripe: StripeName) -> bool {
        let Voucher::Witnessed(..) = voucher else { return voucher.covers(roster, &stripe) };
        if self.paid.lock().get(&stripe).is_some() {
            return true;
        }
        voucher.covers(roster, &stripe).then(|| self.paid.lock().insert(stripe, ())).is_some()
    }
}
