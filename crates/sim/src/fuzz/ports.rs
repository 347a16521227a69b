//! Whole running servers, fed through their ports. This reaches every call's parser and handler.

use std::{collections::BTreeMap, time::Duration};

use shelf_format::{BLOCK_BYTES, Stripe};
use shelf_net::{
    errand::{Errand, RoomRequest},
    host::Purpose,
    lane::Lane,
    parcel::{Recipe, Shipment},
    permit::{Action, Permit},
    token::Payment,
    wire,
};
use shelf_server::courier::ANSWER_WITHIN;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    time::{sleep, timeout},
};

use super::{MIB, Target};
use crate::{Cluster, ClusterSpec, World};

const PURPOSES: [Purpose; 3] = [Purpose::ClientLink, Purpose::RelayLink, Purpose::Calls];
const PATIENCE: Duration = Duration::from_secs(3);

/// The first byte picks the purpose and the listener. The rest is what an admitted peer sends.
pub const PORT: Target = Target {
    name: "port",
    corpus: || World::run(0, record_real_traffic),
    run: |input| {
        let Some((&choice, sent)) = input.split_first() else { return false };
        World::run(0, async |world| {
            let cluster = small_cluster(&world, 0);
            let (purpose, index) = (PURPOSES[usize::from(choice % 3)], usize::from(choice / 3 % 4));
            let listener = cluster.servers[..3].get(index).map(|server| &server.machine);
            let listener = listener.unwrap_or(&cluster.stewards[0].machine).contact();
            // Links come from the house before, and calls from a holder.
            let caller = if purpose == Purpose::Calls { 4 } else { (index + 2) % 3 };
            let host = cluster.servers[caller].machine.host();
            let mut stream = host.dial(&listener, purpose).await.expect("the listener runs");
            let _ = timeout(PATIENCE, stream.write_all(sent)).await;
            let answered = matches!(timeout(PATIENCE, stream.read_u8()).await, Ok(Ok(_)));
            let _ = timeout(PATIENCE, copy(&mut stream, &mut sink())).await;
            answered
        })
    },
    fixed_bytes: 24 * MIB,
    quick_rounds: 600,
};

/// What a client asks a courier, which must answer in time whatever it is.
pub const ERRAND: Target = Target {
    name: "errand",
    corpus: || {
        World::run(0, async |world| {
            let cluster = small_cluster(&world, 1);
            let (name, filler, nonce) = (cluster.seed_stripes[0], [1; 32], [2; 16]);
            let new = Stripe::padded(b"memo", &filler).name();
            let (payment, used) = (Payment::Unlimited(cluster.pass.stamp(&new)), "memo".into());
            let len = BLOCK_BYTES as u32 / 2;
            let mut shipment = Shipment::new(filler, 4);
            let parcel = shipment.pack(0, b"memo").expect("it is the first");
            let recipe = Recipe { shipment, randomizers: [name; 2] };
            let errands = [
                Errand::deposit(parcel, &cluster.pass),
                Errand::Assemble { name: new, payment: payment.clone(), filler, nonce, recipe },
                Errand::Read { stripes: vec![name; 3], column: 23, offset: len, len },
                Errand::pick(2, &cluster.pass),
                Errand::PickVia {
                    courier: cluster.servers[2].id(),
                    count: 2,
                    nonce,
                    permit: Permit::new(&cluster.pass, Action::Pick),
                },
                Errand::Store { name: new, payment, filler, nonce, used },
                Errand::abandon(name, &cluster.pass),
                Errand::room(RoomRequest { ticket: nonce, serial: 1, stripes: 0 }, &cluster.pass),
                Errand::measure(nonce, &cluster.pass),
                Errand::seal(name, nonce, &cluster.pass),
                Errand::second(cluster.servers[2].id(), name, nonce, &cluster.pass),
                Errand::Check { name },
                Errand::Roster { versions: Default::default() },
            ];
            errands.iter().map(wire::encode).collect()
        })
    },
    run: |input| {
        let Ok(errand) = wire::decode::<Errand>(input) else { return false };
        World::run(0, async |world| {
            let cluster = small_cluster(&world, 1);
            let courier = cluster.courier();
            timeout(ANSWER_WITHIN, courier.answer(errand)).await.expect("it is in time").is_ok()
        })
    },
    fixed_bytes: 24 * MIB,
    quick_rounds: 600,
};

/// The fewest servers that have three holders, with the same keys every time.
fn small_cluster(world: &World, seed_stripes: usize) -> Cluster {
    let slots = if seed_stripes == 0 { 4 } else { 60 };
    Cluster::start(
        world,
        ClusterSpec { servers: 5, stewards: 1, slots, seed_stripes, ..ClusterSpec::default() },
    )
}

/// The start of each kind of link, and one call of each kind, from a publish and a repair.
async fn record_real_traffic(world: World) -> Vec<Vec<u8>> {
    let recording = world.record(|packet| packet.from_dialler);
    let plan = ClusterSpec { servers: 6, stewards: 1, ..ClusterSpec::default() };
    let cluster = Cluster::start(&world, plan);
    let _reader = cluster.client(Lane::Reader).await;
    cluster.publish(&"memo".into()).await.expect("nothing is wrong");
    cluster.servers[1].wipe();
    cluster.servers[1].restart();
    sleep(plan.grace).await;

    let (mut links, mut calls) = (BTreeMap::new(), BTreeMap::new());
    for packet in recording.take() {
        let Some(purpose) = packet.purpose else { continue };
        let to_steward = packet.to.0 >= plan.servers;
        let choice = purpose as u8 + 3 * if to_steward { 3 } else { packet.to.0 as u8 % 3 };
        if purpose == Purpose::Calls {
            let kind = (packet.call_kind(), to_steward);
            calls.entry(kind).or_insert_with(|| [vec![choice], packet.bytes].concat());
        } else {
            let link: &mut Vec<u8> = links.entry(packet.connection).or_insert(vec![choice]);
            // Padding would only thin out the mutations.
            let used = packet.bytes.iter().rposition(|byte| *byte != 0).map_or(0, |at| at + 7);
            link.extend(packet.bytes.iter().take(if link.len() < 6000 { used } else { 0 }));
        }
    }
    links.into_values().chain(calls.into_values()).collect()
}
