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
            for list in ann.directory().lists() {
                assert_eq!(list.front_page().unwrap_or_default(), other.as_bytes());
                assert_eq!(list.passes(), [(cluster.pass.key(), PassState::Current)]);
            }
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
fn a_proposal_counts_although_no_other_steward_takes_it_over() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        // Like a steward on version 0.4, it follows no proposal.
        cy.machine.kill();
        decide(&[ann, bo], name("old")).await;
        decide(&[ann], name("new")).await;
        ann.machine.kill();
        decide(&[bo], name("new")).await;
        assert_eq!(front_page(&cluster), "new");
    });
}

/// Version 0.4 counts only votes. Ann's is for the old page, and Cy has none.
#[test]
#[should_panic(expected = "B244:")]
fn known_bug_b244_version_0_4_has_the_new_page_while_its_proposer_is_down() {
    World::run(3, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, cy] = &cluster.stewards[..] else { unreachable!() };
        cy.machine.kill();
        decide(&[ann, bo], name("old")).await;
        decide(&[ann], name("new")).await;
        ann.machine.kill();
        decide(&[bo], name("new")).await;
        let lists = cluster.servers[0].directory().lists();
        let votes = lists.iter().filter(|it| it.front_page() == Some(b"new")).count();
        assert!(votes >= 2, "B244: a node on version 0.4 has no front page");
    });
}

#[test]
fn a_proposal_becomes_a_vote_if_the_present_page_can_spare_it() {
    World::run(4, async |world| {
        let cluster = founded(&world, 3).await;
        let [ann, bo, _] = &cluster.stewards[..] else { unreachable!() };
        decide(&[ann, bo], name("old")).await;
        decide(&[ann], name("new")).await;
        assert_eq!(bo.directory().list_of(&id(ann)).unwrap().front_page(), Some(&b"new"[..]));
        assert_eq!(front_page(&cluster), "old");
    });
}
