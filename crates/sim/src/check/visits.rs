//! P6 on a visit's links: every write has its lane's size and keeps its tick, both ways, and each
//! link steps down and ends exactly when the timetable says (R7, R8).

use std::{collections::BTreeMap, time::Duration};

use shelf_net::{
    entry::BRIEF,
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode, Opening},
    visit::{LENGTH, WARM_FROM, first_age, steps},
};

use super::steady::{Break, Excuse};
use crate::{Packet, world::MachineId};

/// A guard's answer takes no longer than this to reach its client.
const DIAL_TIME: Duration = Duration::from_secs(1);

/// Added to each origin, which may be before the world began.
const SHIFT: Duration = LENGTH;

#[derive(Default)]
pub struct Watch {
    /// By connection.
    links: BTreeMap<u64, Link>,
    /// When each client last wrote on any link.
    alive_at: BTreeMap<MachineId, Duration>,
}

struct Link {
    client: MachineId,
    client_lane: Lane,
    lane: Lane,
    asked_at: Duration,
    /// The mark that its visit counts from, once this link or an earlier one has been granted.
    origin: Option<Duration>,
    has_answer: bool,
    /// Whether it has asked for a brief opening, which only one that replaces another may.
    is_brief: bool,
    /// Whether its visit is in its first mark, so that the guard's batches begin small.
    has_ramp: bool,
    /// The times of the first and the last batch: up, and down.
    batches: [Option<(Duration, Duration)>; 2],
    /// The step that each way has come down to, if it has left `lane`.
    lowered: [Option<Lane>; 2],
}

impl Watch {
    /// Judges a packet of `client`, and says whether it was of a visit's link.
    pub fn see(
        &mut self,
        packet: &Packet,
        client: MachineId,
        lane: Lane,
        breaks: &mut Vec<Break>,
    ) -> bool {
        if packet.from_dialler {
            self.alive_at.insert(client, packet.at);
        }
        let fault = match (self.links.get_mut(&packet.connection), packet.visit_asked()) {
            (Some(link), _) => link.see(packet),
            (None, Some(asked)) => self.open(packet, lane, asked),
            (None, None) => return false,
        };
        breaks.extend(fault.map(|(needs, what)| described(client, packet.at, needs, &what)));
        true
    }

    fn open(
        &mut self,
        packet: &Packet,
        client_lane: Lane,
        lane: Lane,
    ) -> Option<(Option<Excuse>, String)> {
        let (client, asked_at) = (packet.from, packet.at);
        let earlier = self.links.values().rfind(|link| link.client == client);
        let length = steps(client_lane).next_back().map_or(LENGTH, |step| step.until);
        let origin =
            earlier.and_then(|link| link.origin).filter(|at| asked_at + SHIFT < *at + length);
        let is_next_step = earlier.is_some_and(|link| {
            link.last_step().lower() == Some(lane) && link.ends_at().abs_diff(asked_at) < DIAL_TIME
        });
        let (has_answer, batches) = (false, [None; 2]);
        // The step to `amble` is always brief, and that to `walk` never.
        let asks_brief = packet.bytes[1] & BRIEF != 0 && earlier.is_some();
        let is_brief = if is_next_step { lane == Lane::Amble } else { asks_brief };
        let link = Link {
            client,
            client_lane,
            lane,
            asked_at,
            origin,
            has_answer,
            is_brief,
            has_ramp: packet.bytes[1] & !BRIEF == 0,
            batches,
            lowered: [None; 2],
        };
        self.links.insert(packet.connection, link);
        let is_allowed = steps(client_lane).any(|step| step.lane == lane);
        (!is_next_step)
            .then(|| (is_allowed.then_some(Excuse::GuardChange), format!("opened as {lane}")))
    }

    /// Whether `client` is due to open its warm links `at` that time, after a visit.
    pub fn warms_up(&self, client: MachineId, at: Duration) -> bool {
        self.links.values().filter(|link| link.client == client).any(|link| {
            let late = link.origin.and_then(|origin| (at + SHIFT).checked_sub(origin + WARM_FROM));
            late.is_some_and(|it| it < 2 * DIAL_TIME)
        })
    }

    /// The links that ended before their step, while their client ran on.
    pub fn early_ends(&self) -> Vec<Break> {
        let early = self.links.values().filter_map(|link| {
            let at = link.batches[0].map_or(link.asked_at, |(_, last)| last);
            let due = link.ends_at().min(self.alive_at[&link.client]);
            (at + DIAL_TIME < due).then(|| {
                described(
                    link.client,
                    at + link.lane.tick(),
                    Some(Excuse::GuardChange),
                    "ended early",
                )
            })
        });
        early.collect()
    }
}

impl Link {
    /// The lowest that it can reach without a new link.
    fn last_step(&self) -> Lane {
        self.lane.steps_in_place().last().unwrap_or(self.lane)
    }

    fn ends_at(&self) -> Duration {
        self.end_of(self.last_step())
    }

    fn end_of(&self, step: Lane) -> Duration {
        let until =
            steps(self.client_lane).find(|it| it.lane == step).map_or(LENGTH, |it| it.until);
        self.origin.map_or(self.asked_at + until, |origin| origin + until - SHIFT)
    }

    /// What is wrong with a write, and the least that could explain it.
    fn see(&mut self, packet: &Packet) -> Option<(Option<Excuse>, String)> {
        let (at, size) = (packet.at + packet.delay, packet.bytes.len());
        let direction = if packet.from_dialler { Direction::Up } else { Direction::Down };
        if direction == Direction::Down && !std::mem::replace(&mut self.has_answer, true) {
            let &[lane, tenths, _] = &packet.bytes[..] else {
                return Some((Some(Excuse::GuardChange), "was refused".to_owned()));
            };
            self.origin
                .get_or_insert(at + SHIFT - first_age(Duration::from_millis(100) * tenths.into()));
            let asked = std::mem::replace(&mut self.lane, Lane::from_byte(lane)?);
            return (self.lane != asked)
                .then(|| (Some(Excuse::GuardChange), format!("was granted {}", self.lane)));
        }
        let batches = &mut self.batches[usize::from(direction == Direction::Down)];
        let (first, last) = (batches.map_or(at, |it| it.0), batches.map(|it| it.1));
        *batches = Some((first, at));
        let (age, tick) = (at.saturating_sub(first), self.lane.tick());
        let Opening { beat: opening_beat, time: opening } =
            Opening::of_visit(self.lane, self.is_brief);
        let has_ramp = self.has_ramp && direction == Direction::Down;
        let number = if has_ramp { age.div_duration_f64(tick).round() as u32 } else { u32::MAX };
        let fits = |lane| {
            [opening_beat, Beat::steady]
                .map(|it| it(lane, Mode::Active, direction).ramped(number).bytes == size)
        };
        let lowered = &mut self.lowered[direction as usize];
        let before = lowered.unwrap_or(self.lane);
        let lane = before.steps_in_place().find(|it| fits(*it).contains(&true)).unwrap_or(before);
        *lowered = Some(lane);
        let is_due = before.lower() == Some(lane) && at.abs_diff(self.end_of(before)) < DIAL_TIME;
        let [is_opening, is_steady] = fits(lane);
        // The link begins up to a tick before its first batch.
        let may_be_steady = age + tick >= opening;
        let fault = Some(Excuse::Fault);
        let (needs, what) = match last {
            _ if is_opening && age >= opening => (None, "kept its opening beat".to_owned()),
            _ if !(is_opening || is_steady && may_be_steady) => {
                (fault, format!("wrote {size} bytes"))
            }
            _ if lane != before && !is_due => {
                (Some(Excuse::GuardChange), format!("stepped down to {lane}"))
            }
            _ if at > self.end_of(lane) + DIAL_TIME => (fault, "outlasted its step".to_owned()),
            Some(last) if at != last + tick => {
                (fault, format!("waited {:?}", at.saturating_sub(last)))
            }
            _ => return None,
        };
        Some((needs, format!("{direction:?}, {what}")))
    }
}

fn described(client: MachineId, at: Duration, needs: Option<Excuse>, what: &str) -> Break {
    Break { client, at, needs, what: format!("a visit's link of machine {}, {what}", client.0) }
}
