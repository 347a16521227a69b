use rand::SeedableRng;
use shelf_net::{
    identity::{Contact, Identity},
    roster::{self, Member, Network},
};

use super::{routines::SCRUB_PAUSE, *};
use crate::{orphans, repair::footprint::Footprint};

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(300);

/// A machine, and the time on its clock.
struct Rig(Machine, Instant);

fn identity(number: u16) -> Identity {
    Identity::from_seed(blake3::hash(&number.to_le_bytes()).into())
}

pub fn id(number: u16) -> ServerId {
    ServerId::of(&identity(number))
}

/// A roster of these servers. Server 0 is a guard, and server 1 a middle.
pub fn roster(servers: impl Iterator<Item = u16>) -> Arc<Roster> {
    let contact = |number| Contact { id: id(number), address: ([127, 0, 0, 1], 1).into() };
    let member = |number| Member::new(contact(number), House::ALL[usize::from(number % 3)], [0; 8]);
    let (steward, members) = (identity(u16::MAX), Vec::from_iter(servers.map(member)));
    let (network, pass) = (
        Network::new(vec![contact(u16::MAX)], GRACE, true),
        shelf_format::Pass::from_seed([0; 32]),
    );
    roster::found(network, [&steward], &members, pass.key(), SECOND).unwrap().directory().current()
}

pub fn footprint(roster: &Roster, servers: &[ServerId]) -> Footprint {
    let rings = orphans::rings_of_present(roster, |it| servers.contains(&it.id()));
    Footprint::of_holders(servers.iter().copied(), rings).with_candidates()
}

impl Rig {
    fn new(me: u16) -> Self {
        let now = Instant::now();
        Self(Machine::new(now, id(me), roster(0..9), GRACE, None, StdRng::seed_from_u64(1)), now)
    }

    /// A holder whose first jobs have started and never end.
    fn started() -> Self {
        let mut rig = Self::new(1);
        while rig.0.poll(rig.1).is_some() {}
        rig
    }

    fn handle(&mut self, event: Event) {
        self.0.handle(self.1, event);
    }

    /// The next job, and how long it took to come.
    fn next(&mut self) -> Option<(Duration, Job)> {
        let start = self.1;
        loop {
            self.1 = self.1.max(self.0.wake_at(self.1)?);
            if let Some(job) = self.0.poll(self.1) {
                return Some((self.1 - start, job));
            }
        }
    }

    fn find_gap(&mut self) {
        self.handle(Event::Swept(Swept {
            last_peer: id(2),
            peers: 5,
            answered: 5,
            differing: Ranges::new(),
            lacks_blocks: true,
            is_store_empty: true,
            is_network_empty: false,
        }));
    }
}

#[test]
fn a_guard_does_nothing_and_a_dropped_holder_waits_for_its_return() {
    assert!(Rig::new(0).next().is_none());
    let mut rig = Rig::started();
    rig.handle(Event::RosterChanged(roster(2..9)));
    assert!(rig.next().is_none());
    rig.handle(Event::RosterChanged(roster(0..9)));
    assert!(matches!(rig.next(), Some((_, Job::Review(_)))));
    assert!(matches!(rig.next(), Some((_, Job::Survey(due))) if due[0].0 == (0..=u64::MAX)));
}

#[test]
fn an_unsettled_range_backs_off_to_half_the_grace_period_and_remembers_when_it_fell_short() {
    let (mut rig, mut waits) = (Rig::started(), Vec::new());
    let start = rig.1;
    rig.handle(Event::Check([5..=9].into()));
    for _ in 0..12 {
        let Some((wait, Job::Survey(mut due))) = rig.next() else { panic!("no survey") };
        let (range, attempt) = due.pop().unwrap();
        assert!(attempt.short_since.is_none_or(|since| since == start + GATHER));
        waits.push(wait.as_secs());
        let unsettled = vec![Unsettled { range, attempt, is_short: true }];
        rig.handle(Event::Surveyed(Surveyed { unsettled, ..Surveyed::default() }));
    }
    assert_eq!(waits, [0, 0, 1, 2, 4, 8, 16, 32, 64, 128, 150, 150]);
    rig.next();
    rig.handle(Event::Surveyed(Surveyed::default()));
    assert!(rig.next().is_none());
}

#[test]
fn a_peer_that_keeps_reporting_losses_is_heard_twice_in_a_grace_period() {
    let mut rig = Rig::started();
    for least in [Duration::ZERO, GRACE / 2, GRACE / 2] {
        (0..100).for_each(|_| rig.handle(Event::PeerWiped(id(2))));
        let Some((wait, Job::Review(review))) = rig.next() else { panic!("no review") };
        assert_eq!((wait, &review.wiped[..]), (least + GATHER, &[id(2)][..]));
        let mut losses = Losses::default();
        losses.add(rig.1, footprint(&review.new, &review.wiped));
        rig.handle(Event::Reviewed { changed: Ranges::new(), losses, risk: Risk::default() });
    }
}

#[test]
fn a_large_fleet_reviews_a_raids_wiped_disks_together() {
    let (mut rig, mut reviews) = (Rig::started(), Vec::new());
    rig.0.roster = roster(0..1200);
    for step in 0..200 {
        if step < 100 {
            rig.handle(Event::PeerWiped(id(step)));
        }
        rig.1 += SECOND / 4;
        while let Some(job) = rig.0.poll(rig.1) {
            let Job::Review(Review { wiped, losses, .. }) = job else { continue };
            reviews.push(wiped.len());
            rig.handle(Event::Reviewed { changed: Ranges::new(), losses, risk: Risk::default() });
        }
    }
    assert_eq!((reviews.len(), reviews.iter().sum()), (3, 100));
}

#[test]
fn while_guards_drain_third_copies_stay_out_of_the_reserve_and_gaps_are_no_news() {
    for are_draining in [true, false] {
        let mut rig = Rig::started();
        rig.find_gap();
        assert!(rig.0.poll(rig.1).is_none() && !rig.0.may_use_reserve(Need::ThirdCopy));
        rig.handle(Event::AskedGuards(Some(are_draining)));
        assert_eq!(matches!(rig.0.poll(rig.1), Some(Job::Announce)), !are_draining);
        let allowed =
            [Need::SecondCopy, Need::ThirdCopy, Need::Move].map(|it| rig.0.may_use_reserve(it));
        assert_eq!(allowed, [true, !are_draining, false]);
    }
}

#[test]
fn the_scrub_rests_after_a_pass_until_rot_is_found() {
    let mut rig = Rig::started();
    let scrubbed =
        |read| Event::Scrubbed { next_from: 7, read, held: 100, next_columns: Vec::new() };
    rig.handle(scrubbed(100));
    assert!(matches!(rig.next(), Some((wait, Job::Scrub { from: 7 })) if wait == 2 * GRACE));
    rig.handle(scrubbed(64));
    assert_eq!(rig.0.wake_at(rig.1), Some(rig.1 + SCRUB_PAUSE));
    rig.handle(Event::Damaged(3));
    assert!(matches!(rig.next(), Some((HURRIED_SCRUB_PAUSE, Job::Scrub { .. }))));
    assert!(matches!(rig.next(), Some((_, Job::ReportDamage(positions))) if positions == [3]));
}
