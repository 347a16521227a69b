//! One house is full or silent, and the other has room.

use rand::Rng;
use shelf_client::PublishError;
use shelf_format::{STRIPE_DATA_BYTES, Stripe};
use shelf_net::lane::Lane;
use shelf_server::steward::Order;

use super::*;

/// Four couriers and twelve middles, all of one size. The couriers fill up first.
async fn lopsided(world: &World, slots: usize) -> Cluster {
    let plan = ClusterSpec { newcomers: 24, slots, ..ClusterSpec::default() };
    let cluster = settled(world, plan).await;
    for middle in cluster.house(House::Middle).skip(4) {
        assert_eq!(cluster.order(Order::Admit(middle.member)).await, 3);
    }
    sleep(2 * PROMPT).await;
    cluster
}

/// Saves a stripe on three middles for each block, as versions up to 0.4 did when the couriers were full.
fn plant_on_middles(cluster: &mut Cluster) {
    plant_copies_on_middles(cluster, 3);
}

fn plant_copies_on_middles(cluster: &mut Cluster, copies: usize) {
    let roster = cluster.servers[0].directory().current();
    let stripe = Stripe::padded(&[], &cluster.world.rng().random());
    let stamp = cluster.pass.stamp(&stripe.name());
    for block in (0..COLUMNS as u8).map(|column| stripe.block(column, stamp)) {
        for middle in roster.ring().candidates(block.address.position(), House::Middle).take(copies)
        {
            cluster.server(&middle.id()).store().put(std::slice::from_ref(&block)).unwrap();
        }
    }
    cluster.seed_stripes.push(stripe.name());
}

fn in_one_house(cluster: &Cluster, stripes: impl IntoIterator<Item = StripeName>) -> usize {
    let is_in_one = |address: &BlockAddress| {
        let holders = holders(cluster, address);
        holders.iter().all(|it| it.member.house == holders[0].member.house)
    };
    stripes.into_iter().flat_map(addresses).filter(is_in_one).count()
}

#[test]
fn a_stripe_that_was_saved_in_one_house_is_repaired_and_moves_into_both() {
    World::run(1, async |world| {
        let mut cluster =
            settled(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() }).await;
        (0..3).for_each(|_| plant_on_middles(&mut cluster));
        all_holders(&cluster).iter().for_each(|it| it.restart());
        sleep(Duration::from_secs(1)).await;
        cluster.servers[1].kill();
        heals_within(&cluster, cluster.plan.grace + PROMPT).await;
        sleep(3 * cluster.plan.grace).await;
        assert_in_place(&cluster);
    });
}

/// Those versions never repaired it. These are also the disks of a house that made the stripe up.
#[test]
fn a_stripe_that_was_saved_in_one_house_heals_from_one_copy_of_each_block() {
    World::run(6, async |world| {
        let mut cluster = settled(&world, ClusterSpec::default()).await;
        plant_copies_on_middles(&mut cluster, 1);
        // Two middles are left, so only a courier can take a third copy.
        [1, 4].iter().for_each(|it| _ = cluster.servers[*it].with(|server| server.retire()));
        all_holders(&cluster)
            .iter()
            .filter(|it| !it.status().unwrap().retiring)
            .for_each(|it| it.restart());
        sleep(P4 / 6).await;
        [1, 4].iter().for_each(|it| cluster.servers[*it].kill());
        assert_eq!(cluster.census().copies(), all_copies(&cluster));
        assert_eq!(short_of_copies(&cluster), 0);
    });
}

#[test]
fn a_stripe_that_was_saved_in_one_house_serves_as_a_randomizer() {
    World::run(2, async |world| {
        let plan = ClusterSpec { seed_stripes: 0, ..ClusterSpec::default() };
        let mut cluster = settled(&world, plan).await;
        (0..4).for_each(|_| plant_on_middles(&mut cluster));
        let content = world.random_bytes(10_000);
        let key = cluster.publish(&content).await.unwrap();
        assert!(cluster.fetch(&key).await.unwrap() == content);
    });
}

#[test]
fn a_paused_holder_is_replaced_so_that_both_houses_have_every_block() {
    World::run(3, async |world| {
        let plan = ClusterSpec { grace: Duration::from_secs(300), ..ClusterSpec::default() };
        let cluster = settled(&world, plan).await;
        cluster.servers[1].machine.pause();
        cluster.publish(&world.random_bytes(3_000_000)).await.unwrap();
        // Nor does repair move the copies into one.
        for _ in 0..2 {
            assert_eq!(in_one_house(&cluster, cluster.census().stripes()), 0);
            sleep(4 * PROMPT).await;
        }
    });
}

#[test]
fn a_network_says_full_when_one_house_is_and_repairs_all_that_it_saved() {
    World::run(4, async |world| {
        let cluster = lopsided(&world, 219).await;
        let (client, mut saved) = (cluster.client(Lane::Newsroom).await, Vec::new());
        loop {
            let uploaded = || cluster.metric("holder_published_blocks");
            let (content, before) = (world.random_bytes(10_000), uploaded());
            match client.publish_bytes("file", content.clone()).await {
                Ok(key) => saved.push((key, content)),
                Err(PublishError::NetworkFull) => {
                    assert_eq!(uploaded(), before, "it uploaded, and so had paid");
                    break;
                }
                Err(error) => panic!("{error:?}"),
            }
        }
        let stripes = cluster.census().stripes();
        assert!(saved.len() >= 10, "{} files", saved.len());
        sleep(2 * PROMPT).await;
        assert_eq!(in_one_house(&cluster, stripes), 0);
        cluster.servers[1].kill();
        sleep(cluster.plan.grace + PROMPT).await;
        assert_eq!(cluster.census().under_replicated(), 0);
        for (key, content) in saved {
            assert!(client.fetch_bytes(&key).await.unwrap() == content);
        }
    });
}

#[test]
fn a_slow_publish_is_refused_at_once_or_saved_and_never_evicts_itself() {
    // The couriers have room for about 26 stripes, and the middles for far more.
    for (stripes, fits) in [(38, false), (24, true)] {
        World::run(5, async |world| {
            let cluster = lopsided(&world, 408).await;
            let client = cluster.client(Lane::Desk).await;
            let content = world.random_bytes(stripes * STRIPE_DATA_BYTES - 100_000);
            let outcome = client.publish_bytes("file", content).await;
            if fits {
                outcome.unwrap();
                assert_eq!(cluster.census().under_replicated(), 0);
            } else {
                assert!(matches!(outcome, Err(PublishError::NetworkFull)), "{outcome:?}");
                assert_eq!(cluster.metric("holder_published_blocks"), 0.0);
            }
        });
    }
}
