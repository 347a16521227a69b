//! Padded links: a byte stream of frames, cut into equal batches that leave on a tick.

mod beat;
mod buffers;
pub mod frame;
mod outbox;
mod prefetch;
pub mod schedule;

pub use beat::{Endpoint, HEARTBEAT, LinkError, run};
pub use outbox::Outbox;
pub use prefetch::prefetch;
