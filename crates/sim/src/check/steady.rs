//! P6: every write on a client's link has its lane's size and keeps its lane's tick, both ways.
//!
//! Links may open, pause or change between warm and active only at times that the scenario
//! excuses, such as while a guard has a fault (R7). An opening beat must end on time.
//! A visit's link is held to its step in the same way, and has the same excuses.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use shelf_net::{
    host::Purpose,
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode, opening_time, opening_time_in},
};

use super::{Verdict, visits};
use crate::{Packet, world::MachineId};

#[derive(Default)]
pub struct Watch {
    lanes: BTreeMap<MachineId, Lane>,
    /// The last write, for each connection and direction.
    last: BTreeMap<(u64, bool), Write>,
    visits: visits::Watch,
    breaks: Vec<Break>,
    /// When the links of one client, or of all, may change.
    excuses: Vec<(Option<MachineId>, Excuse, Range<Duration>)>,
}

/// What can explain a break. Each also explains all that the earlier ones do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// The client has to leave a sound guard, so links open, end and change mode.
    GuardChange,
    /// A guard, the line or the client itself falters, so ticks may be missed too.
    Fault,
}

#[derive(Clone, Copy)]
struct Write {
    at: Duration,
    size: usize,
    /// When the link began to write this size.
    since: Duration,
    /// Whether the link opened when warm links were due, and has only been warm.
    warms_up: bool,
}

pub(super) struct Break {
    pub client: MachineId,
    pub at: Duration,
    /// The least that could explain it, if anything could.
    pub needs: Option<Excuse>,
    pub what: String,
}

impl Watch {
    pub fn add(&mut self, client: MachineId, lane: Lane) {
        self.lanes.insert(client, lane);
    }

    pub fn excuse(&mut self, client: Option<MachineId>, excuse: Excuse, time: Range<Duration>) {
        self.excuses.push((client, excuse, time));
    }

    pub fn see(&mut self, packet: &Packet) {
        let (client, direction) = match packet.from_dialler {
            true => (packet.from, Direction::Up),
            false => (packet.to, Direction::Down),
        };
        let Some(&lane) = self.lanes.get(&client) else { return };
        if self.visits.see(packet, client, lane, &mut self.breaks) {
            return;
        }
        let (at, size) = (packet.at + packet.delay, packet.bytes.len());
        let beats = [Mode::Warm, Mode::Active].map(|mode| {
            (Beat::opening(lane, mode, direction), Beat::steady(lane, mode, direction))
        });
        let beat = beats.iter().flat_map(|(one, other)| [one, other]).find(|it| it.bytes == size);
        let key = (packet.connection, packet.from_dialler);
        let last = self.last.get(&key).copied();
        let since = last.filter(|last| last.size == size).map_or(at, |last| last.since);
        let is_warm = |size| [beats[0].0.bytes, beats[0].1.bytes].contains(&size);
        let is_active = beat.is_some() && !is_warm(size);
        let is_due = || self.visits.warms_up(client, packet.at);
        let warms_up = !is_active && last.map_or_else(is_due, |last| last.warms_up);
        self.last.insert(key, Write { at, size, since, warms_up });
        let opens_for =
            |size| opening_time_in(lane, if is_warm(size) { Mode::Warm } else { Mode::Active });
        let ends_opening = |last: Write| {
            beats.iter().any(|(opening, steady)| {
                (opening.bytes, steady.bytes) == (last.size, size)
                    && at == last.at + opening.tick
                    && (at - last.since).abs_diff(opens_for(last.size)) <= opening.tick
            })
        };
        let is_overlong = |(opening, steady): &(Beat, Beat)| {
            opening != steady && opening.bytes == size && at - since > opens_for(size)
        };
        let [change, fault] = [Excuse::GuardChange, Excuse::Fault].map(Some);
        let (needs, what) = match (last, beat) {
            _ if packet.purpose != Some(Purpose::ClientLink) => (None, "made a call".to_owned()),
            (None, _) => (change, "opened".to_owned()),
            (Some(last), _) if last.size != size && ends_opening(last) => return,
            (Some(last), _) if last.size != size => (change, format!("went to {size} bytes")),
            (_, None) => (None, format!("wrote {size} bytes twice")),
            _ if beats.iter().any(is_overlong) => (fault, "kept its opening beat".to_owned()),
            (Some(last), Some(beat)) if at == last.at + beat.tick => return,
            (Some(last), _) => {
                // A link sets its tick anew as it takes up a mode.
                let needs = if at - since <= opening_time(lane) { change } else { fault };
                (needs, format!("waited {:?}", at.saturating_sub(last.at)))
            }
        };
        if needs == change && warms_up && is_due() {
            return;
        }
        let what = format!("a {lane} link of machine {}, {direction:?}, {what}", client.0);
        self.breaks.push(Break { client, at: packet.at, needs, what });
    }

    pub fn check(&self) -> Verdict {
        let is_excused = |it: &Break| {
            let mut own =
                self.excuses.iter().filter(|(who, ..)| who.is_none_or(|id| id == it.client));
            it.needs.is_some_and(|needs| {
                own.any(|(_, excuse, time)| *excuse >= needs && time.contains(&it.at))
            })
        };
        let early_ends = self.visits.early_ends();
        match self.breaks.iter().chain(&early_ends).find(|it| !is_excused(it)) {
            Some(Break { at, what, .. }) => Err(format!("at {at:.2?} {what}")),
            None => Ok(()),
        }
    }
}
