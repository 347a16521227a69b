//! Makes sure that a new block gets its spare copies although one of its holders restarts.
//!
//! No disk may show which blocks are new (R14), so a holder that restarts between an upload and its
//! gift has forgotten that it owes one. The block's other holders have not, and they remind it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shelf_net::{identity::ServerId, placement, rpc::CallError};
use shelf_node::expiring::Expiring;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    Spares,
    calls::Remind,
    giving::{BATCH_MAX, CALL_MAX},
};

/// Lets the seal reach the other holders, and reminders share a call.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// The pauses double, so the last try comes after 34 minutes.
const TRIES: u32 = 10;
/// Outlasts those tries.
const ARRIVALS_KEPT_FOR: Duration = Duration::from_secs(3600);
/// An upload may be sealed this long after a restart. From then on a reminder can only be a lie.
const HEEDED_FOR: Duration = Duration::from_secs(24 * 3600);
/// The blocks of 8 GiB.
const REMEMBERED_MAX: usize = 1 << 18;
const CALLS_AT_ONCE: usize = 32;

pub struct Reminding {
    /// The reminders that this holder has yet to give.
    owed: Mutex<BTreeSet<Reminder>>,
    is_owed: Notify,
    /// The blocks that were lately saved here. It has not forgotten anything about those.
    arrivals: Mutex<Expiring<u64, ()>>,
    /// The blocks that it has been reminded of. A liar gains one more copy of each at most.
    heeded: Mutex<BTreeSet<u64>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reminder {
    due: Instant,
    holder: ServerId,
    position: u64,
    tries: u32,
}

impl Reminding {
    pub fn new() -> Self {
        Self {
            owed: Mutex::default(),
            is_owed: Notify::new(),
            arrivals: Mutex::new(Expiring::new(REMEMBERED_MAX, ARRIVALS_KEPT_FOR)),
            heeded: Mutex::default(),
        }
    }
}

impl Spares {
    /// Notes that a copy has been saved here, by a publish or by repair.
    pub(super) fn note_arrival(&self, position: u64) {
        if self.started.elapsed() < HEEDED_FOR {
            self.reminding.arrivals.lock().insert(position, ());
        }
    }

    /// Has the other holders of a new block reminded of it.
    pub(super) fn plan_reminders(&self, position: u64) {
        let roster = self.node.directory.current();
        let holders = placement::holders(roster.ring(), position).into_iter().map(|it| it.id());
        let (own, others): (Vec<_>, _) = holders.partition(|it| *it == self.node.id);
        let mut owed = self.reminding.owed.lock();
        if !own.is_empty() && owed.len() < REMEMBERED_MAX {
            let due = Instant::now() + FIRST_PAUSE;
            owed.extend(others.into_iter().map(|holder| Reminder {
                due,
                holder,
                position,
                tries: 0,
            }));
            self.reminding.is_owed.notify_one();
        }
    }

    pub(super) async fn give_reminders(&self) {
        loop {
            if self.reminding.owed.lock().is_empty() {
                self.reminding.is_owed.notified().await;
            }
            sleep(FIRST_PAUSE).await;
            let now = Instant::now();
            let mut due = BTreeMap::<_, Vec<_>>::new();
            for reminder in self.reminding.owed.lock().extract_if(.., |it| it.due <= now) {
                due.entry(reminder.holder).or_default().push(reminder);
            }
            let calls = due.values().flat_map(|it| it.chunks(BATCH_MAX)).map(|it| self.remind(it));
            stream::iter(Vec::from_iter(calls)).buffer_unordered(CALLS_AT_ONCE).count().await;
        }
    }

    /// Gives one holder's reminders, and plans another try unless it says that it owes nothing.
    async fn remind(&self, reminders: &[Reminder]) {
        let roster = self.node.directory.current();
        let Some(holder) = roster.admitted(&reminders[0].holder) else { return };
        let call = Remind(reminders.iter().map(|it| it.position).collect());
        let reply = self.node.peers.background().call(&holder.contact, &call, CALL_MAX).await;
        if matches!(reply, Ok(true) | Err(CallError::Unsupported)) {
            return;
        }
        let again = reminders.iter().filter(|it| it.tries + 1 < TRIES).map(|it| {
            let tries = it.tries + 1;
            Reminder { due: Instant::now() + FIRST_PAUSE * (1 << tries), tries, ..*it }
        });
        self.reminding.owed.lock().extend(again);
    }

    /// Returns whether no copy of these blocks still waits here.
    pub(super) fn heed(&self, peer: &ServerId, Remind(mut positions): Remind) -> bool {
        let roster = self.node.directory.current();
        positions.truncate(BATCH_MAX);
        positions.retain(|it| placement::is_holder(roster.ring(), *it, peer));
        let mut is_done = true;
        for position in positions {
            if self.may_have_forgotten(position) && self.reminding.heeded.lock().insert(position) {
                self.queue_new_block(position);
            }
            is_done &= !self.giving.is_waiting(position);
        }
        is_done
    }

    fn may_have_forgotten(&self, position: u64) -> bool {
        let is_saved = self.store.contains_at(position) && !self.holder.is_unsaved(position);
        let mut arrivals = self.reminding.arrivals.lock();
        let was_here_at_start =
            arrivals.get(&position).is_none() && arrivals.count() < REMEMBERED_MAX;
        is_saved
            && was_here_at_start
            && self.started.elapsed() < HEEDED_FOR
            && self.reminding.heeded.lock().len() < REMEMBERED_MAX
    }
}
