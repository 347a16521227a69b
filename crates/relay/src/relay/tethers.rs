//! The legs that this server ushers, by the names that their clients resume them under.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use shelf_circuit::tether::Name;

use super::{
    admission::{Quota, Share},
    hop::Hop,
};
use crate::Limits;

const KEPT_BYTES_MAX: u64 = 128 << 20;

/// Each entry has a place in the quota of circuits, which bounds them.
pub struct Tethers {
    legs: Mutex<BTreeMap<Name, Weak<Hop>>>,
    /// For the cells that running legs keep in case they must send them again.
    kept_bytes: Quota,
}

impl Tethers {
    /// A port of over 1 Gbit/s gets a second of its rate. Ushering takes about half of a port, and
    /// cells are kept for two seconds.
    pub fn new(limits: &Limits) -> Self {
        let kept_bytes = Quota::new(KEPT_BYTES_MAX.max(limits.bandwidth.unwrap_or(0)));
        Self { legs: Mutex::default(), kept_bytes }
    }

    pub fn add(&self, name: Name, hop: &Arc<Hop>) {
        self.legs.lock().insert(name, Arc::downgrade(hop));
    }

    pub fn remove(&self, name: &Name) {
        self.legs.lock().remove(name);
    }

    pub fn find(&self, name: &Name) -> Option<Arc<Hop>> {
        self.legs.lock().get(name)?.upgrade()
    }

    /// Room to keep so many `bytes` of cells. A leg that gets none runs, but cannot be resumed.
    pub fn room_for(&self, bytes: usize) -> Option<Share> {
        self.kept_bytes.take(bytes as u64)
    }
}
