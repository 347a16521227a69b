//! Lends a server's spare bandwidth to fast starts, and takes it back for any lane (R23).
//!
//! The first seconds of a fast start are worth the most. So a full guard ends older fast links
//! before it refuses a new one. Their clients then ask for the remainder at a lower tier.

use std::{
    cmp::Reverse,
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
use shelf_net::{entry::FastRequest, fast_start::Tier, source::Source};
use tokio::time::Instant;

/// No other fast start ends a younger one: it takes about this long to start and fetch a document.
const KEPT_FOR: Duration = Duration::from_secs(8);
/// The same on the highest tier.
const HIGH_KEPT_FOR: Duration = Duration::from_secs(7);
/// After this long the highest tier gives way to anyone, since three of the next fit in its room.
const STEPS_DOWN_AFTER: Duration = Duration::from_secs(15);
/// A source that holds more than this part of the room, in at least so many loans, gives way first.
/// A small guard has room for about ten, of which a few often share an address by chance.
const GREEDY_SHARE: f64 = 0.25;
const GREEDY_LOANS: usize = 4;

/// One server's loans. Rates are bytes sent each second.
#[derive(Clone, Default)]
pub struct Spare {
    lent: Gauge,
    shortened: Counter,
    books: Arc<Mutex<Books>>,
}

/// What all loans together may come to.
#[derive(Clone, Copy)]
pub struct Ceiling {
    pub rate: u64,
    pub loans: u64,
}

/// A client's fast link, as its guard sees it.
#[derive(Clone, Copy)]
pub struct Borrower {
    pub source: Source,
    pub request: FastRequest,
}

#[derive(Default)]
struct Books {
    loans: BTreeMap<u64, Entry>,
    /// Those who wait for a loan, in the order in which they get one.
    line: BTreeMap<Rank, Source>,
    serials: u64,
}

/// Whether it is for a remainder, how much its source had when it came, and a serial.
type Rank = (bool, usize, u64);

struct Entry {
    rate: u64,
    /// `None` for a circuit at a middle or a courier.
    borrower: Option<Borrower>,
    since: Instant,
    is_revoked: Arc<AtomicBool>,
}

/// What ending a loan costs its client, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    StepDown,
    EndOfRemainder,
    CutShort,
    NothingFetched,
}

#[derive(Default)]
struct Greed {
    /// The thousandths that a source holds of the rate, or of the loans.
    share: u64,
    /// So many of its loans give way at once. It keeps the few that any source may have.
    excess: usize,
}

/// A lent rate, given back on drop.
pub struct Loan {
    spare: Spare,
    serial: u64,
    is_revoked: Arc<AtomicBool>,
}

/// A place in the line for a loan, left on drop.
pub struct Ticket {
    spare: Spare,
    rank: Rank,
}

impl Spare {
    /// Keeps the total of its loans in `lent`.
    pub fn new(lent: Gauge) -> Self {
        Self { lent, ..Self::default() }
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Bytes a second lent to fast starts";
        registry.register("fast_start_rate_bytes", help, self.lent.clone());
        let help = "Links and circuits of fast starts that were ended to make room";
        registry.register("fast_starts_shortened", help, self.shortened.clone());
    }

    pub fn lent(&self) -> u64 {
        self.lent.get() as u64
    }

    /// Joins the line: behind new fast starts if it asks for a remainder, and behind other
    /// sources if its own has many loans or places already.
    pub fn line_up(&self, borrower: Borrower) -> Ticket {
        let books = &mut *self.books.lock();
        let sources = books.loans.values().filter_map(Entry::source);
        let sources = sources.chain(books.line.values().copied());
        let own = sources.filter(|source| *source == borrower.source).count();
        books.serials += 1;
        let rank = (borrower.request.is_remainder, own / GREEDY_LOANS, books.serials);
        books.line.insert(rank, borrower.source);
        Ticket { spare: self.clone(), rank }
    }

    /// Lends `rate`, if all loans then fit under `ceiling`. A guard names the `borrower`.
    ///
    /// Some middles and couriers are full long before the rest. They end older circuits for a new
    /// one, and those move to other paths while their clients are in less of a hurry.
    pub fn lend(&self, ceiling: Ceiling, rate: u64, borrower: Option<Borrower>) -> Option<Loan> {
        let (books, since) = (&mut *self.books.lock(), Instant::now());
        let lacking = self.lent().saturating_add(rate).saturating_sub(ceiling.rate);
        if lacking > 0 || books.loans.len() as u64 >= ceiling.loans {
            let is_remainder = borrower.is_some_and(|it| it.request.is_remainder);
            let harm_max = if is_remainder { Harm::StepDown } else { Harm::CutShort };
            let ended = books.to_end(lacking, ceiling, borrower.map(|it| it.source), harm_max)?;
            self.revoke(books, ended);
        }
        books.serials += 1;
        let (serial, is_revoked) = (books.serials, Arc::<AtomicBool>::default());
        books.loans.insert(serial, Entry { rate, borrower, since, is_revoked: is_revoked.clone() });
        self.lent.inc_by(rate as i64);
        Some(Loan { spare: self.clone(), serial, is_revoked })
    }

    /// Ends loans until the rest come to `rate` or less.
    pub fn take_back(&self, rate: u64) {
        let books = &mut *self.books.lock();
        if let Some(lacking @ 1..) = self.lent().checked_sub(rate) {
            let ceiling = Ceiling { rate, loans: u64::MAX };
            let ended = books.to_end(lacking, ceiling, None, Harm::NothingFetched);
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
    /// The loans to end, at least one, so as to free `lacking` for `source`. Only a far greedier
    /// source is done more than `harm_max`.
    fn to_end(
        &self,
        lacking: u64,
        ceiling: Ceiling,
        source: Option<Source>,
        harm_max: Harm,
    ) -> Option<Vec<u64>> {
        let (mut greeds, now) = (self.greeds(ceiling), Instant::now());
        let ours = greeds.get(&source).map_or(0, |greed| greed.share);
        let mut order = Vec::from_iter(&self.loans);
        order.sort_by_cached_key(|(_, entry)| {
            let bytes_had = u128::from(entry.rate) * (now - entry.since).as_millis();
            (entry.harm(now), Reverse(bytes_had))
        });
        let mut ranked = Vec::new();
        for (serial, entry) in order {
            let mut modest = Greed::default();
            let Greed { share, excess } = greeds.get_mut(&entry.source()).unwrap_or(&mut modest);
            let urgency = if *excess > 0 { *share } else { 0 };
            *excess = excess.saturating_sub(1);
            let gives_way = harm_max == Harm::NothingFetched
                || urgency > ours.saturating_mul(2)
                || *share >= ours && entry.harm(now) <= harm_max;
            ranked.extend(gives_way.then_some((urgency, serial, entry)));
        }
        ranked.sort_by_key(|(urgency, ..)| Reverse(*urgency));
        let (mut freed, mut ended) = (0, Vec::new());
        for (_, serial, entry) in ranked {
            ended.push(*serial);
            freed += entry.rate;
            if freed >= lacking {
                return Some(ended);
            }
        }
        None
    }

    /// The sources that are greedy.
    fn greeds(&self, ceiling: Ceiling) -> BTreeMap<Option<Source>, Greed> {
        let mut held = BTreeMap::<_, (u64, usize)>::new();
        for entry in self.loans.values() {
            let (rate, count) = held.entry(entry.source()).or_default();
            (*rate, *count) = (*rate + entry.rate, *count + 1);
        }
        let greed = |(source, (rate, count))| {
            let share = rate as f64 / ceiling.rate as f64;
            let share = share.max(count as f64 / ceiling.loans as f64);
            let excess = usize::saturating_sub(count, GREEDY_LOANS - 1);
            let greed = Greed { share: (share * 1e3) as u64, excess };
            (excess > 0 && share > GREEDY_SHARE).then_some((source, greed))
        };
        held.into_iter().filter_map(greed).collect()
    }
}

impl Entry {
    fn source(&self) -> Option<Source> {
        self.borrower.map(|it| it.source)
    }

    fn harm(&self, now: Instant) -> Harm {
        let (age, request) = (now - self.since, self.borrower.map(|it| it.request));
        // A circuit's tier is not kept, and it begins a moment after its link.
        let is_high = request.is_none_or(|it| it.tier == Tier::High);
        if request.is_some_and(|it| it.is_remainder) {
            Harm::EndOfRemainder
        } else if is_high && age >= STEPS_DOWN_AFTER {
            Harm::StepDown
        } else if age >= if is_high { HIGH_KEPT_FOR } else { KEPT_FOR } {
            Harm::CutShort
        } else {
            Harm::NothingFetched
        }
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

impl Ticket {
    /// Whether nobody is ahead of it.
    pub fn is_first(&self) -> bool {
        self.spare.books.lock().line.keys().next() == Some(&self.rank)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.spare.books.lock().line.remove(&self.rank);
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use tokio::time::sleep;

    use super::*;

    fn visitor(number: u8) -> Option<Borrower> {
        let request = FastRequest { tier: Tier::High, is_remainder: false };
        Some(Borrower { source: IpAddr::from([192, 0, 2, number]).into(), request })
    }

    fn remainder(number: u8) -> Option<Borrower> {
        let request = FastRequest { tier: Tier::Medium, is_remainder: true };
        visitor(number).map(|it| Borrower { request, ..it })
    }

    fn up_to(rate: u64) -> Ceiling {
        Ceiling { rate, loans: u64::MAX }
    }

    fn revoked(loans: &[Loan]) -> Vec<usize> {
        (0..loans.len()).filter(|index| loans[*index].is_revoked()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_guard_ends_the_fast_start_that_has_had_most_but_none_that_has_just_begun() {
        let (spare, ceiling, mut loans) = (Spare::default(), up_to(21), Vec::new());
        for (number, rate) in [(1, 1), (2, 10), (3, 10)] {
            loans.push(spare.lend(ceiling, rate, visitor(number)).unwrap());
            sleep(HIGH_KEPT_FOR / 6).await;
        }
        assert!(spare.lend(ceiling, 10, visitor(4)).is_none());
        sleep(HIGH_KEPT_FOR).await;
        assert!(spare.lend(ceiling, 22, visitor(4)).is_none());
        assert_eq!(revoked(&loans), []);
        loans.push(spare.lend(ceiling, 10, visitor(4)).unwrap());
        assert_eq!(revoked(&loans), [1]);

        spare.take_back(1);
        assert_eq!(revoked(&loans), [0, 1, 2, 3]);
        drop(loans);
        assert_eq!(spare.lent(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_fast_starts_gives_way_at_once_and_ends_only_its_own() {
        for ceiling in [up_to(100), Ceiling { rate: u64::MAX, loans: 10 }] {
            let spare = Spare::default();
            let mut loans = vec![spare.lend(ceiling, 10, visitor(1)).unwrap()];
            sleep(10 * KEPT_FOR).await;
            loans.extend((0..9).map(|_| spare.lend(ceiling, 10, visitor(2)).unwrap()));
            assert!(spare.lend(ceiling, 10, visitor(2)).is_none());
            loans.push(spare.lend(ceiling, 10, visitor(3)).unwrap());
            assert_eq!(revoked(&loans), [1]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_remainder_only_has_old_fast_starts_step_down_and_gives_way_before_young_ones() {
        let (spare, ceiling) = (Spare::default(), up_to(20));
        let mut loans = Vec::from([1, 2].map(|it| spare.lend(ceiling, 10, visitor(it)).unwrap()));
        sleep(KEPT_FOR).await;
        assert!(spare.lend(ceiling, 10, remainder(3)).is_none());
        loans.push(spare.lend(ceiling, 10, visitor(4)).unwrap());
        sleep(STEPS_DOWN_AFTER - KEPT_FOR).await;
        loans.push(spare.lend(ceiling, 10, remainder(3)).unwrap());
        assert!(spare.lend(ceiling, 10, remainder(2)).is_none());
        loans.push(spare.lend(ceiling, 10, visitor(5)).unwrap());
        assert_eq!(revoked(&loans), [0, 1, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn small_loans_at_an_address_do_not_cost_its_newest_visitor_the_first_seconds() {
        let (spare, ceiling) = (Spare::default(), up_to(13));
        let mut loans = Vec::from([(); 3].map(|()| spare.lend(ceiling, 1, remainder(1)).unwrap()));
        loans.push(spare.lend(ceiling, 10, visitor(1)).unwrap());
        assert!(spare.lend(ceiling, 10, visitor(2)).is_none());
        assert_eq!(revoked(&loans), []);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_middle_ends_its_oldest_circuit_for_a_new_one_but_none_that_has_just_begun() {
        let (spare, ceiling, mut loans) = (Spare::default(), up_to(50), Vec::new());
        for _ in 0..5 {
            loans.push(spare.lend(ceiling, 10, None).unwrap());
            sleep(HIGH_KEPT_FOR / 6).await;
        }
        assert!(spare.lend(ceiling, 10, None).is_none());
        sleep(HIGH_KEPT_FOR).await;
        loans.push(spare.lend(ceiling, 10, None).unwrap());
        assert_eq!(revoked(&loans), [0]);
    }

    #[tokio::test]
    async fn a_lane_takes_back_links_and_circuits_alike_from_a_guard_that_has_changed_house() {
        let spare = Spare::default();
        let borrowers = [visitor(1), None, None, None, None];
        let _loans = borrowers.map(|borrower| spare.lend(up_to(50), 10, borrower).unwrap());
        spare.take_back(5);
        assert_eq!(spare.lent(), 0);
    }

    #[tokio::test]
    async fn remainders_and_an_address_that_asks_often_wait_behind_others() {
        let spare = Spare::default();
        let line_up = |borrower: Option<Borrower>| spare.line_up(borrower.unwrap());
        let last = line_up(remainder(1));
        let mut flood: Vec<_> = (0..20).map(|_| line_up(visitor(2))).collect();
        let modest = line_up(visitor(3));
        assert!(flood[0].is_first());
        flood.drain(..GREEDY_LOANS);
        assert!(modest.is_first() && !last.is_first());
        drop((modest, flood));
        assert!(last.is_first());
    }
}
