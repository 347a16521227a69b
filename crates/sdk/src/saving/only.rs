//! Which entry of a folder a save asks for.

use shelf_format::{folder::Manifest, printable::printable};

use super::SaveError;

/// How the path of an entry is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spelling {
    /// Byte for byte, as it was published.
    Exact,
    /// That, or as a listing shows it, with backslashes and control codes spelled out.
    Typed,
}

/// The index of the entry at `path`. A path that could mean two entries means neither.
pub(super) fn find(
    manifest: &Manifest,
    path: &[u8],
    spelling: Spelling,
) -> Result<usize, SaveError> {
    let is_listed_so = |wanted: &[u8], name: &[u8]| {
        let listed = printable(name);
        wanted == listed.as_bytes() || wanted == listed.replace(r"\\", r"\x5c").as_bytes()
    };
    let exact = manifest.find(path, |wanted, name| wanted == name);
    let listed = (spelling == Spelling::Typed).then(|| manifest.find(path, is_listed_so)).flatten();
    match (exact, listed) {
        (Some(exact), Some(listed)) if exact != listed => Err(SaveError::TwoEntries),
        _ => exact.or(listed).ok_or(SaveError::NoSuchEntry),
    }
}
