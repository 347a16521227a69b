//! Follows the timetable over this holder's blocks, and runs ahead of it after a loss.
//!
//! Nobody knows which copies a lost keeper had, or a raider could ask the same of a live one. So
//! after a loss every block gets its next copy early. That erases nothing, and in the long run
//! costs no traffic, since that copy is then not given when it is due.

use std::{mem, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::{Due, Spares, calls::HowFarAhead, giving::BATCH_MAX, losses::Losses};

const REPAIR_PAUSE: Duration = Duration::from_secs(5);
/// How often the bookmark is written while nothing is given.
const SAVE_EVERY: Duration = Duration::from_secs(600);
/// A holder that is new or was emptied has missed the losses so far, its own included. So it asks
/// the others how far ahead they are, in each of its first few grace periods.
const FIRST_POLLS: u32 = 4;

impl Spares {
    pub(super) async fn run_rounds(self: &Arc<Self>) {
        self.until(|| self.has_begun_giving()).await;
        let mut losses = Losses::new(self.node.directory.current());
        let mut polls_left = FIRST_POLLS;
        let mut is_restart = self.has_run_before;
        loop {
            self.give_what_is_due().await;
            self.save_bookmark().await;
            let saved_at = Instant::now();
            while saved_at.elapsed() < SAVE_EVERY {
                sleep(self.grace()).await;
                let lead = self.bookmark.lock().ahead_until;
                if mem::take(&mut is_restart) {
                    self.catch_up_on(&mut losses).await;
                }
                for _ in 0..self.rounds_for(&mut losses) {
                    self.bookmark.lock().run_ahead(self.date());
                }
                if !self.has_run_before && polls_left > 0 {
                    polls_left -= 1;
                    self.keep_up_with_others().await;
                }
                if self.bookmark.lock().ahead_until != lead {
                    self.save_bookmark().await;
                    // Repair has yet to bring the blocks to those who took the lost holders' places.
                    sleep(self.grace()).await;
                    break;
                }
            }
        }
    }

    /// Makes up for the losses that a restart has made this holder forget, or miss.
    async fn catch_up_on(&self, losses: &mut Losses) {
        self.keep_up_with_others().await;
        // Otherwise they have been counted already.
        if self.bookmark.lock().rounds_ahead(self.date()) == 0 {
            losses.count_the_absent();
        }
    }

    async fn keep_up_with_others(&self) {
        if let Some(leads) = self.poll(&HowFarAhead).await {
            self.bookmark.lock().keep_up_with(&leads, self.date());
        }
    }

    async fn give_what_is_due(&self) {
        let date = self.date();
        self.bookmark.lock().skip_ended(date);
        let target = self.bookmark.lock().target(date);
        loop {
            // However long repair takes, the timetable itself goes on (B3821).
            let now = Due::at(self.date()).min(target);
            while let Some(copies) = self.next_step(now) {
                self.give_step(copies).await;
            }
            if self.bookmark.lock().given_to >= target {
                return;
            }
            // A block that repair brought after the bookmark had passed it would miss its copy.
            if timeout(SAVE_EVERY, self.until_repair_rests()).await.is_ok() {
                self.give_step(self.next_step(target).unwrap_or_default()).await;
            }
        }
    }

    async fn until_repair_rests(&self) {
        while self.repair.is_busy() {
            sleep(REPAIR_PAUSE).await;
        }
    }

    async fn give_step(&self, copies: Vec<Due>) {
        let copies = self.own_copies(copies).await;
        if !copies.is_empty() {
            self.until_most_keepers_answer().await;
            self.give_all(copies).await;
            self.save_bookmark().await;
        }
    }

    /// Moves the bookmark towards `target`, and returns the copies that it has passed.
    fn next_step(&self, target: Due) -> Option<Vec<Due>> {
        let mut bookmark = self.bookmark.lock();
        let Due { round, position: first } = bookmark.given_to;
        if bookmark.given_to >= target {
            return None;
        }
        let mut last = if round < target.round { u64::MAX } else { target.position - 1 };
        let positions = self.store.positions_after(first..=last, BATCH_MAX);
        if positions.len() == BATCH_MAX {
            last = positions[BATCH_MAX - 1];
        }
        bookmark.given_to = Due { round, position: last }.next();
        Some(positions.into_iter().map(|position| Due { round, position }).collect())
    }

    /// Call it only between steps, so that a restart skips no copy.
    async fn save_bookmark(&self) {
        let note = self.bookmark.lock().encode();
        // If it fails, a restart gives some copies twice.
        let _ = self.on_disk(move |store| store.set_spare_note(&note)).await;
    }
}
