//! Publishing on `reader` and `pocket`, where one stripe takes minutes to upload.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, ready},
};
use parking_lot::Mutex;
use shelf_client::{Draft, Kind, Progress, carrier::Route};
use shelf_format::FileKey;
use shelf_net::{
    errand::{Answer, Errand, Refusal},
    lane::Lane,
    parcel::{Assembled, Shipment},
    roster::House,
    wire,
};
use shelf_sim::{Cluster, ClusterSpec, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

use crate::in_parallel;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// What happens while a client that has just started publishes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    ThreeFetches,
    /// Each minute, this hop of the long-lived circuit is killed, and comes back 30 s later.
    Kills(usize),
}

const GUARD: usize = 0;
const MIDDLE: usize = 1;
const COURIER: usize = 2;

/// In seconds.
#[derive(Debug)]
struct Times {
    whole: u64,
    /// The longest time in which the progress did not move.
    standstill: u64,
}

fn start(world: &World, servers: usize) -> Cluster {
    let spec =
        ClusterSpec { servers, seed_stripes: 12, grace: 5 * MINUTE, ..ClusterSpec::default() };
    Cluster::start(world, spec)
}

async fn disturb(cluster: &Cluster, client: &SimClient, meanwhile: Meanwhile, file: &FileKey) {
    match meanwhile {
        Meanwhile::Nothing => std::future::pending().await,
        Meanwhile::ThreeFetches => {
            let fetch = async |_| loop {
                client.fetch_bytes(file).await.unwrap();
            };
            join_all((0..3).map(fetch)).await;
        }
        Meanwhile::Kills(hop) => loop {
            sleep(MINUTE / 2).await;
            let circuit = client.carrier().long_lived().pop();
            let victim = circuit.map(|it| cluster.server(&it.path()[hop]));
            victim.inspect(|it| it.kill());
            sleep(MINUTE / 2).await;
            victim.inspect(|it| it.restart());
        },
    }
}

/// `None` if it takes longer than `limit` seconds.
fn publish(seed: u64, lane: Lane, bytes: usize, meanwhile: Meanwhile, limit: u64) -> Option<Times> {
    // Depots forget when they are killed, so a long run needs more than a few.
    publish_on(if bytes > 100_000 { 60 } else { 18 }, seed, lane, bytes, meanwhile, limit)
}

fn publish_on(
    servers: usize,
    seed: u64,
    lane: Lane,
    bytes: usize,
    meanwhile: Meanwhile,
    limit: u64,
) -> Option<Times> {
    World::run(seed, async |world| {
        let cluster = start(&world, servers);
        let other = cluster.publish(&world.random_bytes(300_000)).await.unwrap();
        let (client, content) = (cluster.client(lane).await, world.random_bytes(bytes));
        let (progress, began, mut standstill) = (Progress::default(), Instant::now(), 0);
        let watch = async {
            let (mut done, mut still) = (0, 0);
            for _ in 0..limit {
                sleep(SECOND).await;
                still = if std::mem::replace(&mut done, progress.done()) == done {
                    still + 1
                } else {
                    0
                };
                standstill = standstill.max(still);
            }
        };
        let key = tokio::select! {
            biased;
            key = client.publish(Draft::new("file", Kind::File), &content[..], &progress) => key.unwrap(),
            () = watch => return None,
            () = disturb(&cluster, &client, meanwhile, &other) => unreachable!(),
        };
        let whole = began.elapsed().as_secs();
        assert_eq!(progress.done(), bytes as u64);
        assert!(cluster.fetch(&key).await.unwrap() == content);
        Some(Times { whole, standstill })
    })
}

/// Publishes 60 KB on `reader` while `lie` may answer in a courier's place. It is told whether that
/// is the long-lived circuit's. Gives the seconds, and how many stripes went up whole.
fn publish_despite(seed: u64, lie: fn(&Errand, bool) -> Option<Answer>) -> (u64, usize) {
    World::run(seed, async |world| {
        let cluster = start(&world, 18);
        let (client, content) = (cluster.client(Lane::Reader).await, world.random_bytes(60_000));
        let (lasting, stores) =
            (client.carrier().long_lived()[0].courier(), Arc::new(Mutex::new(0)));
        for courier in cluster.house(House::Courier) {
            let (is_lasting, stores) = (courier.id() == lasting, stores.clone());
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| {
                *stores.lock() += usize::from(errand.kind() == "store");
                match lie(&errand, is_lasting) {
                    Some(answer) => ready(answer).boxed(),
                    None => async move { honest.answer(errand).await }.boxed(),
                }
            })));
        }
        let began = Instant::now();
        let key = client.publish_bytes("file", content.clone()).await.unwrap();
        let seconds = began.elapsed().as_secs();
        assert!(cluster.fetch(&key).await.unwrap() == content);
        (seconds, *stores.lock())
    })
}

fn lacks(gap: std::ops::Range<u32>) -> Answer {
    Ok(wire::encode(&Assembled::Lacks(vec![gap])).into())
}

#[test]
fn an_upload_fills_the_uplink_and_a_fault_costs_seconds() {
    let cases = [
        Meanwhile::Nothing,
        Meanwhile::Kills(GUARD),
        Meanwhile::Kills(MIDDLE),
        Meanwhile::Kills(COURIER),
    ];
    for meanwhile in cases {
        // The lane alone takes 49 s.
        let times = publish(1, Lane::Reader, 100_000, meanwhile, 75).unwrap();
        assert!(times.standstill < 15, "{meanwhile:?}: {times:?}");
    }
}

#[test]
fn a_publish_beside_three_fetches_takes_as_long_as_its_quarter_of_the_downlink() {
    let times = publish(1, Lane::Reader, 100_000, Meanwhile::ThreeFetches, 150).unwrap();
    assert!(times.standstill < 60, "{times:?}");
}

#[test]
fn pocket_keeps_what_it_has_sent_through_changes_of_guard() {
    // The lane alone takes 312 s.
    let times = publish(1, Lane::Pocket, 100_000, Meanwhile::Kills(GUARD), 450).unwrap();
    assert!(times.standstill < 60, "{times:?}");
}

#[test]
fn parcels_that_all_their_depots_forget_are_sent_again_and_no_others() {
    World::run(3, async |world| {
        let cluster = start(&world, 18);
        let (client, content) = (cluster.client(Lane::Reader).await, world.random_bytes(100_000));
        let forget = async {
            sleep(15 * SECOND).await;
            for middle in cluster.house(House::Middle) {
                middle.kill();
                middle.restart();
            }
        };
        let began = Instant::now();
        let (key, ()) = tokio::join!(client.publish_bytes("file", content.clone()), forget);
        assert!(began.elapsed() < 95 * SECOND, "{:?}", began.elapsed());
        assert!(cluster.metric(r#"courier_errands_total{kind="assemble",outcome="done"}"#) > 1.0);
        assert!(cluster.fetch(&key.unwrap()).await.unwrap() == content);
    });
}

#[test]
fn parcels_outlast_a_restart_of_every_middle_in_turn() {
    World::run(3, async |world| {
        let cluster = start(&world, 18);
        let (client, content) = (cluster.client(Lane::Pocket).await, world.random_bytes(100_000));
        let restart = async {
            sleep(MINUTE).await;
            for middle in cluster.house(House::Middle) {
                middle.kill();
                middle.restart();
                sleep(30 * SECOND).await;
            }
        };
        let (key, ()) = tokio::join!(client.publish_bytes("file", content.clone()), restart);
        assert_eq!(cluster.metric(r#"courier_errands_total{kind="assemble",outcome="done"}"#), 1.0);
        assert!(cluster.fetch(&key.unwrap()).await.unwrap() == content);
    });
}

#[test]
fn a_courier_that_drops_parcels_or_says_that_they_are_lost_costs_only_its_own_circuit() {
    let (dropping, stores) = publish_despite(2, |errand, is_lasting| {
        (is_lasting && errand.kind() == "deposit").then(|| Ok(vec![0].into()))
    });
    assert!(dropping < 90 && stores == 0, "{dropping} s");
    let (denying, stores) = publish_despite(2, |errand, is_lasting| {
        (is_lasting && errand.kind() == "assemble").then(|| lacks(0..u32::MAX))
    });
    assert!(denying < 50 && stores == 0, "{denying} s");
}

#[test]
fn a_courier_that_sits_on_parcels_adds_under_a_minute() {
    World::run(4, async |world| {
        let cluster = start(&world, 18);
        let client = cluster.client(Lane::Reader).await;
        let lasting = cluster.server(&client.carrier().long_lived()[0].courier());
        lasting.set_courier_lie(Some(Arc::new(|honest, errand| match errand {
            Errand::Deposit { .. } => std::future::pending().boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        })));
        let began = Instant::now();
        client.publish_bytes("file", world.random_bytes(100_000)).await.unwrap();
        assert!(began.elapsed() < 110 * SECOND, "{:?}", began.elapsed());
    });
}

#[test]
fn a_fast_lane_cannot_flood_the_depots() {
    World::run(4, async |world| {
        let cluster = start(&world, 18);
        for lane in [Lane::Pocket, Lane::Reader, Lane::Desk, Lane::Newsroom] {
            let client = cluster.client(lane).await;
            let parcel = Shipment::new([lane as u8; 32], 4).pack(0, b"memo").unwrap();
            let (flow, errand) = (client.carrier().flow(), Errand::deposit(parcel, &cluster.pass));
            assert_eq!(flow.call(errand, Route::Any).await.is_err(), lane.is_fast(), "{lane}");
        }
    });
}

#[test]
fn a_load_goes_up_whole_where_parcels_are_refused_or_always_lost() {
    a_load_goes_up_whole_within(2, 200);
}

#[test]
#[should_panic(expected = " s, 1 stores")]
fn known_bug_b1401_it_does_so_within_160_seconds() {
    // The time follows a circuit's life, which is drawn, so one seed may meet the limit by luck.
    (2..10).for_each(|seed| a_load_goes_up_whole_within(seed, 160));
}

fn a_load_goes_up_whole_within(seed: u64, seconds_max: u64) {
    let lies: [fn(&Errand, bool) -> Option<Answer>; 4] = [
        |errand, _| (errand.kind() == "deposit").then_some(Err(Refusal::Malformed)),
        |errand, _| (errand.kind() == "assemble").then_some(Err(Refusal::Malformed)),
        |errand, _| (errand.kind() == "assemble").then(|| lacks(0..60_000)),
        |errand, _| (errand.kind() == "assemble").then(|| lacks(0..1)),
    ];
    for lie in lies {
        let (seconds, stores) = publish_despite(seed, lie);
        assert!(seconds < seconds_max && stores == 1, "seed {seed}: {seconds} s, {stores} stores");
    }
}

#[test]
#[ignore = "takes minutes"]
fn ten_times_the_size_takes_ten_times_as_long_whatever_fails_each_minute() {
    use Meanwhile::*;
    let cases = [Lane::Reader, Lane::Pocket]
        .map(|lane| [Nothing, Kills(GUARD), Kills(MIDDLE), Kills(COURIER)].map(|it| (lane, it)));
    in_parallel(cases.concat(), |&(lane, meanwhile)| {
        let limit = 1_000_000 / lane.up_rate() * 2;
        let Times { whole, standstill } = publish(1, lane, 1_000_000, meanwhile, limit).unwrap();
        println!("{lane}, {meanwhile:?}: {whole} s, at a standstill for {standstill} s at most");
    });
}

#[test]
fn a_pocket_publish_beside_fetches_never_stands_still_for_a_minute() {
    let times = publish(1, Lane::Pocket, 10_000, Meanwhile::ThreeFetches, 1200).unwrap();
    assert!(times.standstill < 60, "{times:?}");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_pocket_megabyte_goes_up_while_a_middle_is_killed_each_minute() {
    let times = publish_on(18, 1, Lane::Pocket, 1_000_000, Meanwhile::Kills(MIDDLE), 8000);
    assert!(times.is_some(), "it had not ended after 8,000 s");
}

#[test]
fn a_small_pocket_fetch_takes_under_a_minute_beside_many_large_ones() {
    World::run(1, async |world| {
        let cluster = start(&world, 18);
        let large = cluster.publish(&world.random_bytes(700_000)).await.unwrap();
        let small = cluster.publish(&world.random_bytes(10_000)).await.unwrap();
        let client = cluster.client(Lane::Pocket).await;
        let fetch_small = async {
            let mut longest = Duration::ZERO;
            // While the large ones have read less than it needs, and later.
            for pause in [10 * SECOND, 2 * MINUTE] {
                sleep(pause).await;
                let began = Instant::now();
                client.fetch_bytes(&small).await.unwrap();
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let took = tokio::select! {
            biased;
            took = fetch_small => took,
            _ = join_all((0..30).map(|_| client.fetch_bytes(&large))) => unreachable!(),
        };
        assert!(took < MINUTE, "{took:?}");
    });
}

#[test]
fn a_stream_of_small_fetches_does_not_starve_a_larger_one() {
    World::run(1, async |world| {
        let cluster = start(&world, 18);
        let large = cluster.publish(&world.random_bytes(150_000)).await.unwrap();
        let small = cluster.publish(&world.random_bytes(10_000)).await.unwrap();
        let client = cluster.client(Lane::Reader).await;
        let keep_fetching = async |shell: u32| {
            sleep(shell * SECOND).await;
            loop {
                client.fetch_bytes(&small).await.unwrap();
            }
        };
        let fetch_large = async {
            sleep(MINUTE).await;
            client.fetch_bytes(&large).await.unwrap()
        };
        tokio::select! {
            biased;
            _ = fetch_large => {}
            () = sleep(11 * MINUTE) => panic!("the larger fetch gets no turns"),
            _ = join_all((0..40).map(keep_fetching)) => unreachable!(),
        }
    });
}
