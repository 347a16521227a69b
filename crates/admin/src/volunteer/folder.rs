//! The handful of files that are one server.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use shelf_format::CheckedBlock;
use shelf_net::{
    identity::Identity,
    roster::{Directory, NetworkFile},
};
use shelf_runtime::{files, logging::LOG_BYTES_MAX};
use shelf_store::{FileDisk, Store, StoreError, StoreKey, Survey};

use super::{
    Settings,
    records::{NOTICES, SPENT, notices_bytes, spent_bytes},
};

pub const SETTINGS: &str = "server.toml";
pub const IDENTITY: &str = "identity.key";
pub const ROSTER: &str = "roster.toml";
pub const EARLIER_ROSTER: &str = "earlier.toml";
pub const LOG: &str = "server.log";
pub const RETIRING: &str = "retiring";
pub const SAVINGS: &str = "savings";
const IN_USE: &str = "another process is using it. Stop the server first";

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Makes a new server with an empty store, or the one that this identity has left. The settings
    /// go last, and mark it as complete.
    pub fn create(&self, settings: &Settings, identity: &Identity) -> Result<()> {
        settings.check()?;
        self.ensure_unused()?;
        files::create_private_dir(&self.0)?;
        if self.has_own_store(settings, identity) {
            self.open_store(settings, identity)?;
        } else {
            self.create_store(settings, identity)?;
        }
        match self.kept_identity()? {
            None => files::write_identity(&self.file(IDENTITY), identity)?,
            Some(kept) => ensure!(kept.public() == identity.public(), "{IDENTITY} is another's"),
        }
        self.save_settings(settings)
    }

    pub(super) fn has_own_store(&self, settings: &Settings, identity: &Identity) -> bool {
        let disk = FileDisk::inspect(&self.file(&settings.blocks));
        disk.is_ok_and(|it| shelf_store::slots_on(&it, &StoreKey::derive(identity)).is_ok())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn log_path(&self) -> PathBuf {
        self.file(LOG)
    }

    /// Where a new server looks for its network.
    pub fn network_path(&self) -> PathBuf {
        self.file("network.toml")
    }

    pub fn settings(&self) -> Result<Settings> {
        let path = self.file(SETTINGS);
        ensure!(
            !matches!(path.try_exists(), Ok(false)),
            "there is no server in {}. Check --dir and that its disk is mounted, or make one with \
             `lanternshelf server init`",
            self.0.display()
        );
        let settings: Settings = files::read_toml(&path)?;
        settings.check().with_context(|| format!("{} has a mistake", path.display()))?;
        Ok(settings)
    }

    pub fn save_settings(&self, settings: &Settings) -> Result<()> {
        files::write_secret(&self.file(SETTINGS), settings.to_toml())
    }

    pub fn identity(&self) -> Result<Identity> {
        files::read_identity(&self.file(IDENTITY))
    }

    /// The key that a volunteer has put into a new folder, so that the server needs no new admission.
    pub(super) fn kept_identity(&self) -> Result<Option<Identity>> {
        self.file(IDENTITY).exists().then(|| self.identity()).transpose()
    }

    /// Waits while another command listens in the stopped server's place, and keeps the next out.
    /// `None` where the file system has no locks.
    pub(super) fn lock_port(&self) -> Option<fs::File> {
        fs::File::open(&self.0).ok().filter(|folder| folder.lock().is_ok())
    }

    /// Replaces the block store with an empty one, and keeps the identity.
    pub fn wipe(&self) -> Result<()> {
        let (settings, identity) = (self.settings()?, self.identity()?);
        let path = self.file(&settings.blocks);
        match FileDisk::open(&path).and_then(|_locked| fs::remove_file(&path)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(explain(&path, error.into())),
            _ => {
                for name in [NOTICES, SPENT] {
                    let _ = fs::remove_file(self.file(name));
                }
                self.create_store(&settings, &identity)
            }
        }
    }

    /// Reads every block without changing anything. The server may be running.
    pub fn scan(&self, visit: impl FnMut(u32, CheckedBlock)) -> Result<Survey> {
        self.inspect(|disk, key| shelf_store::scan(disk, key, visit))
    }

    /// The same for the spare copies.
    pub fn scan_spares(&self, visit: impl FnMut(CheckedBlock)) -> Result<()> {
        self.inspect(|disk, key| shelf_store::scan_spares(disk, key, visit))
    }

    fn inspect<T>(
        &self,
        read: impl FnOnce(&FileDisk, &StoreKey) -> Result<T, StoreError>,
    ) -> Result<T> {
        let (path, key) = (self.file(self.settings()?.blocks), StoreKey::derive(&self.identity()?));
        let outcome = || read(&FileDisk::inspect(&path)?, &key);
        outcome().map_err(|error| explain(&path, error))
    }

    pub(super) fn file(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    pub(super) fn ensure_unused(&self) -> Result<()> {
        ensure!(
            !self.file(SETTINGS).exists(),
            "{} already holds a server. Choose another folder with --dir",
            self.0.display()
        );
        Ok(())
    }

    /// Never makes a store: a disk that is not mounted must not pass for an empty one.
    pub(super) fn open_store(&self, settings: &Settings, identity: &Identity) -> Result<Store> {
        let path = self.file(&settings.blocks);
        let open = || {
            Store::open(
                Arc::new(FileDisk::open(&path)?),
                &StoreKey::derive(identity),
                shelf_runtime::random(),
            )
        };
        let store = open().map_err(|error| explain(&path, error))?;
        let size = shelf_store::disk_bytes_for(store.slots());
        ensure!(
            size <= settings.store_bytes_max(),
            "the block store was made for a larger capacity than {SETTINGS} now gives. Put the old \
             one back. To shrink it, use `lanternshelf server resize`"
        );
        let slots_max = shelf_store::slots_in(settings.store_bytes());
        // A guard's store has one slot, whatever its settings say.
        if store.slots() > 1
            && shelf_store::resized_slots(store.slots(), slots_max) > Some(store.slots())
        {
            log::warn!("the larger capacity is unused until `lanternshelf server resize`");
        }
        Ok(store)
    }

    /// The network, with the newest lists among its snapshot and those saved here.
    pub(crate) fn directory(&self, settings: &Settings) -> Result<Directory> {
        crate::roster::load(&self.file(&settings.network), &self.file(ROSTER))
    }

    pub(super) fn save_roster(&self, settings: &Settings, roster: &NetworkFile) -> Result<()> {
        let text = roster.to_toml();
        // The old roster counts too, since it stays until the new one is whole.
        let mut needed = text.len() as u64 + LOG_BYTES_MAX;
        // A file that is being resized, or too full to shrink, must not cost the roster.
        let planned = [
            (self.file(&settings.blocks), settings.store_bytes()),
            (self.file(NOTICES), settings.capacity.map_or(0, notices_bytes)),
            (self.file(SPENT), settings.capacity.map_or(0, spent_bytes)),
        ];
        for path in self.files(settings)?.into_iter().filter(|path| *path != self.log_path()) {
            let most = planned.iter().find(|it| it.0 == path).map_or(u64::MAX, |it| it.1);
            needed += path.metadata().map_or(0, |metadata| metadata.len().min(most));
        }
        ensure!(needed <= settings.allowance(), "the folder's files would pass the capacity");
        files::write_public(&self.file(ROSTER), text)
    }

    /// Everything in the folder, and the block store wherever it is.
    pub(super) fn files(&self, settings: &Settings) -> Result<Vec<PathBuf>> {
        let entries =
            fs::read_dir(&self.0).with_context(|| format!("cannot list {}", self.0.display()))?;
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.push(self.file(&settings.blocks));
        paths.sort();
        paths.dedup();
        Ok(paths)
    }

    fn create_store(&self, settings: &Settings, identity: &Identity) -> Result<()> {
        let (path, size) = (self.file(&settings.blocks), settings.store_bytes());
        let failed = || format!("cannot make the block store {}", path.display());
        let parent = path.parent().unwrap_or(&self.0);
        ensure_free_space(parent, size).with_context(failed)?;
        let disk = match FileDisk::create(&path, size) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!(
                    "{}: the file exists. To keep its blocks, put their identity.key into the folder. If an \
                     interrupted `init` left it, delete it",
                    failed()
                )
            }
            disk => disk.with_context(failed)?,
        };
        if let Err(error) =
            Store::create(Arc::new(disk), &StoreKey::derive(identity), shelf_runtime::random())
        {
            let _ = fs::remove_file(&path);
            return Err(anyhow!("{}: {error}", failed()));
        }
        fs::File::open(parent).and_then(|parent| parent.sync_all()).with_context(failed)
    }
}

/// Fails unless the file system of `path` has `bytes` free.
pub(super) fn ensure_free_space(path: &Path, bytes: u64) -> Result<()> {
    let space = rustix::fs::statvfs(path)?;
    let (needed, free) = (ByteSize(bytes), ByteSize(space.f_bavail.saturating_mul(space.f_frsize)));
    ensure!(needed <= free, "it needs {needed} and the disk has {free} free. Lower the capacity");
    Ok(())
}

pub(super) fn explain(path: &Path, error: StoreError) -> anyhow::Error {
    const IF_LOST: &str = "If the blocks are lost for good, `lanternshelf server reset` makes an \
                           empty store, and the network refills it";
    let reason = match &error {
        StoreError::Io(error) if error.kind() == ErrorKind::ResourceBusy => IN_USE.into(),
        StoreError::Io(error) if error.kind() == ErrorKind::NotFound => {
            format!("it is missing. Is its disk mounted? {IF_LOST}")
        }
        StoreError::Version(_) => format!("{error}. Upgrade the program"),
        StoreError::Io(_) => {
            format!("{error}. The blocks may be intact: check the disk, and try again")
        }
        _ => format!("{error}. Is the right disk mounted? {IF_LOST}"),
    };
    anyhow!("cannot open the block store {}: {reason}", path.display())
}
