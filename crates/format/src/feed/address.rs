//! A feed's secret, which posts, and its address, which reads.

use std::fmt;

use bech32::Hrp;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    hashing::Label,
    pasted::{self, Flaw},
    printable::is_blank,
    signing::{PublicKey, SigningKey},
};

/// The longest name of a feed, in bytes of UTF-8.
pub const NAME_BYTES_MAX: usize = 160;

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("shelffeed");
const SECRET_PREFIX: Hrp = Hrp::parse_unchecked("shelfsecret");
const VERSION: u8 = 1;
const SECRET_BYTES: usize = 32 + 1 + NAME_BYTES_MAX;

/// What servers know a feed by: a hash of its public key. It decrypts nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedId(pub [u8; 16]);

/// All that a reader needs to find, decrypt and check a feed's entries. It cannot be printed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    id: FeedId,
    pub(super) read_key: [u8; 16],
}

/// The right to post to a feed and to close it. It cannot be printed, and is wiped on drop.
pub struct FeedSecret {
    pub(super) key: SigningKey,
    name: String,
}

/// Why a text gave no address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("no address found: a feed's address starts with \"shelffeed1\". Paste all of it")]
    Missing,
    #[error("the address is damaged: a character is wrong, missing or extra. Copy it again")]
    Damaged,
    #[error("the address was made by a newer Lanternshelf. Update the program")]
    Newer,
    #[error("the text holds more than one address. Paste one address at a time")]
    Several,
}

/// Why a feed's secret could not be made or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    #[error("this is not a feed's secret, which starts with \"shelfsecret1\"")]
    Missing,
    #[error("the feed's secret is damaged: a character is wrong or missing. Copy it again")]
    Damaged,
    #[error("the feed's secret was made by a newer Lanternshelf. Update the program")]
    Newer,
    #[error("a feed's name must have something visible in it, and at most {NAME_BYTES_MAX} bytes")]
    Name,
    #[error(
        "the name holds one of Lanternshelf's own secrets, and all readers would see it. Choose another"
    )]
    SecretInName,
}

impl FeedId {
    /// The id of the feed that `key` signs.
    pub fn of(key: &PublicKey) -> Self {
        Self(half(Label::FeedId, &key.0))
    }
}

impl Address {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = 32;

    /// Finds the one address in `text`, as forgivingly as [`crate::FileKey::find`] finds a key.
    pub fn find(text: &str) -> Result<Self, AddressError> {
        let mut best = Err(AddressError::Missing);
        for found in Self::find_all(text) {
            best = match (best, found) {
                (Ok(first), Ok(other)) if first != other => return Err(AddressError::Several),
                // A message may quote the start of an address beside the whole of it.
                (Ok(address), _) | (_, Ok(address)) => Ok(address),
                (_, error) => error,
            };
        }
        best
    }

    /// Finds every address in `text`, in order, and says what is wrong with each damaged one.
    pub fn find_all(text: &str) -> impl Iterator<Item = Result<Self, AddressError>> {
        let found = pasted::find_short::<{ Self::BYTES }>(text, ADDRESS_PREFIX, VERSION);
        found.into_iter().map(|found| match found {
            Ok(bytes) => Ok(Self::from_bytes(&bytes)),
            Err(Flaw::Damaged) => Err(AddressError::Damaged),
            Err(Flaw::Newer) => Err(AddressError::Newer),
        })
    }

    /// The text that people paste.
    pub fn expose_text(&self) -> Zeroizing<String> {
        pasted::encode(ADDRESS_PREFIX, VERSION, &self.to_bytes())
    }

    /// The id, then the key that decrypts notices.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        std::array::from_fn(|at| if at < 16 { self.id.0[at] } else { self.read_key[at - 16] })
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self { id: FeedId(halves[0]), read_key: halves[1] }
    }

    /// What to ask servers for.
    pub fn id(&self) -> FeedId {
        self.id
    }

    /// Tells feeds with like names apart. Matching it on purpose takes about 2^80 tries.
    pub fn fingerprint(&self) -> String {
        let hash = Label::FeedFingerprint.hash(&[&self.to_bytes()]);
        hash[..10].chunks(2).map(|pair| HEXLOWER.encode(pair)).collect::<Vec<_>>().join("-")
    }
}

impl FeedSecret {
    /// A new feed. `seed` must be random.
    pub fn new(seed: [u8; 32], name: &str) -> Result<Self, SecretError> {
        if is_blank(name) || name.len() > NAME_BYTES_MAX {
            return Err(SecretError::Name);
        }
        if crate::secrets::are_in(name.as_bytes()) {
            return Err(SecretError::SecretInName);
        }
        Ok(Self { key: SigningKey::from_seed(seed), name: name.to_owned() })
    }

    /// Finds the secret in `text`, which may hold other words and any line endings.
    pub fn parse(text: &str) -> Result<Self, SecretError> {
        match pasted::best::<SECRET_BYTES>(text, SECRET_PREFIX, VERSION) {
            Some(Ok(body)) => Self::from_body(&*body).ok_or(SecretError::Damaged),
            Some(Err(Flaw::Damaged)) => Err(SecretError::Damaged),
            Some(Err(Flaw::Newer)) => Err(SecretError::Newer),
            None => Err(SecretError::Missing),
        }
    }

    /// The text to keep in a file. It includes the name.
    pub fn expose_text(&self) -> Zeroizing<String> {
        let mut body = Zeroizing::new(Vec::with_capacity(SECRET_BYTES));
        body.extend(self.key.expose_seed());
        body.push(self.name.len() as u8);
        body.extend(self.name.as_bytes());
        body.resize(SECRET_BYTES, 0);
        pasted::encode(SECRET_PREFIX, VERSION, &body)
    }

    /// What to give to readers.
    pub fn address(&self) -> Address {
        let read_key = half(Label::FeedReadKey, self.key.expose_seed());
        Address { id: FeedId::of(&self.key.public()), read_key }
    }

    /// The name that followers see.
    pub fn name(&self) -> &str {
        &self.name
    }

    fn from_body(body: &[u8]) -> Option<Self> {
        let (seed, rest) = body.split_first_chunk()?;
        let (name_bytes, rest) = rest.split_first()?;
        let name = str::from_utf8(rest.get(..usize::from(*name_bytes))?).ok()?;
        Some(Self { key: SigningKey::from_seed(*seed), name: name.to_owned() })
    }
}

impl Clone for FeedSecret {
    fn clone(&self) -> Self {
        Self { key: SigningKey::from_seed(*self.key.expose_seed()), name: self.name.clone() }
    }
}

impl fmt::Debug for FeedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FeedId")
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Address")
    }
}

impl fmt::Debug for FeedSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FeedSecret")
    }
}

pub(super) fn half(label: Label, input: &[u8]) -> [u8; 16] {
    let mut half = [0; 16];
    label.expand(input, &mut half);
    half
}
