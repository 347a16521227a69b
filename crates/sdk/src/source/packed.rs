//! Refuses a source in which one of our own secrets is packed, as in a zip or a mail's attachment.
//!
//! A program lends its confined worker, which parses documents too. Where there is none, this
//! process unpacks archives, attachments and PDF streams by itself.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::Path,
    sync::mpsc,
    thread,
};

use shelf_unpack::{GAVE_UP, Sought, packs_secret};

use super::{Source, SourceError, open_surveyed, unreadable};
use crate::home::Home;

/// The answer of a worker that cannot be had.
pub(crate) fn no_worker() -> io::Result<bool> {
    Err(io::ErrorKind::Unsupported.into())
}

impl Source {
    /// Opens the containers among the files. A pipe has none. `worker` says whether a file packs a
    /// secret, or fails as `Unsupported`. A publish does this by itself, unless it has been done.
    pub fn refuse_packed_secrets<S: Default>(
        &self,
        home: &Home,
        worker: impl Fn(&mut S, &File, Sought) -> io::Result<bool> + Sync,
    ) -> Result<(), SourceError> {
        let secrets = bare_secret(home);
        let search = |state: &mut S, path: &Path| {
            let mut packs = |sought: Sought| {
                let mut file = open_surveyed(path)?;
                if sought.is(path.as_os_str().as_encoded_bytes(), &start_of(&mut file)?) {
                    return Ok(true);
                }
                or_here(worker(state, &file, sought), || {
                    file.rewind().and_then(|()| packs_secret(&mut file, sought))
                })
            };
            let mut sought = secrets;
            sought.file_keys = self.refuses_keys_in(path);
            match packs(sought) {
                Ok(true) if sought.file_keys && matches!(packs(secrets), Ok(false)) => {
                    self.refuse_key_in(path)
                }
                packs => judge(path, packs),
            }
        };
        self.try_each_file("Looking for secrets", |state, path, _| search(state, path))?;
        self.is_searched.get_or_init(|| ());
        Ok(())
    }

    /// As [`Source::read_chunks`], but it fails by its end if a secret is packed in a pipe.
    pub fn read_refusing_packed_secrets(
        &self,
        home: &Home,
        worker: impl FnOnce(&mut dyn Read, Sought) -> io::Result<bool> + Send,
        mut send: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        if self.size().is_some() {
            return self.read_chunks(send);
        }
        let ((copies, chunks), mut sought) = (mpsc::sync_channel(1), bare_secret(home));
        sought.file_keys = self.refuses_keys_in(self.path());
        let search = move || {
            let mut stream = Chunks { chunks, current: io::Cursor::default() };
            let start = start_of(&mut stream)?;
            let mut stream = start.chain(stream);
            Ok(sought.is(b"", &start)
                || or_here(worker(&mut stream, sought), || packs_secret(&mut stream, sought))?)
        };
        thread::scope(|scope| {
            let mut search = Some(scope.spawn(search));
            let mut verdict = || match search.take() {
                Some(search) => match search.join().expect("it does not panic") {
                    Ok(true) if sought.file_keys => Err(SourceError::PackedInPipe),
                    packs => judge(self.path(), packs),
                },
                None => Ok(()),
            };
            let mut refusal = None;
            let read = self.read_chunks(|chunk| {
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
            verdict()
        })
    }
}

/// A dry run may have no home yet.
fn bare_secret(home: &Home) -> Sought {
    home.secret().map(|secret| Sought::of(&secret)).unwrap_or_default()
}

/// Enough to tell a bare secret.
fn start_of(stream: impl Read) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    stream.take(Sought::BARE_BYTES as u64 + 1).read_to_end(&mut start).map(|_| start)
}

fn or_here(answer: io::Result<bool>, here: impl FnOnce() -> io::Result<bool>) -> io::Result<bool> {
    match answer {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => here(),
        answer => answer,
    }
}

fn judge(path: &Path, packs_secret: io::Result<bool>) -> Result<(), SourceError> {
    match packs_secret {
        Ok(false) => Ok(()),
        Ok(true) => Err(SourceError::Secret(path.into())),
        Err(error) if error.kind() == GAVE_UP => Err(SourceError::Unsearched(path.into())),
        Err(error) => Err(unreadable(path)(error)),
    }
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
