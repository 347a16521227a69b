//! The hidden folder of one running fetch, and the rename that ends it.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
};
use shelf_net::host::{Host, Pool};

use super::{Destination, SaveError, unfinished};

/// A cancelled fetch holds its lock until its last disk job ends.
const LOCK_TRIES: u32 = 400;
const LOCK_PAUSE: Duration = Duration::from_millis(25);

pub struct Partial {
    path: PathBuf,
    to: Destination,
    resumed: bool,
    written: AtomicBool,
    removed: AtomicBool,
    lock: Option<File>,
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
        let lock = Some(wait_for(host, &path, &to.path).await?);
        elsewhere.extend(path.parent().map(Path::to_owned));
        let owner = host.clone();
        host.blocking(move || {
            if unfinished::is_empty(&path) {
                unfinished::adopt(&path, &elsewhere);
            }
            let (resumed, (written, removed)) = (!unfinished::is_empty(&path), Default::default());
            let partial = Self { path, to, resumed, written, removed, lock, host: owner };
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
    /// lacked. Disks that have no permissions refuse, which is no failure.
    pub fn set_mode(&self, finished: &Path, is_folder: bool) {
        let mut mode = if is_folder { 0o777 } else { 0o666 } & !self.to.umask;
        if let Some(old) = self.to.replace.then(|| self.to.path.metadata().ok()).flatten() {
            // The same bits would let in other people if the group differed.
            let is_same_group = std::os::unix::fs::chown(finished, None, Some(old.gid())).is_ok();
            mode &= old.mode() & if is_same_group { 0o777 } else { 0o700 };
        }
        let _ = fs::set_permissions(finished, Permissions::from_mode(mode));
    }

    /// Gives a finished and flushed file or folder its name.
    pub fn deliver(&self, finished: &Path) -> io::Result<()> {
        let output = &self.to.path;
        if self.to.replace && finished.is_file() {
            fs::rename(finished, output)?;
        } else {
            match renameat_with(CWD, finished, CWD, output, RenameFlags::NOREPLACE) {
                // Some network and removable disks cannot check and rename in one step.
                Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP | Errno::EXIST) => {
                    ensure_free(output, false)?;
                    fs::rename(finished, output)?;
                }
                result => result?,
            }
        }
        output.parent().inspect(|folder| flush_folder(folder));
        Ok(())
    }

    pub fn remove(&self) {
        self.removed.store(true, Relaxed);
        let _ = fs::remove_dir_all(&self.path);
    }
}

/// A fetch that is cancelled before its first piece leaves nothing.
impl Drop for Partial {
    fn drop(&mut self) {
        if !self.has_pieces() && !self.removed.load(Relaxed) {
            let (host, path, lock) = (self.host.clone(), self.path.clone(), self.lock.take());
            self.host.spawn(Pool::Work, async move {
                host.blocking(move || drop((fs::remove_dir_all(path), lock))).await;
            });
        }
    }
}

/// Makes the hidden folder at `path` if need be, and waits for its lock. Errors name `output`.
pub async fn wait_for(host: &Host, path: &Path, output: &Path) -> Result<File, SaveError> {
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

/// Flushes a folder's names. Some disks cannot, and its files are whole either way.
pub fn flush_folder(folder: &Path) {
    let _ = File::open(folder).and_then(|folder| folder.sync_all());
}

fn ensure_free(output: &Path, replace: bool) -> Result<(), SaveError> {
    match output.symlink_metadata() {
        Ok(found) if !(replace && found.is_file()) => Err(SaveError::Exists(output.into())),
        _ => Ok(()),
    }
}
