//! The votes that a steward casts by itself. Each lasts only while its reason does.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use shelf_net::{
    identity::ServerId,
    roster::{Fact, Listing, Row, Shelf, Table, TokenKeys},
    token::Period,
};
use tokio::time::{Instant, sleep};

use super::{Records, Shared, detector::TICK};

/// How long a server may be silent, or stay away from an address that is approved for it.
const MONTH_SECONDS: u64 = 30 * 24 * 3600;
/// The part of a month of silence that we must have timed ourselves, in case the date is wrong.
const REVOKE_TIMED_MIN: Duration = Duration::from_secs(3600);

impl Shared {
    pub(super) async fn keep_observing(self: Arc<Self>) {
        let (mut reviewed, mut stops) = (None, Vec::new());
        loop {
            let (table, mut facts) = (self.desk.table(), Vec::new());
            if self.require_caught_up().is_ok() {
                facts.extend(self.token_keys());
                facts.extend(stops.iter().cloned());
                facts.extend(self.server_facts(&table).await);
            }
            let is_open = |fact: &Fact| {
                table
                    .get(&fact.subject())
                    .is_none_or(|it| it.fact != *fact && it.version < Row::FINAL)
            };
            let rows = Table::from_iter(facts.into_iter().filter(is_open).map(|it| table.next(it)));
            self.desk.observe(rows.rows().cloned().collect()).await;
            let revision = *self.desk.revision.borrow();
            if self.desk.caught_up.load(Ordering::Acquire)
                && reviewed.replace(revision) != Some(revision)
            {
                stops = self.desk.unlisted_stops(&self.desk.table());
                self.withdraw_outvoted().await;
                self.prune_queue(|_| false).await;
            }
            sleep(TICK).await;
        }
    }

    /// Our own keys, and those that other stewards name as theirs, for the periods around today.
    fn token_keys(&self) -> Vec<Fact> {
        let (network, now) = (self.directory.network(), self.host.unix_time());
        let periods = Period::oldest_at(now).0.saturating_sub(1)..=Period::at(now).next().next().0;
        let mut keys: Vec<Arc<TokenKeys>> = self.own_keys.lock().clone();
        self.desk.book(Shelf::Roster, |book| {
            keys.extend(book.observed().filter_map(|vote| {
                let Fact::Keys(keys) = &vote.row.fact else { return None };
                (keys.steward != self.id
                    && network.steward(&keys.steward) == Some(vote.steward.into()))
                .then(|| keys.clone())
            }));
        });
        keys.into_iter().filter(|it| periods.contains(&it.period)).map(Fact::Keys).collect()
    }

    /// Finishes the moves that have happened, calls off those that have not in a month, and revokes
    /// the servers that have left. A silent guard keeps its place in clients' lists until then.
    async fn server_facts(&self, table: &Table) -> Vec<Fact> {
        let (own, now, agreed) =
            (self.own_list(), self.host.unix_time(), self.directory.signed_at());
        let note = |dates: &mut BTreeMap<ServerId, u64>, is_so: &dyn Fn(&Listing) -> bool| {
            let (ids, today) = (
                table.listings().filter(|it| is_so(it)).map(|it| it.member.id()),
                now.max(agreed).as_secs(),
            );
            *dates =
                ids.map(|id| (id, dates.get(&id).map_or(today, |it| today.min(*it)))).collect();
        };
        let noted =
            self.edit_records(|Records { silent_since, moving_since, moving_to, .. }| {
                note(silent_since, &|it| own.misses(&it.member.id()));
                let moves = table.listings().filter_map(|it| Some((it.member.id(), it.moving_to?)));
                let before = std::mem::replace(moving_to, moves.collect());
                // Another address has a month of its own.
                moving_since
                    .retain(|id, _| before.get(id).is_none_or(|it| moving_to.get(id) == Some(it)));
                note(moving_since, &|it| it.moving_to.is_some());
            });
        let (records, probes, detector) =
            (noted.await.map(|()| self.records.lock()), self.probes.lock(), self.detector.lock());
        // Our own clock alone must not be able to end anything.
        let has_lasted = |since: Option<&u64>| {
            since.is_some_and(|it| it + MONTH_SECONDS <= now.min(agreed).as_secs())
        };
        let leaving = self.leaving.lock();
        let fact = |listing: &Listing| {
            let (id, records) = (listing.member.id(), records.as_ref().ok());
            let is_gone = has_lasted(records.and_then(|it| it.silent_since.get(&id)))
                && detector.distrust().is_none()
                && detector.unanswered_for(&id, Instant::now()) >= REVOKE_TIMED_MIN;
            if is_gone || leaving.contains(&id) {
                return Some(Fact::Revoked(id));
            }
            let member = match listing.moving_to? {
                to if probes.has_answered_at(&id, to) => listing.after_move(),
                _ if has_lasted(records?.moving_since.get(&id)) => listing.member,
                _ => return None,
            };
            Some(Fact::server(Listing { member, moving_to: None, ..listing.clone() }))
        };
        table.listings().filter_map(fact).filter(Fact::is_sound).collect()
    }
}
