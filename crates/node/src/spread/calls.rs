//! The calls between replicas, and their answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    marker::PhantomData,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::{Contact, ServerId},
    roster::House,
    rpc::{Call, Router},
};

use super::{Arrival, Bucket, CALL_TIMEOUT, Digest, Replicas, Set};

/// Gives a holder items. Any admitted server may.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Tell<S: Set>(pub Vec<S::Item>, pub Arrival);

/// Whether the items that a holder was told are safe with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    Yes,
    No,
    /// It has taken them in, but is retiring.
    Leaving,
}

/// Asks for the digests of buckets. Only their replicas get them, so that no one server can time
/// every publish.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Summary<S>(pub Vec<Bucket>, pub PhantomData<S>);

/// Asks for the items of some buckets, apart from those that the caller has.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Pull<S> {
    pub known: BTreeMap<Bucket, BTreeSet<Digest>>,
    /// The `next` of the last page, or zeros.
    pub from: (Bucket, Digest),
    pub set: PhantomData<S>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Page<S: Set> {
    pub items: Vec<S::Item>,
    /// What only the caller has, of the buckets before `next`.
    pub lacking: BTreeMap<Bucket, BTreeSet<Digest>>,
    /// The first item that found no room.
    pub next: Option<(Bucket, Digest)>,
}

/// Asks in which groups a replica has no gap.
#[derive(Serialize, Deserialize)]
pub(super) struct AskWhole;

impl Call for AskWhole {
    const KIND: u8 = 166;
    type Reply = BTreeSet<Bucket>;
}

impl<S: Set> Call for Tell<S> {
    const KIND: u8 = S::KINDS[0];
    type Reply = Kept;
}

impl<S: Set> Call for Summary<S> {
    const KIND: u8 = S::KINDS[1];
    /// One for each bucket. `None` unless both servers keep it.
    type Reply = Vec<Option<Digest>>;
}

impl<S: Set> Call for Pull<S> {
    const KIND: u8 = S::KINDS[2];
    /// `None` unless both servers keep every bucket.
    type Reply = Option<Page<S>>;
}

pub(super) fn routes<S: Set>(set: &Arc<S>, router: &mut Router) {
    if S::REPLICAS != Replicas::All {
        let this = set.clone();
        router.route::<AskWhole>(move |_, AskWhole| ready(this.spread().circles.lock().whole()));
    }
    let this = set.clone();
    router.route::<Tell<S>>(move |peer, tell| hear(this.clone(), peer, tell));
    let this = set.clone();
    router.route::<Summary<S>>(move |peer, Summary(mut buckets, _)| {
        buckets.truncate(S::REPLICAS.buckets().len());
        let shared = this.spread().circles.lock().shared_with(&peer);
        let digest = |bucket| shared.binary_search(&bucket).is_ok().then(|| this.digest(bucket));
        ready(Vec::from_iter(buckets.into_iter().map(digest)))
    });
    let this = set.clone();
    router.route::<Pull<S>>(move |peer, pull: Pull<S>| {
        let shared = this.spread().circles.lock().shared_with(&peer);
        let is_allowed = pull.known.keys().all(|bucket| shared.binary_search(bucket).is_ok());
        ready(is_allowed.then(|| page(|bucket| this.items(bucket), pull)))
    });
}

/// Makes as many calls as `items` need.
pub(super) async fn tell<S: Set>(
    set: &S,
    to: &Contact,
    items: &[S::Item],
    arrival: Arrival,
) -> Kept {
    let mut outcome = Kept::Yes;
    for items in items.chunks(S::ITEMS_MAX) {
        let tell = Tell::<S>(items.to_vec(), arrival);
        match set.spread().node.peers.call(to, &tell, CALL_TIMEOUT).await {
            Ok(Kept::Yes) => {}
            Ok(kept) => outcome = kept,
            Err(_) => return Kept::No,
        }
        if outcome != Kept::Yes && arrival == Arrival::HandedOver {
            break;
        }
    }
    outcome
}

async fn hear<S: Set>(set: Arc<S>, peer: ServerId, Tell(items, arrival): Tell<S>) -> Kept {
    let node = &set.spread().node;
    let [me, from] = [node.id, peer].map(|id| node.directory.current().admitted(&id).copied());
    let (Some(me), Some(from)) = (me, from) else { return Kept::No };
    // A guard could match new items to its clients (R10), so it only gives up old ones.
    let is_allowed = from.house != House::Guard || arrival == Arrival::HandedOver;
    if me.house == House::Guard || !is_allowed || items.len() > S::ITEMS_MAX {
        return Kept::No;
    }
    match set.take_in(from, items, arrival).await {
        _ if node.retirement.has_begun() => Kept::Leaving,
        true => Kept::Yes,
        false => Kept::No,
    }
}

/// Answers a pull from each bucket's `items`.
pub fn page<S: Set>(
    items: impl Fn(Bucket) -> Vec<(Digest, S::Item)>,
    Pull { known, from, .. }: Pull<S>,
) -> Page<S> {
    let mut page = Page { items: Vec::new(), lacking: BTreeMap::new(), next: None };
    for (bucket, mut known) in known {
        for (digest, item) in BTreeMap::from_iter(items(bucket)) {
            if known.remove(&digest) || (bucket, digest) < from {
                continue;
            }
            if page.items.len() == S::ITEMS_MAX {
                return Page { next: Some((bucket, digest)), ..page };
            }
            page.items.push(item);
        }
        page.lacking.extend((!known.is_empty()).then_some((bucket, known)));
    }
    page
}
