//! Pieces that go straight into the files of a folder.
//!
//! Until all are there, each file is named by its number. So neither the download nor a resume
//! depends on which names the disk accepts.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use shelf_client::{About, Sink};
use shelf_format::folder::Manifest;
use shelf_runtime::disk;

use super::{Renamed, arrange::arrange, names::Rules, partial::Partial, space::SpaceNeeded};

/// With more entries than this, one flush of the whole disk is quicker than one for each.
const SINGLE_FLUSHES_MAX: usize = 64;
/// Numbered files share a subfolder with this many, since FAT limits a folder's entries.
const FILES_PER_GROUP: usize = 1000;

pub struct TreeSink {
    partial: Arc<Partial>,
    manifest: Manifest,
    /// The subfolder that is saved, if not the whole folder.
    top: Option<usize>,
}

impl TreeSink {
    /// Checks the room, and creates every file.
    pub fn lay_out(
        partial: Arc<Partial>,
        manifest: Manifest,
        top: Option<usize>,
    ) -> io::Result<Self> {
        let tree = Self { partial, manifest, top };
        tree.partial.expect_folder()?;
        let mut needed_space = SpaceNeeded::on(tree.partial.path());
        for (path, size) in tree.entries() {
            let earlier = tree.partial.resumed().then(|| path.metadata().ok()).flatten();
            needed_space.add(size.unwrap_or(1), earlier);
        }
        needed_space.check()?;
        let mut group = None;
        for (path, size) in tree.entries() {
            let Some(size) = size else { continue };
            if path.parent() != group.as_deref() {
                group = path.parent().map(Path::to_owned);
                group.iter().try_for_each(fs::create_dir_all)?;
            }
            let file = File::options().create(true).truncate(false).write(true).open(path)?;
            if tree.partial.resumed() && file.metadata()?.len() > size {
                file.set_len(size)?;
            }
        }
        Ok(tree)
    }

    /// The bytes of the publication that the files hold.
    pub fn contents(&self) -> Range<u64> {
        let entries = &self.manifest.entries()[self.manifest.below(self.top)];
        let ends = entries.first().zip(entries.last());
        ends.map_or(0..0, |(first, last)| {
            self.manifest.range(first).start..self.manifest.range(last).end
        })
    }

    /// Names every file, and moves the folder into its place.
    pub fn deliver(&self) -> io::Result<Vec<Renamed>> {
        let root = self.partial.path().join("tree");
        // A fetch that was killed here left some files, which have been fetched again since.
        let _ = fs::remove_dir_all(&root);
        fs::create_dir(&root)?;
        let one_by_one =
            !disk::CAN_FLUSH_DISK || self.manifest.below(self.top).len() <= SINGLE_FLUSHES_MAX;
        let mut folders = vec![root.clone()];
        let put = |index: usize, path: &Path| {
            if self.manifest.entries()[index].size().is_none() {
                fs::create_dir(path)?;
                folders.push(path.into());
                return Ok(());
            }
            disk::rename_new(&self.numbered(index), path)?;
            if one_by_one {
                File::options().write(true).open(path)?.sync_all()?;
            }
            self.partial.set_attributes(path, false);
            Ok(())
        };
        let rules = Rules::of(self.partial.path());
        let renamed = arrange(&self.manifest, self.top, &root, rules, put)?;
        if one_by_one {
            // Some disks cannot flush a folder.
            folders.iter().for_each(|folder| drop(disk::flush_folder(folder)));
        } else {
            disk::flush_disk(&root)?;
        }
        folders.iter().rev().for_each(|folder| self.partial.set_attributes(folder, true));
        self.partial.deliver(&root)?;
        Ok(renamed)
    }

    /// Where each saved entry is kept meanwhile, and its size if it is a file.
    fn entries(&self) -> impl Iterator<Item = (PathBuf, Option<u64>)> {
        let entry = |index| (self.numbered(index), self.manifest.entries()[index].size());
        self.manifest.below(self.top).map(entry)
    }

    fn numbered(&self, index: usize) -> PathBuf {
        self.partial.path().join((index / FILES_PER_GROUP).to_string()).join(index.to_string())
    }

    /// Each file that a piece touches: its path, the offset in it, and its share of the piece.
    fn shares(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (PathBuf, u64, Range<usize>)> {
        let piece = offset..offset + length as u64;
        self.manifest.overlapping(piece.clone()).map(move |(index, entry)| {
            let file = self.manifest.range(entry);
            let (start, end) = (file.start.max(piece.start), file.end.min(piece.end));
            let share = (start - offset) as usize..(end - offset) as usize;
            (self.numbered(index), start - file.start, share)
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
            disk::write_at(&File::options().write(true).open(path)?, &piece[share], at)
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
            disk::read_at(&File::open(path)?, &mut piece[share], at)
        })
    }
}
