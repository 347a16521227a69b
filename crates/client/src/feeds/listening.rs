//! Picks the followed feeds out of the broadcast, and asks its index whether anything is missing.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::{
    broadcast::{LatestNotice, Standing},
    notices::ReleaseTimes,
    time::{Instant, sleep},
};

use super::{Shared, library::Library, lookups::Hold, tasks::FRESH_FOR};

/// It also bounds how many forgeries a guard can have checked, whose cost could show a follow (R20).
const INTERVAL: Duration = Duration::from_millis(200);
/// A visit has brought the recent titles by this time after its start.
const BROADCAST_FIRST: Duration = Duration::from_secs(5);

/// Why a feed is followed in this run.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    /// The reader has just asked for it.
    Asked,
    Kept,
    FrontPage,
}

/// Runs for as long as the client does.
pub(super) async fn listen(shared: Arc<Shared>) {
    let mut changes = shared.changes.subscribe();
    loop {
        while shared.library.lock().feeds.is_empty() {
            let _ = changes.changed().await;
        }
        sleep(INTERVAL).await;
        if shared.library.lock().listen() {
            shared.change(|_| ());
        }
    }
}

impl Library {
    /// Says whether anything has changed.
    pub(super) fn listen(&mut self) -> bool {
        let (carrier, mut has_changed) = (self.client.carrier().clone(), false);
        let (now, time, heard) = (Instant::now(), self.time(), carrier.heard());
        let (serial, index, woke_at) = (heard.serial, heard.index.clone(), heard.woke_at);
        let news = self.feeds.values_mut().map(|feed| {
            let last = feed.serial.replace(serial);
            (heard.since(feed.address.id(), last.unwrap_or(0)), last.is_some())
        });
        let (news, is_late) = (Vec::from_iter(news), heard.is_index_late());
        let listened = heard.hears_since.map_or(Duration::ZERO, |it| it.elapsed());
        drop(heard);
        if std::mem::replace(&mut self.woke_at, woke_at) != woke_at {
            self.hold_all();
            has_changed = true;
        }
        let (spread, mut has_news) = (self.period() / 5, false);
        for (feed, (latest, is_live)) in self.feeds.values_mut().zip(news) {
            for heard in latest {
                let is_fresh = is_live
                    && heard.release_time().saturating_add(FRESH_FOR.as_secs()) >= time.as_secs();
                let release_time = heard.release_time();
                let is_new = match heard {
                    LatestNotice::Brief(brief) => feed.hear_brief(brief, is_fresh.then_some(now)),
                    LatestNotice::Whole(notice) => feed.hear(&notice, is_fresh.then_some(now)),
                };
                // A clock that is behind must not pass an old notice off as a new one.
                let age = Duration::from_secs(time.as_secs().abs_diff(release_time));
                if is_new && is_fresh && age < listened.saturating_sub(BROADCAST_FIRST) {
                    feed.lookups.hold.news_from.get_or_insert(release_time);
                }
                has_news |= is_new;
            }
            let (id, known) = (feed.address.id(), feed.state.zip(feed.release_time()));
            let standing = index
                .as_ref()
                .map_or(Standing::Unknown, |it| it.standing(id, known, time.as_secs()));
            let is_empty = standing == Standing::Current && known.is_none();
            feed.count_as_new_after(if is_empty { Some(0) } else { feed.release_time() });
            // A guard must not choose the moment of a lookup.
            let delay = || spread.mul_f64(carrier.host().rng().random());
            has_changed |= feed.lookups.judge((standing, is_late), now, delay);
        }
        if has_news {
            self.allot_memory();
        }
        has_changed || has_news
    }

    /// Draws when a feed may first be asked about. Reads that followed each start would give the
    /// follow away to a watcher of the line and any holder (R20).
    pub(super) fn hold(&self, cause: Cause) -> Hold {
        let carrier = self.client.carrier();
        let (start, delay) = (self.woke_at, self.period().mul_f64(carrier.host().rng().random()));
        let [lookups, pages, stories] = match cause {
            // The time of asking shows, as it does for a key. A visit can fetch a story when opened.
            Cause::Asked => {
                [Duration::ZERO, Duration::ZERO, delay * u32::from(!carrier.is_steady())]
            }
            Cause::Kept => [delay / 5, delay, delay],
            Cause::FrontPage => [delay / 10; 3],
        };
        let lookups = start + BROADCAST_FIRST + lookups;
        let index_wait =
            if matches!(cause, Cause::Kept) { self.period() / 2 } else { Duration::ZERO };
        Hold {
            lookups,
            blind_lookups: lookups + index_wait,
            pages: start + pages,
            stories: start + stories,
            news_from: None,
        }
    }

    fn hold_all(&mut self) {
        let cause = |it| if self.is_front_page(it) { Cause::FrontPage } else { Cause::Kept };
        let holds = Vec::from_iter(self.feeds.keys().map(|it| self.hold(cause(it))));
        self.feeds.values_mut().zip(holds).for_each(|(feed, hold)| feed.lookups.restart(hold));
    }

    /// The network's time since 1970, as far as it is known.
    pub(super) fn time(&self) -> Duration {
        self.client.carrier().heard().time(self.client.carrier().host().unix_time())
    }

    /// Ten minutes, but less on a test network.
    pub(super) fn period(&self) -> Duration {
        ReleaseTimes::period(&self.client.carrier().directory().network())
    }
}
