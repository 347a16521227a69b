//! How much room the network has, by the signed word of a sample of its holders.
//!
//! Couriers and clients work it out alike, so a courier cannot make a network look full.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shelf_format::{COLUMNS, signing::Signature};

use crate::{
    identity::{Identity, ServerId},
    placement::{COPIES, HOLDER_HOUSES},
    receipt::{Nonce, hint},
    ring::DEPTH,
    roster::{Member, Roster},
    safety::FleetSize,
    wire,
};

/// Holders asked for their room. The others are taken to be like them.
const SAMPLE_MAX: usize = 48;
/// The last slots lie with too few holders to be used.
const USABLE_PERCENT: u64 = 99;
/// With more of the ring on full holders, too many blocks of a stripe reach none of their rightful
/// holders, and its receipts fall short.
const FULL_RING_PERCENT_MAX: u64 = 60;
/// Only four blocks of a stripe can go past the first [`DEPTH`] of a house. The house is full once
/// a block would find all of those full with a greater chance than this, at which one stripe in
/// 10,000 has five such blocks.
const SHUT_OUT_CHANCE_MAX: f64 = 0.02;
/// No publish is larger than this, 4 TiB.
const AMPLE_STRIPES: u32 = 1 << 23;
/// Publishes take turns once uploads under way have one part in this many of the room.
pub const CONTESTED_PARTS: u32 = 8;
const LABEL: &str = "lanternshelf 4 spare slots";

/// A holder's room for publishes, in blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    /// Those of the usable ones that no upload under way has taken.
    pub free: u64,
    /// Empty, or taken by copies that are not saved.
    pub usable: u64,
}

/// One holder's [`Slots`], signed for one nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedSlots {
    /// The start of the server's id.
    hint: [u8; 4],
    /// What it says.
    pub slots: Slots,
    signature: Signature,
}

/// The whole network's room, in stripes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vacancy {
    /// What would fit if every unsaved copy gave way.
    pub usable: u32,
    /// How much of that uploads under way have taken.
    pub uploading: u32,
    /// Whether so many holders have no free slot that a write may find no place.
    pub is_tight: bool,
}

/// The answers from one house. Every block needs a place there, however much room the other has.
struct HouseRoom {
    answers: Vec<(Member, Slots)>,
    servers: usize,
    points: u64,
    /// How many of a block's copies go to this house on average, in hundredths.
    copies_percent: u64,
}

/// When one holder is full.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Filling {
    /// The copies that the whole ring takes until then.
    full_after: u64,
    points: u64,
    id: ServerId,
}

impl Slots {
    /// From a holder that retires or cannot write. No other has more free slots than usable ones.
    pub const CLOSED: Self = Self { free: 1, usable: 0 };

    /// The same, as if nothing were being uploaded.
    pub fn without_uploads(self) -> Self {
        if self == Self::CLOSED { self } else { Self { free: self.usable, ..self } }
    }
}

impl SignedSlots {
    /// Signs `slots` as the answer to `nonce`.
    pub fn new(identity: &Identity, slots: Slots, nonce: &Nonce) -> Self {
        let signature = identity.sign(LABEL, &wire::encode(&(nonce, slots)));
        Self { hint: hint(&ServerId::of(identity)), slots, signature }
    }

    fn is_from(&self, server: &ServerId, nonce: &Nonce) -> bool {
        self.hint == hint(server)
            && server.signed(LABEL, &wire::encode(&(nonce, self.slots)), &self.signature)
    }
}

impl Vacancy {
    /// Scales the answers of some holders to the whole ring.
    pub fn of(roster: &Roster, answers: &[(Member, Slots)]) -> Self {
        let points = roster.holders().map(|it| u64::from(on_ring(roster, it).points)).sum();
        let all = &Vec::from_iter(answers.iter().map(|it| (on_ring(roster, &it.0), it.1)));
        // A closed holder adds no room, but does not show that the ring is filling.
        let answers = &Vec::from_iter(all.iter().copied().filter(|it| it.1 != Slots::CLOSED));
        let houses = HouseRoom::all(roster, answers);
        let fitting = |count: fn(&Slots) -> u64| {
            let limits = houses.iter().map(|house| house.stripes(count));
            let limits = limits.chain([stripes_well_placed(roster, answers, points, count)]);
            limits.fold(stripes(roster, all, count), u32::min)
        };
        let (usable, free) = (fitting(|it| it.usable), fitting(|it| it.free.min(it.usable)));
        let is_tight = 4 * full(answers) > answers.len()
            || houses.iter().any(|it| 2 * full(&it.answers) > it.answers.len());
        let uploading = usable.saturating_sub(free).min(uploading_max(answers, points));
        Self { usable, uploading, is_tight }
    }

    /// What `signed` proves, if it is from most of the [`sample`] for `nonce`.
    pub fn proved(roster: &Roster, nonce: &Nonce, signed: &[SignedSlots]) -> Option<Self> {
        let (sample, signed) = (sample(roster, nonce), &signed[..signed.len().min(SAMPLE_MAX)]);
        let answer = |holder: &Member| {
            Some((*holder, signed.iter().find(|it| it.is_from(&holder.id(), nonce))?.slots))
        };
        let answers: Vec<_> = sample.iter().filter_map(answer).collect();
        (answers.len() >= answers_min(sample.len())).then(|| Self::of(roster, &answers))
    }

    /// Whether any publish fits, so that nobody need learn more.
    pub fn is_ample(&self) -> bool {
        self.usable >= AMPLE_STRIPES
    }

    /// Whether publishes must take turns. Only paid uploads bring that about, and until then
    /// nobody who asks learns of any.
    pub fn is_contested(&self) -> bool {
        self.uploading > 0 && self.uploading >= self.usable / CONTESTED_PARTS
    }
}

impl HouseRoom {
    /// The houses of which most that were asked have answered. A courier could pick a few full holders.
    fn all(roster: &Roster, answers: &[(Member, Slots)]) -> Vec<Self> {
        let points = |members: &[Member]| {
            members.iter().map(|it| u64::from(on_ring(roster, it).points)).sum::<u64>()
        };
        // A house's first holder of a block is no candidate for its third copy.
        let weight = |members: &[Member]| points(members) - points(members) / members.len() as u64;
        let (houses, total) = (HOLDER_HOUSES.map(|it| roster.house(it)), roster.holders().count());
        if houses.iter().any(|members| members.is_empty()) {
            return Vec::new();
        }
        let weights = houses.iter().map(|members| weight(members)).sum::<u64>().max(1);
        let room = |members: &[Member]| {
            let theirs = answers.iter().filter(|(holder, _)| holder.house == members[0].house);
            let answers: Vec<_> = theirs.copied().collect();
            let copies_percent = 100 + 100 * weight(members) / weights;
            (2 * answers.len() * total > members.len() * total.min(SAMPLE_MAX)).then(|| Self {
                answers,
                servers: members.len(),
                points: points(members),
                copies_percent,
            })
        };
        houses.into_iter().filter_map(room).collect()
    }

    /// How many stripes fit before the house is full.
    fn stripes(&self, count: fn(&Slots) -> u64) -> u32 {
        let slots: u128 = self.answers.iter().map(|(_, slots)| u128::from(count(slots))).sum();
        let all = scale(slots * 100 / u128::from(self.copies_percent), &self.answers, self.points);
        all.min(self.stripes_within_reach(count))
    }

    /// How many stripes fit before blocks find every candidate in the house full.
    fn stripes_within_reach(&self, count: fn(&Slots) -> u64) -> u32 {
        let holders = filling_order(&self.answers, self.points, count);
        let sampled: u64 = holders.iter().map(|it| it.points).sum();
        let (mut servers, mut share) = (0.0, 0.0);
        let last = holders.iter().find(|holder| {
            servers += self.servers as f64 / holders.len() as f64;
            share += holder.points as f64 / sampled as f64;
            // Each full candidate takes its part of the ring out of the draw for the next.
            let passed = (0..DEPTH).map(|candidates| share * candidates as f64 / servers);
            let chance = passed.map(|it| (share - it) / (1.0 - it)).product::<f64>();
            servers >= DEPTH as f64 && chance > SHUT_OUT_CHANCE_MAX
        });
        let Some(level) = last.map(|it| it.full_after) else { return u32::MAX };
        // What the full ones turn away goes to the rest, so only copies that find a slot count.
        let taken = |it: &Filling| u128::from(it.full_after.min(level)) * u128::from(it.points);
        let copies = holders.iter().map(taken).sum::<u128>() / u128::from(sampled);
        let blocks = copies * 100 / u128::from(self.copies_percent);
        (blocks / COLUMNS as u128).try_into().unwrap_or(u32::MAX)
    }
}

/// The holders that speak for the network. The nonce chooses them, so a courier cannot.
pub fn sample(roster: &Roster, nonce: &Nonce) -> Vec<Member> {
    let (key, mut sample) =
        (blake3::derive_key(LABEL, nonce), Vec::from_iter(roster.holders().copied()));
    sample.sort_by_cached_key(|it| *blake3::keyed_hash(&key, it.id().as_bytes()).as_bytes());
    sample.truncate(SAMPLE_MAX);
    sample
}

/// The holders that have signed, in `signed`, that they have no room.
pub fn full_holders(roster: &Roster, nonce: &Nonce, signed: &[SignedSlots]) -> BTreeSet<ServerId> {
    let full = Vec::from_iter(signed.iter().take(SAMPLE_MAX).filter(|it| it.slots.usable == 0));
    let has_signed = |id: &ServerId| full.iter().any(|it| it.is_from(id, nonce));
    roster.holders().map(Member::id).filter(has_signed).collect()
}

/// How many of a sample of `size` must answer.
pub fn answers_min(size: usize) -> usize {
    COPIES.max(size / 2 + 1)
}

/// `holder` with the points that it has on the ring.
fn on_ring(roster: &Roster, holder: &Member) -> Member {
    Member { points: roster.ring().tenth().points_of(holder), ..*holder }
}

fn full(answers: &[(Member, Slots)]) -> usize {
    answers.iter().filter(|(_, slots)| slots.free == 0).count()
}

/// The most stripes of uploads that `answers` bear out, on holders with `points` in all.
///
/// Real uploads spread over all holders. So none is believed to have over twice as much as the
/// upper quartile, or a few could make up rivals for every publish.
fn uploading_max(answers: &[(Member, Slots)], points: u64) -> u32 {
    // What the ring would hold if all were like this holder. A full one may have turned more away.
    let blocks = |(member, slots): &(Member, Slots)| match slots.free {
        0 => u64::MAX,
        free => {
            slots.usable.saturating_sub(free).saturating_mul(points)
                / u64::from(member.points.max(1))
        }
    };
    let mut estimates: Vec<_> = answers.iter().map(blocks).collect();
    estimates.sort_unstable();
    let Some(quartile) = estimates.get(estimates.len().saturating_sub(1) * 3 / 4) else { return 0 };
    let believed = estimates.iter().map(|it| u128::from(quartile.saturating_mul(2).min(*it)));
    let stripes = believed.sum::<u128>().div_ceil((estimates.len() * COPIES * COLUMNS) as u128);
    stripes.try_into().unwrap_or(u32::MAX)
}

/// How many stripes fit on all holders, judging by `answers`.
fn stripes(roster: &Roster, answers: &[(Member, Slots)], count: fn(&Slots) -> u64) -> u32 {
    let mut heard = BTreeMap::<_, (f64, f64)>::new();
    for (member, slots) in answers {
        let (room, points) = heard.entry(member.operator).or_default();
        // Blocks fall at random, so disks fill unevenly. A stripe no longer fits once most are full.
        *room += (count(slots) - count(slots).isqrt() / 2) as f64;
        *points += f64::from(member.points.max(1));
    }
    // Silence is not "full". An operator that was not heard is taken to be like the rest, of which
    // the two roomiest count as the third, or their lies would be multiplied.
    let rates = descending(heard.values().map(|(room, points)| room / points));
    let Some(believed) = rates.iter().take(COPIES).next_back() else { return 0 };
    let usual = heard.values().map(|(room, points)| room.min(believed * points)).sum::<f64>()
        / heard.values().map(|(_, points)| points).sum::<f64>();
    let mut rooms = BTreeMap::<_, f64>::new();
    for member in roster.holders() {
        let rate = heard.get(&member.operator).map_or(usual, |(room, points)| room / points);
        *rooms.entry(member.operator).or_default() +=
            rate * f64::from(on_ring(roster, member).points);
    }
    // An operator holds one copy of a block at most, however much room it has or claims to have.
    let rooms = descending(rooms.into_values());
    let without = |largest| rooms.iter().skip(largest).sum::<f64>() / (COPIES - largest) as f64;
    let blocks = (0..COPIES).map(without).fold(f64::MAX, f64::min);
    (blocks * USABLE_PERCENT as f64 / (100 * COLUMNS) as f64) as u32
}

fn descending(numbers: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable_by(|a, b| b.total_cmp(a));
    numbers
}

/// How many stripes fit before too much of the ring is full, whatever room the rest has.
fn stripes_well_placed(
    roster: &Roster,
    answers: &[(Member, Slots)],
    points: u64,
    count: fn(&Slots) -> u64,
) -> u32 {
    let Some(safe_percent) = roster.ring().tenth().full_ring_percent_max() else { return 0 };
    let percent_max = FULL_RING_PERCENT_MAX.min(safe_percent);
    let order = filling_order(answers, points, count);
    let (sampled, mut full) = (order.iter().map(|it| it.points).sum::<u64>(), 0);
    // Those that were not heard count as open, so that no courier can make a network look full.
    let mut open = Vec::from_iter(roster.holders().copied());
    let is_small = open.len() <= SAMPLE_MAX;
    let last = order.into_iter().find(|holder| {
        full += holder.points;
        100 * full > percent_max * sampled
            || is_small && {
                open.retain(|it| it.id() != holder.id);
                !roster.ring().tenth().allows_writes_to(&open, FleetSize::of(roster))
            }
    });
    let copies = last.map_or(0, |it| it.full_after);
    (copies / (COPIES * COLUMNS) as u64).try_into().unwrap_or(u32::MAX)
}

/// The holders that answered, in the order in which they fill on a ring of `points`.
fn filling_order(
    answers: &[(Member, Slots)],
    points: u64,
    count: fn(&Slots) -> u64,
) -> Vec<Filling> {
    let filling = |(holder, slots): &(Member, Slots)| {
        let own = u64::from(holder.points.max(1));
        Filling {
            full_after: count(slots).saturating_mul(points) / own,
            points: own,
            id: holder.id(),
        }
    };
    let mut holders: Vec<_> = answers.iter().map(filling).collect();
    holders.sort_unstable();
    holders
}

/// The stripes that fit on holders with `points` in all, if `blocks` fit on those that answered.
fn scale(blocks: u128, answers: &[(Member, Slots)], points: u64) -> u32 {
    let sampled: u128 = answers.iter().map(|(member, _)| u128::from(member.points)).sum();
    let blocks = blocks * u128::from(points * USABLE_PERCENT) / (100 * sampled.max(1));
    (blocks / COLUMNS as u128).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;
    use crate::{identity::Contact, roster::House};

    /// The room in a house of `full` servers with no slot and `roomy` ones with 24,000 each.
    fn room(full: usize, roomy: usize) -> u32 {
        let id = ServerId(PublicKey([0; 32]));
        let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
        let member = Member { points: 64, ..Member::new(contact, House::Middle, [7; 8]) };
        let (servers, slots) = (full + roomy, |it| if it < full { 0 } else { 24_000 });
        let answer = |it| (member, Slots { free: slots(it), usable: slots(it) });
        let (answers, points) = ((0..servers).map(answer).collect(), 64 * servers as u64);
        HouseRoom { answers, servers, points, copies_percent: 100 }.stripes(|it| it.usable)
    }

    #[test]
    fn a_house_is_full_once_blocks_may_find_all_their_candidates_in_it_full() {
        for (full, roomy) in [(24, 1), (10, 1), (16, 4), (34, 14)] {
            assert_eq!(room(full, roomy), 0, "{full} and {roomy}");
        }
        for (full, roomy) in [(0, 25), (3, 1), (9, 1), (10, 10), (20, 28), (15, 5), (30, 18)] {
            assert_eq!(room(full, roomy), 990 * roomy as u32, "{full} and {roomy}");
        }
    }
}
