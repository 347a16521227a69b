//! Timers and the clock that they follow, for all code that also runs in a browser.
//!
//! Elsewhere they are tokio's, which the simulator drives. Tokio's panic in a browser.

#[cfg(any(target_family = "wasm", test))]
pub mod own;

#[cfg(target_family = "wasm")]
pub use own::{Instant, Sleep, ring, sleep, sleep_until, timeout, timeout_at};
#[cfg(not(target_family = "wasm"))]
pub use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout, timeout_at};
