//! A folder as one stream of bytes: a manifest, then the contents of its files end to end.
//!
//! The manifest is a tree of single names, never of paths, with siblings in strictly rising order.
//! A manifest that decodes therefore cannot name anything outside the folder, or anything twice.
//! `docs/reference/format.md` gives the bytes.

use std::ops::Range;

const VERSION: u8 = 1;
/// The version, then the length of the entries.
pub const PREFIX_BYTES: usize = 5;
pub const ENTRIES_MAX: usize = 1_000_000;
pub const MANIFEST_BYTES_MAX: usize = 32 << 20;
pub const NAME_BYTES_MAX: usize = 255;
pub const PATH_BYTES_MAX: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FolderError {
    #[error("the folder was made by a newer Lanternshelf")]
    Version,
    #[error("the folder's list of files is malformed")]
    Malformed,
    #[error("a name in the folder is empty, over 255 bytes, or could lead outside the folder")]
    BadName,
    #[error("two names in the folder collide or are out of order")]
    Collision,
    #[error("a path in the folder is over 2,048 bytes")]
    PathTooLong,
    #[error("the folder has over 1,000,000 entries or over 32 MiB of names")]
    TooLarge,
}

/// Depth (0 directly inside the folder), name, and a file's size or `None` for a subfolder.
type Record<'a> = (u16, &'a [u8], Option<u64>);

/// One file or subfolder.
#[derive(Clone)]
pub struct Entry {
    parent: Option<u32>,
    name: Range<u32>,
    /// Where its bytes start, counted from the end of the manifest.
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

/// A checked list of a folder's entries. Each subfolder comes just before what it holds.
pub struct Manifest {
    encoded: Vec<u8>,
    names: Vec<u8>,
    entries: Vec<Entry>,
    content_bytes: u64,
    /// The latest entry at each depth, with the length of its path.
    branch: Vec<(u32, usize)>,
}

impl Default for Manifest {
    fn default() -> Self {
        let encoded = vec![VERSION, 0, 0, 0, 0];
        Self {
            encoded,
            names: Vec::new(),
            entries: Vec::new(),
            content_bytes: 0,
            branch: Vec::new(),
        }
    }
}

impl Manifest {
    /// Adds the next entry of a depth-first walk that visits siblings in byte order.
    pub fn push(
        &mut self,
        depth: usize,
        name: &[u8],
        size: Option<u64>,
    ) -> Result<(), FolderError> {
        let escapes =
            matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0);
        if escapes || name.len() > NAME_BYTES_MAX {
            return Err(FolderError::BadName);
        }
        let (parent, path_bytes) = match depth.checked_sub(1).map(|above| self.branch.get(above)) {
            None => (None, name.len()),
            Some(Some(&(parent, path_bytes))) if self.entries[parent as usize].size.is_none() => {
                (Some(parent), path_bytes + 1 + name.len())
            }
            Some(_) => return Err(FolderError::Malformed),
        };
        if path_bytes > PATH_BYTES_MAX {
            return Err(FolderError::PathTooLong);
        }
        let sibling = self.branch.get(depth).map(|&(index, _)| &self.entries[index as usize]);
        if sibling.is_some_and(|sibling| self.name(sibling) >= name) {
            return Err(FolderError::Collision);
        }
        let content_bytes = self.content_bytes.checked_add(size.unwrap_or(0));
        let content_bytes =
            content_bytes.filter(|&sum| sum < 1 << 62).ok_or(FolderError::Malformed)?;
        // The limit on paths keeps the depth within 16 bits.
        let record = postcard::to_stdvec::<Record>(&(depth as u16, name, size))
            .map_err(|_| FolderError::Malformed)?;
        if self.entries.len() == ENTRIES_MAX
            || self.encoded.len() + record.len() > MANIFEST_BYTES_MAX
        {
            return Err(FolderError::TooLarge);
        }

        self.encoded.extend(record);
        let length = (self.encoded.len() - PREFIX_BYTES) as u32;
        self.encoded[1..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        self.branch.truncate(depth);
        self.branch.push((self.entries.len() as u32, path_bytes));
        let span = self.names.len() as u32..(self.names.len() + name.len()) as u32;
        self.names.extend(name);
        self.entries.push(Entry { parent, name: span, start: self.content_bytes, size });
        self.content_bytes = content_bytes;
        Ok(())
    }

    /// The length of the whole manifest, from the stream's first [`PREFIX_BYTES`].
    pub fn encoded_len(prefix: &[u8]) -> Result<usize, FolderError> {
        let [version, length @ ..] =
            *prefix.first_chunk::<PREFIX_BYTES>().ok_or(FolderError::Malformed)?;
        if version != VERSION {
            return Err(FolderError::Version);
        }
        let length = (u32::from_le_bytes(length) as usize).saturating_add(PREFIX_BYTES);
        if length > MANIFEST_BYTES_MAX { Err(FolderError::TooLarge) } else { Ok(length) }
    }

    /// Checks the manifest of a publication of `stream_bytes` in all.
    pub fn decode(encoded: &[u8], stream_bytes: u64) -> Result<Self, FolderError> {
        if Self::encoded_len(encoded)? != encoded.len() {
            return Err(FolderError::Malformed);
        }
        let mut manifest = Self::default();
        let mut rest = &encoded[PREFIX_BYTES..];
        while !rest.is_empty() {
            let ((depth, name, size), after): (Record, _) =
                postcard::take_from_bytes(rest).map_err(|_| FolderError::Malformed)?;
            manifest.push(depth.into(), name, size)?;
            rest = after;
        }
        // Postcard accepts overlong integers, which would shift every offset.
        if manifest.encoded != encoded || manifest.stream_bytes() != stream_bytes {
            return Err(FolderError::Malformed);
        }
        Ok(manifest)
    }

    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The manifest and all contents.
    pub fn stream_bytes(&self) -> u64 {
        self.encoded.len() as u64 + self.content_bytes
    }

    /// Where an entry's bytes lie in the stream. Empty for a subfolder.
    pub fn range(&self, entry: &Entry) -> Range<u64> {
        let start = self.encoded.len() as u64 + entry.start;
        start..start + entry.size.unwrap_or(0)
    }

    /// An entry's names from the top down, joined by `/`. Not safe to print as it is.
    pub fn path(&self, entry: &Entry) -> Vec<u8> {
        let parent = |entry: &&Entry| entry.parent.map(|index| &self.entries[index as usize]);
        let mut names: Vec<_> =
            std::iter::successors(Some(entry), parent).map(|entry| self.name(entry)).collect();
        names.reverse();
        names.join(&b'/')
    }

    /// The index of the entry at `path`, where `same` says whether a part of it means a stored name.
    pub fn find(&self, path: &[u8], same: impl Fn(&[u8], &[u8]) -> bool) -> Option<usize> {
        let mut found = None;
        for part in path.split(|&byte| byte == b'/').filter(|part| !matches!(*part, b"" | b".")) {
            let mut later = found.map_or(0, |parent| parent + 1)..self.entries.len() as u32;
            found = Some(later.find(|&index| {
                let entry = &self.entries[index as usize];
                entry.parent == found && same(part, self.name(entry))
            })?);
        }
        Some(found? as usize)
    }

    /// The indexes of everything inside the subfolder `top`, or of all entries.
    pub fn below(&self, top: Option<usize>) -> Range<usize> {
        let first = top.map_or(0, |top| top + 1);
        first..first + self.entries[first..].iter().take_while(|it| it.parent() >= top).count()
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
        assert_eq!(sample().encoded(), bytes);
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
            let mut bytes = sample().encoded().to_vec();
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
