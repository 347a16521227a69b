//! Servers that are on the roster, and that repair does not count on.
//!
//! While over a quarter of the fleet is gone, the stewards drop nobody, but they tell the holders
//! who is *missing*. And a peer that the stewards hear can still be *out of reach* from here.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use shelf_net::{
    identity::ServerId,
    roster::{House, Network, Roster, SERVERS_MAX, Tag},
    rpc::Router,
};
use shelf_node::calls::repair::are_many;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use super::{
    CALL_TIMEOUT, Repair,
    calls::{MISSING_REPEATED, Missing, Which},
    each,
    machine::Event,
};

/// A peer of another version then counts as silent, since a liar can answer so for ever.
const UPGRADE_TIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// How many of the missing a holder calls itself, in case the fault is in the stewards' lines.
const SAMPLE: usize = 8;

/// What the stewards have said, and what follows from it.
#[derive(Default)]
pub struct Reports {
    by_steward: Mutex<BTreeMap<ServerId, (Instant, BTreeSet<Tag>)>>,
    news: Notify,
    view: Mutex<Option<View>>,
}

struct View {
    missing: BTreeSet<ServerId>,
    whole: Arc<Roster>,
    rest: Arc<Roster>,
}

/// How repair's latest calls to each peer went.
#[derive(Default)]
pub struct Calls(BTreeMap<ServerId, Streak>);

/// Calls in a row that ended alike.
struct Streak {
    outcome: Outcome,
    first: Instant,
    last: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Answered,
    Silent,
    OtherVersion,
}

impl Repair {
    /// The roster that repair works by, which leaves out the missing.
    pub(super) fn roster(&self) -> Arc<Roster> {
        let (whole, mut view) = (self.node.directory.current(), self.reports.view.lock());
        if let Some(old) = view.take_if(|it| !Arc::ptr_eq(&it.whole, &whole)) {
            *view = View::of(&whole, old.missing);
        }
        view.as_ref().map_or(whole, |it| it.rest.clone())
    }

    /// Whether servers are missing. They may be back soon, so only blocks in danger get a copy.
    pub(super) fn is_sparing(&self) -> bool {
        self.reports.view.lock().is_some()
    }

    pub(super) fn route_missing(self: &Arc<Self>, router: &mut Router) {
        let repair = self.clone();
        router.route::<Missing>(move |peer, Missing(tags)| {
            if repair.node.directory.network().steward(&peer).is_some() && tags.len() <= SERVERS_MAX
            {
                repair.reports.by_steward.lock().insert(peer, (Instant::now(), tags));
                repair.reports.news.notify_one();
            }
            ready(())
        });
    }

    pub(super) async fn follow_reports(self: Arc<Self>) {
        let (Reports { news, view, .. }, directory) = (&self.reports, &self.node.directory);
        loop {
            let limit = if self.is_sparing() { MISSING_REPEATED } else { Duration::MAX };
            let _ = timeout(limit, news.notified()).await;
            let mut missing = self.reports.agreed(&directory.network(), &directory.current());
            if self.most_answer(&missing).await {
                missing.clear();
            }
            let new = View::of(&directory.current(), missing);
            if new.as_ref().map(|it| &it.missing) != view.lock().as_ref().map(|it| &it.missing) {
                *view.lock() = new;
                self.handle(Event::RosterChanged(self.roster()));
            }
        }
    }

    async fn most_answer(&self, servers: &BTreeSet<ServerId>) -> bool {
        let sample = servers.iter().copied().choose_multiple(&mut self.node.host.rng(), SAMPLE);
        let question = Which(Vec::new());
        let answers = each(sample, |peer| self.call(peer, &question)).await;
        2 * answers.iter().flatten().count() > answers.len()
    }
}

impl Reports {
    /// The holders that a majority of the stewards have lately named.
    fn agreed(&self, network: &Network, roster: &Roster) -> BTreeSet<ServerId> {
        let mut reports = self.by_steward.lock();
        reports.retain(|id, (at, _)| {
            at.elapsed() < 3 * MISSING_REPEATED && network.steward(id).is_some()
        });
        let votes =
            |id: &ServerId| reports.values().filter(|it| it.1.contains(&Tag::of(id))).count();
        let holders = roster.members().filter(|it| it.house != House::Guard).map(|it| it.id());
        holders.filter(|id| votes(id) >= network.majority()).collect()
    }
}

impl View {
    fn of(whole: &Arc<Roster>, mut missing: BTreeSet<ServerId>) -> Option<Self> {
        missing.retain(|id| whole.member(id).is_some());
        let rest = (!missing.is_empty()).then(|| Arc::new(whole.without(&missing)))?;
        Some(Self { missing, whole: whole.clone(), rest })
    }
}

impl Calls {
    pub fn note(&mut self, now: Instant, peer: ServerId, outcome: Outcome) {
        let first = self.0.get(&peer).filter(|it| it.outcome == outcome).map_or(now, |it| it.first);
        self.0.insert(peer, Streak { outcome, first, last: now });
    }

    /// Whether the peer is waiting to be upgraded. Nothing is known of its blocks, and none is lost.
    pub fn speaks_other_version(&self, peer: &ServerId) -> bool {
        let streak = self.0.get(peer).filter(|it| it.outcome == Outcome::OtherVersion);
        streak.is_some_and(|it| it.last - it.first < UPGRADE_TIME)
    }

    /// The peers that the stewards would have dropped by now, if they were as silent there. Nobody
    /// while many are silent, since this server may then be on the small side of a split.
    pub fn out_of_reach(
        &self,
        now: Instant,
        roster: &Roster,
        grace: Duration,
    ) -> BTreeSet<ServerId> {
        let long = grace + CALL_TIMEOUT;
        let called =
            self.0.iter().filter(|(id, it)| now < it.last + long && roster.member(id).is_some());
        let silent = called.clone().filter(|(_, it)| it.outcome == Outcome::Silent);
        let (missing, all) = (silent.clone().count(), called.count());
        if are_many(missing, all) || 2 * missing > all {
            return BTreeSet::new();
        }
        silent.filter(|(_, it)| it.last - it.first >= long).map(|(id, _)| *id).collect()
    }
}
