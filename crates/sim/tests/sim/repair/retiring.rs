//! A retirement ends although uploads were left unfinished, and never while a saved block waits.

use rand::Rng;
use shelf_format::Stripe;
use shelf_net::{errand::Errand, token::Payment};

use super::*;

/// Uploads a stripe, and never seals it.
async fn upload(cluster: &Cluster) {
    let filler = cluster.world.rng().random();
    let name = Stripe::padded(&[], &filler).name();
    let payment = Payment::Unlimited(cluster.pass.stamp(&name));
    let store = Errand::Store { name, payment, filler, nonce: [0; 16], used: Default::default() };
    cluster.courier().answer(store).await.unwrap();
}

fn waiting(server: &SimServer) -> usize {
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
            assert!(!retiring.store().is_empty());
            retiring.kill();
            assert_eq!(short_of_copies(&cluster), 0);
        });
    }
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
