//! The plots in which the servers that first stored the files are gone in the end.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use shelf_format::{BlockAddress, DATA_COLUMNS};
use shelf_net::{lane::Lane, roster::House};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Story,
    faults::lose_for_good,
    one_of,
    stage::{Must, Stage},
    stories::{admit, any_size, read_all},
};
use crate::{
    ClusterSpec,
    check::{Promise, repaired},
    cluster::{SimClient, SimServer, addresses},
};

/// One server of each house.
const TRIO: usize = House::ALL.len();
/// The time that servers get to hear of a change of the roster.
const NEWS_TIME: Duration = Duration::from_secs(5);

pub fn adapt(plan: &mut ClusterSpec, story: Story, rng: &mut impl Rng) {
    plan.limits.repair_rate = None;
    if story == Story::LostFounders {
        plan.servers = 12;
        // The eight holders among the founders end up as under a tenth of the fleet.
        plan.newcomers = one_of(rng, &[69, 75, 90]);
        plan.grace = plan.grace.min(Duration::from_secs(20));
    } else {
        plan.servers = 30;
        plan.newcomers = one_of(rng, &[66, 72]);
        plan.grace = Duration::from_secs(5);
    }
    plan.slots = story.slots(plan.servers);
}

pub async fn tell(story: Story, stage: &Stage, desk: SimClient) {
    stage.publish(&desk, any_size(stage), Must::Succeed).await;
    desk.machine.kill();
    if story == Story::LostFounders {
        lose_the_founders(stage).await;
    } else {
        replace_everyone(stage).await;
    }
    let late = stage.client(Lane::Desk).await;
    read_all(stage, &late).await;
    stage.publish(&late, any_size(stage), Must::Succeed).await;
}

async fn lose_the_founders(stage: &Stage) {
    let cluster = &stage.cluster;
    let rng = &mut cluster.world.rng();
    let (founders, newcomers) = cluster.servers.split_at(cluster.plan.servers);
    let founders = Vec::from_iter(founders.iter().filter(|it| it.member.house != House::Guard));
    // From hardly a block moved to about a third of them, by the time of the loss.
    let repair_rate = one_of(rng, &[64, 512, 2048]);
    for founder in &founders {
        founder.limits.lock().repair_rate = Some(repair_rate);
        founder.restart();
    }
    let admissions = rng.random_range(1..=3);
    for batch in newcomers.chunks(newcomers.len().div_ceil(admissions)) {
        join_all(batch.iter().map(|it| admit(stage, it))).await;
        sleep(NEWS_TIME * rng.random_range(1..6)).await;
    }
    if timeout(repaired::DEADLINE, until_they_have_enough(stage, newcomers)).await.is_err() {
        return stage.judge(Promise::P3, Err("files still depend on the founders".to_owned()));
    }
    let lost_at = Instant::now();
    founders.iter().for_each(|it| lose_for_good(stage, it));
    if rng.random() {
        let reader = stage.client(Lane::Desk).await;
        read_all(stage, &reader).await;
        reader.machine.kill();
    }
    stage.repaired(lost_at).await;
}

/// Returns once `servers` have enough of each saved stripe to decode it, in copies of any kind.
async fn until_they_have_enough(stage: &Stage, servers: &[SimServer]) {
    let stores = Vec::from_iter(servers.iter().map(SimServer::store));
    let is_kept = |block: &BlockAddress| {
        stores.iter().any(|it| it.contains(block) || it.has_spare(block.position()))
    };
    let stripes = stage.saved_stripes();
    while stripes.iter().any(|it| addresses(*it).filter(is_kept).count() < DATA_COLUMNS) {
        sleep(Duration::from_secs(1)).await;
    }
}

/// A tenth at a time leaves unannounced, just after as many have joined. Nobody is revoked.
async fn replace_everyone(stage: &Stage) {
    let cluster = &stage.cluster;
    let (founders, newcomers) = cluster.servers.split_at(cluster.plan.servers);
    // The first guards stay, since the clients' network file names no others (K38).
    let is_free = |it: &&SimServer| it.member.house != House::Guard;
    let mut may_leave = Vec::from_iter(founders.iter().filter(is_free));
    for trio in newcomers.chunks(TRIO) {
        join_all(trio.iter().map(|it| admit(stage, it))).await;
        may_leave.extend(trio);
        sleep(NEWS_TIME).await;
        let lost_at = Instant::now();
        for house in House::ALL {
            let oldest = may_leave.iter().position(|it| it.member.house == house);
            lose_for_good(stage, may_leave.remove(oldest.expect("one has just joined")));
        }
        sleep(cluster.plan.grace + NEWS_TIME).await;
        stage.repaired(lost_at).await;
    }
}
