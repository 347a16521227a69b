//! Counts the copies of blocks, and offers those that are missing.

use std::{ops::RangeInclusive, sync::Arc};

use shelf_format::CheckedBlock;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    placement::{self, Placement},
    roster::Roster,
};
use tokio::time::Instant;

use crate::repair::{
    Repair,
    calls::Possession,
    machine::{Attempt, REPAIR_DEADLINE, Surplus, Surveyed, Unsettled},
    plan::{Answer, Delay, Group, NextAction, State},
};

/// These bound a survey's memory.
const GROUP_BLOCKS_MAX: usize = 16_384;
const SURVEY_BLOCKS_MAX: usize = 262_144;
const SURVEY_GROUPS_MAX: usize = 2048;

type Due = Vec<(RangeInclusive<u64>, Attempt)>;

impl Repair {
    pub(super) async fn count_copies(self: &Arc<Self>, due: Due) -> Surveyed {
        let now = Instant::now();
        let ranges = |due: &Due| due.iter().map(|(range, _)| range.clone()).collect();
        let wanted = ranges(&due);
        let (groups, postponed) = self.work(move |repair| repair.groups(now, due)).await;
        let left = ranges(&postponed);
        let (mut groups, attempts): (Vec<_>, Vec<_>) = groups.into_iter().unzip();
        self.add_displaced(&mut groups).await;
        self.put_first_moves_first(&mut groups);
        self.metrics.rounds.inc_by((!groups.is_empty()).into());
        let groups = self.survey(groups, Group::plan).await;
        self.audit_outliers(&groups).await;
        self.offer_refused_again(&groups).await;
        let conclude = move |repair: &Self| {
            let (mut surveyed, mut twins) =
                (Surveyed { postponed, ..Surveyed::default() }, Vec::new());
            for (group, attempt) in groups.iter().zip(attempts) {
                repair.note_spread(group);
                repair.note_first_moves(group);
                repair.conclude(group, now, attempt, &mut surveyed);
                twins.extend(repair.kept_twins(group).into_iter().map(|it| (it, attempt)));
            }
            (surveyed, twins, Vec::from_iter(groups.iter().flat_map(stranded)))
        };
        let (mut surveyed, twins, stranded) = self.work(conclude).await;
        self.exposure.note_survey(wanted, left);
        if !stranded.is_empty() {
            self.node.host.spawn(Pool::Work, self.clone().ask_for_help(stranded));
        }
        for ((prover, position, blocks), attempt) in twins {
            if self.audit(prover, &blocks).await.contains(&false) {
                let range = position..=position;
                surveyed.unsettled.push(Unsettled { range, attempt, is_short: false });
            }
        }
        surveyed
    }

    fn put_first_moves_first(&self, groups: &mut [Group]) {
        let roster = self.roster();
        if !roster.is_growing() {
            return self.first_moves.lock().forget();
        }
        let moves = self.first_moves.lock().moves(Instant::now());
        for group in groups {
            group.moves = moves;
            group.mark_newcomers(&roster);
        }
    }

    fn note_first_moves(&self, group: &Group) {
        let waiting = group.runs().into_iter().filter(|run| group.awaits_first_move(run.start));
        let blocks = Vec::from_iter(waiting.flatten().map(|block| group.positions[block]));
        self.first_moves.lock().note(Instant::now(), &group.range, &blocks);
    }

    /// Each other prover of a position that has several blocks here. Its word covers only one.
    fn kept_twins(&self, group: &Group) -> Vec<(ServerId, u64, Vec<CheckedBlock>)> {
        let mut kept = Vec::new();
        for (position, blocks) in self.twins_in(&group.range) {
            if let Ok(block) = group.positions.binary_search(&position)
                && let NextAction::Kept { provers, .. } = group.plan(block)
            {
                let provers = provers.map(|it| group.candidates[it].id).into_iter();
                let others = provers.filter(|it| *it != self.node.id);
                kept.extend(others.map(|prover| (prover, position, blocks.clone())));
            }
        }
        kept
    }

    /// As many of the saved blocks in `due` as one survey takes, in ring order, and what is left.
    fn groups(&self, now: Instant, due: Due) -> (Vec<(Group, Attempt)>, Due) {
        let (roster, is_sparing) = (self.roster(), self.is_sparing());
        let grace = self.node.directory.network().grace;
        let out_of_reach = self.calls.lock().out_of_reach(now, &roster, grace);
        let patience = self.machine.lock().patience(now);
        let (mut groups, mut postponed, mut blocks) = (Vec::new(), Vec::new(), 0);
        for (range, attempt) in due {
            let first_from = |from| self.store.positions_after(from..=*range.end(), 1).pop();
            let mut from = Some(*range.start());
            while let Some(start) = from.and_then(first_from) {
                if blocks >= SURVEY_BLOCKS_MAX || groups.len() >= SURVEY_GROUPS_MAX {
                    postponed.push((start..=*range.end(), attempt));
                    break;
                }
                let mut end = *placement::segment(roster.ring(), start).end().min(range.end());
                let mut positions = self.store.positions_after(start..=end, GROUP_BLOCKS_MAX);
                if positions.len() == GROUP_BLOCKS_MAX {
                    end = positions[GROUP_BLOCKS_MAX - 1];
                }
                from = end.checked_add(1);
                blocks += positions.len();
                let unsaved = self.holder.unsaved_in(start..=end);
                positions.retain(|position| unsaved.binary_search(position).is_err());
                if !positions.is_empty() {
                    let mut group = self.own_group(&roster, start..=end, positions);
                    group.is_overdue = attempt.short_since.is_some_and(|at| now > at + patience);
                    group.is_sparing = is_sparing;
                    for candidate in &mut group.candidates {
                        candidate.is_out_of_reach = out_of_reach.contains(&candidate.id);
                    }
                    groups.push((group, attempt));
                }
            }
        }
        groups.sort_by_key(|(group, _)| *group.range.start());
        (groups, postponed)
    }

    /// A group of this server's blocks. It is a candidate too, if only the last, and needs no asking.
    fn own_group(&self, roster: &Roster, range: RangeInclusive<u64>, positions: Vec<u64>) -> Group {
        let place =
            if self.cramped.lock().overlaps(&range) { Placement::wide } else { Placement::of };
        let mut candidates = place(roster.ring(), *range.start()).candidates().to_vec();
        candidates.extend(roster.member(&self.node.id).filter(|me| !candidates.contains(me)));
        let state = if self.holder.is_retiring() {
            State::Retiring
        } else {
            State::Said(Possession::Holds)
        };
        let answer = Answer::Given(self.room(), vec![state; positions.len()]);
        let group = Group::new(range, positions, candidates);
        let mut group = Group { asks_all: true, asks_retiring: true, ..group };
        if let Some(me) = group.candidates.iter_mut().find(|it| it.id == self.node.id) {
            me.answer = answer;
        }
        group
    }

    fn conclude(&self, group: &Group, began: Instant, attempt: Attempt, surveyed: &mut Surveyed) {
        surveyed.blocks += group.positions.len();
        let (mut is_short, mut is_settled, mut kept_until) = (false, true, None);
        let grace = self.node.directory.network().grace;
        // The loss was a grace period old when the first survey saw it.
        let allowed = REPAIR_DEADLINE.saturating_sub(grace);
        let is_late =
            attempt.short_since.is_some_and(|at| at.elapsed() >= allowed.max(REPAIR_DEADLINE / 2));
        let mut delay = Delay::Copying;
        let mut to_send = 0.0;
        for run in group.runs() {
            let NextAction::Kept { provers, is_moving } = group.plan(run.start) else {
                // A copy that is put off is not overdue.
                is_short |= !group.is_sparing || group.holders(run.start).len() < 2;
                is_settled = false;
                to_send += run.len() as f64 * group.copies_to_send(run.start, !is_late);
                delay = delay.max(group.delay(run.start));
                if is_late && group.copies(run.start) < 2 {
                    self.lone_copy.raise();
                }
                continue;
            };
            let provers = provers.map(|prover| group.candidates[prover].id);
            // A retiring server may be out of reach of one of those, and count on this copy.
            let is_held = group.is_retiring(run.start) && !self.holder.is_retiring();
            let is_prover = provers.contains(&self.node.id);
            is_settled &= !is_moving && (is_prover || !is_held);
            if is_prover || is_held {
                continue;
            }
            let mut positions = group.positions[run].to_vec();
            positions.retain(|it| {
                let until = self.holder.kept_for_key_until(*it);
                kept_until = kept_until.max(until);
                until.is_none() && (self.holder.is_retiring() || !self.returns.lock().keeps(*it))
            });
            if !positions.is_empty() {
                is_settled = false;
                surveyed.surplus.push(Surplus { positions, provers });
            }
        }
        self.shortfall.lock().note_to_send(began, &group.range, to_send, grace);
        if delay == Delay::NoPlace {
            self.cramped.lock().insert(group.range.clone());
        } else if is_settled {
            self.cramped.lock().remove(group.range.clone());
        }
        if self.holder.is_retiring() {
            let delay = delay.max(kept_until.map_or(delay, Delay::Key));
            self.delays.lock().insert(group.range.clone(), delay);
        }
        if let Some(due) = kept_until.filter(|_| is_settled) {
            surveyed.postponed.push((group.range.clone(), Attempt::first(due)));
        }
        if !is_settled {
            surveyed.unsettled.push(Unsettled { range: group.range.clone(), attempt, is_short });
        }
    }
}

fn stranded(group: &Group) -> Vec<u64> {
    let runs = if group.is_overdue { group.runs() } else { Vec::new() }.into_iter();
    runs.filter(|run| group.is_stranded(run.start))
        .flatten()
        .map(|it| group.positions[it])
        .collect()
}
