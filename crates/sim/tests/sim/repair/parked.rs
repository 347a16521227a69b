//! Blocks that lie with lying fallbacks, while their rightful holders lack them (B3000).

use std::future::ready;

use shelf_net::{errand::Errand, rpc::Router};
use shelf_server::{
    holder::calls::{Get, Held, Holdings},
    repair::calls::{Prove, proof},
};

use super::{rogues::answer_surveys, *};

fn plan() -> ClusterSpec {
    ClusterSpec { servers: 18, ..ClusterSpec::default() }
}

/// The candidates for a block, the three rightful holders first.
fn candidates<'a>(cluster: &'a Cluster, address: &BlockAddress) -> Vec<&'a SimServer> {
    let roster = cluster.servers[0].directory().current();
    let placement = placement::Placement::of(roster.ring(), address.position());
    placement.candidates().iter().map(|it| cluster.server(&it.id())).collect()
}

/// Has `liar` list, prove and serve its blocks, and never offer one to anybody. It also lists `claimed`.
fn hoard(liar: &SimServer, claimed: BlockAddress, router: &mut Router) {
    let id = liar.id();
    let store = liar.store();
    answer_surveys(router, move |at| at == claimed.position() || store.contains_at(at));
    let store = liar.store();
    router.route::<Get>(move |_, Get { address }| {
        ready(store.get(&address).unwrap().map(|block| block.into_inner()))
    });
    let store = liar.store();
    router.route::<Holdings>(move |_, Holdings(addresses)| {
        let held = |address| if store.contains(address) { Held::Saved } else { Held::No };
        ready(addresses.iter().map(held).collect())
    });
    let store = liar.store();
    router.route::<Prove>(move |_, Prove { addresses, nonce }| {
        let prove = |address| Some(proof(&store.get(address).unwrap()?, &id, &nonce));
        ready(addresses.iter().map(prove).collect())
    });
}

/// Leaves the block only with the candidates of these ranks, which hoard it. Returns the honest
/// rightful holders.
fn park<'a>(cluster: &'a Cluster, address: &BlockAddress, ranks: &[usize]) -> Vec<&'a SimServer> {
    let candidates = candidates(cluster, address);
    let block = [candidates[0].store().get(address).unwrap().unwrap()];
    for liar in ranks.iter().map(|rank| candidates[*rank]) {
        liar.store().put(&block).unwrap();
        liar.restart_answering(|_, router| hoard(liar, *address, router));
    }
    let honest = (0..3).filter(|rank| !ranks.contains(rank)).map(|rank| candidates[rank]);
    let honest = Vec::from_iter(honest);
    for holder in &honest {
        holder.store().remove(address).unwrap();
    }
    honest
}

#[test]
fn b3000_the_scrub_brings_a_parked_block_to_its_rightful_holders() {
    crate::in_parallel([vec![3, 4], vec![0, 3], vec![0, 1]], |ranks| {
        World::run(1, async |world| {
            let cluster = settled(&world, plan()).await;
            let address = first_block(cluster.seed_stripes[0]);
            // The scrub of the column before it must be an honest server's.
            let before = BlockAddress { column: COLUMNS as u8 - 1, ..address };
            let scrubber = candidates(&cluster, &before)[0];
            let honest = park(&cluster, &address, ranks);
            assert!(scrubber.status().is_some(), "this seed makes the scrubber a liar");
            // Next columns are checked every 20 minutes, and a move then gets half an hour.
            sleep(2 * P4).await;
            assert!(honest.iter().all(|it| it.store().contains(&address)), "ranks {ranks:?}");
        });
    });
}

#[test]
fn b3000_a_read_writes_a_parked_block_back() {
    World::run(1, async |world| {
        let cluster = settled(&world, plan()).await;
        let address = first_block(cluster.seed_stripes[0]);
        let honest = park(&cluster, &address, &[3, 4]);
        let read = Errand::Read { stripes: vec![address.stripe], column: 0, offset: 0, len: 1 };
        let courier = cluster.courier();
        let machine = &cluster.house(House::Courier).next().unwrap().machine;
        machine.spawn(async move { courier.answer(read).await }).await.unwrap().unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(honest.iter().all(|it| it.store().contains(&address)));
    });
}

#[test]
fn b3000_a_fallbacks_bare_word_keeps_no_block_from_a_holder_that_has_only_its_reserve() {
    World::run(1, async |world| {
        let cluster = settled(&world, plan()).await;
        let address = first_block(cluster.seed_stripes[0]);
        let candidates = candidates(&cluster, &address);
        let (lacking, liar) = (candidates[2], candidates[3]);
        lacking.store().remove(&address).unwrap();
        move_to_a_disk_of(lacking.store().len() * 5 / 4, lacking, &cluster);
        liar.restart_answering(|_, router| hoard(liar, address, router));
        sleep(P4).await;
        assert!(holders(&cluster, &address).len() >= 3);
    });
}

#[test]
fn b3000_two_fallbacks_bare_words_keep_no_lost_block_from_being_decoded() {
    World::run(1, async |world| {
        let cluster = settled(&world, plan()).await;
        let address = first_block(cluster.seed_stripes[0]);
        let candidates = candidates(&cluster, &address);
        for holder in &candidates[..3] {
            holder.store().remove(&address).unwrap();
            move_to_a_disk_of(holder.store().len() * 5 / 4, holder, &cluster);
        }
        for liar in &candidates[3..5] {
            liar.restart_answering(|_, router| hoard(liar, address, router));
        }
        sleep(P4).await;
        assert!(holders(&cluster, &address).len() >= 3);
    });
}
