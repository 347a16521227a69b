//! The visitors' own lines, which are narrower than the servers' and may lose packets.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_sim::{
    Machine, World,
    world::{MachineId, Tap},
};

use crate::Args;

/// TLS, TCP and IP add about this much to what a link sends.
const OVERHEAD: f64 = 1.055;

pub struct Lines {
    /// When each line has delivered all that was sent down it.
    free_at: Arc<Mutex<BTreeMap<MachineId, Duration>>>,
    _taps: [Tap; 2],
}

impl Lines {
    pub fn new(world: &World, args: &Args) -> Self {
        let free_at = Arc::<Mutex<BTreeMap<MachineId, Duration>>>::default();
        let lines = free_at.clone();
        let loss = args.line_loss_percent / 100.0;
        let lossy = world.lose_packets_where(args.round_trip(), loss, move |packet| {
            let lines = lines.lock();
            lines.contains_key(&packet.to) || lines.contains_key(&packet.from)
        });
        let lines = free_at.clone();
        let rate = args.line_mbits * 1e6 / 8.0 / OVERHEAD;
        let narrow = world.tap(move |packet| {
            if let Some(free_at) = lines.lock().get_mut(&packet.to) {
                let time = Duration::from_secs_f64(packet.bytes.len() as f64 / rate);
                *free_at = packet.at.max(*free_at) + time;
                packet.delay += *free_at - packet.at;
            }
        });
        Self { free_at, _taps: [lossy, narrow] }
    }

    /// A new machine behind such a line.
    pub fn connect(&self, world: &World) -> Machine {
        let machine = world.machine(None);
        self.free_at.lock().insert(machine.id(), Duration::ZERO);
        machine
    }
}
