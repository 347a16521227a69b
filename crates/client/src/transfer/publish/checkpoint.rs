//! The record that lets an interrupted publish resume, and tells a searcher nothing.
//!
//! It is a version byte, a random seed, and a record for each stack. The salt comes from
//! the seed, the compressor and the start of the content, and each record is encrypted under its own stack's
//! ciphertext. So only someone who has the content can read any of it.

use std::{collections::BTreeMap, io, sync::Arc};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use shelf_format::{Stack, StripeName, layout::COMPRESSOR};
use shelf_net::host::Host;

use super::PublishError;

const VERSION: u8 = 1;
const TAG_BYTES: usize = 16;
/// A stack, and then which of its stripes was new.
const PLAIN_BYTES: usize = Stack::BYTES + 1;
const RECORD_BYTES: usize = TAG_BYTES + NONCE_LEN + PLAIN_BYTES + 16;
/// More than the largest publish writes.
const RECORDS_MAX: usize = 1 << 17;

/// A file that only grows. Its methods may block. Its owner deletes it once the key is out.
pub trait Checkpoint: Send + Sync {
    /// All that was appended before, or nothing.
    fn load(&self) -> io::Result<Vec<u8>>;
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
}

/// A checkpoint that lasts only as long as the program.
#[derive(Default)]
pub(super) struct InMemory(Mutex<Vec<u8>>);

impl Checkpoint for InMemory {
    fn load(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().extend(bytes);
        Ok(())
    }
}

pub(super) struct Log {
    host: Host,
    /// Unlike the salt, it is in no file, so no reader of the file can work it out.
    secret: [u8; 32],
    file: Option<Arc<dyn Checkpoint>>,
    records: BTreeMap<[u8; TAG_BYTES], Vec<u8>>,
}

/// What finds and opens the record of one load.
pub(super) struct Mark {
    tag: [u8; TAG_BYTES],
    key: LessSafeKey,
    /// The same in every run, so that a stripe which is uploaded again keeps its name.
    pub(super) filler: [u8; 32],
}

impl Log {
    /// Returns the publication's salt too.
    pub(super) async fn open(
        host: &Host,
        file: Option<Arc<dyn Checkpoint>>,
        first_chunk: &[u8],
    ) -> Result<(Self, [u8; 32]), PublishError> {
        let mut log = Self { host: host.clone(), secret: [0; 32], file, records: BTreeMap::new() };
        let Some(file) = log.file.clone() else { return Ok((log, host.random())) };
        let fresh = host.random::<RECORD_BYTES>();
        let saved =
            host.blocking(move || load(&*file, fresh)).await.map_err(PublishError::Checkpoint)?;
        let (header, records) = saved.split_at(RECORD_BYTES);
        // A later record of the same load replaces an earlier one.
        let records = records.chunks_exact(RECORD_BYTES).take(RECORDS_MAX);
        log.records = records
            .filter_map(|r| r.split_first_chunk())
            .map(|(tag, rest)| (*tag, rest.to_vec()))
            .collect();
        log.secret = blake3::derive_key("lanternshelf 2 filler secret", header);
        Ok((log, salt(COMPRESSOR, first_chunk, header)))
    }

    /// How many loads an earlier run made a stack for.
    pub(super) fn stacks(&self) -> usize {
        self.records.len()
    }

    /// `None` when there is no checkpoint.
    pub(super) async fn mark(&self, load: bytes::Bytes) -> Option<Mark> {
        self.file.as_ref()?;
        let digest =
            self.host.blocking(move || blake3::derive_key("lanternshelf 1 load", &load)).await;
        let tag = *blake3::derive_key("lanternshelf 1 load tag", &digest).first_chunk()?;
        let key = blake3::derive_key("lanternshelf 1 load key", &digest);
        let filler = blake3::keyed_hash(&self.secret, &digest).into();
        Some(Mark { tag, filler, key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).ok()?) })
    }

    /// The stack that an earlier run made for this load, and its new stripe.
    pub(super) fn find(&self, mark: &Mark) -> Option<(Stack, StripeName)> {
        let mut record = self.records.get(&mark.tag)?.clone();
        let (nonce, sealed) = record.split_first_chunk_mut()?;
        let plain = mark
            .key
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), sealed)
            .ok()?;
        let (stack, new) = plain.split_first_chunk()?;
        let stack = Stack::from_bytes(stack)?;
        Some((stack, *stack.stripes().get(usize::from(*new.first()?))?))
    }

    pub(super) async fn note(
        &self,
        mark: Mark,
        stack: Stack,
        new: StripeName,
    ) -> Result<(), PublishError> {
        let Some(file) = self.file.clone() else { return Ok(()) };
        let mut sealed = stack.to_bytes().to_vec();
        sealed.push(stack.stripes().partition_point(|name| *name < new) as u8);
        let nonce: [u8; NONCE_LEN] = self.host.random();
        mark.key
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("a record is far below the cipher's limit");
        let record = [&mark.tag[..], &nonce, &sealed].concat();
        self.host.blocking(move || file.append(&record)).await.map_err(PublishError::Checkpoint)
    }
}

/// A piece's key stream follows from the salt and its content, but encrypts its compressed form.
/// So another compressor must get another salt, or one stream would encrypt two texts.
fn salt(compressor: &str, first_chunk: &[u8], header: &[u8]) -> [u8; 32] {
    let mut salt = blake3::Hasher::new_derive_key("lanternshelf 2 resumable salt");
    salt.update(first_chunk).update(header).update(blake3::hash(compressor.as_bytes()).as_bytes());
    salt.finalize().into()
}

/// The file, made a whole number of records long with bytes of `fresh`. That writes the header
/// of a new file, and turns a torn end into a record that nothing will match.
fn load(file: &dyn Checkpoint, mut fresh: [u8; RECORD_BYTES]) -> io::Result<Vec<u8>> {
    let mut saved = file.load()?;
    fresh[0] = VERSION;
    let torn = saved.len() % RECORD_BYTES;
    if saved.is_empty() || torn > 0 {
        file.append(&fresh[torn..])?;
        saved.extend(&fresh[torn..]);
    }
    // The header of another version, or one that a crash zeroed, must not become a salt.
    if saved[0] != VERSION || saved[..RECORD_BYTES].ends_with(&[0; 16]) {
        return Ok(fresh.to_vec());
    }
    Ok(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_publish_resumed_with_another_compressor_gets_another_salt() {
        let salt_with = |compressor| salt(compressor, b"the start of a file", &[1; RECORD_BYTES]);
        assert_eq!(salt_with(COMPRESSOR), salt_with(COMPRESSOR));
        assert_ne!(salt_with(COMPRESSOR), salt_with("a later one"));
    }
}
