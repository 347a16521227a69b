//! Lets visits read only as much as the holders can send without a wait (R23).
//!
//! The courier holds them back by itself. Telling holders which reads are for a visit would
//! narrow down who asked.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

const AT_ONCE_MAX: f64 = 1024.0;
/// A read is refused after this long, before its client would ask another courier as well.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// What the limit is multiplied by for each reply. It holds still when one in four is late.
const AFTER_LATE: f64 = 0.97;
const AFTER_PROMPT: f64 = 1.01;

/// The reads of visits that run at one courier.
pub struct SpareReads {
    state: Mutex<State>,
    line: tokio::sync::Mutex<()>,
    changed: Notify,
}

struct State {
    running: usize,
    limit: f64,
}

/// Leave for one read, given back on drop.
pub struct Turn<'a>(&'a SpareReads);

impl Default for SpareReads {
    fn default() -> Self {
        let state = Mutex::new(State { running: 0, limit: AT_ONCE_MAX });
        Self { state, line: Default::default(), changed: Notify::new() }
    }
}

impl SpareReads {
    /// Takes in one holder's reply to a read of any lane.
    pub fn note_reply(&self, is_late: bool) {
        let mut state = self.state.lock();
        let factor = if is_late { AFTER_LATE } else { AFTER_PROMPT };
        state.limit = (state.limit * factor).clamp(1.0, AT_ONCE_MAX);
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
        timeout(WAIT_MAX, wait).await.ok()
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
