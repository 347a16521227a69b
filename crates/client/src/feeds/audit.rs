//! Finds out whether a client's own couriers all keep a feed's news from it.
//!
//! Now and then it has a courier fetch one checklist from a few random holders, which sign it. The
//! courier can refuse, but then the feeds are shown as unconfirmed. Nothing here depends on follows.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use shelf_format::feed::{Address, FeedId};
use shelf_net::{
    checklist::{AUDITORS, Audit, Checklist, PARTS, SignedList, digest_of, part_of},
    notices::FeedErrand,
    proposals::seats,
};
use tokio::time::{Instant, sleep, timeout};

use super::{Shared, ask, library::Library};

/// Longer than a holder reuses a checklist.
const INTERVAL_MIN: Duration = Duration::from_secs(30);
const INTERVAL_TICKS: u32 = 300;
/// A courier that refuses until it likes the holders that are drawn gets only so many draws.
const TRIES: usize = 4;
const MOST: usize = AUDITORS / 2 + 1;

/// Runs for as long as the client does.
pub(super) async fn run(shared: Arc<Shared>) {
    let mut parts = Vec::from_iter(0..PARTS);
    loop {
        // In a fixed order, they would link each circuit to the last.
        parts.shuffle(&mut shared.client.carrier().host().rng());
        for part in parts.iter().copied() {
            let (before, mut lists) = (shared.library.lock().digests(part), Vec::new());
            for _ in 0..TRIES {
                lists = fetch(&shared, part).await;
                if lists.len() >= MOST {
                    break;
                }
            }
            if shared.library.lock().audited(before, &lists) {
                shared.change(|_| ());
            }
        }
    }
}

/// Waits for the next audit, and returns the lists that are genuine.
async fn fetch(shared: &Shared, part: u8) -> Vec<Checklist> {
    let carrier = shared.client.carrier();
    let interval = INTERVAL_MIN.max(carrier.lane().tick() * INTERVAL_TICKS);
    sleep(interval).await;
    let circuit = loop {
        let mut circuits = carrier.short_lived().into_iter();
        match circuits.find(|it| it.retire_at() > Instant::now() + interval / 6) {
            Some(circuit) => break circuit,
            None => sleep(interval / 30).await,
        }
    };
    let drawn = seats(&carrier.directory().current(), FeedId(carrier.host().random())).0;
    let holders = Vec::from_iter(drawn.iter().take(AUDITORS).map(|it| it.id()));
    let audit = Audit { part, nonce: carrier.host().random() };
    let (flow, errand) =
        (carrier.prompt_flow_on(&circuit), FeedErrand::Audit(audit, holders.clone()));
    let answers: Option<Vec<Option<SignedList>>> =
        timeout(interval, ask(&flow, errand)).await.ok().flatten();
    let answers = answers.into_iter().flatten().zip(&holders);
    answers.filter_map(|(list, holder)| list?.open(audit, holder)).collect()
}

impl Library {
    fn digests(&self, part: u8) -> BTreeMap<Address, [u8; 32]> {
        let known = self.feeds.values().filter(|it| !it.heads.is_empty());
        let feeds = known.filter(|it| part_of(it.address.id()) == part);
        feeds.map(|it| (it.address.clone(), digest_of(&it.heads))).collect()
    }

    /// Judges the feeds whose heads are as they were `before`. Says whether that changed anything.
    fn audited(&mut self, before: BTreeMap<Address, [u8; 32]>, lists: &[Checklist]) -> bool {
        let mut has_changed = false;
        for (address, digest) in before {
            let feed = self.feeds.get_mut(&address).filter(|it| digest_of(&it.heads) == digest);
            let Some(lookups) = feed.map(|it| &mut it.lookups) else { continue };
            let having = lists.iter().filter(|it| it.contains(&digest)).count();
            let doubted = (having < MOST).then_some(digest);
            has_changed |= std::mem::replace(&mut lookups.doubted, doubted) != doubted;
            // Fewer must not be able to provoke lookups, which show the follow.
            if lists.len() - having >= MOST {
                lookups.begin(Instant::now());
                self.checklists.outdate(address.id());
                has_changed = true;
            }
        }
        has_changed
    }
}
