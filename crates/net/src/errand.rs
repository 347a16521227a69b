//! What a client asks of the courier at the far end of its circuit.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{Pass, StripeName, pass::Stamp};

use crate::handover::Turn;

/// The most stripes that one [`Errand::Read`] combines: a stack.
pub const READ_STRIPES_MAX: usize = 3;
/// The most names that one [`Errand::Pick`] asks for.
pub const PICK_COUNT_MAX: u8 = 64;

/// A request to a courier. Each may be repeated without harm.
#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    /// The XOR of the same bytes of one column of each stripe. Answer: those `len` bytes.
    Read { stripes: Vec<StripeName>, column: u8, offset: u32, len: u32 },
    /// Stripes to use as randomizers. Answer: a `Vec<StripeName>` of 1 to `count`, fresh ones first.
    Pick { count: u8 },
    /// Writes `Stripe::padded(used, filler)` to the middle and courier houses.
    /// Answer: `StripeReceipts` for `nonce`.
    Store { name: StripeName, stamp: Stamp, filler: [u8; 32], nonce: [u8; 16], used: Bytes },
    /// Has all three houses vouch for a stripe, after writing whatever is missing. Guards see when.
    /// Answer: `StripeReceipts` for `nonce`.
    Place { name: StripeName, nonce: [u8; 16] },
    /// Answer: a `Vec<u8>` of the copies seen of each column. Guards are not asked (R10).
    Check { name: StripeName },
    /// Has three operators outside the guards' house vouch for a stripe, after writing whatever is
    /// missing. Guards hear of it at `turn`. Answer: `StripeReceipts` for `nonce`.
    Seal { name: StripeName, nonce: [u8; 16], turn: Turn, permit: Stamp },
}

/// Why a courier did not run an errand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the network's servers do not have this data")]
    NotFound,
    #[error("the network is too busy")]
    Busy,
    #[error("the network's disks are full")]
    Full,
    #[error("the network does not accept this pass")]
    BadPass,
    #[error("too few of the network's servers answer")]
    Unreachable,
    #[error("a courier could not make sense of the request")]
    Malformed,
    #[error("the network's disks are full until the next handover")]
    Lent,
}

/// Raw bytes for a read; for the other errands, `wire::encode` of the type that each names.
pub type Answer = Result<Bytes, Refusal>;

impl Errand {
    pub fn seal(name: StripeName, nonce: [u8; 16], turn: Turn, pass: &Pass) -> Self {
        Self::Seal { name, nonce, turn, permit: pass.stamp(&permit_subject(&name, &nonce)) }
    }

    /// All that may be logged or counted about an errand (R15).
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Read { .. } => "read",
            Self::Pick { .. } => "pick",
            Self::Store { .. } => "store",
            Self::Place { .. } => "place",
            Self::Seal { .. } => "seal",
            Self::Check { .. } => "check",
        }
    }
}

/// What a seal's permit is a stamp on. A seal borrows room, and every holder knows a stripe's own stamp.
pub fn permit_subject(name: &StripeName, nonce: &[u8; 16]) -> StripeName {
    StripeName(blake3::derive_key("lanternshelf 1 seal permit", &[&name.0[..], nonce].concat()))
}

impl fmt::Debug for Errand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.kind())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::encode;

    #[test]
    fn the_layout_is_pinned() {
        let (name, filler, nonce) = (StripeName([7; 32]), [8; 32], [9; 16]);
        let read = Errand::Read { stripes: vec![name], column: 23, offset: 5, len: 300 };
        assert_eq!(encode(&read), [&[0, 1][..], &name.0, &[23, 5, 0xac, 2]].concat());
        assert_eq!(encode(&Errand::Pick { count: 200 }), [1, 200]);

        let stamp = Pass::from_seed([1; 32]).stamp(&name);
        assert_eq!(encode(&stamp).len(), 96);
        let store = Errand::Store { name, stamp, filler, nonce, used: "ab".into() };
        let fields = [&[2][..], &name.0, &encode(&stamp), &filler, &nonce, b"\x02ab"];
        assert_eq!(encode(&store), fields.concat());
        assert_eq!(encode(&Errand::Place { name, nonce }), [&[3][..], &name.0, &nonce].concat());
        assert_eq!(encode(&Errand::Check { name }), [&[4][..], &name.0].concat());
        let seal = Errand::Seal { name, nonce, turn: Turn::Odd, permit: stamp };
        assert_eq!(encode(&seal), [&[5][..], &name.0, &nonce, &[1], &encode(&stamp)].concat());

        use Refusal::*;
        assert_eq!(
            encode(&[NotFound, Busy, Full, BadPass, Unreachable, Malformed, Lent]),
            [0, 1, 2, 3, 4, 5, 6]
        );
    }
}
