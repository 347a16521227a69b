//! Who a server or steward is, and where to reach it.

use std::{fmt, net::SocketAddr, str::FromStr};

use data_encoding::HEXLOWER_PERMISSIVE;
use serde::{Deserialize, Serialize};
use shelf_format::signing::{PublicKey, Signature, SigningKey};

/// A server's or steward's public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub PublicKey);

/// The secret half of a [`ServerId`].
pub type Identity = SigningKey;

/// An address, and who must answer there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Contact {
    pub id: ServerId,
    pub address: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
#[error("an id is 64 hexadecimal digits")]
pub struct BadId;

impl ServerId {
    pub fn of(identity: &Identity) -> Self {
        Self(identity.public())
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub fn signed(&self, label: &str, message: &[u8], signature: &Signature) -> bool {
        self.0.signed(label, message, signature)
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        HEXLOWER_PERMISSIVE.encode_display(self.as_bytes()).fmt(f)
    }
}

impl fmt::Debug for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        HEXLOWER_PERMISSIVE.encode_write(&self.as_bytes()[..4], f)
    }
}

impl FromStr for ServerId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).map_err(|_| BadId)?;
        Ok(Self(PublicKey(bytes.try_into().map_err(|_| BadId)?)))
    }
}

/// A card, `ID@ADDRESS:PORT`, as people hand it to each other.
impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.address)
    }
}

impl FromStr for Contact {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (id, address) =
            text.trim().split_once('@').ok_or("a card looks like ID@ADDRESS:PORT")?;
        Ok(Self {
            id: id.parse().map_err(|_| "the id before the @ must be 64 hexadecimal digits")?,
            address: address
                .parse()
                .map_err(|_| "after the @ must come an IP address and a port")?,
        })
    }
}
