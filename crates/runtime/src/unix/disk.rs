//! Permissions, locks, names and room on a disk.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions},
    io,
    os::unix::{
        ffi::OsStringExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::Path,
};

use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
    process::geteuid,
};

pub use super::{folder::FolderLock, marks::is_marked_hidden};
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

/// Gives a file that root has left at `path` to the user whose daemon runs in `folder`. Links are
/// passed over, since that user could point one at any file.
pub fn return_to_owner(path: &Path, folder: &Path) -> io::Result<()> {
    let Ok(file) = open_regular(path) else { return Ok(()) };
    let found = file.metadata()?;
    let is_left = found.is_file() && found.uid() == 0 && found.nlink() == 1;
    if is_left { give_to_owner(&file, folder) } else { Ok(()) }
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

/// Closes a file that was written to. Network disks may report a failed write only here.
pub fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// Makes a folder's names durable, where the disk and this user's rights allow that.
pub fn flush_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder) {
        // A drop box can be written to, and not opened.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        folder => flush_open_folder(&folder?),
    }
}

pub(super) fn flush_open_folder(folder: &File) -> io::Result<()> {
    const UNSUPPORTED: [Errno; 5] =
        [Errno::INVAL, Errno::NOSYS, Errno::NOTSUP, Errno::NOTTY, Errno::BADF];
    folder.sync_all().or_else(|error| match Errno::from_io_error(&error) {
        Some(code) if UNSUPPORTED.contains(&code) => Ok(()),
        _ => Err(error),
    })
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
pub fn identity(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.ino())
}

/// When anything about a file last changed. No program can set that back.
pub fn touched(_: &Path, found: &Metadata) -> i64 {
    found.ctime().wrapping_mul(1_000_000_000).wrapping_add(found.ctime_nsec())
}

/// Whether the disk of `file` gives it a new [`identity`] at each mount.
pub fn is_renumbered(file: &File) -> bool {
    /// Linux's numbers for FAT, exFAT and FUSE.
    const RENUMBERING: [u32; 3] = [0x4d44, 0x2011_bab0, 0x6573_5546];

    let kind = rustix::fs::fstatfs(file).map(|disk| i128::from(disk.f_type) as u32);
    kind.is_ok_and(|it| RENUMBERING.contains(&it))
}

/// Numbers that are the same for one file or folder in every container, and differ for another.
pub fn place_of(found: &Metadata) -> Option<(u64, u64)> {
    Some((found.dev(), found.ino()))
}

/// The name or path that `as_encoded_bytes` gives as `bytes`.
pub fn name_from_bytes(bytes: &[u8]) -> OsString {
    OsString::from_vec(bytes.into())
}

/// Whether a user with this id may act for us: this user, or root.
pub fn is_trusted_user(id: u32) -> bool {
    [0, geteuid().as_raw()].contains(&id)
}

/// Whether another user may have made `path`: it is a link, or theirs in a folder like `/tmp`.
pub fn may_be_planted(path: &Path) -> bool {
    let is_shared = |parent: &Path| parent.metadata().is_ok_and(|it| it.mode() & 0o1000 != 0);
    path.symlink_metadata().is_ok_and(|found| {
        found.is_symlink()
            || path.parent().is_some_and(is_shared) && found.uid() != geteuid().as_raw()
    })
}
