//! Whatever a disk's fault turns off comes back by itself once the fault ends (B1000).

use std::future::pending;

use shelf_format::{Stamp, Stripe};
use shelf_server::{holder::DiskState, repair::calls::Prove};

use super::{retiring::upload, rogues::answer_surveys, *};

fn disk_state(server: &SimServer) -> DiskState {
    server.status().unwrap().disk
}

/// Leaves `holder` only its reserve, so that nobody sends it a block.
fn fill(holder: &SimServer, cluster: &Cluster) {
    while holder.store().room() > holder.store().slots() / 5 {
        cluster.plant_random();
    }
}

async fn small_disks(world: &World) -> Cluster {
    settled(world, ClusterSpec { slots: 200, ..ClusterSpec::default() }).await
}

#[test]
fn a_full_holder_serves_every_block_after_spells_of_read_errors_and_has_no_alarm() {
    World::run(1, async |world| {
        let cluster = small_disks(&world).await;
        let (holder, store) = (&cluster.servers[1], cluster.servers[1].store());
        fill(holder, &cluster);
        let held = store.positions(..);
        for _ in 0..4 {
            holder.disk.set_failing_reads(true);
            assert!(held.iter().all(|it| store.get_at(*it).is_err()));
            sleep(Duration::from_secs(90)).await;
            holder.disk.set_failing_reads(false);
            sleep(PROMPT).await;
            assert_eq!((store.positions(..), disk_state(holder)), (held.clone(), DiskState::Good));
        }
        sleep(4 * PROMPT).await;
        let census = cluster.census();
        assert_eq!((census.copies(), census.under_replicated()), (3 * census.blocks(), 0));
    });
}

#[test]
fn a_holder_signs_for_no_block_that_it_cannot_read_back() {
    World::run(2, async |world| {
        let cluster = small_disks(&world).await;
        let holder = &cluster.servers[1];
        holder.disk.set_failing_reads(true);
        let name = upload(&cluster).await;
        assert!(addresses(name).all(|it| !holder.store().contains(&it)));
        assert!(addresses(name).all(|it| holders(&cluster, &it).len() == 3));
    });
}

#[test]
fn the_alarm_about_writes_ends_although_no_block_comes() {
    World::run(3, async |world| {
        let cluster = small_disks(&world).await;
        let holder = &cluster.servers[1];
        holder.disk.set_read_only(true);
        upload(&cluster).await;
        sleep(PROMPT).await;
        assert_eq!(disk_state(holder), DiskState::RefusingWrites);
        holder.disk.set_read_only(false);
        sleep(PROMPT).await;
        assert_eq!(disk_state(holder), DiskState::Good);
    });
}

#[test]
fn a_spare_copy_outlasts_a_read_error() {
    World::run(4, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (holder, block) =
            (&cluster.servers[1], Stripe::padded(&[], &[1; 32]).block(0, Stamp::NONE));
        holder.store().put_spare(&block, None).unwrap();
        for fails in [true, false] {
            holder.disk.set_failing_reads(fails);
            assert_eq!(holder.store().get_spare(block.address.position()).is_none(), fails);
        }
    });
}

#[test]
fn a_disk_that_was_slow_for_a_while_is_not_taken_for_a_cheat_all_day() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 6, ..ClusterSpec::default() }).await;
        let (slow, retiring) = (&cluster.servers[1], &cluster.servers[2]);
        slow.restart_answering(|_, router| {
            let store = slow.store();
            answer_surveys(router, move |position| store.contains_at(position));
            router.route::<Prove>(|_, _| pending());
        });
        retiring.with(|server| server.retire());
        sleep(4 * PROMPT).await;
        assert!(retiring.metric("repair_failed_audits") > 0.0);
        slow.restart();
        sleep(P4 / 3).await;
        assert!(retiring.store().is_empty());
    });
}

#[test]
fn b1802_spent_tokens_that_could_not_be_read_at_a_start_are_remembered_once_they_can() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let holder = &cluster.servers[1];
        let period = shelf_net::token::Period::at(holder.machine.host().unix_time());
        let record = shelf_net::wire::encode(&(0u8, [1u8; 16], period, Some([2u8; 16])));
        holder.kill();
        let file =
            shelf_store::Records::open(holder.spent_disk.clone(), &holder.store_key(), [0; 32]);
        file.unwrap().put(vec![record.into()]).unwrap();
        holder.spent_disk.set_failing_reads(true);
        holder.restart();
        sleep(3 * PROMPT).await;
        assert_eq!(holder.metric("witness_spent_tokens"), 0.0);
        holder.spent_disk.set_failing_reads(false);
        sleep(3 * PROMPT).await;
        assert_eq!(holder.metric("witness_spent_tokens"), 1.0);
    });
}

/// Its stand-ins' copies are surplus as soon as they have come, and then come again.
#[test]
fn b5221_a_holder_that_keeps_dropping_out_leaves_no_surplus_behind() {
    World::run(1, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        for _ in 0..2 {
            cluster.servers[1].kill();
            heals_within(&cluster, 4 * PROMPT).await;
            cluster.servers[1].restart();
            sleep(4 * PROMPT).await;
        }
        assert_in_place(&cluster);
    });
}
