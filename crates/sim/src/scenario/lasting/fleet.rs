//! What befalls many holders at once, and the repair that must follow.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, seq::SliceRandom};
use shelf_format::DATA_COLUMNS;
use shelf_net::{
    identity::ServerId,
    roster::{House, Standing},
};
use shelf_server::Server;
use tokio::time::{Instant, sleep};

use super::{Play, Promise, SECOND, one_of, wait_until};
use crate::{
    Cluster,
    check::repaired,
    cluster::{Backup, SimServer, addresses},
};

/// A holder that starts may say "busy" for a minute.
const SETTLING: Duration = Duration::from_secs(70);

pub struct Fleet {
    /// How many of the cluster's servers have been admitted.
    admitted: Cell<usize>,
    retired: RefCell<BTreeSet<ServerId>>,
    backups: RefCell<Vec<Backup>>,
    /// Since when over a tenth of the servers have been at fault.
    storm: Cell<Option<Duration>>,
}

impl Fleet {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            admitted: cluster.plan.servers.into(),
            retired: Default::default(),
            backups: Vec::from_iter(cluster.servers.iter().map(SimServer::backup)).into(),
            storm: None.into(),
        }
    }
}

impl<'a> Play<'a> {
    /// The admitted servers that have not retired, running or not.
    pub(super) fn members(&self) -> Vec<&'a SimServer> {
        let admitted = self.stage.cluster.servers[..self.fleet.admitted.get()].iter();
        admitted.filter(|it| !self.fleet.retired.borrow().contains(&it.id())).collect()
    }

    pub(super) fn holders(&self) -> Vec<&'a SimServer> {
        self.members().into_iter().filter(|it| it.member.house != House::Guard).collect()
    }

    pub(super) fn back_up(&self) {
        self.fleet
            .backups
            .replace(self.stage.cluster.servers.iter().map(|it| it.backup()).collect());
    }

    /// About half of the holders stop, and those that were down return and cannot learn from them.
    pub(super) async fn swap_holders(&self) {
        let (cluster, rng) = (&self.stage.cluster, &mut self.rng());
        self.begin_storm();
        let mut holders = self.holders();
        // Otherwise the eldest stay.
        if rng.random() {
            holders.shuffle(rng);
        }
        holders.sort_by_key(|it| it.is_running());
        // Those who stay can carry circuits, and have as many operators as can be.
        let mut operators = BTreeSet::new();
        holders.sort_by_cached_key(|it| !operators.insert(it.member.operator));
        let mut houses = BTreeSet::new();
        holders.sort_by_cached_key(|it| !houses.insert(it.member.house));
        // Those that lose their disks too are a majority, and so can confirm a post.
        let is_harmed = rng.random();
        let count = holders.len() / 2 + if is_harmed { 1 } else { rng.random_range(0..=1) };
        let (staying, leaving) = holders.split_at(count);
        let returning = Vec::from_iter(staying.iter().copied().filter(|it| !it.is_running()));
        let leaving = Vec::from_iter(leaving.iter().copied().filter(|it| it.is_running()));
        self.stage.say(format!("{} stop, and {} return", list(&leaving), list(&returning)));
        for (one, other) in staying.iter().flat_map(|it| leaving.iter().map(move |to| (it, to))) {
            cluster.world.cut(&one.machine, &other.machine);
        }
        match is_harmed {
            true => self.harm(staying, 0.3),
            false => returning.iter().for_each(|it| it.restart()),
        }
        // The stewards drop nobody while over a quarter is missing.
        let wave = if rng.random_ratio(7, 8) { 2 } else { usize::MAX };
        for some in leaving.chunks(wave) {
            some.iter().for_each(|it| if rng.random() { it.kill() } else { it.lose_power() });
            self.stage.note_mass_fault(some.len());
            let is_dropped =
                |it: &&SimServer| self.roster().standing(&it.id()) != Standing::Present;
            wait_until(2 * cluster.plan.grace, || some.iter().all(is_dropped)).await;
        }
        cluster.world.heal();
    }

    pub(super) async fn lose_disks(&self) {
        let mut victims = Vec::from_iter(self.holders().into_iter().filter(|it| it.is_running()));
        victims.shuffle(&mut self.rng());
        victims.truncate(self.rng().random_range(victims.len() / 2..victims.len()));
        self.harm(&victims, 0.6);
        sleep(SECOND * self.rng().random_range(0..10)).await;
    }

    pub(super) async fn cut_all_power(&self) {
        self.begin_storm();
        let running = Vec::from_iter(self.members().into_iter().filter(|it| it.is_running()));
        self.stage.say("every server loses power".to_owned());
        self.stage.note_mass_fault(running.len());
        running.iter().for_each(|it| it.lose_power());
        let restart = async |server: &&SimServer| {
            sleep(Duration::from_millis(self.rng().random_range(0..4000))).await;
            server.restart();
        };
        join_all(running.iter().map(restart)).await;
    }

    /// All but one operator, or most holders, get other disks and restart while those fill.
    pub(super) async fn interrupt_refill(&self) {
        let (mut victims, rng) = (self.holders(), &mut self.rng());
        victims.shuffle(rng);
        let spared = &victims[..if self.stage.cluster.plan.operators.is_some() { 1 } else { 3 }];
        let spared = Vec::from_iter(spared.iter().map(|it| it.member.operator));
        victims.retain(|it| !spared.contains(&it.member.operator));
        self.harm(&victims, 0.8);
        for _ in 0..rng.random_range(1..=3) {
            sleep(Duration::from_millis(rng.random_range(200..15_000))).await;
            match rng.random_range(0..4) {
                0 => self.cut_all_power().await,
                1 => self.grow().await,
                _ => {
                    self.stage.say(format!("{} restart", list(&victims)));
                    victims.iter().for_each(|it| it.restart());
                }
            }
        }
    }

    pub(super) async fn grow(&self) {
        let newcomers = &self.stage.cluster.servers[self.fleet.admitted.get()..];
        let newcomers = &newcomers[..newcomers.len().min(one_of(&mut self.rng(), &[3, 6, 12]))];
        join_all(newcomers.iter().map(|it| self.admit(it.member))).await;
        self.fleet.admitted.update(|count| count + newcomers.len());
        // A server that waits to be admitted asks only now and then.
        newcomers.iter().for_each(SimServer::restart);
        sleep(3 * SECOND).await;
    }

    /// The eldest holders retire, and each is switched off once it says that it may be.
    pub(super) async fn retire(&self) {
        let mut staying = Vec::from_iter(self.holders().into_iter().filter(|it| it.is_running()));
        let mut leaving = Vec::new();
        for server in staying.clone().into_iter().take(self.rng().random_range(1..=8)) {
            let others = || staying.iter().filter(|it| it.id() != server.id());
            if others().filter(|it| it.member.house == server.member.house).count() >= 3
                && BTreeSet::from_iter(others().map(|it| it.member.operator)).len() >= 3
            {
                staying.retain(|it| it.id() != server.id());
                leaving.push(server);
            }
        }
        self.stage.say(format!("{} retire", list(&leaving)));
        let retire = async |server: &&SimServer| {
            self.allow_revocation(server.id());
            server.with(Server::retire);
            if !wait_until(120 * SECOND, || server.metric("retired") == 1.0).await {
                self.stage.say(format!("{} takes its retirement back", list(&[server])));
                return server.restart();
            }
            self.stage.say(format!("{} is switched off", list(&[server])));
            self.stage.note_mass_fault(1);
            self.look_at_notices();
            self.fleet.retired.borrow_mut().insert(server.id());
            self.notices.borrow_mut().retire(&server.id());
            server.kill();
        };
        join_all(leaving.iter().map(retire)).await;
        // Until they are dropped, they are over a tenth at fault.
        if leaving.len() > self.members().len() / 10 {
            self.begin_storm();
        }
    }

    /// Starts every server that is down. C1, and then P4 for the blocks that must be decoded.
    pub(super) async fn recover(&self) {
        let (cluster, since) = (&self.stage.cluster, Instant::now());
        self.members().iter().filter(|it| !it.is_running()).for_each(|it| it.restart());
        // A steward that was restored does not know who has retired.
        let mut retired = Vec::from_iter(self.fleet.retired.borrow().iter().copied());
        retired.retain(|it| self.roster().member(it).is_some());
        if self.has_restored() {
            join_all(retired.into_iter().map(|it| self.revoke(it))).await;
        }
        let (stripes, holders) = (self.stage.saved_stripes(), self.holders());
        let blocks = Vec::from_iter(stripes.into_iter().flat_map(addresses));
        let is_held = |at: &_| holders.iter().any(|it| it.store().contains(at));
        let held = Vec::from_iter(blocks.iter().copied().filter(is_held));
        let mut verdict = repaired::wait(cluster, &held, since, |_| true).await;
        self.stage.judge(Promise::C1, verdict.clone());
        if verdict.is_ok() && held.len() < blocks.len() {
            verdict = repaired::wait(cluster, &blocks, since, |_| true).await;
            self.stage.judge(Promise::P4, verdict);
        }
        self.stage.note_repair(since);
        if let Some(began) = self.fleet.storm.take() {
            let is_whole = || self.roster().len() == self.members().len();
            wait_until(SETTLING, is_whole).await;
            sleep(SETTLING.saturating_sub(since.elapsed())).await;
            self.tokens.lock().note_storm(began..self.stage.now());
        }
    }

    /// Call when a server's notices are wiped or rolled back.
    pub(super) fn note_harm(&self, server: &SimServer) {
        self.notices.borrow_mut().harm(&server.id());
    }

    /// Restarts each on an empty or an old disk. One keeps its blocks if a stripe needs them.
    fn harm(&self, victims: &[&SimServer], wipe_chance: f64) {
        self.begin_storm();
        self.look_at_notices();
        self.tokens.lock().note_loss(self.stage.now());
        self.stage.note_mass_fault(victims.len());
        let (stripes, is_wipe) = (self.stage.saved_stripes(), self.rng().random_bool(wipe_chance));
        let how = if is_wipe { "empty" } else { "old" };
        self.stage.say(format!("{} start with {how} disks", list(victims)));
        for victim in victims {
            let others = self.holders().into_iter().filter(|it| it.id() != victim.id());
            let stores = Vec::from_iter(others.map(|it| it.store()));
            let columns = |stripe| {
                addresses(stripe).filter(|at| stores.iter().any(|it| it.contains(at))).count()
            };
            let is_needed = stripes.iter().any(|it| columns(*it) < DATA_COLUMNS);
            self.stage.note_harm(victim, Duration::ZERO);
            self.note_harm(victim);
            victim.kill();
            let blocks = victim.disk.snapshot();
            match is_wipe {
                true => victim.wipe(),
                false => victim.roll_back(&self.fleet.backups.borrow()[victim.machine.id().0]),
            }
            if is_needed {
                victim.disk.restore(blocks);
            }
            victim.restart();
        }
    }

    fn begin_storm(&self) {
        self.is_calm.set(false);
        self.fleet.storm.update(|began| began.or(Some(self.stage.now())));
    }
}

fn list(servers: &[&SimServer]) -> String {
    format!("servers {:?}", Vec::from_iter(servers.iter().map(|it| it.machine.id().0)))
}
