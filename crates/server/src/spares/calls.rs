//! What holders ask each other about spare copies. `docs/reference/calls.md` describes each call.

use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress, StripeName};
use shelf_net::rpc::Call;

/// The most positions in one [`Offer`].
pub const OFFER_MAX: usize = 256;

/// How a giver wants its copies kept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// Known only to the giver's memory and to this keeper, so that its key alone asks in vain.
    pub ticket: u32,
    /// Whether the block was lately published, read or sought. Other copies give way to it.
    pub is_wanted: bool,
    /// For how long, up to [`super::LEASE`].
    pub seconds: u32,
}

/// Renews the caller's copies at these positions, and asks whether to send those that are lacking.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub terms: Terms,
    pub positions: Vec<u64>,
}

/// A keeper's word on one offer. It is the same whatever copies others have given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    Renewed,
    Send,
    NoRoom,
}

/// Gives a spare copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Give {
    pub terms: Terms,
    pub block: Block,
}

/// Says that several couriers have read this stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted(pub StripeName);

/// Asks the callee to get up to 24 blocks: from their public holders, or else from its own disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seek(pub Vec<BlockAddress>);

/// Asks one of a block's first candidates to serve it from memory for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shelter(pub Block);

impl Call for Offer {
    const KIND: u8 = 210;
    type Reply = Vec<Word>;
}

impl Call for Give {
    const KIND: u8 = 211;
    /// Whether it was taken. It is not yet on the disk.
    type Reply = bool;
}

impl Call for Wanted {
    const KIND: u8 = 212;
    type Reply = ();
}

impl Call for Seek {
    const KIND: u8 = 213;
    type Reply = Vec<Block>;
}

impl Call for Shelter {
    const KIND: u8 = 214;
    type Reply = ();
}
