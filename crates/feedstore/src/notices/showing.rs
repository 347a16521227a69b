//! A holder's answers to guards. They get only notices whose release time has come, as any client could.

use std::{collections::BTreeMap, future::ready, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_net::{
    broadcast::{self, Row, Rows, Seal},
    rpc::{Call, Router},
};
use shelf_node::spread::{self, Digest, Page, Pull};

use super::Notices;

const PARTS: usize = 64;

/// Asks for the digest of each bucket, unless all together have one of these.
#[derive(Serialize, Deserialize)]
pub(super) struct Glance(pub [Digest; 2]);

#[derive(Serialize, Deserialize)]
pub(super) struct PullShown(pub Pull<Notices>);

/// Asks for the holder's signed index, apart from the [`Parts`] that have these digests.
#[derive(Serialize, Deserialize)]
pub(super) struct Vouch(pub Vec<Digest>);

/// An index, cut up by the remainder of each row.
pub(super) struct Parts(Vec<(Digest, Rows)>);

impl Call for Glance {
    const KIND: u8 = 195;
    type Reply = Vec<Digest>;
}

impl Call for PullShown {
    const KIND: u8 = 196;
    type Reply = Page<Notices>;
}

impl Call for Vouch {
    const KIND: u8 = 197;
    /// `None` until the holder has caught up.
    type Reply = Option<(Seal, BTreeMap<u8, Rows>)>;
}

pub(super) fn routes(notices: &Arc<Notices>, router: &mut Router) {
    let this = notices.clone();
    router.route::<Glance>(move |_, Glance(known)| {
        let digests = this.board.lock().shown_digests();
        ready(if known.contains(&spread::digest(&digests)) { Vec::new() } else { digests })
    });
    let this = notices.clone();
    router.route::<PullShown>(move |_, PullShown(pull)| {
        ready(spread::page(|bucket| this.listed(bucket, |it| it.is_shown), pull))
    });
    let this = notices.clone();
    router.route::<Vouch>(move |_, Vouch(known)| this.clone().vouch(known));
}

impl Notices {
    /// It signs once a second at most, however many ask.
    async fn vouch(self: Arc<Self>, known: Vec<Digest>) -> <Vouch as Call>::Reply {
        let (mut last, now) = (self.sealed.lock().await, self.now());
        if last.as_ref().is_none_or(|(seal, _)| seal.time != now) {
            let this = self.is_caught_up().then(|| self.clone())?;
            let sign = move || {
                let states = this.board.lock().states();
                let rows = broadcast::rows(&states);
                (Seal::new(&this.node.identity, now, &rows), Parts::of(&rows))
            };
            *last = Some(self.node.host.blocking(sign).await);
        }
        let (seal, parts) = last.as_ref()?;
        let others = (0..).zip(parts.0.iter().zip(known)).filter(|(_, (own, it))| own.0 != *it);
        Some((seal.clone(), others.map(|(at, (own, _))| (at, own.1.clone())).collect()))
    }
}

impl Parts {
    pub fn of(rows: &[Row]) -> Self {
        let mut parts = vec![Vec::new(); PARTS];
        rows.iter().for_each(|row| parts[(row % PARTS as u64) as usize].push(*row));
        let parts = parts.into_iter().map(Rows::new);
        Self(parts.map(|it| (spread::digest(&it), it)).collect())
    }

    pub fn digests(&self) -> Vec<Digest> {
        self.0.iter().map(|(digest, _)| *digest).collect()
    }

    /// The index that has `others` in place of these.
    pub fn with(&self, others: &BTreeMap<u8, Rows>) -> Vec<Row> {
        let parts = (0..).zip(&self.0).map(|(at, (_, own))| others.get(&at).unwrap_or(own));
        let mut rows = Vec::from_iter(parts.flat_map(Rows::iter).take(broadcast::ROWS_MAX));
        rows.sort();
        rows.dedup();
        rows
    }
}
