//! The paths of a fast link's feed circuits. They follow from the client's secret and the day, so
//! they do not show what it follows (R20).

use std::collections::BTreeMap;

use shelf_net::{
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

/// One guard's feed paths. Each leg keeps its middle. Tails go round the couriers in proportion to
/// their weights, so a courier comes again only after the others of its size.
#[derive(Default)]
pub struct FeedPaths {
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
        // Their couriers see what the reader asks for, so they come last.
        for path in paths::paths(secret, roster, guard, day) {
            self.uses.entry(path.courier).or_insert(1);
            self.path_uses.entry(path).or_insert(1);
        }
    }

    /// The middles of so many legs. A large server may have several.
    pub fn middles(&self, legs: usize) -> Vec<ServerId> {
        let mut chosen = Vec::new();
        for _ in 0..legs {
            let uses = |middle: &Candidate| chosen.iter().filter(|id| **id == middle.id).count();
            let middles = self.middles.iter().map(|(middle, _)| middle);
            let next = middles.min_by_key(|it| it.turn(uses(it) as u32)).map(|it| it.id);
            chosen.extend(next);
        }
        chosen
    }

    /// The courier for the next tail behind `middle`. Those that `has_failed` picks come last.
    pub fn next(
        &mut self,
        middle: ServerId,
        has_failed: impl Fn(&ServerId) -> bool,
    ) -> Option<ServerId> {
        let (_, couriers) = self.middles.iter().find(|(it, _)| it.id == middle)?;
        let uses = |courier| {
            let repeats = self.path_uses.get(&Path { middle, courier }).unwrap_or(&0);
            self.uses.get(&courier).unwrap_or(&0) + PATH_USE * repeats
        };
        let courier =
            couriers.iter().min_by_key(|it| (has_failed(&it.id), it.turn(uses(it.id))))?.id;
        *self.uses.entry(courier).or_default() += 1;
        *self.path_uses.entry(Path { middle, courier }).or_default() += 1;
        Some(courier)
    }
}

impl Candidate {
    /// Its place in line after so many `uses`.
    fn turn(&self, uses: u32) -> u64 {
        // Never negative, so its bits are in the same order.
        ((f64::from(uses) + self.lot) / self.weight).to_bits()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use shelf_net::lane::Lane;

    use super::*;

    #[test]
    fn the_first_feeds_get_couriers_of_their_own_and_no_path_comes_again_soon() {
        let (roster, secret) = (paths::tests::roster(240, |_| false), [9; 32]);
        let guard = paths::guards(&secret, &roster, Lane::Reader)[0];
        let draw = |day| {
            let mut paths = FeedPaths::default();
            paths.draw(&secret, &roster, &guard, day);
            let middles = paths.middles(10).into_iter().cycle().take(100);
            let tail = |middle| Path { middle, courier: paths.next(middle, |_| false).unwrap() };
            Vec::from_iter(middles.map(tail))
        };
        let (usual, today) = (paths::paths(&secret, &roster, &guard, 7), draw(7));
        let couriers = usual.iter().chain(&today[..40]).map(|path| path.courier);
        assert_eq!(couriers.collect::<BTreeSet<_>>().len(), usual.len() + 40);
        assert_eq!(usual.iter().chain(&today).collect::<BTreeSet<_>>().len(), usual.len() + 100);
        assert!(today.iter().all(|path| roster.may_relay(&path.middle, &path.courier)));
        assert!(draw(7) == today && draw(8) != today);
    }
}
