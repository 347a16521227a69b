//! A courier's side of a payment: it gathers the witnesses' signatures.

use std::{sync::Arc, time::Duration};

use shelf_format::StripeName;
use shelf_net::{
    errand::Refusal,
    host::Pool,
    token::{
        Payment, Salt, Token, subject,
        witness::{TokenId, Voucher},
    },
};
use shelf_node::Node;
use tokio::sync::mpsc;

use super::{Spend, SpendRefusal};

const CALL_TIMEOUT: Duration = Duration::from_millis(2500);

/// Turns a client's payment for `name` into what holders accept. Repeating it costs nothing more.
pub async fn redeem(
    node: &Arc<Node>,
    name: &StripeName,
    payment: Payment,
) -> Result<Voucher, Refusal> {
    match payment {
        Payment::Unlimited(stamp) => {
            let voucher = Voucher::Unlimited(stamp);
            let is_good = voucher.covers(&node.directory.current(), name);
            is_good.then_some(voucher).ok_or(Refusal::BadPass)
        }
        Payment::Token(token) => spend(node, name, token, None).await,
        Payment::SaltedToken(token, salt) => spend(node, name, token, Some(salt)).await,
    }
}

async fn spend(
    node: &Arc<Node>,
    name: &StripeName,
    token: Token,
    salt: Option<Salt>,
) -> Result<Voucher, Refusal> {
    let (roster, id) = (node.directory.current(), TokenId::of(&token.stamp.pass));
    // Checked here too, so that a false token costs the fleet no call.
    if !token.period.is_spendable_at(node.host.unix_time())
        || !token.is_genuine(&roster, &subject(name, salt))
    {
        return Err(Refusal::BadPass);
    }
    let witnesses = id.witnesses(&roster);
    let (quorum, all) = (witnesses.quorum(), witnesses.members());
    let spend = Arc::new(Spend { name: *name, salt, token, seats: witnesses.id() });
    let (replies, mut inbox) = mpsc::channel(all.len().max(1));
    for witness in all.iter().map(|member| member.contact) {
        let (caller, spend, replies) = (node.clone(), spend.clone(), replies.clone());
        // Each call runs to its end, so that every witness learns of the token.
        node.host.spawn(Pool::Work, async move {
            let reply = caller.peers.call(&witness, &*spend, CALL_TIMEOUT).await;
            let _ = replies.send((witness.id, reply)).await;
        });
    }
    drop(replies);
    let (mut signatures, mut spent) = (Vec::new(), 0);
    while let Some((witness, reply)) = inbox.recv().await {
        match reply {
            Ok(Ok(signature)) if spend.spending().is_signed(&witness, &signature) => {
                signatures.push((witness, signature));
            }
            Ok(Err(SpendRefusal::Spent)) => spent += 1,
            _ => {}
        }
        if signatures.len() == quorum {
            return Ok(Voucher::Witnessed(id, witnesses.id(), signatures));
        }
        if spent > all.len() - quorum {
            return Err(Refusal::Spent);
        }
    }
    Err(Refusal::Unwitnessed)
}
