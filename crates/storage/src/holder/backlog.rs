//! Disk work that callers wait for, so that a slow disk can say so at once.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shelf_net::errand::Refusal;
use tokio::time::Instant;

use super::calls::WRITE_CALL_MAX;

/// The jobs of one kind that are under way.
#[derive(Default)]
pub struct Backlog(Mutex<Jobs>);

#[derive(Default)]
struct Jobs {
    next_number: u64,
    /// When each began, by its number.
    began: BTreeMap<u64, Instant>,
}

/// It counts as under way until this is dropped.
pub struct Job<'a> {
    backlog: &'a Backlog,
    number: u64,
}

impl Backlog {
    pub fn begin(&self) -> Job<'_> {
        let mut jobs = self.0.lock();
        let number = jobs.next_number;
        jobs.next_number += 1;
        jobs.began.insert(number, Instant::now());
        Job { backlog: self, number }
    }

    /// Refuses work that the disk would finish only after its caller has given up. "Busy" would have
    /// the caller try again, and "full" would have it tell the publisher that there is no room.
    pub fn check_pace(&self) -> Result<(), Refusal> {
        if self.is_behind() { Err(Refusal::Unreachable) } else { Ok(()) }
    }

    /// Whether a job has outlasted its caller's wait. One that began now would do the same.
    pub fn is_behind(&self) -> bool {
        let jobs = self.0.lock();
        jobs.began.first_key_value().is_some_and(|(_, began)| began.elapsed() > WRITE_CALL_MAX)
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.backlog.0.lock().began.remove(&self.number);
    }
}
