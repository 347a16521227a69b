//! A pipe that is read to its end before any of it is paid for.
//!
//! It waits in a file with no name, under a key that never leaves this process's memory.

use std::{fs::File, io, path::Path};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use shelf_client::{Kind, Meter, PUBLISH_BYTES_MAX, PublishError};
use shelf_runtime::disk;
use zeroize::Zeroizing;

use super::SourceError;

/// All that a pipe gave, and what it costs.
pub struct HeldPipe {
    file: File,
    key: LessSafeKey,
    /// Where each sealed chunk ends.
    ends: Vec<u64>,
    /// Its new stripes, each of which costs a token.
    pub stripes: u32,
}

impl HeldPipe {
    /// Keeps in `folder` the chunks that `read` passes on, for a publication called `name`. It
    /// gives up once they are known to take over `stripes_max`.
    pub fn fill(
        folder: &Path,
        name: &str,
        stripes_max: usize,
        read: impl FnOnce(&mut dyn FnMut(Vec<u8>) -> io::Result<()>) -> Result<(), SourceError>,
    ) -> Result<Self, SourceError> {
        let cannot_hold = |cause| SourceError::CannotHold { folder: folder.into(), cause };
        let too_long = |error: PublishError| SourceError::Cancelled(io::Error::other(error));
        let mut meter = Meter::new(name, Kind::File).map_err(too_long)?;
        let key = Zeroizing::new(shelf_runtime::random::<32>());
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("it has 32 bytes"));
        let file = tempfile::tempfile_in(folder).map_err(cannot_hold)?;
        let (mut held, mut size) = (Self { file, key, ends: Vec::new(), stripes: 0 }, 0);
        let read = read(&mut |chunk| {
            meter.push(&chunk);
            size += chunk.len() as u64;
            let refusal = match held.push(chunk) {
                Err(cause) => cannot_hold(cause),
                Ok(()) if size > PUBLISH_BYTES_MAX => SourceError::TooLarge,
                Ok(()) if meter.stripes_so_far() > stripes_max => SourceError::OverAllowance,
                Ok(()) => return Ok(()),
            };
            Err(io::Error::other(refusal))
        });
        read.map_err(|error| match error {
            SourceError::Cancelled(cause) => {
                cause.downcast().unwrap_or_else(SourceError::Cancelled)
            }
            error => error,
        })?;
        held.file.sync_data().map_err(cannot_hold)?;
        Ok(Self { stripes: meter.finish(), ..held })
    }

    /// Passes the chunks on again.
    pub fn read_chunks(
        &self,
        mut send: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        let starts = std::iter::once(0).chain(self.ends.iter().copied());
        starts.zip(&self.ends).try_for_each(|(start, end)| {
            let mut chunk = vec![0; (end - start) as usize];
            let opened = disk::read_at(&self.file, &mut chunk, start).and_then(|()| {
                let text = self.key.open_in_place(nonce(start), Aad::empty(), &mut chunk);
                text.map(|text| text.len()).map_err(|_| io::ErrorKind::InvalidData.into())
            });
            chunk.truncate(opened.map_err(super::unreadable(Path::new("the pipe's copy")))?);
            send(chunk).map_err(SourceError::Cancelled)
        })
    }

    fn push(&mut self, mut chunk: Vec<u8>) -> io::Result<()> {
        let start = self.ends.last().copied().unwrap_or(0);
        let sealed = self.key.seal_in_place_append_tag(nonce(start), Aad::empty(), &mut chunk);
        sealed.map_err(io::Error::other)?;
        self.ends.push(start + chunk.len() as u64);
        disk::write_at(&self.file, &chunk, start)
    }
}

/// No two chunks start at one offset.
fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
