//! What one steward tells another of its ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{self, Shelf},
    rpc::{Call, Router},
    token::{Period, bundle::BundleName},
};

use super::{Counts, Grant, Ledger, Mint, Standing, old_stops::OldStop};

pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// A page ends once it has so many rows and bundles, which is about 700 KB.
const PAGE_ITEMS: u16 = 20_000;
/// Four periods of the most passes, with 256 MiB each, twice over.
const PAGES_MAX: usize = 200;
const OLD_STOPS_MAX: usize = 1000;

pub(super) type Key = (Period, PassKey);

/// Asks a steward for a page of its bundles. It answers only stewards.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AskBundles {
    /// The last row of the page before.
    pub after: Option<Key>,
    pub items_max: u16,
}

impl Call for AskBundles {
    const KIND: u8 = 163;
    type Reply = Option<BundlesPage>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct BundlesPage {
    /// Whether the steward knows all that it has voted for.
    pub is_whole: bool,
    /// Whether a lost ledger keeps it from signing tokens for now.
    pub is_suspended: bool,
    pub(super) old_through: Option<Period>,
    /// How many tokens were drawn before version 0.6, and the bundles in order. Empty at the end.
    pub(super) rows: BTreeMap<Key, (u32, Vec<BundleName>)>,
}

/// Like [`AskBundles`], with all that a steward needs to catch up.
#[derive(Serialize, Deserialize)]
struct AskLedger(AskBundles);

impl Call for AskLedger {
    const KIND: u8 = 164;
    type Reply = Option<Page>;
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Page {
    pub slots: BundlesPage,
    /// How many the steward knows of. It votes for no bundle among earlier stewards any more.
    pub amendments: usize,
    /// As [`Ledger::council`].
    pub council: usize,
    /// The counts from before 0.6 that do not rest on one other steward's word.
    pub vouched: BTreeMap<Key, u32>,
    /// The bundles that it has on another steward's word alone. Always `Some`, which keeps 0.7's bytes.
    pub copied: Option<BTreeSet<(Key, BundleName)>>,
    /// Its newest snapshot of the grants.
    pub grants: Option<roster::TableName>,
    /// Those that are not in force, on the first page.
    pub old_stops: Vec<(PassKey, OldStop)>,
}

impl Page {
    pub fn has(&self, key: &Key, name: &BundleName) -> bool {
        self.slots.rows.get(key).is_some_and(|it| it.1.binary_search(name).is_ok())
    }

    pub fn votes_for(&self, key: &Key, name: &BundleName) -> bool {
        self.has(key, name) && self.copied.as_ref().is_some_and(|it| !it.contains(&(*key, *name)))
    }
}

impl Mint {
    pub(super) fn page_routes(self: &Arc<Self>, router: &mut Router) {
        let answer = async |mint: Arc<Self>, peer, AskBundles { after, items_max }| {
            mint.directory.network().steward(&peer)?;
            let ledger = mint.ledger.lock().await;
            Some(mint.page(ledger.state(), after, items_max.min(PAGE_ITEMS).into()))
        };
        let mint = self.clone();
        router.route::<AskLedger>(move |peer, AskLedger(ask)| answer(mint.clone(), peer, ask));
        let mint = self.clone();
        router.route::<AskBundles>(move |peer, ask| {
            let page = answer(mint.clone(), peer, ask);
            async move { Some(page.await?.slots) }
        });
    }

    pub(super) fn page(&self, ledger: &Ledger, after: Option<Key>, mut room: usize) -> Page {
        let onward = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let (mut vouched, mut copied) = (BTreeMap::new(), BTreeSet::new());
        let rows = ledger.drawn.range(onward).map_while(|(key, bundles)| {
            let copies = bundles.names.iter().filter(|it| *it.1 == Standing::Copied);
            // A copy is listed again, with its key.
            let items = bundles.names.len() + 2 * copies.clone().count();
            room = room.checked_sub(1)?.saturating_sub(items);
            copied.extend(copies.map(|it| (*key, *it.0)));
            let count = bundles.old.counted.max(bundles.old.agreed);
            vouched.extend((count > 0).then_some((*key, count)));
            Some((*key, (bundles.old.drawn(), bundles.names.keys().copied().collect())))
        });
        let is_suspended = ledger.lost_through() >= Some(self.oldest_period());
        // A former steward never compares its ledger with the roster, which only these need.
        let needs_check = ledger.is_new() || ledger.counts == Some(Counts::Unchecked);
        let has_seat = self.directory.network().steward(&ServerId::of(&self.identity)).is_some();
        let is_checked = self.is_checked.load(Ordering::Acquire) || !(has_seat || needs_check);
        let bundles = BundlesPage {
            is_whole: is_checked && !is_suspended,
            is_suspended,
            old_through: Some(self.old_through(ledger)),
            rows: rows.collect(),
        };
        let is_open = |pass| after.is_none() && self.desk.grant(pass) != Some(Grant::Stopped);
        let old_stops = ledger.old_stops.iter().filter(|it| is_open(it.0)).take(OLD_STOPS_MAX);
        Page {
            slots: bundles,
            amendments: self.directory.network().amendments(),
            council: ledger.council.unwrap_or(0),
            vouched,
            copied: Some(copied),
            grants: self.newest_grants(),
            old_stops: old_stops.map(|(pass, stop)| (*pass, stop.clone())).collect(),
        }
    }

    pub(super) fn newest_grants(&self) -> Option<roster::TableName> {
        self.desk.book(Shelf::Grants, |book| book.snapshots().iter().map(|it| it.seal().mark).max())
    }

    /// All the pages of one steward, as one.
    pub(super) async fn fetch(&self, from: Contact) -> Option<Page> {
        let mut all = self.fetch_page(&from, None).await?;
        for _ in 0..PAGES_MAX {
            let page = self.fetch_page(&from, all.slots.rows.keys().next_back().copied()).await?;
            if page.slots.rows.is_empty() {
                return Some(all);
            }
            all.slots.rows.extend(page.slots.rows);
            all.vouched.extend(page.vouched);
            all.copied = all.copied.zip(page.copied).map(|(mut all, more)| {
                all.extend(more);
                all
            });
        }
        None
    }

    async fn fetch_page(&self, from: &Contact, after: Option<Key>) -> Option<Page> {
        let ask = AskBundles { after, items_max: PAGE_ITEMS };
        self.peers.call(from, &AskLedger(ask), PATIENCE).await.ok()?
    }
}
