//! What a reporter's pass may still publish.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use super::Notice;
use crate::wallet::{Amount, Balance, DrawState, Wallet};

/// A pass's allowance in this period. Sizes count compressed files, each rounded up to 512 KiB.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allowance {
    /// How the stewards know the pass. It is no secret.
    pub pass_id: String,
    pub left_bytes: u64,
    /// What the stewards grant for each period.
    pub total_bytes: u64,
    /// What another home with the same pass has drawn.
    pub elsewhere_bytes: u64,
    /// When the next period starts, in seconds since 1970.
    pub renews_at: u64,
    pub supply: DrawState,
    /// The wallet's whole state, in tokens. Every message about the allowance follows from it.
    pub balance: Balance,
}

impl Allowance {
    pub(crate) fn of(wallet: &Wallet) -> Self {
        let balance = wallet.balance();
        Self {
            pass_id: wallet.pass_key().reporter_id(),
            left_bytes: balance.left_bytes(),
            total_bytes: Amount(balance.allowance).bytes(),
            elsewhere_bytes: Amount(balance.elsewhere).bytes(),
            renews_at: balance.renews_at,
            supply: balance.supply,
            balance,
        }
    }

    /// What the reporter should know, each with a next step.
    pub fn warnings(&self) -> Vec<String> {
        self.balance.warnings()
    }

    /// What is left, and until when.
    pub fn notice(&self) -> Notice {
        let Balance { allowance, copied, in_doubt, .. } = self.balance;
        let unspent = self.balance.ready();
        if allowance == 0 && unspent == 0 {
            return Notice::new("pass-nothing-drawn", "nothing has been drawn for this period");
        }
        let renewal = SystemTime::UNIX_EPOCH + Duration::from_secs(self.renews_at);
        let mut date = humantime::format_rfc3339_seconds(renewal).to_string();
        date.truncate("2000-01-01".len());
        let (left, total) = (Amount(self.balance.left()), Amount(allowance));
        let (code, bound) = match copied > 0 && unspent > 0 {
            true => ("pass-left-at-most", "at most "),
            false => ("pass-left", ""),
        };
        let text = format!("{bound}{left} of {total} is left until {date}");
        let mut notice =
            Notice::new(code, text).with("left", left).with("total", total).with("date", date);
        if left.0 > unspent {
            let coming = Amount(left.0 - unspent);
            let text = format!("{notice}, and {coming} of that is still being drawn");
            notice = Notice::new("pass-coming", text).with("left", notice).with("amount", coming);
        }
        if in_doubt > 0 {
            let held = Amount(in_doubt);
            let text = format!("{notice}. Another {held} is held for unfinished publishing");
            notice = Notice::new("pass-held", text).with("left", notice).with("amount", held);
        }
        notice
    }
}

impl fmt::Display for Allowance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.notice().fmt(f)
    }
}
