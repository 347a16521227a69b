//! A whole folder's entries in memory, and the flat form in which versions 0.2 to 0.5 stored them.
//!
//! It holds single names, never paths, with siblings in strictly rising order. It therefore cannot
//! name anything outside the folder, or anything twice.

use std::{collections::BTreeMap, ops::Range};

use super::{
    ENTRIES_MAX, FolderError, LIST_BYTES_MAX, NAME_BYTES_MAX, PATH_BYTES_MAX, Totals,
    check_name_within, names_in,
};
use crate::layout::put_varying;

const VERSION: u8 = 1;
/// The version, then the length of the entries.
const PREFIX_BYTES: usize = 5;
const FLAT_ENTRIES_MAX: usize = 1_000_000;
pub const FLAT_BYTES_MAX: usize = 32 << 20;

/// Depth (0 directly inside the folder), name, and a file's size or `None` for a subfolder.
type Record<'a> = (u16, &'a [u8], Option<u64>);

/// One file or subfolder.
#[derive(Clone)]
pub struct Entry {
    parent: Option<u32>,
    name: Range<u32>,
    path_bytes: u16,
    /// Where its bytes start, counted from those of the first file.
    start: u64,
    size: Option<u64>,
}

impl Entry {
    /// A file's size, or `None` for a subfolder.
    pub fn size(&self) -> Option<u64> {
        self.size
    }

    /// The index of the subfolder that holds it, unless it is at the top.
    pub fn parent(&self) -> Option<usize> {
        self.parent.map(|index| index as usize)
    }
}

/// A checked list of a folder's entries, in the order of their contents. A subfolder comes before
/// what it holds, and all of that lies together.
#[derive(Clone, Default)]
pub struct Manifest {
    names: Vec<u8>,
    entries: Vec<Entry>,
    /// Where in the publication the first file starts.
    start: u64,
    content_bytes: u64,
    takes_long_names: bool,
}

impl Manifest {
    /// An empty one for saving a zip, in which only the limit on paths bounds a name.
    pub fn with_long_names() -> Self {
        Self { takes_long_names: true, ..Self::default() }
    }

    /// Adds the next entry of a depth-first walk that visits siblings in byte order.
    pub fn push(
        &mut self,
        depth: usize,
        name: &[u8],
        size: Option<u64>,
    ) -> Result<(), FolderError> {
        let mut branch = Vec::from_iter(self.upwards(self.entries.len().checked_sub(1)));
        branch.reverse();
        self.push_on(&mut branch, (depth.try_into().unwrap_or(u16::MAX), name, size))
    }

    /// `branch` is the latest entry at each depth.
    fn push_on(&mut self, branch: &mut Vec<usize>, record: Record) -> Result<(), FolderError> {
        let (depth, name, size) = (usize::from(record.0), record.1, record.2);
        let parent = branch.get(..depth).ok_or(FolderError::Malformed)?.last().copied();
        self.add(parent, branch.get(depth).copied(), name, size)?;
        branch.truncate(depth);
        branch.push(self.entries.len() - 1);
        Ok(())
    }

    /// Adds the next entry in the order of a tree's list, in which siblings follow each other.
    pub fn push_in(
        &mut self,
        parent: Option<usize>,
        name: &[u8],
        size: Option<u64>,
    ) -> Result<(), FolderError> {
        let last = self.entries.len().checked_sub(1);
        self.add(parent, last.filter(|last| self.entries[*last].parent() == parent), name, size)
    }

    fn add(
        &mut self,
        parent: Option<usize>,
        sibling: Option<usize>,
        name: &[u8],
        size: Option<u64>,
    ) -> Result<(), FolderError> {
        let bytes_max = if self.takes_long_names { PATH_BYTES_MAX } else { NAME_BYTES_MAX };
        check_name_within(bytes_max, name)?;
        let path_bytes = match parent.map(|parent| self.entries.get(parent)) {
            None => name.len(),
            Some(Some(Entry { size: None, path_bytes, .. })) => {
                usize::from(*path_bytes) + 1 + name.len()
            }
            Some(_) => return Err(FolderError::Malformed),
        };
        if path_bytes > PATH_BYTES_MAX {
            return Err(FolderError::PathTooLong);
        }
        if sibling.is_some_and(|sibling| self.name(&self.entries[sibling]) >= name) {
            return Err(FolderError::Collision);
        }
        let content_bytes = self.content_bytes.checked_add(size.unwrap_or(0));
        let content_bytes =
            content_bytes.filter(|&sum| sum < 1 << 62).ok_or(FolderError::Malformed)?;
        let names_end = self.names.len() + name.len();
        if self.entries.len() == ENTRIES_MAX || names_end as u64 > LIST_BYTES_MAX {
            return Err(FolderError::TooLarge);
        }
        self.entries.push(Entry {
            parent: parent.map(|index| index as u32),
            name: self.names.len() as u32..names_end as u32,
            path_bytes: path_bytes as u16,
            start: self.content_bytes,
            size,
        });
        self.names.extend(name);
        self.content_bytes = content_bytes;
        Ok(())
    }

    /// Says where in the publication the first file starts.
    pub fn start_at(&mut self, start: u64) {
        self.start = start;
    }

    /// The length of a flat manifest, from its first five bytes.
    pub fn encoded_len(prefix: &[u8]) -> Result<usize, FolderError> {
        let [version, length @ ..] =
            *prefix.first_chunk::<PREFIX_BYTES>().ok_or(FolderError::Malformed)?;
        if version != VERSION {
            return Err(FolderError::Version);
        }
        let length = (u32::from_le_bytes(length) as usize).saturating_add(PREFIX_BYTES);
        if length > FLAT_BYTES_MAX { Err(FolderError::TooLarge) } else { Ok(length) }
    }

    /// Checks the flat manifest of a publication of `stream_bytes` in all.
    pub fn decode(encoded: &[u8], stream_bytes: u64) -> Result<Self, FolderError> {
        if Self::encoded_len(encoded)? != encoded.len() {
            return Err(FolderError::Malformed);
        }
        let mut manifest = Self { start: encoded.len() as u64, ..Self::default() };
        let (mut rest, mut branch) = (&encoded[PREFIX_BYTES..], Vec::new());
        while !rest.is_empty() {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).map_err(|_| FolderError::Malformed)?;
            manifest.push_on(&mut branch, record)?;
            if manifest.entries.len() > FLAT_ENTRIES_MAX {
                return Err(FolderError::TooLarge);
            }
        }
        // Postcard accepts overlong integers.
        if manifest.encode() != encoded || manifest.start + manifest.content_bytes != stream_bytes {
            return Err(FolderError::Malformed);
        }
        Ok(manifest)
    }

    /// The flat form. The contents follow it in the order of [`Self::depth_first`].
    pub fn encode(&self) -> Vec<u8> {
        let mut records = Vec::new();
        for (index, depth) in self.depth_first() {
            let entry = &self.entries[index];
            put_varying(&((depth, self.name(entry), entry.size) as Record), &mut records);
        }
        [&[VERSION][..], &(records.len() as u32).to_le_bytes(), &records].concat()
    }

    /// Each entry's index and depth, with each subfolder just before what it holds.
    pub fn depth_first(&self) -> impl Iterator<Item = (usize, u16)> {
        let mut inside = BTreeMap::<_, Vec<_>>::new();
        for (index, entry) in self.entries.iter().enumerate().rev() {
            inside.entry(entry.parent()).or_default().push(index);
        }
        let mut inside = move |parent, depth| {
            inside.remove(&parent).into_iter().flatten().map(move |index| (index, depth))
        };
        let mut pending = Vec::from_iter(inside(None, 0));
        std::iter::from_fn(move || {
            pending.pop().inspect(|&(index, depth)| pending.extend(inside(Some(index), depth + 1)))
        })
    }

    /// What the top and each subfolder hold, if anything.
    pub fn totals(&self) -> BTreeMap<Option<usize>, Totals> {
        let mut all = BTreeMap::<_, Totals>::new();
        for (index, entry) in self.entries.iter().enumerate().rev() {
            let mut own = Totals::of_entry(entry.size, true);
            own += all.get(&Some(index)).copied().unwrap_or_default().seen_from_above();
            *all.entry(entry.parent()).or_default() += own;
        }
        all
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The size of all files together.
    pub fn content_bytes(&self) -> u64 {
        self.content_bytes
    }

    /// Where an entry's bytes lie in the publication. Empty for a subfolder.
    pub fn range(&self, entry: &Entry) -> Range<u64> {
        let start = self.start + entry.start;
        start..start + entry.size.unwrap_or(0)
    }

    /// An entry, and the subfolders that it lies in.
    fn upwards(&self, index: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(index, |index| self.entries[*index].parent())
    }

    /// An entry's names from the top down, joined by `/`. Not safe to print as it is.
    pub fn path(&self, entry: &Entry) -> Vec<u8> {
        let above = self.upwards(entry.parent()).map(|index| &self.entries[index]);
        let mut names = Vec::from_iter([entry].into_iter().chain(above).map(|it| self.name(it)));
        names.reverse();
        names.join(&b'/')
    }

    /// The index of the entry at `path`, where `same` says whether a part of it means a stored name.
    pub fn find(&self, path: &[u8], same: impl Fn(&[u8], &[u8]) -> bool) -> Option<usize> {
        let mut found = None;
        for part in names_in(path) {
            let mut later = found.map_or(0, |parent| parent + 1)..self.entries.len() as u32;
            found = Some(later.find(|&index| {
                let entry = &self.entries[index as usize];
                entry.parent == found && same(part, self.name(entry))
            })?);
        }
        Some(found? as usize)
    }

    /// The files that hold any of the stream's bytes in `range`, in order, with their indexes.
    pub fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = (usize, &Entry)> {
        let first = self.entries.partition_point(|entry| self.range(entry).end <= range.start);
        (first..)
            .zip(&self.entries[first..])
            .take_while(move |(_, entry)| self.range(entry).start < range.end)
            .filter(|(_, entry)| entry.size > Some(0))
    }

    /// An entry's own name. Not safe to print as it is.
    pub fn name(&self, entry: &Entry) -> &[u8] {
        &self.names[entry.name.start as usize..entry.name.end as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn sample() -> Manifest {
        let mut manifest = Manifest::default();
        for (depth, name, size) in [(0, "a", None), (1, "é", Some(300)), (0, "b", Some(2))] {
            manifest.push(depth, name.as_bytes(), size).unwrap();
        }
        manifest
    }

    fn decode_records(records: &[Record]) -> Result<Manifest, FolderError> {
        let body: Vec<u8> = records.iter().flat_map(|r| postcard::to_stdvec(r).unwrap()).collect();
        let encoded = [&[VERSION][..], &(body.len() as u32).to_le_bytes(), &body].concat();
        Manifest::decode(&encoded, encoded.len() as u64)
    }

    #[test]
    fn bytes_are_pinned() {
        let bytes = b"\x01\x10\0\0\0\x00\x01a\x00\x01\x02\xc3\xa9\x01\xac\x02\x00\x01b\x01\x02";
        assert_eq!(sample().encode(), bytes);
        let manifest = Manifest::decode(bytes, 323).unwrap();
        let found: Vec<_> = manifest
            .overlapping(320..322)
            .map(|(_, e)| (manifest.path(e), manifest.range(e)))
            .collect();
        assert_eq!(found, [("a/é".into(), 21..321), ("b".into(), 321..323)]);
        assert_eq!(Manifest::decode(bytes, 324).err(), Some(FolderError::Malformed));
    }

    #[test]
    fn hostile_manifests_are_refused() {
        for name in [&b""[..], b".", b"..", b"../x", b"/etc", b"a\0b", &[b'x'; 256]] {
            assert_eq!(decode_records(&[(0, name, None)]).err(), Some(FolderError::BadName));
        }
        let refused = |records: &[Record]| decode_records(records).err().unwrap();
        assert_eq!(
            refused(&[(0, b"a", None), (1, b"b", None), (0, b"a", Some(0))]),
            FolderError::Collision
        );
        assert_eq!(refused(&[(0, b"a", Some(0)), (1, b"b", Some(0))]), FolderError::Malformed);
        assert_eq!(refused(&[(1, b"a", None)]), FolderError::Malformed);
        assert_eq!(
            refused(&[(0, b"a", Some(u64::MAX)), (0, b"b", Some(1))]),
            FolderError::Malformed
        );
        let deep: Vec<Record> = (0..2000).map(|depth| (depth, &b"a"[..], None)).collect();
        assert_eq!(refused(&deep), FolderError::PathTooLong);
        assert_eq!(Manifest::encoded_len(&[1, 255, 255, 255, 255]), Err(FolderError::TooLarge));
    }

    #[test]
    fn whatever_decodes_stays_inside_and_names_nothing_twice() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut accepted = 0;
        for _ in 0..50_000 {
            let mut bytes = sample().encode();
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(0..bytes.len());
                bytes[at] = b"\0\x01\x02./ab\xff"[rng.random_range(0..8)];
            }
            let Ok(manifest) = Manifest::decode(&bytes, 323) else { continue };
            accepted += 1;
            let paths: BTreeSet<_> = manifest.entries().iter().map(|e| manifest.path(e)).collect();
            assert_eq!(paths.len(), manifest.entries().len());
            let mut names = paths.iter().flat_map(|path| path.split(|&byte| byte == b'/'));
            assert!(names.all(|name| !matches!(name, b"" | b"." | b"..")));
        }
        assert!(accepted > 100);
    }
}
