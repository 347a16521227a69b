//! What `steward status` asks besides the report: servers' versions, and whether it can be reached.

use std::{future::ready, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    rpc::{Call, Router},
};

use super::{OrderError, Shared};
use crate::version::Version;

/// Asks one's own steward for the version that each server and steward last ran.
#[derive(Serialize, Deserialize)]
pub struct ListVersions;

impl Call for ListVersions {
    const KIND: u8 = 39;
    type Reply = Result<Vec<(ServerId, Version)>, OrderError>;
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
    }
}
