//! Repair may use the part of a large disk that its points on the ring do not stand for.

use super::*;

#[test]
fn b1701_last_copies_may_use_it_too() {
    World::run(1, async |world| {
        let plan = ClusterSpec {
            servers: 30,
            slots: 100,
            large: Some((3, 32)),
            seed_stripes: 20,
            ..Default::default()
        };
        let cluster = Cluster::start(&world, plan);
        sleep(3 * PROMPT).await;
        let all = all_holders(&cluster);
        let (large, small) = all.split_at(3);
        // The small holders take nothing more, and each block's other copies are lost.
        let mut last = Vec::new();
        for address in blocks(&cluster) {
            let Some(keeper) = small.iter().find(|it| it.store().contains(&address)) else {
                continue;
            };
            for other in all.iter().filter(|it| it.id() != keeper.id()) {
                other.store().remove_all(&[address]).unwrap();
            }
            last.push(address);
        }
        small.iter().for_each(|it| it.disk.set_read_only(true));
        all.iter().for_each(|it| it.restart());
        sleep(P4 / 10).await;
        let alone = last.iter().filter(|it| holders(&cluster, it).len() < 2).count();
        assert!(large.iter().all(|it| it.store().room() > 1000));
        assert_eq!(alone, 0, "of {}", last.len());
    });
}
