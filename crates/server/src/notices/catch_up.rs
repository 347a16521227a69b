//! What a holder must have heard before it says anything about feeds (R5).
//!
//! After a start, and whenever the holders change, it copies the notices of half of the admitted
//! holders, and of half of the last [keepers](super::keepers). If nobody names any, it makes sure that
//! there were none.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use shelf_net::{
    identity::{Contact, ServerId},
    notices::{admitted_holders, has_most_holders, holders},
    placement::HOLDER_HOUSES,
    roster::{House, Member, Roster},
    rpc::CallError,
};
use shelf_store::RecordId;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Notices,
    keepers::{Answer, HEARD_MAX, Heard, History, Keepers, LARGE_CHANGE, Past, QUORUM_MIN},
};

/// In a large fleet, so many servers stand for their houses.
const SEARCH_PEERS: usize = 2 * HEARD_MAX;
/// Enough that a few silent servers do not hold up the start.
const PULLS_AT_ONCE: usize = 6;
const RETRY: Duration = Duration::from_millis(500);
/// How often a holder that waits asks again those that have answered.
const ASK_AGAIN: Duration = Duration::from_secs(10);
/// A guard refuses a holder that it has not heard of yet. One of version 0.4 always does.
const REFUSAL_BELIEVED_AFTER: Duration = Duration::from_secs(60);

/// One catch-up.
#[derive(Default)]
struct Round {
    heard: Heard,
    searching_since: Option<Instant>,
    asked_all_at: Option<Instant>,
}

impl Notices {
    /// Catches up after the start, and again after each change of the holders and each large loss.
    pub(super) async fn keep_up(self: Arc<Self>, inherited: Option<History>) {
        let directory = &self.node.directory;
        if let Some(history) = inherited {
            self.save(history).await;
        }
        loop {
            let mut round = Round::default();
            let keepers = self.catch_up(&mut round).await;
            let latest = round.heard.latest(&directory.current()).cloned().unwrap_or_default();
            self.save(History { has_left: false, ..latest.without(&self.never_ran()) }).await;
            self.seen_holders.lock().clear();
            *self.caught_up_among.lock() = keepers.clone();
            self.node.board.lock().is_caught_up = true;
            let is_outdated = async {
                let mut generation = directory.generation();
                while !self.is_outdated(&directory.current()) {
                    generation = directory.changed(generation).await;
                }
            };
            let hand_over = async {
                self.record_keepers(keepers, &mut round).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = is_outdated => {}
                () = hand_over => {}
            }
        }
    }

    /// Returns once this holder has every notice that was confirmed before the call.
    pub(super) async fn compare_afresh(self: &Arc<Self>) {
        self.catch_up(&mut Round::default()).await;
    }

    /// Whether it knows enough to vote.
    pub(super) fn is_informed(&self, roster: &Roster) -> bool {
        let is_caught_up = self.node.board.lock().is_caught_up;
        is_caught_up && has_most_holders(roster) && !self.is_outdated(roster)
    }

    /// Whether it has no hand-over to wait for. Acceptors of version 0.4 vote without one.
    pub(super) fn may_confirm(&self, roster: &Roster) -> bool {
        self.is_informed(roster) || self.names(&Keepers::of(roster))
    }

    fn names(&self, keepers: &Keepers) -> bool {
        self.past.lock().history.as_ref().is_some_and(|it| it.names(keepers))
    }

    fn is_outdated(&self, roster: &Roster) -> bool {
        self.has_lost_many(roster)
            || self.is_guard(roster)
            || self.caught_up_among.lock().differ_from(&Keepers::of(roster))
    }

    /// If this server was cut off for a while, those that have gone may be all who knew better.
    fn has_lost_many(&self, roster: &Roster) -> bool {
        let (present, mut seen) = (holders(roster), self.seen_holders.lock());
        seen.extend(present.iter().map(Member::id));
        (seen.len() - present.len()) * LARGE_CHANGE > seen.len()
    }

    fn is_guard(&self, roster: &Roster) -> bool {
        roster.admitted(&self.node.id).is_some_and(|me| me.house == House::Guard)
    }

    /// Returns the holders among whom it has caught up.
    async fn catch_up(self: &Arc<Self>, round: &mut Round) -> Keepers {
        let directory = &self.node.directory;
        loop {
            let (generation, roster) = (directory.generation(), directory.current());
            if self.is_guard(&roster) {
                self.leave().await;
                round.heard = Heard::default();
            }
            if self.others().is_empty() || !has_most_holders(&roster) {
                directory.changed(generation).await;
                continue;
            }
            let mut earlier = round.heard.servers();
            earlier.remove(&self.node.id);
            round.heard.insert(self.node.id, Answer::Said(self.past.lock().clone()));
            if self.has_heard_enough(&roster, round).await
                && self.holds_together(&earlier, &roster, round).await
                && self.takes_unseconded(&roster, round).await
            {
                return Keepers::of(&roster);
            }
            sleep(RETRY).await;
        }
    }

    /// Whether enough of the last keepers answer at one time. One that was heard `earlier` and has
    /// stopped since will not note this hand-over, and so could take part in another.
    async fn holds_together(
        self: &Arc<Self>,
        earlier: &BTreeSet<ServerId>,
        roster: &Roster,
        round: &mut Round,
    ) -> bool {
        let last = round.heard.latest(roster).map(|it| &it.keepers);
        let Some(last) = last.filter(|it| it.differ_from(&Keepers::of(roster))) else {
            return true;
        };
        let doubted =
            last.members(roster).map(|it| it.contact).filter(|it| earlier.contains(&it.id));
        let doubted = Vec::from_iter(doubted);
        if doubted.is_empty() {
            return true;
        }
        doubted.iter().for_each(|it| round.heard.remove(&it.id));
        self.compare_with(doubted, round, |_| false).await;
        self.has_heard_enough(roster, round).await
    }

    /// A confirmed notice may be left with one operator. Its word is taken if the other servers are
    /// too few to know all that was confirmed. Says whether all that were needed have answered.
    async fn takes_unseconded(self: &Arc<Self>, roster: &Roster, round: &mut Round) -> bool {
        let contacts = |servers: &BTreeSet<ServerId>| {
            Vec::from_iter(servers.iter().filter_map(|it| Some(roster.admitted(it)?.contact)))
        };
        let doubted_of = |heard: &Heard| &*self.unseconded.lock() & &heard.servers();
        let can_do_without = |heard: &Heard| !heard.rests_on(&doubted_of(heard), roster);
        if can_do_without(&round.heard) {
            return true;
        }
        // Others may second them, or make up for them.
        let unheard = round.heard.unheard_keepers(roster);
        self.compare_with(unheard, round, can_do_without).await;
        for believes in [false, true] {
            if can_do_without(&round.heard) {
                break;
            }
            let doubted = doubted_of(&round.heard);
            doubted.iter().for_each(|it| round.heard.remove(it));
            self.unseconded.lock().retain(|it| !doubted.contains(it));
            self.believed.lock().extend(doubted.iter().filter(|_| believes));
            self.compare_with(contacts(&doubted), round, |_| false).await;
            self.believed.lock().retain(|it| !doubted.contains(it));
            if !doubted.iter().all(|it| round.heard.has(it)) {
                return false;
            }
        }
        true
    }

    /// Asks each server that matters once.
    async fn has_heard_enough(self: &Arc<Self>, roster: &Roster, round: &mut Round) -> bool {
        let others = self.others();
        let half = admitted_holders(roster).min(SEARCH_PEERS).div_ceil(2);
        let needed = half.max(QUORUM_MIN.min(others.len()));
        let peers = self.unknown(&others, &round.heard);
        let sources = |heard: &Heard| others.iter().filter(|it| heard.is_source(&it.id)).count();
        self.compare_with(peers, round, |heard| sources(heard) >= needed).await;
        let all = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
        if all.filter(|it| it.id() != self.node.id && round.heard.has(&it.id())).count() < needed {
            return false;
        }
        // Nothing is posted without a pass.
        if roster.passes().next().is_none() {
            return true;
        }
        if round.heard.sources() < QUORUM_MIN && !self.search(roster, round).await {
            return false;
        }
        // A network without feeds does not wait, or one absent founder would hold it up.
        if round.heard.may_be_outvoted(roster) && self.node.board.lock().feeds() > 0 {
            return false;
        }
        let mut awaited = Vec::from_iter(round.heard.awaited(roster).into_values());
        awaited.shuffle(&mut self.node.host.rng());
        awaited.sort_by_key(|it| roster.member(&it.id()).is_none());
        let awaited = awaited.iter().map(|it| it.contact).collect();
        let awaits_none = |heard: &Heard| heard.awaited(roster).is_empty();
        if self.compare_with(awaited, round, awaits_none).await {
            return true;
        }
        if round.asked_all_at.is_some_and(|it| it.elapsed() < ASK_AGAIN) {
            return false;
        }
        // The other holders may have been upgraded since, or know of later keepers.
        let awaited = round.heard.awaited(roster);
        let mut peers = self.some_of(&others);
        peers.retain(|it| round.heard.has(&it.id) || !awaited.contains_key(&it.id));
        let is_enough = self.compare_with(peers, round, awaits_none).await;
        round.asked_all_at = Some(Instant::now());
        is_enough
    }

    /// Looks for earlier keepers, who may all be away or have been made guards. Says whether it has
    /// found some, or there can be none.
    async fn search(self: &Arc<Self>, roster: &Roster, round: &mut Round) -> bool {
        let (guards, by_age) = (roster.admitted_in(House::Guard), self.by_age(roster));
        let heard_of =
            |all: &[Member], heard: &Heard| all.iter().filter(|it| heard.has(&it.id())).count();
        let mut peers = Vec::from_iter(by_age.iter().take(SEARCH_PEERS).map(|it| it.contact));
        let other_guards = guards.iter().map(|it| it.contact).filter(|it| !peers.contains(it));
        let other_guards = self.unknown(&Vec::from_iter(other_guards), &round.heard);
        peers.retain(|it| !round.heard.has(&it.id));
        peers.extend(other_guards);
        let asked = BTreeSet::from_iter(peers.iter().map(|it| it.id));
        round.searching_since.get_or_insert_with(Instant::now);
        if self.compare_with(peers, round, |heard| heard.sources() >= QUORUM_MIN).await {
            return true;
        }
        let (heard, present) = (&round.heard, roster.house(House::Guard));
        let has_guards = heard_of(guards, heard) >= SEARCH_PEERS
            || 2 * heard_of(guards, heard) >= guards.len()
                && present.len() < heard_of(present, heard) + QUORUM_MIN;
        let is_missed =
            |id: &ServerId| !heard.has(id) && (asked.contains(id) || roster.member(id).is_none());
        has_guards && !may_have_kept_feeds(&by_age, is_missed)
    }

    /// All servers, in the order of their admission. None before the switch-over, since nothing is
    /// posted then, and older servers may not know the calls.
    fn by_age(&self, roster: &Roster) -> Vec<Member> {
        let (lists, mut seen) = (self.node.directory.lists(), BTreeSet::new());
        let listed = lists.iter().filter(|_| roster.is_switched_over()).flat_map(|it| it.members());
        let admitted = listed.filter_map(|(it, _)| roster.admitted(&it.id()));
        admitted.filter(|it| seen.insert(it.id())).copied().collect()
    }

    /// The servers that no steward has heard from.
    fn never_ran(&self) -> BTreeSet<ServerId> {
        let lists = self.node.directory.lists();
        let each = lists.iter().map(|it| BTreeSet::from_iter(it.never_heard()));
        each.reduce(|all, it| &all & &it).unwrap_or_default()
    }

    /// Writes down `keepers` once most of them have caught up.
    async fn record_keepers(self: &Arc<Self>, keepers: Keepers, round: &mut Round) {
        let (directory, mut pause) = (&self.node.directory, RETRY);
        loop {
            let generation = directory.generation();
            let (roster, past) = (directory.current(), self.past.lock().clone());
            if self.names(&keepers) {
                return;
            }
            round.heard.insert(self.node.id, Answer::Said(past));
            let named = BTreeSet::from_iter(keepers.members(&roster).map(Member::id));
            let mut peers = self.others();
            peers.retain(|it| named.contains(&it.id) && !round.heard.has_history_of(&it.id));
            peers.shuffle(&mut self.node.host.rng());
            let has_feeds = self.node.board.lock().feeds() > 0;
            let next = |heard: &Heard| heard.next(&keepers, &roster, has_feeds);
            self.compare_with(peers, round, |heard| next(heard).is_some()).await;
            if let Some(next) = next(&round.heard) {
                return self.save(next).await;
            }
            // A newcomer catches up soon after it appears.
            pause = match timeout(pause, directory.changed(generation)).await {
                Ok(_) => RETRY,
                Err(_) => self.period().min(2 * pause),
            };
        }
    }

    /// A guard hears of no new notices.
    async fn leave(&self) {
        self.node.board.lock().is_caught_up = false;
        let history = self.past.lock().history.clone();
        if let Some(history) = history {
            self.save(History { has_left: true, ..history }).await;
        }
    }

    /// If the disk fails, the history lasts as long as the notices that are in memory.
    async fn save(&self, history: History) {
        let record = history.encode();
        if self.past.lock().history.replace(history.clone()) == Some(history) {
            return;
        }
        let disk = self.records.clone();
        let write = move || {
            let mut disk = disk.lock();
            let old = disk.iter().filter(|it| History::decode(it).is_some() && **it != record);
            let old = Vec::from_iter(old.map(|it| RecordId::of(it)));
            if disk.put(vec![record.into()]).is_ok() {
                old.iter().for_each(|id| disk.forget(id));
            }
        };
        self.node.host.blocking(write).await;
    }

    /// Some of `peers`, apart from those that are known to have kept the feeds.
    fn unknown(&self, peers: &[Contact], heard: &Heard) -> Vec<Contact> {
        let mut peers = self.some_of(peers);
        peers.retain(|peer| !heard.is_source(&peer.id));
        peers
    }

    fn some_of(&self, peers: &[Contact]) -> Vec<Contact> {
        let mut peers = peers.to_vec();
        peers.shuffle(&mut self.node.host.rng());
        peers.truncate(SEARCH_PEERS);
        peers
    }

    /// Tries `peers` once each, until it has heard enough. Says whether it has.
    async fn compare_with(
        self: &Arc<Self>,
        mut peers: Vec<Contact>,
        round: &mut Round,
        is_enough: impl Fn(&Heard) -> bool,
    ) -> bool {
        peers.retain(|peer| peer.id != self.node.id);
        let believes_refusals =
            round.searching_since.is_some_and(|it| it.elapsed() > REFUSAL_BELIEVED_AFTER);
        let recall = |peer: Contact| async move { (peer.id, self.recall_from(&peer).await) };
        let mut answers = stream::iter(peers).map(recall).buffer_unordered(PULLS_AT_ONCE);
        while !is_enough(&round.heard) {
            match answers.next().await {
                Some((peer, Ok(answer))) => round.heard.insert(peer, answer),
                Some((peer, Err(CallError::Unsupported))) if believes_refusals => {
                    round.heard.insert(peer, Answer::Said(Past::default()));
                }
                Some(_) => {}
                None => return false,
            }
        }
        true
    }
}

/// Whether the servers that gave no answer could at some time have been most of the holders.
fn may_have_kept_feeds(by_age: &[Member], is_missed: impl Fn(&ServerId) -> bool) -> bool {
    let (mut missed, mut holders) = (0, 0);
    by_age.iter().any(|it| {
        match is_missed(&it.id()) {
            true => missed += 1,
            false => holders += usize::from(it.house != House::Guard),
        }
        missed >= QUORUM_MIN && missed > holders
    })
}
