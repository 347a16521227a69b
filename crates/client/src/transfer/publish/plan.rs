//! What a paid action will cost, worked out before any of it begins (R24).

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{PublishError, Publisher, checkpoint::Earlier, tickets::Ticket};
use crate::wallet::{Amount, Wallet};

/// All that one action will pay for: a file, or a post with its copies, pages and room.
#[derive(Clone, Default)]
pub struct Plan(Vec<Part>);

#[derive(Clone, Copy)]
enum Part {
    Stripes(u32, Option<Ticket>),
    Voucher(Ticket),
}

/// What a plan costs, and what the allowance has left for it. Amounts are in tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// Still to be paid.
    pub due: u32,
    /// Paid by an earlier try, and not part of `due`.
    pub paid: u32,
    /// Before the plan is carried out. `None` if no client is running to say.
    pub left: Option<u32>,
    /// Why it cannot be paid now, if it cannot.
    pub shortfall: Option<String>,
    /// What the reporter should weigh before these tokens are spent.
    pub caution: Option<String>,
}

impl Plan {
    /// The plan of one publish.
    pub fn of(stripes: u32, ticket: Option<Ticket>) -> Self {
        Self(vec![Part::Stripes(stripes, ticket)])
    }

    /// Adds this many new stripes. What the checkpoint of `ticket` has paid for is taken off.
    pub fn add(&mut self, stripes: u32, ticket: Option<Ticket>) {
        self.0.push(Part::Stripes(stripes, ticket));
    }

    /// Adds one voucher, which is free if it is kept under `ticket`.
    pub fn add_voucher(&mut self, ticket: Ticket) {
        self.0.push(Part::Voucher(ticket));
    }
}

impl Publisher {
    /// It asks nobody, and writes nothing.
    pub(in crate::transfer) async fn cost(
        &self,
        wallet: &Wallet,
        plan: &Plan,
    ) -> Result<Cost, PublishError> {
        let balance = wallet.balance();
        let (mut cost, mut paid, mut resumable) = (0u32, 0, balance.resumable);
        for part in &plan.0 {
            let (whole, earlier) = match *part {
                Part::Stripes(stripes, None) => (stripes, Earlier::default()),
                Part::Stripes(stripes, Some(ticket)) => {
                    (stripes, Earlier::in_file(&self.tickets.load(ticket).await?))
                }
                Part::Voucher(ticket) => {
                    (1, Earlier::of_voucher(&self.tickets.load(ticket).await?))
                }
            };
            let credit = earlier.credit(&mut resumable).min(whole);
            (cost, paid) = (cost.saturating_add(whole - credit), paid + credit);
        }
        let shortfall = wallet.shortfall(cost).map(|why| why.to_string());
        let caution = balance.caution(cost).filter(|_| shortfall.is_none());
        Ok(Cost { due: cost, paid, left: Some(balance.left()), shortfall, caution })
    }
}

impl Cost {
    /// The cost of this many stripes, when no client is running to say what is paid or left.
    pub fn without_client(stripes: u32) -> Self {
        Self { due: stripes, paid: 0, left: None, shortfall: None, caution: None }
    }

    pub fn due_bytes(&self) -> u64 {
        Amount(self.due).bytes()
    }

    /// What will be left afterwards. `None` if that is not known, or there is too little.
    pub fn leaves_bytes(&self) -> Option<u64> {
        Some(Amount(self.left?.checked_sub(self.due)?).bytes())
    }

    /// False if the allowance is known to be too small.
    pub fn fits(&self) -> bool {
        self.shortfall.is_none()
    }
}

/// The words that the commands and the page all use.
impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Cost: {} of the allowance", Amount(self.due))?;
        match self.left.and_then(|left| left.checked_sub(self.due)).filter(|_| self.fits()) {
            Some(leaves) => write!(f, ", which leaves {}.", Amount(leaves))?,
            None => write!(f, ".")?,
        }
        if self.paid > 0 {
            write!(f, " An earlier try has paid the other {}.", Amount(self.paid))?;
        }
        self.shortfall.iter().try_for_each(|why| write!(f, "\nIt cannot be paid: {why}."))?;
        self.caution.iter().try_for_each(|caution| write!(f, "\nTake care: {caution}."))
    }
}
