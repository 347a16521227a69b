//! What a reporter's pass may still publish.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use shelf_client::wallet::{Supply, Wallet};
use shelf_net::token::TOKEN_BYTES;

use crate::Service;

/// A slow lane needs minutes for a large draw. Its outcome is known long before that.
const REFRESH_WAIT: Duration = Duration::from_secs(150);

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
    pub supply: Supply,
}

impl Allowance {
    pub(crate) fn of(wallet: &Wallet) -> Self {
        let balance = wallet.balance();
        Self {
            pass_id: wallet.pass_key().reporter_id(),
            left_bytes: balance.left_bytes(),
            total_bytes: u64::from(balance.allowance) * TOKEN_BYTES,
            elsewhere_bytes: u64::from(balance.elsewhere) * TOKEN_BYTES,
            renews_at: balance.renews_at,
            supply: balance.supply,
        }
    }

    /// What the reporter should know, with a next step.
    pub fn warning(&self) -> Option<&'static str> {
        match self.supply {
            Supply::NotGranted => Some(
                "the stewards do not renew this pass: it is stopped, or too few have accepted it. \
                 Ask a steward",
            ),
            Supply::Unreachable => Some(
                "too few stewards answer to draw the pass's allowance. Leave the client running",
            ),
            _ if self.elsewhere_bytes > 0 => Some(
                "another home has drawn on this pass's allowance. If that was not you, tell a steward",
            ),
            Supply::Drawing | Supply::Drawn => None,
        }
    }
}

impl fmt::Display for Allowance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.total_bytes == 0 {
            return f.write_str("nothing has been drawn for this period");
        }
        let renewal = SystemTime::UNIX_EPOCH + Duration::from_secs(self.renews_at);
        let renewal = humantime::format_rfc3339_seconds(renewal).to_string();
        let (left, total) = (ByteSize(self.left_bytes), ByteSize(self.total_bytes));
        write!(f, "{left} of {total} is left until {}", &renewal[.."2000-01-01".len()])
    }
}

impl Service {
    /// Asks the stewards now whether the allowance has been raised, and waits to hear.
    pub async fn refresh_allowance(&self) {
        let Some(wallet) = self.client().wallet() else { return };
        wallet.refresh();
        let heard =
            wallet.wait_for(|balance| balance.supply != Supply::Drawing || balance.coming > 0);
        let _ = tokio::time::timeout(REFRESH_WAIT, heard).await;
    }
}
