//! The notice, which leads from an address to a feed's newest page.

use std::{cmp::Reverse, fmt};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Address, FeedId, FeedSecret, Link, address::half, decode, encode};
use crate::{
    hashing::Label,
    layout::OpenError,
    signing::{PublicKey, Signature},
};

/// The longest encoded notice. One whose page has a single copy takes under 300 bytes.
pub const NOTICE_BYTES_MAX: usize = 3584;

const SEALED_BYTES_MAX: usize = NOTICE_BYTES_MAX - 160;
const SHARE_BYTES: usize = 320;
/// The version byte, two absent links and the cipher's tag.
const SEALED_BYTES_EMPTY: usize = 1 + 2 + 16;
const NOTICE_LABEL: &str = "lanternshelf 1 feed notice";
const PROPOSAL_LABEL: &str = "lanternshelf 4 feed proposal";

/// Orders the attempts to post to one feed, as in Paxos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    /// Random, so that two machines never use one ballot.
    pub draw: [u8; 8],
}

/// A feed's signature on a request to the servers that order its posts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    key: PublicKey,
    signature: Signature,
}

/// A feed's state. Anyone can check its signature, and only the address decrypts it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub key: PublicKey,
    pub ballot: Ballot,
    /// When servers may show it, in seconds since 1970.
    pub edition: u64,
    /// Set if the feed is closed: the number of the last entry that its owner stands by.
    pub closed: Option<u64>,
    salt: [u8; 16],
    sealed: Bytes,
    signature: Signature,
}

/// What a notice holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    /// `None` for a feed that was closed before its first entry.
    pub newest: Option<Link>,
    /// The latest page that has several copies, unless that is `newest`.
    pub mirrored: Option<Link>,
}

impl FeedSecret {
    /// Signs the statement of a proposal.
    pub fn author(&self, statement: &[u8]) -> Author {
        Author { key: self.key.public(), signature: self.key.sign(PROPOSAL_LABEL, statement) }
    }

    /// Signs a closing notice with the very content of `last`.
    pub fn closing(&self, ballot: Ballot, edition: u64, number: u64, last: &Notice) -> Notice {
        self.signed(Notice { ballot, edition, closed: Some(number), ..last.clone() })
    }

    /// Encrypts and signs a notice.
    pub fn notice(
        &self,
        ballot: Ballot,
        edition: u64,
        closed: Option<u64>,
        pointer: &Pointer,
    ) -> Notice {
        // Two texts never share a salt, and so never a cipher key.
        let salt = half(Label::NoticeSalt, &encode(&(self.key.expose_seed(), ballot, pointer)));
        let mut sealed = encode(pointer).to_vec();
        let (cipher, nonce) = cipher(&self.address(), &salt);
        cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).expect("it is short");
        self.signed(Notice {
            key: self.key.public(),
            ballot,
            edition,
            closed,
            salt,
            sealed: sealed.into(),
            signature: Signature([[0; 32]; 2]),
        })
    }

    fn signed(&self, notice: Notice) -> Notice {
        Notice { signature: self.key.sign(NOTICE_LABEL, &notice.statement()), ..notice }
    }
}

impl Author {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        FeedId::of(&self.key)
    }

    /// Whether the feed's owner signed `statement`.
    pub fn signed(&self, statement: &[u8]) -> bool {
        self.key.signed(PROPOSAL_LABEL, statement, &self.signature)
    }
}

impl Notice {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        FeedId::of(&self.key)
    }

    /// Whether the feed's owner made it, and it is no longer than a notice may be.
    pub fn is_signed(&self) -> bool {
        self.sealed.len() <= SEALED_BYTES_MAX
            && self.key.signed(NOTICE_LABEL, &self.statement(), &self.signature)
    }

    /// How many tokens pay for the room that it takes. One covers a page with two copies, and
    /// closing a feed needs no more.
    pub fn shares(&self) -> u8 {
        self.sealed.len().min(SEALED_BYTES_MAX).div_ceil(SHARE_BYTES).max(1) as u8
    }

    /// Names the notice. It covers everything but the signature.
    pub fn digest(&self) -> [u8; 32] {
        Label::Notice.hash(&[&self.statement()])
    }

    /// The notice of the highest rank is the feed's state. A closing one outranks every other,
    /// and the one that stands by the fewest entries wins, so a thief cannot undo either.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.closed.map(Reverse), self.ballot, self.edition, self.salt)
    }

    /// Whether it would change what the closing notice `earlier` stands by. A later closing may
    /// stand by fewer of the same entries, or withdraw them all, but it cannot bring others.
    pub fn contradicts(&self, earlier: &Self) -> bool {
        let withdraws = self.closed == Some(0) && self.sealed.len() <= SEALED_BYTES_EMPTY;
        let is_alike = (self.salt, &self.sealed) == (earlier.salt, &earlier.sealed);
        self.closed.is_some() && earlier.closed.is_some() && !is_alike && !withdraws
    }

    /// Whether it closes the feed as `closing` does, after the same entry or an earlier one.
    pub fn closes_as(&self, closing: &Self) -> bool {
        self.closed.is_some() && self.closed <= closing.closed && !self.contradicts(closing)
    }

    /// Whether both are closings, and neither may follow the other.
    pub fn rivals(&self, other: &Self) -> bool {
        self.contradicts(other) && other.contradicts(self)
    }

    /// Checks the notice against `address`, and decrypts it.
    pub fn open(&self, address: &Address) -> Result<Pointer, OpenError> {
        if self.feed() != address.id() || !self.is_signed() {
            return Err(OpenError::Wrong);
        }
        let mut text = Zeroizing::new(self.sealed.to_vec());
        let (cipher, nonce) = cipher(address, &self.salt);
        let plain = cipher.open_in_place(nonce, Aad::empty(), &mut text);
        match plain.map_err(|_| OpenError::Malformed).and_then(|plain| decode(plain)) {
            // Nothing can replace a closing, so one with a thief's noise in it must still close.
            Err(_) if self.closed.is_some() => Ok(Pointer::default()),
            opened => opened,
        }
    }

    fn statement(&self) -> Zeroizing<Vec<u8>> {
        encode(&(self.key, self.ballot, self.edition, self.closed, self.salt, &self.sealed))
    }
}

impl Pointer {
    /// The number of the newest entry.
    pub fn last(&self) -> u64 {
        self.newest.as_ref().map_or(0, |link| link.number)
    }

    /// Whether readers would accept a page that follows the newest.
    pub fn can_advance(&self) -> bool {
        self.last() < super::page::NUMBER_MAX - 1
    }

    /// The latest page that has several copies.
    pub fn latest_mirrored(&self) -> Option<&Link> {
        self.newest.as_ref().filter(|link| link.keys.len() > 1).or(self.mirrored.as_ref())
    }

    /// The pointer after `page` is added.
    pub fn advanced(&self, page: Link) -> Self {
        let mirrored = self.latest_mirrored().filter(|_| page.keys.len() == 1).cloned();
        Self { newest: Some(page), mirrored }
    }
}

impl fmt::Debug for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Author")
    }
}

impl fmt::Debug for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Notice")
    }
}

fn cipher(address: &Address, salt: &[u8; 16]) -> (LessSafeKey, Nonce) {
    let key = Zeroizing::new(Label::NoticeKey.hash(&[&address.to_bytes(), salt]));
    let key = UnboundKey::new(&AES_256_GCM, &*key).expect("the key is 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}
