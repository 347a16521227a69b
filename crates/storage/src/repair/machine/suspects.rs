//! Blocks that may have no copy left, and when to ask about each.

use std::{collections::BTreeMap, time::Duration};

use shelf_format::BlockAddress;
use tokio::time::Instant;

const SUSPECTS_MAX: usize = 65_536;
const BATCH_MAX: usize = 4096;
/// The waits double from here, so the last try comes after about an hour.
const FIRST_WAIT: Duration = Duration::from_millis(500);
const TRIES_MAX: u32 = 13;

/// The blocks that wait for a check.
#[derive(Default)]
pub struct Suspects(BTreeMap<BlockAddress, Suspect>);

struct Suspect {
    due: Instant,
    tries: u32,
    first_try: Option<Instant>,
}

impl Suspects {
    /// Whether a search of the store should wait for the checks to catch up.
    pub fn is_backlogged(&self) -> bool {
        self.0.len() >= SUSPECTS_MAX / 2
    }

    /// Has these checked by `due`. One that is already listed keeps its count of tries.
    pub fn add(&mut self, addresses: Vec<BlockAddress>, due: Instant) {
        for address in addresses.into_iter().take(SUSPECTS_MAX - self.0.len()) {
            let suspect =
                self.0.entry(address).or_insert(Suspect { due, tries: 0, first_try: None });
            suspect.due = suspect.due.min(due);
        }
    }

    /// The blocks to check now, each with the time since its first check. Each is checked again,
    /// after twice the last wait, unless [`Self::clear`] is called for it.
    pub fn take_due(&mut self, now: Instant) -> Vec<(BlockAddress, Duration)> {
        let due = self.0.iter_mut().filter(|(_, suspect)| suspect.due <= now).take(BATCH_MAX);
        let due = due.map(|(address, suspect)| {
            suspect.due = now + FIRST_WAIT * (1 << suspect.tries);
            suspect.tries += 1;
            (*address, now - *suspect.first_try.get_or_insert(now))
        });
        let due = due.collect();
        self.0.retain(|_, suspect| suspect.tries <= TRIES_MAX);
        due
    }

    /// Forgets blocks that need no more checks.
    pub fn clear(&mut self, addresses: &[BlockAddress]) {
        for address in addresses {
            self.0.remove(address);
        }
    }

    /// When the first check is due.
    pub fn next_due(&self) -> Option<Instant> {
        self.0.values().map(|suspect| suspect.due).min()
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::StripeName;

    use super::*;

    #[test]
    fn checks_of_a_block_that_stays_lost_back_off_and_end() {
        let (start, mut suspects) = (Instant::now(), Suspects::default());
        let address = BlockAddress { stripe: StripeName([1; 32]), column: 0 };
        suspects.add(vec![address], start);
        let mut waits = Vec::new();
        while let Some(due) = suspects.next_due() {
            waits.push(suspects.take_due(due)[0].1.as_secs());
        }
        assert_eq!(waits[..6], [0, 0, 1, 3, 7, 15]);
        assert_eq!(waits.last(), Some(&4095));
    }
}
