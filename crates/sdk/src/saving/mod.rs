//! Fetching to the disk.
//!
//! Verified pieces gather in a hidden folder beside the output, which appears by one rename when
//! all are there. That folder is all that a resume needs, so the home keeps nothing of a fetch.

mod arrange;
mod elsewhere;
mod error;
mod file;
mod names;
mod naming;
mod only;
mod partial;
mod silence;
mod space;
mod tree;
mod unfinished;
mod writer;
mod zipped;

use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use error::SaveError;
use file::FileSink;
use only::Spelling;
pub use only::find_typed;
use partial::Partial;
use shelf_browse::{Content, File, Node};
use shelf_client::{FetchError, Folder, Kind, Progress, Publication, Sink};
use shelf_format::{
    FileKey,
    folder::join,
    printable::{printable, printable_path},
};
use tree::TreeSink;
pub use unfinished::Unfinished;

use crate::{Error, Service};

/// A folder up to this size is fetched whole and then unpacked, which saves three round trips.
/// A larger one has its list checked first, and its pieces go straight into its files.
const WHOLE_FOLDER_BYTES_MAX: u64 = 4 << 20;

/// Where a fetch goes.
#[derive(Clone, Debug)]
pub struct Destination {
    /// The file or folder to create.
    pub path: PathBuf,
    /// One file or subfolder of a folder, by its path there, byte for byte. The path may lead into
    /// a zip or a mail, and a slash after a zip unpacks it.
    pub only: Option<Vec<u8>>,
    /// Whether a file at `path` may be replaced.
    pub replace: bool,
    /// The Unix permissions that the output must lack.
    pub umask: u32,
}

/// An entry of a folder whose published name the disk could not take.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renamed {
    /// Its path in the publication.
    pub published: Vec<u8>,
    /// Its path in the saved folder.
    pub saved: PathBuf,
}

impl Destination {
    /// The whole publication at `path`, replacing nothing, for this user's eyes only.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), only: None, replace: false, umask: 0o077 }
    }
}

impl fmt::Display for Renamed {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} as {}", printable(&self.published), printable_path(&self.saved))
    }
}

impl Service {
    /// Fetches a file or folder to the disk, and lists the entries that had to be renamed.
    ///
    /// It resumes an earlier try in the same folder, or in one of the home's save folders.
    pub async fn save(
        &self,
        key: &FileKey,
        to: Destination,
        progress: &Progress,
    ) -> Result<Vec<Renamed>, Error> {
        self.save_spelled(key, to, Spelling::Exact, progress).await
    }

    /// As [`save`](Self::save), but [`Destination::only`] may also be as [`printable`] shows it.
    pub async fn save_typed(
        &self,
        key: &FileKey,
        to: Destination,
        progress: &Progress,
    ) -> Result<Vec<Renamed>, Error> {
        self.save_spelled(key, to, Spelling::Typed, progress).await
    }

    async fn save_spelled(
        &self,
        key: &FileKey,
        mut to: Destination,
        spelling: Spelling,
        progress: &Progress,
    ) -> Result<Vec<Renamed>, Error> {
        // Without its trailing slash, which a file could not be renamed to.
        let absolute = std::path::absolute(&to.path).map_err(|_| SaveError::NoName)?;
        to.path = absolute.components().collect();
        let (output, folder) = (&to.path, to.path.parent().unwrap_or(&to.path));
        tokio::select! {
            biased;
            saved = self.save_at(key, to.clone(), spelling, progress) => saved,
            () = silence::until_silent(self.host(), folder, progress) => {
                Err(SaveError::Silent(output.clone()).into())
            }
        }
    }

    async fn save_at(
        &self,
        key: &FileKey,
        to: Destination,
        spelling: Spelling,
        progress: &Progress,
    ) -> Result<Vec<Renamed>, Error> {
        let elsewhere = self.unfinished_elsewhere().await;
        let path = self.partial_path(key, &to)?;
        let (partial, _wanted) = Partial::claim(self.host(), path, to.clone(), elsewhere).await?;
        let fetch = Fetch { service: self, key, partial: &partial, output: &to.path, progress };
        let fetched = match &to.only {
            Some(only) => fetch.part(Some((only, spelling))).await,
            None => fetch.whole().await,
        };
        let is_spent = matches!(fetched, Ok(_) | Err(Error::BadFolder(_) | Error::Inside(_)))
            || !partial.has_pieces();
        let end = move || {
            let is_gone = partial.is_gone();
            if is_spent {
                partial.remove();
            }
            is_gone
        };
        let is_gone = self.host().blocking(end).await;
        fetched.map_err(|error| match error {
            Error::Fetch(FetchError::Output(_)) | Error::Save(_) if is_gone => {
                SaveError::Deleted(to.path).into()
            }
            Error::Fetch(FetchError::Output(cause)) => SaveError::of(cause, &to.path).into(),
            error => error,
        })
    }

    /// The hidden folder in which an unfinished [`save`](Self::save) keeps its pieces. Nobody else
    /// can guess its name, so nobody can plant files there for a resume to adopt.
    pub fn partial_path(&self, key: &FileKey, to: &Destination) -> Result<PathBuf, SaveError> {
        let name = to.path.file_name().ok_or(SaveError::NoName)?.as_encoded_bytes();
        let (key, only) = (key.expose_text(), to.only.as_deref().unwrap_or_default());
        let content = self.derive("lanternshelf 2 partial content", &[key.as_bytes(), only]);
        let output = self.derive("lanternshelf 2 partial output", &[key.as_bytes(), name]);
        Ok(to.path.with_file_name(unfinished::name(content, output)))
    }

    /// Deletes what a cancelled or failed [`save`](Self::save) has kept.
    pub async fn discard(&self, key: &FileKey, to: &Destination) -> Result<(), SaveError> {
        self.remove_unfinished(self.partial_path(key, to)?).await
    }

    /// The unfinished saves in the home's save folders that no fetch is working on.
    pub async fn unfinished(&self) -> Vec<Unfinished> {
        let found = self.unfinished_elsewhere().await;
        self.host().blocking(move || unfinished::list(found)).await
    }

    /// About how much of this publication an unfinished save in the home's save folders holds.
    pub async fn bytes_arrived(&self, key: &FileKey) -> u64 {
        let Ok(path) = self.partial_path(key, &Destination::new("any")) else { return 0 };
        let found = self.unfinished_elsewhere().await;
        self.host().blocking(move || unfinished::bytes_arrived(&path, &found)).await
    }

    async fn unfinished_elsewhere(&self) -> Vec<PathBuf> {
        let home = self.home().clone();
        elsewhere::search(self.host().blocking(move || home.save_folders()).await).await
    }

    /// Deletes the unfinished save at `path`. Any other kind of path is refused.
    pub async fn remove_unfinished(&self, path: PathBuf) -> Result<(), SaveError> {
        if !unfinished::is_named_so(&path) {
            return Err(SaveError::NoName);
        }
        let lock = partial::wait_for(self.host(), &path, &path).await?;
        let remove =
            move || unfinished::remove(&path, lock).map_err(|cause| SaveError::of(cause, &path));
        self.host().blocking(remove).await
    }
}

/// One running save.
struct Fetch<'a> {
    service: &'a Service,
    key: &'a FileKey,
    partial: &'a Arc<Partial>,
    output: &'a Path,
    progress: &'a Progress,
}

impl Fetch<'_> {
    async fn whole(&self) -> Result<Vec<Renamed>, Error> {
        let file = Arc::new(FileSink::new(self.partial.clone(), None));
        match self.service.client().fetch_and_open(self.key, file.clone(), self.progress).await {
            Ok(whole) if whole.about().kind == Kind::File => {
                self.deliver(file, whole.about().size).await
            }
            Ok(whole) => self.unpack(file, whole).await,
            Err(_) if file.declined() => self.part(None).await,
            Err(error) => Err(error.into()),
        }
    }

    /// Reads a folder's list, and then the file or subfolder at `path`, or else all of it.
    async fn part(&self, path: Option<(&[u8], Spelling)>) -> Result<Vec<Renamed>, Error> {
        let browser = self.service.browse(self.key).await?;
        let node = match path {
            None => browser.find("").await?,
            Some((path, spelling)) => only::find(&browser, path, spelling).await?,
        };
        let folder = match node {
            Node::File(file) => return self.file(file).await,
            Node::Folder(folder) => folder,
        };
        let mut renamed = match folder.zip() {
            Some((zip, inside)) => self.zipped_folder(zip, inside).await?,
            None => {
                let manifest = browser.tree().await?.manifest(folder.path()).await?;
                let partial = self.partial.clone();
                let tree =
                    Arc::new(self.on_disk(move || TreeSink::lay_out(partial, manifest)).await?);
                browser
                    .publication()
                    .fetch_range(tree.contents(), tree.clone(), self.progress)
                    .await?;
                self.on_disk(move || tree.deliver()).await?
            }
        };
        renamed.iter_mut().for_each(|it| it.published = join(folder.path(), &it.published));
        Ok(renamed)
    }

    async fn file(&self, file: File) -> Result<Vec<Renamed>, Error> {
        if let Some((zip, member)) = file.member() {
            return self.zipped_file(zip, member).await;
        }
        match file.content().await? {
            Content::Held(bytes) => self.held_file(bytes).await,
            Content::Published(publication, range) => {
                let sink = Arc::new(FileSink::new(self.partial.clone(), Some(range.clone())));
                publication.fetch_range(range, sink.clone(), self.progress).await?;
                self.deliver(sink, file.size()).await
            }
        }
    }

    async fn deliver(&self, file: Arc<FileSink>, size: u64) -> Result<Vec<Renamed>, Error> {
        self.on_disk(move || file.deliver(size)).await.map(|()| Vec::new())
    }

    async fn unpack(&self, file: Arc<FileSink>, whole: Publication) -> Result<Vec<Renamed>, Error> {
        let size = whole.about().size;
        let stream = bytes::Bytes::from(self.on_disk(move || file.read_back(size)).await?);
        let manifest = Folder::open_fetched(whole, stream.clone()).await?.manifest(b"").await?;
        let partial = self.partial.clone();
        let unpack = move || {
            let tree = TreeSink::lay_out(partial, manifest)?;
            tree.write_at(0, &stream)?;
            tree.deliver()
        };
        self.on_disk(unpack).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let done = self.service.host().blocking(job).await;
        Ok(done.map_err(|cause| SaveError::of(cause, self.output))?)
    }
}
