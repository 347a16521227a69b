//! The blocks that neither repair nor any guard may know of yet. It never reaches the disk (R2, R14).
//!
//! A block is *staged* from its upload until its seal, and stays hidden from then until its handover.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::{BlockAddress, StripeName};
use tokio::time::Instant;

/// Past this, the blocks that are due first come to light early, and the sweep hands them over.
const BLOCKS_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct Hidden {
    stripes: BTreeMap<StripeName, Entry>,
    by_due: BTreeSet<(Instant, StripeName)>,
    positions: BTreeSet<u64>,
}

struct Entry {
    columns: Vec<u8>,
    due: Instant,
    is_sealed: bool,
    is_hurried: bool,
}

/// A stripe that has come to light.
pub struct Shown {
    pub stripe: StripeName,
    pub blocks: Vec<BlockAddress>,
    pub is_sealed: bool,
    pub is_hurried: bool,
}

impl Hidden {
    /// Hides a block until `due`, or as long as its siblings here if they are hidden already.
    pub fn hide(&mut self, address: &BlockAddress, due: Instant) {
        self.note(address.stripe, due);
        if self.positions.insert(address.position()) {
            self.stripes.entry(address.stripe).and_modify(|it| it.columns.push(address.column));
        }
    }

    /// Lists a stripe without hiding any of its blocks.
    pub fn note(&mut self, stripe: StripeName, due: Instant) {
        while self.positions.len().max(self.stripes.len()) >= BLOCKS_MAX
            && let Some((_, first)) = self.by_due.pop_first()
        {
            self.show(first);
        }
        self.stripes.entry(stripe).or_insert_with(|| {
            self.by_due.insert((due, stripe));
            Entry { columns: Vec::new(), due, is_sealed: false, is_hurried: false }
        });
    }

    /// Sets a staged stripe's handover. Later seals change nothing, so none can keep it from repair.
    pub fn seal(&mut self, stripe: StripeName, due: Instant) {
        if let Some(entry) = self.stripes.get_mut(&stripe).filter(|entry| !entry.is_sealed) {
            self.by_due.remove(&(entry.due, stripe));
            self.by_due.insert((due, stripe));
            (entry.due, entry.is_sealed) = (due, true);
        }
    }

    /// Shows a staged stripe at once. A sealed one keeps its time, since anyone may ask for this.
    pub fn unstage(&mut self, stripe: StripeName) -> Option<Shown> {
        self.stripes.get(&stripe).filter(|entry| !entry.is_sealed)?;
        self.show(stripe)
    }

    /// Shows one block of a staged stripe, and says whether it was hidden.
    pub fn unstage_block(&mut self, address: &BlockAddress) -> bool {
        let staged = self.stripes.get_mut(&address.stripe).filter(|entry| !entry.is_sealed);
        staged.is_some_and(|entry| {
            entry.columns.retain(|column| *column != address.column);
            self.positions.remove(&address.position())
        })
    }

    /// Makes the sealed stripes due that have a block at such a position.
    pub fn hurry(&mut self, is_at_risk: impl Fn(u64) -> bool) {
        let now = Instant::now();
        for (&stripe, entry) in self.stripes.iter_mut().filter(|(_, entry)| entry.is_sealed) {
            if entry
                .columns
                .iter()
                .any(|&column| is_at_risk(BlockAddress { stripe, column }.position()))
            {
                self.by_due.remove(&(entry.due, stripe));
                self.by_due.insert((now, stripe));
                (entry.due, entry.is_hurried) = (now, true);
            }
        }
    }

    pub fn take_due(&mut self) -> Vec<Shown> {
        let now = Instant::now();
        let next = || {
            let (_, stripe) = *self.by_due.first().filter(|(due, _)| *due <= now)?;
            self.show(stripe)
        };
        std::iter::from_fn(next).collect()
    }

    pub fn has_stripe(&self, stripe: &StripeName) -> bool {
        self.stripes.contains_key(stripe)
    }

    pub fn contains(&self, position: u64) -> bool {
        self.positions.contains(&position)
    }

    pub fn len(&self) -> usize {
        self.positions.len()
    }

    fn show(&mut self, stripe: StripeName) -> Option<Shown> {
        let Entry { columns, due, is_sealed, is_hurried } = self.stripes.remove(&stripe)?;
        self.by_due.remove(&(due, stripe));
        let blocks: Vec<_> =
            columns.iter().map(|&column| BlockAddress { stripe, column }).collect();
        for block in &blocks {
            self.positions.remove(&block.position());
        }
        Some(Shown { stripe, blocks, is_sealed, is_hurried })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    const ADDRESS: BlockAddress = BlockAddress { stripe: StripeName([1; 32]), column: 0 };
    const MINUTE: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn only_the_first_seal_says_when_a_stripe_is_shown() {
        let (mut hidden, now) = (Hidden::default(), Instant::now());
        let sibling = BlockAddress { column: 9, ..ADDRESS };
        hidden.hide(&ADDRESS, now + 60 * MINUTE);
        hidden.seal(ADDRESS.stripe, now + 2 * MINUTE);
        hidden.hide(&sibling, now + MINUTE);
        hidden.seal(ADDRESS.stripe, now + MINUTE);
        hidden.seal(ADDRESS.stripe, now + 3 * MINUTE);
        advance(MINUTE).await;
        assert!(hidden.unstage(ADDRESS.stripe).is_none() && hidden.take_due().is_empty());
        assert!(hidden.contains(sibling.position()));
        advance(MINUTE).await;
        assert_eq!(hidden.take_due()[0].blocks, [ADDRESS, sibling]);
        assert!(hidden.len() == 0 && hidden.by_due.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn staging_ends_by_itself() {
        let mut hidden = Hidden::default();
        hidden.hide(&ADDRESS, Instant::now() + MINUTE);
        advance(MINUTE).await;
        assert!(!hidden.take_due()[0].is_sealed && !hidden.contains(ADDRESS.position()));
    }
}
