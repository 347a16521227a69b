//! Books what links between relays send beyond the rates of their circuits.

use shelf_node::{LaneRates, Node};

/// One link's part of [`LaneRates::padding`], given back on drop.
#[derive(Default)]
pub struct Headroom {
    rates: LaneRates,
    lane_budget: Option<u64>,
    booked: i64,
}

impl Headroom {
    pub fn new(node: &Node) -> Self {
        let lane_budget = node.house().and_then(|house| node.limits.lane_budget(house));
        Self { rates: node.lane_rates.clone(), lane_budget, booked: 0 }
    }

    /// Whether the lanes' share has room for `rate`, in place of what this link has booked.
    pub fn fits(&self, rate: i64) -> bool {
        self.lane_budget.is_none_or(|budget| {
            self.rates.total().saturating_add_signed(rate - self.booked) <= budget
        })
    }

    pub fn book(&mut self, rate: i64) {
        self.rates.padding.inc_by(rate - std::mem::replace(&mut self.booked, rate));
    }
}

impl Drop for Headroom {
    fn drop(&mut self) {
        self.book(0);
    }
}
