//! Repair with no reader and no key, over the real servers and stewards.

use std::time::Duration;

use shelf_format::{BLOCK_BYTES, BlockAddress, COLUMNS, Stripe, StripeName};
use shelf_net::{errand::Errand, lane::Lane, roster::House};
use shelf_server::Limits;
use shelf_sim::{
    Cluster, Plan, World,
    cluster::{SimServer, addresses},
};
use tokio::time::sleep;

/// How long after the grace period a small network may take to heal.
const PROMPT: Duration = Duration::from_secs(15);
const P4: Duration = Duration::from_secs(30 * 60);

/// A cluster whose servers have been up for a while, and have nothing left to do.
async fn settled(world: &World, plan: Plan) -> Cluster {
    let cluster = Cluster::start(world, plan);
    sleep(Duration::from_secs(40)).await;
    assert_eq!(written(&cluster), 0);
    cluster
}

fn written(cluster: &Cluster) -> usize {
    cluster.metric("holder_repaired_blocks") as usize
}

fn all_copies(cluster: &Cluster) -> usize {
    cluster.seed_stripes.len() * COLUMNS * 3
}

fn holders<'a>(cluster: &'a Cluster, address: &BlockAddress) -> Vec<&'a SimServer> {
    cluster.running().filter(|server| server.store().contains(address)).collect()
}

fn short_of_copies(cluster: &Cluster) -> usize {
    let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
    blocks.filter(|address| holders(cluster, address).len() < 3).count()
}

/// Waits for three copies of every block, and then reads the disks to be sure.
async fn heals_within(cluster: &Cluster, limit: Duration) {
    let start = cluster.world.elapsed();
    while short_of_copies(cluster) > 0 {
        let taken = cluster.world.elapsed() - start;
        assert!(taken < limit, "{} blocks are short after {taken:?}", short_of_copies(cluster));
        sleep(limit / 100).await;
    }
    println!("healed in {:?}", cluster.world.elapsed() - start);
    let census = cluster.census();
    assert_eq!((census.blocks() * 3, census.under_replicated()), (all_copies(cluster), 0));
}

/// Each block is on exactly the first candidate of each house.
fn assert_in_place(cluster: &Cluster) {
    let roster = cluster.running().next().unwrap().directory().current();
    for address in cluster.seed_stripes.iter().copied().flat_map(addresses) {
        for house in House::ALL {
            let first = roster.ring().candidates(address.position(), house).next().unwrap();
            assert!(cluster.server(&first.id()).store().contains(&address));
        }
    }
    assert_eq!(cluster.census().copies(), all_copies(cluster));
}

fn first_block(stripe: StripeName) -> BlockAddress {
    BlockAddress { stripe, column: 0 }
}

#[test]
fn a_lost_server_is_replaced_promptly_with_each_copy_sent_once() {
    World::run(1, async |world| {
        let cluster = settled(&world, Plan::default()).await;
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
        let cluster = settled(&world, Plan::default()).await;
        cluster.servers[0].kill();
        cluster.servers[1].machine.pause();
        // Its first sweep meets both absences.
        cluster.servers[2].restart();
        sleep(cluster.plan.grace / 2).await;
        cluster.servers[0].restart();
        cluster.servers[1].machine.resume();
        sleep(5 * cluster.plan.grace).await;
        assert_eq!(written(&cluster), 0);
        assert_in_place(&cluster);
    });
}

#[test]
fn copies_go_back_to_a_server_that_returns_and_the_surplus_goes() {
    World::run(3, async |world| {
        let cluster = settled(&world, Plan::default()).await;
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
            let cluster = settled(&world, Plan::default()).await;
            let victims = holders(&cluster, &first_block(cluster.seed_stripes[0]));
            let lost: usize = victims.iter().map(|victim| victim.store().len()).sum();
            victims.iter().for_each(|victim| victim.wipe());
            let census = cluster.census();
            let stripes = cluster.seed_stripes.iter();
            let broken = stripes.filter(|stripe| census.copies_min(**stripe) == 0).count();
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
fn a_block_that_lay_with_stand_ins_is_decoded_promptly() {
    World::run(19, async |world| {
        let cluster = settled(&world, Plan { servers: 18, ..Plan::default() }).await;
        // With no room among the guards, all three copies are in the other two houses.
        cluster.house(House::Guard).for_each(|guard| guard.with(|it| it.retire()).unwrap());
        sleep(3 * cluster.plan.grace).await;
        assert!(cluster.house(House::Guard).all(|guard| guard.store().is_empty()));
        holders(&cluster, &first_block(cluster.seed_stripes[0])).iter().for_each(|it| it.kill());
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
    });
}

#[test]
fn an_old_disk_catches_up() {
    World::run(8, async |world| {
        let mut cluster = settled(&world, Plan::default()).await;
        let old = cluster.servers[3].disk.snapshot();
        let newer = [cluster.plant_random(), cluster.plant_random()];
        cluster.seed_stripes.extend(newer);
        cluster.servers[3].kill();
        cluster.servers[3].disk.restore(old);
        cluster.servers[3].restart();
        assert!(short_of_copies(&cluster) > 0);
        heals_within(&cluster, PROMPT).await;
        assert_in_place(&cluster);
    });
}

#[test]
fn the_scrub_finds_rot_that_nobody_reads() {
    World::run(9, async |world| {
        let cluster = settled(&world, Plan { slots: 60, ..Plan::default() }).await;
        // No courier reads from a guard, so only the scrub can find this.
        cluster.servers[0].disk.rot(40);
        assert!(cluster.census().under_replicated() > 0);
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
    });
}

#[test]
fn a_read_only_server_is_passed_over_and_refills_when_it_can_write() {
    World::run(10, async |world| {
        let cluster = settled(&world, Plan::default()).await;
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
        // A house holds 96 blocks, which two of its servers cannot.
        let cluster = settled(&world, Plan { slots: 40, ..Plan::default() }).await;
        cluster.house(House::Middle).take(2).for_each(SimServer::kill);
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
        let cluster = settled(&world, Plan::default()).await;
        let retiring = [&cluster.servers[0], &cluster.servers[1], &cluster.servers[3]];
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
        let cluster = settled(&world, Plan { slots: 60, ..Plan::default() }).await;
        let retiring = &cluster.servers[1];
        let blocks = cluster.seed_stripes.iter().copied().flat_map(addresses);
        let mut held: Vec<_> = blocks.filter(|it| retiring.store().contains(it)).collect();
        // Between two scrubs, so their indexes still list the blocks.
        sleep(cluster.plan.grace / 2).await;
        cluster.house(House::Guard).for_each(|guard| guard.disk.rot(20));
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
fn guards_get_no_block_of_an_unfinished_publish() {
    World::run(17, async |world| {
        let mut cluster = settled(&world, Plan::default()).await;
        let (filler, nonce) = ([7; 32], [0; 16]);
        let name = Stripe::padded(&[], &filler).name();
        let stamp = cluster.pass.stamp(&name);
        let courier = cluster.servers[2].clone();
        let run = async |errand| {
            let inner = courier.with(|server| server.courier().clone()).unwrap();
            courier.machine.spawn(async move { inner.answer(errand).await }).await.unwrap().unwrap()
        };
        run(Errand::Store { name, stamp, filler, nonce, used: Default::default() }).await;

        // Each of these sets off rounds all over the ring.
        cluster.servers[0].wipe();
        cluster.servers[0].restart();
        cluster.servers[4].kill();
        sleep(10 * cluster.plan.grace).await;
        assert_eq!(short_of_copies(&cluster), 0);
        for guard in cluster.house(House::Guard) {
            assert!(addresses(name).all(|address| !guard.store().contains(&address)));
        }

        run(Errand::seal(name, [0; 16], &cluster.pass)).await;
        cluster.seed_stripes.push(name);
        assert_in_place(&cluster);
    });
}

#[test]
fn a_copy_parked_during_an_absence_moves_to_its_rightful_holder() {
    World::run(18, async |world| {
        let mut cluster = settled(&world, Plan::default()).await;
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

/// Loses servers under a cap at which each server's share takes two hours, as at full size.
fn heals_under_the_cap(seed: u64, strike: fn(&Cluster)) {
    let (servers, seed_stripes) = (30, 100);
    let bytes_each = seed_stripes * COLUMNS * 3 * BLOCK_BYTES / servers;
    let rate = bytes_each as u64 / 7200;
    let limits = Limits { repair_rate: Some(rate), ..Limits::default() };
    let grace = Duration::from_secs(300);
    World::run(seed, async |world| {
        let plan = Plan { servers, seed_stripes, grace, limits, ..Plan::default() };
        let cluster = settled(&world, plan).await;
        strike(&cluster);
        let start = world.elapsed();
        heals_within(&cluster, P4).await;
        let allowed = (world.elapsed() - start).as_secs() * rate / BLOCK_BYTES as u64 + 3;
        for server in cluster.running() {
            for name in ["repair_blocks_sent", "repair_blocks_received"] {
                assert!(server.metric(name) as u64 <= allowed);
            }
        }
    });
}

#[test]
fn a_tenth_of_each_house_heals_under_the_cap() {
    heals_under_the_cap(14, |cluster| cluster.servers[..3].iter().for_each(SimServer::kill));
}

#[test]
fn a_loss_in_one_house_heals_under_the_cap() {
    heals_under_the_cap(15, |cluster| {
        cluster.house(House::Guard).take(3).for_each(SimServer::kill)
    });
}

#[test]
fn a_wiped_server_heals_under_the_cap() {
    heals_under_the_cap(16, |cluster| {
        cluster.servers[7].wipe();
        cluster.servers[7].restart();
    });
}
