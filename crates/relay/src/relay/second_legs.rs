//! A full middle ends one reporter's second leg, so that another can have a first.
//!
//! One fast leg can fill a small middle, and guards cannot know which are full. So after a loss,
//! some clients would keep two legs while others had none.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use shelf_net::lane::Lane;

use super::junction::Junction;

/// For each lane, oldest first.
#[derive(Default)]
pub struct SecondLegs(Mutex<BTreeMap<Lane, Vec<Weak<Junction>>>>);

impl SecondLegs {
    /// Call it once for a leg, as it begins to run.
    pub fn add(&self, lane: Lane, leg: &Arc<Junction>) {
        let mut lanes = self.0.lock();
        let legs = lanes.entry(lane).or_default();
        legs.retain(|it| it.strong_count() > 0);
        legs.push(Arc::downgrade(leg));
    }

    pub fn take_newest(&self, lane: Lane) -> Option<Arc<Junction>> {
        let mut lanes = self.0.lock();
        let legs = lanes.get_mut(&lane)?;
        std::iter::from_fn(|| legs.pop()).find_map(|it| it.upgrade())
    }
}
