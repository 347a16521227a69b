//! Follows and unfollows that were made while the kept ones were locked.
//!
//! Each is sealed with HPKE (RFC 9180) to a public key whose private half only the passphrase
//! opens. The file is a version byte and then the sealed changes, which all have one size.
//! A change's padding begins with its time if that fits. Version 0.4 wrote zeros there.

use std::{collections::BTreeSet, fs, io, time::Duration};

use anyhow::ensure;
use rustls::crypto::{
    aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE,
    hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey},
};
use serde::{Deserialize, Serialize};
use shelf_client::feeds::{FOLLOWS_MAX, Snapshot};
use shelf_format::feed::Address;
use shelf_net::wire;
use shelf_runtime::files;
use zeroize::Zeroizing;

use super::{KeepError, file_error, follows::unpad};
use crate::home::{CHANGES, Home};

const VERSION: u8 = 1;
const LABEL: &[u8] = b"lanternshelf 1 kept change";
const TEXT_BYTES: usize = 8 + FOLLOWS_MAX * Address::BYTES;
const SHARE_BYTES: usize = 32;
const SEALED_BYTES: usize = SHARE_BYTES + TEXT_BYTES + 16;
const CHANGES_MAX: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    /// At most [`FOLLOWS_MAX`].
    Follow(BTreeSet<Address>),
    Unfollow(Address),
}

/// A public key and its private one.
pub(super) fn new_keys() -> (Vec<u8>, Zeroizing<Vec<u8>>) {
    let (public, private) = HPKE.generate_key_pair().expect("the system has randomness");
    (public.0, Zeroizing::new(private.secret_bytes().to_vec()))
}

pub(super) fn add(
    home: &Home,
    public_key: &[u8],
    change: &Change,
    time: Duration,
) -> anyhow::Result<()> {
    let (mut file, encoded) = (read(home)?, Zeroizing::new(wire::encode(change)));
    ensure!(
        file.len() < CHANGES_MAX * SEALED_BYTES && 4 + encoded.len() <= TEXT_BYTES,
        "too many changes wait for the passphrase"
    );
    let mut text = Zeroizing::new(Vec::with_capacity(TEXT_BYTES));
    text.extend((encoded.len() as u32).to_le_bytes().iter().chain(&*encoded));
    if text.len() + size_of::<u64>() <= TEXT_BYTES {
        text.extend(time.as_secs().to_le_bytes());
    }
    text.resize(TEXT_BYTES, 0);
    let (share, sealed) = HPKE.seal(LABEL, &[], &text, &HpkePublicKey(public_key.to_vec()))?;
    file.truncate(file.len() / SEALED_BYTES * SEALED_BYTES);
    let file = [&[VERSION][..], &file, &share.0, &sealed].concat();
    files::write_secret(&home.path().join(CHANGES), file)
}

/// Makes the changes, oldest first. A damaged one must not lock the other follows out.
pub(super) fn apply(home: &Home, key: &[u8], snapshot: &mut Snapshot) -> Result<(), KeepError> {
    let key = HpkePrivateKey::from(key.to_vec());
    let open = |sealed: &[u8]| {
        let (share, sealed) = sealed.split_at(SHARE_BYTES);
        let text = HPKE.open(&EncapsulatedSecret(share.to_vec()), LABEL, &[], sealed, &key);
        let text = Zeroizing::new(text.ok()?);
        let encoded = unpad(&text)?;
        let time = text[4 + encoded.len()..].first_chunk().map(|it| u64::from_le_bytes(*it));
        Some((wire::decode(encoded).ok()?, time.filter(|time| *time > 0)))
    };
    for (change, time) in read(home)?.chunks_exact(SEALED_BYTES).filter_map(open) {
        match change {
            Change::Follow(addresses) => {
                addresses.into_iter().for_each(|it| snapshot.follow(it, time))
            }
            Change::Unfollow(address) => snapshot.unfollow(&address),
        }
    }
    Ok(())
}

/// The file after its version.
fn read(home: &Home) -> Result<Vec<u8>, KeepError> {
    match fs::read(home.path().join(CHANGES)) {
        Ok(file) if file.first() > Some(&VERSION) => Err(KeepError::Newer),
        Ok(file) => Ok(file.get(1..).unwrap_or_default().to_vec()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(file_error(error)),
    }
}
