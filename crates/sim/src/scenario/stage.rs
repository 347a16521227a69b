//! What stories act on: a cluster whose every publish, fetch and repair is checked.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use shelf_client::PublishError;
use shelf_format::{FileKey, StripeName};
use shelf_net::{identity::ServerId, lane::Lane};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Bug, Report,
    faults::{Fault, RETURN_TO_GUARD, lose_for_good},
    guard_faults::GuardFaults,
    logs,
    starved::Starved,
};
use crate::{
    Cluster, Conditions,
    check::{
        Promise, Verdict, Violation, exact, kept, noise, reclaimed, repaired, saved,
        steady::{self, Excuse},
        timely,
    },
    cluster::{SimClient, SimServer, addresses},
    world::MachineId,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Clients give up after 60 s without progress, so anything this slow hangs.
pub const HANG: Duration = Duration::from_secs(600);
/// How long a client's links may take to settle after it starts.
pub const STARTING: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct File {
    pub key: FileKey,
    pub content: Bytes,
}

/// Whether the faults are within P3's limit, so that the work must succeed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Must {
    Succeed,
    Try,
}

pub struct Stage {
    pub cluster: Cluster,
    /// Whether every connection can carry the first step of a visit.
    pub has_wide_lines: bool,
    pub(super) bug: Option<Bug>,
    links: Arc<Mutex<steady::Watch>>,
    guard_faults: Arc<Mutex<GuardFaults>>,
    copies: Arc<Mutex<kept::Watch>>,
    notes: RefCell<Notes>,
}

#[derive(Default)]
struct Notes {
    report: Report,
    diary: Vec<(Instant, String)>,
    files: Vec<File>,
    stripes: BTreeSet<StripeName>,
    secrets: noise::Secrets,
    /// Servers that lost blocks or lied, and until when.
    harmed: BTreeMap<ServerId, Duration>,
    /// Each with how long, in all, two of its couriers have been lying at once.
    clients: BTreeMap<MachineId, (SimClient, Duration)>,
    ill: BTreeMap<ServerId, Fault>,
    /// Servers whose fault may have ended in a restart.
    restarted: BTreeSet<ServerId>,
    receipts: reclaimed::Watch,
    starved: Starved,
}

impl Stage {
    pub fn new(cluster: Cluster, weather: Conditions, bug: Option<Bug>) -> Self {
        logs::begin();
        let (links, guard_faults, copies, notes) = Default::default();
        let has_wide_lines = weather.buffer_bytes >= 1 << 20;
        let stage = Self { cluster, has_wide_lines, bug, links, guard_faults, copies, notes };
        stage.note_saved(stage.cluster.seed_stripes.iter().copied());
        stage
    }

    /// Runs `story` under the checkers that watch all the time, and then the final ones.
    pub async fn perform(&self, story: impl Future<Output = ()>) -> Report {
        let (world, began) = (&self.cluster.world, Instant::now());
        let _planted = self.bug.map(|bug| bug.plant(&self.cluster));
        if self.bug == Some(Bug::LateBesideDeadGuard) {
            lose_for_good(self, &self.cluster.servers[0]);
        }
        let (links, copies) = (self.links.clone(), self.copies.clone());
        let guard_faults = self.guard_faults.clone();
        let _tap = world.tap(move |packet| {
            links.lock().see(packet);
            guard_faults.lock().see(packet);
            copies.lock().see(packet);
        });
        let watch = async {
            loop {
                self.look_at_copies();
                self.look_at_couriers();
                self.look_at_paths();
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = story => {}
            () = watch => {}
        }
        self.look_at_copies();
        for (client, time) in self.guard_faults.lock().excuses() {
            self.links.lock().excuse(Some(client), Excuse::Fault, time);
        }
        let steadiness = self.links.lock().check();
        self.judge(Promise::P6, steadiness);
        let logged = logs::end();
        self.judge(Promise::P5, self.seize(&logged));

        let digest = world.digest();
        let Notes { report, mut diary, .. } = self.notes.take();
        diary.extend(logged);
        diary.sort_by_key(|(at, _)| *at);
        let line = |(at, line): (Instant, _)| format!("{:8.3} {line}", (at - began).as_secs_f64());
        let diary = diary.into_iter().map(line).collect();
        Report { diary, digest, simulated: world.elapsed(), ..report }
    }

    pub fn say(&self, line: String) {
        self.notes.borrow_mut().diary.push((Instant::now(), line));
    }

    pub fn judge(&self, promise: Promise, verdict: Verdict) {
        let Err(detail) = verdict else { return };
        if self.notes.borrow().report.violations.iter().all(|it| it.promise != promise) {
            self.say(format!("VIOLATION of {promise:?}: {detail}"));
            self.count(|it| it.violations.push(Violation { promise, at: self.now(), detail }));
        }
    }

    pub fn now(&self) -> Duration {
        self.cluster.world.elapsed()
    }

    pub fn files(&self) -> Vec<File> {
        self.notes.borrow().files.clone()
    }

    pub fn note_fault(&self, server: &SimServer, fault: Fault, lasting: Duration) {
        self.notes.borrow_mut().report.faults += 1;
        self.notes.borrow_mut().ill.insert(server.id(), fault);
        if fault != Fault::Pause {
            self.notes.borrow_mut().restarted.insert(server.id());
        }
        let index = server.machine.id().0;
        let until = match lasting {
            Duration::MAX => ", for good".to_owned(),
            _ => format!(", for {lasting:.1?}"),
        };
        self.say(format!("server {index} ({}): {fault:?}{until}", server.member.house));
    }

    pub fn note_mass_fault(&self, nodes: usize) {
        self.count(|report| report.faults += nodes);
    }

    pub fn count(&self, change: impl FnOnce(&mut Report)) {
        change(&mut self.notes.borrow_mut().report);
    }

    /// The stripes of files, and all others for which a client has been sent every receipt.
    pub fn saved_stripes(&self) -> BTreeSet<StripeName> {
        self.look_at_copies();
        let sealed = Vec::from_iter(self.notes.borrow().receipts.saved());
        self.notes.borrow().stripes.iter().copied().chain(sealed).collect()
    }

    pub fn fault_of(&self, server: &SimServer) -> Option<Fault> {
        self.notes.borrow().ill.get(&server.id()).copied()
    }

    pub fn note_recovery(&self, server: &SimServer) {
        self.look_at_paths();
        self.notes.borrow_mut().ill.remove(&server.id());
        self.say(format!("server {} is back", server.machine.id().0));
    }

    /// Call before a server loses blocks, or starts to lie about them for `lasting`.
    pub fn note_harm(&self, server: &SimServer, lasting: Duration) {
        self.look_at_copies();
        self.notes.borrow_mut().harmed.insert(server.id(), self.now() + lasting);
    }

    /// The links of one client, or of all, may change for `lasting` from now.
    pub fn note_unsettled(&self, client: Option<MachineId>, lasting: Duration) {
        self.links.lock().excuse(
            client,
            Excuse::Fault,
            self.now()..self.now().saturating_add(lasting),
        );
    }

    /// The links of `guard`'s own clients may change for `lasting` from now.
    pub fn note_guard_fault(&self, guard: &SimServer, lasting: Duration) {
        let time = self.now()..self.now().saturating_add(lasting);
        self.guard_faults.lock().add(guard.machine.id(), time);
    }

    /// Excuses the clients that must leave a guard, because the relays behind it are down.
    pub fn look_at_paths(&self) {
        let Notes { clients, ill, starved, .. } = &mut *self.notes.borrow_mut();
        let is_down = |id: &ServerId| ill.get(id).is_some_and(|fault| fault.touches_links());
        for (id, (client, _)) in clients {
            if starved.look(&self.cluster, client, is_down) {
                let time = self.now()..self.now() + RETURN_TO_GUARD;
                self.links.lock().excuse(Some(*id), Excuse::GuardChange, time);
            }
        }
    }

    pub async fn client(&self, lane: Lane) -> SimClient {
        self.watch(self.cluster.client_on(self.cluster.world.machine(None), lane)).await
    }

    /// A client with no pass, which asks for a visit.
    pub async fn visitor(&self, lane: Lane) -> SimClient {
        let world = &self.cluster.world;
        self.watch(self.cluster.visitor(world.machine(None), lane, None, world.rng().random()))
            .await
    }

    /// Checks the links of a client that has just been started, and waits until it is ready.
    async fn watch(&self, client: SimClient) -> SimClient {
        let (lane, began) = (client.carrier().lane(), self.now());
        self.links.lock().add(client.machine.id(), lane);
        self.notes
            .borrow_mut()
            .clients
            .insert(client.machine.id(), (client.clone(), Duration::ZERO));
        let ready = timeout(timely::DEADLINE, client.carrier().ready()).await;
        self.judge(Promise::Service, ready.map_err(|_| format!("a {lane} client never got ready")));
        self.links.lock().excuse(
            Some(client.machine.id()),
            Excuse::Fault,
            began..self.now() + STARTING,
        );
        self.say(format!("a {lane} client is ready, as machine {}", client.machine.id().0));
        client
    }

    /// Publishes `len` bytes: noise, or text that repeats.
    pub async fn publish(
        &self,
        client: &SimClient,
        len: usize,
        must: Must,
    ) -> Option<PublishError> {
        let (world, began) = (&self.cluster.world, self.now());
        let name = format!("{:016x}.txt", world.rng().random::<u64>());
        let content = match world.rng().random_bool(0.8) {
            true => world.random_bytes(len),
            false => name.bytes().rev().cycle().take(len).collect(),
        };
        self.notes.borrow_mut().secrets.add(name.as_bytes());
        self.notes.borrow_mut().secrets.add(&content);
        let before = self.surrounded(client);
        let outcome = timeout(HANG, client.publish_bytes(&name, content.clone())).await;
        let (took, surrounded) = (self.now() - began, self.surrounded(client) - before);
        self.say(format!("publish of {len} bytes, {took:.1?}: {outcome:?}"));
        let Ok(outcome) = outcome else {
            self.judge(Promise::Service, Err("a publish hangs".to_owned()));
            return None;
        };
        match outcome {
            Ok(key) => self.note_key(File { key, content }, began),
            Err(error) if must == Must::Try => return Some(error),
            Err(error) if timely::liars_explain(false, took, surrounded) => {
                self.note_surrounded(surrounded);
                return Some(error);
            }
            Err(error) => self.judge(Promise::Service, Err(format!("publish: {error:?}"))),
        }
        None
    }

    pub async fn fetch(&self, client: &SimClient, file: &File, must: Must) {
        let (began, before) = (self.now(), self.surrounded(client));
        let is_fast = client.carrier().visit().is_some();
        self.notes.borrow_mut().report.fast_fetches += usize::from(is_fast);
        let Ok(mut fetched) = timeout(HANG, client.fetch_bytes(&file.key)).await else {
            let promise = if must == Must::Succeed { Promise::P3 } else { Promise::P2 };
            return self.judge(promise, Err("a fetch neither ends nor fails".to_owned()));
        };
        self.bug.inspect(|bug| bug.after_fetch(&mut fetched));
        let (took, outcome) = (self.now() - began, fetched.as_ref().map(Bytes::len));
        self.say(format!("fetch on {}, {took:.1?}: {outcome:?}", client.carrier().lane()));
        self.judge(Promise::P2, exact::check(&file.content, &fetched));
        self.notes.borrow_mut().report.fetches += 1;
        if must == Must::Try {
            return;
        }
        let (verdict, surrounded) =
            (timely::check(&fetched, took), self.surrounded(client) - before);
        if verdict.is_err() && timely::liars_explain(fetched.is_ok(), took, surrounded) {
            self.note_surrounded(surrounded);
        } else {
            self.judge(Promise::P3, verdict);
            let slowest = &mut self.notes.borrow_mut().report.slowest_fetch;
            *slowest = took.max(*slowest);
        }
    }

    /// Call when the network has refused a small publish, with no other one under way.
    pub fn check_full(&self) {
        let restarted = self.notes.borrow().restarted.clone();
        let verdict = self.notes.borrow_mut().receipts.check_full(&self.cluster, &restarted);
        self.judge(Promise::R17, verdict);
    }

    /// Waits until everything saved has three copies on the running servers.
    pub async fn repaired(&self, since: Instant) {
        self.repaired_on(since, |_| true).await;
    }

    /// Like [`Self::repaired`], counting only the copies of some servers.
    pub async fn repaired_on(&self, since: Instant, counts: impl Fn(&SimServer) -> bool) {
        let stripes = self.notes.borrow().stripes.clone();
        let blocks = Vec::from_iter(stripes.into_iter().flat_map(addresses));
        let is_sound =
            |it: &SimServer| counts(it) && !self.fault_of(it).is_some_and(Fault::voids_copies);
        self.judge(Promise::P4, repaired::wait(&self.cluster, &blocks, since, is_sound).await);
        self.note_repair(since);
    }

    pub fn note_repair(&self, since: Instant) {
        self.say(format!("the wait for repair ends after {:.0?}", since.elapsed()));
        let slowest = &mut self.notes.borrow_mut().report.slowest_repair;
        *slowest = since.elapsed().max(*slowest);
    }

    fn surrounded(&self, client: &SimClient) -> Duration {
        self.notes.borrow().clients[&client.machine.id()].1
    }

    fn note_surrounded(&self, lasting: Duration) {
        self.say(format!("excused: both couriers lied for {lasting:?} of it"));
        self.notes.borrow_mut().report.surrounded += 1;
    }

    fn look_at_couriers(&self) {
        let Notes { clients, ill, .. } = &mut *self.notes.borrow_mut();
        let lies = |id: &&ServerId| matches!(ill.get(id), Some(Fault::Courier(_)));
        for (client, surrounded) in clients.values_mut() {
            if client.carrier().couriers().iter().filter(lies).count() >= 2 {
                *surrounded += LOOK_EVERY;
            }
        }
    }

    fn note_key(&self, file: File, began: Duration) {
        let mut harmed = self.notes.borrow().harmed.clone();
        harmed.retain(|_, until| *until >= began);
        self.look_at_copies();
        let checked =
            saved::check(&self.cluster, &file.key, &harmed, &self.notes.borrow().receipts);
        match checked {
            Ok(stripes) => self.note_saved(stripes),
            Err(detail) => self.judge(Promise::P1, Err(detail)),
        }
        let notes = &mut *self.notes.borrow_mut();
        notes.secrets.add(&file.key.expose_text().as_bytes()[8..]);
        notes.report.publishes += 1;
        notes.files.push(file);
    }

    fn note_saved(&self, stripes: impl IntoIterator<Item = StripeName>) {
        for stripe in stripes {
            let notes = &mut *self.notes.borrow_mut();
            notes.stripes.insert(stripe);
            self.copies.lock().add(stripe);
            notes.secrets.add(&stripe.0);
        }
        self.look_at_copies();
    }

    fn look_at_copies(&self) {
        let harmed = self.notes.borrow().harmed.keys().copied().collect();
        let verdict = self.copies.lock().look(&self.cluster, &harmed);
        self.judge(Promise::P7, verdict);
        let verdict =
            self.notes.borrow_mut().receipts.look(&self.cluster, &harmed, &self.copies.lock());
        self.judge(Promise::R17, verdict);
    }

    /// Takes one server's disk, and everyone's logs and metrics.
    fn seize(&self, logged: &[(Instant, String)]) -> Verdict {
        let (secrets, servers) = (&self.notes.borrow().secrets, &self.cluster.servers);
        let metrics = servers.iter().filter_map(|it| it.with(|server| server.metrics_text()));
        secrets.check_log(
            &logged.iter().map(|(_, line)| line.clone()).chain(metrics).collect::<String>(),
        )?;
        secrets.check_disk(&servers[self.cluster.world.rng().random_range(0..servers.len())])
    }
}
