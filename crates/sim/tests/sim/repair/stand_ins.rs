//! A seal's copy may pass the limit for publishes, but only in place of a silent holder's (B5460).

use shelf_format::Stripe;
use shelf_net::{
    errand::{Errand, Refusal},
    token::Payment,
};

use super::*;

/// A stripe whose upload has just brought the disks of all middles to the limit.
async fn uploaded_into_a_full_house(world: &World) -> (Cluster, StripeName) {
    let plan = ClusterSpec { seed_stripes: 20, grace: P4, ..ClusterSpec::default() };
    let (cluster, filler) = (settled(world, plan).await, [7; 32]);
    let name = Stripe::padded(&[], &filler).name();
    let roster = cluster.servers[0].directory().current();
    for middle in cluster.house(House::Middle) {
        let rightful =
            addresses(name).flat_map(|it| placement::holders(roster.ring(), it.position()));
        let blocks = middle.store().len() + rightful.filter(|it| it.id() == middle.id()).count();
        move_to_a_disk_of((blocks * 100).div_ceil(55), middle, &cluster);
    }
    sleep(4 * PROMPT).await;
    let payment = Payment::Unlimited(cluster.pass.stamp(&name));
    let store = Errand::Store { name, payment, filler, nonce: [0; 16], used: Default::default() };
    cluster.courier().answer(store).await.unwrap();
    assert_eq!(excess(&cluster), 0);
    (cluster, name)
}

/// The copies that the middles have beyond the 55% that publishes may fill.
fn excess(cluster: &Cluster) -> usize {
    let stores = cluster.house(House::Middle).map(SimServer::store);
    stores.map(|it| it.len().saturating_sub((it.slots() * 55).div_ceil(100))).sum()
}

async fn seal(cluster: &Cluster, name: StripeName) -> Result<(), Refusal> {
    let mut outcome = Err(Refusal::Unreachable);
    for _ in 0..4 {
        if outcome.is_err() {
            let errand = Errand::seal(name, [0; 16], &cluster.pass);
            outcome = cluster.courier().answer(errand).await.map(drop);
        }
    }
    outcome
}

#[test]
fn b5460_stand_ins_take_only_the_silent_holders_copies_and_give_the_room_back() {
    World::run(1, async |world| {
        let (cluster, name) = uploaded_into_a_full_house(&world).await;
        let silent = &cluster.servers[1];
        let own = addresses(name).filter(|it| silent.store().contains(it)).count();
        silent.machine.pause();
        assert_eq!(seal(&cluster, name).await, Ok(()));
        println!("{} beyond the limit, for {own}", excess(&cluster));
        assert!((1..=own).contains(&excess(&cluster)), "{} for {own}", excess(&cluster));
        silent.machine.resume();
        let start = world.elapsed();
        while excess(&cluster) > 0 {
            assert!(world.elapsed() - start < 4 * P4, "{} copies stay", excess(&cluster));
            sleep(PROMPT).await;
        }
        println!("back after {:?}", world.elapsed() - start);
    });
}

/// OPS3.
#[test]
#[should_panic(expected = "B5460:")]
fn known_bug_b5460_a_seal_keeps_to_the_limit_while_a_holder_is_silent() {
    World::run(1, async |world| {
        let (cluster, name) = uploaded_into_a_full_house(&world).await;
        cluster.servers[1].machine.pause();
        assert_eq!(seal(&cluster, name).await, Ok(()));
        assert_eq!(excess(&cluster), 0, "B5460: a publish has passed the limit");
    });
}
