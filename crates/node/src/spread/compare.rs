//! Comparing with another replica. Afterwards each has been offered all that the other had.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    marker::PhantomData,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use shelf_net::roster::Member;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    Arrival, Bucket, CALL_TIMEOUT, Digest, Replicas, Set,
    calls::{AskWhole, Page, Pull, Summary, tell},
};

const RETRY_MIN: Duration = Duration::from_millis(250);
const INTERVAL_MAX: Duration = Duration::from_secs(60);
/// Bounds a peer whose pages never end. What has arrived by then is kept.
const COPY_TIME_MAX: Duration = Duration::from_secs(60);
/// A [`Pull`] takes no further bucket once it names so many items.
const KNOWN_MAX: usize = 1 << 14;

/// Compares with each new partner, and tries again ever more slowly.
pub(super) async fn with_partners<S: Set>(set: Arc<S>) {
    let circles = &set.spread().circles;
    let changed = circles.lock().changed.clone();
    // Partners that have the same buckets take turns, or each would send the same items.
    let turns = Semaphore::new(if S::REPLICAS == Replicas::All { 2 } else { 8 });
    let mut pause = RETRY_MIN;
    loop {
        let (began, partners) = (Instant::now(), circles.lock().new_partners());
        join_all(partners.into_iter().map(|peer| compare(&set, peer, &turns))).await;
        circles.lock().note_tried(began);
        let is_done = circles.lock().new_partners().is_empty();
        let wait = if is_done { Duration::MAX } else { pause };
        pause = match timeout(wait, changed.notified()).await {
            Ok(()) => RETRY_MIN,
            Err(_) => (pause * 3 / 2).min(INTERVAL_MAX),
        };
    }
}

/// Compares with a random replica about once a grace period, or once a minute.
pub(super) async fn now_and_then<S: Set>(set: Arc<S>) {
    let spread = set.spread();
    let mut rng = spread.node.host.rng();
    let interval = spread.node.directory.network().grace.clamp(4 * RETRY_MIN, INTERVAL_MAX);
    loop {
        sleep(rng.random_range(interval / 2..interval * 3 / 2)).await;
        let peer = spread.circles.lock().peers().choose(&mut rng).copied();
        if let Some(peer) = peer {
            compare(&set, peer, &Semaphore::new(1)).await;
        }
    }
}

async fn compare<S: Set>(set: &Arc<S>, peer: Member, turns: &Semaphore) -> Option<()> {
    let spread = set.spread();
    let asked = Summary::<S>(spread.circles.lock().shared_with(&peer.id()), PhantomData);
    // Asked first, since the items that close the peer's gap may come later.
    let whole = whole_at(&**set, &peer, &asked.0).await?;
    spread.circles.lock().note_claim(&peer.id(), &whole);
    let digests = spread.node.peers.call(&peer.contact, &asked, CALL_TIMEOUT).await.ok()?;
    let theirs = asked.0.into_iter().zip(digests).filter_map(|(it, digest)| Some((it, digest?)));
    let theirs = BTreeMap::from_iter(theirs);
    let differing = || -> VecDeque<_> {
        theirs.keys().copied().filter(|it| set.digest(*it) != theirs[it]).collect()
    };
    if !differing().is_empty() {
        let _turn = turns.acquire().await;
        timeout(COPY_TIME_MAX, exchange(set, peer, differing())).await.ok()??;
    }
    spread.circles.lock().note_compared(&peer.id(), &Vec::from_iter(theirs.into_keys()), &whole);
    Some(())
}

/// The buckets in which `peer` has no gap, if we have one in any that are `shared`.
async fn whole_at(set: &impl Set, peer: &Member, shared: &[Bucket]) -> Option<BTreeSet<Bucket>> {
    let spread = set.spread();
    if !shared.iter().any(|it| spread.circles.lock().has_gap(*it)) {
        return Some(BTreeSet::new());
    }
    spread.node.peers.call(&peer.contact, &AskWhole, CALL_TIMEOUT).await.ok()
}

async fn exchange<S: Set>(set: &Arc<S>, peer: Member, buckets: VecDeque<Bucket>) -> Option<()> {
    let known = |bucket| set.items(bucket).into_iter().map(|(it, _)| it).collect();
    let fetch = |pull: Pull<S>| async move {
        let reply = set.spread().node.peers.call(&peer.contact, &pull, CALL_TIMEOUT).await;
        let Page { items, lacking, next } =
            reply.ok()?.filter(|it| it.items.len() <= S::ITEMS_MAX)?;
        if !items.is_empty() {
            set.take_in(peer, items, Arrival::Compared).await;
        }
        let mut ours = Vec::new();
        for (bucket, lacking) in lacking.iter().filter(|(it, _)| pull.known.contains_key(it)) {
            let items = set.items(*bucket).into_iter();
            ours.extend(items.filter(|(it, _)| lacking.contains(it)).map(|(_, item)| item));
        }
        tell(&**set, &peer.contact, &ours, Arrival::Compared).await;
        Some(next)
    };
    pull_pages(buckets, known, fetch).await
}

/// Asks for `buckets` page by page. `fetch` takes one page in, and returns its `next`.
pub async fn pull_pages<S, F: Future<Output = Option<Option<(Bucket, Digest)>>>>(
    mut buckets: VecDeque<Bucket>,
    known: impl Fn(Bucket) -> BTreeSet<Digest>,
    fetch: impl Fn(Pull<S>) -> F,
) -> Option<()> {
    let mut from = (0, Digest::default());
    while !buckets.is_empty() {
        let (mut pull, mut named) =
            (Pull::<S> { known: BTreeMap::new(), from, set: PhantomData }, 0);
        for bucket in &buckets {
            named += pull.known.entry(*bucket).or_insert(known(*bucket)).len();
            if named >= KNOWN_MAX {
                break;
            }
        }
        let asked = BTreeSet::from_iter(pull.known.keys().copied());
        let next = fetch(pull).await.filter(|next| next.is_none_or(|it| it > from))?;
        buckets.retain(|it| !asked.contains(it) || next.is_some_and(|at| *it >= at.0));
        from = next.unwrap_or(from);
    }
    Some(())
}
