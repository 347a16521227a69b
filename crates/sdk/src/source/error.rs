//! What can be wrong with a source.

use std::{io, path::PathBuf, process::ExitStatus};

use shelf_format::{
    folder::FolderError,
    printable::{printable, printable_path},
};

/// Why a source is refused, or gets no key.
#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    /// A file or folder cannot be opened or read.
    #[error("cannot read {}: {cause}. Check the path and its permissions", printable_path(path))]
    Unreadable { path: PathBuf, cause: io::Error },
    /// A file's content is no longer what was surveyed.
    #[error(
        "{} has changed since it was chosen, so there is no key. Publish it again once it is final",
        printable_path(.0)
    )]
    Changed(PathBuf),
    /// A surveyed file is gone.
    #[error(
        "{} was moved or deleted after it was chosen, so there is no key. Publish it from its new place, or do without it",
        printable_path(.0)
    )]
    Removed(PathBuf),
    /// A file holds a pass or a secret key, or belongs to a client's home.
    #[error(
        "{} holds one of Lanternshelf's own secrets, which is never published. Leave it out",
        printable_path(.0)
    )]
    Secret(PathBuf),
    /// A pipe cannot be searched a second time, to tell a secret from a file key.
    #[error(
        "the pipe holds one of Lanternshelf's own secrets, or a file's key. Leave it out. If it is \
         another story's key, publish with --allow-keys-in '*'"
    )]
    PackedInPipe,
    /// The search for secrets broke off, or the source unpacks to too much.
    #[error(
        "{} could not be searched to its end for Lanternshelf's own secrets, so there is no key. \
         It may hold a damaged archive: unpack it, and publish what it holds. Or try again, with \
         a file if this was a pipe",
        printable_path(.0)
    )]
    Unsearched(PathBuf),
    /// No confined worker could be had to read a document.
    #[error(
        "{} cannot be searched for secrets and old keys, since no confined worker starts, so \
         there is no key. Try again. An app must begin `main` with `shelf_sdk::serve_if_worker()`",
        printable_path(.0)
    )]
    NoWorker(PathBuf),
    /// The folder is a client's home.
    #[error(
        "{} is a client's home, whose secrets could identify you. Choose another folder",
        printable_path(.0)
    )]
    Home(PathBuf),
    /// The folder is past the format's limits.
    #[error("cannot publish {}: {cause}. Publish smaller parts of it", printable_path(path))]
    Folder { path: PathBuf, cause: FolderError },
    /// The source is over [`shelf_client::PUBLISH_BYTES_MAX`].
    #[error("{}", shelf_client::PublishError::TooLarge)]
    TooLarge,
    /// A pipe or a command gave no bytes.
    #[error("the pipe was empty. Check the program that feeds it")]
    EmptyPipe,
    /// An earlier try has taken some or all of a pipe's bytes.
    #[error(
        "an earlier try has read from the pipe, so its start is gone and there is no key. Start \
         the program that feeds it again, or publish from a file"
    )]
    UsedPipe,
    /// A pipe takes more than the pass is ever allowed.
    #[error(
        "the pipe is larger than the pass's whole allowance, so nothing was spent. Ask a steward for more"
    )]
    OverAllowance,
    /// Even compressed, the source takes more than [`Choice::stored_bytes_max`](super::Choice).
    #[error(
        "this takes at least {}, which is more than the pass's whole allowance, so nothing was \
         spent. Ask a steward for more, or leave some of it out",
        bytesize::ByteSize(*.0)
    )]
    Unaffordable(u64),
    /// A pattern of entries to leave out cannot be read.
    #[error("cannot use a pattern of what to leave out")]
    BadPattern(#[from] globset::Error),
    /// The patterns are too many or too long to compile.
    #[error("the patterns are too many or too long. Use fewer, with `*` for what differs")]
    LongPatterns,
    /// A pattern fits, or is aimed at, something inside this file.
    #[error(
        "the pattern \"{}\" cannot leave out what is inside {}, which goes whole or not at all. \
         Remove that from it, or leave all of it out, or give only the paths that you mean",
        printable(pattern),
        printable_path(path)
    )]
    ExcludeInside { pattern: String, path: PathBuf },
    /// A pattern could fit a name in an archive whose names are not known.
    #[error(
        "the pattern \"{pattern}\" cannot leave out what may be inside {}, which is or holds an \
         archive that cannot be listed. Unpack it, or leave it out. To send it whole, write the \
         pattern as \"/**/{}\"",
        printable_path(path),
        printable(.pattern.trim_start_matches("**/")),
        pattern = printable(.pattern)
    )]
    ExcludeUnlisted { pattern: String, path: PathBuf },
    /// Something other than a folder was given a base.
    #[error("only a folder can be a new edition of another. Publish this without a base")]
    NoEditions,
    /// A file or pipe holds a file key.
    #[error(
        "{} holds a key. An earlier edition's key opens all that you removed or changed, so leave \
         it out. If it is another story's, publish with --allow-keys-in and this file's path, or \
         '*' for a pipe",
        printable_path(.0)
    )]
    HoldsKey(PathBuf),
    /// There is no room to keep a pipe until its cost is known.
    #[error(
        "cannot keep the pipe in {} until its cost is known: {cause}. Free some space there",
        printable_path(folder)
    )]
    CannotHold { folder: PathBuf, cause: io::Error },
    /// The disk had no room for the search index, or it is past a limit.
    #[error(
        "cannot build the search index in {}: {cause}. Make room, or publish with --no-index",
        printable_path(folder)
    )]
    CannotIndex { folder: PathBuf, cause: io::Error },
    /// A command could not be started.
    #[error("cannot run {}: {cause}", printable_path(program))]
    CannotRun { program: PathBuf, cause: io::Error },
    /// A command ended with an error, so its output may be incomplete.
    #[error("{} failed ({status}), so there is no key", printable_path(program))]
    CommandFailed { program: PathBuf, status: ExitStatus },
    /// Whoever was taking the bytes has stopped.
    #[error("the publish was stopped: {0}")]
    Cancelled(io::Error),
}

impl SourceError {
    /// Whether the source is no longer what was surveyed.
    pub fn is_change(&self) -> bool {
        matches!(self, Self::Changed(_) | Self::Removed(_))
    }
}
