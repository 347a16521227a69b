//! P1: at the instant that a key is returned, every block of the file would survive a power cut
//! on three servers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shelf_format::{
    BlockAddress, FileKey, StripeName,
    layout::Head,
    stack::{Span, columns},
    xor_into,
};
use shelf_net::identity::ServerId;
use shelf_store::Store;

use super::reclaimed;
use crate::{Cluster, cluster::addresses, world::SimDisk};

/// Returns the file's stripes. A server that was `harmed` meanwhile, or that lied, is credited with
/// a block that it lacks only if it signed a sealed receipt for that very block, or if a signer
/// dropped the block on its proof (R6) and the harm, whose end is given, came after that proof.
pub fn check(
    cluster: &Cluster,
    key: &FileKey,
    harmed: &BTreeMap<ServerId, Duration>,
    receipts: &reclaimed::Watch,
) -> Result<BTreeSet<StripeName>, String> {
    let stores = cluster.servers.iter().map(|server| {
        let synced = SimDisk::new(server.disk.snapshot(), cluster.world.rng());
        (server.id(), Store::open(synced, &server.store_key(), [0; 32]))
    });
    let stores: Vec<_> = stores.filter_map(|(id, store)| Some((id, store.ok()?))).collect();
    let stripes = stripes_of(&stores, key)?;
    for address in stripes.iter().copied().flat_map(addresses) {
        let holds = |store: &Store| matches!(store.get(&address), Ok(Some(_)));
        let holders = stores.iter().filter(|(_, store)| holds(store)).map(|(id, _)| *id);
        let signers = receipts.signers(&address).filter(|id| harmed.contains_key(id));
        let heirs = receipts.heirs(&address).filter(|(id, at)| harmed.get(id) >= Some(at));
        let excused = signers.chain(heirs.map(|(id, _)| *id));
        let copies = holders.chain(excused).collect::<BTreeSet<_>>().len();
        if copies < 3 {
            return Err(format!("a key came while column {} had {copies} copies", address.column));
        }
    }
    Ok(stripes)
}

/// Reads the head off the disks, so that the checker does not depend on the client.
fn stripes_of(stores: &[(ServerId, Store)], key: &FileKey) -> Result<BTreeSet<StripeName>, String> {
    let stored = read(stores, key.head_span()).ok_or("a key came with its head on no disk")?;
    let head = Head::open(key, &stored).map_err(|error| format!("the stored head: {error}"))?;
    assert_eq!(head.top().level(), 0, "scenarios publish files whose index fits the head");
    let pieces = head.top().pieces(&(0..u64::MAX));
    let stacks = pieces.iter().map(|piece| &piece.span).chain([head.root()]).map(|span| span.stack);
    Ok(stacks.flat_map(|stack| *stack.stripes()).collect())
}

fn read(stores: &[(ServerId, Store)], span: Span) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for (column, range) in columns(span.bytes) {
        let mut sum = vec![0; range.len()];
        for &stripe in span.stack.stripes() {
            let address = BlockAddress { stripe, column };
            let block = stores.iter().find_map(|(_, store)| store.get(&address).ok()?)?;
            xor_into(&mut sum, &block.data[range.start as usize..range.end as usize]);
        }
        bytes.append(&mut sum);
    }
    Some(bytes)
}
