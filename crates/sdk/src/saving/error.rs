//! What can go wrong between verified bytes and the disk.

use std::{
    io,
    path::{Path, PathBuf},
};

use shelf_format::printable::printable_path;

/// Why a fetch cannot be put where it was meant to go.
#[derive(Debug, thiserror::Error)]
pub enum SaveError {
    /// Something is at the output's path, and may not be replaced.
    #[error("{} already exists. Move it, or save under another name", printable_path(.0))]
    Exists(PathBuf),
    /// The output's path ends in no name.
    #[error("the output needs the name of a new file or folder")]
    NoName,
    /// The disk refuses the output's name.
    #[error("this disk does not allow the name {}. Save it under another", printable_path(.0))]
    BadName(PathBuf),
    /// The part that was asked for is not in the folder.
    #[error("the folder has no such file or subfolder. Look at its list of files")]
    NoSuchEntry,
    /// One entry has this name, and a listing shows another under it.
    #[error(
        "that name fits two entries of the folder. Copy the one that you want from its list of \
         files, and write \\x5c for each \\\\ in it"
    )]
    TwoEntries,
    /// The hidden folder that held the pieces went away during the fetch.
    #[error("what had arrived for {} was deleted or moved. Fetch it again", printable_path(.0))]
    Deleted(PathBuf),
    /// Another fetch is using the same unfinished save.
    #[error("this is being fetched to the same place already. Wait for that, or stop it")]
    InUse,
    /// The disk lacks the room.
    #[error(
        "disk full: cannot save {}: {cause}. Free some space, or save it on another disk",
        printable_path(output)
    )]
    DiskFull { output: PathBuf, cause: io::Error },
    /// The disk takes no file of this size, as FAT32 takes none of 4 GiB.
    #[error(
        "cannot save {}: this disk takes no file so large. Save it on another disk",
        printable_path(.0)
    )]
    FileTooLarge(PathBuf),
    /// The disk has given no answer for a minute or more.
    #[error(
        "cannot save {}: its disk does not answer. Bring it back, or save on another disk",
        printable_path(.0)
    )]
    Silent(PathBuf),
    /// Any other failure of the disk.
    #[error(
        "cannot save {}: {cause}. Save it in a folder that you can write to",
        printable_path(output)
    )]
    Disk { output: PathBuf, cause: io::Error },
}

impl SaveError {
    /// Sorts a failure to write `output`. A [`SaveError`] inside `cause` comes out as it is.
    pub(super) fn of(cause: io::Error, output: &Path) -> Self {
        let output = output.into();
        cause.downcast().unwrap_or_else(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::DiskFull { output, cause }
            }
            io::ErrorKind::FileTooLarge => Self::FileTooLarge(output),
            _ => Self::Disk { output, cause },
        })
    }
}

impl From<SaveError> for io::Error {
    fn from(error: SaveError) -> Self {
        Self::other(error)
    }
}
