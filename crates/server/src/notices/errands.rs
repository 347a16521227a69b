//! A courier's answers to followers. Only an audit calls other servers.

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
    let encoded = match errand {
        // Those go to the forwarder.
        FeedErrand::Propose(_) => return Err(Refusal::Malformed),
        FeedErrand::Checklist(part) => return notices.checklist(part).await,
        FeedErrand::Audit(audit, holders) => wire::encode(&notices.audit(audit, holders).await),
        FeedErrand::Lookup(feed) => {
            let board = notices.board.lock();
            wire::encode(&Vec::from_iter(board.holding(&feed).notices(|it| it.is_shown)))
        }
        FeedErrand::News(since) => wire::encode(&notices.board.lock().news(since, notices.now())),
    };
    Ok(encoded.into())
}
