//! Repair asks whether others know a stripe before it stores a block, which must not keep wiped disks empty.

use super::*;

#[test]
fn a_whole_house_or_all_but_one_of_three_holders_is_refilled() {
    for (servers, wiped) in [(12, &[1, 4, 7, 10][..]), (5, &[1, 2])] {
        World::run(20, async |world| {
            let cluster = settled(&world, ClusterSpec { servers, ..ClusterSpec::default() }).await;
            wiped.iter().for_each(|index| cluster.servers[*index].wipe());
            wiped.iter().for_each(|index| cluster.servers[*index].restart());
            heals_within(&cluster, PROMPT).await;
        });
    }
}
