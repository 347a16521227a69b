//! Proof that a publish's action comes from someone with a pass. It adds no data, so it is free.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_format::{Pass, PassKey, Stamp, StripeName};

use crate::{
    errand::{Refusal, RoomRequest},
    parcel::ParcelId,
    receipt::Nonce,
    roster::{PassState, Roster},
    token, wire,
};

/// An action that only a publisher may take.
#[derive(Clone, Copy, Serialize)]
pub enum Action<'a> {
    /// Learning which stripes to use as randomizers.
    Pick,
    /// Making a stripe permanent.
    Seal(&'a StripeName, &'a Nonce),
    /// Giving up the room of a stripe that was never sealed.
    Abandon(&'a StripeName),
    /// Asking for a turn at the last room.
    Room(&'a RoomRequest),
    /// Asking which tokens are spent.
    LookUp,
    /// Asking how much room there is.
    Measure(&'a Nonce),
    /// Leaving a parcel with its depots.
    Deposit(&'a ParcelId),
}

/// A pass's signature on one [`Action`]. Couriers and holders both check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit(Stamp);

impl Permit {
    /// Signs `action`.
    pub fn new(pass: &Pass, action: Action<'_>) -> Self {
        Self(pass.stamp(&action.subject()))
    }

    /// Succeeds if a publisher signed `action`. `now` is the time since 1970.
    pub fn check(&self, roster: &Roster, now: Duration, action: Action<'_>) -> Result<(), Refusal> {
        let Self(stamp) = self;
        let is_good = is_publisher(roster, &stamp.pass, now) && stamp.covers(&action.subject());
        is_good.then_some(()).ok_or(Refusal::BadPass)
    }
}

/// Whether `key` is a current pass with no limit, or a key that all reporters share for `now`'s period.
pub fn is_publisher(roster: &Roster, key: &PassKey, now: Duration) -> bool {
    roster.pass(key) == PassState::Current || token::accepts_permit(roster, key, now)
}

impl Action<'_> {
    /// Never a stripe's own name, because every holder knows the stamp on that.
    fn subject(&self) -> StripeName {
        StripeName(blake3::derive_key("lanternshelf 2 permit", &wire::encode(self)))
    }
}
