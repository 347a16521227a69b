//! A courier's answers to followers.

use std::sync::Weak;

use shelf_net::{
    errand::{Answer, Refusal},
    notices::FeedErrand,
    wire,
};

use super::Notices;

/// Runs one errand.
pub async fn answer(notices: &Weak<Notices>, errand: FeedErrand) -> Answer {
    let notices = Notices::caught_up(notices).ok_or(Refusal::Busy)?;
    // Proposals go to the forwarder.
    let FeedErrand::Lookup(feed) = errand else { return Err(Refusal::Malformed) };
    let board = notices.board.lock();
    Ok(wire::encode(&Vec::from_iter(board.holding(&feed).notices(|it| it.is_shown))).into())
}
