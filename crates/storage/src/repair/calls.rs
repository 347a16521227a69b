//! What holders say to each other about copies. `docs/reference/calls.md` describes each call.
//!
//! Blocks are named by ring position, which a server knows without reading its disk. Only saved
//! copies count. A list that is too long is cut to its limit.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress, CheckedBlock};
pub use shelf_net::safety::Exposed;
use shelf_net::{identity::ServerId, rpc::Call};
pub use shelf_node::calls::repair::{AskExposure, ListCharges, MISSING_REPEATED, Missing};
use shelf_store::Summary;

/// Positions or addresses in one call.
pub const LIST_MAX: usize = 2048;
/// Ranges in one [`Digest`].
pub const RANGES_MAX: usize = 256;
/// Blocks that one call carries.
pub const BLOCKS_MAX: usize = 16;
/// Blocks that one call asks to have proved.
pub const PROOFS_MAX: usize = 64;
/// Blocks in one [`Stranded`].
pub const STRANDED_MAX: usize = 256;

/// How much a server will take. Past anything but `Open`, copies may lie with later candidates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Intake {
    /// It takes what it is offered.
    Open,
    /// It has lately turned blocks away, as it could not have fetched or written them in time.
    Crowded,
    /// Only the space kept for repair is left.
    Reserve,
    /// Full or retiring.
    Closed,
}

/// Why a copy is needed, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// No copy is left, so the block must be decoded. Only [`Rebuild`] asks for that.
    FirstCopy,
    /// One copy is left.
    SecondCopy,
    /// Two copies are left.
    ThirdCopy,
    /// There are three copies, and one is in the wrong place or on a server that is retiring.
    Move,
}

/// Whether a server has a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Possession {
    /// It has no copy that others may count on.
    Lacks,
    /// It has agreed to fetch the block, and not as a mere move.
    Awaits,
    /// It has a saved copy.
    Holds,
}

/// Asks for a summary of each range. The ranges ascend and do not overlap.
#[derive(Serialize, Deserialize)]
pub struct Digest(pub Vec<RangeInclusive<u64>>);

/// The reply to [`Digest`].
#[derive(Serialize, Deserialize)]
pub struct Digests {
    /// How much the server will take.
    pub room: Intake,
    /// Whether its whole store is empty.
    pub is_empty: bool,
    /// For each range: what it holds there, and whether it has agreed to fetch anything there.
    pub summaries: Vec<(Summary, bool)>,
}

/// Asks about single blocks, where summaries differ.
#[derive(Serialize, Deserialize)]
pub struct Which(pub Vec<u64>);

/// Asks a closed server which of these it has yet to hand over. One that is staying says `None`.
#[derive(Serialize, Deserialize)]
pub struct Retiring(pub Vec<u64>);

/// "I can supply these." The reply says which of them the receiver has or will fetch.
#[derive(Serialize, Deserialize)]
pub struct Supply(pub Vec<(u64, Need)>);

/// A [`Supply`] of moves that replace a retiring server's copies, and so may use the reserve.
#[derive(Serialize, Deserialize)]
pub struct TakeOver(pub Vec<u64>);

/// "These have no copy left." The reply says which of them the receiver has or will decode.
#[derive(Serialize, Deserialize)]
pub struct Rebuild(pub Vec<BlockAddress>);

/// "I have the only copy of these, and those who should take them do not answer me."
#[derive(Serialize, Deserialize)]
pub struct Stranded(pub Vec<BlockAddress>);

/// After a refusal: "Was that because my operator has used up its budget with you?"
#[derive(Serialize, Deserialize)]
pub struct IsOverBudget;

/// Fetches blocks from a server that offered to [`Supply`] them. The reply covers as many of the
/// first positions as the sender's cap allows.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    /// The blocks to send.
    pub positions: Vec<u64>,
    /// Moves give way to missing copies.
    pub need: Need,
    /// How long the caller will wait for its turn. A sender that would be later sends nothing.
    pub patience_ms: u32,
}

/// "Look at the copies of your blocks around these positions."
#[derive(Serialize, Deserialize)]
pub struct Nudge(pub Vec<u64>);

/// "I have lost blocks, and cannot tell which."
#[derive(Serialize, Deserialize)]
pub struct Refill;

/// Asks for a [`proof`] of each block, read from disk now.
#[derive(Serialize, Deserialize)]
pub struct Prove {
    /// The blocks to prove.
    pub addresses: Vec<BlockAddress>,
    /// Fresh for each call.
    pub nonce: [u8; 32],
}

/// Asks, for each of these blocks, for another that the server has at the same position.
#[derive(Serialize, Deserialize)]
pub struct Twins(pub Vec<BlockAddress>);

/// Asks, for each of these blocks, whether the server lists its position only for another block.
/// The answer comes from memory.
#[derive(Serialize, Deserialize)]
pub struct Hides(pub Vec<BlockAddress>);

/// From a guard that still has blocks from version 0.2: "store these, and then prove those".
#[derive(Serialize, Deserialize)]
pub struct Drain {
    /// Blocks that the holder lacks.
    pub blocks: Vec<Block>,
    /// What to prove afterwards.
    pub prove: Prove,
}

/// The reply to [`Drain`].
#[derive(Serialize, Deserialize)]
pub struct Drained {
    /// As for [`Prove`].
    pub proofs: Vec<Option<[u8; 32]>>,
    /// Whether the holder has room outside its repair reserve.
    pub has_room: bool,
    /// Whether the guard's operator has used up its budget here.
    pub is_over_budget: bool,
    /// Whether it takes no blocks for now, because repair needs its bandwidth.
    pub is_busy: bool,
}

/// Asks a guard whether it still has blocks from version 0.2. It names no block.
#[derive(Serialize, Deserialize)]
pub struct IsDraining;

/// Takes every byte of the block to make, and is worthless for another server or another time.
pub fn proof(block: &CheckedBlock, prover: &ServerId, nonce: &[u8; 32]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 1 proof of possession");
    hasher.update(nonce).update(prover.as_bytes()).update(&block.data).finalize().into()
}

macro_rules! calls {
    ($($kind:literal: $call:ty => $reply:ty;)*) => {$(
        impl Call for $call {
            const KIND: u8 = $kind;
            type Reply = $reply;
        }
    )*};
}

calls! {
    50: Digest => Digests;
    51: Which => (Intake, Vec<Possession>);
    52: Supply => Vec<bool>;
    53: Pull => Vec<Option<Block>>;
    54: Nudge => ();
    55: Refill => ();
    56: Prove => Vec<Option<[u8; 32]>>;
    57: Drain => Drained;
    58: IsDraining => bool;
    59: Rebuild => Vec<bool>;
    75: Retiring => Option<Vec<bool>>;
    76: Twins => Vec<Option<BlockAddress>>;
    103: Stranded => ();
    115: TakeOver => Vec<bool>;
    116: Hides => Vec<bool>;
    131: IsOverBudget => bool;
}
