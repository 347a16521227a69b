//! Limits how many reads a courier runs at once, by how the holders answer. The rest wait in line.
//!
//! The courier holds them back by itself. Telling holders which reads are for a visit would
//! narrow down who asked.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

const AT_ONCE_MAX: f64 = 1024.0;
/// A visit's read is refused after this long, before its client would ask another courier as well.
const VISIT_WAIT_MAX: Duration = Duration::from_secs(1);
/// With the time for which busy holders are then asked, this fits in an errand's.
const CROWD_WAIT_MAX: Duration = Duration::from_secs(2);
/// Enough to keep holders at work while some reads wait for their last block.
const CROWD_AT_ONCE_MIN: f64 = 4.0;
/// What the limit is multiplied by for each reply. It holds still when one in four shows strain.
const AFTER_STRAIN: f64 = 0.97;
const AFTER_EASE: f64 = 1.01;

/// The reads of one kind that run at one courier.
pub struct ReadLimit {
    at_once_min: f64,
    wait_max: Duration,
    state: Mutex<State>,
    line: tokio::sync::Mutex<()>,
    changed: Notify,
}

struct State {
    running: usize,
    limit: f64,
}

/// Leave for one read, given back on drop.
pub struct Turn<'a>(&'a ReadLimit);

impl ReadLimit {
    /// Lets visits read only as much as holders can send without a wait (R23). A late reply is strain.
    pub fn for_visits() -> Self {
        Self::new(1.0, VISIT_WAIT_MAX)
    }

    /// Keeps reads in order while holders are overloaded. A refusal is strain.
    ///
    /// Otherwise all reads would get a block or two by luck, and waste them when their tails end.
    pub fn for_crowds() -> Self {
        Self::new(CROWD_AT_ONCE_MIN, CROWD_WAIT_MAX)
    }

    fn new(at_once_min: f64, wait_max: Duration) -> Self {
        let state = Mutex::new(State { running: 0, limit: AT_ONCE_MAX });
        Self { at_once_min, wait_max, state, line: Default::default(), changed: Notify::new() }
    }

    /// Takes in one holder's reply to a read of any lane.
    pub fn note_reply(&self, shows_strain: bool) {
        let mut state = self.state.lock();
        let factor = if shows_strain { AFTER_STRAIN } else { AFTER_EASE };
        state.limit = (state.limit * factor).clamp(self.at_once_min, AT_ONCE_MAX);
        self.changed.notify_one();
    }

    /// `None` if the holders have no time for it.
    pub async fn turn(&self) -> Option<Turn<'_>> {
        let wait = async {
            let _first = self.line.lock().await;
            while !self.try_start() {
                self.changed.notified().await;
            }
            Turn(self)
        };
        timeout(self.wait_max, wait).await.ok()
    }

    fn try_start(&self) -> bool {
        let mut state = self.state.lock();
        let has_room = state.running < state.limit as usize;
        state.running += usize::from(has_room);
        has_room
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.state.lock().running -= 1;
        self.0.changed.notify_one();
    }
}
