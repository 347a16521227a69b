//! Explores changes of stewards that are abandoned at each step, amid draws, stops and restores.
//!
//! One steward is down at a time. Set `HANDOVERS=1` for every case, or `HANDOVERS=n` for each nth.

use shelf_net::{
    identity::Contact,
    roster::{List, Poll},
};
use shelf_server::steward::{Order, Outlook};
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};
use tokio::time::timeout;

use super::{restores::grant, stewards::candidate, *};

const TOKENS: u32 = 4;
const HALF_MINUTE: Duration = Duration::from_secs(30);
/// A change takes under eight of these, from its last backing to the new stewards' first snapshot.
const STEP: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rule {
    OneChain,
    AllowanceIsDrawnOnce,
    TokensStayGood,
    StopHolds,
    MajorityDecides,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Add,
    Replace,
    Remove,
}

#[derive(Clone, Copy, Debug)]
enum Disk {
    Kept,
    Empty,
    Old,
}

/// Where the stewards who do not back a change are, while a backer withdraws from it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Others {
    Running,
    /// So they cannot finish the change before they hear of the withdrawal.
    CutOff,
}

/// The first steward proposes a change. It is the one that is to leave, if any is.
#[derive(Clone, Copy, Debug)]
struct Case {
    stewards: usize,
    /// What the second steward restarts with, before the change.
    disk: Disk,
    change: Change,
    /// The first steward is lost so many steps after the last backing, or else before it.
    lost_after: Option<u32>,
    /// Whether the newcomer is lost with it.
    is_abandoned: bool,
    /// Whether it has just taken its backing back, after another's pledge.
    withdraws: Option<Others>,
    /// Whether it is only cut off, and has put the change in force where the others cannot see.
    wins_unseen: bool,
    planted: Option<Rule>,
}

struct Run {
    case: Case,
    cluster: Cluster,
    drawn: Pass,
    stopped: Pass,
    broken: BTreeSet<Rule>,
}

pub(super) fn cards<'a>(stewards: impl IntoIterator<Item = &'a SimSteward>) -> Vec<Contact> {
    let mut cards = Vec::from_iter(stewards.into_iter().map(|it| it.machine.contact()));
    cards.sort_by_key(|card| card.id);
    cards
}

/// A refusal shows in what is in force afterwards.
pub(super) async fn order(stewards: &[SimSteward], order: Order) {
    for steward in stewards {
        let (running, order) = (steward.steward(), order.clone());
        steward.machine.spawn(async move { running.order(order).await }).await;
    }
}

async fn until_pledged(steward: &SimSteward) {
    let (id, directory) = (steward.machine.contact().id, steward.directory());
    while Poll::new(&directory.known()).pledge_of(&id).is_none() {
        sleep(SECOND / 100).await;
    }
}

/// The first two stewards back adding a newcomer, whom this returns. Only the second can pledge itself.
async fn pledge_the_second(cluster: &Cluster) -> SimSteward {
    let (old, newcomer) = (&cluster.stewards, candidate(cluster).await);
    let next = Order::Stewards(cards(old.iter().chain([&newcomer])));
    order(&old[..1], next.clone()).await;
    sleep(3 * SECOND).await;
    old[0].machine.cut_dials();
    order(&old[1..2], next).await;
    until_pledged(&old[1]).await;
    newcomer
}

async fn take_back(steward: &SimSteward) {
    let present = steward.directory().network().stewards.clone();
    steward.steward().order(Order::Stewards(present)).await.unwrap();
}

impl Run {
    fn require(&mut self, rule: Rule, holds: bool) {
        self.broken.extend((!holds).then_some(rule));
    }

    fn in_office(&self) -> Vec<Contact> {
        self.cluster.servers[0].directory().network().stewards.clone()
    }

    fn home(&self, pass: &Pass, wallet: Vec<u8>) -> Home {
        let roster = self.cluster.servers[0].directory().to_file().directory();
        Home::launch_with(&self.cluster, pass, Lane::Desk, wallet, roster)
    }

    /// Only a bare majority sees the draw and the stop. Returns the home's wallet.
    async fn draw_and_stop(&self) -> Vec<u8> {
        let (most, rest) = self.cluster.stewards.split_at(self.case.stewards / 2 + 1);
        rest.iter().for_each(|it| it.machine.kill());
        let home = Home::new(&self.cluster, &self.drawn).await;
        assert_eq!(home.unspent(), TOKENS);
        let wallet = home.stop();
        for steward in &most[usize::from(self.case.planted == Some(Rule::StopHolds))..] {
            grant(steward, &self.stopped, Grant::Stopped).await;
        }
        rest.iter().for_each(SimSteward::restart);
        sleep(HALF_MINUTE).await;
        wallet
    }

    async fn try_new_homes(&mut self) {
        let homes = [&self.drawn, &self.stopped].map(|it| self.home(it, Vec::new()));
        sleep(2 * HALF_MINUTE).await;
        for (rule, home) in [Rule::AllowanceIsDrawnOnce, Rule::StopHolds].into_iter().zip(homes) {
            self.require(rule, home.unspent() == 0);
            home.stop();
        }
    }

    /// Returns all who still run.
    async fn begin_change(&self) -> Vec<SimSteward> {
        let (Case { change, lost_after, is_abandoned, .. }, old) =
            (self.case, &self.cluster.stewards);
        let (newcomer, last) = (candidate(&self.cluster).await, old.len() / 2);
        let staying = &old[usize::from(change != Change::Add)..];
        let next = cards(staying.iter().chain((change != Change::Remove).then_some(&newcomer)));
        let lose = || {
            old[0].machine.kill();
            is_abandoned.then(|| newcomer.machine.kill());
        };
        order(&old[..last], Order::Stewards(next.clone())).await;
        sleep(3 * SECOND).await;
        if lost_after.is_none() {
            old[0].machine.kill();
        } else if self.case.withdraws.is_some() {
            // It answers the others but cannot ask them, so only they pledge themselves.
            old[0].machine.cut_dials();
        }
        if self.case.withdraws == Some(Others::CutOff) {
            old[last + 1..].iter().for_each(|it| it.machine.isolate());
        }
        order(&old[last..=last], Order::Stewards(next.clone())).await;
        if self.case.withdraws.is_some() {
            until_pledged(&old[last]).await;
        }
        sleep(STEP * lost_after.unwrap_or(10)).await;
        if self.case.withdraws.is_some() {
            self.withdraw().await;
        }
        lose();
        sleep(HALF_MINUTE).await;
        let mut running = old[1..].to_vec();
        running.extend((!is_abandoned).then_some(newcomer));
        // Once two of three have agreed on a fourth, two are no majority. One must come back.
        if lost_after.is_some()
            && self.case.withdraws.is_none()
            && next.len() == 4
            && running.len() == 2
        {
            old[0].restore(&self.cluster.network);
            running.push(old[0].clone());
            sleep(4 * HALF_MINUTE).await;
        }
        running
    }

    async fn withdraw(&self) {
        let first = &self.cluster.stewards[0];
        take_back(first).await;
        first.machine.heal();
        sleep(if self.case.withdraws == Some(Others::CutOff) { 10 } else { 3 } * SECOND).await;
        self.cluster.stewards.iter().for_each(|it| it.machine.heal());
    }

    /// Those in office put a new steward in place of the lost, and decide something.
    async fn go_on(&mut self, mut running: Vec<SimSteward>) -> Vec<SimSteward> {
        running.retain(|it| self.in_office().contains(&it.machine.contact()));
        let next = [&running[..], &[candidate(&self.cluster).await]].concat();
        if self.case.planted == Some(Rule::MajorityDecides) {
            running[0].machine.isolate();
        }
        order(&running, Order::Stewards(cards(&next))).await;
        sleep(HALF_MINUTE).await;
        order(&running, Order::FrontPage(Some(vec![7]))).await;
        sleep(10 * SECOND).await;
        let roster = self.cluster.servers[0].directory().current();
        let is_decided = self.in_office() == cards(&next) && roster.front_page() == Some(&[7]);
        self.require(Rule::MajorityDecides, is_decided);
        next
    }

    fn compare_chains(&mut self, stewards: &[SimSteward]) {
        let stewards = stewards.iter().chain(&self.cluster.stewards).map(SimSteward::directory);
        let nodes = stewards.chain(self.cluster.servers.iter().map(|it| it.directory()));
        let networks = Vec::from_iter(nodes.map(|it| it.network()));
        let longest = networks.iter().max_by_key(|it| it.amendments()).unwrap();
        let mut pairs = networks.iter().flat_map(|it| it.councils().zip(longest.councils()));
        self.require(Rule::OneChain, pairs.all(|(one, other)| one == other));
    }

    /// The first steward adds a newcomer, and two servers see it. The others are told to remove the
    /// first. Returns all who run once they have met again.
    async fn try_a_rival(&self) -> Vec<SimSteward> {
        let (old, newcomer) = (&self.cluster.stewards, candidate(&self.cluster).await);
        let (all, last) = ([&old[..], &[newcomer]].concat(), old.len() / 2);
        old[last + 1..].iter().for_each(|it| it.machine.isolate());
        order(&old[..=last], Order::Stewards(cards(&all))).await;
        until_pledged(&old[0]).await;
        sleep(SECOND / 2).await;
        old[0].machine.pause();
        sleep(15 * SECOND).await;
        let mut far = Vec::from_iter(self.cluster.servers.iter().map(|it| &it.machine));
        let near = Vec::from_iter(far.drain(..2).chain([&old[0].machine, &all[old.len()].machine]));
        far.extend(old[1..].iter().map(|it| &it.machine));
        far.iter().for_each(|it| it.isolate());
        old[0].machine.resume();
        sleep(HALF_MINUTE).await;
        assert_eq!(old[0].directory().network().amendments(), 1);
        near.iter().for_each(|it| it.isolate());
        far.iter().for_each(|it| it.heal());
        sleep(HALF_MINUTE).await;
        if self.case.planted == Some(Rule::OneChain) {
            old[1..].iter().for_each(drop_pledge);
        }
        order(&old[1..], Order::Stewards(cards(&old[1..]))).await;
        sleep(HALF_MINUTE).await;
        near.iter().for_each(|it| it.heal());
        sleep(2 * HALF_MINUTE).await;
        all
    }
}

/// The bug of a running steward that gives up its pledge when a change takes too long.
fn drop_pledge(steward: &SimSteward) {
    let (directory, now) = (steward.directory(), steward.machine.host().unix_time());
    let own = directory.list_of(&steward.machine.contact().id).unwrap();
    let list = List { backing: None, ..List::clone(&own) };
    directory.take_list(list.sign(&directory.network(), &steward.identity, now).unwrap()).unwrap();
}

fn broken_rules(case: Case) -> BTreeSet<Rule> {
    World::run(1, async move |world| {
        let spec = ClusterSpec { stewards: case.stewards, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, spec);
        let (drawn, stopped) = (new_pass(&cluster, TOKENS).await, new_pass(&cluster, TOKENS).await);
        let [first, second] = [0, 1].map(|it| cluster.stewards[it].clone());
        let (mut run, old_disk) =
            (Run { case, cluster, drawn, stopped, broken: BTreeSet::new() }, second.backup());
        let wallet = run.draw_and_stop().await;

        first.machine.kill();
        match case.disk {
            Disk::Kept => second.restart(),
            Disk::Empty => second.restore(&run.cluster.network),
            Disk::Old => second.roll_back(old_disk),
        }
        run.try_new_homes().await;
        first.restart();
        sleep(HALF_MINUTE).await;

        let running =
            if case.wins_unseen { run.try_a_rival().await } else { run.begin_change().await };
        let stewards = run.go_on(running).await;
        if case.planted == Some(Rule::AllowanceIsDrawnOnce) {
            join_all(stewards.iter().map(|it| grant(it, &run.drawn, Grant::Tokens(8)))).await;
        }
        run.try_new_homes().await;
        // A copy of the home spends the tokens first.
        for _ in 0..1 + usize::from(case.planted == Some(Rule::TokensStayGood)) {
            let home = run.home(&run.drawn, wallet.clone());
            sleep(2 * HALF_MINUTE).await;
            let published = timeout(10 * HALF_MINUTE, home.file(&run.cluster, TOKENS as usize));
            let is_published = matches!(published.await, Ok(Ok(_)));
            run.require(Rule::TokensStayGood, is_published);
            home.stop();
        }
        run.compare_chains(&stewards);
        run.broken
    })
}

fn cases() -> Vec<Case> {
    let endings =
        [Change::Add, Change::Replace].into_iter().flat_map(|it| [(it, true), (it, false)]);
    let mut cases = Vec::new();
    for stewards in [3, 5] {
        for (change, is_abandoned) in endings.clone().chain([(Change::Remove, true)]) {
            for lost_after in [None].into_iter().chain((0..8).map(Some)) {
                let case = |disk| Case {
                    stewards,
                    disk,
                    change,
                    lost_after,
                    is_abandoned,
                    withdraws: None,
                    wins_unseen: false,
                    planted: None,
                };
                cases.extend([Disk::Old, Disk::Empty, Disk::Kept].map(case));
            }
        }
    }
    cases
}

#[test]
fn a_sound_majority_goes_on_with_every_draw_and_stop_wherever_a_change_is_abandoned() {
    check(cases(), 19);
}

/// B1560.
#[test]
fn a_sound_majority_goes_on_wherever_a_backing_is_withdrawn() {
    let mut cases = cases();
    cases.retain(|it| matches!((it.disk, it.lost_after), (Disk::Kept, Some(0..3))));
    for withdraws in [Others::Running, Others::CutOff].map(Some) {
        check(cases.iter().map(|it| Case { withdraws, ..*it }).collect(), 7);
    }
}

#[test]
fn no_rival_wins_beside_a_change_that_has_won_unseen() {
    check([3, 5].map(|stewards| Case { stewards, wins_unseen: true, ..cases()[0] }).into(), 1);
}

fn check(cases: Vec<Case>, stride: usize) {
    let stride = std::env::var("HANDOVERS").map_or(stride, |it| it.parse().unwrap());
    let failures = Mutex::new(Vec::new());
    crate::in_parallel(cases.into_iter().step_by(stride), |case| {
        let broken = broken_rules(*case);
        failures.lock().extend((!broken.is_empty()).then(|| format!("{case:?}: {broken:?}")));
    });
    assert!(failures.lock().is_empty(), "{}", failures.into_inner().join("\n"));
}

/// They cannot tell whether the lost one has put the change in force, which makes them two of four.
#[test]
#[should_panic(expected = "B1282:")]
fn known_bug_b1282_two_go_on_when_the_third_is_lost_with_a_fourth_that_they_agreed_on() {
    assert!(two_decide_after_a_pledge(3), "B1282: nothing is decided until one is restored");
}

/// The same, where the change would drop the third steward.
#[test]
#[should_panic(expected = "B1563:")]
fn known_bug_b1563_two_go_on_when_most_of_the_next_stewards_are_lost() {
    assert!(two_decide_after_a_pledge(2), "B1563: nothing is decided until one is restored");
}

/// The change keeps the first few stewards and adds one. That one and the first are lost.
fn two_decide_after_a_pledge(kept: usize) -> bool {
    World::run(1, async move |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (old, newcomer) = (&cluster.stewards, candidate(&cluster).await);
        order(&old[..2], Order::Stewards(cards(old[..kept].iter().chain([&newcomer])))).await;
        until_pledged(&old[1]).await;
        [&old[0], &newcomer].iter().for_each(|it| it.machine.kill());
        order(&old[1..], Order::FrontPage(Some(vec![7]))).await;
        sleep(HALF_MINUTE).await;
        cluster.servers[0].directory().current().front_page().is_some()
    })
}

/// B1863.
#[test]
fn a_steward_that_withdraws_learns_whether_the_change_can_still_win() {
    use Outlook::*;
    crate::in_parallel([NoneWins, Unknown, OneWins], |&expected| {
        World::run(1, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let (old, _newcomer) = (&cluster.stewards, pledge_the_second(&cluster).await);
            old[0].machine.isolate();
            take_back(&old[0]).await;
            if expected == OneWins {
                until_pledged(&old[2]).await;
            }
            if expected != Unknown {
                old[0].machine.heal();
            }
            assert_eq!(old[0].steward().outlook(0).await, expected);
            sleep(HALF_MINUTE).await;
            assert_eq!(old[1].directory().network().amendments(), (expected != NoneWins).into());
            let in_the_end = if expected == NoneWins { NoneWins } else { OneWins };
            old[0].machine.heal();
            assert_eq!(old[0].steward().outlook(0).await, in_the_end);
        });
    });
}

/// B2025.
#[test]
fn two_go_on_after_one_of_them_withdraws_while_the_third_and_the_newcomer_are_lost() {
    crate::in_parallel([(0, false), (10, false), (10, true)], |&(seconds, is_restored)| {
        World::run(1, async move |world| {
            let cluster = Cluster::start(&world, ClusterSpec::default());
            let old = &cluster.stewards;
            old[2].machine.kill();
            let newcomer = pledge_the_second(&cluster).await;
            sleep(seconds * SECOND).await;
            take_back(&old[0]).await;
            old[0].machine.heal();
            newcomer.machine.kill();
            if is_restored {
                old[1].restore(&cluster.network);
            }
            sleep(HALF_MINUTE).await;
            order(&old[..2], Order::FrontPage(Some(vec![7]))).await;
            sleep(10 * SECOND).await;
            assert!(cluster.servers[0].directory().current().front_page().is_some());
        });
    });
}

#[test]
fn a_planted_bug_breaks_each_rule() {
    use Rule::*;
    let rules = [OneChain, AllowanceIsDrawnOnce, TokensStayGood, StopHolds, MajorityDecides];
    crate::in_parallel(rules, |rule| {
        let case = Case { planted: Some(*rule), wins_unseen: *rule == OneChain, ..cases()[0] };
        assert!(broken_rules(case).contains(rule), "{rule:?}");
    });
}
