//! Pieces that go straight into the files of a folder.
//!
//! Until all are there, each file is named by its number. So neither the download nor a resume
//! depends on which names the disk accepts.

use std::{
    collections::HashMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use shelf_client::{About, Sink};
use shelf_format::folder::Manifest;
use shelf_runtime::disk;

use super::{
    Renamed, arrange::arrange, names::Rules, partial::Partial, space::SpaceNeeded, writer::Writer,
};

/// Where the files get their names.
const ROOT: &str = "tree";
/// How many names are tried for a file that an earlier try has named. Past that it is fetched.
const GUESSES_MAX: u32 = 16;
/// Numbered files share a subfolder with this many, since FAT limits a folder's entries.
const FILES_PER_GROUP: usize = 1000;

pub struct TreeSink {
    partial: Arc<Partial>,
    writer: Writer,
    manifest: Manifest,
}

impl TreeSink {
    /// Checks the room, and creates every file.
    pub fn lay_out(partial: Arc<Partial>, manifest: Manifest) -> io::Result<Self> {
        let writer = Writer::new(partial.clone(), manifest.entries().len());
        let tree = Self { partial, writer, manifest };
        let folder = tree.partial.folder();
        tree.partial.expect_folder()?;
        if folder.metadata(Path::new(ROOT)).is_ok() {
            tree.undo_naming()?;
        }
        let mut needed_space = SpaceNeeded::on(tree.partial.path());
        for (name, size) in tree.entries() {
            let earlier = tree.partial.resumed().then(|| folder.metadata(&name).ok()).flatten();
            needed_space.add(size.unwrap_or(1), earlier);
        }
        needed_space.check()?;
        let mut group = None;
        for (name, size) in tree.entries() {
            let Some(size) = size else { continue };
            if name.parent() != group.as_deref() {
                group = name.parent().map(Path::to_owned);
                tree.create_group(&name)?;
            }
            tree.writer.create(&name, size)?;
        }
        Ok(tree)
    }

    /// The bytes of the publication that the files hold.
    pub fn contents(&self) -> Range<u64> {
        let entries = self.manifest.entries();
        let ends = entries.first().zip(entries.last());
        ends.map_or(0..0, |(first, last)| {
            self.manifest.range(first).start..self.manifest.range(last).end
        })
    }

    /// Names every file, and moves the folder into its place.
    pub fn deliver(&self) -> io::Result<Vec<Renamed>> {
        let (folder, root) = (self.partial.folder(), Path::new(ROOT));
        self.writer.close_all()?;
        for (name, size) in self.entries() {
            size.map(|size| self.writer.hand_over(&name, size)).transpose()?;
        }
        folder.create_folder(root)?;
        let mut folders = vec![root.to_owned()];
        let put = |index: usize, path: &Path| {
            if self.manifest.entries()[index].size().is_some() {
                return folder.rename(&self.numbered(index), path);
            }
            folder.create_folder(path).map(|()| folders.push(path.into()))
        };
        let renamed = arrange(&self.manifest, root, Rules::of(&self.partial), put)?;
        self.writer.deliver(root, &folders)?;
        Ok(renamed)
    }

    /// Gives their numbers back to the files that an earlier try had named, by going through the
    /// same names. A wrong guess only costs time, since every piece is verified.
    fn undo_naming(&self) -> io::Result<()> {
        let (folder, root) = (self.partial.folder(), Path::new(ROOT));
        let mut guesses = HashMap::new();
        let take = |index: usize, path: &Path| {
            let (numbered, is_file) =
                (self.numbered(index), self.manifest.entries()[index].size().is_some());
            if is_file && folder.metadata(&numbered).is_ok() {
                return Ok(());
            }
            if !folder.metadata(path).is_ok_and(|found| found.is_file() == is_file) {
                let count = guesses.entry(index).and_modify(|count| *count += 1).or_insert(1);
                let next = Err(io::ErrorKind::AlreadyExists.into());
                return if *count < GUESSES_MAX { next } else { Ok(()) };
            }
            folder.take_back(path, !is_file);
            if is_file {
                self.create_group(&numbered)?;
                folder.rename(path, &numbered)?;
            }
            Ok(())
        };
        folder.take_back(root, true);
        arrange(&self.manifest, root, Rules::of(&self.partial), take)?;
        self.partial.remove_inside(root)
    }

    /// Makes the subfolder of a numbered file, if need be.
    fn create_group(&self, numbered: &Path) -> io::Result<()> {
        match numbered.parent().map(|group| self.partial.folder().create_folder(group)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }

    /// Where each saved entry is kept meanwhile, and its size if it is a file.
    fn entries(&self) -> impl Iterator<Item = (PathBuf, Option<u64>)> {
        let entry = |index| (self.numbered(index), self.manifest.entries()[index].size());
        (0..self.manifest.entries().len()).map(entry)
    }

    fn numbered(&self, index: usize) -> PathBuf {
        [index / FILES_PER_GROUP, index].iter().map(usize::to_string).collect()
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
        self.shares(offset, piece.len())
            .try_for_each(|(name, at, share)| self.writer.write_at(&name, &piece[share], at))
    }

    fn resumes(&self) -> bool {
        self.partial.resumed()
    }

    fn read_at(&self, offset: u64, piece: &mut [u8]) -> io::Result<()> {
        self.shares(offset, piece.len()).try_for_each(|(name, at, share)| {
            disk::read_at(&self.partial.folder().read(&name)?, &mut piece[share], at)
        })
    }
}
