//! Copies that keep coming back, because their source cannot reach a holder that this server can.
//!
//! Removing such a copy as surplus would only have it sent again (R13).

use std::time::Duration;

use shelf_node::expiring::Expiring;

use super::machine::REPAIR_DEADLINE;

const POSITIONS_MAX: usize = 1 << 16;
/// A copy that is removed this soon after it came was never seen to be needed here.
const AT_ONCE: Duration = Duration::from_secs(15);
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

pub struct Returns {
    fetched: Expiring<u64, ()>,
    removed_at_once: Expiring<u64, ()>,
    returned: Expiring<u64, ()>,
}

impl Returns {
    pub fn new() -> Self {
        let [fetched, removed_at_once, returned] =
            [AT_ONCE, REPAIR_DEADLINE, KEPT_FOR].map(|it| Expiring::new(POSITIONS_MAX, it));
        Self { fetched, removed_at_once, returned }
    }

    pub fn note_fetched(&mut self, position: u64) {
        match self.removed_at_once.remove(&position) {
            Some(()) => self.returned.insert(position, ()),
            None => self.fetched.insert(position, ()),
        }
    }

    pub fn note_removed(&mut self, position: u64) {
        if self.fetched.remove(&position).is_some() {
            self.removed_at_once.insert(position, ());
        }
    }

    /// For when holders have been lost. A copy that then comes again shows no bad route.
    pub fn forget_removals(&mut self) {
        self.removed_at_once.truncate(0);
    }

    /// Whether the copy stays although it is surplus.
    pub fn keeps(&mut self, position: u64) -> bool {
        self.returned.get(&position).is_some()
    }
}
