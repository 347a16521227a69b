//! A pipe that is read to its end before any of it is paid for.

use std::{io, ops::Range, path::Path};

use shelf_client::{Kind, Meter, PUBLISH_BYTES_MAX, PublishError, status::Allowance};
use shelf_index::Scratch;

use super::{SourceError, sealed::SealedFile};

/// The most that the pass could pay. Before the first draw, that is not known.
pub fn tokens_max(allowance: &Allowance) -> Option<u32> {
    Some(allowance.balance.allowance.max(allowance.balance.left())).filter(|it| *it > 0)
}

/// All that a pipe gave, and what it costs.
pub struct HeldPipe {
    file: SealedFile,
    chunks: Vec<Range<u64>>,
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
        let file = SealedFile::create(folder).map_err(cannot_hold)?;
        let (mut chunks, mut size) = (Vec::new(), 0);
        let read = read(&mut |chunk| {
            meter.push(&chunk);
            size += chunk.len() as u64;
            let refusal = match file.put(&chunk).map(|place| chunks.push(place)) {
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
        file.flush().map_err(cannot_hold)?;
        Ok(Self { stripes: meter.finish(), file, chunks })
    }

    /// Passes the chunks on again.
    pub fn read_chunks(
        &self,
        mut send: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        self.chunks.iter().try_for_each(|place| {
            let chunk = self.file.get(place.clone());
            send(chunk.map_err(super::unreadable(Path::new("the pipe's copy")))?)
                .map_err(SourceError::Cancelled)
        })
    }
}
