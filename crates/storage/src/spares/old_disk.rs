//! Tells whether this holder has lost the spare copies that it kept, with an empty disk or an old one.
//!
//! It has no list of them. But an old disk lacks saved blocks too, or has an old bookmark.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use shelf_net::{host::Pool, placement, ring::Ring, roster::Roster};

use super::{ROUND, Spares};

/// It has lost enough to matter if one of its blocks in this many was missing.
const MISSING_ONE_IN: usize = 4;
/// Or if its disk has missed this much of the timetable.
const MISSED_TIME: Duration = ROUND.checked_div(3).expect("not zero");

pub struct DiskAge {
    /// Whether it had neither a bookmark nor a saved block at the start. A resize leaves the blocks.
    was_blank: bool,
    first_roster: Arc<Roster>,
    /// That roster's ring, with its silent holders.
    whole_ring: OnceLock<Ring>,
    /// The blocks that it should have had at the start, and that no fallback had in its place.
    missing: AtomicUsize,
    is_old: AtomicBool,
}

impl DiskAge {
    pub fn new(was_blank: bool, first_roster: Arc<Roster>) -> Self {
        let (whole_ring, missing, is_old) = Default::default();
        Self { was_blank, first_roster, whole_ring, missing, is_old }
    }
}

impl Spares {
    /// Whether it has started on an empty or old disk, and so has lost the copies that it kept.
    pub fn was_emptied(&self) -> bool {
        let is_blank = self.disk_age.was_blank && self.keeping.had_copies.get() != Some(&true);
        is_blank || self.disk_age.is_old.load(Relaxed)
    }

    pub(super) fn note_missing(&self, position: u64) {
        let age = &self.disk_age;
        let ring = age.whole_ring.get_or_init(|| age.first_roster.ring().of_admitted());
        // Otherwise it has taken a lost holder's place.
        if placement::is_holder(ring, position, &self.node.id) {
            let missing = age.missing.fetch_add(1, Relaxed) + 1;
            if MISSING_ONE_IN * missing > self.store.len() {
                self.report_old_disk();
            }
        }
    }

    /// Takes in the date by which most holders' copies end. All lag alike if all were down.
    pub(super) fn compare_age_with(&self, usual: Duration) {
        let own = self.bookmark.lock().steady_date;
        if !own.is_zero() && own + MISSED_TIME < usual {
            self.report_old_disk();
        }
    }

    fn report_old_disk(&self) {
        if self.are_in_use() && !self.was_emptied() && !self.disk_age.is_old.swap(true, Relaxed) {
            let repair = self.repair.clone();
            self.node.host.spawn(Pool::Work, async move { repair.announce_old_disk().await });
        }
    }
}
