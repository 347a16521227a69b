//! A block's way from its upload, through its seal, to its handover.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use shelf_format::{BlockAddress, StripeName};
use shelf_net::{
    handover::{Grid, HANDOVER_TIME, Turn},
    identity::ServerId,
    roster::House,
};
use tokio::time::Instant;

use super::{
    Holder, Notice,
    calls::{Reason, Sealing},
    fresh::Fresh,
    hidden::{Hidden, Shown},
};

/// After this an unsealed stripe is treated like any other, in case its seal passed us by.
const STAGED_FOR: Duration = Duration::from_secs(3600);
const LOANS_MAX: usize = 1024;

pub struct Publishing {
    hidden: Hidden,
    fresh: Fresh,
    /// The latest copies that stand in for a guard's, and when each should be gone.
    loans: VecDeque<(Instant, u64)>,
}

impl Publishing {
    pub fn new() -> Self {
        Self { hidden: Hidden::default(), fresh: Fresh::new(), loans: VecDeque::new() }
    }
}

impl Holder {
    /// Whether the block at `position` awaits its handover, so that repair and guards may not see it.
    pub fn is_hidden(&self, position: u64) -> bool {
        self.publishing.lock().hidden.contains(position)
    }

    pub fn grid(&self) -> Grid {
        Grid::new(self.node.directory.network().grace, self.node.host.unix_time())
    }

    /// Hands over now the sealed blocks in these ascending ranges, where a copy may have been lost.
    pub fn hurry_handover(&self, ranges: &[RangeInclusive<u64>]) {
        self.publishing.lock().hidden.hurry(|position| {
            let next = ranges.partition_point(|range| *range.end() < position);
            ranges.get(next).is_some_and(|range| range.contains(&position))
        });
    }

    /// A block that another holder offers is a secret no longer, so its seal passed us by. Its
    /// siblings stay hidden, or one holder's restart would bring a whole upload to light.
    pub fn note_offer(&self, peer: &ServerId, position: u64) {
        if self.is_hidden(position)
            && !self.is_other_guard(peer)
            && let Ok(Some(address)) = self.store.address_at(position)
            && self.publishing.lock().hidden.unstage_block(&address)
        {
            self.notify(Notice::Kept { position, reason: Reason::Place });
        }
    }

    pub(super) fn hidden_blocks(&self) -> usize {
        self.publishing.lock().hidden.len()
    }

    pub(super) fn lease_fresh(&self, count: usize) -> Vec<StripeName> {
        self.publishing.lock().fresh.lease(count)
    }

    /// Whether room will come free at a handover.
    pub(super) fn has_loans(&self) -> bool {
        let Publishing { hidden, loans, .. } = &mut *self.publishing.lock();
        // One that outlasts its time found no room among the guards.
        let is_out = |&(end, at): &(Instant, u64)| {
            end > Instant::now() && (hidden.contains(at) || self.store.contains_at(at))
        };
        while loans.back().is_some_and(|loan| !is_out(loan)) {
            loans.pop_back();
        }
        !loans.is_empty()
    }

    /// Only for a block that is new here, or anyone could keep repair away from a saved one.
    pub(super) fn note_arrival(&self, address: &BlockAddress, reason: Reason) {
        match reason {
            Reason::Stage => {
                let due = Instant::now() + self.grid().wait_past(STAGED_FOR);
                let (tracks_reuse, mut state) =
                    (self.tracks_reuse(address), self.publishing.lock());
                state.hidden.hide(address, due);
                if tracks_reuse {
                    state.fresh.note_upload(address.stripe);
                }
            }
            Reason::Seal(turn) => {
                let (due, position) = (self.moment_of(turn), address.position());
                let is_loan = !self.is_among_first(1, position);
                let mut state = self.publishing.lock();
                state.hidden.hide(address, due);
                state.hidden.seal(address.stripe, due);
                state.loans.extend(is_loan.then_some((due + HANDOVER_TIME, position)));
                if state.loans.len() > LOANS_MAX {
                    state.loans.pop_front();
                }
            }
            Reason::Place | Reason::Repair => {}
        }
    }

    pub(super) fn seal(&self, address: &BlockAddress, sealing: Sealing) {
        let (stripe, tracks_reuse) = (address.stripe, self.tracks_reuse(address));
        let mut state = self.publishing.lock();
        if tracks_reuse && sealing != Sealing::No {
            state.fresh.note_seal(&stripe);
        }
        match sealing {
            Sealing::No => {}
            Sealing::Now => {
                let shown = state.hidden.unstage(stripe);
                if !state.hidden.has_stripe(&stripe) {
                    state.fresh.note_handover(stripe);
                }
                for block in shown.into_iter().flat_map(|shown| shown.blocks) {
                    self.notify(Notice::Kept { position: block.position(), reason: Reason::Place });
                }
            }
            Sealing::At(turn) => {
                let due = self.moment_of(turn);
                // Its staging has run out, but it still becomes fresh only at a handover.
                if state.fresh.is_upload(&stripe) {
                    state.hidden.note(stripe, due);
                }
                state.hidden.seal(stripe, due);
            }
        }
    }

    /// Shows the blocks whose time has come, and has repair take them to the guards.
    pub(super) async fn hand_over(&self) {
        let due = {
            let mut state = self.publishing.lock();
            let due = state.hidden.take_due();
            let new = due.iter().filter(|it| it.is_sealed && state.fresh.note_handover(it.stripe));
            self.metrics.handed_over.inc_by(new.count() as u64);
            due
        };
        let Some(listener) = self.notices.lock().clone() else { return };
        for Shown { blocks, is_hurried, .. } in due {
            for address in blocks {
                let _ = listener.send(Notice::Shown { address, is_hurried }).await;
            }
        }
    }

    /// The date is read only here and the wait is timed without it, so no jump can lengthen one.
    fn moment_of(&self, turn: Turn) -> Instant {
        Instant::now() + self.grid().wait_for(turn)
    }

    fn tracks_reuse(&self, address: &BlockAddress) -> bool {
        address.column == 0 && self.node.house() == Some(House::Courier)
    }
}
