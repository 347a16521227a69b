//! Recognises the files of a client's home, which must never be published.

use std::path::Path;

use crate::home;

/// Whether `path` is one of the files that a client keeps in its home, or lies inside one.
pub(super) fn is_in_home(path: &Path) -> bool {
    path.ancestors().any(|path| {
        path.file_name().is_some_and(|name| home::OWN_FILES.iter().any(|own| name == *own))
            && path.parent().is_some_and(home::is_home)
    })
}
