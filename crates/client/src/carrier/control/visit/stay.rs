//! A visit's time with one guard: how often its link has broken, and its detours in search of ushers.

use std::collections::VecDeque;

use shelf_net::lane::Lane;

use crate::carrier::{
    control::{Ushers, guards::GuardSet},
    paths::Guard,
};

/// A guard whose visit's link has broken this often is taken to have refused.
const BREAKS_MAX: u32 = 3;
/// A visit tries so many other guards if its own reaches no usher.
const DETOURS_MAX: usize = 2;

pub struct Stay {
    /// The steady link's guard.
    pub guard: Guard,
    /// The one that the visit's link goes to: the same, unless it is on a detour.
    pub via: Guard,
    pub ushers: Ushers,
    /// The lane that its latest dial asked for.
    pub asked: Lane,
    pub breaks: u32,
    detours: VecDeque<Guard>,
}

impl Stay {
    pub fn new(guard: Guard, lane: Lane, guards: &GuardSet) -> Self {
        Self {
            guard,
            via: guard,
            ushers: Ushers::Expected,
            asked: lane,
            breaks: 0,
            detours: guards.others(&guard).into_iter().take(DETOURS_MAX).collect(),
        }
    }

    pub fn has_broken_too_often(&self) -> bool {
        self.breaks >= BREAKS_MAX
    }

    pub fn is_on_detour(&self) -> bool {
        self.via != self.guard
    }

    /// Turns to the next guard, since each has other ushers. After the last it comes back for good.
    pub fn take_detour(&mut self) {
        let next = self.detours.pop_front();
        self.via = next.unwrap_or(self.guard);
        self.ushers = if next.is_some() { Ushers::Sought } else { Ushers::Awaited };
    }
}
