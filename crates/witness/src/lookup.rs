//! Asking whether tokens are spent, which spends none. A home that was restored needs to know.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    errand::{LOOK_UP_TOKENS_MAX, Refusal},
    rpc::Call,
    token::witness::TokenId,
};
use shelf_node::Node;

use super::objections::{enough_objections, enough_say_yes};

const CALL_TIMEOUT: Duration = Duration::from_millis(2500);

/// Asks a witness whether it has signed for a token.
#[derive(Serialize, Deserialize)]
pub(super) struct IsSpent(pub TokenId);

impl Call for IsSpent {
    const KIND: u8 = 49;
    type Reply = bool;
}

/// For each token, whether so many of its witnesses know it that it can pay for nothing new.
pub async fn look_up(node: &Arc<Node>, tokens: Vec<TokenId>) -> Result<Vec<bool>, Refusal> {
    if tokens.len() > LOOK_UP_TOKENS_MAX {
        return Err(Refusal::Malformed);
    }
    Ok(join_all(tokens.into_iter().map(|token| is_spent(node, token))).await)
}

async fn is_spent(node: &Node, token: TokenId) -> bool {
    let (witnesses, call) = (token.witnesses(&node.directory.current()), IsSpent(token));
    let (all, quorum) = (witnesses.members(), witnesses.quorum());
    let enough = enough_objections(&witnesses).min((all.len() + 1).saturating_sub(quorum)).max(1);
    let calls = all.iter().map(|witness| node.peers.call(&witness.contact, &call, CALL_TIMEOUT));
    enough_say_yes(calls, enough).await
}
