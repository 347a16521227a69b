//! Surveys a folder in the order that its manifest needs.

use std::{
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

use shelf_client::PUBLISH_BYTES_MAX;
use shelf_format::{
    folder::{ENTRIES_MAX, FolderError, Manifest},
    secrets,
};
use shelf_runtime::disk::{is_marked_hidden, name_from_bytes, place_of};

use super::{
    Snapshot, SourceError,
    file::{Origin, origin},
    unreadable,
};
use crate::home;

/// What Windows and macOS leave in folders. A copy to another disk drops the mark that hid them.
const SYSTEM_NAMES: [&str; 10] = [
    "desktop.ini",
    "thumbs.db",
    "ehthumbs.db",
    "ehthumbs_vista.db",
    "$recycle.bin",
    "recycler",
    "system volume information",
    "__macosx",
    "icon\r",
    "network trash folder",
];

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
    pub(super) choice: Choice,
    pub(super) origin: Option<Origin>,
}

/// Which entries a survey takes in.
#[derive(Clone, Default)]
pub(super) struct Choice {
    pub(super) hidden: bool,
    /// The places of files that the publishing command writes to.
    pub(super) outputs: Vec<(u64, u64)>,
}

impl Survey {
    pub(super) fn of(root: &Path, choice: Choice) -> Result<Self, SourceError> {
        if home::is_home(root) {
            return Err(SourceError::Home(root.into()));
        }
        let found = root.metadata().map_err(unreadable(root))?;
        let origin = origin(&found, place_of(&found).unwrap_or_default().1);
        let mut survey = Self { choice, origin, ..Self::default() };
        survey.visit(root, 0)?;
        if survey.names().any(secrets::are_in) {
            return Err(SourceError::Secret(root.into()));
        }
        // Only now are files read, so that a folder which is too large is refused quickly.
        let sizes = survey.manifest.entries().iter().filter_map(|entry| entry.size());
        let take = |(path, size): (PathBuf, u64)| match Snapshot::take(&path)? {
            file if file.size == size => Ok(file),
            _ => Err(SourceError::Changed(path)),
        };
        survey.files = survey.paths(root).zip(sizes).map(take).collect::<Result<_, _>>()?;
        Ok(survey)
    }

    fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.manifest.entries().iter().map(|entry| self.manifest.name(entry))
    }

    /// Where each file of the manifest is.
    pub(super) fn paths(&self, root: &Path) -> impl Iterator<Item = PathBuf> {
        let files = self.manifest.entries().iter().filter(|entry| entry.size().is_some());
        files.map(|entry| path_in(root, &self.manifest.path(entry)))
    }

    /// Lists the folder again, and names an entry that has come or gone.
    pub(super) fn ensure_same_entries(&self, root: &Path) -> Result<(), SourceError> {
        let mut now = Self { choice: self.choice.clone(), ..Self::default() };
        match now.visit(root, 0) {
            Err(SourceError::Unreadable { path, cause }) => {
                return match cause.kind() {
                    // As for a file, that is a change of mode.
                    io::ErrorKind::PermissionDenied => Ok(()),
                    io::ErrorKind::NotFound => Err(SourceError::Removed(path)),
                    _ => Err(SourceError::Unreadable { path, cause }),
                };
            }
            listed => listed?,
        }
        let (mut before, mut after) = (self.listing(), now.listing());
        loop {
            match (before.next(), after.next()) {
                (None, None) => return Ok(()),
                (old, new) if old == new => {}
                (Some((old, _)), _) if !now.listing().any(|(path, _)| path == old) => {
                    return Err(SourceError::Removed(path_in(root, &old)));
                }
                (old, new) => {
                    let (path, _) = new.or(old).unwrap_or_default();
                    return Err(SourceError::Changed(path_in(root, &path)));
                }
            }
        }
    }

    /// Each entry's path, and its size if it is a file.
    fn listing(&self) -> impl Iterator<Item = (Vec<u8>, Option<u64>)> {
        self.manifest.entries().iter().map(|entry| (self.manifest.path(entry), entry.size()))
    }

    /// The manifest's limit on paths bounds the depth.
    fn visit(&mut self, folder: &Path, depth: usize) -> Result<(), SourceError> {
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
            if !self.choice.hidden && (is_hidden_name(&name) || is_marked_hidden(&path)) {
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
            if place_of(&found).is_some_and(|it| self.choice.outputs.contains(&it)) {
                self.skipped.push(Skipped { path, reason: "this command's own output" });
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
                self.visit(&path, depth + 1)?;
            }
        }
        Ok(())
    }
}

/// Name by name, since not every Windows path takes `/`.
fn path_in(root: &Path, path: &[u8]) -> PathBuf {
    let names = path.split(|&byte| byte == b'/').map(name_from_bytes);
    names.fold(root.to_owned(), |path, name| path.join(name))
}

/// Whether some system's file manager would not show an entry of this name.
fn is_hidden_name(name: &OsStr) -> bool {
    let name = name.to_string_lossy().to_ascii_lowercase();
    name.starts_with('.')
        || SYSTEM_NAMES.contains(&&*name)
        // Office's note of who has a document open, and its working copies.
        || name.starts_with("~$")
        || name.starts_with('~') && name.ends_with(".tmp")
        // An editor's copy of the text before the last save.
        || name.ends_with('~')
        // Where a download came from, once it is copied off NTFS. WSL spells the colon both ways.
        || name.strip_suffix("zone.identifier").is_some_and(|it| it.ends_with([':', '\u{f03a}']))
}

#[cfg(all(test, unix))]
mod tests {
    use std::fs;

    use super::*;

    /// The names that go, and how many entries are skipped.
    fn survey(folder: &Path, hidden: bool) -> (Vec<String>, usize) {
        let survey = Survey::of(folder, Choice { hidden, ..Choice::default() }).unwrap();
        let name = |path: PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
        (survey.paths(folder).map(name).collect(), survey.skipped.len())
    }

    #[test]
    fn what_windows_and_editors_hide_goes_only_when_asked_for() {
        let folder = tempfile::tempdir().unwrap();
        let shown = ["Zone.Identifier", "a.tmp", "memo.docx", "setup.ini", "~5 million.xlsx"];
        let hidden = [
            "~$memo.docx",
            "Desktop.ini",
            "Thumbs.db",
            "~WRL0003.tmp",
            "memo.txt~",
            "memo.docx:Zone.Identifier",
            "$RECYCLE.BIN/draft",
        ];
        fs::create_dir(folder.path().join("$RECYCLE.BIN")).unwrap();
        for name in shown.iter().chain(&hidden) {
            fs::write(folder.path().join(name), "text").unwrap();
        }
        assert_eq!(survey(folder.path(), false), (shown.map(String::from).into(), hidden.len()));
        assert_eq!(survey(folder.path(), true).0.len(), shown.len() + hidden.len());
    }

    /// A Windows share gives its attributes under a name that any Linux disk can store.
    #[cfg(target_os = "linux")]
    #[test]
    fn the_hidden_attribute_counts() {
        let folder = tempfile::tempdir().unwrap();
        for (name, attributes) in [("archived", 0x20_u32), ("hidden", 0x22)] {
            let (path, flags) = (folder.path().join(name), rustix::fs::XattrFlags::empty());
            fs::write(&path, "text").unwrap();
            rustix::fs::setxattr(path, "user.cifs.dosattrib", &attributes.to_le_bytes(), flags)
                .unwrap();
        }
        assert_eq!(survey(folder.path(), false), (vec!["archived".into()], 1));
    }
}
