//! Gathers postings by key, and gives them back in order. What does not fit in memory is set aside.

use std::{cmp::Reverse, collections::BinaryHeap, io, ops::Range};

use foldhash::HashMap;

use crate::{lists::Posting, put, take};

const BLOB_BYTES: usize = 32 << 10;
/// What a key takes in memory beside its bytes.
const KEY_COST: usize = 72;

/// Where a [`Builder`](crate::Builder) sets things aside. They hold the files' words and names.
pub trait Scratch: Sync {
    /// Keeps `bytes`, and says where.
    fn put(&self, bytes: &[u8]) -> io::Result<Range<u64>>;
    /// What was put at `place`.
    fn get(&self, place: Range<u64>) -> io::Result<Vec<u8>>;
}

pub struct Sorter<'a> {
    scratch: &'a dyn Scratch,
    bytes_max: usize,
    bytes: usize,
    /// Each key's newest posting.
    heads: HashMap<Box<[u8]>, u32>,
    /// Each with the one before it under the same key.
    postings: Vec<(Posting, u32)>,
    /// The blobs of each sorted run.
    runs: Vec<Vec<Range<u64>>>,
}

impl<'a> Sorter<'a> {
    pub fn new(scratch: &'a dyn Scratch, bytes_max: usize) -> Self {
        let (heads, runs) = Default::default();
        let postings = Vec::with_capacity(bytes_max / size_of::<(Posting, u32)>() + 1);
        Self { scratch, bytes_max, bytes: 0, heads, postings, runs }
    }

    pub fn add(&mut self, key: &[u8], posting: Posting) -> io::Result<()> {
        let at = self.postings.len() as u32;
        let before = match self.heads.get_mut(key) {
            Some(head) => std::mem::replace(head, at),
            None => {
                self.bytes += key.len() + KEY_COST;
                self.heads.insert(key.into(), at);
                u32::MAX
            }
        };
        self.postings.push((posting, before));
        self.bytes += size_of::<(Posting, u32)>();
        if self.bytes > self.bytes_max { self.set_aside() } else { Ok(()) }
    }

    /// Turns what is in memory into a run.
    pub fn set_aside(&mut self) -> io::Result<()> {
        // Both keep their room. If each run grew its own, every thread's heap would keep some.
        let (postings, mut heads) = (&mut self.postings, Vec::from_iter(self.heads.drain()));
        heads.sort_unstable();
        let (mut run, mut blob, mut list) = (Vec::new(), Vec::new(), Vec::new());
        for (key, mut at) in heads {
            list.clear();
            while let Some((posting, before)) = postings.get(at as usize) {
                list.push(*posting);
                at = *before;
            }
            put(&mut blob, &(key, &list));
            if blob.len() >= BLOB_BYTES {
                run.push(self.scratch.put(&std::mem::take(&mut blob))?);
            }
        }
        if !blob.is_empty() {
            run.push(self.scratch.put(&blob)?);
        }
        postings.clear();
        self.runs.push(run);
        self.bytes = 0;
        Ok(())
    }

    /// Passes on each key in order, with its postings in any order.
    pub fn drain(
        mut self,
        mut visit: impl FnMut(&[u8], &mut Vec<Posting>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.set_aside()?;
        let (mut runs, mut heap, mut list) = (Vec::new(), BinaryHeap::new(), Vec::new());
        for (at, blobs) in self.runs.into_iter().enumerate() {
            let mut run = Run { blobs: blobs.into_iter(), ..Run::default() };
            heap.extend(run.advance(self.scratch)?.map(|key| Reverse((key, at))));
            runs.push(run);
        }
        while let Some(Reverse((key, at))) = heap.pop() {
            list.append(&mut runs[at].list);
            heap.extend(runs[at].advance(self.scratch)?.map(|key| Reverse((key, at))));
            if heap.peek().is_none_or(|Reverse((next, _))| *next != key) {
                visit(&key, &mut list)?;
                list.clear();
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct Run {
    blobs: std::vec::IntoIter<Range<u64>>,
    blob: Vec<u8>,
    unread: usize,
    /// Those of the key that `advance` last gave.
    list: Vec<Posting>,
}

impl Run {
    fn advance(&mut self, scratch: &dyn Scratch) -> io::Result<Option<Vec<u8>>> {
        if self.unread == 0 {
            let Some(place) = self.blobs.next() else { return Ok(None) };
            self.blob = scratch.get(place)?;
            self.unread = self.blob.len();
        }
        let mut rest = &self.blob[self.blob.len() - self.unread..];
        let (key, list): (&[u8], _) = take(&mut rest).map_err(io::Error::other)?;
        (self.list, self.unread) = (list, rest.len());
        Ok(Some(key.into()))
    }
}
