//! Pieces that go straight into the files of a folder.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result};
use shelf_client::{About, Sink};
use shelf_format::folder::{Entry, FolderError, Manifest};

use super::{partial::Partial, space::Budget};

/// With more entries than this, one flush of the whole disk is quicker than one for each.
const SINGLE_FLUSHES_MAX: usize = 64;

pub struct TreeSink {
    partial: Arc<Partial>,
    root: PathBuf,
    manifest: Manifest,
}

impl TreeSink {
    /// Creates every entry, so that a name which this disk cannot hold fails before the download.
    pub fn lay_out(partial: Arc<Partial>, manifest: Manifest) -> Result<Self> {
        let tree = Self { root: partial.path().join("tree"), partial, manifest };
        let mut budget = Budget::on(tree.partial.path());
        for entry in tree.manifest.entries() {
            let earlier =
                tree.partial.resumed().then(|| tree.path(entry).metadata().ok()).flatten();
            budget.add(entry.size().unwrap_or(1), earlier);
        }
        budget.check()?;

        fs::create_dir_all(&tree.root)?;
        let mut inodes = HashSet::new();
        for entry in tree.manifest.entries() {
            let path = tree.path(entry);
            let created = match entry.size() {
                Some(_) => File::create_new(&path).map(drop),
                None => fs::create_dir(&path),
            };
            let earlier =
                matches!(&created, Err(error) if error.kind() == io::ErrorKind::AlreadyExists);
            if !earlier {
                created?;
            }
            // Where a disk ignores case or accents, two names lead to one file.
            let found = tree.partial.resumed().then(|| path.symlink_metadata()).transpose()?;
            if found.as_ref().map_or(earlier, |found| !inodes.insert(found.ino())) {
                let advice = "use a disk that tells more names apart, or save its files one by one";
                return Err(FolderError::Collision)
                    .context(format!("this folder cannot be saved here; {advice}"));
            }
            if let Some((found, size)) = found.zip(entry.size())
                && found.len() > size
            {
                File::options().write(true).open(&path)?.set_len(size)?;
            }
        }
        Ok(tree)
    }

    pub fn deliver(&self) -> Result<()> {
        let (entries, root) = (self.manifest.entries(), File::open(&self.root)?);
        if entries.len() <= SINGLE_FLUSHES_MAX {
            entries.iter().try_for_each(|entry| File::open(self.path(entry))?.sync_all())?;
            root.sync_all()?;
        } else {
            #[cfg(target_os = "linux")]
            rustix::fs::syncfs(root).map_err(io::Error::from)?;
            #[cfg(not(target_os = "linux"))]
            rustix::fs::sync();
        }
        self.partial.deliver(&self.root)
    }

    fn path(&self, entry: &Entry) -> PathBuf {
        self.root.join(OsStr::from_bytes(&self.manifest.path(entry)))
    }

    /// Each file that a piece touches: its path, the offset in it, and its share of the piece.
    fn shares(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (PathBuf, u64, Range<usize>)> {
        let piece = offset..offset + length as u64;
        self.manifest.overlapping(piece.clone()).map(move |entry| {
            let file = self.manifest.range(entry);
            let (start, end) = (file.start.max(piece.start), file.end.min(piece.end));
            (
                self.path(entry),
                start - file.start,
                (start - offset) as usize..(end - offset) as usize,
            )
        })
    }
}

impl Sink for TreeSink {
    fn begin(&self, _: &About) -> io::Result<()> {
        Ok(())
    }

    fn write_at(&self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.partial.note_piece();
        self.shares(offset, piece.len()).try_for_each(|(path, at, share)| {
            File::options().write(true).open(path)?.write_all_at(&piece[share], at)
        })
    }

    fn resumes(&self) -> bool {
        self.partial.resumed()
    }

    fn read_at(&self, offset: u64, piece: &mut [u8]) -> io::Result<()> {
        let listed = self.manifest.encoded().get(offset as usize..).unwrap_or_default();
        let count = listed.len().min(piece.len());
        piece[..count].copy_from_slice(&listed[..count]);
        self.shares(offset, piece.len()).try_for_each(|(path, at, share)| {
            File::open(path)?.read_exact_at(&mut piece[share], at)
        })
    }
}
