//! The checklists that a courier gives to clients who have just started.
//!
//! All clients get the same bytes, so a rush of starts costs no more work than one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    checklist::{AUDITORS, Audit, Checklist, PARTS, SignedList, digest_of},
    errand::{Answer, Refusal},
    identity::ServerId,
    roster::House,
    rpc::{Call, Router},
    wire,
};
use tokio::{sync::Mutex, time::Instant};

use super::{Notices, holding::Holding};

/// Well within how far back a client's first request for news reaches, which covers the rest.
const KEPT_FOR: Duration = Duration::from_secs(20);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(2);
const PART_BUCKETS: u16 = 256 / PARTS as u16;

/// Each encoded checklist, and when it was made.
#[derive(Default)]
pub(super) struct Checklists([Mutex<Option<(Instant, Bytes)>>; PARTS as usize]);

#[derive(Serialize, Deserialize)]
struct Vouch(Audit);

impl Call for Vouch {
    const KIND: u8 = 67;
    type Reply = Option<SignedList>;
}

pub(super) fn route(notices: &Arc<Notices>, router: &mut Router) {
    let notices = notices.clone();
    router.route::<Vouch>(move |_, Vouch(audit)| {
        let this = notices.clone();
        async move {
            let list = this.is_caught_up().then(|| this.checklist(audit.part))?.await.ok()?;
            Some(SignedList::new(audit, &this.node.identity, list))
        }
    });
}

impl Notices {
    pub(super) async fn audit(
        &self,
        audit: Audit,
        holders: Vec<ServerId>,
    ) -> Vec<Option<SignedList>> {
        let roster = &self.node.directory.current();
        let ask = |id: ServerId| async move {
            let to = roster.member(&id).filter(|it| it.house != House::Guard)?.contact;
            self.node.peers.call(&to, &Vouch(audit), AUDIT_TIMEOUT).await.ok()?
        };
        join_all(holders.into_iter().take(AUDITORS).map(ask)).await
    }

    pub(super) async fn checklist(&self, part: u8) -> Answer {
        let mut kept =
            self.checklists.0.get(usize::from(part)).ok_or(Refusal::Malformed)?.lock().await;
        if let Some((_, encoded)) = kept.as_ref().filter(|(made, _)| made.elapsed() < KEPT_FOR) {
            return Ok(encoded.clone());
        }
        let (made_at, salt, first) =
            (Instant::now(), self.node.host.random(), u16::from(part) * PART_BUCKETS);
        let shown = |it: &Holding| Vec::from_iter(it.notices(|it| it.is_shown).cloned());
        let feeds = Vec::from_iter((first..first + PART_BUCKETS).flat_map(|bucket| {
            Vec::from_iter(self.board.lock().bucket(bucket).map(shown).filter(|it| !it.is_empty()))
        }));
        let encode = move || {
            wire::encode(&Checklist::new(salt, &Vec::from_iter(feeds.iter().map(digest_of)))).into()
        };
        Ok(kept.insert((made_at, self.node.host.blocking(encode).await)).1.clone())
    }
}
