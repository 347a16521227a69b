//! Who has offered which block, looked up either way round.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use arrayvec::ArrayVec;
use shelf_format::{BlockAddress, DATA_COLUMNS};
use shelf_net::identity::ServerId;
use tokio::time::Instant;

use crate::repair::calls::Need;

const FAILURES_KEPT_FOR: Duration = Duration::from_secs(600);

/// The accepted offers. Sources go by number, since a full queue has over a million entries.
#[derive(Default)]
pub struct Offers {
    pub blocks: BTreeMap<u64, Entry>,
    /// The addresses of the blocks that are to be decoded.
    pub addresses: BTreeMap<u64, BlockAddress>,
    pub sources: Vec<Source>,
    pub source_numbers: BTreeMap<ServerId, u16>,
    pub load: NeedCounts,
}

/// The offers for one block.
#[derive(Default)]
pub struct Entry {
    /// By source number. The first source is charged for the entry.
    pub offers: ArrayVec<(u16, Need), 4>,
    pub is_fetching: bool,
}

/// A server that has made offers.
pub struct Source {
    pub id: ServerId,
    pub offers: BTreeSet<(Need, u64)>,
    pub load: NeedCounts,
    /// `None` while a fetch is under way.
    pub free_at: Option<Instant>,
    /// Blocks asked of it, for fair turns.
    pub served: u64,
    pub failures: u32,
    /// Whether it goes on making offers, and does not answer the pulls.
    pub is_unreachable: bool,
}

/// How many blocks there are of each [`Need`].
#[derive(Default)]
pub struct NeedCounts([usize; 4]);

impl Offers {
    /// A source's offers that nobody is fetching, most urgent first.
    pub fn waiting(&self, source: &Source) -> impl Iterator<Item = (Need, u64)> {
        source.offers.iter().copied().filter(|(_, position)| !self.blocks[position].is_fetching)
    }

    /// The most urgent need that anyone has given for a block.
    pub fn need(&self, position: u64) -> Option<Need> {
        self.blocks.get(&position)?.need()
    }

    /// The blocks, sent and offered, of the least busy source that has a block apart from `source`.
    pub fn least_other_work(&self, source: usize, position: u64) -> u64 {
        let others = self.blocks[&position].offers.iter().map(|it| usize::from(it.0));
        let work = |other: &Source| other.served + other.offers.len() as u64;
        others
            .filter(|it| *it != source)
            .map(|it| work(&self.sources[it]))
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Whether this very offer is there already.
    pub fn has(&self, source: u16, position: u64, need: Need) -> bool {
        self.blocks.get(&position).is_some_and(|entry| entry.offers.contains(&(source, need)))
    }

    /// Marks blocks as being fetched, or no longer.
    pub fn set_fetching(&mut self, positions: &[u64], is_fetching: bool) {
        for position in positions {
            self.blocks.entry(*position).and_modify(|entry| entry.is_fetching = is_fetching);
        }
    }

    /// A source's number, which is new if need be. Old failures are forgotten.
    pub fn source_number(&mut self, now: Instant, id: ServerId) -> Option<u16> {
        let next = u16::try_from(self.sources.len()).ok();
        let number = self.source_numbers.get(&id).copied().or(next)?;
        if self.source_numbers.insert(id, number).is_none() {
            let (offers, load) = Default::default();
            self.sources.push(Source {
                id,
                offers,
                load,
                free_at: Some(now),
                served: 0,
                failures: 0,
                is_unreachable: false,
            });
        }
        let source = &mut self.sources[usize::from(number)];
        if source.free_at.is_some_and(|at| now > at + FAILURES_KEPT_FOR) {
            (source.failures, source.is_unreachable) = (0, false);
        }
        Some(number)
    }

    /// Removes one source's offer of a block. The block goes with its last offer.
    pub fn withdraw(&mut self, source: u16, position: u64) {
        self.edit(position, |offers| offers.retain(|offer| offer.0 != source));
    }

    /// Changes the offers for one block, and keeps every count and list in step.
    pub fn edit(&mut self, position: u64, change: impl FnOnce(&mut ArrayVec<(u16, Need), 4>)) {
        let mut entry = self.blocks.remove(&position).unwrap_or_default();
        if let Some(need) = entry.need() {
            self.load.0[need as usize] -= 1;
            self.sources[usize::from(entry.offers[0].0)].load.0[need as usize] -= 1;
        }
        for (source, need) in &entry.offers {
            self.sources[usize::from(*source)].offers.remove(&(*need, position));
        }
        change(&mut entry.offers);
        for (source, need) in &entry.offers {
            self.sources[usize::from(*source)].offers.insert((*need, position));
        }
        let Some(need) = entry.need() else {
            self.addresses.remove(&position);
            return;
        };
        self.load.0[need as usize] += 1;
        self.sources[usize::from(entry.offers[0].0)].load.0[need as usize] += 1;
        self.blocks.insert(position, entry);
    }
}

impl Entry {
    /// The most urgent need among the offers.
    pub fn need(&self) -> Option<Need> {
        self.offers.iter().map(|(_, need)| *need).min()
    }
}

impl NeedCounts {
    /// The count for one need.
    pub fn of(&self, need: Need) -> usize {
        self.0[need as usize]
    }

    /// The blocks that must be received to make the missing copies.
    pub fn missing(&self) -> usize {
        DATA_COLUMNS * self.of(Need::FirstCopy)
            + self.of(Need::SecondCopy)
            + self.of(Need::ThirdCopy)
    }
}
