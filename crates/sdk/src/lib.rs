//! The Lanternshelf client, as an app embeds it.
//!
//! A [`Service`] runs a client from its [`Home`](home::Home). Start it once and keep it running:
//! its link sends at a constant rate, and starting it for one fetch would show that fetch.
//!
//! To publish or read mail, PDFs and Office files, begin `main` with [`serve_if_worker`].
//!
//! ```no_run
#![doc = include_str!("../examples/fetch.rs")]
//! ```

mod checkpoint;
mod entrance;
mod error;
mod feed_secret;
mod guard_list;
pub mod home;
mod keeping;
pub mod proxy;
mod publishing;
pub mod reach;
pub mod saving;
mod scouting;
mod service;
mod settings;
pub mod source;
mod token_file;
mod visits;

pub use checkpoint::LeftPublishing;
pub use entrance::Entrance;
pub use error::Error;
pub use feed_secret::{FeedFileError, write_feed_secret};
pub use keeping::{KEPT_STORY_BYTES, KEPT_STORY_BYTES_MAX, KeepError, Keeping, has_lost_letters};
pub use service::Service;
pub use shelf_browse as browse;
pub use shelf_client::carrier::{Hold, HoldError};
pub use shelf_client::status::{Allowance, State, Status};
pub use shelf_client::{Cost, FetchError, Folder, Progress, PublishError};
pub use shelf_client::{Feeds, feeds};
pub use shelf_document::serve_if_worker;
pub use shelf_format::FileKey;
pub use shelf_format::feed::{Address, FeedSecret};
pub use shelf_net::hold::Span as HoldSpan;
pub use shelf_runtime::{Machine, files::read_network};

use shelf_net::{lane::Lane, visit};

/// What a client sends and receives in 30 days, before TCP and IP add their headers.
pub fn monthly_bytes(lane: Lane) -> u64 {
    lane.monthly_bytes()
}

/// The most that a visit on `lane` adds to a metered line's count.
pub fn fast_start_bytes(lane: Lane) -> u64 {
    visit::bytes_max(lane)
}
