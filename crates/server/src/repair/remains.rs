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
    identity::ServerId,
    placement::{COPIES, Placement},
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

/// A block, a server, and how that server holds it.
type Finding = (BlockAddress, Member, Held);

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

/// A saved stripe can be read, and has copies in both houses.
///
/// Silence counts as a copy (R5), and so does being off the roster: the servers that have taken
/// such a holder's place may never have got its blocks.
async fn is_unfinished<F: Future<Output = Option<Vec<Held>>>>(
    roster: &Roster,
    me: &Member,
    stripe: StripeName,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> bool {
    let answers = ask_candidates(roster, stripe, ask).await;
    let admitted = roster.ring().of_admitted();
    let mut copies: Vec<_> = answers.values().copied().collect();
    let mut presumed = Vec::new();
    for address in columns(stripe) {
        for ring in [roster.ring(), &admitted] {
            let is_silent = |it: &Member| !answers.contains_key(&(address, it.id()));
            let holders = silent_holders(&Placement::of(ring, address.position()), is_silent);
            presumed.extend(holders.into_iter().map(|holder| (address, holder, Held::Saved)));
        }
    }
    // A seal goes to every holder. So if more of them still wait for it than are silent, none came.
    if operators(&copies, Held::Unsaved) <= operators(&presumed, Held::Saved) {
        copies.extend(presumed);
    }
    let saved = BTreeSet::from_iter(copies.iter().filter(|it| it.2 == Held::Saved).map(|it| it.0));
    let in_other_house = copies.iter().filter(|it| it.1.house != me.house).map(|it| it.2);
    saved.len() < columns_needed(me.house) || in_other_house.max() == Some(Held::Unsaved)
}

/// What the present candidates for a stripe's blocks say. The silent ones are left out.
async fn ask_candidates<F: Future<Output = Option<Vec<Held>>>>(
    roster: &Roster,
    stripe: StripeName,
    ask: impl Fn(Member, Vec<BlockAddress>) -> F,
) -> BTreeMap<(BlockAddress, ServerId), Finding> {
    let mut questions = BTreeMap::new();
    for address in columns(stripe) {
        for holder in Placement::of(roster.ring(), address.position()).candidates() {
            questions.entry(holder.id()).or_insert((**holder, Vec::new())).1.push(address);
        }
    }
    let ask = |(holder, addresses): (Member, Vec<_>)| {
        let answer = ask(holder, addresses.clone());
        async move {
            let said = addresses.into_iter().zip(answer.await.unwrap_or_default());
            said.map(move |(address, held)| ((address, holder.id()), (address, holder, held)))
        }
    };
    each(questions.into_values(), ask).await.into_iter().flatten().collect()
}

/// The silent servers that may have a block. Fallbacks count once they could have all its copies.
fn silent_holders(placement: &Placement, is_silent: impl Fn(&Member) -> bool) -> Vec<Member> {
    let silent = |all: &[&Member]| all.iter().map(|it| **it).filter(&is_silent).collect::<Vec<_>>();
    let candidates = silent(placement.candidates());
    if candidates.len() >= COPIES { candidates } else { silent(placement.holders()) }
}

fn operators(copies: &[Finding], held: Held) -> usize {
    BTreeSet::from_iter(copies.iter().filter(|it| it.2 == held).map(|it| it.1.operator)).len()
}
