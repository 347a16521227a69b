//! Blocks, stripes, file keys and the layout of a published file.
//!
//! Everything here is pure computation. `docs/reference/format.md` specifies the bytes.

pub mod block;
pub mod cores;
mod erasure;
pub mod feed;
pub mod folder;
mod hashing;
pub mod key;
pub mod layout;
mod letters;
mod merkle;
pub mod pass;
pub mod passages;
mod pasted;
pub mod printable;
pub mod ranged;
mod rival;
pub mod secrets;
pub mod signing;
pub mod stack;
pub mod stripe;
pub mod windows_names;

pub use block::{BLOCK_BYTES, BadBlock, Block, BlockAddress, CheckedBlock};
pub use erasure::forgo_large_tables;
pub use key::{FileKey, KeyError};
pub use merkle::{PROOF_HASHES, Proof};
pub use pass::{Pass, PassError, PassKey, Stamp};
pub use stack::{Span, Stack};
pub use stripe::{
    COLUMNS, DATA_COLUMNS, PARITY_COLUMNS, RebuildError, STRIPE_DATA_BYTES, Stripe, StripeName,
    looks_random, xor_into,
};
