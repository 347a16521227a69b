//! The files' paths, as entries of the table, and the numbers by which lists name them.

use std::collections::BTreeSet;

use crate::{Result, ensure, hash, put_after, take_after};

/// The first byte of their keys, which no term's has.
pub const PREFIX: u8 = 255;
/// The files in one entry.
pub const GROUP: u32 = 32;
pub const ENDS: usize = 3;
pub const PATH_BYTES_MAX: usize = 4096;

/// The key of the entry that has a file's path.
pub fn key(file: u32) -> Vec<u8> {
    [&[PREFIX], &(file / GROUP).to_be_bytes()[1..]].concat()
}

/// The number of the first file in the entry with this key.
pub fn first_file(key: &[u8]) -> Result<u32> {
    let [PREFIX, high, middle, low] = *key else { return Err(crate::IndexError::Malformed) };
    Ok(u32::from_be_bytes([0, high, middle, low]) * GROUP)
}

/// A number that is not in use has an empty path.
pub fn encode(group: &[Vec<u8>]) -> Vec<u8> {
    let (mut value, mut previous) = (Vec::new(), &[][..]);
    for path in group {
        put_after(&mut value, previous, path);
        previous = path;
    }
    value
}

pub fn decode(mut value: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut group, mut path) = (Vec::new(), Vec::new());
    while !value.is_empty() {
        take_after(&mut value, &mut path)?;
        ensure(group.len() < GROUP as usize && (path.is_empty() || is_valid(&path)))?;
        group.push(path.clone());
    }
    Ok(group)
}

pub fn is_valid(path: &[u8]) -> bool {
    let is_name = |name: &[u8]| !matches!(name, b"" | b"." | b"..") && !name.contains(&0);
    path.len() <= PATH_BYTES_MAX && path.split(|byte| *byte == b'/').all(is_name)
}

/// The numbers that an earlier edition gave its files. Keeping them keeps most blocks the same.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Numbers {
    /// By a hash of the path.
    pub(crate) known: Vec<([u8; 16], u32)>,
    /// By a short hash of each of the path's [`ends`], which outlast a new name for a folder above.
    by_end: Vec<([u8; 4], u32)>,
}

/// Hashes of a path's last three names, its last two, and its last.
pub fn ends(path: &[u8]) -> [[u8; 4]; ENDS] {
    std::array::from_fn(|end| {
        let above = path.rsplitn(ENDS - end + 1, |byte| *byte == b'/').nth(ENDS - end);
        hash(&[&[end as u8], &path[above.map_or(0, |it| it.len() + 1)..]].concat())
    })
}

impl Numbers {
    pub(crate) fn add(&mut self, path: &[u8], file: u32) {
        self.known.push((hash(path), file));
        self.by_end.extend(ends(path).map(|end| (end, file)));
    }

    /// The ends and numbers of the files that are gone.
    pub(crate) fn left_over(&self, is_free: &[bool]) -> BTreeSet<([u8; 4], u32)> {
        self.by_end.iter().filter(|it| is_free.get(it.1 as usize) == Some(&true)).copied().collect()
    }

    pub(crate) fn of(&self, path: &[u8]) -> Option<u32> {
        let found = self.known.binary_search_by_key(&hash(path), |(hash, _)| *hash);
        found.ok().map(|at| self.known[at].1)
    }
}
