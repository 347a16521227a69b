//! P4: within 30 minutes, every block of every saved file has three intact copies again, on
//! servers that are not guards.

use std::time::Duration;

use shelf_format::BlockAddress;
use shelf_net::{
    placement::{COPIES, Placement},
    roster::House,
};
use tokio::time::{Instant, sleep};

use super::Verdict;
use crate::{
    Cluster,
    cluster::{Census, SimServer},
};

pub const DEADLINE: Duration = Duration::from_secs(30 * 60);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Reading every disk is slow, and is needed again only when the indexes hide rot.
const SCAN_EVERY: Duration = Duration::from_secs(20);

/// Waits for the repair of what was lost at `since`. Only sound servers that run count.
pub async fn wait(
    cluster: &Cluster,
    blocks: &[BlockAddress],
    since: Instant,
    is_sound: impl Fn(&SimServer) -> bool,
) -> Verdict {
    let positions: Vec<_> = blocks.iter().map(|address| address.position()).collect();
    loop {
        let holders =
            || cluster.running().filter(|it| it.member.house != House::Guard && is_sound(it));
        let stores: Vec<_> = holders().map(|server| server.store()).collect();
        let listed = |position| stores.iter().filter(|store| store.contains_at(position)).count();
        let is_late = since.elapsed() >= DEADLINE;
        if !is_late && positions.iter().any(|position| listed(*position) < COPIES) {
            sleep(LOOK_EVERY).await;
            continue;
        }
        let census = Census::of(holders());
        let short: Vec<_> =
            blocks.iter().filter(|address| census.holders(address).count() < COPIES).collect();
        match short.first() {
            None => return Ok(()),
            Some(first) if is_late => {
                let (count, places) = (short.len(), describe_places(cluster, first));
                return Err(format!("{count} blocks lack copies. One's candidates: {places}"));
            }
            _ => sleep(SCAN_EVERY.min(DEADLINE - since.elapsed())).await,
        }
    }
}

/// For each candidate in order: "has", or the server's free slots.
fn describe_places(cluster: &Cluster, address: &BlockAddress) -> String {
    let roster = cluster.running().next().expect("some server runs").directory().current();
    let placement = Placement::of(roster.ring(), address.position());
    let places =
        placement.candidates().iter().map(|member| match cluster.server(&member.id()).store() {
            store if store.contains(address) => "has".to_owned(),
            store => store.room().to_string(),
        });
    places.collect::<Vec<_>>().join(" ")
}
