//! Changes to the set of stewards.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

fn id(seed: u8) -> ServerId {
    ServerId::of(&key(seed))
}

fn tables(view: &Known) -> [Hash; 2] {
    [view.table().hash(), Table::default().hash()]
}

/// Makes the amendment that `seed` can, if any.
fn conclude(view: &mut Known, seed: u8) {
    let amendment = Poll::new(view).outcome(&id(seed), tables(view));
    view.extend_chain(view.network().amendments(), Vec::from_iter(amendment)).unwrap();
}

/// Has a steward take the step that `choose` picks from its view, and says whether there was one.
fn vote(view: &mut Known, seed: u8, choose: impl Fn(&Poll) -> Option<Backing>) -> bool {
    let Some(backing) = choose(&Poll::new(view)) else { return false };
    let own = view.lists().find(|it| view.network().steward(&id(seed)) == Some(it.steward.into()));
    let list = List {
        version: own.map_or(0, |it| it.list.version),
        backing: Some(backing),
        ..List::default()
    };
    list.sign(view.network(), &key(seed), NOW).is_some_and(|it| view.take_list(it).unwrap())
}

fn back(view: &mut Known, seed: u8, stewards: &[u8]) -> bool {
    vote(view, seed, |poll| poll.back(&id(seed), council(stewards)).ok())
}

/// Takes a step, and signs at once if that was a pledge.
fn advance(view: &mut Known, seed: u8) -> bool {
    let has_stepped = step(view, seed);
    sign_if_due(view, seed);
    has_stepped
}

fn sign_if_due(view: &mut Known, seed: u8) {
    let tables = tables(view);
    vote(view, seed, |it| {
        it.advance(&key(seed), tables, NOW).filter(Backing::is_signed_in_its_round)
    });
}

fn step(view: &mut Known, seed: u8) -> bool {
    let tables = tables(view);
    vote(view, seed, |poll| poll.advance(&key(seed), tables, NOW))
}

fn hear_only(from: &Known, steward: u8, to: &mut Known) {
    assert!(to.take_list(from.lists().find(|it| it.steward == steward).unwrap().clone()).unwrap());
}

fn change(view: &mut Known, voters: &[u8], stewards: &[u8]) {
    voters.iter().for_each(|seed| assert!(back(view, *seed, stewards)));
    while voters.iter().any(|seed| advance(view, *seed)) {}
    conclude(view, stewards[0]);
}

#[test]
fn a_reader_from_the_founding_follows_wholly_new_stewards_and_never_loses_a_server() {
    let (mut known, mut reader) = (founded(), founded());
    for (voters, stewards) in [([0, 1], [0, 1, 3]), ([0, 3], [0, 4, 3]), ([3, 4], [5, 4, 3])] {
        change(&mut known, &voters, &stewards);
        assert_eq!(known.network().stewards, council(&stewards));
        assert!(known.table().includes(reader.table()));
        decide(&mut known, &stewards, Fact::server(member(stewards[1] + stewards[0])));
    }
    reader.apply(known.chain_since(0).unwrap()).unwrap();
    assert_eq!(reader.table(), founded().table());
    tell(&known, &mut reader);
    assert_eq!(reader.table(), known.table());
    assert_eq!(reader.network().fingerprint(), network().fingerprint());
}

#[test]
fn a_minority_cannot_amend_however_it_signs() {
    let mut known = founded();
    change(&mut known, &[0], &[0, 7, 8]);
    assert_eq!(known.network().amendments(), 0);
    let (network, stewards, tables) = (network(), council(&[0, 7, 8]), tables(&known));
    let by = |seed| network.sign_amendment(&key(seed), &stewards, 0, tables);
    let other_round = network.sign_amendment(&key(1), &stewards, 1, tables);
    let other_tables = network.sign_amendment(&key(1), &stewards, 0, [[0; 32]; 2]);
    for (second, outcome) in [
        (None, Err(BadUpdate::Forged)),
        (Some((0, by(0))), Err(BadUpdate::Forged)),
        (Some((1, by(0))), Err(BadUpdate::Forged)),
        (Some((3, by(7))), Err(BadUpdate::Forged)),
        (Some((1, other_round)), Err(BadUpdate::Forged)),
        (Some((1, other_tables)), Err(BadUpdate::Forged)),
        (Some((1, by(1))), Ok(true)),
    ] {
        let signatures = [(0, by(0))].into_iter().chain(second).collect();
        let amendment =
            Amendment { stewards: stewards.clone(), round: 0, signatures, tables: Some(tables) };
        assert_eq!(known.extend_chain(0, vec![amendment]), outcome);
    }
}

#[test]
fn stolen_former_keys_do_not_take_over_a_node_that_saw_the_change() {
    let (mut known, mut thief) = (founded(), founded());
    change(&mut known, &[0, 1], &[2, 3, 4]);
    let before = known.lasting();
    decide(&mut thief, &[0, 1], Fact::server(member(50)));
    let stolen = thief.snapshot().unwrap().since(0);
    assert_eq!(known.apply(stolen.clone().into()), Err(BadUpdate::Former));
    let mut book = Book::new(Shelf::Roster, known.network().clone(), []);
    book.take(Entry::Snapshot(stolen)).unwrap();
    assert_eq!(book.table().rows().len(), 0);
    change(&mut thief, &[0, 1], &[0, 1, 7]);
    change(&mut thief, &[0, 1], &[0, 1, 8]);
    assert_eq!(thief.network().amendments(), 2);
    tell(&thief, &mut known);
    assert_eq!(known.lasting(), before);
    assert_eq!(before.clone().merged_with(thief).lasting(), before);
    let returning = before.network().check_successors(&council(&[0, 3, 4]));
    assert!(matches!(returning, Err(BadNetwork::FormerSteward)));
}

/// Stewards back rival changes, change their minds and hear of each other late. Then one dies, and
/// the other two must still be able to agree.
#[test]
fn rival_changes_never_both_win_and_never_block_each_other() {
    let rivals = [[0, 1, 3], [0, 1, 4]];
    run_rivals(advance, 120, &rivals);
    run_rivals(step, 180, &rivals);
    // Shorter runs seldom settle, and leave more to the last two.
    assert!(settled_early(advance, 60, &rivals) > 0 && settled_early(step, 120, &rivals) > 0);
}

#[test]
fn withdrawals_let_no_two_changes_win_and_block_none() {
    run_rivals(step, 400, &[[0, 1, 3], [0, 1, 4], [0, 1, 2]]);
}

fn run_rivals(advance: fn(&mut Known, u8) -> bool, steps: i32, rivals: &[[u8; 3]]) {
    let count = settled_early(advance, steps, rivals);
    assert!((30..270).contains(&count), "{count} of 300 settled in the disorder");
}

/// Checks 300 runs, and counts those in which a change won before the third steward died.
fn settled_early(advance: fn(&mut Known, u8) -> bool, steps: i32, rivals: &[[u8; 3]]) -> usize {
    let start = founded();
    let mut settled_early = 0;
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut views = [(); 3].map(|()| start.clone());
        // Hears every list, and so sees a majority's signatures that no steward has put together.
        let mut signed = Vec::<SignedList>::new();
        let is_open = |view: &Known| view.network().amendments() == 0;
        for _ in 0..rng.random_range(0..steps) {
            let (steward, choice) = (rng.random_range(0..3u8), rng.random_range(0..6usize));
            let other = views[choice % 3].clone();
            let view = &mut views[usize::from(steward)];
            match choice {
                0 if is_open(view) => {
                    _ = back(view, steward, &rivals[rng.random_range(0..rivals.len())])
                }
                1 | 2 if is_open(view) => _ = advance(view, steward),
                _ => tell(&other, view),
            }
            // Whatever it could sign now, it may have signed just before it lost its disk.
            let mut forgotten = view.clone();
            sign_if_due(&mut forgotten, steward);
            for view in [&*view, &forgotten] {
                let own = view.lists().find(|it| it.steward == steward).cloned();
                signed.extend(own.filter(|list| !signed.contains(list)));
            }
            conclude(view, steward);
        }
        settled_early += usize::from(!views.iter().all(is_open));
        for attempt in 0..4 {
            for steward in [0, 1].repeat(4) {
                let other = views[usize::from(1 - steward)].clone();
                let view = &mut views[usize::from(steward)];
                tell(&other, view);
                conclude(view, steward);
                if is_open(view) && !advance(view, steward) {
                    back(view, steward, &rivals[attempt % 2]);
                }
            }
        }
        assert!(!views[..2].iter().any(is_open), "seed {seed} is stuck");
        let closed = views.iter().filter(|it| !is_open(it));
        let mut winners = Vec::from_iter(closed.map(|it| it.network().stewards.clone()));
        for (a, b) in signed.iter().flat_map(|a| signed.iter().map(move |b| (a, b))) {
            if a.steward < b.steward {
                let mut view = start.clone();
                [a, b].into_iter().for_each(|it| assert_eq!(view.take_list(it.clone()), Ok(true)));
                winners
                    .extend(Poll::new(&view).outcome(&id(0), tables(&view)).map(|it| it.stewards));
            }
        }
        assert!(winners.iter().all(|it| *it == winners[0]), "seed {seed} split");
    }
    settled_early
}

/// B1061.
#[test]
fn a_steward_is_bound_by_its_pledge_and_not_before() {
    let mut known = founded();
    assert!(back(&mut known, 0, &[1, 2, 3]) && back(&mut known, 1, &[1, 2, 3]));
    assert!(back(&mut known.clone(), 1, &[1, 2, 4]));
    assert!(step(&mut known, 0) && step(&mut known, 1));
    conclude(&mut known, 1);
    assert_eq!(known.network().amendments(), 0);
    assert!(!back(&mut known, 1, &[1, 2, 4]));
}

/// B1560. The second has signed on the first's backing alone, as version 0.6 does. The third could
/// still back the change and sign, until it has left the round too. A further pledge changes nothing.
#[test]
fn a_pledge_is_released_once_no_majority_can_complete_it_and_not_before() {
    for renewals in 0..3 {
        let (mut known, next) = (founded(), [0, 1, 2, 3]);
        assert!(back(&mut known, 0, &next) && back(&mut known, 1, &next));
        let mut signing = known.clone();
        assert!(step(&mut signing, 0) && advance(&mut signing, 1));
        hear_only(&signing, 1, &mut known);
        for _ in 0..renewals {
            assert!(back(&mut known, 0, &[0, 1, 2]) && back(&mut known, 0, &next));
            while advance(&mut known, 1) {}
        }
        assert!(back(&mut known, 0, &[0, 1, 2]));
        assert!(!step(&mut known, 1) && !back(&mut known, 1, &[1, 2, 4]));
        assert!(step(&mut known, 2) && step(&mut known, 1));
        assert_eq!(Poll::new(&known).pledge_of(&id(1)), None);
        change(&mut known, &[1, 2], &[1, 2, 4]);
        assert_eq!(known.network().stewards, council(&[1, 2, 4]));
    }
}

/// B2025. Whatever the third does unseen, it gets no second signature.
#[test]
fn a_lone_pledge_is_released_when_the_other_backer_withdraws() {
    let (mut known, next) = (founded(), [0, 1, 2, 3]);
    assert!(back(&mut known, 0, &next) && back(&mut known, 1, &next) && advance(&mut known, 1));
    let mut cut_off = known.clone();
    change(&mut cut_off, &[2], &next);
    assert_eq!(cut_off.network().amendments(), 0);
    assert!(back(&mut known, 0, &[0, 1, 2]) && back(&mut known, 0, &[0, 1, 4]));
    assert!(step(&mut known, 1));
    change(&mut known, &[0, 1], &[0, 1, 4]);
    assert_eq!(known.network().stewards, council(&[0, 1, 4]));
}

/// B1563. As below, where the change drops the third. Those left are then one of the next three.
#[test]
fn releasing_the_signer_of_a_replacement_could_fork_the_chain() {
    let mut left = founded();
    assert!(back(&mut left, 0, &[0, 1, 3]) && back(&mut left, 1, &[0, 1, 3]));
    assert!(step(&mut left, 0));
    while advance(&mut left, 1) || advance(&mut left, 2) {}
    let mut cut_off = left.clone();
    change(&mut cut_off, &[0], &[0, 1, 3]);
    assert_eq!([&left, &cut_off].map(|it| it.network().amendments()), [0, 1]);
    assert!(!back(&mut left, 1, &[1, 2, 4]));
}

/// B1283. The other signer is lost as soon as it has made the amendment.
#[test]
fn a_signer_whose_table_has_grown_since_still_has_the_one_to_hand_over() {
    let mut book = Book::new(Shelf::Roster, Arc::new(network()), []);
    let admit = |book: &mut Book, index| {
        let row = Row::after(None, Fact::server(member(index)));
        let vote = |by| Vote::new(&network(), &key(by), 1, Reason::Ordered, row.clone()).unwrap();
        book.take(Entry::Certificate(vec![vote(0), vote(1)])).unwrap();
    };
    admit(&mut book, 0);
    book.keep_for_handover();
    admit(&mut book, 1);
    let mut known = founded();
    change(&mut known, &[0, 1], &[0, 1, 3]);
    book.follow(known.network(), None);
    assert!(book.is_seated() && book.table().listings().count() == 2);
}

/// The two who are left know the same, whether the first steward is dead or only cut off.
#[test]
fn releasing_a_steward_that_has_signed_could_fork_the_chain() {
    let mut left = founded();
    assert!(back(&mut left, 0, &[0, 1, 2, 3]) && back(&mut left, 1, &[0, 1, 2, 3]));
    assert!(step(&mut left, 0));
    while advance(&mut left, 1) {}
    let mut cut_off = left.clone();
    while advance(&mut cut_off, 0) {}
    conclude(&mut cut_off, 0);
    assert_eq!([&left, &cut_off].map(|it| it.network().stewards.len()), [3, 4]);
    assert!(!back(&mut left, 1, &[1, 2, 4]));
}

/// Two majorities of three share one steward. If that one cheats, nothing keeps them apart.
#[test]
#[should_panic(expected = "K45:")]
fn known_bug_k45_a_steward_who_signs_both_sides_does_not_split_the_chain() {
    let (mut one, mut other) = (founded(), founded());
    change(&mut one, &[0, 1], &[0, 1, 3]);
    change(&mut other, &[0, 2], &[0, 2, 4]);
    tell(&one, &mut other);
    tell(&other, &mut one);
    assert_eq!(one.network().stewards, other.network().stewards, "K45: the chain has split");
}

/// All that it sees is what it would see had these two never been replaced.
#[test]
#[should_panic(expected = "K45:")]
fn known_bug_k45_former_keys_do_not_mislead_a_node_that_is_out_of_date() {
    let [mut honest, mut stolen, mut late] = [(); 3].map(|()| founded());
    change(&mut honest, &[0, 1], &[2, 3, 4]);
    change(&mut stolen, &[0, 1], &[0, 1, 5]);
    tell(&stolen, &mut late);
    tell(&honest, &mut late);
    assert_eq!(late.network().stewards, council(&[2, 3, 4]), "K45: it follows the thief");
}

/// B2321. The other backer goes on changing its mind, while the pledged steward is off or follows.
#[test]
fn a_lone_pledge_is_released_however_often_the_other_backer_withdraws() {
    let next = [0, 1, 2, 3];
    for (second, follows) in [(&[0, 1, 4][..], false), (&next, false), (&next, true)] {
        let mut known = founded();
        assert!(back(&mut known, 0, &next) && back(&mut known, 1, &next) && advance(&mut known, 1));
        for _ in 0..3 {
            assert!(back(&mut known, 0, &[0, 1, 2]) && back(&mut known, 0, second));
            while follows && advance(&mut known, 1) {}
        }
        assert!(back(&mut known, 0, &[0, 1, 2]));
        assert!(step(&mut known, 1), "it waits for the third after {second:?}");
        change(&mut known, &[0, 1], &[0, 1, 5]);
        assert_eq!(known.network().stewards, council(&[0, 1, 5]));
    }
}

/// The first pledges itself too, and is released without having seen the second's pledge. The
/// second may have seen the first's, signed, and been restored.
#[test]
fn a_pledge_stays_if_one_who_has_since_been_released_was_pledged_with_it() {
    let (mut known, next) = (founded(), [0, 1, 2, 3]);
    assert!(back(&mut known, 0, &next) && back(&mut known, 1, &next));
    let mut first = known.clone();
    assert!(step(&mut known, 1) && step(&mut first, 0));
    assert!(back(&mut first, 1, &[0, 1, 2]) && step(&mut first, 0));
    for stewards in [[0, 1, 2], [0, 1, 4], [0, 1, 2], [0, 1, 4], [0, 1, 2]] {
        assert!(back(&mut first, 0, &stewards));
        hear_only(&first, 0, &mut known);
        assert!(!step(&mut known, 1));
    }
}
