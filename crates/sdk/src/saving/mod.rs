//! Fetching to the disk.
//!
//! Verified pieces gather in a hidden folder beside the output, which appears by one rename when
//! all are there. That folder is all that a resume needs, so the home keeps nothing of a fetch.

mod file;
mod partial;
mod space;
mod tree;

use std::{ffi::OsString, io, os::unix::ffi::OsStrExt, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, anyhow};
use file::FileSink;
use partial::Partial;
use shelf_client::{About, FetchError, Kind, Progress, Sink};
use shelf_format::{
    FileKey,
    folder::{FolderError, Manifest},
    printable::printable,
};
use tree::TreeSink;

use crate::Service;

pub(super) const BAD_FOLDER: &str = "this folder cannot be saved; tell whoever published it";
/// A folder up to this size is fetched whole and then unpacked, which saves three round trips.
/// A larger one has its list checked first, and its pieces go straight into its files.
const WHOLE_FOLDER_BYTES_MAX: u64 = 4 << 20;

pub struct Destination {
    /// An absolute path.
    pub path: PathBuf,
    /// One file of a folder, by its path there.
    pub only: Option<OsString>,
    /// Whether a file at `path` may be replaced.
    pub replace: bool,
}

/// Why a fetch failed, and where its pieces are kept for a resume.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Unfinished {
    message: String,
    pub kept: Option<PathBuf>,
}

pub(super) async fn save(
    service: &Service,
    key: &FileKey,
    to: Destination,
    progress: &Progress,
) -> Result<()> {
    let only = to.only.as_ref().map(|only| only.as_bytes());
    let path = partial_path(service, key, &to)?;
    let partial = Partial::claim(service.host(), path, to.path.clone(), to.replace).await?;

    let fetched = match only {
        Some(only) => fetch_one(service, key, only, &partial, progress).await,
        None => fetch_all(service, key, &partial, progress).await,
    };
    let Err(error) = fetched else {
        service.host().blocking(move || partial.remove()).await;
        return Ok(());
    };
    let message = match disk_error(&error) {
        Some(cause) => space::explain(cause, &to.path),
        None => service.explain(&error),
    };
    let kept = partial.has_pieces() && !error.is::<FolderError>();
    let failure = Unfinished { message, kept: kept.then(|| partial.path().into()) };
    if !kept {
        service.host().blocking(move || partial.remove()).await;
    }
    Err(failure.into())
}

/// Deletes what an unfinished [`save`] has left.
pub(super) async fn discard(service: &Service, key: &FileKey, to: Destination) -> Result<()> {
    let partial =
        Partial::wait_for(service.host(), partial_path(service, key, &to)?, to.path, false).await?;
    service.host().blocking(move || partial.remove()).await;
    Ok(())
}

/// Nobody else can guess this name, so nobody can plant files there for a resume to adopt.
fn partial_path(service: &Service, key: &FileKey, to: &Destination) -> Result<PathBuf> {
    let name = to.path.file_name().context("the output needs the name of a new file or folder")?;
    let only = to.only.as_deref().unwrap_or_default();
    let id = service.derive(
        "lanternshelf 1 partial fetch",
        &[key.expose_text().as_bytes(), name.as_bytes(), only.as_bytes()],
    );
    Ok(to.path.with_file_name(format!(".lanternshelf-{}.partial", &id.to_hex()[..16])))
}

fn disk_error(error: &anyhow::Error) -> Option<&io::Error> {
    match error.downcast_ref() {
        Some(FetchError::Output(cause)) => Some(cause),
        _ => error.downcast_ref(),
    }
}

async fn fetch_all(
    service: &Service,
    key: &FileKey,
    partial: &Arc<Partial>,
    progress: &Progress,
) -> Result<()> {
    let file = Arc::new(FileSink::new(partial.clone(), None));
    match service.client().fetch(key, file.clone(), progress).await {
        Ok(About { kind: Kind::File, .. }) => service.host().blocking(move || file.deliver()).await,
        Ok(about) => {
            let partial = partial.clone();
            service.host().blocking(move || unpack(&file, about.size, partial)).await
        }
        Err(_) if file.declined() => {
            let publication = service.client().open(key).await?;
            let manifest = service.manifest(&publication).await?;
            let contents = manifest.encoded().len() as u64..manifest.stream_bytes();
            let partial = partial.clone();
            let tree = service.host().blocking(move || TreeSink::lay_out(partial, manifest));
            let tree = Arc::new(tree.await?);
            publication.fetch_range(contents, tree.clone(), progress).await?;
            service.host().blocking(move || tree.deliver()).await
        }
        Err(error) => Err(error.into()),
    }
}

fn unpack(file: &FileSink, size: u64, partial: Arc<Partial>) -> Result<()> {
    let mut stream = vec![0; size as usize];
    file.read_at(0, &mut stream)?;
    let length = Manifest::encoded_len(&stream).context(BAD_FOLDER)?.min(stream.len());
    let manifest = Manifest::decode(&stream[..length], size).context(BAD_FOLDER)?;
    let tree = TreeSink::lay_out(partial, manifest)?;
    tree.write_at(0, &stream)?;
    tree.deliver()
}

async fn fetch_one(
    service: &Service,
    key: &FileKey,
    path: &[u8],
    partial: &Arc<Partial>,
    progress: &Progress,
) -> Result<()> {
    let publication = service.client().open(key).await?;
    let manifest = service.manifest(&publication).await?;
    // `list` spells out control codes, so that spelling names a file too.
    let entry = manifest
        .find(path, |wanted, name| wanted == printable(name).as_bytes())
        .or_else(|| manifest.find(path, |wanted, name| wanted == name))
        .filter(|entry| entry.size().is_some())
        .ok_or_else(|| {
            anyhow!("the folder has no such file. See its files with `lanternshelf list`")
        })?;
    let range = manifest.range(entry);
    drop(manifest);
    let file = Arc::new(FileSink::new(partial.clone(), Some(range.clone())));
    publication.fetch_range(range, file.clone(), progress).await?;
    service.host().blocking(move || file.deliver()).await
}
