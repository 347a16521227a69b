//! Which clients have to leave a sound guard, because they have too few paths through it (R9).

use std::{collections::BTreeMap, time::Duration};

use shelf_net::{identity::ServerId, lane::Lane};

use crate::{Cluster, cluster::SimClient, world::MachineId};

/// For each guard that a client has run circuits through, since when it has lacked a second path.
#[derive(Default)]
pub struct Starved(BTreeMap<MachineId, BTreeMap<ServerId, Option<Duration>>>);

impl Starved {
    /// Whether `client` has no whole path through one of those guards, or has long had only one.
    pub fn look(
        &mut self,
        cluster: &Cluster,
        client: &SimClient,
        is_down: impl Fn(&ServerId) -> bool,
    ) -> bool {
        let (guards, now) =
            (self.0.entry(client.machine.id()).or_default(), cluster.world.elapsed());
        for [guard, ..] in client.carrier().paths() {
            guards.entry(guard).or_default();
        }
        let mut is_starved = false;
        for (guard, since) in guards {
            let paths = client.paths_through(cluster.server(guard));
            let whole =
                paths.iter().filter(|it| !is_down(&it.middle) && !is_down(&it.courier)).count();
            *since = (whole < paths.len().min(2)).then(|| since.unwrap_or(now));
            is_starved |= since.is_some_and(|since| {
                whole == 0 || now - since >= one_path_max(client.carrier().lane())
            });
        }
        is_starved
    }
}

/// For how long a client may have a single path, and must still keep its guard. It leaves after
/// 10 s, or 40 on `pocket`, and needs the rest of those to try five paths and to build on one.
pub fn one_path_max(lane: Lane) -> Duration {
    Duration::from_secs(match lane {
        Lane::Pocket => 10,
        Lane::Reader => 4,
        _ => 7,
    })
}
