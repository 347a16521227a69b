//! The file of kept follows. It also holds the keys of the other kept files.
//!
//! It is a version byte, a salt, a public key and the sealed, padded contents. Argon2id turns the
//! passphrase and the salt into the key. Version 1 had no public key, and held only the follows.
//! Version 2 had an [`OldSnapshot`], and its padding began with two more parts of that.
//! Version 3 lacked one flag of an entry, and is read as it is.

use std::{
    fs::{self, File},
    io::{self, Read},
};

use serde::{Deserialize, Serialize};
use shelf_client::feeds::{OldSnapshot, Snapshot};
pub(super) use shelf_crypto::PASSPHRASE_CHARS_MIN;
use shelf_net::wire;
use shelf_runtime::{files, random};
use zeroize::Zeroizing;

use super::{KEPT_STORY_BYTES, KeepError, changes, cipher::Cipher, file_error};
use crate::home::Home;

const VERSION: u8 = 4;
const SALT_BYTES: usize = 16;
const HEADER_BYTES: usize = 1 + SALT_BYTES + 32;
/// The text is padded to this size times a power of two, which hides how much is followed.
const PADDED_BYTES_MIN: usize = 256 * 1024;

/// An unlocked file.
pub(super) struct FollowsFile {
    header: Vec<u8>,
    cipher: Cipher,
    pub(super) secrets: Secrets,
    /// A hash of the contents that are on the disk.
    saved: Option<blake3::Hash>,
    /// Its size when it was last saved.
    pub(super) bytes: usize,
}

/// What the file holds besides the follows.
#[derive(Serialize, Deserialize)]
pub(super) struct Secrets {
    /// Opens the [`changes`] that were made while the file was locked.
    pub(super) private_key: Zeroizing<Vec<u8>>,
    pub(super) story_key: Zeroizing<[u8; 32]>,
    pub(super) story_bytes: u64,
}

/// The key to seal [`changes`] to, if the home has a file that names one.
pub(super) fn public_key(home: &Home) -> io::Result<Option<Vec<u8>>> {
    let mut header = [0; HEADER_BYTES];
    match File::open(home.follows_path()).and_then(|mut file| file.read_exact(&mut header)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(|()| {
            (2..=VERSION).contains(&header[0]).then(|| header[1 + SALT_BYTES..].to_vec())
        }),
    }
}

impl FollowsFile {
    /// Opens the home's file, or starts a new one if it has none. Nothing is written.
    ///
    /// A prompt drops control characters, so they count for nothing. Up to 0.6, a pipe's did.
    pub(super) fn open(home: &Home, passphrase: &str) -> Result<(Self, Snapshot), KeepError> {
        let mut typed = Zeroizing::new(passphrase.to_owned());
        typed.retain(|it| !it.is_control());
        match Self::open_with(home, &typed) {
            Err(KeepError::Wrong) if *typed != passphrase => Self::open_with(home, passphrase),
            opened => opened,
        }
    }

    fn open_with(home: &Home, passphrase: &str) -> Result<(Self, Snapshot), KeepError> {
        let mut file = match fs::read(home.follows_path()) {
            Ok(file) => Zeroizing::new(file),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(file_error(error)),
            Err(_) if passphrase.chars().count() < PASSPHRASE_CHARS_MIN => {
                return Err(KeepError::Short);
            }
            Err(_) if has_lost_letters(passphrase) => return Err(KeepError::Garbled),
            Err(_) => {
                let salt = random::<SALT_BYTES>();
                return Ok((Self::new(&salt, derive(passphrase, &salt)?), Snapshot::default()));
            }
        };
        let header_bytes = match file.first() {
            Some(1) => 1 + SALT_BYTES,
            Some(2..=VERSION) => HEADER_BYTES,
            Some(version) if *version > VERSION => return Err(KeepError::Newer),
            _ => return Err(KeepError::Wrong),
        };
        let (header, sealed) = file.split_at_mut_checked(header_bytes).ok_or(KeepError::Wrong)?;
        let salt = &header[1..][..SALT_BYTES];
        let cipher = derive(passphrase, salt)?;
        if header[0] == 1 {
            let text = cipher.open(&[], sealed).and_then(unpad);
            let follows = text.and_then(|it| wire::decode(it).ok()).ok_or(KeepError::Wrong)?;
            let old = OldSnapshot { follows, front_page: None };
            return Ok((Self::new(salt, cipher), old.upgraded(&[].into(), &[].into())));
        }
        let padded = cipher.open(header, sealed).ok_or(KeepError::Wrong)?;
        let text = unpad(padded).ok_or(KeepError::Wrong)?;
        let upgraded = |(secrets, old): (_, OldSnapshot)| {
            let rest = &padded[4 + text.len()..];
            let unchecked = unpad(rest).unwrap_or_default();
            let times = rest.get(4 + unchecked.len()..).and_then(unpad).unwrap_or_default();
            let (unchecked, times) = (wire::decode(unchecked), wire::decode(times));
            (secrets, old.upgraded(&unchecked.unwrap_or_default(), &times.unwrap_or_default()))
        };
        let decoded =
            if header[0] == 2 { wire::decode(text).map(upgraded) } else { wire::decode(text) };
        let (secrets, snapshot) = decoded.map_err(|_| KeepError::Wrong)?;
        // An older file that cannot be replaced is up to date until something changes.
        let saved = Some(blake3::hash(&Zeroizing::new(wire::encode(&(&secrets, &snapshot)))));
        let header = [&[VERSION], &header[1..]].concat();
        Ok((Self { header, cipher, secrets, saved, bytes: 0 }, snapshot))
    }

    fn new(salt: &[u8], cipher: Cipher) -> Self {
        let (public_key, private_key) = changes::new_keys();
        let story_key = Zeroizing::new(random());
        let secrets = Secrets { private_key, story_key, story_bytes: KEPT_STORY_BYTES };
        let header = [&[VERSION], salt, &public_key].concat();
        Self { header, cipher, secrets, saved: None, bytes: 0 }
    }

    /// Replaces the file, whole or not at all. A failure that leaves it up to date is none.
    pub(super) fn save(&mut self, home: &Home, snapshot: &Snapshot) -> anyhow::Result<()> {
        let encoded = Zeroizing::new(wire::encode(&(&self.secrets, snapshot)));
        let parts = [&(encoded.len() as u32).to_le_bytes()[..], &encoded];
        self.bytes = (4 + encoded.len()).next_power_of_two().max(PADDED_BYTES_MIN);
        let sealed = self.cipher.seal(&self.header, &parts, self.bytes);
        let hash = Some(blake3::hash(&encoded));
        let written =
            files::write_secret(&home.follows_path(), [&self.header[..], &sealed].concat());
        written.or_else(|error| if hash == self.saved { Ok(()) } else { Err(error) })?;
        self.saved = hash;
        Ok(())
    }
}

/// Whether a wrong encoding has replaced letters, so that many passphrases have become this one.
/// Windows PowerShell's pipes put question marks in their place.
pub fn has_lost_letters(passphrase: &str) -> bool {
    passphrase.contains(char::REPLACEMENT_CHARACTER)
        || passphrase.contains("???") && !passphrase.contains(char::is_alphabetic)
}

/// The bytes that follow their length.
pub(super) fn unpad(padded: &[u8]) -> Option<&[u8]> {
    let (length, rest) = padded.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize)
}

fn derive(passphrase: &str, salt: &[u8]) -> Result<Cipher, KeepError> {
    Ok(Cipher::new(&*shelf_crypto::stretch(passphrase, salt).map_err(file_error)?))
}
