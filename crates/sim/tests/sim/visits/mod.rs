//! A client's first minutes: how fast they are, and who gets them.

mod busy_clients;
mod congestion;
mod granting;
mod greedy_legs;
mod holders;
mod holds;
mod launch;
mod no_relays;
mod one_guard;
mod path_order;
mod plans;
mod resuming;
mod run_up;
mod slow_guards;
mod spares;
mod starved;
mod timetable;
mod waits;

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use shelf_format::FileKey;
use shelf_net::{lane::Lane, visit::steps};
use shelf_sim::{Cluster, Conditions, World, cluster::SimClient};
use tokio::time::Instant;

const MIB: usize = 1 << 20;

struct Document {
    key: FileKey,
    content: Bytes,
}

impl Document {
    async fn publish(cluster: &Cluster, bytes: usize) -> Self {
        let content = cluster.world.random_bytes(bytes);
        Self { key: cluster.publish(&content).await.unwrap(), content }
    }

    /// The plain wait for all of it.
    async fn wait(&self, client: &SimClient) -> Duration {
        let began = Instant::now();
        assert!(client.fetch_bytes(&self.key).await.unwrap() == self.content);
        began.elapsed()
    }
}

/// A new client that asks for a visit, once it is ready.
async fn visit(cluster: &Cluster, lane: Lane) -> SimClient {
    let world = &cluster.world;
    let client = cluster.visitor(world.machine(None), lane, None, world.rng().random());
    client.ready().await;
    client
}

fn step(client: &SimClient) -> Option<Lane> {
    client.carrier().visit().map(|it| it.lane)
}

/// The step that a visit on `reader` is on if nothing has lowered it.
fn due_step(client: &SimClient) -> Lane {
    let age =
        steps(Lane::Reader).last().unwrap().until - client.carrier().visit().unwrap().time_left();
    steps(Lane::Reader).find(|it| age < it.until).unwrap().lane
}

/// Gives every link a round trip of about 80 ms.
fn go_wide(world: &World) {
    world.set_conditions(Conditions { delay: Duration::from_millis(36), ..Conditions::default() });
}

fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}
