//! What a courier remembers against holders, for a while.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use shelf_net::identity::ServerId;
use tokio::time::Instant;

const MARKS_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// Sent a wrong block or a false receipt, or lost a block that it had just signed for.
    /// It is asked last, never shunned: it may hold the only copy.
    Cheat,
    /// Refused a block for lack of room. Sending it more would only waste bandwidth.
    Full,
    /// Full, but it expects room at a handover.
    Lent,
    /// Sat on a write. It is the last to be asked to stand in, or one seal could wait for it twice.
    Stalled,
}

#[derive(Default)]
pub struct Marks(Mutex<BTreeMap<(ServerId, Mark), Instant>>);

impl Marks {
    pub fn set(&self, id: ServerId, mark: Mark) {
        let lasts = match mark {
            Mark::Cheat => Duration::from_secs(300),
            Mark::Stalled => Duration::from_secs(60),
            Mark::Full | Mark::Lent => Duration::from_secs(3),
        };
        let now = Instant::now();
        let mut marks = self.0.lock();
        if marks.len() >= MARKS_MAX {
            marks.retain(|_, until| *until > now);
        }
        if marks.len() < MARKS_MAX {
            marks.insert((id, mark), now + lasts);
        }
    }

    pub fn has(&self, id: ServerId, mark: Mark) -> bool {
        self.0.lock().get(&(id, mark)).is_some_and(|until| *until > Instant::now())
    }
}
