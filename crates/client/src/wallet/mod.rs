//! A reporter's tokens: drawn from the stewards ahead of need, and spent one for each new stripe.
//!
//! Nothing that a publish does leads to a draw (R22).

mod budget;
mod contents;
mod drawing;
mod round;
mod spending;

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use shelf_format::{Pass, PassKey};
use shelf_net::{
    host::{Host, Pool, Task},
    records::{RecordFile, Saved},
    token::{self, Issuer, KeyId, Period, TOKEN_BYTES},
};
use tokio::sync::{Notify, watch};

pub use self::budget::WalletError;
pub(crate) use self::{budget::Budget, spending::Offer};
use self::{
    contents::{Contents, Place, Record, Usage},
    spending::Losses,
};
use crate::carrier::Carrier;

/// A wallet's file, read and checked.
pub struct WalletFile(Saved<Contents>);

/// The tokens of a pass that has an allowance.
pub struct Wallet {
    carrier: Carrier,
    pass: Pass,
    saved: tokio::sync::Mutex<Saved<Contents>>,
    /// Tokens that a running upload has offered.
    in_use: Mutex<BTreeSet<Place>>,
    /// The permit keys that the stewards have handed out for this period.
    permit_keys: Mutex<Vec<Arc<Pass>>>,
    /// Tokens that running publishes still need.
    promised: Mutex<u32>,
    losses: Mutex<Losses>,
    balance: watch::Sender<Balance>,
    refresh: Notify,
}

/// What a pass can still publish. Amounts are in tokens, each worth [`TOKEN_BYTES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// What the stewards grant for each period; 0 if they grant nothing, or have not said yet.
    pub allowance: u32,
    /// In the wallet and not yet spent.
    pub unspent: u32,
    /// Being drawn now.
    pub coming: u32,
    /// Spent on publishes that did not end, which can resume without paying again.
    pub resumable: u32,
    /// Drawn in this period by another home with the same pass.
    pub elsewhere: u32,
    /// When the next period starts, in seconds since 1970.
    pub renews_at: u64,
    pub supply: Supply,
}

/// How the last try at drawing went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Supply {
    /// It has not ended yet.
    #[default]
    Drawing,
    /// All that is due has been drawn.
    Drawn,
    /// Fewer than a majority of the stewards grant this pass an allowance.
    NotGranted,
    /// Too few stewards answered.
    Unreachable,
}

/// The stewards who issue one period's tokens.
struct Issuers {
    period: Period,
    all: Vec<Issuer>,
    ids: Vec<KeyId>,
    majority: usize,
}

impl WalletFile {
    /// Reads `file`, which blocks.
    pub fn open(file: Arc<dyn RecordFile>) -> io::Result<Self> {
        Saved::open(file).map(Self)
    }
}

impl Balance {
    /// About how many bytes can still be published in this period.
    pub fn left_bytes(&self) -> u64 {
        (u64::from(self.unspent) + u64::from(self.coming)) * TOKEN_BYTES
    }
}

impl Wallet {
    /// Opens the wallet, which draws what is due until the task is dropped.
    pub(crate) fn start(carrier: Carrier, pass: Pass, file: WalletFile) -> (Arc<Self>, Task) {
        let wallet = Arc::new(Self {
            saved: tokio::sync::Mutex::new(file.0),
            in_use: Mutex::default(),
            permit_keys: Mutex::default(),
            promised: Mutex::default(),
            losses: Mutex::default(),
            balance: watch::Sender::default(),
            refresh: Notify::new(),
            carrier,
            pass,
        });
        let drawing = wallet.host().spawn_owned(Pool::Work, wallet.clone().keep_drawing());
        (wallet, drawing)
    }

    /// What is left now. It asks nobody.
    pub fn balance(&self) -> Balance {
        *self.balance.borrow()
    }

    /// Waits until `test` holds for the balance.
    pub async fn wait_for(&self, test: impl FnMut(&Balance) -> bool) -> Balance {
        *self.balance.subscribe().wait_for(test).await.expect("the wallet holds the sender")
    }

    /// Asks the stewards again now, as after a raise. They learn that this reporter is online.
    pub fn refresh(&self) {
        self.balance.send_modify(|balance| balance.supply = Supply::Drawing);
        self.refresh.notify_one();
    }

    /// How the stewards know the pass.
    pub fn pass_key(&self) -> PassKey {
        self.pass.key()
    }

    /// A key for permits that all reporters share. It waits until one has been drawn.
    pub(crate) async fn permit_key(&self) -> Arc<Pass> {
        let mut changes = self.balance.subscribe();
        loop {
            if let Some(key) = self.permit_keys.lock().choose(&mut self.host().rng()) {
                return key.clone();
            }
            let _ = changes.changed().await;
        }
    }

    fn host(&self) -> &Host {
        self.carrier.host()
    }

    /// The time since 1970. The stewards' lists correct a clock that is behind.
    fn now(&self) -> Duration {
        self.host().unix_time().max(self.carrier.directory().signed_at())
    }

    fn issuers(&self, period: Period) -> Issuers {
        let roster = self.carrier.directory().current();
        let all = Issuer::all(&roster, period);
        let ids = all.iter().map(Issuer::key_id).collect();
        Issuers { period, all, ids, majority: token::majority(&roster) }
    }

    async fn record(&self, saved: &mut Saved<Contents>, records: Vec<Record>) -> io::Result<()> {
        let outcome = saved.add(self.host(), records).await;
        self.recount(saved.state());
        outcome
    }

    /// Brings the balance and the permit keys up to date.
    fn recount(&self, contents: &Contents) {
        let issuers = self.issuers(Period::at(self.now()));
        let accounts = || issuers.ids.iter().filter_map(|id| contents.accounts.get(id));
        *self.permit_keys.lock() =
            accounts().map(|account| Arc::new(Pass::from_seed(*account.permit_seed))).collect();
        let own = || accounts().filter(|account| account.pass == self.pass.key());
        let allowance = issuers.agreed(own().map(|account| account.allowance));
        let issued = issuers.agreed(own().map(|account| account.issued));
        let is_drawn = issuers.agreed(own().map(|account| account.is_drawn.into())) > 0;
        let tokens = contents.signed_by(&issuers.ids, issuers.majority);
        let count = |test: fn(Usage) -> bool| tokens.clone().filter(|it| test(it.1)).count() as u32;
        self.balance.send_modify(|balance| {
            let is_coming = !is_drawn && balance.supply == Supply::Drawing;
            *balance = Balance {
                allowance,
                unspent: count(|usage| matches!(usage, Usage::Fresh | Usage::Offered(_))),
                coming: if is_coming { allowance.saturating_sub(issued) } else { 0 },
                resumable: count(|usage| matches!(usage, Usage::Paid(_))),
                elsewhere: issued.saturating_sub(count(|_| true)),
                renews_at: issuers.period.next().start().as_secs(),
                supply: balance.supply,
            };
        });
    }
}

impl Issuers {
    /// The largest amount that a majority of the stewards reach.
    fn agreed(&self, amounts: impl Iterator<Item = u32>) -> u32 {
        let mut amounts: Vec<_> = amounts.collect();
        amounts.sort_unstable();
        amounts.into_iter().nth_back(self.majority - 1).unwrap_or(0)
    }
}
