//! What a paid action will cost, worked out before any of it begins (R24).

use std::fmt;

use serde::{Deserialize, Serialize};
use shelf_net::token::TOKEN_BYTES;

use super::{PublishError, Publisher, checkpoint::Earlier, tickets::Ticket};
use crate::wallet::Wallet;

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
    /// How the stewards know the pass.
    pub pass_id: String,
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
        let left = Some((balance.left_bytes() / TOKEN_BYTES) as u32);
        Ok(Cost { due: cost, paid, left, pass_id: wallet.pass_key().reporter_id(), caution: None })
    }
}

impl Cost {
    /// The cost of this many stripes, when no client is running to say what is paid or left.
    pub fn without_client(stripes: u32) -> Self {
        Self { due: stripes, paid: 0, left: None, pass_id: String::new(), caution: None }
    }

    pub fn due_bytes(&self) -> u64 {
        u64::from(self.due) * TOKEN_BYTES
    }

    /// What will be left afterwards. `None` if that is not known, or there is too little.
    pub fn leaves_bytes(&self) -> Option<u64> {
        Some(u64::from(self.left?.checked_sub(self.due)?) * TOKEN_BYTES)
    }

    /// False if the allowance is known to be too small.
    pub fn fits(&self) -> bool {
        self.left.is_none_or(|left| self.due <= left)
    }
}

/// The words that the commands and the page all use.
impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Cost: {} of the allowance", amount(self.due))?;
        match self.left {
            None => write!(f, ".")?,
            Some(left) if self.fits() => write!(f, ", which leaves {}.", amount(left - self.due))?,
            Some(left) => write!(
                f,
                ", but only {} is left. Wait until it renews, or ask a steward to raise the pass {}.",
                amount(left),
                self.pass_id
            )?,
        }
        if self.paid > 0 {
            write!(f, " An earlier try has paid the other {}.", amount(self.paid))?;
        }
        self.caution.iter().try_for_each(|caution| write!(f, "\n{caution}"))
    }
}

fn amount(tokens: u32) -> String {
    format!("{:.1} MiB", f64::from(tokens) * TOKEN_BYTES as f64 / 1048576.0)
}
