//! Refuses a source in which one of our own secrets is packed, as in a zip or a mail's attachment.
//!
//! A [`Source`] searches its own bytes. Opening what is in them takes the confined worker.

use std::{
    io::{self, Read},
    path::Path,
    sync::mpsc,
    thread,
};

use shelf_inspect::Checker;
use shelf_sdk::source::{Source, SourceError, open_surveyed};

/// Opens the containers among a source's files. A pipe has none.
pub fn refuse_packed_secrets(source: &Source) -> Result<(), SourceError> {
    let mut checker = Checker::default();
    for path in source.files() {
        let file = open_surveyed(&path).map_err(|cause| unreadable(&path, cause))?;
        if !judge(&path, checker.packs_secret(file))? {
            break;
        }
    }
    Ok(())
}

/// As [`Source::read_chunks`], but it fails by its end if a secret is packed in a pipe.
pub fn read_refusing_packed_secrets(
    source: &Source,
    mut send: impl FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<(), SourceError> {
    if source.size().is_some() {
        return source.read_chunks(send);
    }
    let (copies, chunks) = mpsc::sync_channel(1);
    let stream = Chunks { chunks, current: io::Cursor::default() };
    thread::scope(|scope| {
        let mut search = Some(scope.spawn(|| Checker::default().stream_packs_secret(stream)));
        let mut verdict = || match search.take() {
            Some(search) => judge(source.path(), search.join().expect("it does not panic")),
            None => Ok(true),
        };
        let mut refusal = None;
        let read = source.read_chunks(|chunk| {
            // The search hangs up as soon as it knows.
            if copies.send(chunk.clone()).is_err()
                && let Err(error) = verdict()
            {
                refusal = Some(error);
                return Err(io::ErrorKind::InvalidData.into());
            }
            send(chunk)
        });
        drop(copies);
        refusal.map_or(read, Err)?;
        verdict().map(drop)
    })
}

/// `false` on a computer that cannot confine a worker, where no container is opened at all.
fn judge(path: &Path, packs_secret: io::Result<bool>) -> Result<bool, SourceError> {
    match packs_secret {
        Ok(false) => Ok(true),
        Ok(true) => Err(SourceError::Secret(path.into())),
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(false),
        Err(cause) => Err(unreadable(path, cause)),
    }
}

fn unreadable(path: &Path, cause: io::Error) -> SourceError {
    SourceError::Unreadable { path: path.into(), cause }
}

struct Chunks {
    chunks: mpsc::Receiver<Vec<u8>>,
    current: io::Cursor<Vec<u8>>,
}

impl Read for Chunks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.position() == self.current.get_ref().len() as u64 {
            self.current = io::Cursor::new(self.chunks.recv().unwrap_or_default());
        }
        self.current.read(buffer)
    }
}
