//! What a publish reads: a file, a folder or a pipe. It is surveyed first, and then read only if
//! it is still what was surveyed.

mod walk;

use std::{
    ffi::OsStr,
    fs::{File, Metadata},
    io::{self, Read},
    os::fd::AsFd,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow, ensure};
use rustix::fs::OFlags;
use shelf_format::{STRIPE_DATA_BYTES, folder::Entry, printable::printable_path};
pub use walk::{Skipped, Survey};

/// The most that [`Source::read_chunks`] passes on at once.
pub const CHUNK_BYTES: usize = 256 << 10;

pub struct Source {
    /// What readers will see.
    pub name: String,
    path: PathBuf,
    content: Content,
}

enum Content {
    File {
        size: u64,
        version: Version,
    },
    Folder(Survey),
    /// Standard input, or a path that can be read only once.
    Stream,
}

/// Changes whenever a file is written to or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Version([u8; 16]);

impl Version {
    fn of(file: &Metadata) -> Self {
        let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
        let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 1 source version");
        for number in [file.ino(), file.len()].into_iter().chain(times.map(i64::cast_unsigned)) {
            hasher.update(&number.to_le_bytes());
        }
        let mut version = [0; 16];
        hasher.finalize_xof().fill(&mut version);
        Self(version)
    }
}

impl Source {
    /// `-` means standard input. `hidden` takes in a folder's names that start with a dot.
    pub fn survey(path: &Path, hidden: bool) -> Result<Self> {
        let stream = Self { name: "untitled".into(), path: path.into(), content: Content::Stream };
        if path == "-" {
            return Ok(stream);
        }
        let found = path.metadata().map_err(unreadable(path))?;
        let content = if found.is_file() {
            Content::File { size: found.len(), version: Version::of(&found) }
        } else if found.is_dir() {
            Content::Folder(Survey::of(path, hidden)?)
        } else {
            return Ok(stream);
        };
        let real = path.canonicalize().map_err(unreadable(path))?;
        let name = path.file_name().or(real.file_name()).map(OsStr::to_string_lossy);
        Ok(Self { name: name.map_or(stream.name, Into::into), path: real, content })
    }

    pub fn folder(&self) -> Option<&Survey> {
        if let Content::Folder(survey) = &self.content { Some(survey) } else { None }
    }

    /// Where the source is, with links resolved.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Every file with content that will be published. A pipe has none.
    pub fn files(&self) -> impl Iterator<Item = PathBuf> {
        let single = matches!(self.content, Content::File { .. }).then(|| self.path.clone());
        single.into_iter().chain(self.folder().into_iter().flat_map(|survey| {
            let files = survey.manifest.entries().iter().filter(|entry| entry.size() > Some(0));
            files.map(|entry| self.path_of(survey, entry))
        }))
    }

    pub fn size(&self) -> Option<u64> {
        match &self.content {
            Content::File { size, .. } => Some(*size),
            Content::Folder(survey) => Some(survey.manifest.stream_bytes()),
            Content::Stream => None,
        }
    }

    /// Names this exact source for a resume. Once the source is gone or changed, nobody can work
    /// the ticket out again, not even from the published file.
    pub fn ticket(&self) -> Option<[u8; 32]> {
        // One stack has nothing to resume, and so leaves no trace in the home.
        self.size().filter(|&size| size > STRIPE_DATA_BYTES as u64)?;
        let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 1 source ticket");
        hasher.update(self.path.as_os_str().as_bytes()).update(&[0]);
        match &self.content {
            Content::File { version, .. } => hasher.update(&version.0),
            Content::Folder(survey) => {
                let listed = hasher.update(survey.manifest.encoded());
                survey.versions.iter().fold(listed, |hasher, version| hasher.update(&version.0))
            }
            Content::Stream => return None,
        };
        Some(hasher.update(self.name.as_bytes()).finalize().into())
    }

    /// Passes the whole stream to `send`, in chunks of 1 to [`CHUNK_BYTES`] bytes.
    pub fn read_chunks(&self, mut send: impl FnMut(Vec<u8>) -> io::Result<()>) -> Result<()> {
        let mut pending = Vec::new();
        self.read(|part| {
            if pending.len() + part.len() > CHUNK_BYTES {
                send(std::mem::take(&mut pending))?;
            }
            pending.extend_from_slice(part);
            Ok(())
        })?;
        if !pending.is_empty() {
            send(pending)?;
        }
        Ok(())
    }

    fn read(&self, mut send: impl FnMut(&[u8]) -> io::Result<()>) -> Result<()> {
        let mut buffer = vec![0; CHUNK_BYTES];
        match &self.content {
            Content::File { size, version } => {
                copy(&self.path, Some((*size, *version)), &mut buffer, &mut send)
            }
            Content::Stream => copy(&self.path, None, &mut buffer, &mut send),
            Content::Folder(survey) => {
                survey.manifest.encoded().chunks(CHUNK_BYTES).try_for_each(&mut send)?;
                for (entry, version) in survey.manifest.entries().iter().zip(&survey.versions) {
                    if let Some(size) = entry.size() {
                        copy(
                            &self.path_of(survey, entry),
                            Some((size, *version)),
                            &mut buffer,
                            &mut send,
                        )?;
                    }
                }
                Ok(())
            }
        }
    }

    /// Fails if a single file has changed since the survey. Reading runs ahead of the upload, so
    /// this catches a change that the user would think of as during the publish.
    pub fn ensure_unchanged(&self) -> Result<()> {
        if let (Content::File { version, .. }, Ok(now)) = (&self.content, self.path.metadata()) {
            ensure!(Version::of(&now) == *version, changed(&self.path));
        }
        Ok(())
    }

    fn path_of(&self, survey: &Survey, entry: &Entry) -> PathBuf {
        self.path.join(OsStr::from_bytes(&survey.manifest.path(entry)))
    }
}

fn copy(
    path: &Path,
    expected: Option<(u64, Version)>,
    buffer: &mut [u8],
    send: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<()> {
    let opened = match expected {
        Some(_) => open_surveyed(path),
        None if path == "-" => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        None => File::open(path),
    };
    let mut file = opened.map_err(unreadable(path))?;
    let mut total = 0;
    loop {
        let count = file.read(buffer).map_err(unreadable(path))?;
        total += count as u64;
        if let Some((size, version)) = expected {
            let right_size = if count == 0 { total == size } else { total <= size };
            ensure!(
                right_size && Version::of(&file.metadata().map_err(unreadable(path))?) == version,
                changed(path)
            );
        }
        if count == 0 {
            // Most likely the program before us failed, and a key would say that all went well.
            ensure!(
                total > 0 || path != "-",
                "the pipe was empty. Check the program that feeds it"
            );
            return Ok(());
        }
        send(&buffer[..count])?;
    }
}

/// Neither follows a link nor waits on a pipe that has taken the file's place.
pub fn open_surveyed(path: &Path) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    File::options().read(true).custom_flags(flags).open(path)
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> anyhow::Error {
    |error| {
        anyhow!("cannot read {}: {error}. Check the path and its permissions", printable_path(path))
    }
}

fn changed(path: &Path) -> String {
    let path = printable_path(path);
    format!(
        "{path} changed while it was read, so there is no key. Close what writes to it, or publish a copy"
    )
}
