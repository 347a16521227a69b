//! What a client asks of the courier at the far end of its circuit.

use std::{fmt, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{Pass, StripeName, signing::Signature};

use crate::{
    identity::{Identity, ServerId},
    notices::FeedErrand,
    parcel::{Parcel, Recipe},
    permit::{Action, Permit},
    receipt::Nonce,
    roster::Versions,
    token::{Payment, draw::Draw, witness::TokenId},
    wire,
};

/// The most stripes that one [`Errand::Read`] combines: a stack.
pub const READ_STRIPES_MAX: usize = 3;
/// The most names that one [`Errand::Pick`] asks for.
pub const PICK_COUNT_MAX: u8 = 64;
/// A courier answers every errand within this time of starting it, if only with a refusal.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(8);
/// A courier with less bandwidth, in bytes a second, cannot send a stripe's copies in that time.
pub const STORING_BANDWIDTH_MIN: u64 = 1_300_000;
/// The most tokens that one [`Errand::LookUp`] asks about.
pub const LOOK_UP_TOKENS_MAX: usize = 16;
/// The most that an [`Errand::Roster`] brings. A short tail has the time for that on every lane.
pub const ROSTER_BYTES_MAX: usize = 160 * 1024;
/// How long the room that an [`Errand::Room`] was granted stays reserved, unless it is asked again.
pub const ROOM_RESERVED_FOR: Duration = Duration::from_secs(10);

/// How long an upload keeps its room against other publishes, which go to the next holder instead.
pub fn upload_kept_for(grace: Duration) -> Duration {
    grace.min(Duration::from_secs(30))
}

/// A request to a courier. Each may be repeated without harm.
#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    /// The XOR of the same bytes of one column of each stripe. Answer: those `len` bytes.
    Read { stripes: Vec<StripeName>, column: u8, offset: u32, len: u32 },
    /// Stripes to use as randomizers. Answer: a `Vec<StripeName>` of 1 to `count`, fresh ones first.
    Pick { count: u8, permit: Permit },
    /// Writes three unsaved copies of each block of `Stripe::padded(used, filler)`.
    /// Answer: staged `StripeReceipts` for `nonce`.
    Store { name: StripeName, payment: Payment, filler: [u8; 32], nonce: Nonce, used: Bytes },
    /// Makes three copies of each block permanent, after writing whatever is missing.
    /// Answer: sealed `StripeReceipts` for `nonce`.
    Seal { name: StripeName, nonce: Nonce, permit: Permit },
    /// Answer: the stripe's `CopyCounts`.
    Check { name: StripeName },
    /// Puts a stripe's unsaved copies first in line to give way. Answer: nothing.
    Abandon { name: StripeName, permit: Permit },
    /// Asks for a turn at the last room. Answer: a [`RoomAnswer`].
    Room { request: RoomRequest, permit: Permit },
    /// Anything about feeds. Each kind names its answer.
    Feed(FeedErrand),
    /// Pays for a stripe as [`Self::Store`] does, and stores nothing. Answer: a `Voucher`.
    Pay { name: StripeName, payment: Payment },
    /// Passes a request for tokens to a steward. Answer: its encrypted reply, raw.
    Draw { steward: ServerId, draw: Draw },
    /// Asks the witnesses which tokens are spent, and spends none. Answer: a `Vec<bool>`.
    LookUp { tokens: Vec<TokenId>, permit: Permit },
    /// Asks holders for their room. Answer: a `Vec<SignedSlots>` for `nonce`, empty if room is ample.
    Measure { nonce: Nonce, permit: Permit },
    /// Leaves a parcel with its depots. Answer: a `Vec<Receipt>` of theirs.
    Deposit { parcel: Parcel, permit: Permit },
    /// As [`Self::Store`], with the used bytes that `recipe` gives. Answer: an `Assembled`.
    Assemble { name: StripeName, payment: Payment, filler: [u8; 32], nonce: Nonce, recipe: Recipe },
    /// Has another courier run a [`Self::Pick`]. Answer: its [`SignedPick`] for `nonce`.
    PickVia { courier: ServerId, count: u8, nonce: Nonce, permit: Permit },
    /// Answer: the `Vec<Update>` that a node with `versions` lacks, up to [`ROSTER_BYTES_MAX`].
    Roster { versions: Versions },
    /// Has another server run a [`Self::Seal`]. Answer: its [`SecondSeal`] for `nonce`.
    Second { server: ServerId, name: StripeName, nonce: Nonce, permit: Permit },
}

/// A courier's pick, which the courier that passes it on cannot alter.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedPick {
    names: Vec<StripeName>,
    signature: Signature,
}

impl SignedPick {
    const LABEL: &str = "lanternshelf 4 pick";

    /// Signs `names` as the answer to `nonce`.
    pub fn new(identity: &Identity, nonce: &Nonce, names: Vec<StripeName>) -> Self {
        Self { signature: identity.sign(Self::LABEL, &wire::encode(&(nonce, &names))), names }
    }

    /// The names, if `courier` picked them for `nonce`.
    pub fn names(self, courier: &ServerId, nonce: &Nonce) -> Option<Vec<StripeName>> {
        let statement = wire::encode(&(nonce, &self.names));
        courier.signed(Self::LABEL, &statement, &self.signature).then_some(self.names)
    }
}

/// A server's word that it has sealed a stripe itself, and found its receipts enough.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SecondSeal(Signature);

impl SecondSeal {
    const LABEL: &str = "lanternshelf 8 second seal";

    /// Signs for `name` as the answer to `nonce`.
    pub fn new(identity: &Identity, name: &StripeName, nonce: &Nonce) -> Self {
        Self(identity.sign(Self::LABEL, &wire::encode(&(name, nonce))))
    }

    /// Whether `server` signed for this stripe and nonce.
    pub fn is_by(&self, server: &ServerId, name: &StripeName, nonce: &Nonce) -> bool {
        server.signed(Self::LABEL, &wire::encode(&(name, nonce)), &self.0)
    }
}

/// The room that one publish needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomRequest {
    /// Random, and the same in all of the publish's requests on one circuit.
    pub ticket: [u8; 16],
    /// Counts the publish's requests, so that a courier cannot replay one.
    pub serial: u32,
    /// All its new stripes, uploaded or not. Zero gives the room back.
    pub stripes: u32,
}

/// Says that a publish fits. If it would not even by itself, the courier answers [`Refusal::Full`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomAnswer {
    /// Uploads take so little of the room that publishes need not take turns.
    Plenty,
    /// Room is short, and this much is kept from other publishes for [`ROOM_RESERVED_FOR`].
    Reserved,
    /// Other publishes asked first, and leave too little.
    Taken,
}

/// Why a courier did not run an errand, or a holder did not take a block.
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
    #[error("a server could not make sense of the request")]
    Malformed,
    #[error("the token has paid for something else")]
    Spent,
    #[error("too few of the token's witnesses answer")]
    Unwitnessed,
}

/// Raw bytes for a read or a draw; for the other errands, `wire::encode` of the type that each names.
pub type Answer = Result<Bytes, Refusal>;

impl Errand {
    /// A [`Self::Pick`] with its permit.
    pub fn pick(count: u8, pass: &Pass) -> Self {
        Self::Pick { count, permit: Permit::new(pass, Action::Pick) }
    }

    /// A [`Self::Seal`] with its permit.
    pub fn seal(name: StripeName, nonce: Nonce, pass: &Pass) -> Self {
        Self::Seal { name, nonce, permit: Permit::new(pass, Action::Seal(&name, &nonce)) }
    }

    /// A [`Self::Second`] with its permit.
    pub fn second(server: ServerId, name: StripeName, nonce: Nonce, pass: &Pass) -> Self {
        Self::Second { server, name, nonce, permit: Permit::new(pass, Action::Seal(&name, &nonce)) }
    }

    /// A [`Self::Abandon`] with its permit.
    pub fn abandon(name: StripeName, pass: &Pass) -> Self {
        Self::Abandon { name, permit: Permit::new(pass, Action::Abandon(&name)) }
    }

    /// A [`Self::Room`] with its permit.
    pub fn room(request: RoomRequest, pass: &Pass) -> Self {
        Self::Room { request, permit: Permit::new(pass, Action::Room(&request)) }
    }

    /// A [`Self::Measure`] with its permit.
    pub fn measure(nonce: Nonce, pass: &Pass) -> Self {
        Self::Measure { nonce, permit: Permit::new(pass, Action::Measure(&nonce)) }
    }

    /// A [`Self::Deposit`] with its permit.
    pub fn deposit(parcel: Parcel, pass: &Pass) -> Self {
        Self::Deposit { permit: Permit::new(pass, Action::Deposit(&parcel.id)), parcel }
    }

    /// The permit that the errand carries, and what it must be for.
    pub fn permit(&self) -> Option<(&Permit, Action<'_>)> {
        match self {
            Self::Read { .. } | Self::Store { .. } | Self::Check { .. } | Self::Feed(_) => None,
            Self::Pay { .. } | Self::Draw { .. } | Self::Assemble { .. } => None,
            Self::Roster { .. } => None,
            Self::Deposit { parcel, permit } => Some((permit, Action::Deposit(&parcel.id))),
            Self::LookUp { permit, .. } => Some((permit, Action::LookUp)),
            Self::Pick { permit, .. } | Self::PickVia { permit, .. } => {
                Some((permit, Action::Pick))
            }
            Self::Seal { name, nonce, permit } | Self::Second { name, nonce, permit, .. } => {
                Some((permit, Action::Seal(name, nonce)))
            }
            Self::Abandon { name, permit } => Some((permit, Action::Abandon(name))),
            Self::Room { request, permit } => Some((permit, Action::Room(request))),
            Self::Measure { nonce, permit } => Some((permit, Action::Measure(nonce))),
        }
    }

    /// All that may be logged or counted about an errand (R15).
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Read { .. } => "read",
            Self::Pick { .. } => "pick",
            Self::PickVia { .. } => "pick_via",
            Self::Store { .. } => "store",
            Self::Seal { .. } => "seal",
            Self::Second { .. } => "second",
            Self::Check { .. } => "check",
            Self::Feed(_) => "feed",
            Self::Abandon { .. } => "abandon",
            Self::Room { .. } => "room",
            Self::Measure { .. } => "measure",
            Self::Deposit { .. } => "deposit",
            Self::Assemble { .. } => "assemble",
            Self::Pay { .. } => "pay",
            Self::Draw { .. } => "draw",
            Self::LookUp { .. } => "look_up",
            Self::Roster { .. } => "roster",
        }
    }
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
        assert_eq!(encode(&Errand::Check { name }), [&[4][..], &name.0].concat());

        let pass = Pass::from_seed([1; 32]);
        let stamp = pass.stamp(&name);
        assert_eq!(encode(&stamp).len(), 96);
        let payment = Payment::Unlimited(stamp);
        let store = Errand::Store { name, payment, filler, nonce, used: "ab".into() };
        let fields = [&[2][..], &name.0, &[0], &encode(&stamp), &filler, &nonce, b"\x02ab"];
        assert_eq!(encode(&store), fields.concat());

        let request = RoomRequest { ticket: nonce, serial: 5, stripes: 300 };
        let request_bytes = [&nonce[..], &[5, 0xac, 2]].concat();
        let both = [&name.0[..], &nonce].concat();
        let server = ServerId::of(&Identity::from_seed([2; 32]));
        let all_three = [&server.as_bytes()[..], &both].concat();
        for (errand, index, fields, step, subject) in [
            (Errand::pick(200, &pass), 1, &[200][..], 0, &[][..]),
            (Errand::seal(name, nonce, &pass), 3, &both, 1, &both),
            (Errand::second(server, name, nonce, &pass), 16, &all_three, 1, &both),
            (Errand::abandon(name, &pass), 5, &name.0, 2, &name.0),
            (Errand::room(request, &pass), 6, &request_bytes, 3, &request_bytes),
        ] {
            let subject = blake3::derive_key("lanternshelf 2 permit", &[&[step], subject].concat());
            let permit = encode(&pass.stamp(&StripeName(subject)));
            assert_eq!(encode(&errand), [&[index], fields, &permit].concat());
        }

        use Refusal::*;
        let refusals = [NotFound, Busy, Full, BadPass, Unreachable, Malformed, Spent, Unwitnessed];
        assert_eq!(encode(&refusals), [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}
