//! A steward catches up before it answers a draw: at every start, and after every change of stewards.
//!
//! Every bundle that was won, and every stop, had a majority of the stewards of its time. So a steward
//! is *level* once it has read enough whole ledgers, its own among them, to include one of every
//! such majority. It takes every bundle that those ledgers do not show to have had too few votes.
//! It votes for each that such a majority are shown to vote for, by their ledgers or their
//! signatures. So a bundle outlasts its voters, whatever becomes of the pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use futures::future::join_all;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::Network,
    token::Period,
};
use tokio::time::{Instant, timeout};

use super::{
    Counts, Grant, Ledger, Mint, Record, Standing, councils::Councils, pages::Page, proofs::Voters,
};

/// A draw waits this long for a steward that is catching up. A courier waits 6 s for a reply.
const DRAW_PATIENCE: Duration = Duration::from_secs(3);
/// Tries that fail begin this far apart, and double.
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(10);
/// So do those that succeed. They find what the others have learnt since.
const ROUTINE_MIN: Duration = Duration::from_secs(60);
const ROUTINE_MAX: Duration = Duration::from_secs(3600);

pub(super) type Ledgers = BTreeMap<ServerId, Page>;

/// The last comparison of ledgers.
pub(super) struct Compared {
    amendments: usize,
    /// The stewards that have answered every probe since.
    heard: Vec<ServerId>,
    at: Instant,
    gap: Duration,
}

impl Mint {
    /// Compares ledgers if that is due, as when a steward that is `heard` has come back. The roster
    /// must have caught up.
    pub async fn catch_up(&self, heard: &[ServerId]) {
        let network = self.directory.network();
        let mut gap = RETRY_MIN;
        if let Some(last) = &mut *self.compared.lock() {
            last.heard.retain(|it| heard.contains(it));
            if (last.amendments, last.heard.len()) == (network.amendments(), heard.len()) {
                if last.at.elapsed() < last.gap {
                    return;
                }
                gap = 2 * last.gap;
            }
        }
        if self.check_ledger().await {
            let gap = match self.compare(&network, heard).await {
                true => gap.clamp(ROUTINE_MIN, ROUTINE_MAX),
                false => gap.min(RETRY_MAX),
            };
            let (amendments, heard, at) = (network.amendments(), heard.to_vec(), Instant::now());
            *self.compared.lock() = Some(Compared { amendments, heard, at, gap });
        }
    }

    /// Until then we list no new token keys, which would pass for those of a lost ledger.
    pub(crate) fn has_compared(&self) -> bool {
        self.compared.lock().is_some()
    }

    pub(super) fn is_level(&self) -> bool {
        *self.level.borrow() == Some(self.directory.network().amendments())
    }

    /// Waits a little until it is level, and says whether it is.
    pub async fn becomes_level(&self) -> bool {
        let is_level = |it: &Option<usize>| *it == Some(self.directory.network().amendments());
        timeout(DRAW_PATIENCE, self.level.subscribe().wait_for(is_level)).await.is_ok()
    }

    /// Compares the ledger with the roster, which must have caught up. If that has token keys of
    /// ours that the ledger did not start with, an earlier ledger was lost. Says whether it is done.
    async fn check_ledger(&self) -> bool {
        if self.is_checked.load(Ordering::Acquire) {
            return true;
        }
        let mut ledger = self.ledger.lock().await;
        let now = self.host.unix_time().max(self.directory.signed_at());
        let next = Period::at(now).next();
        let last_drawable = if next.is_drawable_at(now) { next } else { Period::at(now) };
        let is_new = ledger.state().is_new();
        let is_unchecked = ledger.state().counts == Some(Counts::Unchecked);
        let is_newcomer = self.directory.network().is_newcomer(&ServerId::of(&self.identity));
        let counts = match self.listed_keys().is_empty() {
            false if is_new || is_unchecked => Some(Counts::LostThrough(last_drawable)),
            true if (is_new || is_unchecked) && is_newcomer => {
                Some(Counts::JoinedIn(last_drawable))
            }
            _ => is_unchecked.then_some(Counts::Whole),
        };
        let records = Vec::from_iter(counts.map(Record::Counts));
        let is_saved = self.save(&mut ledger, records).await;
        self.is_checked.store(is_saved.is_some(), Ordering::Release);
        is_saved.is_some()
    }

    /// Copies what the others have. Says whether we are level, and have all from those who are `heard`.
    async fn compare(&self, network: &Network, heard: &[ServerId]) -> bool {
        let (me, amendments) = (ServerId::of(&self.identity), network.amendments());
        let own = self.page(self.ledger.lock().await.state(), None, usize::MAX);
        let mut ledgers = Ledgers::from([(me, own)]);
        self.read(network.stewards.clone(), amendments, &mut ledgers).await;
        let old_through = ledgers.values().filter_map(|it| it.slots.old_through).max();
        let (roster, old_through) = (self.directory.current(), old_through.unwrap_or(Period(0)));
        let councils = &Councils::new(network, &roster, self.oldest_period(), old_through);
        let since = self.first_council_to_believe(network).await;
        let (mut won, has_doubts) = self.won_bundles(councils, since, &ledgers).await;
        if has_doubts || !are_enough(councils, &ledgers) {
            let (had, since_either) = (ledgers.len(), since.min(latest_council(&ledgers)));
            let former = councils.since(since_either).flatten();
            let former = former.filter(|it| network.steward(&it.id).is_none());
            let former = BTreeMap::from_iter(former.map(|it| (it.id, *it)));
            self.read(former.into_values().collect(), amendments, &mut ledgers).await;
            if ledgers.len() > had {
                (won, _) = self.won_bundles(councils, since, &ledgers).await;
            }
        }
        // Once every steward has answered, waiting would bring nothing more.
        let has_all = network.stewards.iter().all(|it| ledgers.contains_key(&it.id));
        let has_stops = self.take_old_stops(network, &ledgers).await;
        self.desk.refresh().await;
        let mut ledger = self.ledger.lock().await;
        let mut records = self.news(councils, ledger.state(), &ledgers, &won);
        let (read, grants) = (ledgers.len(), self.newest_grants());
        ledgers.retain(|id, it| it.grants <= grants || network.steward(id).is_none());
        let is_level =
            has_stops && (are_enough(councils, &ledgers) || has_all && ledgers.len() == read);
        if is_level && ledger.state().counts.is_some_and(|it| it != Counts::Whole) {
            records.push(Record::Counts(Counts::Whole));
        }
        if is_level && ledger.state().council != Some(amendments) {
            records.push(Record::Council(amendments));
        }
        if self.save(&mut ledger, records).await.is_none() || !is_level {
            return false;
        }
        self.level.send_replace(Some(amendments));
        drop(ledger);
        // One that has yet to catch up with these stewards will have more votes to give.
        let is_final = |it: &Page| it.council == amendments;
        self.gather_votes(network, &ledgers).await.is_some()
            && heard.iter().all(|it| ledgers.get(it).is_some_and(is_final))
    }

    /// Adds the ledgers of those `stewards` who know of all the `amendments`.
    async fn read(&self, mut stewards: Vec<Contact>, amendments: usize, ledgers: &mut Ledgers) {
        stewards.retain(|it| !ledgers.contains_key(&it.id));
        let read = |it: Contact| async move { Some((it.id, self.fetch(it).await?)) };
        let pages = join_all(stewards.into_iter().map(read)).await.into_iter().flatten();
        ledgers
            .extend(pages.filter(|it| it.1.amendments == amendments && it.1.council <= amendments));
    }

    /// Votes for the stops that were in force before 0.6. Says whether that is saved.
    async fn take_old_stops(&self, network: &Network, ledgers: &Ledgers) -> bool {
        let stops = ledgers.values().flat_map(|it| &it.old_stops);
        let stops = stops.filter(|(pass, stop)| stop.was_in_force(network, pass));
        let stops = Vec::from_iter(stops.map(|it| (it.0, Grant::Stopped)));
        stops.is_empty() || self.desk.set_grants(stops).await.is_ok()
    }

    /// What `own` lacks of the `ledgers`.
    fn news(
        &self,
        councils: &Councils,
        own: &Ledger,
        ledgers: &Ledgers,
        won: &Voters,
    ) -> Vec<Record> {
        let now = self.host.unix_time().max(self.directory.signed_at());
        let periods = self.oldest_period()..=Period::at(now).next();
        let may_have_won = |has: &dyn Fn(&Page) -> bool| {
            !cover(councils, own.council.unwrap_or(0), ledgers, |it| !has(it))
        };
        let keys = ledgers.values().flat_map(|it| it.slots.rows.keys());
        let mut records = Vec::new();
        for key @ &(period, pass) in BTreeSet::from_iter(keys.filter(|it| periods.contains(&it.0)))
        {
            let (own, rows) = (
                own.bundles(period, pass),
                ledgers.values().filter_map(|it| it.slots.rows.get(key)),
            );
            for name in BTreeSet::from_iter(rows.clone().flat_map(|it| &it.1)) {
                let standing = match won.contains_key(&(*key, *name)) {
                    true => Some(Standing::Voted),
                    false => may_have_won(&|it| it.has(key, name)).then_some(Standing::Copied),
                };
                let risen = standing.filter(|it| name.is_sound() && Some(it) > own.names.get(name));
                records.extend(risen.map(|it| Record::Slot(period, pass, *name, it)));
            }
            let is_news = |count: &u32| {
                *count > own.old.drawn()
                    && may_have_won(&|it| it.slots.rows.get(key).is_some_and(|it| it.0 >= *count))
            };
            let most = rows.map(|it| it.0).filter(is_news).max();
            records.extend(most.map(|tokens| Record::Inherited { period, pass, tokens }));
            let mut counts = Vec::from_iter(ledgers.values().filter_map(|it| it.vouched.get(key)));
            counts.sort_unstable();
            let agreed =
                counts.into_iter().nth_back(councils.network.stewards.len().div_ceil(2) - 1);
            let agreed = agreed.filter(|it| **it > own.old.agreed);
            records.extend(agreed.map(|&tokens| Record::Agreed { period, pass, tokens }));
        }
        let old_through = ledgers.values().filter_map(|it| it.slots.old_through).max();
        let old_through = old_through.map(|it| it.min(*periods.end()));
        let old_through = old_through.filter(|it| *it > self.old_through(own));
        records.extend(old_through.map(Record::OldThrough));
        records
    }
}

/// One of the whole `ledgers` has all that was won before so many amendments.
fn latest_council(ledgers: &Ledgers) -> usize {
    ledgers.values().filter(|it| it.slots.is_whole).map(|it| it.council).max().unwrap_or(0)
}

/// Whether the `ledgers` together have every bundle that was won.
fn are_enough(councils: &Councils, ledgers: &Ledgers) -> bool {
    cover(councils, latest_council(ledgers), ledgers, |_| true)
}

/// Whether the whole ledgers that pass `test` include one of every majority, of each set of
/// stewards `since` so many amendments.
fn cover(
    councils: &Councils,
    since: usize,
    ledgers: &Ledgers,
    test: impl Fn(&Page) -> bool,
) -> bool {
    !councils
        .any_majority(since, |id| !ledgers.get(id).is_some_and(|it| it.slots.is_whole && test(it)))
}
