//! A file with no name, under a key that never leaves this process's memory.

use std::{
    fs::File,
    io,
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use shelf_crypto::{Gcm, NONCE_BYTES, Nonce, TAG_BYTES};
use shelf_index::Scratch;
use shelf_runtime::disk;
use zeroize::Zeroizing;

pub struct SealedFile {
    file: File,
    key: Gcm,
    end: AtomicU64,
}

impl SealedFile {
    pub fn create(folder: &Path) -> io::Result<Self> {
        let key = Zeroizing::new(shelf_runtime::random::<32>());
        let key = Gcm::new(&key);
        Ok(Self { file: tempfile::tempfile_in(folder)?, key, end: AtomicU64::new(0) })
    }

    /// Some disks report only now that they are full.
    pub fn flush(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl Scratch for SealedFile {
    fn put(&self, bytes: &[u8]) -> io::Result<Range<u64>> {
        let length = (bytes.len() + TAG_BYTES) as u64;
        let (start, mut chunk) = (self.end.fetch_add(length, Relaxed), bytes.to_vec());
        self.key.seal(nonce(start), &[], &mut chunk);
        disk::write_at(&self.file, &chunk, start).map(|()| start..start + length)
    }

    fn get(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        let mut chunk = vec![0; (place.end - place.start) as usize];
        disk::read_at(&self.file, &mut chunk, place.start)?;
        let text = self.key.open(nonce(place.start), &[], &mut chunk);
        let length = text.ok_or(io::ErrorKind::InvalidData)?.len();
        chunk.truncate(length);
        Ok(chunk)
    }
}

/// No two chunks start at one offset.
fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; NONCE_BYTES];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_disk_sees_neither_words_nor_repeats() {
        let folder = tempfile::tempdir().unwrap();
        let sealed = SealedFile::create(folder.path()).unwrap();
        let stored = [(); 2].map(|()| {
            let (place, mut stored) = (sealed.put(b"informant").unwrap(), [0; 9]);
            disk::read_at(&sealed.file, &mut stored, place.start).unwrap();
            assert_eq!(sealed.get(place).unwrap(), b"informant");
            stored
        });
        assert!(stored[0] != stored[1] && !stored.contains(b"informant"));
    }
}
