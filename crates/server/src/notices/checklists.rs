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
    let encoded = node.host.blocking(move || encode(&notices, salt)).await;
    Ok(kept.insert((made_at, encoded)).1.clone())
}

fn encode(notices: &[Notice], salt: [u8; 32]) -> Bytes {
    let digests: Vec<_> = notices.iter().map(Notice::digest).collect();
    wire::encode(&Checklist::new(salt, &digests)).into()
}

#[cfg(test)]
mod tests {
    use shelf_format::{
        Pass,
        feed::{Ballot, FeedSecret, Pointer},
    };
    use shelf_net::notices::subject;

    use super::*;
    use crate::notices::{Board, Stamped, board::Record};

    #[test]
    #[ignore = "prints a time"]
    fn the_work_for_the_largest_network() {
        let (mut board, pass) = (Board::default(), Pass::from_seed([1; 32]));
        for number in 0..50_000u32 {
            let feed = FeedSecret::new(blake3::hash(&number.to_le_bytes()).into(), "Feed").unwrap();
            let notice =
                feed.notice(Ballot { round: 1, draw: [0; 8] }, 0, None, &Pointer::default());
            let stamp = pass.stamp(&subject(&notice));
            board.insert(Record::Notice(Stamped { notice, stamp }), 1, false);
        }
        let started = std::time::Instant::now();
        let make = |part| encode(&board.shown_where(|feed| part_of(feed) == part), [7; 32]).len();
        let bytes: usize = (0..PARTS).map(make).sum();
        println!("{bytes} bytes, made in {:?}", started.elapsed());
        assert!((90_000..105_000).contains(&bytes));
    }
}
