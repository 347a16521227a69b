//! Changes to the set of stewards.

use super::*;

fn key(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn council(seeds: &[u8]) -> Vec<Contact> {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    seeds.iter().map(|seed| Contact { id: ServerId::of(&key(*seed)), address }).collect()
}

/// Has a steward cast the vote that `choose` picks from its view, and says whether there was one.
fn vote(view: &Directory, seed: u8, choose: impl Fn(&Poll) -> Option<Vote>) -> bool {
    let (network, lists, key) = (view.network(), view.lists(), key(seed));
    let Some(vote) = choose(&Poll::new(&network, &lists)) else { return false };
    let Some(own) = view.list_of(&ServerId::of(&key)) else { return false };
    let mut draft = own.amend(NOW);
    draft.set_vote(vote);
    view.adopt(draft.sign(&network, &key).unwrap()).unwrap()
}

fn back(view: &Directory, seed: u8, stewards: &[u8]) -> bool {
    vote(view, seed, |poll| poll.back(&ServerId::of(&key(seed)), council(stewards)).ok())
}

fn advance(view: &Directory, seed: u8) -> bool {
    vote(view, seed, |poll| poll.advance(&key(seed), NOW))
}

fn change(view: &Directory, voters: &[u8], stewards: &[u8]) {
    voters.iter().for_each(|seed| assert!(back(view, *seed, stewards)));
    while voters.iter().any(|seed| advance(view, *seed)) {}
}

fn join(view: &Directory, seed: u8) {
    let list = Draft::copying(&view.current(), NOW).sign(&view.network(), &key(seed));
    assert_eq!(view.adopt(list.unwrap()), Ok(true));
}

fn tell(from: &Directory, to: &Directory) {
    from.updates_since(&to.versions()).into_iter().for_each(|update| _ = to.apply(update));
}

#[test]
fn a_reader_from_the_founding_follows_wholly_new_stewards_and_never_loses_a_server() {
    let world = World::new(12);
    for (voters, stewards) in [([0, 1], [0, 1, 3]), ([0, 3], [0, 4, 3]), ([3, 4], [5, 4, 3])] {
        change(&world.directory, &voters, &stewards);
        assert_eq!(world.directory.network().stewards, council(&stewards));
        assert_eq!(world.directory.current().len(), 12);
        join(&world.directory, *stewards.iter().max().unwrap());
    }
    let mut reader = world.file.directory();
    for update in world.directory.updates_since(&reader.versions()) {
        assert_eq!(reader.apply(update), Ok(true));
        // It may stop at any point, and starts again from its saved file.
        let saved = NetworkFile::parse(&reader.to_file().to_toml()).unwrap();
        reader = world.file.clone().merged_with(saved).directory();
        assert_eq!(reader.current().len(), 12);
        assert_eq!(reader.current().pass(&pass(1)), PassState::Current);
    }
    assert_eq!(reader.to_file(), world.directory.to_file());
    assert_eq!(reader.network().fingerprint(), world.file.network.fingerprint());
}

#[test]
fn a_minority_cannot_amend_however_it_signs() {
    let world = World::new(3);
    change(&world.directory, &[0], &[0, 7, 8]);
    assert_eq!(world.directory.network().amendments(), 0);
    let (network, stewards) = (&world.file.network, council(&[0, 7, 8]));
    let by = |seed| network.sign_amendment(&key(seed), &stewards, 0);
    let other_round = network.sign_amendment(&key(1), &stewards, 1);
    for (second, outcome) in [
        (None, Err(BadList::Forged)),
        (Some((0, by(0))), Err(BadList::Forged)),
        (Some((1, by(0))), Err(BadList::Forged)),
        (Some((3, by(7))), Err(BadList::Forged)),
        (Some((1, other_round)), Err(BadList::Forged)),
        (Some((1, by(1))), Ok(true)),
    ] {
        let signatures = [(0, by(0))].into_iter().chain(second).collect();
        let amendment = Amendment { stewards: stewards.clone(), round: 0, signatures };
        assert_eq!(world.directory.apply(Update::chain(0, &[amendment])), outcome);
    }
}

#[test]
fn stolen_former_keys_do_not_take_over_a_node_that_saw_the_change() {
    let (world, thief) = (World::new(12), World::new(12));
    change(&world.directory, &[0, 1], &[2, 3, 4]);
    let before = world.directory.to_file();
    thief.amend(&[0, 1, 0, 1, 0, 1, 0, 1], |draft| draft.admit(member(50)).unwrap());
    tell(&thief.directory, &world.directory);
    change(&thief.directory, &[0, 1], &[0, 1, 7]);
    change(&thief.directory, &[0, 1], &[0, 1, 8]);
    assert_eq!(thief.directory.network().amendments(), 2);
    tell(&thief.directory, &world.directory);
    assert_eq!(world.directory.to_file(), before);
    assert_eq!(thief.directory.to_file().merged_with(before.clone()), before);
    let returning = before.network.check_successors(&council(&[0, 3, 4]));
    assert!(matches!(returning, Err(BadNetwork::FormerSteward)));
}

#[test]
fn the_fingerprint_shows_a_forged_inherited_roster() {
    let world = World::new(12);
    change(&world.directory, &[0, 1], &[2, 3, 4]);
    [3, 4].into_iter().for_each(|seed| join(&world.directory, seed));
    let mut forged = world.directory.to_file();
    forged.network.chain.inherited = Some(World::new(3).file.lists[0].list.clone());
    forged.lists.clear();
    let read = NetworkFile::parse(&forged.to_toml()).unwrap();
    assert_ne!(read.network.fingerprint(), world.file.network.fingerprint());
}

#[test]
fn a_file_that_is_given_out_while_a_new_steward_is_awaited_keeps_the_fingerprint() {
    let world = World::new(12);
    change(&world.directory, &[0, 1], &[0, 3, 4]);
    let (saved, given) = (world.directory.to_file(), world.directory.to_file().signed_only());
    assert_eq!(given.network.fingerprint(), world.file.network.fingerprint());
    assert!(given.directory().current().is_empty());
    assert_eq!(given.merged_with(saved).directory().current().len(), 12);
}

#[test]
fn a_change_of_stewards_that_would_switch_the_network_back_counts_as_a_change() {
    let World { stewards, file, members, .. } = World::new(3);
    let old = found_from(Draft::first(NOW), file.network, &stewards, &members, pass(1)).unwrap();
    let world = World { directory: old.directory(), file: old, stewards, members };
    world.amend(&[0, 1], |draft| draft.switch_over().unwrap());
    let changes = |next: &[u8]| Ballots::of(&world.directory).changes_under(&council(next));
    assert_eq!([changes(&[0, 2]), changes(&[0, 1]), changes(&[0, 2, 3])], [1, 0, 0]);
}

/// Stewards back rival changes, change their minds and hear of each other late. Then one dies, and
/// the other two must still be able to agree.
#[test]
fn rival_changes_never_both_win_and_never_block_each_other() {
    let (file, rivals) = (World::new(3).file, [[0, 1, 3], [0, 1, 4]]);
    let mut settled_early = 0;
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let views = [(); 3].map(|()| file.directory());
        // Hears every list, and so sees a majority's signatures that no steward has put together.
        let mut signed = Vec::<SignedList>::new();
        let is_open = |view: &Directory| view.network().amendments() == 0;
        for _ in 0..rng.random_range(0..60) {
            let (steward, choice) = (rng.random_range(0..3u8), rng.random_range(0..6usize));
            let view = &views[usize::from(steward)];
            match choice {
                0 if is_open(view) => _ = back(view, steward, &rivals[rng.random_range(0..2)]),
                1 | 2 if is_open(view) => _ = advance(view, steward),
                _ => tell(&views[choice % 3], view),
            }
            let own = view.list_of(&ServerId::of(&key(steward)));
            signed.extend(own.filter(|list| !signed.contains(list)));
        }
        settled_early += usize::from(!views.iter().all(is_open));
        for attempt in 0..4 {
            for steward in [0, 1].repeat(4) {
                let view = &views[usize::from(steward)];
                tell(&views[usize::from(1 - steward)], view);
                if is_open(view) && !advance(view, steward) {
                    back(view, steward, &rivals[attempt % 2]);
                }
            }
        }
        assert!(!views[..2].iter().any(is_open), "seed {seed} is stuck");
        let mut winners: Vec<_> = views
            .iter()
            .filter(|it| !is_open(it))
            .map(|it| it.network().stewards.clone())
            .collect();
        for (a, b) in signed.iter().flat_map(|a| signed.iter().map(move |b| (a, b))) {
            let pair = [a.clone(), b.clone()];
            if a.steward() < b.steward() {
                winners.extend(Poll::new(&file.network, &pair).outcome().map(|it| it.stewards));
            }
        }
        assert!(winners.iter().all(|it| *it == winners[0]), "seed {seed} split");
    }
    assert!((30..270).contains(&settled_early), "{settled_early} of 300 settled in the disorder");
}

/// Two majorities of three share one steward. If that one cheats, nothing keeps them apart.
#[test]
#[should_panic(expected = "K45:")]
fn known_bug_k45_a_steward_who_signs_both_sides_does_not_split_the_chain() {
    let (one, other) = (World::new(3).directory, World::new(3).directory);
    change(&one, &[0, 1], &[0, 1, 3]);
    change(&other, &[0, 2], &[0, 2, 4]);
    tell(&one, &other);
    tell(&other, &one);
    assert_eq!(one.network().stewards, other.network().stewards, "K45: the chain has split");
}

/// All that it sees is what it would see had these two never been replaced.
#[test]
#[should_panic(expected = "K45:")]
fn known_bug_k45_former_keys_do_not_mislead_a_node_that_is_out_of_date() {
    let [honest, stolen, late] = [(); 3].map(|()| World::new(3).directory);
    change(&honest, &[0, 1], &[2, 3, 4]);
    change(&stolen, &[0, 1], &[0, 1, 5]);
    tell(&stolen, &late);
    tell(&honest, &late);
    assert_eq!(late.network().stewards, council(&[2, 3, 4]), "K45: it follows the thief");
}
