//! Keeps file keys out of a folder, since an earlier edition's would open all that was removed.
//!
//! Nothing in a key tells a copy or an older edition from another story. Opening it would, but a
//! leak may hold bait (journal/bait-keys.md). So only an article's links pass unasked.

use std::{
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use shelf_browse::FRONT_NAMES;
use shelf_document::{Extracted, Kind, Parser};
use shelf_format::secrets::Search;

use super::{Source, SourceError, Survey, file::Snapshot, open_surveyed, unreadable};

const ARTICLE_ENDINGS: [&str; 4] = ["md", "markdown", "html", "htm"];
const ARTICLE_BYTES_MAX: u64 = 4_000_000;
/// What stands before a link's target.
const LINK_STARTS: [&str; 6] = ["](", "]: ", "<", "href=", "href=\"", "href='"];

impl Source {
    /// Goes by names and bytes. The search for packed secrets and the index see the rest.
    pub(super) fn refuse_plain_keys(&self) -> Result<(), SourceError> {
        let Some(survey) = self.folder() else { return Ok(()) };
        if let Some(index) = survey.names().position(|name| Search::new(true).finds_in(name)) {
            return Err(SourceError::HoldsKey(survey.path(&self.path, index)));
        }
        self.files_with_keys().try_for_each(|path| self.refuse_key_in(&path))
    }

    /// A folder's files that were let through with a key in their bytes.
    pub fn files_with_keys(&self) -> impl Iterator<Item = PathBuf> {
        self.folder().into_iter().flat_map(|survey| {
            let files = survey.files.iter().filter(|(_, file)| file.holds_key);
            files.map(|(index, _)| survey.path(&self.path, *index))
        })
    }

    /// Word, HTML and PDF cut a long word into runs. This is for text that no index has seen.
    pub(super) fn refuse_keys_in_text(&self) -> Result<(), SourceError> {
        let search = |parser: &mut Parser, path: &Path, _: &Snapshot| {
            let mut search = TextSearch::of(path);
            if search.0.is_some() {
                let take = &mut |told| {
                    search.take(&told);
                    ControlFlow::Continue(())
                };
                let name = path.to_string_lossy();
                let read = open_surveyed(path).and_then(|file| parser.extract(&name, file, take));
                read.map_err(unreadable(path))?;
            }
            search.finish(self, path)
        };
        self.try_each_file("Looking for old keys", search)
    }

    /// Fails unless the file at `path`, in which a key was found, may hold one.
    pub(super) fn refuse_key_in(&self, path: &Path) -> Result<(), SourceError> {
        let may_hold = self.folder().is_none_or(|survey| {
            !survey.choice.may_hold_keys.fitting(&self.path, path).is_empty()
                || self.edition.is_none()
                    && is_article(path)
                    && (opens_as_article(survey) || has_keys_only_as_links(path))
        });
        if may_hold { Ok(()) } else { Err(SourceError::HoldsKey(path.into())) }
    }
}

/// A search of one file's text, unless that is just its bytes.
pub(super) struct TextSearch(Option<Search>);

impl TextSearch {
    pub(super) fn of(path: &Path) -> Self {
        let kind = Kind::of(path.as_os_str().as_encoded_bytes());
        Self((!matches!(kind, Some(Kind::Text | Kind::Csv))).then(|| Search::new(true)))
    }

    pub(super) fn take(&mut self, told: &Extracted) {
        if let (Some(search), Extracted::Text(text)) = (&mut self.0, told) {
            search.push(text.as_bytes());
        }
    }

    pub(super) fn finish(self, source: &Source, path: &Path) -> Result<(), SourceError> {
        if self.0.is_some_and(Search::finish) { source.refuse_key_in(path) } else { Ok(()) }
    }
}

fn is_article(path: &Path) -> bool {
    path.extension()
        .is_some_and(|it| ARTICLE_ENDINGS.iter().any(|end| it.eq_ignore_ascii_case(end)))
}

fn opens_as_article(survey: &Survey) -> bool {
    let top = survey.manifest.entries().iter().take_while(|entry| entry.parent().is_none());
    top.map(|it| survey.manifest.name(it))
        .any(|name| FRONT_NAMES.map(str::as_bytes).contains(&name))
}

/// A key that was noted down stands by itself, or in a sentence.
fn has_keys_only_as_links(path: &Path) -> bool {
    let is_short = path.metadata().is_ok_and(|it| it.len() <= ARTICLE_BYTES_MAX);
    let Some(Ok(bytes)) = is_short.then(|| std::fs::read(path)) else { return false };
    let text = shelf_document::decode(&bytes).0.to_ascii_lowercase();
    let unlink = |text: String, start| text.replace(&format!("{start}shelf1"), "");
    let rest = LINK_STARTS.into_iter().fold(text.clone(), unlink);
    rest != text && !Search::new(true).finds_in(rest.as_bytes())
}
