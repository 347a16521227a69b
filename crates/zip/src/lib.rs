//! A stranger's zip as a folder: its [`Directory`], and then one [`Member`] at a time.
//!
//! It does no I/O. The publisher's index and the reader both name members through it, so the rules
//! for names are part of the stored format. `docs/reference/zips.md` gives them.

// A stranger chooses the values here, and a panic would end the client.
#![cfg_attr(not(test), warn(clippy::indexing_slicing, clippy::string_slice))]
#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects, clippy::unwrap_used))]

mod directory;
mod member;
mod names;
mod unpacker;

pub use directory::{Child, Directory, Found, Unchecked};
pub use member::{Member, ensure_fair_growth, ensure_no_bomb};
pub use names::may_be_guessed;
pub use rawzip::ReaderAt;
pub use unpacker::Unpacker;

/// The most zips that a path may lead through.
pub const DEPTH_MAX: usize = 4;
pub const MEMBERS_MAX: usize = 500_000;
pub const DIRECTORY_BYTES_MAX: u64 = 64 << 20;

/// Names in these are fit to print.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ZipError {
    #[error("this is no zip, or its end is missing")]
    NotAZip,
    #[error(
        "the zip is cut short, or joined to another: it has files that its end does not list. Save \
         it whole"
    )]
    Cut,
    #[error("the zip is damaged, or is cut short, or is one part of a split zip")]
    Damaged,
    #[error("the zip is refused: it says that it has {said} entries, but has {found}")]
    FalseCount { said: u64, found: u64 },
    #[error("the zip is refused: its files overlap, as those of a zip bomb do")]
    Overlap,
    #[error("the zip is refused: the name \"{0}\" is empty, too long, or leads outside it")]
    BadName(String),
    #[error("the zip is refused: it has two entries named \"{0}\"")]
    Duplicate(String),
    #[error("the zip has over 500,000 entries or over 64 MiB of names. Save it whole")]
    TooLarge,
    #[error("this lies inside more than 4 zips. Save the innermost one whole")]
    TooDeep,
    #[error("refused as a zip bomb: {packed} bytes would unpack to {size}")]
    Bomb { packed: u64, size: u64 },
    #[error("\"{0}\" needs a password. Save the zip whole, and open it in another program")]
    Encrypted(String),
    #[error(
        "\"{0}\" is packed by method {1}, which cannot be unpacked here. Save the zip whole, and \
         open it in another program"
    )]
    Method(String, String),
    #[error("\"{0}\" is damaged: it does not match the zip's checksum or size")]
    Mismatch(String),
}

/// Whether a file of this name opens like a folder. Office files are zips too, but are documents.
pub fn is_zip_name(name: impl AsRef<[u8]>) -> bool {
    name.as_ref().last_chunk::<4>().is_some_and(|ending| ending.eq_ignore_ascii_case(b".zip"))
}
