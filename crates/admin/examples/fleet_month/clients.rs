//! A model of clients: what they ask of which servers, and what they do when refused.
//!
//! They draw as `carrier::paths` does, but with no zones. Each visitor is new, stays for the whole
//! timetable, and has a line that can carry it. Its couriers change only when its step does.

use std::{fmt, net::IpAddr};

use rand::{Rng, rngs::StdRng};
use shelf_net::{
    lane::{CIRCUITS_PER_LINK, Direction, Lane},
    roster::House,
    rush::USUAL_GUARDS,
    source::Source,
    visit::{self, MARK},
};
use shelf_server::relay::{Grant, Notice, Priority};

use crate::fleet::Fleet;

const GUARDS: usize = 8;
/// The middles of a steady link, and the couriers that a leg tries.
const PATHS: usize = 6;
const MIDDLES_PER_VISIT: usize = 3;
/// A client that has stepped down to `pocket` tries its own lane again after so many marks.
const RETRY_MARKS: u64 = 22;
const REPORT_BYTES: u64 = 20_000_000;

pub struct Client {
    own_lane: Lane,
    guards: Vec<usize>,
    link: Option<Link>,
    was_admitted: bool,
    visit: Option<Visit>,
}

/// A steady link with its legs.
struct Link {
    guard: usize,
    lane: Lane,
    since: u64,
    grants: Grants,
}

struct Visit {
    source: Source,
    /// In marks. One begins at 20 s, on average.
    age: u32,
    /// The step that it is on, or will ask for. It never steps up, and one that is ended stays so.
    lane: Option<Lane>,
    /// The guard's loan for its link.
    loan: Option<(usize, Grant)>,
    /// Its ushers, each with a middle, and then each with another's.
    paths: Vec<(usize, usize)>,
    legs: Option<Grants>,
    was_lowered: bool,
    was_refused: bool,
    was_ended: bool,
    was_shut_out: bool,
    was_on_pocket: bool,
    /// What its links could have brought.
    bytes: u64,
}

/// Grants, each with its server.
#[derive(Default)]
struct Grants(Vec<(usize, Grant)>);

/// What became of some visitors.
#[derive(Default)]
pub struct Tally {
    pub all: u64,
    /// Those who were on the timetable's step throughout.
    pub whole: u64,
    /// Those who at some mark had no running visit, no link at all, or only `pocket`.
    pub refused: u64,
    /// Those of the first whose guard had ended it. The others lacked room further on.
    ended: u64,
    shut_out: u64,
    on_pocket: u64,
    /// Those who could not have fetched the report in their ten minutes.
    pub starved: u64,
    bytes: u64,
}

impl Client {
    pub fn steady(own_lane: Lane, fleet: &Fleet, rng: &mut StdRng) -> Self {
        let guards = fleet.draw(House::Guard, USUAL_GUARDS, GUARDS, rng);
        Self { own_lane, guards, link: None, was_admitted: false, visit: None }
    }

    pub fn visitor(fleet: &Fleet, rng: &mut StdRng) -> Self {
        let [ushers, middles] = [House::Guard, House::Middle]
            .map(|it| fleet.draw_for_visit(it, MIDDLES_PER_VISIT, rng));
        let visit = Visit {
            source: IpAddr::from(rng.random::<[u8; 4]>()).into(),
            age: 1,
            lane: Some(Lane::Sprint),
            loan: None,
            paths: (0..2)
                .flat_map(|round| ushers.iter().copied().cycle().skip(round).zip(middles.clone()))
                .collect(),
            legs: None,
            was_lowered: false,
            was_refused: false,
            was_ended: false,
            was_shut_out: false,
            was_on_pocket: false,
            bytes: 0,
        };
        Self { visit: Some(visit), ..Self::steady(Lane::Reader, fleet, rng) }
    }

    pub fn has_own_lane(&self) -> bool {
        self.link.as_ref().is_some_and(|it| it.lane == self.own_lane)
    }

    /// Gets whatever it lacks for the mark that begins.
    pub fn step(&mut self, mark: u64, fleet: &Fleet, rng: &mut StdRng) {
        if self.visit.as_ref().is_some_and(|it| it.due().is_none()) {
            return self.link = None;
        }
        let is_over = |it: &mut Link| {
            !it.grants.hold(fleet) || it.lane != self.own_lane && mark >= it.since + RETRY_MARKS
        };
        let old_guard = self.link.take_if(is_over).map(|it| it.guard);
        if let Some(visit) = self.visit.as_mut().filter(|it| it.age == 1) {
            // Its first link is dialled beside the steady one, before that can be refused.
            let first = self.guards.iter().find(|it| fleet.servers[**it].is_up());
            first.into_iter().for_each(|it| visit.borrow(*it, mark, fleet));
        }
        if self.link.is_none() {
            self.link = self.connect(old_guard, mark, fleet, rng);
            self.was_admitted |= self.has_own_lane();
        }
        if let Some(visit) = &mut self.visit {
            visit.step(self.link.as_ref(), mark, fleet, rng);
        }
    }

    /// Adds a visitor to `tally` if it has left, and says whether it has.
    pub fn ends_in(&self, tally: &mut Tally) -> bool {
        let Some(visit) = self.visit.as_ref().filter(|it| it.due().is_none()) else { return false };
        if self.link.is_some() {
            // Its last mark has yet to be paid for.
            return false;
        }
        tally.all += 1;
        tally.whole += u64::from(!visit.was_lowered);
        tally.refused += u64::from(visit.was_refused);
        tally.ended += u64::from(visit.was_ended);
        tally.shut_out += u64::from(visit.was_shut_out);
        tally.on_pocket += u64::from(visit.was_on_pocket);
        tally.starved += u64::from(visit.bytes < REPORT_BYTES);
        tally.bytes += visit.bytes;
        true
    }

    /// Tries each guard on its own lane, and then on `pocket`. It stays with an `old_guard` if it can.
    fn connect(
        &self,
        old_guard: Option<usize>,
        mark: u64,
        fleet: &Fleet,
        rng: &mut StdRng,
    ) -> Option<Link> {
        for lane in self.own_lane.and_below() {
            let is_admitted = self.was_admitted || lane == Lane::Pocket;
            let priority = if is_admitted { Priority::Admitted } else { Priority::Newcomer };
            for &guard in old_guard.iter().chain(&self.guards) {
                if let Some(grants) = steady_grants(guard, lane, priority, fleet, rng) {
                    return Some(Link { guard, lane, since: mark, grants });
                }
            }
        }
        None
    }
}

fn steady_grants(
    guard: usize,
    lane: Lane,
    priority: Priority,
    fleet: &Fleet,
    rng: &mut StdRng,
) -> Option<Grants> {
    let mut grants = Grants::default();
    let down = fleet.servers[guard].grant(lane, lane.link_rate(Direction::Down), priority)?;
    grants.0.push((guard, down));
    let up = CIRCUITS_PER_LINK as u64 * lane.relay_rate(Direction::Up);
    grants.add(&[guard], lane, up, fleet)?;
    let mut middles = match lane {
        Lane::Field => fleet.draw(House::Middle, PATHS, PATHS, rng),
        _ => fleet.draw_behind(guard, PATHS, rng),
    };
    for _ in 0..CIRCUITS_PER_LINK {
        let middle = grants.add(&middles, lane, lane.middle_rate(), fleet)?;
        let couriers = fleet.draw_behind(middle, PATHS, rng);
        grants.add(&couriers, lane, lane.relay_rate(Direction::Down), fleet)?;
        middles.rotate_left(1);
    }
    Some(grants)
}

impl Visit {
    /// The timetable's step for the mark that begins.
    fn due(&self) -> Option<Lane> {
        visit::steps(Lane::Reader).find(|it| MARK * self.age < it.until).map(|it| it.lane)
    }

    fn step(&mut self, link: Option<&Link>, mark: u64, fleet: &Fleet, rng: &mut StdRng) {
        let due = self.due();
        let guard = link.map(|it| it.guard);
        if self.loan.take_if(|(_, loan)| loan.is_revoked()).is_some() {
            self.lane = self.lane.and_then(Lane::lower);
        }
        self.loan.take_if(|(at, _)| Some(*at) != guard);
        self.legs.take_if(|it| self.loan.is_none() || !it.hold(fleet));
        match self.loan.as_ref().and_then(|(_, it)| it.loan()?.take_notice()) {
            Some(Notice::StepTo(lane)) => self.lower_to(lane),
            Some(Notice::End) => (self.lane, self.loan, self.legs) = (None, None, None),
            None => {}
        }
        due.into_iter().for_each(|it| self.lower_to(it));

        guard.into_iter().for_each(|it| self.borrow(it, mark, fleet));
        // Refusals further on never change its step (R8).
        if let (Some(_), None, Some(lane)) = (&self.loan, &self.legs, self.lane) {
            self.legs = self.paths.iter().find_map(|path| legs_on(*path, lane, fleet, rng));
        }

        let running = self.lane.filter(|_| self.legs.is_some());
        self.was_lowered |= running != due;
        self.was_refused |= running.is_none();
        self.was_shut_out |= link.is_none();
        self.was_on_pocket |= link.is_some_and(|it| it.lane == Lane::Pocket);
        self.was_ended |= self.loan.is_none();
        // Only on the last step do fetches use the steady circuits too.
        let steady = link.filter(|_| running.is_none_or(|it| it.lower().is_none()));
        let lanes = running.into_iter().chain(steady.map(|it| it.lane));
        self.bytes += lanes.map(Lane::down_rate).sum::<u64>() * MARK.as_secs();
        self.age += 1;
    }

    /// Asks `guard` for a link, if it lacks one and has not ended.
    fn borrow(&mut self, guard: usize, mark: u64, fleet: &Fleet) {
        let (None, Some(asked)) = (&self.loan, self.lane) else { return };
        let server = &fleet.servers[guard];
        let began = (mark + 1).saturating_sub(self.age.into());
        let lent = server.books.lend_to(&server.node, self.source, asked, began);
        (self.lane, self.loan) = lent.map(|(lane, loan)| (lane, (guard, loan))).unzip();
    }

    fn lower_to(&mut self, lane: Lane) {
        if self.lane.is_some_and(|it| lane.down_rate() < it.down_rate()) {
            (self.lane, self.legs) = (Some(lane), None);
            let loan = self.loan.as_ref().and_then(|(_, it)| it.loan());
            loan.into_iter().for_each(|it| it.step_down(lane));
        }
    }
}

/// Borrows for a visit's running legs, which share an usher and a middle.
fn legs_on(
    (usher, middle): (usize, usize),
    lane: Lane,
    fleet: &Fleet,
    rng: &mut StdRng,
) -> Option<Grants> {
    let mut grants = Grants::default();
    let [down, up] = [Direction::Down, Direction::Up].map(|it| lane.relay_rate(it));
    for _ in 0..CIRCUITS_PER_LINK {
        grants.add(&[usher], lane, down + up, fleet)?;
        grants.add(&[middle], lane, lane.middle_rate(), fleet)?;
        grants.add(&fleet.draw_for_visit(House::Courier, PATHS, rng), lane, down, fleet)?;
    }
    Some(grants)
}

impl Grants {
    /// Gets `rate` from the first of `servers` that has room, and says which that was.
    fn add(&mut self, servers: &[usize], lane: Lane, rate: u64, fleet: &Fleet) -> Option<usize> {
        let ask =
            |&at: &usize| Some((at, fleet.servers[at].grant(lane, rate, Priority::Admitted)?));
        let (server, grant) = servers.iter().find_map(ask)?;
        self.0.push((server, grant));
        Some(server)
    }

    fn hold(&self, fleet: &Fleet) -> bool {
        self.0.iter().all(|(at, grant)| fleet.servers[*at].is_up() && !grant.is_revoked())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.all.max(1);
        let [whole, refused, ended, shut_out, on_pocket, starved] =
            [self.whole, self.refused, self.ended, self.shut_out, self.on_pocket, self.starved]
                .map(|it| 100.0 * it as f64 / all as f64);
        write!(
            f,
            "{} visitors: {whole:.1}% had the whole timetable, {refused:.2}% lost their visit \
             ({ended:.2}% at the guard), \
             {shut_out:.2}% had no link at some mark, {on_pocket:.2}% fell to pocket, and \
             {starved:.2}% ({}) could not fetch 20 MB. The mean could fetch {} MB",
            self.all,
            self.starved,
            self.bytes / all / 1_000_000
        )
    }
}
