//! When each kind of job is due, and whether one is running.

use tokio::time::Instant;

/// The kinds of job of which at most one runs at a time.
#[derive(Clone, Copy)]
pub enum Duty {
    AskGuards,
    Review,
    Survey,
    RemoveSurplus,
    Sweep,
    Announce,
    Scrub,
    ReportDamage,
    Search,
    Rebuild,
}

/// A timer for each [`Duty`].
#[derive(Default)]
pub struct Timers([Timer; Duty::ALL.len()]);

#[derive(Default)]
struct Timer {
    due: Option<Instant>,
    is_running: bool,
}

impl Duty {
    const ALL: [Self; 10] = {
        use Duty::*;
        [
            AskGuards,
            Review,
            Survey,
            RemoveSurplus,
            Sweep,
            Announce,
            Scrub,
            ReportDamage,
            Search,
            Rebuild,
        ]
    };
}

impl Timers {
    /// Has `duty` start at `at` or sooner, but not before a run of it has ended.
    pub fn request(&mut self, duty: Duty, at: Instant) {
        let due = &mut self.0[duty as usize].due;
        *due = Some(due.map_or(at, |due| due.min(at)));
    }

    /// Whether `duty` has been requested for `at` or sooner.
    pub fn is_due_by(&self, duty: Duty, at: Instant) -> bool {
        self.0[duty as usize].due.is_some_and(|due| due <= at)
    }

    /// Whether `duty` has started and not finished.
    pub fn is_running(&self, duty: Duty) -> bool {
        self.0[duty as usize].is_running
    }

    /// The duty that can start first, and when.
    pub fn next(&self) -> Option<(Instant, Duty)> {
        // Whether a gap is worth announcing depends on what the guards say.
        let waits = |duty| {
            self.is_running(duty)
                || matches!(duty, Duty::Announce) && self.is_running(Duty::AskGuards)
        };
        let idle = Duty::ALL.into_iter().filter(|duty| !waits(*duty));
        idle.filter_map(|duty| Some((self.0[duty as usize].due?, duty))).min_by_key(|(due, _)| *due)
    }

    /// Uses up the request for `duty`, and notes whether there was anything to run.
    pub fn start(&mut self, duty: Duty, is_running: bool) {
        self.0[duty as usize] = Timer { due: None, is_running };
    }

    /// Ends a run of `duty`, and requests the next.
    pub fn finish(&mut self, duty: Duty, next: Option<Instant>) {
        self.0[duty as usize].is_running = false;
        next.into_iter().for_each(|at| self.request(duty, at));
    }
}
