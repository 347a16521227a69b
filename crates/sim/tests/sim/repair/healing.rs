//! Losses, old and rotten disks, and retiring servers, with no cap on repair.

use shelf_format::Stripe;
use shelf_net::{errand::Errand, lane::Lane};

use super::*;

#[test]
fn a_lost_server_is_replaced_promptly_with_each_copy_sent_once() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let lost = cluster.servers[4].store().len();
        cluster.servers[4].lose_power();
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
        assert_eq!(
            (written(&cluster), cluster.metric("repair_blocks_sent") as usize),
            (lost, lost)
        );
        assert_eq!(cluster.metric("repair_unsettled_segments"), 0.0);
    });
}

#[test]
fn a_short_absence_starts_no_repair() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        cluster.servers[4].kill();
        cluster.servers[1].machine.pause();
        // Its first sweep meets both absences.
        cluster.servers[2].restart();
        sleep(cluster.plan.grace / 2).await;
        cluster.servers[4].restart();
        cluster.servers[1].machine.resume();
        sleep(5 * cluster.plan.grace).await;
        assert_eq!(written(&cluster), 0);
        assert_in_place(&cluster);
    });
}

#[test]
fn copies_go_back_to_a_server_that_returns_and_the_surplus_goes() {
    World::run(3, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        cluster.servers[1].kill();
        cluster.servers[2].wipe();
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
        cluster.servers[1].restart();
        cluster.servers[2].restart();
        for _ in 0..600 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(short_of_copies(&cluster), 0);
        }
        assert_in_place(&cluster);
    });
}

#[test]
fn blocks_that_lost_every_copy_are_decoded_once() {
    for wiped in 0..=3 {
        World::run(4 + wiped as u64, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let victims = holders(&cluster, &first_block(cluster.seed_stripes[0]));
            let lost: usize = victims.iter().map(|victim| victim.store().len()).sum();
            victims.iter().for_each(|victim| victim.wipe());
            let census = cluster.census();
            let broken = blocks(&cluster).filter(|it| census.holders(it).count() == 0).count();
            victims[..wiped].iter().for_each(|victim| victim.restart());

            let grace = if wiped == 3 { Duration::ZERO } else { cluster.plan.grace };
            heals_within(&cluster, grace + PROMPT).await;
            sleep(2 * cluster.plan.grace).await;
            assert_in_place(&cluster);
            assert_eq!(written(&cluster), lost);
            assert_eq!(cluster.metric("repair_stripes_decoded") as usize, broken);
        });
    }
}

#[test]
fn a_block_that_lay_with_fallbacks_is_decoded_promptly() {
    World::run(19, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() }).await;
        let rightful = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        rightful.iter().for_each(|server| server.with(|it| it.retire()).unwrap());
        sleep(3 * cluster.plan.grace).await;
        assert!(rightful.iter().all(|server| server.store().is_empty()));
        holders(&cluster, &first_block(cluster.seed_stripes[0])).iter().for_each(|it| it.kill());
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
    });
}

#[test]
fn an_old_disk_catches_up() {
    World::run(8, async |world| {
        let mut cluster = settled(&world, ClusterSpec::default()).await;
        let old = cluster.servers[4].disk.snapshot();
        let newer = [cluster.plant_random(), cluster.plant_random()];
        cluster.seed_stripes.extend(newer);
        cluster.servers[4].kill();
        cluster.servers[4].disk.restore(old);
        cluster.servers[4].restart();
        assert!(short_of_copies(&cluster) > 0);
        heals_within(&cluster, PROMPT).await;
        assert_in_place(&cluster);
    });
}

#[test]
fn an_old_disk_that_is_full_gets_back_the_blocks_that_only_fallbacks_have() {
    World::run(8, async |world| {
        let plan = ClusterSpec { slots: 200, seed_stripes: 0, ..ClusterSpec::default() };
        let mut cluster = Cluster::start(&world, plan);
        (0..18).for_each(|_| plant_on_the_emptiest(&mut cluster));
        let old = cluster.servers[4].disk.snapshot();
        plant_on_the_emptiest(&mut cluster);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(written(&cluster), 0, "every holder is too full for a move");
        cluster.servers[4].kill();
        cluster.servers[4].disk.restore(old);
        cluster.servers[4].restart();
        assert!(short_of_copies(&cluster) > 0);
        heals_within(&cluster, PROMPT).await;
    });
}

/// Adds a stripe wherever there is most room, as in a network that is nearly full.
fn plant_on_the_emptiest(cluster: &mut Cluster) {
    let stripe = Stripe::padded(&[], &cluster.world.random_bytes(32)[..].try_into().unwrap());
    let stamp = cluster.pass.stamp(&stripe.name());
    for column in 0..COLUMNS as u8 {
        for (house, copies) in [(House::Middle, 1 + column % 2), (House::Courier, 2 - column % 2)] {
            let mut stores: Vec<_> = cluster.house(house).map(SimServer::store).collect();
            stores.sort_by_key(|store| store.len());
            for store in &stores[..copies.into()] {
                store.put(&[stripe.block(column, stamp)]).unwrap();
            }
        }
    }
    cluster.seed_stripes.push(stripe.name());
}

#[test]
fn the_scrub_finds_rot_that_nobody_reads() {
    World::run(9, async |world| {
        let cluster = settled(&world, ClusterSpec { slots: 60, ..ClusterSpec::default() }).await;
        cluster.servers[1].disk.rot(40);
        assert!(cluster.census().under_replicated() > 0);
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
    });
}

#[test]
fn a_read_only_server_is_passed_over_and_refills_when_it_can_write() {
    World::run(10, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let server = &cluster.servers[5];
        server.wipe();
        server.disk.set_read_only(true);
        server.restart();
        heals_within(&cluster, PROMPT).await;
        sleep(3 * cluster.plan.grace).await;
        assert_eq!((server.store().len(), short_of_copies(&cluster)), (0, 0));
        server.disk.set_read_only(false);
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
    });
}

#[test]
fn a_full_house_is_helped_out_by_the_others() {
    World::run(11, async |world| {
        // The couriers' first copies alone are 96, which two of them cannot hold.
        let cluster =
            settled(&world, ClusterSpec { servers: 15, slots: 44, ..ClusterSpec::default() }).await;
        cluster.house(House::Courier).take(3).for_each(SimServer::kill);
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(short_of_copies(&cluster), 0);
        let before = written(&cluster);
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(written(&cluster), before, "copies go round in circles");
        assert_eq!(cluster.census().copies(), all_copies(&cluster));
    });
}

#[test]
fn a_retiring_server_empties_and_no_block_is_ever_short() {
    World::run(12, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let retiring = [&cluster.servers[1], &cluster.servers[2], &cluster.servers[4]];
        retiring.iter().for_each(|server| server.with(|it| it.retire()).unwrap());
        let start = world.elapsed();
        while retiring.iter().any(|server| !server.store().is_empty()) {
            assert!(world.elapsed() - start < PROMPT);
            assert_eq!(short_of_copies(&cluster), 0);
            sleep(Duration::from_millis(5)).await;
        }
        retiring.iter().for_each(|server| server.kill());
        assert_eq!(cluster.census().under_replicated(), 0);
    });
}

#[test]
fn a_copy_stays_while_a_rightful_holder_only_thinks_it_has_the_block() {
    World::run(13, async |world| {
        let cluster = settled(&world, ClusterSpec { slots: 60, ..ClusterSpec::default() }).await;
        let retiring = &cluster.servers[1];
        let mut held: Vec<_> =
            blocks(&cluster).filter(|it| retiring.store().contains(it)).collect();
        // Between two scrubs, so their indexes still list the blocks.
        sleep(cluster.plan.grace / 2).await;
        cluster.house(House::Courier).for_each(|courier| courier.disk.rot(20));
        retiring.with(|server| server.retire());
        while !held.is_empty() {
            assert!(world.elapsed() < Duration::from_secs(120));
            sleep(Duration::from_millis(5)).await;
            let gone: Vec<_> = held.extract_if(.., |it| !retiring.store().contains(it)).collect();
            let census = if gone.is_empty() { continue } else { cluster.census() };
            assert!(gone.iter().all(|address| census.holders(address).count() >= 3));
        }
    });
}

#[test]
fn unsaved_copies_are_neither_repaired_nor_counted() {
    World::run(17, async |world| {
        let mut cluster = settled(&world, ClusterSpec::default()).await;
        let (filler, nonce) = ([7; 32], [0; 16]);
        let name = Stripe::padded(&[], &filler).name();
        let stamp = cluster.pass.stamp(&name);
        let courier = cluster.servers[2].clone();
        let run = async |errand| {
            let inner = courier.with(|server| server.courier().clone()).unwrap();
            courier.machine.spawn(async move { inner.answer(errand).await }).await.unwrap().unwrap()
        };
        run(Errand::Store {
            name,
            payment: shelf_net::token::Payment::Unlimited(stamp),
            filler,
            nonce,
            used: Default::default(),
        })
        .await;

        // Each of these sets off surveys all over the ring.
        cluster.servers[1].wipe();
        cluster.servers[1].restart();
        cluster.servers[4].kill();
        let copies = || addresses(name).map(|it| holders(&cluster, &it).len()).sum::<usize>();
        let left = copies();
        sleep(10 * cluster.plan.grace).await;
        assert_eq!((short_of_copies(&cluster), copies()), (0, left));
        assert_eq!(cluster.metric("repair_unsettled_segments"), 0.0);

        run(Errand::seal(name, nonce, &cluster.pass)).await;
        cluster.seed_stripes.push(name);
        assert_in_place(&cluster);
    });
}

#[test]
fn a_copy_parked_during_an_absence_moves_to_its_rightful_holder() {
    World::run(18, async |world| {
        let mut cluster = settled(&world, ClusterSpec::default()).await;
        let publisher = cluster.client(Lane::Desk).await;
        let absent = cluster.house(House::Middle).next().unwrap().clone();
        absent.machine.isolate();
        let key = publisher.publish_bytes("memo", world.random_bytes(1000)).await.unwrap();
        absent.machine.heal();
        cluster.seed_stripes = cluster.census().stripes().into_iter().collect();
        assert!(cluster.metric("courier_writes_moved") > 0.0);
        sleep(2 * cluster.plan.grace).await;
        assert_in_place(&cluster);
        assert_eq!(cluster.fetch(&key).await.unwrap().len(), 1000);
    });
}

#[test]
fn a_loss_of_over_a_quarter_heals_within_the_deadline_and_one_of_half_drops_nobody() {
    for lost in [11, 15] {
        World::run(30, async |world| {
            let (grace, slots) = (Duration::from_secs(300), 200);
            let plan = ClusterSpec { servers: 30, grace, slots, ..ClusterSpec::default() };
            let cluster = settled(&world, plan).await;
            cluster.servers[..lost].iter().for_each(SimServer::kill);
            if lost < 15 {
                return heals_within(&cluster, P4).await;
            }
            sleep(P4).await;
            assert_eq!(cluster.servers[29].directory().current().len(), 30);
        });
    }
}

#[test]
fn a_restart_does_not_forget_the_blocks_that_have_no_copy() {
    World::run(31, async |world| {
        let (grace, slots, seed_stripes) = (Duration::from_secs(300), 1200, 200);
        let plan = ClusterSpec { servers: 30, grace, slots, seed_stripes, ..Default::default() };
        let cluster = settled(&world, plan).await;
        let victims = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        let is_theirs = |it: &BlockAddress| victims.iter().all(|own| own.store().contains(it));
        let lost = Vec::from_iter(blocks(&cluster).filter(is_theirs));
        victims.iter().for_each(|it| it.kill());
        heals_within(&cluster, P4).await;
        // As if everyone restarted when only the decodes were left to do.
        for server in Vec::from_iter(cluster.running()) {
            server.store().remove_all(&lost).unwrap();
            server.restart();
        }
        // The scrub would get to them in 20 minutes here, and in a week on a large disk.
        heals_within(&cluster, 4 * PROMPT).await;
    });
}
