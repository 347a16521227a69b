//! Seals a stripe again for another courier's client, and signs that it has.
//!
//! Receipts show who has a block, but not why the rightful holders were passed over. Only a server
//! that has asked them itself can say that (`journal/second-seals.md`).

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::StripeName;
use shelf_net::{
    errand::{ANSWER_WITHIN, Refusal, SecondSeal},
    identity::ServerId,
    permit::{Action, Permit},
    receipt::Nonce,
    rpc::{Call, Router},
};
use tokio::time::timeout;

use super::{Courier, TURN_WAIT_MAX, once::Replies, turns::Turns};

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

/// What keeps one asker from using up this server's time for seals.
struct Seconder {
    courier: Arc<Courier>,
    /// Apart from the courier's own line, so that other couriers cannot crowd out its clients.
    turns: Turns,
    /// Every holder that signs has seen the permit, and may send it here. A client draws a new nonce
    /// for each try.
    replies: Replies<(StripeName, Nonce), Result<SecondSeal, Refusal>>,
}

pub fn route(courier: Arc<Courier>, router: &mut Router) {
    let seconder = Arc::new(Seconder { courier, turns: Turns::new(), replies: Replies::new() });
    router.route::<SealFor>(move |peer, call| seconder.clone().answer(peer, call));
}

impl Seconder {
    async fn answer(self: Arc<Self>, peer: ServerId, call: SealFor) -> Result<SecondSeal, Refusal> {
        let SealFor { name, nonce, permit } = call;
        let node = &self.courier.gatherer.node;
        let roster = node.directory.current();
        permit.check(&roster, node.host.unix_time(), Action::Seal(&name, &nonce))?;
        let asker = roster.admitted(&peer).ok_or(Refusal::Unreachable)?.operator;
        let seal = async {
            let _turn = self.turns.take(asker, TURN_WAIT_MAX).await?;
            self.courier.writer.seal(name, nonce, permit).await
        };
        let sign = async {
            timeout(CALL_MAX, seal).await.map_err(|_| Refusal::Unreachable)??;
            Ok(SecondSeal::new(&node.identity, &name, &nonce))
        };
        self.replies.once((name, nonce), sign).await
    }
}
