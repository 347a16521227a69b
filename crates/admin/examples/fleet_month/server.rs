//! One volunteer's server: its real books and purses, settled once a mark.

use std::{sync::Arc, time::Duration};

use shelf_admin::volunteer;
use shelf_net::{lane::Lane, roster::Member, visit::MARK};
use shelf_runtime::Quota;
use shelf_server::{
    Node,
    relay::{Bandwidth, Grant, Priority},
    savings::{ADVANCE, Levels, PURSE_TIME, Purses, STEPS},
};

use crate::MARKS_AN_HOUR;

/// Packets' headers are taken to add a quarter, which is the most that a server allows for.
const WITH_HEADERS: f64 = 1.25;

pub struct Server {
    pub member: Member,
    pub node: Arc<Node>,
    pub books: Bandwidth,
    /// The bytes of blocks that it keeps.
    pub block_bytes: u64,
    /// The mark on which it starts again, while it is down.
    down_until: Option<u64>,
    /// The bytes that it may send and receive in a month.
    plan: Option<u64>,
    purses: Purses,
    disk: Levels,
    /// What it has sent for lanes, and for calls.
    pub lane_bytes: u64,
    call_bytes: u64,
}

impl Server {
    /// A server that has been running for some weeks, so its purses are full.
    pub fn new(member: Member, node: Arc<Node>, bandwidth: volunteer::Bandwidth) -> Self {
        let disk = Levels { repair: STEPS, links: STEPS };
        let plan = match bandwidth {
            volunteer::Bandwidth::Monthly(bytes) => Some(bytes),
            _ => None,
        };
        Self {
            member,
            books: Bandwidth::new(&node),
            purses: Purses::new(node.limits, disk),
            node,
            block_bytes: 0,
            down_until: None,
            plan,
            disk,
            lane_bytes: 0,
            call_bytes: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.down_until.is_none()
    }

    pub fn grant(&self, lane: Lane, rate: u64, priority: Priority) -> Option<Grant> {
        self.is_up().then(|| self.books.grant(&self.node, lane, rate, priority))?
    }

    /// Only what the disk says is left of its savings.
    pub fn kill(&mut self, until: u64) {
        self.down_until = self.down_until.max(Some(until));
        self.purses = Purses::new(self.node.limits, self.disk);
    }

    /// A volunteer with the same line and disk takes its place then, with no savings.
    pub fn leave(&mut self, until: u64) {
        self.disk = Levels::default();
        self.kill(until);
    }

    /// Pays for one mark, and plans the next.
    pub fn end_mark(&mut self, mark: u64) {
        if self.down_until.is_some_and(|until| mark < until) {
            return;
        }
        let has_started = self.down_until.take().is_some();
        self.lane_bytes += self.node.lane_rates.total() * MARK.as_secs();
        if let Some(savings) = &self.node.savings {
            // That empties the purse of calls.
            let call_bytes = savings.allowance().calls * ADVANCE.as_secs();
            self.call_bytes += call_bytes;
            self.books.keep_within_plan(&self.node);
            savings.settle(&self.node, &mut self.purses, MARK, call_bytes);
            let is_due = has_started || mark.is_multiple_of(MARKS_AN_HOUR);
            if let Some(levels) = self.purses.begin_save(is_due) {
                self.disk = levels;
                self.purses.end_save(levels);
            }
            self.books.keep_within_plan(&self.node);
        }
        self.books.plan_mark(&self.node);
    }

    /// How much of its plan it has used in `time`, if it has received as much as it has sent.
    pub fn plan_share(&self, time: Duration) -> f64 {
        let Some(plan) = self.plan else { return 0.0 };
        let on_the_bill = |sent: u64| 2.0 * WITH_HEADERS * sent as f64;
        let savings = on_the_bill(2 * self.member.bandwidth * PURSE_TIME.as_secs());
        let earned = (plan as f64 - savings) * time.div_duration_f64(Quota::MONTH);
        on_the_bill(self.lane_bytes + self.call_bytes) / (savings + earned)
    }
}
