//! A courier's answers to followers. They call no other server.

use shelf_net::{
    errand::{Answer, Refusal},
    notices::FeedErrand,
    wire,
};

use crate::Node;

/// Runs one errand.
pub(crate) async fn answer(node: &Node, errand: FeedErrand) -> Answer {
    let encoded = match errand {
        // Those go to the forwarder.
        FeedErrand::Propose(_) => return Err(Refusal::Malformed),
        _ if !node.board.lock().is_caught_up => return Err(Refusal::Busy),
        FeedErrand::Checklist(part) => return super::checklists::answer(node, part).await,
        FeedErrand::Lookup(feed) => wire::encode(&node.board.lock().shown(&feed)),
        FeedErrand::News(since) => {
            wire::encode(&node.board.lock().news(since, node.host.unix_time().as_secs()))
        }
    };
    Ok(encoded.into())
}
