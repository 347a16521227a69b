//! What couriers and other holders ask a holder. `docs/reference/calls.md` describes each call.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress, StripeName};
use shelf_net::{
    errand::{Refusal, RoomRequest},
    permit::Permit,
    receipt::{Nonce, Receipt, Stage},
    room::{SignedSlots, Slots},
    rpc::Call,
    token::witness::Voucher,
};

/// The longest wait for the answer to a [`Put`] or a [`Confirm`].
pub const WRITE_CALL_MAX: Duration = Duration::from_secs(6);

/// The most stripes in the answer to one [`PickRandomizers`].
pub const RANDOMIZERS_MAX: u8 = 16;

/// The most blocks in one [`Holdings`].
pub const HOLDINGS_MAX: usize = 1024;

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

/// Why a block is sent, which decides what the holder demands and signs for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A new stripe, which stays unsaved until its seal.
    Upload(Voucher),
    /// A copy that a seal found missing.
    Seal(Permit),
    /// A copy that a read found missing.
    WriteBack,
    /// A copy that a seal found missing, with two other holders' sealed receipts for it.
    Vouched(Permit, [Receipt; 2]),
}

/// Asks for a receipt for a block that is already held. The holder reads it back first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub address: BlockAddress,
    pub nonce: Nonce,
    /// With a permit, the copy becomes permanent and the receipt says sealed.
    pub seal: Option<Permit>,
}

/// Asks whether a block is listed. It queues for the disk as a [`Get`] does, and reads nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Has {
    pub address: BlockAddress,
}

/// Like [`Has`] for many blocks. It waits for nothing, and keeps no upload from giving way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings(pub Vec<BlockAddress>);

/// Asks for a block's worth of padding, which leaves TCP's window as a real block would.
/// A holder whose bandwidth is in use sends none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenWindow;

/// A [`Has`] that also waits for the holder's bandwidth, or is refused, as a [`Get`] would be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MimicGet {
    pub address: BlockAddress,
}

/// A holder's word on one block. It proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Held {
    No,
    Unsaved,
    Saved,
}

/// Asks for randomizers. Each comes with whether it is fresh: not yet reused by any file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PickRandomizers {
    /// Fresh stripes come first, and are then kept from other publishers for a while.
    pub count: u8,
    pub permit: Permit,
}

/// Asks leave to write a block back, so that of all who noticed it missing, one sends it (R13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskToWriteBack {
    pub address: BlockAddress,
}

/// Asks how much room there is for publishes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeRoom;

/// Like [`FreeRoom`], for a client that must be able to check the answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedFreeRoom(pub Nonce);

/// Reserves a share of the network's last room for a publish.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveRoom {
    pub request: RoomRequest,
    pub permit: Permit,
    /// The stripes that fit in the whole network, as the caller has just measured it.
    pub room: u32,
}

/// Says that the publish which uploaded a stripe has given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub stripe: StripeName,
    pub permit: Permit,
}

impl Reason {
    /// What the receipt for such a write says.
    pub fn stage(&self) -> Stage {
        if matches!(self, Self::Upload(_)) { Stage::Staged } else { Stage::Sealed }
    }
}

impl Call for Get {
    const KIND: u8 = 10;
    type Reply = Option<Block>;
}

impl Call for Put {
    const KIND: u8 = 11;
    type Reply = Result<Receipt, Refusal>;
}

impl Call for Confirm {
    const KIND: u8 = 12;
    type Reply = Result<Receipt, Refusal>;
}

impl Call for Has {
    const KIND: u8 = 13;
    type Reply = Held;
}

impl Call for Holdings {
    const KIND: u8 = 78;
    type Reply = Vec<Held>;
}

impl Call for OpenWindow {
    const KIND: u8 = 221;
    type Reply = Vec<u8>;
}

impl Call for MimicGet {
    const KIND: u8 = 73;
    type Reply = Held;
}

impl Call for PickRandomizers {
    const KIND: u8 = 14;
    type Reply = Vec<(StripeName, bool)>;
}

impl Call for AskToWriteBack {
    const KIND: u8 = 15;
    /// Whether the caller should send it now.
    type Reply = bool;
}

impl Call for FreeRoom {
    const KIND: u8 = 16;
    type Reply = Slots;
}

impl Call for ReserveRoom {
    const KIND: u8 = 17;
    type Reply = Result<(), Refusal>;
}

impl Call for Abandon {
    const KIND: u8 = 18;
    type Reply = ();
}

impl Call for SignedFreeRoom {
    const KIND: u8 = 19;
    /// Without the uploads under way, and with them. The courier passes one on.
    type Reply = [SignedSlots; 2];
}
