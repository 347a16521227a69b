//! What a paid action will cost, worked out before any of it begins (R24).

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    PublishError, Publisher, Reuse,
    checkpoint::{Earlier, Records},
    tickets::Ticket,
    work::LOCK_PATIENCE,
};
use crate::{
    status::Notice,
    wallet::{Amount, Purpose, Wallet},
};

/// All that one action will pay for: a file, or a post with its copies, pages and room.
#[derive(Clone, Default)]
pub struct Plan(Vec<Part>);

#[derive(Clone, Copy)]
enum Part {
    Stripes(u32, Option<Ticket>, Reuse),
    Voucher(Ticket),
}

/// What a plan costs, and what the allowance has left for it. Amounts are in tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// Still to be paid.
    pub due: u32,
    /// Paid by an earlier try, and not part of `due`.
    pub paid: u32,
    /// Before the plan is carried out, less what running work needs. `None` if no client is running to say.
    pub left: Option<u32>,
    /// Why it cannot be paid now, if it cannot.
    pub shortfall: Option<String>,
    /// What the reporter should weigh before these tokens are spent.
    pub caution: Option<String>,
    /// The shortfall or else the caution, with its code. Only the client's own page needs it.
    #[serde(skip)]
    remark: Option<Notice>,
}

impl Plan {
    /// The plan of one publish.
    pub fn of(stripes: u32, ticket: Option<Ticket>) -> Self {
        Self::reusing(stripes, ticket, Reuse::ALL)
    }

    /// The same, for content that may have changed since the checkpoint of `ticket` was written.
    pub fn reusing(stripes: u32, ticket: Option<Ticket>, reuse: Reuse) -> Self {
        Self(vec![Part::Stripes(stripes, ticket, reuse)])
    }

    /// Adds this many new stripes. What the checkpoint of `ticket` has paid for is taken off.
    pub fn add(&mut self, stripes: u32, ticket: Option<Ticket>) {
        self.0.push(Part::Stripes(stripes, ticket, Reuse::ALL));
    }

    /// Adds one voucher, which is free if it is kept under `ticket`.
    pub fn add_voucher(&mut self, ticket: Ticket) {
        self.0.push(Part::Voucher(ticket));
    }
}

/// A plan, set against its checkpoints. Amounts are in tokens.
#[derive(Default)]
pub(super) struct Reckoning {
    pub(super) due: u32,
    paid: u32,
    pub(super) purposes: Vec<Purpose>,
}

impl Publisher {
    /// It spends nothing.
    pub(in crate::transfer) async fn cost(
        &self,
        wallet: &Arc<Wallet>,
        plan: &Plan,
    ) -> Result<Cost, PublishError> {
        for part in &plan.0 {
            // What a running publish has paid is no credit, since it will remove its checkpoint.
            if let Part::Stripes(_, Some(ticket), _) = *part
                && self.tickets.stays_in_use(ticket, LOCK_PATIENCE).await
            {
                let whole =
                    |part: &Part| if let Part::Stripes(count, ..) = part { *count } else { 1 };
                let due = plan.0.iter().map(whole).fold(0, u32::saturating_add);
                let left = Some(wallet.left_beside_others(&wallet.balance()));
                let why = Notice::new("error-under-way", PublishError::UnderWay.to_string());
                return Ok(Cost { left, ..Cost::without_client(due) }.falling_short(why));
            }
        }
        let Reckoning { due, paid, purposes } = self.reckon(wallet, plan).await?;
        let balance = wallet.appraise(due, &purposes).await;
        let shortfall = wallet.shortfall_of(due, balance);
        let left = Some(wallet.left_beside_others(&balance));
        let cost = Cost { paid, left, ..Cost::without_client(due) };
        Ok(match shortfall {
            Some(why) => cost.falling_short(why.notice()),
            None => {
                Cost { caution: balance.caution(due), remark: balance.caution_notice(due), ..cost }
            }
        })
    }

    pub(super) async fn reckon(
        &self,
        wallet: &Wallet,
        plan: &Plan,
    ) -> Result<Reckoning, PublishError> {
        let (mut all, mut resumable) = (Reckoning::default(), wallet.balance().resumable);
        for part in &plan.0 {
            let (whole, earlier) = match *part {
                Part::Stripes(stripes, None, _) => (stripes, Earlier::default()),
                Part::Stripes(stripes, Some(ticket), reuse) => {
                    (stripes, Records::in_file(&self.tickets.load(ticket).await?).earlier(reuse))
                }
                Part::Voucher(ticket) => {
                    (1, Earlier::of_voucher(ticket, &self.tickets.load(ticket).await?))
                }
            };
            let credit = earlier.credit(&mut resumable).min(whole);
            (all.due, all.paid) = (all.due.saturating_add(whole - credit), all.paid + credit);
            all.purposes.extend(earlier.purposes());
        }
        Ok(all)
    }
}

impl Cost {
    /// The cost of this many stripes, when no client is running to say what is paid or left.
    pub fn without_client(stripes: u32) -> Self {
        Self { due: stripes, paid: 0, left: None, shortfall: None, caution: None, remark: None }
    }

    fn falling_short(self, why: Notice) -> Self {
        Self { shortfall: Some(why.text.clone()), remark: Some(why), ..self }
    }

    pub fn due_bytes(&self) -> u64 {
        Amount(self.due).bytes()
    }

    /// What will be left afterwards. `None` if that is not known, or there is too little.
    pub fn leaves_bytes(&self) -> Option<u64> {
        Some(Amount(self.left?.checked_sub(self.due)?).bytes())
    }

    /// Whether another publish of the same source is running.
    pub fn is_under_way(&self) -> bool {
        self.shortfall == Some(PublishError::UnderWay.to_string())
    }

    /// False if the allowance is known to be too small.
    pub fn fits(&self) -> bool {
        self.shortfall.is_none()
    }

    /// The [caution](Self::caution), with its code.
    pub fn caution_notice(&self) -> Option<Notice> {
        self.caution.as_deref().map(|text| self.remark_of(text))
    }

    /// The words that the commands and the page all use.
    pub fn notice(&self) -> Notice {
        let (due, paid) = (Amount(self.due), Amount(self.paid));
        let text = format!("Cost: {due} of the allowance");
        let leaves = self.left.and_then(|left| left.checked_sub(self.due)).filter(|_| self.fits());
        let mut notice = match leaves.map(Amount) {
            Some(left) => Notice::new("pass-cost-leaves", format!("{text}, which leaves {left}."))
                .with("left", left),
            None => Notice::new("pass-cost", format!("{text}.")),
        }
        .with("due", due);
        if self.paid > 0 {
            let text = format!("{notice} An earlier try has paid the other {paid}.");
            notice = Notice::new("pass-cost-paid", text).with("cost", notice).with("paid", paid);
        }
        let (code, label, why) = match (&self.shortfall, &self.caution) {
            (Some(why), _) => ("pass-cannot-pay", "It cannot be paid", why),
            (None, Some(why)) => ("pass-take-care", "Take care", why),
            (None, None) => return notice,
        };
        let remark = Notice::new(code, format!("{label}: {why}."));
        notice.above(remark.with("reason", self.remark_of(why)))
    }

    /// A cost that has come from another process has only the `text`.
    fn remark_of(&self, text: &str) -> Notice {
        self.remark.clone().unwrap_or_else(|| Notice::uncoded(text))
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.notice().fmt(f)
    }
}
