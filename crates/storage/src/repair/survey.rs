//! Asks and offers for many groups of blocks at once, with one exchange with each peer for each step.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use shelf_format::BlockAddress;
use shelf_net::{identity::ServerId, placement::Placement};
use shelf_store::Summary;

use super::{
    Repair,
    calls::{
        Digest, Intake, IsOverBudget, LIST_MAX, Need, Possession, RANGES_MAX, Retiring, Supply,
        TakeOver, Which,
    },
    each,
    machine::Event,
    plan::{Answer, Group, NextAction, State},
};

/// A digest of fewer blocks would save nothing over naming them.
const DIGEST_MIN: usize = 4;
/// Planning for this many blocks takes well under a millisecond.
const INLINE_BLOCKS_MAX: usize = 128;

/// Gives the next step for one block of a group.
type Planner = fn(&Group, usize) -> NextAction;

/// What one step asks of one peer.
#[derive(Default)]
struct Request {
    questions: Vec<Question>,
    offers: Vec<Offer>,
}

struct Question {
    group: usize,
    candidate: usize,
    range: RangeInclusive<u64>,
    positions: Arc<[u64]>,
    asks_retiring: bool,
}

struct Offer {
    group: usize,
    candidate: usize,
    block: usize,
    position: u64,
    need: Need,
    is_missing: bool,
    /// Whether it is a hand-over to a server that has only its reserve left.
    needs_reserve: bool,
}

/// An answer to each question, and whether each offer was accepted.
type Reply = (Vec<Answer>, Vec<bool>);

impl Repair {
    /// Asks and offers until no plan calls for more. `groups` ascend and do not overlap.
    pub(super) async fn survey(
        self: &Arc<Self>,
        mut groups: Vec<Group>,
        plan: Planner,
    ) -> Vec<Group> {
        let blocks = groups.iter().map(|group| group.positions.len()).sum();
        let (mut replies, mut silent) = (Vec::new(), BTreeSet::new());
        loop {
            let requests;
            let step = move |repair: &Self| {
                for (peer, request, reply) in replies {
                    let is_other_version = repair.calls.lock().speaks_other_version(&peer);
                    record(&mut groups, request, reply, is_other_version);
                }
                (next_requests(&groups, plan), groups)
            };
            (requests, groups) = self.compute(blocks, step).await;
            if requests.is_empty() {
                return groups;
            }
            let known = &silent;
            let send = |(peer, request)| async move {
                let reply =
                    if known.contains(&peer) { None } else { self.send(peer, &request).await };
                (peer, request, reply)
            };
            replies = Vec::new();
            for (peer, request, reply) in each(requests, send).await {
                silent.extend(reply.is_none().then_some(peer));
                replies.push((peer, request, reply));
            }
        }
    }

    /// Asks who holds each block.
    pub(super) async fn look_up(
        self: &Arc<Self>,
        addresses: Vec<BlockAddress>,
    ) -> BTreeMap<BlockAddress, Group> {
        self.find(addresses, false).await
    }

    /// Like [`Self::look_up`], and also asks what retiring servers still have.
    pub(super) async fn look_up_with_retiring(
        self: &Arc<Self>,
        addresses: Vec<BlockAddress>,
    ) -> BTreeMap<BlockAddress, Group> {
        self.find(addresses, true).await
    }

    async fn find(
        self: &Arc<Self>,
        mut addresses: Vec<BlockAddress>,
        asks_retiring: bool,
    ) -> BTreeMap<BlockAddress, Group> {
        if addresses.is_empty() {
            return BTreeMap::new();
        }
        let blocks = addresses.len();
        let prepare = move |repair: &Self| {
            let roster = repair.roster();
            addresses.sort_by_cached_key(BlockAddress::position);
            let group = |at| {
                let placement = Placement::of(roster.ring(), at);
                let candidates = placement.candidates().iter().copied();
                let mut group = Group::new(at..=at, vec![at], candidates);
                group.mark_newcomers(&roster);
                Group { asks_retiring, ..group }
            };
            (addresses.iter().map(BlockAddress::position).map(group).collect(), addresses)
        };
        let (groups, addresses) = self.compute(blocks, prepare).await;
        addresses.into_iter().zip(self.survey(groups, Group::plan_search).await).collect()
    }

    /// Runs a computation over this many blocks. A fetch waits for the small ones, so they do not
    /// queue behind a large survey.
    async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        blocks: usize,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        if blocks <= INLINE_BLOCKS_MAX { work(self) } else { self.work(work).await }
    }

    async fn send(&self, peer: ServerId, request: &Request) -> Option<Reply> {
        let mut answers = self.ask(peer, &request.questions).await?;
        self.mark_retiring(peer, &request.questions, &mut answers).await;
        let mut accepted = Vec::new();
        let alike = request.offers.chunk_by(|a, b| a.needs_reserve == b.needs_reserve);
        for offers in alike.flat_map(|it| it.chunks(LIST_MAX)) {
            accepted.extend(self.offer(peer, offers).await.filter(|it| it.len() == offers.len())?);
        }
        let mut offers = request.offers.iter().zip(&accepted);
        if offers.any(|(offer, is_accepted)| offer.need == Need::SecondCopy && !is_accepted)
            && self.call(peer, &IsOverBudget).await == Some(true)
        {
            self.refused.raise();
        }
        Some((answers, accepted))
    }

    async fn offer(&self, peer: ServerId, offers: &[Offer]) -> Option<Vec<bool>> {
        if offers[0].needs_reserve {
            self.call(peer, &TakeOver(offers.iter().map(|it| it.position).collect())).await
        } else {
            self.call(peer, &Supply(offers.iter().map(|it| (it.position, it.need)).collect())).await
        }
    }

    /// A retiring peer says that it lacks every block. This finds those that it still has.
    async fn mark_retiring(&self, peer: ServerId, questions: &[Question], answers: &mut [Answer]) {
        if self.machine.lock().distrusts(&peer) {
            return;
        }
        let mut lacking = Vec::new();
        for (question, answer) in questions.iter().zip(answers).filter(|(it, _)| it.asks_retiring) {
            if let Answer::Given(Intake::Closed, states) = answer {
                let states = question.positions.iter().copied().zip(states);
                lacking.extend(states.filter(|it| *it.1 == State::Said(Possession::Lacks)));
            }
        }
        for chunk in lacking.chunks_mut(LIST_MAX) {
            let call = Retiring(chunk.iter().map(|it| it.0).collect());
            let Some(Some(held)) = self.call(peer, &call).await else { return };
            for ((_, state), _) in chunk.iter_mut().zip(held).filter(|(_, has)| *has) {
                **state = State::Retiring;
            }
        }
    }

    /// Compares digests, and names single blocks only where they differ.
    async fn ask(&self, peer: ServerId, questions: &[Question]) -> Option<Vec<Answer>> {
        let (mut room, mut for_all) = (Intake::Open, vec![None; questions.len()]);
        if self.machine.lock().distrusts(&peer) {
            (room, for_all) = (Intake::Closed, vec![Some(Possession::Lacks); questions.len()]);
        }
        let is_long =
            |it: &usize| for_all[*it].is_none() && questions[*it].positions.len() >= DIGEST_MIN;
        let long: Vec<_> = (0..questions.len()).filter(is_long).collect();
        for chunk in long.chunks(RANGES_MAX) {
            let ranges = chunk.iter().map(|it| questions[*it].range.clone()).collect();
            let reply = self.call(peer, &Digest(ranges)).await?;
            room = reply.room;
            for (&index, (theirs, awaits_any)) in chunk.iter().zip(reply.summaries) {
                if theirs == Summary::of(questions[index].positions.iter().copied()) {
                    for_all[index] = Some(Possession::Holds);
                } else if theirs.count == 0 && !awaits_any {
                    for_all[index] = Some(Possession::Lacks);
                }
            }
        }
        let mixed = questions.iter().zip(&for_all).filter(|(_, said)| said.is_none());
        let positions: Vec<u64> = mixed.flat_map(|(it, _)| it.positions.iter().copied()).collect();
        let mut singles = Vec::new();
        for chunk in positions.chunks(LIST_MAX) {
            let said;
            (room, said) = self.call(peer, &Which(chunk.to_vec())).await?;
            singles.extend((said.len() == chunk.len()).then_some(said)?);
        }
        if room >= Intake::Reserve {
            self.handle(Event::SawFullServer);
        }
        let mut singles = singles.into_iter();
        let answer = |(question, said): (&Question, Option<Possession>)| {
            let said = question.positions.iter().filter_map(|_| said.or_else(|| singles.next()));
            Answer::Given(room, said.map(State::Said).collect())
        };
        Some(questions.iter().zip(for_all).map(answer).collect())
    }
}

fn next_requests(groups: &[Group], plan: Planner) -> BTreeMap<ServerId, Request> {
    let mut requests = BTreeMap::<_, Request>::new();
    for (index, group) in groups.iter().enumerate() {
        let mut to_ask = BTreeSet::new();
        for run in group.runs() {
            let mut offer_to = |candidates: Vec<usize>, need, is_missing| {
                for candidate in candidates {
                    let needs_reserve = is_missing
                        && need == Need::Move
                        && group.room(candidate) == Some(Intake::Reserve);
                    let offer = |block| {
                        let position = group.positions[block];
                        Offer {
                            group: index,
                            candidate,
                            block,
                            position,
                            need,
                            is_missing,
                            needs_reserve,
                        }
                    };
                    let request = requests.entry(group.candidates[candidate].id).or_default();
                    request.offers.extend(run.clone().map(offer));
                }
            };
            match plan(group, run.start) {
                NextAction::Ask(candidates) => to_ask.extend(candidates),
                NextAction::Offer(candidates, need) => {
                    offer_to(candidates, need, need != Need::Move)
                }
                NextAction::HandOver(candidates) => offer_to(candidates, Need::Move, true),
                NextAction::Short | NextAction::Kept { .. } => {}
            }
        }
        for candidate in to_ask {
            let (range, positions) = (group.range.clone(), group.positions.clone());
            let request = requests.entry(group.candidates[candidate].id).or_default();
            request.questions.push(Question {
                group: index,
                candidate,
                range,
                positions,
                asks_retiring: group.asks_retiring,
            });
        }
    }
    // A receiver that can take only some should take the most urgent.
    requests
        .values_mut()
        .for_each(|request| request.offers.sort_by_key(|it| (it.need, it.needs_reserve)));
    requests
}

fn record(groups: &mut [Group], request: Request, reply: Option<Reply>, is_other_version: bool) {
    let Request { questions, offers } = request;
    let Some((answers, accepted)) = reply else {
        let asked = questions.iter().map(|it| (it.group, it.candidate));
        for (group, candidate) in asked.chain(offers.iter().map(|it| (it.group, it.candidate))) {
            groups[group].candidates[candidate].answer =
                if is_other_version { Answer::OtherVersion } else { Answer::Silent };
        }
        return;
    };
    for (question, answer) in questions.into_iter().zip(answers) {
        groups[question.group].candidates[question.candidate].answer = answer;
    }
    for (Offer { group, candidate, block, is_missing, .. }, is_accepted) in
        offers.into_iter().zip(accepted)
    {
        groups[group].candidates[candidate].record_offer(block, is_missing, is_accepted);
    }
}
