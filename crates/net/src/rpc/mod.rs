//! Calls between servers and stewards, many at a time on one connection.
//!
//! [`Peers`] makes calls and [`Router`] answers them. `docs/reference/calls.md` gives the bytes.

mod arrival;
mod connection;
mod dial;
mod frame;
mod peers;
mod router;

use std::time::Duration;

pub use dial::{Dial, SignOfLife};
pub use frame::BODY_BYTES_MAX;
pub use peers::{BACKGROUND_CONNECTIONS_MAX, CONNECTIONS_MAX, Peers};
pub use router::{Busy, Handler, Router};
use serde::{Serialize, de::DeserializeOwned};
pub use shelf_host::CallError;

/// Calls that one connection may have unanswered.
pub const CALLS_PER_CONNECTION_MAX: usize = 256;
/// A caller closes a connection that it has not used for this long.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// One that is kept open is pinged after this long. The other end waits three times [`IDLE_MAX`].
const KEPT_IDLE_MAX: Duration = Duration::from_secs(150);
/// Either end gives up a connection on which the other has owed it progress for this long.
const STALL_MAX: Duration = Duration::from_secs(15);

/// A request and the type of its reply. A call may be delivered twice, so it must bear repeating.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Names the call on the wire. 0 is the ping.
    const KIND: u8;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}
