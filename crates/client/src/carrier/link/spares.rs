//! Which legs a visit keeps beside those that run.
//!
//! One has their usher and middle, and takes over when a courier fails. Two pairs share neither, and
//! take over when one of those does (B3021).

use shelf_net::{lane::CIRCUITS_PER_LINK, time::Instant};

use super::legs::Legs;
use crate::carrier::paths::{LEGS_PER_VISIT, Path};

/// How a path stands to that of the running legs, most wanted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kinship {
    /// It could run beside them, as any path can while none runs.
    Same,
    Apart,
    /// It has their usher or their middle, and so may fail with them.
    Overlapping,
}

/// The best path that has no leg, and may have one by `now`.
pub fn next_path(legs: &Legs, now: Instant) -> Option<Path> {
    let is_free = |path| legs.count(|it| it.path == path) == 0;
    let due = legs.slots.iter().filter(|it| it.retry_at <= now && is_free(it.path));
    let due = due.filter(|it| legs.may_build(&it.path, now));
    let is_surplus = |path: &Path| {
        !legs.may_run(path) && legs.count(|it| it.path.has_leg_of(path)) >= CIRCUITS_PER_LINK
    };
    let best = due.min_by_key(|it| (kinship(legs, &it.path), is_surplus(&it.path), it.failures));
    best.map(|slot| slot.path)
}

/// On a link that has no place left: a spare that should make way for a pair that is wanted more.
pub fn in_the_way(legs: &Legs, now: Instant) -> Option<Path> {
    if legs.circuits.len() < LEGS_PER_VISIT {
        return None;
    }
    let wanted = kinship(legs, &next_path(legs, now)?);
    if legs.count(|it| kinship(legs, &it.path) == wanted) >= CIRCUITS_PER_LINK {
        return None;
    }
    let paths = legs.circuits.values().map(|it| it.path);
    paths.filter(|it| kinship(legs, it) > wanted).max_by_key(|it| kinship(legs, it))
}

fn kinship(legs: &Legs, path: &Path) -> Kinship {
    let overlaps = |running: &Path| {
        running.middle == path.middle || running.usher.is_some() && running.usher == path.usher
    };
    if legs.may_run(path) {
        Kinship::Same
    } else if legs.count(|it| it.is_running() && overlaps(&it.path)) > 0 {
        Kinship::Overlapping
    } else {
        Kinship::Apart
    }
}
