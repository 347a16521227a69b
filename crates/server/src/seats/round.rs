//! One round of catching up: ask every group's servers, copy what they have, and move on a stage.

use std::{
    collections::BTreeMap, marker::PhantomData, sync::atomic::Ordering::Relaxed, time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use shelf_net::{
    identity::ServerId,
    roster::{House, Member, Roster},
    rpc::CallError,
    seats::{Group, Seats, SeatsId},
};

use super::{
    GroupState, Handover, History, Stage, Table,
    calls::{AskEntries, AskProgress, Progress},
    history::{Holders, LastSeats, Named, Source},
};

/// The first rounds do not wait long for a frozen server, since a majority will do.
const PATIENCE_MIN: Duration = Duration::from_millis(500);
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// Before a group starts afresh, every server gets at least this long to name earlier seats.
const PATIENCE_TO_START: Duration = Duration::from_secs(2);
/// And this many times the seats are asked, in case newcomers have taken all of them at once.
const SEARCH_WIDTH: usize = 8;
/// So many unheard guards may have decided something while they were holders.
const QUORUM_MIN: usize = 3;
const GROUPS_AT_ONCE: usize = 16;
/// How many more entries the fullest server may hand over than the next, which bounds a liar's.
const SURPLUS_MAX: u64 = 1024;

/// Where to look for a group's last seats.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Lead {
    #[default]
    OwnHistory,
    Named(Named),
    /// The last round found none.
    Search,
}

/// What the servers said about one group.
#[derive(Default)]
struct Answers {
    /// `None` from a server that has never had a seat in the group.
    heard: Vec<(Member, Option<Progress>)>,
    is_hasty: bool,
}

/// What a round makes of one group.
struct Outcome {
    group: Group,
    /// As in the [`GroupState`] that the round began with.
    changed: u64,
    stage: Stage,
    lead: Lead,
    new_history: Option<History>,
}

impl<T: Table> Handover<T> {
    /// `waited` is the time since the last of them began.
    pub(super) async fn round(
        &self,
        groups: Vec<(Group, GroupState)>,
        roster: &Roster,
        waited: Duration,
    ) {
        let holders = Holders::of(roster);
        let patience = match roster.is_switched_over() {
            true => waited.clamp(PATIENCE_MIN, PATIENCE_MAX),
            false => PATIENCE_MAX,
        };
        let mut answers = self.ask(&groups, roster, &holders, patience).await;
        let work = groups.into_iter().map(|(group, state)| {
            self.advance(group, state, answers.remove(&group).unwrap_or_default(), roster, &holders)
        });
        let outcomes: Vec<_> = stream::iter(work).buffer_unordered(GROUPS_AT_ONCE).collect().await;
        // Until the switch-over the seats only keep each other's tables whole.
        let histories = outcomes.iter().filter_map(|it| it.new_history.clone()).collect();
        if !roster.is_switched_over() || !self.table.save(histories).await {
            return;
        }
        for Outcome { group, changed, stage, lead, new_history } in outcomes {
            self.with_group(group, |state| {
                state.history = new_history.or(state.history.take());
                if state.changed == changed {
                    (state.stage, state.lead) = (stage, lead);
                }
            });
        }
    }

    /// Makes one call to each server, this one included, about all the groups that it may know.
    async fn ask(
        &self,
        groups: &[(Group, GroupState)],
        roster: &Roster,
        holders: &Holders,
        patience: Duration,
    ) -> BTreeMap<Group, Answers> {
        let mut questions = BTreeMap::<ServerId, (Member, Vec<(Group, SeatsId)>)>::new();
        for (group, state) in groups {
            let others = match (&state.lead, &state.history) {
                (Lead::Search, _) if self.is_founder.load(Relaxed) => Vec::new(),
                (Lead::Search, _) => {
                    let holders = Seats::of(roster, *group, SEARCH_WIDTH * T::SEATS);
                    [holders.members(), Self::searched_guards(roster)].concat()
                }
                (Lead::Named(named), _) => {
                    let members = named.all().flat_map(|it| holders.among(it));
                    BTreeMap::from_iter(members.map(|it| (it.id(), *it))).into_values().collect()
                }
                (_, Some(own)) => holders.among(own.seats()).copied().collect(),
                (_, None) => Vec::new(),
            };
            let present = others.iter().filter(|it| roster.member(&it.id()).is_some());
            let outside = present.filter(|it| !state.seats.include(&it.id()));
            for member in state.seats.members().iter().chain(outside) {
                let (_, asked) = questions.entry(member.id()).or_insert((*member, Vec::new()));
                asked.push((*group, state.seats.id()));
            }
        }
        let calls = questions.into_values().map(|(member, asked)| async move {
            let call = AskProgress::<T>(asked, PhantomData);
            let reply = self.node.peers.call(&member.contact, &call, patience).await;
            (member, call.0, reply)
        });
        let mut answers = BTreeMap::<Group, Answers>::new();
        for (member, asked, reply) in join_all(calls).await {
            let is_hasty =
                matches!(reply, Err(CallError::TimedOut)) && patience < PATIENCE_TO_START;
            let mut reply = reply.into_iter().flatten();
            for (group, _) in asked {
                let answers = answers.entry(group).or_default();
                answers.is_hasty |= is_hasty;
                answers.heard.extend(reply.next().map(|progress| (member, progress)));
            }
        }
        answers
    }

    async fn advance(
        &self,
        group: Group,
        state: GroupState,
        answers: Answers,
        roster: &Roster,
        holders: &Holders,
    ) -> Outcome {
        let GroupState { seats, changed, mut stage, history, lead, .. } = state;
        let progress =
            || answers.heard.iter().filter_map(|(member, it)| Some((member, it.as_ref()?)));
        let named = Named::of(progress().filter_map(|(_, it)| Self::named_by(it)));
        let mut last = None;
        let has_seat = seats.include(&self.node.id);
        if has_seat {
            let sources = self.copy(group, &answers).await;
            let is_informed = match &named {
                Some(named) => {
                    last = named.known_to(&sources, holders).cloned();
                    last.is_some()
                }
                // Silent servers count here, or their heirs would take the group for a new one.
                None => {
                    let first = Seats::of_admitted(roster, group, T::SEATS);
                    let heard = sources.iter().filter(|it| first.include(&it.member.id())).count();
                    // A founder's search would ask nobody else.
                    let has_searched = self.is_founder.load(Relaxed)
                        || lead == Lead::Search && Self::has_heard_guards(&answers, roster);
                    has_searched && !answers.is_hasty && 2 * heard > first.members().len()
                }
            };
            stage = stage.max(if is_informed { Stage::Informed } else { Stage::Behind });
        }
        let is_informed = |(member, progress): &(&Member, &Progress)| match member.id() {
            id if id == self.node.id => stage >= Stage::Informed,
            id => seats.include(&id) && progress.stage >= Some(Stage::Informed),
        };
        if (stage == Stage::Informed || !has_seat)
            && progress().filter(is_informed).count() >= seats.quorum()
        {
            stage = Stage::Ready;
        }
        let record = match stage {
            Stage::Ready => Some(LastSeats::of(&seats)),
            Stage::Informed if history.is_none() => Some(last.unwrap_or_default()),
            _ => None,
        };
        let record = record.filter(|new| history.as_ref().is_none_or(|old| old.seats() != new));
        Outcome {
            group,
            changed,
            stage,
            lead: named.map_or(Lead::Search, Lead::Named),
            new_history: record.map(|seats| History::after(history.as_ref(), group, seats)),
        }
    }

    fn named_by(progress: &Progress) -> Option<&LastSeats> {
        progress.last.as_ref().filter(|it| (1..=T::SEATS).contains(&it.len()))
    }

    /// The last seats may all have been made guards at once.
    fn searched_guards(roster: &Roster) -> &[Member] {
        let guards = roster.admitted_in(House::Guard);
        &guards[..guards.len().min(SEARCH_WIDTH * T::SEATS)]
    }

    fn has_heard_guards(answers: &Answers, roster: &Roster) -> bool {
        let heard = answers.heard.iter().filter(|(member, _)| member.house == House::Guard);
        let (heard, searched) = (heard.count(), Self::searched_guards(roster));
        let present = searched.iter().filter(|it| roster.member(&it.id()).is_some()).count();
        2 * heard >= searched.len() && present < heard + QUORUM_MIN
    }

    /// Copies every table that differs from ours, and returns the servers that this covers.
    async fn copy(&self, group: Group, answers: &Answers) -> Vec<Source> {
        let summaries = answers.heard.iter().filter_map(|(_, it)| it.as_ref()?.summary);
        let mut sizes: Vec<_> = summaries.map(|summary| summary.entries).collect();
        sizes.sort_unstable();
        let limit = sizes.into_iter().nth_back(1).unwrap_or(0).saturating_add(SURPLUS_MAX);
        let mut sources = Vec::new();
        for (member, progress) in &answers.heard {
            let is_whole = match progress {
                None => Some(false),
                Some(Progress { last, stage: Some(_), summary: Some(summary) }) => {
                    let is_ours =
                        member.id() == self.node.id || *summary == self.table.summary(group);
                    let is_copied = if is_ours {
                        Some(true)
                    } else {
                        self.copy_from(member, group, limit).await
                    };
                    is_copied.map(|is_all| is_all && last.is_some())
                }
                Some(_) => None,
            };
            let rests_on = progress.as_ref().and_then(Self::named_by).cloned();
            sources.extend(is_whole.map(|is_whole| Source { member: *member, is_whole, rests_on }));
        }
        sources
    }

    /// Says whether the server had no more than `limit` entries. `None` if copying failed.
    async fn copy_from(&self, from: &Member, group: Group, mut limit: u64) -> Option<bool> {
        let mut ask = AskEntries::<T> { group, after: None };
        loop {
            let page = self.node.peers.call(&from.contact, &ask, PATIENCE_MAX).await.ok()??;
            let Some(last) = page.last() else { return Some(true) };
            let Some(left) = limit.checked_sub(page.len() as u64) else { return Some(false) };
            (ask.after, limit) = (Some(last.clone()), left);
            self.table.merge(from.operator, group, page).await.then_some(())?;
        }
    }
}
