//! Seals a stripe again for another courier's client, and signs that it has.
//!
//! Receipts show who has a block, but not why the rightful holders were passed over. Only a server
//! that has asked them itself can say that (`journal/second-seals.md`).

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::StripeName;
use shelf_net::{
    errand::{ANSWER_WITHIN, Refusal, SecondSeal},
    permit::{Action, Permit},
    receipt::Nonce,
    rpc::{Call, Router},
};
use tokio::time::timeout;

use super::Courier;

/// It leaves the courier that passes the call on the time to answer its errand.
pub const CALL_MAX: Duration = ANSWER_WITHIN.saturating_sub(Duration::from_millis(300));

/// A seal that another courier passes on.
#[derive(Serialize, Deserialize)]
pub struct SealFor {
    pub name: StripeName,
    pub nonce: Nonce,
    pub permit: Permit,
}

impl Call for SealFor {
    const KIND: u8 = 77;
    type Reply = Result<SecondSeal, Refusal>;
}

pub fn route(courier: Arc<Courier>, router: &mut Router) {
    router.route::<SealFor>(move |_, call| seal(courier.clone(), call));
}

async fn seal(courier: Arc<Courier>, call: SealFor) -> Result<SecondSeal, Refusal> {
    let SealFor { name, nonce, permit } = call;
    let node = &courier.gatherer.node;
    permit.check(&node.directory.current(), node.host.unix_time(), Action::Seal(&name, &nonce))?;
    let seal = async {
        let _turn = courier.second_seals.turn().await?;
        courier.writer.seal(name, nonce, permit).await
    };
    timeout(CALL_MAX, seal).await.map_err(|_| Refusal::Unreachable)??;
    Ok(SecondSeal::new(&node.identity, &name, &nonce))
}
