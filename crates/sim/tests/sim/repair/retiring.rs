//! A retirement ends although uploads were left unfinished, and never while a saved block waits.

use futures::{FutureExt, future::LocalBoxFuture};
use rand::Rng;
use shelf_client::{Draft, Kind, Progress};
use shelf_format::Stripe;
use shelf_net::{errand::Errand, lane::Lane, token::Payment};
use shelf_server::{repair::calls::Prove, steward::Order};
use shelf_sim::Packet;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Uploads a stripe, and never seals it.
pub async fn upload(cluster: &Cluster) -> StripeName {
    let filler = cluster.world.rng().random();
    let name = Stripe::padded(&[], &filler).name();
    let payment = Payment::Unlimited(cluster.pass.stamp(&name));
    let store = Errand::Store { name, payment, filler, nonce: [0; 16], used: Default::default() };
    cluster.courier().answer(store).await.unwrap();
    name
}

pub fn waiting(server: &SimServer) -> usize {
    server.status().map(|it| it.blocks - it.remains).unwrap()
}

#[test]
fn unfinished_uploads_do_not_hold_up_a_retirement() {
    // A restart makes a holder's copies permanent. Server 1 retires, and 4 and 7 are middles too.
    for restarted in [&[][..], &[1], &[1, 4, 7, 10], &[1, 2]] {
        World::run(1, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            for _ in 0..3 {
                upload(&cluster).await;
            }
            restarted.iter().for_each(|index| cluster.servers[*index].restart());
            let retiring = &cluster.servers[1];
            retiring.with(|server| server.retire());
            sleep(3 * PROMPT).await;
            assert_eq!(waiting(retiring), 0, "after restarting {restarted:?}");
            // What a restart has made permanent looks saved, and is handed over.
            assert_eq!(retiring.store().is_empty(), !restarted.is_empty());
            retiring.kill();
            assert_eq!(short_of_copies(&cluster), 0);
        });
    }
}

#[test]
fn most_holders_can_retire_at_once_if_the_rest_have_room() {
    World::run(1, async |world| {
        let plan = ClusterSpec { servers: 45, seed_stripes: 4, slots: 600, ..Default::default() };
        let cluster = settled(&world, plan).await;
        let houses = [House::Middle, House::Courier].into_iter();
        let leaving = Vec::from_iter(houses.flat_map(|it| cluster.house(it).skip(3)));
        leaving.iter().for_each(|it| _ = it.with(|server| server.retire()));
        sleep(10 * PROMPT).await;
        let left: usize = leaving.into_iter().map(waiting).sum();
        assert_eq!(left, 0, "blocks with under three staying candidates wait for ever");
    });
}

#[test]
fn blocks_whose_candidates_all_retire_go_to_further_holders_and_are_read_there() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 90, ..Default::default() }).await;
        let key = cluster.publish(&"memo".into()).await.unwrap();
        let leaving = &all_holders(&cluster)[6..];
        leaving.iter().for_each(|it| _ = it.with(|server| server.retire()));
        sleep(6 * PROMPT).await;
        assert_eq!(leaving.iter().copied().map(waiting).sum::<usize>(), 0);
        assert_eq!(short_of_copies(&cluster), 0);
        assert_eq!(cluster.fetch(&key).await.unwrap(), "memo");
    });
}

/// B1004. The fallback that takes such a block sees three better placed copies.
#[test]
fn with_no_route_between_two_holders_no_block_is_sent_again_and_again() {
    crate::in_parallel([true, false], |retires| {
        World::run(1, async |world| {
            let mut plan = ClusterSpec { servers: 18, seed_stripes: 10, ..Default::default() };
            plan.limits.repair_rate = Some(64 << 10);
            let cluster = settled(&world, plan).await;
            let (one, other) = (&cluster.servers[1], &cluster.servers[2]);
            let held = one.store().len();
            world.cut(&one.machine, &other.machine);
            if *retires {
                one.with(|server| server.retire());
            } else {
                cluster.servers[4].kill();
            }
            sleep(20 * PROMPT).await;
            let sent = written(&cluster);
            sleep(20 * PROMPT).await;
            assert_eq!(written(&cluster), sent);
            assert!(!retires || waiting(one) == 0 && sent <= held * 3 / 2, "{sent} for {held}");
        });
    });
}

#[test]
fn saved_blocks_that_cannot_be_handed_over_are_not_taken_for_remains() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        upload(&cluster).await;
        let retiring = &cluster.servers[1];
        let saved = blocks(&cluster).filter(|it| retiring.store().contains(it)).count();
        all_holders(&cluster).iter().skip(2).for_each(|it| it.kill());
        retiring.with(|server| server.retire());
        sleep(6 * PROMPT).await;
        assert_eq!(waiting(retiring), saved);
    });
}

#[test]
fn remains_that_have_gone_from_the_disk_excuse_no_saved_block() {
    for restarts in [false, true] {
        World::run(2, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let retiring = &cluster.servers[1];
            let remains = Vec::from_iter(addresses(upload(&cluster).await));
            let saved = blocks(&cluster).filter(|it| retiring.store().contains(it)).count();
            all_holders(&cluster).iter().skip(1).for_each(|it| it.disk.set_read_only(true));
            if restarts {
                retiring.restart();
            }
            retiring.with(|server| server.retire());
            sleep(cluster.plan.grace + 3 * PROMPT).await;
            // A restart makes them permanent, so they then wait like saved blocks.
            let held = remains.iter().filter(|it| retiring.store().contains(it)).count();
            let marked = if restarts { 0 } else { held };
            assert!(held > 0);
            assert_eq!(retiring.status().unwrap().remains, marked);
            assert_eq!(waiting(retiring), saved + held - marked);
            retiring.store().remove_all(&remains).unwrap();
            assert_eq!(waiting(retiring), saved);
            assert_eq!((retiring.status().unwrap().remains, retiring.metric("retired")), (0, 0.0));
        });
    }
}

#[test]
fn saved_blocks_are_not_taken_for_remains_while_their_holders_are_off_the_roster() {
    // Newcomers push the missing holders down among the fallbacks.
    for newcomers in [0, 30] {
        World::run(3, async |world| {
            let plan = ClusterSpec { newcomers, slots: 64, ..ClusterSpec::default() };
            let cluster = settled(&world, ClusterSpec { seed_stripes: 1, ..plan }).await;
            let (retiring, missing) = (&cluster.servers[1], &all_holders(&cluster)[1..8]);
            drop_from_roster(&cluster, missing).await;
            for newcomer in &cluster.servers[12..] {
                assert_eq!(cluster.order(Order::Admit(newcomer.member)).await, 3);
            }
            retiring.with(|server| server.retire());
            sleep(3 * PROMPT).await;
            assert_eq!(waiting(retiring), retiring.store().len(), "with {newcomers} newcomers");

            all_holders(&cluster).iter().for_each(|it| it.disk.set_read_only(false));
            missing.iter().for_each(|it| it.restart());
            sleep(6 * PROMPT).await;
            assert!(retiring.store().is_empty());
        });
    }
}

#[test]
fn a_dead_holder_does_not_make_unfinished_uploads_hold_up_a_retirement() {
    for restarted in [&[1][..], &[1, 4, 7, 10], &[1, 2]] {
        World::run(4, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            for _ in 0..3 {
                upload(&cluster).await;
            }
            restarted.iter().for_each(|index| cluster.servers[*index].restart());
            cluster.servers[11].kill();
            cluster.servers[1].with(|server| server.retire());
            sleep(cluster.plan.grace + 3 * PROMPT).await;
            assert_eq!(waiting(&cluster.servers[1]), 0, "after restarting {restarted:?}");
        });
    }
}

#[test]
fn a_copy_does_not_go_on_a_proof_that_grew_old_while_another_was_awaited() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (retiring, slow) = (&cluster.servers[1], &cluster.servers[2]);
        let route = (retiring.machine.id(), slow.machine.id());
        let is_question =
            move |it: &Packet| (it.from, it.to) == route && it.calls::<Prove>().count() > 0;
        let _tap = world.tap(move |it| it.delay = 3 * SECOND * u32::from(is_question(it)));
        let questions = world.record(is_question);
        retiring.with(|server| server.retire());
        let block = loop {
            sleep(SECOND / 10).await;
            if let Some(packet) = questions.take().first() {
                break packet.calls::<Prove>().next().unwrap().addresses[0];
            }
        };
        sleep(SECOND).await;
        let is_quick = |it: &&SimServer| ![retiring.id(), slow.id()].contains(&it.id());
        holders(&cluster, &block).into_iter().find(is_quick).unwrap().wipe();
        sleep(3 * SECOND).await;
        assert!(retiring.store().contains(&block));
    });
}

#[test]
fn the_last_copies_of_a_damaged_stripe_are_handed_over() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let retiring = &cluster.servers[1];
        // A small file needs only one column of its stripes.
        let damaged: Vec<_> = addresses(cluster.seed_stripes[0]).collect();
        for other in all_holders(&cluster).iter().skip(1) {
            other.store().remove_all(&damaged).unwrap();
        }
        let last = Vec::from_iter(damaged.iter().filter(|it| retiring.store().contains(it)));
        retiring.with(|server| server.retire());
        sleep(cluster.plan.grace + 3 * PROMPT).await;
        assert!(retiring.store().is_empty() && !last.is_empty());
        assert!(last.into_iter().all(|it| holders(&cluster, it).len() == 3));
    });
}

#[test]
fn a_holder_stops_sending_the_remains_that_a_restart_made_permanent() {
    World::run(6, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        for _ in 0..3 {
            upload(&cluster).await;
        }
        sleep(2 * SECOND).await;
        let restarted = &cluster.servers[1];
        let (held, remains) =
            (restarted.store().positions(..), restarted.metric("holder_unsaved_blocks"));
        restarted.restart();
        sleep(4 * PROMPT).await;
        let sent = cluster.metric("repair_blocks_sent");
        sleep(P4).await;
        assert_eq!(cluster.metric("repair_blocks_sent"), sent);
        assert!(sent <= 10.0 * remains, "{sent} blocks for {remains} copies");
        let copies = |at| cluster.running().filter(|it| it.store().contains_at(at)).count();
        assert!(held.into_iter().all(|it| copies(it) >= 3));
    });
}

#[test]
fn blocks_that_could_not_be_read_for_a_while_are_still_handed_over() {
    World::run(9, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (retiring, store) = (&cluster.servers[1], cluster.servers[1].store());
        let held = store.len();
        retiring.disk.set_failing_reads(true);
        retiring.with(|server| server.retire());
        assert!(store.positions(..).into_iter().all(|it| store.get_at(it).is_err()));
        // It has the last copies of some columns.
        let last = Vec::from_iter(addresses(cluster.seed_stripes[0]));
        let is_last = |it: &&BlockAddress| holders(&cluster, it).len() == 2;
        let last = Vec::from_iter(last.iter().filter(is_last).copied());
        all_holders(&cluster).iter().for_each(|it| it.store().remove_all(&last).unwrap());
        sleep(PROMPT).await;
        assert_eq!(retiring.metric("holder_unreadable_blocks"), held as f64);
        retiring.disk.set_failing_reads(false);
        sleep(3 * PROMPT).await;
        assert_eq!((store.room(), short_of_copies(&cluster)), (store.slots(), 0));
    });
}

/// Fallbacks sign for one stripe of a publish, and hand their copies to the holder, which loses its
/// disk this long after the grace period. Returns how many blocks a key would then have short.
fn short_at_a_key_after(time: Duration) -> usize {
    World::run(7, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let heir = &cluster.servers[1];
        heir.kill();
        let name = upload(&cluster).await;
        cluster.courier().answer(Errand::seal(name, [0; 16], &cluster.pass)).await.unwrap();
        heir.restart();
        sleep(cluster.plan.grace + time).await;
        heir.wipe();
        addresses(name).filter(|it| holders(&cluster, it).len() < 3).count()
    })
}

#[test]
fn a_block_has_three_copies_while_its_signers_are_unharmed() {
    assert_eq!(short_at_a_key_after(PROMPT), 0);
}

/// K30. The seals outlast the signers' wait, and no repair comes before the key.
#[test]
fn a_disk_that_is_lost_during_long_seals_costs_no_copy_at_the_key() {
    World::run(7, async |world| {
        let plan = ClusterSpec { grace: P4, seed_stripes: 40, slots: 800, ..Default::default() };
        let cluster = settled(&world, plan).await;
        let (client, progress) = (cluster.client(Lane::Pocket).await, Progress::default());
        let content = world.random_bytes(2_600_000);
        let publish = client.publish(Draft::new("file", Kind::File), &content[..], &progress);
        let lose_disk = async {
            while !progress.sealing() {
                sleep(SECOND).await;
            }
            sleep(PROMPT).await;
            cluster.servers[1].wipe();
            world.elapsed()
        };
        let (key, lost_at) = futures::join!(publish, lose_disk);
        println!("the key came {:?} after the loss", world.elapsed() - lost_at);
        assert_eq!(client.check(&key.unwrap()).await.unwrap().degraded, 0);
    });
}

#[test]
fn a_retirement_says_why_it_waits() {
    type Cause = fn(&Cluster, StripeName) -> LocalBoxFuture<'_, ()>;
    let causes: [(&str, Cause); 3] = [
        ("published just now", |cluster, name| {
            let seal = Errand::seal(name, [0; 16], &cluster.pass);
            async { drop(cluster.courier().answer(seal).await.unwrap()) }.boxed_local()
        }),
        ("do not answer", |cluster, _| async { cluster.servers[2].kill() }.boxed_local()),
        ("full, busy or retiring", |cluster, _| {
            let others = all_holders(cluster).into_iter().skip(1).take(5);
            async { others.for_each(|it| _ = it.with(|server| server.retire())) }.boxed_local()
        }),
    ];
    for (words, cause) in causes {
        World::run(7, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            cause(&cluster, upload(&cluster).await).await;
            cluster.servers[1].with(|server| server.retire());
            sleep(PROMPT).await;
            let status = cluster.servers[1].status().unwrap();
            assert!(status.waits[0].contains("three other holders"), "{status:?}");
            assert!(status.delays[0].contains(words), "{status:?}");
        });
    }
}

#[test]
fn signers_give_up_their_surplus_copies_once_the_key_must_have_come() {
    World::run(7, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        cluster.servers[1].kill();
        let name = upload(&cluster).await;
        cluster.courier().answer(Errand::seal(name, [0; 16], &cluster.pass)).await.unwrap();
        cluster.servers[1].restart();
        cluster.servers[4].with(|server| server.retire());
        sleep(cluster.plan.grace).await;
        assert!(waiting(&cluster.servers[4]) > 0);
        sleep(2 * PROMPT).await;
        assert_eq!(waiting(&cluster.servers[4]), 0);
        assert!(addresses(name).all(|it| holders(&cluster, &it).len() == 3));
    });
}

#[test]
fn a_server_retires_although_the_others_have_only_their_reserve() {
    World::run(10, async |world| {
        let cluster = settled(&world, ClusterSpec { seed_stripes: 10, ..Default::default() }).await;
        fill_to_the_reserve(&cluster);
        sleep(PROMPT).await;
        cluster.servers[1].with(|server| server.retire());
        sleep(6 * PROMPT).await;
        assert_eq!((waiting(&cluster.servers[1]), short_of_copies(&cluster)), (0, 0));
    });
}

/// B591.
#[test]
fn a_copy_does_not_go_on_proofs_that_grew_old_while_its_disk_hung() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let retiring = &cluster.servers[1];
        let from = retiring.machine.id();
        let is_question = move |it: &Packet| it.from == from && it.calls::<Prove>().count() > 0;
        let _tap = world.tap(move |it| it.delay = SECOND / 2 * u32::from(is_question(it)));
        let questions = world.record(is_question);
        retiring.with(|server| server.retire());
        let block = loop {
            sleep(SECOND / 10).await;
            if let Some(packet) = questions.take().first() {
                break packet.calls::<Prove>().next().unwrap().addresses[0];
            }
        };
        retiring.machine.set_disk_hung(true);
        sleep(2 * SECOND).await;
        let keepers = holders(&cluster, &block).into_iter().filter(|it| it.id() != retiring.id());
        keepers.for_each(|it| it.machine.kill());
        sleep(5 * SECOND).await;
        retiring.machine.set_disk_hung(false);
        sleep(SECOND / 10).await;
        assert!(retiring.store().contains(&block));
    });
}

#[test]
fn a_disk_that_refuses_writes_does_not_slow_a_retirement() {
    World::run(1, async |world| {
        let plan =
            ClusterSpec { seed_stripes: 100, slots: 1500, grace: P4 / 6, ..Default::default() };
        let cluster = settled(&world, plan).await;
        cluster.servers[1].disk.set_read_only(true);
        cluster.servers[1].with(|server| server.retire());
        sleep(4 * PROMPT).await;
        assert_eq!((waiting(&cluster.servers[1]), short_of_copies(&cluster)), (0, 0));
    });
}
