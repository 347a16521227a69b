//! The hidden folders that unfinished saves leave: their names, and finding, moving and removing them.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use shelf_runtime::disk::{self, FolderLock};

const PREFIX: &str = ".lanternshelf-";
const ENDING: &str = ".partial";
const CONTENT_CHARS: usize = 16;

/// What an unfinished save has kept. Only its key tells what it is a part of.
#[derive(Clone, Debug)]
pub struct Unfinished {
    /// The hidden folder.
    pub path: PathBuf,
    /// The room that it takes.
    pub bytes: u64,
    /// When a piece was last written.
    pub modified: SystemTime,
}

/// The hidden folder for a save of `content` to `output`, given keyed hashes of both.
pub(super) fn name(content: blake3::Hash, output: blake3::Hash) -> String {
    format!("{PREFIX}{}-{}{ENDING}", &content.to_hex()[..CONTENT_CHARS], &output.to_hex()[..16])
}

/// Whether `path` is named as an unfinished save.
pub(super) fn is_named_so(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str());
    name.is_some_and(|name| name.starts_with(PREFIX) && name.ends_with(ENDING))
}

/// Those of these unfinished saves that no fetch is working on.
pub(super) fn list(found: Vec<PathBuf>) -> Vec<Unfinished> {
    let describe = |path: PathBuf| {
        let (mut bytes, mut modified) = (0, path.metadata().ok()?.modified().ok()?);
        for file in tree_of(&path).filter_map(|entry| entry.ok()?.metadata().ok()) {
            bytes += disk::bytes_held(&file);
            modified = modified.max(file.modified().unwrap_or(modified));
        }
        Some(Unfinished { path, bytes, modified })
    };
    let is_idle = |path: &PathBuf| matches!(lock(path), Ok(Some(_)));
    found.into_iter().filter(is_idle).filter_map(describe).collect()
}

/// Makes the folder at `path` if need be, and locks it. `None` while another fetch has it.
pub(super) fn create(path: &Path) -> io::Result<Option<FolderLock>> {
    match disk::create_private_folder(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => lock(path),
    }
}

/// The part of an unfinished save's name that stands for what is saved.
fn content(path: &Path) -> Option<&str> {
    path.file_name()?.to_str()?.get(..PREFIX.len() + CONTENT_CHARS + 1)
}

/// About the most that any of `others` holds of the content of a save at `path`. It locks none.
pub(super) fn bytes_arrived(path: &Path, others: &[PathBuf]) -> u64 {
    let held = |other: &PathBuf| {
        let files = tree_of(other).filter_map(|entry| entry.ok()?.metadata().ok());
        files.filter(|it| it.is_file()).map(|it| disk::bytes_held(&it).min(it.len())).sum()
    };
    others.iter().filter(|other| content(other) == content(path)).map(held).max().unwrap_or(0)
}

/// Fills the empty `folder` at `path` from an idle save of the same content among `others`.
pub(super) fn adopt(path: &Path, folder: &FolderLock, others: &[PathBuf]) {
    for other in others.iter().filter(|other| content(other) == content(path)) {
        let Ok(Some(lock)) = lock(other) else { continue };
        if !is_empty(other) {
            // Whatever fails to move is fetched again, and stays listed where it was.
            let _ = move_contents(other, folder).and_then(|()| remove(other, lock));
            return;
        }
    }
}

/// Whether the folder holds nothing to resume from.
pub(super) fn is_empty(path: &Path) -> bool {
    tree_of(path).next().is_none()
}

/// Deletes the folder that `lock` holds, and no other that has taken its path.
pub(super) fn remove(path: &Path, lock: FolderLock) -> io::Result<()> {
    if !lock.is_at(path) {
        return Ok(());
    }
    let removed = fs::remove_dir_all(path);
    drop(lock);
    // On Windows the lock is a file in the folder, and some disks keep that until it is closed.
    removed.or_else(|_| fs::remove_dir_all(path))
}

/// Locks the folder at `path`. `None` if it is gone, or while another fetch has it.
fn lock(path: &Path) -> io::Result<Option<FolderLock>> {
    let lock = FolderLock::try_new(path)?;
    // Another user who saw the name could have made it again.
    if disk::may_be_planted(path) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(lock)
}

/// The unfinished saves in `folder`.
pub(super) fn found_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| is_named_so(path))
}

fn tree_of(folder: &Path) -> impl Iterator<Item = walkdir::Result<walkdir::DirEntry>> {
    let entries = walkdir::WalkDir::new(folder).min_depth(1).into_iter();
    entries.filter_entry(|entry| FolderLock::ENTRY.is_none_or(|lock| entry.file_name() != lock))
}

fn move_contents(from: &Path, to: &FolderLock) -> io::Result<()> {
    for entry in tree_of(from).collect::<Result<Vec<_>, _>>()? {
        let name = entry.path().strip_prefix(from).map_err(io::Error::other)?;
        if entry.file_type().is_dir() {
            to.create_folder(name)?;
        } else if entry.file_type().is_file() && to.move_in(entry.path(), name).is_err() {
            io::copy(&mut File::open(entry.path())?, &mut to.create(name)?)?;
        }
    }
    Ok(())
}
