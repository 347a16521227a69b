//! Compares each estimate with the truth: every possible tenth of a small fleet, tried one by one.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_format::{COLUMNS, signing::PublicKey};

use super::{
    bound::tests::{random_ring, sponsored_ring},
    stripe::{TRIED_MAX, is_gathered},
    *,
};
use crate::{
    identity::ServerId,
    placement::{HOLDER_HOUSES, Placement},
    ring::Ring,
    roster::Member,
};

const BLOCKS: usize = 4000;

/// Some holders, as one bit for each.
type Set = u64;

/// The most of `blocks` that any `lost` holders have every copy of.
fn worst_loss(blocks: &[Set], lost: usize) -> usize {
    let mut by_holders = BTreeMap::<Set, usize>::new();
    blocks.iter().for_each(|it| *by_holders.entry(*it).or_default() += 1);
    let everyone = blocks.iter().fold(0, |all, it| all | it);
    worst_with(&Vec::from_iter(by_holders), 0, everyone, lost)
}

/// The same if `chosen` are lost, and so many `more` of the `others`.
fn worst_with(blocks: &[(Set, usize)], chosen: Set, others: Set, more: usize) -> usize {
    if more == 0 || others == 0 {
        return blocks.iter().filter(|it| it.0 & !chosen == 0).map(|it| it.1).sum();
    }
    let next = 1 << others.trailing_zeros();
    let with_next = worst_with(blocks, chosen | next, others - next, more - 1);
    let without_next = worst_with(blocks, chosen, others - next, more);
    with_next.max(without_next)
}

fn holders_of(ring: &Ring) -> Vec<&Member> {
    HOLDER_HOUSES.iter().flat_map(|house| ring.candidates(0, *house)).collect()
}

/// Where real blocks go if only the `open` holders take them.
fn place(ring: &Ring, is_open: impl Fn(&Member) -> bool, rng: &mut StdRng) -> Vec<Set> {
    let all = holders_of(ring);
    let bit = |holder: &&Member| 1 << all.iter().position(|it| it == holder).unwrap();
    let chosen = (0..BLOCKS).map(|_| Placement::of(ring, rng.random()).choose(&is_open));
    chosen.filter(|it| it.len() == COPIES).map(|it| it.iter().map(bit).sum()).collect()
}

fn percent(blocks: usize) -> f64 {
    100.0 * blocks as f64 / BLOCKS as f64
}

#[test]
fn no_tenth_has_much_of_a_ring_that_is_said_to_be_safe() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut tried = 0;
    for servers in (21..=36).cycle().take(32) {
        let sizes = [servers / 3, servers / 3, servers - 2 * (servers / 3)];
        let sponsored = [0, rng.random_range(0..sizes[1]), rng.random_range(0..sizes[2])];
        for ring in [random_ring(servers, &mut rng), sponsored_ring(sizes, sponsored, &mut rng)] {
            if ring.tenth().has_too_few_holders {
                continue;
            }
            let blocks = place(&ring, |it| !ring.is_retiring(it), &mut rng);
            let worst = percent(worst_loss(&blocks, FleetSize(servers).tenth_with_margin()));
            // One in 40, and the luck of a ring with few points.
            assert!(worst <= 5.0, "{worst}% with {servers} servers");
            tried += 1;
        }
    }
    assert!(tried > 50, "only {tried} fleets were tried");
}

/// The most new blocks, in percent, that a tenth gets in these fleets once `share` of the ring that
/// may be full is so.
fn worst_of_new_blocks(share: f64) -> f64 {
    let mut rng = StdRng::seed_from_u64(2);
    let mut most: f64 = 0.0;
    for servers in (30..=40).cycle().take(22) {
        let sizes = [servers / 3, servers / 3, servers - 2 * (servers / 3)];
        let ring = sponsored_ring(sizes, [0; 3], &mut rng);
        let tenth = ring.tenth();
        let points = |it: &Member| u64::from(tenth.points_of(it));
        // The smallest fill first.
        let mut holders = holders_of(&ring);
        holders.sort_by_key(|it| (it.points, it.id()));
        let all: u64 = holders.iter().copied().map(points).sum();
        let allowed = all * tenth.full_ring_percent_max().unwrap() / 100;
        let mut allowed = (allowed as f64 * share) as u64;
        let mut full = Vec::new();
        for holder in holders {
            let Some(left) = allowed.checked_sub(points(holder)) else { break };
            allowed = left;
            let open =
                holders_of(&ring).into_iter().filter(|it| *it != holder && !full.contains(it));
            if !tenth.allows_writes_to(&Vec::from_iter(open.copied()), FleetSize(servers)) {
                break;
            }
            full.push(holder);
        }
        let blocks = place(&ring, |it| !full.contains(&it), &mut rng);
        most = most.max(percent(worst_loss(&blocks, FleetSize(servers).tenth())));
    }
    most
}

/// Two fifths of the open ring have every copy of so many blocks, in percent.
const NEW_BLOCKS_PERCENT_MAX: f64 = 6.4;

#[test]
fn no_tenth_has_many_new_blocks_while_half_as_much_of_the_ring_is_full_as_may_be() {
    let worst = worst_of_new_blocks(0.5);
    assert!(worst <= NEW_BLOCKS_PERCENT_MAX, "{worst}%");
}

#[test]
fn b3120_no_tenth_has_many_new_blocks_while_as_much_of_the_ring_is_full_as_may_be() {
    let worst = worst_of_new_blocks(1.0);
    assert!(worst <= NEW_BLOCKS_PERCENT_MAX, "B3120: {worst}%");
}

#[test]
fn a_stripe_is_called_gathered_when_some_tenth_can_destroy_it() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut gathered = 0;
    let mut missed = 0;
    for _ in 0..600 {
        let servers = FleetSize(rng.random_range(30..60));
        let holders = Vec::from_iter(0..rng.random_range(6..18_u8));
        // A few quick holders get most copies.
        let quick = rng.random_range(3..7);
        let weight = |it: &u8| if *it < quick { 12.0 } else { 1.0 };
        let mut choose = |_| holders.choose_multiple_weighted(&mut rng, COPIES, weight).unwrap();
        let stripe = Vec::from_iter((0..COLUMNS).map(|it| Vec::from_iter(choose(it).copied())));

        let sets = Vec::from_iter(stripe.iter().map(|it| it.iter().map(|at| 1 << at).sum()));
        let is_so = destroys_stripe(worst_loss(&sets, servers.tenth()));
        let ids = |block: &Vec<u8>| block.iter().map(|it| ServerId(PublicKey([*it; 32]))).collect();
        let is_said = is_gathered(stripe.iter().map(ids).collect(), servers);
        assert!(is_said == is_so || is_so && holders.len() > TRIED_MAX, "{stripe:?}");
        gathered += usize::from(is_so);
        missed += usize::from(is_so && !is_said);
    }
    assert!((100..500).contains(&gathered) && missed * 100 <= gathered, "{missed} of {gathered}");
}

#[test]
fn holders_reports_show_a_danger_while_a_tenth_has_many_blocks_that_have_yet_to_move() {
    let mut rng = StdRng::seed_from_u64(4);
    let lost = FleetSize(30).tenth();
    let everyone = Vec::from_iter(0..20);
    let three = |among: &[usize], rng: &mut StdRng| -> Set {
        among.choose_multiple(rng, COPIES).map(|it| 1 << it).sum()
    };
    let mut verdicts = [0, 0];
    for founders in [3, 4, 5, 6, 8, 12, 16] {
        for left in [0.0, 0.002, 0.01, 0.03, 0.1, 0.3, 0.6, 1.0] {
            // Each block with where it lies, and where it belongs.
            let mut blocks = Vec::new();
            for _ in 0..BLOCKS {
                let rightful = three(&everyone, &mut rng);
                let old = three(&everyone[..founders], &mut rng);
                blocks.push((if rng.random_bool(left) { old } else { rightful }, rightful));
            }
            let report = |holder: &usize| {
                let own = Vec::from_iter(blocks.iter().filter(|it| it.0 >> holder & 1 == 1));
                let unmoved = own.iter().filter(|(now, rightful)| {
                    rightful >> holder & 1 == 0
                        && !is_spread((now & rightful).count_ones() as usize)
                });
                let unmoved = (100 * unmoved.count()).div_ceil(own.len().max(1)) as u8;
                let said = Exposed { blocks: own.len() as u32, unmoved, short: 0 };
                Report { points: 1, reply: Ok(Some(said)) }
            };
            let reports = Vec::from_iter(everyone.iter().map(report));
            let is_safe = danger(Tenth::default(), lost, &reports).is_none();
            let worst = percent(worst_loss(&Vec::from_iter(blocks.iter().map(|it| it.0)), lost));
            assert!(!is_safe || worst <= 2.5, "{worst}% with {left} left on {founders}");
            assert!(is_safe || left > 0.0, "nothing is left on {founders}");
            verdicts[usize::from(is_safe)] += 1;
        }
    }
    assert!(verdicts.iter().all(|it| *it >= 15), "{verdicts:?}");
}
