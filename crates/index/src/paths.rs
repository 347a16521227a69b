//! The files' paths, as entries of the table, and the numbers by which lists name them.

use crate::{Result, ensure, hash, put_after, take_after};

/// The first byte of their keys, which no term's has.
pub const PREFIX: u8 = 255;
/// The files in one entry.
pub const GROUP: u32 = 32;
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
}

impl Numbers {
    pub(crate) fn of(&self, path: &[u8]) -> Option<u32> {
        let found = self.known.binary_search_by_key(&hash(path), |(hash, _)| *hash);
        found.ok().map(|at| self.known[at].1)
    }
}
