//! Timers and the clock that they follow, for all code that also runs in a browser.
//!
//! Elsewhere they are tokio's, which the simulator drives. Tokio's panic in a browser.

pub use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout, timeout_at};
