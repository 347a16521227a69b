//! What stewards tell and ask holders about repair.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::{Operator, Tag},
    rpc::Call,
    safety::Exposed,
};

/// How often a steward says again who is [`Missing`].
pub const MISSING_REPEATED: Duration = Duration::from_secs(60);
/// For how long a steward tries to pass on a [`ReportLoss`], and a holder waits for a majority to.
pub const REPORT_KEPT_FOR: Duration = Duration::from_secs(300);

/// In a small network a quarter is so few servers that they may well have failed together.
const MISSING_ALLOWED_MIN: usize = 3;

/// From a steward: "These have been gone for the grace period, and are too many to drop yet."
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing(pub BTreeSet<Tag>);

/// To a steward: "I have lost blocks, and cannot tell which. Tell the other servers."
/// A holder that tells them itself makes the same call to guards.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportLoss {
    /// Whether the caller has started on an empty disk, and so has lost its spare copies too.
    pub was_emptied: bool,
}

/// From a steward: "These holders have made a [`ReportLoss`] since I last told you."
#[derive(Serialize, Deserialize)]
pub struct Reported(pub Vec<(ServerId, ReportLoss)>);

/// Asks what a holder has charged to each operator. It tells only a steward.
#[derive(Serialize, Deserialize)]
pub struct ListCharges;

/// Asks a steward what the caller last answered to [`ListCharges`].
#[derive(Serialize, Deserialize)]
pub struct RecallCharges;

/// Asks how many of a holder's blocks are less safe than they should be. It tells only a steward.
#[derive(Serialize, Deserialize)]
pub struct AskExposure;

/// What one holder has charged to one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub operator: Operator,
    /// Less what has been refilled since.
    pub copies: u64,
    /// The same for those that went into the room that publishes leave.
    pub in_reserve: u64,
    pub limit: u64,
    /// Whether it has lately turned copies down.
    pub refuses: bool,
}

/// Whether so many of `all` servers are `missing` that the fault may be the observer's.
pub fn are_many(missing: usize, all: usize) -> bool {
    missing > (all / 4).max(MISSING_ALLOWED_MIN)
}

impl Call for ListCharges {
    const KIND: u8 = 130;
    type Reply = Vec<Charge>;
}

impl Call for RecallCharges {
    const KIND: u8 = 133;
    type Reply = Vec<Charge>;
}

impl Call for AskExposure {
    const KIND: u8 = 132;
    type Reply = Option<Exposed>;
}

impl Call for Missing {
    const KIND: u8 = 205;
    type Reply = ();
}

impl Call for ReportLoss {
    const KIND: u8 = 206;
    /// Whether it will be passed on.
    type Reply = bool;
}

impl Call for Reported {
    const KIND: u8 = 207;
    type Reply = ();
}
