//! The holders that have lately answered pings but not a write, as with a slow disk.
//!
//! They are still asked, so one that has recovered signs as before. Only the wait for them is short.

use std::time::Duration;

use parking_lot::Mutex;
use shelf_net::{identity::ServerId, safety::FleetSize};
use shelf_node::expiring::Expiring;

/// A holder that stays slow costs one full wait in this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

pub struct Stalls(Mutex<Expiring<ServerId, ()>>);

impl Stalls {
    pub fn new() -> Self {
        Self(Mutex::new(Expiring::new(usize::MAX, REMEMBERED_FOR)))
    }

    /// It keeps a tenth of the fleet at most. When all disks are slow, further copies would only
    /// add to the load.
    pub fn note(&self, holder: ServerId, fleet: FleetSize) {
        let mut stalls = self.0.lock();
        stalls.insert(holder, ());
        stalls.truncate(fleet.tenth_with_margin());
    }

    pub fn contains(&self, holder: &ServerId) -> bool {
        self.0.lock().get(holder).is_some()
    }
}
