//! One of the bare majority that admitted a server cannot put it out alone.

use super::{council::*, *};

/// The first three of five stewards, or two of three, admit a server while the rest are down.
async fn admit_barely(cluster: &Cluster) -> &SimServer {
    let (all, new) = (Vec::from_iter(&cluster.stewards), cluster.servers.last().unwrap());
    let (up, down) = all.split_at(all.len() / 2 + 1);
    down.iter().for_each(|it| it.machine.kill());
    decide(up, Order::Admit(new.member)).await;
    assert_eq!(standing(cluster, new), Standing::Present);
    new
}

#[test]
fn it_takes_every_one_of_a_bare_majority_to_revoke_its_server() {
    for stewards in [3, 5] {
        World::run(1, async move |world| {
            let cluster = founded(&world, stewards).await;
            let (new, ann) = (admit_barely(&cluster).await, &cluster.stewards[0]);
            decide(&[ann], Order::Revoke(new.id())).await;
            ann.restore(&first_backup(&cluster));
            sleep(3 * GRACE).await;
            for other in &cluster.stewards[1..=stewards / 2] {
                assert_eq!(standing(&cluster, new), Standing::Present);
                assert_eq!(second(ann, other).await, []);
                assert_eq!(second(other, ann).await.len(), 1);
            }
            assert_eq!(standing(&cluster, new), Standing::Stranger);
            let own = ann.directory().list_of(&id(ann)).unwrap();
            assert!(own.member(&new.id()).is_none());
        });
    }
}

#[test]
fn a_proposal_to_revoke_counts_while_its_steward_is_down() {
    for returns_first in [true, false] {
        World::run(2, async move |world| {
            let cluster = founded(&world, 3).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            let new = admit_barely(&cluster).await;
            decide(&[ann], Order::Revoke(new.id())).await;
            ann.machine.kill();
            cy.restart();
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Present);
            second(if returns_first { cy } else { bo }, ann).await;
            sleep(GRACE).await;
            assert_eq!(standing(&cluster, new), Standing::Stranger);
        });
    }
}

#[test]
fn admitting_the_server_again_takes_a_proposal_back() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        let new = admit_barely(&cluster).await;
        decide(&[ann], Order::Revoke(new.id())).await;
        decide(&[ann], Order::Admit(new.member)).await;
        decide(&[bo], Order::Revoke(new.id())).await;
        assert_eq!(standing(&cluster, new), Standing::Present);
    });
}
