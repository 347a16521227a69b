//! The names and bytes of what a browser keeps. It needs no browser, so a test can pin them.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_client::carrier::FastRecord;
use shelf_crypto::{Gcm, Nonce, random};
use shelf_net::{identity::ServerId, wire};
use zeroize::Zeroizing;

/// It is part of every name, so that a later version can read this one's and leave it whole.
const VERSION: u8 = 1;
/// A [`Kept`].
pub const KEPT: &str = "guards";
/// The day on which any tab last asked guards other than its own for the roster.
pub const SCOUTING: &str = "scouting";
/// The text of a network file.
pub const ROSTER: &str = "roster";
/// Their lines as a text, kept only under a passphrase.
pub const BRIDGES: &str = "bridges";
/// What the passphrase is stretched with, as plain bytes.
pub const SALT: &str = "salt";

#[derive(Serialize, Deserialize)]
pub struct Kept {
    pub secret: Zeroizing<[u8; 32]>,
    pub guards: Vec<ServerId>,
    pub visits: FastRecord,
}

#[derive(Debug)]
pub enum Unreadable {
    Damaged,
    WrongPassphrase,
}

pub fn full_name(network: &[u8], is_sealed: bool, name: &str) -> String {
    let kind = if is_sealed { "sealed" } else { "open" };
    format!("client {VERSION} {} {kind} {name}", &blake3::hash(network).to_hex()[..16])
}

pub fn encode(seal: Option<&Gcm>, full_name: &str, value: &impl Serialize) -> Vec<u8> {
    let (mut bytes, nonce): (_, Nonce) = (wire::encode(value), random());
    if let Some(seal) = seal {
        seal.seal(nonce, full_name.as_bytes(), &mut bytes);
        bytes.extend(nonce);
    }
    bytes
}

pub fn decode<T: DeserializeOwned>(
    seal: Option<&Gcm>,
    full_name: &str,
    stored: &[u8],
) -> Result<Option<T>, Unreadable> {
    let mut bytes = Zeroizing::new(stored.to_vec());
    let text = match seal {
        _ if stored.is_empty() => return Ok(None),
        Some(seal) => {
            let (sealed, nonce) = bytes.split_last_chunk_mut().ok_or(Unreadable::Damaged)?;
            seal.open(*nonce, full_name.as_bytes(), sealed).ok_or(Unreadable::WrongPassphrase)?
        }
        None => stored,
    };
    wire::decode(text).map(Some).map_err(|_| Unreadable::Damaged)
}
