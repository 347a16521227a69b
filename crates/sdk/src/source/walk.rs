//! Surveys a folder in the order that its manifest needs.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    io::{self, Read},
    path::{Path, PathBuf},
};

use shelf_client::PUBLISH_BYTES_MAX;
use shelf_document::Kind;
use shelf_format::{
    cores,
    folder::{ENTRIES_MAX, Entry, FolderError, Manifest},
    secrets,
};
use shelf_runtime::disk::{is_marked_hidden, name_from_bytes, place_of};

use super::{
    Excludes, Snapshot, SourceError, Steps, estimate,
    file::{Origin, created, origin},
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
/// The first bad file ends a pass within this many.
const FILES_AT_ONCE: usize = 4096;

/// An entry that stays out of the publication.
pub struct Skipped {
    pub path: PathBuf,
    pub reason: &'static str,
}

/// A folder as it was found.
#[derive(Default)]
pub struct Survey {
    pub manifest: Manifest,
    /// Each file, with its index in the manifest.
    pub(super) files: Vec<(usize, Snapshot)>,
    pub skipped: Vec<Skipped>,
    pub(super) choice: Choice,
    pub(super) origin: Option<Origin>,
}

/// Which entries a survey takes in.
#[derive(Clone, Default)]
pub struct Choice {
    pub hidden: bool,
    /// The files that the caller writes to, each by its [`place_of`]. They are left out.
    pub outputs: Vec<(u64, u64)>,
    pub excludes: Excludes,
    /// The files whose keys are known to be of other stories.
    pub may_hold_keys: Excludes,
    /// A source that is sure to take more is refused from a sample, before all of it is read.
    pub stored_bytes_max: Option<u64>,
}

impl Choice {
    pub(super) fn ensure_affordable(&self, least: impl FnOnce() -> u64) -> Result<(), SourceError> {
        match self.stored_bytes_max.map(|most| (least(), most)) {
            Some((least, most)) if least > most => Err(SourceError::Unaffordable(least)),
            _ => Ok(()),
        }
    }
}

/// What a publish of a folder would take and leave, found without reading any file.
pub struct Listing {
    pub files: Vec<PathBuf>,
    pub skipped: Vec<Skipped>,
    /// The patterns that left nothing out.
    pub idle_excludes: Vec<String>,
}

impl Listing {
    pub fn of(folder: &Path, choice: Choice) -> Result<Self, SourceError> {
        let root = folder.canonicalize().map_err(unreadable(folder))?;
        let survey = Survey::listed(&root, choice, &Steps::default())?;
        let manifest = &survey.manifest;
        let files = manifest.entries().iter().filter(|entry| entry.size().is_some());
        Ok(Self {
            files: files.map(|entry| path_in(folder, &manifest.path(entry))).collect(),
            idle_excludes: survey.idle_excludes(&root).into_iter().map(Into::into).collect(),
            skipped: survey.skipped,
        })
    }
}

impl Survey {
    /// The one rule for which of a folder's entries go out.
    fn listed(root: &Path, choice: Choice, steps: &Steps) -> Result<Self, SourceError> {
        if home::is_home(root) {
            return Err(SourceError::Home(root.into()));
        }
        let found = root.metadata().map_err(unreadable(root))?;
        let origin = created(&found).map(|it| origin(it, place_of(&found).unwrap_or_default().1));
        let mut survey = Self { choice, origin, ..Self::default() };
        steps.begin("Listing", None);
        survey.visit(root, None, steps)?;
        Ok(survey)
    }

    pub(super) fn of(root: &Path, choice: Choice, steps: &Steps) -> Result<Self, SourceError> {
        let mut survey = Self::listed(root, choice, steps)?;
        if survey.names().any(secrets::are_in) {
            return Err(SourceError::Secret(root.into()));
        }
        survey.refuse_excludes_inside_files(root)?;
        // Only now are files read, so that a folder which is too large is refused quickly.
        survey.choice.ensure_affordable(|| survey.stored_bytes_min(root))?;
        let sizes = survey.manifest.entries().iter().map(|entry| entry.size()).enumerate();
        let sizes = Vec::from_iter(sizes.filter_map(|(index, size)| Some((index, size?))));
        let take = |&(index, size): &(usize, u64)| match Snapshot::take(&survey.path(root, index))?
        {
            file if file.size == size => Ok((index, file)),
            _ => Err(SourceError::Changed(survey.path(root, index))),
        };
        survey.files = on_all_cores(&sizes, ("Reading", steps), take)?;
        Ok(survey)
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.manifest.entries().iter().map(|entry| self.manifest.name(entry))
    }

    /// Where an entry of the manifest is.
    pub(super) fn path(&self, root: &Path, index: usize) -> PathBuf {
        path_in(root, &self.manifest.path(&self.manifest.entries()[index]))
    }

    pub(super) fn file(&self, index: usize) -> Option<&Snapshot> {
        self.files.binary_search_by_key(&index, |it| it.0).ok().map(|at| &self.files[at].1)
    }

    /// The files in the order that versions up to 0.5 gave them.
    pub(super) fn files_depth_first(&self) -> impl Iterator<Item = (usize, &Snapshot)> {
        self.manifest.depth_first().filter_map(|(index, _)| Some((index, self.file(index)?)))
    }

    /// The patterns that left nothing out of the folder at `root`, as a mistyped one would.
    pub fn idle_excludes(&self, root: &Path) -> Vec<&str> {
        let mut idle = Vec::from_iter(self.choice.excludes.patterns());
        for entry in &self.skipped {
            let fitting = self.choice.excludes.fitting(root, &entry.path);
            idle.retain(|pattern| !fitting.contains(pattern));
        }
        idle
    }

    /// Goes by the patterns alone, so it holds for archives of any kind.
    fn refuse_excludes_inside_files(&self, root: &Path) -> Result<(), SourceError> {
        let entries = self.manifest.entries();
        for pattern in self.choice.excludes.patterns() {
            for start in Excludes::on_the_way_of(pattern) {
                let files = (0..entries.len()).filter(|index| entries[*index].size().is_some());
                let mut paths = files.map(|index| self.path(root, index));
                if let Some(path) =
                    paths.find(|it| !start.fitting(root, it).is_empty() && is_archive(it))
                {
                    return Err(SourceError::ExcludeInside { pattern: pattern.into(), path });
                }
            }
        }
        Ok(())
    }

    pub(super) fn stored_bytes_min(&self, root: &Path) -> u64 {
        estimate::stored_bytes_min(self.manifest.content_bytes(), |range| {
            let files = self.manifest.overlapping(range);
            files.map(|(index, entry)| (self.manifest.range(entry).start, self.path(root, index)))
        })
    }

    /// Lists each folder again, and names an entry that has come or gone.
    pub(super) fn ensure_same_entries(&self, root: &Path) -> Result<(), SourceError> {
        let entries = self.manifest.entries();
        let siblings = entries.chunk_by(|a, b| a.parent() == b.parent());
        let inside = BTreeMap::from_iter(siblings.map(|it| (it[0].parent(), it)));
        let subfolders = (0..entries.len()).filter(|index| entries[*index].size().is_none());
        [None].into_iter().chain(subfolders.map(Some)).try_for_each(|folder| {
            let before = inside.get(&folder).copied().unwrap_or_default();
            self.ensure_holds(root, &self.folder_path(root, folder), before)
        })
    }

    fn ensure_holds(
        &self,
        root: &Path,
        folder: &Path,
        before: &[Entry],
    ) -> Result<(), SourceError> {
        let mut now = Self { choice: self.choice.clone(), ..Self::default() };
        match now.list(root, (folder, None), &Steps::default()) {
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
        let (mut before, after) = (self.listing(before), now.manifest.entries());
        let (mut later, path) = (now.listing(after), |name| path_in(folder, name));
        loop {
            match (before.next(), later.next()) {
                (None, None) => return Ok(()),
                (old, new) if old == new => {}
                (Some((old, _)), _) if !now.listing(after).any(|(name, _)| name == old) => {
                    return Err(SourceError::Removed(path(old)));
                }
                (old, new) => {
                    return Err(SourceError::Changed(path(new.or(old).unwrap_or_default().0)));
                }
            }
        }
    }

    /// Each entry's name, and its size if it is a file.
    fn listing(&self, entries: &[Entry]) -> impl Iterator<Item = (&[u8], Option<u64>)> {
        entries.iter().map(|entry| (self.manifest.name(entry), entry.size()))
    }

    fn folder_path(&self, root: &Path, index: Option<usize>) -> PathBuf {
        index.map_or_else(|| root.into(), |index| self.path(root, index))
    }

    /// Lists a folder, and then each of its subfolders. The limit on paths bounds the depth.
    fn visit(
        &mut self,
        root: &Path,
        parent: Option<usize>,
        steps: &Steps,
    ) -> Result<(), SourceError> {
        let first = self.manifest.entries().len();
        self.list(root, (&self.folder_path(root, parent), parent), steps)?;
        for index in first..self.manifest.entries().len() {
            if self.manifest.entries()[index].size().is_none() {
                self.visit(root, Some(index), steps)?;
            }
        }
        Ok(())
    }

    fn list(
        &mut self,
        root: &Path,
        (folder, parent): (&Path, Option<usize>),
        steps: &Steps,
    ) -> Result<(), SourceError> {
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
            if !self.choice.excludes.fitting(root, &path).is_empty() {
                self.skipped.push(Skipped { path, reason: "excluded" });
                continue;
            }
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
                .push_in(parent, name.as_encoded_bytes(), size)
                .map_err(|error| refused(&path, error))?;
            if self.manifest.content_bytes() > PUBLISH_BYTES_MAX {
                return Err(SourceError::TooLarge);
            }
            if found.is_file() {
                steps.advance();
            }
        }
        Ok(())
    }
}

/// One step over all of a folder's `files`.
pub(super) fn on_all_cores<T: Sync, R: Send + Sync>(
    files: &[T],
    (doing, steps): (&'static str, &Steps),
    work: impl Fn(&T) -> Result<R, SourceError> + Sync,
) -> Result<Vec<R>, SourceError> {
    steps.begin(doing, Some(files.len() as u64));
    let work = |file: &T| work(file).inspect(|_| steps.advance());
    let mut results = Vec::with_capacity(files.len());
    for result in files.chunks(FILES_AT_ONCE).flat_map(|files| cores::map(files, work)) {
        results.push(result?);
    }
    Ok(results)
}

fn is_archive(path: &Path) -> bool {
    let mut start = Vec::new();
    let _ = super::open_surveyed(path).and_then(|it| it.take(512).read_to_end(&mut start));
    start.starts_with(b"Rar!")
        || shelf_unpack::has_mark(&start) && Kind::of(path.as_os_str().as_encoded_bytes()).is_none()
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
        let survey =
            Survey::of(folder, Choice { hidden, ..Choice::default() }, &Steps::default()).unwrap();
        let name = |path: PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
        (
            survey.files.iter().map(|it| name(survey.path(folder, it.0))).collect(),
            survey.skipped.len(),
        )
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
