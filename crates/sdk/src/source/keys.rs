//! Keeps file keys out of a new edition, since an earlier edition's would open all that was removed.
//!
//! Nothing in a key tells a copy or an older edition from another story. Opening it would, but a
//! leak may hold bait (journal/bait-keys.md).

use std::{ops::ControlFlow, path::Path};

use shelf_document::{Extracted, Kind, Parser};
use shelf_format::secrets::Search;

use super::{Source, SourceError, file::Snapshot, open_surveyed, unreadable};

impl Source {
    /// Whether it is an edition in which the file at `path` may hold no key.
    pub(super) fn bars_keys_in(&self, path: &Path) -> bool {
        self.edition.is_some() && !self.allows_keys_in(path)
    }

    fn allows_keys_in(&self, path: &Path) -> bool {
        self.folder()
            .is_some_and(|it| !it.choice.may_hold_keys.fitting(&self.path, path).is_empty())
    }

    /// Looks in names, bytes and documents' text. The search for packed secrets does the rest.
    pub(super) fn refuse_file_keys(&self) -> Result<(), SourceError> {
        let survey = self.folder().ok_or(SourceError::NoEditions)?;
        if let Some(index) = survey.names().position(|name| Search::new(true).finds_in(name)) {
            return Err(SourceError::HoldsKey(survey.path(&self.path, index)));
        }
        let search = |parser: &mut Parser, path: &Path, file: &Snapshot| match self
            .allows_keys_in(path)
            || !holds_key(parser, path, file)?
        {
            true => Ok(()),
            false => Err(SourceError::HoldsKey(path.into())),
        };
        self.on_each_snapshot("Looking for old keys", search, |all| all.collect())
    }
}

fn holds_key(parser: &mut Parser, path: &Path, file: &Snapshot) -> Result<bool, SourceError> {
    let (mut in_bytes, mut in_text) = (Search::new(true), Search::new(true));
    file.read(path, &mut |part| {
        in_bytes.push(part);
        Ok(())
    })?;
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !matches!(Kind::of(&*name), Some(Kind::Text | Kind::Csv)) {
        let take = &mut |told| {
            if let Extracted::Text(text) = told {
                in_text.push(text.as_bytes());
            }
            ControlFlow::Continue(())
        };
        let read = open_surveyed(path).and_then(|file| parser.extract(&name, file, take));
        read.map_err(unreadable(path))?;
    }
    Ok(in_bytes.finish() || in_text.finish())
}
