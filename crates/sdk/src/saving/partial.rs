//! The hidden folder of one unfinished fetch, and the rename that ends it.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
};
use shelf_format::printable::printable_path;
use shelf_net::host::{Host, Pool};

use super::space;

/// A cancelled fetch holds its lock until its last disk job ends.
const LOCK_TRIES: u32 = 400;
const LOCK_PAUSE: Duration = Duration::from_millis(25);

pub struct Partial {
    path: PathBuf,
    output: PathBuf,
    replace: bool,
    resumed: bool,
    written: AtomicBool,
    removed: AtomicBool,
    lock: Option<File>,
    host: Host,
}

impl Partial {
    /// As [`wait_for`](Self::wait_for), but fails if the output exists, at once or by then.
    pub async fn claim(
        host: &Host,
        path: PathBuf,
        output: PathBuf,
        replace: bool,
    ) -> Result<Arc<Self>> {
        let check = || {
            let output = output.clone();
            host.blocking(move || ensure_free(&output, replace))
        };
        check().await?;
        let partial = Self::wait_for(host, path, output.clone(), replace).await?;
        check().await?;
        Ok(partial)
    }

    /// Makes the folder if need be, and locks it.
    pub async fn wait_for(
        host: &Host,
        path: PathBuf,
        output: PathBuf,
        replace: bool,
    ) -> Result<Arc<Self>> {
        for _ in 0..LOCK_TRIES {
            let (folder, target) = (path.clone(), output.clone());
            let locked = host.blocking(move || {
                lock(&folder).map_err(|error| anyhow!(space::explain(&error, &target)))
            });
            if let Some((lock, resumed)) = locked.await? {
                let (written, removed) = Default::default();
                let (lock, host) = (Some(lock), host.clone());
                return Ok(Arc::new(Self {
                    path,
                    output,
                    replace,
                    resumed,
                    written,
                    removed,
                    lock,
                    host,
                }));
            }
            tokio::time::sleep(LOCK_PAUSE).await;
        }
        bail!("another command is fetching this to the same place. Wait for it, or stop it")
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
    pub fn expect_folder(&self) -> io::Result<()> {
        ensure_free(&self.output, false).map_err(io::Error::other)
    }

    /// Gives a finished and flushed file or folder its name.
    pub fn deliver(&self, finished: &Path) -> Result<()> {
        if self.replace && finished.is_file() {
            fs::rename(finished, &self.output)?;
        } else {
            match renameat_with(CWD, finished, CWD, &self.output, RenameFlags::NOREPLACE) {
                // Some network and removable disks cannot check and rename in one step.
                Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP | Errno::EXIST) => {
                    ensure_free(&self.output, false)?;
                    fs::rename(finished, &self.output)?;
                }
                result => result.map_err(io::Error::from)?,
            }
        }
        // The output is whole either way, and some disks cannot flush a folder.
        let _ = self.output.parent().map(|folder| File::open(folder)?.sync_all());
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

fn ensure_free(output: &Path, replace: bool) -> Result<()> {
    let Ok(found) = output.symlink_metadata() else { return Ok(()) };
    let output = printable_path(output);
    ensure!(
        replace && found.is_file(),
        "{output} already exists. Move it, or save under another name"
    );
    Ok(())
}

/// The locked folder and whether it holds anything, or `None` while another fetch has it.
fn lock(path: &Path) -> io::Result<Option<(File, bool)>> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let (folder, named) = match File::open(path) {
        Ok(folder) => match folder.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            // A disk without locks is still good for one fetch at a time.
            _ => (folder, path.symlink_metadata()),
        },
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(error),
    };
    // The last holder may have removed the folder that we opened.
    let opened = folder.metadata()?;
    if !named.is_ok_and(|named| named.ino() == opened.ino()) {
        return Ok(None);
    }
    // In a shared folder, another user who saw the name could have made it again.
    let shared = path.parent().and_then(|parent| parent.metadata().ok());
    let shared = shared.is_some_and(|parent| parent.mode() & 0o1000 != 0);
    if shared && opened.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(Some((folder, path.read_dir()?.next().is_some())))
}
