//! The hidden folders that unfinished saves leave: their names, and finding, moving and removing them.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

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

/// The unfinished saves in `folder` that no fetch is working on.
pub(super) fn list(folder: &Path) -> Vec<Unfinished> {
    let describe = |path: PathBuf| {
        let (mut bytes, mut modified) = (0, path.metadata().ok()?.modified().ok()?);
        for file in tree_of(&path).filter_map(|entry| entry.ok()?.metadata().ok()) {
            bytes += super::space::bytes_held(&file);
            modified = modified.max(file.modified().unwrap_or(modified));
        }
        Some(Unfinished { path, bytes, modified })
    };
    let is_idle = |path: &PathBuf| matches!(lock(path), Ok(Some(_)));
    found_in(folder).filter(is_idle).filter_map(describe).collect()
}

/// Makes the folder at `path` if need be, and locks it. `None` while another fetch has it.
pub(super) fn create(path: &Path) -> io::Result<Option<File>> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => lock(path),
    }
}

/// Fills the empty, locked folder `path` from an idle save of the same content in one of `folders`.
pub(super) fn adopt(path: &Path, folders: &[PathBuf]) {
    let content = |path: &Path| {
        Some(path.file_name()?.to_str()?.get(..PREFIX.len() + CONTENT_CHARS + 1)?.to_owned())
    };
    let others = folders.iter().flat_map(|folder| found_in(folder));
    for other in others.filter(|other| content(other) == content(path)) {
        let Ok(Some(_lock)) = lock(&other) else { continue };
        if !is_empty(&other) {
            // Whatever fails to move is fetched again, and stays listed where it was.
            let _ = move_contents(&other, path).and_then(|()| fs::remove_dir_all(&other));
            return;
        }
    }
}

/// Whether the folder holds nothing to resume from.
pub(super) fn is_empty(path: &Path) -> bool {
    path.read_dir().is_ok_and(|mut entries| entries.next().is_none())
}

/// Locks the folder at `path`. `None` if it is gone, or while another fetch has it.
pub(super) fn lock(path: &Path) -> io::Result<Option<File>> {
    let folder = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        folder => folder?,
    };
    // A disk without locks is still good for one fetch at a time.
    if matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
        return Ok(None);
    }
    // The last holder may have removed the folder that we opened.
    let opened = folder.metadata()?;
    if !path.symlink_metadata().is_ok_and(|named| named.ino() == opened.ino()) {
        return Ok(None);
    }
    // In a shared folder, another user who saw the name could have made it again.
    let shared = path.parent().and_then(|parent| parent.metadata().ok());
    let shared = shared.is_some_and(|parent| parent.mode() & 0o1000 != 0);
    if shared && opened.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(Some(folder))
}

fn found_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| is_named_so(path))
}

fn tree_of(folder: &Path) -> walkdir::IntoIter {
    walkdir::WalkDir::new(folder).min_depth(1).into_iter()
}

fn move_contents(from: &Path, to: &Path) -> io::Result<()> {
    for entry in tree_of(from).collect::<Result<Vec<_>, _>>()? {
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else if entry.file_type().is_file() && fs::rename(entry.path(), &target).is_err() {
            io::copy(&mut File::open(entry.path())?, &mut File::create(target)?)?;
        }
    }
    Ok(())
}
