//! A folder that is held open and locked.
//!
//! Names are looked up from its handle, so they never lead into another folder that has taken its
//! path.

use std::{
    collections::BTreeSet,
    fs::{File, Metadata, Permissions, TryLockError},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, chmodat, mkdirat, openat, renameat, statat,
};

use super::{disk, marks, naming};

/// The folders that this process has locked. Some network disks have no locks of their own.
static LOCKED: Mutex<BTreeSet<(u64, u64)>> = Mutex::new(BTreeSet::new());

/// An exclusive lock on a folder, until it is dropped, and the way to what is in it.
pub struct FolderLock {
    folder: File,
    id: (u64, u64),
}

impl FolderLock {
    /// The name of the entry that a lock adds to its folder, if any.
    pub const ENTRY: Option<&str> = None;

    /// `None` if the folder is gone, or while somebody else has it.
    pub fn try_new(path: &Path) -> io::Result<Option<Self>> {
        let folder = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            folder => folder?,
        };
        let id = id_of(&folder.metadata()?);
        if matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) || !LOCKED.lock().insert(id) {
            return Ok(None);
        }
        // The last holder may have removed the folder that we opened.
        Ok(Some(Self { folder, id }).filter(|lock| lock.is_at(path)))
    }

    /// Whether `path` still leads to this folder.
    pub fn is_at(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|named| id_of(&named) == self.id)
    }

    /// Opens a file to read.
    pub fn read(&self, name: &Path) -> io::Result<File> {
        self.open(name, OFlags::RDONLY | OFlags::NONBLOCK)
    }

    /// Opens a file to write.
    pub fn write(&self, name: &Path) -> io::Result<File> {
        self.open(name, OFlags::WRONLY)
    }

    /// As [`write`](Self::write), but makes a private file if there is none.
    pub fn create(&self, name: &Path) -> io::Result<File> {
        self.open(name, OFlags::WRONLY | OFlags::CREATE)
    }

    pub fn metadata(&self, name: &Path) -> io::Result<Metadata> {
        self.read(name)?.metadata()
    }

    /// Works also for an entry that its owner may not read.
    pub fn is_file(&self, name: &Path) -> io::Result<bool> {
        let found = statat(&self.folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(FileType::from_raw_mode(found.st_mode as _) == FileType::RegularFile)
    }

    /// Makes a private subfolder.
    pub fn create_folder(&self, name: &Path) -> io::Result<()> {
        Ok(mkdirat(&self.folder, name, Mode::RWXU)?)
    }

    /// Undoes [`hand_over`](Self::hand_over), which may have left an entry read-only.
    pub fn take_back(&self, name: &Path, is_folder: bool) {
        let mode = if is_folder { Mode::RWXU } else { Mode::RUSR | Mode::WUSR };
        let _ = chmodat(&self.folder, name, mode, AtFlags::empty());
    }

    /// Gives a finished entry all permissions but `umask`, and none that the file at `replaced`
    /// lacks. A file is marked as downloaded. Disks that keep neither refuse, which is no failure.
    pub fn hand_over(&self, name: &Path, umask: u32, replaced: Option<&Path>) -> io::Result<()> {
        let entry = self.read(name)?;
        let is_folder = entry.metadata()?.is_dir();
        let mut mode = if is_folder { 0o777 } else { 0o666 } & !umask;
        if !is_folder {
            marks::mark_downloaded(&entry);
        }
        if let Some((path, old)) = replaced.and_then(|path| Some((path, path.metadata().ok()?))) {
            // The same bits would let in other people with another group, or another access list.
            let is_alike = marks::remove_access_list(&entry)
                && !marks::has_access_list(path)
                && std::os::unix::fs::fchown(&entry, None, Some(old.gid())).is_ok();
            mode &= old.mode();
            let list = marks::copy_other_list(path, &entry);
            if is_alike
                && list == marks::OtherList::Copied
                && entry.metadata()?.mode() & 0o777 == mode
            {
                return Ok(());
            }
            mode &= if is_alike && list == marks::OtherList::Plain { 0o777 } else { 0o700 };
        }
        let _ = entry.set_permissions(Permissions::from_mode(mode));
        Ok(())
    }

    /// Renames an entry, and fails with `AlreadyExists` rather than replace another.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        naming::rename_inside(&self.folder, from, to)
    }

    /// Moves an entry to `to`, and fails with `AlreadyExists` rather than replace anything.
    pub fn move_out(&self, name: &Path, to: &Path) -> io::Result<()> {
        naming::move_out(&self.folder, name, to)
    }

    /// Moves a file over the one at `to`.
    pub fn move_over(&self, name: &Path, to: &Path) -> io::Result<()> {
        Ok(renameat(&self.folder, name, CWD, to)?)
    }

    /// Moves what is at `from` into this folder.
    pub fn move_in(&self, from: &Path, name: &Path) -> io::Result<()> {
        Ok(renameat(CWD, from, &self.folder, name)?)
    }

    /// Makes a subfolder's names durable.
    pub fn flush_folder(&self, name: &Path) -> io::Result<()> {
        disk::flush_open_folder(&self.read(name)?)
    }

    /// Whether [`flush_disk`](Self::flush_disk) works here. On network and FUSE disks, and before
    /// Linux 5.8, `syncfs` succeeds whatever became of the writes.
    pub fn can_flush_disk(&self) -> bool {
        /// The kernel's numbers for ext4, XFS, Btrfs, F2FS, tmpfs, FAT and exFAT.
        const KINDS: [u32; 7] =
            [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x0102_1994, 0x4d44, 0x2011_bab0];
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
        let version = release.split(['.', '-']).map_while(|part| part.parse::<u32>().ok());
        let kind = rustix::fs::fstatfs(&self.folder).map(|disk| i128::from(disk.f_type) as u32);
        cfg!(target_os = "linux") && version.ge([5, 8]) && kind.is_ok_and(|it| KINDS.contains(&it))
    }

    /// Makes all that was written to this disk durable. It fails if any write to the disk has
    /// failed since the lock was taken, whoever else has been told so.
    pub fn flush_disk(&self) -> io::Result<()> {
        cfg_select! {
            target_os = "linux" => {
                rustix::fs::syncfs(&self.folder)?;
                // Only this empties the drive's own cache on FAT.
                disk::flush_open_folder(&self.folder)
            }
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn open(&self, name: &Path, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(openat(&self.folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        LOCKED.lock().remove(&self.id);
    }
}

fn id_of(found: &Metadata) -> (u64, u64) {
    (found.dev(), found.ino())
}

#[cfg(all(test, target_os = "macos"))]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn b22_whom_a_list_of_macos_kept_out_stays_out() {
        let root = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| root.path().join(name));
        [&old, &new].iter().for_each(|path| std::fs::write(path, "text").unwrap());
        let denied = Command::new("chmod").args(["+a", "nobody deny read"]).arg(&old).status();
        assert!(denied.unwrap().success());
        let folder = FolderLock::try_new(root.path()).unwrap().unwrap();
        folder.hand_over("new".as_ref(), 0o022, Some(&old)).unwrap();
        let listing = Command::new("ls").arg("-le").arg(&new).output().unwrap().stdout;
        let denies = String::from_utf8(listing).unwrap().contains("deny read");
        assert!(denies || new.metadata().unwrap().mode() & 0o077 == 0, "B22: anyone may read it");
    }
}
