//! What callers outside the roster can make a server or a steward hold, and the fleet send.

use std::time::Duration;

use shelf_format::StripeName;
use shelf_net::{
    errand::Errand,
    host::{Purpose, Stream},
    identity::{Contact, Identity, ServerId},
    wire,
};
use shelf_sim::{Cluster, ClusterSpec, World};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

const PING: [u8; 9] = [0; 9];

async fn stranger(world: &World, to: &Contact) -> Box<dyn Stream> {
    let seed = world.random_bytes(32)[..].try_into().unwrap();
    let machine = world.machine(Some(ServerId::of(&Identity::from_seed(seed))));
    machine.host().dial(to, Purpose::Calls).await.unwrap()
}

fn server_and_steward(cluster: &Cluster) -> [Contact; 2] {
    [cluster.servers[1].machine.contact(), cluster.stewards[0].machine.contact()]
}

#[test]
fn a_stranger_that_reads_no_replies_is_no_longer_read() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pings = PING.repeat(10_000);
        for node in server_and_steward(&cluster) {
            let (mut stream, mut taken) = (stranger(&world, &node).await, 0);
            let flood = async {
                while stream.write_all(&pings).await.is_ok() {
                    taken += pings.len();
                }
            };
            let _ = timeout(Duration::from_secs(10), flood).await;
            // The connection's own buffers take 1 MiB each way.
            assert!(taken < 3 << 20, "{taken} bytes were taken");
        }
    });
}

#[test]
fn a_strangers_large_call_is_declined_and_its_next_is_answered() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let tell = [&[0, 0, 48, 0, 7, 0, 0, 0, 31][..], &vec![0; 3 << 20], &PING].concat();
        for node in server_and_steward(&cluster) {
            let (mut stream, mut replies) = (stranger(&world, &node).await, [1; 18]);
            stream.write_all(&tell).await.unwrap();
            stream.read_exact(&mut replies).await.unwrap();
            assert_eq!(replies, [[0, 0, 0, 0, 7, 0, 0, 0, 2], PING].concat()[..]);
        }
    });
}

#[test]
fn only_so_many_silent_callers_are_kept() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let machine = world.machine(Some(ServerId::of(&Identity::from_seed([9; 32]))));
        for node in server_and_steward(&cluster) {
            let host = machine.host();
            let dials = (0..1500).map(|_| host.platform().dial(&node));
            let streams = futures::future::try_join_all(dials).await.unwrap();
            let is_open = async |mut stream: Box<dyn Stream>| {
                timeout(Duration::from_secs(2), stream.read_u8()).await.is_err()
            };
            let open = futures::future::join_all(streams.into_iter().map(is_open)).await;
            let open = open.into_iter().filter(|it| *it).count();
            assert!((1000..=1024).contains(&open), "{open} are open");
        }
    });
}

/// The threat model gives these ratios.
#[test]
fn no_errand_that_needs_no_pass_makes_holders_send_over_1500_times_its_bytes() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 90, ..ClusterSpec::default() });
        let stored = || cluster.plant_random();
        let made_up = || StripeName(world.random_bytes(32)[..].try_into().unwrap());
        let read = |name: &dyn Fn() -> StripeName| Errand::Read {
            stripes: vec![name(), name(), name()],
            column: 0,
            offset: 0,
            len: 1,
        };
        sleep(Duration::from_secs(20)).await;
        let server = &cluster.servers[2];
        let (courier, machine) =
            (server.with(|it| it.courier().clone()).unwrap(), server.machine.id());
        let calls = world.record(move |it| {
            it.purpose == Some(Purpose::Calls) && [it.from, it.to].contains(&machine)
        });
        let check = |name| Errand::Check { name };
        for errand in [read(&stored), read(&made_up), check(stored()), check(made_up())] {
            let (kind, asked) = (errand.kind(), wire::encode(&errand).len());
            calls.take();
            let _ = courier.answer(errand).await;
            let sent: usize = calls.take().iter().map(|it| it.bytes.len()).sum();
            println!("{kind}: {sent} bytes for {asked}");
            assert!((asked..1500 * asked).contains(&sent), "{kind}: {sent} bytes for {asked}");
        }
    });
}
