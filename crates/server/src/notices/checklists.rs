//! The checklists that a courier gives to clients who have just started.
//!
//! All clients get the same bytes, so a rush of starts costs no more work than one.

use std::time::Duration;

use bytes::Bytes;
use shelf_format::feed::Notice;
use shelf_net::{
    checklist::{Checklist, PARTS, part_of},
    errand::{Answer, Refusal},
    wire,
};
use tokio::{sync::Mutex, time::Instant};

use crate::Node;

/// Well within how far back a client's first request for news reaches, which covers the rest.
const KEPT_FOR: Duration = Duration::from_secs(20);

/// Each encoded checklist, and when it was made.
#[derive(Default)]
pub(crate) struct Checklists([Mutex<Option<(Instant, Bytes)>>; PARTS as usize]);

pub(super) async fn answer(node: &Node, part: u8) -> Answer {
    let mut kept = node.checklists.0.get(usize::from(part)).ok_or(Refusal::Malformed)?.lock().await;
    if let Some((_, encoded)) = kept.as_ref().filter(|(made_at, _)| made_at.elapsed() < KEPT_FOR) {
        return Ok(encoded.clone());
    }
    let (made_at, salt) = (Instant::now(), node.host.random());
    let notices = node.board.lock().shown_where(|feed| part_of(feed) == part);
    let make = move || {
        let digests: Vec<_> = notices.iter().map(Notice::digest).collect();
        Bytes::from(wire::encode(&Checklist::new(salt, &digests)))
    };
    Ok(kept.insert((made_at, node.host.blocking(make).await)).1.clone())
}
