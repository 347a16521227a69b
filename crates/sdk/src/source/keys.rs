//! Keeps file keys out of a publication, since an earlier edition's would open all that was removed.
//!
//! Nothing in a key tells a copy or an older edition from another story. Opening it would, but a
//! leak may hold bait (journal/bait-keys.md). So none passes unless the publisher has named its file.

use std::path::{Path, PathBuf};

use shelf_format::secrets::{self, Search};

use super::{Excludes, Source, SourceError};

impl Source {
    /// For a command's output, what [`Choice::may_hold_keys`](super::Choice) is for a survey.
    pub fn allowing_keys_in(self, may_hold_keys: Excludes) -> Self {
        Self { may_hold_keys, ..self }
    }

    /// Fails if its name holds a secret or a key. A publish does this by itself.
    pub fn refuse_telling_name(&self) -> Result<(), SourceError> {
        match self.name.as_bytes() {
            name if secrets::are_in(name) => Err(SourceError::Secret("the name".into())),
            name if Search::new(true).finds_in(name) => {
                Err(SourceError::HoldsKey("the name".into()))
            }
            _ => Ok(()),
        }
    }

    /// Goes by names and bytes. The search for packed secrets and the screening see the rest.
    pub(super) fn refuse_plain_keys(&self) -> Result<(), SourceError> {
        if let Some(survey) = self.folder()
            && let Some(index) = survey.names().position(|name| Search::new(true).finds_in(name))
        {
            return Err(SourceError::HoldsKey(survey.path(&self.path, index)));
        }
        self.files_with_keys().try_for_each(|path| self.refuse_key_in(&path))
    }

    /// The files that were let through with a key in their bytes.
    pub fn files_with_keys(&self) -> impl Iterator<Item = PathBuf> {
        self.snapshots().filter(|(_, file)| file.holds_key).map(|(path, _)| path)
    }

    pub(super) fn refuses_keys_in(&self, path: &Path) -> bool {
        // A single file's path may be given as it was typed, which its last name is enough for.
        let names_it =
            |it| self.folder().is_none() && Path::new(it).file_name() == path.file_name();
        !self.may_hold_keys.surely_fits(&self.path, path)
            && !self.may_hold_keys.patterns().any(names_it)
    }

    /// Fails unless the file at `path`, in which a key was found, may hold one.
    pub(super) fn refuse_key_in(&self, path: &Path) -> Result<(), SourceError> {
        if self.refuses_keys_in(path) { Err(SourceError::HoldsKey(path.into())) } else { Ok(()) }
    }
}
