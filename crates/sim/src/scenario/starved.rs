//! Which clients have to leave a sound guard, because they have too few paths through it (R9).

use std::{collections::BTreeMap, time::Duration};

use shelf_net::{identity::ServerId, lane::Lane};

use crate::{Cluster, cluster::SimClient, world::MachineId};

/// The guards whose paths matter to each client.
#[derive(Default)]
pub struct Starved(BTreeMap<MachineId, Guards>);

#[derive(Default)]
struct Guards {
    /// The one that it last ran circuits through.
    active: Option<ServerId>,
    /// Those that came to lack a second path while they were active, and since when.
    short: BTreeMap<ServerId, Duration>,
}

impl Starved {
    /// Whether `client` has no whole path through one of those guards, or has long had only one.
    pub fn look(
        &mut self,
        cluster: &Cluster,
        client: &SimClient,
        is_down: impl Fn(&ServerId) -> bool,
    ) -> bool {
        let Guards { active, short } = self.0.entry(client.machine.id()).or_default();
        let now = cluster.world.elapsed();
        *active = client.carrier().paths().first().map(|[guard, ..]| *guard).or(*active);
        if let Some(guard) = *active {
            short.entry(guard).or_insert(now);
        }
        let mut is_starved = false;
        short.retain(|guard, since| {
            let paths = client.paths_through(cluster.server(guard));
            let whole =
                paths.iter().filter(|it| !is_down(&it.middle) && !is_down(&it.courier)).count();
            let is_short = whole < paths.len().min(2);
            is_starved |=
                is_short && (whole == 0 || now - *since >= one_path_max(client.carrier().lane()));
            is_short
        });
        is_starved
    }
}

/// For how long a client may have a single path, and must still keep its guard. Its paths get 10 s
/// to come back, or 15 on `pocket`, and a relay may go on failing one for 3 s after it has.
pub fn one_path_max(lane: Lane) -> Duration {
    Duration::from_secs(if lane == Lane::Pocket { 10 } else { 7 })
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::{ClusterSpec, World};

    #[test]
    fn a_guard_that_loses_its_paths_after_it_was_left_is_no_excuse() {
        World::run(1, async |world| {
            let plan = ClusterSpec { servers: 60, seed_stripes: 0, ..ClusterSpec::default() };
            let cluster = Cluster::start(&world, plan);
            let client = cluster.client(Lane::Reader).await;
            let first = cluster.server(&client.carrier().paths()[0][0]);
            let paths = client.paths_through(first);
            let is_down = |id: &ServerId| paths.iter().any(|path| path.middle == *id);
            let (mut while_active, mut later) = (Starved::default(), Starved::default());
            assert!(while_active.look(&cluster, &client, is_down));
            assert!(!later.look(&cluster, &client, |_| false));
            first.kill();
            sleep(Duration::from_secs(2)).await;
            assert!(while_active.look(&cluster, &client, is_down));
            assert!(!later.look(&cluster, &client, is_down));
        });
    }
}
