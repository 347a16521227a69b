//! Holders that answer and do not work: a disk that hangs or loses writes, or a line that cannot dial.

use std::{future::pending, io, sync::Arc};

use futures::future::BoxFuture;
use shelf_net::{
    host::{Accepted, Host, Platform, Pool, Stream},
    identity::Contact,
};
use shelf_server::{Server, holder::DiskState};
use shelf_sim::cluster::Census;

use super::*;

const GRACE: Duration = Duration::from_secs(300);
/// P4, with half of it to spare.
const WITH_SLACK: Duration = Duration::from_secs(15 * 60);

async fn fleet(world: &World) -> Cluster {
    let plan = ClusterSpec { servers: 30, seed_stripes: 10, grace: GRACE, ..Default::default() };
    settled(world, plan).await
}

/// Waits until the running servers other than `faulty` have three copies of every block.
async fn heals_without(cluster: &Cluster, faulty: &[&SimServer]) {
    let sound = || cluster.running().filter(|it| faulty.iter().all(|bad| bad.id() != it.id()));
    let copies = |address: &_| sound().filter(|it| it.store().contains(address)).count();
    let short = || blocks(cluster).filter(|address| copies(address) < 3).count();
    let start = cluster.world.elapsed();
    while short() > 0 {
        assert!(cluster.world.elapsed() - start < WITH_SLACK, "{} blocks are short", short());
        sleep(Duration::from_secs(5)).await;
    }
    let census = Census::of(sound());
    assert_eq!((census.blocks() * 3, census.under_replicated()), (all_copies(cluster), 0));
}

fn disk_state(server: &SimServer) -> DiskState {
    server.status().unwrap().disk
}

#[test]
fn disks_that_hang_in_a_tenth_of_the_servers_are_replaced_and_may_come_back() {
    World::run(1, async |world| {
        let cluster = fleet(&world).await;
        let victims = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        victims.iter().for_each(|it| it.machine.set_disk_hung(true));
        heals_without(&cluster, &victims).await;
        assert!(victims.iter().all(|it| disk_state(it) == DiskState::NotAnswering));

        victims.iter().for_each(|it| it.machine.set_disk_hung(false));
        sleep(2 * GRACE).await;
        assert!(victims.iter().all(|it| disk_state(it) == DiskState::Good));
        assert_in_place(&cluster);
    });
}

#[test]
fn a_disk_that_cannot_be_read_at_all_is_replaced() {
    World::run(2, async |world| {
        let cluster = fleet(&world).await;
        cluster.servers[4].disk.set_failing_reads(true);
        heals_without(&cluster, &[&cluster.servers[4]]).await;
        assert_eq!(disk_state(&cluster.servers[4]), DiskState::NotAnswering);
    });
}

#[test]
fn a_disk_that_has_lost_every_block_is_noticed_without_the_scrub() {
    World::run(10, async |world| {
        let plan = ClusterSpec { seed_stripes: 10, grace: GRACE, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        // The scrub of so small a disk rests between passes.
        cluster.servers[4].disk.rot(100_000);
        cluster.servers[4].disk.set_read_only(true);
        sleep(Duration::from_secs(15)).await;
        assert_ne!(disk_state(&cluster.servers[4]), DiskState::Good);
        heals_without(&cluster, &[&cluster.servers[4]]).await;
    });
}

#[test]
fn a_slow_disk_and_a_short_hang_start_no_repair() {
    World::run(3, async |world| {
        let cluster = fleet(&world).await;
        cluster.servers[1].machine.set_job_time(Duration::from_secs(20));
        cluster.servers[2].machine.set_disk_hung(true);
        cluster.servers[3].machine.set_disk_hung(true);
        sleep(GRACE - Duration::from_secs(5)).await;
        cluster.servers[2].machine.set_disk_hung(false);
        sleep(3 * GRACE).await;
        assert_eq!(written(&cluster), 0);
        assert!(cluster.servers.iter().all(|it| it.status().unwrap().house.is_some()));
    });
}

#[test]
fn holders_that_cannot_dial_are_replaced_and_hold_up_no_repair() {
    World::run(4, async |world| {
        let cluster = fleet(&world).await;
        let victims = holders(&cluster, &first_block(cluster.seed_stripes[0]));
        victims[0].kill();
        victims[1..].iter().for_each(|it| it.machine.cut_dials());
        heals_without(&cluster, &victims).await;
        assert!(victims[1..].iter().all(|it| it.metric("dial_alarm") == 1.0));

        victims[1].machine.heal();
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.servers[0].directory().current().member(&victims[1].id()).is_some());
    });
}

#[test]
fn an_outage_that_ends_just_within_the_grace_period_starts_no_repair() {
    World::run(5, async |world| {
        let cluster = fleet(&world).await;
        cluster.servers[4].machine.isolate();
        sleep(GRACE - Duration::from_secs(10)).await;
        cluster.servers[4].machine.heal();
        sleep(GRACE).await;
        assert_eq!(written(&cluster), 0);
    });
}

#[test]
fn a_receiver_that_can_dial_only_stewards_holds_up_no_repair() {
    World::run(6, async |world| {
        let cluster = fleet(&world).await;
        let receiver = &cluster.servers[7];
        let stewards = receiver.directory().network().stewards.clone();
        receiver.restart_as(receiver.disk.clone(), |host, config| {
            let host = Host::new(Arc::new(DialsOnly(host, stewards)));
            Some(Server::start(host, config))
        });
        cluster.servers[4].kill();
        heals_without(&cluster, &[]).await;
    });
}

#[test]
fn nor_does_one_that_can_dial_enough_holders_to_stay_on_the_roster() {
    World::run(6, async |world| {
        let cluster = fleet(&world).await;
        let (receiver, directory) = (&cluster.servers[7], cluster.servers[0].directory());
        let middles = cluster.house(House::Middle).map(|it| it.member.contact);
        let reached = middles.chain(directory.network().stewards.clone()).collect();
        receiver.restart_as(receiver.disk.clone(), |host, config| {
            Some(Server::start(Host::new(Arc::new(DialsOnly(host, reached))), config))
        });
        cluster.servers[4].kill();
        heals_without(&cluster, &[]).await;
        assert!(directory.current().member(&receiver.id()).is_some());
    });
}

/// Two holders of a block die, and the third cannot dial that block's next `blocked` candidates.
/// Returns whether it raised the alarm.
fn the_last_holder_cannot_dial(blocked: usize) -> bool {
    World::run(11, async |world| {
        let cluster = fleet(&world).await;
        let address = first_block(cluster.seed_stripes[0]);
        let (trio, directory) = (holders(&cluster, &address), cluster.servers[0].directory());
        let roster = directory.current();
        let placement = placement::Placement::of(roster.ring(), address.position());
        let blocked =
            Vec::from_iter(placement.candidates().iter().take(3 + blocked).map(|it| it.id()));
        let reached = roster.members().map(|it| it.contact).filter(|it| !blocked.contains(&it.id));
        let reached = reached.chain(directory.network().stewards.clone()).collect();
        trio[0].restart_as(trio[0].disk.clone(), |host, config| {
            Some(Server::start(Host::new(Arc::new(DialsOnly(host, reached))), config))
        });
        trio[1..].iter().for_each(|it| it.kill());
        heals_within(&cluster, P4).await;
        trio[0].metric("dial_alarm") == 1.0
    })
}

#[test]
fn a_last_holder_that_can_dial_no_other_is_replaced() {
    assert!(the_last_holder_cannot_dial(17));
}

#[test]
fn a_last_holder_that_can_dial_few_others_gives_its_blocks_to_those() {
    assert!(!the_last_holder_cannot_dial(10));
}

/// Two holders of a block die. The third can dial this many of 60, and none of its candidates.
async fn with_a_stranded_block(world: &World, reach: usize) -> (Cluster, SimServer) {
    let plan = ClusterSpec { servers: 90, slots: 64, grace: GRACE, ..Default::default() };
    let cluster = settled(world, plan).await;
    let address = first_block(cluster.seed_stripes[0]);
    let (trio, directory) = (holders(&cluster, &address), cluster.servers[0].directory());
    let roster = directory.current();
    let is_far = |it: &&SimServer| !placement::allows(roster.ring(), address.position(), &it.id());
    let reached = all_holders(&cluster).into_iter().filter(is_far).take(reach);
    let reached = reached.map(|it| it.member.contact).chain(directory.network().stewards.clone());
    trio[0].restart_as(trio[0].disk.clone(), |host, config| {
        Some(Server::start(Host::new(Arc::new(DialsOnly(host, reached.collect()))), config))
    });
    trio[1..].iter().for_each(|it| it.kill());
    let last = trio[0].clone();
    (cluster, last)
}

#[test]
fn a_last_holder_that_can_dial_few_of_a_large_fleet_is_replaced() {
    World::run(13, async |world| {
        let (cluster, last) = with_a_stranded_block(&world, 7).await;
        heals_within(&cluster, P4).await;
        assert_eq!(cluster.metric("dial_alarm"), 1.0);

        last.restart();
        sleep(GRACE).await;
        assert!(cluster.servers[0].directory().current().member(&last.id()).is_some());
    });
}

#[test]
fn a_last_holder_that_can_dial_half_and_none_of_a_blocks_candidates_gets_help() {
    World::run(13, async |world| {
        let (cluster, _) = with_a_stranded_block(&world, 32).await;
        sleep(P4).await;
        assert_eq!(short_of_copies(&cluster), 0, "a block keeps its only copy");
        let decoded = cluster.metric("repair_stripes_decoded");
        sleep(P4 / 3).await;
        assert_eq!(cluster.metric("repair_stripes_decoded"), decoded);
    });
}

#[test]
fn the_holders_that_are_left_of_a_large_fleet_do_not_blame_their_lines() {
    World::run(14, async |world| {
        let plan = ClusterSpec { servers: 90, slots: 64, ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        all_holders(&cluster)[8..].iter().for_each(|it| it.kill());
        for _ in 0..60 {
            sleep(Duration::from_secs(10)).await;
            assert_eq!(cluster.metric("dial_alarm"), 0.0);
        }
    });
}

#[test]
fn a_holder_does_not_blame_its_own_line_when_all_others_are_down() {
    World::run(12, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let all = all_holders(&cluster);
        all[1..].iter().for_each(|it| it.kill());
        for second in 0..400 {
            if second == 200 {
                all[1].restart();
            }
            sleep(Duration::from_secs(1)).await;
            assert_eq!(all[0].metric("dial_alarm"), 0.0);
        }
    });
}

#[test]
fn a_disk_that_loses_writes_is_passed_over() {
    World::run(7, async |world| {
        let cluster = fleet(&world).await;
        let liar = &cluster.servers[7];
        liar.disk.set_losing_writes(true);
        cluster.servers[4].kill();
        heals_without(&cluster, &[]).await;
        assert_eq!(disk_state(liar), DiskState::RefusingWrites);
    });
}

#[test]
fn a_disk_that_loses_writes_seconds_later_is_passed_over() {
    World::run(8, async |world| {
        let cluster = fleet(&world).await;
        let liar = &cluster.servers[7];
        let worn = liar.disk.snapshot();
        cluster.servers[4].kill();
        for _ in 0..WITH_SLACK.as_secs() / 5 {
            sleep(Duration::from_secs(5)).await;
            liar.disk.restore(worn.clone());
        }
        assert_eq!(cluster.census().under_replicated(), 0);
        assert_eq!(disk_state(liar), DiskState::RefusingWrites);
    });
}

#[test]
fn passing_read_errors_leave_no_block_in_two_slots() {
    World::run(9, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (server, store) = (&cluster.servers[4], cluster.servers[4].store());
        let room = store.room();
        server.disk.set_failing_reads(true);
        assert!(store.positions(..).into_iter().all(|it| store.get_at(it).is_err()));
        server.disk.set_failing_reads(false);
        heals_within(&cluster, PROMPT).await;
        assert_eq!(store.room(), room);
    });
}

/// A machine behind a firewall that lets it dial only these.
struct DialsOnly(Host, Vec<Contact>);

impl Platform for DialsOnly {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.0.platform().spawn(pool, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.platform().spawn_blocking(job);
    }

    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        if self.1.contains(to) { self.0.platform().dial(to) } else { Box::pin(pending()) }
    }

    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>> {
        self.0.platform().accept()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.0.platform().fill_random(bytes);
    }

    fn unix_time(&self) -> Duration {
        self.0.unix_time()
    }
}
