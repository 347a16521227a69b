//! Finds entries by their keys, and trusts nothing that it reads.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

use std::{collections::BTreeMap, ops::Range, slice};

use bytes::Bytes;
use shelf_format::ranged::Ranged;

use super::{BLOCK_BYTES_MAX, KEY_BYTES_MAX, PROVEN, TAIL_BYTES, VERSION};
use crate::{Counts, IndexError, Result, ensure, take, take_after};

/// What one search may read and hold.
const HELD_BYTES_MAX: u64 = 48 << 20;
const KEPT_BYTES_MAX: u64 = 1 << 20;
/// What a block counts for at least, so that tiny ones cannot cause endless reads.
const BLOCK_COST_MIN: u64 = 4 << 10;
/// How many times its length a guide may take in memory.
const GUIDE_COST: u64 = 16;

/// Guides take about one byte in so many, at most.
const GUIDES_SHARE: u64 = 512;

/// A block, and a key that is not above its first.
#[derive(Clone)]
pub struct Block {
    key: Vec<u8>,
    place: Range<u64>,
}

impl Block {
    pub fn bytes(&self) -> u64 {
        length(&self.place)
    }
}

struct Guide {
    block: Block,
    /// Where its leaves lie.
    covered: Range<u64>,
    /// Empty until it is read.
    leaves: Vec<Block>,
}

pub struct Table<R> {
    source: R,
    pub counts: Counts,
    /// Whether the files that are not counted as unread were proven to be whole.
    pub is_proven: bool,
    tail: Bytes,
    guides: Vec<Guide>,
    /// By offset.
    leaves: BTreeMap<u64, Bytes>,
    guides_cost: u64,
    leaves_cost: u64,
}

impl<R: Ranged> Table<R> {
    pub async fn open(source: R) -> Result<Self> {
        let tail_start = source.size().saturating_sub(TAIL_BYTES as u64);
        let tail = {
            let guides = tail_start.saturating_sub(tail_start / GUIDES_SHARE)..tail_start;
            source
                .read_before(slice::from_ref(&(tail_start..source.size())), &[guides])
                .await?
                .remove(0)
        };
        let (front, length) = match &tail[..] {
            [front @ .., high, low, VERSION] => (front, u16::from_be_bytes([*high, *low])),
            [.., version] if *version > VERSION => return Err(IndexError::Newer),
            _ => return Err(IndexError::Malformed),
        };
        let root_start = front.len().checked_sub(length.into()).ok_or(IndexError::Malformed)?;
        let mut root = front.get(root_start..).ok_or(IndexError::Malformed)?;
        let end = tail_start.saturating_add(root_start as u64);
        let counts: Counts = take(&mut root)?;
        ensure(counts.indexed <= crate::FILES_MAX)?;
        let (mut listed, mut key, mut free) = (Vec::new(), Vec::new(), 0..end);
        while !root.is_empty() {
            next_key(&mut root, &mut key)?;
            let (length, covered) = take(&mut root)?;
            listed.push((key.clone(), length, claim(&mut free, covered, u64::MAX)?));
        }
        let guides = listed.into_iter().map(|(key, length, covered)| {
            let place = claim(&mut free, length, BLOCK_BYTES_MAX)?;
            Ok(Guide { block: Block { key, place }, covered, leaves: Vec::new() })
        });
        let (guides, leaves) = (guides.collect::<Result<_>>()?, BTreeMap::new());
        let is_proven =
            !free.is_empty() && front.get(..root_start).is_some_and(|it| it.ends_with(&[PROVEN]));
        Ok(Self { source, counts, is_proven, tail, guides, leaves, guides_cost: 0, leaves_cost: 0 })
    }

    /// The length of the guides that cover `keys`.
    pub fn guide_bytes(&self, keys: &Range<Vec<u8>>) -> u64 {
        self.guides_of(keys).iter().map(|guide| guide.block.bytes()).sum()
    }

    fn guides_of(&self, keys: &Range<Vec<u8>>) -> &[Guide] {
        covering(&self.guides, |guide| &guide.block, keys)
    }

    /// Where the leaves of the guides that cover these keys lie.
    fn covered(&self, keys: &[Range<Vec<u8>>]) -> Vec<Range<u64>> {
        let guides = keys.iter().flat_map(|keys| self.guides_of(keys));
        guides.map(|guide| guide.covered.clone()).collect()
    }

    /// Reads the guides that cover `keys`, all at once. Leaves for some of `next` will follow.
    pub async fn read_guides(
        &mut self,
        keys: &[Range<Vec<u8>>],
        next: &[Range<Vec<u8>>],
    ) -> Result<()> {
        let wanted =
            keys.iter().flat_map(|keys| self.guides_of(keys)).filter(|it| it.leaves.is_empty());
        let wanted =
            BTreeMap::from_iter(wanted.map(|it| (it.block.place.start, it.block.place.clone())));
        let places = Vec::from_iter(wanted.values().cloned());
        self.guides_cost =
            self.guides_cost.saturating_add(cost(&places).saturating_mul(GUIDE_COST));
        let blocks = self.read(&places, next).await?;
        let guides = self.guides.iter_mut().filter(|it| wanted.contains_key(&it.block.place.start));
        for (guide, bytes) in guides.zip(blocks) {
            let (mut bytes, mut free) = (&bytes[..], guide.covered.clone());
            let (mut key, mut leaves) = (Vec::new(), Vec::new());
            while !bytes.is_empty() {
                next_key(&mut bytes, &mut key)?;
                let place = claim(&mut free, take(&mut bytes)?, BLOCK_BYTES_MAX)?;
                leaves.push(Block { key: key.clone(), place });
            }
            ensure(free.is_empty())?;
            guide.leaves = leaves;
        }
        Ok(())
    }

    /// The leaves that may hold `keys`, once their guides are read.
    pub fn leaves_of(&self, keys: &Range<Vec<u8>>) -> impl Iterator<Item = &Block> {
        let guides = self.guides_of(keys).iter();
        guides.flat_map(|guide| covering(&guide.leaves, |leaf| leaf, keys))
    }

    /// The length of those leaves.
    pub fn leaf_bytes(&self, keys: &Range<Vec<u8>>) -> u64 {
        self.leaves_of(keys).map(Block::bytes).sum()
    }

    /// Reads, all at once, the first so many leaves of each range of keys. Some of `next` will follow.
    pub async fn read_leaves(
        &mut self,
        wanted: &[(Range<Vec<u8>>, usize)],
        next: &[Range<Vec<u8>>],
    ) -> Result<()> {
        let keys = Vec::from_iter(wanted.iter().map(|it| it.0.clone()));
        self.read_guides(&keys, &keys).await?;
        let mut places = BTreeMap::new();
        for (keys, count) in wanted {
            let leaves = self.leaves_of(keys).take(*count);
            places.extend(leaves.map(|leaf| (leaf.place.start, leaf.place.clone())));
        }
        places.retain(|start, _| !self.leaves.contains_key(start));
        let places = Vec::from_iter(places.into_values());
        self.leaves_cost = self.leaves_cost.saturating_add(cost(&places));
        let leaves = self.read(&places, next).await?;
        self.leaves.extend(places.iter().map(|place| place.start).zip(leaves));
        Ok(())
    }

    /// Keeps a few, since the next results' paths often lie in the same leaves.
    pub fn forget_many_leaves(&mut self) {
        if self.leaves_cost > KEPT_BYTES_MAX {
            self.forget_leaves();
        }
    }

    pub fn forget_leaves(&mut self) {
        (self.leaves, self.leaves_cost) = Default::default();
    }

    /// Passes on the entries with these keys, as far as their leaves are read.
    pub fn scan<'a>(
        &'a self,
        keys: &Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], &'a [u8]) -> Result<()>,
    ) -> Result<()> {
        let mut key = Vec::new();
        for leaf in self.leaves_of(keys).map_while(|leaf| self.leaves.get(&leaf.place.start)) {
            let mut bytes = &leaf[..];
            // Its first key must be spelled out, or it would depend on where a scan began.
            ensure(bytes.starts_with(&[0]))?;
            while !bytes.is_empty() {
                next_key(&mut bytes, &mut key)?;
                let value = take(&mut bytes)?;
                if keys.contains(&key) {
                    visit(&key, value)?;
                }
            }
        }
        Ok(())
    }

    /// `places` are in order.
    async fn read(&self, places: &[Range<u64>], next: &[Range<Vec<u8>>]) -> Result<Vec<Bytes>> {
        if self.guides_cost.max(self.leaves_cost) > HELD_BYTES_MAX {
            return Err(IndexError::TooCommon);
        }
        let tail_start = self.source.size().saturating_sub(self.tail.len() as u64);
        let (far, near) = places.split_at(places.partition_point(|it| it.start < tail_start));
        let mut blocks = if far.is_empty() {
            Vec::new()
        } else {
            self.source.read_before(far, &self.covered(next)).await?
        };
        let in_tail = |offset: u64| offset.saturating_sub(tail_start) as usize;
        blocks.extend(near.iter().map(|it| self.tail.slice(in_tail(it.start)..in_tail(it.end))));
        Ok(blocks)
    }
}

fn length(place: &Range<u64>) -> u64 {
    place.end.saturating_sub(place.start)
}

fn cost(places: &[Range<u64>]) -> u64 {
    places.iter().map(|place| BLOCK_COST_MIN.max(length(place))).sum()
}

fn covering<'a, T>(all: &'a [T], block: fn(&T) -> &Block, keys: &Range<Vec<u8>>) -> &'a [T] {
    let start = all.partition_point(|it| block(it).key <= keys.start).saturating_sub(1);
    all.get(start..all.partition_point(|it| block(it).key < keys.end)).unwrap_or_default()
}

/// Takes a key that must be above the one before.
fn next_key(bytes: &mut &[u8], key: &mut Vec<u8>) -> Result<()> {
    let previous = key.clone();
    take_after(bytes, key)?;
    ensure(key.len() <= KEY_BYTES_MAX && *key > previous)
}

/// Takes so many `bytes` off the front of `free`.
fn claim(free: &mut Range<u64>, bytes: u64, most: u64) -> Result<Range<u64>> {
    ensure((1..=most.min(length(free))).contains(&bytes))?;
    let start = free.start;
    free.start = start.saturating_add(bytes);
    Ok(start..free.start)
}
