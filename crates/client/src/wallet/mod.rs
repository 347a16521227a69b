//! A reporter's tokens: drawn from the stewards ahead of need, and spent one for each new stripe.
//!
//! Nothing that a publish does leads to a draw (R22).

mod balance;
mod batch;
mod budget;
mod circuit;
mod clock;
mod contents;
mod drawing;
mod holdings;
mod lookup;
mod offers;
mod round;
mod spending;

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shelf_format::{Pass, PassKey};
use shelf_net::{
    host::{Host, Pool, Task},
    lane::Lane,
    records::{RecordFile, Saved},
    time::timeout,
    token::{
        Period,
        bundle::{BUNDLE_TOKENS_MAX, PIECE_TOKENS},
    },
};
use tokio::sync::{Notify, watch};

pub use self::{
    balance::{Amount, Balance, DrawState},
    budget::WalletError,
};
pub(crate) use self::{
    balance::{STILL_DRAWING, TOO_FEW_STEWARDS},
    budget::Budget,
    contents::Tag,
    offers::Purpose,
    spending::PendingToken,
};
use self::{
    contents::{Contents, Place, Record},
    holdings::{Holdings, Issuers},
    offers::Offers,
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
    earmarked: Mutex<u32>,
    /// Tokens whose ids those publishes have shown to a courier.
    looked_up: Mutex<BTreeSet<Place>>,
    looking_up: tokio::sync::Mutex<()>,
    losses: Mutex<Losses>,
    news: Mutex<News>,
    offers: Mutex<Offers>,
    balance: watch::Sender<Balance>,
    refresh: Notify,
}

/// What the wallet has learnt since it started, and does not save.
#[derive(Clone, Copy, Default)]
struct News {
    /// How the last draw went.
    supply: DrawState,
    /// Whether the last write to the file failed.
    is_unsaved: bool,
    /// Whether the file still has tokens that were erased in memory.
    owes_erasure: bool,
    /// How far the clock was ahead of the stewards' clocks.
    clock_ahead: Duration,
    /// The time since 1970 that they last told.
    told_time: Duration,
}

impl WalletFile {
    /// Reads `file`, which blocks.
    pub fn open(file: Arc<dyn RecordFile>) -> io::Result<Self> {
        Saved::open(file).map(Self)
    }
}

impl Wallet {
    /// Opens the wallet, which draws what is due until the task is dropped.
    pub(crate) fn start(carrier: Carrier, pass: Pass, file: WalletFile) -> (Arc<Self>, Task) {
        let WalletFile(mut saved) = file;
        // What a fast lane drew may need another steward's signature on this one.
        saved.amend(|contents| contents.split_batches(batch_tokens(carrier.lane())));
        let wallet = Arc::new(Self {
            saved: tokio::sync::Mutex::new(saved),
            in_use: Mutex::default(),
            permit_keys: Mutex::default(),
            earmarked: Mutex::default(),
            looked_up: Mutex::default(),
            looking_up: tokio::sync::Mutex::default(),
            losses: Mutex::default(),
            news: Mutex::default(),
            offers: Mutex::new(Offers::new()),
            balance: watch::Sender::default(),
            refresh: Notify::new(),
            carrier,
            pass,
        });
        let this = wallet.clone();
        let drawing = wallet.host().spawn_owned(Pool::Work, async move {
            this.erase_noted().await;
            this.keep_drawing().await;
        });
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
        self.news.lock().supply = DrawState::Drawing;
        self.balance.send_modify(|balance| balance.supply = DrawState::Drawing);
        self.refresh.notify_one();
    }

    /// Refreshes, and waits for the stewards' word. With none, the supply is `Unreachable`.
    pub async fn refresh_within(&self, patience: Duration) -> Balance {
        self.refresh();
        let heard = self.wait_for(|it| it.supply != DrawState::Drawing || it.coming > 0);
        if timeout(patience, heard).await.is_err() {
            self.report(DrawState::Unreachable).await;
        }
        self.balance()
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

    /// The time since 1970. The stewards correct a clock that is behind or ahead.
    fn now(&self) -> Duration {
        (self.host().unix_time().saturating_sub(self.clock_ahead()))
            .max(self.carrier.directory().signed_at())
    }

    fn period(&self) -> Period {
        Period::at(self.now())
    }

    fn issuers(&self, period: Period) -> Issuers {
        Issuers::of(&self.carrier.directory().current(), period)
    }

    fn holdings<'a>(&self, contents: &'a Contents, period: Period) -> Holdings<'a> {
        Holdings::new(contents, self.pass.key(), self.issuers(period))
    }

    async fn record(&self, saved: &mut Saved<Contents>, records: Vec<Record>) -> io::Result<()> {
        let outcome = saved.add(self.host(), records).await;
        self.note_write(saved.state(), outcome)
    }

    /// The change holds in memory even if the disk refuses it.
    async fn rewrite(&self, change: impl FnOnce(&mut Contents)) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        let outcome = saved.rewrite(self.host(), change).await;
        self.note_write(saved.state(), outcome)
    }

    fn note_write(&self, contents: &Contents, outcome: io::Result<()>) -> io::Result<()> {
        self.news.lock().owes_erasure &= outcome.is_err();
        let was_unsaved = std::mem::replace(&mut self.news.lock().is_unsaved, outcome.is_err());
        if let (Err(error), false) = (&outcome, was_unsaved) {
            log::warn!("cannot save the pass's tokens: {error}");
        }
        self.recount(contents);
        outcome
    }

    async fn report(&self, supply: DrawState) {
        let saved = self.saved.lock().await;
        self.news.lock().supply = supply;
        self.recount(saved.state());
    }

    fn supply(&self, holdings: &Holdings) -> DrawState {
        match *self.news.lock() {
            News { is_unsaved: true, .. } => DrawState::Unsaved,
            // A new period has begun, or the stewards have changed.
            News { supply: DrawState::Drawn, .. } if !holdings.is_drawn() => DrawState::Drawing,
            News { supply, .. } => supply,
        }
    }

    /// Brings the balance and the permit keys up to date.
    fn recount(&self, contents: &Contents) {
        let holdings = self.holdings(contents, self.period());
        *self.permit_keys.lock() = holdings.permit_keys();
        let mut balance = holdings.balance(self.supply(&holdings), self.clock_ahead());
        let mut offers = self.offers.lock();
        offers.update(holdings.offers(), &balance);
        offers.apply(&mut balance, &[]);
        self.balance.send_replace(balance);
    }

    /// Changes what is known of the offers, and the balance with it.
    fn change_offers(&self, change: impl FnOnce(&mut Offers)) {
        let mut offers = self.offers.lock();
        change(&mut offers);
        self.balance.send_modify(|balance| offers.apply(balance, &[]));
    }
}

/// The most tokens that a lane carries to a steward within one circuit's life.
fn batch_tokens(lane: Lane) -> usize {
    if lane.up_rate() < Lane::Desk.up_rate() { PIECE_TOKENS } else { BUNDLE_TOKENS_MAX }
}
