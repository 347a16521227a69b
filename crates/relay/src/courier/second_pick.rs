//! Picks for a client that has no circuit to this courier.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::{Refusal, SignedPick},
    permit::{Action, Permit},
    receipt::Nonce,
    rpc::{Call, Router},
};
use shelf_node::expiring::Expiring;
use shelf_storage::gathering::gather::Gatherer;
use tokio::sync::OnceCell;

use super::survey;

pub const CALL_MAX: Duration = Duration::from_secs(6);
const REMEMBERED_MAX: usize = 4096;
/// Far longer than a client waits for its answer.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

type Reply = Result<SignedPick, Refusal>;

/// A pick that another courier passes on.
#[derive(Serialize, Deserialize)]
pub struct PickFor {
    pub count: u8,
    pub nonce: Nonce,
    pub permit: Permit,
}

impl Call for PickFor {
    const KIND: u8 = 72;
    type Reply = Reply;
}

/// A nonce gets one answer. The caller could otherwise ask until it liked the names.
pub fn route(gatherer: Gatherer, router: &mut Router) {
    let replies =
        Mutex::new(Expiring::<_, Arc<OnceCell<Reply>>>::new(REMEMBERED_MAX, REMEMBERED_FOR));
    let shared = Arc::new((gatherer, replies));
    router.route::<PickFor>(move |_, PickFor { count, nonce, permit }| {
        let shared = shared.clone();
        async move {
            let (gatherer, replies) = &*shared;
            let node = &gatherer.node;
            permit.check(&node.directory.current(), node.host.unix_time(), Action::Pick)?;
            let reply = {
                let mut replies = replies.lock();
                let reply = replies.remove(&nonce).unwrap_or_default();
                replies.insert(nonce, reply.clone());
                reply
            };
            let pick = async || {
                let names = survey::pick(gatherer, count, permit).await?;
                Ok(SignedPick::new(&node.identity, &nonce, names))
            };
            reply.get_or_init(pick).await.clone()
        }
    });
}
