//! The noise-filled slot store that holds a server's blocks.
//!
//! `docs/reference/storage.md` gives the format. Every call that touches the disk blocks.

mod disk;
mod header;
mod index;
mod layout;
mod order;
mod page;
mod records;
mod resize;
mod scan;
mod slot;
mod store;
mod table;
mod watched;

pub use disk::{Disk, FileDisk};
pub use layout::{SLOT_BYTES, disk_bytes_for, slots_in};
pub use order::Summary;
pub use page::StoreKey;
pub use records::{RECORD_BYTES_MAX, RecordId, Records, RecordsHealth};
pub use resize::{Resized, resize, resized_slots, slots_on, write_noise};
pub use scan::{Survey, scan, scan_spares};
pub use store::{Located, SpareCopy, Store};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("there is no room for even one block")]
    TooSmall,
    #[error("this is not a block store, or it belongs to another identity")]
    NotOurs,
    #[error("the block store has format version {0}, which this program cannot read")]
    Version(u32),
    #[error("the block store is shorter than when it was made")]
    Truncated,
    #[error("both headers of the block store are damaged, and its table does not show its size")]
    SizeInDoubt,
    #[error("the block store is full")]
    Full,
    #[error("a stored block is damaged")]
    Damaged,
}
