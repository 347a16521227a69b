//! The hidden folder of one running fetch, and the rename that ends it.

use std::{
    fs,
    io::{
        self,
        ErrorKind::{InvalidFilename, InvalidInput, NotFound},
    },
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::host::{Host, Pool};
use shelf_runtime::disk::{self, FolderLock};

use super::{Destination, SaveError, unfinished};

/// A cancelled fetch holds its lock until its last disk job ends.
const LOCK_TRIES: u32 = 400;
const LOCK_PAUSE: Duration = Duration::from_millis(25);

pub struct Partial {
    path: PathBuf,
    to: Destination,
    resumed: bool,
    written: AtomicBool,
    /// Given up when the folder is removed.
    lock: Mutex<Option<FolderLock>>,
    host: Host,
}

impl Partial {
    /// Locks the folder at `path`, and takes over an idle save of the same content from beside it
    /// or from `elsewhere`. Fails if the output exists, at once or by then.
    pub async fn claim(
        host: &Host,
        path: PathBuf,
        to: Destination,
        mut elsewhere: Vec<PathBuf>,
    ) -> Result<Arc<Self>, SaveError> {
        let early = to.clone();
        host.blocking(move || ensure_free(&early.path, early.replace)).await?;
        let lock = Mutex::new(Some(wait_for(host, &path, &to.path).await?));
        elsewhere.extend(path.parent().map(Path::to_owned));
        let owner = host.clone();
        host.blocking(move || {
            if unfinished::is_empty(&path) {
                unfinished::adopt(&path, &elsewhere);
            }
            let (resumed, written) = (!unfinished::is_empty(&path), Default::default());
            let partial = Self { path, to, resumed, written, lock, host: owner };
            ensure_free(&partial.to.path, partial.to.replace)?;
            Ok(Arc::new(partial))
        })
        .await
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether an earlier fetch left something here.
    pub fn resumed(&self) -> bool {
        self.resumed
    }

    pub fn note_piece(&self) {
        self.written.store(true, Relaxed);
    }

    pub fn has_pieces(&self) -> bool {
        self.resumed || self.written.load(Relaxed)
    }

    /// Fails if a folder could not take the output's place.
    pub fn expect_folder(&self) -> Result<(), SaveError> {
        ensure_free(&self.to.path, false)
    }

    /// Gives a finished file or folder the caller's permissions, and none that a replaced file
    /// lacked. A file is marked as downloaded first, while it can still be written.
    pub fn set_attributes(&self, finished: &Path, is_folder: bool) {
        if !is_folder {
            disk::mark_downloaded(finished);
        }
        let replaced = self.to.replace.then(|| self.to.path.metadata().ok()).flatten();
        disk::set_output_mode(finished, is_folder, self.to.umask, replaced);
    }

    /// Gives a finished and flushed file or folder its name.
    pub fn deliver(&self, finished: &Path) -> io::Result<()> {
        let output = &self.to.path;
        if self.to.replace && finished.is_file() {
            fs::rename(finished, output)?;
        } else {
            disk::rename_new(finished, output).or_else(|error| {
                ensure_free(output, false)?;
                // Disks refuse a name with many codes, but the folder and the file are there.
                let is_name = matches!(error.kind(), NotFound | InvalidInput | InvalidFilename);
                if is_name && finished.exists() {
                    return Err(SaveError::BadName(output.clone()).into());
                }
                Err(error)
            })?;
        }
        // Some disks cannot flush a folder, and the output is whole either way.
        let _ = output.parent().map(disk::flush_folder);
        Ok(())
    }

    pub fn remove(&self) {
        let _ = self.lock.lock().take().map(|lock| unfinished::remove(&self.path, lock));
    }
}

/// A fetch that is cancelled before its first piece leaves nothing.
impl Drop for Partial {
    fn drop(&mut self) {
        if let Some(lock) = self.lock.lock().take().filter(|_| !self.has_pieces()) {
            let (host, path) = (self.host.clone(), self.path.clone());
            self.host.spawn(Pool::Work, async move {
                let _ = host.blocking(move || unfinished::remove(&path, lock)).await;
            });
        }
    }
}

/// Makes the hidden folder at `path` if need be, and waits for its lock. Errors name `output`.
pub async fn wait_for(host: &Host, path: &Path, output: &Path) -> Result<FolderLock, SaveError> {
    for _ in 0..LOCK_TRIES {
        let folder = path.to_owned();
        let locked = host.blocking(move || unfinished::create(&folder)).await;
        if let Some(lock) = locked.map_err(|cause| SaveError::of(cause, output))? {
            return Ok(lock);
        }
        tokio::time::sleep(LOCK_PAUSE).await;
    }
    Err(SaveError::InUse)
}

fn ensure_free(output: &Path, replace: bool) -> Result<(), SaveError> {
    match output.symlink_metadata() {
        Ok(found) if !(replace && found.is_file()) => Err(SaveError::Exists(output.into())),
        _ => Ok(()),
    }
}
