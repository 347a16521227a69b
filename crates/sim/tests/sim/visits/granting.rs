//! Visits use only room that nobody else wants (R23).

use std::sync::{Arc, Mutex};

use futures::future::join_all;
use shelf_client::{
    Client,
    carrier::{FastRecord, Settings, paths},
};
use shelf_net::{
    roster::House,
    visit::{MARK, since_mark},
};
use shelf_server::Limits;
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

/// One server in each house, whose middle has room for three visits and a little more.
fn narrow(world: &World) -> Cluster {
    let limits = Limits { bandwidth: Some(4_000_000), ..Limits::default() };
    let plan = ClusterSpec { servers: 3, seed_stripes: 0, limits, ..ClusterSpec::default() };
    Cluster::start_uneven(world, plan, |_| limits.bandwidth)
}

fn until_mark(cluster: &Cluster) -> Duration {
    MARK - since_mark(cluster.servers[0].machine.host().unix_time())
}

#[test]
fn a_rush_shortens_the_oldest_and_steady_newcomers_take_the_room_back() {
    World::run(1, async |world| {
        let cluster = narrow(&world);
        let mut visitors = Vec::new();
        let mut grants = Vec::new();
        // More than fit on `jog`.
        for _ in 0..8 {
            sleep(until_mark(&cluster) + seconds(6.5)).await;
            let before = Vec::from_iter(visitors.iter().map(step));
            visitors.push(visit(&cluster, Lane::Reader).await);
            let granted = step(visitors.last().unwrap());
            grants.push(granted.unwrap().name());
            sleep(until_mark(&cluster) - seconds(0.1)).await;
            let expected = before.into_iter().chain([granted]);
            assert!(visitors.iter().map(step).eq(expected), "one stepped down off the marks");
        }
        let steps = || Vec::from_iter(visitors.iter().map(step));
        assert_eq!(grants, ["sprint", "sprint", "sprint", "sprint", "sprint", "jog", "jog", "jog"]);
        assert_eq!(steps(), [&[Some(Lane::Trot); 2][..], &[Some(Lane::Jog); 6]].concat());
        assert!(visitors.iter().all(|it| it.carrier().status().ready));

        let crowd: Vec<_> = (0..48).map(|_| cluster.reader()).collect();
        join_all(crowd.iter().map(|it| it.ready())).await;
        assert!(crowd.iter().all(|it| it.carrier().status().ready));
        sleep(until_mark(&cluster) + seconds(1.0)).await;
        assert!(steps().iter().flatten().all(|it| it.down_rate() < Lane::Jog.down_rate()));
        // What is still lent is room that the middle has left over.
        let guard = cluster.house(House::Guard).next().unwrap();
        let taken = guard.metric("lane_rate_bytes") + guard.metric("fast_start_rate_bytes");
        assert!(taken <= guard.limits.lock().lane_budget(House::Middle).unwrap() as f64);
    });
}

#[test]
fn visits_cost_a_full_network_not_one_steady_reader() {
    let admitted = |are_fast: bool| {
        World::run(7, async |world| {
            let (cluster, mut clients) = (narrow(&world), Vec::new());
            for index in 0..70 {
                let is_visitor = are_fast && index < 3;
                clients.push(match is_visitor {
                    true => visit(&cluster, Lane::Reader).await,
                    false => cluster.reader(),
                });
                sleep(seconds(0.1)).await;
            }
            sleep(seconds(10.0)).await;
            assert_eq!(cluster.metric("fast_starts_shortened") > 0.0, are_fast);
            clients.iter().filter(|it| it.carrier().status().outage.is_none()).count()
        })
    };
    let [steady, with_fast] = [false, true].map(admitted);
    assert!(steady < 70 && with_fast >= steady, "{steady}, {with_fast}");
}

/// Fifteen visitors at one guard, on servers of this `bandwidth`.
async fn crowd(
    world: &World,
    bandwidth: u64,
) -> (Cluster, Document, Vec<shelf_sim::cluster::SimClient>) {
    let limits = Limits { bandwidth: Some(bandwidth), ..Limits::default() };
    let plan = ClusterSpec { limits, ..ClusterSpec::default() };
    let port = |index| (index % 3 == 0).then_some(bandwidth);
    let cluster = Cluster::start_uneven(world, plan, port);
    let (document, mut visitors) = (Document::publish(&cluster, 600_000).await, Vec::new());
    for _ in 0..15 {
        // With one secret, they all have one guard.
        visitors.push(cluster.visitor(world.machine(None), Lane::Reader, None, [4; 32]));
        sleep(seconds(0.2)).await;
    }
    sleep(until_mark(&cluster) + seconds(8.0)).await;
    (cluster, document, visitors)
}

#[test]
fn a_crowd_of_visitors_is_served_where_the_room_is_short() {
    World::run(4, async |world| {
        let (_cluster, document, visitors) = crowd(&world, 1_500_000).await;
        let waits = join_all(visitors.iter().map(|it| document.wait(it))).await;
        assert!(waits.iter().all(|it| *it < seconds(60.0)), "{waits:?}");
    });
}

#[test]
fn a_crowd_of_visitors_shares_the_room_and_all_of_their_links_carry_the_fetch() {
    World::run(4, async |world| {
        let (_cluster, document, visitors) = crowd(&world, 2_600_000).await;
        assert!(visitors.iter().all(|it| step(it).is_some_and(|it| it != Lane::Sprint)));
        let slowest = visitors.iter().find(|it| step(it) == Some(Lane::Walk)).unwrap();
        let wait = document.wait(slowest).await;
        assert!(wait < seconds(600_000.0 / 81_920.0 + 1.5), "{wait:?}");
    });
}

#[test]
fn a_visit_that_found_room_for_one_leg_gets_its_second_once_there_is_more() {
    World::run(6, async |world| {
        // Each middle has room for three legs, and the first guard lends to both visitors.
        let port = |index| {
            Some(match index {
                0 => 20_000_000,
                _ if index % 3 == 1 => 1_667_000,
                _ => 5_000_000,
            })
        };
        let cluster = Cluster::start_uneven(
            &world,
            ClusterSpec { servers: 9, ..ClusterSpec::default() },
            port,
        );
        let (roster, widest) =
            (cluster.servers[0].directory().current(), cluster.servers[0].member.id());
        let is_wide = |it: &_| paths::guards(it, &roster, Lane::Reader)[0].contact.id == widest;
        let secret = (0..).map(|it| [it; 32]).find(is_wide).unwrap();
        sleep(until_mark(&cluster)).await;
        let first = cluster.visitor(world.machine(None), Lane::Reader, None, secret);
        sleep(seconds(5.0)).await;
        let second = cluster.visitor(world.machine(None), Lane::Reader, None, secret);
        sleep(seconds(12.0)).await;
        assert_eq!([&first, &second].map(|it| it.carrier().visit_circuits().len()), [2, 1]);
        assert_eq!(step(&second), Some(Lane::Sprint));
        first.machine.kill();
        sleep(seconds(20.0)).await;
        assert_eq!(
            (step(&second), second.carrier().visit_circuits().len()),
            (Some(due_step(&second)), 2)
        );
    });
}

#[test]
fn a_guard_that_hangs_up_is_asked_once_and_the_steady_lane_is_as_without_a_visit() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let document = Document::publish(&cluster, 100_000).await;
        let asked = Arc::new(Mutex::new(0));
        let count = asked.clone();
        let _hanging_up = world.tap(move |packet| {
            if packet.visit_asked() == Some(Lane::Sprint) && packet.bytes[1] == 0 {
                packet.reset = true;
                *count.lock().unwrap() += 1;
            }
        });
        let client = visit(&cluster, Lane::Reader).await;
        let guard = client.carrier().guards()[0];
        sleep(seconds(8.0)).await;
        assert!(document.wait(&client).await < seconds(100_000.0 / 32_768.0 + 0.7));
        assert_eq!((step(&client), *asked.lock().unwrap()), (None, 1));
        assert!(client.carrier().paths().iter().all(|path| path[0] == guard));
    });
}

#[test]
fn an_address_that_holds_every_fast_link_gives_one_up_to_a_visitor() {
    World::run(5, async |world| {
        // Places for four fast links, and no limit on bandwidth.
        let limits = Limits { clients_max: 32, ..Limits::default() };
        let plan = ClusterSpec { servers: 3, seed_stripes: 0, limits, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        let stranger = world.machine(None).host();
        let flood = [(); 6].map(|()| {
            let steady =
                Settings::new(Lane::Pocket, cluster.network.directory(), stranger.random());
            let settings = Settings { fast_record: Some(FastRecord::default()), ..steady };
            Client::start(stranger.clone(), settings, None)
        });
        sleep(seconds(2.0)).await;
        assert_eq!(flood.iter().filter(|it| it.carrier().visit().is_some()).count(), 4);
        let visitor = visit(&cluster, Lane::Reader).await;
        assert_eq!(step(&visitor), Some(Lane::Sprint));
        sleep(seconds(1.0)).await;
        assert_eq!(cluster.metric("fast_links"), 4.0);
    });
}
