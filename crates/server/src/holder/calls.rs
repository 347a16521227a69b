//! What other servers ask a holder.

use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress, StripeName};
use shelf_net::{
    handover::Turn,
    receipt::{Nonce, Receipt},
    rpc::Call,
};

/// The most stripes in the answer to one [`Offer`].
pub const OFFER_MAX: u8 = 16;

/// Asks for a block. `None` is never proof that it is gone (R5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Get {
    pub address: BlockAddress,
}

/// Stores a block. The receipt comes once it is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub block: Block,
    pub reason: Reason,
    pub nonce: Nonce,
}

/// Asks for a receipt for a block that is already held. The holder reads it back first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub address: BlockAddress,
    pub nonce: Nonce,
    pub sealing: Sealing,
}

/// Whether a call ends a publish, and when guards may then know of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sealing {
    No,
    Now,
    At(Turn),
}

/// Asks whether a block is listed. It costs no disk work, and proves nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Has {
    pub address: BlockAddress,
}

/// Asks for randomizers. Each comes with whether it is fresh: not yet reused by any file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub count: u8,
    /// Whether to put fresh stripes first, which keeps them from other publishers for a while.
    pub fresh: bool,
}

/// Asks leave to send a missing copy, so that it is sent about once (R13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub address: BlockAddress,
}

/// Asks what room there is for the blocks of one stripe, named by their positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spare(pub Vec<u64>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spared {
    /// Free for publishes. Counted only up to one stripe, or it would show every write.
    pub slots: u8,
    /// Whether it is that short of room, and expects more at a handover.
    pub has_loans: bool,
    pub held: Vec<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The upload of a publish.
    Stage,
    /// The end of a publish that guards may see.
    Place,
    /// Repair or write-back, which may use the room that publishes may not.
    Repair,
    /// The end of a publish, which guards hear of at this handover.
    Seal(Turn),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claimed {
    Have,
    /// Send it now.
    Go,
    /// Someone else is sending it.
    Wait,
    /// Try the next candidate.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PutRefusal {
    /// Also the answer of a holder that is retiring, or whose disk refuses writes.
    #[error("the holder has no room")]
    Full,
    #[error("the holder has too many writes waiting")]
    Busy,
    #[error("the block's pass is not accepted")]
    BadPass,
    #[error("the block does not match its name")]
    BadBlock,
    #[error("the ring does not allow this holder for the block")]
    Misplaced,
    #[error("the holder has no room until copies that it holds for the guards have gone to them")]
    Lent,
}

impl Reason {
    pub fn sealing(self) -> Sealing {
        match self {
            Self::Stage | Self::Repair => Sealing::No,
            Self::Place => Sealing::Now,
            Self::Seal(turn) => Sealing::At(turn),
        }
    }
}

impl Call for Get {
    const KIND: u8 = 10;
    type Reply = Option<Block>;
}

impl Call for Put {
    const KIND: u8 = 11;
    type Reply = Result<Receipt, PutRefusal>;
}

impl Call for Confirm {
    const KIND: u8 = 12;
    type Reply = Option<Receipt>;
}

impl Call for Has {
    const KIND: u8 = 13;
    type Reply = bool;
}

impl Call for Offer {
    const KIND: u8 = 14;
    type Reply = Vec<(StripeName, bool)>;
}

impl Call for Claim {
    const KIND: u8 = 15;
    type Reply = Claimed;
}

impl Call for Spare {
    const KIND: u8 = 16;
    type Reply = Spared;
}
