//! Two blocks at one ring position.

use shelf_format::{BLOCK_BYTES, Block, CheckedBlock, Stamp};
use shelf_net::rpc::Peers;
use shelf_server::holder::calls::{Held, Holdings};

use super::*;

/// Two blocks of zeros whose proofs differ in eight bytes, from a search of 5 billion.
fn twins() -> [CheckedBlock; 2] {
    let twins = [0x72d4_ec45_f185_ed4f_u64, 0x9cfe_3487_bbac_6f37].map(|found| {
        let (data, mut proof) = (vec![0; BLOCK_BYTES], [[0; 32]; 5]);
        proof[4][..8].copy_from_slice(&found.to_le_bytes());
        let parent = |left: [u8; 32], right: &[u8; 32]| {
            blake3::derive_key("lanternshelf 1 stripe node", &[left, *right].concat())
        };
        let root = proof.iter().fold(blake3::derive_key("lanternshelf 1 block", &data), parent);
        let address = first_block(StripeName(root));
        Block { address, proof, stamp: Stamp::NONE, data: data.into() }.check().unwrap()
    });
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

/// The search for lost columns goes by such answers, and so asks nobody to decode this one.
#[test]
#[should_panic(expected = "K33:")]
fn known_bug_k33_one_that_has_no_copy_is_not_taken_for_the_other() {
    World::run(5, async |world| {
        let (cluster, [kept, lost]) = (settled(&world, ClusterSpec::default()).await, twins());
        let (holder, asker) = (&cluster.servers[1], &cluster.servers[2]);
        holder.store().put(&[kept]).unwrap();
        let peers = Peers::new(asker.machine.host(), asker.id());
        let said = peers.call(&holder.member.contact, &Holdings(vec![lost.address]), PROMPT).await;
        assert_eq!(said.unwrap(), [Held::No], "K33: a block that nobody has is counted");
    });
}
