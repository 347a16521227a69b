//! A fleet that version 0.7 has left with spare copies that have no round.

use rand::seq::IndexedRandom;

use super::*;

/// A fleet this full, and its stripes. The first of them have three
/// spare copies of each block, as far as the free slots went.
async fn left_by_0_7(world: &World, percent_full: usize) -> (Cluster, Vec<StripeName>) {
    let cluster = Cluster::start(world, ClusterSpec { slots: 100, seed_stripes: 0, ..spec(60) });
    full_size::end_first_sweeps().await;
    let stripes = plant(&cluster, percent_full);
    let stores = Vec::from_iter(working(&cluster).map(SimServer::store));
    for address in stripes.iter().copied().flat_map(addresses) {
        let block = stores.iter().find_map(|it| it.get(&address).unwrap()).unwrap();
        let roomy = stores.iter().filter(|it| it.spare_len() < it.room() && !it.contains(&address));
        for keeper in Vec::from_iter(roomy).choose_multiple(&mut world.rng(), COPIES) {
            keeper.put_spare(&block, None).unwrap();
        }
    }
    // Now the keepers know of those copies, and their bookmarks say that nothing is due.
    cluster.servers.iter().for_each(SimServer::restart);
    sleep(MOMENT).await;
    (cluster, stripes)
}

/// Version 0.7 leaves no bookmark.
fn upgrade(server: &SimServer) {
    server.store().set_spare_note(&[]).unwrap();
    server.restart();
}

#[test]
fn old_copies_stay_beside_the_new_ones_where_there_is_room() {
    World::run(1, async |world| {
        let (cluster, stripes) = left_by_0_7(&world, 25).await;
        let before = all_spare_copies(&cluster);
        cluster.servers.iter().for_each(upgrade);
        sleep(3 * MINUTE).await;
        assert!(before.is_subset(&all_spare_copies(&cluster)));
        assert!(stripes.iter().all(|it| spare_copies(&cluster, *it) > 5 * COLUMNS));
    });
}

#[test]
fn in_a_full_fleet_they_are_replaced_and_no_stripe_is_ever_short() {
    World::run(2, async |world| {
        let (cluster, stripes) = left_by_0_7(&world, PUBLISH_FILL_PERCENT).await;
        let is_kept = |it: &BlockAddress| !keepers(&cluster, *it).is_empty();
        let columns_kept = |stripe| addresses(stripe).filter(is_kept).count();
        let had_copies = Vec::from_iter(stripes.iter().filter(|it| columns_kept(**it) == COLUMNS));
        assert!((1..stripes.len()).contains(&had_copies.len()));
        // Half of the fleet is upgraded well before the rest.
        cluster.servers.iter().for_each(|it| it.limits.lock().bandwidth = Some(2_000_000));
        let mut least = COLUMNS;
        for half in cluster.servers.chunks(30) {
            half.iter().for_each(upgrade);
            for _ in 0..40 {
                sleep(MOMENT).await;
                least = had_copies.iter().map(|it| columns_kept(**it)).fold(least, usize::min);
            }
        }
        println!("at worst a stripe had spare copies of {least} columns");
        assert!(least > COLUMNS - FATAL);
        let kept = Vec::from_iter(stripes.iter().map(|it| columns_kept(*it)));
        assert!(kept.iter().all(|it| *it == COLUMNS), "{kept:?}");
    });
}

#[test]
fn a_fleet_that_is_too_full_to_replace_them_keeps_them() {
    World::run(3, async |world| {
        let (cluster, _) = left_by_0_7(&world, 78).await;
        let before = all_spare_copies(&cluster);
        cluster.servers.iter().for_each(upgrade);
        sleep(3 * MINUTE).await;
        let kept = before.intersection(&all_spare_copies(&cluster)).count();
        assert!(100 * kept >= 95 * before.len(), "{kept} of {}", before.len());
    });
}
