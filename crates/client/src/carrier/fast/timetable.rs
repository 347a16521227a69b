//! When a fast link's feed circuits run, and on which paths. The times are the same for every
//! client, and the paths follow from its secret and the day, so neither shows what it follows (R20).

use std::{collections::BTreeMap, ops::Range, time::Duration};

use shelf_net::{
    fast_start::{OPENING, Tier},
    identity::ServerId,
    roster::{House, Member, Roster},
};

use crate::carrier::{
    paths::{self, Guard, Path},
    weights::Weights,
};

/// Using a path again counts as this many uses of its courier, who could then link the two
/// circuits by their middle.
const PATH_USE: u32 = 4;

/// When turn `number` of the feed circuits runs, counted from the link's start. The first turns
/// begin together and end one by one, so that fresh circuits come at an even pace. They are built
/// during the link's opening, so that does not count towards their lives.
pub fn span(tier: Tier, number: u32) -> Range<Duration> {
    let (slots, life) = (tier.feed_circuits() as u32, tier.feed_life());
    let end = |number: u32| OPENING + life / 2 + life * number / slots;
    number.checked_sub(slots).map_or(Duration::ZERO, end)..end(number)
}

/// The paths of one guard's feed circuits, in order. It goes round the servers in proportion to
/// their weights, so a courier comes again only after the others of its size.
#[derive(Default)]
pub struct FeedPaths {
    /// The six paths of the steady link, which key circuits keep to.
    pub key_paths: Vec<Path>,
    /// Each middle, with the couriers that it can reach.
    middles: Vec<(Candidate, Vec<Candidate>)>,
    uses: BTreeMap<ServerId, u32>,
    path_uses: BTreeMap<Path, u32>,
}

struct Candidate {
    id: ServerId,
    lot: f64,
    weight: f64,
}

impl FeedPaths {
    /// Takes the paths of `roster`. Servers keep the uses that they have had.
    pub fn draw(&mut self, secret: &[u8; 32], roster: &Roster, guard: &Guard, day: u64) {
        let draw = [b"feed path", &guard.contact.id.as_bytes()[..], &day.to_le_bytes()].concat();
        let [middles, couriers] =
            [House::Middle, House::Courier].map(|house| Weights::of(roster.admitted_in(house)));
        let neighbours = |of: &ServerId, weights: &Weights| -> Vec<Candidate> {
            let candidate = |it: &Member| Candidate {
                id: it.id(),
                lot: paths::lot(secret, &draw, it),
                weight: weights.weight(it),
            };
            roster.neighbours(of).iter().map(candidate).collect()
        };
        let middles = neighbours(&guard.contact.id, &middles).into_iter().map(|middle| {
            let couriers = neighbours(&middle.id, &couriers);
            (middle, couriers)
        });
        self.middles = middles.collect();
        self.key_paths = paths::paths(secret, roster, guard, day);
        // Their couriers see what the reader asks for, so they come last.
        for path in &self.key_paths {
            self.uses.entry(path.courier).or_insert(1);
            self.path_uses.entry(*path).or_insert(1);
        }
    }
}

impl Iterator for FeedPaths {
    type Item = Path;

    fn next(&mut self) -> Option<Path> {
        let turn = |it: &Candidate, extra: u32| {
            let uses = self.uses.get(&it.id).unwrap_or(&0) + extra;
            // Never negative, so its bits are in the same order.
            ((f64::from(uses) + it.lot) / it.weight).to_bits()
        };
        let (middle, couriers) = self.middles.iter().min_by_key(|(middle, _)| turn(middle, 0))?;
        let path_to = |courier: &Candidate| Path { middle: middle.id, courier: courier.id };
        let repeats = |it: &Candidate| PATH_USE * self.path_uses.get(&path_to(it)).unwrap_or(&0);
        let path = path_to(couriers.iter().min_by_key(|it| turn(it, repeats(it)))?);
        for server in [path.middle, path.courier] {
            *self.uses.entry(server).or_default() += 1;
        }
        *self.path_uses.entry(path).or_default() += 1;
        Some(path)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use shelf_net::lane::Lane;

    use super::*;

    #[test]
    fn as_many_circuits_run_at_every_moment_as_the_tier_has_room_for() {
        for tier in Tier::ALL {
            for moment in (0..600).map(|tenth| Duration::from_millis(100 * tenth)) {
                let running = (0..200).filter(|number| span(tier, *number).contains(&moment));
                assert_eq!(running.count(), tier.feed_circuits(), "{tier:?} at {moment:?}");
            }
        }
    }

    #[test]
    fn the_first_feeds_get_couriers_of_their_own_and_no_path_comes_again_soon() {
        let (roster, secret) = (paths::tests::roster(240, |_| false), [9; 32]);
        let guard = paths::guards(&secret, &roster, Lane::Reader)[0];
        let draw = |day| {
            let mut paths = FeedPaths::default();
            paths.draw(&secret, &roster, &guard, day);
            paths
        };
        let (usual, today) = (draw(7).key_paths, Vec::from_iter(draw(7).take(150)));
        let couriers = usual.iter().chain(&today[..40]).map(|path| path.courier);
        assert_eq!(couriers.collect::<BTreeSet<_>>().len(), usual.len() + 40);
        assert_eq!(usual.iter().chain(&today).collect::<BTreeSet<_>>().len(), usual.len() + 150);
        assert!(today.iter().all(|path| roster.may_relay(&path.middle, &path.courier)));
        assert!(draw(7).take(150).eq(today.clone()) && !draw(8).take(150).eq(today));
    }
}
