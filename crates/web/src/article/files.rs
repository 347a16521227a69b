//! The files that an article may use: those of its own publication, or of the draft in review.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use shelf_article::Format;
use shelf_browse::{Row, Surroundings, front_among};
use shelf_format::folder;
use shelf_sdk::source::Source;

use crate::{
    Site,
    api::Refusal,
    entries::{Entries, Entry},
    names::{self, Viewer},
    shelf::Item,
};

const UNASKED_BYTES_MAX: u64 = 5_000_000;
const UNASKED_FILES_MAX: usize = 50;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Place {
    Item(String),
    Review(String),
}

pub enum Files {
    Published(Arc<Item>),
    Draft(Arc<Source>, Arc<Entries>),
}

impl Files {
    pub fn at(site: &Site, place: &Place) -> Result<Self, Refusal> {
        match place {
            Place::Item(id) => site.shelf.find(id).map(Self::Published),
            Place::Review(id) => site.reviewed_source(id).map(|it| Self::Draft(it.0, it.1)),
        }
    }

    pub fn entries(&self) -> &Entries {
        match self {
            Self::Published(item) => &item.entries,
            Self::Draft(_, entries) => entries,
        }
    }

    /// Whether reading asks nothing of the network.
    pub fn is_here(&self) -> bool {
        match self {
            Self::Published(item) => item.publication().has_arrived(),
            Self::Draft(..) => true,
        }
    }

    /// The single file, or the folder's index.
    pub async fn front(&self) -> anyhow::Result<Option<Entry>> {
        let path = match self {
            Self::Published(item) => item.browser.front().await?.map(|file| file.path().into()),
            Self::Draft(source, _) if source.folder().is_none() => Some(Vec::new()),
            Self::Draft(source, _) => {
                let top = Vec::from_iter(rows_of(source).filter(|row| !row.path.contains(&b'/')));
                front_among(&top).map(|row| row.path.clone())
            }
        };
        let Some(path) = path else { return Ok(None) };
        self.file(&path).await.map(Some)
    }

    pub async fn file(&self, path: &[u8]) -> anyhow::Result<Entry> {
        let (name, size) = match self {
            Self::Published(item) => {
                (&item.publication().about().name, item.browser.file(path).await?.size())
            }
            Self::Draft(source, _) => (&source.name, in_draft(source, path)?.1),
        };
        let name =
            if path.is_empty() { names::save_name(name.as_bytes()).into() } else { path.to_vec() };
        Ok(self.entries().describe(path, &name, Some(size)))
    }

    pub async fn surroundings(&self, path: &[u8]) -> anyhow::Result<Surroundings> {
        match self {
            Self::Published(item) => Ok(item.browser.file(path).await?.surroundings().await?),
            Self::Draft(source, _) => {
                Ok(Surroundings::new(Vec::new(), Some(rows_of(source).collect())))
            }
        }
    }

    /// The entries of all the style sheets in `list`, if the article is HTML, and then of all the
    /// pictures. `None` if they are too much to fetch unasked.
    pub fn few_files(&self, list: &[Row], format: Format) -> Option<Vec<usize>> {
        let (mut files, mut bytes) = (Vec::new(), 0u64);
        for row in list {
            let name = String::from_utf8_lossy(&row.path).to_ascii_lowercase();
            let is_picture = names::presentation(&name).0 == Some(Viewer::Image);
            let is_used = is_picture || format == Format::Html && name.ends_with(".css");
            let Some(size) = row.size.filter(|_| is_used) else { continue };
            files.push((is_picture, &row.path));
            bytes = bytes.saturating_add(size);
            if files.len() > UNASKED_FILES_MAX || bytes > UNASKED_BYTES_MAX {
                return None;
            }
        }
        files.sort_by_key(|(is_picture, _)| *is_picture);
        files.into_iter().map(|(_, path)| self.entries().number(path)).collect()
    }

    /// The caller bounds the size.
    pub async fn read(&self, site: &Site, path: &[u8]) -> anyhow::Result<Bytes> {
        match self {
            Self::Published(item) => Ok(item.read(&item.browser.file(path).await?).await?),
            Self::Draft(source, _) => {
                let (source, (entry, _)) = (source.clone(), in_draft(source, path)?);
                Ok(site.service.host().blocking(move || source.read_file(entry)).await?.into())
            }
        }
    }
}

fn rows_of(draft: &Source) -> impl Iterator<Item = Row> {
    draft.folder().into_iter().flat_map(|survey| {
        let row =
            |entry: &folder::Entry| Row { path: survey.manifest.path(entry), size: entry.size() };
        survey.manifest.entries().iter().map(row)
    })
}

/// The number and the size of the file at `path`.
fn in_draft(draft: &Source, path: &[u8]) -> anyhow::Result<(Option<usize>, u64)> {
    let found = match draft.folder() {
        None => draft.size().map(|size| (None, size)),
        Some(_) => {
            let found = rows_of(draft).enumerate().find(|(_, row)| row.path == path);
            found.and_then(|(number, row)| Some((Some(number), row.size?)))
        }
    };
    found.ok_or_else(|| anyhow::anyhow!("the folder has no such file"))
}
