//! One regular file of a source. Its hash ties the summary, the upload and the key together.

use std::{
    fs::Metadata,
    io::{self, Read},
    num::NonZeroU64,
    path::Path,
    time::SystemTime,
};

use shelf_format::secrets::Search;
use shelf_runtime::disk::{identity, is_renumbered, open_regular, touched};

use super::{CHUNK_BYTES, SourceError, unreadable};

/// A file as it was surveyed. Its mode, owner and links are no part of that.
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    pub(super) size: u64,
    modified: Option<SystemTime>,
    pub(super) touched: i64,
    /// What a reader of the published file cannot know, so that only this disk can make its ticket.
    identity: u64,
    /// Whether `identity` lasts only until the disk is mounted again.
    pub(super) is_renumbered: bool,
    pub(super) holds_key: bool,
    created: Option<NonZeroU64>,
    hash: blake3::Hash,
}

/// Tells a file from all others for as long as it exists, and cannot be guessed afterwards.
pub(super) type Origin = [u8; 32];

pub(super) fn origin(created: NonZeroU64, number: u64) -> Origin {
    blake3::hash(&[created.get(), number].map(|it| u128::from(it).to_le_bytes()).concat()).into()
}

/// In nanoseconds. `None` unless the disk keeps a time of creation to under a millisecond.
pub(crate) fn created(found: &Metadata) -> Option<NonZeroU64> {
    let created = found.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    NonZeroU64::new(created.as_nanos().try_into().ok()?).filter(|it| it.get() % 1_000_000 != 0)
}

pub(super) fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

impl Snapshot {
    /// Reads the whole file, so that whatever is wrong with it shows before anything is sent.
    pub(super) fn take(path: &Path) -> Result<Self, SourceError> {
        // One search finds both secrets and file keys, and a second tells which it was.
        match Self::take_with(path, false) {
            Err(SourceError::Secret(_)) => Self::take_with(path, true),
            taken => taken,
        }
    }

    fn take_with(path: &Path, holds_key: bool) -> Result<Self, SourceError> {
        let file = open_regular(path).map_err(unreadable(path))?;
        let found = file.metadata().map_err(unreadable(path))?;
        let (mut hasher, mut search) = (blake3::Hasher::new(), Search::new(!holds_key));
        // One byte more than expected shows a growing file, without chasing its end.
        let mut file = file.take(found.len() + 1);
        let mut buffer = vec![0; (found.len() + 1).min(CHUNK_BYTES as u64) as usize];
        loop {
            let count = file.read(&mut buffer).map_err(unreadable(path))?;
            hasher.update(&buffer[..count]);
            if search.push(&buffer[..count]) || count == 0 {
                break;
            }
        }
        if search.finish() {
            return Err(SourceError::Secret(path.into()));
        }
        if hasher.count() != found.len() {
            return Err(SourceError::Changed(path.into()));
        }
        let (modified, identity) =
            (found.modified().ok(), identity(file.get_ref()).map_err(unreadable(path))?);
        let is_renumbered = is_renumbered(file.get_ref());
        let created = created(&found).filter(|_| !is_renumbered);
        Ok(Self {
            size: found.len(),
            modified,
            touched: touched(path, &found),
            identity,
            is_renumbered,
            holds_key,
            created,
            hash: hasher.finalize(),
        })
    }

    pub(super) fn origin(&self) -> Option<Origin> {
        Some(origin(self.created?, self.identity))
    }

    /// Passes the file to `send`, and fails by its end unless it is the surveyed content.
    pub(super) fn read(
        &self,
        path: &Path,
        send: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        let mut file = open_regular(path).map_err(|error| match is_gone(&error) {
            true => SourceError::Removed(path.into()),
            false => unreadable(path)(error),
        })?;
        let mut buffer = vec![0; self.size.min(CHUNK_BYTES as u64 - 1) as usize + 1];
        let mut hasher = blake3::Hasher::new();
        loop {
            // The hash has the last word. This only spares the upload of a file that will fail it.
            if !self.looks_like(file.metadata()) {
                return Err(SourceError::Changed(path.into()));
            }
            let count = file.read(&mut buffer).map_err(unreadable(path))?;
            hasher.update(&buffer[..count]);
            if hasher.count() > self.size || count == 0 && hasher.finalize() != self.hash {
                return Err(SourceError::Changed(path.into()));
            }
            if count == 0 {
                return Ok(());
            }
            send(&buffer[..count]).map_err(SourceError::Cancelled)?;
        }
    }

    /// Fails unless the file has the surveyed content.
    pub(super) fn compare(&self, path: &Path) -> Result<(), SourceError> {
        match self.read(path, &mut |_| Ok(())) {
            // Taking away our right to read a file is a change of mode, not of content.
            Err(SourceError::Unreadable { cause, .. })
                if cause.kind() == io::ErrorKind::PermissionDenied
                    && self.looks_like(path.metadata()) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Whether a file has the surveyed size and time.
    pub(super) fn looks_like(&self, file: io::Result<Metadata>) -> bool {
        file.is_ok_and(|now| (now.len(), now.modified().ok()) == (self.size, self.modified))
    }

    /// Adds this file to a source's ticket.
    pub(super) fn add_to(&self, ticket: &mut blake3::Hasher, with_every_identity: bool) {
        let age = self.modified.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        ticket.update(&age.unwrap_or_default().as_nanos().to_le_bytes());
        let identity = if self.is_renumbered && !with_every_identity { 0 } else { self.identity };
        ticket.update(&identity.to_le_bytes()).update(self.hash.as_bytes());
    }
}
