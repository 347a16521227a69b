//! Books what links between relays send beyond the rates of their circuits.

use prometheus_client::metrics::gauge::Gauge;
use shelf_node::LaneRates;

use super::Relay;

/// One link's part of [`LaneRates::padding`], given back on drop.
#[derive(Default)]
pub struct Headroom {
    rates: LaneRates,
    lane_budget: Option<u64>,
    booked: i64,
    /// On a monthly plan: what all links have booked for spare circuits, and this one's part.
    spare_circuits: Option<(Gauge, i64)>,
}

impl Headroom {
    pub fn new(Relay { node, admission, .. }: &Relay) -> Self {
        Self {
            rates: node.lane_rates.clone(),
            lane_budget: node.house().and_then(|house| node.limits.lane_budget(house)),
            booked: 0,
            spare_circuits: (node.limits.plan)
                .map(|_| (admission.bandwidth.bill.spare_circuits.clone(), 0)),
        }
    }

    /// Whether the server pays for what its neighbours send, too.
    pub fn is_on_a_plan(&self) -> bool {
        self.spare_circuits.is_some()
    }

    /// Whether the lanes' share has room for `rate`, in place of what this link has booked.
    pub fn fits(&self, rate: i64) -> bool {
        self.lane_budget.is_none_or(|budget| {
            self.rates.total().saturating_add_signed(rate - self.booked) <= budget
        })
    }

    /// Books `rate`, of which `spare` is for spare circuits.
    pub fn book(&mut self, rate: i64, spare: i64) {
        self.rates.padding.inc_by(rate - std::mem::replace(&mut self.booked, rate));
        if let Some((all, own)) = &mut self.spare_circuits {
            all.inc_by(spare - std::mem::replace(own, spare));
        }
    }
}

impl Drop for Headroom {
    fn drop(&mut self) {
        self.book(0, 0);
    }
}
