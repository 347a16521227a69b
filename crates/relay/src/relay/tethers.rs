//! The spare legs that this server ushers, by the names that their clients resume them under.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use shelf_circuit::tether::Name;

use super::hop::Hop;

/// Each entry has a place in the quota of circuits, which bounds them.
#[derive(Default)]
pub struct Tethers(Mutex<BTreeMap<Name, Weak<Hop>>>);

impl Tethers {
    pub fn add(&self, name: Name, hop: &Arc<Hop>) {
        self.0.lock().insert(name, Arc::downgrade(hop));
    }

    pub fn remove(&self, name: &Name) {
        self.0.lock().remove(name);
    }

    pub fn find(&self, name: &Name) -> Option<Arc<Hop>> {
        self.0.lock().get(name)?.upgrade()
    }
}
