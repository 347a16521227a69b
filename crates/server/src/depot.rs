//! A middle's memory for the parcels of uploads under way. None reaches the disk.

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::Refusal,
    parcel::{KEPT_FOR, PARCEL_BYTES_MAX, Parcel, ParcelId},
    permit::{Action, Permit},
    receipt::Receipt,
    rpc::{Call, Router},
};

use crate::{expiring::Expiring, node::Node};

/// 17 MB at most. The oldest make way, and their clients send them again.
const PARCELS_MAX: usize = 4096;

/// Keeps a parcel for a while.
#[derive(Serialize, Deserialize)]
pub struct KeepParcel {
    pub parcel: Parcel,
    pub permit: Permit,
}

/// The bytes of a parcel. It stays, since the store that needs it may have to be repeated.
#[derive(Serialize, Deserialize)]
pub struct GetParcel(pub ParcelId);

impl Call for KeepParcel {
    const KIND: u8 = 70;
    type Reply = Result<Receipt, Refusal>;
}

impl Call for GetParcel {
    const KIND: u8 = 71;
    type Reply = Option<Bytes>;
}

struct Depot {
    node: Arc<Node>,
    parcels: Mutex<Expiring<ParcelId, Bytes>>,
}

/// Answers the calls about parcels.
pub fn route(node: Arc<Node>, router: &mut Router) {
    let depot = Arc::new(Depot { node, parcels: Mutex::new(Expiring::new(PARCELS_MAX, KEPT_FOR)) });
    let own = depot.clone();
    router.route::<KeepParcel>(move |_, call| ready(own.keep(call)));
    router
        .route::<GetParcel>(move |_, GetParcel(id)| ready(depot.parcels.lock().get(&id).cloned()));
}

impl Depot {
    fn keep(&self, KeepParcel { parcel, permit }: KeepParcel) -> Result<Receipt, Refusal> {
        let Node { directory, host, identity, .. } = &*self.node;
        permit.check(&directory.current(), host.unix_time(), Action::Deposit(&parcel.id))?;
        let mut parcels = self.parcels.lock();
        // The courier that brought a parcel knows its id, and must not be able to replace it.
        let is_taken = parcels.get(&parcel.id).is_some_and(|kept| *kept != parcel.bytes);
        if is_taken || parcel.bytes.len() > PARCEL_BYTES_MAX {
            return Err(Refusal::Malformed);
        }
        parcels.insert(parcel.id, parcel.bytes.clone());
        drop(parcels);
        Ok(parcel.receipt(identity))
    }
}
