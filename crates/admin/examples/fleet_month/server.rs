//! One volunteer's server: its real books, purses and count of packets, settled once a mark.

use std::{sync::Arc, time::Duration};

use shelf_admin::volunteer;
use shelf_net::{lane::Lane, roster::Member, visit::MARK};
use shelf_runtime::Quota;
use shelf_server::{
    Node,
    plan::with_headers,
    relay::{Bandwidth, Grant, Priority},
    savings::{ADVANCE, Levels, PURSE_TIME, Purses},
};

use crate::{MARKS_AN_HOUR, packets::Packets};

pub struct Server {
    pub member: Member,
    pub node: Arc<Node>,
    pub books: Bandwidth,
    /// The bytes of blocks that it keeps.
    pub block_bytes: u64,
    /// The mark on which it starts again, while it is down.
    down_until: Option<u64>,
    was_killed: bool,
    is_vacant: bool,
    bandwidth: volunteer::Bandwidth,
    purses: Purses,
    /// `None` with no plan.
    packets: Option<Packets>,
    /// The marks on which that has ended its links.
    pub cut_offs: u64,
    disk: Levels,
    /// What it has sent for lanes, and for calls.
    pub lane_bytes: u64,
    call_bytes: u64,
}

impl Server {
    /// A server that starts with these savings on its `disk`.
    pub fn new(
        member: Member,
        node: Arc<Node>,
        bandwidth: volunteer::Bandwidth,
        disk: Levels,
    ) -> Self {
        let purses = Purses::new(node.limits, disk);
        Self {
            member,
            books: Bandwidth::new(&node),
            packets: bandwidth.quota(&node.limits).map(|it| Packets::new(it, &purses)),
            cut_offs: 0,
            purses,
            node,
            block_bytes: 0,
            down_until: None,
            was_killed: false,
            is_vacant: false,
            bandwidth,
            disk,
            lane_bytes: 0,
            call_bytes: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.down_until.is_none()
    }

    /// Whether it has left, and nobody has its place yet. The roster would list it as silent.
    pub fn has_left(&self) -> bool {
        self.is_vacant
    }

    pub fn grant(&self, lane: Lane, rate: u64, priority: Priority) -> Option<Grant> {
        self.is_up().then(|| self.books.grant(&self.node, lane, rate, priority))?
    }

    /// It will start again with only the savings that its disk has.
    pub fn kill(&mut self, until: u64) {
        self.down_until = self.down_until.max(Some(until));
        self.was_killed = true;
    }

    /// A volunteer with the same line and disk takes its place then, with no savings.
    pub fn leave(&mut self, until: u64) {
        (self.disk, self.is_vacant) = (Levels::default(), true);
        self.kill(until);
    }

    /// Pays for one mark, and plans the next.
    pub fn end_mark(&mut self, mark: u64) {
        if self.down_until.is_some_and(|until| mark < until) {
            return;
        }
        (self.down_until, self.is_vacant) = (None, false);
        let has_started = std::mem::take(&mut self.was_killed);
        if has_started {
            self.purses = Purses::new(self.node.limits, self.disk);
            let quota = self.bandwidth.quota(&self.node.limits);
            self.packets = quota.map(|it| Packets::new(it, &self.purses));
        }
        let lane_bytes = self.node.lane_rates.total() * MARK.as_secs();
        self.lane_bytes += lane_bytes;
        if let (Some(savings), Some(packets)) = (&self.node.savings, &mut self.packets) {
            // That empties the purse of calls, as far as the port goes.
            let wanted = savings.allowance().calls * ADVANCE.as_secs();
            let most = self.member.peak_rate() * MARK.as_secs();
            let call_bytes = if packets.may_call() { wanted.min(most) } else { 0 };
            self.call_bytes += call_bytes;
            self.books.keep_within_plan(&self.node);
            savings.settle(&self.node, &mut self.purses, MARK, call_bytes);
            let is_due = has_started || mark.is_multiple_of(MARKS_AN_HOUR);
            if let Some(levels) = self.purses.begin_save(is_due) {
                self.disk = levels;
                self.purses.end_save(levels);
            }
            packets.follow(&self.purses);
            if !packets.charge(lane_bytes, call_bytes) {
                self.cut_offs += 1;
                self.down_until = Some(mark + 1);
            }
            self.books.keep_within_plan(&self.node);
        }
        self.books.plan_mark(&self.node);
    }

    /// How much of its plan it has used in `time`, if it has received as much as it has sent.
    pub fn plan_share(&self, time: Duration) -> f64 {
        let volunteer::Bandwidth::Monthly(plan) = self.bandwidth else { return 0.0 };
        let on_the_bill = |sent: u64| with_headers(2 * sent as i64) as f64;
        let savings = on_the_bill(2 * self.member.bandwidth * PURSE_TIME.as_secs());
        let earned = (plan as f64 - savings) * time.div_duration_f64(Quota::MONTH);
        on_the_bill(self.lane_bytes + self.call_bytes) / (savings + earned)
    }
}
