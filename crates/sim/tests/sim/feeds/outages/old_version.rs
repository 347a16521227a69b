//! Makes servers pass for version 0.4, as far as hand-overs can tell.

use std::collections::BTreeSet;

use shelf_sim::world::{MachineId, Tap};
use shelf_store::Records;

use super::*;

/// The call that asks for a server's history.
pub const RECALL: u8 = 100;

/// Servers that neither tell a history nor hear one.
pub struct OldServers {
    machines: Arc<Mutex<BTreeSet<MachineId>>>,
    _tap: Tap,
}

impl OldServers {
    pub fn new<'a>(world: &World, servers: impl IntoIterator<Item = &'a SimServer>) -> Self {
        let machines = BTreeSet::from_iter(servers.into_iter().map(|it| it.machine.id()));
        let machines = Arc::new(Mutex::new(machines));
        let old = machines.clone();
        let tap = world.tap(move |packet| {
            let is_old = [packet.from, packet.to].iter().any(|it| old.lock().contains(it));
            if is_old && packet.call_kind().is_some() {
                make_recalls_unknown(&mut packet.bytes);
            }
        });
        Self { machines, _tap: tap }
    }

    pub fn has(&self, server: &SimServer) -> bool {
        self.machines.lock().contains(&server.machine.id())
    }

    /// Stops `server`. Its next start is its first on this version.
    pub fn upgrade(&self, server: &SimServer) {
        give_disk_of_0_4(server);
        self.machines.lock().remove(&server.machine.id());
    }
}

fn make_recalls_unknown(mut frames: &mut [u8]) {
    while let Some(([a, b, c, d, .., kind], rest)) = frames.split_first_chunk_mut::<9>() {
        if *kind == RECALL {
            *kind = u8::MAX;
        }
        let body_bytes = u32::from_le_bytes([*a, *b, *c, *d]) as usize;
        frames = rest.get_mut(body_bytes..).unwrap_or_default();
    }
}

/// Stops `server`, and leaves only the kinds of records that version 0.4 writes.
pub fn give_disk_of_0_4(server: &SimServer) {
    server.kill();
    let open = || Records::open(server.notice_disk.clone(), &server.store_key(), [1; 32]).unwrap();
    let old = Vec::from_iter(open().iter().filter(|it| it[0] < 3).cloned());
    Records::format(&*server.notice_disk, [2; 32]).unwrap();
    open().put(old).unwrap();
}
