//! Permissions, locks, names and room on a disk.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions, TryLockError},
    io,
    os::unix::{
        ffi::OsStringExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::Path,
};

use rustix::{
    fs::{CWD, Mode, OFlags, RenameFlags, renameat_with},
    io::Errno,
    process::geteuid,
};

pub use super::marks::{is_marked_hidden, mark_downloaded};
use crate::files::FreeSpace;

/// Creates one folder that only this user can enter.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)
}

/// Options for a file that only this user can open, if it is created.
pub fn private_options() -> OpenOptions {
    let mut options = File::options();
    options.mode(0o600);
    options
}

/// Closes an existing file or folder to other users.
pub fn make_private(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(if path.is_dir() { 0o700 } else { 0o600 }))
}

/// Lets every user read a file.
pub fn make_public(file: &File) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(0o644))
}

/// Gives a file that root has just created in another user's `folder` to that user, who could
/// otherwise not use the folder again. Only private folders and those of a daemon count.
pub(crate) fn give_to_owner(file: &File, folder: &Path) -> io::Result<()> {
    match other_owner(folder) {
        Some(owner) if owner.mode() & 0o077 == 0 || folder.join("lock").exists() => {
            std::os::unix::fs::fchown(file, Some(owner.uid()), Some(owner.gid()))
        }
        _ => Ok(()),
    }
}

/// Whether this process is root, and `path` belongs to somebody else.
pub fn belongs_to_lesser_user(path: &Path) -> bool {
    other_owner(path).is_some()
}

pub(super) fn other_owner(path: &Path) -> Option<Metadata> {
    path.metadata().ok().filter(|found| geteuid().is_root() && found.uid() != 0)
}

/// This process's umask. Call it before other threads create files.
pub fn umask() -> u32 {
    let mask = rustix::process::umask(Mode::all());
    rustix::process::umask(mask);
    // The type is narrower on macOS.
    u64::from(mask.bits()) as u32
}

/// Gives a finished file or folder all permissions but `umask`, and none that `replaced` lacks.
/// Disks without permissions refuse, which is no failure.
pub fn set_output_mode(path: &Path, is_folder: bool, umask: u32, replaced: Option<Metadata>) {
    let mut mode = if is_folder { 0o777 } else { 0o666 } & !umask;
    if let Some(old) = replaced {
        // The same bits would let in other people if the group differed.
        let is_same_group = std::os::unix::fs::chown(path, None, Some(old.gid())).is_ok();
        mode &= old.mode() & if is_same_group { 0o777 } else { 0o700 };
    }
    let _ = fs::set_permissions(path, Permissions::from_mode(mode));
}

/// Opens a file to read. It neither follows a link nor waits on a pipe that has taken its place.
pub fn open_regular(path: &Path) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    File::options().read(true).custom_flags(flags).open(path)
}

/// Fills `bytes` from `offset` on.
pub fn read_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(bytes, offset)
}

/// Writes all of `bytes` at `offset`.
pub fn write_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Renames, and fails with `AlreadyExists` rather than replace anything.
pub fn rename_new(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // Some network and removable disks cannot check and rename in one step.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => match to.symlink_metadata() {
            Ok(_) => Err(io::ErrorKind::AlreadyExists.into()),
            Err(_) => fs::rename(from, to),
        },
        result => Ok(result?),
    }
}

/// Makes a folder's names durable.
pub fn flush_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Whether [`flush_disk`] works here.
pub const CAN_FLUSH_DISK: bool = true;

/// Makes all that was written to the disk of `folder` durable.
pub fn flush_disk(folder: &Path) -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => Ok(rustix::fs::syncfs(File::open(folder)?)?),
        _ => {
            rustix::fs::sync();
            flush_folder(folder)
        }
    }
}

/// What is free on the disk of `folder`, if it says.
pub fn room(folder: &Path) -> Option<FreeSpace> {
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(FreeSpace {
        bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
        unit_bytes: disk.f_frsize.max(1),
        files: (disk.f_files > 0).then_some(disk.f_favail),
    })
}

/// The room that a file takes, which its holes do not.
pub fn bytes_held(file: &Metadata) -> u64 {
    file.blocks() * 512
}

/// A number that tells a file from a copy of it.
pub fn identity(file: &Metadata) -> u64 {
    file.ino()
}

/// The name or path that `as_encoded_bytes` gives as `bytes`.
pub fn name_from_bytes(bytes: &[u8]) -> OsString {
    OsString::from_vec(bytes.into())
}

/// Whether a user with this id may act for us: this user, or root.
pub fn is_trusted_user(id: u32) -> bool {
    [0, geteuid().as_raw()].contains(&id)
}

/// An exclusive lock on a folder, until it is dropped.
pub struct FolderLock {
    _folder: File,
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
        // A disk without locks is still good for one user at a time.
        if matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        // The last holder may have removed the folder that we opened.
        let opened = folder.metadata()?;
        let is_there = path.metadata().is_ok_and(|named| named.ino() == opened.ino());
        Ok(is_there.then_some(Self { _folder: folder }))
    }
}

/// Whether another user may have made `path`: it is a link, or theirs in a folder like `/tmp`.
pub fn may_be_planted(path: &Path) -> bool {
    let is_shared = |parent: &Path| parent.metadata().is_ok_and(|it| it.mode() & 0o1000 != 0);
    path.symlink_metadata().is_ok_and(|found| {
        found.is_symlink()
            || path.parent().is_some_and(is_shared) && found.uid() != geteuid().as_raw()
    })
}
