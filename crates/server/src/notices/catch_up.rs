//! What a holder must have heard before it says anything about feeds (R5).
//!
//! Most of the admitted holders have each confirmed notice, so it asks half of them. Fewer could all
//! have been away too. Those that started empty and have not caught up do not count.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use shelf_net::{
    identity::{Contact, ServerId},
    notices::{admitted_holders, has_most_holders, holders},
    placement::HOLDER_HOUSES,
    roster::{House, Member, Roster},
    rpc::CallError,
};
use tokio::time::{Instant, sleep};

use super::Notices;

/// In a large fleet, so many servers stand for their houses.
const SEARCH_PEERS: usize = 48;
/// If fewer holders have anything to compare, the earlier ones may all have been made guards.
const SOURCES_MIN: usize = 3;
/// Enough that a few silent servers do not hold up the start.
const PULLS_AT_ONCE: usize = 6;
/// A loss is large if it takes over one holder in so many.
const LARGE_LOSS: usize = 8;
const RETRY: Duration = Duration::from_millis(500);
/// A guard refuses a holder that it has not heard of yet. One of version 0.4 always does.
const REFUSAL_BELIEVED_AFTER: Duration = Duration::from_secs(60);

/// The servers that have answered, and whether each had anything to compare.
type Heard = BTreeMap<ServerId, bool>;

impl Notices {
    /// Catches up after the start, and again after each large loss.
    pub(super) async fn keep_up(self: Arc<Self>) {
        let directory = &self.node.directory;
        loop {
            self.catch_up().await;
            self.node.board.lock().is_caught_up = true;
            self.seen_holders.lock().clear();
            let mut generation = directory.generation();
            while !self.has_lost_many(&directory.current()) {
                generation = directory.changed(generation).await;
            }
        }
    }

    /// Whether it knows enough to vote.
    pub(super) fn is_informed(&self, roster: &Roster) -> bool {
        let is_caught_up = self.node.board.lock().is_caught_up;
        is_caught_up && has_most_holders(roster) && !self.has_lost_many(roster)
    }

    /// If this server was cut off for a while, those that have gone may be all who knew better.
    fn has_lost_many(&self, roster: &Roster) -> bool {
        let (present, mut seen) = (holders(roster), self.seen_holders.lock());
        seen.extend(present.iter().map(Member::id));
        (seen.len() - present.len()) * LARGE_LOSS > seen.len()
    }

    async fn catch_up(self: &Arc<Self>) {
        let (mut holders, mut guards, mut searching_since) = (Heard::new(), Heard::new(), None);
        let is_source = {
            let board = self.node.board.lock();
            board.is_caught_up || board.feeds() > 0
        };
        loop {
            let (generation, others) = (self.node.directory.generation(), self.others());
            let roster = self.node.directory.current();
            if others.is_empty() || !has_most_holders(&roster) {
                self.node.directory.changed(generation).await;
                continue;
            }
            let half = admitted_holders(&roster).min(SEARCH_PEERS).div_ceil(2);
            let needed = half.max(SOURCES_MIN.min(others.len()));
            self.compare_with(others, needed, &mut holders, false).await;
            if holders.len() >= needed {
                let mut known = usize::from(is_source) + sources(&holders);
                let mut has_searched = sources(&holders) >= SOURCES_MIN;
                if !has_searched {
                    let all = roster.admitted_in(House::Guard);
                    let all = Vec::from_iter(all.iter().map(|it| it.contact));
                    let most = (all.len().min(SEARCH_PEERS) / 2 + 1).min(all.len());
                    let waited = searching_since.get_or_insert_with(Instant::now).elapsed();
                    self.compare_with(all, most, &mut guards, waited > REFUSAL_BELIEVED_AFTER)
                        .await;
                    known += sources(&guards);
                    has_searched = guards.len() >= most
                        && (known >= SOURCES_MIN || !may_hide_holders(&roster, &guards));
                }
                if has_searched && !self.may_be_outvoted(&roster, &holders, known) {
                    return;
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Whether the unheard holders outnumber the `known` servers that had something to compare. They
    /// may then have been most of the holders, before the rest were admitted. A network without
    /// feeds does not wait for them, or one absent founder would hold it up.
    fn may_be_outvoted(&self, roster: &Roster, heard: &Heard, known: usize) -> bool {
        let admitted = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
        let unheard =
            admitted.filter(|it| it.id() != self.node.id && !heard.contains_key(&it.id()));
        known < unheard.count().min(SEARCH_PEERS / 2) && self.node.board.lock().feeds() > 0
    }

    /// Tries some of `peers` once each, until `enough` have had something to compare.
    async fn compare_with(
        self: &Arc<Self>,
        mut peers: Vec<Contact>,
        enough: usize,
        heard: &mut Heard,
        believes_refusals: bool,
    ) {
        peers.shuffle(&mut self.node.host.rng());
        peers.truncate(SEARCH_PEERS);
        peers.retain(|peer| heard.get(&peer.id) != Some(&true));
        let pull = |peer: Contact| async move { (peer.id, self.pull_from(&peer).await) };
        let mut pulls = stream::iter(peers).map(pull).buffer_unordered(PULLS_AT_ONCE);
        while sources(heard) < enough
            && let Some((peer, outcome)) = pulls.next().await
        {
            match outcome {
                Ok(has_compared) => heard.extend([(peer, has_compared)]),
                Err(CallError::Unsupported) if believes_refusals => heard.extend([(peer, false)]),
                Err(_) => {}
            }
        }
    }
}

/// Whether enough present guards are unheard to have confirmed a notice when they were holders.
fn may_hide_holders(roster: &Roster, heard: &Heard) -> bool {
    let unheard = roster.house(House::Guard).iter().filter(|it| !heard.contains_key(&it.id()));
    heard.len() < SEARCH_PEERS && unheard.count() >= SOURCES_MIN
}

fn sources(heard: &Heard) -> usize {
    heard.values().filter(|has_compared| **has_compared).count()
}
