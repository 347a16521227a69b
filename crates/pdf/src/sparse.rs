//! The parts of the file that have arrived.

use std::{collections::BTreeMap, ops::Range};

use crate::Chunk;

/// Why reading stopped.
pub enum Stop {
    /// It can be tried again once these bytes are there.
    Missing(Range<u64>),
    /// The file is not laid out as it says.
    Damaged,
}

/// A file with holes.
pub struct Sparse {
    size: u64,
    /// By offset. No two runs touch.
    runs: BTreeMap<u64, Vec<u8>>,
}

impl Sparse {
    pub fn new(size: u64) -> Self {
        Self { size, runs: BTreeMap::new() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn insert(&mut self, (offset, bytes): Chunk) {
        let start = self.run_at(offset).map_or(offset, |(start, _)| start);
        let mut run = self.runs.remove(&start).unwrap_or_default();
        let mut next = Some((offset, bytes.to_vec()));
        while let Some((offset, bytes)) = next {
            let overlap = run.len() - (offset - start) as usize;
            run.extend_from_slice(bytes.get(overlap..).unwrap_or_default());
            let touching = self.runs.range(start..=start + run.len() as u64).next();
            next = touching.map(|(offset, _)| *offset).and_then(|it| self.runs.remove_entry(&it));
        }
        self.runs.insert(start, run);
    }

    /// All that has arrived from `offset` on without a gap. That is `length` bytes at least,
    /// unless the file ends first.
    pub fn at(&self, offset: u64, length: u64) -> Result<&[u8], Stop> {
        if offset >= self.size {
            return Err(Stop::Damaged);
        }
        let run = self.run_at(offset);
        let bytes = run.map_or(&[][..], |(start, run)| &run[(offset - start) as usize..]);
        let missing = offset + bytes.len() as u64..offset.saturating_add(length).min(self.size);
        if missing.is_empty() { Ok(bytes) } else { Err(Stop::Missing(missing)) }
    }

    /// Runs `parse` on what lies at `offset`. If it fails, asks for more until one of `ends` shows
    /// that more would not help.
    pub fn parse<'a, T>(
        &'a self,
        offset: u64,
        ends: &[&str],
        parse: impl FnOnce(&'a [u8]) -> Option<T>,
    ) -> Result<T, Stop> {
        let bytes = self.at(offset, 1)?;
        parse(bytes).ok_or_else(|| {
            let end = offset + bytes.len() as u64;
            let has = |word: &&str| memchr::memmem::find(bytes, word.as_bytes()).is_some();
            let is_whole = end == self.size || ends.iter().any(has);
            if is_whole { Stop::Damaged } else { Stop::Missing(end..end + 1) }
        })
    }

    /// The run that holds `offset` or ends just before it.
    fn run_at(&self, offset: u64) -> Option<(u64, &[u8])> {
        let (start, run) = self.runs.range(..=offset).next_back()?;
        (offset <= start + run.len() as u64).then_some((*start, run))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_join_in_any_order_and_gaps_are_named() {
        let mut file = Sparse::new(10);
        for (offset, text) in [(6, "67"), (1, "12"), (2, "23")] {
            file.insert((offset, text.into()));
        }
        assert!(matches!(file.at(2, 2), Ok(b"23")));
        assert!(matches!(file.at(2, 50), Err(Stop::Missing(gap)) if gap == (4..10)));
        file.insert((0, "0123456".into()));
        assert!(matches!(file.at(0, 1), Ok(b"01234567")));
    }
}
