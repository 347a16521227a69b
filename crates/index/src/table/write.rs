//! Lays entries out in blocks.

use std::io;

use super::{PROVEN, TAIL_BYTES, TRAILER_BYTES, VERSION};
use crate::{Counts, hash, paths, put, put_after, shared_bytes};

/// On average a block is twice as long. Shorter leaves would tell a courier more.
const LEAF_BYTES_MIN: usize = 6 << 10;
/// A search reads one of these for each result.
const PATH_LEAF_BYTES_MIN: usize = 3 << 10;
const GUIDE_BYTES_MIN: usize = 2 << 10;

pub struct TableWriter<'a> {
    out: &'a mut dyn FnMut(&[u8]) -> io::Result<()>,
    leaf: Vec<u8>,
    last_key: Vec<u8>,
    /// For each leaf, the shortest key that sets it off from the one before, and its length.
    leaves: Vec<(Vec<u8>, u64)>,
}

impl<'a> TableWriter<'a> {
    pub fn new(out: &'a mut dyn FnMut(&[u8]) -> io::Result<()>) -> Self {
        Self { out, leaf: Vec::new(), last_key: Vec::new(), leaves: Vec::new() }
    }

    /// Keys must rise.
    pub fn push(&mut self, key: Vec<u8>, value: &[u8]) -> io::Result<()> {
        let before = self.leaf.len();
        if before == 0 {
            self.leaves.push((key[..=shared_bytes(&self.last_key, &key)].into(), 0));
            self.last_key.clear();
        }
        put_after(&mut self.leaf, &self.last_key, &key);
        put(&mut self.leaf, &value.len());
        self.leaf.extend_from_slice(value);
        let least = if key[0] == paths::PREFIX { PATH_LEAF_BYTES_MIN } else { LEAF_BYTES_MIN };
        if ends_block(&key, before, self.leaf.len(), least) {
            self.end_leaf()?;
        }
        self.last_key = key;
        Ok(())
    }

    fn end_leaf(&mut self) -> io::Result<()> {
        if let Some((_, length @ 0)) = self.leaves.last_mut() {
            *length = self.leaf.len() as u64;
            (self.out)(&std::mem::take(&mut self.leaf))?;
        }
        Ok(())
    }

    pub fn finish(mut self, counts: Counts) -> io::Result<()> {
        self.end_leaf()?;
        let (guides, root) = (0..5)
            .map(|doublings| self.guides(counts, GUIDE_BYTES_MIN << doublings))
            .find(|(_, root)| root.len() + TRAILER_BYTES <= TAIL_BYTES)
            .ok_or(io::Error::other("there is too much text for a search index"))?;
        let (mut tail, room) = (guides.concat(), TAIL_BYTES - TRAILER_BYTES - root.len());
        if tail.len() > room {
            guides.iter().try_for_each(|guide| (self.out)(guide))?;
            tail.clear();
        }
        // A table that is shorter than a tail is read whole anyway.
        if self.leaves.iter().map(|leaf| leaf.1).sum::<u64>() > (room - tail.len()) as u64 {
            tail.resize(room, 0);
        }
        tail.push(PROVEN);
        (self.out)(&[&tail, &root, &(root.len() as u16).to_be_bytes()[..], &[VERSION]].concat())
    }

    fn guides(&self, counts: Counts, least: usize) -> (Vec<Vec<u8>>, Vec<u8>) {
        let (mut guides, mut root, mut last_guide) = (Vec::new(), Vec::new(), &[][..]);
        put(&mut root, &counts);
        let mut leaves = self.leaves.iter().peekable();
        while let Some((first, _)) = leaves.peek().copied() {
            let (mut guide, mut previous, mut covered) = (Vec::new(), &[][..], 0);
            for (key, length) in leaves.by_ref() {
                let before = guide.len();
                put_after(&mut guide, previous, key);
                put(&mut guide, length);
                (previous, covered) = (key, covered + length);
                if ends_block(key, before, guide.len(), least) {
                    break;
                }
            }
            put_after(&mut root, last_guide, first);
            put(&mut root, &(guide.len(), covered));
            last_guide = first;
            guides.push(guide);
        }
        (guides, root)
    }
}

/// Whether a block ends with the entry for `key`, which took it from `before` to `after` bytes.
fn ends_block(key: &[u8], before: usize, after: usize, least: usize) -> bool {
    let draw = || u64::from_be_bytes(hash(key)) % least as u64;
    after >= 5 * least || after >= least && draw() < (after - before) as u64
}
