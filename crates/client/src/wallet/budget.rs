//! Whether a publish fits what is left of the allowance, before it spends any of it.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_format::PassKey;
use shelf_net::{awake::timeout, time::Instant};

use super::{Balance, DrawState, Purpose, Wallet, balance::STANDS_OUT, drawing::RETRY_MAX};
use crate::status::Notice;

/// A draw that is under way changes the balance sooner than this, even on the slowest lane.
const DRAW_PATIENCE: Duration = Duration::from_secs(300);
/// Long enough for a draw that was broken off to be tried on two more circuits.
const RETRY_PATIENCE: Duration = Duration::from_secs(90);
/// Work that has begun to pay waits for the next retry of a draw, since a pipe cannot resume.
pub(super) const TOP_UP_PATIENCE: Duration = RETRY_MAX.saturating_add(DRAW_PATIENCE);

/// The tokens that one publish still needs. They are kept from other publishes until it is dropped.
pub struct Budget {
    wallet: Arc<Wallet>,
    /// Whether the reporter has agreed to spend tokens that stand out.
    may_stand_out: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Its stripes that are paid for.
    paid: u32,
    /// Its part of [`Wallet::earmarked`].
    earmarked: u32,
    purposes: Vec<Purpose>,
}

/// Why a wallet cannot pay.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    #[error("{}", balance.explain_shortfall(*needed, pass))]
    TooLittle { needed: u32, balance: Balance, pass: PassKey },
    #[error(
        "servers keep refusing the pass's tokens, so this computer's date or its list of stewards \
         may be out of date. Check the date, leave the client running, and try again later"
    )]
    Refused,
    #[error(
        "the allowance that this needs {STANDS_OUT}. Try again then. To spend it all the same, \
         start again and agree to the warning, or add --stand-out"
    )]
    StandsOut,
    #[error(
        "no server has said whether the pass's tokens are still good, so no more were spent. \
         Check your connection, and try again later"
    )]
    Unchecked,
    #[error("cannot save the pass's tokens in the client's home, so free some room there: {0}")]
    Disk(io::Error),
}

impl WalletError {
    /// Whether it is only that too few servers or stewards have answered.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::Unchecked => true,
            Self::TooLittle { balance, .. } => {
                matches!(balance.supply, DrawState::Drawing | DrawState::Unreachable)
            }
            Self::Refused | Self::StandsOut | Self::Disk(_) => false,
        }
    }

    /// The same words, with their code.
    pub fn notice(&self) -> Notice {
        let coded = |code| Notice::new(code, self.to_string());
        match self {
            Self::TooLittle { needed, balance, pass } => balance.explain_shortfall(*needed, pass),
            Self::Refused => coded("pass-tokens-refused"),
            Self::StandsOut => coded("pass-stands-out"),
            Self::Unchecked => coded("pass-tokens-unchecked"),
            Self::Disk(cause) => coded("pass-tokens-unsaved").with("reason", cause.to_string()),
        }
    }
}

impl From<io::Error> for WalletError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl Budget {
    pub(crate) fn new(wallet: Arc<Wallet>, may_stand_out: bool) -> Self {
        Self { wallet, may_stand_out, state: Mutex::default() }
    }

    /// Counts what earlier tries of this work offered as left, for as long as it runs.
    pub(crate) fn adopt(&self, purposes: &[Purpose]) {
        self.state.lock().purposes.extend(purposes);
        self.wallet.change_offers(|offers| offers.begin(purposes));
    }

    /// Returns once this many stripes in all can be paid for. It waits only for a draw under way.
    pub(crate) async fn ensure(&self, stripes: usize) -> Result<(), WalletError> {
        let stripes = u32::try_from(stripes).unwrap_or(u32::MAX);
        let needed = || stripes.saturating_sub(self.state.lock().paid);
        let earmark = |balance: &Balance| {
            let (needed, mut state) = (needed(), self.state.lock());
            let mut earmarked = self.wallet.earmarked.lock();
            let others = *earmarked - state.earmarked;
            let fits = needed <= balance.left().saturating_sub(others);
            if fits && needed > state.earmarked {
                (*earmarked, state.earmarked) = (others + needed, needed);
            }
            fits || needed <= state.earmarked
        };
        loop {
            if !earmark(&self.wallet.balance()) {
                let more = needed().saturating_sub(self.state.lock().earmarked);
                self.wallet.clear_doubts(more, &[]).await;
            }
            self.wallet.wait_until(needed(), earmark).await?;
            if !self.may_stand_out && needed() > 0 {
                let has_paid = self.state.lock().paid > 0;
                let patience = if has_paid { TOP_UP_PATIENCE } else { RETRY_PATIENCE };
                self.wallet.wait_for_unmarked(|| *self.wallet.earmarked.lock(), patience).await?;
            }
            if !self.wallet.look_up().await? {
                return Ok(());
            }
            self.release();
        }
    }

    /// Whether this many more stripes than are known of would pass the allowance.
    pub(crate) fn is_exceeded_by(&self, stripes: usize) -> bool {
        self.wallet.shortfall(stripes.try_into().unwrap_or(u32::MAX)).is_some()
    }

    /// Counts a token that this publish has just spent.
    pub(crate) fn spend(&self) {
        let mut state = self.state.lock();
        let earmarked = state.earmarked.min(1);
        *self.wallet.earmarked.lock() -= earmarked;
        (state.paid, state.earmarked) = (state.paid + 1, state.earmarked - earmarked);
    }

    fn release(&self) {
        let own = std::mem::take(&mut self.state.lock().earmarked);
        *self.wallet.earmarked.lock() -= own;
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        let purposes = std::mem::take(&mut self.state.lock().purposes);
        self.wallet.change_offers(|offers| offers.end(&purposes));
        self.release();
        if *self.wallet.earmarked.lock() == 0 {
            self.wallet.looked_up.lock().clear();
        }
    }
}

impl Wallet {
    /// Why `cost` tokens cannot be spent now, if they cannot. It asks nobody.
    pub fn shortfall(&self, cost: u32) -> Option<WalletError> {
        self.shortfall_of(cost, self.balance())
    }

    pub(crate) fn shortfall_of(&self, cost: u32, balance: Balance) -> Option<WalletError> {
        (cost > self.left_beside_others(&balance)).then(|| self.too_little(cost, balance))
    }

    /// What `balance` has left once the publishes that are running have what they need.
    pub(crate) fn left_beside_others(&self, balance: &Balance) -> u32 {
        balance.left().saturating_sub(*self.earmarked.lock())
    }

    /// The balance for work with these `purposes`, which is about to spend `cost` tokens. The
    /// network is asked only about what has been assumed and would make a difference.
    pub(crate) async fn appraise(self: &Arc<Self>, cost: u32, purposes: &[Purpose]) -> Balance {
        if cost > 0 {
            self.clear_doubts(cost, purposes).await;
        }
        self.balance_for(purposes)
    }

    pub(super) fn balance_for(&self, purposes: &[Purpose]) -> Balance {
        let (offers, mut balance) = (self.offers.lock(), self.balance());
        offers.apply(&mut balance, purposes);
        balance
    }

    /// Returns once the wallet can be saved and has this period's permit key.
    pub(crate) async fn check(&self) -> Result<(), WalletError> {
        if self.balance().supply == DrawState::Unsaved {
            self.rewrite(|_| {}).await?;
        }
        self.recount(self.saved.lock().await.state());
        self.wait_until(1, |_| !self.permit_keys.lock().is_empty()).await
    }

    /// It waits only for as long as a draw that could help makes progress, or is tried again.
    pub(super) async fn wait_until(
        &self,
        needed: u32,
        is_enough: impl Fn(&Balance) -> bool,
    ) -> Result<(), WalletError> {
        let mut changes = self.balance.subscribe();
        let (mut coming, mut since) = (None, Instant::now());
        loop {
            let balance = *changes.borrow_and_update();
            if is_enough(&balance) {
                return Ok(());
            }
            if coming.replace(balance.coming) != Some(balance.coming) {
                since = Instant::now();
            }
            let could_help = balance.allowance == 0
                || (balance.coming > 0 && needed <= balance.ready() + balance.coming);
            let patience = match balance.supply {
                DrawState::Drawing if balance.coming > 0 => DRAW_PATIENCE,
                DrawState::Drawing => RETRY_PATIENCE,
                DrawState::Unreachable if could_help => RETRY_PATIENCE,
                _ => Duration::ZERO,
            };
            let left = patience.saturating_sub(self.carrier.awake_since(since));
            if left.is_zero() || timeout(left, changes.changed()).await.is_err() {
                return Err(self.too_little(needed, balance));
            }
        }
    }

    /// Returns once none of the next `count` tokens stands out. A draw may bring what they lack.
    pub(super) async fn wait_for_unmarked(
        &self,
        count: impl Fn() -> u32,
        patience: Duration,
    ) -> Result<(), WalletError> {
        let is_unmarked = |balance: &Balance| balance.marked(count()) == 0;
        let mut changes = self.balance.subscribe();
        let mended = timeout(patience, changes.wait_for(is_unmarked)).await;
        mended.map(drop).map_err(|_| WalletError::StandsOut)
    }

    fn too_little(&self, needed: u32, balance: Balance) -> WalletError {
        WalletError::TooLittle { needed, balance, pass: self.pass.key() }
    }
}
