//! An allowance is a row of places, one for each token. A *bundle* is one batch's run of them.
//!
//! A steward votes for one bundle in each place. With a majority's votes, any steward signs the batch,
//! and needs no count. So homes that share a pass never split the stewards' signatures between them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};

use super::{KeyId, Period};
use crate::{
    identity::{Identity, ServerId},
    wire,
};

/// The most tokens in one bundle.
pub const BUNDLE_TOKENS_MAX: usize = 128;
/// A bundle can be signed in pieces of this many tokens. That is 4 KB, which a slow lane carries in
/// seconds.
pub const PIECE_TOKENS: usize = 16;
const LABEL: &str = "lanternshelf 6 slot vote";

/// The hash of some blinded tokens.
pub type DrawHash = [u8; 16];

/// A batch's places, and what it is made of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bundle {
    pub places: Range<u32>,
    /// Lets a backup of the home know the bundle for its own.
    pub tag: [u8; 8],
    /// For each key of the time, the hash of each piece as it is blinded for that key.
    pub pieces: Vec<(KeyId, Vec<DrawHash>)>,
}

/// All that a steward keeps of a [`Bundle`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BundleName {
    pub start: u32,
    pub end: u32,
    pub tag: [u8; 8],
    digest: [u8; 16],
}

/// A bundle with the votes that it has so far.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub slot: Bundle,
    pub votes: Vec<(ServerId, Signature)>,
}

/// What a steward votes for.
#[derive(Clone, Copy, Serialize)]
pub struct Ballot {
    pub period: Period,
    pub pass: PassKey,
    pub mark: BundleName,
}

pub fn draw_hash(blinded: &[Bytes]) -> DrawHash {
    short_hash("lanternshelf 2 draw", &blinded)
}

fn short_hash(label: &str, value: &impl Serialize) -> [u8; 16] {
    *blake3::derive_key(label, &wire::encode(value)).first_chunk().expect("a hash has 32 bytes")
}

impl Bundle {
    pub fn name(&self) -> BundleName {
        let digest = short_hash("lanternshelf 6 slot", self);
        BundleName { start: self.places.start, end: self.places.end, tag: self.tag, digest }
    }

    /// `None` if `key` came later than the bundle.
    pub fn pieces_for(&self, key: KeyId) -> Option<&[DrawHash]> {
        self.pieces.iter().find(|(id, _)| *id == key).map(|(_, hashes)| &hashes[..])
    }
}

impl BundleName {
    /// Lower than every bundle that starts at `start`.
    pub fn before(start: u32) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn places(&self) -> Range<u32> {
        self.start..self.end
    }

    pub fn is_sound(&self) -> bool {
        (1..=BUNDLE_TOKENS_MAX).contains(&self.places().len())
    }
}

impl Claim {
    pub fn vote_of(&self, steward: &ServerId) -> Option<&Signature> {
        self.votes.iter().find(|(id, _)| id == steward).map(|(_, vote)| vote)
    }
}

impl Ballot {
    pub fn sign(&self, steward: &Identity) -> Signature {
        steward.sign(LABEL, &wire::encode(self))
    }

    pub fn is_signed(&self, steward: &ServerId, vote: &Signature) -> bool {
        steward.signed(LABEL, &wire::encode(self), vote)
    }
}
