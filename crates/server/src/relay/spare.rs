//! Lends a server's spare bandwidth to visits, and takes it back for any lane (R23).
//!
//! When room is short the fastest visits step down, the oldest of them first, so all stay within a
//! step of each other. That follows from the count of links alone.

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
use shelf_net::{
    lane::{Direction, Lane},
    source::Source,
};
use tokio::time::Instant;

/// A younger link does not give way to another on its step: it takes about this long to start and
/// fetch a document.
const KEPT_FOR: Duration = Duration::from_secs(8);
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

/// What a loan is for.
#[derive(Clone, Copy)]
pub struct Need {
    lane: Lane,
    rate: u64,
    /// That of a link at its guard. A circuit further on has none.
    source: Option<Source>,
}

#[derive(Default)]
struct Books {
    /// Oldest first.
    loans: BTreeMap<u64, Entry>,
    serials: u64,
}

struct Entry {
    need: Need,
    since: Instant,
    is_revoked: Arc<AtomicBool>,
}

/// A lent rate, given back on drop.
pub struct Loan {
    spare: Spare,
    serial: u64,
    is_revoked: Arc<AtomicBool>,
}

impl Need {
    pub fn link(lane: Lane, source: Source) -> Self {
        let rate = lane.link_rate(Direction::Down) + lane.link_rate(Direction::Up);
        Self { lane, rate, source: Some(source) }
    }

    pub fn circuit(lane: Lane, rate: u64) -> Self {
        Self { lane, rate, source: None }
    }

    /// What ending it frees for good. A link's client comes back for the next step.
    fn freed(self) -> u64 {
        let next = self.lane.lower().zip(self.source);
        self.rate - next.map_or(0, |(lane, source)| Self::link(lane, source).rate)
    }
}

impl Spare {
    /// Keeps the total of its loans in `lent`.
    pub fn new(lent: Gauge) -> Self {
        Self { lent, ..Self::default() }
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Bytes a second lent to visits";
        registry.register("fast_start_rate_bytes", help, self.lent.clone());
        let help = "Links and circuits of visits that gave way to make room";
        registry.register("fast_starts_shortened", help, self.shortened.clone());
    }

    pub fn lent(&self) -> u64 {
        self.lent.get() as u64
    }

    /// Lends what is needed, if it fits under `ceiling` once those with less claim have given way.
    pub fn lend(&self, ceiling: Ceiling, need: Need) -> Option<Loan> {
        let (books, since) = (&mut *self.books.lock(), Instant::now());
        let lacking = self.lent().saturating_add(need.rate).saturating_sub(ceiling.rate);
        let lacks_place = books.loans.len() as u64 >= ceiling.loans;
        if lacking > 0 || lacks_place {
            let excess = books.excess(ceiling);
            let is_greedy = excess.contains_key(&need.source);
            let gives_way = |(is_excess, _, entry): &(bool, u64, &Entry)| {
                // A circuit that is ended only moves, so equals would chase each other round.
                let has_had_its_turn = need.source.is_some() && since - entry.since >= KEPT_FOR;
                let has_less_claim =
                    entry.need.rate > need.rate || entry.need.rate == need.rate && has_had_its_turn;
                match is_greedy {
                    true => entry.need.source == need.source && has_less_claim && !lacks_place,
                    false => *is_excess || has_less_claim && !lacks_place,
                }
            };
            let line = books.in_order_of_giving_way(excess).into_iter().filter(gives_way);
            let ended = enough(line.map(|(_, serial, it)| (serial, it.need.freed())), lacking)?;
            self.revoke(books, ended);
        }
        books.serials += 1;
        let (serial, is_revoked) = (books.serials, Arc::<AtomicBool>::default());
        books.loans.insert(serial, Entry { need, since, is_revoked: is_revoked.clone() });
        self.lent.inc_by(need.rate as i64);
        Some(Loan { spare: self.clone(), serial, is_revoked })
    }

    /// Ends loans until the rest come to `rate` or less.
    pub fn take_back(&self, rate: u64) {
        let books = &mut *self.books.lock();
        if let Some(lacking @ 1..) = self.lent().checked_sub(rate) {
            let line =
                books.in_order_of_giving_way(books.excess(Ceiling { rate, loans: u64::MAX }));
            let ended = enough(line.iter().map(|(_, serial, it)| (*serial, it.need.rate)), lacking);
            self.revoke(books, ended.expect("ending every loan would be enough"));
        }
    }

    fn revoke(&self, books: &mut Books, serials: Vec<u64>) {
        for entry in serials.iter().filter_map(|serial| books.loans.remove(serial)) {
            entry.is_revoked.store(true, Relaxed);
            self.lent.dec_by(entry.need.rate as i64);
            self.shortened.inc();
        }
    }
}

/// The first serials, at least one, whose rates come to `lacking`.
fn enough(line: impl Iterator<Item = (u64, u64)>, lacking: u64) -> Option<Vec<u64>> {
    let (mut freed, mut ended) = (0, Vec::new());
    for (serial, rate) in line {
        ended.push(serial);
        freed += rate;
        if freed >= lacking {
            return Some(ended);
        }
    }
    None
}

impl Books {
    /// How many loans each greedy source has, beyond the few that any may.
    fn excess(&self, ceiling: Ceiling) -> BTreeMap<Option<Source>, usize> {
        let mut held = BTreeMap::<_, (u64, usize)>::new();
        for Entry { need, .. } in self.loans.values().filter(|it| it.need.source.is_some()) {
            let (rate, count) = held.entry(need.source).or_default();
            (*rate, *count) = (*rate + need.rate, *count + 1);
        }
        let excess = |(source, (rate, count)): (_, (u64, usize))| {
            let share =
                (rate as f64 / ceiling.rate as f64).max(count as f64 / ceiling.loans as f64);
            (count >= GREEDY_LOANS && share > GREEDY_SHARE)
                .then(|| (source, count + 1 - GREEDY_LOANS))
        };
        held.into_iter().filter_map(excess).collect()
    }

    /// Each loan with its serial, and whether it is of its source's `excess`. Those come first.
    fn in_order_of_giving_way(
        &self,
        mut excess: BTreeMap<Option<Source>, usize>,
    ) -> Vec<(bool, u64, &Entry)> {
        let mut line = Vec::from_iter(self.loans.iter().map(|(serial, it)| (false, *serial, it)));
        line.sort_by_key(|(.., entry)| Reverse(entry.need.rate));
        for (is_excess, _, entry) in &mut line {
            if let Some(left @ 1..) = excess.get_mut(&entry.need.source) {
                (*left, *is_excess) = (*left - 1, true);
            }
        }
        line.sort_by_key(|(is_excess, ..)| !is_excess);
        line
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
            self.spare.lent.dec_by(entry.need.rate as i64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use Lane::{Jog, Sprint, Trot, Walk};
    use tokio::time::sleep;

    use super::*;

    fn link(lane: Lane, number: u8) -> Need {
        Need::link(lane, IpAddr::from([192, 0, 2, number]).into())
    }

    fn room_for(lanes: &[Lane]) -> Ceiling {
        Ceiling { rate: lanes.iter().map(|lane| link(*lane, 0).rate).sum(), loans: u64::MAX }
    }

    fn revoked(loans: &[Loan]) -> Vec<usize> {
        (0..loans.len()).filter(|index| loans[*index].is_revoked()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn as_a_crowd_grows_all_stay_within_a_step_of_each_other_and_fill_the_room() {
        for gap in [Duration::ZERO, KEPT_FOR / 8, KEPT_FOR] {
            let (spare, ceiling) = (Spare::default(), room_for(&[Walk; 250]));
            let enter = |asked: Lane, number| {
                let lend = |lane| Some((lane, spare.lend(ceiling, link(lane, number))?));
                asked.and_below().find_map(lend).expect("nobody is refused")
            };
            let mut visits = Vec::new();
            for number in 0..240 {
                visits.push(enter(Sprint, number));
                while let Some(at) = visits.iter().position(|(_, loan)| loan.is_revoked()) {
                    visits[at] = enter(visits[at].0.lower().expect("nobody is ended"), at as u8);
                }
                let slowest = visits.iter().map(|it| it.0.down_rate()).min().unwrap();
                let is_near = |lane: Lane| lane.lower().is_none_or(|it| it.down_rate() <= slowest);
                assert!(visits.iter().all(|(lane, _)| is_near(*lane)), "{number}");
                assert!(spare.lent() <= ceiling.rate);
                assert!(number < 10 || spare.lent() > ceiling.rate / 10 * 9, "{number}");
                sleep(gap).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_steps_down_for_a_newcomer_but_none_that_has_just_begun() {
        let (spare, ceiling) = (Spare::default(), room_for(&[Sprint, Sprint, Jog, Walk]));
        let needs = [link(Walk, 1), link(Sprint, 2), link(Sprint, 3)];
        let mut loans = Vec::from(needs.map(|need| spare.lend(ceiling, need).unwrap()));
        assert!(spare.lend(ceiling, link(Sprint, 4)).is_none());
        sleep(KEPT_FOR).await;
        loans.push(spare.lend(ceiling, link(Sprint, 4)).unwrap());
        assert_eq!(revoked(&loans), [1]);

        spare.take_back(1);
        assert_eq!(revoked(&loans), [0, 1, 2, 3]);
        drop(loans);
        assert_eq!(spare.lent(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_visits_gives_way_at_once_and_ends_only_its_own() {
        for ceiling in [room_for(&[Walk; 10]), Ceiling { rate: u64::MAX, loans: 10 }] {
            let spare = Spare::default();
            let mut loans = vec![spare.lend(ceiling, link(Walk, 1)).unwrap()];
            sleep(10 * KEPT_FOR).await;
            loans.extend((0..9).map(|_| spare.lend(ceiling, link(Walk, 2)).unwrap()));
            assert!(spare.lend(ceiling, link(Walk, 2)).is_none());
            loans.push(spare.lend(ceiling, link(Walk, 3)).unwrap());
            assert_eq!(revoked(&loans), [1]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_loans_at_an_address_do_not_cost_its_newest_visitor_the_first_seconds() {
        let lanes = [Walk, Walk, Walk, Sprint];
        let (spare, ceiling) = (Spare::default(), room_for(&lanes));
        let loans = lanes.map(|lane| spare.lend(ceiling, link(lane, 1)).unwrap());
        assert!(spare.lend(ceiling, link(Sprint, 2)).is_none());
        assert_eq!(revoked(&loans), []);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_middle_ends_a_circuit_only_for_a_slower_one() {
        let (spare, ceiling) = (Spare::default(), Ceiling { rate: 30, loans: u64::MAX });
        let loans = [(); 3].map(|()| spare.lend(ceiling, Need::circuit(Jog, 10)).unwrap());
        sleep(10 * KEPT_FOR).await;
        assert!(spare.lend(ceiling, Need::circuit(Jog, 10)).is_none());
        assert!(spare.lend(ceiling, Need::circuit(Trot, 3)).is_some());
        assert_eq!(revoked(&loans), [0]);
    }

    #[tokio::test]
    async fn a_lane_takes_back_links_and_circuits_alike_from_a_guard_that_has_changed_house() {
        let spare = Spare::default();
        let needs = [link(Sprint, 1), Need::circuit(Jog, 10), Need::circuit(Jog, 10)];
        let _loans = needs.map(|need| spare.lend(room_for(&[Sprint; 2]), need).unwrap());
        spare.take_back(5);
        assert_eq!(spare.lent(), 0);
    }
}
