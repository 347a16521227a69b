//! The pass: the right to publish, with no limit or within an allowance.

use bech32::Hrp;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    pasted::{self, Flaw},
    signing::{PublicKey, Signature, SigningKey},
    stripe::StripeName,
};

const PREFIX: Hrp = Hrp::parse_unchecked("shelfpass");
const UNLIMITED: u8 = 1;
const RATIONED: u8 = 2;
const ID_PREFIX: Hrp = Hrp::parse_unchecked("reporter");
const ID_VERSION: u8 = 1;
const STAMP_LABEL: &str = "lanternshelf 1 stamp";

/// The right to add data. It cannot be printed, and is wiped on drop.
pub struct Pass {
    key: SigningKey,
    is_rationed: bool,
}

/// How the roster names a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PassKey(pub PublicKey);

/// A pass's or a token's signature on a stripe's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub pass: PassKey,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PassError {
    #[error("this is not a pass: a pass starts with \"shelfpass1\". Ask a steward for one")]
    Missing,
    #[error("the pass is damaged: a character is wrong or missing. Copy it again")]
    Damaged,
    #[error("the pass was made by a newer Lanternshelf. Update the program")]
    Newer,
}

impl Pass {
    /// A pass with no limit, which stamps new stripes itself. A token's key is one too.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { key: SigningKey::from_seed(seed), is_rationed: false }
    }

    /// A reporter's pass, which only draws tokens from the stewards.
    pub fn rationed(seed: [u8; 32]) -> Self {
        Self { is_rationed: true, ..Self::from_seed(seed) }
    }

    /// Finds the pass in `text`, which may hold other words and any line endings.
    pub fn parse(text: &str) -> Result<Self, PassError> {
        let find = |version| pasted::best::<32>(text, PREFIX, version);
        match (find(UNLIMITED), find(RATIONED)) {
            (Some(Ok(seed)), _) => Ok(Self::from_seed(*seed)),
            (_, Some(Ok(seed))) => Ok(Self::rationed(*seed)),
            (_, Some(Err(Flaw::Damaged))) => Err(PassError::Damaged),
            (_, Some(Err(Flaw::Newer))) => Err(PassError::Newer),
            (_, None) => Err(PassError::Missing),
        }
    }

    /// Whether it is a reporter's, with an allowance.
    pub fn is_rationed(&self) -> bool {
        self.is_rationed
    }

    /// The secret, as people pass it on.
    pub fn expose_text(&self) -> Zeroizing<String> {
        let version = if self.is_rationed { RATIONED } else { UNLIMITED };
        pasted::encode(PREFIX, version, self.key.expose_seed())
    }

    /// The public half.
    pub fn key(&self) -> PassKey {
        PassKey(self.key.public())
    }

    /// Signs `name`.
    pub fn stamp(&self, name: &StripeName) -> Stamp {
        Stamp { pass: self.key(), signature: self.key.sign(STAMP_LABEL, &name.0) }
    }
}

impl Clone for Pass {
    fn clone(&self) -> Self {
        Self { is_rationed: self.is_rationed, ..Self::from_seed(*self.key.expose_seed()) }
    }
}

impl std::fmt::Debug for Pass {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Pass").field(&self.key).finish()
    }
}

impl PassKey {
    /// How a reporter and the stewards name a rationed pass. It is no secret.
    pub fn reporter_id(&self) -> String {
        pasted::encode(ID_PREFIX, ID_VERSION, &self.0.0).to_string()
    }

    /// Reads what [`Self::reporter_id`] gave.
    pub fn from_reporter_id(text: &str) -> Option<Self> {
        let key = pasted::best(text, ID_PREFIX, ID_VERSION)?.ok()?;
        Some(Self(PublicKey(*key)))
    }
}

impl Stamp {
    /// What a block holds in place of a stamp. Only blocks that version 0.2 wrote have another.
    pub const NONE: Self =
        Self { pass: PassKey(PublicKey([0; 32])), signature: Signature([[0; 32]; 2]) };

    /// Whether the stamp's own pass signed `name`. The roster says whether that pass counts.
    pub fn covers(&self, name: &StripeName) -> bool {
        self.pass.0.signed(STAMP_LABEL, &name.0, &self.signature)
    }
}
