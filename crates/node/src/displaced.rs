//! Finds copies that lie where no placement looks any more.
//!
//! Newcomers take their share of the ring at once, and blocks follow only as fast as repair moves
//! them. So each holder tells in which parts of the ring it has blocks without being a candidate.
//! A server asks all of them when the usual places have failed it. The question names no block.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, channel::oneshot, future::Shared, stream::FuturesUnordered};
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::Pool,
    identity::ServerId,
    placement::{self, HOLDER_HOUSES, Placement},
    ring::{DEPTH, Ring},
    roster::{Member, Roster},
    rpc::{Call, Router},
};
use shelf_store::Store;
use tokio::time::Instant;

use crate::{Node, stagger};

/// How long an answer is used, unless the roster changes. A large fleet is asked less often.
const FRESH_FOR: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The first bits of a position.
type Part = u16;
const PART_SHIFT: u32 = u64::BITS - Part::BITS;

/// Asks for the parts of the ring where the holder has displaced copies, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDisplaced;

impl Call for ListDisplaced {
    const KIND: u8 = 79;
    type Reply = Vec<Part>;
}

/// What the holders have said of their displaced copies.
#[derive(Default)]
pub struct Displaced {
    /// A silent holder keeps its last answer.
    parts: Mutex<BTreeMap<ServerId, Vec<Part>>>,
    /// The last round of asking. Its channel closes when it ends. A `watch` would wake the searches
    /// of one task in a random order, and a simulated run would not replay.
    round: Mutex<Option<(Made, Shared<oneshot::Receiver<()>>)>>,
}

/// When something was worked out, and for which roster.
struct Made {
    at: Instant,
    generation: u64,
}

impl Displaced {
    /// The servers that had displaced copies near `position` when they were last asked, and its
    /// former holders: those of version 0.6, and those from before a growth.
    pub fn near<'a>(&self, roster: &'a Roster, position: u64) -> Vec<&'a Member> {
        let all = self.parts.lock();
        let near = all.iter().filter(|(_, parts)| parts.binary_search(&part_of(position)).is_ok());
        let mut near = Vec::from_iter(near.filter_map(|(id, _)| roster.member(id)));
        let mut former = placement::former_holders(roster.ring(), position);
        if roster.is_growing() {
            former.extend(placement::holders(roster.settled_ring(), position));
        }
        for holder in former {
            if !near.contains(&holder) {
                near.push(holder);
            }
        }
        near
    }

    /// Every server that may have the block at `position`: its candidates, and then those above.
    pub fn places<'a>(&self, roster: &'a Roster, position: u64) -> Vec<&'a Member> {
        let mut places = Placement::of(roster.ring(), position).candidates().to_vec();
        let mut displaced = self.near(roster, position);
        displaced.retain(|it| !places.contains(it));
        places.extend(displaced);
        places
    }
}

/// Asks all holders, unless that has just been done. It goes on if the future is dropped unused.
pub fn refresh(node: &Arc<Node>) -> impl Future<Output = ()> + Send + use<> {
    let limit = FRESH_FOR + stagger::window(&node.directory.current()) / 2;
    let mut round = node.displaced.round.lock();
    round.take_if(|(made, _)| !made.is_fresh(node, limit));
    let (_, ended) = round.get_or_insert_with(|| {
        let ((running, ended), own) = (oneshot::channel(), node.clone());
        node.host.spawn(Pool::Work, async move {
            ask_all(&own).await;
            drop(running);
        });
        (Made::now(node), ended.shared())
    });
    ended.clone().map(drop)
}

async fn ask_all(node: &Node) {
    let (roster, parts) = (node.directory.current(), &node.displaced.parts);
    parts.lock().retain(|id, _| roster.admitted(id).is_some());
    let mut answers = FuturesUnordered::new();
    for holder in HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)) {
        if !node.peers.is_suspect(&holder.id()) {
            let answer = node.peers.call(&holder.contact, &ListDisplaced, CALL_TIMEOUT);
            answers.push(async move { (holder.id(), answer.await) });
        }
    }
    while let Some((id, answer)) = answers.next().await {
        match answer {
            Ok(theirs) if theirs.is_empty() => drop(parts.lock().remove(&id)),
            Ok(theirs) if theirs.len() <= 1 << Part::BITS => drop(parts.lock().insert(id, theirs)),
            _ => {}
        }
    }
}

/// Answers [`ListDisplaced`].
pub fn route(node: Arc<Node>, store: Arc<Store>, router: &mut Router) {
    let last = Arc::new(tokio::sync::Mutex::new(None::<(Made, Vec<Part>)>));
    router.route::<ListDisplaced>(move |_, _| {
        let (node, store, last) = (node.clone(), store.clone(), last.clone());
        async move {
            let mut last = last.lock().await;
            if let Some((_, parts)) = last.as_ref().filter(|it| it.0.is_fresh(&node, FRESH_FOR)) {
                return parts.clone();
            }
            let (made, roster, id) = (Made::now(&node), node.directory.current(), node.id);
            let parts = node.host.blocking(move || own_parts(roster.ring(), &id, &store)).await;
            last.insert((made, parts)).1.clone()
        }
    });
}

/// It goes by the unbounded ring, since servers of every version look among those candidates.
fn own_parts(ring: &Ring, id: &ServerId, store: &Store) -> Vec<Part> {
    let (ring, mut parts) = (ring.unbounded().unwrap_or(ring), Vec::new());
    for gap in RangeInclusiveSet::from_iter(ring.arcs(id, DEPTH)).gaps(&(0..=u64::MAX)) {
        let first_from = |from| store.positions_after(from..=*gap.end(), 1).pop();
        let mut from = Some(*gap.start());
        while let Some(position) = from.filter(|it| gap.contains(it)).and_then(first_from) {
            parts.push(part_of(position));
            from = (position | ((1 << PART_SHIFT) - 1)).checked_add(1);
        }
    }
    parts.dedup();
    parts
}

fn part_of(position: u64) -> Part {
    (position >> PART_SHIFT) as Part
}

impl Made {
    fn now(node: &Node) -> Self {
        Self { at: Instant::now(), generation: node.directory.generation() }
    }

    fn is_fresh(&self, node: &Node, limit: Duration) -> bool {
        self.at.elapsed() < limit && self.generation == node.directory.generation()
    }
}
