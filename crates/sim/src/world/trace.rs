//! A running digest of what happened, so that two runs can be compared.

use std::{
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    io::Write,
    path::PathBuf,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Packet;

/// Covers every poll, step of the clock and packet size. It leaves out packet contents, because
/// key exchanges draw on the system's randomness.
pub(super) struct Trace {
    pub began: Instant,
    hasher: Mutex<DefaultHasher>,
    packet_log: Option<PacketLog>,
}

/// Compares two versions of the code. With `PACKET_TRACE=FILE`, each run adds a line to that file,
/// with a digest of every packet's time, ends and size.
struct PacketLog {
    file: PathBuf,
    hasher: Mutex<DefaultHasher>,
}

impl Trace {
    pub fn new() -> Self {
        let packet_log = std::env::var_os("PACKET_TRACE")
            .map(|file| PacketLog { file: file.into(), hasher: Mutex::default() });
        Self { began: Instant::now(), hasher: Mutex::default(), packet_log }
    }

    /// Whether this run is to be compared with one of another version.
    pub fn is_compared(&self) -> bool {
        self.packet_log.is_some()
    }

    pub fn note_packet(&self, packet: &Packet) {
        self.note((packet.connection, packet.bytes.len()));
        if let Some(log) = &self.packet_log {
            let seen = (packet.at, packet.from.0, packet.to.0, packet.bytes.len());
            seen.hash(&mut *log.hasher.lock());
        }
    }

    /// Adds the run's line to the packet log, if there is one.
    pub fn finish(&self, seed: u64) {
        let Some(log) = &self.packet_log else { return };
        let thread = std::thread::current();
        let test = thread.name().unwrap_or("-");
        let line = format!("{test} {seed} {:016x}\n", log.hasher.lock().finish());
        let file = File::options().create(true).append(true).open(&log.file);
        file.and_then(|mut it| it.write_all(line.as_bytes())).expect("PACKET_TRACE is writable");
    }

    pub fn note(&self, event: impl Hash) {
        event.hash(&mut *self.hasher.lock());
    }

    pub fn note_time(&self, now: Instant) {
        self.note(now - self.began);
    }

    pub fn digest(&self) -> u64 {
        self.hasher.lock().finish()
    }
}
