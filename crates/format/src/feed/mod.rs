//! Feeds: numbered series of entries, signed by one key. `docs/reference/feeds.md` specifies the bytes.
//!
//! An [`Address`] finds and decrypts a feed's [`latest_notices`]: one [`Notice`], or several after a
//! fork. A notice holds the key of a [`Page`], which is an ordinary file that lists the latest
//! entries and links to other pages. Every link is a file key, so the notice's signature covers
//! every entry (R18).

mod address;
mod label;
mod lineage;
mod notice;
mod page;
pub mod v1;
mod versions;

pub use address::{Address, AddressError, FeedId, FeedSecret, NAME_BYTES_MAX, SecretError};
pub use label::{Label, LabelError, ShortHash};
pub use lineage::{CLOSINGS_MAX, LATEST_MAX, Rank, latest_notices, parents};
pub use notice::{Author, Brief, Headlines, NOTICE_BYTES_MAX, Notice};
pub use page::{
    COPIES_MAX, Entry, Keys, Link, PAGE_BYTES_MAX, PAGE_ENTRIES_MAX, Page, Pointer, TITLE_BYTES_MAX,
};
use serde::{Serialize, de::DeserializeOwned};
pub use versions::{Version, versions};
use zeroize::Zeroizing;

use crate::layout::OpenError;

/// The first byte of a page, and of the plain texts in a notice.
const VERSION: u8 = 2;

fn encode(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    encode_as(VERSION, value)
}

fn encode_as(version: u8, value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(postcard::to_stdvec(&(version, value)).expect("every length is known"))
}

/// Reads a `T`, or the `Old` that version 1 had in its place.
fn decode<Old: DeserializeOwned + Into<T>, T: DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, OpenError> {
    let taken = match bytes.split_first() {
        Some((1, rest)) => postcard::take_from_bytes::<Old>(rest).map(|(it, end)| (it.into(), end)),
        Some((&VERSION, rest)) => postcard::take_from_bytes(rest),
        Some((version, _)) if *version > VERSION => return Err(OpenError::Newer),
        _ => return Err(OpenError::Malformed),
    };
    taken.ok().filter(|(_, end)| end.is_empty()).map(|(it, _)| it).ok_or(OpenError::Malformed)
}
