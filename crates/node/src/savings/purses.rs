//! Divides a monthly plan into three purses, and says what rates they buy. It reads no clock.
//!
//! Repair and links pay for the rates that they *book*, used or not. So their levels, and every
//! link's rate, are the same whatever is read (R7), and may be saved on the disk (R14). Calls pay for
//! what they send. Their level is never saved, and nothing flows out of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_net::{roster::House, visit};

use crate::Limits;

/// The purses of repair and of links each hold this long of the steady bandwidth.
pub const PURSE_TIME: Duration = Duration::from_secs(60 * 3600);
/// Repair's purse earns one part in this many of the steady bandwidth, on top of it.
pub const REPAIR_INCOME_PARTS: u64 = 8;
/// The count of packets is given this long of the port in advance, so that no burst waits for it.
pub const ADVANCE: Duration = Duration::from_secs(2);
/// A level is saved as a whole number of these parts of its purse.
pub const STEPS: u8 = 64;

/// The purse of calls holds this long of the steady bandwidth.
const CALLS_TIME: Duration = Duration::from_secs(3600);
/// The saved level is lowered this long before a burst could reach it, since a write takes time.
const SAVE_LEAD: Duration = Duration::from_secs(20);
/// Visits may sprint on the top quarter of their purse. The rest lets a rush walk.
const RUSH_RESERVE: f64 = 0.75;

/// What the disk keeps: each level in [`STEPS`], rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    pub repair: u8,
    pub links: u8,
}

/// What a server has asked of its purses since they were last settled.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Bytes a second that links have booked.
    pub lane_rate: u64,
    /// Bytes a second that a guard pays on top, since its links cost a later house more.
    pub surcharge: u64,
    /// Bytes a second that repair wants from now on, beyond its steady share.
    pub repair_rate: u64,
    /// Bytes that calls have sent, those of repair included.
    pub call_bytes: u64,
}

/// What the purses allow until they are next settled, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowance {
    /// For all links together.
    pub lanes: u64,
    /// The same, if the reserve for a rush is left alone.
    pub usual_lanes: u64,
    /// For repair, beyond its steady share.
    pub repair: u64,
    /// For all calls together, those of repair included.
    pub calls: u64,
    /// Whether calls get what links leave of their income. Otherwise links save it.
    pub is_overflowing: bool,
}

/// One server's three purses.
pub struct Purses {
    limits: Limits,
    repair: Purse,
    links: Purse,
    call_bytes: u64,
    /// The burst that repair is paying for, and the one that it wants.
    repair_rate: u64,
    repair_wanted: u64,
}

/// Bytes that outlast a restart, in part.
struct Purse {
    size: u64,
    level: u64,
    /// The most that the disk may say. Only what lies above it is spent, so a kill can only lose.
    saved: u8,
}

impl Purses {
    /// The purses of a server that has started with these `levels` on its disk.
    pub fn new(limits: Limits, levels: Levels) -> Self {
        let size = bytes_in(PURSE_TIME, limits.bandwidth.unwrap_or(0));
        Self {
            limits,
            repair: Purse::new(size, levels.repair),
            links: Purse::new(size, levels.links),
            call_bytes: 0,
            repair_rate: 0,
            repair_wanted: 0,
        }
    }

    /// Earns and pays for the `time` that has passed, and says what may be sent next.
    pub(super) fn settle(&mut self, time: Duration, house: House, demand: Demand) -> Allowance {
        let steady = self.limits.bandwidth.unwrap_or(0);
        let lane_income = self.limits.lane_budget(house).unwrap_or(0);
        // Calls earn only what links leave, which is less at a guard than at a holder.
        let call_income = self.limits.call_rate(0).unwrap_or(0).saturating_sub(lane_income);

        self.repair.level += bytes_in(time, steady / REPAIR_INCOME_PARTS);
        let for_repair = self.repair.spend(bytes_in(time, self.repair_rate));
        self.links.level += bytes_in(time, lane_income) + self.repair.overflow();
        self.links.spend(bytes_in(time, demand.lane_rate + demand.surcharge));
        let overflow = self.links.overflow();
        let calls = self.call_bytes + bytes_in(time, call_income) + for_repair + overflow;
        self.call_bytes = calls.saturating_sub(demand.call_bytes).min(bytes_in(CALLS_TIME, steady));

        self.repair_wanted = demand.repair_rate;
        self.repair_rate = demand.repair_rate.min(rate_of(self.repair.spendable(), ADVANCE));
        let lanes_with = |savings: u64| {
            // So much could last for a whole visit. As the level falls, so does the rate, smoothly.
            // Calls may have spent the advance already, and would wait for links that spent it again.
            let burst = rate_of(savings.saturating_sub(self.advance()), visit::LENGTH);
            let burst = burst.min(rate_of(self.links.spendable(), ADVANCE));
            (lane_income + burst).min(self.limits.at_port().lane_budget(house).unwrap_or(0))
        };
        let reserve = (self.links.size as f64 * RUSH_RESERVE) as u64;
        Allowance {
            lanes: lanes_with(self.links.level),
            usual_lanes: lanes_with(self.links.level.saturating_sub(reserve)),
            repair: self.repair_rate,
            calls: call_income + self.repair_rate + rate_of(self.call_bytes, ADVANCE),
            is_overflowing: overflow > 0,
        }
    }

    /// The bytes that the count of packets must hold back. It may let out all else that is earned.
    pub fn held_back(&self) -> u64 {
        let held = |it: &Purse| it.level.saturating_sub(self.advance()).max(it.saved_bytes());
        held(&self.repair) + held(&self.links)
    }

    /// The levels to write now, if a burst could soon reach the saved ones or it `is_due` anyway.
    /// Levels rise only when it is due, so a level that wavers does not cause many writes.
    pub fn begin_save(&mut self, is_due: bool) -> Option<Levels> {
        // Links may burst at any moment. Repair says so first, so a restart costs it nothing.
        let links_lead = bytes_in(SAVE_LEAD, self.port());
        let repair_lead = if self.repair_wanted > 0 { links_lead } else { 0 };
        let saved = Levels { repair: self.repair.saved, links: self.links.saved };
        let levels = Levels {
            repair: self.repair.step_to_save(repair_lead, self.advance(), is_due),
            links: self.links.step_to_save(links_lead, self.advance(), is_due),
        };
        // A write that fails, or has not returned, may have left either the old or the new.
        self.repair.saved = saved.repair.max(levels.repair);
        self.links.saved = saved.links.max(levels.links);
        (is_due || levels != saved).then_some(levels)
    }

    /// Call it once the `levels` of [`Self::begin_save`] are safely on the disk.
    pub fn end_save(&mut self, levels: Levels) {
        self.repair.saved = levels.repair;
        self.links.saved = levels.links;
    }

    /// How full the two purses are, rounded down.
    pub fn levels(&self) -> Levels {
        let step = |it: &Purse| it.step_below(it.level);
        Levels { repair: step(&self.repair), links: step(&self.links) }
    }

    fn port(&self) -> u64 {
        self.limits.at_port().bandwidth.unwrap_or(0)
    }

    fn advance(&self) -> u64 {
        bytes_in(ADVANCE, self.port())
    }
}

impl Purse {
    fn new(size: u64, saved: u8) -> Self {
        let purse = Self { size, level: 0, saved: saved.min(STEPS) };
        Self { level: purse.saved_bytes(), ..purse }
    }

    fn saved_bytes(&self) -> u64 {
        self.step_bytes() * u64::from(self.saved)
    }

    fn step_bytes(&self) -> u64 {
        (self.size / u64::from(STEPS)).max(1)
    }

    fn step_below(&self, bytes: u64) -> u8 {
        (bytes / self.step_bytes()).min(STEPS.into()) as u8
    }

    fn spendable(&self) -> u64 {
        self.level - self.saved_bytes()
    }

    /// Takes as much of `bytes` as may be spent, and says how much that was.
    fn spend(&mut self, bytes: u64) -> u64 {
        let spent = bytes.min(self.spendable());
        self.level -= spent;
        spent
    }

    /// Takes out what does not fit.
    fn overflow(&mut self) -> u64 {
        self.spend(self.level.saturating_sub(self.size))
    }

    /// The step that leaves `lead` to spend, beside the `advance` that has been let out already.
    fn step_to_save(&self, lead: u64, advance: u64, may_rise: bool) -> u8 {
        let step = self.step_below(self.level.saturating_sub(lead + advance));
        match self.spendable() < lead {
            true => step.min(self.saved),
            false if may_rise => step.max(self.saved),
            false => self.saved,
        }
    }
}

fn bytes_in(time: Duration, rate: u64) -> u64 {
    (time.as_millis() * u128::from(rate) / 1000) as u64
}

fn rate_of(bytes: u64, time: Duration) -> u64 {
    bytes / time.as_secs()
}
