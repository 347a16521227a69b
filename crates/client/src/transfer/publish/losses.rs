//! What one run of a publish tells the next about stripes that could not be sealed.
//!
//! Asking again would not do. Liars who have signed for a block and dropped it still say that they
//! have it, so the next run would keep the stripe and fail as the last did.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shelf_format::StripeName;
use shelf_net::identity::ServerId;

/// Giving up a randomizer costs a token, so one courier's word is not enough (R24).
const COURIERS_TO_GIVE_UP: usize = 2;

#[derive(Default)]
pub(super) struct Losses {
    /// The couriers that have said of each stripe that too little of it is there to seal.
    missed_by: Mutex<BTreeMap<StripeName, BTreeSet<ServerId>>>,
    stored_by: Mutex<BTreeMap<StripeName, ServerId>>,
}

impl Losses {
    pub(super) fn note_missed(&self, name: StripeName, courier: ServerId) {
        self.missed_by.lock().entry(name).or_default().insert(courier);
    }

    pub(super) fn note_found(&self, name: &StripeName) {
        self.missed_by.lock().remove(name);
    }

    pub(super) fn note_stored(&self, name: StripeName, courier: ServerId) {
        self.note_found(&name);
        self.stored_by.lock().insert(name, courier);
    }

    /// One courier's word is enough to upload a stripe again, which is free.
    pub(super) fn is_missed(&self, name: &StripeName) -> bool {
        self.missed_by.lock().contains_key(name)
    }

    /// Whether nothing may be stacked on the stripe any more.
    pub(super) fn is_given_up(&self, name: &StripeName) -> bool {
        self.missed_by.lock().get(name).is_some_and(|it| it.len() >= COURIERS_TO_GIVE_UP)
    }

    /// The stripes that are given up, and are not this publish's own.
    pub(super) fn randomizers(&self) -> BTreeSet<StripeName> {
        let missed = Vec::from_iter(self.missed_by.lock().keys().copied());
        let is_own = |name: &StripeName| self.stored_by.lock().contains_key(name);
        missed.into_iter().filter(|name| self.is_given_up(name) && !is_own(name)).collect()
    }

    /// The courier that stored the stripe, if that has gone missing since.
    pub(super) fn lost_by(&self, name: &StripeName) -> Option<ServerId> {
        self.is_missed(name).then(|| self.stored_by.lock().get(name).copied())?
    }
}
