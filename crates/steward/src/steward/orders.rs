//! What the person who runs a steward can tell it. Only the steward's own key may make these calls.

use serde::{Deserialize, Serialize};
use shelf_format::pass::PassKey;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Bound, House, Listing, Member, PASSES_MAX, POINTS_MAX, Vote},
    rpc::Call,
};

use super::{Distrust, FleetUsage};

/// Has this steward vote. The roster follows once a majority have had the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// The salt is used only if no steward has drawn one for this server yet. A new server is silent
    /// until it answers, and one with a new address stays at its old one until it answers at the new.
    Admit(Member),
    /// Like `Admit`, but refused if it is a change that the volunteer no longer asks for.
    Approve(Listing),
    /// Votes as another steward has.
    Second(Vote),
    Revoke(ServerId),
    /// With `replace`, every other pass is retired.
    AcceptPass {
        key: PassKey,
        replace: bool,
    },
    RetirePass(PassKey),
    /// The address of the feed that clients follow by default.
    FrontPage(Option<Vec<u8>>),
    /// Backs this as the next set of stewards. Backing the present set withdraws a vote.
    Stewards(Vec<Contact>),
}

/// Orders to carry out together. With none, the steward only drops the applications that are granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders(pub Vec<Order>);

impl Call for Orders {
    const KIND: u8 = 32;
    /// What came of each order. One that is refused does not stop the others.
    type Reply = Result<Vec<Result<(), OrderError>>, OrderError>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OrderError {
    #[error("only the steward's own key can give it orders")]
    NotOwner,
    #[error("this key is not a steward of the network")]
    NotSteward,
    #[error(
        "the steward has not caught up since it started. It must first hear from most of the \
         servers or from a majority of the stewards; `lanternshelf steward status` says more"
    )]
    CatchingUp,
    #[error("that address is not public, and the network is not marked private")]
    Address,
    #[error("that is a steward's key; a server needs a key of its own")]
    Steward,
    #[error("the roster does not have it; `lanternshelf steward status --all` shows what it has")]
    Unknown,
    #[error("that pass was retired, and stays so; issue a new one")]
    Retired,
    #[error("that is a server's key; a steward needs a key of its own")]
    Server,
    #[error("that change cannot be made: {0}")]
    Stewards(String),
    #[error(
        "{0} votes that wait would have a majority among those stewards, so the change would decide \
         them too. Second them or take them back first"
    )]
    WouldDecide(usize),
    #[error(transparent)]
    Bound(#[from] Bound),
    #[error("the roster is full")]
    Full,
    #[error("this operator's servers are in the {0} house, and all must be in one")]
    OtherHouse(House),
    #[error(
        "it is out of range: a server has 1 to {POINTS_MAX} ring points, and a bandwidth of more \
         than 0 and at most 100 Gbit/s. A port speed lies between its bandwidth and that"
    )]
    Range,
    #[error("the steward cannot save its vote, so nothing changed; check its disk and log")]
    Disk,
    #[error("the volunteer has withdrawn this change, or asked for another")]
    Withdrawn,
    #[error(
        "the server does not answer, so its volunteer may have withdrawn this change. Try again \
         when it runs, or use `steward admit`"
    )]
    Unconfirmed,
    #[error("the stewards have decided otherwise since")]
    Overtaken,
    #[error("a network has at most {PASSES_MAX} reporters' passes")]
    TooManyPasses,
    #[error("an allowance is between 512 KiB and 32 GiB. Give its unit, as in 256MiB")]
    Allowance,
    #[error(
        "this steward has a vote on that server that waits, and this would replace it. Have the \
         others second it first, or take it back"
    )]
    OwnVoteWaits,
}

/// Asks how the steward is doing.
#[derive(Serialize, Deserialize)]
pub struct Inquiry;

impl Call for Inquiry {
    const KIND: u8 = 33;
    type Reply = Result<Report, OrderError>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub caught_up: bool,
    pub distrust: Option<Distrust>,
    /// Servers that this steward still lists as present, though they do not answer.
    pub overdue: Vec<ServerId>,
    /// Other stewards that answered their last probe.
    pub stewards_heard: Vec<ServerId>,
    /// How many applications wait.
    pub applications: usize,
    /// The latest sums over the fleet.
    pub usage: Option<FleetUsage>,
    /// The operators that holders have charged for copies.
    pub unpaid: Vec<super::Unpaid>,
    /// One for each of the last 30 days, oldest first, and for today.
    pub days: Vec<FleetUsage>,
}
