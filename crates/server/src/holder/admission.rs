//! Which blocks this server may store. Every write is judged here, and nowhere else.
//!
//! A new stripe must be paid for. A copy of an old one need not be, if other operators have it.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock, StripeName};
use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    permit::Step,
    placement::{self, HOLDER_HOUSES, Placement},
    receipt::{Nonce, Stage},
    roster::{House, Operator, Roster},
    rpc::CallError,
    token::witness::Voucher,
};

use super::{
    Holder, Space,
    calls::{Has, Held, Reason},
};

/// How many columns to ask about, and how many servers of a house for each. The second wave is
/// only for when the first finds nothing.
const WITNESS_WAVES: [(usize, usize); 2] = [(2, 1), (8, 4)];
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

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
                permit.check(&roster, now, Step::Seal(&address.stripe, nonce))?;
                self.is_witnessed(&roster, address, sender, Held::Unsaved).await
            }
            Reason::WriteBack => self.is_witnessed(&roster, address, sender, Held::Saved).await,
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

    /// Whether a server in each house, neither of them the sender's operator, holds some of the
    /// stripe. A house in which nobody answers is left out.
    async fn is_witnessed(
        &self,
        roster: &Roster,
        address: BlockAddress,
        sender: ServerId,
        least: Held,
    ) -> bool {
        let key = (address.stripe, sender, least == Held::Saved);
        if self.witnessed.lock().get(&key).is_some() {
            return true;
        }
        let sender = roster.admitted(&sender).map(|it| it.operator);
        let said =
            HOLDER_HOUSES.map(|house| self.house_holds(roster, house, address, sender, least));
        let said = join_all(said).await;
        let is_witnessed = said.contains(&Some(true)) && !said.contains(&Some(false));
        if is_witnessed {
            self.witnessed.lock().insert(key, ());
        }
        is_witnessed
    }

    /// Asks about the following columns, since every copy of this one may be lost.
    async fn house_holds(
        &self,
        roster: &Roster,
        house: House,
        address: BlockAddress,
        sender: Option<Operator>,
        least: Held,
    ) -> Option<bool> {
        let (peers, mut said) = (&self.node.peers, None);
        for (columns, servers) in WITNESS_WAVES {
            let mut answers = FuturesUnordered::new();
            for column in (0..COLUMNS as u8).cycle().skip(address.column.into()).take(columns) {
                let address = BlockAddress { column, ..address };
                let placement = Placement::of(roster.ring(), address.position());
                let witnesses = placement.candidates().iter().filter(|it| {
                    it.house == house && Some(it.operator) != sender && !peers.is_suspect(&it.id())
                });
                answers.extend(witnesses.take(servers).map(|it| it.contact).map(|to| async move {
                    peers.call(&to, &Has { address }, WITNESS_TIMEOUT).await
                }));
            }
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(held) if held >= least => return Some(true),
                    Ok(_) | Err(CallError::Busy) => said = Some(false),
                    Err(_) => {}
                }
            }
        }
        said
    }
}
