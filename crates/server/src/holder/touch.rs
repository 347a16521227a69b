//! The call that stands in for a `Get` when the courier already has the block (R10).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shelf_format::BlockAddress;
use shelf_net::{identity::ServerId, rpc::Call};

use super::Holder;

/// Asks whether a block is listed. It queues for the disk as a `Get` does, and reads nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Touch {
    pub address: BlockAddress,
}

impl Call for Touch {
    const KIND: u8 = 19;
    type Reply = bool;
}

impl Holder {
    pub(super) async fn touch(self: Arc<Self>, peer: ServerId, Touch { address }: Touch) -> bool {
        if !self.owns_up_to(&peer, address.position()) {
            return false;
        }
        self.metrics.touched.inc();
        self.node.host.blocking_turn().await;
        true
    }
}
