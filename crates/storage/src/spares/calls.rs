//! What holders ask each other about spare copies. `docs/reference/calls.md` describes each call.
//!
//! Version 0.7 used the kinds 210 to 212, and version 0.8 used 218.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::{Block, BlockAddress};
use shelf_net::rpc::Call;

use super::{Due, bookmark::Bookmark, lead::Lead};

/// What a copy may push out of a full keeper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// Only an older copy whose block has two newer ones.
    Polite,
    /// An older copy whose block has one newer. Several keepers have had no room.
    Insistent,
    /// Any older copy, even one of version 0.7 in an overfull fleet. The block's holders have failed.
    PassedOn,
}

/// Asks whether to send the copy that is due at this moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub due: Due,
    pub urgency: Urgency,
}

/// A keeper's word on an offer. It is the same whether or not it has the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    Send,
    /// Another keeper may have room.
    NoRoom,
    /// If it had come when it was due, it would have given way by now. So it is not given at all,
    /// or a new block would have more copies than an old one (R2).
    TooOld,
}

/// Gives a spare copy, as that of `round`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Give {
    pub round: u32,
    pub urgency: Urgency,
    pub block: Block,
}

/// Says that the caller has started on an empty disk, and so has lost the copies that it kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Emptied;

/// Says that the blocks at these positions are new, in case the callee has restarted since their upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remind(pub Vec<u64>);

/// Asks for the callee's date, and how far it keeps ahead of the timetable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskBearings;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bearings {
    /// Since 1970, by the callee's own clock. No value is too large to reckon with.
    minutes: u32,
    pub(super) lead: Lead,
    /// By which its copies end.
    pub(super) steady_date: Duration,
    /// How far it had come before the ring last changed, if that was just now.
    pub(super) given_to: Due,
}

impl Bearings {
    pub(super) fn new(date: Duration, bookmark: &Bookmark, given_to: Due) -> Self {
        let minutes = (date.as_secs() / 60).try_into().unwrap_or(u32::MAX);
        Self { minutes, lead: bookmark.lead, steady_date: bookmark.steady_date, given_to }
    }

    pub(super) fn date(&self) -> Duration {
        Duration::from_secs(60 * u64::from(self.minutes))
    }
}

/// Asks the callee to get up to 24 blocks: from their public holders, or else from its own disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seek(pub Vec<BlockAddress>);

/// Asks one of a block's first candidates to serve it from memory for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shelter(pub Block);

impl Call for Seek {
    const KIND: u8 = 213;
    type Reply = Vec<Block>;
}

impl Call for Shelter {
    const KIND: u8 = 214;
    type Reply = ();
}

impl Call for Offer {
    const KIND: u8 = 215;
    type Reply = Word;
}

impl Call for Give {
    const KIND: u8 = 216;
    /// Whether it was taken. It is not yet on the disk.
    type Reply = bool;
}

impl Call for Emptied {
    const KIND: u8 = 217;
    type Reply = ();
}

impl Call for Remind {
    const KIND: u8 = 219;
    /// Whether it has no copy of them left to give.
    type Reply = bool;
}

impl Call for AskBearings {
    const KIND: u8 = 220;
    type Reply = Bearings;
}
