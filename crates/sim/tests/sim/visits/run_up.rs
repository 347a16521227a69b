//! A tail's first cells, on a link that was dialled just for it.

use std::sync::Arc;

use parking_lot::Mutex;
use shelf_net::{host::Purpose, lane::Direction, roster::House};
use shelf_sim::ClusterSpec;
use tokio::time::sleep;

use super::*;

#[test]
fn slow_start_holds_back_no_cell_of_a_new_tail() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() });
        go_wide(&world);
        let couriers = Vec::from_iter(cluster.house(House::Courier).map(|it| it.machine.id()));
        let delays = Arc::new(Mutex::new(Vec::new()));
        let seen = delays.clone();
        let _slow_start = world.slow_start();
        let _tap = world.tap(move |packet| {
            let is_tails =
                packet.purpose == Some(Purpose::RelayLink) && couriers.contains(&packet.from);
            let has_cell = packet.bytes.len() >= Lane::Sprint.payload_bytes(Direction::Down)
                && packet.bytes.iter().any(|byte| *byte != 0);
            if is_tails && has_cell {
                seen.lock().push(packet.delay);
            }
        });
        let _client = visit(&cluster, Lane::Reader).await;
        sleep(seconds(10.0)).await;
        let delays = delays.lock();
        let (least, most) = (delays.iter().min().unwrap(), delays.iter().max().unwrap());
        println!("{} cells, {least:?} to {most:?}", delays.len());
        assert!(delays.len() > 300 && *most - *least < Lane::Sprint.tick() / 2);
    });
}
