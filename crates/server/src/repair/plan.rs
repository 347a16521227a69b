//! Decides, from what other servers have said so far, what a block needs next. No I/O.
//!
//! Every holder walks the same places in the same order, so two that notice the same gap offer
//! the block to the same server, which fetches it once (R13).

use std::ops::RangeInclusive;

use shelf_net::{placement::Placement, ring::Ring, roster::Member};

use super::calls::{Need, Possession, Room};

pub const COPIES: usize = shelf_net::placement::COPIES;

/// Blocks that share their candidates, and what is known of each candidate.
pub struct Stretch<'ring> {
    pub range: RangeInclusive<u64>,
    pub positions: Vec<u64>,
    /// All first choices, then all second choices, and so on.
    pub places: Vec<Place<'ring>>,
}

pub struct Place<'ring> {
    pub member: &'ring Member,
    pub answer: Answer,
}

pub enum Answer {
    NotAsked,
    /// Silence is no proof of loss (R5). Only leaving the roster starts repair.
    Silent,
    /// One state for each of the stretch's positions.
    Given(Room, Vec<State>),
}

/// One place's standing with one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Said(Possession),
    /// It turned down our offer.
    Refused,
    /// It accepted our offer of a copy that was missing.
    Accepted,
    /// It has answered our offer of a move.
    Invited,
}

/// Places are given by their index in [`Stretch::places`].
#[derive(Debug, PartialEq, Eq)]
pub enum Plan {
    Ask(Vec<usize>),
    Offer(Vec<usize>, Need),
    /// No allowed server has or expects a copy. The place is the first that would take one.
    Lost(Option<usize>),
    /// Something is under way, or stuck for now.
    Pending,
    /// These three hold the block. If it is moving, one of them is only standing in.
    Kept {
        keepers: [usize; COPIES],
        is_moving: bool,
    },
}

/// The search for one of a block's three copies.
#[derive(Default)]
struct Search {
    /// The place that holds the copy, awaits it or might hold it.
    found: Option<usize>,
    ask: Option<usize>,
    /// Places passed that lack the block and might take it, in order.
    vacancies: Vec<usize>,
    ended: bool,
}

impl<'ring> Stretch<'ring> {
    /// `range` must lie within one of the ring's segments.
    pub fn new(ring: &'ring Ring, range: RangeInclusive<u64>, positions: Vec<u64>) -> Self {
        let placement = Placement::of(ring, *range.start());
        let ranked = placement.candidates().iter();
        let places = ranked.map(|member| Place { member, answer: Answer::NotAsked }).collect();
        Self { range, positions, places }
    }

    pub fn plan(&self, block: usize) -> Plan {
        let searches = self.search(block);
        let ask: Vec<_> = searches.iter().filter_map(|search| search.ask).collect();
        if !ask.is_empty() {
            return Plan::Ask(ask);
        }
        let state = |place: usize| self.places[place].state(block);
        let count = |wanted: &[State]| {
            let states = (0..self.places.len()).filter_map(state);
            states.filter(|state| wanted.contains(state)).count()
        };
        let held = count(&[State::Said(Possession::Holds)]);
        let coming = count(&[State::Said(Possession::Awaits), State::Accepted]);
        let need = if held < 2 { Need::SecondCopy } else { Need::ThirdCopy };

        // A receiver that hears of every source can pick one that is not busy.
        let found = searches.iter().filter_map(|search| search.found);
        let mut offers: Vec<_> =
            found.filter(|place| state(*place) == Some(State::Said(Possession::Awaits))).collect();
        let willing = |place: &&usize| state(**place) == Some(State::Said(Possession::Lacks));
        let gaps = searches.iter().filter(|search| search.found.is_none());
        let fillers = gaps.filter_map(|gap| gap.vacancies.iter().find(willing));
        offers.extend(fillers.take(COPIES.saturating_sub(held + coming)));
        if !offers.is_empty() {
            return Plan::Offer(offers, need);
        }
        if held < COPIES {
            return Plan::Pending;
        }

        let better: Vec<_> = searches.iter().filter_map(|s| self.better_place(s)).collect();
        let moves: Vec<_> = better.iter().filter(willing).copied().collect();
        if !moves.is_empty() {
            return Plan::Offer(moves, Need::Move);
        }
        let holds = |place: &usize| state(*place) == Some(State::Said(Possession::Holds));
        match searches.map(|search| search.found.filter(holds)) {
            [Some(a), Some(b), Some(c)] => {
                Plan::Kept { keepers: [a, b, c], is_moving: !better.is_empty() }
            }
            _ => Plan::Pending,
        }
    }

    /// Like [`Self::plan`], for a block that we do not hold: looks only until one copy shows.
    pub fn plan_rescue(&self, block: usize) -> Option<Plan> {
        let said = |place: &Place, it| place.state(block) == Some(State::Said(it));
        if self.places.iter().any(|place| said(place, Possession::Holds)) {
            return None;
        }
        let searches = self.search(block);
        Some(if let Some(place) = searches.iter().find_map(|search| search.ask) {
            Plan::Ask(vec![place])
        } else if searches.iter().any(|search| search.found.is_some()) {
            Plan::Pending
        } else {
            Plan::Lost(searches.iter().find_map(|search| search.vacancies.first().copied()))
        })
    }

    /// Looks for each copy with its rightful holder, and then among the fallbacks.
    fn search(&self, block: usize) -> [Search; COPIES] {
        let mut searches: [Search; COPIES] = Default::default();
        for (copy, search) in searches.iter_mut().enumerate().take(self.places.len()) {
            self.walk(search, block, std::iter::once(copy));
        }
        if searches.iter().any(|search| search.ask.is_some()) {
            return searches;
        }
        for copy in 0..COPIES {
            if searches[copy].ended {
                continue;
            }
            let taken = searches.iter().filter(|it| it.ended);
            let taken = taken.filter_map(|it| it.found.or(it.vacancies.last().copied()));
            let operators: Vec<_> = taken.map(|it| self.places[it].member.operator).collect();
            let fallbacks = (COPIES..self.places.len())
                .filter(|it| !operators.contains(&self.places[*it].member.operator));
            self.walk(&mut searches[copy], block, fallbacks);
            // Which fallbacks are free for the next copy depends on this one.
            if searches[copy].ask.is_some() {
                break;
            }
        }
        searches
    }

    fn walk(&self, search: &mut Search, block: usize, order: impl Iterator<Item = usize>) {
        for place in order {
            match &self.places[place].answer {
                Answer::NotAsked => search.ask = Some(place),
                Answer::Given(room, states) if states[block].is_vacant() => {
                    search.vacancies.extend((*room != Room::Closed).then_some(place));
                    // Nobody had a reason to go past a server that takes everything.
                    if *room != Room::Open {
                        continue;
                    }
                }
                Answer::Given(..) | Answer::Silent => search.found = Some(place),
            }
            search.ended = true;
            return;
        }
    }

    /// Where this copy belongs, if not where it is. A move never eats into the repair reserve.
    fn better_place(&self, search: &Search) -> Option<usize> {
        let has_room = |place: &usize| matches!(self.places[*place].answer, Answer::Given(room, _) if room < Room::Reserve);
        search.vacancies.iter().copied().find(has_room)
    }
}

impl Place<'_> {
    fn state(&self, block: usize) -> Option<State> {
        match &self.answer {
            Answer::Given(_, states) => Some(states[block]),
            Answer::NotAsked | Answer::Silent => None,
        }
    }

    /// Records the reply to an offer.
    pub fn offered(&mut self, block: usize, need: Need, accepted: bool) {
        let Answer::Given(room, states) = &mut self.answer else { return };
        states[block] = match (need, accepted) {
            (Need::Move, _) => State::Invited,
            (_, true) => State::Accepted,
            (_, false) => {
                *room = Room::Crowded.max(*room);
                State::Refused
            }
        };
    }
}

impl State {
    fn is_vacant(self) -> bool {
        matches!(self, Self::Said(Possession::Lacks) | Self::Refused | Self::Invited)
    }
}
