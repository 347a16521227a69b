//! What spies learn. Each measurement has a leaky control that it must catch.
//!
//! The ignored tests are the full-size runs that `journal/privacy-measurements.md` quotes.

mod cache;
mod cells;
mod collusion;
mod crowd;
mod faults;
mod holds;
mod last_visit;
mod linking;
mod own_guard;
mod passes;
mod paths;
mod seizure;
mod shelf;
mod starts;
mod starved;
mod tails;
mod views;

use std::time::Duration;

use shelf_client::{Client, carrier::Settings};
use shelf_format::{FileKey, Pass, StripeName};
use shelf_net::lane::Lane;
use shelf_sim::{Cluster, Machine};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A client with a secret and a pass of the test's choosing. It may not be ready yet.
fn client(
    cluster: &Cluster,
    lane: Lane,
    secret: [u8; 32],
    pass: Option<Pass>,
) -> (Machine, Client) {
    let machine = cluster.world.machine(None);
    let settings = Settings::new(lane, cluster.network.directory(), secret);
    (machine.clone(), Client::start(machine.host(), settings, pass))
}

/// All the stripes of a file of one stack.
fn stripes(key: &FileKey) -> [StripeName; 3] {
    *key.root_span().stack.stripes()
}

fn contains(bytes: &[u8], wanted: &[u8]) -> bool {
    bytes.windows(wanted.len()).any(|window| window == wanted)
}
