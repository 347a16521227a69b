//! A guard's [broadcast](shelf_net::broadcast), and each link's place in it.
//!
//! Nothing that a client sends has a part in this, and a link holds one feed's latest notices at most.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use shelf_format::feed::{FeedId, Notice};
use shelf_net::{
    broadcast::{Item, LatestNotice, Row, Rows, Seal},
    wire,
};
use tokio::time::Instant;

const ROWS_PER_ITEM: usize = 96;
const LOG_MAX: usize = 2048;
/// A link that is too slow for all the news skips what is older. The index shows what it has missed.
const NEWS_KEPT_FOR: Duration = Duration::from_secs(120);

/// A feed's latest release time, and its id.
type Place = (u64, FeedId);

/// All items are encoded.
#[derive(Default)]
pub struct Bulletin {
    release_times: BTreeMap<FeedId, u64>,
    latest: BTreeMap<Place, Vec<Bytes>>,
    news: Log<(Instant, Place)>,
    rows: Arc<[Row]>,
    changes: Log<Bytes>,
    /// With the number of their round.
    seals: (u64, Bytes),
}

/// The latest entries, numbered from the first that there ever was.
struct Log<T> {
    entries: VecDeque<T>,
    end: u64,
}

/// What one link has yet to be sent.
pub struct Cursor {
    news: u64,
    /// The feeds before this.
    backlog: Place,
    /// The rest of a feed's latest notices.
    latest: Vec<Bytes>,
    changes: u64,
    /// The rows from this on.
    rows: Option<Row>,
    round: u64,
    /// The round in which the link began.
    first_round: u64,
    /// How many more bytes have gone to notices than to the index, while both had some waiting.
    lead: isize,
}

impl Bulletin {
    pub(super) fn set_latest(&mut self, feed: FeedId, notices: &[&Notice]) {
        let latest = Vec::from_iter(notices.iter().map(|notice| {
            let brief = notice.brief().filter(|_| notices.len() == 1).map(LatestNotice::Brief);
            encode(&Item::Head(
                brief.unwrap_or_else(|| LatestNotice::Whole(Box::new((*notice).clone()))),
            ))
        }));
        let old = self.release_times.remove(&feed).and_then(|it| self.latest.remove(&(it, feed)));
        let Some(release_time) = notices.iter().map(|it| it.edition).max() else { return };
        if old.as_ref() != Some(&latest) {
            self.news.push((Instant::now(), (release_time, feed)));
        }
        self.release_times.insert(feed, release_time);
        self.latest.insert((release_time, feed), latest);
    }

    /// `changes` are the rows that only the last index had, or only this one.
    pub(super) fn set_index(
        &mut self,
        rows: Arc<[Row]>,
        changes: Vec<Row>,
        hour: u64,
        seals: Vec<Seal>,
    ) {
        let (added, removed): (Vec<_>, _) =
            changes.iter().partition(|it| rows.binary_search(it).is_ok());
        for (rows, item) in [(removed, Item::Remove as fn(Rows) -> Item), (added, Item::Add)] {
            for some in rows.chunks(ROWS_PER_ITEM) {
                self.changes.push(encode(&item(Rows::new(some.iter().copied()))));
            }
        }
        (self.rows, self.seals) = (rows, (self.seals.0 + 1, encode(&Item::Seals { hour, seals })));
    }

    /// For a new link.
    pub fn cursor(&self) -> Cursor {
        Cursor {
            news: self.news.end,
            backlog: (u64::MAX, FeedId([0; 16])),
            latest: Vec::new(),
            changes: self.changes.end,
            rows: Some(0),
            round: 0,
            first_round: self.seals.0,
            lead: 0,
        }
    }

    /// A link's next item. Notices and the first index share its room equally. Later changes go first,
    /// so that a link that is too narrow for all the news still learns what it lacks.
    pub fn next(&self, cursor: &mut Cursor, now: Instant) -> Option<Bytes> {
        if cursor.rows.is_none() {
            return self.next_of_index(cursor).or_else(|| self.next_notice(cursor, now));
        }
        let is_notices_turn = cursor.lead <= 0;
        let next = |cursor: &mut Cursor, of_notices| match of_notices {
            true => self.next_notice(cursor, now),
            false => self.next_of_index(cursor),
        };
        let Some(item) = next(cursor, is_notices_turn) else {
            return next(cursor, !is_notices_turn);
        };
        cursor.lead += item.len() as isize * if is_notices_turn { 1 } else { -1 };
        Some(item)
    }

    /// What is new since the link began, and else the newest of the rest.
    fn next_notice(&self, cursor: &mut Cursor, now: Instant) -> Option<Bytes> {
        cursor.news = cursor.news.max(self.news.start());
        while cursor.latest.is_empty() {
            let latest = if let Some((time, place)) = self.news.read(&mut cursor.news) {
                self.latest.get(place).filter(|_| now < *time + NEWS_KEPT_FOR)
            } else {
                let (place, latest) = self.latest.range(..cursor.backlog).next_back().unzip();
                cursor.backlog = place.copied().unwrap_or((0, FeedId([0; 16])));
                Some(latest?)
            };
            cursor.latest = latest.cloned().unwrap_or_default();
        }
        cursor.latest.pop()
    }

    /// Changes go first, so the rows that the link has been sent are always the current ones.
    fn next_of_index(&self, cursor: &mut Cursor) -> Option<Bytes> {
        if cursor.changes < self.changes.start() {
            (cursor.changes, cursor.rows) = (self.changes.end, Some(0));
            return Some(encode(&Item::Clear));
        }
        if let Some(change) = self.changes.read(&mut cursor.changes) {
            return Some(change.clone());
        }
        // A slow link gets seals before it has all rows, since its client may have those from a visit.
        let (round, seals) = &self.seals;
        if (cursor.round == *round || *round < cursor.first_round + 2)
            && let Some(from) = cursor.rows.take()
            && let rest @ [_, ..] = &self.rows[self.rows.partition_point(|it| *it < from)..]
        {
            cursor.rows = rest.get(ROWS_PER_ITEM).copied();
            return Some(encode(&Item::Add(Rows::new(rest.iter().copied().take(ROWS_PER_ITEM)))));
        }
        (std::mem::replace(&mut cursor.round, *round) != *round).then(|| seals.clone())
    }
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), end: 0 }
    }
}

impl<T> Log<T> {
    fn push(&mut self, entry: T) {
        if self.entries.len() == LOG_MAX {
            self.entries.pop_front();
        }
        self.entries.push_back(entry);
        self.end += 1;
    }

    fn start(&self) -> u64 {
        self.end - self.entries.len() as u64
    }

    fn read(&self, at: &mut u64) -> Option<&T> {
        self.entries.get(at.checked_sub(self.start())? as usize).inspect(|_| *at += 1)
    }
}

fn encode(item: &Item) -> Bytes {
    wire::encode(item).into_boxed_slice().into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use shelf_net::broadcast::differences;

    use super::*;

    /// B620.
    #[test]
    fn a_link_that_needs_hours_for_the_rows_gets_seals_meanwhile() {
        let (mut bulletin, rows) = (Bulletin::default(), Arc::from_iter(0..50_000));
        let mut cursor = bulletin.cursor();
        let seals = [(); 4].map(|()| {
            bulletin.set_index(Arc::clone(&rows), Vec::new(), 0, Vec::new());
            let items = std::iter::from_fn(|| bulletin.next(&mut cursor, Instant::now())).take(3);
            items.filter(|it| matches!(wire::decode(it), Ok(Item::Seals { .. }))).count()
        });
        assert_eq!(seals, [0, 1, 1, 1]);
    }

    #[test]
    fn a_link_of_any_speed_has_or_awaits_the_signed_rows_whenever_seals_come() {
        let (mut rng, mut bulletin) = (StdRng::seed_from_u64(1), Bulletin::default());
        let mut rows = BTreeSet::from_iter((0..1000).map(|_| rng.random_range(0..3000)));
        // Each has its cursor, its rows, and how often it was sent seals and was cleared.
        let mut links = [(); 3].map(|()| (bulletin.cursor(), BTreeSet::new(), [0; 2]));
        for round in 0..1500 {
            for row in [(); 8].map(|()| rng.random_range(0..3000)) {
                _ = rows.remove(&row) || rows.insert(row);
            }
            let new = Vec::from_iter(rows.iter().copied());
            bulletin.set_index(new[..].into(), differences(&bulletin.rows, &new), 0, Vec::new());
            let speeds = [100, 4, if (20..1400).contains(&round) { 0 } else { 4 }];
            for ((cursor, has, counts), speed) in links.iter_mut().zip(speeds) {
                for _ in 0..speed {
                    let Some(item) = bulletin.next(cursor, Instant::now()) else { break };
                    let to_come = cursor.rows.into_iter().flat_map(|from| rows.range(from..));
                    match wire::decode(&item).unwrap() {
                        Item::Add(some) => has.extend(some.iter()),
                        Item::Remove(some) => some.iter().for_each(|it| _ = has.remove(&it)),
                        Item::Clear => (*has, counts[1]) = (BTreeSet::new(), counts[1] + 1),
                        _ if *has == rows => counts[0] += 1,
                        _ => assert_eq!(&*has | &to_come.copied().collect(), rows, "round {round}"),
                    }
                }
            }
        }
        assert_eq!(links.map(|(.., it)| (it[0] > 50, it[1])), [(true, 0), (true, 0), (true, 1)]);
    }
}
