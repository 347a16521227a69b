//! A small private file of records, which grows by appending and is now and then rewritten.
//!
//! It is a version byte, then for each record: its length (4, little-endian), its bytes in
//! postcard, and the first 8 bytes of their BLAKE3 hash.

use std::{io, sync::Arc};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{host::Host, wire};

const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 8;

/// Where the bytes are kept. The methods may block, and return once the change is durable.
pub trait RecordFile: Send + Sync {
    /// The whole file, which is empty if it does not exist.
    fn load(&self) -> io::Result<Vec<u8>>;
    /// Adds `bytes` at the end.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    /// Replaces the file, whole or not at all.
    fn replace(&self, bytes: &[u8]) -> io::Result<()>;
}

/// A file that lasts as long as the process.
impl RecordFile for Mutex<Vec<u8>> {
    fn load(&self) -> io::Result<Vec<u8>> {
        Ok(self.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.lock().extend(bytes);
        Ok(())
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        *self.lock() = bytes.to_vec();
        Ok(())
    }
}

/// What the records of one file add up to.
pub trait State: Default + Send + 'static {
    /// One change.
    type Record: Serialize + DeserializeOwned + Send;
    /// Makes the change, at the time or when the file is read again.
    fn apply(&mut self, record: Self::Record);
    /// The fewest records that give this state.
    fn records(&self) -> Vec<Self::Record>;
}

/// A [`State`] and its file.
pub struct Saved<S> {
    file: Arc<dyn RecordFile>,
    state: S,
    /// Whether the file ends with a whole record, so that one appended to it will be read.
    is_whole: bool,
    was_cut_short: bool,
}

impl<S: State> Saved<S> {
    /// Reads the file, which blocks. A last record that a crash tore is dropped.
    pub fn open(file: Arc<dyn RecordFile>) -> io::Result<Self> {
        let (bytes, mut state) = (Zeroizing::new(file.load()?), S::default());
        let invalid = |why| io::Error::new(io::ErrorKind::InvalidData, why);
        let mut rest = match bytes.split_first() {
            None => &[][..],
            Some((&VERSION, rest)) => rest,
            Some(_) => return Err(invalid("it is damaged, or a newer Lanternshelf wrote it")),
        };
        while let Some((record, after)) = split_record(rest) {
            state.apply(wire::decode(record).map_err(|_| invalid("a record in it is unknown"))?);
            rest = after;
        }
        if (1..rest.len()).any(|start| split_record(&rest[start..]).is_some()) {
            return Err(invalid("it is damaged"));
        }
        let was_cut_short = !rest.is_empty();
        Ok(Self { file, state, is_whole: !bytes.is_empty() && !was_cut_short, was_cut_short })
    }

    /// Whether the file ended in a broken record when it was opened. A crash leaves that, but so
    /// does the loss of any number of records.
    pub fn was_cut_short(&self) -> bool {
        self.was_cut_short
    }

    /// The state after every record that was saved.
    pub fn state(&self) -> &S {
        &self.state
    }

    /// Saves `records`, and only then applies them. A new file has all of them, or does not exist.
    pub async fn add(&mut self, host: &Host, records: Vec<S::Record>) -> io::Result<()> {
        let file = self.file.clone();
        if std::mem::take(&mut self.is_whole) {
            let bytes = encode(&[], &records);
            host.blocking(move || file.append(&bytes)).await?;
        } else {
            let bytes = encode(&encode(&[VERSION], &self.state.records()), &records);
            host.blocking(move || file.replace(&bytes)).await?;
        }
        self.is_whole = true;
        records.into_iter().for_each(|record| self.state.apply(record));
        Ok(())
    }

    /// Makes a change that has no record. It is saved with the next one.
    pub fn amend(&mut self, change: impl FnOnce(&mut S)) {
        change(&mut self.state);
        self.is_whole = false;
    }

    /// Makes a change that has no record, such as forgetting, and writes the file afresh.
    pub async fn rewrite(&mut self, host: &Host, change: impl FnOnce(&mut S)) -> io::Result<()> {
        self.amend(change);
        let (file, bytes) = (self.file.clone(), encode(&[VERSION], &self.state.records()));
        host.blocking(move || file.replace(&bytes)).await?;
        self.is_whole = true;
        Ok(())
    }

    /// As [`rewrite`](Self::rewrite). If that fails, it tries to append `notes`, which take less
    /// room, so that the change can be made after a restart too.
    pub async fn rewrite_or_note(
        &mut self,
        host: &Host,
        change: impl FnOnce(&mut S),
        notes: Vec<S::Record>,
    ) -> io::Result<()> {
        let was_whole = self.is_whole;
        let outcome = self.rewrite(host, change).await;
        if outcome.is_err() && was_whole {
            let (file, bytes) = (self.file.clone(), encode(&[], &notes));
            let _ = host.blocking(move || file.append(&bytes)).await;
        }
        outcome
    }
}

fn encode(start: &[u8], records: &[impl Serialize]) -> Zeroizing<Vec<u8>> {
    let mut bytes = Zeroizing::new(start.to_vec());
    for record in records {
        let record = Zeroizing::new(wire::encode(record));
        bytes.extend((record.len() as u32).to_le_bytes());
        bytes.extend(&*record);
        bytes.extend(&blake3::hash(&record).as_bytes()[..CHECKSUM_BYTES]);
    }
    bytes
}

fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (checksum, rest) = rest.split_at_checked(CHECKSUM_BYTES)?;
    blake3::hash(record).as_bytes().starts_with(checksum).then_some((record, rest))
}
