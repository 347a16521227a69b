//! A publication by paths, as a reader walks it.
//!
//! A path may lead on into a zip or a mail, as in `2024.zip/march.eml/memo.pdf`. Where the
//! publication is one file, the empty path is that file, and others lie inside it.
//! Nothing here touches a disk.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

mod content;
mod file;
mod folder;
mod kept;
mod link;
mod mailbox;
pub mod names;
pub mod parsing;
mod pieces;
mod published;
pub mod search;
mod showing;
mod surroundings;
mod zipped;

use std::sync::Arc;

use bytes::Bytes;
use shelf_client::{FetchError, Kind, Publication};
use shelf_document::Detached;
pub use shelf_format::folder::split;
use shelf_format::{folder::FolderError, printable::printable};
use shelf_net::host::Host;
pub use shelf_zip::{Member, ZipError, is_zip_name};
use tokio::sync::OnceCell;

pub use self::{
    content::Content,
    file::{File, WHOLE_BYTES_MAX},
    folder::{Folder, Row, Screen, Totals},
    link::{Link, LinkError},
    pieces::{Fetched, PIECE},
    showing::{FIRST_BYTES, Showing},
    surroundings::{FRONT_NAMES, Resolved, Surroundings, front_among},
    zipped::Zip,
};
use self::{kept::Kept, mailbox::Mailbox, published::Published};

/// Longer than any path through a folder and the deepest zips and mails.
const PATH_BYTES_MAX: usize = 16 << 10;
/// How much is kept of the files that were read last, and of those that others were taken out of.
const FILES_BYTES_KEPT: usize = 16 << 20;
const CONTAINERS_BYTES_KEPT: usize = WHOLE_BYTES_MAX as usize;

#[derive(Debug, thiserror::Error)]
pub enum BrowseError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Zip(#[from] ZipError),
    #[error(transparent)]
    Document(#[from] shelf_document::Error),
    #[error("the publication has no file or folder \"{}\"", printable(.0))]
    NoSuchPath(Vec<u8>),
    #[error("that is a folder, and not a file")]
    NotAFile,
    #[error("that is a file, and neither a folder nor a zip")]
    NotAFolder,
    #[error("\"{}\" must be read whole, and has over 128 MiB. Save it, and open it in another program", printable(.0))]
    TooLarge(Vec<u8>),
}

/// Clones are cheap, and share what was read last.
#[derive(Clone)]
pub struct Browser(Arc<Shared>);

struct Shared {
    host: Host,
    publication: Publication,
    published: OnceCell<Published>,
    zips: Kept<Arc<Zip>>,
    files: Kept<Bytes>,
    detached: Kept<Detached>,
    /// Mails, and stretches of mailboxes.
    containers: Kept<Bytes>,
    mailboxes: Kept<Arc<tokio::sync::Mutex<Mailbox>>>,
    pieces: Kept<pieces::KeptPieces>,
    parsing: Arc<tokio::sync::Mutex<()>>,
}

/// What a path leads to.
#[derive(Clone)]
pub enum Node {
    File(File),
    Folder(Folder),
}

impl Browser {
    pub fn new(host: &Host, publication: Publication) -> Self {
        Self(Arc::new(Shared {
            host: host.clone(),
            publication,
            published: OnceCell::new(),
            zips: Kept::new(CONTAINERS_BYTES_KEPT, |zip| zip.memory_bytes()),
            files: Kept::new(FILES_BYTES_KEPT, Bytes::len),
            detached: Kept::new(FILES_BYTES_KEPT, |it| {
                it.bytes.len().saturating_add(it.envelope.len())
            }),
            containers: Kept::new(CONTAINERS_BYTES_KEPT, Bytes::len),
            mailboxes: Kept::new(FILES_BYTES_KEPT, |_| 0),
            pieces: Kept::new(FILES_BYTES_KEPT, |it| {
                it.lock().len().saturating_mul(PIECE as usize)
            }),
            parsing: Arc::default(),
        }))
    }

    pub fn publication(&self) -> &Publication {
        &self.0.publication
    }

    /// A zip at the end of `path` is a file, unless a slash follows it.
    pub async fn find(&self, path: impl AsRef<[u8]>) -> Result<Node, BrowseError> {
        let (wants_folder, path) = (path.as_ref().ends_with(b"/"), plain(path.as_ref()));
        let missing = || BrowseError::NoSuchPath(path.clone());
        if let Some(start) = path.get(..PATH_BYTES_MAX) {
            return Err(BrowseError::NoSuchPath(start.into()));
        }
        let mut node = match self.publication().about() {
            about if about.kind == Kind::File => {
                Node::File(File::published(self, b"", 0..about.size))
            }
            _ => self.published().await?.find(self, &path).await?.ok_or_else(missing)?,
        };
        loop {
            let Node::File(file) = &node else { return Ok(node) };
            let rest = below(file.path(), &path).ok_or_else(missing)?;
            if rest.is_empty() && !wants_folder {
                return Ok(node);
            }
            node = match file.inside(rest).await {
                Err(BrowseError::NotAFolder) if !rest.is_empty() => None,
                inside => inside?,
            }
            .ok_or_else(missing)?;
        }
    }

    pub async fn file(&self, path: impl AsRef<[u8]>) -> Result<File, BrowseError> {
        let Node::File(file) = self.find(path).await? else { return Err(BrowseError::NotAFile) };
        Ok(file)
    }

    /// The folder or zip at `path`.
    pub async fn folder(&self, path: impl AsRef<[u8]>) -> Result<Folder, BrowseError> {
        match self.find([path.as_ref(), b"/"].concat()).await? {
            Node::Folder(folder) => Ok(folder),
            Node::File(_) => Err(BrowseError::NotAFolder),
        }
    }

    /// The file that the publication opens with: itself, or a folder's index.
    pub async fn front(&self) -> Result<Option<File>, BrowseError> {
        let top = match self.find("").await? {
            Node::File(file) => return Ok(Some(file)),
            Node::Folder(top) => top,
        };
        let paths = match top.few_children().await? {
            Some(rows) => Vec::from_iter(front_among(&rows).map(|row| row.path.clone())),
            None => FRONT_NAMES.map(Vec::from).into(),
        };
        for path in paths {
            match self.file(path).await {
                Err(BrowseError::NoSuchPath(_) | BrowseError::NotAFile) => {}
                file => return file.map(Some),
            }
        }
        Ok(None)
    }

    /// The size of all its files. Until a folder's list has come, that counts too.
    pub fn file_bytes(&self) -> u64 {
        self.0.published.get().map_or(self.publication().about().size, Published::file_bytes)
    }

    /// Frees the files and zips that it keeps in memory.
    pub fn forget(&self) {
        self.0.zips.clear();
        self.0.files.clear();
        self.0.detached.clear();
        self.0.containers.clear();
        self.0.mailboxes.clear();
        self.0.pieces.clear();
        self.0.publication.forget();
    }

    /// The publication's own list, which knows no zips.
    pub async fn tree(&self) -> Result<&shelf_client::Folder, BrowseError> {
        Ok(&self.published().await?.0)
    }

    async fn published(&self) -> Result<&Published, BrowseError> {
        self.0.published.get_or_try_init(|| Published::open(self.publication())).await
    }
}

impl Node {
    pub fn path(&self) -> &[u8] {
        match self {
            Self::File(file) => file.path(),
            Self::Folder(folder) => folder.path(),
        }
    }
}

/// `path` without empty parts and dots.
fn plain(path: &[u8]) -> Vec<u8> {
    let names = path.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
    Vec::from_iter(names).join(&b'/')
}

/// The path of what lies at `rest` in `folder`.
pub fn joined(folder: &[u8], rest: &[u8]) -> Vec<u8> {
    let slash: &[u8] = if folder.is_empty() || rest.is_empty() { b"" } else { b"/" };
    [folder, slash, rest].concat()
}

/// The rest of `path`, if it is `folder` or lies in it.
pub fn below<'a>(folder: &[u8], path: &'a [u8]) -> Option<&'a [u8]> {
    let rest = path.strip_prefix(folder)?;
    if folder.is_empty() || rest.is_empty() { Some(rest) } else { rest.strip_prefix(b"/") }
}
