//! Holds a simulated connection to its server's real [`Quota`], with the packets that TCP would make.

use std::{io, sync::Arc};

use shelf_runtime::{Quota, Tab};

/// What one packet holds, what its headers add, and what TLS adds to a write.
const SEGMENT_BYTES: usize = 1448;
const HEADER_BYTES: u64 = 90;
const RECORD_BYTES: usize = 22;
/// The handshakes of TCP and TLS, each way.
const HANDSHAKE_BYTES: u64 = 2500;

/// One connection's account.
pub(super) struct Account(pub Tab);

impl Account {
    pub fn open(quota: Arc<Quota>) -> Self {
        let mut tab = Tab::new(quota);
        tab.add_overhead([HANDSHAKE_BYTES; 2]);
        Self(tab)
    }

    pub fn wrote(&mut self, bytes: usize) {
        self.0.wrote(bytes);
        self.0.add_overhead(overhead(bytes));
    }

    pub fn read(&mut self, bytes: usize) -> io::Result<()> {
        let [along, back] = overhead(bytes);
        self.0.add_overhead([back, along]);
        self.0.read(bytes)
    }
}

/// What comes on top of `bytes` on their way, and on the way back.
fn overhead(bytes: usize) -> [u64; 2] {
    let packets = (bytes + RECORD_BYTES).div_ceil(SEGMENT_BYTES) as u64;
    [RECORD_BYTES as u64 + packets * HEADER_BYTES, packets.div_ceil(2) * HEADER_BYTES]
}
