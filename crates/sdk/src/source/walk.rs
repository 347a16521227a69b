//! Surveys a folder in the order that its manifest needs.

use std::path::{Path, PathBuf};

use shelf_client::PUBLISH_BYTES_MAX;
use shelf_format::folder::{ENTRIES_MAX, FolderError, Manifest};
use shelf_runtime::disk::name_from_bytes;

use super::{Snapshot, SourceError, unreadable};
use crate::home;

/// An entry that stays out of the publication.
pub struct Skipped {
    pub path: PathBuf,
    pub reason: &'static str,
}

/// A folder as it was found.
#[derive(Default)]
pub struct Survey {
    pub manifest: Manifest,
    /// One for each file of the manifest.
    pub(super) files: Vec<Snapshot>,
    pub skipped: Vec<Skipped>,
}

impl Survey {
    pub(super) fn of(root: &Path, hidden: bool) -> Result<Self, SourceError> {
        if home::is_home(root) {
            return Err(SourceError::Home(root.into()));
        }
        let mut survey = Self::default();
        survey.visit(root, 0, hidden)?;
        // Only now are files read, so that a folder which is too large is refused quickly.
        let sizes = survey.manifest.entries().iter().filter_map(|entry| entry.size());
        let take = |(path, size): (PathBuf, u64)| match Snapshot::take(&path)? {
            file if file.size == size => Ok(file),
            _ => Err(SourceError::Changed(path)),
        };
        survey.files = survey.paths(root).zip(sizes).map(take).collect::<Result<_, _>>()?;
        Ok(survey)
    }

    /// Where each file of the manifest is.
    pub(super) fn paths(&self, root: &Path) -> impl Iterator<Item = PathBuf> {
        let files = self.manifest.entries().iter().filter(|entry| entry.size().is_some());
        files.map(|entry| {
            let path = self.manifest.path(entry);
            // Name by name, since not every Windows path takes `/`.
            let names = path.split(|&byte| byte == b'/').map(name_from_bytes);
            names.fold(root.to_owned(), |path, name| path.join(name))
        })
    }

    /// The manifest's limit on paths bounds the depth.
    fn visit(&mut self, folder: &Path, depth: usize, hidden: bool) -> Result<(), SourceError> {
        let refused = |path: &Path, cause| SourceError::Folder { path: path.into(), cause };
        let mut names = Vec::new();
        for entry in folder.read_dir().map_err(unreadable(folder))? {
            names.push(entry.map_err(unreadable(folder))?.file_name());
            if names.len() + self.skipped.len() > ENTRIES_MAX {
                return Err(refused(folder, FolderError::TooLarge));
            }
        }
        names.sort_unstable_by(|a, b| a.as_encoded_bytes().cmp(b.as_encoded_bytes()));
        for name in names {
            let path = folder.join(&name);
            if !hidden && name.as_encoded_bytes().starts_with(b".") {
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
                .push(depth, name.as_encoded_bytes(), size)
                .map_err(|error| refused(&path, error))?;
            if self.manifest.stream_bytes() > PUBLISH_BYTES_MAX {
                return Err(SourceError::TooLarge);
            }
            if found.is_dir() {
                self.visit(&path, depth + 1, hidden)?;
            }
        }
        Ok(())
    }
}
