//! Carrying out a plan: one check, one retry loop, and checkpoints that only success removes (R24).

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shelf_format::{FileKey, StripeName};
use shelf_net::{token::witness::Voucher, wire};
use tokio::io::AsyncRead;

use super::{
    Checkpoint, Draft, Payer, Plan, PublishError, Publisher, Reuse,
    checkpoint::{Earlier, InMemory, VOUCHER_ASKED},
    losses::Losses,
    plan::Reckoning,
    tickets::{Ticket, voucher_alias},
};
use crate::{
    carrier::SteadyPace,
    transfer::{progress::Progress, session::Session},
    wallet::{Budget, WalletError},
};

/// How often content is uploaded, when other publishes keep taking its room or liars drop it.
const RUNS_MAX: usize = 3;
/// A killed command's publish lets go of its checkpoint well within this.
pub(super) const LOCK_PATIENCE: Duration = Duration::from_secs(10);
/// With no tokens at stake, a publish soon goes ahead without its checkpoint.
const UNLIMITED_LOCK_PATIENCE: Duration = Duration::from_millis(500);

/// A plan that has passed its check. Its tokens are kept from other work until it is dropped.
///
/// Dropping it leaves its checkpoints, so the same work can be done again without paying twice.
pub struct Work {
    publisher: Arc<Publisher>,
    pub(super) payer: Payer,
    /// Only with a rationed pass.
    budget: Option<Budget>,
    spent: AtomicU32,
    tickets: Arc<Mutex<BTreeSet<Ticket>>>,
    _pace: SteadyPace,
}

/// What one run of a publish owes to the budget of its work.
pub(super) struct Bill<'a> {
    budget: &'a Budget,
    spent_by_work: &'a AtomicU32,
    /// Its stripes that are paid for, by this run or an earlier one.
    paid: AtomicU32,
}

impl Work {
    /// Refuses a plan that the pass cannot pay for in full.
    pub(in crate::transfer) async fn begin(
        publisher: Arc<Publisher>,
        plan: &Plan,
        may_stand_out: bool,
    ) -> Result<Self, PublishError> {
        let _pace = publisher.carrier.steady_pace();
        publisher.check_pass().await?;
        let budget = publisher.payer.wallet().map(|it| Budget::new(it.clone(), may_stand_out));
        let payer = publisher.payer.standing_out(may_stand_out);
        let tickets = publisher.tickets.of_new_work();
        let this = Self { publisher, payer, budget, spent: AtomicU32::new(0), tickets, _pace };
        this.make_room_for(plan).await?;
        Ok(this)
    }

    /// Refuses unless the pass can pay for `rest`, which is all that this work has still to do.
    pub(crate) async fn make_room_for(&self, rest: &Plan) -> Result<(), PublishError> {
        if let Some((budget, wallet)) = self.budget.as_ref().zip(self.publisher.payer.wallet()) {
            let Reckoning { due, purposes, .. } = self.publisher.reckon(wallet, rest).await?;
            budget.adopt(&purposes);
            budget.ensure(self.spent.load(Relaxed) as usize + due as usize).await?;
        }
        Ok(())
    }

    /// Returns a key only once every block has its receipts (P1).
    ///
    /// `open` gives the content from its start, or `None` if it cannot be read again. It is called
    /// again if part of the upload gives way to others.
    pub async fn publish<R: AsyncRead + Send>(
        &self,
        mut draft: Draft,
        mut open: impl FnMut() -> Option<R>,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        let (plan, mut locked) = (draft.plan(), None);
        if let Some(ticket) = draft.ticket {
            draft.checkpoint = self.lock(ticket).await?;
            locked = draft.checkpoint.is_some().then_some(ticket);
        }
        // Only under the lock can no other publish finish, and take the credit with it.
        if let Some((due_max, wallet)) = draft.due_max.zip(self.payer.wallet())
            && self.publisher.reckon(wallet, &plan).await?.due > due_max
        {
            return Err(PublishError::CostRose);
        }
        if draft.reuse == Reuse::Nothing {
            self.publisher.tickets.clear(locked).await;
            draft.reuse = Reuse::ALL;
        }
        draft.checkpoint.get_or_insert_with(|| Arc::new(InMemory::default()));
        let losses = &Losses::default();
        for _ in 0..RUNS_MAX {
            let Some(content) = open() else { break };
            progress.restart();
            match self.publisher.run(self, draft.clone(), Box::pin(content), losses, progress).await
            {
                Err(PublishError::Reclaimed) => {}
                Err(PublishError::OtherContent) => {
                    self.publisher.tickets.clear(locked).await;
                    return Err(PublishError::OtherContent);
                }
                Err(PublishError::PassRefused) if self.budget.is_some() => {
                    return Err(WalletError::Refused.into());
                }
                outcome => return outcome,
            }
        }
        Err(PublishError::Reclaimed)
    }

    /// Pays for `subject` as for a stripe, unless a good voucher for it is kept under `ticket`.
    ///
    /// A voucher lapses when one of its signers leaves. Its token is kept until the work is
    /// finished, and then gets another for nothing.
    pub async fn voucher(
        &self,
        subject: StripeName,
        ticket: Ticket,
    ) -> Result<Voucher, PublishError> {
        let (Publisher { carrier, tickets, .. }, payer) = (&*self.publisher, &self.payer);
        let (alias, session) = (voucher_alias(ticket), Session::new(carrier));
        let kept = tickets.load(ticket).await?;
        let Some(bill) = self.bill(Earlier::of_voucher(ticket, &kept)) else {
            return Ok(payer.voucher(&session, subject, alias).await?.0);
        };
        self.tickets.lock().insert(ticket);
        let is_good = |it: &Voucher| it.covers(&carrier.directory().current(), &subject);
        let voucher = match wire::decode(&kept).ok().filter(is_good) {
            Some(voucher) => voucher,
            None => {
                bill.ensure(1).await?;
                tickets.replace(ticket, VOUCHER_ASKED.into()).await?;
                let (voucher, cost_a_token) = payer.voucher(&session, subject, alias).await?;
                if cost_a_token {
                    bill.spend();
                }
                tickets.replace(ticket, wire::encode(&voucher)).await?;
                voucher
            }
        };
        Ok(voucher)
    }

    /// Removes the checkpoints. Call it only once the result is safe, as after the key is shown.
    pub async fn finish(&self) {
        let tickets = self.tickets.lock().clone();
        for ticket in tickets {
            self.publisher.forget(ticket).await;
            self.tickets.lock().remove(&ticket);
        }
    }

    /// `None` with a pass that has no limit.
    pub(super) fn bill(&self, earlier: Earlier) -> Option<Bill<'_>> {
        let mut resumable = self.publisher.payer.wallet()?.balance().resumable;
        let (budget, paid) = (self.budget.as_ref()?, earlier.credit(&mut resumable).into());
        budget.adopt(&earlier.purposes());
        Some(Bill { budget, spent_by_work: &self.spent, paid })
    }

    async fn lock(&self, ticket: Ticket) -> Result<Option<Arc<dyn Checkpoint>>, PublishError> {
        let is_rationed = self.budget.is_some();
        let patience = if is_rationed { LOCK_PATIENCE } else { UNLIMITED_LOCK_PATIENCE };
        match self.publisher.tickets.lock(ticket, patience).await {
            None if is_rationed => Err(PublishError::UnderWay),
            None => Ok(None),
            locked => {
                self.tickets.lock().insert(ticket);
                Ok(locked)
            }
        }
    }
}

impl Bill<'_> {
    /// Returns once this many stripes of the publish can be paid for. That is more than was
    /// planned only if its size was not known.
    pub(super) async fn ensure(&self, stripes: usize) -> Result<(), WalletError> {
        let due = stripes.saturating_sub(self.paid.load(Relaxed) as usize);
        self.budget.ensure(self.spent_by_work.load(Relaxed) as usize + due).await
    }

    /// Whether this many more stripes than are known of would pass the allowance.
    pub(super) fn is_exceeded_by(&self, stripes: usize) -> bool {
        self.budget.is_exceeded_by(stripes)
    }

    /// Counts a token that the publish has just spent.
    pub(super) fn spend(&self) {
        self.budget.spend();
        self.paid.fetch_add(1, Relaxed);
        self.spent_by_work.fetch_add(1, Relaxed);
    }
}
