//! The Lanternshelf client, as an app embeds it.
//!
//! A [`Service`] runs a client from its [`Home`](home::Home). Start it once and keep it running:
//! its link sends at a constant rate, and starting it for one fetch would show that fetch.
//!
//! ```no_run
#![doc = include_str!("../examples/fetch.rs")]
//! ```

mod checkpoint;
mod entrance;
mod error;
pub mod home;
mod publishing;
pub mod saving;
mod service;
pub mod source;
mod status;

pub use entrance::Entrance;
pub use error::Error;
pub use service::Service;
pub use shelf_client::{FetchError, Progress, PublishError};
pub use shelf_format::FileKey;
pub use shelf_runtime::{Machine, files::read_network};
pub use status::{State, Status};

use shelf_net::lane::{Direction, Lane, WARM_BATCH_BYTES, WARM_LINKS, WARM_TICK};

/// What a client sends and receives in 30 days, before TCP and IP add their headers.
pub fn monthly_bytes(lane: Lane) -> u64 {
    let link = lane.link_rate(Direction::Up) + lane.link_rate(Direction::Down);
    let warm = 2 * (WARM_LINKS * WARM_BATCH_BYTES) as u64 * 1000 / WARM_TICK.as_millis() as u64;
    (lane.links() as u64 * link + warm) * 30 * 24 * 3600
}
