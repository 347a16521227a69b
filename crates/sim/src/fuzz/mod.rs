//! One entry point for the main parsers of untrusted bytes.
//!
//! `tests/fuzz.rs` feeds them seeded mutations under a memory limit, and `.fuzz/` hands the same
//! entry points to libFuzzer.

mod files;
mod messages;
mod mutate;
mod ports;

pub use mutate::mutate;

pub struct Target {
    pub name: &'static str,
    /// Sound inputs to start from.
    pub corpus: fn() -> Vec<Vec<u8>>,
    /// Says whether the parser accepted the input. Panics only on a bug.
    pub run: fn(&[u8]) -> bool,
    /// The most memory that a run may hold, besides [`BYTES_PER_INPUT_BYTE`].
    pub fixed_bytes: usize,
    /// How many mutations the test suite has time for.
    pub quick_rounds: usize,
}

/// The most memory that one byte of input may cost.
pub const BYTES_PER_INPUT_BYTE: usize = 64;

const MIB: usize = 1 << 20;

pub const TARGETS: [Target; 13] = [
    files::KEY,
    files::HEAD,
    files::MANIFEST,
    files::TREE,
    files::STORE,
    messages::FRAMES,
    messages::CELLS,
    messages::HANDSHAKE,
    messages::REPLIES,
    messages::ROSTER_UPDATE,
    messages::NETWORK_FILE,
    ports::PORT,
    ports::ERRAND,
];

pub fn target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
