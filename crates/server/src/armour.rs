//! A trial of armour: 31 more public copies of each block of a marked file's root stack.
//!
//! It places, stores and reads them. Nothing pays for them or repairs them, and no command marks
//! a file. journal/spare-copies.md compares it with spare copies.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress, CheckedBlock, StripeName};
use shelf_net::{
    placement,
    ring::Ring,
    roster::Member,
    rpc::{Call, Router},
};
use shelf_store::Store;

use crate::{Node, courier::Gatherer, known::columns};

/// Nine columns then have over 300 copies.
pub const COPIES: usize = 34;
const CALL_MAX: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct PutPlate(Block);

#[derive(Serialize, Deserialize)]
struct GetPlate(BlockAddress);

impl Call for PutPlate {
    const KIND: u8 = 215;
    type Reply = bool;
}

impl Call for GetPlate {
    const KIND: u8 = 216;
    type Reply = Option<Block>;
}

/// The rightful holders of a block, and then further operators, up to `copies`.
pub fn places(ring: &Ring, address: BlockAddress, copies: usize) -> Vec<&Member> {
    let mut places = placement::holders(ring, address.position());
    for turn in 0..2 * copies as u64 {
        let hash = blake3::hash([address.position(), turn].map(u64::to_le_bytes).as_flattened());
        let lot = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        let is_new = |it: &&Member| places.iter().all(|other| other.operator != it.operator);
        let next = placement::holders(ring, lot).into_iter().find(is_new);
        places.extend(next);
    }
    places.truncate(copies);
    places
}

/// Rebuilds a stripe, and writes its further copies. Returns how many were taken.
pub async fn put_on(node: &Arc<Node>, name: StripeName) -> usize {
    let gatherer = Gatherer::new(node.clone(), node.peers.clone());
    let Ok(stripe) = gatherer.rebuild(name, Vec::new()).await else { return 0 };
    let (roster, mut calls) = (node.directory.current(), Vec::new());
    for address in columns(name) {
        for place in places(roster.ring(), address, COPIES).into_iter().skip(placement::COPIES) {
            calls.push((place.contact, PutPlate(stripe.block(address.column).into_inner())));
        }
    }
    let replies =
        join_all(calls.iter().map(|(to, call)| node.peers.call(to, call, CALL_MAX))).await;
    replies.into_iter().filter(|it| *it == Ok(true)).count()
}

/// Asks all of a block's further holders at once.
pub(crate) async fn read(node: &Node, address: BlockAddress) -> Option<CheckedBlock> {
    let (roster, call) = (node.directory.current(), GetPlate(address));
    let mut replies = FuturesUnordered::new();
    for place in places(roster.ring(), address, COPIES).into_iter().skip(placement::COPIES) {
        replies.push(node.peers.call(&place.contact, &call, CALL_MAX));
    }
    while let Some(reply) = replies.next().await {
        if let Some(Ok(block)) =
            reply.ok().flatten().filter(|it| it.address == address).map(Block::check)
        {
            return Some(block);
        }
    }
    None
}

pub(crate) fn route(node: &Arc<Node>, store: &Arc<Store>, router: &mut Router) {
    let is_ours = |node: &Node, address| {
        places(node.directory.current().ring(), address, COPIES).iter().any(|it| it.id() == node.id)
    };
    let parts = (node.clone(), store.clone());
    router.route::<PutPlate>(move |_, PutPlate(block)| {
        let (node, store) = parts.clone();
        let block = block.check().ok().filter(|it| is_ours(&node, it.address));
        async move {
            node.host.blocking(move || block.is_some_and(|it| store.put_spare(&it).is_ok())).await
        }
    });
    let parts = (node.clone(), store.clone());
    router.route::<GetPlate>(move |_, GetPlate(address)| {
        let (node, store) = parts.clone();
        let position = is_ours(&node, address).then(|| address.position());
        async move { node.host.blocking(move || Some(store.get_spare(position?)?.into_inner())).await }
    });
}
