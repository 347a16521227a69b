//! Decides, from what other servers have said so far, what a block needs next. No I/O.
//!
//! Every holder walks the same candidates in the same order. So two that notice one gap offer the
//! block to the same server, which fetches it once (R13).

use std::{
    fmt,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use shelf_net::{
    identity::ServerId,
    placement::{COPIES, PER_HOUSE},
    roster::{House, Member, Operator, Roster, Zone},
};
use tokio::time::Instant;

use super::{
    calls::{Intake, Need, Possession},
    first_moves::Moves,
};

/// Blocks that share their placement, and what is known of each candidate.
pub struct Group {
    /// The part of the ring that the blocks lie in.
    pub range: RangeInclusive<u64>,
    /// The blocks, in order.
    pub positions: Arc<[u64]>,
    /// In the order of the placement.
    pub candidates: Vec<Candidate>,
    /// Whether a copy has been awaited for too long. One accepted offer, or else all silence, is then passed over.
    pub is_overdue: bool,
    /// Whether two copies will do for now, wherever they are.
    pub is_sparing: bool,
    /// Which moves are offered.
    pub moves: Moves,
    /// Whether every candidate is asked before a block counts as short.
    pub asks_all: bool,
    /// Whether to ask retiring servers which of the blocks they still have.
    pub asks_retiring: bool,
}

/// A server that may hold a group's blocks.
pub struct Candidate {
    pub id: ServerId,
    operator: Operator,
    house: House,
    zone: Option<Zone>,
    /// Whether its silence has lasted so long that it is passed over.
    pub is_out_of_reach: bool,
    /// Whether it has joined in a growth that is not over.
    pub is_new: bool,
    pub answer: Answer,
}

/// What a candidate has said.
pub enum Answer {
    NotAsked,
    /// Silence is no proof of loss (R5). Only leaving the roster starts repair.
    Silent,
    /// It runs, and speaks another version. Unlike silence, that is never passed over.
    OtherVersion,
    /// One state for each of the group's blocks.
    Given(Intake, Vec<State>),
}

/// One candidate's standing with one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Said(Possession),
    /// It has a copy, which must be replaced but makes that less urgent.
    Retiring,
    /// It accepted our offer of a missing copy, or of a hand-over.
    Accepted,
    /// It refused one of those, or has answered the offer of a move.
    Offered,
}

/// The next step for a block that this server holds. Candidates are given by index.
#[derive(Debug, PartialEq, Eq)]
pub enum NextAction {
    Ask(Vec<usize>),
    Offer(Vec<usize>, Need),
    /// Offer it as a move, in place of a retiring server's copy. A refusal leads to a fallback.
    HandOver(Vec<usize>),
    /// It has fewer than three copies, and nothing more can be done for now.
    Short,
    /// These three hold it. If it is moving, an earlier candidate is to replace one of them.
    Kept {
        provers: [usize; COPIES],
        is_moving: bool,
    },
}

/// Why a retiring holder still has a block, the gravest last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delay {
    Copying,
    /// A publish may count this copy towards its key until then.
    Key(Instant),
    Silence,
    NoPlace,
}

/// The candidates at which a block's copies are, or would be put.
#[derive(Default)]
struct Walk {
    unasked: Vec<usize>,
    /// Those that have agreed to fetch a copy, or are silent.
    expected: Vec<usize>,
    /// Those that lack the block and are not closed.
    vacant: Vec<usize>,
}

impl Group {
    /// A group about which nobody has been asked.
    pub fn new<'a>(
        range: RangeInclusive<u64>,
        positions: Vec<u64>,
        candidates: impl IntoIterator<Item = &'a Member>,
    ) -> Self {
        let candidates = candidates.into_iter().map(Candidate::new);
        let (positions, candidates) = (positions.into(), candidates.collect());
        Self {
            range,
            positions,
            candidates,
            is_overdue: false,
            is_sparing: false,
            moves: Moves::All,
            asks_all: false,
            asks_retiring: false,
        }
    }

    /// Marks the candidates that `roster` says are new.
    pub fn mark_newcomers(&mut self, roster: &Roster) {
        for candidate in &mut self.candidates {
            candidate.is_new = roster.is_growing() && roster.is_new(&candidate.id);
        }
    }

    /// Splits the blocks into runs that got the same answers, and so have the same plan.
    pub fn runs(&self) -> Vec<Range<usize>> {
        let answers: Vec<_> = self.candidates.iter().filter_map(Candidate::states).collect();
        let differs = |block: &usize| answers.iter().any(|it| it[*block] != it[block - 1]);
        let ends = (1..self.positions.len()).filter(differs).chain([self.positions.len()]);
        ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end)).collect()
    }

    /// What to do next for a block that this server holds.
    pub fn plan(&self, block: usize) -> NextAction {
        let is_passed = |it: &Candidate| {
            matches!(it.answer, Answer::Silent) && (self.is_overdue || it.is_out_of_reach)
        };
        match self.plan_along(self.walk(block), block) {
            // Those that stay silent and on the roster may be out of this server's reach alone.
            // It may also be on the small side of a partition, so this uses nobody's reserve.
            NextAction::Short if self.candidates.iter().any(is_passed) => {
                let mut walk = self.walk_past(block, is_passed);
                walk.vacant.retain(|it| self.room(*it) == Some(Intake::Open));
                self.plan_along(walk, block)
            }
            next => next,
        }
    }

    fn plan_along(&self, walk: Walk, block: usize) -> NextAction {
        if !walk.unasked.is_empty() {
            return NextAction::Ask(walk.unasked);
        }
        let says = |it: &usize, said| self.state(*it, block) == Some(State::Said(said));
        let holders = self.holders(block);
        let Some(&provers) = holders.first_chunk() else {
            // A block that only has to move must not take the turn or the room of one that is short.
            if self.asks_all && !self.unasked().is_empty() {
                return NextAction::Ask(self.unasked());
            }
            // A receiver that hears of every source can pick one that is not busy.
            let awaiting = walk.expected.iter().filter(|it| says(it, Possession::Awaits));
            let covered = self.one_per_operator(holders.iter().chain(&walk.expected).copied());
            let willing = walk.vacant.iter().filter(|it| says(it, Possession::Lacks));
            let filled = self.one_per_operator(covered.iter().chain(willing).copied());
            let fillers = filled.iter().take(self.copies_wanted()).skip(covered.len());
            return self.offer_copies(block, &holders, awaiting.chain(fillers).copied().collect());
        };
        let better = self.better_places(&walk, &holders);
        let mut moves = match (self.moves, self.first_newcomer(&holders, &better)) {
            (Moves::FirstAlone | Moves::OnlyFirsts, Some(first)) => vec![first],
            (Moves::OnlyFirsts, None) => Vec::new(),
            (Moves::All | Moves::FirstAlone, _) => better.clone(),
        };
        moves.retain(|it| says(it, Possession::Lacks));
        if moves.is_empty() || self.is_sparing {
            NextAction::Kept { provers, is_moving: !better.is_empty() }
        } else {
            NextAction::Offer(moves, Need::Move)
        }
    }

    /// The candidates that should take the place of one of `holders`.
    fn better_places(&self, walk: &Walk, holders: &[usize]) -> Vec<usize> {
        // A move never eats into the repair reserve.
        let roomy = walk.vacant.iter().filter(|it| self.room(**it) < Some(Intake::Reserve));
        let mut best: Vec<_> = roomy.chain(&walk.expected).chain(holders).copied().collect();
        best.sort_unstable();
        let mut better = self.one_per_operator(best);
        better.truncate(COPIES);
        better.retain(|it| !holders.contains(it));
        better
    }

    /// The first newcomer among `better` that answers, unless one of `holders` is new already.
    /// A rightful holder is not enough, since that may be one of the founders.
    fn first_newcomer(&self, holders: &[usize], better: &[usize]) -> Option<usize> {
        let is_new = |it: &usize| self.candidates[*it].is_new;
        if holders.iter().any(is_new) {
            return None;
        }
        better.iter().copied().filter(is_new).find(|it| self.room(*it).is_some())
    }

    /// Whether the block should move to a newcomer, and has reached none yet.
    pub fn awaits_first_move(&self, block: usize) -> bool {
        let holders = self.holders(block);
        self.first_newcomer(&holders, &self.better_places(&self.walk(block), &holders)).is_some()
    }

    /// Copies that only replace those of retiring servers give way to the ones that are missing.
    /// A block's first staying copy does not, or the search would have it decoded meanwhile.
    fn offer_copies(&self, block: usize, holders: &[usize], takers: Vec<usize>) -> NextAction {
        if takers.is_empty() {
            return NextAction::Short;
        }
        let with = |state| {
            (0..self.candidates.len()).filter(move |it| self.state(*it, block) == Some(state))
        };
        let need = if holders.len() < 2 { Need::SecondCopy } else { Need::ThirdCopy };
        let mut urgent = takers.clone();
        if with(State::Retiring).next().is_some() {
            let copies = with(State::Retiring).chain(with(State::Accepted));
            let copies = self.one_per_operator(holders.iter().copied().chain(copies)).len();
            let none_stays = holders.is_empty() && with(State::Accepted).next().is_none();
            urgent.truncate(COPIES.saturating_sub(copies).max(none_stays.into()));
        }
        if urgent.is_empty() {
            NextAction::HandOver(takers)
        } else {
            NextAction::Offer(urgent, need)
        }
    }

    /// The candidates that have not been asked.
    pub fn unasked(&self) -> Vec<usize> {
        let is_due = |it: &usize| matches!(self.candidates[*it].answer, Answer::NotAsked);
        (0..self.candidates.len()).filter(is_due).collect()
    }

    /// Whom to ask next about a block that may have no copy. Two that hold it are enough.
    pub fn plan_search(&self, block: usize) -> NextAction {
        let is_found = self.holders(block).len() >= 2;
        NextAction::Ask(if is_found { Vec::new() } else { self.walk(block).unasked })
    }

    /// The first candidate of each operator that says it holds the block.
    pub fn holders(&self, block: usize) -> Vec<usize> {
        let holds = |it: &usize| self.state(*it, block) == Some(State::Said(Possession::Holds));
        self.one_per_operator((0..self.candidates.len()).filter(holds))
    }

    /// Whether the block has one copy, and only silent candidates may take another.
    pub fn is_stranded(&self, block: usize) -> bool {
        self.holders(block).len() == 1
            && self.candidates.iter().any(|it| matches!(it.answer, Answer::Silent))
            && self.plan(block) == NextAction::Short
    }

    /// Whether the block has one copy, and all who were offered another have turned it down.
    pub fn is_refused(&self, block: usize) -> bool {
        self.copies(block) == 1 && self.is_any(block, State::Offered) && !self.is_expected(block)
    }

    /// This server's share of the copies that the block lacks. A silent or retiring server's copy is
    /// not lacking, nor is one that nobody will take. If `is_patient`, one that refused may yet take it.
    pub fn copies_to_send(&self, block: usize, is_patient: bool) -> f64 {
        let has_taker = self.is_any(block, State::Accepted)
            || self.is_any(block, State::Said(Possession::Awaits))
            || is_patient && self.is_any(block, State::Offered);
        if !has_taker {
            return 0.0;
        }
        let silent =
            self.walk(block).expected.iter().filter(|it| self.room(**it).is_none()).count();
        let copies = self.copies(block).max(1);
        self.copies_wanted().saturating_sub(copies + silent) as f64 / copies as f64
    }

    fn copies_wanted(&self) -> usize {
        if self.is_sparing { 2 } else { COPIES }
    }

    fn is_any(&self, block: usize, state: State) -> bool {
        (0..self.candidates.len()).any(|it| self.state(it, block) == Some(state))
    }

    /// What keeps a block that is [short](NextAction::Short) from its copies.
    pub fn delay(&self, block: usize) -> Delay {
        let expected = self.walk(block).expected;
        if expected.iter().any(|it| self.room(*it).is_none()) {
            Delay::Silence
        } else if self.holders(block).len() + expected.len() < COPIES {
            Delay::NoPlace
        } else {
            Delay::Copying
        }
    }

    /// How many operators are known to have the block, those that retire included.
    pub fn copies(&self, block: usize) -> usize {
        let has = |it: &usize| {
            matches!(self.state(*it, block), Some(State::Said(Possession::Holds) | State::Retiring))
        };
        self.one_per_operator((0..self.candidates.len()).filter(has)).len()
    }

    /// Whether a retiring server says that it has yet to hand the block over.
    pub fn is_retiring(&self, block: usize) -> bool {
        self.is_any(block, State::Retiring)
    }

    /// Whether a candidate that speaks another version may have the blocks.
    pub fn is_unknown(&self) -> bool {
        self.candidates.iter().any(|it| matches!(it.answer, Answer::OtherVersion))
    }

    /// Whether a candidate has agreed to fetch a copy, or is silent and may have one.
    pub fn is_expected(&self, block: usize) -> bool {
        !self.walk(block).expected.is_empty()
    }

    /// The candidates that could take a block with no copy, best first.
    pub fn takers(&self, block: usize) -> Vec<ServerId> {
        let Walk { expected, vacant, .. } = self.walk(block);
        let mut takers = [expected, vacant].concat();
        takers.sort_unstable();
        takers.retain(|it| self.room(*it).is_some());
        takers.into_iter().map(|it| self.candidates[it].id).collect()
    }

    /// Goes down the candidates until three operators, not all of one house or zone, have a copy or
    /// would have taken one.
    fn walk(&self, block: usize) -> Walk {
        self.walk_past(block, |_| false)
    }

    fn walk_past(&self, block: usize, is_skipped: impl Fn(&Candidate) -> bool) -> Walk {
        let (mut walk, mut operators, mut counted) = (Walk::default(), Vec::new(), Vec::new());
        let mut may_pass_over = self.is_overdue;
        for (index, candidate) in self.candidates.iter().enumerate() {
            if counted.len() == COPIES {
                break;
            } else if operators.contains(&candidate.operator) {
                continue;
            } else if is_skipped(candidate) {
                may_pass_over = false;
                continue;
            }
            match (&candidate.answer, self.state(index, block)) {
                (Answer::NotAsked, _) => walk.unasked.push(index),
                (_, Some(State::Said(Possession::Holds))) => {}
                (_, Some(State::Retiring)) => continue,
                (Answer::Given(room, _), Some(State::Said(Possession::Lacks) | State::Offered)) => {
                    walk.vacant.extend((*room != Intake::Closed).then_some(index));
                    // Nobody had a reason to go past a server that takes everything.
                    if *room != Intake::Open {
                        continue;
                    }
                }
                (Answer::OtherVersion, _) => walk.expected.push(index),
                _ if std::mem::take(&mut may_pass_over) => continue,
                _ => walk.expected.push(index),
            }
            operators.push(candidate.operator);
            counted.extend(self.has_place(&counted, index).then_some(index));
        }
        walk
    }

    /// A zone's third comes late, and a house's last. It gets a copy only if no other can take one,
    /// which is better than leaving the block with two.
    fn one_per_operator(&self, candidates: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let (mut firsts, operator) = (Vec::new(), |it: usize| self.candidates[it].operator);
        for candidate in candidates {
            if firsts.iter().all(|first| operator(*first) != operator(candidate)) {
                firsts.push(candidate);
            }
        }
        let (mut spread, mut rest) = (Vec::new(), Vec::new());
        for first in firsts {
            if self.has_place(&spread, first) { &mut spread } else { &mut rest }.push(first);
        }
        rest.sort_by_key(|it| !self.fits_house(&spread, *it));
        [spread, rest].concat()
    }

    /// Whether the house and zone of `candidate` may have a copy beside those of `chosen`.
    fn has_place(&self, chosen: &[usize], candidate: usize) -> bool {
        let others = || chosen.iter().map(|it| &self.candidates[*it]);
        let zone = self.candidates[candidate].zone;
        let fills_zone =
            chosen.len() == COPIES - 1 && zone.is_some() && others().all(|it| it.zone == zone);
        let is_better = |(index, rival): (usize, &Candidate)| {
            rival.zone != zone
                && others().all(|it| it.operator != rival.operator)
                && self.fits_house(chosen, index)
        };
        self.fits_house(chosen, candidate)
            && !(fills_zone && self.candidates.iter().enumerate().any(is_better))
    }

    fn fits_house(&self, chosen: &[usize], candidate: usize) -> bool {
        let house = self.candidates[candidate].house;
        chosen.iter().filter(|it| self.candidates[**it].house == house).count() < PER_HOUSE
            || self.candidates.iter().all(|it| it.house == house)
    }

    fn state(&self, candidate: usize, block: usize) -> Option<State> {
        Some(self.candidates[candidate].states()?[block])
    }

    /// How much a candidate said that it takes.
    pub fn room(&self, candidate: usize) -> Option<Intake> {
        match self.candidates[candidate].answer {
            Answer::Given(room, _) => Some(room),
            _ => None,
        }
    }
}

impl Candidate {
    pub fn new(member: &Member) -> Self {
        let Member { operator, house, zone, .. } = *member;
        Self {
            id: member.id(),
            operator,
            house,
            zone,
            is_out_of_reach: false,
            is_new: false,
            answer: Answer::NotAsked,
        }
    }

    /// Whether it has said that it lacks the block, awaits no copy, and takes what it is offered.
    pub fn would_take(&self, block: usize) -> bool {
        let lacks = State::Said(Possession::Lacks);
        matches!(&self.answer, Answer::Given(Intake::Open, states) if states[block] == lacks)
    }

    /// Records the reply to an offer. `is_missing` is false if three staying servers have the block.
    pub fn record_offer(&mut self, block: usize, is_missing: bool, is_accepted: bool) {
        let Answer::Given(room, states) = &mut self.answer else { return };
        states[block] = if is_missing && is_accepted { State::Accepted } else { State::Offered };
        if is_missing && !is_accepted {
            *room = Intake::Crowded.max(*room);
        }
    }

    fn states(&self) -> Option<&[State]> {
        match &self.answer {
            Answer::Given(_, states) => Some(states),
            _ => None,
        }
    }
}

impl fmt::Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Copying => f.write_str(
                "some are being copied, as fast as `repair_rate` allows here and at the receivers",
            ),
            Self::Key(until) => write!(
                f,
                "some were published just now, and stay for up to {} s more, as that publish may \
                 still count on them",
                until.saturating_duration_since(Instant::now()).as_secs() + 1
            ),
            Self::Silence => f.write_str(
                "some should go to servers that do not answer or run another version, until those \
                 return or the stewards drop them",
            ),
            Self::NoPlace => f.write_str(
                "some have no three other operators that take them: those are full, busy or retiring \
                 too. If this lasts, the stewards must admit more holders",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::{Need::*, NextAction::*, *};

    /// One block, with a word for each candidate: its operator's digit, and what it said.
    /// Operators from 7 up are couriers, and the rest middles. A star puts it in the one zone,
    /// and a plus makes it new.
    fn group(words: &str) -> Group {
        let candidate = |word: &str| {
            let given = |room, said| Answer::Given(room, vec![State::Said(said)]);
            let zone = "star".parse().ok().filter(|_| word.ends_with('*'));
            let answer = match word[1..].trim_end_matches(['*', '+']) {
                "?" => Answer::NotAsked,
                "silent" | "far" => Answer::Silent,
                "other" => Answer::OtherVersion,
                "holds" => given(Intake::Open, Possession::Holds),
                "awaits" => given(Intake::Open, Possession::Awaits),
                "open" => given(Intake::Open, Possession::Lacks),
                "crowded" => given(Intake::Crowded, Possession::Lacks),
                "reserve" => given(Intake::Reserve, Possession::Lacks),
                "closed" => given(Intake::Closed, Possession::Lacks),
                "retiring" => Answer::Given(Intake::Closed, vec![State::Retiring]),
                "accepted" => Answer::Given(Intake::Open, vec![State::Accepted]),
                other => panic!("no such answer: {other}"),
            };
            let operator = Operator([word.as_bytes()[0]; 4]);
            let house = if word < "7" { House::Middle } else { House::Courier };
            Candidate {
                id: ServerId(PublicKey([0; 32])),
                operator,
                house,
                zone,
                is_out_of_reach: word.ends_with("far"),
                is_new: word.ends_with('+'),
                answer,
            }
        };
        Group {
            candidates: words.split(' ').map(candidate).collect(),
            ..Group::new(0..=0, vec![0], [])
        }
    }

    #[test]
    fn a_copy_that_replaces_a_retiring_one_is_urgent_only_if_copies_are_missing() {
        for (words, next) in [
            ("1holds 2retiring 7holds 8open", HandOver(vec![3])),
            ("1holds 2retiring 7retiring 8open 3open", HandOver(vec![3, 4])),
            ("1holds 2retiring 7holds 8reserve 9open", HandOver(vec![3])),
            ("1holds 2retiring 7open 8open", Offer(vec![2], SecondCopy)),
            ("1holds 2retiring 7accepted 8open", HandOver(vec![3])),
            ("1holds 2retiring 7silent 8open", Offer(vec![3], SecondCopy)),
            ("1holds 1retiring 7holds 8open", Offer(vec![3], ThirdCopy)),
            ("1retiring 2retiring 7retiring 3open 8open 9open", Offer(vec![3], SecondCopy)),
            ("1retiring 2retiring 7retiring 3accepted 8open 9open", HandOver(vec![4, 5])),
            ("1retiring 2retiring 7retiring 3holds 8open 9open", HandOver(vec![4, 5])),
        ] {
            assert_eq!(group(words).plan(0), next, "{words}");
        }
    }

    #[test]
    fn each_set_of_answers_has_its_next_step() {
        let kept = |provers| Kept { provers, is_moving: false };
        for (answers, plan) in [
            ("1holds 2? 3? 4?", Ask(vec![1, 2])),
            ("1holds 2holds 3holds 4?", kept([0, 1, 2])),
            ("1holds 2holds 3open 4?", Offer(vec![2], ThirdCopy)),
            ("1holds 2open 3open 4?", Offer(vec![1, 2], SecondCopy)),
            ("1holds 2holds 3awaits 4?", Offer(vec![2], ThirdCopy)),
            // Silence starts no repair.
            ("1holds 2holds 3silent 4open", Short),
            ("1holds 2holds 3far 4open", Offer(vec![3], ThirdCopy)),
            ("1holds 2holds 3far 4silent 5open", Short),
            // Past a server that turned blocks away, the copy may be on its way to the next.
            ("1holds 2holds 3crowded 4?", Ask(vec![3])),
            ("1holds 2holds 3crowded 4awaits", Offer(vec![3], ThirdCopy)),
            ("1holds 2holds 3reserve 4open", Offer(vec![2], ThirdCopy)),
            ("1holds 2holds 3closed 1open 4open", Offer(vec![4], ThirdCopy)),
            ("1holds 2holds 3closed 4closed", Short),
            // Two servers of one operator are one copy.
            ("1holds 2holds 3open 1holds", Offer(vec![2], ThirdCopy)),
            ("1holds 2holds 3open 4holds", Offer(vec![2], Move)),
            ("1holds 2holds 3reserve 4holds", kept([0, 1, 3])),
            ("1holds 2holds 3silent 4holds", Kept { provers: [0, 1, 3], is_moving: true }),
            ("1holds 2holds 3holds 4holds", kept([0, 1, 2])),
            // One house gets all three copies only while the other takes none.
            ("1holds 2holds 7closed 3open 8open", Offer(vec![4], ThirdCopy)),
            ("1holds 2holds 7closed 3open 8closed", Offer(vec![3], ThirdCopy)),
            ("1holds 2holds 7reserve 3open 8holds", kept([0, 1, 4])),
            ("1holds 2holds 7reserve 3holds 8open", Offer(vec![4], Move)),
            ("1holds 2holds 7reserve 3holds 8holds", kept([0, 1, 4])),
            ("1holds 2holds 7reserve 3holds 8reserve", kept([0, 1, 3])),
            // So does one zone, but before one house does.
            ("1holds* 7holds* 2closed 3open* 8open", Offer(vec![4], ThirdCopy)),
            ("1holds* 2holds* 7closed 3open 8open*", Offer(vec![4], ThirdCopy)),
            ("1holds* 7holds* 2reserve 3holds* 8open", Offer(vec![4], Move)),
            ("1holds* 7holds* 2reserve 3holds* 8holds", kept([0, 1, 4])),
            ("1holds* 7holds* 2holds* 3?* 8?*", kept([0, 1, 2])),
        ] {
            assert_eq!(group(answers).plan(0), plan, "{answers}");
        }
    }

    #[test]
    fn a_refused_offer_goes_to_the_next_candidate_and_an_accepted_one_no_further() {
        let mut group = group("1holds 2holds 3open 4open 5open");
        group.candidates[2].record_offer(0, true, false);
        assert_eq!(group.plan(0), Offer(vec![3], ThirdCopy));
        group.candidates[3].record_offer(0, true, true);
        assert_eq!(group.plan(0), Short);
    }

    #[test]
    fn while_servers_are_missing_only_a_last_copy_is_copied_and_only_once() {
        for (answers, plan) in [
            ("1holds 2open 3open", Offer(vec![1], SecondCopy)),
            ("1holds 2accepted 3open", Short),
            ("1holds 2awaits 3open", Offer(vec![1], SecondCopy)),
            ("1holds 2holds 3open", Short),
            ("1holds 2open 3holds 4holds", Kept { provers: [0, 2, 3], is_moving: true }),
        ] {
            assert_eq!(Group { is_sparing: true, ..group(answers) }.plan(0), plan, "{answers}");
        }
    }

    #[test]
    fn after_a_growth_a_block_goes_to_one_newcomer_and_then_waits_for_the_other_blocks() {
        let waits = |provers| Kept { provers, is_moving: true };
        let unmoved = "1open+ 7open+ 2open+ 3holds 8holds 4holds";
        let moved_once = "1holds+ 7open+ 2open+ 3holds 8holds 4holds";
        for (answers, moves, plan) in [
            (unmoved, Moves::OnlyFirsts, Offer(vec![0], Move)),
            (unmoved, Moves::FirstAlone, Offer(vec![0], Move)),
            (unmoved, Moves::All, Offer(vec![0, 1, 2], Move)),
            (moved_once, Moves::OnlyFirsts, waits([0, 3, 4])),
            (moved_once, Moves::FirstAlone, Offer(vec![1, 2], Move)),
            ("1holds 7open+ 2open+ 3holds 8holds", Moves::OnlyFirsts, Offer(vec![1], Move)),
            ("1silent+ 7open+ 2holds 3holds 8holds", Moves::OnlyFirsts, Offer(vec![1], Move)),
            // A missing copy never waits.
            ("1holds+ 7holds 2open+", Moves::OnlyFirsts, Offer(vec![2], ThirdCopy)),
        ] {
            assert_eq!(Group { moves, ..group(answers) }.plan(0), plan, "{answers}");
        }
    }

    #[test]
    fn one_overdue_copy_is_passed_over() {
        for (answers, offered) in
            [("1holds 2holds 3awaits 4open", 3), ("1holds 2silent 3awaits 4open", 2)]
        {
            let group = Group { is_overdue: true, ..group(answers) };
            assert!(matches!(group.plan(0), Offer(to, _) if to[0] == offered && to.contains(&3)));
        }
    }

    #[test]
    fn an_overdue_copy_goes_past_all_silent_candidates_but_into_no_reserve() {
        for (answers, plan) in [
            ("1holds 2silent 7silent 8silent 3? 9?", Ask(vec![4, 5])),
            ("1holds 2silent 7silent 8silent 3open 9open", Offer(vec![4, 5], SecondCopy)),
            ("1holds 2holds 7silent 8silent 9open", Offer(vec![4], ThirdCopy)),
            ("1holds 2holds 7silent 8silent 9reserve", Short),
            ("1holds 2other 7other 8open 3open", Short),
        ] {
            assert_eq!(group(answers).plan(0), Short, "{answers}");
            assert_eq!(Group { is_overdue: true, ..group(answers) }.plan(0), plan, "{answers}");
        }
    }

    #[test]
    fn runs_end_where_any_answer_changes() {
        use Possession::*;
        let mut group = Group { positions: [1, 2, 3, 4].into(), ..group("1? 2? 3?") };
        let given =
            |said: [Possession; 4]| Answer::Given(Intake::Open, said.map(State::Said).into());
        group.candidates[0].answer = given([Holds, Holds, Holds, Lacks]);
        group.candidates[2].answer = given([Awaits, Lacks, Lacks, Lacks]);
        assert_eq!(group.runs(), [0..1, 1..3, 3..4]);
    }
}
