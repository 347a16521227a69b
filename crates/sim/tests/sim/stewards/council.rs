//! What the people who run stewards do.

use std::sync::Arc;

use rand::Rng;
use shelf_net::{
    identity::{Identity, ServerId},
    roster::{Ballots, Decision, NetworkFile},
};
use shelf_sim::cluster::SimSteward;

use super::*;

pub const YEAR_SECONDS: i64 = 365 * 24 * 3600;
/// Enough for an order to reach every node, and for the other stewards to follow a majority.
pub const SPREAD: Duration = Duration::from_secs(4);

/// Nine servers, and four more that wait to be admitted.
pub async fn founded(world: &World, stewards: usize) -> Cluster {
    let plan = ClusterSpec {
        servers: 9,
        newcomers: 4,
        stewards,
        grace: GRACE,
        slots: 32,
        seed_stripes: 0,
        ..ClusterSpec::default()
    };
    let cluster = Cluster::start(world, plan);
    sleep(2 * SECOND).await;
    cluster
}

pub fn id(steward: &SimSteward) -> ServerId {
    steward.machine.contact().id
}

/// The network file as `steward found` writes it.
pub fn first_backup(cluster: &Cluster) -> NetworkFile {
    NetworkFile { lists: Vec::new(), ..cluster.network.clone() }
}

pub async fn try_order(steward: &SimSteward, order: Order) -> Result<(), OrderError> {
    let running = steward.steward();
    steward.machine.spawn(async move { running.order(order).await }).await.unwrap()
}

pub async fn decide(stewards: &[&SimSteward], order: Order) {
    for steward in stewards {
        assert_eq!(try_order(steward, order.clone()).await, Ok(()), "{order:?}");
        sleep(SPREAD).await;
    }
}

/// As `steward second`.
pub async fn second(steward: &SimSteward, other: &SimSteward) -> Vec<Decision> {
    let decisions = Ballots::of(&steward.directory()).to_back(&id(steward), &id(other));
    for decision in &decisions {
        try_order(steward, Order::from(*decision)).await.unwrap();
    }
    sleep(SPREAD).await;
    decisions
}

/// A steward that has started, and waits to be added.
pub async fn candidate(cluster: &Cluster) -> SimSteward {
    let identity = Arc::new(Identity::from_seed(cluster.world.rng().random()));
    let machine = cluster.world.machine(Some(ServerId::of(&identity)));
    let new = SimSteward::new(machine, identity, &cluster.network);
    sleep(GRACE).await;
    new
}

pub async fn change(voters: &[&SimSteward], to: &[&SimSteward]) -> Result<(), OrderError> {
    let mut cards: Vec<_> = to.iter().map(|it| it.machine.contact()).collect();
    cards.sort_by_key(|card| card.id);
    for voter in voters {
        try_order(voter, Order::Stewards(cards.clone())).await?;
    }
    sleep(GRACE).await;
    assert_eq!(voters[0].directory().network().stewards, cards);
    Ok(())
}

/// Has `stewards` approve a move of `server`, which is listed as `member`, and then makes it.
pub async fn move_server(
    cluster: &Cluster,
    stewards: &[&SimSteward],
    server: &SimServer,
    member: Member,
) -> SimServer {
    let moved = cluster.start_elsewhere(server);
    decide(stewards, Order::Approve(Member { contact: moved.member.contact, ..member })).await;
    server.kill();
    sleep(2 * GRACE).await;
    moved
}

/// Has a steward sign a list with a date that is off by this much, and sets its date right again.
pub async fn sign_with_wrong_date(steward: &SimSteward, seconds: i64) {
    steward.machine.jump_clock(seconds);
    let key = Pass::from_seed(steward.machine.host().random()).key();
    decide(&[steward], Order::AcceptPass { key, replace: false }).await;
    steward.machine.jump_clock(-seconds);
}

/// What the first server's roster says of `server`.
pub fn standing(cluster: &Cluster, server: &SimServer) -> Standing {
    cluster.servers[0].directory().current().standing(&server.id())
}
