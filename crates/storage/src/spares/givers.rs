//! Which server gives which copy of a block.
//!
//! Its rightful holders take turns. While one of them lacks the block, one server that has it in
//! that holder's place stands in: a fallback, or the holder from before the fleet grew.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use shelf_format::BlockAddress;
use shelf_net::{
    identity::{Contact, ServerId},
    placement::{self, Placement},
    roster::Roster,
};

use super::{Due, Spares, giving::CALL_MAX};
use crate::holder::calls::{HOLDINGS_MAX, Held, Holdings};

const CALLS_AT_ONCE: usize = 32;

impl Spares {
    /// Those of `copies` that are this server's to give.
    pub(super) async fn own_copies(&self, mut copies: Vec<Due>) -> Vec<Due> {
        let roster = self.node.directory.current();
        let me = self.node.id;
        copies.retain(|it| !self.holder.is_unsaved(it.position));
        let positions = BTreeSet::from_iter(copies.iter().map(|it| it.position)).into_iter();
        let displaced = positions.filter(|it| !placement::is_holder(roster.ring(), *it, &me));
        let held = self.held_ahead(&roster, displaced.collect()).await;
        copies.retain(|due| {
            let has_it = |id: ServerId| held.contains(&(due.position, id));
            number_of(&roster, due.position, me, has_it) == Some(due.giver())
        });
        copies
    }

    /// Which of the candidates ahead of this server have the blocks at `positions`.
    async fn held_ahead(&self, roster: &Roster, positions: Vec<u64>) -> BTreeSet<(u64, ServerId)> {
        if positions.is_empty() {
            return BTreeSet::new();
        }
        let addresses: Vec<_> = self
            .on_disk(|store| {
                positions.into_iter().filter_map(|it| store.address_at(it).ok()?).collect()
            })
            .await;
        let mut questions = BTreeMap::<Contact, Vec<BlockAddress>>::new();
        for address in addresses {
            let places = Placement::of(roster.ring(), address.position());
            for other in places.candidates().iter().take_while(|it| it.id() != self.node.id) {
                questions.entry(other.contact).or_default().push(address);
            }
        }
        let mut calls = Vec::new();
        for (other, addresses) in &questions {
            calls.extend(addresses.chunks(HOLDINGS_MAX).map(|it| self.held_by(other, it)));
        }
        stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).concat().await.into_iter().collect()
    }

    /// A server that does not answer gives no copies either, so it counts as having nothing.
    async fn held_by(&self, other: &Contact, addresses: &[BlockAddress]) -> Vec<(u64, ServerId)> {
        let peers = self.node.peers.background();
        let said = peers.call(other, &Holdings(addresses.into()), CALL_MAX).await;
        let words = addresses.iter().zip(said.unwrap_or_default());
        words
            .filter(|(_, held)| *held != Held::No)
            .map(|(it, _)| (it.position(), other.id))
            .collect()
    }
}

/// For which of the block's rightful holders `me` gives, if for any. `has_it` is asked only about
/// the candidates ahead of `me`, and only if `me` is not rightful.
fn number_of(
    roster: &Roster,
    position: u64,
    me: ServerId,
    has_it: impl Fn(ServerId) -> bool,
) -> Option<usize> {
    let ids = |ring| Vec::from_iter(placement::holders(ring, position).iter().map(|it| it.id()));
    let rightful = ids(roster.ring());
    if let Some(number) = rightful.iter().position(|it| *it == me) {
        return Some(number);
    }
    let numbers = 0..rightful.len();
    // Former holders may be too far down the ring to find each other, so each has one successor.
    let settled = ids(roster.settled_ring());
    let mut former = settled.iter().filter(|it| !rightful.contains(it));
    if let Some(rank) = former.position(|it| *it == me) {
        let successor = numbers.filter(|it| !settled.contains(&rightful[*it])).nth(rank)?;
        return (!has_it(rightful[successor])).then_some(successor);
    }
    let places = Placement::of(roster.ring(), position);
    let fallbacks = places.candidates()[rightful.len()..].iter().map(|it| it.id());
    let rank = fallbacks.take_while(|it| *it != me).filter(|it| has_it(*it)).count();
    numbers.filter(|it| !has_it(rightful[*it])).nth(rank)
}
