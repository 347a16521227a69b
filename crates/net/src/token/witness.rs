//! Who watches that a token is spent once, and the proof that they did.
//!
//! A token's *witnesses* have the twelve seats of its group, and seven must sign for a stripe.

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, Stamp, StripeName, signing::Signature};

use crate::{
    identity::{Identity, ServerId},
    roster::{Member, PassState, Roster},
    seats::{Group, Seats, SeatsId},
};

/// With a tenth of the holders down at random, a quorum is missing 5 times in 10,000.
pub const WITNESSES: usize = 12;
const LABEL: &str = "lanternshelf 4 token spent";

/// How witnesses remember a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 16]);

/// What a witness signs: that a token pays for one stripe and nothing else.
#[derive(Clone, Copy)]
pub struct Spending<'a> {
    pub token: TokenId,
    pub seats: SeatsId,
    pub name: &'a StripeName,
}

/// Shows a holder that a stripe is paid for. It is never stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voucher {
    /// By a pass that has no limit.
    Unlimited(Stamp),
    /// By a token, with the signatures of witnesses that all had the same seats in mind.
    Witnessed(TokenId, SeatsId, Vec<(ServerId, Signature)>),
}

impl TokenId {
    /// The id of the token with this key.
    pub fn of(token: &PassKey) -> Self {
        let hash = blake3::derive_key("lanternshelf 2 token id", &token.0.0);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn group(&self) -> Group {
        Group::of(&self.0)
    }

    /// Among three operators they have deputies, so that one bad disk stops no token.
    pub fn witnesses(&self, roster: &Roster) -> Seats {
        let seats = Seats::of(roster, self.group(), WITNESSES);
        seats.with_deputies(roster, self.group()).unwrap_or(seats)
    }
}

impl Spending<'_> {
    pub fn sign(&self, witness: &Identity) -> Signature {
        witness.sign(LABEL, &self.message())
    }

    pub fn is_signed(&self, witness: &ServerId, signature: &Signature) -> bool {
        witness.signed(LABEL, &self.message(), signature)
    }

    fn message(&self) -> Vec<u8> {
        [&self.token.0[..], &self.seats.0, &self.name.0].concat()
    }
}

impl Voucher {
    /// Whether this shows that `name` is paid for. A voucher outlasts a change of seats if a
    /// quorum of its signers keep theirs.
    pub fn covers(&self, roster: &Roster, name: &StripeName) -> bool {
        match self {
            Self::Unlimited(stamp) => {
                roster.pass(&stamp.pass) == PassState::Current && stamp.covers(name)
            }
            Self::Witnessed(token, seats, signatures) => {
                let spending = Spending { token: *token, seats: *seats, name };
                let has_signed = |witness: &&Member| {
                    let own = signatures.iter().find(|(id, _)| *id == witness.id());
                    own.is_some_and(|(id, signature)| spending.is_signed(id, signature))
                };
                let witnesses = token.witnesses(roster);
                let mut signers = witnesses.members().iter().filter(has_signed);
                signers.nth(witnesses.quorum() - 1).is_some()
            }
        }
    }
}
