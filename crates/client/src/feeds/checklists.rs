//! Finds out which notices are still current after a start or a sleep, and names no feed (R20).
//!
//! The requests are the same whatever the client follows, and come before any passphrase.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_format::feed::{FeedId, Notice};
use shelf_net::{
    checklist::{Checklist, PARTS, digest_of, part_of},
    identity::ServerId,
    notices::FeedErrand,
    wire,
};
use tokio::time::{Instant, sleep, timeout};

use super::{COURIERS, Shared, call, copies::Reply};
use crate::carrier::{Carrier, CircuitHandle};

/// Past this many couriers, a part is no longer asked for. One that has just started refuses.
const ASKED_MAX: usize = 2 * COURIERS;
/// Feeds with news since the checklists. Past this many, the checklists are of no more use.
const CHANGED_MAX: usize = 1 << 16;
/// For this long, a fast start's one-feed circuits are left to the feeds.
const FEEDS_FIRST_FOR: Duration = Duration::from_secs(10);
/// A fast start that has not begun by this time after the steady lane is not waited for.
const GRANT_WITHIN: Duration = Duration::from_secs(2);
/// Parts that a thin circuit is asked for at once, so that a feed's page waits behind few.
const THIN_PARTS_MAX: usize = 5;
/// A small network may never offer enough couriers.
const ASK_FOR: Duration = Duration::from_secs(30 * 60);
/// The largest network's checklists take a minute on half of `pocket`.
const ANSWER_WITHIN: Duration = Duration::from_secs(120);
const CIRCUIT_CHECK: Duration = Duration::from_millis(50);

/// What couriers have sent since the client started or woke.
#[derive(Default)]
pub(super) struct Checklists {
    parts: [Vec<(ServerId, Answer)>; PARTS as usize],
    /// A feed that is followed later, as when the passphrase comes, has missed this news.
    changed: BTreeSet<FeedId>,
}

enum Answer {
    Awaited,
    Refused,
    List(Checklist),
}

/// What the checklists say of a feed's heads.
#[derive(Clone, Copy)]
pub(super) enum Finding {
    /// None has come yet.
    Awaited,
    /// They cannot tell.
    Unknown,
    /// All have it.
    Current,
    /// Most have it, and at most one lacks it.
    Disputed,
    Outdated,
}

impl Checklists {
    pub(super) fn check(&self, heads: &[Notice]) -> Finding {
        let is_covered =
            |it: &&Notice| self.changed.len() < CHANGED_MAX && !self.changed.contains(&it.feed());
        let Some(notice) = heads.first().filter(is_covered) else { return Finding::Unknown };
        let (answers, digest) =
            (&self.parts[usize::from(part_of(notice.feed()))], digest_of(heads));
        let (mut having, mut lacking, mut is_awaited) = (0, 0, answers.is_empty());
        for (_, answer) in answers {
            match answer {
                Answer::List(list) if list.contains(&digest) => having += 1,
                Answer::List(_) => lacking += 1,
                Answer::Awaited => is_awaited = true,
                Answer::Refused => {}
            }
        }
        match (having, lacking) {
            (0, 0) if is_awaited => Finding::Awaited,
            (0, 0) => Finding::Unknown,
            // One courier's word is not enough, if no other's will come.
            (1, 0) if answers.len() >= ASKED_MAX && !is_awaited => Finding::Disputed,
            (_, 0) => Finding::Current,
            (2.., 1) => Finding::Disputed,
            _ => Finding::Outdated,
        }
    }

    /// Notes that a courier has announced news of `feed`.
    pub(super) fn outdate(&mut self, feed: FeedId) {
        if self.changed.len() < CHANGED_MAX {
            self.changed.insert(feed);
        }
    }

    /// The parts to ask of `courier`, which is to owe no more than `awaited_max`.
    fn ask(&mut self, courier: ServerId, awaited_max: usize) -> Vec<u8> {
        let owed = self
            .parts
            .iter()
            .flatten()
            .filter(|(other, answer)| *other == courier && matches!(answer, Answer::Awaited));
        let room = awaited_max.saturating_sub(owed.count());
        let mut wanted: Vec<_> = (0..PARTS).zip(&mut self.parts).collect();
        wanted.retain(|(_, answers)| {
            wants_more(answers) && answers.iter().all(|(other, _)| *other != courier)
        });
        wanted.sort_by_key(|(_, answers)| answers.len());
        wanted.truncate(room);
        wanted.iter_mut().for_each(|(_, answers)| answers.push((courier, Answer::Awaited)));
        wanted.into_iter().map(|(part, _)| part).collect()
    }

    fn settle(&mut self, part: u8, courier: ServerId, reply: Reply) {
        let answers = &mut self.parts[usize::from(part)];
        answers.retain(|(other, _)| *other != courier);
        let answer = match reply {
            Reply::Answered(bytes) => wire::decode(&bytes).map_or(Answer::Refused, Answer::List),
            Reply::Refused => Answer::Refused,
            Reply::Lost => return,
        };
        answers.push((courier, answer));
    }

    fn is_wanting(&self, started: Instant) -> bool {
        let is_early = started.elapsed() < ASK_FOR;
        self.parts.iter().any(|answers| answers.is_empty() || is_early && wants_more(answers))
    }
}

fn wants_more(answers: &[(ServerId, Answer)]) -> bool {
    let hopeful = answers.iter().filter(|(_, answer)| !matches!(answer, Answer::Refused));
    hopeful.count() < COURIERS && answers.len() < ASKED_MAX
}

/// Asks until every part has come from enough couriers.
pub(super) async fn gather(shared: Arc<Shared>) {
    let carrier = shared.client.carrier();
    if carrier.stays_offline() {
        return;
    }
    while !carrier.status().ready && carrier.fast_start().is_none() {
        sleep(CIRCUIT_CHECK).await;
    }
    let (started, mut replies) = (Instant::now(), FuturesUnordered::new());
    while !replies.is_empty() || shared.library.lock().checklists.is_wanting(started) {
        for circuit in circuits(carrier, started.elapsed()) {
            let (courier, flow) = (circuit.courier(), carrier.flow_on(&circuit));
            let at_once = if circuit.lane().is_fast() { PARTS.into() } else { THIN_PARTS_MAX };
            for part in shared.library.lock().checklists.ask(courier, at_once) {
                let flow = flow.clone();
                replies.push(async move {
                    let reply = timeout(ANSWER_WITHIN, call(&flow, FeedErrand::Checklist(part)));
                    (part, courier, reply.await.unwrap_or(Reply::Refused))
                });
            }
        }
        tokio::select! {
            biased;
            Some((part, courier, reply)) = replies.next() => shared.change(|library| {
                library.checklists.settle(part, courier, reply);
                library.weigh_checklists(|feed| part_of(feed) == part);
            }),
            () = sleep(CIRCUIT_CHECK) => {}
        }
    }
}

/// The request shows that the client has just started. A fast start's circuits show that anyway.
/// Without those, it keeps off the long-lived circuit, which would carry the mark for half an hour.
fn circuits(carrier: &Carrier, online_for: Duration) -> Vec<CircuitHandle> {
    match carrier.fast_start() {
        Some(it) if it.tier.key_circuits() > 0 && online_for < FEEDS_FIRST_FOR => {
            carrier.fast_circuits()
        }
        Some(_) => [carrier.fast_circuits(), carrier.feed_circuits()].concat(),
        None if !carrier.is_steady() && online_for < GRANT_WITHIN => Vec::new(),
        None => carrier.short_lived(),
    }
}
