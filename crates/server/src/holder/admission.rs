//! Which blocks this server stores for a courier.
//!
//! A new stripe must be paid for. A copy of an old one need not be, if the network knows it.
//! No budget is charged here, since an honest courier passes on what it read from anyone.

use shelf_format::{CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    permit::Action,
    placement,
    receipt::{Nonce, Stage},
    roster::Roster,
    token::witness::Voucher,
};

use super::{
    Holder, Space,
    calls::{Held, Reason},
};
use crate::known::Inquiry;

impl Holder {
    /// Stores a block that a courier sent. `Ok` means that it is durable.
    pub(super) async fn keep_sent(
        &self,
        block: CheckedBlock,
        reason: &Reason,
        nonce: &Nonce,
    ) -> Result<(), Refusal> {
        let (roster, address) = (self.node.directory.current(), block.address);
        self.check_placed(address.position())?;
        let inquiry = |least| Inquiry { node: &self.node, peers: &self.node.peers, least };
        let is_allowed = match reason {
            Reason::Upload(voucher) => self.is_paid(&roster, voucher, address.stripe),
            Reason::Seal(permit) => {
                let now = self.node.host.unix_time();
                permit.check(&roster, now, Action::Seal(&address.stripe, nonce))?;
                inquiry(Held::Unsaved).is_known(address).await
            }
            Reason::WriteBack => inquiry(Held::Saved).is_known(address).await,
        };
        is_allowed.then_some(()).ok_or(Refusal::BadPass)?;
        self.write(block, reason.stage(), Space::Open, *reason != Reason::WriteBack).await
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
        self.write(block, Stage::Sealed, Space::Reserve, false).await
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
}
