//! Feeds: numbered series of entries, signed by one key. `docs/reference/feeds.md` specifies the bytes.
//!
//! An [`Address`] finds and decrypts a feed's newest [`Notice`]. The notice holds the key of a
//! [`Page`], which is an ordinary file that lists the latest entries and links to older pages.
//! Every link is a file key, so the notice's signature covers every entry (R18).

mod address;
mod notice;
mod page;

pub use address::{Address, AddressError, FeedId, FeedSecret, NAME_BYTES_MAX, SecretError};
pub use notice::{Author, Ballot, NOTICE_BYTES_MAX, Notice, Pointer};
pub use page::{
    COPIES_MAX, Entry, Keys, Link, PAGE_BYTES_MAX, PAGE_ENTRIES_MAX, Page, TITLE_BYTES_MAX,
};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::layout::OpenError;

/// The first byte of a page, and of the plain text in a notice.
const VERSION: u8 = 1;

fn encode(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(postcard::to_stdvec(&(VERSION, value)).expect("every length is known"))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, OpenError> {
    match bytes.split_first() {
        Some((&VERSION, rest)) => match postcard::take_from_bytes(rest) {
            Ok((value, [])) => Ok(value),
            _ => Err(OpenError::Malformed),
        },
        Some((version, _)) if *version > VERSION => Err(OpenError::Newer),
        _ => Err(OpenError::Malformed),
    }
}
