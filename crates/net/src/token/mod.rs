//! One-use blind tokens, which ration publishing without naming the payer (R22).
//!
//! A token is a fresh signing key that a majority of the stewards have signed blind. It pays for
//! one stripe by stamping its name. `docs/reference/passes.md` gives the rules and the bytes.

pub mod blind;
pub mod bundle;
pub mod draw;
mod issuer;
mod period;
pub mod witness;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{STRIPE_DATA_BYTES, Stamp, StripeName};

pub use self::{
    issuer::{
        Issuer, IssuerKeys, KeyId, PeriodKeys, accepts_permit, majority, published, was_permit_key,
    },
    period::Period,
};

/// How much of a file one token pays for.
pub const TOKEN_BYTES: u64 = STRIPE_DATA_BYTES as u64;

/// What a client offers for a new stripe.
#[derive(Clone, Serialize, Deserialize)]
pub enum Payment {
    /// By a pass that has no limit.
    Unlimited(Stamp),
    /// A token that version 0.3 had first offered, with no salt.
    Token(Token),
    SaltedToken(Token, Salt),
}

/// Drawn when a token is first offered, and erased with it.
///
/// Witnesses sign again for what a token has paid for. Without a salt, anyone with an older copy of
/// the wallet could therefore ask them whether it has paid for a given stripe.
pub type Salt = [u8; 16];

/// What the key of a token signs, to pay for `name`.
pub fn subject(name: &StripeName, salt: Option<Salt>) -> StripeName {
    let salted = |salt: Salt| {
        blake3::derive_key("lanternshelf 4 salted name", &[&name.0[..], &salt].concat())
    };
    salt.map(salted).map_or(*name, StripeName)
}

/// A token, as it is spent on one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    pub period: Period,
    /// The token's own key, and its signature on the stripe's [`subject`]. A courier that sees it
    /// therefore cannot spend it on another stripe.
    pub stamp: Stamp,
    /// Stewards' signatures on that key, in ascending order of key id.
    pub signatures: Vec<(KeyId, Bytes)>,
}

impl Token {
    /// Whether it was made out for `subject`, and a majority of today's stewards issued it.
    #[cfg(not(target_family = "wasm"))]
    pub fn is_genuine(&self, roster: &crate::roster::Roster, subject: &StripeName) -> bool {
        let is_signed_by = |issuer: &&Issuer| {
            let signature = self.signatures.iter().find(|(id, _)| *id == issuer.key_id());
            signature.is_some_and(|(_, it)| issuer.keys.tokens.signed(&self.stamp.pass, it))
        };
        self.stamp.covers(subject)
            && Issuer::all(roster, self.period).iter().filter(is_signed_by).count()
                >= majority(roster)
    }
}
