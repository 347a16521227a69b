//! Notes that let an interrupted publish resume.
//!
//! Anyone with the content can read the notes as the transfer writes them, and a published file is
//! public. So they are encrypted again under the source's ticket, which is not kept.

use std::{
    fs,
    io::{self, Read},
    path::PathBuf,
    time::{Duration, SystemTime},
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use shelf_client::{Checkpoints, Ticket};
use shelf_runtime::{
    disk::{self, private_options},
    files, process,
};
use zeroize::Zeroizing;

use crate::{home::Home, service::derive};

const VERSION: u8 = 1;
/// A period of the allowance and a day, so that a publish can wait for a renewal.
const AGE_MAX: Duration = Duration::from_secs(31 * 24 * 3600);
/// A post with the most copies has about 60.
const COUNT_MAX: usize = 256;

/// A home's checkpoints, one file for each ticket.
pub struct Journals {
    folder: PathBuf,
    secret: Zeroizing<[u8; 32]>,
    /// With tokens at stake, a note must be on the disk before its stripe is paid for. Without,
    /// a publish goes ahead even if the home cannot be written.
    guards_tokens: bool,
    /// Keeps a load from cutting off a record that is half written.
    turn: Mutex<()>,
}

/// Records of a 4-byte length, a nonce and sealed bytes.
struct Journal {
    path: PathBuf,
    key: LessSafeKey,
}

impl Journals {
    pub fn new(home: &Home, secret: &[u8; 32], guards_tokens: bool) -> Self {
        let (folder, secret) = (home.checkpoints_path(), Zeroizing::new(*secret));
        Self { folder, secret, guards_tokens, turn: Mutex::default() }
    }

    fn of(&self, ticket: &Ticket) -> Journal {
        let name = derive(&self.secret, "lanternshelf 1 checkpoint name", &[ticket]).to_hex();
        let key = derive(&self.secret, "lanternshelf 1 checkpoint key", &[ticket]);
        Journal::at(self.folder.join(&name[..32]), key.as_bytes())
    }

    fn if_it_matters<T: Default>(&self, outcome: io::Result<T>) -> io::Result<T> {
        if self.guards_tokens { outcome } else { Ok(outcome.unwrap_or_default()) }
    }
}

impl Checkpoints for Journals {
    fn load(&self, ticket: &Ticket) -> io::Result<Vec<u8>> {
        let _turn = self.turn.lock();
        self.if_it_matters(self.of(ticket).load())
    }

    fn append(&self, ticket: &Ticket, bytes: &[u8]) -> io::Result<()> {
        let append = || {
            let (_turn, journal) = (self.turn.lock(), self.of(ticket));
            // An empty one may be from a try that failed before its name was flushed.
            if !journal.path.metadata().is_ok_and(|found| found.len() > 0) {
                process::ensure_claimed(&self.folder)?;
                files::create_private_dir(&self.folder).map_err(io::Error::other)?;
                private_options().create(true).append(true).open(&journal.path)?;
                disk::flush_folder(&self.folder)?;
            }
            journal.append(bytes, self.guards_tokens)
        };
        self.if_it_matters(append())
    }

    fn remove(&self, ticket: &Ticket) {
        let _turn = self.turn.lock();
        let _ = fs::remove_file(self.of(ticket).path);
        // Left empty, the folder would still show when the last publish ended.
        let _ = fs::remove_dir(&self.folder);
    }
}

impl Journal {
    fn at(path: PathBuf, key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("it has 32 bytes");
        Self { path, key: LessSafeKey::new(key) }
    }

    /// The first record's text, and what follows the record.
    fn open_record<'a>(&self, bytes: &'a [u8]) -> Option<(Vec<u8>, &'a [u8])> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (nonce, rest) = rest.split_first_chunk::<NONCE_LEN>()?;
        let (sealed, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let mut sealed = sealed.to_vec();
        let text = self.key.open_in_place(Nonce::from(nonce), Aad::from([VERSION]), &mut sealed);
        Some((text.ok()?.to_vec(), rest))
    }

    /// Cuts off a torn end, so that later records can be read.
    fn load(&self) -> io::Result<Vec<u8>> {
        let mut file = match private_options().read(true).write(true).open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened?,
        };
        let (mut stored, mut text) = (Vec::new(), Vec::new());
        file.read_to_end(&mut stored)?;
        let mut rest = stored.as_slice();
        while let Some((record, after)) = self.open_record(rest) {
            text.extend(record);
            rest = after;
        }
        if !rest.is_empty() {
            file.set_len((stored.len() - rest.len()) as u64)?;
        }
        Ok(text)
    }

    fn append(&self, text: &[u8], flushes: bool) -> io::Result<()> {
        let (nonce, mut sealed) = (shelf_runtime::random::<NONCE_LEN>(), text.to_vec());
        self.key
            .seal_in_place_append_tag(Nonce::from(&nonce), Aad::from([VERSION]), &mut sealed)
            .map_err(io::Error::other)?;
        let record = [&(sealed.len() as u32).to_le_bytes()[..], &nonce, &sealed].concat();
        files::append(&self.path, &record, flushes)
    }
}

/// When the newest checkpoint was written.
pub fn last_written(home: &Home) -> Option<SystemTime> {
    let entries = home.checkpoints_path().read_dir().ok()?.flatten();
    entries.filter_map(|entry| entry.metadata().ok()?.modified().ok()).max()
}

/// Removes the checkpoints of publishes that nobody came back to.
pub fn expire(home: &Home) {
    let Ok(entries) = home.checkpoints_path().read_dir() else { return };
    let age = |entry: &fs::DirEntry| entry.metadata().ok()?.modified().ok()?.elapsed().ok();
    let mut found: Vec<_> =
        entries.flatten().map(|entry| (age(&entry).unwrap_or_default(), entry.path())).collect();
    found.sort();
    for (rank, (age, path)) in found.into_iter().enumerate() {
        if rank >= COUNT_MAX || age > AGE_MAX {
            let _ = fs::remove_file(path);
        }
    }
    let _ = fs::remove_dir(home.checkpoints_path());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_tail_is_cut_off_and_nothing_is_readable_without_the_ticket() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let journal = Journal::at(path.clone(), &[1; 32]);
        fs::write(&path, []).unwrap();
        journal.append(b"stripe one ", false).unwrap();
        journal.append(b"stripe two ", false).unwrap();
        fs::File::options()
            .write(true)
            .open(&path)
            .unwrap()
            .set_len(path.metadata().unwrap().len() - 1)
            .unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one ");
        journal.append(b"stripe three", false).unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one stripe three");
        assert!(fs::read(&path).unwrap().windows(6).all(|text| text != b"stripe"));
        assert!(Journal::at(path, &[2; 32]).load().unwrap().is_empty());
    }
}
