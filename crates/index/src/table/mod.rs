//! A sorted table in three layers of blocks: leaves hold the entries, guides list the leaves, and
//! the root lists the guides.
//!
//! No block holds an offset, and keys decide where blocks end. So an edition that changes a few
//! entries changes a few blocks.

mod read;
mod write;

pub use read::Table;
pub use write::TableWriter;

const VERSION: u8 = 1;
/// Ends the padding of an index in which a file counts as whole only with proof. It rises whenever
/// files turn out to have been read wrongly. Until 0.6 it was 0. In 0.7 it was 1, when recognised
/// Arabic and Hebrew were read backwards.
const PROVEN: u8 = 2;
/// The marks of earlier versions, the latest first.
pub const EARLIER_MARKS: [u8; 2] = [1, 0];
/// The last block. It ends with the root, and starts with the guides if they fit too.
const TAIL_BYTES: usize = 32 << 10;
/// That mark, the root's length and the version.
const TRAILER_BYTES: usize = 4;
const BLOCK_BYTES_MAX: u64 = 256 << 10;
const KEY_BYTES_MAX: usize = 40;

/// Gives an index's last block one of [`EARLIER_MARKS`]. It is then what that version built, if it
/// read the files alike.
pub fn mark_as_earlier(last_block: &mut [u8], mark: u8) {
    let [.., high, low, _version] = *last_block else { return };
    let root_bytes = usize::from(u16::from_be_bytes([high, low]));
    last_block[last_block.len() - TRAILER_BYTES - root_bytes] = mark;
}
