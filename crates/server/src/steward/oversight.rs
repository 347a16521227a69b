//! What `steward status` asks besides the report: servers' versions, and each steward's passes.

use std::{future::ready, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    rpc::{Call, Router},
};

use super::{OrderError, Shared};
use crate::{mint::Grant, version::Version};

/// Asks one's own steward for the version that each server and steward last ran.
#[derive(Serialize, Deserialize)]
pub struct ListVersions;

impl Call for ListVersions {
    const KIND: u8 = 39;
    type Reply = Result<Vec<(ServerId, Version)>, OrderError>;
}

/// Asks a steward which reporters' passes it knows. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct ComparePasses;

impl Call for ComparePasses {
    const KIND: u8 = 48;
    /// The start of each pass's id, and whether the pass is stopped.
    type Reply = Option<Vec<([u8; 8], bool)>>;
}

/// Asks a steward whether its last probe of the caller went unanswered.
#[derive(Serialize, Deserialize)]
pub struct AmISilent;

impl Call for AmISilent {
    const KIND: u8 = 98;
    type Reply = bool;
}

impl Shared {
    pub(super) fn oversight_routes(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<ListVersions>(move |peer, ListVersions| {
            ready(shared.require_owner(peer).map(|()| shared.probes.lock().versions()))
        });
        let shared = self.clone();
        router.route::<AmISilent>(move |peer, AmISilent| {
            ready(shared.probes.lock().is_silent(&peer))
        });
        let shared = self.clone();
        router.route::<ComparePasses>(move |peer, ComparePasses| {
            let shared = shared.clone();
            async move {
                shared.directory.network().steward(&peer)?;
                let grants = shared.mint.grants().await.into_iter();
                let start = |id: &[u8; 32]| *id.first_chunk().expect("an id has 32 bytes");
                Some(grants.map(|(id, it)| (start(&id.0.0), it == Grant::Stopped)).collect())
            }
        });
    }
}
