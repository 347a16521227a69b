//! Picks for a client that has no circuit to this courier.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::{Refusal, SignedPick},
    permit::{Action, Permit},
    receipt::Nonce,
    rpc::{Call, Router},
};
use shelf_storage::gathering::gather::Gatherer;

use super::{once::Replies, survey};

pub const CALL_MAX: Duration = Duration::from_secs(6);

/// A pick that another courier passes on.
#[derive(Serialize, Deserialize)]
pub struct PickFor {
    pub count: u8,
    pub nonce: Nonce,
    pub permit: Permit,
}

impl Call for PickFor {
    const KIND: u8 = 72;
    type Reply = Result<SignedPick, Refusal>;
}

/// A nonce gets one answer. The caller could otherwise ask until it liked the names.
pub fn route(gatherer: Gatherer, router: &mut Router) {
    let shared = Arc::new((gatherer, Replies::new()));
    router.route::<PickFor>(move |_, PickFor { count, nonce, permit }| {
        let shared = shared.clone();
        async move {
            let (gatherer, replies) = &*shared;
            let node = &gatherer.node;
            permit.check(&node.directory.current(), node.host.unix_time(), Action::Pick)?;
            let pick = async {
                let names = survey::pick(gatherer, count, permit).await?;
                Ok(SignedPick::new(&node.identity, &nonce, names))
            };
            replies.once(nonce, pick).await
        }
    });
}
