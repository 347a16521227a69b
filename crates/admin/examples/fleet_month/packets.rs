//! A plan's real count of packets, charged once a mark for what links and calls have moved.

use std::{
    sync::Arc,
    task::{Context, Waker},
};

use shelf_runtime::{Quota, Tab};
use shelf_server::{plan::with_headers, savings::Purses};

/// One process's count. Headers are taken to add a quarter, which is the most that a server allows
/// for, and as much is received as is sent.
pub struct Packets {
    quota: Arc<Quota>,
    links: Tab,
    calls: Tab,
    /// What the purses kept when they were last settled.
    held_back: u64,
}

impl Packets {
    pub fn new(quota: Quota, purses: &Purses) -> Self {
        let quota = Arc::new(quota);
        let [mut links, calls] = [(); 2].map(|()| Tab::new(quota.clone()));
        links.is_link = true;
        Self { quota, links, calls, held_back: purses.held_back() }
    }

    /// Takes over what the purses have let out, or gives them what they have kept.
    pub fn follow(&mut self, purses: &Purses) {
        let before = std::mem::replace(&mut self.held_back, purses.held_back());
        self.quota.release(with_headers(before as i64 - self.held_back as i64));
    }

    /// Whether calls have paid for all that they have moved, and so may move more.
    pub fn may_call(&mut self) -> bool {
        self.calls.poll_read(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    /// Counts what links and calls have sent. Says whether the links may go on.
    pub fn charge(&mut self, lane_bytes: u64, call_bytes: u64) -> bool {
        let charge = |tab: &mut Tab, bytes: u64| {
            let bytes = with_headers(bytes as i64) as usize;
            tab.wrote(bytes);
            bytes == 0 || tab.read(bytes).is_ok()
        };
        charge(&mut self.calls, call_bytes);
        charge(&mut self.links, lane_bytes)
    }
}
