use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use shelf_format::signing::PublicKey;
use shelf_net::identity::Contact;

use super::*;

fn server(number: usize, operator: usize, zone: Option<usize>) -> Member {
    let id = ServerId(PublicKey(*blake3::hash(&number.to_le_bytes()).as_bytes()));
    Member {
        operator: Operator::named(&operator.to_string()),
        zone: zone.map(|it| format!("zone{it}").parse().unwrap()),
        ..Member::new(Contact { id, address: ([0; 4], 0).into() }, House::Courier, [0; 8])
    }
}

fn agrees(ranked: &[Member], courier: &Member, sealers: &[Member], lead: usize) -> bool {
    let sealed = sealers.iter().map(|it| it.operator).collect();
    Panel::of(ranked.iter().copied(), courier).agrees(&sealed, lead)
}

/// The threat model's formula. With `friends` among `others`, and every honest one refused, the
/// friends get ahead by `lead` in this share of all orders.
fn odds(others: usize, friends: usize, lead: usize) -> f64 {
    let honest = others - friends;
    (0..lead).map(|it| friends.saturating_sub(it) as f64 / (honest + it + 1) as f64).product()
}

#[test]
fn a_courier_that_passes_on_only_to_its_friends_wins_as_seldom_as_the_formula_says() {
    const DRAWS: usize = 4000;
    let rng = &mut StdRng::seed_from_u64(1);
    let couriers = Vec::from_iter((0..40).map(|it| server(it, it, None)));
    let (liar, others) = couriers.split_first().unwrap();
    for (friends, lead) in [(0, 1), (2, 1), (10, 1), (2, 3), (10, 3)] {
        let mut ranked = couriers.clone();
        let wins = (0..DRAWS).filter(|_| {
            ranked.shuffle(rng);
            agrees(&ranked, liar, &[&others[..friends], &[*liar]].concat(), lead)
        });
        let wins = wins.count() as f64;
        let expected = DRAWS as f64 * odds(others.len(), friends, lead);
        assert!((wins - expected).abs() <= 4.0 * expected.sqrt(), "{friends}, {lead}: {wins}");
    }
}

#[test]
fn in_every_order_those_who_are_up_outvote_a_tenth_or_a_zone() {
    let rng = &mut StdRng::seed_from_u64(2);
    // Holders, their operators, and zones. Holders are two thirds of all servers.
    for (holders, operators, zones) in [(4, 4, 2), (8, 8, 3), (8, 4, 2), (20, 20, 2), (80, 80, 3)] {
        let mut ranked =
            Vec::from_iter((0..holders).map(|it| server(it, it % operators, Some(it % zones))));
        for _ in 0..200 {
            ranked.shuffle(rng);
            let courier = ranked[holders - 1];
            let tenth = holders * 3 / 2 / 10;
            assert!(agrees(&ranked, &courier, &ranked[tenth..], 3));
            let lost_zone = ranked.iter().find(|it| it.zone != courier.zone).unwrap().zone;
            let mut up = ranked.clone();
            up.retain(|it| it.zone != lost_zone);
            // Two holders cannot take a block's three copies either.
            assert_eq!(agrees(&ranked, &courier, &up, 3), up.len() > 2);
        }
    }
}

#[test]
fn an_operator_has_one_vote_and_none_on_its_own_couriers_seal() {
    let own = (0..3).map(|it| server(it, 0, None));
    let large = (3..6).map(|it| server(it, 1, None));
    let ranked = Vec::from_iter(own.chain(large).chain((6..20).map(|it| server(it, it, None))));
    assert!(!agrees(&ranked, &ranked[0], &ranked[..3], 1));
    assert!(agrees(&ranked, &ranked[0], &ranked[..6], 1));
    assert!(!agrees(&ranked, &ranked[0], &ranked[..6], 2));
}
