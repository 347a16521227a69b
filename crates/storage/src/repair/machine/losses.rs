//! Works out from recent losses where a block may have lost every copy.
//!
//! Such a block is in nobody's digest. But a run of lost columns always follows one that survives,
//! so each holder searches its store for the blocks whose next column lay there.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use rangemap::RangeInclusiveSet;
use shelf_net::{identity::ServerId, placement::COPIES};
use tokio::time::Instant;

/// Losses further apart than this are repaired one by one, and cannot add up to a lost block.
pub const LOSSES_KEPT_FOR: Duration = Duration::from_secs(3600);
/// A search that is expected to read fewer labels than this is always worth making.
const CHEAP_SEARCH_LABELS: f64 = 4096.0;

/// A set of ring positions.
pub type Ranges = RangeInclusiveSet<u64>;

/// The latest loss of each server.
pub type Losses = BTreeMap<ServerId, Arc<Loss>>;

/// The first and last of a run of positions' top halves, which are all that a search sees.
type Span = [u32; 2];

/// A server that left the roster, or lost blocks. An hour of raids leaves a thousand of these.
pub struct Loss {
    pub at: Instant,
    /// Where it was a rightful holder.
    held: Box<[Span]>,
    /// Where it was a candidate, and may have held a copy for another.
    allowed: Box<[Span]>,
}

/// Where new losses, with earlier ones, may have taken every copy.
#[derive(Default)]
pub struct Risk {
    /// All three rightful holders were lost.
    likely: Ranges,
    /// Three candidates were lost. That matters only where copies lie with fallbacks.
    possible: Ranges,
    is_possible_cheap: bool,
}

/// The searches of the store that are under way or waiting: the likely one, then the possible one.
#[derive(Default)]
pub struct Searches {
    running: [Option<(Arc<Ranges>, usize)>; 2],
    waiting: [Ranges; 2],
    /// The possible search runs only until then: an hour after a sign that it is worth its cost.
    possible_until: Option<Instant>,
}

/// One step of a search.
pub struct SearchStep {
    /// Which of the two searches it belongs to.
    pub search: usize,
    pub ranges: Arc<Ranges>,
    pub from_slot: usize,
}

impl Loss {
    pub fn new(at: Instant, held: &[RangeInclusive<u64>], allowed: &[RangeInclusive<u64>]) -> Self {
        Self { at, held: spans(held), allowed: spans(allowed) }
    }
}

impl Risk {
    /// What the `new` ones among `losses` put at risk, for a store with this many blocks, of which
    /// a search would have to read `unread` in any case.
    pub fn of(losses: &Losses, new: &[ServerId], blocks: usize, unread: usize) -> Self {
        let overlap = |part: fn(&Loss) -> &[Span]| {
            overlap(losses.iter().map(|(id, loss)| (part(loss), new.contains(id))))
        };
        let (likely, mut possible) = (overlap(|it| &it.held), overlap(|it| &it.allowed));
        likely.iter().for_each(|range| possible.remove(range.clone()));
        let share = share_of_ring(&possible);
        Self {
            likely,
            possible,
            is_possible_cheap: share * blocks as f64 + (unread as f64) < CHEAP_SEARCH_LABELS,
        }
    }
}

impl Searches {
    /// Has these ranges searched, after any search that is under way.
    pub fn add(&mut self, now: Instant, risk: Risk) {
        if risk.is_possible_cheap {
            return self.waiting[0].extend(risk.likely.into_iter().chain(risk.possible));
        }
        if self.possible_until.is_none_or(|until| until <= now) {
            self.waiting[1].clear();
        }
        self.waiting[0].extend(risk.likely);
        self.waiting[1].extend(risk.possible);
    }

    /// Notes that a server is full, so copies do lie with fallbacks.
    pub fn saw_full_server(&mut self, now: Instant) {
        self.possible_until = Some(now + LOSSES_KEPT_FOR);
    }

    /// The next step of the most urgent search.
    pub fn next(&mut self, now: Instant) -> Option<SearchStep> {
        let may_start = [true, self.possible_until.is_some_and(|until| now < until)];
        (0..2).find_map(|search| {
            if self.running[search].is_none()
                && may_start[search]
                && !self.waiting[search].is_empty()
            {
                self.running[search] =
                    Some((Arc::new(std::mem::take(&mut self.waiting[search])), 0));
            }
            let (ranges, from_slot) = self.running[search].clone()?;
            Some(SearchStep { search, ranges, from_slot })
        })
    }

    /// Ends a step. The search goes on from `next_slot`, if there is one.
    pub fn finish(&mut self, step: SearchStep, next_slot: Option<usize>) {
        self.running[step.search] = next_slot.map(|slot| (step.ranges, slot));
    }
}

/// `ranges` are sorted, and do not overlap.
fn spans(ranges: &[RangeInclusive<u64>]) -> Box<[Span]> {
    let span = |range: RangeInclusive<u64>| {
        let (first, last) = (range.start().div_ceil(1 << 32), range.end() >> 32);
        (first <= last).then_some([first as u32, last as u32])
    };
    let runs = ranges.chunk_by(|last, next| last.end() + 1 == *next.start());
    runs.filter_map(|run| span(*run[0].start()..=*run[run.len() - 1].end())).collect()
}

fn share_of_ring(ranges: &Ranges) -> f64 {
    ranges.iter().map(|it| (it.end() - it.start()) as f64 / u64::MAX as f64).sum()
}

/// The positions that three of the lists cover, one of them new. No list overlaps itself.
fn overlap<'a>(lists: impl Iterator<Item = (&'a [Span], bool)>) -> Ranges {
    // One more loss must not have all the hour's spans sorted again, so far ones are left out.
    let (lists, mut has_new) = (Vec::from_iter(lists), vec![false; 1 << 16]);
    let sectors = |span: &Span| (span[0] >> 16) as usize..=(span[1] >> 16) as usize;
    for span in lists.iter().filter(|(_, is_new)| *is_new).flat_map(|it| it.0) {
        has_new[sectors(span)].fill(true);
    }
    // An edge is a position, whether a span ends there, and whether that span is new.
    let mut edges = Vec::new();
    for (spans, is_new) in lists {
        let near = spans.iter().filter(|it| has_new[sectors(it)].contains(&true));
        edges.extend(near.flat_map(|it| [(it[0], false, is_new), (it[1], true, is_new)]));
    }
    edges.sort_unstable();
    let (mut all, mut new, mut start, mut overlap) = (0, 0, None, Ranges::new());
    for (top_half, is_end, is_new) in edges {
        let position = u64::from(top_half) << 32;
        let step = if is_end { -1 } else { 1 };
        (all, new) = (all + step, new + step * i32::from(is_new));
        if all >= COPIES as i32 && new > 0 {
            start.get_or_insert(position);
        } else if let Some(start) = start.take() {
            overlap.insert(start..=position);
        }
    }
    overlap
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_net::{placement, ring::DEPTH};

    use super::*;

    #[test]
    fn the_overlap_agrees_with_counting_at_every_position() {
        let mut rng = StdRng::seed_from_u64(3);
        for shift in [31, 46, 57].repeat(70) {
            let mut range = |from: u64| {
                (from + rng.random_range(0..10)) << shift
                    ..=(from + rng.random_range(9..20)) << shift
            };
            let lists =
                [false, false, false, true, true].map(|new| ([0, 20, 40].map(&mut range), new));
            let spans = lists.each_ref().map(|(ranges, is_new)| (spans(ranges), *is_new));
            let overlap = overlap(spans.iter().map(|(ranges, is_new)| (&ranges[..], *is_new)));
            for position in (0..61).map(|it| it << shift.max(32)) {
                let covering =
                    lists.iter().filter(|it| it.0.iter().any(|it| it.contains(&position)));
                let expected = covering.clone().count() >= 3 && covering.clone().any(|it| it.1);
                assert_eq!(overlap.contains(&position), expected);
            }
        }
    }

    /// Each hour 0.5% of 3,000 servers go silent, as in `journal/measurements-0.3.md`. Prints the figures.
    #[test]
    fn under_steady_churn_a_full_disk_reads_a_thousandth_of_its_labels_an_hour() {
        const HOURS: u32 = 100;
        let roster = super::super::tests::roster(0..3000);
        let (start, mut rng, mut losses) =
            (Instant::now(), StdRng::seed_from_u64(1), Losses::new());
        let (mut share, mut likely_searches) = (0.0, 0);
        for turn in 0..15 * HOURS {
            let (now, lost) = (
                start + LOSSES_KEPT_FOR / 15 * turn,
                super::super::tests::id(rng.random_range(0..3000)),
            );
            losses.retain(|_, loss| now < loss.at + LOSSES_KEPT_FOR);
            if roster.member(&lost).is_some_and(|it| placement::HOLDER_HOUSES.contains(&it.house)) {
                let ring = roster.ring();
                let (held, allowed) =
                    (placement::segments_of(ring, &lost), ring.arcs(&lost, DEPTH));
                losses.insert(lost, Arc::new(Loss::new(now, &held, &allowed)));
                let risk = Risk::of(&losses, &[lost], 10_000_000, 0);
                share += share_of_ring(&risk.likely) + share_of_ring(&risk.possible);
                likely_searches += usize::from(!risk.likely.is_empty());
            }
        }
        let labels = share * 1e7 / f64::from(HOURS);
        println!(
            "{labels:.0} labels an hour; {likely_searches} times three rightful holders were lost"
        );
        assert!(labels < 10_000.0);
    }

    #[test]
    fn a_new_loss_never_restarts_a_search_and_a_costly_one_needs_a_full_server() {
        let (now, mut searches) = (Instant::now(), Searches::default());
        let risk = |at| Risk {
            likely: [at..=at].into(),
            possible: [50..=99].into(),
            is_possible_cheap: false,
        };
        let step = |searches: &mut Searches, next_slot| {
            let step = searches.next(now)?;
            let seen = (*step.ranges.first()?.start(), step.from_slot);
            searches.finish(step, next_slot);
            Some(seen)
        };
        searches.add(now, risk(1));
        assert_eq!(step(&mut searches, Some(7)), Some((1, 0)));
        searches.add(now, risk(2));
        assert_eq!(step(&mut searches, None), Some((1, 7)));
        assert_eq!(step(&mut searches, None), Some((2, 0)));
        assert_eq!(step(&mut searches, None), None);
        searches.saw_full_server(now);
        assert_eq!(step(&mut searches, None), Some((50, 0)));
    }
}
