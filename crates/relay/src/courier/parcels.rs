//! Takes a parcel to its depots, and puts a stripe's bytes together from a load's parcels.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use shelf_format::{BLOCK_BYTES, xor_into};
use shelf_net::{
    errand::Refusal,
    parcel::{COPIES, Parcel, ParcelId, Recipe, Shipment},
    permit::Permit,
    receipt::Receipt,
    roster::Member,
};
use shelf_storage::gathering::gather::{Gatherer, READ_CALL_MAX};
use tokio::time::timeout;

use super::read::Reader;
use crate::depot::{GetParcel, KeepParcel};

/// Parcels that have not come by then count as lost. The store needs the rest of the errand's time.
const COLLECT_MAX: Duration = Duration::from_secs(3);

/// The bytes of a load that no parcel has brought.
pub type Gaps = Vec<Range<u32>>;

/// The receipts of the depots that took the parcel.
pub async fn deposit(
    gatherer: &Gatherer,
    parcel: Parcel,
    permit: Permit,
) -> Result<Vec<Receipt>, Refusal> {
    let (roster, call) = (gatherer.node.directory.current(), &KeepParcel { parcel, permit });
    let keep = async |depot: Member| {
        let receipt = gatherer.peers.call(&depot.contact, call, READ_CALL_MAX).await.ok()?.ok()?;
        call.parcel.is_signed(&depot.id(), &receipt).then_some(receipt)
    };
    let mut depots = depots(gatherer, call.parcel.id).into_iter();
    let mut asked: FuturesUnordered<_> = depots.by_ref().take(COPIES).map(keep).collect();
    let mut receipts = Vec::new();
    while receipts.len() < COPIES {
        match timeout(gatherer.stats.latency.patience(false), asked.next()).await {
            Ok(Some(Some(receipt))) => receipts.push(receipt),
            Ok(None) => break,
            Err(_) if call.parcel.is_kept(&roster, &receipts) => break,
            Ok(Some(None)) | Err(_) => asked.extend(depots.next().map(keep)),
        }
    }
    call.parcel.is_kept(&roster, &receipts).then_some(receipts).ok_or(Refusal::Unreachable)
}

/// The used bytes of the stripe that `recipe` describes.
pub async fn assemble(
    gatherer: &Gatherer,
    reader: &Reader,
    Recipe { shipment, randomizers }: &Recipe,
) -> Result<Result<Vec<u8>, Gaps>, Refusal> {
    let len = shipment.load_bytes().ok_or(Refusal::Malformed)?;
    let masks = (0..len).step_by(BLOCK_BYTES).zip(0..).map(|(start, column)| {
        reader.read(randomizers, column, 0, (len - start).min(BLOCK_BYTES) as u32)
    });
    let (load, masks) = futures::join!(collect(gatherer, shipment, len), try_join_all(masks));
    let masks = masks?.concat();
    Ok(load.map(|mut load| {
        xor_into(&mut load, &masks);
        load
    }))
}

async fn collect(gatherer: &Gatherer, shipment: &Shipment, len: usize) -> Result<Vec<u8>, Gaps> {
    let mut parts: FuturesUnordered<_> =
        shipment.numbers().map(|number| fetch(gatherer, shipment, number)).collect();
    let (mut load, mut gaps) = (vec![0; len], Gaps::from_iter(Some(0..len as u32)));
    let fill = async {
        // A parcel that was lost on its way has been sent again, so nobody waits for it.
        while !gaps.is_empty()
            && let Some(found) = parts.next().await
        {
            let Some((offset, part)) = found else { continue };
            load[offset..offset + part.len()].copy_from_slice(&part);
            let (start, end) = (offset as u32, (offset + part.len()) as u32);
            let sides =
                |gap: &Range<u32>| [gap.start..gap.end.min(start), gap.start.max(end)..gap.end];
            gaps = gaps.iter().flat_map(sides).filter(|gap| !gap.is_empty()).collect();
        }
    };
    let _ = timeout(COLLECT_MAX, fill).await;
    if gaps.is_empty() { Ok(load) } else { Err(gaps) }
}

/// Asks the next depot whenever one lacks the parcel or is slow.
async fn fetch(gatherer: &Gatherer, shipment: &Shipment, number: u16) -> Option<(usize, Vec<u8>)> {
    let id = shipment.id(number);
    let get = async |depot: Member| {
        let bytes = gatherer.peers.call(&depot.contact, &GetParcel(id), READ_CALL_MAX).await;
        shipment.unpack(number, &bytes.ok()??)
    };
    let (mut depots, mut asked) = (depots(gatherer, id).into_iter(), FuturesUnordered::new());
    loop {
        asked.extend(depots.next().map(get));
        match timeout(gatherer.stats.latency.patience(false), asked.next()).await {
            Ok(Some(Some(part))) => return Some(part),
            Ok(None) => return None,
            Ok(Some(None)) | Err(_) => {}
        }
    }
}

/// Those that have lately been silent come last.
fn depots(gatherer: &Gatherer, id: ParcelId) -> Vec<Member> {
    let mut depots = id.depots(&gatherer.node.directory.current());
    depots.sort_by_cached_key(|it| gatherer.peers.is_suspect(&it.id()));
    depots
}
