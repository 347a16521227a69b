//! How stewards and guards ask a server how full it is, and stewards how its blocks are.

use serde::{Deserialize, Serialize};
use shelf_net::{
    room::Slots,
    rpc::Call,
    safety::{CopyCounts, Exposed},
};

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

/// Asks a holder what repair would take of it. It answers a steward or a guard.
#[derive(Serialize, Deserialize)]
pub struct AskRepairMeans;

impl Call for AskRepairMeans {
    const KIND: u8 = 182;
    type Reply = Option<RepairMeans>;
}

/// What a holder has to repair from, and how fast it may.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RepairMeans {
    /// The bytes of its blocks.
    pub stored: u64,
    /// The bytes a second that its volunteer and its steady lanes leave. `None` is no limit.
    pub rate: Option<u64>,
}

/// Asks a holder whether anything is short. It answers only a steward.
#[derive(Serialize, Deserialize)]
pub struct AskCondition;

impl Call for AskCondition {
    const KIND: u8 = 183;
    type Reply = Option<Condition>;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub copies: Counted,
    pub spares: SpareDuty,
    /// As it tells couriers.
    pub room: Slots,
}

/// What a holder has found by asking the others that should have its blocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counted {
    pub exposed: Exposed,
    pub counts: CopyCounts,
    /// How many holders were present in the last roster that it has acted on.
    pub holders: usize,
    /// Whether a loss has touched blocks that it has not counted since.
    pub is_behind: bool,
}

/// What a holder owes for spare copies: the worst that holds. Worse ones sort later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpareDuty {
    /// It owes nothing.
    Done,
    /// It owes nothing, since a fleet of 27 holders or fewer gives no spare copies.
    FleetTooSmall,
    /// It has yet to give copies that are due. That ends by itself.
    Giving,
    /// One operator runs every holder, so nobody can keep its copies.
    NoKeepers,
    /// It has yet to look at all the copies on its disk. That ends by itself.
    Unknown,
    /// It keeps copies that may be their blocks' last, and has not saved them yet.
    Restoring,
}
