//! Judges the blocks that a leaving server cannot hand over, as no other server takes them.
//!
//! Most are the remains of unfinished uploads. But that the others lack a stripe does not show it:
//! its holders may be silent, or may have lost it. Only holders that still wait for its seal do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::{BlockAddress, PARITY_COLUMNS, StripeName};
use shelf_net::{
    placement::{self, HOLDER_HOUSES},
    roster::{Member, Operator},
};
use shelf_store::Store;
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, Repair, drain::Drainer, each, machine::Event};
use crate::{
    Node,
    holder::calls::Held,
    known::{self, Claim, Source, columns},
};

/// A retirement that has moved nothing for this long looks at what is left. By then every seal
/// that this server signed for has ended.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// What all the holders of the network say about a stripe that cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its holders still wait for the seal.
    Unfinished,
    /// Every holder has answered, and they have too little of it.
    Absent,
    /// Silent holders may have it.
    Unknown,
}

/// How many permanent copies were found to be remains, when the disk had so many blocks.
#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    remains: usize,
    blocks: usize,
}

impl Count {
    /// How many of them are sure to be left, as any block that has gone since may have been one.
    pub fn left_among(self, blocks: usize) -> usize {
        self.remains.saturating_sub(self.blocks.saturating_sub(blocks))
    }
}

/// The answers about one stripe so far.
#[derive(Default)]
struct Findings {
    saved: BTreeSet<Claim>,
    unsaved: BTreeSet<Claim>,
    silent: BTreeSet<Operator>,
}

impl Repair {
    /// Keeps the counts of remains and of stranded blocks up to date, for a holder that is retiring.
    pub(super) async fn count_remains(self: Arc<Self>, drainer: Arc<Drainer>) {
        let peers = &self.peers;
        let ask = async |holder: Member, addresses: Vec<BlockAddress>| {
            known::holdings(peers, &holder, &addresses, CALL_TIMEOUT).await
        };
        let mut stranded_since = None;
        loop {
            let before = self.store.len();
            sleep(STALLED_AFTER).await;
            if self.store.len() == before && self.store.unlisted() > 0 {
                let store = self.store.clone();
                let readable = self.node.host.blocking(move || store.relist_readable()).await;
                self.handle(Event::Check(readable.into_iter().map(|it| it..=it).collect()));
            }
            let mut left = Vec::new();
            // A guard keeps every block until its drain ends, and holders answer only the drain.
            let refused = drainer.refused();
            if self.store.len() == before && refused.is_none() {
                let mut saved = self.work(|repair| repair.store.positions(..)).await;
                saved.retain(|position| !self.holder.is_unsaved(*position));
                left = fates(&self.node, &self.store, saved, ask).await.unwrap_or_default();
            }
            let remains = left.iter().filter(|it| **it == Fate::Unfinished).count();
            let stranded = refused.unwrap_or(left.len() - remains);
            // Holders that are only restarting get time to return.
            stranded_since = stranded_since.or(Some(Instant::now())).filter(|_| stranded > 0);
            let grace = self.node.directory.network().grace;
            let has_lasted = stranded_since.is_some_and(|it| it.elapsed() >= grace);
            *self.remains.lock() = Count { remains, blocks: before };
            self.metrics.stranded.set(if has_lasted { stranded as i64 } else { 0 });
        }
    }

    /// Whether most operators among a stripe's rightful holders have unsaved copies of it, and the
    /// network does not know it as saved. Copies may be erased on this word, so a few liars must not do.
    pub(super) async fn do_most_await_seal(&self, stripe: StripeName) -> bool {
        let (roster, mut found) = (self.node.directory.current(), Findings::default());
        let rightful =
            columns(stripe).flat_map(|it| placement::holders(roster.ring(), it.position()));
        let rightful = BTreeMap::from_iter(rightful.map(|it| (it.id(), *it)));
        let all = BTreeSet::from_iter(rightful.values().map(|it| it.operator));
        let addresses = &Vec::from_iter(columns(stripe));
        let ask = |holder: Member| async move {
            (holder.operator, known::holdings(&self.peers, &holder, addresses, CALL_TIMEOUT).await)
        };
        for (operator, answer) in each(rightful.into_values(), ask).await {
            found.add(stripe, operator, answer);
        }
        let waiting = BTreeSet::from_iter(found.unsaved.iter().map(|it| it.1));
        let is_unreadable = |me: &Member| !Source(*me).is_readable(stripe, &found.saved);
        found.fate() == Fate::Unfinished
            && 2 * waiting.len() > all.len()
            && roster.member(&self.node.id).is_some_and(is_unreadable)
    }
}

/// The fate of each block at `positions`. `None` as soon as one may still be handed over.
///
/// `ask` gives one holder's word on some blocks, or `None` if the holder is silent.
pub async fn fates<F: Future<Output = Option<Vec<Held>>>>(
    node: &Node,
    store: &Arc<Store>,
    positions: Vec<u64>,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> Option<Vec<Fate>> {
    let (mut stripes, mut fates) = (BTreeMap::new(), Vec::new());
    for position in positions {
        let store = store.clone();
        let blocks = node.host.blocking(move || store.all_at(position)).await.ok()?;
        for stripe in blocks.into_iter().map(|it| it.address.stripe) {
            let known = match stripes.get(&stripe) {
                Some(known) => *known,
                None => fate(node, stripe, &ask).await?,
            };
            stripes.insert(stripe, known);
            fates.push(known);
        }
    }
    Some(fates)
}

/// Asks every holder, wherever the ring puts it: the ring may have changed since the stripe was saved.
async fn fate<F: Future<Output = Option<Vec<Held>>>>(
    node: &Node,
    stripe: StripeName,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> Option<Fate> {
    let (roster, mut found) = (node.directory.current(), Findings::default());
    let me = Source(*roster.member(&node.id)?);
    let rightful = columns(stripe).flat_map(|it| placement::holders(roster.ring(), it.position()));
    let rightful = BTreeSet::from_iter(rightful.map(Member::id));
    let admitted = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house)).copied();
    let (present, dropped): (Vec<_>, Vec<_>) =
        admitted.partition(|it| roster.member(&it.id()).is_some());
    found.silent.extend(dropped.iter().map(|it| it.operator));
    // The rightful holders alone show nearly every saved stripe.
    let (first, rest): (Vec<_>, Vec<_>) =
        present.into_iter().partition(|it| rightful.contains(&it.id()));
    for holders in [first, rest] {
        let ask = |holder: Member| {
            let answer = ask(holder, columns(stripe).collect());
            async move { (holder.operator, answer.await) }
        };
        for (operator, answer) in each(holders, ask).await {
            found.add(stripe, operator, answer);
        }
        if me.is_readable(stripe, &found.saved) {
            return None;
        }
    }
    Some(found.fate())
}

impl Findings {
    fn add(&mut self, stripe: StripeName, operator: Operator, answer: Option<Vec<Held>>) {
        self.silent.extend(answer.is_none().then_some(operator));
        for (address, held) in columns(stripe).zip(answer.unwrap_or_default()) {
            self.saved.extend((held == Held::Saved).then_some((address, operator)));
            self.unsaved.extend((held == Held::Unsaved).then_some((address, operator)));
        }
    }

    /// A seal leaves a few unsaved copies on fallbacks, and one operator may lie. But it goes to
    /// every holder. So if more of them wait for it than are silent, for many columns, none came.
    fn fate(&self) -> Fate {
        let (columns, operators): (BTreeSet<_>, BTreeSet<_>) = self.unsaved.iter().copied().unzip();
        if columns.len() > PARITY_COLUMNS && operators.len() > self.silent.len().max(1) {
            Fate::Unfinished
        } else if self.silent.is_empty() {
            Fate::Absent
        } else {
            Fate::Unknown
        }
    }
}
