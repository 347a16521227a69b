//! The front page stays until a majority name another.

use futures::future::join;

use super::{council::*, *};

fn name(page: &str) -> Order {
    Order::FrontPage((!page.is_empty()).then(|| page.into()))
}

fn front_page(cluster: &Cluster) -> String {
    let roster = cluster.servers[0].directory().current();
    String::from_utf8_lossy(roster.front_page().unwrap_or_default()).into()
}

#[test]
fn the_front_page_stays_while_two_stewards_propose_different_ones() {
    for (at_once, other) in [(false, "other"), (true, "other"), (false, ""), (true, "")] {
        World::run(1, async move |world| {
            let cluster = founded(&world, 3).await;
            let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
            decide(&[ann, bo], name("old")).await;
            let lists = cluster.servers[0].directory();
            let generation = lists.generation();
            if at_once {
                join(decide(&[ann], name("one")), decide(&[bo], name(other))).await;
            } else {
                decide(&[ann], name("one")).await;
                decide(&[bo], name(other)).await;
            }
            assert_eq!(lists.generation(), generation, "the page was gone for a moment");
            bo.restart();
            sleep(GRACE).await;
            assert_eq!(front_page(&cluster), "old");
            // Bo's proposal counts while Bo is down.
            bo.machine.kill();
            decide(&[cy], name(other)).await;
            assert_eq!(front_page(&cluster), other);
            bo.restart();
            sleep(GRACE).await;
            assert_eq!(front_page(&cluster), other);
            assert_eq!(agenda(bo).await.votes, []);
        });
    }
}

#[test]
fn one_of_a_bare_majority_cannot_end_its_front_page() {
    World::run(2, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        cy.machine.kill();
        decide(&[ann, bo], name("old")).await;
        decide(&[ann], name("new")).await;
        assert_eq!(front_page(&cluster), "old");
        decide(&[bo], name("new")).await;
        assert_eq!(front_page(&cluster), "new");
    });
}

#[test]
fn votes_add_up_although_their_stewards_never_sign_together() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        cy.machine.kill();
        decide(&[ann, bo], name("old")).await;
        decide(&[ann], name("new")).await;
        ann.machine.kill();
        decide(&[bo], name("new")).await;
        // It is decided, but it takes a majority that runs to put it in force.
        cy.restart();
        sleep(SPREAD).await;
        assert_eq!(front_page(&cluster), "new");
    });
}
