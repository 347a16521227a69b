//! Random histories of decisions and mishaps, against a plain model of what majorities decided.

use std::collections::{BTreeMap, BTreeSet};

use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use shelf_net::identity::ServerId;
use shelf_sim::cluster::SimSteward;

use super::{council::*, *};

const STEPS: usize = 60;
/// The servers that decisions are about: two founders, and three that are new.
const SUBJECTS: std::ops::Range<usize> = 7..12;

/// How a server is admitted, if it is. The salt is left out.
type Listing = Option<Member>;

#[derive(Default)]
struct Model {
    in_force: BTreeMap<usize, Listing>,
    /// What too few stewards want so far, and who they are.
    proposed: BTreeMap<usize, (Listing, BTreeSet<ServerId>)>,
    front_page: Option<Vec<u8>>,
}

struct Walk<'a> {
    cluster: &'a Cluster,
    servers: Vec<SimServer>,
    rng: StdRng,
    up: Vec<SimSteward>,
    down: Vec<SimSteward>,
    model: Model,
}

fn unsalted(member: &Member) -> Member {
    Member { salt: [0; 8], ..*member }
}

impl Walk<'_> {
    fn majority(&self) -> usize {
        (self.up.len() + self.down.len()) / 2 + 1
    }

    fn some(&mut self, count: usize) -> Vec<SimSteward> {
        self.up.choose_multiple(&mut self.rng, count).cloned().collect()
    }

    async fn step(&mut self) -> &'static str {
        let (steward, subject) = (self.some(1).remove(0), self.rng.random_range(SUBJECTS));
        let name =
            ["propose", "propose", "propose", "second", "second", "second", "move", "front page"]
                .into_iter()
                .chain(["outage", "outage", "return", "restore", "wrong date", "replace", "resize"])
                .choose(&mut self.rng)
                .unwrap();
        let is_free = !self.model.proposed.contains_key(&subject);
        match name {
            "propose" if is_free => self.propose(&steward, subject).await,
            "second" => {
                let other = self.up.iter().chain(&self.down).choose(&mut self.rng).unwrap().clone();
                self.second(&steward, &other).await;
            }
            "move" if is_free => self.move_server(subject).await,
            "front page" => {
                self.model.front_page =
                    [None, Some(vec![1]), Some(vec![2])].choose(&mut self.rng).unwrap().clone();
                let deciders = self.some(self.majority());
                let order = Order::FrontPage(self.model.front_page.clone());
                decide(&Vec::from_iter(&deciders), order).await;
            }
            "outage" if self.up.len() > self.majority() => {
                steward.machine.power_off();
                self.down.extend(self.up.extract_if(.., |it| id(it) == id(&steward)));
            }
            "return" => {
                self.down.iter().for_each(SimSteward::restart);
                self.up.append(&mut self.down);
                sleep(GRACE).await;
            }
            "restore" => {
                let count = self.rng.random_range(1..=self.up.len());
                self.some(count).iter().for_each(|it| it.restore(&first_backup(self.cluster)));
                sleep(3 * GRACE).await;
                if count == self.up.len() {
                    self.repeat_what_waits().await;
                }
            }
            "wrong date" => {
                sign_with_wrong_date(&steward, [YEAR_SECONDS, -YEAR_SECONDS][subject % 2]).await;
            }
            "replace" => self.replace().await,
            "resize" if self.model.proposed.is_empty() && self.down.is_empty() => {
                self.resize().await
            }
            _ => {}
        }
        name
    }

    /// One steward admits a server that is out, or else revokes or changes it.
    async fn propose(&mut self, steward: &SimSteward, subject: usize) {
        let member = self.servers[subject].member;
        let wanted = match self.model.in_force[&subject] {
            None => Some(unsalted(&member)),
            Some(_) if self.rng.random() => None,
            Some(old) => {
                let others =
                    (1..4).map(|it| it * member.bandwidth).filter(|it| *it != old.bandwidth);
                others.choose(&mut self.rng).map(|bandwidth| Member { bandwidth, ..old })
            }
        };
        let approve = |it| Order::Approve(Member { salt: self.rng.random(), ..it }.into());
        decide(&[steward], wanted.map_or(Order::Revoke(member.id()), approve)).await;
        self.model.proposed.insert(subject, (wanted, [id(steward)].into()));
    }

    /// Only stewards keep the votes that wait, so people repeat them once all have been restored.
    async fn repeat_what_waits(&mut self) {
        if self.model.proposed.is_empty() {
            return;
        }
        self.down.iter().for_each(SimSteward::restart);
        self.up.append(&mut self.down);
        sleep(GRACE).await;
        for (subject, (wanted, backers)) in &self.model.proposed {
            let backers = Vec::from_iter(self.up.iter().filter(|it| backers.contains(&id(it))));
            decide(
                &backers,
                wanted.map_or(Order::Revoke(self.servers[*subject].id()), |it| {
                    Order::Approve(it.into())
                }),
            )
            .await;
        }
    }

    async fn second(&mut self, steward: &SimSteward, other: &SimSteward) {
        if id(steward) == id(other) {
            return;
        }
        second(steward, other).await;
        let (majority, model) = (self.majority(), &mut self.model);
        model.proposed.retain(|subject, (wanted, backers)| {
            if backers.contains(&id(other)) {
                backers.insert(id(steward));
            }
            if backers.len() >= majority {
                model.in_force.insert(*subject, *wanted);
            }
            backers.len() < majority
        });
    }

    async fn move_server(&mut self, subject: usize) {
        let Some(old) = self.model.in_force[&subject] else { return };
        let deciders = self.some(self.majority());
        let (deciders, server) = (Vec::from_iter(&deciders), &self.servers[subject]);
        self.servers[subject] = move_server(self.cluster, &deciders, server, old).await;
        let moved = Member { contact: self.servers[subject].member.contact, ..old };
        self.model.in_force.insert(subject, Some(moved));
    }

    async fn replace(&mut self) {
        let voters = self.some(self.majority());
        let old = self.up.iter().chain(&self.down).choose(&mut self.rng).unwrap().clone();
        self.up.push(candidate(self.cluster).await);
        [&mut self.up, &mut self.down]
            .into_iter()
            .for_each(|it| it.retain(|it| id(it) != id(&old)));
        let next = Vec::from_iter(self.up.iter().chain(&self.down));
        change(&Vec::from_iter(&voters), &next).await.unwrap();
        old.machine.power_off();
        self.model.proposed.retain(|_, (_, backers)| {
            backers.remove(&id(&old));
            !backers.is_empty()
        });
    }

    /// From five stewards to three, or back, one at a time.
    async fn resize(&mut self) {
        let shrinks = self.up.len() == 5;
        for _ in 0..2 {
            let voters = self.some(self.majority());
            let old = if shrinks { self.up.pop() } else { None };
            if !shrinks {
                self.up.push(candidate(self.cluster).await);
            }
            change(&Vec::from_iter(&voters), &Vec::from_iter(&self.up)).await.unwrap();
            old.iter().for_each(|it| it.machine.power_off());
        }
    }

    fn check(&self, steps: &[&str]) {
        let roster = self.cluster.servers[0].directory().current();
        for (subject, listing) in &self.model.in_force {
            let found = roster.admitted(&self.cluster.servers[*subject].id()).map(unsalted);
            assert_eq!(found, *listing, "server {subject} after {steps:?}");
        }
        assert_eq!(roster.front_page(), self.model.front_page.as_deref(), "after {steps:?}");
        assert_eq!(roster.pass(&self.cluster.pass.key()), PassState::Current, "after {steps:?}");
    }
}

async fn run(world: World, stewards: usize) {
    let cluster = &founded(&world, stewards).await;
    let listing =
        |it: usize| (it < cluster.plan.servers).then(|| unsalted(&cluster.servers[it].member));
    let in_force = (0..cluster.servers.len()).map(|it| (it, listing(it))).collect();
    let model = Model { in_force, ..Model::default() };
    let (up, down) = (cluster.stewards.clone(), Vec::new());
    let (mut walk, mut steps) = (
        Walk { cluster, servers: cluster.servers.clone(), rng: world.rng(), up, down, model },
        Vec::new(),
    );
    for _ in 0..STEPS {
        steps.push(walk.step().await);
        walk.check(&steps);
    }
    // Whichever majority is left must be watching every server.
    walk.down.iter().for_each(SimSteward::restart);
    walk.up.append(&mut walk.down);
    walk.some(walk.majority() - 1).iter().for_each(|it| it.machine.power_off());
    let is_admitted = |it: &usize| walk.model.in_force[it].is_some();
    let dead: Vec<_> =
        SUBJECTS.rev().filter(is_admitted).take(3).map(|it| &walk.servers[it]).collect();
    dead.iter().for_each(|it| it.kill());
    sleep(3 * GRACE).await;
    assert!(dead.iter().all(|it| standing(cluster, it) == Standing::Silent), "after {steps:?}");
}

/// Set `SEEDS` for a longer search.
#[test]
fn the_roster_is_what_majorities_decided_through_any_history() {
    let seeds = std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap());
    crate::in_parallel(0..seeds, |&seed| {
        World::run(seed, |world| run(world, 3 + 2 * (seed as usize % 2)));
    });
}
