//! Where a block's three copies belong (R16). Writing, reading, repair and receipts all ask here.
//!
//! Walk the middles' and couriers' points in ring order from the block's position. Take each server
//! unless its operator already has a copy or its house already has two. The holders are therefore
//! the first middle, the first courier and the nearest other operator, and never a guard. If the
//! first two share a zone, the third is from another, where one is near. Fallbacks are taken by the
//! same rule.

use std::{collections::BTreeSet, iter::from_fn, ops::RangeInclusive};

use crate::{
    identity::ServerId,
    ring::{DEPTH, Ring},
    roster::{House, Member},
};

/// How many copies of a block the network keeps, each with another operator.
pub const COPIES: usize = 3;
/// How many of them one house may have, so that losing a house loses no block.
pub const PER_HOUSE: usize = COPIES - 1;
/// The houses whose servers store blocks.
pub const HOLDER_HOUSES: [House; 2] = [House::Middle, House::Courier];
/// How much deeper than [`DEPTH`] a copy is accepted, since rosters can differ for a moment.
pub const DEPTH_SLACK: usize = 4;
/// Candidates go past their depth until they have this many operators, so that a few large ones
/// cannot be all of them.
const OPERATORS_MIN: usize = 2 * COPIES;
/// How many servers of each house a search for other operators, or for room, may pass.
const SEARCH_DEPTH: usize = 64;

/// Every server that may hold one block, in the order to try them.
#[derive(Clone, Debug, PartialEq)]
pub struct Placement<'ring> {
    order: Vec<&'ring Member>,
    holders: usize,
    per_house: usize,
}

impl<'ring> Placement<'ring> {
    /// The placement of the block at `position`.
    pub fn of(ring: &'ring Ring, position: u64) -> Self {
        Self::to_depth(ring, position, DEPTH)
    }

    /// The same with every server that [allows] a copy, for when a house's candidates are all down.
    pub fn deep(ring: &'ring Ring, position: u64) -> Self {
        Self::to_depth(ring, position, DEPTH + DEPTH_SLACK)
    }

    /// The same with every server that repair may use, for when too many candidates are closed.
    pub fn wide(ring: &'ring Ring, position: u64) -> Self {
        let mut placement = Self::of(ring, position);
        let further =
            merged(ring, position, SEARCH_DEPTH).filter(|it| !placement.order.contains(it));
        placement.order.extend(Vec::from_iter(further));
        placement
    }

    fn to_depth(ring: &'ring Ring, position: u64, depth: usize) -> Self {
        let mut order = holders(ring, position);
        let holders = order.len();
        for member in merged(ring, position, depth) {
            if !order[..holders].contains(&member) {
                order.push(member);
            }
        }
        let mut operators = BTreeSet::from_iter(order.iter().map(|it| it.operator));
        let lacking = OPERATORS_MIN.saturating_sub(operators.len());
        let further =
            merged(ring, position, SEARCH_DEPTH).filter(|it| operators.insert(it.operator));
        order.extend(further.take(lacking));
        if let Some(unbounded) = ring.unbounded() {
            let mut former = Self::to_depth(unbounded, position, depth).order;
            former.retain(|it| !order.contains(it));
            order.extend(former);
        }
        Self { order, holders, per_house: per_house(ring) }
    }

    /// The rightful holders. There are [`COPIES`], unless the network has fewer operators.
    pub fn holders(&self) -> &[&'ring Member] {
        &self.order[..self.holders]
    }

    /// Whether `member` is a rightful holder, or will be once those that retire have gone.
    pub fn is_rightful(&self, ring: &Ring, member: &Member) -> bool {
        self.holders().contains(&member)
            || self.choose(|it| !ring.is_retiring(it)).contains(&member)
    }

    /// The holders, and then the fallbacks: the first [`DEPTH`] of each house, in ring order, any
    /// further operators, and those of the [unbounded](Ring::unbounded) ring, where copies may still lie.
    pub fn candidates(&self) -> &[&'ring Member] {
        &self.order
    }

    /// Where the copies go when only `usable` servers can take or have one: the first such
    /// candidates, up to [`COPIES`], that [may join](Self::may_join) those before. One zone gets
    /// all three only if no other can take the last.
    pub fn choose(&self, mut usable: impl FnMut(&'ring Member) -> bool) -> Vec<&'ring Member> {
        let (mut chosen, mut last_resorts) = (Vec::with_capacity(COPIES), Vec::new());
        for &member in &self.order {
            if chosen.len() == COPIES || !self.may_join(&chosen, member) {
                continue;
            } else if fills_zone(&chosen, member) {
                last_resorts.push(member);
            } else if usable(member) {
                chosen.push(member);
            }
        }
        if chosen.len() < COPIES {
            chosen.extend(last_resorts.into_iter().find(|member| usable(member)));
        }
        chosen
    }

    /// Whether `member` may have a copy beside `chosen`: no operator twice, and not all in one house.
    pub fn may_join(&self, chosen: &[&Member], member: &Member) -> bool {
        may_join(chosen, member, self.per_house)
    }
}

/// How many of a block's copies one house may have. With the other one empty, it takes all three.
fn per_house(ring: &Ring) -> usize {
    let has_both = HOLDER_HOUSES.iter().all(|house| ring.has_present(*house));
    if has_both { PER_HOUSE } else { COPIES }
}

/// [`Placement::holders`], without the work of listing the fallbacks.
pub fn holders(ring: &Ring, position: u64) -> Vec<&Member> {
    let per_house = per_house(ring);
    let mut walks = HOLDER_HOUSES.map(|house| (ring.walk(position, house).peekable(), per_house));
    let mut holders = Vec::with_capacity(2 * DEPTH);
    while holders.len() < COPIES {
        let open = walks.iter_mut().filter(|(_, left)| *left > 0);
        let heads = open.filter_map(|walk| Some((*walk.0.peek()?, walk)));
        let Some(((_, member), (walk, left))) = heads.min_by_key(|((distance, _), _)| *distance)
        else {
            break;
        };
        walk.next();
        if is_new_operator(&holders, member) {
            holders.push(member);
            *left -= 1;
        }
    }
    if let [first, second, third] = &mut holders[..]
        && let two = [*first, *second]
        && fills_zone(&two, third)
    {
        let is_apart = |it: &&Member| may_join(&two, it, per_house) && !fills_zone(&two, it);
        *third = merged(ring, position, DEPTH).find(is_apart).unwrap_or(third);
    }
    holders
}

/// Whether a copy on `id` is acceptable: it is a candidate in this roster or in one much like it.
pub fn allows(ring: &Ring, position: u64, id: &ServerId) -> bool {
    merged(ring, position, DEPTH + DEPTH_SLACK).any(|member| member.id() == *id)
        || Placement::deep(ring, position).order.iter().any(|member| member.id() == *id)
}

/// Whether repair may put a copy on `id`. Readers find one that is past the candidates as displaced.
pub fn allows_repair(ring: &Ring, position: u64, id: &ServerId) -> bool {
    merged(ring, position, SEARCH_DEPTH).any(|member| member.id() == *id)
        || allows(ring, position, id)
}

/// The holders on the [unbounded](Ring::unbounded) ring, if there is one. Blocks leave them only
/// as fast as repair moves them, and only for holders that have room.
pub fn former_holders(ring: &Ring, position: u64) -> Vec<&Member> {
    ring.unbounded().map_or_else(Vec::new, |it| holders(it, position))
}

/// Whether `id` is one of the rightful holders.
pub fn is_holder(ring: &Ring, position: u64, id: &ServerId) -> bool {
    holders(ring, position).iter().any(|member| member.id() == *id)
}

/// The run of positions around `position` that have the same placement.
pub fn segment(ring: &Ring, position: u64) -> RangeInclusive<u64> {
    ring.unbounded().unwrap_or(ring).segment_in(&HOLDER_HOUSES, position)
}

/// The segments of which `id` is a rightful holder, in ring order.
pub fn segments_of(ring: &Ring, id: &ServerId) -> Vec<RangeInclusive<u64>> {
    let mut segments = Vec::new();
    let leads = ring.arcs(id, 1);
    let has_zones = ring.members().any(|it| it.zone.is_some());
    let among_zones = ring.members().find(|it| has_zones && it.id() == *id);
    // Going back from one of its points only puts servers ahead of it. So the first miss ends it,
    // unless those can be passed over for their zone.
    for lead in &leads {
        let mut position = *lead.end();
        loop {
            let holds = is_holder(ring, position, id);
            if !holds && !among_zones.is_some_and(|it| may_hold_earlier(ring, position, it)) {
                break;
            }
            let segment = ring.segment_in(&HOLDER_HOUSES, position);
            position = segment.start().wrapping_sub(1);
            segments.extend(holds.then_some(segment));
            if leads.binary_search_by_key(&position, |lead| *lead.end()).is_ok() {
                break;
            }
        }
    }
    segments.sort_unstable_by_key(|segment| *segment.start());
    segments
}

/// False if too many of its house are ahead of `member`, whichever zone is passed over.
fn may_hold_earlier(ring: &Ring, position: u64, member: &Member) -> bool {
    let ahead = ring.candidates(position, member.house).take_while(|it| it.id() != member.id());
    let ahead = Vec::from_iter(ahead);
    let are_few_outside = |zone: Option<_>| {
        let outside = ahead.iter().filter(|it| zone.is_none() || it.zone != zone);
        BTreeSet::from_iter(outside.map(|it| it.operator)).len() < per_house(ring)
    };
    are_few_outside(None) || ahead.len() < DEPTH && ahead.iter().any(|it| are_few_outside(it.zone))
}

/// The first `depth` servers of each house, in ring order.
fn merged(ring: &Ring, position: u64, depth: usize) -> impl Iterator<Item = &Member> {
    let mut walks = HOLDER_HOUSES.map(|house| ring.walk(position, house).take(depth).peekable());
    from_fn(move || {
        let heads = walks.iter_mut().filter_map(|walk| Some((walk.peek()?.0, walk)));
        let (_, nearest) = heads.min_by_key(|(distance, _)| *distance)?;
        nearest.next().map(|(_, member)| member)
    })
}

fn may_join(chosen: &[&Member], member: &Member, per_house: usize) -> bool {
    is_new_operator(chosen, member)
        && chosen.iter().filter(|other| other.house == member.house).count() < per_house
}

/// Whether a copy on `member` would be the last, and leave all of them in one zone.
fn fills_zone(chosen: &[&Member], member: &Member) -> bool {
    chosen.len() == COPIES - 1 && chosen.iter().all(|other| other.shares_zone(member))
}

fn is_new_operator(chosen: &[&Member], member: &Member) -> bool {
    chosen.iter().all(|other| other.operator != member.operator)
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_format::signing::PublicKey;

    use super::*;
    use crate::{identity::Contact, ring::Admitted, roster::Operator};

    /// Servers in turn of each house. Every `per_operator` of a house share an operator.
    fn fleet(servers: usize, per_operator: usize) -> Vec<Member> {
        let member = |index: usize| {
            let id = ServerId(PublicKey(*blake3::hash(&index.to_le_bytes()).as_bytes()));
            let contact = Contact { id, address: SocketAddr::from(([127, 0, 0, 1], 1)) };
            let operator = Operator::named(&format!("{} {}", index % 3, index / 3 / per_operator));
            Member { operator, points: 64, ..Member::new(contact, House::ALL[index % 3], [7; 8]) }
        };
        (0..servers).map(member).collect()
    }

    /// Each house's servers take the letters of `zones` in turn. A dash is no zone.
    fn zoned(mut fleet: Vec<Member>, zones: &str) -> Vec<Member> {
        for (three, zone) in fleet.chunks_mut(3).zip(zones.chars().cycle()) {
            three.iter_mut().for_each(|it| it.zone = zone.to_string().parse().ok());
        }
        fleet
    }

    fn ring(fleet: &[Member], is_present: impl Fn(&Member) -> bool) -> Ring {
        let admitted = House::ALL.map(|house| {
            let mut members: Vec<_> =
                fleet.iter().filter(|it| it.house == house).copied().collect();
            members.sort_by_key(Member::id);
            Arc::new(Admitted::new([1; 32], members))
        });
        Ring::new(admitted, is_present, BTreeSet::new())
    }

    fn positions() -> impl Iterator<Item = u64> {
        StdRng::seed_from_u64(1).random_iter().take(2000).chain([0, u64::MAX])
    }

    fn ids(members: &[&Member]) -> BTreeSet<ServerId> {
        members.iter().map(|member| member.id()).collect()
    }

    #[test]
    fn three_operators_hold_a_block_with_the_first_of_each_house_and_no_guard() {
        for (servers, per_operator) in [(6, 1), (60, 1), (60, 4), (72, 12)] {
            let ring = ring(&fleet(servers, per_operator), |_| true);
            for position in positions() {
                let placement = Placement::of(&ring, position);
                let (holders, candidates) = (placement.holders(), placement.candidates());
                assert_eq!(BTreeSet::from_iter(holders.iter().map(|it| it.operator)).len(), COPIES);
                assert_eq!(placement.choose(|_| true), holders);
                assert_eq!(ids(candidates).len(), candidates.len());
                assert!(candidates.iter().all(|it| allows(&ring, position, &it.id())));
                assert!(candidates.iter().all(|it| it.house != House::Guard));
                for house in HOLDER_HOUSES {
                    assert!(holders.contains(&ring.candidates(position, house).next().unwrap()));
                    assert!(
                        ring.candidates(position, house)
                            .take(DEPTH)
                            .all(|it| candidates.contains(&it))
                    );
                }
            }
        }
    }

    #[test]
    fn no_tenth_of_3000_uneven_servers_has_every_copy_of_many_blocks() {
        for large in [30, 450, 900, 1500, 2400] {
            let mut fleet = fleet(3000, 1);
            fleet[large..].iter_mut().for_each(|it| it.points = 8);
            fleet[..large].iter_mut().for_each(|it| it.points = 360);
            let ring = ring(&fleet, |_| true);
            let tenth = fleet.iter().filter(|it| it.house != House::Guard).take(300);
            let tenth = ids(&Vec::from_iter(tenth));
            let lost = positions().filter(|it| ids(&holders(&ring, *it)).is_subset(&tenth));
            assert!(lost.count() < 40, "with {large} large servers");
            assert_eq!(ring.tenth().bound.is_some(), large < 2400);
        }
    }

    #[test]
    fn losing_a_server_moves_only_its_own_copies() {
        for (servers, per_operator) in [(6, 1), (30, 1), (30, 3)] {
            let fleet = fleet(servers, per_operator);
            let whole = ring(&fleet, |_| true);
            for lost in &fleet[..6] {
                let rest = ring(&fleet, |member| member != lost);
                for position in positions() {
                    let mut kept = ids(&holders(&whole, position));
                    kept.remove(&lost.id());
                    let after = ids(&holders(&rest, position));
                    assert!(after.is_superset(&kept) && after.len() == COPIES);
                }
            }
        }
    }

    #[test]
    fn zones_move_only_the_third_copy_of_a_block_that_had_all_in_one() {
        let plain = ring(&fleet(90, 1), |_| true);
        for (zones, percent) in
            [("-", 0..1), ("a", 0..1), ("a--", 2..5), ("abc", 7..12), ("ab", 20..26)]
        {
            let (ring, mut moved) = (ring(&zoned(fleet(90, 1), zones), |_| true), 0);
            for position in positions() {
                let (old, placement) = (holders(&plain, position), Placement::of(&ring, position));
                let new = placement.holders();
                assert_eq!(ids(&old[..2]), ids(&new[..2]));
                assert_eq!(placement.choose(|_| true), new);
                assert_eq!(fills_zone(&new[..2], new[2]), zones == "a");
                moved += usize::from(old[2].id() != new[2].id());
            }
            assert!(percent.contains(&(moved / 20)), "{zones}: {moved} of 2,000");
        }
    }

    #[test]
    fn fallbacks_put_every_copy_in_one_zone_only_if_no_other_can_be_used() {
        let ring = ring(&zoned(fleet(30, 1), "ab"), |_| true);
        for position in positions() {
            let placement = Placement::of(&ring, position);
            for holder in placement.holders() {
                let chosen = placement.choose(|member| member != *holder);
                assert!(!fills_zone(&chosen[..2], chosen[2]));
                assert_eq!(placement.choose(|it| it.shares_zone(holder)).len(), COPIES);
            }
        }
    }

    #[test]
    fn one_house_takes_all_copies_when_the_other_is_empty() {
        let ring = ring(&fleet(12, 1), |member| member.house != House::Middle);
        assert!(positions().all(|position| holders(&ring, position).len() == COPIES));
    }

    #[test]
    fn a_holder_that_cannot_be_used_is_replaced_by_another_operator() {
        let ring = ring(&fleet(30, 2), |_| true);
        for position in positions() {
            let placement = Placement::of(&ring, position);
            let chosen = placement.choose(|member| member != placement.holders()[0]);
            assert_eq!(chosen[..2], placement.holders()[1..]);
            assert!(is_new_operator(&chosen[..2], chosen[2]));
        }
    }

    #[test]
    fn fallbacks_never_put_every_copy_in_one_house() {
        let ring = ring(&fleet(30, 1), |_| true);
        for position in positions() {
            let placement = Placement::of(&ring, position);
            for holder in placement.holders() {
                let chosen = placement.choose(|member| member != *holder);
                assert!(
                    chosen.len() == COPIES && chosen.iter().any(|it| it.house != chosen[0].house)
                );
            }
            assert_eq!(placement.choose(|member| member.house == House::Middle).len(), COPIES - 1);
        }
    }

    #[test]
    fn a_servers_segments_are_exactly_where_it_is_a_holder() {
        let plain = [(3, 1), (6, 1), (30, 1), (30, 3)].map(|(all, each)| fleet(all, each));
        let zoned = ["a", "ab", "abc", "aab-", "aaaaaaaaaaaaaab"].map(|it| zoned(fleet(45, 2), it));
        for fleet in plain.into_iter().chain(zoned) {
            let ring = ring(&fleet, |member| Some(member) != fleet.get(7));
            for id in fleet.iter().take(9).map(Member::id) {
                let segments = segments_of(&ring, &id);
                assert!(segments.is_sorted_by(|a, b| a.end() < b.start()));
                for position in positions() {
                    let listed = segments.iter().any(|segment| segment.contains(&position));
                    assert_eq!(listed, is_holder(&ring, position, &id));
                }
            }
        }
    }
}
