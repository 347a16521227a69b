//! Keeps a new ledger from giving out an allowance again.
//!
//! Every slot that was won had a majority's votes. So a steward that has lost its ledger answers no
//! draw until it has copied the slots of enough others to include one of every majority, or of all.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::{
    identity::{Contact, ServerId},
    rpc::{Call, Peers, Router},
    token::{Period, slot::Mark},
};

use super::{Counts, Mint, Record, Standing};

const PATIENCE: Duration = Duration::from_secs(10);
/// A page ends once it has so many rows and slots, which is about 700 KB.
const PAGE_ITEMS: u16 = 20_000;
/// Four periods of the most passes, with 256 MiB each, twice over.
const PAGES_MAX: usize = 200;

/// Asks a steward for a page of its slots. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskSlots {
    /// The last row of the page before.
    pub after: Option<(Period, PassKey)>,
    pub items_max: u16,
}

impl Call for AskSlots {
    const KIND: u8 = 163;
    type Reply = Option<SlotsPage>;
}

#[derive(Serialize, Deserialize)]
pub struct SlotsPage {
    /// Whether the steward knows all that it has voted for.
    pub is_whole: bool,
    /// Whether a lost ledger keeps it from signing tokens for now.
    pub is_suspended: bool,
    old_through: Option<Period>,
    /// How many tokens were drawn before version 0.6, and the slots. Empty at the end.
    rows: BTreeMap<(Period, PassKey), (u32, Vec<Mark>)>,
}

impl Mint {
    pub(super) fn copying_route(self: &Arc<Self>, router: &mut Router) {
        let mint = self.clone();
        router.route::<AskSlots>(move |peer, ask| {
            let mint = mint.clone();
            async move {
                mint.directory.network().steward(&peer)?;
                Some(mint.slots_page(ask).await)
            }
        });
    }

    /// Compares the ledger with the roster, which must have caught up. If that has token keys of
    /// ours that the ledger did not start with, an earlier ledger was lost. Says whether it is done.
    pub(crate) async fn check_ledger(&self) -> bool {
        if self.is_checked.load(Ordering::Acquire) {
            return true;
        }
        let mut ledger = self.ledger.lock().await;
        let now = self.host.unix_time().max(self.directory.signed_at());
        let next = Period::at(now).next();
        let last_drawable = if next.is_drawable_at(now) { next } else { Period::at(now) };
        let is_new = ledger.state().counts.is_none() && ledger.state().keys.is_empty();
        let is_unchecked = ledger.state().counts == Some(Counts::Unchecked);
        let is_newcomer = self.directory.network().is_newcomer(&ServerId::of(&self.identity));
        let counts = match self.listed_keys().is_empty() {
            false if is_new || is_unchecked => Some(Counts::LostThrough(last_drawable)),
            true if (is_new || is_unchecked) && is_newcomer => {
                Some(Counts::JoinedIn(last_drawable))
            }
            _ => is_unchecked.then_some(Counts::Whole),
        };
        let is_saved = self.save(&mut ledger, Vec::from_iter(counts.map(Record::Counts))).await;
        self.is_checked.store(is_saved.is_some(), Ordering::Release);
        is_saved.is_some()
    }

    /// Copies the others' slots, if this ledger awaits them. Says whether it no longer does.
    pub(crate) async fn copy_slots(&self) -> bool {
        let Some(last) = self.ledger.lock().await.state().awaited_through() else { return true };
        let (network, me) = (self.directory.network(), ServerId::of(&self.identity));
        let others = network.stewards.iter().filter(|it| it.id != me);
        let ledgers = join_all(others.map(|it| fetch(&self.peers, it))).await;
        // So many include one of every majority.
        let enough = network.stewards.len().div_ceil(2);
        let mut ledger = self.ledger.lock().await;
        let (state, mut records) = (ledger.state(), Vec::new());
        let (periods, mut old_counts) = (self.oldest_period()..=last, BTreeMap::<_, Vec<_>>::new());
        let rows = ledgers.iter().flatten().flat_map(|it| &it.rows);
        for (&(period, pass), (old, marks)) in rows.filter(|it| periods.contains(&it.0.0)) {
            let is_new =
                |it: &&Mark| it.is_sound() && !state.slots(period, pass).marks.contains_key(it);
            let copy = |it: &Mark| Record::Slot(period, pass, *it, Standing::Copied);
            records.extend(marks.iter().filter(is_new).map(copy));
            old_counts.entry((period, pass)).or_default().push(*old);
        }
        for ((period, pass), mut counts) in old_counts {
            counts.sort_unstable_by(|a, b| b.cmp(a));
            let (own, agreed) = (state.slots(period, pass).old, counts.get(enough - 1));
            let most = counts.first().filter(|it| **it > own.reported);
            records.extend(most.map(|&tokens| Record::Inherited { period, pass, tokens }));
            let agreed = agreed.filter(|it| **it > own.agreed);
            records.extend(agreed.map(|&tokens| Record::Agreed { period, pass, tokens }));
        }
        let old_through = ledgers.iter().flatten().filter_map(|it| it.old_through).max();
        let old_through =
            old_through.map(|it| it.min(last)).filter(|it| Some(*it) > state.old_through);
        records.extend(old_through.map(Record::OldThrough));
        let whole = ledgers.iter().flatten().filter(|it| it.is_whole).count();
        // Once every steward has answered, waiting would bring nothing more.
        if whole >= enough || ledgers.iter().all(Option::is_some) || periods.is_empty() {
            records.push(Record::Counts(Counts::Whole));
        }
        self.save(&mut ledger, records).await;
        ledger.state().awaited_through().is_none()
    }

    async fn slots_page(&self, AskSlots { after, items_max }: AskSlots) -> SlotsPage {
        let ledger = self.ledger.lock().await;
        let (state, mut room) = (ledger.state(), usize::from(items_max.min(PAGE_ITEMS)));
        let onward = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let rows = state.drawn.range(onward).map_while(|(key, slots)| {
            room = room.checked_sub(1)?.saturating_sub(slots.marks.len());
            Some((*key, (slots.old.drawn(), slots.marks.keys().copied().collect())))
        });
        SlotsPage {
            is_whole: self.is_checked.load(Ordering::Acquire) && state.lost_through().is_none(),
            is_suspended: state.lost_through() >= Some(Period::at(self.host.unix_time())),
            old_through: state.old_through,
            rows: rows.collect(),
        }
    }
}

/// All the pages of one steward, as one.
async fn fetch(peers: &Peers, from: &Contact) -> Option<SlotsPage> {
    let ask = async |after| {
        peers.call(from, &AskSlots { after, items_max: PAGE_ITEMS }, PATIENCE).await.ok()?
    };
    let mut all = ask(None).await?;
    for _ in 0..PAGES_MAX {
        let page = ask(all.rows.keys().next_back().copied()).await?;
        if page.rows.is_empty() {
            return Some(all);
        }
        all.rows.extend(page.rows);
    }
    None
}
