//! The plots in which servers fail only in part, or the fleet outgrows its repair.

use std::time::Duration;

use futures::future::{join_all, join3};
use rand::Rng;
use shelf_net::{lane::Lane, roster::House};
use shelf_server::Server;
use tokio::time::{Instant, sleep};

use super::{
    Story,
    faults::Fault,
    one_of,
    stage::{Must, Stage},
    stories::{admit, any_size, keep_fetching, read_all, wait_within},
};
use crate::{
    ClusterSpec,
    cluster::{SimClient, SimServer},
};

/// Longer than any story.
const FOR_GOOD: Duration = Duration::from_secs(24 * 3600);
/// 40 Mbit/s, which carries a story's clients with little to spare.
const NARROW_PORT: u64 = 5_000_000;

pub fn adapt(plan: &mut ClusterSpec, story: Story, rng: &mut impl Rng) {
    plan.limits.bandwidth = one_of(rng, &[None, None, Some(NARROW_PORT)]);
    if story == Story::Growth {
        plan.servers = plan.servers.min(21);
        plan.slots = story.slots(plan.servers);
        plan.newcomers = plan.servers * rng.random_range(1..=3);
        plan.limits.repair_rate = one_of(rng, &[None, Some(20_000), Some(50_000)]);
    }
}

pub async fn decay(stage: &Stage, desk: SimClient) {
    let (cluster, reader) = (&stage.cluster, stage.client(Lane::Reader).await);
    let rng = &mut cluster.world.rng();
    let mut victims = cluster.pick(usize::MAX);
    if rng.random() {
        let used = [desk.carrier().couriers(), reader.carrier().couriers()].concat();
        victims.sort_by_key(|it| (it.member.house != House::Courier, !used.contains(&it.id())));
    }
    let kinds = [(); 2].map(|()| one_of(rng, &Fault::PARTIAL));
    let victims = victims.into_iter().take(cluster.plan.servers / 10);
    let strikes = join_all(victims.map(|it| one_of(rng, &kinds).strike(stage, it, FOR_GOOD)));
    let plot = async {
        let began = Instant::now();
        let end = began + Duration::from_secs(60);
        let publishing = async {
            while wait_within(stage, 40, end).await {
                stage.publish(&desk, any_size(stage), Must::Succeed).await;
            }
        };
        join3(keep_fetching(stage, &reader, end), keep_fetching(stage, &desk, end), publishing)
            .await;
        [&desk, &reader].iter().for_each(|it| it.machine.kill());
        stage.repaired(began).await;
        let late = stage.client(Lane::Desk).await;
        read_all(stage, &late).await;
        stage.publish(&late, any_size(stage), Must::Succeed).await;
    };
    tokio::select! {
        biased;
        _ = strikes => unreachable!("the plot has deadlines"),
        () = plot => {}
    }
}

pub async fn growth(stage: &Stage) {
    let cluster = &stage.cluster;
    let (founders, newcomers) = cluster.servers.split_at(cluster.plan.servers);
    let end = Instant::now() + Duration::from_secs(60);
    wait_within(stage, 10, end).await;
    join_all(newcomers.iter().map(|it| admit(stage, it))).await;
    // Until a majority of the stewards has signed for them, the founders are all the room there is.
    let knows_all = |founder: &&SimServer| {
        let roster = founder.directory().current();
        newcomers.iter().all(|it| roster.admitted(&it.id()).is_some())
    };
    while 2 * founders.iter().filter(knows_all).count() <= founders.len() {
        sleep(Duration::from_secs(1)).await;
    }
    stage.say("most founders know the newcomers".to_owned());
    wait_within(stage, 20, end).await;
    let count = cluster.world.rng().random_range(0..=founders.len());
    stage.say(format!("the first {count} servers retire"));
    founders[..count].iter().for_each(|it| _ = it.with(Server::retire));
}
