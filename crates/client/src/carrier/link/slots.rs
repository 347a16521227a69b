//! What a link remembers of each path through its guard.

use shelf_net::time::Instant;

use super::circuit::Circuit;
use crate::carrier::{
    paths::Path,
    timing::{self, FULL_FOR},
};

/// One for each of today's paths.
#[derive(Default)]
pub struct Slots(Vec<Slot>);

/// One path, and how its circuits have fared.
#[derive(Clone, Copy)]
pub struct Slot {
    pub path: Path,
    pub retry_at: Instant,
    pub failures: u32,
    /// Its latest failure, unless a circuit on it has brought cells since.
    pub failed_at: Option<Instant>,
    /// A hop had no room. Until then the path is run only in place of one that has failed.
    pub full_until: Instant,
}

impl Slots {
    pub fn iter(&self) -> impl Iterator<Item = &Slot> {
        self.0.iter()
    }

    /// Replaces the paths. Those that stay keep their records.
    pub fn set_paths(&mut self, paths: Vec<Path>, now: Instant) {
        let slot = |path| {
            self.get(&path).copied().unwrap_or(Slot {
                path,
                retry_at: now,
                failures: 0,
                failed_at: None,
                full_until: now,
            })
        };
        self.0 = paths.into_iter().map(slot).collect();
    }

    /// Notes the end of a circuit, and whether its path is to `blame`.
    pub fn closed(&mut self, circuit: &Circuit, blame: bool, now: Instant) {
        let Some(slot) = self.get_mut(&circuit.path) else { return };
        if circuit.pulse.has_served() {
            (slot.failures, slot.failed_at) = (0, None);
        }
        if blame && !circuit.is_draining() && !circuit.was_let_down() {
            if circuit.lacked_room() {
                slot.full_until = now + FULL_FOR;
            }
            slot.failures += 1;
            // Such a path works, and another guard's relays would have no more room to run one.
            let lacked_room = circuit.is_sending() && slot.full_until > now;
            slot.failed_at = (!lacked_room).then_some(now);
        }
        slot.retry_at = now + timing::rebuild_after(slot.failures);
    }

    /// Notes that a hop of `path` had no room.
    pub fn refused(&mut self, path: &Path, now: Instant) {
        if let Some(slot) = self.get_mut(path) {
            slot.full_until = now + FULL_FOR;
        }
    }

    pub fn was_full(&self, path: &Path, now: Instant) -> bool {
        self.get(path).is_some_and(|slot| slot.full_until > now)
    }

    fn get(&self, path: &Path) -> Option<&Slot> {
        self.0.iter().find(|slot| slot.path == *path)
    }

    fn get_mut(&mut self, path: &Path) -> Option<&mut Slot> {
        self.0.iter_mut().find(|slot| slot.path == *path)
    }
}
