//! Follows that the reader has asked to keep across restarts, encrypted under a passphrase (R21).
//!
//! The file is a version byte, a salt, a nonce and AES-256-GCM of a padded [`Snapshot`]. Argon2id
//! turns the passphrase and the salt into the key.

use std::{fs, io, path::Path, time::Duration};

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use shelf_client::feeds::{FollowError, Snapshot};
use shelf_format::feed::Address;
use shelf_net::wire;
use shelf_runtime::{files, random};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::Service;

const VERSION: u8 = 1;
const SALT_BYTES: usize = 16;
/// The second choice of RFC 9106: 64 MiB, three passes and four lanes.
const COST: (u32, u32, u32) = (64 * 1024, 3, 4);
const PASSPHRASE_CHARS_MIN: usize = 8;
/// The text is padded to this size times a power of two, which hides how much is followed.
const PADDED_BYTES_MIN: usize = 256 * 1024;
/// The file is rewritten on this timer, changed or not. Its time would otherwise match an edition.
const SAVE_INTERVAL: Duration = Duration::from_secs(10 * 60);

/// Why follows could not be kept or brought back.
#[derive(Debug, thiserror::Error)]
pub enum KeepError {
    /// A new passphrase is too easy to guess.
    #[error("a passphrase needs {PASSPHRASE_CHARS_MIN} characters or more. Use several words")]
    Short,
    /// The file does not open with this passphrase.
    #[error("the passphrase is wrong, or the file of kept follows is damaged")]
    Wrong,
    /// A newer program wrote the file.
    #[error("the follows were kept by a newer Lanternshelf. Update the program")]
    Newer,
    /// The file cannot be read or written.
    #[error("cannot use the file of kept follows: {0}")]
    File(String),
    /// There are too many follows.
    #[error(transparent)]
    Follow(#[from] FollowError),
}

/// The key of the file, once the passphrase has been given. Its lock also orders the writes.
pub(crate) type Keeper = tokio::sync::Mutex<Option<Key>>;

#[derive(Clone)]
pub(crate) struct Key {
    salt: [u8; SALT_BYTES],
    bytes: Zeroizing<[u8; 32]>,
}

impl Service {
    /// Follows a feed: until the client stops, unless follows are [kept](Self::keep_follows).
    pub async fn follow(&self, address: &Address) -> Result<(), KeepError> {
        self.feeds().follow(address)?;
        self.save_follows().await
    }

    /// Forgets a feed and its stories. Says whether it was followed.
    pub async fn unfollow(&self, address: &Address) -> Result<bool, KeepError> {
        let was_followed = self.feeds().unfollow(address);
        self.save_follows().await.map(|()| was_followed)
    }

    /// Whether the home has kept follows, which [`keep_follows`](Self::keep_follows) would unlock.
    pub fn has_kept_follows(&self) -> bool {
        self.home().follows_path().exists()
    }

    /// Whether follows are being kept now.
    pub async fn is_keeping_follows(&self) -> bool {
        self.keeper.lock().await.is_some()
    }

    /// Brings back the follows that were kept under `passphrase`, if the home has any, and keeps
    /// all follows and their entries from now on.
    pub async fn keep_follows(&self, passphrase: &str) -> Result<(), KeepError> {
        let mut keeper = self.keeper.lock().await;
        // Keyboards differ in how they compose accents.
        let passphrase = Zeroizing::new(passphrase.nfkc().collect::<String>());
        let path = self.home().follows_path();
        let (key, snapshot) = self.host().blocking(move || unlock(&path, &passphrase)).await?;
        // The file is older than what is in memory, if it is being written already.
        if keeper.is_none() {
            self.feeds().restore(snapshot, Default::default())?;
        }
        *keeper = Some(key);
        drop(keeper);
        self.save_follows().await
    }

    /// Deletes the kept follows. Those in memory last until the client stops.
    pub async fn forget_follows(&self) -> Result<(), KeepError> {
        let mut keeper = self.keeper.lock().await;
        *keeper = None;
        match fs::remove_file(self.home().follows_path()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(file_error(error)),
            _ => Ok(()),
        }
    }

    /// Writes the follows, if they are kept. Call it before stopping.
    pub async fn save_follows(&self) -> Result<(), KeepError> {
        let keeper = self.keeper.lock().await;
        let Some(key) = keeper.clone() else { return Ok(()) };
        let (path, snapshot) = (self.home().follows_path(), self.feeds().snapshot());
        let write = move || files::write_secret(&path, key.seal(&snapshot));
        self.host().blocking(write).await.map_err(file_error)
    }

    pub(crate) async fn keep_follows_saved(&self) {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            if let Err(error) = self.save_follows().await {
                log::warn!("{error}");
            }
        }
    }
}

impl Key {
    fn derive(passphrase: &str, salt: [u8; SALT_BYTES]) -> Result<Self, KeepError> {
        let params = Params::new(COST.0, COST.1, COST.2, None).expect("the costs are in range");
        let mut bytes = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into(passphrase.as_bytes(), &salt, &mut *bytes)
            .map_err(file_error)?;
        Ok(Self { salt, bytes })
    }

    fn seal(&self, snapshot: &Snapshot) -> Vec<u8> {
        let encoded = Zeroizing::new(wire::encode(snapshot));
        let padded_bytes = (4 + encoded.len()).next_power_of_two().max(PADDED_BYTES_MIN);
        let mut text = Vec::with_capacity(padded_bytes + AES_256_GCM.tag_len());
        text.extend((encoded.len() as u32).to_le_bytes().iter().chain(&*encoded));
        text.resize(padded_bytes, 0);
        let nonce = random::<NONCE_LEN>();
        self.cipher()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text)
            .expect("the text is far below GCM's limit");
        [&[VERSION][..], &self.salt, &nonce, &text].concat()
    }

    fn open(&self, sealed: &mut [u8]) -> Option<Snapshot> {
        let (nonce, text) = sealed.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let padded = self.cipher().open_in_place(nonce, Aad::empty(), text).ok()?;
        let (length, rest) = padded.split_first_chunk()?;
        wire::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*self.bytes).expect("the key is 32 bytes"))
    }
}

/// The key for the file at `path`, and what the file holds. With no file, the key is a new one.
fn unlock(path: &Path, passphrase: &str) -> Result<(Key, Snapshot), KeepError> {
    let mut file = match fs::read(path) {
        Ok(file) => Zeroizing::new(file),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(file_error(error)),
        Err(_) if passphrase.chars().count() < PASSPHRASE_CHARS_MIN => {
            return Err(KeepError::Short);
        }
        Err(_) => return Ok((Key::derive(passphrase, random())?, Snapshot::default())),
    };
    let (salt, sealed) = match file.split_first_mut() {
        Some((&mut VERSION, rest)) => rest.split_first_chunk_mut().ok_or(KeepError::Wrong)?,
        Some((version, _)) if *version > VERSION => return Err(KeepError::Newer),
        _ => return Err(KeepError::Wrong),
    };
    let key = Key::derive(passphrase, *salt)?;
    let snapshot = key.open(sealed).ok_or(KeepError::Wrong)?;
    Ok((key, snapshot))
}

fn file_error(error: impl std::fmt::Display) -> KeepError {
    KeepError::File(format!("{error:#}"))
}
