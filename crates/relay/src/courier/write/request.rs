//! Asks one holder for its receipt for one block, and sends it the block if need be.

use std::time::Duration;

use parking_lot::Mutex;
use shelf_net::{
    errand::Refusal,
    permit::Permit,
    receipt::Receipt,
    roster::Member,
    rpc::{Call, CallError},
};
use shelf_storage::holder::calls::{Confirm, Put, Reason, WRITE_CALL_MAX};
use tokio::time::{Instant, sleep};

use super::{PUT_BYTES, StripeWrite};

/// A holder that answers pings but not this write is passed over after this long.
pub const STALLED_AFTER: Duration = Duration::from_millis(2500);
const BUSY_RETRY: Duration = Duration::from_millis(250);

/// Two operators' sealed receipts for a block, once there are two.
pub type Proof = Mutex<Option<[Receipt; 2]>>;

/// One holder's turn to sign.
pub struct Request<'a> {
    write: &'a StripeWrite<'a>,
    column: u8,
    pub holder: &'a Member,
    proof: &'a Proof,
    step: Mutex<Step>,
    /// Since when the holder has owed its receipt. `None` while its block waits for our own bandwidth.
    owed_since: Mutex<Option<Instant>>,
}

/// How far a request has come. Only a seal gets past the first step.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Asked,
    /// The holder lacks the block, which is being fetched for it.
    Fetching,
    /// It was sent the block, and asks others whether the network knows it. Liars can drag that
    /// out, or deny it.
    Unproven,
    /// It was sent the block with a [`Proof`], and so needs nobody's help to sign.
    Proven,
}

/// Why one holder gave no receipt.
pub enum Failure {
    /// The next holder may do better.
    Theirs(Refusal),
    /// The block is not to be had, so no holder can be sent it.
    Ours(Refusal),
}

impl<'a> Request<'a> {
    pub fn new(
        write: &'a StripeWrite<'a>,
        column: u8,
        holder: &'a Member,
        proof: &'a Proof,
    ) -> Self {
        let (step, owed_since) = (Mutex::new(Step::Asked), Mutex::new(Some(Instant::now())));
        Self { write, column, holder, proof, step, owed_since }
    }

    /// A new request to the same holder, which is known to lack the block.
    pub fn again(&self) -> Self {
        let again = Self::new(self.write, self.column, self.holder, self.proof);
        Self { step: Mutex::new(Step::Fetching), ..again }
    }

    pub fn step(&self) -> Step {
        *self.step.lock()
    }

    /// How long the holder has owed its receipt.
    pub fn waited(&self) -> Duration {
        self.owed_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The holder's receipt, checked.
    pub async fn run(&self) -> Result<Receipt, Failure> {
        let mut outcome = self.ask().await;
        // A busy holder soon has time again, while a copy elsewhere would have to be moved later.
        while matches!(outcome, Err(Failure::Theirs(Refusal::Busy)))
            && self.waited() < STALLED_AFTER
        {
            sleep(BUSY_RETRY).await;
            outcome = self.ask().await;
        }
        let StripeWrite { writer, nonce, reason, .. } = self.write;
        let (receipt, address) = (outcome?, self.write.address(self.column));
        if receipt.server == self.holder.id() && receipt.holds(&address, nonce, reason.stage()) {
            return Ok(receipt);
        }
        writer.gatherer.stats.note_cheat(self.holder.id());
        Err(Failure::Theirs(Refusal::Unreachable))
    }

    async fn ask(&self) -> Result<Receipt, Failure> {
        let StripeWrite { writer, nonce, may_be_held, .. } = *self.write;
        let (address, seal) = (self.write.address(self.column), self.seal());
        let is_full = writer.full.lock().get(&self.holder.id()).is_some();
        // A full holder can still sign for a block that it has.
        if self.step() == Step::Asked && (may_be_held || is_full) {
            match self.call(&Confirm { address, nonce, seal }).await {
                Err(Refusal::NotFound) if is_full => return Err(Failure::Theirs(Refusal::Full)),
                Err(Refusal::NotFound) if seal.is_some() => *self.step.lock() = Step::Fetching,
                Err(Refusal::NotFound) => {}
                outcome => return outcome.map_err(Failure::Theirs),
            }
        }
        let block = self.write.block(self.column).await.map_err(Failure::Ours)?.into_inner();
        self.wait_for_bandwidth().await;
        self.call(&Put { block, reason: self.begin_offer(), nonce }).await.map_err(|refusal| {
            if refusal == Refusal::Full {
                writer.full.lock().insert(self.holder.id(), ());
            }
            Failure::Theirs(match refusal {
                // The permit was good, so too little is left of the stripe to vouch for it.
                Refusal::BadPass if seal.is_some() => Refusal::NotFound,
                Refusal::NotFound => Refusal::Unreachable,
                refusal => refusal,
            })
        })
    }

    fn seal(&self) -> Option<Permit> {
        match self.write.reason {
            Reason::Seal(permit) | Reason::Vouched(permit, _) => Some(permit),
            Reason::Upload(_) | Reason::WriteBack => None,
        }
    }

    /// The best reason that the holder can be given to take the block.
    fn begin_offer(&self) -> Reason {
        let Some(permit) = self.seal() else { return self.write.reason.clone() };
        let mut step = self.step.lock();
        let Some(proof) = *self.proof.lock() else {
            *step = Step::Unproven;
            return Reason::Seal(permit);
        };
        if *step != Step::Proven {
            // The time until now may have been wasted by liars, who served the block slowly.
            *self.owed_since.lock() = Some(Instant::now());
        }
        *step = Step::Proven;
        Reason::Vouched(permit, proof)
    }

    /// The wait is ours, so it does not count against the holder. A fallback would only lengthen it.
    async fn wait_for_bandwidth(&self) {
        let node = &self.write.writer.gatherer.node;
        if self.holder.id() != node.id {
            let (earlier, began) = (self.owed_since.lock().take(), Instant::now());
            node.throttle.pay_ahead(PUT_BYTES).await;
            *self.owed_since.lock() = earlier.map(|at| at + began.elapsed());
        }
    }

    async fn call<C>(&self, call: &C) -> Result<Receipt, Refusal>
    where
        C: Call<Reply = Result<Receipt, Refusal>>,
    {
        let peers = &self.write.writer.gatherer.peers;
        match peers.call(&self.holder.contact, call, WRITE_CALL_MAX).await {
            Err(CallError::Busy) => Err(Refusal::Busy),
            // A holder that finds the block misplaced has another roster.
            Err(_) | Ok(Err(Refusal::Malformed)) => Err(Refusal::Unreachable),
            Ok(reply) => reply,
        }
    }
}
