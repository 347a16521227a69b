//! Lends a server's spare bandwidth to fast starts, and takes it back for any lane (R23).
//!
//! The first seconds of a fast start are worth the most. So a full guard ends the fast starts that
//! have had the most, before it refuses a new one.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_net::source::Source;
use tokio::time::Instant;

/// No other fast start ends a younger one: it takes about this long to start and fetch a document.
pub const KEPT_FOR: Duration = Duration::from_secs(6);
/// A source that holds more than this part of the room, in at least so many loans, gives way first.
/// A small guard has room for about ten, of which a few often share an address by chance.
const GREEDY_SHARE: u64 = 4;
const GREEDY_LOANS: usize = 4;

/// One server's loans. Rates are bytes sent each second.
#[derive(Clone, Default)]
pub struct Spare {
    lent: Gauge,
    shortened: Counter,
    books: Arc<Mutex<Books>>,
}

#[derive(Default)]
struct Books {
    loans: BTreeMap<u64, Entry>,
    serials: u64,
}

struct Entry {
    rate: u64,
    source: Option<Source>,
    since: Instant,
    is_revoked: Arc<AtomicBool>,
}

/// A lent rate, given back on drop.
pub struct Loan {
    spare: Spare,
    serial: u64,
    is_revoked: Arc<AtomicBool>,
}

impl Spare {
    pub fn register(&self, registry: &mut Registry) {
        let help = "Bytes a second lent to fast starts";
        registry.register("fast_start_rate_bytes", help, self.lent.clone());
        let help = "Links and circuits of fast starts that were ended to make room";
        registry.register("fast_starts_shortened", help, self.shortened.clone());
    }

    pub fn lent(&self) -> u64 {
        self.lent.get() as u64
    }

    /// Lends `rate`, if all loans then fit in `room`. Only a guard, which names the `source`, ends
    /// others for it. A circuit that a middle ended would move, and end another in turn.
    pub fn lend(&self, room: u64, rate: u64, source: Option<Source>) -> Option<Loan> {
        let (books, now) = (&mut *self.books.lock(), Instant::now());
        let lacking = self.lent().saturating_add(rate).saturating_sub(room);
        if lacking > 0 {
            let ended = books.to_end(lacking, room, Some(source?), now)?;
            self.revoke(books, ended);
        }
        books.serials += 1;
        let (serial, is_revoked) = (books.serials, Arc::<AtomicBool>::default());
        books
            .loans
            .insert(serial, Entry { rate, source, since: now, is_revoked: is_revoked.clone() });
        self.lent.inc_by(rate as i64);
        Some(Loan { spare: self.clone(), serial, is_revoked })
    }

    /// Ends loans until the rest fit in `room`.
    pub fn take_back(&self, room: u64) {
        let books = &mut *self.books.lock();
        if let Some(lacking @ 1..) = self.lent().checked_sub(room) {
            let ended = books.to_end(lacking, room, None, Instant::now());
            self.revoke(books, ended.expect("ending every loan would be enough"));
        }
    }

    fn revoke(&self, books: &mut Books, serials: Vec<u64>) {
        for entry in serials.iter().filter_map(|serial| books.loans.remove(serial)) {
            entry.is_revoked.store(true, Relaxed);
            self.lent.dec_by(entry.rate as i64);
            self.shortened.inc();
        }
    }
}

impl Books {
    /// The loans to end so as to free `lacking`, for a fast start from `newcomer` or else for a lane.
    fn to_end(
        &self,
        lacking: u64,
        room: u64,
        newcomer: Option<Source>,
        now: Instant,
    ) -> Option<Vec<u64>> {
        let mut held = BTreeMap::<_, (u64, usize)>::new();
        for entry in self.loans.values() {
            let (rate, count) = held.entry(entry.source).or_default();
            (*rate, *count) = (*rate + entry.rate, *count + 1);
        }
        let greed = |source: Option<Source>| match held.get(&source) {
            Some(&(rate, GREEDY_LOANS..)) if rate > room / GREEDY_SHARE => rate,
            _ => 0,
        };
        let gives_way = |entry: &Entry| {
            let (theirs, ours) = (greed(entry.source), greed(newcomer));
            newcomer.is_none()
                || theirs > ours.saturating_mul(2)
                || theirs >= ours && now - entry.since >= KEPT_FOR
        };
        let mut order: Vec<_> = self.loans.iter().filter(|(_, entry)| gives_way(entry)).collect();
        order.sort_by_cached_key(|(_, entry)| {
            let bytes_had = u128::from(entry.rate) * (now - entry.since).as_millis();
            std::cmp::Reverse((greed(entry.source), bytes_had))
        });
        let (mut freed, mut ended) = (0, Vec::new());
        for (serial, entry) in order {
            ended.push(*serial);
            freed += entry.rate;
            if freed >= lacking {
                return Some(ended);
            }
        }
        None
    }
}

impl Loan {
    /// Whether its room has been taken back. Its owner must then stop sending.
    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some(entry) = self.spare.books.lock().loans.remove(&self.serial) {
            self.spare.lent.dec_by(entry.rate as i64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use tokio::time::sleep;

    use super::*;

    fn source(number: u8) -> Option<Source> {
        Some(IpAddr::from([192, 0, 2, number]).into())
    }

    fn revoked(loans: &[Loan]) -> Vec<usize> {
        (0..loans.len()).filter(|index| loans[*index].is_revoked()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_guard_ends_the_fast_start_that_has_had_most_but_none_that_has_just_begun() {
        let (spare, mut loans) = (Spare::default(), Vec::new());
        for (number, rate) in [(1, 1), (2, 10), (3, 10)] {
            loans.push(spare.lend(21, rate, source(number)).unwrap());
            sleep(KEPT_FOR / 6).await;
        }
        assert!(spare.lend(21, 10, source(4)).is_none());
        sleep(KEPT_FOR).await;
        assert!(spare.lend(21, 10, None).is_none() && spare.lend(21, 22, source(4)).is_none());
        assert_eq!(revoked(&loans), []);
        loans.push(spare.lend(21, 10, source(4)).unwrap());
        assert_eq!(revoked(&loans), [1]);

        spare.take_back(1);
        assert_eq!(revoked(&loans), [0, 1, 2, 3]);
        drop(loans);
        assert_eq!(spare.lent(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_fast_starts_gives_way_at_once_and_ends_only_its_own() {
        let spare = Spare::default();
        let mut loans = vec![spare.lend(100, 10, source(1)).unwrap()];
        sleep(10 * KEPT_FOR).await;
        loans.extend((0..9).map(|_| spare.lend(100, 10, source(2)).unwrap()));
        assert!(spare.lend(100, 10, source(2)).is_none());
        loans.push(spare.lend(100, 10, source(3)).unwrap());
        assert_eq!(revoked(&loans), [1]);
    }
}
