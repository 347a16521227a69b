//! Works out from recent losses where a block may have lost every copy.
//!
//! Such a block is in nobody's digest. But a run of lost columns always follows one that survives,
//! so each holder searches its store for the blocks whose next column lay there.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rangemap::RangeInclusiveSet;
use shelf_net::{identity::ServerId, placement::COPIES, roster::Operator};
use tokio::time::Instant;

use crate::repair::footprint::{Footprint, Role};

/// Losses further apart than this are repaired one by one, and cannot add up to a lost block.
pub const LOSSES_KEPT_FOR: Duration = Duration::from_secs(3600);
/// Each keeps rings alive, which can take megabytes.
const LOSSES_MAX: usize = 8;
/// A search that is expected to read fewer labels than this is always worth making.
const CHEAP_SEARCH_LABELS: f64 = 4096.0;
/// Listing one server's ranges takes as long as asking about this many positions.
const POSITIONS_PER_LISTING: usize = 2048;

/// A set of ring positions.
pub type Ranges = RangeInclusiveSet<u64>;

/// The servers that have lately left the roster, or lost blocks. The oldest come first.
#[derive(Clone, Default)]
pub struct Losses(Vec<Loss>);

#[derive(Clone)]
struct Loss {
    first_at: Instant,
    last_at: Instant,
    footprint: Footprint,
}

/// The positions at which three lost servers had one role, one of them lately.
pub struct Danger {
    losses: Losses,
    /// Earlier losses have been searched for already.
    since: Instant,
    role: Role,
    /// All of it lies in here. That spares a large store most of the questions.
    within: Ranges,
}

/// Where new losses, with earlier ones, may have taken every copy.
#[derive(Default)]
pub struct Risk {
    /// All three rightful holders were lost.
    likely: Option<Danger>,
    /// Three candidates were lost. That matters only where copies lie with fallbacks.
    possible: Option<Danger>,
    is_possible_cheap: bool,
}

/// The searches of the store that are under way or waiting, the most urgent first.
#[derive(Default)]
pub struct Searches {
    running: [Option<(Arc<Danger>, usize)>; 3],
    waiting: [Option<Danger>; 3],
    /// The costly search runs only until then: an hour after a sign that it is worth its cost.
    costly_until: Option<Instant>,
}

const LIKELY: usize = 0;
const CHEAP: usize = 1;
const COSTLY: usize = 2;

/// One step of a search.
pub struct SearchStep {
    /// Which of the searches it belongs to.
    search: usize,
    pub danger: Arc<Danger>,
    pub from_slot: usize,
}

impl Losses {
    /// When `server` was last lost.
    pub fn last_of(&self, server: &ServerId) -> Option<Instant> {
        self.0.iter().rfind(|it| it.footprint.servers.contains(server)).map(|it| it.last_at)
    }

    /// The operators that have lost a holder of `position`.
    pub fn operators_at(&self, position: u64) -> BTreeSet<Operator> {
        self.all().flat_map(|it| it.at(position, Role::Holder)).map(|it| it.operator).collect()
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|it| now < it.last_at + LOSSES_KEPT_FOR);
    }

    pub fn add(&mut self, now: Instant, footprint: Footprint) {
        if self.0.len() == LOSSES_MAX {
            self.join_the_closest();
        }
        self.0.push(Loss { first_at: now, last_at: now, footprint });
    }

    /// The earlier one's rings serve for both, since a block that loses every copy also loses the
    /// three holders that it had then.
    fn join_the_closest(&mut self) {
        let are_alike = |it: &usize| self.0[it - 1].footprint.is_like(&self.0[*it].footprint);
        let span = |later: &usize| self.0[*later].last_at - self.0[later - 1].first_at;
        let later = (1..self.0.len()).filter(are_alike).min_by_key(span).unwrap_or(1);
        let Loss { last_at, footprint, .. } = self.0.remove(later);
        self.0[later - 1].last_at = last_at;
        self.0[later - 1].footprint.servers.extend(footprint.servers);
    }

    /// Takes back what has been forgotten since these losses were the `earlier` ones. Those are
    /// bounded apart, so that no recent loss is joined to one with a stale ring.
    fn recall(&mut self, mut earlier: Self) {
        let oldest = self.0.first().map(|it| it.first_at);
        earlier.0.retain(|it| oldest.is_none_or(|oldest| it.last_at < oldest));
        while earlier.0.len() > LOSSES_MAX {
            earlier.join_the_closest();
        }
        self.0.splice(..0, earlier.0);
    }

    fn all(&self) -> impl Iterator<Item = &Footprint> {
        self.0.iter().map(|it| &it.footprint)
    }

    fn since(&self, moment: Instant) -> impl Iterator<Item = &Footprint> {
        self.0.iter().filter(move |it| it.last_at >= moment).map(|it| &it.footprint)
    }

    /// About how much of the ring has lost three candidates, one of them since `moment`.
    fn share_without_three_candidates(&self, moment: Instant) -> f64 {
        // By Poisson's law.
        let three_or_more = |mean: f64| 1.0 - (-mean).exp() * (1.0 + mean + mean * mean / 2.0);
        let all: f64 = self.all().map(Footprint::mean_candidates).sum();
        let new: f64 = self.since(moment).map(Footprint::mean_candidates).sum();
        three_or_more(all) - (-new).exp() * three_or_more(all - new)
    }
}

impl Danger {
    fn new(losses: &Losses, since: Instant, role: Role, blocks: usize) -> Self {
        let servers: usize = losses.all().map(|it| it.servers.len()).sum();
        let within = if servers * POSITIONS_PER_LISTING < blocks {
            covered_thrice(losses.all().flat_map(|it| it.ranges(role)))
        } else {
            [0..=u64::MAX].into()
        };
        Self { losses: losses.clone(), since, role, within }
    }

    /// Where three holders were lost, it is left to the search for those.
    pub fn contains(&self, position: u64) -> bool {
        self.within.contains(&position)
            && self.has_lost_three(position, self.role)
            && (self.role == Role::Holder || !self.has_lost_three(position, Role::Holder))
    }

    fn has_lost_three(&self, position: u64, role: Role) -> bool {
        let lost = self.losses.all().flat_map(|it| it.at(position, role));
        self.losses.since(self.since).any(|it| !it.at(position, role).is_empty())
            && BTreeSet::from_iter(lost.map(|it| it.id())).len() >= COPIES
    }

    /// Takes in what an `earlier` one covers.
    fn following(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            self.since = earlier.since;
            self.within.extend(earlier.within);
            self.losses.recall(earlier.losses);
        }
        self
    }
}

impl Risk {
    /// What the `losses` since `now` put at risk, for a store with this many blocks, of which a
    /// search would have to read `unread` in any case.
    pub fn of(losses: &Losses, now: Instant, blocks: usize, unread: usize) -> Self {
        let servers = BTreeSet::from_iter(losses.all().flat_map(|it| &it.servers));
        if servers.len() < COPIES || losses.since(now).next().is_none() {
            return Self::default();
        }
        let labels = losses.share_without_three_candidates(now) * blocks as f64 + unread as f64;
        Self {
            likely: Some(Danger::new(losses, now, Role::Holder, blocks)),
            possible: Some(Danger::new(losses, now, Role::Candidate, blocks)),
            is_possible_cheap: labels < CHEAP_SEARCH_LABELS,
        }
    }
}

impl Searches {
    /// Has the store searched for `risk`, after any search that is under way.
    pub fn add(&mut self, now: Instant, risk: Risk) {
        if risk.possible.is_some() && !risk.is_possible_cheap && !self.is_costly_allowed(now) {
            self.waiting[COSTLY] = None;
        }
        let possible = if risk.is_possible_cheap { CHEAP } else { COSTLY };
        for (search, danger) in [(LIKELY, risk.likely), (possible, risk.possible)] {
            if let Some(danger) = danger {
                self.waiting[search] = Some(danger.following(self.waiting[search].take()));
            }
        }
    }

    /// Notes that a server is full, so copies do lie with fallbacks.
    pub fn saw_full_server(&mut self, now: Instant) {
        self.costly_until = Some(now + LOSSES_KEPT_FOR);
    }

    /// The next step of the most urgent search.
    pub fn next(&mut self, now: Instant) -> Option<SearchStep> {
        [LIKELY, CHEAP, COSTLY].into_iter().find_map(|search| {
            if self.running[search].is_none() && (search != COSTLY || self.is_costly_allowed(now)) {
                self.running[search] = self.waiting[search].take().map(|it| (Arc::new(it), 0));
            }
            let (danger, from_slot) = self.running[search].clone()?;
            Some(SearchStep { search, danger, from_slot })
        })
    }

    /// Ends a step. The search goes on from `next_slot`, if there is one.
    pub fn finish(&mut self, step: SearchStep, next_slot: Option<usize>) {
        self.running[step.search] = next_slot.map(|slot| (step.danger, slot));
    }

    fn is_costly_allowed(&self, now: Instant) -> bool {
        self.costly_until.is_some_and(|until| now < until)
    }
}

/// The positions that are in at least three of the `sets`.
fn covered_thrice(sets: impl Iterator<Item = Ranges>) -> Ranges {
    // An edge is a position, and whether a range ends there.
    let edges = sets.flatten().flat_map(|it| [(*it.start(), false), (*it.end(), true)]);
    let mut edges = Vec::from_iter(edges);
    edges.sort_unstable();
    let mut covered = Ranges::new();
    let mut depth = 0;
    let mut start = 0;
    for (position, is_end) in edges {
        match (is_end, depth) {
            (false, 2) => start = position,
            (true, 3) => covered.insert(start..=position),
            _ => {}
        }
        depth += if is_end { -1 } else { 1 };
    }
    covered
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_net::{placement, ring::DEPTH, roster::Roster};

    use super::{
        super::tests::{footprint, id, roster},
        *,
    };

    const MINUTE: Duration = Duration::from_secs(60);

    fn positions(count: usize) -> impl Iterator<Item = u64> {
        StdRng::seed_from_u64(3).random_iter().take(count)
    }

    /// Twelve waves are more than are kept apart. The large store lists ranges, and the small does not.
    #[test]
    fn the_danger_agrees_with_counting_at_every_position() {
        let roster = roster(0..180);
        let ring = roster.ring();
        let mut now = Instant::now();
        let mut losses = Losses::default();
        let mut lost = Vec::new();
        let mut found = [0; 2];
        for wave in 0..12 {
            let new = [3 * wave + 1, 3 * wave + 2].map(id);
            now += MINUTE;
            losses.add(now, footprint(&roster, &new));
            lost.extend(new.map(|it| [placement::segments_of(ring, &it), ring.arcs(&it, DEPTH)]));
            let risks = [100, 10_000_000].map(|blocks| Risk::of(&losses, now, blocks, 0));
            for position in positions(500) {
                let [is_likely, is_possible] = [0, 1].map(|role| {
                    let covers = |it: &&[Vec<std::ops::RangeInclusive<u64>>; 2]| {
                        it[role].iter().any(|range| range.contains(&position))
                    };
                    lost.iter().filter(covers).count() >= COPIES
                        && lost.iter().rev().take(new.len()).any(|it| covers(&it))
                });
                for Risk { likely, possible, .. } in &risks {
                    let has = |it: &Option<Danger>| it.iter().any(|it| it.contains(position));
                    assert_eq!(has(likely), is_likely);
                    assert_eq!(has(possible), is_possible && !is_likely);
                }
                found[0] += usize::from(is_likely);
                found[1] += usize::from(is_possible);
            }
        }
        assert!(found[0] > 0 && found[1] > 100 && losses.0.len() == LOSSES_MAX, "{found:?}");
    }

    #[test]
    fn a_block_whose_holders_go_one_by_one_is_found_among_many_other_losses() {
        let mut roster: Arc<Roster> = roster(0..180);
        let holders = Vec::from_iter(placement::holders(roster.ring(), 7).iter().map(|it| it.id()));
        let others = (0..60).map(|it| id(3 * it + 1)).filter(|it| !holders.contains(it));
        let mut order = Vec::from_iter(others.take(20));
        for (place, holder) in [3, 12, 22].into_iter().zip(holders) {
            order.insert(place, holder);
        }
        let mut now = Instant::now();
        let mut losses = Losses::default();
        for server in order {
            now += MINUTE;
            losses.add(now, footprint(&roster, &[server]));
            roster = Arc::new(roster.without(&[server].into()));
        }
        assert!(Risk::of(&losses, now, 100, 0).likely.unwrap().contains(7));
    }

    #[test]
    fn b3523_a_search_that_waits_keeps_a_loss_of_over_an_hour_ago() {
        let roster = roster(0..180);
        let holders = Vec::from_iter(placement::holders(roster.ring(), 7).iter().map(|it| it.id()));
        let other = (0..60).map(|it| id(3 * it + 1)).find(|it| !holders.contains(it));
        let start = Instant::now();
        let mut losses = Losses::default();
        let mut searches = Searches::default();
        for (minute, server) in [0, 30, 59, 61].into_iter().zip(holders.into_iter().chain(other)) {
            let now = start + MINUTE * minute;
            losses.forget_old(now);
            losses.add(now, footprint(&roster, &[server]));
            searches.add(now, Risk::of(&losses, now, 100, 0));
        }
        assert!(searches.next(start + MINUTE * 62).unwrap().danger.contains(7));
    }

    /// Each hour 0.5% of 3,000 servers go silent, as in `journal/measurements-0.3.md`. Prints the figures.
    #[test]
    fn under_steady_churn_a_full_disk_reads_a_thousandth_of_its_labels_an_hour() {
        const HOURS: u32 = 100;
        const SAMPLES: usize = 4_000;
        let roster = roster(0..3000);
        let start = Instant::now();
        let mut rng = StdRng::seed_from_u64(1);
        let mut losses = Losses::default();
        let mut hits = 0;
        let mut expected = 0.0;
        for turn in 0..15 * HOURS {
            let now = start + LOSSES_KEPT_FOR / 15 * turn;
            let lost = id(rng.random_range(0..3000));
            losses.forget_old(now);
            if roster.member(&lost).is_some_and(|it| placement::HOLDER_HOUSES.contains(&it.house)) {
                losses.add(now, footprint(&roster, &[lost]));
                expected += losses.share_without_three_candidates(now);
                let Risk { likely, possible, .. } = Risk::of(&losses, now, 10_000_000, 0);
                for danger in likely.iter().chain(&possible) {
                    hits += (0..SAMPLES).filter(|_| danger.contains(rng.random())).count();
                }
            }
        }
        let labels = |share: f64| share * 1e7 / f64::from(HOURS);
        let (labels, expected) = (labels(hits as f64 / SAMPLES as f64), labels(expected));
        println!("{labels:.0} labels an hour, of {expected:.0} that were expected");
        assert!(labels < 10_000.0 && labels < expected && expected < 3.0 * labels);
    }

    /// For `journal/raid-work.md`. Run it under `valgrind --tool=callgrind --toggle-collect='*judge*'`.
    #[test]
    #[ignore = "a measurement"]
    fn the_work_of_judging_a_lost_tenth() {
        #[inline(never)]
        fn judge(roster: &Roster, lost: &[ServerId], blocks: usize) -> usize {
            let (now, mut losses) = (Instant::now(), Losses::default());
            let footprint = footprint(roster, lost);
            let changed = positions(blocks.min(3000))
                .filter(|it| footprint.covers(*footprint.segment(*it).start()));
            let changed = changed.count();
            losses.add(now, footprint);
            let Risk { likely, possible, is_possible_cheap } = Risk::of(&losses, now, blocks, 0);
            let dangers = likely.into_iter().chain(possible.filter(|_| is_possible_cheap));
            changed
                + dangers
                    .map(|it| positions(blocks).filter(|at| it.contains(*at)).count())
                    .sum::<usize>()
        }
        let setting = |name| std::env::var(name).map_or(300, |it| it.parse().unwrap());
        let servers = setting("SERVERS") as u16;
        let roster = roster(0..servers);
        roster.ring().bytes();
        let lost = Vec::from_iter((0..servers / 10).filter(|it| it % 3 != 0).map(id));
        assert!(judge(&roster, &lost, setting("BLOCKS")) > 0);
    }

    #[test]
    fn a_new_loss_never_restarts_a_search_and_a_costly_one_needs_a_full_server() {
        let (start, mut searches) = (Instant::now(), Searches::default());
        let risk = |minute| {
            let danger = |role| Danger::new(&Losses::default(), start + minute * MINUTE, role, 0);
            let (likely, possible) = (Some(danger(Role::Holder)), Some(danger(Role::Candidate)));
            Risk { likely, possible, is_possible_cheap: false }
        };
        let step = |searches: &mut Searches, next_slot| {
            let step = searches.next(start)?;
            let minute = (step.danger.since - start).as_secs() / 60;
            let seen = (step.danger.role, minute, step.from_slot);
            searches.finish(step, next_slot);
            Some(seen)
        };
        searches.add(start, risk(1));
        assert_eq!(step(&mut searches, Some(7)), Some((Role::Holder, 1, 0)));
        searches.add(start, risk(2));
        searches.add(start, risk(3));
        assert_eq!(step(&mut searches, None), Some((Role::Holder, 1, 7)));
        assert_eq!(step(&mut searches, None), Some((Role::Holder, 2, 0)));
        assert_eq!(step(&mut searches, None), None);
        searches.saw_full_server(start);
        assert_eq!(step(&mut searches, None), Some((Role::Candidate, 3, 0)));
    }
}
