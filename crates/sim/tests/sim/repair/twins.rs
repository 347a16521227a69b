//! Two blocks at one ring position.

use shelf_format::{BLOCK_BYTES, Block, CheckedBlock, STRIPE_DATA_BYTES, Stamp, Stripe};

use super::*;

/// A block of zeros, with eight bytes in its proof that a search has found.
fn forged(found: u64) -> CheckedBlock {
    let (data, mut proof) = (vec![0; BLOCK_BYTES], [[0; 32]; 5]);
    proof[4][..8].copy_from_slice(&found.to_le_bytes());
    let parent = |left: [u8; 32], right: &[u8; 32]| {
        blake3::derive_key("lanternshelf 1 stripe node", &[left, *right].concat())
    };
    let root = proof.iter().fold(blake3::derive_key("lanternshelf 1 block", &data), parent);
    let address = first_block(StripeName(root));
    Block { address, proof, stamp: Stamp::NONE, data: data.into() }.check().unwrap()
}

/// Two such blocks at one position, from a search of 5 billion.
fn twins() -> [CheckedBlock; 2] {
    let twins = [0x72d4_ec45_f185_ed4f, 0x9cfe_3487_bbac_6f37].map(forged);
    assert_eq!(twins[0].address.position(), twins[1].address.position());
    twins
}

fn copies<'a>(cluster: &'a Cluster, block: &CheckedBlock) -> Vec<&'a SimServer> {
    cluster.running().filter(|it| it.store().get(&block.address).unwrap().is_some()).collect()
}

/// Runs `plot` on the twins' rightful holders, and expects three copies of each and no blame.
fn both_heal(seed: u64, plot: fn(&Cluster, &[&SimServer])) {
    World::run(seed, async |world| {
        let cluster = settled(&world, ClusterSpec { servers: 18, ..ClusterSpec::default() }).await;
        let (twins, roster) = (twins(), cluster.servers[0].directory().current());
        let rightful = placement::holders(roster.ring(), twins[0].address.position());
        let rightful = Vec::from_iter(rightful.iter().map(|it| cluster.server(&it.id())));
        rightful.iter().for_each(|it| it.store().put(&twins).unwrap());
        plot(&cluster, &rightful);
        sleep(P4 / 2).await;
        let staying = |it: &&SimServer| !it.status().unwrap().retiring;
        for block in &twins {
            let copies = copies(&cluster, block);
            assert!(copies.len() == 3 && copies.iter().all(staying), "{} copies", copies.len());
        }
        assert_eq!(cluster.metric("repair_failed_audits"), 0.0);
    });
}

#[test]
fn both_get_their_third_copy_after_a_loss() {
    both_heal(1, |_, rightful| rightful[0].kill());
}

#[test]
fn both_are_handed_over_by_a_holder_that_retires() {
    both_heal(2, |_, rightful| _ = rightful[0].with(|server| server.retire()));
}

#[test]
fn a_holder_that_lost_one_of_them_gets_it_back() {
    both_heal(3, |_, rightful| rightful[1].store().remove(&twins()[1].address).unwrap());
}

#[test]
fn one_that_only_a_fallback_has_reaches_the_holders_of_the_other() {
    both_heal(4, |cluster, rightful| {
        let [_, second] = twins();
        rightful.iter().for_each(|it| it.store().remove(&second.address).unwrap());
        let is_other = |it: &&SimServer| rightful.iter().all(|holder| holder.id() != it.id());
        let fallback = all_holders(cluster).into_iter().find(is_other).unwrap();
        fallback.store().put(&[second]).unwrap();
        fallback.restart();
    });
}

/// Plants a whole stripe, and gives one of its blocks and a twin of that. The search set the
/// blocks of 2^26 such stripes against 5 billion forged ones.
fn plant_with_twin(cluster: &Cluster) -> [CheckedBlock; 2] {
    let (mut data, twin) = (vec![0; STRIPE_DATA_BYTES], forged(0x7_0000_49bd_7508));
    data[BLOCK_BYTES - 4..BLOCK_BYTES].copy_from_slice(&u32::to_le_bytes(11_036_723));
    let (stripe, roster) = (Stripe::encode(data.into()), cluster.servers[0].directory().current());
    let blocks = Vec::from_iter((0..COLUMNS as u8).map(|it| stripe.block(it, Stamp::NONE)));
    for block in &blocks {
        for holder in placement::holders(roster.ring(), block.address.position()) {
            cluster.server(&holder.id()).store().put(std::slice::from_ref(block)).unwrap();
        }
    }
    let real = blocks.into_iter().find(|it| it.address.position() == twin.address.position());
    [real.unwrap(), twin]
}

#[test]
fn k33_one_that_has_lost_every_copy_is_rebuilt_although_the_other_has_three() {
    for is_raid in [true, false] {
        World::run(5, async |world| {
            let cluster = settled(&world, ClusterSpec { servers: 30, ..Default::default() }).await;
            let ([lost, twin], roster) =
                (plant_with_twin(&cluster), cluster.servers[0].directory().current());
            let rightful = copies(&cluster, &lost);
            let place = placement::Placement::of(roster.ring(), lost.address.position());
            let heirs = place.choose(|it| !is_raid || !place.holders().contains(&it));
            for holder in &rightful {
                if is_raid { holder.kill() } else { holder.store().remove(&lost.address).unwrap() }
            }
            for heir in heirs {
                cluster.server(&heir.id()).store().put(std::slice::from_ref(&twin)).unwrap();
            }
            // With no change of the roster, it is for the scrub to find.
            sleep(if is_raid { cluster.plan.grace + 4 * PROMPT } else { P4 }).await;
            assert_eq!([&lost, &twin].map(|it| copies(&cluster, it).len()), [3, 3], "K33");
            assert_eq!(cluster.metric("repair_failed_audits"), 0.0);
        });
    }
}
