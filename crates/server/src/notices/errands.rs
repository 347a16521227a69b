//! A courier's answers to followers.

use shelf_net::{
    errand::{Answer, Refusal},
    notices::FeedErrand,
    wire,
};

use super::Notices;
use crate::Node;

/// Runs one errand.
pub(crate) async fn answer(node: &Node, errand: FeedErrand) -> Answer {
    let notices = Notices::of(node).ok_or(Refusal::Busy)?;
    // Proposals go to the forwarder.
    let FeedErrand::Lookup(feed) = errand else { return Err(Refusal::Malformed) };
    let board = notices.board.lock();
    Ok(wire::encode(&Vec::from_iter(board.holding(&feed).notices(|it| it.is_shown))).into())
}
