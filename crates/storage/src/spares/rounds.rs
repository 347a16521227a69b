//! Follows the timetable over this holder's blocks: first what is due now, then any backlog, and
//! then the rounds that it is to [run ahead](super::watching).

use std::{ops::Range, time::Duration};

use tokio::time::{Instant, sleep, timeout_at};

use super::{Due, Spares, giving::BATCH_MAX, lead::median, timetable::ROUNDS_KEPT};

const REPAIR_PAUSE: Duration = Duration::from_secs(5);
const DATE_PAUSE: Duration = Duration::from_millis(500);
/// How often it gives what has become due, and writes the bookmark.
const PASS_EVERY: Duration = Duration::from_secs(600);

impl Spares {
    pub(super) async fn run_rounds(&self) {
        self.until(|| self.has_begun_giving()).await;
        loop {
            self.until_date_is_known().await;
            let end = Instant::now() + PASS_EVERY;
            let date = self.date();
            self.bookmark.lock().plan(date);
            while self.give_towards(Due::at(date)).await {}
            while Instant::now() < end && self.give_from_backlog().await {}
            while Instant::now() < end && self.give_ahead(date).await {}
            self.save_bookmark().await;
            if timeout_at(end, self.watching.news.notified()).await.is_ok() {
                self.save_bookmark().await;
            }
        }
    }

    pub(super) async fn until_date_is_known(&self) {
        let mut pause = DATE_PAUSE;
        while !self.check_date().await {
            sleep(pause).await;
            pause = self.grace().min(2 * pause);
        }
    }

    /// Each of these three takes one step, and returns false if there was none to take.
    async fn give_towards(&self, end: Due) -> bool {
        let copies = {
            let mut bookmark = self.bookmark.lock();
            let mut left = bookmark.given_to..end;
            let copies = self.take_copies(&mut left);
            bookmark.given_to = left.start;
            copies
        };
        self.give_step(copies).await
    }

    async fn give_from_backlog(&self) -> bool {
        let ended = Due::at(self.date()).rounds_earlier(ROUNDS_KEPT);
        let copies = {
            let backlog = &mut self.bookmark.lock().backlog;
            let copies = backlog.as_mut().and_then(|it| self.take_copies(&mut it.current));
            *backlog = backlog.take().and_then(|it| it.left_after(ended));
            copies
        };
        self.give_step(copies).await
    }

    async fn give_ahead(&self, date: Duration) -> bool {
        let (given_to, target) = {
            let bookmark = self.bookmark.lock();
            (bookmark.given_to, bookmark.target(date))
        };
        if given_to >= target && self.inheriting.earliest_owed().is_none() {
            return false;
        }
        // A block that repair brought after the bookmark had passed it would miss its copy.
        if self.repair.is_busy() || self.watching.has_news_within(self.grace()) {
            sleep(REPAIR_PAUSE.min(self.grace())).await;
        } else if !self.give_inherited().await
            && !self.give_towards(self.taken_up_to(target, date).await).await
        {
            sleep(self.grace()).await;
        }
        true
    }

    /// How much of what is due before `target` most keepers would take. They take one round more
    /// than they give, and a copy that they refused would be skipped.
    async fn taken_up_to(&self, target: Due, date: Duration) -> Due {
        let surely = Due::at(date).rounds_later(1);
        if self.bookmark.lock().given_to < surely {
            return target.min(surely);
        }
        let Some(leads) = self.take_bearings().await else { return surely };
        let theirs = median(leads.iter().map(|it| Due::at(it.applied_to(date))));
        theirs.map_or(target, |it| target.min(it.rounds_later(1)))
    }

    /// Takes the first copies out of `range`, unless it is empty.
    pub(super) fn take_copies(&self, range: &mut Range<Due>) -> Option<Vec<Due>> {
        if range.is_empty() {
            return None;
        }
        let Due { round, position: first } = range.start;
        let mut last = if round < range.end.round { u64::MAX } else { range.end.position - 1 };
        let positions = self.store.positions_after(first..=last, BATCH_MAX);
        if positions.len() == BATCH_MAX {
            last = positions[BATCH_MAX - 1];
        }
        range.start = Due { round, position: last }.next();
        Some(positions.into_iter().map(|position| Due { round, position }).collect())
    }

    pub(super) async fn give_step(&self, copies: Option<Vec<Due>>) -> bool {
        let Some(copies) = copies else { return false };
        *self.giving.in_hand.lock() = copies.first().copied();
        let copies = self.own_copies(copies).await;
        if !copies.is_empty() {
            self.until_most_keepers_answer().await;
            self.give_all(copies).await;
            self.save_bookmark().await;
        }
        *self.giving.in_hand.lock() = None;
        true
    }

    /// Up to where every copy has reached a keeper, but for the backlog.
    pub(super) fn all_given_to(&self) -> Due {
        let (given_to, in_hand) = (self.bookmark.lock().given_to, *self.giving.in_hand.lock());
        in_hand.into_iter().chain(self.inheriting.earliest_owed()).fold(given_to, Due::min)
    }

    /// Call it only between steps, so that a restart skips no copy.
    async fn save_bookmark(&self) {
        let note = self.bookmark.lock().encode();
        // If it fails, a restart gives some copies twice.
        let _ = self.on_disk(move |store| store.set_spare_note(&note)).await;
    }
}
