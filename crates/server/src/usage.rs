//! How full a server is, as it tells the stewards, and the guards for repair's sake.
//!
//! The answer is in whole percents. What follows lanes is renewed seldom, so a steward that asks often
//! still cannot see a reader arrive. What follows the disk or losses is always fresh, as is the free room that
//! any client may ask for.

use std::{future::ready, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_format::BLOCK_BYTES;
use shelf_net::{
    identity::ServerId,
    roster::House,
    rpc::{Call, Router},
};
pub use shelf_node::calls::usage::{AskRepairMeans, AskUsage, RepairMeans, Usage};
use shelf_node::{Limits, Node, savings::Savings};
use shelf_relay::relay::Relay;
use shelf_storage::{
    holder::{Holder, Space},
    repair::time_for_repair,
};
use shelf_store::SLOT_BYTES;
use tokio::time::Instant;

/// An answer is repeated for this many grace periods: an hour by default.
pub const RENEWAL_GRACES: u32 = 12;

/// Answers [`AskUsage`] and [`AskRepairMeans`].
pub(crate) fn routes(
    node: &Arc<Node>,
    holder: &Arc<Holder>,
    relay: &Arc<Relay>,
    router: &mut Router,
) {
    let is_steward =
        |node: &Node, peer: &ServerId| node.directory.network().steward(peer).is_some();
    let parts = (holder.clone(), relay.clone());
    let measure = move |node: &Node| usage(node, &parts.0, parts.1.lane_rate());
    let parts = (node.clone(), holder.clone());
    let freshen = move |old: Usage| Usage {
        lanes_percent: old.lanes_percent,
        ..usage(&parts.0, &parts.1, 0)
    };
    route::<AskUsage, _>(node.clone(), router, is_steward, measure, freshen);

    let may_ask = move |node: &Node, peer: &ServerId| {
        let house = node.directory.current().admitted(peer).map(|it| it.house);
        is_steward(node, peer) || house == Some(House::Guard)
    };
    let parts = (holder.clone(), relay.clone());
    let measure = move |node: &Node| repair_means(node, &parts.0, parts.1.lane_rate());
    let parts = (node.clone(), holder.clone());
    let freshen = move |old: RepairMeans| RepairMeans {
        stored: stored_bytes(&parts.1),
        rate: old.rate.max(rate_from_savings(&parts.0)),
    };
    route::<AskRepairMeans, _>(node.clone(), router, may_ask, measure, freshen);
}

fn route<C: Call<Reply = Option<T>>, T: Copy + Send + 'static>(
    node: Arc<Node>,
    router: &mut Router,
    may_ask: impl Fn(&Node, &ServerId) -> bool + Send + Sync + 'static,
    measure: impl Fn(&Node) -> T + Send + Sync + 'static,
    freshen: impl Fn(T) -> T + Send + Sync + 'static,
) {
    let last = Mutex::new(None::<(Instant, T)>);
    let lifetime: Duration = node.directory.network().grace * RENEWAL_GRACES;
    router.route::<C>(move |peer, _| {
        ready(may_ask(&node, &peer).then(|| {
            let mut last = last.lock();
            last.take_if(|(at, _)| at.elapsed() >= lifetime);
            freshen(last.get_or_insert_with(|| (Instant::now(), measure(&node))).1)
        }))
    });
}

/// What repair has without its savings.
fn repair_means(node: &Node, holder: &Holder, lane_rate: u64) -> RepairMeans {
    let limits = node.limits;
    // While links save what they leave of their share, repair cannot have it.
    let lane_rate = match node.allowance() {
        Some(allowance) if !allowance.is_overflowing => u64::MAX,
        _ => rounded(lane_rate, limits.bandwidth.unwrap_or(0)),
    };
    let rate = limits.repair_rate_beside(lane_rate, [0; 2], 0).or(limits.repair_rate);
    RepairMeans { stored: stored_bytes(holder), rate }
}

fn rate_from_savings(node: &Node) -> Option<u64> {
    let percent = node.savings.as_ref().map(Savings::repair_percent)?;
    node.limits.repair_rate_from_savings(percent, time_for_repair(node.directory.network().grace))
}

/// `lane_rate` is the bytes a second that the server has allotted to lanes.
fn usage(node: &Node, holder: &Holder, lane_rate: u64) -> Usage {
    let (used, free) = (holder.store().len() as u64, holder.room(Space::Publish) as u64);
    // Unrounded, the sum would follow the uploads that are under way.
    let slots = holder.store().slots() as u64;
    let room = slots * u64::from(percent(used + free, slots)) / 100;
    let admitted = node.directory.current().admitted(&node.id).copied();
    let budget = admitted.and_then(|it| {
        Limits { bandwidth: Some(it.bandwidth), ..node.limits }.lane_budget(it.house)
    });
    Usage {
        room: room * SLOT_BYTES as u64,
        room_percent: percent(rounded(used, slots), room),
        lanes_percent: percent(lane_rate, budget.unwrap_or(u64::MAX)),
    }
}

fn stored_bytes(holder: &Holder) -> u64 {
    rounded(holder.store().len() as u64, holder.store().slots() as u64) * BLOCK_BYTES as u64
}

/// `part`, rounded to a whole percent of `whole`.
fn rounded(part: u64, whole: u64) -> u64 {
    whole.saturating_mul(percent(part, whole).into()) / 100
}

/// `part` as the nearest whole percent of `whole`, at most 100.
fn percent(part: u64, whole: u64) -> u8 {
    (part.saturating_mul(100).saturating_add(whole / 2) / whole.max(1)).min(100) as u8
}
