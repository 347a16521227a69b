//! One volunteer with the file's key reads all that reaches its server, after TLS.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use rand::Rng;
use shelf_format::{BlockAddress, FileKey, StripeName};
use shelf_net::{errand::Errand, host::Purpose, lane::Lane, roster::House, rpc::Peers};
use shelf_server::holder::calls::Has;
use shelf_sim::{
    Cluster, ClusterSpec, Packet, World,
    cluster::{Lie, SimServer, addresses},
    world::MachineId,
};
use tokio::time::{sleep, timeout};

use super::{MS, SECOND, contains, stripes};

/// The servers that met the reader, and those that saw any stripe of the file named.
struct Views {
    reader: BTreeSet<MachineId>,
    file: BTreeSet<MachineId>,
}

impl Views {
    fn both(&self) -> usize {
        self.reader.intersection(&self.file).count()
    }
}

/// Fetches `key` while `spy` holds up all that it sends, for 300 ms in every second.
async fn watch(
    cluster: &Cluster,
    key: &FileKey,
    spy: Option<House>,
    is_fast: bool,
) -> (Views, bool) {
    let world = &cluster.world;
    let recording = world.record(|_| true);
    let reader = match is_fast {
        true => cluster.visitor(world.machine(None), Lane::Reader, None, world.rng().random()),
        false => cluster.reader(),
    };
    let (machine, carrier) = (&reader.machine, reader.carrier());
    carrier.ready().await;
    let path = if is_fast { carrier.visit_circuits()[0].path() } else { carrier.paths()[0] };
    let spy = spy.map(|house| cluster.server(&path[house.index()]));
    let spy = spy.map(|spy| spy.machine.id());
    let _stalls = world.tap(move |packet| {
        if Some(packet.from) == spy {
            packet.delay += MS * 300u32.saturating_sub(packet.at.subsec_millis());
        }
    });
    let fetched = matches!(timeout(90 * SECOND, reader.fetch_bytes(key)).await, Ok(Ok(_)));
    machine.kill();

    // Repair names a block by its place on the ring, which the key gives too.
    let places = stripes(key).into_iter().flat_map(addresses).map(|it| it.position().to_le_bytes());
    let places: BTreeSet<_> = places.collect();
    let names_file = |packet: &Packet| {
        stripes(key).iter().any(|name| contains(&packet.bytes, &name.0))
            || packet.purpose == Some(Purpose::Calls)
                && packet.bytes.array_windows().any(|bytes| places.contains(bytes))
    };
    let packets = recording.take();
    let reader = packets.iter().filter(|it| it.from == machine.id()).map(|it| it.to).collect();
    let file = packets.iter().filter(|it| names_file(it)).flat_map(|it| [it.from, it.to]).collect();
    (Views { reader, file }, fetched)
}

async fn published(world: &World) -> (Cluster, FileKey) {
    let cluster = Cluster::start(world, ClusterSpec::default());
    let key = cluster.publish(&world.random_bytes(200_000)).await.unwrap();
    // The holders first compare notes about what was just written.
    sleep(30 * SECOND).await;
    (cluster, key)
}

/// The control: a courier that also asks the guards' house about each block that it reads.
fn asks_guards(courier: &SimServer) -> Lie {
    let peers = Peers::new(courier.machine.host(), courier.id());
    let roster = courier.directory().current();
    Arc::new(move |honest, errand| {
        let (peers, roster) = (peers.clone(), roster.clone());
        async move {
            if let Errand::Read { stripes, column, .. } = &errand {
                let address = BlockAddress { stripe: stripes[0], column: *column };
                let guard = roster.ring().candidates(address.position(), House::Guard).next();
                let _ = peers.call(&guard.unwrap().contact, &Has { address }, SECOND).await;
            }
            honest.answer(errand).await
        }
        .boxed()
    })
}

#[test]
fn no_server_sees_both_the_reader_and_the_file() {
    World::run(1, async |world| {
        let (cluster, key) = published(&world).await;
        let spies = [None].into_iter().chain(House::ALL.map(Some));
        for (spy, is_fast) in spies.flat_map(|spy| [(spy, false), (spy, true)]) {
            let (views, fetched) = watch(&cluster, &key, spy, is_fast).await;
            println!(
                "{spy:?}, fast {is_fast}: {} see the reader, {} the file",
                views.reader.len(),
                views.file.len()
            );
            assert!(fetched && !views.reader.is_empty() && !views.file.is_empty());
            assert_eq!(views.both(), 0, "while {spy:?} stalls");
        }
        cluster.house(House::Courier).for_each(|it| it.set_courier_lie(Some(asks_guards(it))));
        for is_fast in [false, true] {
            assert!(
                watch(&cluster, &key, None, is_fast).await.0.both() > 0,
                "the control went unseen"
            );
        }
    });
}

/// A guard can make up a key, and choose names that the ring puts on its own disk.
#[test]
fn a_key_to_stripes_that_no_open_house_has_draws_no_read_to_a_guard() {
    let bait = World::run(2, async |world| published(&world).await.1);
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        assert!(!cluster.census().stripes().contains::<StripeName>(&stripes(&bait)[0]));
        for is_fast in [false, true] {
            let (views, fetched) = watch(&cluster, &bait, None, is_fast).await;
            assert!(!fetched && !views.file.is_empty());
            assert_eq!(views.both(), 0);
        }
    });
}
