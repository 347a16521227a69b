//! What a publish reads: a file, a folder, a pipe or a command's output.
//!
//! Files are surveyed first. They get a key only if they are still what was surveyed when the
//! publish ends, so that redacting or deleting one meanwhile holds it back.

mod each_file;
mod error;
mod estimate;
mod excludes;
mod file;
mod held;
mod index;
mod keys;
mod packed;
mod screening;
mod sealed;
mod secrets;
mod steps;
mod stream;
mod ticket;
mod tree;
mod walk;

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

pub use error::SourceError;
pub use excludes::Excludes;
use file::Snapshot;
pub(crate) use file::created;
pub use held::{HeldPipe, tokens_max};
pub(crate) use packed::no_worker;
use parking_lot::Mutex;
use shelf_client::{PUBLISH_BYTES_MAX, Ticket};
pub use shelf_runtime::disk::open_regular as open_surveyed;
pub use steps::{Step, Steps};
pub use walk::{Choice, Listing, Skipped, Survey};

/// The most that [`Source::read_chunks`] passes on at once.
pub const CHUNK_BYTES: usize = 256 << 10;
/// How often a running publish looks at its source, unless that takes over a tenth of the time.
const WATCH_EVERY: Duration = Duration::from_millis(100);
/// A large folder gets up to half of the time, since a longer pause would pay for much in vain.
const WATCH_PAUSE_MAX: Duration = Duration::from_secs(2);
const UNTITLED: &str = "untitled";

/// Something to publish. Its methods read the disk, and block.
pub struct Source {
    /// What readers will see.
    pub name: String,
    path: PathBuf,
    content: Content,
    may_hold_keys: Excludes,
    /// `None` once it is settled that it goes without one.
    index: OnceLock<Option<Arc<index::BuiltIndex>>>,
    edition: Option<tree::Edition>,
    steps: Steps,
    /// Its stripes, after what they depend on: the length of its name, an index, and an earlier ticket.
    metered: OnceLock<((usize, bool, bool), u32)>,
    /// Set if it goes on with a publish that version 0.4 or 0.5 began.
    earlier_ticket: OnceLock<Ticket>,
    /// Set if it goes on with one that 0.6 began.
    is_from_0_6: OnceLock<()>,
    /// The tokens that it was last said to cost.
    pub(crate) quoted: Mutex<Option<u32>>,
    /// Set once its containers have been searched for secrets.
    pub(crate) is_searched: OnceLock<()>,
    /// Set once its documents' text has been searched for file keys.
    is_text_searched: OnceLock<()>,
}

enum Content {
    File(Snapshot),
    Folder(Box<Survey>),
    /// Standard input, or a path that can be read only once.
    Pipe(stream::Pipe),
    /// Standard input that a shell has led to a file. It is read as a pipe, but can be seen to change.
    Redirected(stream::Pipe, stream::Stamp),
    /// The output of the program at the source's path.
    Output(stream::Program),
}

impl Source {
    /// Reads all of a file or folder once. `-` means standard input, and `hidden` takes in a
    /// folder's hidden entries.
    pub fn survey(path: &Path, hidden: bool) -> Result<Self, SourceError> {
        Self::survey_with(path, Choice { hidden, ..Choice::default() }, &Steps::default())
    }

    /// The same, with more say in what a folder leaves out. `steps` follows this and later passes.
    pub fn survey_with(path: &Path, choice: Choice, steps: &Steps) -> Result<Self, SourceError> {
        let pipe = Self::untitled(path.into(), Content::Pipe(stream::Pipe::default()));
        let pipe = pipe.allowing_keys_in(choice.may_hold_keys.clone());
        if let Some(pattern) = choice.excludes.patterns().next()
            && (path == "-" || !path.metadata().map_err(unreadable(path))?.is_dir())
        {
            return Err(SourceError::ExcludeInside { pattern: pattern.into(), path: path.into() });
        }
        if path == "-" {
            let redirected = |stamp| Content::Redirected(stream::Pipe::default(), stamp);
            let content = stream::Stamp::of_input().map_or(pipe.content, redirected);
            return Ok(Self { content, ..pipe });
        }
        let found = path.metadata().map_err(unreadable(path))?;
        if !found.is_file() && !found.is_dir() {
            return Ok(pipe);
        }
        let real = match path.canonicalize() {
            // A shell's here-document has no name, and an empty one counts as an empty pipe.
            real if stream::is_descriptor(path) && (real.is_err() || found.len() == 0) => {
                return Ok(pipe);
            }
            real => real.map_err(unreadable(path))?,
        };
        if secrets::is_in_home(&real) {
            return Err(SourceError::Secret(path.into()));
        }
        let content = if found.is_dir() {
            Content::Folder(Survey::of(&real, choice, steps)?.into())
        } else if found.len() > PUBLISH_BYTES_MAX {
            return Err(SourceError::TooLarge);
        } else {
            choice.ensure_affordable(|| {
                estimate::stored_bytes_min(found.len(), |_| [(0, real.clone())])
            })?;
            steps.begin("Reading", Some(1));
            Content::File(Snapshot::take(&real)?)
        };
        let name = path.file_name().or(real.file_name()).map(OsStr::to_string_lossy);
        let source = Self {
            name: name.map_or(pipe.name, Into::into),
            steps: steps.clone(),
            may_hold_keys: pipe.may_hold_keys,
            ..Self::untitled(real.clone(), content)
        };
        source.refuse_plain_keys().map(|()| source)
    }

    /// What `program` prints. It runs when the source is read, and its failure fails the publish.
    pub fn output_of(program: PathBuf, arguments: Vec<OsString>) -> Self {
        Self::untitled(program, Content::Output(stream::Program::new(arguments)))
    }

    /// Ends the program whose output this is, if any. A silent one would not notice a failed publish.
    pub fn end_program(&self) {
        if let Content::Output(program) = &self.content {
            program.end();
        }
    }

    fn untitled(path: PathBuf, content: Content) -> Self {
        Self {
            name: UNTITLED.into(),
            path,
            content,
            may_hold_keys: Excludes::default(),
            index: OnceLock::new(),
            edition: None,
            steps: Steps::default(),
            metered: OnceLock::new(),
            earlier_ticket: OnceLock::new(),
            is_from_0_6: OnceLock::new(),
            quoted: Mutex::default(),
            is_searched: OnceLock::new(),
            is_text_searched: OnceLock::new(),
        }
    }

    /// Its name and path alone, for a list of finished publishes. A survey takes 200 bytes a file.
    pub fn without_content(&self) -> Self {
        let empty = Self::untitled(self.path.clone(), Content::Folder(Box::default()));
        Self { name: self.name.clone(), ..empty }
    }

    /// A folder's entries, and what was left out.
    pub fn folder(&self) -> Option<&Survey> {
        if let Content::Folder(survey) = &self.content { Some(survey) } else { None }
    }

    /// How far the current pass over it has come.
    pub fn steps(&self) -> &Steps {
        &self.steps
    }

    /// Where the source is, with links resolved.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Every file with content that will be published. A pipe has none.
    pub fn files(&self) -> impl Iterator<Item = PathBuf> {
        self.with_content().map(|(path, _)| path)
    }

    fn with_content(&self) -> impl Iterator<Item = (PathBuf, &Snapshot)> + Clone {
        let is_single = self.folder().is_none();
        self.snapshots().filter(move |(_, file)| is_single || file.size > 0)
    }

    /// The bytes to publish, unless they come from a pipe. A folder's list is not counted.
    pub fn size(&self) -> Option<u64> {
        match &self.content {
            Content::File(file) => Some(file.size),
            Content::Folder(survey) => {
                Some(survey.manifest.content_bytes() + self.built_index().map_or(0, |it| it.size))
            }
            Content::Pipe(_) | Content::Redirected(..) | Content::Output(_) => None,
        }
    }

    /// Passes the whole stream to `send`, in chunks of 1 to [`CHUNK_BYTES`] bytes. A pipe can be
    /// read only once.
    pub fn read_chunks(
        &self,
        mut send: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        let mut pending = Vec::new();
        self.read(&mut |part| {
            if pending.len() + part.len() > CHUNK_BYTES {
                send(std::mem::take(&mut pending))?;
            }
            pending.extend_from_slice(part);
            Ok(())
        })?;
        if pending.is_empty() { Ok(()) } else { send(pending).map_err(SourceError::Cancelled) }
    }

    /// The single file, or the folder's file at this index of its list, as it was surveyed.
    pub fn read_file(&self, entry: Option<usize>) -> Result<Vec<u8>, SourceError> {
        let found = match self.folder().zip(entry) {
            Some((survey, index)) => {
                survey.file(index).map(|it| (survey.path(&self.path, index), it))
            }
            None => self.snapshots().next(),
        };
        let (path, file) = found.ok_or_else(|| SourceError::Removed(self.path.clone()))?;
        let mut content = Vec::new();
        file.read(&path, &mut |part| io::Write::write_all(&mut content, part))?;
        Ok(content)
    }

    /// Reads every file again, and fails if any entry has changed, come or gone since the survey.
    pub fn ensure_unchanged(&self) -> Result<(), SourceError> {
        match self.folder() {
            Some(survey) => {
                let compare =
                    |(index, file): &(_, Snapshot)| file.compare(&survey.path(&self.path, *index));
                walk::on_all_cores(&survey.files, ("Comparing", &self.steps), compare)?;
            }
            None => self.snapshots().try_for_each(|(path, file)| file.compare(&path))?,
        }
        self.ensure_looks_unchanged(&mut BTreeMap::new())
    }

    /// Returns as soon as the source is seen to change, or with `None` once `running` is dropped.
    /// A publish reads far ahead of what it pays for, so its reads would show a change too late.
    pub fn wait_for_change(&self, running: &mpsc::Receiver<()>) -> Option<SourceError> {
        let (mut pause, mut compared) = (WATCH_EVERY, BTreeMap::new());
        while running.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
            let began = Instant::now();
            // Whatever else is wrong may pass, and the last reading has the last word.
            if let Some(change) =
                self.ensure_looks_unchanged(&mut compared).err().filter(SourceError::is_change)
            {
                return Some(change);
            }
            pause = pause_after(began.elapsed());
        }
        None
    }

    /// Goes by names, sizes and times, and reads a file only once after each time that it is touched.
    fn ensure_looks_unchanged(
        &self,
        compared: &mut BTreeMap<PathBuf, i64>,
    ) -> Result<(), SourceError> {
        if matches!(self.content, Content::Redirected(_, old) if stream::Stamp::of_input() != Some(old))
        {
            return Err(SourceError::Changed("standard input".into()));
        }
        self.snapshots().try_for_each(|(path, file)| match path.metadata() {
            Err(error) if file::is_gone(&error) => Err(SourceError::Removed(path)),
            Ok(found) if !file.looks_like(Ok(found.clone())) => Err(SourceError::Changed(path)),
            Ok(found) => {
                let touched = shelf_runtime::disk::touched(&path, &found);
                if touched == *compared.get(&path).unwrap_or(&file.touched) {
                    return Ok(());
                }
                compared.insert(path.clone(), touched);
                file.compare(&path)
            }
            _ => Ok(()),
        })?;
        self.folder().map_or(Ok(()), |survey| survey.ensure_same_entries(&self.path))
    }

    fn read(&self, send: &mut impl FnMut(&[u8]) -> io::Result<()>) -> Result<(), SourceError> {
        let refuses_keys = self.refuses_keys_in(&self.path);
        match &self.content {
            Content::Pipe(pipe) => pipe.read(&self.path, refuses_keys, send),
            Content::Redirected(pipe, _) => {
                pipe.read(&self.path, refuses_keys, send).and_then(|()| self.ensure_unchanged())
            }
            Content::Output(program) => {
                stream::read_output(&self.path, program, refuses_keys, send)
            }
            Content::Folder(survey) => self.read_folder(survey, send),
            Content::File(file) => file.read(&self.path, send),
        }
    }

    fn snapshots(&self) -> impl Iterator<Item = (PathBuf, &Snapshot)> + Clone {
        let single = match &self.content {
            Content::File(file) => Some((self.path.clone(), file)),
            _ => None,
        };
        let listed = self.folder().into_iter().flat_map(|survey| {
            survey.files.iter().map(|(index, file)| (survey.path(&self.path, *index), file))
        });
        single.into_iter().chain(listed)
    }
}

fn pause_after(look: Duration) -> Duration {
    (look * 10).clamp(WATCH_EVERY, WATCH_PAUSE_MAX).max(look)
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> SourceError {
    |cause| SourceError::Unreadable { path: path.into(), cause }
}

#[cfg(test)]
mod watch_tests {
    use super::*;

    #[test]
    fn an_edit_that_keeps_size_and_time_is_seen_at_once_and_a_change_of_mode_is_none() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "names Ada").unwrap();
        let (source, old) =
            (Source::survey(file.path(), false).unwrap(), file.path().metadata().unwrap());
        let mut compared = BTreeMap::new();
        let touched =
            || shelf_runtime::disk::touched(file.path(), &file.path().metadata().unwrap());
        for (text, is_change) in [("names Ada", false), ("names XXX", true)] {
            let before = touched();
            // The kernel's clock for files is coarse.
            while touched() == before {
                std::fs::write(&file, text).unwrap();
                file.as_file().set_modified(old.modified().unwrap()).unwrap();
                file.as_file().set_permissions(old.permissions()).unwrap();
            }
            assert_eq!(source.ensure_looks_unchanged(&mut compared).is_err(), is_change);
        }
    }

    #[test]
    fn a_large_folder_is_not_left_unwatched_for_long() {
        let pauses = [1, 50, 1000, 3000].map(|it| pause_after(Duration::from_millis(it)));
        assert_eq!(pauses, [100, 500, 2000, 3000].map(Duration::from_millis));
    }
}
