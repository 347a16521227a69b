//! Surveys a folder in the order that its manifest needs.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow, ensure};
use shelf_format::{
    folder::{ENTRIES_MAX, FolderError, Manifest},
    printable::printable_path,
};

use super::{Version, unreadable};
use crate::home;

/// An entry that stays out of the publication.
pub struct Skipped {
    pub path: PathBuf,
    pub reason: &'static str,
}

#[derive(Default)]
pub struct Survey {
    pub manifest: Manifest,
    /// One for each entry of the manifest. All subfolders have the same.
    pub(super) versions: Vec<Version>,
    pub skipped: Vec<Skipped>,
}

impl Survey {
    pub(super) fn of(root: &Path, hidden: bool) -> Result<Self> {
        ensure!(
            !home::is_home(root),
            "{} is a client's home, whose secrets could identify you. Choose another folder",
            printable_path(root)
        );
        let mut survey = Self::default();
        survey.visit(root, 0, hidden)?;
        Ok(survey)
    }

    /// The manifest's limit on paths bounds the depth.
    fn visit(&mut self, folder: &Path, depth: usize, hidden: bool) -> Result<()> {
        let refused = |path: &Path, error: FolderError| {
            anyhow!("cannot publish {}: {error}. Publish smaller parts of it", printable_path(path))
        };
        let mut names = Vec::new();
        for entry in folder.read_dir().map_err(unreadable(folder))? {
            names.push(entry.map_err(unreadable(folder))?.file_name());
            if names.len() + self.skipped.len() > ENTRIES_MAX {
                return Err(refused(folder, FolderError::TooLarge));
            }
        }
        names.sort_unstable_by(|a, b| a.as_bytes().cmp(b.as_bytes()));
        for name in names {
            let path = folder.join(&name);
            if !hidden && name.as_bytes().starts_with(b".") {
                self.skipped.push(Skipped { path, reason: "hidden" });
                continue;
            }
            let found = path.symlink_metadata().map_err(unreadable(&path))?;
            if !found.is_file() && !found.is_dir() {
                let reason =
                    if found.is_symlink() { "symbolic link" } else { "pipe, socket or device" };
                self.skipped.push(Skipped { path, reason });
                continue;
            }
            if found.is_dir() && home::is_home(&path) {
                self.skipped.push(Skipped { path, reason: "a client's home, with its secrets" });
                continue;
            }
            let size = found.is_file().then_some(found.len());
            self.manifest
                .push(depth, name.as_bytes(), size)
                .map_err(|error| refused(&path, error))?;
            self.versions.push(size.map_or(Version([0; 16]), |_| Version::of(&found)));
            if found.is_dir() {
                self.visit(&path, depth + 1, hidden)?;
            }
        }
        Ok(())
    }
}
