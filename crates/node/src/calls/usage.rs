//! How stewards and guards ask a server how full it is.

use serde::{Deserialize, Serialize};
use shelf_net::rpc::Call;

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
