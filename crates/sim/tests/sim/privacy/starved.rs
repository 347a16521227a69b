//! Busy and idle links, where each job keeps a processor for a while (R7).
//!
//! The random holds of a real connection cover a few milliseconds, so the jobs here are longer.

use std::{collections::BTreeMap, future::Future};

use shelf_net::{host::Purpose, roster::House};
use shelf_sim::{ClusterSpec, Packet, World};
use tokio::time::{sleep, timeout};

use super::*;

const SPAN: Duration = Duration::from_secs(6);

/// What a watcher sees of some links.
#[derive(Debug, PartialEq, Eq)]
struct Sight {
    batches: usize,
    /// Those that followed the last by more than is usual on their link.
    late: usize,
}

/// The `links` while their client idles, and then while it repeats `work`.
async fn idle_and_busy<F: Future>(
    world: &World,
    links: impl Fn(&Packet) -> bool + Clone + Send + 'static,
    work: impl Fn() -> F,
) -> [Sight; 2] {
    let watch = async || {
        let (recording, mut times) = (world.record(links.clone()), BTreeMap::<_, Vec<_>>::new());
        // A batch of this very instant may have left already, so the span begins just after it.
        let began = world.elapsed();
        sleep(SPAN + MS).await;
        let mut packets = recording.take();
        packets.retain(|it| began < it.at && it.at <= began + SPAN);
        packets.iter().for_each(|it| times.entry(it.connection).or_default().push(it.at));
        let late = times.values().map(|times| {
            let mut gaps = Vec::from_iter(times.windows(2).map(|it| it[1] - it[0]));
            gaps.sort();
            gaps.iter().filter(|it| **it > gaps[gaps.len() / 2] + 5 * MS).count()
        });
        Sight { batches: packets.len(), late: late.sum() }
    };
    sleep(SPAN).await;
    let idle = watch().await;
    let busy = timeout(SPAN, async {
        loop {
            work().await;
        }
    });
    [idle, tokio::join!(watch(), busy).0]
}

/// The active link of a client on `lane` whose jobs each `hold` its processor.
fn starved_client(lane: Lane, hold: Duration) -> [Sight; 2] {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let key = cluster.publish(&world.random_bytes(1 << 20)).await.unwrap();
        let machine = world.machine(None);
        machine.set_job_hold(hold);
        let settings = Settings::new(lane, cluster.network.directory(), [1; 32]);
        let client = Client::start(machine.host(), settings, None);
        client.carrier().ready().await;
        let link = (machine.id(), cluster.server(&client.carrier().paths()[0][0]).machine.id());
        let fetch = || {
            let (client, key) = (client.clone(), key.clone());
            machine.spawn(async move { client.fetch_bytes(&key).await.unwrap() })
        };
        idle_and_busy(&world, move |it| (it.from, it.to) == link, fetch).await
    })
}

#[test]
fn with_time_to_spare_a_busy_client_sends_as_an_idle_one_does() {
    for lane in [Lane::Reader, Lane::Desk] {
        let [idle, busy] = starved_client(lane, Duration::ZERO);
        assert_eq!(idle, busy);
    }
}

#[test]
#[should_panic(expected = "B1750:")]
fn known_bug_b1750_a_starved_client_sends_as_much_when_it_is_busy() {
    let [idle, busy] = starved_client(Lane::Desk, 120 * MS);
    assert!(busy.batches * 100 >= idle.batches * 99, "B1750: {busy:?} against {idle:?}");
}

/// A tab's worker has one thread, and runs its links between two steps of work.
#[test]
#[should_panic(expected = "B1752:")]
fn known_bug_b1752_a_starved_tabs_batches_are_no_later_when_it_is_busy() {
    let [idle, busy] = starved_client(Lane::Reader, 60 * MS);
    assert!(busy.late <= idle.late, "B1752: {busy:?} against {idle:?}");
}

/// The links that `house` sends down, if its jobs each `hold` its processor, while a `desk` client publishes.
fn starved_house(house: House, hold: Duration) -> [Sight; 2] {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        for server in cluster.house(house) {
            server.machine.set_job_hold(hold);
            server.restart();
        }
        sleep(SPAN).await;
        let client = cluster.client(Lane::Desk).await;
        let servers = Vec::from_iter(cluster.house(house).map(|it| it.machine.id()));
        let bytes = Lane::Desk.cell_bytes(shelf_net::lane::Direction::Down, 1);
        let links = move |it: &Packet| {
            let is_link = it.purpose != Some(Purpose::Calls) && it.bytes.len() > bytes / 4;
            is_link && !it.from_dialler && servers.contains(&it.from)
        };
        let publish = || client.publish_bytes("file", world.random_bytes(1 << 20));
        idle_and_busy(&world, links, publish).await
    })
}

#[test]
fn b860_a_starved_guard_does_no_work_for_a_busy_client() {
    let [idle, busy] = starved_house(House::Guard, 120 * MS);
    assert_eq!(idle, busy);
}

#[test]
#[should_panic(expected = "K21:")]
fn known_bug_k21_a_couriers_batches_are_no_later_while_a_desk_client_publishes() {
    let [idle, busy] = starved_house(House::Courier, 15 * MS);
    assert!(busy.late <= idle.late, "K21: {busy:?} against {idle:?}");
}
