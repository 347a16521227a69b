//! Carries out plans for many stretches at once, with one call to each peer for each step.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use shelf_net::{
    identity::{Contact, ServerId},
    roster::House,
    rpc::Call,
};

use super::{
    Repair,
    calls::{Digest, LIST_MAX, Need, Possession, Room, Supply, Which},
    plan::{Answer, Plan, State, Stretch},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// Peers that are being called at once.
const FAN_OUT: usize = 32;
/// A digest of fewer blocks would save nothing over naming them.
const DIGEST_MIN: usize = 4;
const LONG_STRETCH: usize = 64;

/// A stretch and one of its places, by index.
type Spot = (usize, usize);

/// What to ask of and offer to one peer.
struct Errands {
    contact: Contact,
    questions: Vec<Spot>,
    offers: Vec<(Spot, usize, Need)>,
}

impl Repair {
    /// Asks and offers until no plan calls for more. `stretches` ascend and do not overlap.
    pub(super) async fn survey(
        &self,
        stretches: &mut [Stretch<'_>],
        plan: fn(&Stretch, usize) -> Option<Plan>,
    ) {
        for stretch in stretches.iter_mut() {
            if let Some(me) = stretch.places.iter_mut().find(|it| it.member.id() == self.node.id) {
                let states = stretch.positions.iter().map(|it| State::Said(self.possession(*it)));
                me.answer = Answer::Given(self.room(), states.collect());
            }
        }
        let (mut open, mut silent): (Vec<usize>, Vec<ServerId>) =
            ((0..stretches.len()).collect(), Vec::new());
        while !open.is_empty() {
            let mut errands = BTreeMap::new();
            for index in std::mem::take(&mut open) {
                if list_errands(&stretches[index], index, plan, &mut errands) {
                    open.push(index);
                }
                give_way(&stretches[index]).await;
            }
            let (known, view) = (&silent, &*stretches);
            let replies = each(errands.into_values(), |errands| async move {
                let reply = match known.contains(&errands.contact.id) {
                    true => None,
                    false => self.run_errands(&errands, view).await,
                };
                (errands, reply)
            });
            for (errands, reply) in replies.await {
                silent.extend(reply.is_none().then_some(errands.contact.id));
                record(stretches, errands, reply);
            }
        }
    }

    pub(super) async fn call<C: Call>(&self, to: &Contact, call: &C) -> Option<C::Reply> {
        let roster = self.node.directory.current();
        let is_guard = |id| roster.admitted(id).is_some_and(|it| it.house == House::Guard);
        if is_guard(&self.node.id) || is_guard(&to.id) {
            return None;
        }
        self.metrics.calls.inc();
        self.peers.call(to, call, CALL_TIMEOUT).await.ok()
    }

    async fn run_errands(
        &self,
        errands: &Errands,
        stretches: &[Stretch<'_>],
    ) -> Option<(Vec<Answer>, Vec<bool>)> {
        let asked: Vec<_> = errands.questions.iter().map(|(index, _)| &stretches[*index]).collect();
        let answers = self.question(&errands.contact, &asked).await?;
        let mut taken = Vec::new();
        for offers in errands.offers.chunks(LIST_MAX) {
            let list =
                offers.iter().map(|((it, _), at, need)| (stretches[*it].positions[*at], *need));
            let reply = self.call(&errands.contact, &Supply(list.collect())).await?;
            taken.extend((reply.len() == offers.len()).then_some(reply)?);
        }
        Some((answers, taken))
    }

    /// Compares digests, and names single blocks only where they differ.
    async fn question(&self, peer: &Contact, stretches: &[&Stretch<'_>]) -> Option<Vec<Answer>> {
        let mut room = Room::Open;
        let mut all_alike = vec![None; stretches.len()];
        let long = (0..stretches.len()).filter(|it| stretches[*it].positions.len() >= DIGEST_MIN);
        for chunk in long.collect::<Vec<_>>().chunks(LIST_MAX) {
            let ranges = chunk.iter().map(|it| stretches[*it].range.clone()).collect();
            let reply = self.call(peer, &Digest(ranges)).await?;
            room = reply.room;
            for (index, summary) in chunk.iter().zip(reply.summaries) {
                if summary.lists(&stretches[*index].positions) {
                    all_alike[*index] = Some(Possession::Holds);
                } else if summary.held == 0 && !summary.awaits_any {
                    all_alike[*index] = Some(Possession::Lacks);
                }
            }
        }
        let mixed = stretches.iter().zip(&all_alike).filter(|(_, alike)| alike.is_none());
        let positions: Vec<u64> = mixed.flat_map(|(it, _)| it.positions.iter().copied()).collect();
        let mut singles = Vec::new();
        for chunk in positions.chunks(LIST_MAX) {
            let reply = self.call(peer, &Which(chunk.to_vec())).await?;
            room = reply.0;
            singles.extend((reply.1.len() == chunk.len()).then_some(reply.1)?);
        }
        self.troubles.lock().note_room(room);
        let mut singles = singles.into_iter();
        let answer = |(stretch, alike): (&&Stretch, Option<Possession>)| {
            let said = stretch.positions.iter().filter_map(|_| alike.or_else(|| singles.next()));
            Answer::Given(room, said.map(State::Said).collect())
        };
        Some(stretches.iter().zip(all_alike).map(answer).collect())
    }
}

/// Planning a long stretch takes milliseconds, and reads share the thread.
pub(super) async fn give_way(stretch: &Stretch<'_>) {
    if stretch.positions.len() >= LONG_STRETCH {
        tokio::task::yield_now().await;
    }
}

/// Runs a call for each item, a few at a time. The results come in no particular order.
pub(super) async fn each<T, F: Future>(
    items: impl IntoIterator<Item = T>,
    call: impl FnMut(T) -> F,
) -> Vec<F::Output> {
    let calls: Vec<F> = items.into_iter().map(call).collect();
    stream::iter(calls).buffer_unordered(FAN_OUT).collect().await
}

/// Adds the stretch's next steps to `all`, and says whether there were any.
fn list_errands(
    stretch: &Stretch,
    index: usize,
    plan: fn(&Stretch, usize) -> Option<Plan>,
    all: &mut BTreeMap<ServerId, Errands>,
) -> bool {
    let mut any = false;
    for block in 0..stretch.positions.len() {
        let (places, need) = match plan(stretch, block) {
            Some(Plan::Ask(places)) => (places, None),
            Some(Plan::Offer(places, need)) => (places, Some(need)),
            _ => continue,
        };
        any = true;
        for place in places {
            let contact = stretch.places[place].member.contact;
            let new = || Errands { contact, questions: Vec::new(), offers: Vec::new() };
            let (errands, spot) = (all.entry(contact.id).or_insert_with(new), (index, place));
            match need {
                Some(need) => errands.offers.push((spot, block, need)),
                None if errands.questions.last() == Some(&spot) => {}
                None => errands.questions.push(spot),
            }
        }
    }
    any
}

fn record(stretches: &mut [Stretch], errands: Errands, reply: Option<(Vec<Answer>, Vec<bool>)>) {
    let Some((answers, taken)) = reply else {
        let offered = errands.offers.iter().map(|(spot, ..)| spot);
        for (index, place) in errands.questions.iter().chain(offered) {
            stretches[*index].places[*place].answer = Answer::Silent;
        }
        return;
    };
    for ((index, place), answer) in errands.questions.into_iter().zip(answers) {
        stretches[index].places[place].answer = answer;
    }
    for (((index, place), block, need), taken) in errands.offers.into_iter().zip(taken) {
        stretches[index].places[place].offered(block, need, taken);
    }
}
