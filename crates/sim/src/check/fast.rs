//! P6 on a fast start's link: every write has its tier's size and keeps its tick, both ways, and
//! the link lasts exactly as long as a fast start does (R7, R8).

use std::{collections::BTreeMap, time::Duration};

use shelf_net::{
    fast_start::{LENGTH, OPENING, Tier},
    lane::{Direction, Lane},
};

use super::steady::{Break, Excuse};
use crate::{Packet, world::MachineId};

/// A client counts its fast start from before it dials, and a guard from when it grants.
const DIAL_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Watch {
    /// By connection.
    links: BTreeMap<u64, Link>,
    /// When each client last wrote on any link.
    alive_at: BTreeMap<MachineId, Duration>,
}

struct Link {
    client: MachineId,
    tier: Tier,
    asked_at: Duration,
    /// When the client first asked for this fast start, perhaps on an earlier link.
    began_at: Duration,
    has_answer: bool,
    /// The times of the first and the last batch: up, and down.
    batches: [Option<(Duration, Duration)>; 2],
}

impl Watch {
    /// Judges a packet of `client`, and says whether it was of a fast link.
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
        let fault = match (self.links.get_mut(&packet.connection), packet.fast_start_asked()) {
            (Some(link), _) => link.see(packet),
            (None, Some(tier)) => Some(self.open(packet, lane, tier)),
            (None, None) => return false,
        };
        breaks.extend(fault.map(|(needs, what)| described(client, packet.at, needs, &what)));
        true
    }

    fn open(&mut self, packet: &Packet, lane: Lane, tier: Tier) -> (Option<Excuse>, String) {
        let (client, asked_at) = (packet.from, packet.at);
        let earlier = self.links.values().rfind(|link| link.client == client);
        let began_at = earlier.map(|link| link.began_at).filter(|at| asked_at < *at + LENGTH);
        let (began_at, has_answer, batches) = (began_at.unwrap_or(asked_at), false, [None; 2]);
        let link = Link { client, tier, asked_at, began_at, has_answer, batches };
        self.links.insert(packet.connection, link);
        let is_allowed = Tier::first(lane).and_below().any(|it| it == tier);
        (is_allowed.then_some(Excuse::GuardChange), format!("opened as {tier:?}"))
    }

    /// The links that ended before their fast start, while their client ran on.
    pub fn early_ends(&self) -> Vec<Break> {
        let early = self.links.values().filter_map(|link| {
            let at = link.batches[0].map_or(link.asked_at, |(_, last)| last);
            let due = (link.began_at + LENGTH).min(self.alive_at[&link.client]);
            (at + DIAL_TIME < due).then(|| {
                described(link.client, at + link.tick(), Some(Excuse::GuardChange), "ended early")
            })
        });
        early.collect()
    }
}

impl Link {
    fn tick(&self) -> Duration {
        self.tier.key_lane().tick()
    }

    /// What is wrong with a write, and the least that could explain it.
    fn see(&mut self, packet: &Packet) -> Option<(Option<Excuse>, String)> {
        let (at, size) = (packet.at + packet.delay, packet.bytes.len());
        let direction = if packet.from_dialler { Direction::Up } else { Direction::Down };
        if direction == Direction::Down && !std::mem::replace(&mut self.has_answer, true) {
            let granted = packet.bytes.first().copied().and_then(Tier::from_byte);
            let asked = std::mem::replace(&mut self.tier, granted.unwrap_or(Tier::Low));
            return (granted != Some(asked))
                .then(|| (Some(Excuse::GuardChange), format!("was granted {granted:?}")));
        }
        let batches = &mut self.batches[usize::from(direction == Direction::Down)];
        let (first, last) = (batches.map_or(at, |it| it.0), batches.map(|it| it.1));
        *batches = Some((first, at));
        let (age, tick) = (at.saturating_sub(first), self.tick());
        let is_opening = direction == Direction::Up && size == self.tier.opening_beat().bytes;
        let is_steady = size == self.tier.beat(direction).bytes;
        // The link begins up to a tick before its first batch.
        let may_be_steady = direction == Direction::Down || age + tick >= OPENING;
        let fault = Some(Excuse::Fault);
        let (needs, what) = match last {
            _ if is_opening && age >= OPENING => (None, "kept its opening beat".to_owned()),
            _ if !(is_opening || is_steady && may_be_steady) => {
                (fault, format!("wrote {size} bytes"))
            }
            _ if age > LENGTH + DIAL_TIME => (fault, "outlasted a fast start".to_owned()),
            Some(last) if at != last + tick => {
                (fault, format!("waited {:?}", at.saturating_sub(last)))
            }
            _ => return None,
        };
        Some((needs, format!("{direction:?}, {what}")))
    }
}

fn described(client: MachineId, at: Duration, needs: Option<Excuse>, what: &str) -> Break {
    Break { client, at, needs, what: format!("a fast link of machine {}, {what}", client.0) }
}
