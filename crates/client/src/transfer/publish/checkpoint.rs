//! The record that lets an interrupted publish resume, and tells a searcher nothing.
//!
//! It is a version byte, a random seed, and records for each stack. The salt comes from the seed,
//! the compressor and the start of the content, and each stack is encrypted under its own
//! ciphertext. So only someone who has the content can read any of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use parking_lot::Mutex;
use shelf_crypto::{Gcm, NONCE_BYTES};
use shelf_format::{
    Stack, StripeName,
    layout::{COMPRESSOR, v1},
};
use shelf_net::host::Host;

use super::{PublishError, Reuse, Ticket, sent::Sent, tickets::voucher_alias};
use crate::wallet::{Purpose, Tag};

const VERSION: u8 = 4;
/// Up to this version, a publish had the layout of [`v1`].
const VERSION_WITH_V1: u8 = 3;
/// Up to this version, a publish had a short root.
const VERSION_WITH_SHORT_ROOT: u8 = 2;
/// Version 0.3's files do not say which stacks are paid for.
const VERSION_WITHOUT_PAYMENTS: u8 = 1;
pub(super) const VOUCHER_ASKED: [u8; 1] = [1];
pub(super) const TAG_BYTES: usize = 16;
/// A stack, and then which of its stripes was new.
const PLAIN_BYTES: usize = Stack::BYTES + 1;
const RECORD_BYTES: usize = TAG_BYTES + NONCE_BYTES + PLAIN_BYTES + 16;
/// A checkpoint of this length is of a publish that has uploaded and paid nothing.
pub const CHECKPOINT_HEADER_BYTES: usize = RECORD_BYTES;
/// More than the largest publish writes.
const RECORDS_MAX: usize = 1 << 26;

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
    file: Arc<dyn Checkpoint>,
    pub(super) records: Records,
}

/// What a checkpoint held when it was read.
pub(super) struct Records {
    header: [u8; RECORD_BYTES],
    /// A later record replaces an earlier one with the same tag.
    by_tag: BTreeMap<[u8; TAG_BYTES], Vec<u8>>,
}

/// How far earlier runs of a publish got. It can be read without the content.
#[derive(Clone, Copy, Default)]
pub(super) struct Earlier {
    /// Of an unfinished publish, only those that may be paid for.
    stacks: u32,
    was_saved: bool,
    /// What the wallet notes its offers under, once it has a checkpoint.
    purpose: Option<Tag>,
    /// Whether a token may have been offered.
    has_begun: bool,
}

/// What finds and opens the record of one load.
pub(super) struct Mark {
    pub(super) tag: [u8; TAG_BYTES],
    key: Gcm,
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
        let file = file.unwrap_or_else(|| Arc::new(InMemory::default()));
        let (fresh, loaded) = (host.random::<RECORD_BYTES>(), file.clone());
        let saved =
            host.blocking(move || load(&*loaded, fresh)).await.map_err(PublishError::Checkpoint)?;
        let records = Records::in_file(&saved);
        let salt = records.salt(first_chunk);
        Ok((Self { host: host.clone(), file, records }, salt))
    }

    pub(super) fn has_short_root(&self) -> bool {
        self.records.header[0] <= VERSION_WITH_SHORT_ROOT
    }

    /// Draws the servers that check this publish's couriers. Every run has the same (R9).
    pub(super) fn draw_secret(&self) -> [u8; 32] {
        blake3::derive_key("lanternshelf 8 draw secret", &self.records.secret())
    }

    pub(super) fn purpose(&self) -> Tag {
        purpose(&self.records.header)
    }

    pub(super) async fn mark(&self, load: bytes::Bytes) -> Mark {
        self.records.mark(self.host.blocking(move || digest_of(&load)).await)
    }

    /// Call it before the new stripe, or the way to assemble it, leaves.
    pub(super) async fn note(
        &self,
        mark: Mark,
        sent: Sent,
        stack: Stack,
        new: StripeName,
    ) -> Result<(), PublishError> {
        let mut sealed = stack.to_bytes().to_vec();
        sealed.push(stack.stripes().partition_point(|name| *name < new) as u8);
        let nonce: [u8; NONCE_BYTES] = self.host.random();
        mark.key.seal(nonce, &[], &mut sealed);
        let mut sent = [&sent_tag(&mark.tag)[..], &sent.to_bytes()].concat();
        sent.resize(RECORD_BYTES, 0);
        self.append([&sent[..], &mark.tag, &nonce, &sealed].concat()).await
    }

    /// Notes that every stack is sealed, before the wallet forgets which tokens paid for them.
    pub(super) async fn note_saved(&self) -> Result<(), PublishError> {
        self.note_tag(saved_tag(&self.records.header)).await
    }

    /// Notes that a token has paid for the stack whose mark has this tag.
    pub(super) async fn note_paid(&self, stack: &[u8; TAG_BYTES]) -> Result<(), PublishError> {
        self.note_tag(paid_tag(stack)).await
    }

    /// Whether an earlier run noted that, or was of a version that noted no payments.
    pub(super) fn is_paid(&self, stack: &[u8; TAG_BYTES]) -> bool {
        self.records.header[0] == VERSION_WITHOUT_PAYMENTS || self.records.is_paid(stack)
    }

    async fn note_tag(&self, tag: [u8; TAG_BYTES]) -> Result<(), PublishError> {
        let mut record = self.host.random::<RECORD_BYTES>();
        record[..TAG_BYTES].copy_from_slice(&tag);
        self.append(record.into()).await
    }

    async fn append(&self, record: Vec<u8>) -> Result<(), PublishError> {
        let file = self.file.clone();
        self.host.blocking(move || file.append(&record)).await.map_err(PublishError::Checkpoint)
    }
}

impl Records {
    /// A file that is not sound has none.
    pub(super) fn in_file(saved: &[u8]) -> Self {
        let Some((header, rest)) = saved.split_first_chunk().filter(|it| is_sound(it.0)) else {
            return Self { header: [0; RECORD_BYTES], by_tag: BTreeMap::new() };
        };
        let records = rest.chunks_exact(RECORD_BYTES).take(RECORDS_MAX);
        let records = records.filter_map(<[u8]>::split_first_chunk);
        Self { header: *header, by_tag: records.map(|(tag, rest)| (*tag, rest.to_vec())).collect() }
    }

    pub(super) fn has_v1_layout(&self) -> bool {
        self.header[0] <= VERSION_WITH_V1
    }

    pub(super) fn salt(&self, first_chunk: &[u8]) -> [u8; 32] {
        let compressor = if self.has_v1_layout() { v1::COMPRESSOR } else { COMPRESSOR };
        salt(compressor, first_chunk, &self.header)
    }

    /// Unlike the salt, it is in no file, so no reader of the file can work it out.
    fn secret(&self) -> [u8; 32] {
        blake3::derive_key("lanternshelf 2 filler secret", &self.header)
    }

    /// The mark of the load that has this [digest](digest_of).
    pub(super) fn mark(&self, digest: [u8; 32]) -> Mark {
        Mark {
            tag: tag("lanternshelf 1 load tag", &digest),
            key: Gcm::new(&blake3::derive_key("lanternshelf 1 load key", &digest)),
            filler: blake3::keyed_hash(&self.secret(), &digest).into(),
        }
    }

    /// The stack that an earlier run made for this load, and its new stripe.
    pub(super) fn find(&self, mark: &Mark) -> Option<(Stack, StripeName)> {
        let mut record = self.by_tag.get(&mark.tag)?.clone();
        let (nonce, sealed) = record.split_first_chunk_mut()?;
        let plain = mark.key.open(*nonce, &[], sealed)?;
        let (stack, new) = plain.split_first_chunk()?;
        let stack = Stack::from_bytes(stack)?;
        Some((stack, *stack.stripes().get(usize::from(*new.first()?))?))
    }

    pub(super) fn was_saved(&self) -> bool {
        self.by_tag.contains_key(&saved_tag(&self.header))
    }

    /// Each load that may have left, and whether it is paid for. Before version 4 none was noted.
    pub(super) fn sent(&self) -> Vec<(Sent, bool)> {
        self.sent_but(&BTreeSet::new())
    }

    /// The same without the loads that have these tags.
    pub(super) fn sent_but(&self, tags: &BTreeSet<[u8; TAG_BYTES]>) -> Vec<(Sent, bool)> {
        let sent = |stack| Sent::from_bytes(self.by_tag.get(&sent_tag(stack))?);
        let others = self.by_tag.keys().filter(|it| !tags.contains(*it));
        others.filter_map(|stack| Some((sent(stack)?, self.is_paid(stack)))).collect()
    }

    /// How many new stripes may have left, of those that this run can use.
    pub(super) fn stripes_sent(&self, reuse: Reuse) -> u32 {
        match reuse {
            Reuse::AllBut(stale) => (self.sent().len() as u32).saturating_sub(stale),
            Reuse::Nothing => 0,
        }
    }

    pub(super) fn earlier(&self, reuse: Reuse) -> Earlier {
        let (Reuse::AllBut(stale), true) = (reuse, is_sound(&self.header)) else {
            return Earlier::default();
        };
        let (was_saved, paid) =
            (self.was_saved(), self.by_tag.keys().filter(|it| self.is_paid(it)).count());
        let notes = self.by_tag.len() - usize::from(was_saved);
        let counts_all = was_saved || self.header[0] == VERSION_WITHOUT_PAYMENTS;
        let stacks = if counts_all { notes - paid - self.sent().len() } else { paid };
        let (purpose, has_begun) = (Some(purpose(&self.header)), notes > 0);
        Earlier { stacks: (stacks as u32).saturating_sub(stale), was_saved, purpose, has_begun }
    }

    fn is_paid(&self, stack: &[u8; TAG_BYTES]) -> bool {
        self.by_tag.contains_key(&paid_tag(stack))
    }
}

impl Earlier {
    /// A voucher's checkpoint is empty, then [`VOUCHER_ASKED`], and then the voucher.
    pub(super) fn of_voucher(ticket: Ticket, saved: &[u8]) -> Self {
        let (has_begun, was_saved) = (!saved.is_empty(), saved.len() > VOUCHER_ASKED.len());
        let purpose = Some(Tag::of(&voucher_alias(ticket)));
        Self { stacks: has_begun.into(), was_saved, purpose, has_begun }
    }

    /// Whose offers this work can use. Version 0.4 did not note whose they are.
    pub(super) fn purposes(self) -> Vec<Purpose> {
        let unnoted = (self.has_begun && !self.was_saved).then_some(None);
        self.purpose.map(Some).into_iter().chain(unnoted).collect()
    }

    /// How many stripes need no new token. The wallet may be another by now, so an unfinished
    /// publish counts only as many as it can take from the wallet's `resumable` tokens.
    pub(super) fn credit(self, resumable: &mut u32) -> u32 {
        if self.was_saved {
            return self.stacks;
        }
        let credit = self.stacks.min(*resumable);
        *resumable -= credit;
        credit
    }
}

pub(super) fn digest_of(load: &[u8]) -> [u8; 32] {
    blake3::derive_key("lanternshelf 1 load", load)
}

fn purpose(header: &[u8]) -> Tag {
    Tag::of(&StripeName(blake3::derive_key("lanternshelf 5 purpose", header)))
}

fn saved_tag(header: &[u8]) -> [u8; TAG_BYTES] {
    tag("lanternshelf 4 saved tag", header)
}

fn paid_tag(stack: &[u8; TAG_BYTES]) -> [u8; TAG_BYTES] {
    tag("lanternshelf 4 paid tag", stack)
}

fn sent_tag(stack: &[u8; TAG_BYTES]) -> [u8; TAG_BYTES] {
    tag("lanternshelf 6 sent tag", stack)
}

fn tag(context: &str, of: &[u8]) -> [u8; TAG_BYTES] {
    *blake3::derive_key(context, of).first_chunk().expect("a hash is longer than a tag")
}

/// The header of another version, or one that a crash zeroed, must not become a salt.
fn is_sound(header: &[u8]) -> bool {
    (VERSION_WITHOUT_PAYMENTS..=VERSION).contains(&header[0]) && !header.ends_with(&[0; 16])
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
    Ok(if is_sound(&saved[..RECORD_BYTES]) { saved } else { fresh.to_vec() })
}

#[cfg(test)]
mod tests {
    use shelf_format::layout::Kind;

    use super::{super::Likeness, *};

    #[test]
    fn a_checkpoint_of_version_2_or_3_counts_its_paid_stacks_and_all_once_saved() {
        let record = |start: &[u8]| [start, &[9; 141][start.len()..]].concat();
        let note = |context, of: &[u8]| record(&blake3::derive_key(context, of)[..16]);
        for version in [2, 3] {
            let (header, paid) = (record(&[version]), note("lanternshelf 4 paid tag", &[1; 16]));
            let mut file = [header.clone(), record(&[1; 16]), paid, record(&[3; 16])].concat();
            assert_eq!(Records::in_file(&file).earlier(Reuse::ALL).credit(&mut 5), 1);
            file.extend(note("lanternshelf 4 saved tag", &header));
            assert_eq!(Records::in_file(&file).earlier(Reuse::ALL).credit(&mut 0), 2);
        }
    }

    #[test]
    fn a_checkpoint_of_version_4_knows_the_content_that_it_has_sent() {
        let record = |start: &[u8]| [start, &[9; 141][start.len()..]].concat();
        let [content, name] = ["abc", "memo"].map(|it| *blake3::hash(it.as_bytes()).as_bytes());
        let tag = blake3::derive_key("lanternshelf 6 sent tag", &[1; 16]);
        let root = [&tag[..16], &[0, 0, 0, 0, 0, 0, 0, 3], &content, &name, &[2]].concat();
        let root = [&root[..], &[0; 141][root.len()..]].concat();
        let file = [record(&[4]), record(&root), record(&[1; 16])].concat();
        let reuse = |content: &str, name| {
            let mut likeness = Likeness::to_checkpoint(&file, name, Kind::File);
            likeness.push(content.as_bytes());
            likeness.reuse()
        };
        assert_eq!(reuse("abc", "memo"), Reuse::ALL);
        assert_eq!([reuse("abd", "memo"), reuse("abc", "other")], [Reuse::Nothing; 2]);
    }

    #[test]
    fn a_publish_resumed_with_another_compressor_gets_another_salt() {
        let salt_with = |compressor| salt(compressor, b"the start of a file", &[1; RECORD_BYTES]);
        assert_eq!(salt_with(COMPRESSOR), salt_with(COMPRESSOR));
        assert_ne!(salt_with(COMPRESSOR), salt_with("a later one"));
    }
}
