//! What the people who run stewards do.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use rand::Rng;
use shelf_net::{
    identity::{Identity, ServerId},
    roster::{Fact, NetworkFile, Vote},
};
use shelf_server::steward::{Agenda, Decision};
use shelf_sim::cluster::SimSteward;

use super::*;

pub const YEAR_SECONDS: i64 = 365 * 24 * 3600;
/// No machine has this address.
pub const NOWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 9, 9, 9)), 9);
/// Enough for an order to reach every node, and for the stewards to sign what a majority has decided.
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
    NetworkFile::bare(cluster.network.network.clone())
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

/// The table and the votes that wait, as `steward` knows them.
pub async fn agenda(steward: &SimSteward) -> Agenda {
    let running = steward.steward();
    let votes = steward.machine.spawn(async move { running.desk().votes().await }).await.unwrap();
    Agenda { table: steward.directory().table(), votes }
}

/// What `steward second` offers.
pub async fn offered(steward: &SimSteward, other: &SimSteward) -> Vec<(Decision, Vote)> {
    let [me, other] =
        [steward, other].map(|it| steward.directory().network().steward(&id(it)).unwrap());
    agenda(steward).await.to_second(me, other)
}

/// As `steward second`.
pub async fn second(steward: &SimSteward, other: &SimSteward) -> Vec<Decision> {
    let (decisions, votes): (_, Vec<_>) = offered(steward, other).await.into_iter().unzip();
    for vote in votes {
        try_order(steward, Order::Second(vote)).await.unwrap();
    }
    sleep(SPREAD).await;
    decisions
}

/// Which of the first stewards vote to revoke `server`, or have decided to, as `observer` knows.
pub async fn votes_against(cluster: &Cluster, observer: usize, server: &SimServer) -> Vec<bool> {
    let (agenda, revoked) = (agenda(&cluster.stewards[observer]).await, Fact::Revoked(server.id()));
    let has_voted =
        |signer| agenda.votes.iter().any(|it| it.steward == signer && it.row.fact == revoked);
    (0..cluster.stewards.len() as u8)
        .map(|it| has_voted(it) || agenda.backers(&revoked).is_none())
        .collect()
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
    decide(stewards, Order::Approve(Member { contact: moved.member.contact, ..member }.into()))
        .await;
    server.kill();
    sleep(2 * GRACE).await;
    moved
}

/// Has a steward sign a vote and a list with a date that is off by this much, and sets its date
/// right again.
pub async fn sign_with_wrong_date(steward: &SimSteward, seconds: i64) {
    steward.machine.jump_clock(seconds);
    let key = Pass::from_seed(steward.machine.host().random()).key();
    decide(&[steward], Order::AcceptPass { key, replace: false }).await;
    decide(&[steward], Order::Stewards(steward.directory().network().stewards.clone())).await;
    steward.machine.jump_clock(-seconds);
}

/// What the first server's roster says of `server`.
pub fn standing(cluster: &Cluster, server: &SimServer) -> Standing {
    cluster.servers[0].directory().current().standing(&server.id())
}
