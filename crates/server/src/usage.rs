//! How full a server is, as it tells the stewards.
//!
//! The answer is in whole percents and is renewed seldom, so a steward that asks often still cannot
//! see a publish or a reader arrive.

use std::{future::ready, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_net::rpc::{Call, Router};
use shelf_store::SLOT_BYTES;
use tokio::time::Instant;

use crate::{
    Limits, Node,
    holder::{Holder, Space},
};

/// An answer is repeated for this many grace periods: an hour by default.
pub const RENEWAL_GRACES: u32 = 12;

/// Asks a server how full it is. It answers only a steward.
#[derive(Serialize, Deserialize)]
pub struct AskUsage;

impl Call for AskUsage {
    const KIND: u8 = 36;
    type Reply = Option<Usage>;
}

/// What a server offers, and how much of it is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The bytes of disk that publishes may fill.
    pub room: u64,
    pub room_percent: u8,
    /// Of the part of its admitted bandwidth that is for lanes.
    pub lanes_percent: u8,
}

/// Answers [`AskUsage`] from `measure`.
pub(crate) fn route(
    node: Arc<Node>,
    router: &mut Router,
    measure: impl Fn() -> Usage + Send + Sync + 'static,
) {
    let last = Mutex::new(None::<(Instant, Usage)>);
    let lifetime: Duration = node.directory.network().grace * RENEWAL_GRACES;
    router.route::<AskUsage>(move |peer, AskUsage| {
        ready(node.directory.network().steward(&peer).and_then(|_| {
            let mut last = last.lock();
            if last.is_none_or(|(at, _)| at.elapsed() >= lifetime) {
                *last = Some((Instant::now(), measure()));
            }
            last.map(|(_, usage)| usage)
        }))
    });
}

impl Usage {
    /// `lane_rate` is the bytes a second that the server has allotted to lanes.
    pub(crate) fn of(node: &Node, holder: &Holder, lane_rate: u64) -> Self {
        let (used, free) = (holder.store().len() as u64, holder.room(Space::Open) as u64);
        // Unrounded, the sum would follow the uploads that are under way.
        let slots = holder.store().slots() as u64;
        let room = slots * u64::from(percent(used + free, slots)) / 100;
        let admitted = node.directory.current().admitted(&node.id).copied();
        let budget = admitted.and_then(|it| {
            Limits { bandwidth: Some(it.bandwidth), ..node.limits }.lane_budget(it.house)
        });
        Self {
            room: room * SLOT_BYTES as u64,
            room_percent: percent(used, room),
            lanes_percent: percent(lane_rate, budget.unwrap_or(u64::MAX)),
        }
    }
}

/// `part` as the nearest whole percent of `whole`, at most 100.
fn percent(part: u64, whole: u64) -> u8 {
    (part.saturating_mul(100).saturating_add(whole / 2) / whole.max(1)).min(100) as u8
}
