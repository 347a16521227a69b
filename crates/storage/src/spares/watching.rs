//! Decides when a holder runs ahead of the timetable.
//!
//! Nobody knows which copies a lost keeper had, or a raider could ask the same of a live one. So
//! after a loss every block gets its next copy early. That erases nothing, and in the long run
//! costs no traffic, since that copy is then not given when it is due.

use std::{mem, time::Duration};

use parking_lot::Mutex;
use shelf_net::{placement::HOLDER_HOUSES, roster::Roster};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{HOLDERS_TOO_FEW, ROUND, Spares, can_hide, losses::Losses};

/// A holder that is new or was emptied has missed the losses so far, its own included. So it asks
/// the others how far ahead they are, in each of its first few grace periods.
const FIRST_POLLS: u32 = 4;
/// A holder that was itself away has missed that loss. So all ask after each change of the roster.
const POLLS_AFTER_A_CHANGE: u32 = 2;
/// Otherwise that only mends what it has judged differently.
const POLL_EVERY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Watching {
    /// Says that the bookmark has changed.
    pub news: Notify,
    changed_at: Mutex<Option<Instant>>,
    /// When its lead last grew.
    pub moved_on_at: Mutex<Option<Instant>>,
}

impl Watching {
    /// If so, repair has yet to bring the blocks to those who took the lost holders' places.
    pub fn has_news_within(&self, time: Duration) -> bool {
        self.changed_at.lock().is_some_and(|at| at.elapsed() < time)
    }
}

impl Spares {
    pub(super) async fn watch_keepers(&self) {
        self.until(|| self.has_begun_giving()).await;
        let directory = &self.node.directory;
        let (mut generation, mut losses) =
            (directory.generation(), Losses::new(directory.current()));
        self.note_crossing();
        self.until_date_is_known().await;
        let mut polls_left = if self.has_run_before { 0 } else { FIRST_POLLS };
        let (mut is_restart, mut polled_at) = (self.has_run_before, Instant::now());
        let mut rounds_adopted = 0;
        loop {
            sleep(self.grace()).await;
            self.check_date().await;
            let before = self.bookmark.lock().clone();
            if mem::take(&mut is_restart) {
                rounds_adopted = self.catch_up_on(&mut losses).await;
            }
            // The others may have heard of this loss first.
            for _ in mem::take(&mut rounds_adopted)..self.rounds_for(&mut losses) {
                self.bookmark.lock().run_ahead(self.date());
            }
            self.note_crossing();
            if self.bookmark.lock().lead.ahead_until != before.lead.ahead_until {
                *self.watching.moved_on_at.lock() = Some(Instant::now());
            }
            if mem::replace(&mut generation, directory.generation()) != generation {
                polls_left = polls_left.max(POLLS_AFTER_A_CHANGE);
            }
            if polls_left > 0 || polled_at.elapsed() > POLL_EVERY {
                (polls_left, polled_at) = (polls_left.saturating_sub(1), Instant::now());
                rounds_adopted = self.keep_up_with_others().await;
            }

            let (date, after) = (self.date(), self.bookmark.lock().clone());
            if after.is_crossing != before.is_crossing {
                // A fleet that has just settled has no repair to wait for.
                self.watching.news.notify_one();
            } else if after.target(date) != before.target(date) {
                *self.watching.changed_at.lock() = Some(Instant::now());
                self.watching.news.notify_one();
            }
        }
    }

    /// Makes up for the losses that a restart has made this holder forget, or miss. Returns the
    /// rounds that it has taken from the others.
    async fn catch_up_on(&self, losses: &mut Losses) -> u32 {
        let rounds_adopted = self.keep_up_with_others().await;
        // Otherwise they have been counted already.
        if self.bookmark.lock().lead.rounds_kept_ahead(self.date()) == 0 {
            losses.count_the_absent();
        }
        rounds_adopted
    }

    /// A block's holders give in turns, so they must be equally far ahead. Returns by how many
    /// rounds it has moved on.
    async fn keep_up_with_others(&self) -> u32 {
        let Some(others) = self.take_bearings().await else { return 0 };
        let (date, lead) = (self.date(), &mut self.bookmark.lock().lead);
        let before = lead.applied_to(date);
        lead.keep_up_with(&others, date);
        (lead.applied_to(date) - before).div_duration_f64(ROUND).round() as u32
    }

    /// A fleet's first copies are given while its blocks move, so many fall between their old
    /// holder and their new one. Once the blocks lie still, all get three more.
    fn note_crossing(&self) {
        let (roster, date) = (self.node.directory.current(), self.date());
        let mut bookmark = self.bookmark.lock();
        if roster.is_growing() || !roster.waiting().is_empty() {
            bookmark.is_crossing |=
                can_hide(&roster) && settled_holders(&roster) <= HOLDERS_TOO_FEW;
        } else if mem::take(&mut bookmark.is_crossing) {
            bookmark.lead.renew_all(date);
        }
    }
}

fn settled_holders(roster: &Roster) -> usize {
    let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.admitted_in(*house));
    holders.filter(|it| !roster.is_new(&it.id())).count()
}
