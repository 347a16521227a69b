//! The servers of the year, and what happens to them.

use std::time::Duration;

use futures::future::join_all;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use shelf_admin::steward::Shortfalls;
use shelf_net::{lane::Lane, roster::House};
use shelf_server::steward::Order;
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimServer, world::Power};
use tokio::time::sleep;

use crate::checker::Checker;

pub const GRACE: Duration = Duration::from_secs(10);
const FOUNDERS: usize = 12;
/// The servers that may ever join. Two in three would be holders.
const NEWCOMERS: usize = 120;
const MOMENT: Duration = Duration::from_secs(3);
const DAY: i64 = 24 * 3600;

/// What happens in one week, beside the restart of every server.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// So many holders are admitted at once, and the stewards let them in by steps.
    Join(usize),
    /// Up to a tenth of the holders go for good.
    Leave {
        is_revoked: bool,
    },
    /// The same, and as many join while repair is under way.
    Replace,
    /// Up to a tenth are cut off, for so many grace periods.
    Outage(u32),
    Wipe,
    Resize,
    /// For the rest of the week, their dates are wrong by so many days.
    WrongDates(i64),
    SlowDisks,
    Publish,
}

/// 52 weeks. The fleet grows past 27 holders, shrinks, and grows again.
pub fn year(rng: &mut StdRng) -> Vec<Event> {
    let mut events = Vec::new();
    for turn in [Event::Join(8), Event::Join(24), Event::Leave { is_revoked: true }, Event::Join(8)]
    {
        let mut quarter = vec![
            Event::Leave { is_revoked: rng.random() },
            Event::Replace,
            Event::Outage(rng.random_range(1..=2)),
            Event::Outage(rng.random_range(3..=6)),
            Event::Wipe,
            Event::Resize,
            Event::WrongDates(rng.random_range(1..=400)),
            Event::WrongDates(-rng.random_range(1..=20_000)),
            Event::SlowDisks,
        ];
        quarter.extend([Event::Publish; 3]);
        quarter.shuffle(rng);
        events.push(turn);
        events.extend(quarter);
    }
    events
}

pub struct Fleet {
    pub cluster: Cluster,
    rng: StdRng,
    /// The holders that have yet to join, the next one last.
    newcomers: Vec<SimServer>,
    wrong_dates: Vec<(SimServer, i64)>,
}

impl Fleet {
    /// The seed decides how many operators run the holders, and how many of those are on plans.
    pub async fn found(world: &World) -> Self {
        let mut rng = world.rng();
        let operators = *[None, Some([2, 1]), Some([2, 2]), Some([5, 5])].choose(&mut rng).unwrap();
        let plan_one_in = rng.random_range(2..=6);
        println!("operators: {operators:?}, and one server in {plan_one_in} is on a plan");
        let spec = ClusterSpec {
            servers: FOUNDERS,
            newcomers: NEWCOMERS,
            operators,
            slots: 300,
            grace: GRACE,
            ..ClusterSpec::default()
        };
        let on_plan =
            |rate| move |server: usize| server.is_multiple_of(plan_one_in).then_some(rate);
        let cluster =
            Cluster::start_with_plans(world, spec, on_plan(4_000_000), on_plan(40_000_000));
        cluster.stewards.iter().for_each(|it| it.grow_in_steps());
        let newcomers = &cluster.servers[FOUNDERS..];
        newcomers.iter().for_each(SimServer::kill);
        let newcomers = newcomers.iter().filter(|it| is_holder(it)).rev().cloned().collect();
        sleep(3 * GRACE).await;
        Self { cluster, rng, newcomers, wrong_dates: Vec::new() }
    }

    /// The middles and couriers that run.
    pub fn holders(&self) -> impl Iterator<Item = &SimServer> {
        let holders = self.cluster.servers.iter().filter(|it| is_holder(it));
        holders.filter(|it| it.machine.power() == Power::Running)
    }

    pub fn date(&self) -> Duration {
        self.cluster.stewards[0].machine.host().unix_time()
    }

    /// What `steward status` says of copies and room.
    pub async fn status(&self) -> Shortfalls {
        let office = &self.cluster.stewards[0];
        let steward = office.steward();
        let holders = office.machine.spawn(async move { steward.survey_holders().await }).await;
        Shortfalls::of(&office.directory().current(), &holders.expect("the steward runs"))
    }

    /// Whether newcomers have yet to join or to settle.
    pub fn is_changing(&self) -> bool {
        let roster = self.cluster.stewards[0].directory().current();
        roster.is_growing() || !roster.waiting().is_empty()
    }

    /// Lets dates and timers move on while nothing runs, since a whole year would take days.
    pub async fn skip(&mut self, time: Duration) {
        for (server, error) in self.wrong_dates.drain(..) {
            server.machine.jump_clock(-error);
        }
        self.holders().for_each(|it| it.machine.set_job_time(Duration::ZERO));
        let servers = self.cluster.running().map(|it| &it.machine);
        let machines =
            Vec::from_iter(servers.chain(self.cluster.stewards.iter().map(|it| &it.machine)));
        machines.iter().for_each(|it| it.pause());
        sleep(time).await;
        machines.iter().for_each(|it| it.resume());
    }

    pub async fn restart_all(&mut self) {
        let mut servers = Vec::from_iter(self.cluster.running());
        servers.shuffle(&mut self.rng);
        for some in servers.chunks(servers.len().div_ceil(8)) {
            some.iter().for_each(|it| it.restart());
            sleep(MOMENT / 3).await;
        }
    }

    pub async fn undergo(&mut self, event: Event, checker: &mut Checker) {
        let few = self.few_holders();
        match event {
            Event::Join(count) => self.admit(count).await,
            Event::Leave { is_revoked } => {
                few.iter().for_each(|it| destroy(it, checker));
                let revoked = few.iter().filter(|_| is_revoked);
                join_all(revoked.map(|it| self.cluster.order(Order::Revoke(it.id())))).await;
            }
            Event::Replace => {
                few.iter().for_each(|it| destroy(it, checker));
                sleep(GRACE * self.rng.random_range(10..30) / 10).await;
                self.admit(few.len()).await;
            }
            Event::Outage(graces) => {
                few.iter().for_each(|it| it.machine.pause());
                sleep(GRACE * graces).await;
                few.iter().for_each(|it| it.machine.resume());
            }
            Event::Wipe => {
                for server in &few {
                    destroy(server, checker);
                    server.wipe();
                    server.restart();
                }
            }
            Event::Resize => {
                for server in &few {
                    // A resize drops the bookmark, and keeps all else.
                    server.store().set_spare_note(&[]).unwrap();
                    server.restart();
                }
            }
            Event::WrongDates(days) => {
                for server in few {
                    server.machine.jump_clock(days * DAY);
                    server.restart();
                    self.wrong_dates.push((server, days * DAY));
                }
            }
            Event::SlowDisks => {
                for server in &few {
                    server.machine.set_job_time(MOMENT / 10);
                    server.restart();
                }
            }
            Event::Publish => {
                sleep(MOMENT).await;
                let content = self.cluster.world.random_bytes(10_000);
                let reporter = self.cluster.client(Lane::Desk).await;
                let key = reporter.publish_bytes("file", content).await.expect("there is room");
                reporter.machine.kill();
                checker.note_stripes(key.root_span().stack.stripes());
            }
        }
    }

    /// From one holder up to a tenth of them.
    fn few_holders(&mut self) -> Vec<SimServer> {
        let holders = Vec::from_iter(self.holders().cloned());
        let count = self.rng.random_range(1..=(holders.len() / 10).max(1));
        holders.choose_multiple(&mut self.rng, count).cloned().collect()
    }

    async fn admit(&mut self, count: usize) {
        let newcomers = self.newcomers.split_off(self.newcomers.len() - count);
        newcomers.iter().for_each(SimServer::restart);
        join_all(newcomers.iter().map(|it| self.cluster.order(Order::Admit(it.member)))).await;
    }
}

fn destroy(server: &SimServer, checker: &mut Checker) {
    checker.note_destroyed(server);
    server.kill();
}

fn is_holder(server: &SimServer) -> bool {
    server.member.house != House::Guard
}
