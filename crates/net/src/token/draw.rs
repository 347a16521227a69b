//! Drawing tokens: a reporter's request and a steward's reply, which the courier between them
//! cannot read.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_crypto::{Gcm, ONLY_NONCE, X25519Key};
use shelf_format::{Pass, PassKey, Stamp, StripeName, signing::Signature};
use zeroize::Zeroizing;

use super::{
    Issuer, KeyId, Period,
    bundle::{BUNDLE_TOKENS_MAX, BundleName, Claim},
};
use crate::{identity::Identity, rpc::Call, wire};

/// An encrypted [`Question`]. A courier passes it on, and returns the encrypted answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Draw {
    /// A fresh X25519 key.
    sender: [u8; 32],
    request: Bytes,
}

impl Call for Draw {
    const KIND: u8 = 40;
    /// `None` if the steward is busy or cannot read the request.
    type Reply = Option<Bytes>;
}

/// What a [`Draw`] asks of a steward.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answer: a [`Reply`].
    Tokens(Box<Request>),
    /// Answer: its clock, in seconds since 1970. It names no pass.
    Time,
}

/// Asks a steward to vote for a bundle, and to sign its blinded tokens if it is won. With neither,
/// it only asks for the [`Account`].
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub period: Period,
    /// The key that the tokens are blinded for.
    pub key: KeyId,
    /// With the first token's place. Tokens that a version before 0.6 drew have none.
    pub claim: Option<(Claim, u32)>,
    pub blinded: Vec<Bytes>,
    /// The pass's signature on the above and on the draw's keys.
    stamp: Stamp,
}

/// A steward's answer. `None` if it grants that pass nothing, and has done nothing for it.
pub type Reply = Option<Account>;

/// Where one pass stands with one steward in one period.
#[derive(Serialize, Deserialize)]
pub struct Account {
    /// In tokens.
    pub allowance: u32,
    /// The places that it gives to no new bundle.
    pub taken: Vec<Range<u32>>,
    /// The bundles that it knows, if it was asked for nothing else.
    pub marks: Vec<BundleName>,
    /// The secret half of the period's permit key.
    pub permit_seed: [u8; 32],
    pub vote: Option<Signature>,
    /// One for each blinded token, or none. Under a key that the bundle does not name, one is empty
    /// if a copy of the home has sent another token in its place.
    pub signatures: Vec<Bytes>,
}

/// The secret that one draw's two ends share.
pub struct Channel(Zeroizing<Vec<u8>>);

/// A steward's secret key for reading draws.
pub struct DrawKey(X25519Key);

impl Draw {
    /// Makes a request to `issuer`, and the channel that reads its reply. `seed` is fresh.
    pub fn new(
        issuer: &Issuer,
        pass: &Pass,
        claim: Option<(Claim, u32)>,
        blinded: Vec<Bytes>,
        seed: &[u8; 32],
    ) -> Option<(Self, Channel)> {
        let (period, key) = (issuer.keys.period, issuer.key_id());
        let request = Request { period, key, claim, blinded, stamp: Stamp::NONE };
        Self::encrypted(&issuer.draw_key, seed, |channel| {
            let stamp = pass.stamp(&channel.subject(&request));
            Question::Tokens(Box::new(Request { stamp, ..request }))
        })
    }

    /// Asks the steward with this key for the time.
    pub fn for_time(draw_key: &[u8; 32], seed: &[u8; 32]) -> Option<(Self, Channel)> {
        Self::encrypted(draw_key, seed, |_| Question::Time)
    }

    fn encrypted(
        draw_key: &[u8; 32],
        seed: &[u8; 32],
        message: impl FnOnce(&Channel) -> Question,
    ) -> Option<(Self, Channel)> {
        let key = X25519Key::from_seed(seed);
        let sender = key.public();
        let channel = Channel::agree(&key, draw_key, [sender, *draw_key])?;
        let request = channel.encrypt(&[0; 32], &message(&channel));
        Some((Self { sender, request }, channel))
    }
}

impl Request {
    /// Whose allowance it draws on.
    pub fn pass(&self) -> PassKey {
        self.stamp.pass
    }
}

impl DrawKey {
    /// The one that follows from a steward's key.
    pub fn of(identity: &Identity) -> Self {
        let seed = blake3::derive_key("lanternshelf 2 draw recipient", identity.expose_seed());
        Self(X25519Key::from_seed(&Zeroizing::new(seed)))
    }

    /// The half that goes in the steward's list.
    pub fn public(&self) -> [u8; 32] {
        self.0.public()
    }

    /// The question, if it is sound. A request for tokens must be signed by its pass.
    pub fn open(&self, draw: &Draw) -> Option<(Question, Channel)> {
        let channel = Channel::agree(&self.0, &draw.sender, [draw.sender, self.public()])?;
        let question = channel.decrypt(&[0; 32], &draw.request)?;
        let is_sound = match &question {
            Question::Time => true,
            Question::Tokens(request) => {
                request.blinded.len() <= BUNDLE_TOKENS_MAX
                    && request.claim.iter().all(|(claim, _)| claim.slot.name().is_sound())
                    && request.stamp.covers(&channel.subject(request))
            }
        };
        is_sound.then_some((question, channel))
    }
}

impl Channel {
    /// Encrypts `reply`. `salt` is fresh, since a repeated draw may get another reply.
    pub fn reply(&self, reply: &impl Serialize, salt: [u8; 32]) -> Bytes {
        [&salt[..], &self.encrypt(&salt, reply)].concat().into()
    }

    /// The reply, if the steward wrote it.
    pub fn read_reply(&self, bytes: &[u8]) -> Option<Reply> {
        self.read(bytes)
    }

    /// The time, if the steward wrote it.
    pub fn read_time(&self, bytes: &[u8]) -> Option<u64> {
        self.read(bytes)
    }

    fn read<T: DeserializeOwned>(&self, bytes: &[u8]) -> Option<T> {
        let (salt, reply) = bytes.split_first_chunk()?;
        self.decrypt(salt, reply)
    }

    fn agree(own: &X25519Key, other: &[u8; 32], ends: [[u8; 32]; 2]) -> Option<Self> {
        Some(Self([&own.agree(other)?[..], ends.as_flattened()].concat().into()))
    }

    fn subject(&self, Request { period, key, claim, blinded, .. }: &Request) -> StripeName {
        let message = Zeroizing::new(wire::encode(&(&self.0[..], period, key, claim, blinded)));
        StripeName(blake3::derive_key("lanternshelf 2 draw request", &message))
    }

    /// Each salt gives a key that encrypts one message, so the nonce is always zero.
    fn cipher(&self, salt: &[u8; 32]) -> Gcm {
        let material = Zeroizing::new([&self.0[..], salt].concat());
        let key = Zeroizing::new(blake3::derive_key("lanternshelf 2 draw key", &material));
        Gcm::new(&key)
    }

    fn encrypt(&self, salt: &[u8; 32], message: &impl Serialize) -> Bytes {
        let mut bytes = wire::encode(message);
        self.cipher(salt).seal(ONLY_NONCE, &[], &mut bytes);
        bytes.into()
    }

    fn decrypt<T: DeserializeOwned>(&self, salt: &[u8; 32], bytes: &[u8]) -> Option<T> {
        wire::decode(self.cipher(salt).open(ONLY_NONCE, &[], &mut bytes.to_vec())?).ok()
    }
}
