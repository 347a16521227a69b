//! What new and away servers do to the rings.

use super::*;
use crate::placement::holders;

type MakeTag = fn(&ServerId) -> Tag;

impl World {
    /// Has these stewards list exactly these tags.
    fn tag(&self, stewards: &[usize], tags: &[(MakeTag, std::ops::Range<usize>)]) {
        let mut silent = BTreeSet::new();
        for (tag, servers) in tags {
            silent.extend(servers.clone().map(|it| tag(&member(it).id())));
        }
        for steward in stewards.iter().map(|it| &self.stewards[*it]) {
            let old = self.directory.list_of(&ServerId::of(steward)).unwrap();
            let list = List { silent: silent.clone(), ..List::clone(&old) };
            let signed = list.sign(&self.directory.network(), steward, NOW).unwrap();
            assert_eq!(self.directory.take_list(signed), Ok(true));
        }
    }
}

fn positions() -> impl Iterator<Item = u64> {
    StdRng::seed_from_u64(1).random_iter().take(200)
}

#[test]
fn the_settled_ring_is_the_ring_from_before_a_growth() {
    let before = World::new(12).directory.current();
    let world = World::new(60);
    world.tag(&[0], &[(Tag::of_new, 12..60)]);
    assert!(!world.directory.current().is_growing());

    world.tag(&[1], &[(Tag::of_new, 12..60)]);
    let roster = world.directory.current();
    assert!(roster.is_growing() && roster.is_new(&member(12).id()));
    assert!(positions().all(|at| holders(roster.settled_ring(), at) == holders(before.ring(), at)));
    assert!(roster.ring() == World::new(60).directory.current().ring());

    let founder = member(1);
    let rest = roster.without(&[founder.id()].into());
    assert!(positions().all(|at| !holders(rest.settled_ring(), at).contains(&&founder)));

    world.tag(&[0, 1], &[]);
    let roster = world.directory.current();
    assert!(std::ptr::eq(roster.settled_ring(), roster.ring()));
}

#[test]
fn a_fleet_that_is_being_founded_has_one_ring() {
    let world = World::new(12);
    world.tag(&[0, 1], &[(Tag::of_new, 2..12)]);
    assert!(!world.directory.current().is_growing());
}

#[test]
fn b3011_servers_that_are_away_count_in_no_tenth_and_stay_admitted() {
    let running = World::new(60).directory.current();
    let world = World::new(104);
    world.tag(&[0, 1], &[(Tag::of, 60..104)]);
    assert_ne!(world.directory.current().ring().tenth(), running.ring().tenth());

    world.tag(&[0, 1], &[(Tag::of, 60..104), (Tag::of_away, 60..104)]);
    let roster = world.directory.current();
    assert_eq!(roster.ring().tenth(), running.ring().tenth());
    assert!(roster.ring().of_admitted() == running.ring().of_admitted());
    let gone = member(60).id();
    assert!(roster.is_away(&gone) && roster.standing(&gone) == Standing::Silent);
}

#[test]
fn while_a_fleet_grows_the_settled_ring_shows_who_held_blocks_and_has_gone_away() {
    let before = World::new(12).directory.current();
    let world = World::new(24);
    world.tag(&[0, 1], &[(Tag::of, 0..6), (Tag::of_away, 0..6), (Tag::of_new, 12..24)]);
    let first = world.directory.current().settled_ring().of_admitted();
    assert!(positions().all(|at| holders(&first, at) == holders(before.ring(), at)));
}
