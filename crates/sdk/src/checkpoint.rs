//! Notes that let an interrupted publish resume.
//!
//! Anyone with the content can read the notes as the transfer writes them, and a published file is
//! public. So they are encrypted again under the source's ticket, which is not kept.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use shelf_client::Checkpoint;
use shelf_runtime::files;

use super::Service;
use crate::home::Home;

const VERSION: u8 = 1;
const AGE_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
const COUNT_MAX: usize = 64;
/// A killed command's publish lets go within one progress report.
const LOCK_TRIES: u32 = 25;
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// Records of a 4-byte length, a nonce and sealed bytes.
pub struct Journal {
    path: PathBuf,
    file: File,
    key: LessSafeKey,
}

impl Journal {
    /// `None` if the same source is being published already, or the home cannot be written.
    /// The publish then goes ahead without.
    pub async fn open(service: &Service, home: &Home, ticket: &[u8; 32]) -> Option<Arc<Self>> {
        let name = service.derive("lanternshelf 1 checkpoint name", &[ticket]).to_hex();
        let key = service.derive("lanternshelf 1 checkpoint key", &[ticket]);
        let folder = home.checkpoints_path();
        for _ in 0..LOCK_TRIES {
            let (folder, path) = (folder.clone(), folder.join(&name[..32]));
            let journal = service.host().blocking(move || {
                files::create_private_dir(&folder).ok()?;
                Self::at(path, key.as_bytes()).ok()
            });
            if let Some(journal) = journal.await
                && journal.file.try_lock().is_ok()
            {
                return Some(Arc::new(journal));
            }
            tokio::time::sleep(LOCK_PAUSE).await;
        }
        None
    }

    fn at(path: PathBuf, key: &[u8; 32]) -> io::Result<Self> {
        let file = shelf_runtime::disk::private_options()
            .create(true)
            .read(true)
            .write(true)
            .open(&path)?;
        let key = UnboundKey::new(&AES_256_GCM, key).map_err(io::Error::other)?;
        Ok(Self { path, file, key: LessSafeKey::new(key) })
    }

    pub fn remove(&self) {
        let _ = fs::remove_file(&self.path);
        // Left empty, the folder would still show when the last publish ended.
        let _ = self.path.parent().map(fs::remove_dir);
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
}

impl Checkpoint for Journal {
    fn load(&self) -> io::Result<Vec<u8>> {
        let (mut file, mut stored, mut text) = (&self.file, Vec::new(), Vec::new());
        file.rewind()?;
        file.read_to_end(&mut stored)?;
        let mut rest = stored.as_slice();
        while let Some((record, after)) = self.open_record(rest) {
            text.extend(record);
            rest = after;
        }
        file.set_len((stored.len() - rest.len()) as u64)?;
        Ok(text)
    }

    fn append(&self, text: &[u8]) -> io::Result<()> {
        let (nonce, mut sealed) = (shelf_runtime::random::<NONCE_LEN>(), text.to_vec());
        self.key
            .seal_in_place_append_tag(Nonce::from(&nonce), Aad::from([VERSION]), &mut sealed)
            .map_err(io::Error::other)?;
        (&self.file).seek(io::SeekFrom::End(0))?;
        (&self.file)
            .write_all(&[&(sealed.len() as u32).to_le_bytes()[..], &nonce, &sealed].concat())
    }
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
        let journal = Journal::at(path.clone(), &[1; 32]).unwrap();
        journal.append(b"stripe one ").unwrap();
        journal.append(b"stripe two ").unwrap();
        journal.file.set_len(path.metadata().unwrap().len() - 1).unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one ");
        journal.append(b"stripe three").unwrap();
        assert_eq!(journal.load().unwrap(), b"stripe one stripe three");
        assert!(fs::read(&path).unwrap().windows(6).all(|text| text != b"stripe"));
        assert!(Journal::at(path, &[2; 32]).unwrap().load().unwrap().is_empty());
    }
}
