//! The hidden folder of one running fetch, and the rename that ends it.

use std::{
    fs,
    io::{
        self,
        ErrorKind::{AlreadyExists, InvalidFilename, InvalidInput, NotFound},
    },
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use shelf_net::host::{Host, Pool};
use shelf_runtime::disk::{self, FolderLock};

use super::{Destination, SaveError, naming::Turn, unfinished};

/// A cancelled fetch holds its lock until its last disk job ends.
const LOCK_TRIES: u32 = 400;
const LOCK_PAUSE: Duration = Duration::from_millis(25);
const OWNER_WRITES: u32 = 0o200;

pub struct Partial {
    path: PathBuf,
    to: Destination,
    resumed: bool,
    written: AtomicBool,
    /// Nothing in it will be needed again.
    is_spent: AtomicBool,
    /// Every file is reached through this, since `path` may come to mean another fetch's folder.
    /// It is there until the drop.
    folder: Option<FolderLock>,
    host: Host,
    wanted: Weak<()>,
}

/// The caller's wish for the output. A disk job outlives a cancelled save, and must not deliver.
pub struct Wanted {
    _alive: Arc<()>,
}

impl Partial {
    /// Locks the folder at `path`, and takes over an idle save of the same content from beside it
    /// or from among `others`. Fails if the output exists, at once or by then.
    pub async fn claim(
        host: &Host,
        path: PathBuf,
        to: Destination,
        mut others: Vec<PathBuf>,
    ) -> Result<(Arc<Self>, Wanted), SaveError> {
        let early = to.clone();
        host.blocking(move || ensure_free(&early.path, early.replace)).await?;
        let folder = wait_for(host, &path, &to.path).await?;
        let owner = host.clone();
        host.blocking(move || {
            if unfinished::is_empty(&path) {
                others.extend(path.parent().into_iter().flat_map(unfinished::found_in));
                unfinished::adopt(&path, &folder, &others);
            }
            let (resumed, folder) = (!unfinished::is_empty(&path), Some(folder));
            let (written, is_spent) = Default::default();
            let alive = Arc::new(());
            let wanted = Arc::downgrade(&alive);
            let partial =
                Self { path, to, resumed, written, is_spent, folder, host: owner, wanted };
            ensure_free(&partial.to.path, partial.to.replace)?;
            Ok((Arc::new(partial), Wanted { _alive: alive }))
        })
        .await
    }

    pub fn folder(&self) -> &FolderLock {
        self.folder.as_ref().expect("it is there until the drop")
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Whether somebody has deleted or moved the folder.
    pub fn is_gone(&self) -> bool {
        !self.folder().is_at(&self.path)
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
    /// lacked.
    pub fn hand_over(&self, name: &Path) -> io::Result<()> {
        self.folder().hand_over(name, self.to.umask, self.to.replace.then_some(&self.to.path))
    }

    /// Gives a finished and flushed file or folder its name, durably, unless the save was cancelled.
    pub fn deliver(&self, name: &Path) -> io::Result<()> {
        let (folder, output) = (self.folder(), &self.to.path);
        let is_file = folder.is_file(name)?;
        // A folder that cannot be written to cannot be moved.
        let is_held_open = !is_file && self.to.umask & OWNER_WRITES != 0;
        if is_held_open {
            folder.hand_over(name, self.to.umask & !OWNER_WRITES, None)?;
        }
        let _turn = Turn::at(output);
        if self.wanted.strong_count() == 0 {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let replaces = match folder.move_out(name, output) {
            Ok(()) => false,
            Err(error) if error.kind() == AlreadyExists && self.to.replace && is_file => {
                ensure_free(output, true)?;
                folder.move_over(name, output)?;
                true
            }
            Err(error) => {
                ensure_free(output, self.to.replace && is_file)?;
                // Disks refuse a name with many codes, but the folder and the file are there.
                let is_name = matches!(error.kind(), NotFound | InvalidInput | InvalidFilename);
                if is_name && folder.is_file(name).is_ok() && !self.is_gone() {
                    return Err(SaveError::BadName(output.clone()).into());
                }
                return Err(error);
            }
        };
        if let Some(Err(error)) = output.parent().map(disk::flush_folder) {
            // The old file is gone by now, and the new one is better than none.
            if !replaces {
                let _ = folder.move_in(output, name);
            }
            return Err(error);
        }
        if is_held_open && let Ok(mut permissions) = output.metadata().map(|it| it.permissions()) {
            permissions.set_readonly(true);
            let _ = fs::set_permissions(output, permissions);
        }
        Ok(())
    }

    /// Deletes a subfolder.
    pub fn remove_inside(&self, name: &Path) -> io::Result<()> {
        if self.is_gone() { Err(NotFound.into()) } else { fs::remove_dir_all(self.path.join(name)) }
    }

    /// Deletes the folder: now, or else once a last disk job has let go of it.
    pub fn remove(self: Arc<Self>) {
        self.is_spent.store(true, Relaxed);
        if let Some(mut partial) = Arc::into_inner(self) {
            let _ = partial.folder.take().map(|folder| unfinished::remove(&partial.path, folder));
        }
    }
}

/// A fetch that is cancelled before its first piece leaves nothing.
impl Drop for Partial {
    fn drop(&mut self) {
        let is_useless = self.is_spent.load(Relaxed) || !self.has_pieces();
        if let Some(folder) = self.folder.take().filter(|_| is_useless) {
            let (host, path) = (self.host.clone(), self.path.clone());
            self.host.spawn(Pool::Work, async move {
                let _ = host.blocking(move || unfinished::remove(&path, folder)).await;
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

#[cfg(test)]
mod tests {
    use shelf_client::Sink;
    use shelf_runtime::{Machine, Reach};

    use super::{super::FileSink, *};

    #[tokio::test]
    async fn b5320_a_disk_job_that_outlives_its_save_leaves_the_output_alone() {
        let host = Machine::on_current_runtime().client_host(Reach::default());
        for (is_cancelled, expected) in [(true, "old"), (false, "new")] {
            let folder = tempfile::tempdir().unwrap();
            let (path, output) = (folder.path().join(".partial"), folder.path().join("report"));
            fs::write(&output, "old").unwrap();
            let to = Destination { replace: true, ..Destination::new(&output) };
            let (partial, wanted) = Partial::claim(&host, path, to, Vec::new()).await.unwrap();
            let file = FileSink::new(partial, None);
            file.create(3).and_then(|()| file.write_at(0, b"new")).unwrap();
            let _wanted = (!is_cancelled).then_some(wanted);
            assert_eq!(file.deliver(3).is_err(), is_cancelled);
            assert_eq!(fs::read_to_string(output).unwrap(), expected);
        }
    }
}
