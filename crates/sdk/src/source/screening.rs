//! What shows only once a file is opened: a secret or a key in its text, or an excluded entry inside it.

use std::{cell::RefCell, ops::ControlFlow, path::Path};

use shelf_document::{Extracted, Kind, Parser};
use shelf_format::secrets::{Found, Search};
use shelf_unpack::{InnerName, Place, for_each_inner_name, for_each_name, is_archive_name};

use super::{
    Excludes, Source, SourceError, excludes::fits_anywhere, file::Snapshot, open_surveyed,
    unreadable,
};

/// Folders around one member. It bounds the work on a forged name.
const DEPTH_MAX: usize = 256;

/// Follows what is extracted from one file.
pub(super) struct Screening<'a> {
    source: &'a Source,
    path: &'a Path,
    /// Word, HTML and PDF cut a long word into runs. `None` if its text is just its bytes.
    keys: Option<Search>,
    excludes: Option<&'a Excludes>,
    fitting: Option<&'a str>,
    /// The attachment or member that is being told of.
    inner: Option<String>,
    is_unread: bool,
    lacks_worker: bool,
    /// Whether it is or holds an archive that may have any name in it.
    has_unlisted: bool,
    /// A pattern that may fit a name whose letters are a guess.
    unsure: Option<&'a str>,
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
        Self {
            source,
            path,
            keys,
            excludes,
            fitting: None,
            inner: None,
            is_unread: false,
            lacks_worker: false,
            has_unlisted: false,
            unsure: None,
        }
    }

    pub(super) fn take(&mut self, told: &Extracted) {
        if let (Some(search), Extracted::Text(text)) = (&mut self.keys, told) {
            search.push(text.as_bytes());
        }
        self.lacks_worker |= *told == Extracted::NoWorker;
        if self.excludes.is_none() {
            return;
        }
        match (told, &self.inner) {
            (Extracted::Inner(inner), _) => {
                self.try_patterns(inner);
                if shelf_zip::may_be_guessed(inner) {
                    self.try_guess(inner);
                }
                self.has_unlisted |= is_never_listed(inner);
                self.inner = Some(inner.clone());
            }
            (Extracted::Missing, None) => self.is_unread = true,
            (Extracted::Missing, Some(inner)) => self.has_unlisted |= is_archive_name(inner),
            _ => {}
        }
    }

    fn try_patterns(&mut self, inner: &str) {
        let (Some(excludes), None) = (self.excludes, self.fitting) else { return };
        let names = inner.split(['/', '\\']).filter(|it| !["", "."].contains(it));
        let inner = names.fold(self.path.to_owned(), |path, name| path.join(name));
        let mut entries = inner.ancestors().take_while(|it| *it != self.path).take(DEPTH_MAX);
        self.fitting = entries.find_map(|it| excludes.fitting(&self.source.path, it).pop());
    }

    fn try_guess(&mut self, inner: &str) {
        let (Some(excludes), None) = (self.excludes, self.unsure) else { return };
        self.unsure = excludes.fitting_guess(self.path, inner);
    }

    /// The index knows a mail or a zip only by its name, and an attachment by one reading of its.
    fn try_content(&mut self) -> std::io::Result<()> {
        let (mut file, was_opened) = (open_surveyed(self.path)?, self.inner.is_some());
        let (size, shared) = (file.metadata()?.len(), RefCell::new(&mut *self));
        let has_all =
            for_each_inner_name(&mut file, size, &|InnerName { name, is_guess, place }| {
                let mut screening = shared.borrow_mut();
                screening.try_patterns(name);
                if is_guess {
                    screening.try_guess(name);
                }
                screening.has_unlisted |= match place {
                    Place::Attached if !was_opened => is_archive_name(name),
                    Place::Attached | Place::Zipped => is_never_listed(name),
                    Place::Encoded => is_archive_name(name) || is_mail(name),
                    Place::Mentioned => false,
                };
            });
        self.has_unlisted |= !has_all;
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<(), SourceError> {
        if self.lacks_worker {
            return Err(SourceError::NoWorker(self.path.into()));
        }
        // An office file is a zip too, but nobody means its parts.
        let is_document = Kind::of(self.path.as_os_str().as_encoded_bytes()).is_some();
        let name = self.path.to_string_lossy();
        if self.is_unread && !is_document || self.excludes.is_some() && is_never_listed(&name) {
            let mut file = open_surveyed(self.path).map_err(unreadable(self.path))?;
            let has_all = for_each_name(&name, &mut file, &mut |name| {
                self.has_unlisted |= is_mail(name);
                self.try_patterns(name);
            });
            self.has_unlisted |= !has_all;
        }
        let mut patterns = self.excludes.into_iter().flat_map(|it| it.patterns());
        let bare = patterns.find(|it| fits_anywhere(it));
        if bare.is_some() && self.fitting.is_none() && !self.has_unlisted {
            self.try_content().map_err(unreadable(self.path))?;
        }
        if let Some(pattern) = self.fitting {
            return Err(SourceError::ExcludeInside {
                pattern: pattern.into(),
                path: self.path.into(),
            });
        }
        if let Some(pattern) = bare.filter(|_| self.has_unlisted).or(self.unsure) {
            return Err(SourceError::ExcludeUnlisted {
                pattern: pattern.into(),
                path: self.path.into(),
            });
        }
        match self.keys.map(Search::into_found).unwrap_or_default() {
            Found { secret: true, .. } => Err(SourceError::Secret(self.path.into())),
            Found { file_key: true, .. } => self.source.refuse_key_in(self.path),
            _ => Ok(()),
        }
    }
}

/// Of archives, the index opens only zips.
fn is_never_listed(name: &str) -> bool {
    is_archive_name(name) && !name.to_ascii_lowercase().ends_with(".zip")
}

fn is_mail(name: &str) -> bool {
    matches!(Kind::of(name.as_bytes()), Some(Kind::Mail | Kind::Mailbox))
}
