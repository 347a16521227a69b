//! The file that holds a feed's secret.

use std::{
    io,
    path::{Path, PathBuf},
};

use shelf_format::{feed::FeedSecret, printable::printable_path};
use shelf_runtime::files;
use zeroize::Zeroizing;

/// Why a feed's secret was not written.
#[derive(Debug, thiserror::Error)]
pub enum FeedFileError {
    /// Replacing another feed's secret would end that feed.
    #[error("{} exists already, and was left as it is. Choose another name", printable_path(.0))]
    Exists(PathBuf),
    /// The disk refused.
    #[error("cannot write {}: {}", printable_path(.0), .1)]
    Io(PathBuf, io::Error),
}

/// Writes `secret` whole, durably and for this user alone. It never replaces a file.
pub fn write_feed_secret(path: &Path, secret: &FeedSecret) -> Result<(), FeedFileError> {
    let warning = "# The secret of a Lanternshelf feed. Whoever has it can post. Never publish it.";
    let text = Zeroizing::new([warning, &secret.expose_text(), ""].join("\n"));
    files::create_secret(path, text.as_bytes()).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => FeedFileError::Exists(path.into()),
        _ => FeedFileError::Io(path.into(), error),
    })
}
