//! A holder that speaks another version is waiting for its upgrade, and has lost nothing.

use super::*;

#[test]
fn its_blocks_are_neither_copied_nor_decoded_nor_removed_for_hours() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        // As the upgrade's steps say. Whether they drop such a server is the stewards' rule.
        cluster.stewards.iter().for_each(|it| it.machine.kill());
        let old = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        old.iter().for_each(|it| it.restart_as_another_version());
        let mut upgraded = all_holders(&cluster);
        upgraded.retain(|it| old.iter().all(|old| old.id() != it.id()));
        let held = || Vec::from_iter(upgraded.iter().map(|it| it.store().positions(..)));
        let before = held();
        upgraded.iter().for_each(|it| it.restart());
        upgraded[0].with(|server| server.retire());
        sleep(PROMPT).await;
        let after_hand_over = written(&cluster);
        sleep(4 * P4).await;
        assert_eq!(written(&cluster), after_hand_over);
        assert_eq!(cluster.metric("repair_stripes_decoded"), 0.0);
        assert!(
            before[1..]
                .iter()
                .zip(&held()[1..])
                .all(|(was, is)| was.iter().all(|it| is.contains(it)))
        );
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}
