//! Fleets whose disks or operators differ much in size (B1002, B1003).

use shelf_client::PublishError;
use shelf_format::{PARITY_COLUMNS, Stripe};
use shelf_net::{
    lane::Lane,
    receipt::{Receipt, Shortfall, Stage, StripeReceipts},
    rpc::Peers,
};
use shelf_server::repair::calls::{AskExposure, Exposed};

use super::*;

/// A tenth of the servers has 32 times the disk of the others.
fn uneven(servers: usize, slots: usize) -> ClusterSpec {
    ClusterSpec { servers, slots, large: Some((servers / 10, 32)), ..ClusterSpec::default() }
}

fn largest_tenth(cluster: &Cluster) -> Vec<&SimServer> {
    all_holders(cluster)[..cluster.plan.servers / 10].to_vec()
}

/// Adds stripes where version 0.6 put them, and restarts every holder.
fn upgraded_with(stripes: u8, mut cluster: Cluster) -> Cluster {
    let roster = cluster.servers[0].directory().current();
    for stripe in (0..stripes).map(|it| Stripe::padded(&[], &[it; 32])) {
        for address in addresses(stripe.name()) {
            let block = [stripe.block(address.column, cluster.pass.stamp(&stripe.name()))];
            for holder in placement::former_holders(roster.ring(), address.position()) {
                cluster.server(&holder.id()).store().put(&block).unwrap();
            }
        }
        cluster.seed_stripes.push(stripe.name());
    }
    all_holders(&cluster).iter().for_each(|it| it.restart());
    cluster
}

/// What the first large holder tells a steward.
async fn exposure(cluster: &Cluster) -> u8 {
    exposed(cluster).await.unmoved
}

async fn exposed(cluster: &Cluster) -> Exposed {
    let steward = &cluster.stewards[0].machine;
    let peers = Peers::new(steward.host(), steward.contact().id);
    peers.call(&cluster.servers[1].member.contact, &AskExposure, PROMPT).await.unwrap().unwrap()
}

#[test]
fn b2421_a_holder_tells_the_stewards_of_lost_copies_until_they_are_made_again() {
    World::run(1, async |world| {
        let spec = ClusterSpec { servers: 30, slots: 600, seed_stripes: 40, ..Default::default() };
        let cluster = settled(&world, spec).await;
        assert_eq!(exposed(&cluster).await.short, 0);
        [2, 4, 5].iter().for_each(|it| cluster.servers[*it].kill());
        let mut most = 0;
        for _ in 0..2000 {
            sleep(Duration::from_millis(50)).await;
            most = most.max(exposed(&cluster).await.short);
        }
        assert!(most > 10, "{most}");
        sleep(Duration::from_secs(300)).await;
        assert_eq!(exposed(&cluster).await.short, 0);
    });
}

#[test]
fn every_file_of_a_full_network_outlasts_its_largest_tenth() {
    crate::in_parallel([30, 60], |servers| {
        World::run(1, async |world| {
            let cluster = settled(&world, uneven(*servers, 3930 / servers)).await;
            let (client, mut files) = (cluster.client(Lane::Desk).await, Vec::new());
            let refusal = loop {
                let content = world.random_bytes(900_000);
                match client.publish_bytes("file", content.clone()).await {
                    Ok(key) => files.push((key, content)),
                    Err(refusal) => break refusal,
                }
            };
            assert!(matches!(refusal, PublishError::NetworkFull) && files.len() > 5, "{refusal}");
            largest_tenth(&cluster).iter().for_each(|it| it.kill());
            let reader = cluster.client(Lane::Desk).await;
            for (key, content) in files {
                assert!(reader.fetch_bytes(&key).await.unwrap() == content);
            }
        });
    });
}

/// A fleet of 60, with stripes from when it had only its first three holders.
fn grown(world: &World) -> Cluster {
    let spec = ClusterSpec { servers: 60, slots: 600, ..ClusterSpec::default() };
    let mut cluster = Cluster::start(world, spec);
    for stripe in (0..15).map(|it| Stripe::padded(&[], &[it; 32])) {
        for address in addresses(stripe.name()) {
            let block = [stripe.block(address.column, cluster.pass.stamp(&stripe.name()))];
            all_holders(&cluster)[..3].iter().for_each(|it| it.store().put(&block).unwrap());
        }
        cluster.seed_stripes.push(stripe.name());
    }
    all_holders(&cluster)[..3].iter().for_each(|it| it.restart());
    cluster
}

#[test]
fn b2200_the_founders_of_a_fleet_that_has_grown_say_that_their_blocks_have_yet_to_move() {
    World::run(2, async |world| {
        let cluster = grown(&world);
        // Surveys pass, and blocks do not.
        let narrow = world.tap(|packet| packet.reset = packet.bytes.len() > 8000);
        sleep(PROMPT).await;
        assert!(exposure(&cluster).await > 50);
        drop(narrow);
        sleep(Duration::from_secs(1800)).await;
        assert_eq!(exposure(&cluster).await, 0);
    });
}

#[test]
fn what_0_6_left_on_the_largest_tenth_moves_and_the_stewards_see_when() {
    World::run(2, async |world| {
        let cluster = upgraded_with(20, Cluster::start(&world, uneven(90, 60)));
        assert!(exposure(&cluster).await > 50);
        sleep(4 * PROMPT).await;
        assert_eq!(exposure(&cluster).await, 0);
        assert_in_place(&cluster);
        assert!(written(&cluster) < all_copies(&cluster));
        largest_tenth(&cluster).iter().for_each(|it| it.kill());
        let lost = |it| addresses(it).filter(|it| holders(&cluster, it).is_empty()).count();
        assert!(cluster.seed_stripes.iter().all(|it| lost(*it) <= PARITY_COLUMNS));
        heals_within(&cluster, cluster.plan.grace + 4 * PROMPT).await;
    });
}

/// In these runs, some rightful holders are full at first, and have room a few seconds later.
#[test]
fn b2100_a_fallback_that_had_settled_hears_when_another_holder_has_moved_its_block() {
    crate::in_parallel([1, 8], |seed| {
        World::run(*seed, async |world| {
            let cluster = upgraded_with(20, Cluster::start(&world, uneven(90, 60)));
            assert!(exposure(&cluster).await > 50);
            sleep(4 * PROMPT).await;
            assert_in_place(&cluster);
        });
    });
}

#[test]
fn b1580_once_most_large_holders_have_died_the_rest_cannot_destroy_a_file() {
    the_last_large_holders_cannot_destroy_a_file(SimServer::kill);
}

/// B1700.
#[test]
fn nor_once_they_have_retired_and_still_run() {
    the_last_large_holders_cannot_destroy_a_file(|it| _ = it.with(|server| server.retire()));
}

fn the_last_large_holders_cannot_destroy_a_file(leave: fn(&SimServer)) {
    crate::in_parallel([(36, 9, 3), (72, 18, 6)], |&(servers, large, left)| {
        World::run(6, async |world| {
            let plan = ClusterSpec { large: Some((large, 32)), ..uneven(servers, 100) };
            let cluster = settled(&world, plan).await;
            let all = all_holders(&cluster);
            let (last, dying) = all[..large].split_at(left);
            for pair in dying.chunks(2) {
                pair.iter().for_each(|it| leave(it));
                heals_within(&cluster, cluster.plan.grace + 4 * PROMPT).await;
            }
            sleep(cluster.plan.grace + 4 * PROMPT).await;
            assert_in_place(&cluster);
            let key = cluster.publish(&"memo".into()).await.unwrap();
            last.iter().for_each(|it| it.kill());
            let lost = |it| addresses(it).filter(|it| holders(&cluster, it).is_empty()).count();
            assert!(cluster.seed_stripes.iter().all(|it| lost(*it) <= PARITY_COLUMNS / 2));
            assert_eq!(cluster.client(Lane::Desk).await.fetch_bytes(&key).await.unwrap(), "memo");
        });
    });
}

/// Nine of 32 servers are large, and six of those leave.
fn the_last_three_of_few_cannot_destroy_a_file(leave: fn(&SimServer)) {
    World::run(7, async |world| {
        let cluster =
            settled(&world, ClusterSpec { large: Some((9, 32)), ..uneven(32, 100) }).await;
        let (all, old) = (all_holders(&cluster), cluster.publish(&"old".into()).await.unwrap());
        for pair in all[3..9].chunks(2) {
            pair.iter().for_each(|it| leave(it));
            sleep(cluster.plan.grace + 4 * PROMPT).await;
        }
        let new = cluster.publish(&"new".into()).await.unwrap();
        all[..9].iter().for_each(|it| it.kill());
        let lost = |it| addresses(it).filter(|it| holders(&cluster, it).is_empty()).count();
        assert!(cluster.seed_stripes.iter().all(|it| lost(*it) <= PARITY_COLUMNS / 2));
        assert_eq!(cluster.fetch(&old).await.unwrap(), "old");
        assert_eq!(cluster.fetch(&new).await.unwrap(), "new");
    });
}

#[test]
fn b2004_the_bound_holds_when_deaths_leave_under_30_servers() {
    the_last_three_of_few_cannot_destroy_a_file(SimServer::kill);
}

#[test]
fn b2004_and_when_retirements_do() {
    the_last_three_of_few_cannot_destroy_a_file(|it| _ = it.with(|server| server.retire()));
}

#[test]
fn b2004_and_while_retirements_last() {
    the_last_three_of_few_cannot_destroy_a_file(|it| {
        it.disk.set_read_only(true);
        it.with(|server| server.retire());
    });
}

/// `server check` tells one that the stewards miss to look at its firewall.
#[test]
fn b2003_the_stewards_do_not_miss_a_retired_holder_that_runs() {
    World::run(7, async |world| {
        let cluster = settled(&world, uneven(32, 100)).await;
        let leaver = &cluster.servers[31];
        leaver.with(|server| server.retire());
        sleep(cluster.plan.grace + 4 * PROMPT).await;
        assert_eq!(leaver.metric("retired"), 1.0);
        assert!(leaver.directory().current().member(&leaver.id()).is_some());
    });
}

#[test]
fn b2340_the_heirs_of_retired_holders_that_run_do_not_call_their_blocks_exposed() {
    World::run(7, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 30, ..ClusterSpec::default() }).await;
        all_holders(&cluster)[10..18].iter().for_each(|it| _ = it.with(|server| server.retire()));
        sleep(cluster.plan.grace + 8 * PROMPT).await;
        assert_in_place(&cluster);
        assert_eq!(exposure(&cluster).await, 0);
    });
}

/// Their disks cannot erase, so they stay in the roster, as large ones do for hours.
#[test]
fn b1583_publishes_go_on_while_most_holders_retire() {
    World::run(8, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 20, ..ClusterSpec::default() }).await;
        for holder in &all_holders(&cluster)[..9] {
            holder.disk.set_read_only(true);
            holder.with(|server| server.retire());
        }
        sleep(PROMPT).await;
        let content = world.random_bytes(3_000_000);
        let key = cluster.publish(&content).await.unwrap();
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

#[test]
fn what_has_no_room_to_move_keeps_its_copies_and_leaves_the_reserve_for_repair() {
    World::run(3, async |world| {
        let cluster = upgraded_with(80, Cluster::start(&world, uneven(90, 40)));
        sleep(8 * PROMPT).await;
        assert!(exposure(&cluster).await > 20);
        assert_eq!((short_of_copies(&cluster), cluster.metric("repair_charged_blocks")), (0, 0.0));
        assert!(all_holders(&cluster).iter().all(|it| it.store().room() >= it.store().slots() / 5));
        assert!(matches!(cluster.publish(&"memo".into()).await, Err(PublishError::NetworkFull)));
        cluster.servers[2].kill();
        heals_within(&cluster, cluster.plan.grace + 4 * PROMPT).await;
    });
}

#[test]
fn a_stripe_that_only_the_largest_tenth_has_is_not_saved() {
    World::run(5, async |world| {
        let cluster = Cluster::start(&world, uneven(30, 40));
        let (stripe, mut receipts) = (cluster.seed_stripes[0], StripeReceipts::default());
        let roster = cluster.network.directory().current();
        for address in addresses(stripe) {
            let is_exposed = usize::from(address.column) <= PARITY_COLUMNS;
            for signer in
                if is_exposed { largest_tenth(&cluster) } else { holders(&cluster, &address) }
            {
                receipts.add(
                    address.column,
                    Receipt::sign(&signer.identity, &address, &[0; 16], Stage::Sealed),
                );
            }
        }
        assert_eq!(
            receipts.check(&stripe, &[0; 16], &roster, Stage::Sealed),
            Err(Shortfall::Exposed)
        );
    });
}

#[test]
fn beside_two_large_operators_a_small_one_retires_and_publishes_go_on() {
    World::run(4, async |world| {
        let plan = ClusterSpec { large_operators: 12, large: Some((24, 3)), ..uneven(48, 200) };
        let cluster = settled(&world, plan).await;
        let retiring = &cluster.servers[46];
        retiring.with(|server| server.retire());
        cluster.publish(&world.random_bytes(4_000_000)).await.unwrap();
        sleep(4 * PROMPT).await;
        assert!(retiring.store().is_empty());
    });
}

#[test]
#[should_panic(expected = "B1703: NetworkFull")]
fn known_bug_b1703_the_room_of_large_disks_counts_after_others_have_died() {
    World::run(9, async |world| {
        let plan = ClusterSpec { large: Some((12, 32)), seed_stripes: 20, ..uneven(30, 12) };
        let cluster = settled(&world, plan).await;
        cluster.publish(&"old".into()).await.unwrap();
        all_holders(&cluster)[6..12].iter().for_each(|it| it.kill());
        sleep(cluster.plan.grace + 4 * PROMPT).await;
        cluster.publish(&"new".into()).await.expect("B1703");
    });
}

/// Publishes with so many of the 20 middles full.
fn publish_beside_full_middles(full: usize, bytes: usize) {
    World::run(10, async |world| {
        let plan = ClusterSpec { servers: 60, seed_stripes: 8, ..ClusterSpec::default() };
        let cluster = Cluster::start(&world, plan);
        for middle in cluster.house(House::Middle).take(full) {
            move_to_a_disk_of(middle.store().len() * 5 / 4, middle, &cluster);
        }
        sleep(PROMPT).await;
        let content = world.random_bytes(bytes);
        let key = cluster.publish(&content).await.expect("B2007");
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

/// Only one block in 60 finds all ten of its candidates among the middles full, and may go further.
#[test]
fn b2007_a_file_fits_while_a_quarter_of_a_house_has_room() {
    publish_beside_full_middles(15, 5_000_000);
}

/// One stripe in 300 would find no place, so a small file nearly always would.
#[test]
#[should_panic(expected = "B2007: NetworkFull")]
fn known_bug_b2007_a_small_file_fits_while_a_fifth_of_a_house_has_room() {
    publish_beside_full_middles(16, 4);
}
