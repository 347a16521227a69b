//! Which blocks this server may store: those that the ring puts here and a pass vouches for.

use std::time::Duration;

use futures::{StreamExt, future::join, stream::FuturesUnordered};
use shelf_format::{BlockAddress, COLUMNS, CheckedBlock};
use shelf_net::{
    ring::DEPTH,
    roster::{House, PassState, Roster},
};

use super::{
    Holder,
    calls::{Has, PutRefusal, Reason},
};

/// A sender's roster may lack servers that ours still has.
const DEPTH_SLACK: usize = 4;
/// For a retired pass: how many columns to ask about, and how many servers for each.
const WITNESS_COLUMNS: usize = 4;
const WITNESSES_PER_COLUMN: usize = 4;
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

impl Holder {
    /// Whether the ring allows this server for `position`.
    pub(super) fn is_placed_here(&self, position: u64) -> bool {
        self.is_among_first(DEPTH + DEPTH_SLACK, position)
    }

    pub(super) fn is_among_first(&self, depth: usize, position: u64) -> bool {
        let roster = self.node.directory.current();
        roster.member(&self.node.id).is_some_and(|me| {
            let mut allowed = roster.ring().candidates(position, me.house).take(depth);
            allowed.any(|member| member.id() == self.node.id)
        })
    }

    pub(super) async fn admit(
        &self,
        block: &CheckedBlock,
        reason: Reason,
    ) -> Result<(), PutRefusal> {
        if !self.is_placed_here(block.address.position()) {
            return Err(PutRefusal::Misplaced);
        }
        let roster = self.node.directory.current();
        let vouched = match roster.pass(&block.stamp.pass) {
            PassState::Unknown => false,
            _ if !block.stamp.covers(&block.address.stripe) => false,
            PassState::Current => true,
            PassState::Retired => {
                reason != Reason::Stage && self.is_in_two_houses(&roster, &block.address).await
            }
        };
        vouched.then_some(()).ok_or(PutRefusal::BadPass)
    }

    /// One operator has servers in one house only, so none can bring in a stripe alone.
    async fn is_in_two_houses(&self, roster: &Roster, address: &BlockAddress) -> bool {
        if self.witnessed.lock().get(&address.stripe).is_some() {
            return true;
        }
        let has = |house| self.house_has(roster, house, address);
        let found = match join(has(House::Middle), has(House::Courier)).await {
            (true, true) => true,
            (false, false) => false,
            // A write-back follows a read, so guards are asked only when they must be (R10).
            _ => has(House::Guard).await,
        };
        if found {
            self.witnessed.lock().insert(address.stripe, ());
        }
        found
    }

    /// Asks about sibling columns too, since every copy of this one may be lost.
    async fn house_has(&self, roster: &Roster, house: House, address: &BlockAddress) -> bool {
        let columns = (0..COLUMNS as u8).cycle().skip(address.column.into()).take(WITNESS_COLUMNS);
        let mut answers = FuturesUnordered::new();
        for column in columns {
            let address = BlockAddress { column, ..*address };
            let witnesses = roster.ring().candidates(address.position(), house);
            answers.extend(witnesses.take(WITNESSES_PER_COLUMN).map(|witness| async move {
                self.node.peers.call(&witness.contact, &Has { address }, WITNESS_TIMEOUT).await
            }));
        }
        while let Some(answer) = answers.next().await {
            if answer == Ok(true) {
                return true;
            }
        }
        false
    }
}
