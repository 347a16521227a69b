//! The one error type of a [`Service`](crate::Service).

use shelf_browse::BrowseError;
use shelf_client::{FetchError, PublishError, wallet::Amount};
use shelf_format::folder::FolderError;

use crate::{home::HomeError, saving::SaveError, source::SourceError};

/// Why an operation failed. Each message names the cause and a next step.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The home cannot be read or written.
    #[error(transparent)]
    Home(#[from] HomeError),
    /// The network did not give the publication.
    #[error(transparent)]
    Fetch(FetchError),
    /// The network did not save the publication.
    #[error(transparent)]
    Publish(#[from] PublishError),
    /// What was to be published cannot be read, or has changed.
    #[error(transparent)]
    Source(#[from] SourceError),
    /// The same, once this many tokens had been spent on it.
    #[error(
        "{cause}. At least {} of the allowance has been spent on it. A repeat pays only for the \
         rest, unless what has gone up has changed",
        Amount(*spent)
    )]
    Stopped { cause: SourceError, spent: u32 },
    /// What was fetched cannot be put on the disk.
    #[error(transparent)]
    Save(#[from] SaveError),
    /// A folder's list of files breaks the format's rules.
    #[error("this folder cannot be saved; tell whoever published it: {0}")]
    BadFolder(FolderError),
    /// What lies in a zip or a mail cannot be given.
    #[error(transparent)]
    Inside(BrowseError),
    /// A zip has a name that no folder can have.
    #[error("this part of the zip cannot be saved as a folder: {0}. Save its files one by one")]
    ZipName(FolderError),
    /// A folder's operation was given the key of one file.
    #[error("this key is for one file, not a folder")]
    NotAFolder,
    /// A client that keeps nothing on disk was not ready in time.
    #[error("a client got no circuit in 60 s. Are the servers up, and not full?")]
    NoCircuit,
    /// The same, because the servers turn its lane down.
    #[error("the servers have too little bandwidth left for the {0} lane. Choose a slower one")]
    LaneRefused(shelf_net::lane::Lane),
}

impl From<BrowseError> for Error {
    fn from(error: BrowseError) -> Self {
        if let BrowseError::Fetch(cause) = error { cause.into() } else { Self::Inside(error) }
    }
}

impl From<FetchError> for Error {
    fn from(error: FetchError) -> Self {
        match error {
            FetchError::BadFolder(cause) => Self::BadFolder(cause),
            FetchError::NotAFolder => Self::NotAFolder,
            error => Self::Fetch(error),
        }
    }
}

impl Error {
    /// The error for a source that failed after `spent` tokens had been spent on it.
    pub fn of_source(cause: SourceError, spent: u32) -> Self {
        if spent > 0 { Self::Stopped { cause, spent } } else { Self::Source(cause) }
    }

    /// Whether the cause can pass with nobody acting, so that the same call may work later.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::Fetch(error) => error.is_outage(),
            Self::Publish(error) => error.is_outage(),
            _ => false,
        }
    }

    /// Whether a publish needs a new summary, as its source or its cost has changed.
    pub fn is_outdated(&self) -> bool {
        match self {
            Self::Source(cause) | Self::Stopped { cause, .. } => cause.is_change(),
            error => matches!(error, Self::Publish(PublishError::CostRose)),
        }
    }
}
