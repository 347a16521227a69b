//! What the people who run stewards do: decide, disagree, restore and hand over.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use shelf_format::{Pass, PassKey};
use shelf_net::{
    identity::{Identity, ServerId},
    roster::{Directory, Member, NetworkFile, Roster},
};
use shelf_server::{
    mint::Grant,
    steward::{Order, OrderError},
};
use tokio::time::{Instant, sleep, timeout};

use super::{Bug, Play, Promise, SECOND, one_of, wait_until, within};
use crate::{
    Cluster,
    check::rows::{self, Row, Subject, Value},
    cluster::{SimSteward, StewardBackup},
    world::Power,
};

/// Then the stewards that are down are started, since a restored one may be waiting for them.
const PATIENCE: Duration = Duration::from_secs(15);
const DEADLINE: Duration = Duration::from_secs(180);

pub struct Council {
    stewards: RefCell<Vec<SimSteward>>,
    rows: RefCell<rows::Watch>,
    /// Network files of earlier times.
    backups: RefCell<Vec<NetworkFile>>,
    /// Copies of each steward's whole folder.
    folders: RefCell<BTreeMap<ServerId, Vec<StewardBackup>>>,
    /// The passes that are current, other than the cluster's own.
    passes: RefCell<Vec<PassKey>>,
    has_restored: Cell<bool>,
    /// Whether all that knew of a grant or a stop may have been restored.
    has_lost_grants: Cell<bool>,
}

impl Council {
    pub fn new(cluster: &Cluster) -> Self {
        let (mut rows, roster) = (rows::Watch::default(), cluster.network.directory().current());
        let servers = cluster.servers.iter().map(|it| Subject::Server(it.id()));
        let others = [Subject::Pass(cluster.pass.key()), Subject::FrontPage];
        servers.chain(others).for_each(|subject| rows.add(subject, &roster));
        let (folders, passes, has_restored, has_lost_grants) = Default::default();
        let (stewards, backups) = (cluster.stewards.clone(), vec![cluster.network.clone()]);
        let (stewards, rows, backups) = (stewards.into(), rows.into(), backups.into());
        Self { stewards, rows, backups, folders, passes, has_restored, has_lost_grants }
    }
}

impl Play<'_> {
    /// The roster of a guard, which only a power cut ever stops.
    pub(super) fn roster(&self) -> Arc<Roster> {
        self.stage.cluster.servers[0].directory().current()
    }

    pub(super) fn has_restored(&self) -> bool {
        self.council.has_restored.get()
    }

    pub(super) fn has_lost_grants(&self) -> bool {
        self.council.has_lost_grants.get()
    }

    pub(super) fn look_at_rows(&self) {
        for (id, directory) in self.nodes() {
            let verdict = self.council.rows.borrow_mut().look(id, &directory.current());
            verdict.unwrap_or_else(|(promise, detail)| self.fail(promise, detail));
        }
    }

    /// N3: every node has every decision.
    pub(super) async fn judge_rows(&self) {
        let is_settled = |(_, directory): (_, Directory)| {
            self.council.rows.borrow().check_settled(&directory.current())
        };
        let verdict = within(DEADLINE, || self.nodes().into_iter().try_for_each(is_settled)).await;
        self.stage.judge(Promise::N3, verdict);
    }

    pub(super) async fn admit(&self, member: Member) {
        self.decide(Order::Admit(member), (Subject::Server(member.id()), Value::Admitted)).await;
    }

    pub(super) async fn revoke(&self, server: ServerId) {
        self.decide(Order::Revoke(server), (Subject::Server(server), Value::Nothing)).await;
    }

    pub(super) fn allow_revocation(&self, server: ServerId) {
        self.council.rows.borrow_mut().allow((Subject::Server(server), Value::Nothing));
    }

    pub(super) async fn decide_something(&self) {
        let (order, row) = self.motion();
        if let Order::RetirePass(key) = order {
            self.council.passes.borrow_mut().retain(|it| *it != key);
        }
        self.decide(order.clone(), row).await;
        if let Order::AcceptPass { key, .. } = order {
            self.council.passes.borrow_mut().push(key);
        }
        if self.has_bug(Bug::UndoesDecisions) {
            let steward = &self.stewards()[0];
            steward.machine.isolate();
            steward.restore(&self.stage.cluster.network);
        }
    }

    /// As many stewards as are no majority order something. It must not take effect.
    pub(super) async fn order_by_minority(&self) {
        let (order, row) = self.motion();
        let (running, all) = (self.running_stewards(), self.stewards());
        let count = match self.stage.bug {
            Some(Bug::DecidesUnasked) => 0,
            _ => (all.len() / 2).min(running.len()),
        };
        self.stage.say(format!("{count} of {} stewards order {row:?}", all.len()));
        for steward in &running[..count] {
            self.vote(steward, &order, &row).await;
        }
        if self.has_bug(Bug::FollowsAnyVote) || self.has_bug(Bug::DecidesUnasked) {
            join_all(running.iter().map(|it| self.give(it, &order))).await;
        }
        sleep(2 * SECOND).await;
    }

    /// Stops a minority, and starts the rest.
    pub(super) fn stop_some_stewards(&self) {
        self.wake_stewards();
        let stewards = self.running_stewards();
        let stopped = &stewards[..(stewards.len() - 1) / 2];
        self.stage.say(format!("{} stop", list(stopped)));
        self.stage.note_mass_fault(stopped.len());
        stopped.iter().for_each(|it| it.machine.kill());
    }

    pub(super) fn wake_stewards(&self) {
        for steward in self.stewards().iter().filter(|it| it.machine.power() != Power::Running) {
            steward.restart();
        }
    }

    /// One steward, or any number, starts again with an old folder, or only its key and an old
    /// network file.
    pub(super) async fn restore_stewards(&self) {
        if self.stage.bug.is_some() {
            return;
        }
        let (mut stewards, rng) = (self.stewards(), &mut self.rng());
        let (all, down) = (stewards.len(), stewards.len() - self.running_stewards().len());
        stewards.shuffle(rng);
        stewards.truncate(if rng.random_ratio(3, 4) { 1 } else { rng.random_range(1..=all) });
        self.stage.say(format!("{} are restored", list(&stewards)));
        self.stage.note_mass_fault(stewards.len());
        self.council.has_restored.set(true);
        self.council.has_lost_grants.update(|it| it || 2 * (stewards.len() + down) >= all);
        for steward in &stewards {
            let backups = self.council.backups.borrow();
            self.council.rows.borrow_mut().forget(&id(steward));
            match self.council.folders.borrow().get(&id(steward)).and_then(|it| it.choose(rng)) {
                Some(folder) if rng.random() => steward.roll_back(folder.clone()),
                _ => steward.restore(backups.choose(rng).expect("there is that of the founding")),
            }
        }
        sleep(SECOND * rng.random_range(3..10)).await;
    }

    /// Adds a steward, removes one, or does both at once.
    pub(super) async fn change_council(&self) {
        let (mut next, rng) = (self.stewards(), &mut self.rng());
        let (adds, removes) = one_of(rng, &[(true, false), (false, true), (true, true)]);
        next.shuffle(rng);
        let removed = next.split_off(next.len() - usize::from(removes && next.len() > 2));
        self.grant_again().await;
        if adds || removed.is_empty() {
            let identity = Arc::new(Identity::from_seed(rng.random()));
            let machine = self.stage.cluster.world.machine(Some(ServerId::of(&identity)));
            let network = self.stage.cluster.servers[0].directory().to_file();
            next.push(SimSteward::new(machine, identity, &network));
            sleep(3 * SECOND).await;
        }
        next.sort_by_key(id);
        self.stage.say(format!("{} are to hand over to {}", list(&self.stewards()), list(&next)));
        let cards = Vec::from_iter(next.iter().map(|it| it.machine.contact()));
        let order = Order::Stewards(cards.clone());
        let is_in_office = |it: &Directory| it.network().stewards == cards;
        // They refuse a change that would make a majority of votes that wait.
        let is_refused = Cell::new(false);
        let back = async |steward: &SimSteward| {
            let answer = self.give(steward, &order).await;
            is_refused.update(|it| it || matches!(answer, Some(Err(OrderError::WouldDecide(_)))));
            answer == Some(Ok(()))
        };
        self.carry("a change of stewards", back, |it| is_refused.get() || is_in_office(it)).await;
        if !wait_until(PATIENCE, || is_in_office(&self.stage.cluster.servers[0].directory())).await
        {
            return;
        }
        removed.iter().for_each(|it| it.machine.kill());
        self.council.stewards.replace(next);
        self.wake_stewards();
        self.grant_again().await;
    }

    /// Every steward that runs grants `pass` this many tokens.
    pub(super) async fn grant(&self, pass: &Pass, tokens: u32) {
        let began = Instant::now();
        while !self.try_to_grant(pass, tokens).await && began.elapsed() < PATIENCE {
            sleep(SECOND).await;
        }
        sleep(3 * SECOND).await;
    }

    pub(super) async fn try_to_grant(&self, pass: &Pass, tokens: u32) -> bool {
        set_grant(&self.running_stewards(), pass, Grant::Tokens(tokens)).await
    }

    /// A bare majority stops `pass`. Says whether each has done so.
    pub(super) async fn stop(&self, pass: &Pass) -> bool {
        let stewards = self.bare_majority();
        self.stage.say(format!("{} stop a pass", list(&stewards)));
        let is_stopped = set_grant(&stewards, pass, Grant::Stopped).await;
        sleep(3 * SECOND).await;
        is_stopped && 2 * stewards.len() > self.stewards().len()
    }

    /// Something to decide, that has not been in force.
    fn motion(&self) -> (Order, Row) {
        let (cluster, rng) = (&self.stage.cluster, &mut self.rng());
        // Three guards stay.
        let guard = cluster.servers[9].id();
        let (order, subject, value) =
            match (rng.random_range(0..4), self.council.passes.borrow().first()) {
                (0, _) if self.roster().admitted(&guard).is_some() => {
                    (Order::Revoke(guard), Subject::Server(guard), Value::Nothing)
                }
                (1, Some(&key)) => (Order::RetirePass(key), Subject::Pass(key), Value::Retired),
                (1 | 2, _) => {
                    let key = Pass::from_seed(rng.random()).key();
                    (Order::AcceptPass { key, replace: false }, Subject::Pass(key), Value::Current)
                }
                _ => {
                    let page = rng.random::<[u8; 4]>().to_vec();
                    (Order::FrontPage(Some(page.clone())), Subject::FrontPage, Value::Page(page))
                }
            };
        self.council.rows.borrow_mut().add(subject, &self.roster());
        (order, (subject, value))
    }

    async fn decide(&self, order: Order, row: Row) {
        let is_in_force = |it: &Directory| row.0.value_in(&it.current()) == row.1;
        let vote = async |steward: &SimSteward| self.vote(steward, &order, &row).await;
        if self.carry(&format!("{row:?}"), vote, is_in_force).await {
            self.look_at_rows();
            self.council.rows.borrow_mut().decide(row);
        }
    }

    /// Has a bare majority `vote` until a guard shows that it `is_done`.
    async fn carry(
        &self,
        what: &str,
        vote: impl AsyncFn(&SimSteward) -> bool,
        is_done: impl Fn(&Directory) -> bool,
    ) -> bool {
        for steward in self.stewards() {
            self.council
                .folders
                .borrow_mut()
                .entry(id(&steward))
                .or_default()
                .push(steward.backup());
        }
        let (guard, began) = (&self.stage.cluster.servers[0], Instant::now());
        let mut voters = self.bare_majority();
        self.stage.say(format!("{} decide {what}", list(&voters)));
        while began.elapsed() < DEADLINE {
            for voter in std::mem::take(&mut voters) {
                if !vote(&voter).await {
                    voters.push(voter);
                }
            }
            if wait_until(PATIENCE, || is_done(&guard.directory())).await {
                self.council.backups.borrow_mut().push(guard.directory().to_file());
                self.stage.count(|it| it.decisions += 1);
                return true;
            }
            self.stage.say(format!("all stewards run, and decide {what}"));
            self.wake_stewards();
            voters = self.stewards();
        }
        self.fail(Promise::Service, format!("the stewards could not decide {what}"));
        false
    }

    async fn vote(&self, steward: &SimSteward, order: &Order, row: &Row) -> bool {
        let council = Vec::from_iter(self.stewards().iter().map(id));
        self.council.rows.borrow_mut().vote(row.clone(), id(steward), &council);
        self.give(steward, order).await == Some(Ok(()))
    }

    /// `None` if the steward does not answer.
    async fn give(&self, steward: &SimSteward, order: &Order) -> Option<Result<(), OrderError>> {
        let (running, order) = (steward.steward(), order.clone());
        let given = steward.machine.spawn(async move { running.order(order).await });
        let answer = timeout(PATIENCE, given).await.ok().flatten();
        if answer != Some(Ok(())) {
            self.stage.say(format!("steward {} answers {answer:?}", steward.machine.id().0));
        }
        answer
    }

    fn stewards(&self) -> Vec<SimSteward> {
        self.council.stewards.borrow().clone()
    }

    /// In any order.
    fn running_stewards(&self) -> Vec<SimSteward> {
        let mut stewards = self.stewards();
        stewards.retain(|it| it.machine.power() == Power::Running);
        stewards.shuffle(&mut self.rng());
        stewards
    }

    fn bare_majority(&self) -> Vec<SimSteward> {
        self.running_stewards().into_iter().take(self.stewards().len() / 2 + 1).collect()
    }

    /// The stewards, and the servers that they still tell of changes.
    fn nodes(&self) -> Vec<(ServerId, Directory)> {
        let (members, roster) = (self.members().into_iter(), self.roster());
        let members = members.filter(|it| roster.admitted(&it.id()).is_some());
        let stewards = self.stewards().into_iter().map(|it| (id(&it), it.directory()));
        members.map(|it| (it.id(), it.directory())).chain(stewards).collect()
    }
}

async fn set_grant(stewards: &[SimSteward], pass: &Pass, grant: Grant) -> bool {
    let orders = stewards.iter().map(|it| {
        let (steward, grants) = (it.steward(), vec![(pass.key(), grant)]);
        it.machine.spawn(async move { steward.desk().set_grants(grants).await.is_ok() })
    });
    join_all(orders).await.into_iter().all(|it| it == Some(true))
}

fn id(steward: &SimSteward) -> ServerId {
    steward.machine.contact().id
}

fn list(stewards: &[SimSteward]) -> String {
    format!("stewards {:?}", Vec::from_iter(stewards.iter().map(|it| it.machine.id().0)))
}
