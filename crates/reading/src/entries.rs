//! The page names each path by a number, so that no name enters a URL, and any bytes survive JSON.

use indexmap::IndexSet;
use parking_lot::Mutex;
use serde::Serialize;
use shelf_format::printable::printable;

use super::{
    Cause, Refusal,
    names::{self, Viewer},
};

/// The paths of one publication that the page has been told of.
#[derive(Default)]
pub struct Entries(Mutex<IndexSet<Box<[u8]>>>);

/// A file or folder, as the page takes it.
#[derive(Serialize)]
pub struct Entry {
    /// The top has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<usize>,
    pub name: String,
    /// `None` for a folder, and for a path that has not been looked up.
    pub size: Option<u64>,
    pub viewer: Option<Viewer>,
}

impl Entries {
    pub fn number(&self, path: &[u8]) -> Option<usize> {
        (!path.is_empty()).then(|| self.0.lock().insert_full(path.into()).0)
    }

    pub fn path(&self, entry: Option<usize>) -> Result<Vec<u8>, Refusal> {
        let Some(number) = entry else { return Ok(Vec::new()) };
        let path = self.0.lock().get_index(number).map(|path| path.to_vec());
        path.ok_or_else(|| Refusal::because(Cause::NotFound, "error-no-such-file"))
    }

    /// `name` is the part of `path` that is shown.
    pub fn describe(&self, path: &[u8], name: &[u8], size: Option<u64>) -> Entry {
        let viewer = size.and(names::presentation(&names::save_name(name)).0);
        Entry { entry: self.number(path), name: printable(name), size, viewer }
    }
}
