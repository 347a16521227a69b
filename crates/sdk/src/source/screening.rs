//! What shows only once a file is opened: a key in its text, or an excluded entry inside it.

use std::{ops::ControlFlow, path::Path};

use shelf_document::{Extracted, Kind, Parser};
use shelf_format::secrets::Search;

use super::{Excludes, Source, SourceError, file::Snapshot, open_surveyed, unreadable};

/// Follows what is extracted from one file.
pub(super) struct Screening<'a> {
    source: &'a Source,
    path: &'a Path,
    /// Word, HTML and PDF cut a long word into runs. `None` if its text is just its bytes.
    keys: Option<Search>,
    excludes: Option<&'a Excludes>,
    fitting: Option<&'a str>,
}

impl Source {
    /// For files that no index has opened.
    pub(super) fn screen_files(&self) -> Result<(), SourceError> {
        let screen = |parser: &mut Parser, path: &Path, _: &Snapshot| {
            let mut screening = Screening::of(self, path);
            if screening.keys.is_some() || screening.excludes.is_some() {
                let take = &mut |told| {
                    screening.take(&told);
                    ControlFlow::Continue(())
                };
                let name = path.to_string_lossy();
                let read = open_surveyed(path).and_then(|file| parser.extract(&name, file, take));
                read.map_err(unreadable(path))?;
            }
            screening.finish()
        };
        self.try_each_file("Looking for old keys", screen)
    }
}

impl<'a> Screening<'a> {
    pub(super) fn of(source: &'a Source, path: &'a Path) -> Self {
        let kind = Kind::of(path.as_os_str().as_encoded_bytes());
        let keys = (!matches!(kind, Some(Kind::Text | Kind::Csv))).then(|| Search::new(true));
        let excludes = source.folder().map(|survey| &survey.choice.excludes);
        let excludes = excludes.filter(|it| it.patterns().next().is_some());
        Self { source, path, keys, excludes, fitting: None }
    }

    pub(super) fn take(&mut self, told: &Extracted) {
        if let (Some(search), Extracted::Text(text)) = (&mut self.keys, told) {
            search.push(text.as_bytes());
        }
        if let (Some(excludes), None, Extracted::Inner(inner)) = (self.excludes, self.fitting, told)
        {
            let inner = self.path.join(inner);
            let mut entries = inner.ancestors().take_while(|it| *it != self.path);
            self.fitting = entries.find_map(|it| excludes.fitting(&self.source.path, it).pop());
        }
    }

    pub(super) fn finish(self) -> Result<(), SourceError> {
        if let Some(pattern) = self.fitting {
            return Err(SourceError::ExcludeInside {
                pattern: pattern.into(),
                path: self.path.into(),
            });
        }
        if self.keys.is_some_and(Search::finish) {
            self.source.refuse_key_in(self.path)
        } else {
            Ok(())
        }
    }
}
