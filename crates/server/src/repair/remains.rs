//! Tells the remains of unfinished uploads from saved blocks.
//!
//! No server takes a copy of such a block, so one that hands its blocks over would wait for ever.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use shelf_format::{BlockAddress, StripeName};
use shelf_net::{
    placement::Placement,
    roster::{Member, Roster},
};
use shelf_store::Store;
use tokio::time::sleep;

use super::{Repair, each};
use crate::{
    Node,
    holder::calls::{Has, Held},
    known::{columns, columns_needed},
};

/// A retirement that has moved nothing for this long looks at what is left. By then every seal
/// that this server signed for has ended.
const STALLED_AFTER: Duration = Duration::from_secs(10);

impl Repair {
    /// Keeps [`Self::remains`] up to date, for a holder that is retiring.
    pub(super) async fn count_remains(self: Arc<Self>) {
        let ask = async |holder: Member, addresses: Vec<BlockAddress>| {
            let has = async |address| self.call(holder.id(), &Has { address }).await;
            join_all(addresses.into_iter().map(has)).await.into_iter().collect()
        };
        loop {
            let before = self.store.len();
            sleep(STALLED_AFTER).await;
            let mut count = 0;
            if self.store.len() == before {
                let mut saved = self.work(|repair| repair.store.positions(..)).await;
                saved.retain(|position| !self.holder.is_unsaved(*position));
                let len = saved.len();
                count = if are_all(&self.node, &self.store, saved, ask).await { len } else { 0 };
            }
            self.remains.store(count, Relaxed);
        }
    }
}

/// Whether all the blocks at `positions` are remains. It stops at the first that may be saved.
///
/// `ask` gives one holder's word on some blocks, or `None` if the holder is silent.
pub async fn are_all<F: Future<Output = Option<Vec<Held>>>>(
    node: &Node,
    store: &Arc<Store>,
    positions: Vec<u64>,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> bool {
    let (roster, mut seen) = (node.directory.current(), BTreeSet::new());
    let Some(me) = roster.member(&node.id) else { return false };
    for position in positions {
        let store = store.clone();
        let Ok(blocks) = node.host.blocking(move || store.all_at(position)).await else {
            return false;
        };
        for stripe in blocks.into_iter().map(|it| it.address.stripe) {
            if seen.insert(stripe) && !is_unfinished(&roster, me, stripe, &ask).await {
                return false;
            }
        }
    }
    true
}

/// A saved stripe can be read, and has copies in both houses. Silence counts as a copy (R5).
async fn is_unfinished<F: Future<Output = Option<Vec<Held>>>>(
    roster: &Roster,
    me: &Member,
    stripe: StripeName,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> bool {
    let placement = |address: &BlockAddress| Placement::of(roster.ring(), address.position());
    let mut questions = BTreeMap::new();
    for address in columns(stripe) {
        for holder in placement(&address).candidates() {
            questions.entry(holder.id()).or_insert((**holder, Vec::new())).1.push(address);
        }
    }
    let ask = |(holder, addresses): (Member, Vec<_>)| {
        let answer = ask(holder, addresses.clone());
        async move { (holder, addresses, answer.await) }
    };
    let (mut saved, mut most_in_other_house) = (BTreeSet::new(), Held::No);
    for (holder, addresses, said) in each(questions.into_values(), ask).await {
        for (index, address) in addresses.into_iter().enumerate() {
            let held = match said.as_ref().and_then(|said| said.get(index)) {
                Some(held) => *held,
                None if placement(&address).holders().contains(&&holder) => Held::Saved,
                None => Held::No,
            };
            saved.extend((held == Held::Saved).then_some(address));
            if holder.house != me.house {
                most_in_other_house = most_in_other_house.max(held);
            }
        }
    }
    saved.len() < columns_needed(me.house) || most_in_other_house == Held::Unsaved
}
