//! When a steward that has just started knows enough to sign (R5).
//!
//! Its disk may be old or empty, and a table signed from that would lack what it has signed since. The
//! roster went to everyone, so it gets that back from the servers or from a steward that remembers.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::Contact,
    rpc::{Call, Router},
};
use tokio::time::sleep;

use super::Shared;

const PATIENCE: Duration = Duration::from_secs(5);
const ASK_GAP: Duration = Duration::from_millis(500);

/// How far a steward's lists can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It started with no saved lists, as after a restore, and has not caught up.
    Blank,
    /// It started from the lists that it had saved, and has not caught up.
    Saved,
    CaughtUp,
}

/// Asks a steward for its [`Memory`]. Anyone may, since a blank steward may know nobody.
#[derive(Serialize, Deserialize)]
pub struct AskMemory;

impl Call for AskMemory {
    const KIND: u8 = 90;
    type Reply = Memory;
}

impl Shared {
    pub(super) fn memory(&self) -> Memory {
        match self.desk.caught_up.load(Ordering::Acquire) {
            true => Memory::CaughtUp,
            false if self.started_blank => Memory::Blank,
            false => Memory::Saved,
        }
    }

    pub(super) fn memory_route(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<AskMemory>(move |_, AskMemory| ready(shared.memory()));
    }

    /// Keeps `memories` fresh until we have caught up.
    pub(super) async fn ask_memories(self: Arc<Self>) {
        let ask = async |steward: &Contact| {
            Some((steward.id, self.peers.call(steward, &AskMemory, PATIENCE).await.ok()?))
        };
        loop {
            sleep(ASK_GAP).await;
            if self.memory() == Memory::CaughtUp {
                return;
            }
            let (network, heard) = (self.directory.network(), self.stewards_heard());
            let heard = network.stewards.iter().filter(|it| heard.contains(&it.id));
            let memories = join_all(heard.map(ask)).await;
            *self.memories.lock() = memories.into_iter().flatten().collect();
        }
    }

    /// Most servers are enough. So are a majority of the stewards, unless they may all have forgotten.
    /// Before 0.6 a decision needed no two stewards to run together, so the first snapshot needs all.
    pub(super) fn has_caught_up(&self) -> bool {
        let (network, roster) = (self.directory.network(), self.directory.current());
        let (heard, memories) = (self.stewards_heard(), self.memories.lock());
        let count = |memory| heard.iter().filter(|id| memories.get(id) == Some(&memory)).count();
        let (saved, caught_up) = (count(Memory::Saved), count(Memory::CaughtUp));
        let probes = self.probes.lock();
        let servers = roster.members().filter(|it| probes.is_level_with(&it.id())).count();
        let is_first = self.directory.known().old_lists().count() > 0 && !roster.is_empty();
        let needed = if is_first { network.stewards.len() } else { network.majority() };
        let has_quorum = (!heard.is_empty() || roster.is_empty())
            && heard.len() + 1 >= needed
            && probes.all_tried();
        let is_remembered = servers > 0
            || caught_up > 0
            || (!self.started_blank && saved + 1 >= network.majority());
        network.steward(&self.id).is_some()
            && (2 * servers > roster.len() || (has_quorum && is_remembered))
    }
}
