//! The sealed page: the one shape in which the header, the table and a block's label are kept.

use std::fmt;

use rand::{RngCore, rngs::StdRng};
use shelf_crypto::{Gcm, ONLY_NONCE};
use shelf_format::signing::SigningKey;
use zeroize::Zeroizing;

/// The most that a torn write is assumed to damage, so no page is shared by two blocks.
pub const PAGE_BYTES: usize = 4096;
pub const TAG_BYTES: usize = 16;
const SALT_BYTES: usize = 16;
pub const CONTENT_BYTES: usize = PAGE_BYTES - SALT_BYTES - TAG_BYTES;

/// The first bytes of a sealed page, which are drawn anew for each write.
pub type Salt = [u8; SALT_BYTES];

pub fn salt_of(page: &[u8]) -> Salt {
    *page.first_chunk().expect("a page is longer than its salt")
}

/// Encrypts one server's disk. It cannot be printed, and is wiped on drop.
#[derive(Clone)]
pub struct StoreKey(Zeroizing<[u8; 32]>);

impl StoreKey {
    pub fn derive(identity: &SigningKey) -> Self {
        Self(Zeroizing::new(blake3::derive_key("lanternshelf store key", identity.expose_seed())))
    }

    pub(crate) fn for_spare_copies(&self) -> Self {
        Self(Zeroizing::new(blake3::derive_key("lanternshelf 6 spare key", &*self.0)))
    }

    /// The key for the hints of slots with these `entries`. So outdated hints are mere noise.
    pub(crate) fn for_hints(&self, entries: &[u64]) -> Self {
        let entries = Vec::from_iter(entries.iter().map(|entry| entry.to_le_bytes()));
        let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 6 hint key");
        Self(Zeroizing::new(
            hasher.update(&*self.0).update(entries.as_flattened()).finalize().into(),
        ))
    }

    /// So many numbers that look random, and follow from this key and `salt`.
    pub(crate) fn ranks(&self, salt: &Salt, count: usize) -> Vec<u64> {
        let mut ranks = vec![[0; 8]; count];
        let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 9 slot order");
        hasher.update(&*self.0).update(salt).finalize_xof().fill(ranks.as_flattened_mut());
        ranks.into_iter().map(u64::from_le_bytes).collect()
    }

    /// Seals `content`, padded with zeros, for the place `offset` and no other.
    pub(crate) fn seal(&self, offset: u64, content: &[u8], rng: &mut StdRng) -> [u8; PAGE_BYTES] {
        let mut page = [0; PAGE_BYTES];
        let (salt, rest) = page.split_at_mut(SALT_BYTES);
        let (text, tag) = rest.split_at_mut(CONTENT_BYTES);
        rng.fill_bytes(salt);
        text[..content.len()].copy_from_slice(content);
        tag.copy_from_slice(&encrypt(&self.page_key(offset, salt), text));
        page
    }

    /// Decrypts a page in place, unless it is torn, rotten, misplaced or mere noise.
    pub(crate) fn open<'a>(&self, offset: u64, page: &'a mut [u8]) -> Option<&'a [u8]> {
        let (salt, rest) = page.split_at_mut(SALT_BYTES);
        let (text, tag) = rest.split_at_mut(CONTENT_BYTES);
        decrypt(&self.page_key(offset, salt), text, tag).then_some(text)
    }

    /// A key for each write needs no nonce counter, which would give away the order of writes.
    fn page_key(&self, offset: u64, salt: &[u8]) -> Zeroizing<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        Zeroizing::new(hasher.update(&offset.to_le_bytes()).update(salt).finalize().into())
    }
}

impl fmt::Debug for StoreKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StoreKey")
    }
}

/// Encrypts under a key that is used for nothing else.
pub fn encrypt(single_use_key: &[u8; 32], text: &mut [u8]) -> [u8; TAG_BYTES] {
    Gcm::new(single_use_key).encrypt(ONLY_NONCE, &[], text)
}

#[must_use]
pub fn decrypt(single_use_key: &[u8; 32], text: &mut [u8], tag: &[u8]) -> bool {
    tag.try_into().is_ok_and(|tag| Gcm::new(single_use_key).decrypt(ONLY_NONCE, &[], text, tag))
}
