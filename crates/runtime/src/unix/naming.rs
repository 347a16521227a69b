//! Renames that replace nothing, also on disks that cannot check and rename in one step.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd},
    path::Path,
    thread::sleep,
    time::Duration,
};

use rustix::{
    fs::{AtFlags, CWD, FileType, RenameFlags, linkat, renameat, renameat_with, statat, unlinkat},
    io::Errno,
};

use super::folder::FolderLock;

const TURN_TRIES: u32 = 3000;
const TURN_PAUSE: Duration = Duration::from_millis(10);

/// For a `folder` that nobody else writes in.
pub(super) fn rename_inside(folder: &File, from: &Path, to: &Path) -> io::Result<()> {
    in_one_step(folder, from, folder.as_fd(), to)
        .unwrap_or_else(|| check_and_rename(folder, from, folder.as_fd(), to))
}

/// For a name that others may want at the same moment.
pub(super) fn move_out(folder: &File, name: &Path, to: &Path) -> io::Result<()> {
    if let Some(result) = in_one_step(folder, name, CWD, to) {
        return result;
    }
    if by_link(folder, name, to)? {
        return Ok(());
    }
    let _turn = wait_for_turn(to.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
    check_and_rename(folder, name, CWD, to)
}

/// `None` if the disk cannot.
fn in_one_step(folder: &File, from: &Path, base: BorrowedFd, to: &Path) -> Option<io::Result<()>> {
    match renameat_with(folder, from, base, to, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => None,
        result => Some(result.map_err(Into::into)),
    }
}

/// A link replaces nothing, whichever machine or program took the name. `false` if none was made.
fn by_link(folder: &File, name: &Path, to: &Path) -> io::Result<bool> {
    // A folder has no links, and a kill must not leave it under another name.
    if FileType::from_raw_mode(statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode).is_dir() {
        return Ok(false);
    }
    // After a kill, a resume must not find the output under the old name, and write to it.
    let leaving = Path::new("leaving");
    renameat(folder, name, folder, leaving)?;
    if linkat(folder, leaving, CWD, to, AtFlags::empty()).is_err() {
        renameat(folder, leaving, folder, name)?;
        return Ok(false);
    }
    let _ = unlinkat(folder, leaving, AtFlags::empty());
    Ok(true)
}

fn check_and_rename(folder: &File, from: &Path, base: BorrowedFd, to: &Path) -> io::Result<()> {
    match statat(base, to, AtFlags::SYMLINK_NOFOLLOW) {
        Ok(_) => Err(io::ErrorKind::AlreadyExists.into()),
        Err(Errno::NOENT) => Ok(renameat(folder, from, base, to)?),
        Err(error) => Err(error.into()),
    }
}

/// All of our processes on this machine take turns to name things in `folder`.
fn wait_for_turn(folder: &Path) -> io::Result<FolderLock> {
    for _ in 0..TURN_TRIES {
        if let Some(turn) = FolderLock::try_new(folder)? {
            return Ok(turn);
        }
        folder.metadata()?;
        sleep(TURN_PAUSE);
    }
    Err(io::Error::other("another program keeps its folder locked"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_never_moved_aside_for_a_link() {
        let root = tempfile::tempdir().unwrap();
        // Any rename onto this would fail.
        for path in ["tree", "leaving/full"] {
            std::fs::create_dir_all(root.path().join(path)).unwrap();
        }
        let folder = File::open(root.path()).unwrap();
        assert!(!by_link(&folder, "tree".as_ref(), &root.path().join("output")).unwrap());
    }
}
