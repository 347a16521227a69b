//! Which clients a guard's fault may have disturbed: only those with a link to that guard.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use shelf_net::host::Purpose;

use crate::{Packet, world::MachineId};

/// Longer than any link stays silent.
const LINK_GAP_MAX: Duration = Duration::from_secs(15);

/// The links that clients have had, and the faults of guards.
#[derive(Default)]
pub struct GuardFaults {
    /// By connection: the client, its guard, and the times of the first and last packet.
    links: BTreeMap<u64, (MachineId, MachineId, Range<Duration>)>,
    faults: Vec<(MachineId, Range<Duration>)>,
}

impl GuardFaults {
    pub fn see(&mut self, packet: &Packet) {
        if packet.purpose == Some(Purpose::ClientLink) && packet.from_dialler {
            let new = (packet.from, packet.to, packet.at..packet.at);
            self.links.entry(packet.connection).or_insert(new).2.end = packet.at;
        }
    }

    /// Notes that links to `guard` may change during `time`.
    pub fn add(&mut self, guard: MachineId, time: Range<Duration>) {
        self.faults.push((guard, time));
    }

    /// Each client that had a link to a guard during its fault, with the time of that fault.
    pub fn excuses(&self) -> impl Iterator<Item = (MachineId, Range<Duration>)> {
        self.faults.iter().flat_map(|(faulty, time)| {
            let met = self.links.values().filter(move |(_, guard, open)| {
                guard == faulty && open.start < time.end && time.start <= open.end + LINK_GAP_MAX
            });
            met.map(|(client, ..)| (*client, time.clone()))
        })
    }
}
