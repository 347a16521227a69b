//! The roster that a server or steward starts with.

use std::path::Path;

use anyhow::Result;
use shelf_net::roster::Directory;
use shelf_runtime::files;

/// The network in the file `given`, with all the news in the file `saved` if that is readable.
pub fn load(given: &Path, saved: &Path) -> Result<Directory> {
    let mut file = files::read_network(given)?;
    match files::read_network(saved) {
        Ok(saved) => file = file.merged_with(saved),
        Err(error) if saved.exists() => {
            log::warn!("the saved roster is damaged, and will be fetched again: {error:#}");
        }
        Err(_) => {}
    }
    Ok(file.directory())
}
