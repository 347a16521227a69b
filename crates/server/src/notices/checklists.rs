//! The checklists that a courier gives to clients who have just started.
//!
//! All clients get the same bytes, so a rush of starts costs no more work than one.

use std::time::Duration;

use bytes::Bytes;
use shelf_net::{
    checklist::{Checklist, PARTS, part_of},
    errand::{Answer, Refusal},
    wire,
};
use tokio::{sync::Mutex, time::Instant};

use crate::Node;

/// Well within how far back a client's first request for news reaches, which covers the rest.
const KEPT_FOR: Duration = Duration::from_secs(20);

const DAY: u64 = 24 * 3600;

/// Each encoded checklist, and when it was made.
pub(crate) struct Checklists([Mutex<Option<(Instant, Bytes)>>; PARTS as usize]);

impl Default for Checklists {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

pub(super) async fn answer(node: &Node, part: u8) -> Answer {
    let mut kept = node.checklists.0.get(usize::from(part)).ok_or(Refusal::Malformed)?.lock().await;
    if let Some((_, encoded)) = kept.as_ref().filter(|(made_at, _)| made_at.elapsed() < KEPT_FOR) {
        return Ok(encoded.clone());
    }
    let (made_at, yesterday) = (Instant::now(), node.host.unix_time().as_secs() / DAY - 1);
    let mut notices = node.board.lock().shown_where(|feed| part_of(feed) == part);
    notices.retain(|notice| notice.edition >= yesterday * DAY);
    let make = move || Bytes::from(wire::encode(&Checklist(notices)));
    Ok(kept.insert((made_at, node.host.blocking(make).await)).1.clone())
}
