//! Reporters' allowances and stops, which are the rows of the second table.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::PublicKey};
use shelf_net::{
    roster::{Fact, Grant, PASSES_MAX, Reason, Row, Shelf, Subject, Table, Vote},
    rpc::Call,
    token::TOKEN_BYTES,
};

use super::{Desk, OrderError};

/// The largest allowance, in bytes for each period. A client keeps about 2 MB for each GiB.
pub const ALLOWANCE_BYTES_MAX: u64 = 32 << 30;

/// The roster keeps so many retired passes and stops, which is 170 KB for every reader.
const STOPS_LISTED_MAX: usize = 4096;
/// Leaves room among a steward's observed votes.
const STOPS_AT_ONCE: usize = 512;

/// Votes for allowances, or stops. The reply counts the passes left alone because they were stopped.
#[derive(Serialize, Deserialize)]
pub struct SetGrants(pub Vec<(PassKey, Grant)>);

impl Call for SetGrants {
    const KIND: u8 = 43;
    type Reply = Result<usize, OrderError>;
}

/// Votes to stop one pass, and tells how far that has got.
#[derive(Serialize, Deserialize)]
pub struct StopPass(pub PassKey);

impl Call for StopPass {
    const KIND: u8 = 95;
    type Reply = Result<StopState, OrderError>;
}

/// Asks one's own steward for the grants in force, or else for its votes and the decisions that
/// are not in force yet.
#[derive(Serialize, Deserialize)]
pub struct ListGrants {
    pub waiting: bool,
}

impl Call for ListGrants {
    const KIND: u8 = 44;
    type Reply = Result<Vec<(PassKey, Grant)>, OrderError>;
}

/// Where a stop stands, as far as this steward knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopState {
    /// Too few stewards have recorded the vote, so it would be lost with this one.
    Unrecorded,
    /// It counts, and waits for other stewards' votes.
    Recorded,
    InForce,
}

/// The allowance that pays for `bytes` in each period.
pub fn grant_of_bytes(bytes: u64) -> Result<Grant, OrderError> {
    let is_sound = (TOKEN_BYTES * 9 / 10..=ALLOWANCE_BYTES_MAX).contains(&bytes);
    is_sound
        .then_some(Grant::Tokens(bytes.div_ceil(TOKEN_BYTES) as u32))
        .ok_or(OrderError::Allowance)
}

/// The key under which the roster retires a stopped pass, so that servers keep the stop. Only those
/// who know the pass's id can tell whose it is.
pub fn stop_key(pass: &PassKey) -> PassKey {
    PassKey(PublicKey(blake3::derive_key("lanternshelf 7 stopped pass", &pass.0.0)))
}

fn is_stopped_in(roster: &Table, pass: &PassKey) -> bool {
    roster.has(&Row::after(None, Fact::Retired(stop_key(pass))))
}

fn grant(row: &Row) -> Option<(PassKey, Grant)> {
    if let Fact::Grant(pass, grant) = row.fact { Some((pass, grant)) } else { None }
}

impl Desk {
    /// What `pass` is granted. `None` until a majority have accepted it.
    pub fn grant(&self, pass: &PassKey) -> Option<Grant> {
        if is_stopped_in(&self.directory.table(), pass) {
            return Some(Grant::Stopped);
        }
        self.book(Shelf::Grants, |book| Some(grant(book.settled().get(&Subject::Grant(*pass))?)?.1))
    }

    /// Whether any pass has been granted or stopped.
    pub fn has_grants(&self) -> bool {
        self.book(Shelf::Grants, |book| book.settled().rows().len() > 0)
    }

    /// Carries out [`ListGrants`].
    pub fn grants(&self, waiting: bool) -> Vec<(PassKey, Grant)> {
        let roster = self.directory.table();
        let (table, settled) =
            self.book(Shelf::Grants, |it| (it.table().clone(), it.settled().clone()));
        if waiting {
            let decided = table.rows().filter(|it| !settled.has(it)).filter_map(grant);
            return Vec::from_iter(BTreeMap::from_iter(decided.chain(self.own_grants())));
        }
        let in_force =
            |(pass, it)| (pass, if is_stopped_in(&roster, &pass) { Grant::Stopped } else { it });
        settled.rows().filter_map(grant).map(in_force).collect()
    }

    fn own_grants(&self) -> BTreeMap<PassKey, Grant> {
        self.own_votes(Shelf::Grants).iter().filter_map(|it| grant(&it.row)).collect()
    }

    /// The stops in force that `roster` is yet to keep.
    pub(super) fn unlisted_stops(&self, roster: &Table) -> Vec<Fact> {
        let listed = roster.rows().filter(|it| matches!(it.fact, Fact::Retired(_))).count();
        let settled = self.book(Shelf::Grants, |book| book.settled().clone());
        let stops = settled.rows().filter_map(grant).filter(|it| it.1 == Grant::Stopped);
        let new = stops.filter(|it| !is_stopped_in(roster, &it.0));
        let room = STOPS_LISTED_MAX.saturating_sub(listed).min(STOPS_AT_ONCE);
        new.take(room).map(|it| Fact::Retired(stop_key(&it.0))).collect()
    }

    /// Carries out [`SetGrants`].
    pub async fn set_grants(&self, grants: Vec<(PassKey, Grant)>) -> Result<usize, OrderError> {
        self.refresh().await;
        let mut pen = self.pen.lock().await;
        let table = self.book(Shelf::Grants, |book| book.table().clone());
        let own = self.own_grants();
        let (mut votes, mut left_alone) = (BTreeMap::new(), 0);
        let roster = self.directory.table();
        for (pass, mut wanted) in grants {
            if wanted != Grant::Stopped && is_stopped_in(&roster, &pass) {
                (wanted, left_alone) = (Grant::Stopped, left_alone + 1);
            }
            let decided = table.get(&Subject::Grant(pass)).and_then(grant).map(|it| it.1);
            let ours = votes.get(&pass).or(own.get(&pass)).copied();
            if [decided, ours].contains(&Some(Grant::Stopped)) {
                left_alone += usize::from(wanted != Grant::Stopped);
            } else if ours.or(decided) != Some(wanted) {
                votes.insert(pass, wanted);
            }
        }
        let is_new = |pass: &&PassKey| table.get(&Subject::Grant(**pass)).is_none();
        let waiting = own.keys().chain(votes.keys().filter(|it| !own.contains_key(it)));
        if table.rows().len() + waiting.filter(is_new).count() > PASSES_MAX {
            return Err(OrderError::TooManyPasses);
        }
        let vote = |(pass, wanted)| {
            let row = table.next(Fact::Grant(pass, wanted));
            let is_decided = table.get(&Subject::Grant(pass)).is_some_and(|it| it.fact == row.fact);
            (row, if is_decided { Reason::Withdrawn } else { Reason::Ordered })
        };
        self.cast(&mut pen, votes.into_iter().map(vote).collect()).await?;
        drop(pen);
        self.in_force().await;
        Ok(left_alone)
    }

    /// Before 0.6 a pass had the highest allowance that a majority granted. Where the votes that
    /// were `carried` over differ, ours comes down to that. Says whether any of them still waits.
    pub(super) async fn meet_on_old_allowances(&self, carried: &Table) -> bool {
        let (mut pen, network) = (self.pen.lock().await, self.directory.network());
        let mut waiting = self.own_votes(Shelf::Grants);
        waiting.retain(|it| carried.get(&it.row.fact.subject()) == Some(&it.row));
        let lower = |own: &Vote| {
            let mut rows = self.book(Shelf::Grants, |book| {
                let cast = book.votes_on(own.row.fact.subject());
                let cast = cast.filter(|it| it.reason == Reason::Ordered && it.row.version == 1);
                Vec::from_iter(cast.map(|it| it.row.clone()))
            });
            rows.sort();
            let granted = rows.into_iter().nth_back(network.majority() - 1)?;
            (own.row.version == 1 && granted < own.row).then_some((granted, Reason::Ordered))
        };
        // A steward that is yet to be upgraded may have granted more.
        if self.has_read_everyone() {
            let votes = Vec::from_iter(waiting.iter().filter_map(lower));
            if !votes.is_empty() {
                // If it fails, they still wait.
                let _ = self.cast(&mut pen, votes).await;
            }
        }
        !waiting.is_empty()
    }

    /// No server holds the allowances, so restored stewards can hand over a table that lacks some which
    /// only we still have. Those become our votes, which `steward status` asks the others to repeat.
    pub(super) async fn keep_grants(self: Arc<Self>, mut had: Arc<Table>) {
        let mut revision = self.revision.subscribe();
        loop {
            let table = self.book(Shelf::Grants, |book| book.settled().clone());
            let is_lost = |(pass, had): &(PassKey, Grant)| {
                let now = table.get(&Subject::Grant(*pass)).and_then(grant);
                now.is_none_or(|it| *had == Grant::Stopped && it.1 != *had)
            };
            let rows = (!Arc::ptr_eq(&had, &table)).then(|| had.rows()).into_iter().flatten();
            let lost = Vec::from_iter(rows.filter_map(grant).filter(is_lost));
            if !lost.is_empty() {
                let count = lost.len();
                log::warn!("a change of stewards left out {count} grants or stops; voting again");
            }
            if lost.is_empty() || self.set_grants(lost).await.is_ok() {
                had = table;
            }
            let _ = revision.changed().await;
        }
    }

    /// Carries out [`StopPass`].
    pub async fn stop(&self, pass: PassKey) -> Result<StopState, OrderError> {
        self.set_grants(vec![(pass, Grant::Stopped)]).await?;
        let is_recorded = self.is_recorded().await;
        self.in_force().await;
        Ok(match self.grant(&pass) {
            Some(Grant::Stopped) => StopState::InForce,
            _ if is_recorded => StopState::Recorded,
            _ => StopState::Unrecorded,
        })
    }
}
