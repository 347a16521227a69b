//! Whether a publish fits what is left of the allowance, before it spends any of it.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::token::TOKEN_BYTES;
use tokio::time::timeout;

use super::{Balance, Supply, Wallet};

/// A draw that is under way changes the balance sooner than this, even on the slowest lane.
const DRAW_PATIENCE: Duration = Duration::from_secs(300);
const OFFLINE_PATIENCE: Duration = Duration::from_secs(60);

/// The tokens that one publish still needs. They are kept from other publishes until it is dropped.
pub struct Budget {
    wallet: Arc<Wallet>,
    state: Mutex<State>,
}

struct State {
    /// Its stripes that are paid for, by this run or an earlier one.
    paid: u32,
    /// Its part of [`Wallet::promised`].
    promised: u32,
}

/// Why a wallet cannot pay.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    #[error("{}", shortfall(*needed, balance))]
    TooLittle { needed: u32, balance: Balance },
    #[error("cannot save the pass's tokens in the client's home: {0}")]
    Disk(#[from] io::Error),
}

impl Budget {
    /// `resumed` is how many stripes an earlier run of this publish made.
    pub(crate) fn new(wallet: Arc<Wallet>, resumed: usize) -> Self {
        let paid = wallet.balance().resumable.min(resumed.try_into().unwrap_or(u32::MAX));
        Self { wallet, state: Mutex::new(State { paid, promised: 0 }) }
    }

    /// Returns once this many stripes in all can be paid for. It waits only for a draw under way.
    pub(crate) async fn ensure(&self, stripes: usize) -> Result<(), WalletError> {
        let stripes = u32::try_from(stripes).unwrap_or(u32::MAX);
        let needed = || stripes.saturating_sub(self.state.lock().paid);
        let promise = |balance: &Balance| {
            let (needed, mut state) = (needed(), self.state.lock());
            let mut promised = self.wallet.promised.lock();
            let others = *promised - state.promised;
            let fits = needed <= (balance.unspent + balance.coming).saturating_sub(others);
            if fits && needed > state.promised {
                (*promised, state.promised) = (others + needed, needed);
            }
            fits || needed <= state.promised
        };
        self.wallet.wait_until(needed(), promise).await
    }

    /// Whether this many more stripes than are known of would pass the allowance.
    pub(crate) fn is_within(&self, stripes: usize) -> bool {
        let balance = self.wallet.balance();
        ((balance.unspent + balance.coming).saturating_sub(*self.wallet.promised.lock()) as usize)
            < stripes
    }

    /// Counts a token that this publish has just spent.
    pub(crate) fn spend(&self) {
        let mut state = self.state.lock();
        let promised = state.promised.min(1);
        *self.wallet.promised.lock() -= promised;
        (state.paid, state.promised) = (state.paid + 1, state.promised - promised);
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        *self.wallet.promised.lock() -= self.state.get_mut().promised;
    }
}

impl Wallet {
    /// Returns once the wallet has this period's permit key, and so any allowance at all.
    pub(crate) async fn check(&self) -> Result<(), WalletError> {
        self.recount(self.saved.lock().await.state());
        self.wait_until(1, |_| !self.permit_keys.lock().is_empty()).await
    }

    pub(super) async fn wait_until(
        &self,
        needed: u32,
        is_enough: impl Fn(&Balance) -> bool,
    ) -> Result<(), WalletError> {
        let mut changes = self.balance.subscribe();
        loop {
            let balance = *changes.borrow_and_update();
            if is_enough(&balance) {
                return Ok(());
            }
            let patience = if balance.coming > 0 { DRAW_PATIENCE } else { OFFLINE_PATIENCE };
            if balance.supply != Supply::Drawing
                || timeout(patience, changes.changed()).await.is_err()
            {
                return Err(WalletError::TooLittle { needed, balance });
            }
        }
    }
}

fn shortfall(needed: u32, balance: &Balance) -> String {
    let size = |tokens: u32| format!("{} MiB", f64::from(tokens) * TOKEN_BYTES as f64 / 1048576.0);
    let left = balance.unspent + balance.coming;
    match balance.supply {
        Supply::NotGranted if left == 0 => "the stewards grant this pass no allowance: it is \
            stopped, or too few have accepted it. Ask a steward"
            .into(),
        Supply::Drawing | Supply::Unreachable if balance.allowance == 0 => {
            "this pass has not drawn \
            this period's allowance, because too few stewards answer. Check this computer's date, \
            leave the client running, and try again later"
                .into()
        }
        _ if left >= needed => {
            "other publishes that are running need the rest of the allowance".into()
        }
        _ if balance.elsewhere > 0 => format!(
            "this home has {} of the pass's allowance left, and this needs {}. Another home with \
             the same pass drew {}. If that was not you, tell a steward; if it was, ask for a pass \
             for each",
            size(left),
            size(needed),
            size(balance.elsewhere),
        ),
        _ => format!(
            "the pass has {} of its allowance left, and this needs {}. Wait until it renews, or ask \
             a steward to raise it and then refresh it",
            size(left),
            size(needed),
        ),
    }
}
