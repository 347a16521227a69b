//! Adds up how full the servers are, and keeps one total a day to show the trend.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{Member, Network, POINTS_MAX},
};
use shelf_node::{
    Limits,
    calls::usage::{AskUsage, Usage},
};
use tokio::time::sleep;

use super::Shared;

const CALLS_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(10);
const DAY_SECONDS: u64 = 24 * 3600;
const DAYS_KEPT: usize = 30;

/// How much of something there is, and how much is taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    pub total: u64,
    pub used: u64,
}

/// The sums over the present servers that answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetUsage {
    /// Seconds since 1970.
    pub at: u64,
    pub servers: usize,
    /// Bytes of disk that publishes may fill.
    pub room: Utilization,
    /// Bytes a second for lanes, by house. In a past day's total, the day's peak.
    pub lanes: [Utilization; 3],
}

impl Utilization {
    fn add(&mut self, total: u64, percent: u8) {
        self.total += total;
        self.used += total * u64::from(percent.min(100)) / 100;
    }
}

impl FleetUsage {
    /// A server counts for no more than it was admitted with, whatever it says.
    fn add(&mut self, network: &Network, member: &Member, usage: Usage) {
        self.servers += 1;
        if HOLDER_HOUSES.contains(&member.house) {
            let points =
                if member.points == POINTS_MAX { 8 * POINTS_MAX } else { member.points + 1 };
            let admitted = Member { points, ..*member }.capacity(network.usual_capacity);
            self.room.add(usage.room.min(admitted), usage.room_percent);
        }
        let limits = Limits { bandwidth: Some(member.bandwidth), ..Limits::default() };
        self.lanes[member.house.index()]
            .add(limits.lane_budget(member.house).unwrap_or(0), usage.lanes_percent);
    }

    /// Makes this the entry for its day. Only its date is kept, so that no hour stands out later.
    fn record(mut self, days: &mut Vec<Self>) {
        self.at -= self.at % DAY_SECONDS;
        days.retain(|day| day.at <= self.at);
        if let Some(today) = days.pop_if(|day| day.at == self.at) {
            for (house, earlier) in self.lanes.iter_mut().zip(today.lanes) {
                house.used = house.used.max(earlier.used);
            }
        }
        days.push(self);
        days.drain(..days.len().saturating_sub(DAYS_KEPT + 1));
    }
}

impl Shared {
    pub(super) async fn survey_fleet(self: Arc<Self>) {
        loop {
            let (network, roster) = (self.directory.network(), self.directory.current());
            let is_steward = network.steward(&self.id).is_some();
            let members: Vec<_> = roster.members().filter(|_| is_steward).copied().collect();
            let ask = |member: Member| {
                let peers = self.peers.clone();
                async move { (member, peers.call(&member.contact, &AskUsage, PATIENCE).await) }
            };
            let mut answers = stream::iter(members).map(ask).buffer_unordered(CALLS_AT_ONCE);
            let mut fleet = FleetUsage::default();
            while let Some((member, answer)) = answers.next().await {
                answer.into_iter().flatten().for_each(|usage| fleet.add(&network, &member, usage));
            }
            // With many servers unheard, the sums would pass for a fleet that has shrunk.
            if 4 * fleet.servers > 3 * roster.len() {
                fleet.at = self.host.unix_time().as_secs();
                *self.usage.lock() = Some(fleet);
                let _ = self.edit_records(|records| fleet.record(&mut records.days)).await;
            }
            sleep(network.grace).await;
        }
    }
}
