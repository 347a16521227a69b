//! The client: padded links, circuits, fetching and publishing.
//!
//! [`carrier`] keeps the links and circuits running at their fixed rate. [`Client`] fetches and
//! publishes through it, and [`Feeds`] follows and posts to feeds.

pub mod carrier;
pub mod feeds;
pub mod status;
mod transfer;
pub mod wallet;

pub use feeds::Feeds;
pub use shelf_format::layout::{About, Kind};
pub use transfer::{
    CHECKPOINT_HEADER_BYTES, Checkpoint, Checkpoints, CheckpointsInMemory, Client, Cost, Draft,
    FetchError, Folder, Health, Likely, Likeness, Meter, PUBLISH_BYTES_MAX, PickerDraw, Plan,
    Progress, Publication, PublishError, Rehearsal, Reuse, Sink, Slice, Ticket, Work,
};
