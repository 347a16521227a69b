//! Drawing tokens: a reporter's request and a steward's reply, which the courier between them
//! cannot read.

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    agreement::{self, PrivateKey, UnparsedPublicKey, X25519},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_format::{Pass, PassKey, Stamp, StripeName};
use zeroize::Zeroizing;

use super::{Issuer, Period};
use crate::{identity::Identity, rpc::Call, wire};

/// The most tokens in one draw.
pub const DRAW_TOKENS_MAX: usize = 128;

/// An encrypted [`Request`]. A courier passes it on, and returns the encrypted [`Reply`].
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

/// Asks a steward to sign blinded tokens. With none, it only asks for the [`Account`].
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub period: Period,
    pub blinded: Vec<Bytes>,
    /// The pass's signature on the above and on the draw's keys.
    stamp: Stamp,
}

/// A steward's answer. `None` if it grants that pass nothing for that period.
pub type Reply = Option<Account>;

/// Where one pass stands with one steward in one period.
#[derive(Serialize, Deserialize)]
pub struct Account {
    /// In tokens.
    pub allowance: u32,
    /// Tokens signed so far, those of this reply included.
    pub issued: u32,
    /// The secret half of the period's permit key.
    pub permit_seed: [u8; 32],
    /// One for each blinded token, or none if they would pass the allowance.
    pub signatures: Vec<Bytes>,
}

/// The secret that one draw's two ends share.
pub struct Channel(Zeroizing<Vec<u8>>);

/// A steward's secret key for reading draws.
pub struct DrawKey(PrivateKey);

impl Draw {
    /// Makes a request to `issuer`, and the channel that reads its reply. `seed` is fresh.
    pub fn new(
        issuer: &Issuer,
        pass: &Pass,
        blinded: Vec<Bytes>,
        seed: &[u8; 32],
    ) -> Option<(Self, Channel)> {
        let (key, period) = (private_key(seed), issuer.keys.period);
        let sender = public_key(&key);
        let channel = Channel::agree(&key, &issuer.draw_key, [sender, issuer.draw_key])?;
        let stamp = pass.stamp(&channel.subject(period, &blinded));
        let request = channel.encrypt(&[0; 32], &Request { period, blinded, stamp });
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
        Self(private_key(&Zeroizing::new(seed)))
    }

    /// The half that goes in the steward's list.
    pub fn public(&self) -> [u8; 32] {
        public_key(&self.0)
    }

    /// The request, if it is sound and its pass signed it.
    pub fn open(&self, draw: &Draw) -> Option<(Request, Channel)> {
        let channel = Channel::agree(&self.0, &draw.sender, [draw.sender, self.public()])?;
        let request: Request = channel.decrypt(&[0; 32], &draw.request)?;
        let is_sound = request.blinded.len() <= DRAW_TOKENS_MAX
            && request.stamp.covers(&channel.subject(request.period, &request.blinded));
        is_sound.then_some((request, channel))
    }
}

impl Channel {
    /// Encrypts `reply`. `salt` is fresh, since a repeated draw may get another reply.
    pub fn reply(&self, reply: &Reply, salt: [u8; 32]) -> Bytes {
        [&salt[..], &self.encrypt(&salt, reply)].concat().into()
    }

    /// The reply, if the steward wrote it.
    pub fn read_reply(&self, bytes: &[u8]) -> Option<Reply> {
        let (salt, reply) = bytes.split_first_chunk()?;
        self.decrypt(salt, reply)
    }

    fn agree(own: &PrivateKey, other: &[u8; 32], ends: [[u8; 32]; 2]) -> Option<Self> {
        let join = |secret: &[u8]| Ok(Self([secret, ends.as_flattened()].concat().into()));
        agreement::agree(own, UnparsedPublicKey::new(&X25519, other), (), join).ok()
    }

    fn subject(&self, period: Period, blinded: &[Bytes]) -> StripeName {
        let message = Zeroizing::new(wire::encode(&(&self.0[..], period, blinded)));
        StripeName(blake3::derive_key("lanternshelf 2 draw request", &message))
    }

    /// Each salt gives a key that encrypts one message, so the nonce is always zero.
    fn cipher(&self, salt: &[u8; 32]) -> (LessSafeKey, Nonce) {
        let material = Zeroizing::new([&self.0[..], salt].concat());
        let key = Zeroizing::new(blake3::derive_key("lanternshelf 2 draw key", &material));
        let key = UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }

    fn encrypt(&self, salt: &[u8; 32], message: &impl Serialize) -> Bytes {
        let ((key, nonce), mut bytes) = (self.cipher(salt), wire::encode(message));
        let sealed = key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes);
        sealed.expect("a draw is far below GCM's limit");
        bytes.into()
    }

    fn decrypt<T: DeserializeOwned>(&self, salt: &[u8; 32], bytes: &[u8]) -> Option<T> {
        let ((key, nonce), mut bytes) = (self.cipher(salt), bytes.to_vec());
        wire::decode(key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?).ok()
    }
}

fn private_key(seed: &[u8; 32]) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, seed).expect("any 32 bytes are an X25519 key")
}

fn public_key(key: &PrivateKey) -> [u8; 32] {
    let public = key.compute_public_key().expect("every X25519 key has a public half");
    public.as_ref().try_into().expect("X25519 keys are 32 bytes")
}
