//! Which entry of a folder a save asks for.

use futures::future::try_join;
use shelf_browse::{BrowseError, Browser, Node, is_zip_name};
use shelf_client::Kind;
use shelf_format::{folder::names_in, printable::from_printable};

use super::SaveError;
use crate::Error;

/// How the path of an entry is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spelling {
    /// Byte for byte, as it was published.
    Exact,
    /// That, or as a listing shows it, with backslashes and control codes spelled out.
    Typed,
}

/// The entry at `path`, which is byte for byte as it was published, or as a listing shows it.
pub async fn find_typed(browser: &Browser, path: &[u8]) -> Result<Node, Error> {
    find(browser, path, Spelling::Typed).await
}

/// A path that could mean two entries means neither.
pub(super) async fn find(
    browser: &Browser,
    path: &[u8],
    spelling: Spelling,
) -> Result<Node, Error> {
    let at = |path: Option<Vec<u8>>| async move {
        // An empty path is more likely a script's mistake than a wish for everything.
        let Some(path) = path.filter(|path| !path.is_empty()) else { return Ok(None) };
        let is_top = names_in(&path).count() == 0;
        match browser.find(if is_top { b"/" } else { &path[..] }).await {
            Err(BrowseError::NoSuchPath(_)) => Ok(None),
            found => found.map(Some),
        }
    };
    let listed = from_printable(path).filter(|it| spelling == Spelling::Typed && it != path);
    let about = browser.publication().about();
    match try_join(at(Some(path.into())), at(listed)).await? {
        (Some(exact), Some(listed)) if exact.path() != listed.path() => {
            Err(SaveError::TwoEntries.into())
        }
        (None, None) if about.kind == Kind::File && !is_zip_name(&about.name) => {
            Err(Error::NotAFolder)
        }
        (exact, listed) => Ok(exact.or(listed).ok_or(SaveError::NoSuchEntry)?),
    }
}
