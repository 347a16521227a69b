//! Calls that a courier passes on, to a server that its client has chosen.

use std::time::Duration;

use shelf_net::{
    errand::Refusal,
    identity::ServerId,
    placement::HOLDER_HOUSES,
    rpc::{Call, CallError},
};
use shelf_node::Node;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Gives up early on a server that is down, so that the client can turn to its next choice.
pub async fn pass_on<T, C: Call<Reply = Result<T, Refusal>>>(
    node: &Node,
    to: ServerId,
    call: &C,
    limit: Duration,
) -> Result<T, Refusal> {
    let roster = node.directory.current();
    let member = roster.admitted(&to).filter(|it| HOLDER_HOUSES.contains(&it.house));
    let contact = member.ok_or(Refusal::Unreachable)?.contact;
    let falls_silent = async {
        sleep(LOOK_EVERY).await;
        while !node.peers.is_suspect(&to) {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        reply = node.peers.call(&contact, call, limit) => match reply {
            Ok(reply) => reply,
            // What an older courier says to an errand that it does not know.
            Err(CallError::Unsupported | CallError::OtherVersion) => Err(Refusal::Malformed),
            Err(_) => Err(Refusal::Unreachable),
        },
        () = falls_silent => Err(Refusal::Unreachable),
    }
}
