//! The plots in which disks or operators differ much in size, or full disks fail and recover.

use std::time::Duration;

use futures::future::{join, join_all};
use rand::Rng;
use shelf_client::PublishError;
use shelf_format::STRIPE_DATA_BYTES;
use shelf_net::{lane::Lane, roster::House};
use shelf_server::Server;
use tokio::time::{Instant, sleep};

use super::{
    Story,
    faults::{Fault, lose_for_good},
    one_of,
    stage::{Must, Stage},
    stories::read_all,
};
use crate::{
    ClusterSpec,
    check::Promise,
    cluster::{SimClient, SimServer},
};

pub fn adapt(plan: &mut ClusterSpec, story: Story, rng: &mut impl Rng) {
    plan.servers = if story == Story::Duopoly { 48 } else { one_of(rng, &[30, 30, 45, 60]) };
    plan.slots = story.slots(plan.servers);
    plan.grace = plan.grace.min(Duration::from_secs(20));
    if story == Story::Lopsided {
        plan.large = Some((plan.servers / one_of(rng, &[10, 10, 5]), one_of(rng, &[16, 32, 64])));
    } else if story == Story::Duopoly {
        plan.large_operators = 12;
        plan.large = Some((24, one_of(rng, &[3, 4])));
    }
}

pub async fn tell(story: Story, stage: &Stage, desk: SimClient) {
    let is_holder = |it: &&SimServer| it.member.house != House::Guard;
    // The largest come first.
    let holders = Vec::from_iter(stage.cluster.servers.iter().filter(is_holder));
    let (tenth, rest) = holders.split_at(stage.cluster.plan.servers / 10);
    if story == Story::Duopoly {
        retire(stage, &desk, rest[rest.len() - 1]).await;
    } else {
        fill(stage, &desk).await;
    }
    if story == Story::LooseCables {
        for victims in rest.chunks(tenth.len()) {
            let lasting = Duration::from_secs(stage.cluster.world.rng().random_range(60..100));
            let spells = victims.iter().map(|it| Fault::FailedReads.strike(stage, it, lasting));
            join(join_all(spells), read_all(stage, &desk)).await;
            sleep(Duration::from_secs(20)).await;
        }
    }
    desk.machine.kill();
    let lost_at = Instant::now();
    tenth.iter().for_each(|it| lose_for_good(stage, it));
    let reader = stage.client(Lane::Desk).await;
    read_all(stage, &reader).await;
    reader.machine.kill();
    stage.repaired(lost_at).await;
}

async fn fill(stage: &Stage, desk: &SimClient) {
    loop {
        match stage.publish(desk, 2 * STRIPE_DATA_BYTES, Must::Try).await {
            None => {}
            Some(PublishError::NetworkFull) => return,
            Some(error) => {
                return stage.judge(Promise::P7, Err(format!("a full network said {error:?}")));
            }
        }
    }
}

async fn retire(stage: &Stage, desk: &SimClient, leaver: &SimServer) {
    stage.say(format!("server {} retires", leaver.machine.id().0));
    leaver.with(Server::retire);
    let began = Instant::now();
    for _ in 0..3 {
        stage.publish(desk, 2 * STRIPE_DATA_BYTES, Must::Succeed).await;
    }
    desk.machine.kill();
    stage.repaired_on(began, |it| it.id() != leaver.id()).await;
}
