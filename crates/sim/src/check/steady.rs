//! P6: every write on a client's link has its lane's size and keeps its lane's tick, both ways.
//!
//! Links may open, pause or change between warm and active only at times that the scenario
//! excuses, such as while a guard has a fault (R7). An opening beat must end on time.
//! A fast start's link is held to its tier in the same way, and has the same excuses.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use shelf_net::{
    host::Purpose,
    lane::{Direction, Lane},
    link::schedule::{Beat, Mode, opening_time},
};

use super::{Verdict, fast};
use crate::{Packet, world::MachineId};

#[derive(Default)]
pub struct Watch {
    lanes: BTreeMap<MachineId, Lane>,
    /// The last write, for each connection and direction.
    last: BTreeMap<(u64, bool), Write>,
    fast: fast::Watch,
    breaks: Vec<Break>,
    /// When the links of one client, or of all, may change.
    excuses: Vec<(Option<MachineId>, Range<Duration>)>,
}

#[derive(Clone, Copy)]
struct Write {
    at: Duration,
    size: usize,
    /// When the link began to write this size.
    since: Duration,
}

pub(super) struct Break {
    pub client: MachineId,
    pub at: Duration,
    /// Whether a guard's fault could explain it.
    pub excusable: bool,
    pub what: String,
}

impl Watch {
    pub fn add(&mut self, client: MachineId, lane: Lane) {
        self.lanes.insert(client, lane);
    }

    pub fn excuse(&mut self, client: Option<MachineId>, time: Range<Duration>) {
        self.excuses.push((client, time));
    }

    pub fn see(&mut self, packet: &Packet) {
        let (client, direction) = match packet.from_dialler {
            true => (packet.from, Direction::Up),
            false => (packet.to, Direction::Down),
        };
        let Some(&lane) = self.lanes.get(&client) else { return };
        if self.fast.see(packet, client, lane, &mut self.breaks) {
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
        self.last.insert(key, Write { at, size, since });
        let ends_opening = |last: Write| {
            beats.iter().any(|(opening, steady)| {
                (opening.bytes, steady.bytes) == (last.size, size)
                    && at == last.at + opening.tick
                    && (at - last.since).abs_diff(opening_time(lane)) <= opening.tick
            })
        };
        let is_overlong = |(opening, steady): &(Beat, Beat)| {
            opening != steady && opening.bytes == size && at - since > opening_time(lane)
        };
        let (excusable, what) = match (last, beat) {
            _ if packet.purpose != Some(Purpose::ClientLink) => (false, "made a call".to_owned()),
            (None, _) => (true, "opened".to_owned()),
            (Some(last), _) if last.size != size && ends_opening(last) => return,
            (Some(last), _) if last.size != size => (true, format!("went to {size} bytes")),
            (_, None) => (false, format!("wrote {size} bytes twice")),
            _ if beats.iter().any(is_overlong) => (true, "kept its opening beat".to_owned()),
            (Some(last), Some(beat)) if at == last.at + beat.tick => return,
            (Some(last), _) => (true, format!("waited {:?}", at.saturating_sub(last.at))),
        };
        let what = format!("a {lane} link of machine {}, {direction:?}, {what}", client.0);
        self.breaks.push(Break { client, at: packet.at, excusable, what });
    }

    pub fn check(&self) -> Verdict {
        let is_excused = |it: &Break| {
            let mut own =
                self.excuses.iter().filter(|(who, _)| who.is_none_or(|id| id == it.client));
            it.excusable && own.any(|(_, time)| time.contains(&it.at))
        };
        let early_ends = self.fast.early_ends();
        match self.breaks.iter().chain(&early_ends).find(|it| !is_excused(it)) {
            Some(Break { at, what, .. }) => Err(format!("at {at:.2?} {what}")),
            None => Ok(()),
        }
    }
}
