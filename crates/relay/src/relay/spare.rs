//! Lends a server's spare bandwidth to visits, and takes it back for any lane (R23).
//!
//! Shortly before each mark a guard makes room for as many newcomers as came since the last. The fastest visits
//! step down, the oldest of them first, so all stay within a step of each other. That follows from
//! counts of links alone, and looks like a step of the timetable. Further on, whoever comes first
//! keeps the room, since guards lend no more than there is.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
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
    visit::MARK,
};
use tokio::time::Instant;

use super::{revocation::Revocation, strain::Strain};

/// A source that holds more than this part of the room, in at least so many links, gives way first.
/// A small guard has room for about ten, of which a few often share an address by chance.
const GREEDY_SHARE: f64 = 0.25;
const GREEDY_LINKS: usize = 4;

/// One server's loans. Rates are bytes sent each second.
#[derive(Clone, Default)]
pub struct Spare {
    lent: Gauge,
    shortened: Counter,
    books: Arc<Mutex<Books>>,
}

/// What a guard's links of visits may come to.
#[derive(Clone, Copy)]
pub struct Room {
    /// By the next mark.
    pub planned: u64,
    /// The same, once all are on their last step. It is more only with savings, which keep a reserve.
    pub for_a_rush: u64,
    /// All that the guard itself has.
    pub most: u64,
    pub links: usize,
}

#[derive(Default)]
struct Books {
    /// With their rates.
    loans: BTreeMap<Key, (u64, Arc<Terms>)>,
    /// By serial.
    links: BTreeMap<u64, Link>,
    serials: u64,
    plan: Option<Plan>,
    strain: Strain,
}

/// A loan's use and serial.
type Key = (Use, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    /// A tail whose client has gone.
    Orphan,
    /// It can move to another server, and its client's line does not show that.
    Circuit,
    Link,
}

#[derive(Clone, Copy)]
struct Link {
    lane: Lane,
    source: Source,
    /// The mark that its visit counts from. Its link may be younger.
    began: u64,
    /// Whether it has asked for a first step since the last mark.
    is_new: bool,
}

/// What the last mark decided.
#[derive(Clone, Copy)]
struct Plan {
    made_at: Instant,
    newcomers: usize,
    /// Those of them whose sources were not greedy.
    modest_newcomers: usize,
    /// What the links will come to with those.
    rate: u64,
    /// That of the last link that had to step down. None is granted a higher one.
    bar: Option<Greed>,
}

/// Whether a link's source is greedy, and its rate. The highest gives way first.
type Greed = (bool, u64);

/// A lent rate, given back on drop.
pub struct Loan {
    spare: Spare,
    key: Key,
    terms: Arc<Terms>,
}

/// What a loan's owner reads on each tick, without a lock.
struct Terms {
    revocation: Revocation,
    /// The byte of the lane that a link may have after the coming mark, or one of the two below.
    next_lane: AtomicU8,
}

const KEEPS: u8 = u8::MAX;
const ENDS: u8 = u8::MAX - 1;

/// What a link must do on the coming mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    StepTo(Lane),
    End,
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

    /// The most that links should come to, for lack of processor time.
    pub fn ceiling(&self) -> u64 {
        self.books.lock().strain.ceiling(Instant::now())
    }

    /// Lends `rate` to a circuit, if all loans then come to `ceiling` or less.
    pub fn lend_circuit(&self, ceiling: u64, rate: u64) -> Option<Loan> {
        let books = &mut *self.books.lock();
        let kept = books.plan().map_or(0, |plan| plan.rate.saturating_sub(books.links_rate()));
        while self.lent() + kept + rate > ceiling {
            let orphan = *books.loans.keys().next().filter(|key| key.0 == Use::Orphan)?;
            self.revoke(books, orphan);
        }
        Some(self.lend(books, Use::Circuit, rate))
    }

    /// Lends a link the step that the others are on, or `asked` if that is lower. It is refused only
    /// if there is no room for even one link.
    pub fn lend_link(
        &self,
        room: Room,
        source: Source,
        asked: Lane,
        began: u64,
    ) -> Option<(Lane, Loan)> {
        let books = &mut *self.books.lock();
        let is_new = Lane::SPARE.iter().all(|it| it.lower() != Some(asked));
        // A visit that the plan has ended for lack of any room must not come back a step lower.
        let most =
            if is_new { room.most } else { room.most.min(room.for_a_rush.max(room.planned)) };
        let last = asked.and_below().last().filter(|it| rate(*it) <= most)?;
        let (greedy, plan, held) = (books.greedy(room), books.plan(), books.links_rate());
        let promised: u64 = books.links.values().map(|it| rate(it.lane)).sum();
        let bar = plan.and_then(|it| it.bar);
        let is_barred = |lane| bar.is_some_and(|bar| greed(&greedy, source, lane) > bar);
        // Nobody else leaves room for a greedy source's next visits (B3900).
        let is_greedy = greedy.contains(&source);
        let rivals = books.links.values().filter(|it| is_greedy || !greedy.contains(&it.source));
        let have_come = rivals.filter(|it| it.is_new).count() + 1;
        let expected = |it: Plan| if is_greedy { it.newcomers } else { it.modest_newcomers };
        let to_come = plan.map_or(0, expected).saturating_sub(have_come) as u64;
        let is_planned =
            |it: Lane| promised + rate(it) + to_come * it.lower().map_or(0, rate) <= room.planned;
        // The next mark will make room for that much. A link never steps up.
        let even_share = room.planned / (books.links.len() as u64 + 1 + to_come);
        let is_due = |it| !is_barred(it) && (is_planned(it) || rate(it) <= even_share);
        let fits = |it: &Lane| is_due(*it) && held + rate(*it) <= room.most;
        let lane = asked.and_below().find(fits).unwrap_or(last);
        // Only a crowd that nobody expected moves a link off the marks.
        while books.links_rate() + rate(lane) > room.most || books.links.len() >= room.links {
            self.revoke(books, books.first_link(&greedy)?);
        }
        let loan = self.lend(books, Use::Link, rate(lane));
        books.links.insert(loan.key.1, Link { lane, source, began, is_new });
        Some((lane, loan))
    }

    /// Gives notice to the links that must step down. Call it before each mark, as often as you like.
    pub fn plan_mark(&self, room: Room) {
        let books = &mut *self.books.lock();
        if books.plan.is_some_and(|it| it.made_at.elapsed() < MARK / 2) {
            return;
        }
        let greedy = books.greedy(room);
        let expected = books.links.values().filter(|it| it.is_new && books.links.len() > 1);
        let newcomers = expected.clone().count();
        let modest_newcomers = expected.clone().filter(|it| !greedy.contains(&it.source)).count();
        // One burst ends nobody's visit for the sake of a second.
        let doubtful = newcomers.saturating_sub(books.plan().map_or(0, |it| it.newcomers)) as u64;
        let first_step =
            |lane| Lane::SPARE.into_iter().rfind(|it| it.and_below().any(|it| it == lane));
        let expected = expected
            .filter_map(|it| Some(((false, u64::MAX, u64::MAX), first_step(it.lane)?, it.source)));
        // Those who have only just come do not give way to equals who may never.
        let links = books
            .links
            .iter()
            .map(|(serial, it)| ((it.is_new, it.began, *serial), it.lane, it.source));
        let mut line = BinaryHeap::from_iter(
            links
                .chain(expected)
                .map(|(youth, lane, source)| (greed(&greedy, source, lane), Reverse(youth), lane)),
        );
        let total = line.iter().map(|(.., lane)| rate(*lane)).sum();
        let mut plan =
            Plan { made_at: Instant::now(), newcomers, modest_newcomers, rate: total, bar: None };
        while plan.rate > room.planned
            && let Some((greed, age @ Reverse((.., serial)), lane)) = line.pop()
        {
            if lane.lower().is_none() && plan.rate <= room.for_a_rush + doubtful * rate(lane) {
                plan.rate = plan.rate.min(room.for_a_rush);
                break;
            }
            self.give_notice(books, serial, lane.lower());
            line.extend(lane.lower().map(|it| ((greed.0, rate(it)), age, it)));
            plan.rate -= rate(lane) - lane.lower().map_or(0, rate);
            plan.bar = Some(greed);
        }
        books.links.values_mut().for_each(|it| it.is_new = false);
        books.plan = Some(plan);
    }

    /// Ends loans until the rest come to `rate` or less.
    pub fn take_back(&self, rate: u64) {
        let books = &mut *self.books.lock();
        while self.lent() > rate
            && let Some(&first) = books.loans.keys().next()
        {
            let link = (first.0 == Use::Link).then(|| books.first_link(&BTreeSet::new()));
            self.revoke(books, link.flatten().unwrap_or(first));
        }
    }

    fn lend(&self, books: &mut Books, to: Use, rate: u64) -> Loan {
        books.serials += 1;
        let key = (to, books.serials);
        let terms = Arc::new(Terms { revocation: Revocation::default(), next_lane: KEEPS.into() });
        books.loans.insert(key, (rate, terms.clone()));
        self.lent.inc_by(rate as i64);
        Loan { spare: self.clone(), key, terms }
    }

    /// Plans for a link to be on `lane` after the mark. Its loan stands until it has stepped down.
    fn give_notice(&self, books: &mut Books, serial: u64, lane: Option<Lane>) {
        let Some((_, terms)) = books.loans.get(&(Use::Link, serial)) else { return };
        terms.next_lane.store(lane.map_or(ENDS, |it| it as u8), Relaxed);
        self.shortened.inc();
        match (lane, books.links.get_mut(&serial)) {
            (Some(lane), Some(link)) => link.lane = lane,
            _ => _ = books.links.remove(&serial),
        }
    }

    fn revoke(&self, books: &mut Books, key: Key) {
        if let Some(terms) = self.remove(books, key) {
            terms.revocation.revoke();
            self.shortened.inc();
        }
    }

    fn remove(&self, books: &mut Books, key: Key) -> Option<Arc<Terms>> {
        let (rate, terms) = books.loans.remove(&key)?;
        books.links.remove(&key.1);
        self.lent.dec_by(rate as i64);
        Some(terms)
    }
}

/// What a guard sends for a link.
fn rate(lane: Lane) -> u64 {
    lane.link_rate(Direction::Down) + lane.link_rate(Direction::Up)
}

fn greed(greedy: &BTreeSet<Source>, source: Source, lane: Lane) -> Greed {
    (greedy.contains(&source), rate(lane))
}

impl Books {
    /// A guard with no links makes none, so the last may be out of date.
    fn plan(&self) -> Option<Plan> {
        self.plan.filter(|it| it.made_at.elapsed() < MARK * 3 / 2)
    }

    fn links_rate(&self) -> u64 {
        self.loans.range((Use::Link, 0)..).map(|(_, (rate, _))| rate).sum()
    }

    /// The next to give way.
    fn first_link(&self, greedy: &BTreeSet<Source>) -> Option<Key> {
        let is_ending = |key: &&Key| !self.links.contains_key(&key.1);
        if let Some(ending) = self.loans.range((Use::Link, 0)..).map(|it| it.0).find(is_ending) {
            return Some(*ending);
        }
        let first = self
            .links
            .iter()
            .min_by_key(|(_, it)| (Reverse(greed(greedy, it.source, it.lane)), it.began));
        first.map(|(serial, _)| (Use::Link, *serial))
    }

    fn greedy(&self, room: Room) -> BTreeSet<Source> {
        let mut held = BTreeMap::<_, (u64, usize)>::new();
        for link in self.links.values() {
            let (sum, count) = held.entry(link.source).or_default();
            (*sum, *count) = (*sum + rate(link.lane), *count + 1);
        }
        held.retain(|_, &mut (sum, count)| {
            let share = (sum as f64 / room.for_a_rush as f64).max(count as f64 / room.links as f64);
            count >= GREEDY_LINKS && share > GREEDY_SHARE
        });
        held.into_keys().collect()
    }
}

impl Loan {
    /// Whether its room has been taken back. Its owner must then stop sending.
    pub fn is_revoked(&self) -> bool {
        self.revocation().has_come()
    }

    pub(super) fn revocation(&self) -> &Revocation {
        &self.terms.revocation
    }

    /// What the plan for the coming mark asks of its link, once.
    pub fn take_notice(&self) -> Option<Notice> {
        match self.terms.next_lane.swap(KEEPS, Relaxed) {
            ENDS => Some(Notice::End),
            byte => Lane::from_byte(byte).map(Notice::StepTo),
        }
    }

    /// Its link has ticked `taken` after its last tick, where `planned` was due.
    pub fn note_tick(&self, now: Instant, planned: Duration, taken: Duration) {
        let Books { strain, links, .. } = &mut *self.spare.books.lock();
        strain.note_tick(now, planned, taken, || links.values().map(|it| rate(it.lane)).sum());
    }

    /// Has it cover a link that sends at `opening` for now, as far as the room goes. Others give
    /// way as they would for a new link. [`Self::step_down`] gives the addition back.
    pub(super) fn grow_for_opening(&self, room: Room, opening: u64) {
        let (spare, books) = (&self.spare, &mut *self.spare.books.lock());
        let Some((lent, _)) = books.loans.get_mut(&self.key) else { return };
        let added = opening.min(room.most).saturating_sub(*lent);
        *lent += added;
        spare.lent.inc_by(added as i64);
        while books.links_rate() > room.most
            && let Some(first) = books.first_link(&books.greedy(room))
        {
            spare.revoke(books, first);
        }
    }

    /// Gives back all but `rate`.
    pub fn shrink_to(&self, rate: u64) {
        if let Some((lent, _)) = self.spare.books.lock().loans.get_mut(&self.key) {
            let freed = lent.saturating_sub(rate);
            *lent -= freed;
            self.spare.lent.dec_by(freed as i64);
        }
    }

    /// Its link has stepped down to `lane`.
    pub fn step_down(&self, lane: Lane) {
        self.shrink_to(rate(lane));
        let links = &mut self.spare.books.lock().links;
        if let Some(link) = links.get_mut(&self.key.1).filter(|it| rate(it.lane) > rate(lane)) {
            link.lane = lane;
        }
    }

    /// From now on, any circuit that needs its room takes it.
    pub fn give_way(&mut self) {
        let loans = &mut self.spare.books.lock().loans;
        if let Some(entry) = loans.remove(&self.key) {
            self.key.0 = Use::Orphan;
            loans.insert(self.key, entry);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.spare.remove(&mut self.spare.books.lock(), self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use Lane::{Jog, Sprint, Walk};
    use tokio::time::sleep;

    use super::*;

    /// A guard, and its visitors by age, who step down as they are told.
    struct Guard {
        spare: Spare,
        room: Room,
        visits: Vec<(u32, (Lane, Loan))>,
    }

    impl Guard {
        fn with_room_for(lanes: &[Lane]) -> Self {
            let planned = lanes.iter().map(|it| rate(*it)).sum();
            let room =
                Room { planned, for_a_rush: planned, most: planned / 4 * 5, links: usize::MAX };
            Self { spare: Spare::default(), room, visits: Vec::new() }
        }

        fn enter(&self, asked: Lane, address: u32) -> (u32, (Lane, Loan)) {
            let source = IpAddr::from(Ipv4Addr::from_bits(address)).into();
            (address, self.spare.lend_link(self.room, source, asked, 0).expect("nobody is refused"))
        }

        fn arrive(&mut self, address: u32) {
            self.visits.push(self.enter(Sprint, address));
        }

        async fn pass_mark(&mut self) {
            sleep(MARK).await;
            self.spare.plan_mark(self.room);
            self.visits.retain_mut(|(_, (lane, loan))| {
                let notice = loan.take_notice();
                if let Some(Notice::StepTo(lower)) = notice {
                    loan.step_down(lower);
                    *lane = lower;
                }
                notice != Some(Notice::End)
            });
        }

        fn lanes(&self) -> Vec<Lane> {
            self.visits.iter().filter(|it| !it.1.1.is_revoked()).map(|it| it.1.0).collect()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_growing_crowd_fills_the_room_and_steps_down_together_and_only_on_marks() {
        let mut guard = Guard::with_room_for(&[Walk; 500]);
        for mark in 0..70 {
            (0..10).for_each(|it| guard.arrive(mark * 10 + it));
            let (lanes, lent) = (guard.lanes(), guard.spare.lent() as f64);
            assert_eq!(lanes.len(), guard.visits.len(), "one was ended before mark {mark}");
            let slowest = lanes.iter().map(|it| it.down_rate()).min().unwrap();
            assert!(lanes.iter().filter_map(|it| it.lower()).all(|it| it.down_rate() <= slowest));
            let share = lent / guard.room.planned as f64;
            assert!(mark < 4 || (0.95..1.02).contains(&share), "{share} at mark {mark}");
            guard.pass_mark().await;
        }
        assert_eq!(guard.lanes(), [Walk; 490]);
        assert!(guard.visits[0].0 > 200, "the oldest leave the last step");
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_nobody_expected_is_let_in_and_a_lone_visitor_keeps_its_step() {
        let mut guard = Guard::with_room_for(&[Sprint]);
        guard.arrive(0);
        guard.pass_mark().await;
        assert_eq!(guard.lanes(), [Sprint]);
        (1..100).for_each(|it| guard.arrive(it));
        assert!(guard.spare.lent() <= guard.room.most && guard.lanes().len() > 10);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_visits_gives_way_before_older_ones_and_slows_no_newcomer() {
        let mut guard = Guard::with_room_for(&[Sprint; 10]);
        [1, 2, 2, 2, 2, 2, 2, 2, 2, 2].into_iter().for_each(|it| guard.arrive(it));
        guard.pass_mark().await;
        guard.arrive(3);
        assert_eq!(guard.lanes(), [&[Sprint][..], &[Jog; 9], &[Sprint]].concat());

        guard.room.links = 11;
        guard.arrive(2);
        assert!(guard.visits[1].1.1.is_revoked() && guard.lanes().len() == 11);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_visit_ends_first_though_its_link_is_the_newest() {
        let Guard { spare, room, .. } = Guard::with_room_for(&[Walk; 4]);
        let lend = |began| {
            let source = IpAddr::from(Ipv4Addr::from_bits(began)).into();
            spare.lend_link(room, source, Walk, began.into()).unwrap().1
        };
        let loans = [8, 9, 3, 2].map(lend);
        spare.plan_mark(Room { planned: 3 * rate(Walk), for_a_rush: 3 * rate(Walk), ..room });
        assert_eq!(loans.each_ref().map(Loan::take_notice), [None, None, None, Some(Notice::End)]);
        spare.take_back(2 * rate(Walk));
        assert_eq!(loans.each_ref().map(Loan::is_revoked), [false, false, true, true]);
    }

    #[tokio::test]
    async fn a_circuit_displaces_only_an_orphan_and_a_lane_takes_circuits_back_before_links() {
        let mut guard = Guard::with_room_for(&[Sprint]);
        guard.arrive(0);
        let lend = || guard.spare.lend_circuit(rate(Sprint) + 20, 10);
        let mut loans = [(); 2].map(|()| lend().unwrap());
        assert!(lend().is_none());
        loans[1].give_way();
        assert!(lend().is_some() && loans[1].is_revoked() && !loans[0].is_revoked());

        guard.spare.take_back(rate(Sprint));
        assert!(loans[0].is_revoked() && guard.lanes() == [Sprint]);
        guard.spare.take_back(5);
        assert_eq!((guard.spare.lent(), guard.lanes()), (0, vec![]));
    }
}
