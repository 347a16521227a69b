//! Which entry of a folder a save asks for.

use futures::future::try_join;
use shelf_client::Folder;
use shelf_format::{folder::Listed, printable::from_printable};

use super::SaveError;
use crate::Error;

/// How the path of an entry is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spelling {
    /// Byte for byte, as it was published.
    Exact,
    /// That, or as a listing shows it, with backslashes and control codes spelled out.
    Typed,
}

/// The entry at `path`, which is byte for byte as it was published, or as a listing shows it.
pub async fn find_typed(folder: &Folder, path: &[u8]) -> Result<Listed, Error> {
    find(folder, path, Spelling::Typed).await
}

/// A path that could mean two entries means neither.
pub(super) async fn find(
    folder: &Folder,
    path: &[u8],
    spelling: Spelling,
) -> Result<Listed, Error> {
    let listed = async {
        match from_printable(path).filter(|it| spelling == Spelling::Typed && it != path) {
            Some(path) => folder.find(&path).await,
            None => Ok(None),
        }
    };
    match try_join(folder.find(path), listed).await? {
        (Some(exact), Some(listed)) if exact != listed => Err(SaveError::TwoEntries.into()),
        (exact, listed) => Ok(exact.or(listed).ok_or(SaveError::NoSuchEntry)?),
    }
}
