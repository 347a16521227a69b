//! The plot in which a publisher's courier leads a gang that has a tenth of the servers.

use std::time::Duration;

use rand::Rng;
use shelf_format::STRIPE_DATA_BYTES;
use shelf_net::roster::House;
use tokio::time::{Instant, sleep};

use super::{
    CourierLie, Gang, HolderLie, Story, Trick,
    faults::Fault,
    one_of,
    stage::{HANG, Must, Stage},
    stories::read_all,
};
use crate::{
    ClusterSpec,
    cluster::{SimClient, lasting_courier},
};

/// They take more randomizers than the client has stocked before the gang starts.
const FILES: usize = 3;
const SEED_STRIPES: usize = 16;

pub fn adapt(plan: &mut ClusterSpec, story: Story, rng: &mut impl Rng) {
    plan.servers = one_of(rng, &[30, 30, 45, 60]);
    plan.slots = story.slots(plan.servers);
    plan.seed_stripes = SEED_STRIPES;
}

pub async fn tell(stage: &Stage, desk: &SimClient) {
    let cluster = &stage.cluster;
    let rng = &mut cluster.world.rng();
    let courier = cluster.server(&lasting_courier(desk).await);
    let mut others = cluster.pick(usize::MAX);
    others.retain(|it| !desk.carrier().paths().as_flattened().contains(&it.id()));
    let house = |house| others.iter().copied().filter(move |it| it.member.house == house);
    // A block's copies must span both houses.
    let in_turn = house(House::Middle).zip(house(House::Courier)).flat_map(<[_; 2]>::from);
    let friends = Vec::from_iter(in_turn.take(cluster.plan.servers / 10 - 1));

    stage.note_fault(courier, Fault::Courier(CourierLie::CheatsPublishers), HANG);
    stage.note_harm(courier, HANG);
    for friend in &friends {
        stage.note_fault(friend, Fault::Holder(HolderLie::SignsAndDrops), HANG);
        stage.note_harm(friend, HANG);
    }
    let trick = one_of(rng, &Trick::ALL);
    stage.say(format!("they are a gang: {trick:?}"));
    let gang = Gang::start(cluster, trick, courier, &friends);
    for _ in 0..FILES {
        let len = rng.random_range(STRIPE_DATA_BYTES..2 * STRIPE_DATA_BYTES);
        stage.publish(desk, len, Must::Succeed).await;
    }

    stage.say(format!("the gang has parked {} stripes, and drops them", gang.parked().len()));
    gang.destroy_loot();
    friends.iter().chain([&courier]).for_each(|it| stage.note_recovery(it));
    let dropped_at = Instant::now();
    // Until then, couriers may have the dropped blocks in their caches.
    sleep(Duration::from_secs(70)).await;
    read_all(stage, desk).await;
    desk.machine.kill();
    stage.repaired(dropped_at).await;
}
