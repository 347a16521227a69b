//! The full-text index inside a publication. `docs/reference/search.md` specifies it.
//!
//! It is one sorted table, with a list of files for each word, and then the files' paths. It opens
//! no file, starts no thread and reads no clock.
//!
//! | Module | Job |
//! |---|---|
//! | `words` | Cuts text into folded words |
//! | `lists`, `paths` | The table's two kinds of entry |
//! | `table` | Lays entries out in blocks, and finds them again |
//! | `builder`, `sorter` | From files in any order to the table, in bounded memory |
//! | `syntax`, `query`, `reader` | What was asked, and which files may have it |
//! | `matcher` | Makes sure of a phrase in a file's text, and picks a snippet |

mod bits;
mod builder;
mod lists;
mod matcher;
mod paths;
mod query;
mod reader;
mod snippet;
mod sorter;
mod syntax;
mod table;
mod words;

pub use builder::{Builder, Counts, FileText};
pub use matcher::Matcher;
pub use paths::Numbers;
pub use query::{Query, QueryError};
pub use reader::Index;
pub use snippet::Snippet;
pub use sorter::Scratch;
pub use table::{EARLIER_MARKS, mark_as_earlier};

/// The most files with text, counting those inside zips and mail.
pub const FILES_MAX: u32 = 1 << 24;

/// Why an index could not be read.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("the search index was published in a broken form")]
    Malformed,
    #[error("the search index needs a newer Lanternshelf")]
    Newer,
    #[error("these words are in too many files to be searched for together. Leave some out")]
    TooCommon,
    #[error(transparent)]
    Read(#[from] std::io::Error),
}

impl From<postcard::Error> for IndexError {
    fn from(_: postcard::Error) -> Self {
        Self::Malformed
    }
}

type Result<T, E = IndexError> = std::result::Result<T, E>;

fn ensure(rule: bool) -> Result<()> {
    if rule { Ok(()) } else { Err(IndexError::Malformed) }
}

/// Appends `value` as postcard: numbers as varints, and a slice as its length and its bytes.
fn put(out: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, out).expect("a vector takes any value");
}

/// Takes such a value off the front of `bytes`.
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// Appends how much of `previous` starts `next`, and the rest of `next`.
fn put_after(out: &mut Vec<u8>, previous: &[u8], next: &[u8]) {
    let shared = shared_bytes(previous, next);
    put(out, &(shared, &next[shared..]));
}

/// Turns `current` into the string that [`put_after`] wrote after it.
fn take_after(bytes: &mut &[u8], current: &mut Vec<u8>) -> Result<()> {
    let (shared, rest): (usize, &[u8]) = take(bytes)?;
    ensure(shared <= current.len())?;
    current.truncate(shared);
    current.extend_from_slice(rest);
    Ok(())
}

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

fn hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("no caller wants more")
}
