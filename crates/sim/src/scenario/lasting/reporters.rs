//! Homes with passes: one that spends its tokens, a copy of it, and many that share an allowance.

use std::{
    cell::{Cell, RefCell},
    ops::Deref,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::{
    Client,
    carrier::Settings,
    wallet::{DrawState, WalletFile},
};
use shelf_format::{FileKey, Pass};
use shelf_net::{errand::Errand, lane::Lane, roster::House, wire};
use tokio::time::timeout;

use super::{Bug, Play, Promise};
use crate::{Cluster, Machine, cluster::Lie, scenario::stage::HANG};

const ALLOWANCE: u32 = 5;
/// A new feed's first post takes this many, for its page and its room.
const POST_TOKENS_MAX: usize = 3;
const DRAWING: Duration = Duration::from_secs(90);

type SavedTokens = Arc<Mutex<Vec<u8>>>;

pub struct Reporters {
    /// The pass whose tokens are spent.
    owners: Pass,
    wallet: SavedTokens,
    /// The wallet as it was after the draw.
    copy: SavedTokens,
    drawn: Cell<u32>,
    /// The pass of many homes, what it has been granted, and what they hold together.
    shared: (Pass, Cell<u32>, Cell<u32>),
    stopped: RefCell<Option<Pass>>,
}

/// A client, whose machine is switched off when this is dropped.
pub struct Session(Client, Machine);

impl Deref for Session {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.1.kill();
    }
}

impl Reporters {
    pub fn new(cluster: &Cluster) -> Self {
        let pass = || Pass::rationed(cluster.world.rng().random());
        let (wallet, copy, drawn, stopped) = Default::default();
        Self { owners: pass(), wallet, copy, drawn, shared: (pass(), 0.into(), 0.into()), stopped }
    }
}

impl Play<'_> {
    pub(super) fn reader(&self) -> Session {
        self.start_home(Lane::Reader, None, None)
    }

    pub(super) fn unlimited_home(&self) -> Session {
        self.start_home(Lane::Desk, Some(&self.stage.cluster.pass), None)
    }

    pub(super) fn owners_home(&self) -> Session {
        self.start_home(Lane::Desk, Some(&self.reporters.owners), Some(&self.reporters.wallet))
    }

    pub(super) fn has_tokens_to_spare(&self) -> bool {
        self.tokens.lock().shown().len() + POST_TOKENS_MAX <= self.reporters.drawn.get() as usize
    }

    /// The reporter draws, the home is copied, and one token is spent.
    pub(super) async fn draw_and_publish(&self) -> Option<FileKey> {
        for courier in self.stage.cluster.house(House::Courier) {
            let (tokens, world) = (self.tokens.clone(), self.stage.cluster.world.clone());
            courier.set_onlooker(Arc::new(move |errand, answer| {
                tokens.lock().see(errand, answer, world.elapsed());
            }));
        }
        self.grant_again().await;
        let home = self.owners_home();
        self.reporters.drawn.set(drawn(&home).await);
        self.reporters.copy.lock().clone_from(&self.reporters.wallet.lock());
        self.spend(&home, "the owner").await.filter(|_| self.reporters.drawn.get() == ALLOWANCE)
    }

    /// What the guide has stewards do for a new one, or after all have lost their files.
    pub(super) async fn grant_again(&self) {
        self.grant(&self.reporters.owners, ALLOWANCE).await;
    }

    /// The copy tries the tokens that its owner has spent, as couriers call them all unspent.
    pub(super) async fn spend_from_copy(&self) {
        let lie: Lie = Arc::new(|honest, errand| match errand {
            Errand::LookUp { tokens, .. } => {
                async move { Ok(wire::encode(&vec![false; tokens.len()]).into()) }.boxed()
            }
            _ => async move { honest.answer(errand).await }.boxed(),
        });
        let couriers = || {
            let couriers = self.stage.cluster.house(House::Courier);
            couriers.filter(|it| self.stage.fault_of(it).is_none())
        };
        if self.has_bug(Bug::ForgetsTokens) {
            self.holders().iter().for_each(|it| it.kill());
            self.holders().iter().for_each(|it| it.wipe_spent_tokens());
            self.holders().iter().for_each(|it| it.restart());
        }
        couriers().for_each(|it| it.set_courier_lie(Some(lie.clone())));
        let copy = Arc::new(Mutex::new(self.reporters.copy.lock().clone()));
        let home = self.start_home(Lane::Desk, Some(&self.reporters.owners), Some(&copy));
        drawn(&home).await;
        self.spend(&home, "a copy of the home").await;
        couriers().for_each(|it| it.set_courier_lie(None));
    }

    /// T1. The allowance is raised, and new homes race for it.
    pub(super) async fn draw_from_more_homes(&self) {
        let (pass, granted, held) = &self.reporters.shared;
        granted.update(|tokens| tokens + self.rng().random_range(1..=4));
        self.grant(pass, granted.get()).await;
        let draw =
            async |_| drawn(&self.start_home(Lane::Desk, Some(pass), Some(&Arc::default()))).await;
        let draws = join_all((0..self.rng().random_range(1..=3)).map(draw)).await;
        self.stage.say(format!("new homes draw {draws:?} of {}", granted.get()));
        held.update(|tokens| tokens + draws.iter().sum::<u32>());
        if self.has_bug(Bug::SignsTwice) {
            held.update(|tokens| tokens + granted.get());
        }
        if held.get() > granted.get() && !self.has_restored() {
            self.fail(
                Promise::T1,
                format!("homes hold {} of {} tokens", held.get(), granted.get()),
            );
        }
    }

    pub(super) async fn stop_pass(&self) {
        let pass = Pass::rationed(self.rng().random());
        self.grant(&pass, ALLOWANCE).await;
        if self.stop(&pass).await {
            self.reporters.stopped.replace(Some(pass));
        }
    }

    /// T3, and T4: each token that no courier has been shown yet must pay.
    pub(super) async fn judge_tokens(&self) {
        if let Some(pass) = self.reporters.stopped.take().filter(|_| !self.has_lost_grants()) {
            self.try_to_grant(&pass, ALLOWANCE).await;
            if drawn(&self.start_home(Lane::Desk, Some(&pass), Some(&Arc::default()))).await > 0 {
                self.fail(Promise::N3, "a stopped pass drew tokens".to_owned());
            }
        }
        if self.has_lost_grants() {
            self.grant_again().await;
        }
        let (shown, home) = (self.tokens.lock().shown(), self.owners_home());
        let due = (self.reporters.drawn.get() as usize).saturating_sub(shown.len());
        let paid = || self.tokens.lock().paid().difference(&shown).count();
        drawn(&home).await;
        if self.has_bug(Bug::SpoilsTokens) {
            self.stage
                .cluster
                .house(House::Courier)
                .for_each(|it| it.set_courier_lie(Some(spoils())));
        }
        while paid() < due && self.spend(&home, "the owner").await.is_some() {}
        if paid() < due {
            self.fail(Promise::T4, format!("only {} of {due} unused tokens paid", paid()));
        }
        drop(home);
        self.spend_from_copy().await;
        self.stage.judge(Promise::T3, self.tokens.lock().check_once());
        self.stage.count(|it| it.tokens = self.tokens.lock().paid().len());
    }

    /// Publishes a file of one stripe.
    async fn spend(&self, home: &Client, who: &str) -> Option<FileKey> {
        let (home, memo) = (home.standing_out(true), self.stage.cluster.world.random_bytes(1000));
        let outcome = timeout(HANG, home.publish_bytes("memo", memo)).await;
        self.stage.say(format!("{who} publishes: {outcome:?}"));
        outcome.ok()?.ok()
    }

    /// It starts with a guard's roster, as a home that ran lately would.
    fn start_home(&self, lane: Lane, pass: Option<&Pass>, wallet: Option<&SavedTokens>) -> Session {
        let cluster = &self.stage.cluster;
        let machine = cluster.world.machine(None);
        let (host, directory) =
            (machine.host(), cluster.servers[0].directory().to_file().directory());
        let settings = Settings::new(lane, directory, host.random());
        let client = match pass.zip(wallet) {
            Some((pass, wallet)) => {
                let wallet = WalletFile::open(wallet.clone()).expect("the file is sound");
                Client::start_rationed(host, settings, pass.clone(), wallet)
            }
            None => Client::start(host, settings, pass.cloned()),
        };
        Session(client, machine)
    }
}

/// The tokens that a home has once its draw has ended.
async fn drawn(home: &Client) -> u32 {
    let wallet = home.wallet().expect("the pass is rationed");
    let _ = timeout(DRAWING, wallet.wait_for(|it| it.supply != DrawState::Drawing)).await;
    wallet.balance().unspent
}

/// Has every payment cover another stripe than the one that it is sent with.
fn spoils() -> Lie {
    Arc::new(|honest, mut errand| {
        if let Errand::Store { name, .. } | Errand::Assemble { name, .. } = &mut errand {
            name.0[0] ^= 1;
        }
        async move { honest.answer(errand).await }.boxed()
    })
}
