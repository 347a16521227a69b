//! What the worst tenth of 3,000 uneven servers destroys under several rules, and the room of each.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_format::{COLUMNS, PARITY_COLUMNS, Pass};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    placement::{self, Placement},
    roster::{self, House, Member, Network, Roster},
};

const SERVERS: usize = 3000;
const BLOCKS: usize = 480_000;
const USUAL_GB: u64 = 275;

/// The gigabytes of the holder that this share of the holders is larger than.
type Disks = fn(f64) -> f64;

const FLEETS: [(&str, Disks); 6] = [
    ("All 500 GB", |_| 500.0),
    ("250 to 1,000 GB", |it| 1000.0 * 0.25f64.powf(it)),
    ("11 to 500 GB", |it| 500.0 * 0.022f64.powf(it)),
    ("300 of 500 GB, the rest 11", |it| if it < 0.15 { 500.0 } else { 11.0 }),
    ("600 of 500 GB, the rest 11", |it| if it < 0.3 { 500.0 } else { 11.0 }),
    ("1,400 of 500 GB, the rest 11", |it| if it < 0.7 { 500.0 } else { 11.0 }),
];

fn main() {
    println!(
        "| Fleet | Rule | Disk used | Blocks lost | Stripes lost, of 20,000 | By calculation |"
    );
    for (fleet, disks) in FLEETS {
        let whole = found(disks);
        let doubled = found(|it| disks(it).min(2.0 * disks(0.5)));
        let [plain, median] =
            [&whole, &doubled].map(|it| it.ring().unbounded().unwrap_or(it.ring()));
        let as_zone = |at| {
            let (placement, tenth) = (Placement::of(plain, at), whole.ring().tenth());
            let mut three = placement.holders().to_vec();
            if tenth.has_all(&three) {
                let mut apart = placement.candidates().iter().filter(|it| !tenth.has_all(&[it]));
                three[2] =
                    apart.find(|it| placement.may_join(&three[..2], it)).unwrap_or(&three[2]);
            }
            three
        };
        measure(fleet, "None", &whole, |at| placement::holders(plain, at));
        measure(fleet, "As a zone", &whole, as_zone);
        measure(fleet, "Twice the median", &whole, |at| placement::holders(median, at));
        measure(fleet, "The bound", &whole, |at| placement::holders(whole.ring(), at));
    }
}

fn found(disks: impl Fn(f64) -> f64) -> Arc<Roster> {
    let mut rng = StdRng::seed_from_u64(1);
    let contact =
        |key: &Identity| Contact { id: ServerId::of(key), address: ([127, 0, 0, 1], 1).into() };
    let steward = Identity::from_seed(rng.random());
    let members = Vec::from_iter((0..SERVERS).map(|index| {
        let points = Member::points_for(disks(index as f64 / SERVERS as f64) as u64, USUAL_GB);
        let contact = contact(&Identity::from_seed(rng.random()));
        Member { points, ..Member::new(contact, House::ALL[index % 3], rng.random()) }
    }));
    let network = Network::new(vec![contact(&steward)], Duration::from_secs(300), true);
    let pass = Pass::from_seed(rng.random()).key();
    let file = roster::found(network, [&steward], &members, pass, Duration::ZERO);
    file.expect("each has its own operator").directory().current()
}

fn measure<'a>(fleet: &str, rule: &str, roster: &Roster, place: impl Fn(u64) -> Vec<&'a Member>) {
    let mut holders = Vec::from_iter(roster.members().filter(|it| it.house != House::Guard));
    holders.sort_by_key(|it| Reverse((it.points, it.id())));
    let ranks = BTreeMap::from_iter(holders.iter().map(|it| it.id()).zip(0usize..));
    let ranked = |at| Vec::from_iter(place(at).iter().map(|it| ranks[&it.id()]));
    let blocks = Vec::from_iter(StdRng::seed_from_u64(2).random_iter().take(BLOCKS).map(ranked));
    // A raider need not take the very tenth that a rule expects.
    let losses = |first: usize| {
        let is_taken = |rank: &usize| (first..first + SERVERS / 10).contains(rank);
        let lost = |stripe: &[Vec<_>]| stripe.iter().filter(|it| it.iter().all(is_taken)).count();
        let lost = Vec::from_iter(blocks.chunks(COLUMNS).map(lost));
        (lost.iter().sum::<usize>(), lost.iter().filter(|it| **it > PARITY_COLUMNS).count())
    };
    let (lost, stripes) = (0..=SERVERS / 10).step_by(30).map(losses).max().unwrap_or_default();
    let (share, used) = (lost as f64 / BLOCKS as f64, 100.0 * used(&holders, &blocks));
    let (percent, chance) = (100.0 * share, chance_of_losing_a_stripe(share));
    println!("| {fleet} | {rule} | {used:.0}% | {percent:.2}% | {stripes} | {chance:.0e} |");
}

/// The share of all disks that is used once the full holders get two fifths of the copies.
fn used(holders: &[&Member], blocks: &[Vec<usize>]) -> f64 {
    let mut loads = Vec::from_iter(holders.iter().map(|it| (f64::from(it.points), 0.0)));
    blocks.iter().flatten().for_each(|rank| loads[*rank].1 += 1.0 / (3 * BLOCKS) as f64);
    loads.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let mut full = 0.0;
    let last = loads.iter().find(|(_, load)| {
        full += load;
        full > 0.4
    });
    let level = last.map_or(0.0, |(disk, load)| disk / load);
    let used: f64 = loads.iter().map(|(disk, load)| disk.min(level * load)).sum();
    used / loads.iter().map(|it| it.0).sum::<f64>()
}

fn chance_of_losing_a_stripe(share: f64) -> f64 {
    let ways = |lost| (0..lost).map(|it| (COLUMNS - it) as f64 / (it + 1) as f64).product::<f64>();
    let exactly = |lost: usize| {
        ways(lost) * share.powi(lost as i32) * (1.0 - share).powi((COLUMNS - lost) as i32)
    };
    (PARITY_COLUMNS + 1..=COLUMNS).map(exactly).sum()
}
