//! One server of a cluster: its machine, its disk and the program on them.

use std::{ops::Deref, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::{SeedableRng, rngs::StdRng};
use shelf_format::{CheckedBlock, StripeName};
use shelf_net::{
    errand::{Answer, Errand},
    host::{Host, Pool, Purpose},
    identity::{Identity, ServerId},
    receipt::Nonce,
    roster::{Directory, Member},
    rpc::Router,
};
use shelf_runtime::Quota;
use shelf_server::{
    Config, Limits, Node, Server, Status,
    courier::Courier,
    gossip,
    plan::{Plan, with_headers},
    relay::Answers,
    savings::{ADVANCE, Levels, REPAIR_INCOME_PARTS, SavingsFile},
    spares::EarlierRoster,
};
use shelf_store::{Disk, Records, SpareCopy, Store, StoreError, StoreKey, disk_bytes_for};

use super::ClusterSpec;
use crate::{
    Machine, World,
    world::{Power, SimDisk, Snapshot},
};

/// Room for about 450 feeds.
const NOTICE_DISK_BYTES: u64 = 512 << 10;
/// Room for about 3,000 tokens.
const SPENT_DISK_BYTES: u64 = 192 << 10;

/// A handle that lasts through the server's restarts.
#[derive(Clone)]
pub struct SimServer(Arc<Site>);

pub struct Site {
    /// Pause, isolate or slow the server here. To stop or start it, use [`SimServer`]'s verbs.
    pub machine: Machine,
    pub disk: Arc<SimDisk>,
    /// Holds the notices of feeds.
    pub notice_disk: Arc<SimDisk>,
    /// Holds spent tokens.
    pub spent_disk: Arc<SimDisk>,
    /// The file of a plan's savings.
    pub savings_file: Arc<Mutex<Vec<u8>>>,
    /// The file of the roster from before a revocation.
    pub earlier_roster: Arc<Mutex<Vec<u8>>>,
    pub identity: Arc<Identity>,
    pub member: Member,
    /// Applies from the next start.
    pub limits: Mutex<Limits>,
    courier_lie: Arc<Mutex<Option<Lie>>>,
    onlooker: Arc<Mutex<Option<Onlooker>>>,
    seals: Arc<Mutex<Vec<Seal>>>,
    state: Mutex<State>,
}

/// Answers an errand in a courier's place. It is given the honest courier too.
pub type Lie = Arc<dyn Fn(Arc<Courier>, Errand) -> BoxFuture<'static, Answer> + Send + Sync>;

/// Sees each errand as it reaches a courier, and again with its answer.
pub type Onlooker = Arc<dyn Fn(&Errand, Option<&Answer>) + Send + Sync>;

/// A copy of a server's blocks, notices and spent tokens.
pub struct Backup([Snapshot; 3]);

/// A seal that a courier was asked for, and its answer once it has given one.
pub type Seal = (StripeName, Nonce, Option<Bytes>);

struct Turncoat {
    seals: Arc<Mutex<Vec<Seal>>>,
    honest: Arc<Courier>,
    lie: Arc<Mutex<Option<Lie>>>,
    onlooker: Arc<Mutex<Option<Onlooker>>>,
}

/// What the last start made. It stays after a stop, for tests to look at.
struct State {
    directory: Directory,
    store: Arc<Store>,
    server: Option<Server>,
    has_run: bool,
}

impl Answers for Turncoat {
    fn answer(&self, errand: Errand) -> BoxFuture<'_, Answer> {
        let seal =
            if let Errand::Seal { name, nonce, .. } = errand { Some((name, nonce)) } else { None };
        let note =
            move |answer| self.seals.lock().extend(seal.map(|(name, nonce)| (name, nonce, answer)));
        note(None);
        let watched = self.onlooker.lock().clone().map(|it| (it, errand.clone()));
        let show = move |answer: Option<&Answer>| {
            watched.iter().for_each(|(onlooker, errand)| onlooker(errand, answer));
        };
        show(None);
        let answer = match &*self.lie.lock() {
            Some(lie) => lie(self.honest.clone(), errand),
            None => self.honest.answer(errand).boxed(),
        };
        answer
            .inspect(move |answer| note(answer.clone().ok()))
            .inspect(move |it| show(Some(it)))
            .boxed()
    }
}

impl Deref for SimServer {
    type Target = Site;

    fn deref(&self) -> &Site {
        &self.0
    }
}

impl SimServer {
    pub(super) fn new(
        world: &World,
        machine: Machine,
        identity: Arc<Identity>,
        member: Member,
        founding: &Directory,
        plan: &ClusterSpec,
    ) -> Self {
        let disk = SimDisk::new(Snapshot::blank(disk_bytes_for(plan.slots)), world.rng());
        let store = format(&disk, &identity, &machine.host());
        let state =
            Mutex::new(State { directory: founding.fork(), store, server: None, has_run: false });
        let notice_rng = StdRng::from_seed(*member.id().as_bytes());
        let spent_disk = SimDisk::new(Snapshot::blank(SPENT_DISK_BYTES), notice_rng.clone());
        let notice_disk = SimDisk::new(Snapshot::blank(NOTICE_DISK_BYTES), notice_rng);
        let limits = Mutex::new(plan.limits);
        let (courier_lie, onlooker, seals) = Default::default();
        let server = Self(Arc::new(Site {
            machine,
            disk,
            notice_disk,
            spent_disk,
            savings_file: Arc::default(),
            earlier_roster: Arc::default(),
            identity,
            member,
            limits,
            courier_lie,
            onlooker,
            seals,
            state,
        }));
        server.restart();
        server
    }

    pub fn id(&self) -> ServerId {
        self.member.id()
    }

    pub fn is_running(&self) -> bool {
        matches!(self.machine.power(), Power::Running | Power::Paused)
    }

    pub fn kill(&self) {
        self.machine.kill();
    }

    /// Goes silent, and loses or tears what was not synced.
    pub fn lose_power(&self) {
        self.machine.power_off();
        self.disk.lose_power();
        self.notice_disk.lose_power();
        self.spent_disk.lose_power();
    }

    /// Loses power in the middle of a coming write, after `skip` more syncs.
    pub fn lose_power_in_sync(&self, skip: usize) {
        let machine = self.machine.clone();
        self.disk.lose_power_in_sync(skip, move || machine.power_off());
    }

    /// Kills the server and erases its blocks. It keeps its identity.
    pub fn wipe(&self) {
        self.kill();
        self.disk.power_on();
        self.disk.set_read_only(false);
        self.wipe_notices();
        self.wipe_spent_tokens();
        self.state.lock().store = format(&self.disk, &self.identity, &self.machine.host());
    }

    pub fn wipe_notices(&self) {
        self.notice_disk.restore(Snapshot::blank(NOTICE_DISK_BYTES));
    }

    pub fn wipe_spent_tokens(&self) {
        self.spent_disk.restore(Snapshot::blank(SPENT_DISK_BYTES));
    }

    pub fn backup(&self) -> Backup {
        Backup(self.disks().map(SimDisk::snapshot))
    }

    /// Kills the server, and puts `backup` on its disks.
    pub fn roll_back(&self, backup: &Backup) {
        self.kill();
        self.disks().iter().zip(&backup.0).for_each(|(disk, old)| disk.restore(old.clone()));
    }

    fn disks(&self) -> [&SimDisk; 3] {
        [&self.disk, &self.notice_disk, &self.spent_disk]
    }

    /// Starts the server from its disk and the last roster that it saw, killing it first if it runs.
    pub fn restart(&self) {
        self.restart_on(self.disk.clone());
    }

    /// Restarts a server with a plan, as if it had run for long enough to save this much.
    pub async fn restart_with_savings(&self, levels: Levels) {
        let host = self.machine.restart();
        let mut file = SavingsFile::open(self.savings_file.clone());
        file.write(&host, levels).await.expect("memory can be written");
        self.restart();
    }

    /// Like [`Self::restart`], with a wrapped disk.
    pub fn restart_on(&self, disk: Arc<dyn Disk>) {
        let (lie, seals) = (self.courier_lie.clone(), self.seals.clone());
        let onlooker = self.onlooker.clone();
        self.restart_as(disk, |host, config| {
            let wrap =
                |honest| Arc::new(Turncoat { seals, honest, lie, onlooker }) as Arc<dyn Answers>;
            let mut registry = Registry::default();
            self.machine.quota().inspect(|it| it.register(&mut registry));
            Some(Server::start_answering(host, config, registry, wrap))
        });
    }

    /// Puts `lie` between circuits and the courier, from now on. The circuits stay up.
    pub fn set_courier_lie(&self, lie: Option<Lie>) {
        *self.courier_lie.lock() = lie;
    }

    pub fn set_onlooker(&self, onlooker: Onlooker) {
        *self.onlooker.lock() = Some(onlooker);
    }

    /// The seals that circuits have asked of this courier since the last call.
    pub fn take_seals(&self) -> Vec<Seal> {
        std::mem::take(&mut self.seals.lock())
    }

    /// Like [`Self::restart`], with a program of the test's own.
    pub fn restart_as(
        &self,
        disk: Arc<dyn Disk>,
        program: impl FnOnce(Host, Config) -> Option<Server>,
    ) {
        let host = self.machine.restart();
        self.disk.power_on();
        let store = match Store::open(disk, &self.store_key(), host.random()) {
            Ok(store) => Arc::new(store),
            // Rot has hit both headers and the table, and the volunteer starts afresh.
            Err(StoreError::NotOurs | StoreError::SizeInDoubt) => {
                format(&self.disk, &self.identity, &host)
            }
            Err(error) => panic!("the store does not open: {error}"),
        };
        // Thousands of servers share their first roster, which would take most of their memory.
        let has_run = self.state.lock().has_run;
        let directory =
            if has_run { self.directory().to_file().directory() } else { self.directory() };
        self.notice_disk.power_on();
        self.spent_disk.power_on();
        let seed = host.random();
        let notices = Records::open(self.notice_disk.clone(), &self.store_key(), seed);
        let spent = Records::open(self.spent_disk.clone(), &self.store_key(), seed);
        let config = Config {
            notices: notices.expect("no newer program has used the disk"),
            spent: spent.expect("no newer program has used the disk"),
            earlier_roster: EarlierRoster::open(self.earlier_roster.clone()),
            identity: self.identity.clone(),
            directory: directory.clone(),
            store: store.clone(),
            limits: *self.limits.lock(),
        };
        let quota = quota_for(&config.limits).map(Arc::new);
        self.machine.set_quota(quota.clone());
        let server = program(host, config);
        if let Some(server) = &server {
            let release = move |bytes| quota.iter().for_each(|it| it.release(with_headers(bytes)));
            server.keep_savings(SavingsFile::open(self.savings_file.clone()), release);
        }
        *self.state.lock() = State { directory, store, server, has_run: true };
    }

    /// Restarts as a program that stays in the roster, and answers only what `routes` adds.
    pub fn restart_answering(&self, routes: impl FnOnce(&Arc<Node>, &mut Router)) {
        self.restart_as(self.disk.clone(), |host, config| {
            let Config { identity, directory, limits, .. } = config;
            let (node, mut router) = (Node::new(host, identity, directory, limits), Router::new());
            gossip::start(&node, &mut router);
            routes(&node, &mut router);
            node.host.spawn(Pool::Work, serve(node.host.clone(), Arc::new(router)));
            None
        });
    }

    /// Restarts as a program that turns every caller away, as one of another version does.
    pub fn restart_as_another_version(&self) {
        self.restart_as(self.disk.clone(), |host, _| {
            host.clone().spawn(Pool::Work, async move {
                while let Ok(mut accepted) = host.accept().await {
                    host.spawn(Pool::Work, async move { drop(accepted.turn_away().await) });
                }
            });
            None
        });
    }

    pub fn directory(&self) -> Directory {
        self.state.lock().directory.clone()
    }

    pub fn store(&self) -> Arc<Store> {
        self.state.lock().store.clone()
    }

    pub fn store_key(&self) -> StoreKey {
        StoreKey::derive(&self.identity)
    }

    /// `None` if the test started a program of its own.
    pub fn with<T>(&self, look: impl FnOnce(&Server) -> T) -> Option<T> {
        self.state.lock().server.as_ref().map(look)
    }

    pub fn status(&self) -> Option<Status> {
        self.with(Server::status)
    }

    /// The sum of the samples whose name and labels start with `name`.
    pub fn metric(&self, name: &str) -> f64 {
        let text = self.with(Server::metrics_text).unwrap_or_default();
        let samples = text.lines().filter(|line| line.starts_with(name));
        samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    }

    /// The store as someone finds it who has taken this server's disk and key.
    pub fn seized_store(&self) -> Store {
        let mut image = vec![0; self.disk.len() as usize];
        let copy = SimDisk::new(Snapshot::blank(self.disk.len()), StdRng::from_seed([0; 32]));
        let copied = self.disk.read_at(0, &mut image).and_then(|()| copy.write_at(0, &image));
        copied.expect("the disk can be read");
        let store = Store::open(copy, &self.store_key(), [0; 32]).expect("the store opens");
        (0..store.slots() as u32).for_each(|slot| _ = store.recover_spare(slot));
        store
    }

    /// What the labels of its spare copies say.
    pub fn spare_copies(&self) -> Vec<SpareCopy> {
        let store = Store::open(self.disk.clone(), &self.store_key(), [0; 32]).expect("it opens");
        (0..store.slots() as u32).filter_map(|slot| store.recover_spare(slot)).collect()
    }

    /// Shows `visit` every intact block on the disk, with its slot.
    pub fn scan(&self, visit: impl FnMut(u32, CheckedBlock)) {
        // Rot in both headers and the table leaves nothing to find.
        let _ = shelf_store::scan(&*self.disk, &self.store_key(), visit);
    }
}

/// The count of packets for the smallest plan that gives these `limits`, if they are a plan's.
fn quota_for(limits: &Limits) -> Option<Quota> {
    let (plan, steady) = limits.plan.zip(limits.bandwidth)?;
    let for_repair = limits.port.map_or(0, |_| steady / REPAIR_INCOME_PARTS);
    let billed = |rate: u64, time: Duration| with_headers(rate as i64) as u64 * time.as_secs();
    let sent = billed(steady + for_repair, Quota::MONTH);
    let quota = Quota::monthly([sent, if plan == Plan::BothWays { sent } else { u64::MAX }]);
    let port = limits.port.and(limits.at_port().bandwidth).unwrap_or(0);
    Some(quota.with_advance(billed(2 * port, ADVANCE)))
}

fn format(disk: &Arc<SimDisk>, identity: &Identity, host: &Host) -> Arc<Store> {
    let store = Store::create(disk.clone(), &StoreKey::derive(identity), host.random());
    Arc::new(store.expect("the disk is writable and has room for a block"))
}

async fn serve(host: Host, router: Arc<Router>) {
    while let Ok(mut accepted) = host.accept().await {
        let (own, router) = (host.clone(), router.clone());
        host.spawn(Pool::Work, async move {
            if let (Ok(Purpose::Calls), Some(peer)) = (accepted.purpose().await, accepted.peer) {
                router.serve(own, accepted.stream, peer).await;
            }
        });
    }
}
